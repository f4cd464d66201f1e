//! The time that a leader gets for each obligation, as a pure function of the timeout and of the
//! delays that an operator measures without the leader.
//!
//! A period must be signed within `MAX_CHECKPOINT_LAG_MS` of its end. That time is divided into the
//! leader's own, one *term* for each of `MAX_FAULTY_SUCCESSORS` faulty successors, and one for an honest
//! one. Round trips count only up to the nearest quorum, so faulty members can only shorten them.
//!
//! No measurement shows a slow voter that is needed only because faulty ones withhold their votes, but
//! views that time out do. If their leaders were faulty, they count among the faulty ones in a row. Either
//! way their terms are free, and from the next commit on every deadline has them as *slack*.

use vidalia_types::limits::{MAX_CHECKPOINT_LAG_MS, PERIOD_MS};

use crate::timing::Timing;

/// Rounds until a commit: the view change or a round in progress, and two votes.
pub(crate) const ROUNDS_UNTIL_COMMIT: u64 = 3;
/// The faulty successors of a failed leader with which a period must be on time.
const MAX_FAULTY_SUCCESSORS: u64 = 5;
/// Most replaced leaders whose terms become slack, which leaves a period a second for its signing.
const MAX_SLOW_VIEWS: u64 = 4;
/// Time without a timeout after which the first of them is forgotten, and then each further one.
const SLOW_VIEW_LIFETIMES_MS: (u64, u64) = (15 * PERIOD_MS, 5 * PERIOD_MS);
/// A successor's term, in percent of the timeout.
const TERM_PERCENT: u64 = 55;

/// The recent views that have timed out. They expire one by one, because losing all slack at once would
/// cost as many honest leaders again.
#[derive(Default)]
pub(crate) struct SlowViews {
    count: u64,
    last_ms: u64,
}

impl SlowViews {
    pub fn record_failure(&mut self, now_ms: u64) {
        (self.count, self.last_ms) = (MAX_SLOW_VIEWS.min(self.count_recent(now_ms) + 1), now_ms);
    }

    pub fn count_recent(&self, now_ms: u64) -> u64 {
        let (first_ms, further_ms) = SLOW_VIEW_LIFETIMES_MS;
        let overdue_ms = now_ms.checked_sub(self.last_ms + first_ms);
        (self.count).saturating_sub(overdue_ms.map_or(0, |ms| 1 + ms / further_ms))
    }
}

/// The delays of a round under any leader.
#[derive(Clone, Debug, Default)]
pub(crate) struct Measurements {
    /// The median and the longest recent round trip to each reachable member, this one included.
    pub round_trips_ms: Vec<(u64, u64)>,
    pub quorum: usize,
    /// The time to persist a vote.
    pub write_ms: u64,
}

impl Measurements {
    /// Returns the `rank`-th shortest of the round trips that `select` picks, counted from 1.
    pub fn find_round_trip_ms(&self, rank: usize, select: fn(&(u64, u64)) -> u64) -> Option<u64> {
        let mut times_ms = Vec::from_iter(self.round_trips_ms.iter().map(select));
        (rank <= times_ms.len()).then(|| *times_ms.select_nth_unstable(rank - 1).1)
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct DeadlineBudget {
    /// The leader timeout after its backoff.
    timeout_ms: u64,
    configured_timeout_ms: u64,
    round_ms: u64,
    backoff_term_ms: u64,
    /// By how much a typical round exceeds what the configured timeout allows for.
    excess_ms: u64,
    /// A round in which every link is as slow as it recently was once. A round waits for its
    /// slowest link, so under loss or load that is typical.
    slow_round_ms: u64,
    /// See `SlowViews`.
    slow_view_count: u64,
}

impl DeadlineBudget {
    pub fn new(
        timing: &Timing,
        timeout_ms: u64,
        slow_view_count: u64,
        measured: &Measurements,
    ) -> Self {
        let [median_ms, peak_ms] = [|times: &(u64, u64)| times.0, |times: &(u64, u64)| times.1]
            .map(|select| measured.find_round_trip_ms(measured.quorum, select));
        let (allowed_ms, max_ms) = (timing.round_trip_ms.start, timing.round_trip_ms.end);
        let round_ms = peak_ms.unwrap_or(0) + measured.write_ms;
        // What a term does not allow for counts twice: load also delays verification.
        let term_round_ms = timing.timeout_ms * TERM_PERCENT / (100 * ROUNDS_UNTIL_COMMIT);
        // Slack would only delay the backoff on a network that is too slow for the configured timeout.
        let needs_backoff = median_ms > Some(max_ms);
        Self {
            timeout_ms,
            slow_view_count: slow_view_count * u64::from(!needs_backoff),
            configured_timeout_ms: timing.timeout_ms,
            round_ms: timing.round_ms,
            backoff_term_ms: timing.backoff_term_ms,
            excess_ms: median_ms.unwrap_or(0).clamp(allowed_ms, max_ms) - allowed_ms
                + measured.write_ms.saturating_sub(timing.write_ms),
            slow_round_ms: (round_ms + round_ms.saturating_sub(term_round_ms)).min(max_ms),
        }
    }

    /// Returns `duration_ms` plus the excess of `round_count` rounds.
    fn extend_duration(&self, duration_ms: u64, round_count: u64) -> u64 {
        duration_ms + round_count * self.excess_ms
    }

    /// Returns the configured timeout with all slack.
    fn compute_slack_timeout_ms(&self) -> u64 {
        self.configured_timeout_ms * (100 + self.slow_view_count * TERM_PERCENT) / 100
    }

    /// Returns the slack that the backoff does not already give.
    fn compute_slack_ms(&self) -> u64 {
        self.compute_slack_timeout_ms()
            .saturating_sub(self.timeout_ms)
    }

    /// Returns the least time from the start of a view for what takes `round_count` rounds.
    pub fn compute_takeover_ms(&self, round_count: u64) -> u64 {
        round_count * self.slow_round_ms
    }

    /// Returns the longest silence of a leader. It does not restart with the view, so successors that
    /// have failed together with the leader are skipped at once.
    pub fn compute_silence_ms(&self) -> u64 {
        self.timeout_ms * 3 / 4 + 1
    }

    /// Returns the time for the first proposal of a view, if commits are usually `interval_ms` apart.
    pub fn compute_opening_ms(&self, interval_ms: u64) -> u64 {
        (interval_ms * 5 / 2)
            .max(self.extend_duration(self.timeout_ms / 3 + self.compute_slack_ms() / 2, 2))
    }

    /// Returns the time between two commits. After an honest complaint no backoff applies, so that a
    /// view lasts for the shortest honest timeout, and not for the longest.
    pub fn compute_commit_ms(&self, has_honest_complaint: bool) -> u64 {
        let timeout_ms = match has_honest_complaint {
            true => self.compute_slack_timeout_ms(),
            false => self.timeout_ms + self.compute_slack_ms(),
        };
        self.extend_duration(timeout_ms, ROUNDS_UNTIL_COMMIT)
    }

    /// Returns the time for `commit_count` commits in a row.
    pub fn compute_commits_ms(&self, commit_count: u64) -> u64 {
        let duration_ms = (commit_count + 1) * self.timeout_ms / 2
            + (commit_count + 3) * self.compute_slack_ms() / 4;
        self.extend_duration(duration_ms, commit_count + 2)
    }

    /// Returns the age up to which the commit of a block counts as progress.
    pub fn compute_max_block_age_ms(&self) -> u64 {
        self.extend_duration(
            self.timeout_ms + 2 * self.round_ms + self.compute_slack_ms(),
            2,
        )
    }

    /// Returns the time for the final block of an epoch.
    pub fn compute_switch_ms(&self) -> u64 {
        5 * self.timeout_ms
    }

    /// Returns by how much slow rounds postpone the deadline of an omitted batch.
    pub fn compute_omission_grace_ms(&self) -> u64 {
        self.extend_duration(0, 2 * ROUNDS_UNTIL_COMMIT)
    }

    fn compute_term_ms(&self) -> u64 {
        self.extend_duration(self.timeout_ms * TERM_PERCENT / 100, ROUNDS_UNTIL_COMMIT)
    }

    /// Returns a term and the message delay after which the next one starts.
    fn compute_term_interval_ms(&self) -> u64 {
        self.compute_term_ms() + self.timeout_ms * 3 / 40
    }

    /// Returns the time after the end of a period by which the leader must close it, unless no
    /// successor could then be on time. Its view began `start_lag_ms` after that end, and
    /// `failed_view_count` views have ended since the last fresh commit.
    pub fn find_closing_lag_ms(&self, start_lag_ms: i64, failed_view_count: u64) -> Option<u64> {
        let add_to_start = |duration_ms: u64| duration_ms.saturating_add_signed(start_lag_ms);
        let least_ms = (self.extend_duration(self.timeout_ms, ROUNDS_UNTIL_COMMIT))
            .max(add_to_start(self.compute_term_ms()));
        // Unlike a successor, the leader has full blocks in progress at the end of the period.
        let commit_ms = self.compute_takeover_ms(ROUNDS_UNTIL_COMMIT);
        let needed_ms = (2 * commit_ms)
            .max(add_to_start(commit_ms))
            .max(least_ms + self.compute_slack_ms());
        let term_count =
            MAX_FAULTY_SUCCESSORS.saturating_sub(self.slow_view_count + failed_view_count) + 1;
        let spare_ms =
            MAX_CHECKPOINT_LAG_MS.saturating_sub(term_count * self.compute_term_interval_ms());
        let lag_ms = least_ms.max(needed_ms.min(spare_ms));
        (lag_ms + self.compute_term_ms() <= MAX_CHECKPOINT_LAG_MS).then_some(lag_ms)
    }

    /// Like `find_closing_lag_ms`, for a leader that has committed under an increased timeout. It cannot
    /// keep that to delay periods: only a successor can show whether the network is still slow.
    pub fn compute_backoff_lag_ms(&self, start_lag_ms: i64) -> u64 {
        let lag_ms = self
            .compute_slack_timeout_ms()
            .max(MAX_CHECKPOINT_LAG_MS / 2);
        (self.extend_duration(lag_ms, ROUNDS_UNTIL_COMMIT))
            .max(self.backoff_term_ms.saturating_add_signed(start_lag_ms))
    }
}

#[cfg(test)]
mod tests;
