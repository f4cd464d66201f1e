//! The one rule for complaints: an operator complains while an obligation of the leader is overdue.
//!
//! Any honest leader can meet each obligation. Deadlines grow with the delays that this operator
//! measures without the leader, so nobody blames it for what every successor would suffer too.

use std::collections::{BTreeSet, VecDeque};

use vidalia_types::{Now, limits::MAX_CHECKPOINT_LAG_MS};

use crate::{backoff::Backoff, latency::Durations, timing::Timing};

/// Commits over which the commit rate is judged.
const RATE_WINDOW_COMMITS: usize = 6;
const COMMIT_INTERVAL_SAMPLES: usize = 32;
/// Rounds until a commit: the view change or a round in progress, and two votes.
const ROUNDS_UNTIL_COMMIT: u64 = 3;
/// The faulty successors of a failed leader with which a period must be on time.
const MAX_FAULTY_SUCCESSORS: u64 = 5;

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
    /// See `Latency::compute_round_excess_ms`.
    pub round_excess_ms: u64,
    /// See `Latency::estimate_slow_round_ms`.
    pub slow_round_ms: u64,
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
    /// The views that have ended since the last fresh commit.
    failed_view_count: u64,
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
            failed_view_count: 0,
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

    /// Returns the time from which `obligation` is overdue, or `None` while it does not apply.
    fn find_deadline_ms(&self, obligation: Obligation, observed: &Observations) -> Option<u64> {
        let (timeout_ms, excess_ms) = (self.get_timeout_ms(), observed.round_excess_ms);
        Some(match obligation {
            // This is below the timeout and does not restart with the view, so successors that
            // failed together with the leader are skipped at once.
            Obligation::Respond => observed.leader_silence_ms.map_or(0, |silence_ms| {
                observed.now_ms - silence_ms + timeout_ms * 3 / 4 + 1
            }),
            // It takes one round of the three to a first commit.
            Obligation::OpenView if self.is_proposal_awaited => {
                let median_ms = self.commit_intervals.find_percentile_ms(50)?;
                self.view_start_ms + (median_ms * 5 / 2).max(timeout_ms / 3 + 2 * excess_ms)
            }
            Obligation::OpenView => return None,
            // A view lasts for the shortest honest timeout, not the longest.
            Obligation::Commit => {
                let timeout_ms = if observed.has_honest_complaint {
                    self.timing.timeout_ms
                } else {
                    timeout_ms
                };
                self.get_last_progress_ms() + timeout_ms + ROUNDS_UNTIL_COMMIT * excess_ms
            }
            Obligation::KeepCommitRate => {
                let round_count = self.progress_ms.len() as u64 + 1;
                self.progress_ms[0] + round_count * timeout_ms / 2 + (round_count + 1) * excess_ms
            }
            Obligation::ClosePeriod => self.find_closing_deadline_ms(observed)?,
            Obligation::EndEpoch => {
                observed.switch_ready_ms?.max(self.view_start_ms) + 5 * timeout_ms
            }
            Obligation::OrderBatches => {
                observed.batch_deadline_ms? + 2 * ROUNDS_UNTIL_COMMIT * excess_ms
            }
        })
    }

    /// A period must be closed one timeout after its end, and a successor gets 55% of a timeout.
    /// By default, a leader and five successors can then fail within `MAX_CHECKPOINT_LAG_MS`.
    fn find_closing_deadline_ms(&self, observed: &Observations) -> Option<u64> {
        let (now_ms, lag_ms) = (observed.now_ms, observed.closing_lag_ms);
        let timeout_ms = self.get_timeout_ms();
        let extension_ms = ROUNDS_UNTIL_COMMIT * observed.round_excess_ms;
        let compute_deadline_ms = |max_lag_ms: u64, term_ms: u64| {
            (now_ms + max_lag_ms)
                .saturating_sub(lag_ms)
                .max(self.view_start_ms + term_ms)
        };
        let takeover_ms = timeout_ms * 55 / 100 + extension_ms;
        // Slow rounds may use only the time that the remaining faulty successors and an honest one do
        // not need. Each of them starts a message delay after the previous deadline. Unlike a
        // successor, the leader has full blocks in progress at the period's end.
        let successor_count = MAX_FAULTY_SUCCESSORS.saturating_sub(self.failed_view_count) + 1;
        let reserved_ms = successor_count * (takeover_ms + timeout_ms * 3 / 40);
        let max_slow_lag_ms = MAX_CHECKPOINT_LAG_MS.saturating_sub(reserved_ms);
        let commit_ms = ROUNDS_UNTIL_COMMIT * observed.slow_round_ms;
        let deadline_ms = compute_deadline_ms(2 * commit_ms, commit_ms)
            .min(compute_deadline_ms(max_slow_lag_ms, 0))
            .max(compute_deadline_ms(timeout_ms + extension_ms, takeover_ms));
        let can_successor_close =
            lag_ms + deadline_ms + takeover_ms <= now_ms + MAX_CHECKPOINT_LAG_MS;
        // A leader that has committed cannot keep an increased timeout to delay periods: only a
        // successor can show whether the network is still slow.
        let term_end_ms = compute_deadline_ms(
            self.timing.timeout_ms.max(MAX_CHECKPOINT_LAG_MS / 2) + extension_ms,
            self.timing.backoff_term_ms,
        );
        let deadlines_ms = [
            can_successor_close.then_some(deadline_ms),
            self.has_used_backoff().then_some(term_end_ms),
        ];
        deadlines_ms
            .into_iter()
            .flatten()
            .min()
            .filter(|_| lag_ms > 0)
    }

    /// Returns the first overdue obligation, or else the one with the earliest deadline.
    pub fn find_next_obligation(&self, observed: &Observations) -> (Obligation, u64) {
        (Obligation::ALL.into_iter())
            .filter_map(|obligation| {
                let takeover_ms = obligation.count_takeover_rounds() * observed.slow_round_ms;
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
    pub fn record_overdue(&mut self, obligation: Obligation) {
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

    /// Records the result of `Latency::find_majority_round_trip_ms`.
    pub fn record_majority_round_trip(&mut self, round_trip_ms: u64) {
        self.backoff
            .record_majority_round_trip(&self.timing, round_trip_ms);
    }

    /// Records the result of `Latency::find_quorum_round_trip_ms`.
    pub fn record_round_trip(&mut self, round_trip_ms: u64) {
        self.backoff.record_round_trip(&self.timing, round_trip_ms);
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
        round_excess_ms: u64,
    ) {
        self.record_proposal();
        let round_ms = self.timing.round_ms;
        let is_stale =
            now.unix_ms > timestamp_ms + self.get_timeout_ms() + 2 * (round_ms + round_excess_ms);
        let highest_ms = highest_ms.unwrap_or(now.unix_ms);
        let is_stopped = now.unix_ms > highest_ms + 2 * round_ms
            && highest_ms < self.progress_timestamp_ms + round_ms / 2;
        if is_stale || is_stopped {
            return;
        }
        (self.progress_timestamp_ms, self.was_opening_late) = (highest_ms, false);
        self.failed_view_count = 0;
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
