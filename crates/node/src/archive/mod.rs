//! The archive of old history (`docs/history.md`), and the thread that fills it.

mod failures;
mod store;

use std::{
    io,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
pub use store::{ArchiveSetupError, ObjectArchive};
use vidalia_storage::LogReader;
use vidalia_types::Height;

use crate::jobs::lower_thread_priority;

/// About four times the growth of the log at 30,000 transfers a second.
const MAX_UPLOAD_BYTES_PER_MS: u64 = 16_000;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A failed upload may have sent a whole segment.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// Interval at which the next archived blocks are read, so that damage is found before a client needs it.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// What the archiver has done since the start of the process.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ArchiveStatus {
    pub uploaded_bytes: u64,
    /// Why the archive cannot be reached, or else why the last upload or check failed.
    pub error: Option<String>,
    /// Whether the last check has not read the archived history, or none has ended yet.
    #[serde(default)]
    pub is_history_unreadable: bool,
}

pub(crate) struct Archiver {
    log: LogReader,
    store: Arc<ObjectArchive>,
    status: Mutex<ArchiveStatus>,
    /// `None` until the first check has ended.
    check_result: Mutex<Option<Result<(), String>>>,
}

impl Archiver {
    /// Starts the thread, which runs until the process ends.
    pub(crate) fn start(log: LogReader, store: Arc<ObjectArchive>) -> io::Result<Arc<Self>> {
        let archiver = Arc::new(Self {
            log,
            store,
            status: Mutex::default(),
            check_result: Mutex::default(),
        });
        let running = archiver.clone();
        thread::Builder::new()
            .name("archiver".to_owned())
            .spawn(move || running.run_uploads())?;
        Ok(archiver)
    }

    pub(crate) fn get_status(&self) -> ArchiveStatus {
        let (status, outage) = (self.status.lock().clone(), self.store.get_outage());
        let check_result = self.check_result.lock().clone();
        ArchiveStatus {
            is_history_unreadable: self.store.is_in_use()
                && (outage.is_some() || check_result != Some(Ok(()))),
            error: (outage.or(status.error)).or(check_result.and_then(Result::err)),
            ..status
        }
    }

    fn run_uploads(&self) {
        lower_thread_priority();
        let (mut next_upload, mut next_check) = (Instant::now(), Instant::now());
        // Frequent restarts must leave no part unread.
        let mut next_height = Height(rand::random_range(0..=self.log.get_last_height().0));
        loop {
            let now = Instant::now();
            if (now >= next_check || self.store.get_outage().is_some())
                && self.store.prepare_upload().is_err()
            {
                thread::sleep(POLL_INTERVAL);
                next_upload = now;
                continue;
            }
            if now >= next_check {
                next_check = now + CHECK_INTERVAL;
                let result = (self.log.check_archived_heights(&mut next_height))
                    .inspect_err(|error| tracing::warn!(%error, "cannot check the history"));
                *self.check_result.lock() =
                    Some(result.map(drop).map_err(|error| error.to_string()));
            }
            if now >= next_upload {
                next_upload = now + self.upload_segment();
            }
            thread::sleep(
                next_upload
                    .saturating_duration_since(Instant::now())
                    .min(POLL_INTERVAL),
            );
        }
    }

    /// Archives at most one segment, and returns the time from its start to the next one.
    fn upload_segment(&self) -> Duration {
        let result = self.log.get_maintenance().archive_oldest_segment();
        let mut status = self.status.lock();
        status.error = result.as_ref().err().map(ToString::to_string);
        match result {
            Ok(None) => POLL_INTERVAL,
            Ok(Some(byte_count)) => {
                status.uploaded_bytes += byte_count;
                Duration::from_millis(byte_count / MAX_UPLOAD_BYTES_PER_MS)
            }
            Err(error) => {
                tracing::warn!(%error, "cannot archive a log segment");
                RETRY_INTERVAL
            }
        }
    }
}
