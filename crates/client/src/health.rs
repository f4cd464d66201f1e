//! What all requests of a client have learned about the operators, and the choice of the next one.

use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::time::Instant;
use vidalia_types::{Height, Period, get_fault_limit, get_quorum};

use crate::hedging::{HedgeBudget, RecentCalls};

/// An operator is avoided for this long after a failure; each repetition doubles the duration.
const FIRST_SUSPICION: Duration = Duration::from_secs(4);
const MAX_SUSPICION: Duration = Duration::from_secs(64);
/// An operator that was overtaken is avoided for this long.
const SLOW_DURATION: Duration = Duration::from_millis(1_500);
/// An operator counts as responsive for this long after a verified answer.
const RESPONSIVE_DURATION: Duration = Duration::from_millis(400);
/// A faulty operator can send any `Retry-After`.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(5);
/// Calls in flight, over all operators; each holds one connection.
const MAX_OPEN_CALLS: usize = 12_800;
/// Requests per second that may be hedged on a timer alone; also the burst size. When the whole
/// registry stalls, this bounds the duplicates that a busy client adds to the backlog.
const TIMER_HEDGES_PER_SECOND: f64 = 500.0;

/// Least lead of the later submissions that have a response head, and its ratio to their delay.
const HEAD_MARGIN: (Duration, f64) = (Duration::from_millis(200), 3.0);
/// Least lead of the later submissions that are acknowledged, and its ratio to their latency.
const ACKNOWLEDGMENT_MARGIN: (Duration, f64) = (Duration::from_millis(100), 0.5);

const TRAFFIC_COUNT: usize = 3;

/// Operators limit checkpoints, other reads and writes separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Traffic {
    Checkpoint,
    Read,
    Write,
}

/// A set of operator indexes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct OperatorSet(u128);

impl OperatorSet {
    pub fn insert(&mut self, operator: usize) {
        self.0 |= 1 << operator;
    }

    pub fn contains(self, operator: usize) -> bool {
        self.0 & (1 << operator) != 0
    }

    pub fn get_count(self) -> usize {
        self.0.count_ones() as usize
    }
}

/// Counters of a client's HTTP calls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Statistics {
    pub call_count: u64,
    /// Calls made while an earlier call with the same content was still open.
    pub hedge_count: u64,
    /// Calls that failed, stayed silent or returned an answer that does not verify.
    pub failure_count: u64,
    /// Calls in which at least one request was refused with a transient error.
    pub retry_after_count: u64,
    /// Those that were refused as a whole, and so waited for no acknowledgment.
    pub refused_call_count: u64,
    /// Total duration of those calls.
    pub refused_call_ms: u64,
}

#[derive(Clone)]
struct OperatorHealth {
    suspected_until: Instant,
    suspicion: Duration,
    slow_until: Instant,
    /// Indexed by `Traffic`.
    retry_at: [Instant; TRAFFIC_COUNT],
    /// The latest verified answer, indexed by `Traffic`.
    last_answer_at: [Option<Instant>; TRAFFIC_COUNT],
    last_head_at: Option<Instant>,
    /// A response head is overdue, and none has arrived since.
    is_unreachable: bool,
    /// The operator gets one call at a time until it gives a verified answer. Indexed by `Traffic`.
    is_half_open: [bool; TRAFFIC_COUNT],
    open_call_count: usize,
}

impl OperatorHealth {
    fn get_avoided_until(&self) -> Instant {
        self.suspected_until.max(self.slow_until)
    }

    fn is_trusted(&self, now: Instant, traffic: Traffic) -> bool {
        let is_probed = self.is_half_open[traffic as usize] && self.open_call_count > 0;
        self.get_avoided_until() <= now && !is_probed
    }
}

struct State {
    operators: Vec<OperatorHealth>,
    /// The highest acknowledged block.
    height: Height,
    /// Submissions, until their response head.
    heads: RecentCalls,
    /// Submissions that were executed after they started, until their acknowledgment.
    acknowledgments: RecentCalls,
    duplicate_budget: HedgeBudget,
    signed_period: Period,
    /// Time at which the timer hedges granted so far are paid for.
    hedge_budget_at: Instant,
    statistics: Statistics,
}

/// Constraints on the choice of an operator.
pub(crate) struct Selection {
    pub traffic: Traffic,
    pub preferred: Option<usize>,
    /// Operators that are never chosen.
    pub excluded: OperatorSet,
    /// Operators that are chosen only if no other is available.
    pub tried: OperatorSet,
    /// Operators that answered after this time come first.
    pub alive_since: Instant,
}

pub(crate) struct Health(Mutex<State>);

impl Health {
    pub fn new(operator_count: usize) -> Self {
        let now = Instant::now();
        let operator = OperatorHealth {
            suspected_until: now,
            suspicion: Duration::ZERO,
            slow_until: now,
            retry_at: [now; TRAFFIC_COUNT],
            last_answer_at: [None; TRAFFIC_COUNT],
            last_head_at: None,
            is_unreachable: false,
            is_half_open: [false; TRAFFIC_COUNT],
            open_call_count: 0,
        };
        Self(Mutex::new(State {
            operators: vec![operator; operator_count],
            height: Height(0),
            heads: RecentCalls::default(),
            acknowledgments: RecentCalls::default(),
            duplicate_budget: HedgeBudget::new(now),
            signed_period: Period(0),
            hedge_budget_at: now,
            statistics: Statistics::default(),
        }))
    }

    /// Chooses an operator and counts a call to it until `close_call`. Returns `None` if each one
    /// is excluded, has asked the client to wait, or has too many open calls.
    pub fn open_call(&self, now: Instant, selection: &Selection) -> Option<usize> {
        let mut state = self.0.lock();
        let operator = select_operator(&state.operators, now, selection)?;
        state.operators[operator].open_call_count += 1;
        state.statistics.call_count += 1;
        Some(operator)
    }

    pub fn close_call(&self, operator: usize) {
        self.0.lock().operators[operator].open_call_count -= 1;
    }

    pub fn record_refusal_duration(&self, duration: Duration) {
        let statistics = &mut self.0.lock().statistics;
        statistics.refused_call_count += 1;
        statistics.refused_call_ms += duration.as_millis() as u64;
    }

    pub fn record_hedge(&self) {
        self.0.lock().statistics.hedge_count += 1;
    }

    /// Records a verified answer. It does not end a suspicion, as an operator may lie selectively.
    pub fn record_answer(&self, now: Instant, operator: usize, traffic: Traffic) {
        let health = &mut self.0.lock().operators[operator];
        health.last_answer_at[traffic as usize] = Some(now);
        health.is_half_open[traffic as usize] = false;
        // Continuous writes would otherwise leave no moment for a read probe.
        health.is_half_open[Traffic::Read as usize] = false;
        health.is_half_open[Traffic::Checkpoint as usize] = false;
    }

    /// Records the response head of a call that started at `started_at`.
    pub fn record_head(
        &self,
        now: Instant,
        operator: usize,
        traffic: Traffic,
        started_at: Instant,
    ) {
        let mut state = self.0.lock();
        state.operators[operator].last_head_at = Some(now);
        state.operators[operator].is_unreachable = false;
        if traffic == Traffic::Write {
            state.heads.add_call(started_at, now);
        }
    }

    /// Returns whether `operator` has stopped sending response heads while others send theirs,
    /// given an open call to it that started at `started_at`. The head of a read may wait for a
    /// checkpoint, so only a write is evidence.
    pub fn check_unreachable(
        &self,
        operator: usize,
        traffic: Traffic,
        started_at: Instant,
    ) -> bool {
        let state = &mut *self.0.lock();
        let health = &mut state.operators[operator];
        health.is_unreachable |= traffic == Traffic::Write
            && health.last_head_at < Some(started_at)
            && state.heads.has_overtaken(started_at, HEAD_MARGIN);
        health.is_unreachable
    }

    /// Returns whether `operator` has just given a verified answer to any call of `traffic`.
    pub fn is_responsive(&self, now: Instant, operator: usize, traffic: Traffic) -> bool {
        let last_answer_at = self.0.lock().operators[operator].last_answer_at[traffic as usize];
        last_answer_at.is_some_and(|time| now < time + RESPONSIVE_DURATION)
    }

    /// Returns whether `operator` has acknowledged nothing recently, while most operators are not
    /// slow and have answered since `started_at`. A hedge is then unlikely to be a duplicate.
    pub fn is_dropping_writes(&self, now: Instant, operator: usize, started_at: Instant) -> bool {
        if self.is_responsive(now, operator, Traffic::Write) {
            return false;
        }
        let operators = &self.0.lock().operators;
        let answering = operators.iter().filter(|health| {
            health.last_answer_at[Traffic::Write as usize] > Some(started_at)
                && health.slow_until <= now
        });
        answering.count() > operators.len() / 2
    }

    pub fn is_slow(&self, now: Instant, operator: usize) -> bool {
        now < self.0.lock().operators[operator].slow_until
    }

    pub fn record_slow_call(&self, now: Instant, operator: usize) {
        let health = &mut self.0.lock().operators[operator];
        health.slow_until = now + SLOW_DURATION;
        health.is_half_open = [true; TRAFFIC_COUNT];
    }

    pub fn record_failure(&self, now: Instant, operator: usize) {
        let mut state = self.0.lock();
        state.statistics.failure_count += 1;
        let health = &mut state.operators[operator];
        health.is_half_open = [true; TRAFFIC_COUNT];
        // Calls that were open together fail together, and count as one failure.
        if now < health.suspected_until {
            return;
        }
        if now > health.suspected_until + MAX_SUSPICION {
            health.suspicion = Duration::ZERO;
        }
        health.suspicion = (2 * health.suspicion).clamp(FIRST_SUSPICION, MAX_SUSPICION);
        health.suspected_until = now + health.suspicion;
    }

    pub fn record_retry_after(
        &self,
        now: Instant,
        operator: usize,
        traffic: Traffic,
        delay: Duration,
    ) {
        let mut state = self.0.lock();
        state.statistics.retry_after_count += 1;
        state.operators[operator].retry_at[traffic as usize] = now + delay.min(MAX_RETRY_AFTER);
    }

    /// Returns whether a quorum has asked the client to wait. Fewer may be the faulty operators and
    /// a few busy ones, while the others have room.
    pub fn is_overloaded(&self, now: Instant, traffic: Traffic) -> bool {
        let operators = &self.0.lock().operators;
        let is_waiting = |health: &&OperatorHealth| health.retry_at[traffic as usize] > now;
        operators.iter().filter(is_waiting).count() >= get_quorum(operators.len())
    }

    /// Takes `request_count` from the budget of timer hedges, unless the budget is exhausted.
    pub fn try_take_hedge_budget(&self, now: Instant, request_count: usize) -> bool {
        let mut state = self.0.lock();
        let is_available = state.hedge_budget_at < now + Duration::from_secs(1);
        if is_available {
            let cost = Duration::from_secs_f64(request_count as f64 / TIMER_HEDGES_PER_SECOND);
            state.hedge_budget_at = state.hedge_budget_at.max(now) + cost;
        }
        is_available
    }

    pub fn get_height(&self) -> Height {
        self.0.lock().height
    }

    /// Records that a call that started at `started_at` was acknowledged in a new block `height`.
    pub fn record_progress(&self, now: Instant, started_at: Instant, height: Height) {
        let mut state = self.0.lock();
        state.height = state.height.max(height);
        state.acknowledgments.add_call(started_at, now);
    }

    /// Returns whether most of the submissions that end now started well after `time`.
    pub fn has_progress_after(&self, time: Instant) -> bool {
        (self.0.lock().acknowledgments).has_overtaken(time, ACKNOWLEDGMENT_MARGIN)
    }

    /// Returns the median latency of recent acknowledgments, or zero before the first one.
    pub fn get_acknowledgment_latency(&self) -> Duration {
        self.0.lock().acknowledgments.get_median_duration()
    }

    /// Credits the budget of duplicates for `request_count` new requests.
    pub fn record_submission(&self, now: Instant, request_count: usize) {
        self.0
            .lock()
            .duplicate_budget
            .add_requests(now, request_count);
    }

    /// Takes `request_count` from the budget for hedges of overtaken submissions, unless it is exhausted.
    pub fn try_take_duplicate_budget(&self, now: Instant, request_count: usize) -> bool {
        self.0
            .lock()
            .duplicate_budget
            .try_take_tokens(now, request_count)
    }

    pub fn record_signed_period(&self, period: Period) {
        let mut state = self.0.lock();
        state.signed_period = state.signed_period.max(period);
    }

    /// Returns the latest period whose checkpoint this client has verified.
    pub fn get_signed_period(&self) -> Period {
        self.0.lock().signed_period
    }

    pub fn get_statistics(&self) -> Statistics {
        self.0.lock().statistics
    }
}

fn select_operator(
    operators: &[OperatorHealth],
    now: Instant,
    selection: &Selection,
) -> Option<usize> {
    let is_available = |index: &usize| {
        !selection.excluded.contains(*index)
            && operators[*index].retry_at[selection.traffic as usize] <= now
            && operators[*index].open_call_count < MAX_OPEN_CALLS / operators.len()
    };
    let is_trusted = |index: &usize| operators[*index].is_trusted(now, selection.traffic);
    if let Some(preferred) = selection.preferred.filter(is_available).filter(is_trusted) {
        return Some(preferred);
    }
    let mut candidates: Vec<usize> = (0..operators.len()).filter(is_available).collect();
    retain_if_any(&mut candidates, |index| !selection.tried.contains(*index));
    // False suspicions must not concentrate the load on a few operators.
    let least_count = get_fault_limit(operators.len()) + 1;
    let trusted_count = (0..operators.len()).filter(is_trusted).count();
    if trusted_count >= least_count {
        retain_if_any(&mut candidates, is_trusted);
    } else {
        candidates.sort_by_key(|index| operators[*index].get_avoided_until());
        candidates.truncate(least_count);
    }
    retain_if_any(&mut candidates, |index| {
        operators[*index].last_head_at > Some(selection.alive_since)
    });
    retain_if_any(&mut candidates, |index| {
        operators[*index].last_answer_at[selection.traffic as usize] > Some(selection.alive_since)
    });
    candidates.choose(&mut rand::rng()).copied()
}

fn retain_if_any(candidates: &mut Vec<usize>, predicate: impl Fn(&usize) -> bool) {
    if candidates.iter().any(&predicate) {
        candidates.retain(predicate);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn sample_operators(health: &Health, now: Instant, traffic: Traffic) -> BTreeSet<usize> {
        let selection = Selection {
            traffic,
            preferred: Some(0),
            excluded: OperatorSet::default(),
            tried: OperatorSet::default(),
            alive_since: now,
        };
        let sample = |_| select_operator(&health.0.lock().operators, now, &selection);
        (0..500).filter_map(sample).collect()
    }

    #[test]
    fn double_suspicion_only_for_separate_failures() {
        let health = Health::new(4);
        let mut now = Instant::now();
        for expected_seconds in [4, 8, 16, 32, 64, 64] {
            health.record_failure(now, 0);
            health.record_failure(now, 0);
            now += Duration::from_secs(expected_seconds);
            let earlier = now - Duration::from_millis(1);
            let operators = sample_operators(&health, earlier, Traffic::Write);
            assert_eq!(operators, [1, 2, 3].into());
            assert_eq!(sample_operators(&health, now, Traffic::Write), [0].into());
        }
    }

    #[test]
    fn send_one_probe_after_a_suspicion() {
        let health = Health::new(4);
        health.record_failure(Instant::now(), 0);
        let now = Instant::now() + FIRST_SUSPICION;
        assert_eq!(sample_operators(&health, now, Traffic::Write), [0].into());
        health.0.lock().operators[0].open_call_count = 1;
        health.record_answer(now, 0, Traffic::Read);
        assert_eq!(
            sample_operators(&health, now, Traffic::Write),
            [1, 2, 3].into()
        );
        health.record_answer(now, 0, Traffic::Write);
        assert_eq!(sample_operators(&health, now, Traffic::Write), [0].into());
    }

    #[test]
    fn detect_unreachable_operator_from_response_heads() {
        let health = Health::new(4);
        let start = Instant::now();
        let get_time = |ms| start + Duration::from_millis(ms);
        health.record_head(get_time(40), 0, Traffic::Write, start);
        assert!(!health.check_unreachable(0, Traffic::Write, get_time(50)));
        health.record_head(get_time(340), 1, Traffic::Write, get_time(300));
        assert!(!health.check_unreachable(0, Traffic::Write, start));
        assert!(!health.check_unreachable(0, Traffic::Read, get_time(50)));
        assert!(health.check_unreachable(0, Traffic::Write, get_time(50)));
        assert!(health.check_unreachable(0, Traffic::Read, start));
        health.record_head(get_time(400), 0, Traffic::Write, get_time(50));
        assert!(!health.check_unreachable(0, Traffic::Write, get_time(50)));
    }

    #[test]
    fn spread_load_when_almost_every_operator_is_suspected() {
        let health = Health::new(10);
        let now = Instant::now();
        (0..9).for_each(|operator| health.record_failure(now, operator));
        assert_eq!(sample_operators(&health, now, Traffic::Write).len(), 4);
    }

    #[test]
    fn cap_retry_after_and_apply_it_to_one_kind_of_traffic() {
        let health = Health::new(4);
        let now = Instant::now();
        for operator in 0..4 {
            assert_eq!(health.is_overloaded(now, Traffic::Write), operator > 2);
            health.record_retry_after(now, operator, Traffic::Write, Duration::MAX);
        }
        assert!(sample_operators(&health, now, Traffic::Write).is_empty());
        assert_eq!(sample_operators(&health, now, Traffic::Read), [0].into());
        let later = now + MAX_RETRY_AFTER;
        assert_eq!(sample_operators(&health, later, Traffic::Write), [0].into());
    }

    #[test]
    fn limit_the_rate_of_timer_hedges() {
        let health = Health::new(4);
        let now = Instant::now();
        let granted = (0..100).filter(|_| health.try_take_hedge_budget(now, 125));
        assert_eq!(granted.count(), 4);
        assert!(health.try_take_hedge_budget(now + Duration::from_millis(1), 125));
    }

    #[test]
    fn regard_silent_operator_as_dropping_only_beside_answering_majority() {
        let (health, started_at) = (Health::new(7), Instant::now());
        let now = started_at + Duration::from_secs(1);
        for operator in 1..=4 {
            assert!(!health.is_dropping_writes(now, 0, started_at));
            health.record_answer(now, operator, Traffic::Write);
        }
        assert!(health.is_dropping_writes(now, 0, started_at));
        assert!(!health.is_dropping_writes(now, 1, started_at));
        health.record_slow_call(now, 4);
        assert!(!health.is_dropping_writes(now, 0, started_at));
    }
}
