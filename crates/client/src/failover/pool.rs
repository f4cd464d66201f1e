//! What all exchanges of a client know about the operators.

use std::{cmp::Reverse, collections::VecDeque, ops::Range};

use serde::Serialize;
use vidalia_types::get_fault_limit;

/// A failed operator is avoided for this long; each further failure doubles it, up to 64 s.
const FIRST_AVOIDANCE_MS: u64 = 2_000;
const MAX_FAILURE_COUNT: u32 = 6;
/// A failure this soon after an avoidance doubles it despite successes, which a slow operator has
/// until its backlog returns.
const RECURRENCE_MS: u64 = 4_000;
/// An operator that sent a response head within this time probably has an open connection.
const CONNECTION_LIFETIME_MS: u64 = 10_000;
/// A hedge prefers operators that responded within this time, because others may have failed too.
const ALIVE_DURATION_MS: u64 = 100;
/// An operator is near if its round trip exceeds the nearest one's by at most a half, plus this.
const NEAR_MARGIN_MS: u64 = 10;
/// A call is slow after 1.5 times the median latency, and at least this long after that median.
const MIN_SLOW_MARGIN_MS: u64 = 40;
/// After a slow call, others of its kind prefer other operators for this long.
const SLOW_DURATION_MS: u64 = 2_000;
/// After a refusal of a lagging operator, calls of that kind pause for the first duration, and all calls
/// prefer other operators for the second.
const LAG_PAUSE_MS: u64 = 1_000;
const LAG_DURATION_MS: u64 = 4_000;
/// The least timeout of each `Phase`, and its timeout before any latency is known. A first head
/// may follow a TLS handshake or the signing of a period.
const MIN_TIMEOUTS_MS: [u64; 2] = [200, 500];
const INITIAL_TIMEOUTS_MS: [u64; 2] = [500, 800];
/// A timeout exceeds the median by this, but by 50 to 100%. A fixed limit would make the usual calls
/// of a saturated registry late, and their copies would keep it saturated.
const MARGIN_MS: u64 = 1_500;
/// A longer latency is that of an outage, and says nothing about the calls that follow it.
const MAX_SAMPLE_MS: u64 = 6_000;
/// Open calls that an operator still gets after a refusal.
const MIN_WINDOW: usize = 4;
/// The pause after failed calls in a row is this, doubled for each of them, up to 1,024 ms.
const FAILURE_PAUSE_MS: u64 = 8;
const MAX_FAILED_COUNT: u32 = 7;
/// An operator that refused a write within this time may still have a backlog.
const BACKLOG_MS: u64 = 10_000;
/// Time after its end for which a hedge still counts against the budget.
const BUDGET_HOLD_MS: u64 = 4_000;

/// Calls whose latencies are comparable, and which operators limit together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Traffic {
    Checkpoint,
    Proof,
    Read,
    Write,
    /// A block proof by height.
    Block,
    /// A block proof by nonce.
    Nonce,
}

const TRAFFIC_COUNT: usize = 6;

impl Traffic {
    /// Returns whether the answer waits for the operator's lane and for a commit.
    pub(super) fn is_ordered(self) -> bool {
        matches!(self, Self::Write | Self::Nonce)
    }

    pub(super) fn is_block_read(self) -> bool {
        matches!(self, Self::Block | Self::Nonce)
    }
}

/// What a call waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Head,
    Answer,
}

/// The calls of one kind of traffic that have passed one phase at one operator.
#[derive(Clone, Copy)]
struct Estimate {
    latency_ms: u64,
    passed_at_ms: u64,
    highest_rank: u64,
}

/// How much of one kind of traffic an operator admits, as far as its refusals show.
#[derive(Clone, Copy, Default)]
pub(super) struct Admission {
    pub open_count: usize,
    /// The limit of `open_count` since a refusal. Without it, every waiting exchange would call the
    /// operator when `retry_at_ms` passes.
    window: Option<usize>,
    retry_at_ms: u64,
    /// The limit of `open_count` before `retry_at_ms`.
    paused_window: usize,
    /// Failed calls since the last answer.
    failed_count: u32,
}

impl Admission {
    pub fn is_open(&self, now_ms: u64) -> bool {
        match now_ms < self.retry_at_ms {
            true => self.open_count < self.paused_window,
            false => self.count_free_calls() > 0,
        }
    }

    /// Returns the further calls that the window allows; `usize::MAX` without a window.
    pub fn count_free_calls(&self) -> usize {
        (self.window).map_or(usize::MAX, |window| window.saturating_sub(self.open_count))
    }

    /// Returns whether the operator may have had a backlog at `time_ms`, or has refused a call since.
    fn has_backlog(&self, time_ms: u64) -> bool {
        self.window.is_some() && time_ms < self.retry_at_ms + BACKLOG_MS
    }

    /// Until `retry_at_ms`, a call starts only in place of one that has ended. That keeps a full lane
    /// full, whereas it would run empty without any call.
    pub fn record_refusal(&mut self, retry_at_ms: u64) {
        self.pause_calls(retry_at_ms);
        self.paused_window = self.open_count;
    }

    fn pause_calls(&mut self, retry_at_ms: u64) {
        (self.retry_at_ms, self.paused_window) = (retry_at_ms, 0);
        self.window = Some(self.open_count.max(MIN_WINDOW));
    }

    /// Repeated failures count as refusals. An operator that fails at once would otherwise get all calls
    /// that the others have refused.
    pub fn record_failed_call(&mut self, now_ms: u64) {
        self.failed_count = MAX_FAILED_COUNT.min(self.failed_count + 1);
        if self.failed_count > 1 {
            self.pause_calls(now_ms + (FAILURE_PAUSE_MS << self.failed_count));
        }
    }

    pub fn record_answer(&mut self, now_ms: u64) {
        self.failed_count = 0;
        let increase = usize::from(self.retry_at_ms <= now_ms);
        self.window = self.window.map(|window| window.saturating_add(increase));
    }
}

#[derive(Clone, Default)]
pub(super) struct Operator {
    failure_count: u32,
    /// Whether no call has succeeded since the last avoidance.
    is_half_open: bool,
    /// Whether a call has succeeded since the last failure, even during the avoidance.
    pub has_recovered: bool,
    pub avoided_until_ms: u64,
    pub connected_until_ms: u64,
    /// The quickest head of a read or a write since the operator was last not connected.
    round_trip_ms: Option<u64>,
    pub open_count: usize,
    /// Indexed by `Traffic`.
    pub admissions: [Admission; TRAFFIC_COUNT],
    /// Indexed by `Traffic` and `Phase`.
    estimates: [[Option<Estimate>; 2]; TRAFFIC_COUNT],
    /// Indexed by `Traffic`.
    slow_until_ms: [u64; TRAFFIC_COUNT],
    lagging_until_ms: u64,
}

impl Operator {
    /// After a failure, an operator gets one call at a time.
    pub fn is_trusted(&self, now_ms: u64) -> bool {
        self.avoided_until_ms <= now_ms && (!self.is_half_open || self.open_count == 0)
    }

    pub fn is_connected(&self, now_ms: u64) -> bool {
        now_ms < self.connected_until_ms
    }

    pub fn record_slow_call(&mut self, now_ms: u64, traffic: Traffic) {
        self.slow_until_ms[traffic as usize] = now_ms + SLOW_DURATION_MS;
    }

    pub fn record_lag(&mut self, now_ms: u64, traffic: Traffic) {
        self.admissions[traffic as usize].pause_calls(now_ms + LAG_PAUSE_MS);
        self.lagging_until_ms = now_ms + LAG_DURATION_MS;
    }

    /// What delays writes delays block proofs too.
    fn is_slow(&self, now_ms: u64, traffic: Traffic) -> bool {
        now_ms < self.slow_until_ms[traffic as usize]
            || (traffic.is_block_read() && self.is_slow(now_ms, Traffic::Write))
    }

    /// Returns whether a write that began at `since_ms` or later was answered, and none was refused
    /// since `BACKLOG_MS` before that time.
    pub fn has_answered_later_write(&self, since_ms: u64) -> bool {
        !self.admissions[Traffic::Write as usize].has_backlog(since_ms)
            && self.estimates[Traffic::Write as usize][Phase::Answer as usize]
                .is_some_and(|estimate| estimate.highest_rank >= since_ms)
    }

    pub fn has_passed(&self, (traffic, phase): (Traffic, Phase), after_ms: u64) -> bool {
        self.estimates[traffic as usize][phase as usize]
            .is_some_and(|estimate| estimate.passed_at_ms > after_ms)
    }
}

/// The hedges of one kind of traffic that count against its budget.
#[derive(Default)]
pub(super) struct HedgeBudget {
    pub open_count: usize,
    /// Until this time, a large response counts as occupying the client's link.
    pub busy_until_ms: u64,
    expiries_ms: VecDeque<u64>,
}

impl HedgeBudget {
    pub fn finish_hedge(&mut self, now_ms: u64) {
        self.open_count -= 1;
        self.expiries_ms.push_back(now_ms + BUDGET_HOLD_MS);
    }

    pub fn count_hedges(&mut self, now_ms: u64) -> usize {
        let expired_count = self.expiries_ms.partition_point(|time| *time <= now_ms);
        self.expiries_ms.drain(..expired_count);
        self.open_count + self.expiries_ms.len()
    }
}

/// The writes that have found no operator to call, in the order in which they began.
#[derive(Default)]
pub(super) struct WriteQueue {
    /// Ascending.
    sequences: VecDeque<u64>,
    last_sequence: u64,
}

impl WriteQueue {
    pub fn allocate_sequence(&mut self) -> u64 {
        self.last_sequence += 1;
        self.last_sequence
    }

    /// Adds `sequence` unless it is present, and returns the number of earlier ones.
    pub fn insert_sequence(&mut self, sequence: u64) -> usize {
        self.sequences
            .binary_search(&sequence)
            .unwrap_or_else(|index| {
                self.sequences.insert(index, sequence);
                index
            })
    }

    pub fn remove_sequence(&mut self, sequence: Option<u64>) {
        if let Some(Ok(index)) = sequence.map(|sequence| self.sequences.binary_search(&sequence)) {
            self.sequences.remove(index);
        }
    }
}

/// A circuit breaker and latency estimates for each operator, and the hedge budgets.
pub struct Pool {
    /// The operators, followed by the mirrors.
    pub(super) operators: Vec<Operator>,
    pub(super) operator_count: usize,
    /// Indexed by `Traffic`.
    pub(super) budgets: [HedgeBudget; TRAFFIC_COUNT],
    /// Of each operator. A common limit would not bound the idle connections that remain when the
    /// load moves between operators.
    pub(super) max_open_count: usize,
    pub(super) write_queue: WriteQueue,
    random_state: u32,
}

impl Pool {
    /// Each operator gets an equal share of `max_open_count` calls.
    pub fn new(operator_count: usize, max_open_count: usize, seed: u32) -> Self {
        Self {
            operators: vec![Operator::default(); operator_count],
            operator_count,
            budgets: Default::default(),
            max_open_count: max_open_count.div_ceil(operator_count),
            write_queue: WriteQueue::default(),
            random_state: seed,
        }
    }

    /// Adds mirrors, whose indexes follow those of the operators.
    #[must_use]
    pub fn with_mirrors(mut self, mirror_count: usize) -> Self {
        (self.operators).resize(self.operator_count + mirror_count, Operator::default());
        self
    }

    /// Returns a number below `bound`, from a generator that every language can reproduce.
    pub(super) fn draw_number(&mut self, bound: u64) -> u64 {
        self.random_state = (self.random_state.wrapping_mul(1_664_525)).wrapping_add(1_013_904_223);
        (u64::from(self.random_state) * bound) >> 32
    }

    pub(super) fn get_agreement_count(&self) -> usize {
        get_fault_limit(self.operator_count) + 1
    }

    pub(super) fn is_cold(&self, now_ms: u64) -> bool {
        (self.operators[..self.operator_count].iter()).all(|entry| !entry.is_connected(now_ms))
    }

    pub(super) fn has_operator_calls(&self) -> bool {
        (self.operators[..self.operator_count].iter()).any(|entry| entry.open_count > 0)
    }

    /// Returns whether the trusted operators include an honest one.
    pub(super) fn has_enough_trusted(&self, now_ms: u64) -> bool {
        let operators = self.operators[..self.operator_count].iter();
        operators.filter(|entry| entry.is_trusted(now_ms)).count() >= self.get_agreement_count()
    }

    /// Returns whether more operators than can be faulty have recently refused writes. Each further
    /// call of one write then takes the place of another write.
    pub(super) fn is_saturated(&self, now_ms: u64) -> bool {
        let operators = self.operators[..self.operator_count].iter();
        let has_backlog =
            |entry: &&Operator| entry.admissions[Traffic::Write as usize].has_backlog(now_ms);
        operators.filter(has_backlog).count() >= self.get_agreement_count()
    }

    /// Returns whether a saturated registry would probably not order a write before the end of `lifetime_ms`.
    /// That never holds in its first half, so that later answers can lower the latency.
    pub(super) fn is_expiring(&self, now_ms: u64, lifetime_ms: Range<u64>) -> bool {
        let Range { start, end } = lifetime_ms;
        let find_latency_ms = || self.find_median_ms((Traffic::Write, Phase::Answer));
        now_ms >= start.midpoint(end)
            && self.is_saturated(now_ms)
            && end <= now_ms + find_latency_ms().unwrap_or(0)
    }

    /// Opens the circuit breaker of `operator`. Calls that fail together count once.
    pub fn record_failure(&mut self, now_ms: u64, operator: usize) {
        let entry = &mut self.operators[operator];
        (entry.connected_until_ms, entry.has_recovered) = (0, false);
        if entry.avoided_until_ms <= now_ms {
            if !entry.is_half_open && entry.avoided_until_ms + RECURRENCE_MS <= now_ms {
                entry.failure_count = 0;
            }
            entry.is_half_open = true;
            entry.failure_count = MAX_FAILURE_COUNT.min(entry.failure_count + 1);
            entry.avoided_until_ms = now_ms + (FIRST_AVOIDANCE_MS << (entry.failure_count - 1));
        }
    }

    /// A success does not end an avoidance, because an operator may lie selectively.
    pub(super) fn record_success(&mut self, now_ms: u64, operator: usize) {
        let entry = &mut self.operators[operator];
        entry.has_recovered = true;
        if entry.avoided_until_ms <= now_ms {
            entry.is_half_open = false;
        }
    }

    pub(super) fn record_latency(
        &mut self,
        now_ms: u64,
        operator: usize,
        (traffic, phase): (Traffic, Phase),
        latency_ms: u64,
        rank: u64,
    ) {
        let entry = &mut self.operators[operator];
        entry.round_trip_ms = entry.round_trip_ms.filter(|_| entry.is_connected(now_ms));
        // The latency of the other calls starts at the end of a period.
        if phase == Phase::Head && !matches!(traffic, Traffic::Checkpoint | Traffic::Proof) {
            entry.round_trip_ms = Some(latency_ms.min(entry.round_trip_ms.unwrap_or(u64::MAX)));
        }
        entry.connected_until_ms = now_ms + CONNECTION_LIFETIME_MS;
        let estimate = &mut entry.estimates[traffic as usize][phase as usize];
        let previous_ms = estimate.map(|old| old.latency_ms);
        let latency_ms = match latency_ms > MAX_SAMPLE_MS {
            true => previous_ms.unwrap_or(INITIAL_TIMEOUTS_MS[phase as usize] / 2),
            false => previous_ms.map_or(latency_ms, |old_ms| (3 * old_ms + latency_ms) / 4),
        };
        *estimate = Some(Estimate {
            latency_ms,
            passed_at_ms: now_ms,
            highest_rank: estimate.map_or(rank, |old| old.highest_rank.max(rank)),
        });
    }

    fn iterate_estimates(
        &self,
        (traffic, phase): (Traffic, Phase),
    ) -> impl Iterator<Item = Estimate> {
        (self.operators.iter())
            .filter_map(move |entry| entry.estimates[traffic as usize][phase as usize])
    }

    fn find_median_ms(&self, stage: (Traffic, Phase)) -> Option<u64> {
        let mut latencies_ms = Vec::from_iter(
            self.iterate_estimates(stage)
                .map(|estimate| estimate.latency_ms),
        );
        let last = latencies_ms.len().checked_sub(1)?;
        Some(*latencies_ms.select_nth_unstable(last / 2).1)
    }

    /// Returns the median operator's latency with a margin.
    pub(super) fn get_timeout_ms(&self, stage: (Traffic, Phase)) -> u64 {
        let phase = stage.1 as usize;
        (self.find_median_ms(stage)).map_or(INITIAL_TIMEOUTS_MS[phase], |median_ms| {
            MIN_TIMEOUTS_MS[phase].max(median_ms + MARGIN_MS.clamp(median_ms / 2, median_ms))
        })
    }

    /// Returns the duration after which a call is slow. Other kinds of calls differ too much in size.
    pub(super) fn find_slow_latency_ms(&self, traffic: Traffic) -> Option<u64> {
        if traffic != Traffic::Write && !traffic.is_block_read() {
            return None;
        }
        let median_ms = self.find_median_ms((traffic, Phase::Answer))?;
        Some(median_ms + MIN_SLOW_MARGIN_MS.max(median_ms / 2))
    }

    /// Returns whether most operators that have passed `stage` since `since_ms` did so for a call of
    /// at least `rank`. Then neither the registry nor the client is what delays such a call.
    pub(super) fn is_overtaken(&self, stage: (Traffic, Phase), since_ms: u64, rank: u64) -> bool {
        let recent = self
            .iterate_estimates(stage)
            .filter(|estimate| estimate.passed_at_ms >= since_ms);
        recent
            .map(|estimate| if estimate.highest_rank >= rank { 1 } else { -1 })
            .sum::<i32>()
            > 0
    }

    /// Chooses one of `candidates`, which is not empty.
    pub(super) fn select_operator(
        &mut self,
        (now_ms, traffic): (u64, Traffic),
        mut candidates: Vec<usize>,
        preferred: Option<usize>,
        is_hedge: bool,
    ) -> usize {
        let operators = &self.operators;
        let is_trusted = |index: &usize| operators[*index].is_trusted(now_ms);
        let is_slow = |index: &usize| operators[*index].is_slow(now_ms, traffic);
        // If most operators are slow, the cause is the registry or the client.
        let has_majority =
            2 * (0..self.operator_count).filter(is_slow).count() < self.operator_count;
        let is_quick = |index: &usize| !has_majority || !is_slow(index);
        // Too few operators could all be faulty, and would be overloaded.
        let is_current = |index: &usize| operators[*index].lagging_until_ms <= now_ms;
        let has_alternatives = (0..self.operator_count)
            .filter(is_trusted)
            .filter(is_current)
            .count()
            >= self.get_agreement_count();
        let has_capacity = |index: &usize| !has_alternatives || is_current(index);
        if let Some(index) = preferred.filter(|index| {
            candidates.contains(index)
                && is_trusted(index)
                && has_capacity(index)
                && is_quick(index)
        }) {
            return index;
        }
        // False suspicions must not concentrate the load on a few operators.
        if self.has_enough_trusted(now_ms) {
            retain_if_any(&mut candidates, is_trusted);
        } else {
            candidates.sort_by_key(|index| Reverse(operators[*index].connected_until_ms));
            candidates.truncate(self.get_agreement_count());
        }
        retain_if_any(&mut candidates, has_capacity);
        retain_if_any(&mut candidates, is_quick);
        // Concurrent calls spread over all operators, because each has a limited lane and read budget.
        let is_idle = |index: &usize| {
            let entry = &operators[*index];
            let open_count = match traffic.is_block_read() {
                true => entry.admissions[traffic as usize].open_count,
                false => entry.open_count,
            };
            entry.is_connected(now_ms) && open_count == 0
        };
        retain_if_any(&mut candidates, |index| {
            is_idle(index) || (is_hedge && operators[*index].is_connected(now_ms))
        });
        let find_round_trip_ms = |index: &usize| {
            (operators[*index].round_trip_ms).filter(|_| !is_hedge && is_idle(index))
        };
        if let Some(min_ms) = candidates.iter().filter_map(find_round_trip_ms).min() {
            let max_ms = min_ms + min_ms / 2 + NEAR_MARGIN_MS;
            candidates.retain(|index| find_round_trip_ms(index).is_some_and(|ms| ms <= max_ms));
        }
        // An operator that answers writes may still lag, or drop nonces.
        retain_if_any(&mut candidates, |index| {
            let since_ms = now_ms.saturating_sub(SLOW_DURATION_MS);
            is_hedge
                && traffic.is_block_read()
                && operators[*index].has_passed((traffic, Phase::Answer), since_ms)
        });
        let alive_until_ms = now_ms + CONNECTION_LIFETIME_MS - ALIVE_DURATION_MS;
        retain_if_any(&mut candidates, |index| {
            is_hedge && operators[*index].is_connected(alive_until_ms)
        });
        candidates[self.draw_number(candidates.len() as u64) as usize]
    }
}

pub(crate) fn retain_if_any(candidates: &mut Vec<usize>, predicate: impl Fn(&usize) -> bool) {
    if candidates.iter().any(&predicate) {
        candidates.retain(predicate);
    }
}
