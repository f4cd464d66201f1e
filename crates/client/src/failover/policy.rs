//! When one exchange calls which operator.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde::Serialize;

use super::pool::{Operator, Phase, Pool, Traffic, retain_if_any};

/// Operators that a client without connections asks its first question.
const COLD_CALL_COUNT: usize = 3;
/// Calls of one exchange that may go to mirrors.
const MAX_MIRROR_CALLS: usize = 2;
/// The hedge budget without evidence against the late operator.
const MAX_SPECULATIVE_HEDGES: usize = 8;
/// With evidence, the budget grows by the open calls times this duration over their timeout. That
/// covers a third of the operators becoming slow at once, and a backlog does not enlarge it.
const BUDGET_DURATION_MS: u64 = 500;
/// An honest operator rarely answers a write before one that began this much earlier.
const MAX_REORDERING_MS: u64 = 400;
/// An avoided operator that answered within this time is better than none.
const RECENT_ANSWER_MS: u64 = 10_000;
/// A response that is still arriving becomes late after this time.
const MAX_TRANSFER_MS: u64 = 5_000;
/// Time for which a part of a large response marks the client's link as busy.
const BUSY_DURATION_MS: u64 = 250;
/// Interval at which a late call that has no hedge yet is checked again.
const CHECK_INTERVAL_MS: u64 = 50;
/// Failed calls, for each needed answer, that are replaced without backoff.
const IMMEDIATE_RETRY_COUNT: usize = 5;
const MIN_BACKOFF_MS: u64 = 50;
const MAX_BACKOFF_MS: u64 = 1_000;
/// Waiting writes take the free calls in groups of this size.
const WRITES_PER_GROUP: usize = 64;
/// The backoff of a waiting write grows by about `MIN_BACKOFF_MS` for this many earlier ones. It must
/// end before a busy client has sent those, because later writes leave the free calls to it.
const WRITES_PER_BACKOFF_STEP: usize = 128;
/// A faulty operator can send any `Retry-After`.
const MAX_RETRY_AFTER_MS: u64 = 5_000;

/// The `wait_ms` of a write. One that is still pending then goes to another operator outside the
/// hedge budget, so this exceeds the latency of a saturated registry.
pub const WRITE_WAIT_MS: u64 = 10_000;

/// One logical request, which any operator can answer.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Plan {
    pub traffic: Traffic,
    /// Whether more operators than can be faulty must answer.
    pub needs_agreement: bool,
    /// The earliest time at which an answer can exist.
    pub ready_at_ms: u64,
    /// The period that the answer waits for. It is the rank of each call, which is otherwise the
    /// call's start time. An honest operator answers lower ranks first.
    pub period: Option<u64>,
    pub first_operator: Option<usize>,
    /// Whether the client verifies the answer, so that a mirror may give it.
    pub prefers_mirrors: bool,
}

/// How a call ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CallResult {
    Accepted,
    /// An unproved statement, which other operators must confirm.
    Unconfirmed,
    /// The operator has no answer yet.
    Pending,
    /// No reply, or one that no honest operator gives.
    Failed,
    /// A transient refusal of an operator that is behind the others.
    Lagging,
    /// A transient refusal, with its `Retry-After` in milliseconds.
    #[serde(untagged)]
    RetryAfter(u64),
}

#[derive(Clone, Copy)]
struct OpenCall {
    operator: usize,
    phase: Phase,
    /// The later of the start and `Plan::ready_at_ms`.
    started_at_ms: u64,
    timeout_ms: u64,
    late_at_ms: u64,
    /// `u64::MAX` if the call cannot become slow, or already is.
    slow_at_ms: u64,
    /// Until then the call does not count as overtaken.
    grace_end_ms: u64,
    /// Whether the call counts against the hedge budget.
    is_budgeted: bool,
    /// Whether a hedge has replaced the call. It stays open, and may still win.
    is_replaced: bool,
}

/// The calls of one exchange.
pub struct Attempts {
    plan: Plan,
    calls: Vec<OpenCall>,
    /// For each operator, the `call_count` at its last call.
    tried: BTreeMap<usize, u64>,
    call_count: u64,
    unconfirmed: BTreeSet<usize>,
    failure_count: usize,
    /// Polls that found no operator to call.
    wait_count: usize,
    retry_at_ms: u64,
    /// The key in `Pool::write_queue`, from the first poll on.
    queue_sequence: Option<u64>,
}

impl Attempts {
    pub fn new(plan: Plan) -> Self {
        Self {
            plan,
            calls: Vec::new(),
            tried: BTreeMap::new(),
            call_count: 0,
            unconfirmed: BTreeSet::new(),
            failure_count: 0,
            wait_count: 0,
            retry_at_ms: 0,
            queue_sequence: None,
        }
    }

    /// Like `poll_calls`, for a write that is valid during `lifetime_ms`. Returns `None` if it is about to
    /// expire in a saturated registry: it then leaves the queue, and only its open calls remain. The oldest
    /// writes have precedence, so operators would otherwise get only those that expire in their lanes, and
    /// then `f + 1` calls that confirm each expiry.
    pub fn poll_write_calls(
        &mut self,
        pool: &mut Pool,
        now_ms: u64,
        lifetime_ms: Range<u64>,
    ) -> Option<(Vec<usize>, u64)> {
        if !pool.is_expiring(now_ms, lifetime_ms) {
            return Some(self.poll_calls(pool, now_ms));
        }
        pool.write_queue.remove_sequence(self.queue_sequence);
        None
    }

    /// Returns the operators to call now, and the time of the next poll unless a call ends before.
    pub fn poll_calls(&mut self, pool: &mut Pool, now_ms: u64) -> (Vec<usize>, u64) {
        (self.queue_sequence).get_or_insert_with(|| pool.write_queue.allocate_sequence());
        let previous_count = self.calls.len();
        let is_cold = self.tried.is_empty()
            && self.plan.traffic != Traffic::Write
            && self.plan.first_operator.is_none()
            && pool.is_cold(now_ms)
            && self.list_mirrors(pool, now_ms).is_empty();
        let mut missing_count = self.count_missing_calls(pool);
        if is_cold && pool.has_operator_calls() {
            // The open calls will identify a responsive operator. Waiting for them is free while
            // a new connection could still be established before `ready_at_ms`.
            let timeout_ms = pool.get_timeout_ms((self.plan.traffic, Phase::Head));
            let start_at_ms = self.plan.ready_at_ms.saturating_sub(timeout_ms);
            if now_ms < start_at_ms {
                return (Vec::new(), start_at_ms.min(now_ms + CHECK_INTERVAL_MS));
            }
        } else if is_cold {
            missing_count = missing_count.max(COLD_CALL_COUNT);
        }
        if now_ms >= self.retry_at_ms
            && !(0..missing_count).all(|_| self.try_start_call(pool, now_ms, false).is_some())
        {
            let exponent = self.find_queue_exponent(pool).unwrap_or(self.wait_count);
            if self.calls.iter().all(|call| call.late_at_ms <= now_ms) {
                // An operator that lagged may answer differently now.
                self.unconfirmed.clear();
            }
            self.delay_retry(pool, now_ms, exponent);
            self.wait_count += 1;
        }
        (0..previous_count).for_each(|index| self.try_hedge_call(pool, now_ms, index));
        let checks_ms = (self.calls.iter().filter(|call| !call.is_replaced)).map(|call| {
            if call.late_at_ms > now_ms {
                call.late_at_ms
            } else {
                now_ms + CHECK_INTERVAL_MS
            }
        });
        let slow_ms = self.calls.iter().map(|call| call.slow_at_ms);
        let retry_ms = (self.count_missing_calls(pool) > 0).then_some(self.retry_at_ms);
        let wake_at_ms = checks_ms
            .chain(slow_ms)
            .chain(retry_ms)
            .fold(now_ms + MAX_BACKOFF_MS, u64::min);
        let started = self.calls[previous_count..]
            .iter()
            .map(|call| call.operator);
        (started.collect(), wake_at_ms)
    }

    /// One false refusal must not cause `f` further calls, so their number grows with the refusals.
    fn count_missing_calls(&self, pool: &Pool) -> usize {
        let (agreement_count, answer_count) = (pool.get_agreement_count(), self.unconfirmed.len());
        let needed_count = match agreement_count.saturating_sub(answer_count) {
            0 => agreement_count.min(answer_count + 1 - agreement_count),
            remaining_count if self.plan.needs_agreement => remaining_count,
            remaining_count => answer_count.clamp(1, remaining_count),
        };
        needed_count.saturating_sub(self.calls.iter().filter(|call| !call.is_replaced).count())
    }

    /// Like `enqueue_write`, and returns the backoff exponent. The oldest writes expire first, so they
    /// poll most often for the calls that operators admit.
    fn find_queue_exponent(&self, pool: &mut Pool) -> Option<usize> {
        Some((1 + self.enqueue_write(pool)? / WRITES_PER_BACKOFF_STEP).ilog2() as usize)
    }

    /// Queues a write without a call or an answer, and returns the number of earlier ones.
    fn enqueue_write(&self, pool: &mut Pool) -> Option<usize> {
        let is_waiting = self.calls.is_empty() && self.unconfirmed.is_empty();
        let sequence =
            (self.queue_sequence).filter(|_| self.plan.traffic == Traffic::Write && is_waiting)?;
        Some(pool.write_queue.insert_sequence(sequence))
    }

    /// Returns whether earlier writes wait for all free calls of `candidates`. Otherwise the many later
    /// writes would take most calls, although each polls less often.
    fn should_yield(&self, pool: &mut Pool, candidates: &[usize]) -> bool {
        let free_count = (candidates.iter())
            .map(|index| {
                pool.operators[*index].admissions[Traffic::Write as usize].count_free_calls()
            })
            .fold(0, usize::saturating_add);
        (self.enqueue_write(pool)).is_some_and(|earlier_count| {
            earlier_count - earlier_count % WRITES_PER_GROUP >= free_count
        })
    }

    fn delay_retry(&mut self, pool: &mut Pool, now_ms: u64, exponent: usize) {
        let mean_ms = MAX_BACKOFF_MS.min(MIN_BACKOFF_MS << exponent.min(5));
        self.retry_at_ms = now_ms + mean_ms / 2 + pool.draw_number(mean_ms);
    }

    /// After that many failed calls, the shared state misleads: operators that refuse every call
    /// stay connected and trusted, while honest ones are still avoided after an outage.
    fn ignores_health(&self) -> bool {
        self.failure_count > IMMEDIATE_RETRY_COUNT
    }

    fn is_available(&self, pool: &Pool, now_ms: u64, index: usize) -> bool {
        let entry = &pool.operators[index];
        entry.admissions[self.plan.traffic as usize].is_open(now_ms)
            && entry.open_count < pool.max_open_count
            && !self.unconfirmed.contains(&index)
            && self.calls.iter().all(|call| call.operator != index)
    }

    fn list_mirrors(&self, pool: &Pool, now_ms: u64) -> Vec<usize> {
        let is_candidate = |index: &usize| {
            self.plan.prefers_mirrors
                && self.tried.len() < MAX_MIRROR_CALLS
                && !self.tried.contains_key(index)
                && pool.operators[*index].is_trusted(now_ms)
                && self.is_available(pool, now_ms, *index)
        };
        Vec::from_iter((pool.operator_count..pool.operators.len()).filter(is_candidate))
    }

    /// An exchange that needs only one honest operator waits for a trusted one, but only once while
    /// others have answered since their failure. False suspicions would otherwise overload the remaining operators.
    fn list_operators(&self, pool: &Pool, now_ms: u64) -> Vec<usize> {
        let (stage, since_ms) = (
            (self.plan.traffic, Phase::Answer),
            now_ms.saturating_sub(RECENT_ANSWER_MS),
        );
        // Full lanes refuse often. Their answers show that the trust in them does not mislead.
        let is_reliable = |entry: &&Operator| {
            entry.is_trusted(now_ms)
                && (!self.ignores_health() || entry.has_passed(stage, since_ms))
        };
        let needs_trust = !self.plan.needs_agreement
            && self.unconfirmed.is_empty()
            && pool.operators[..pool.operator_count]
                .iter()
                .filter(is_reliable)
                .count()
                >= pool.get_agreement_count();
        let is_candidate = |index: &usize| {
            let operator = &pool.operators[*index];
            (!needs_trust
                || operator.is_trusted(now_ms)
                || (self.wait_count > 0
                    && operator.has_recovered
                    && operator.has_passed(stage, since_ms)))
                && self.is_available(pool, now_ms, *index)
        };
        Vec::from_iter((0..pool.operator_count).filter(is_candidate))
    }

    /// Returns the least recently called of `candidates`, or a random one if all are untried.
    fn select_retry_operator(&self, pool: &mut Pool, candidates: &[usize]) -> usize {
        let called = candidates
            .iter()
            .filter_map(|index| Some((self.tried.get(index)?, *index)));
        match called.min() {
            Some((_, index)) => index,
            None => candidates[pool.draw_number(candidates.len() as u64) as usize],
        }
    }

    fn try_start_call(
        &mut self,
        pool: &mut Pool,
        now_ms: u64,
        is_hedge: bool,
    ) -> Option<&mut OpenCall> {
        let mut candidates = self.list_mirrors(pool, now_ms);
        if candidates.is_empty() {
            candidates = self.list_operators(pool, now_ms);
        }
        if candidates.is_empty() || self.should_yield(pool, &candidates) {
            return None;
        }
        retain_if_any(&mut candidates, |index| !self.tried.contains_key(index));
        let preferred = self.plan.first_operator.filter(|_| self.tried.is_empty());
        let operator = if self.ignores_health() && !is_hedge {
            self.select_retry_operator(pool, &candidates)
        } else {
            pool.select_operator((now_ms, self.plan.traffic), candidates, preferred, is_hedge)
        };
        let started_at_ms = now_ms.max(self.plan.ready_at_ms);
        let timeout_ms = pool.get_timeout_ms((self.plan.traffic, Phase::Head));
        self.call_count += 1;
        self.tried.insert(operator, self.call_count);
        pool.write_queue.remove_sequence(self.queue_sequence);
        self.calls.push(OpenCall {
            operator,
            phase: Phase::Head,
            started_at_ms,
            timeout_ms,
            late_at_ms: started_at_ms + timeout_ms,
            slow_at_ms: (pool.find_slow_latency_ms(self.plan.traffic))
                .map_or(u64::MAX, |latency_ms| started_at_ms + latency_ms),
            grace_end_ms: 0,
            is_budgeted: false,
            is_replaced: false,
        });
        pool.operators[operator].open_count += 1;
        pool.operators[operator].admissions[self.plan.traffic as usize].open_count += 1;
        self.calls.last_mut()
    }

    /// Returns the hedge budget for the late call at `index`, or `None` if it needs none. Records a
    /// failure of its operator if the call is overtaken.
    fn assess_late_call(&mut self, pool: &mut Pool, now_ms: u64, index: usize) -> Option<usize> {
        let (traffic, call) = (self.plan.traffic, &mut self.calls[index]);
        let (stage, operator) = ((traffic, call.phase), &pool.operators[call.operator]);
        let is_responsive = operator.has_passed(stage, now_ms.saturating_sub(call.timeout_ms));
        if is_responsive
            && call.phase == Phase::Head
            && now_ms < call.started_at_ms + pool.get_timeout_ms((traffic, Phase::Answer))
        {
            // A lost packet is retransmitted sooner than a hedge is answered.
            return Some(0);
        }
        // Honest lanes differ, so only a much later write is evidence.
        let margin_ms = u64::from(traffic.is_ordered()) * call.timeout_ms / 2;
        let since_ms = call.started_at_ms + margin_ms;
        let is_overtaken = pool.is_overtaken(stage, since_ms, self.plan.period.unwrap_or(since_ms));
        if !is_overtaken && call.phase == Phase::Answer {
            // The registry is stalled, and will not answer its backlog in order.
            call.grace_end_ms = now_ms + margin_ms;
        }
        // An operator without a backlog answers in order, so this evidence needs no majority.
        let is_skipped = stage == (Traffic::Write, Phase::Answer)
            && operator.has_answered_later_write(call.started_at_ms + MAX_REORDERING_MS);
        let has_evidence = is_skipped || (is_overtaken && now_ms >= call.grace_end_ms);
        if !has_evidence && operator.avoided_until_ms <= now_ms {
            let is_busy = now_ms < pool.budgets[traffic as usize].busy_until_ms;
            return Some(if is_busy { 1 } else { MAX_SPECULATIVE_HEDGES });
        }
        pool.record_failure(now_ms, call.operator);
        let open_count: usize = pool.operators.iter().map(|entry| entry.open_count).sum();
        let burst_count = if is_skipped {
            open_count
        } else {
            open_count * BUDGET_DURATION_MS as usize / call.timeout_ms as usize
        };
        is_responsive.then_some(MAX_SPECULATIVE_HEDGES + burst_count)
    }

    /// Lowers the answer timeout of a write's call to the present one. The first answers after an
    /// outage raise that for a moment, in which the oldest writes are sent.
    fn shorten_timeout(&mut self, pool: &Pool, index: usize) {
        let (stage, call) = ((Traffic::Write, Phase::Answer), &mut self.calls[index]);
        if (self.plan.traffic, call.phase) == stage {
            let excess_ms = call.timeout_ms.saturating_sub(pool.get_timeout_ms(stage));
            call.timeout_ms -= excess_ms;
            call.late_at_ms = call.late_at_ms.saturating_sub(excess_ms);
        }
    }

    /// Records a call that has become slow. The first one of a block read also gets a hedge outside the
    /// budget, because that costs an operator little and at most doubles the calls.
    fn handle_slow_call(&mut self, pool: &mut Pool, now_ms: u64, index: usize) {
        let (traffic, call) = (self.plan.traffic, &mut self.calls[index]);
        if now_ms < call.slow_at_ms {
            return;
        }
        call.slow_at_ms = u64::MAX;
        // Large responses delay each other, and a hedge would add to them.
        if now_ms < pool.budgets[traffic as usize].busy_until_ms {
            return;
        }
        pool.operators[call.operator].record_slow_call(now_ms, traffic);
        if traffic.is_block_read() && self.call_count == 1 {
            self.calls[index].is_replaced = self.try_start_call(pool, now_ms, true).is_some();
        }
    }

    fn try_hedge_call(&mut self, pool: &mut Pool, now_ms: u64, index: usize) {
        self.handle_slow_call(pool, now_ms, index);
        self.shorten_timeout(pool, index);
        if self.calls[index].is_replaced || now_ms < self.calls[index].late_at_ms {
            return;
        }
        let (budget, traffic) = (
            self.assess_late_call(pool, now_ms, index),
            self.plan.traffic as usize,
        );
        let is_pending_write =
            self.plan.traffic.is_ordered() && self.calls[index].phase == Phase::Answer;
        // Operators that drop writes stay connected. After two of them, the calls double, so that
        // the time to reach an honest one is logarithmic in their number.
        let should_double = is_pending_write && self.calls.iter().any(|call| call.is_replaced);
        // A third of the unknown operators may be silent too, so a hedge to one gets a second one.
        for _ in 0..2 {
            // Otherwise a few hedges to operators that drop them would hold the whole budget.
            let inherits_budget = is_pending_write && self.calls[index].is_budgeted;
            if !inherits_budget
                && budget.is_some_and(|budget| pool.budgets[traffic].count_hedges(now_ms) >= budget)
            {
                return;
            }
            let Some(hedge) = self.try_start_call(pool, now_ms, true) else {
                return;
            };
            hedge.is_budgeted = inherits_budget || budget.is_some();
            pool.budgets[traffic].open_count += usize::from(hedge.is_budgeted && !inherits_budget);
            let is_connected = pool.operators[hedge.operator].is_connected(now_ms);
            self.calls[index].is_replaced = true;
            self.calls[index].is_budgeted &= !inherits_budget;
            if is_connected && !should_double {
                return;
            }
        }
    }

    fn find_call(&self, operator: usize) -> usize {
        let index = self.calls.iter().position(|call| call.operator == operator);
        index.expect("the driver reports only open calls")
    }

    fn record_latency(&self, pool: &mut Pool, now_ms: u64, call: OpenCall) {
        let rank = self.plan.period.unwrap_or(call.started_at_ms);
        let latency_ms = now_ms.saturating_sub(call.started_at_ms);
        pool.record_latency(
            now_ms,
            call.operator,
            (self.plan.traffic, call.phase),
            latency_ms,
            rank,
        );
    }

    pub fn record_head(&mut self, pool: &mut Pool, now_ms: u64, operator: usize) {
        let index = self.find_call(operator);
        self.record_latency(pool, now_ms, self.calls[index]);
        let call = &mut self.calls[index];
        call.phase = Phase::Answer;
        call.timeout_ms = pool.get_timeout_ms((self.plan.traffic, Phase::Answer));
        call.late_at_ms = now_ms + call.timeout_ms;
    }

    /// Records that a further part of a large response has arrived.
    pub fn record_transfer(&mut self, pool: &mut Pool, now_ms: u64, operator: usize) {
        let index = self.find_call(operator);
        let call = &mut self.calls[index];
        call.late_at_ms = (now_ms + call.timeout_ms).min(call.started_at_ms + MAX_TRANSFER_MS);
        pool.budgets[self.plan.traffic as usize].busy_until_ms = now_ms + BUSY_DURATION_MS;
    }

    pub fn finish_call(
        &mut self,
        pool: &mut Pool,
        now_ms: u64,
        operator: usize,
        result: CallResult,
    ) {
        let mut call = self.calls.remove(self.find_call(operator));
        self.release_call(pool, now_ms, call);
        let admission = &mut pool.operators[operator].admissions[self.plan.traffic as usize];
        match result {
            CallResult::Accepted | CallResult::Unconfirmed => {
                admission.record_answer(now_ms);
                if self.plan.traffic == Traffic::Write {
                    // Another call or a copy may have committed the write, so a quick answer proves
                    // no speed, or only a little. Half of the timeout is the median latency.
                    let percent = if self.calls.is_empty() { 40 } else { 50 };
                    let latest_start_ms = now_ms.saturating_sub(call.timeout_ms * percent / 100);
                    call.started_at_ms = call.started_at_ms.min(latest_start_ms);
                }
                self.record_latency(pool, now_ms, call);
                match result {
                    CallResult::Unconfirmed => drop(self.unconfirmed.insert(operator)),
                    // An operator that drops a request can acknowledge the copy that a hedge sent.
                    _ if call.is_replaced => {}
                    _ => {
                        pool.record_success(now_ms, operator);
                        self.record_lost_calls(pool, now_ms);
                    }
                }
                return;
            }
            CallResult::Pending => {}
            CallResult::Failed => {
                admission.record_failed_call(now_ms);
                pool.record_failure(now_ms, operator);
            }
            CallResult::Lagging => pool.operators[operator].record_lag(now_ms, self.plan.traffic),
            CallResult::RetryAfter(delay_ms) => {
                admission.record_refusal(now_ms + delay_ms.min(MAX_RETRY_AFTER_MS));
            }
        }
        self.failure_count += 1;
        let answer_count = if self.plan.needs_agreement {
            pool.get_agreement_count()
        } else {
            1
        };
        if let Some(exponent) = self
            .failure_count
            .checked_sub(IMMEDIATE_RETRY_COUNT * answer_count + 1)
        {
            // `Retry-After` paces the calls, and the oldest writes have the most refusals.
            let queue_exponent = match result {
                CallResult::Lagging | CallResult::RetryAfter(_) => self.find_queue_exponent(pool),
                _ => None,
            };
            self.delay_retry(pool, now_ms, queue_exponent.unwrap_or(exponent));
        }
    }

    /// Without concurrent exchanges nothing overtakes a call, so a hedge that wins is the evidence.
    fn record_lost_calls(&self, pool: &mut Pool, now_ms: u64) {
        for call in self.calls.iter().filter(|call| call.is_replaced) {
            let has_failed = match self.plan.traffic {
                // One lost packet lets the hedge of a slow call win.
                Traffic::Block => now_ms >= call.late_at_ms,
                Traffic::Nonce => true,
                _ => call.phase == Phase::Head || call.operator >= pool.operator_count,
            };
            if has_failed {
                pool.record_failure(now_ms, call.operator);
            }
        }
    }

    /// Ends the exchange. The driver cancels the open calls.
    pub fn close_calls(&mut self, pool: &mut Pool, now_ms: u64) {
        pool.write_queue.remove_sequence(self.queue_sequence);
        for call in std::mem::take(&mut self.calls) {
            self.release_call(pool, now_ms, call);
            // Cancelling a call closes its connection.
            pool.operators[call.operator].connected_until_ms = 0;
        }
    }

    fn release_call(&self, pool: &mut Pool, now_ms: u64, call: OpenCall) {
        pool.operators[call.operator].open_count -= 1;
        pool.operators[call.operator].admissions[self.plan.traffic as usize].open_count -= 1;
        if call.is_budgeted {
            pool.budgets[self.plan.traffic as usize].finish_hedge(now_ms);
        }
    }
}
