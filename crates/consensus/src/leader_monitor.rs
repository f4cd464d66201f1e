//! The one rule for complaints: an operator complains while an obligation of the leader is overdue.
//!
//! Any honest leader can meet each obligation. This module tracks from when each counts, and
//! `DeadlineBudget` says for how long.

use std::collections::{BTreeSet, VecDeque};

use vidalia_types::{Now, limits::MAX_CHECKPOINT_LAG_MS};

use crate::{
    backoff::Backoff,
    deadline_budget::{DeadlineBudget, Measurements, ROUNDS_UNTIL_COMMIT, SlowViews},
    latency::Durations,
    timing::Timing,
};

/// Commits over which the commit rate is judged.
const RATE_WINDOW_COMMITS: usize = 6;
const COMMIT_INTERVAL_SAMPLES: usize = 32;

/// What a leader must do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Obligation {
    /// Send messages, report that it votes, and keep its lane valid.
    Respond,
    /// Make a first proposal after a view change.
    OpenView,
    /// Commit a block with a current timestamp.
    Commit,
    /// Commit such blocks twice in a timeout, on average.
    KeepCommitRate,
    /// Commit a block with a timestamp after the end of the last period.
    ClosePeriod,
    /// Commit a final block once the committee is ready to switch.
    EndEpoch,
    /// Commit the batches that are ready.
    OrderBatches,
}

impl Obligation {
    /// An overdue obligation explains the later ones.
    const ALL: [Self; 7] = [
        Self::Respond,
        Self::OpenView,
        Self::Commit,
        Self::KeepCommitRate,
        Self::ClosePeriod,
        Self::EndEpoch,
        Self::OrderBatches,
    ];

    /// Returns the rounds from the start of a view until a voter sees an honest leader meet this
    /// obligation, if its deadline must leave them.
    fn count_takeover_rounds(self) -> u64 {
        match self {
            Self::Respond | Self::ClosePeriod => 0,
            Self::OpenView => ROUNDS_UNTIL_COMMIT,
            _ => ROUNDS_UNTIL_COMMIT + 1,
        }
    }

    /// Returns whether an honest leader misses this obligation on a network slower than the timeout.
    fn depends_on_network(self) -> bool {
        matches!(
            self,
            Self::OpenView | Self::Commit | Self::KeepCommitRate | Self::ClosePeriod
        )
    }
}

/// What the other components know about the leader's work at `now_ms`.
pub(crate) struct Observations {
    pub now_ms: u64,
    /// The leader's index in the committee.
    pub leader: usize,
    /// The time since the leader's last message; `None` if it reports that it does not vote, or
    /// is known to be faulty.
    pub leader_silence_ms: Option<u64>,
    /// The time since the end of the last committed block's period, or 0 before that end.
    pub closing_lag_ms: u64,
    /// When the executed state allowed a final block.
    pub switch_ready_ms: Option<u64>,
    pub batch_deadline_ms: Option<u64>,
    /// Whether more members complain than can be faulty.
    pub has_honest_complaint: bool,
    pub budget: DeadlineBudget,
}

pub(crate) struct LeaderMonitor {
    timing: Timing,
    backoff: Backoff,
    view_start_ms: u64,
    /// The start of the view, then the times of the latest fresh commits.
    progress_ms: VecDeque<u64>,
    /// The `highest_ms` of the latest fresh commit of this view, or 0.
    progress_timestamp_ms: u64,
    /// The times between the latest fresh commits, of any view.
    commit_intervals: Durations<COMMIT_INTERVAL_SAMPLES>,
    /// Set from a view change until the new leader's first proposal.
    is_proposal_awaited: bool,
    /// Set from a late first proposal until a fresh commit. The complaints that it has caused
    /// cannot be withdrawn, so they may end the view when nothing is overdue any more.
    was_opening_late: bool,
    /// When the last complaint of this view about slowness lapses. A slow leader has often met its
    /// obligation by the time that those complaints end its view, and its successor needs slack all the same.
    late_until_ms: u64,
    /// The views that have ended since the last fresh commit.
    failed_view_count: u64,
    slow_views: SlowViews,
    /// Their count at the last fresh commit.
    slow_view_count: u64,
    /// The leaders since the last fresh commit that were silent at the end of their view and since.
    silent_leaders: BTreeSet<usize>,
}

impl LeaderMonitor {
    pub fn new(now_ms: u64, timing: Timing) -> Self {
        Self {
            timing,
            backoff: Backoff::default(),
            view_start_ms: now_ms,
            progress_ms: VecDeque::from([now_ms]),
            progress_timestamp_ms: 0,
            commit_intervals: Durations::default(),
            is_proposal_awaited: false,
            was_opening_late: false,
            late_until_ms: 0,
            failed_view_count: 0,
            slow_views: SlowViews::default(),
            slow_view_count: 0,
            silent_leaders: BTreeSet::new(),
        }
    }

    pub fn get_timeout_ms(&self) -> u64 {
        self.backoff.get_timeout_ms(&self.timing)
    }

    pub fn get_max_failures(&self) -> u32 {
        self.backoff.get_max_failures()
    }

    fn get_last_progress_ms(&self) -> u64 {
        self.progress_ms[self.progress_ms.len() - 1]
    }

    pub fn build_budget(&self, measured: &Measurements) -> DeadlineBudget {
        DeadlineBudget::new(
            &self.timing,
            self.get_timeout_ms(),
            self.slow_view_count,
            measured,
        )
    }

    /// Returns the time from which `obligation` is overdue, or `None` while it does not apply.
    fn find_deadline_ms(&self, obligation: Obligation, observed: &Observations) -> Option<u64> {
        let budget = &observed.budget;
        Some(match obligation {
            Obligation::Respond => observed.leader_silence_ms.map_or(0, |silence_ms| {
                observed.now_ms - silence_ms + budget.compute_silence_ms()
            }),
            Obligation::OpenView if self.is_proposal_awaited => {
                let median_ms = self.commit_intervals.find_percentile_ms(50)?;
                self.view_start_ms + budget.compute_opening_ms(median_ms)
            }
            Obligation::OpenView => return None,
            Obligation::Commit => {
                self.get_last_progress_ms()
                    + budget.compute_commit_ms(observed.has_honest_complaint)
            }
            Obligation::KeepCommitRate => {
                self.progress_ms[0] + budget.compute_commits_ms(self.progress_ms.len() as u64)
            }
            Obligation::ClosePeriod => self.find_closing_deadline_ms(observed)?,
            Obligation::EndEpoch => {
                observed.switch_ready_ms?.max(self.view_start_ms) + budget.compute_switch_ms()
            }
            Obligation::OrderBatches => {
                observed.batch_deadline_ms? + budget.compute_omission_grace_ms()
            }
        })
    }

    fn find_closing_deadline_ms(&self, observed: &Observations) -> Option<u64> {
        let (budget, lag_ms) = (&observed.budget, observed.closing_lag_ms);
        let end_ms = observed.now_ms as i64 - lag_ms as i64;
        let start_lag_ms = self.view_start_ms as i64 - end_ms;
        let max_lags_ms = [
            budget.find_closing_lag_ms(start_lag_ms, self.failed_view_count),
            (self.has_used_backoff()).then(|| budget.compute_backoff_lag_ms(start_lag_ms)),
        ];
        let max_lag_ms = max_lags_ms.into_iter().flatten().min()?;
        (lag_ms > 0).then(|| max_lag_ms.saturating_add_signed(end_ms))
    }

    /// Returns the first overdue obligation, or else the one with the earliest deadline.
    pub fn find_next_obligation(&self, observed: &Observations) -> (Obligation, u64) {
        (Obligation::ALL.into_iter())
            .filter_map(|obligation| {
                let takeover_ms =
                    (observed.budget).compute_takeover_ms(obligation.count_takeover_rounds());
                let deadline_ms = self.find_deadline_ms(obligation, observed)?;
                Some((
                    obligation,
                    deadline_ms.max(self.view_start_ms + takeover_ms),
                ))
            })
            .min_by_key(|(_, deadline_ms)| observed.now_ms.max(*deadline_ms))
            .expect("a leader must always commit")
    }

    /// Records that `obligation` is overdue.
    pub fn record_overdue(&mut self, now_ms: u64, obligation: Obligation) {
        if obligation.depends_on_network() {
            self.late_until_ms = now_ms + self.timing.complaint_lifetime_ms;
        }
        self.was_opening_late |= obligation == Obligation::OpenView;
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

    /// Records a message of `member`. If it was replaced for silence, the network may have caused
    /// that, so its view counts as failed.
    pub fn record_contact(&mut self, now_ms: u64, member: usize, absence_ms: u64) {
        if self.silent_leaders.remove(&member) {
            self.backoff.record_failure(&self.timing, now_ms);
        }
        self.backoff
            .record_contact(&self.timing, member, absence_ms);
    }

    /// Passes two round trips to the backoff. Faulty members cannot lower the first below that to the
    /// nearest honest member, or raise the second above that to the most distant one.
    pub fn record_round_trips(&mut self, measured: &Measurements, fault_limit: usize) {
        let [majority_ms, quorum_ms] = [fault_limit + 2, measured.quorum]
            .map(|rank| measured.find_round_trip_ms(rank, |(median_ms, _)| *median_ms));
        if let Some(round_trip_ms) = majority_ms {
            (self.backoff).record_majority_round_trip(&self.timing, round_trip_ms);
        }
        if let Some(round_trip_ms) = quorum_ms {
            self.backoff.record_round_trip(&self.timing, round_trip_ms);
        }
    }

    /// Records evidence that the leader of the current view has proposed.
    pub fn record_proposal(&mut self) {
        self.is_proposal_awaited = false;
    }

    /// Starts the obligations of the current leader at `now_ms`.
    pub fn restart_deadlines(&mut self, now_ms: u64) {
        self.view_start_ms = now_ms;
        self.progress_ms = VecDeque::from([now_ms]);
        self.progress_timestamp_ms = 0;
        (self.is_proposal_awaited, self.was_opening_late) = (false, false);
    }

    /// Ends the view of which `observed` describes the last moment, and starts the next. A view
    /// has not failed if it ended early, or if it committed within an increased timeout.
    pub fn change_view(&mut self, mut observed: Observations) {
        observed.has_honest_complaint = false;
        let (obligation, deadline_ms) = self.find_next_obligation(&observed);
        let has_term_ended = obligation == Obligation::ClosePeriod && self.has_used_backoff();
        let has_failed = if observed.now_ms >= deadline_ms {
            obligation.depends_on_network() && !has_term_ended
        } else {
            self.was_opening_late
        };
        let was_late = observed.now_ms < std::mem::take(&mut self.late_until_ms);
        // Before the first commit, views time out because members are still starting.
        if (has_failed || was_late) && self.commit_intervals.find_percentile_ms(0).is_some() {
            self.slow_views.record_failure(observed.now_ms);
        }
        if has_failed {
            self.backoff.record_failure(&self.timing, observed.now_ms);
        } else if obligation == Obligation::Respond
            && observed.now_ms >= deadline_ms
            && observed.leader_silence_ms.is_some()
        {
            self.silent_leaders.insert(observed.leader);
        }
        self.restart_deadlines(observed.now_ms);
        self.is_proposal_awaited = true;
        self.failed_view_count += 1;
    }

    fn has_used_backoff(&self) -> bool {
        self.get_timeout_ms() > self.timing.timeout_ms && self.progress_ms.len() > 1
    }

    /// Records the commit of a block with `timestamp_ms`. A stale block is no progress, because
    /// it does not close the periods that have ended since. Neither is one from a stopped clock, as
    /// shown by `highest_ms`, the timestamp of the highest certified block if that is known.
    pub fn record_commit(
        &mut self,
        now: Now,
        timestamp_ms: u64,
        highest_ms: Option<u64>,
        measured: &Measurements,
    ) {
        self.record_proposal();
        let round_ms = self.timing.round_ms;
        let is_stale =
            now.unix_ms > timestamp_ms + self.build_budget(measured).compute_max_block_age_ms();
        let highest_ms = highest_ms.unwrap_or(now.unix_ms);
        let is_stopped = now.unix_ms > highest_ms + 2 * round_ms
            && highest_ms < self.progress_timestamp_ms + round_ms / 2;
        if is_stale || is_stopped {
            return;
        }
        (self.progress_timestamp_ms, self.was_opening_late) = (highest_ms, false);
        self.failed_view_count = 0;
        self.slow_view_count = self.slow_views.count_recent(now.monotonic_ms);
        self.silent_leaders.clear();
        let interval_ms = now.monotonic_ms - self.get_last_progress_ms();
        self.commit_intervals.record_sample(interval_ms);
        self.backoff
            .record_commit(&self.timing, now.monotonic_ms, interval_ms);
        if self.progress_ms.len() == RATE_WINDOW_COMMITS {
            self.progress_ms.pop_front();
        }
        self.progress_ms.push_back(now.monotonic_ms);
    }
}
