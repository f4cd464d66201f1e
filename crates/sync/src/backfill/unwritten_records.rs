//! The accepted records of a turn, until the disk has room for them.

use vidalia_storage::{FileSystem, LogReader, Record, StorageResult};

use crate::SignedState;

/// A write needs this multiple of its size to be free. The rest is for the live log, whose failed
/// write ends the process.
const MIN_FREE_FACTOR: u64 = 4;

#[derive(Default)]
pub(crate) struct UnwrittenRecords {
    /// By descending height.
    records: Vec<Record>,
    byte_count: u64,
}

impl UnwrittenRecords {
    pub(super) fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub(super) fn add_page(&mut self, records: Vec<Record>, byte_count: usize) {
        self.records.extend(records);
        self.byte_count += byte_count as u64;
    }

    /// Stores the records after the `signed_state` that proves them, or returns them if `bulk` has
    /// too little free space.
    pub(super) fn try_write_segment(
        mut self,
        log: &LogReader,
        bulk: &dyn FileSystem,
        signed_state: Option<SignedState>,
    ) -> StorageResult<Result<(), Self>> {
        let required_bytes = MIN_FREE_FACTOR * self.byte_count;
        if let Ok(free_bytes) = bulk.get_free_bytes()
            && free_bytes < required_bytes
        {
            tracing::warn!(
                free_bytes,
                required_bytes,
                "the backfill waits for disk space"
            );
            return Ok(Err(self));
        }
        signed_state.map_or(Ok(()), |state| state.write_file(bulk))?;
        self.records.reverse();
        log.get_maintenance().add_history(&self.records).map(Ok)
    }
}
