//! When one exchange calls which operator.

use std::collections::BTreeSet;

use serde::Serialize;

use super::pool::{Phase, Pool, Traffic, retain_if_any};

/// Operators that a client without connections asks its first question.
const COLD_CALL_COUNT: usize = 3;
/// Open hedges that a client may have without evidence against the late operators.
const MAX_SPECULATIVE_HEDGES: usize = 8;
/// A response that is still arriving becomes late after this time.
const MAX_TRANSFER_MS: u64 = 5_000;
/// Time for which a part of a large response marks the client's link as busy.
const BUSY_DURATION_MS: u64 = 1_000;
/// Interval at which a late call that has no hedge yet is checked again.
const CHECK_INTERVAL_MS: u64 = 50;
/// Failed calls, for each needed answer, that are replaced without backoff.
const IMMEDIATE_RETRY_COUNT: usize = 5;
const MIN_BACKOFF_MS: u64 = 50;
const MAX_BACKOFF_MS: u64 = 1_000;
/// A faulty operator can send any `Retry-After`.
const MAX_RETRY_AFTER_MS: u64 = 5_000;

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
    /// Until then the call does not count as overtaken.
    grace_end_ms: u64,
    is_hedge: bool,
    /// Whether a hedge has replaced the call. It stays open, and may still win.
    is_replaced: bool,
}

/// The calls of one exchange.
pub struct Attempts {
    plan: Plan,
    calls: Vec<OpenCall>,
    tried: BTreeSet<usize>,
    unconfirmed: BTreeSet<usize>,
    failure_count: usize,
    retry_at_ms: u64,
}

impl Attempts {
    pub fn new(plan: Plan) -> Self {
        Self {
            plan,
            calls: Vec::new(),
            tried: BTreeSet::new(),
            unconfirmed: BTreeSet::new(),
            failure_count: 0,
            retry_at_ms: 0,
        }
    }

    /// Returns the operators to call now, and the time of the next poll unless a call ends before.
    pub fn poll_calls(&mut self, pool: &mut Pool, now_ms: u64) -> (Vec<usize>, u64) {
        let previous_count = self.calls.len();
        let is_cold = self.tried.is_empty()
            && self.plan.traffic != Traffic::Write
            && self.plan.first_operator.is_none()
            && pool.is_cold(now_ms);
        let missing_count =
            self.count_missing_calls(pool)
                .max(if is_cold { COLD_CALL_COUNT } else { 0 });
        if now_ms >= self.retry_at_ms
            && !(0..missing_count).all(|_| self.try_start_call(pool, now_ms, false).is_some())
        {
            if self.calls.iter().all(|call| call.late_at_ms <= now_ms) {
                // An operator that lagged may answer differently now.
                self.unconfirmed.clear();
            }
            let delay_ms = if pool.is_full() {
                MIN_BACKOFF_MS
            } else {
                MAX_BACKOFF_MS
            };
            self.delay_retry(pool, now_ms, delay_ms);
        }
        (0..previous_count).for_each(|index| self.try_hedge_call(pool, now_ms, index));
        let checks_ms = (self.calls.iter().filter(|call| !call.is_replaced)).map(|call| {
            if call.late_at_ms > now_ms {
                call.late_at_ms
            } else {
                now_ms + CHECK_INTERVAL_MS
            }
        });
        let retry_ms = (self.count_missing_calls(pool) > 0).then_some(self.retry_at_ms);
        let wake_at_ms = checks_ms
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

    fn delay_retry(&mut self, pool: &mut Pool, now_ms: u64, mean_ms: u64) {
        self.retry_at_ms = now_ms + mean_ms / 2 + pool.draw_number(mean_ms);
    }

    fn try_start_call(&mut self, pool: &mut Pool, now_ms: u64, is_hedge: bool) -> Option<usize> {
        let is_available = |index: &usize| {
            pool.operators[*index].retry_at_ms[self.plan.traffic as usize] <= now_ms
                && !self.unconfirmed.contains(index)
                && self.calls.iter().all(|call| call.operator != *index)
        };
        let mut candidates = Vec::from_iter((0..pool.operators.len()).filter(is_available));
        if candidates.is_empty() || (pool.is_full() && !is_hedge) {
            return None;
        }
        retain_if_any(&mut candidates, |index| !self.tried.contains(index));
        let preferred = self.plan.first_operator.filter(|_| self.tried.is_empty());
        let operator = pool.select_operator(now_ms, candidates, preferred, is_hedge);
        let started_at_ms = now_ms.max(self.plan.ready_at_ms);
        let timeout_ms = pool.get_timeout_ms((self.plan.traffic, Phase::Head));
        self.tried.insert(operator);
        self.calls.push(OpenCall {
            operator,
            phase: Phase::Head,
            started_at_ms,
            timeout_ms,
            late_at_ms: started_at_ms + timeout_ms,
            grace_end_ms: 0,
            is_hedge,
            is_replaced: false,
        });
        pool.operators[operator].open_count += 1;
        pool.open_count += 1;
        pool.hedge_count += usize::from(is_hedge);
        Some(operator)
    }

    fn try_hedge_call(&mut self, pool: &mut Pool, now_ms: u64, index: usize) {
        let call = self.calls[index];
        if call.is_replaced || now_ms < call.late_at_ms {
            return;
        }
        // Honest lanes differ, so only a much later write is evidence.
        let margin_ms = if self.plan.traffic == Traffic::Write {
            call.timeout_ms / 2
        } else {
            0
        };
        let since_ms = call.started_at_ms + margin_ms;
        let is_overtaken = pool.is_overtaken(
            (self.plan.traffic, call.phase),
            since_ms,
            self.plan.period.unwrap_or(since_ms),
        );
        if !is_overtaken && call.phase == Phase::Answer {
            // The registry is stalled, and will not answer its backlog in order.
            self.calls[index].grace_end_ms = now_ms + margin_ms;
        }
        let is_overtaken = (is_overtaken && now_ms >= call.grace_end_ms)
            || now_ms < pool.operators[call.operator].avoided_until_ms;
        let budget = match (is_overtaken, call.phase) {
            // An operator that sent no head has probably not received the call.
            (true, Phase::Head) => usize::MAX,
            (true, Phase::Answer) => MAX_SPECULATIVE_HEDGES + pool.open_count / 3,
            (false, _) if now_ms < pool.busy_until_ms => 1,
            (false, _) => MAX_SPECULATIVE_HEDGES,
        };
        if is_overtaken {
            pool.record_failure(now_ms, call.operator);
        }
        // A third of the unknown operators may be silent too, so a hedge to one gets a second one.
        for _ in 0..2 {
            let hedge =
                (pool.hedge_count < budget).then(|| self.try_start_call(pool, now_ms, true));
            let Some(operator) = hedge.flatten() else {
                return;
            };
            self.calls[index].is_replaced = true;
            if pool.operators[operator].is_connected(now_ms) {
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
        pool.busy_until_ms = now_ms + BUSY_DURATION_MS;
    }

    pub fn finish_call(
        &mut self,
        pool: &mut Pool,
        now_ms: u64,
        operator: usize,
        result: CallResult,
    ) {
        let call = self.calls.remove(self.find_call(operator));
        release_call(pool, call);
        match result {
            CallResult::Accepted | CallResult::Unconfirmed => {
                self.record_latency(pool, now_ms, call);
                match result {
                    CallResult::Unconfirmed => drop(self.unconfirmed.insert(operator)),
                    // An operator that drops a request can acknowledge the copy that a hedge sent.
                    _ if call.is_replaced => {}
                    _ => pool.record_success(now_ms, operator),
                }
                return;
            }
            CallResult::Pending => {}
            CallResult::Failed => pool.record_failure(now_ms, operator),
            CallResult::RetryAfter(delay_ms) => {
                pool.operators[operator].retry_at_ms[self.plan.traffic as usize] =
                    now_ms + delay_ms.min(MAX_RETRY_AFTER_MS);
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
            self.delay_retry(
                pool,
                now_ms,
                MAX_BACKOFF_MS.min(MIN_BACKOFF_MS << exponent.min(5)),
            );
        }
    }

    /// Ends the exchange. The driver cancels the open calls.
    pub fn close_calls(&mut self, pool: &mut Pool) {
        for call in self.calls.drain(..) {
            release_call(pool, call);
            // Cancelling a call closes its connection.
            pool.operators[call.operator].connected_until_ms = 0;
        }
    }
}

fn release_call(pool: &mut Pool, call: OpenCall) {
    pool.operators[call.operator].open_count -= 1;
    pool.open_count -= 1;
    pool.hedge_count -= usize::from(call.is_hedge);
}
