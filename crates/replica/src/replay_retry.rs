//! Detects that the archive has a block again at which an outage has ended the replay.
//!
//! The replay does not wait for the archive, because the peers usually have the block or a snapshot.

use vidalia_storage::LogReader;
use vidalia_types::{Height, Job, Queue, RegistryId};

use crate::executor::read_complete_block;

/// The time between two reads, and so the least time in which the peers can supply the block.
const READ_INTERVAL_MS: u64 = 5_000;

#[derive(Default)]
pub(crate) struct ReplayRetry {
    /// The height that the operator lacks, and the time of its next read.
    next_read: (Height, u64),
    pub is_reading: bool,
}

impl ReplayRetry {
    /// Returns the job that reads the block at `height`, and yields that height if it succeeds.
    pub fn try_start_read(
        &mut self,
        now_ms: u64,
        log: LogReader,
        registry_id: RegistryId,
        height: Height,
    ) -> Option<Job<Option<Height>>> {
        let (last_height, due_ms) = self.next_read;
        if self.is_reading || (height == last_height && now_ms < due_ms) {
            return None;
        }
        self.next_read = (height, now_ms + READ_INTERVAL_MS);
        self.is_reading = height == last_height && log.is_height_archived(height);
        self.is_reading.then(|| {
            Job::new(Queue::Archive, "read_unreplayed_block", move || {
                matches!(read_complete_block(&log, &registry_id, height), Ok(Some(_)))
                    .then_some(height)
            })
        })
    }
}
