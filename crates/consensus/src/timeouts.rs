//! Judges whether the leader commits on time, and adapts the timeout to the network.

use std::collections::{BTreeSet, VecDeque};

use vidalia_types::{Now, Parameters, limits::MAX_CHECKPOINT_LAG_MS};

/// Number of commits over which the commit rate is judged. A leader that needs more than half a
/// timeout per commit on average is replaced like a dead one.
const RATE_WINDOW_COMMITS: usize = 6;
/// Consecutive views that may time out before the timeout grows. Up to this many are likelier to
/// have faulty leaders than to mean a slow network.
const FREE_FAILURES: u32 = 6;
const MAX_FAILURES: u32 = FREE_FAILURES + 8;
/// Commits within the configured timeout's half that restore the configured timeout.
const FAST_COMMITS_TO_RESET: u32 = 10;
/// Time in a view after which its leader may no longer use an increased timeout to delay periods.
const BACKOFF_TERM_MS: u64 = 4_000;
/// Time without a timeout after which one failure is forgotten.
const DECAY_INTERVAL_MS: u64 = 10_000;
const SAMPLE_COUNT: usize = 32;
/// Silence after which a member's next message counts as its return from an outage.
const MIN_ABSENCE_MS: u64 = 2_000;

/// Share of the leader timeout in which a successor must close an overdue period. With the default
/// timeout, a leader and five successors can fail within `MAX_CHECKPOINT_LAG_MS`.
const TAKEOVER_PERCENT: u64 = 55;

/// The time to persist a vote that `TAKEOVER_PERCENT` allows for, as a share of the leader timeout.
const PERSIST_PERCENT: u64 = 10;
/// Writes on the path of a takeover: the view and two votes.
const TAKEOVER_WRITE_COUNT: u64 = 3;

/// The latest `SAMPLE_COUNT` measurements of a duration.
#[derive(Default)]
struct Durations {
    samples_ms: VecDeque<u64>,
    sorted_ms: Vec<u64>,
}

impl Durations {
    fn record_sample(&mut self, duration_ms: u64) {
        self.samples_ms.truncate(SAMPLE_COUNT - 1);
        self.samples_ms.push_front(duration_ms);
        self.sorted_ms = Vec::from(self.samples_ms.clone());
        self.sorted_ms.sort_unstable();
    }

    fn find_percentile_ms(&self, percent: usize) -> Option<u64> {
        let index = self.sorted_ms.len() * percent / 100;
        self.sorted_ms.get(index).copied()
    }
}

pub(crate) struct Timeouts {
    parameters: Parameters,
    /// The start of the view, then the times of the latest timely commits.
    progress_ms: VecDeque<u64>,
    /// The `highest_ms` of the latest timely commit of this view, or 0.
    progress_timestamp_ms: u64,
    /// The times between the latest timely commits, of any view.
    commit_intervals: Durations,
    /// The times to persist a vote. They rise with the local load, and no leader controls them.
    persist_durations: Durations,
    /// Set from a view change until the new leader's first proposal.
    proposal_deadline_ms: Option<u64>,
    /// Members whose return has restored the timeout since commits were last fast.
    returned_members: BTreeSet<usize>,
    failure_count: u32,
    fast_commit_count: u32,
    next_decay_ms: u64,
}

impl Timeouts {
    pub fn new(now_ms: u64, parameters: Parameters) -> Self {
        Self {
            parameters,
            progress_ms: VecDeque::from([now_ms]),
            progress_timestamp_ms: 0,
            commit_intervals: Durations::default(),
            persist_durations: Durations::default(),
            proposal_deadline_ms: None,
            returned_members: BTreeSet::new(),
            failure_count: 0,
            fast_commit_count: 0,
            next_decay_ms: now_ms,
        }
    }

    /// Returns the leader timeout, which doubles with every second failure beyond the free ones.
    pub fn get_timeout_ms(&self) -> u64 {
        self.parameters.leader_timeout_ms
            << self.failure_count.saturating_sub(FREE_FAILURES).div_ceil(2)
    }

    fn get_last_progress_ms(&self) -> u64 {
        self.progress_ms[self.progress_ms.len() - 1]
    }

    /// Returns the time by which the leader must open its view or commit again.
    pub fn get_deadline_ms(&self) -> u64 {
        let rate_deadline_ms =
            self.progress_ms[0] + self.get_timeout_ms() * (self.progress_ms.len() as u64 + 1) / 2;
        rate_deadline_ms
            .min(self.get_last_progress_ms() + self.get_timeout_ms())
            .min(self.proposal_deadline_ms.unwrap_or(u64::MAX))
    }

    /// Returns the time by which the leader would have to commit again without backoff.
    pub fn get_base_deadline_ms(&self) -> u64 {
        self.get_last_progress_ms() + self.parameters.leader_timeout_ms
    }

    /// Returns the time by which the leader since `view_start_ms` must close the period that ended
    /// `lag_ms` before `now_ms`, unless a successor could no longer close it in time.
    pub fn find_closing_deadline_ms(
        &self,
        now_ms: u64,
        view_start_ms: u64,
        lag_ms: u64,
    ) -> Option<u64> {
        let timeout_ms = self.get_timeout_ms();
        let persist_ms = self.persist_durations.find_percentile_ms(90).unwrap_or(0);
        let extension_ms =
            TAKEOVER_WRITE_COUNT * persist_ms.saturating_sub(timeout_ms * PERSIST_PERCENT / 100);
        let takeover_ms = timeout_ms * TAKEOVER_PERCENT / 100 + extension_ms;
        let deadline_ms = (now_ms + timeout_ms + extension_ms)
            .saturating_sub(lag_ms)
            .max(view_start_ms + takeover_ms);
        let has_time = lag_ms + deadline_ms + takeover_ms <= now_ms + MAX_CHECKPOINT_LAG_MS;
        (lag_ms > 0 && has_time).then_some(deadline_ms)
    }

    /// Returns whether a period that ended `lag_ms` ago takes priority over throughput in the first
    /// or the last of the two rounds that close it. Rounds below a quarter of the timeout never do.
    pub fn is_closing_urgent(&self, lag_ms: u64, is_last_round: bool) -> bool {
        let divisor = if is_last_round { 2 } else { 3 };
        (self.get_timeout_ms() / divisor..MAX_CHECKPOINT_LAG_MS).contains(&lag_ms)
    }

    /// Returns whether a period that ended `lag_ms` ago has outlasted a leader and can be on time.
    pub fn is_closing_overdue(&self, lag_ms: u64) -> bool {
        (self.get_timeout_ms()..MAX_CHECKPOINT_LAG_MS).contains(&lag_ms)
    }

    /// Returns whether the leader, after `term_ms`, commits within an increased timeout but has not
    /// closed a period that ended `lag_ms` ago. Only a successor can show whether the network is
    /// still slow. Every such leader has committed, so a slow network still makes progress.
    pub fn is_backoff_suspect(&self, term_ms: u64, lag_ms: u64) -> bool {
        self.failure_count > FREE_FAILURES
            && self.progress_ms.len() > 1
            && term_ms >= BACKOFF_TERM_MS
            && lag_ms
                > self
                    .parameters
                    .leader_timeout_ms
                    .max(MAX_CHECKPOINT_LAG_MS / 2)
    }

    /// Requires a first proposal within 2.5 recent commit intervals. That takes one round trip of
    /// the three to a first commit, so a silent successor costs less than half a timeout.
    pub fn expect_proposal(&mut self, now_ms: u64) {
        let median_ms = self.commit_intervals.find_percentile_ms(50);
        self.proposal_deadline_ms =
            median_ms.map(|median_ms| now_ms + (median_ms * 5 / 2).max(self.get_timeout_ms() / 3));
    }

    /// Restores the configured timeout if `member` returns after `silence_ms`: views may have failed
    /// for lack of its vote, not for a slow network. Each member can cause that only once.
    pub fn record_contact(&mut self, member: usize, silence_ms: u64) {
        if silence_ms >= MIN_ABSENCE_MS
            && self.failure_count > FREE_FAILURES
            && self.returned_members.insert(member)
        {
            self.failure_count = 0;
        }
    }

    pub fn record_persist_duration(&mut self, duration_ms: u64) {
        self.persist_durations.record_sample(duration_ms);
    }

    /// Records evidence that the leader of the current view has proposed.
    pub fn record_proposal(&mut self) {
        self.proposal_deadline_ms = None;
    }

    /// Starts a view. `has_timed_out` tells whether the previous leader was responsive but late.
    pub fn start_view(&mut self, now_ms: u64, has_timed_out: bool) {
        self.failure_count = (self.failure_count + u32::from(has_timed_out)).min(MAX_FAILURES);
        self.progress_ms = VecDeque::from([now_ms]);
        self.progress_timestamp_ms = 0;
        self.proposal_deadline_ms = None;
        self.fast_commit_count = 0;
        if has_timed_out {
            self.next_decay_ms = now_ms + DECAY_INTERVAL_MS.max(4 * self.get_timeout_ms());
        }
    }

    /// Records the commit of a block with `timestamp_ms`. A stale block is no progress, because
    /// it does not close the periods that have ended since. Neither is one from a stopped clock, as
    /// shown by `highest_ms`, the timestamp of the highest certified block if that is known.
    pub fn record_commit(&mut self, now: Now, timestamp_ms: u64, highest_ms: Option<u64>) {
        self.record_proposal();
        let round_ms = self.parameters.round_interval_ms;
        let is_stale = now.unix_ms > timestamp_ms + self.get_timeout_ms() + 2 * round_ms;
        let highest_ms = highest_ms.unwrap_or(now.unix_ms);
        let is_stopped = now.unix_ms > highest_ms + 2 * round_ms
            && highest_ms < self.progress_timestamp_ms + round_ms / 2;
        if is_stale || is_stopped {
            return;
        }
        self.progress_timestamp_ms = highest_ms;
        let interval_ms = now.monotonic_ms - self.get_last_progress_ms();
        self.commit_intervals.record_sample(interval_ms);
        let is_fast = interval_ms < self.parameters.leader_timeout_ms / 2;
        self.fast_commit_count = if is_fast {
            self.fast_commit_count.saturating_add(1)
        } else {
            0
        };
        if self.fast_commit_count >= FAST_COMMITS_TO_RESET {
            self.failure_count = 0;
            self.returned_members.clear();
        } else if now.monotonic_ms >= self.next_decay_ms {
            self.failure_count = self.failure_count.saturating_sub(1);
            self.next_decay_ms = now.monotonic_ms + DECAY_INTERVAL_MS;
        }
        if self.progress_ms.len() == RATE_WINDOW_COMMITS {
            self.progress_ms.pop_front();
        }
        self.progress_ms.push_back(now.monotonic_ms);
    }
}
