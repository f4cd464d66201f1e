//! Increases the leader timeout while view after view fails.
//!
//! A sign that the cause has ended starts a *trial*: some views with the configured timeout. Faulty
//! members can give such signs too, so each trial is shorter, and one that fails leaves the backoff as it was.

use std::collections::BTreeSet;

use crate::timing::Timing;

/// Consecutive views that may time out before the timeout grows. Up to this many are likelier to
/// have faulty leaders than to mean a slow network.
const FREE_FAILURES: u32 = 6;
/// The timeout grows to 16 times the configured one, and to 128 times while round trips are long.
const MAX_FAILURES: u32 = FREE_FAILURES + 8;
const MAX_SLOW_NETWORK_FAILURES: u32 = FREE_FAILURES + 14;
/// Commits within the configured timeout's half that restore the configured timeout.
const FAST_COMMITS_TO_RESET: u32 = 10;

#[derive(Default)]
pub(crate) struct Backoff {
    failure_count: u32,
    fast_commit_count: u32,
    next_decay_ms: u64,
    /// Members that have returned under an increased timeout since commits were last fast.
    returned_members: BTreeSet<usize>,
    /// Whether most round trips have been long under an increased timeout since then.
    has_seen_slow_majority: bool,
    /// Set from such a return or such round trips until a trial starts.
    is_trial_pending: bool,
    trial_count: u32,
    /// The views that may still fail in the current trial.
    trial_view_count: u32,
    is_network_slow: bool,
}

impl Backoff {
    /// Returns the leader timeout, which doubles with every second failure beyond the free ones.
    pub fn get_timeout_ms(&self, timing: &Timing) -> u64 {
        let exponent = self.failure_count.saturating_sub(FREE_FAILURES).div_ceil(2);
        timing.timeout_ms << (u32::from(self.is_increased()) * exponent)
    }

    fn is_increased(&self) -> bool {
        self.failure_count > FREE_FAILURES && self.trial_view_count == 0
    }

    /// Returns the failed views after which the timeout grows no further.
    pub fn get_max_failures(&self) -> u32 {
        if self.is_network_slow {
            MAX_SLOW_NETWORK_FAILURES
        } else {
            MAX_FAILURES
        }
    }

    /// Records the end of a view whose leader was responsive but late.
    pub fn record_failure(&mut self, timing: &Timing, now_ms: u64) {
        // Faulty members cannot lengthen the round trip to the nearest quorum, so it leaves no doubt.
        let count = self
            .failure_count
            .max(u32::from(self.is_network_slow) * FREE_FAILURES);
        match self.trial_view_count.checked_sub(1) {
            Some(view_count) => self.trial_view_count = view_count,
            None => self.failure_count = self.get_max_failures().min(count + 1),
        }
        self.fast_commit_count = 0;
        self.next_decay_ms = now_ms + timing.backoff_decay_ms.max(4 * self.get_timeout_ms(timing));
    }

    /// Records a fresh commit, `interval_ms` after the previous one.
    pub fn record_commit(&mut self, timing: &Timing, now_ms: u64, interval_ms: u64) {
        let is_fast = interval_ms < timing.timeout_ms / 2;
        self.fast_commit_count = u32::from(is_fast) * (self.fast_commit_count + 1);
        if self.fast_commit_count >= FAST_COMMITS_TO_RESET {
            *self = Self::default();
        } else if now_ms >= self.next_decay_ms {
            self.failure_count = self.failure_count.saturating_sub(1);
            self.next_decay_ms = now_ms + timing.backoff_decay_ms;
        }
    }

    /// Requests a trial if `member` returns after `absence_ms` without messages or without echoes: views
    /// may have failed for lack of its vote, not for a slow network. Each member can cause that only once.
    pub fn record_contact(&mut self, timing: &Timing, member: usize, absence_ms: u64) {
        if absence_ms >= timing.min_absence_ms
            && self.is_increased()
            && self.returned_members.insert(member)
        {
            self.is_trial_pending = true;
        }
    }

    /// Requests a trial if `round_trip_ms` to most members is long. Once it is short to a quorum again, a
    /// faulty leader gives no commits that would restore the timeout. This happens only once.
    pub fn record_majority_round_trip(&mut self, timing: &Timing, round_trip_ms: u64) {
        if round_trip_ms > timing.round_trip_ms.end && self.is_increased() {
            self.is_trial_pending |= !std::mem::replace(&mut self.has_seen_slow_majority, true);
        }
    }

    /// Starts a pending trial if the configured timeout suffices for `round_trip_ms` to a quorum.
    /// Faulty members cannot prevent that once all honest ones are reachable.
    pub fn record_round_trip(&mut self, timing: &Timing, round_trip_ms: u64) {
        self.is_network_slow = round_trip_ms > timing.round_trip_ms.end;
        self.failure_count = self.failure_count.min(self.get_max_failures());
        if self.is_trial_pending && !self.is_network_slow {
            (self.trial_count, self.is_trial_pending) = (self.trial_count + 1, false);
            self.trial_view_count = (FREE_FAILURES + 1).div_ceil(self.trial_count.pow(2));
        }
    }
}
