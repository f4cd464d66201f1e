//! How long committed blocks wait for their execution, and when this operator sheds its clients.
//!
//! With `f` members silent, every vote and signature needs the slowest honest machine. Its clients
//! are the only work that other operators can take over, so it refuses them while it is far slower
//! than most members. A faulty member can report any delay, but the median is between honest ones.

use std::collections::VecDeque;

use crate::timing::Timing;

/// A member sheds its clients if its delay is this many times the median.
const MAX_DELAY_FACTOR: u64 = 2;

#[derive(Default)]
pub(crate) struct ExecutionDelay {
    /// When each unexecuted block committed, the newest first.
    commits_ms: VecDeque<u64>,
    /// A moving average of the time from a commit to its execution.
    mean_ms: u64,
    shedding_until_ms: u64,
}

impl ExecutionDelay {
    pub fn record_commit(&mut self, now_ms: u64) {
        self.commits_ms.push_front(now_ms);
    }

    /// Records that all but the newest `unexecuted_count` blocks are executed.
    pub fn record_execution(&mut self, now_ms: u64, unexecuted_count: usize) {
        while self.commits_ms.len() > unexecuted_count {
            self.mean_ms = (3 * self.mean_ms + self.get_wait_ms(now_ms)) / 4;
            self.commits_ms.pop_back();
        }
    }

    /// Returns the time since the oldest unexecuted block committed.
    pub fn get_wait_ms(&self, now_ms: u64) -> u64 {
        (self.commits_ms.back()).map_or(0, |commit_ms| now_ms.saturating_sub(*commit_ms))
    }

    /// Returns `Progress::execution_delay_ms`.
    pub fn get_delay_ms(&self, now_ms: u64) -> u16 {
        u16::try_from(self.mean_ms.max(self.get_wait_ms(now_ms))).unwrap_or(u16::MAX)
    }

    /// Returns whether this operator sheds its clients, given the delays that its peers report.
    pub fn update_shedding(
        &mut self,
        timing: &Timing,
        now_ms: u64,
        reports_ms: impl Iterator<Item = u16>,
    ) -> bool {
        let delay_ms = u64::from(self.get_delay_ms(now_ms));
        if delay_ms >= timing.shedding_delay_ms {
            let mut reports_ms = Vec::from_iter(reports_ms.map(u64::from));
            reports_ms.sort_unstable();
            let median_ms = reports_ms.get(reports_ms.len() / 2);
            if median_ms.is_some_and(|median_ms| delay_ms > MAX_DELAY_FACTOR * median_ms) {
                self.shedding_until_ms = now_ms + timing.shedding_ms;
            }
        }
        now_ms < self.shedding_until_ms
    }
}
