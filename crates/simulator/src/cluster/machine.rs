//! One simulated machine: its disks and its operator process.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use vidalia_replica::{Core, Frontend, Settings, WitnessRecord};
use vidalia_storage::{FileSystem, MemoryFileSystem};
use vidalia_types::{Now, OperatorId, Period, Queue};

use super::events::MachineEvent;
use crate::{ByzantineCore, OperatorSet, PowerLossTrigger};

/// The directories of one operator, and its witness.
#[derive(Default)]
pub struct Disks {
    pub data: MemoryFileSystem,
    /// `None` if `data` is also the bulk directory.
    pub bulk: Option<MemoryFileSystem>,
    pub secrets: MemoryFileSystem,
    pub witness: Arc<Mutex<WitnessRecord>>,
}

impl Disks {
    pub fn get_data(&self) -> Arc<dyn FileSystem> {
        Arc::new(self.data.clone())
    }

    pub fn get_bulk(&self) -> Arc<dyn FileSystem> {
        Arc::new(self.bulk.as_ref().unwrap_or(&self.data).clone())
    }

    /// The copy includes the witness, as a snapshot of the machine's memory does.
    pub fn copy_files(&self) -> Self {
        Self {
            data: self.data.copy_files(),
            bulk: self.bulk.as_ref().map(MemoryFileSystem::copy_files),
            secrets: self.secrets.copy_files(),
            witness: Arc::new(Mutex::new(self.witness.lock().clone())),
        }
    }

    /// Replaces all directories by those of `backup`, without a reboot.
    pub fn restore_files(&mut self, backup: Self) {
        (self.data, self.bulk, self.secrets) = (backup.data, backup.bulk, backup.secrets);
    }

    /// Does to a stopped operator what a reboot does.
    pub fn lose_witness(&mut self) {
        self.witness = Arc::default();
    }

    /// Empties the directories that hold no secrets.
    pub fn wipe_data(&mut self) {
        self.data = MemoryFileSystem::new();
        self.bulk = self.bulk.as_ref().map(|_| MemoryFileSystem::new());
    }

    /// Iterates over the directories that hold no secrets.
    pub fn iterate_public(&self) -> impl Iterator<Item = &MemoryFileSystem> {
        std::iter::once(&self.data).chain(&self.bulk)
    }

    pub fn iterate_all(&self) -> impl Iterator<Item = &MemoryFileSystem> {
        self.iterate_public().chain([&self.secrets])
    }
}

pub(super) struct Process {
    pub core: Box<ByzantineCore>,
    pub boot_unix_ms: u64,
    /// The lead of the wall clock over the true time.
    pub clock_error_ms: i64,
    /// The operators with which the driver keeps connections.
    pub peers: OperatorSet,
    /// Connected like `peers`, but without broadcasts.
    pub former_peers: OperatorSet,
    /// What an operator gets that does not know this one.
    pub introduction: Option<vidalia_replica::Message>,
    /// The time of the one `Poll` event that is not stale.
    pub next_poll_ms: u64,
    /// Until when the lane traffic of each peer is not delivered.
    pub throttled_until_ms: BTreeMap<OperatorId, u64>,
    /// When the last job of each serial queue runs.
    pub busy_until_ms: BTreeMap<Queue, u64>,
    /// Events that arrived during a pause.
    pub backlog: Vec<MachineEvent>,
}

impl Process {
    pub fn read_clocks(&self, unix_ms: u64) -> Now {
        Now {
            monotonic_ms: unix_ms - self.boot_unix_ms,
            unix_ms: unix_ms.saturating_add_signed(self.clock_error_ms),
        }
    }
}

pub(super) struct Machine {
    pub operator: OperatorId,
    pub disks: Disks,
    pub settings: Settings,
    pub process: Option<Process>,
    pub boot_count: u64,
    /// The initial `clock_error_ms` of the next process.
    pub start_clock_error_ms: i64,
    /// Number of faults that keep the process from running.
    pub stop_count: u32,
    pub pause_count: u32,
    /// A power loss that waits for its moment.
    pub trigger: Option<PowerLossTrigger>,
    /// Marks the second instance of an operator.
    pub is_twin: bool,
    /// When each checkpoint became the latest one.
    pub checkpoint_times_ms: BTreeMap<Period, u64>,
}

impl Machine {
    pub fn new(operator: OperatorId, disks: Disks) -> Self {
        Self {
            operator,
            disks,
            settings: Settings::default(),
            process: None,
            boot_count: 0,
            start_clock_error_ms: 0,
            stop_count: 0,
            pause_count: 0,
            trigger: None,
            is_twin: false,
            checkpoint_times_ms: BTreeMap::new(),
        }
    }

    pub fn get_process(&mut self) -> &mut Process {
        self.process.as_mut().expect("the process runs")
    }

    /// Ends the process until `stop_count` is decremented.
    pub fn stop_process(&mut self) {
        (self.process, self.stop_count) = (None, self.stop_count + 1);
    }

    /// Returns the frontend if the process answers clients.
    pub fn get_frontend(&self) -> Option<Frontend> {
        let process = self.process.as_ref().filter(|_| self.pause_count == 0)?;
        Some(process.core.get_frontend())
    }
}
