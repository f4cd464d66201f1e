//! Keeps the protocol time across a restart of the process, so that a step of the system clock
//! that a running operator would ignore is also ignored by the next process of the same boot.

use std::{fs, io, sync::Arc, thread, time::Duration};

use serde::{Deserialize, Serialize};
use vidalia_storage::{FileSystem, StorageResult, replace_file};
use vidalia_types::{FileVersion, Now};

use crate::clock::{Clock, CoreClock};

pub const CLOCK_FILE: &str = "clock.json";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A time is stored only while the last executed block confirms it this closely, and again only
/// after it has moved this far.
const TOLERANCE_MS: u64 = 1_000;

#[derive(Serialize, Deserialize)]
struct StoredClock {
    format_version: FileVersion,
    boot_id: String,
    /// The protocol time at which the machine booted.
    origin_ms: u64,
}

pub(crate) struct ClockFile {
    directory: Arc<dyn FileSystem>,
    boot_id: String,
}

impl ClockFile {
    pub fn open(directory: Arc<dyn FileSystem>) -> io::Result<Self> {
        let boot_id = fs::read_to_string(BOOT_ID_PATH)?.trim().to_owned();
        Ok(Self { directory, boot_id })
    }

    /// Returns a reading of `clock` with the stored time, if that is earlier. A later time could
    /// not be undone once a block has it.
    pub fn read_start_time(&self, clock: Clock) -> Now {
        let origin_ms = self.read_origin_ms().unwrap_or_else(|error| {
            tracing::error!(%error, "cannot read {CLOCK_FILE}; adopting the system clock");
            None
        });
        let now = clock.get_now();
        let stored_ms = origin_ms.map_or(u64::MAX, |origin_ms| {
            origin_ms.saturating_add(clock.get_uptime_ms(now))
        });
        Now {
            unix_ms: now.unix_ms.min(stored_ms),
            ..now
        }
    }

    fn read_origin_ms(&self) -> Result<Option<u64>, Box<dyn std::error::Error>> {
        let Some(file) = self.directory.open_file(CLOCK_FILE)? else {
            return Ok(None);
        };
        let stored: StoredClock = serde_json::from_slice(&file.read_all()?)?;
        Ok((stored.boot_id == self.boot_id).then_some(stored.origin_ms))
    }

    fn write_origin(&self, origin_ms: u64) -> StorageResult<()> {
        let stored = StoredClock {
            format_version: FileVersion,
            boot_id: self.boot_id.clone(),
            origin_ms,
        };
        let bytes = serde_json::to_vec(&stored).expect("the stored clock has a JSON form");
        replace_file(&*self.directory, CLOCK_FILE, |file| file.append(&bytes))
    }

    /// Starts the thread that stores the time of `clock` until the process ends.
    pub fn spawn_writer(self, clock: CoreClock) -> io::Result<()> {
        let mut stored_ms = 0;
        let mut store_change = move || {
            let now = clock.get_now();
            let origin_ms = now.unix_ms.saturating_sub(clock.system.get_uptime_ms(now));
            let block_age_ms = (clock.frontend.get_executed_timestamp_ms()).abs_diff(now.unix_ms);
            if block_age_ms <= TOLERANCE_MS && origin_ms.abs_diff(stored_ms) > TOLERANCE_MS {
                match self.write_origin(origin_ms) {
                    Ok(()) => stored_ms = origin_ms,
                    Err(error) => tracing::warn!(%error, "cannot write {CLOCK_FILE}"),
                }
            }
        };
        let thread = thread::Builder::new().name("clock".to_owned());
        thread.spawn(move || {
            loop {
                store_change();
                thread::sleep(CHECK_INTERVAL);
            }
        })?;
        Ok(())
    }
}
