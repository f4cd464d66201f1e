//! When a leader has omitted lanes for too long.
//!
//! A ready batch is *due* once an equal share of the ordering rate would have carried it. An honest
//! leader orders by due time, so a commit *passes over* every batch that was due at its time or, if
//! its block is full, before one of the block's batches. Batches age only in such commits.
//! A busy registry may saturate any leader, so its blocks count as full for up to twice `Timing::load_ms`.
//!
//! A block with room to spare also passes over every lane that has been *stalled* for `Timing::stall_ms`,
//! whatever the load, the reports and the size of its next batch.

use std::collections::VecDeque;

use crate::{context::Context, lanes::Lanes};

/// The part of the ordering rate from which a registry counts as busy.
pub(crate) const SATURATING_LOAD_PERCENT: usize = 33;
/// Commits by which an honest leader can pass over a batch: its reports, the time for its repair,
/// and the two rounds of a commit.
const MAX_PASSING_COMMITS: usize = 7;
/// Commits before a deadline at which a leader orders the batch: two for its votes, and one to spare.
const LEAD_COMMITS: usize = 3;
/// Leader timeouts for which commits are remembered, which exceeds every deadline.
const RETAINED_TIMEOUTS: u64 = 8;

/// A commit passes over a lane if either time of that lane is before its own.
#[derive(Clone, Copy, Default)]
pub(crate) struct LaneTimes {
    pub due_ms: u64,
    pub stalled_ms: u64,
}

/// A leader must order a batch that was due before `due_ms`, and the next one of a lane that has been
/// stalled since before `stalled_ms`.
#[derive(Clone, Copy)]
pub(crate) struct UrgentTimes {
    pub due_ms: u64,
    pub stalled_ms: u64,
}

/// Returns the time for which a leader may pass over one lane.
fn compute_single_lane_ms(timeout_ms: u64) -> u64 {
    timeout_ms * 5 / 2
}

/// Detects a leader that gives a lane less than its equal share of the ordering rate.
#[derive(Default)]
pub(crate) struct OmissionMonitor {
    view_start_ms: u64,
    /// Bytes by which the last batches of the blocks of this view have exceeded their allowances.
    pub excess_bytes: usize,
    /// For each recent commit of the current view, the times that it has passed and its own time.
    /// All ascend.
    commits: VecDeque<(LaneTimes, u64)>,
}

impl OmissionMonitor {
    pub fn new(view_start_ms: u64) -> Self {
        Self {
            view_start_ms,
            ..Self::default()
        }
    }

    pub fn record_block(&mut self, byte_count: usize, allowance: usize) {
        self.excess_bytes = (self.excess_bytes + byte_count).saturating_sub(allowance);
    }

    /// Records a commit at `now_ms` that passes over the lanes with times before `passed`.
    pub fn record_commit(&mut self, now_ms: u64, passed: LaneTimes, timeout_ms: u64) {
        while self.commits.len() > MAX_PASSING_COMMITS
            && now_ms > self.commits[1].1 + RETAINED_TIMEOUTS * timeout_ms
        {
            self.commits.pop_front();
        }
        let (previous, _) = self.commits.back().copied().unwrap_or_default();
        let passed = LaneTimes {
            due_ms: passed.due_ms.clamp(previous.due_ms, now_ms),
            stalled_ms: passed.stalled_ms.max(previous.stalled_ms),
        };
        self.commits.push_back((passed, now_ms));
    }

    /// Returns when the first commit passed over `times`, if more than `MAX_PASSING_COMMITS` have.
    fn find_omission_start_ms(&self, times: LaneTimes) -> Option<u64> {
        let index = self.commits.partition_point(|(passed, _)| {
            passed.due_ms <= times.due_ms && passed.stalled_ms <= times.stalled_ms
        });
        (self.commits.len() > index + MAX_PASSING_COMMITS).then(|| self.commits[index].1)
    }

    /// Returns the times that the leader must pass over no longer: those of a batch for its due time, and
    /// of most lanes for their last commit. Its rounds take `round_ms`.
    pub fn find_urgent_times(
        &self,
        now_ms: u64,
        lanes: &Lanes,
        timeout_ms: u64,
        round_ms: u64,
    ) -> UrgentTimes {
        let find_passed_ms = |deadline_ms: u64| {
            let age_ms =
                deadline_ms.saturating_sub(LEAD_COMMITS as u64 * round_ms + timeout_ms / 3);
            let mut commits = self
                .commits
                .iter()
                .rev()
                .skip(MAX_PASSING_COMMITS - LEAD_COMMITS);
            (commits.find(|(_, commit_ms)| now_ms >= commit_ms + age_ms))
                .map_or(0, |(passed, _)| passed.due_ms.max(passed.stalled_ms))
        };
        let stalled_ms = find_passed_ms(timeout_ms);
        let start_times_ms = lanes
            .lanes
            .iter()
            .filter_map(|lane| lane.find_stall_start_ms(0));
        let stalled_count = start_times_ms.filter(|ms| *ms < stalled_ms).count();
        UrgentTimes {
            due_ms: find_passed_ms(compute_single_lane_ms(timeout_ms)),
            stalled_ms: u64::from(2 * stalled_count >= lanes.lanes.len()) * stalled_ms,
        }
    }

    /// Returns the time from which a batch is overdue under the leader timeout `timeout_ms`. One lane
    /// gets the time that the leader needs to fetch a batch that its owner withholds. Faulty owners
    /// are too few to stop most lanes entirely.
    pub fn find_batch_deadline_ms(
        &self,
        context: &Context,
        now_ms: u64,
        lanes: &Lanes,
        timeout_ms: u64,
    ) -> Option<u64> {
        let omissions = lanes.lanes.iter().filter_map(|lane| {
            let stalled_ms =
                (lane.find_stall_start_ms(self.view_start_ms)?).max(lane.max_penalty_end_ms);
            // The leader verifies the next batch of a limited lane only after the last commit.
            let min_due_ms = match lane.debt.may_be_excessive(now_ms) {
                true => stalled_ms,
                false => lane.max_penalty_end_ms,
            };
            let due_ms = (lane.find_due_ms(context, self.view_start_ms)?).max(min_due_ms);
            let times = LaneTimes { due_ms, stalled_ms };
            Some((
                self.find_omission_start_ms(times)?,
                lane.find_commit(lane.committed_sequence),
            ))
        });
        let single_ms = omissions.clone().map(|(start_ms, _)| start_ms).min()?
            + compute_single_lane_ms(timeout_ms);
        let mut start_times_ms = Vec::from_iter(omissions.filter_map(|(start_ms, commit)| {
            let commit_ms = commit.map_or(0, |commit| commit.time_ms);
            let times = LaneTimes {
                due_ms: commit_ms,
                stalled_ms: commit_ms,
            };
            Some(start_ms.max(self.find_omission_start_ms(times)?))
        }));
        start_times_ms.sort_unstable();
        let majority_ms = start_times_ms.get(lanes.lanes.len() / 2);
        Some(majority_ms.map_or(single_ms, |start_ms| single_ms.min(start_ms + timeout_ms)))
    }
}
