//! How long committed blocks wait for their execution.

use std::collections::VecDeque;

#[derive(Default)]
pub(crate) struct ExecutionDelay {
    /// When each unexecuted block committed, the newest first.
    commits_ms: VecDeque<u64>,
}

impl ExecutionDelay {
    pub fn record_commit(&mut self, now_ms: u64) {
        self.commits_ms.push_front(now_ms);
    }

    /// Records that all but the newest `unexecuted_count` blocks are executed.
    pub fn record_execution(&mut self, unexecuted_count: usize) {
        self.commits_ms.truncate(unexecuted_count);
    }

    /// Returns the time since the oldest unexecuted block committed.
    pub fn get_wait_ms(&self, now_ms: u64) -> u64 {
        (self.commits_ms.back()).map_or(0, |commit_ms| now_ms.saturating_sub(*commit_ms))
    }
}
