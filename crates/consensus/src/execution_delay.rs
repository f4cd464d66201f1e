//! How long committed blocks wait for their execution, and when this operator sheds its clients.
//!
//! With `f` members silent, every vote and signature needs the slowest honest machine. Its clients
//! are the only work that other operators can take over, so it refuses them while it is far slower
//! than all but `f` peers. A false report of a short delay then has the effect of silence, whereas it
//! would lower a median, and false reports of long delays cannot exceed that of the slowest honest peer.

use std::{cmp::Reverse, collections::VecDeque};

use crate::timing::Timing;

/// A member sheds its clients if its delay is this many times the `f + 1`-th longest report.
const MAX_DELAY_FACTOR: u64 = 2;
/// Time without an execution, as in a halt, after which the average no longer describes the machine.
const MEAN_LIFETIME_MS: u64 = 5_000;

#[derive(Default)]
pub(crate) struct ExecutionDelay {
    /// When each unexecuted block committed, the newest first.
    commits_ms: VecDeque<u64>,
    /// A moving average of the time from a commit to its execution.
    mean_ms: u64,
    last_execution_ms: u64,
    shedding_until_ms: u64,
}

impl ExecutionDelay {
    pub fn record_commit(&mut self, now_ms: u64) {
        self.commits_ms.push_front(now_ms);
    }

    /// Records that all but the newest `unexecuted_count` blocks are executed.
    pub fn record_execution(&mut self, now_ms: u64, unexecuted_count: usize) {
        while self.commits_ms.len() > unexecuted_count {
            self.mean_ms = (3 * self.get_mean_ms(now_ms) + self.get_wait_ms(now_ms)) / 4;
            self.last_execution_ms = now_ms;
            self.commits_ms.pop_back();
        }
    }

    fn get_mean_ms(&self, now_ms: u64) -> u64 {
        match now_ms < self.last_execution_ms + MEAN_LIFETIME_MS {
            true => self.mean_ms,
            false => 0,
        }
    }

    /// Returns the time since the oldest unexecuted block committed.
    pub fn get_wait_ms(&self, now_ms: u64) -> u64 {
        (self.commits_ms.back()).map_or(0, |commit_ms| now_ms.saturating_sub(*commit_ms))
    }

    /// Returns `Progress::execution_delay_ms`.
    pub fn get_delay_ms(&self, now_ms: u64) -> u16 {
        u16::try_from(self.get_mean_ms(now_ms).max(self.get_wait_ms(now_ms))).unwrap_or(u16::MAX)
    }

    /// Returns whether this operator sheds its clients, given the delays that its peers report.
    pub fn update_shedding(
        &mut self,
        timing: &Timing,
        now_ms: u64,
        fault_limit: usize,
        reports_ms: impl Iterator<Item = u16>,
    ) -> bool {
        let delay_ms = u64::from(self.get_delay_ms(now_ms));
        if delay_ms >= timing.shedding_delay_ms {
            let mut reports_ms = Vec::from_iter(reports_ms.map(u64::from));
            reports_ms.sort_unstable_by_key(|report_ms| Reverse(*report_ms));
            let reference_ms = reports_ms.get(fault_limit);
            if reference_ms.is_some_and(|report_ms| delay_ms > MAX_DELAY_FACTOR * report_ms) {
                self.shedding_until_ms = now_ms + timing.shedding_ms;
            }
        }
        now_ms < self.shedding_until_ms
    }
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;

    use vidalia_types::Parameters;

    use super::*;

    const FAULT_LIMIT: usize = 33;

    /// Returns the verdict of an operator with a delay of 500 ms. Of its 66 honest peers, `slow_count`
    /// have that delay too. The 33 faulty ones report `false_report_ms`, or are silent.
    fn is_shedding(slow_count: usize, false_report_ms: Option<u16>) -> bool {
        let mut delay = ExecutionDelay::default();
        delay.record_commit(0);
        let reports_ms = repeat_n(500, slow_count)
            .chain(repeat_n(20, 2 * FAULT_LIMIT - slow_count))
            .chain(repeat_n(false_report_ms, FAULT_LIMIT).flatten());
        let timing = Timing::new(&Parameters::default());
        delay.update_shedding(&timing, 500, FAULT_LIMIT, reports_ms)
    }

    #[test]
    fn shed_no_clients_because_of_false_reports() {
        for slow_count in 0..=2 * FAULT_LIMIT {
            let actual = [None, Some(0), Some(u16::MAX)].map(|ms| is_shedding(slow_count, ms));
            let is_in_minority = slow_count <= FAULT_LIMIT;
            let expected = [is_in_minority, is_in_minority, slow_count == 0];
            assert_eq!(actual, expected, "{slow_count} slow peers");
        }
    }

    #[test]
    fn stop_shedding_in_a_halt_unless_a_block_awaits_execution() {
        let timing = Timing::new(&Parameters::default());
        for unexecuted_count in [0, 1] {
            let mut delay = ExecutionDelay::default();
            delay.record_commit(0);
            delay.record_commit(0);
            delay.record_execution(4_000, unexecuted_count);
            let actual = [4_000, 30_000]
                .map(|now_ms| delay.update_shedding(&timing, now_ms, 2, repeat_n(20, 3)));
            assert_eq!(actual, [true, unexecuted_count == 1]);
        }
    }
}
