//! Retries and hedges one exchange across operators until it is complete.
//!
//! A call that fails is replaced at once, and with exponential backoff after repeated failures.
//! A call that is silent is hedged in three cases:
//!
//! - Its operator is *unreachable*: operators send the response head of a submission on admission,
//!   and this one sends none while others do. The hedge is unlikely to be a duplicate.
//! - It is *overtaken*: most operators have served much later calls, so this one is the problem.
//!   One hedge goes to an operator that is known to be alive. Every operator verifies a duplicate
//!   request, so these hedges are limited to a fraction of the client's submissions. If the operator
//!   is one of a minority that acknowledges nothing, all its calls are hedged at once.
//! - A timer expires. The whole registry may be stalled, so these hedges draw on a shared budget.
//!   Their number doubles each time, because a client without other traffic knows no live operator.
//!
//! An operator that still answers other calls is probably only busy, and a duplicate would add to
//! the load that slows it. New calls avoid it, but its open calls are hedged later.

use std::{sync::Arc, time::Duration};

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::time::{Instant, sleep_until, timeout};

use crate::{
    Client,
    client::Shared,
    health::{Health, OperatorSet, Selection, Traffic},
    transport::{Call, Reply},
};

/// Silence before the first check for overtaking, and the interval between later checks.
const FIRST_CHECK_DELAY: Duration = Duration::from_millis(200);
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds of the time that an overtaken call may still take: a third of its duration so far.
const MIN_GRACE: Duration = Duration::from_millis(100);
const MAX_GRACE: Duration = Duration::from_millis(300);
/// Silence before the first timer hedge, and the interval between later ones.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// Least silence before a call to an operator that answers other calls is hedged.
const RESPONSIVE_HEDGE_DELAY: Duration = Duration::from_millis(1_100);
/// A submission's timer is at least this many times the median acknowledgment latency.
const HEDGE_LATENCY_RATIO: u32 = 3;
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(1_500);
/// A hedge prefers the operators that answered within this time.
const ALIVE_DURATION: Duration = Duration::from_millis(150);
const MAX_HEDGE_WIDTH: usize = 4;
/// Number of failed calls that are replaced without backoff.
const IMMEDIATE_RETRY_COUNT: u32 = 5;
const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
const DEFAULT_RETRY_AFTER: Duration = Duration::from_secs(1);
/// An operator is suspected if its call is still silent this long after the exchange is complete.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(700);

/// The evaluation of one reply.
pub(crate) enum Verdict {
    /// The reply was valid and complete.
    Accepted,
    /// The reply is an unproved statement, which other operators must confirm.
    Unconfirmed(String),
    /// The operator has no answer yet.
    Pending(String),
    /// The operator refused with a transient error.
    RetryLater(String),
    /// No honest operator gives this reply.
    Invalid(String),
}

/// One logical request, which any operator can answer.
pub(crate) trait Exchange {
    /// Returns the call for `operator`, which has no other open call of this exchange.
    fn build_call(&mut self, operator: usize) -> Call;
    fn handle_reply(&mut self, operator: usize, reply: Reply) -> Verdict;
    /// Returns the cost of one more call in requests; 0 once the exchange is complete.
    fn get_remaining_count(&self) -> usize;
    /// Returns whether an honest operator should have answered a call made at `started_at`.
    fn is_overtaken(&self, health: &Health, started_at: Instant) -> bool;
}

/// The timing of an exchange.
pub(crate) struct Schedule {
    pub traffic: Traffic,
    /// Number of operators that are called at the start.
    pub width: usize,
    /// The earliest time at which an answer can exist.
    pub ready_at: Instant,
    pub deadline: Instant,
}

/// Keeps a call counted in `Health` until the call ends or is cancelled.
struct CallGuard(Arc<Shared>, usize);

impl CallGuard {
    async fn send_call(self, call: Call, traffic: Traffic) -> Result<Reply, String> {
        let (Self(shared, operator), started_at) = (&self, Instant::now());
        let record_head = || {
            shared
                .health
                .record_head(Instant::now(), *operator, traffic, started_at)
        };
        shared
            .transport
            .send_observed_call(*operator, call, record_head)
            .await
    }
}

impl Drop for CallGuard {
    fn drop(&mut self) {
        self.0.health.close_call(self.1);
    }
}

type OpenCalls = FuturesUnordered<BoxFuture<'static, (usize, Result<Reply, String>)>>;

struct Failover<'a, E> {
    client: &'a Client,
    exchange: &'a mut E,
    schedule: Schedule,
    calls: OpenCalls,
    /// The operator and start time of each of `calls`, oldest first.
    open: Vec<(usize, Instant)>,
    tried: OperatorSet,
    /// Operators that made an unconfirmed statement; asking them again adds nothing.
    unconfirmed: OperatorSet,
    /// Number of calls to make at `retry_at`.
    retry_count: usize,
    retry_at: Instant,
    failure_count: u32,
    check_at: Instant,
    is_grace_granted: bool,
    hedge_width: usize,
    last_error: String,
}

impl Client {
    /// Runs `exchange` until it is complete or `schedule.deadline` passes. Returns a description
    /// of the last reply that was not accepted.
    pub(crate) async fn run_exchange(
        &self,
        exchange: &mut impl Exchange,
        schedule: Schedule,
    ) -> String {
        let now = Instant::now();
        let mut failover = Failover {
            client: self,
            exchange,
            calls: FuturesUnordered::new(),
            open: Vec::new(),
            tried: OperatorSet::default(),
            unconfirmed: OperatorSet::default(),
            retry_count: schedule.width,
            retry_at: now,
            failure_count: 0,
            check_at: now,
            is_grace_granted: false,
            hedge_width: 2,
            last_error: "no operator answered".to_owned(),
            schedule,
        };
        failover.run_calls().await;
        failover.finish_calls()
    }
}

impl<E: Exchange> Failover<'_, E> {
    async fn run_calls(&mut self) {
        while self.exchange.get_remaining_count() > 0 {
            let now = Instant::now();
            if now >= self.schedule.deadline {
                return;
            }
            if self.retry_count > 0 && now >= self.retry_at {
                self.start_retries(now);
            }
            if now >= self.check_at {
                self.check_silence(now);
            }
            let mut wake_at = self.schedule.deadline;
            if self.retry_count > 0 {
                wake_at = wake_at.min(self.retry_at);
            }
            if !self.open.is_empty() {
                wake_at = wake_at.min(self.check_at);
            }
            tokio::select! {
                biased;
                Some((operator, result)) = self.calls.next() => self.handle_result(operator, result),
                () = sleep_until(wake_at) => {}
            }
        }
    }

    fn start_retries(&mut self, now: Instant) {
        while self.retry_count > 0 && self.try_start_call(now) {
            self.retry_count -= 1;
        }
        if self.open.is_empty() {
            // Every available operator has answered; one that lagged may answer differently later.
            self.unconfirmed = OperatorSet::default();
        }
        self.retry_at = now + add_jitter(MAX_BACKOFF);
    }

    fn try_start_call(&mut self, now: Instant) -> bool {
        let shared = &self.client.shared;
        let mut excluded = self.unconfirmed;
        (self.open.iter()).for_each(|(operator, _)| excluded.insert(*operator));
        let is_first = self.tried.get_count() == 0;
        let selection = Selection {
            traffic: self.schedule.traffic,
            preferred: self.client.first_operator.filter(|_| is_first),
            excluded,
            tried: self.tried,
            alive_since: self.open.last().map_or(now, |_| now - ALIVE_DURATION),
        };
        let Some(operator) = shared.health.open_call(now, &selection) else {
            return false;
        };
        let guard = CallGuard(shared.clone(), operator);
        let call = self.exchange.build_call(operator);
        let future = async move { (operator, guard.send_call(call, selection.traffic).await) };
        self.calls.push(future.boxed());
        self.open.push((operator, now));
        self.tried.insert(operator);
        self.check_at = now.max(self.schedule.ready_at) + FIRST_CHECK_DELAY;
        self.is_grace_granted = false;
        true
    }

    /// Hedges the open calls if the newest one is unreachable or overtaken, or its timer has expired.
    fn check_silence(&mut self, now: Instant) {
        let health = &self.client.shared.health;
        self.check_at = now + CHECK_INTERVAL;
        let Some(&(operator, started_at)) = self.open.last() else {
            return;
        };
        let max_open_count = self.schedule.width + self.client.get_agreement_count();
        let available_count = max_open_count.saturating_sub(self.open.len());
        let (traffic, request_count) = (self.schedule.traffic, self.exchange.get_remaining_count());
        let is_unreachable = health.check_unreachable(operator, traffic, started_at);
        if available_count == 0 || (!is_unreachable && health.is_overloaded(now, traffic)) {
            return;
        }
        let silence = now - started_at.max(self.schedule.ready_at);
        let is_hedge_useful =
            silence >= RESPONSIVE_HEDGE_DELAY || !health.is_responsive(now, operator, traffic);
        let is_dropped = traffic == Traffic::Write
            && health.is_dropping_writes(now, operator, started_at)
            && (health.is_slow(now, operator) || self.exchange.is_overtaken(health, started_at));
        let mut width = 0;
        if is_unreachable || is_dropped {
            health.record_slow_call(now, operator);
            width = 1;
        } else if self.is_grace_granted {
            health.record_slow_call(now, operator);
            let try_take_budget = || {
                traffic != Traffic::Write
                    || health.try_take_duplicate_budget(now, request_count)
                    || health.try_take_hedge_budget(now, request_count)
            };
            width = usize::from(is_hedge_useful && try_take_budget());
        } else if self.exchange.is_overtaken(health, started_at) {
            self.is_grace_granted = true;
            self.check_at = now + (silence / 3).clamp(MIN_GRACE, MAX_GRACE);
        } else if silence >= self.get_hedge_delay() && is_hedge_useful {
            let timer_width = self.hedge_width.min(available_count);
            if health.try_take_hedge_budget(now, timer_width * request_count) {
                width = timer_width;
                self.hedge_width = MAX_HEDGE_WIDTH.min(2 * self.hedge_width);
            }
        }
        for _ in 0..width {
            if self.try_start_call(now) {
                health.record_hedge();
            }
        }
    }

    fn get_hedge_delay(&self) -> Duration {
        let latency = match self.schedule.traffic {
            Traffic::Checkpoint | Traffic::Read => Duration::ZERO,
            Traffic::Write => self.client.shared.health.get_acknowledgment_latency(),
        };
        (HEDGE_LATENCY_RATIO * latency).clamp(HEDGE_DELAY, MAX_HEDGE_DELAY)
    }

    fn handle_result(&mut self, operator: usize, result: Result<Reply, String>) {
        let shared = &self.client.shared;
        let index = self.open.iter().position(|(other, _)| *other == operator);
        let (_, started_at) = self
            .open
            .remove(index.expect("each result has an open call"));
        let retry_after = result.as_ref().ok().and_then(|reply| reply.retry_after);
        if let Some(date_ms) = result.as_ref().ok().and_then(|reply| reply.date_ms) {
            (shared.clock_offset).record_operator_time(date_ms, self.client.get_device_ms());
        }
        let verdict = match result {
            Ok(reply) => self.exchange.handle_reply(operator, reply),
            Err(description) => Verdict::Invalid(description),
        };
        let now = Instant::now();
        let traffic = self.schedule.traffic;
        let mut backoff = Duration::ZERO;
        let description = match verdict {
            // An operator that drops a request can still acknowledge the copy that a hedge submitted.
            Verdict::Accepted
                if traffic == Traffic::Write
                    && self
                        .open
                        .last()
                        .is_some_and(|(_, later_at)| *later_at > started_at) =>
            {
                return;
            }
            Verdict::Accepted => return shared.health.record_answer(now, operator, traffic),
            Verdict::Unconfirmed(description) => {
                self.unconfirmed.insert(operator);
                description
            }
            Verdict::Pending(description) => {
                backoff = self.advance_backoff(now);
                description
            }
            Verdict::RetryLater(description) => {
                if retry_after.is_some() {
                    shared.health.record_refusal_duration(now - started_at);
                }
                let delay = retry_after.unwrap_or(DEFAULT_RETRY_AFTER);
                (shared.health).record_retry_after(now, operator, traffic, delay);
                backoff = self.advance_backoff(now);
                description
            }
            Verdict::Invalid(description) => {
                shared.health.record_failure(now, operator);
                backoff = self.advance_backoff(now);
                description
            }
        };
        self.last_error = format!("{}: {description}", shared.transport.get_url(operator));
        // A later call that is still within its hedge delay replaces this one.
        let is_recent = |(_, started_at): &&(usize, Instant)| now < *started_at + HEDGE_DELAY;
        if self.retry_count + self.open.iter().filter(is_recent).count() < self.schedule.width {
            self.retry_count += 1;
            self.retry_at = now + backoff;
        }
    }

    /// Counts a failure and returns the delay before the call that replaces it.
    fn advance_backoff(&mut self, now: Instant) -> Duration {
        self.failure_count += 1;
        let health = &self.client.shared.health;
        if health.is_overloaded(now, self.schedule.traffic) {
            return add_jitter(MAX_BACKOFF);
        }
        let immediate_count = IMMEDIATE_RETRY_COUNT * self.schedule.width as u32;
        match self.failure_count.checked_sub(immediate_count + 1) {
            Some(exponent) => add_jitter(MAX_BACKOFF.min(MIN_BACKOFF * (1 << exponent.min(8)))),
            None => Duration::ZERO,
        }
    }

    /// Leaves the open calls to a task that suspects the operators that stay silent.
    fn finish_calls(self) -> String {
        let (mut calls, mut open) = (self.calls, self.open);
        if !open.is_empty() && self.exchange.get_remaining_count() == 0 {
            let shared = self.client.shared.clone();
            tokio::spawn(async move {
                let collect_replies = async {
                    while let Some((operator, _)) = calls.next().await {
                        open.retain(|(other, _)| *other != operator);
                    }
                };
                if timeout(STRAGGLER_TIMEOUT, collect_replies).await.is_err() {
                    for (operator, _) in open {
                        shared.health.record_failure(Instant::now(), operator);
                    }
                }
            });
        }
        self.last_error
    }
}

/// Returns `delay` times a random factor from 0.5 to 1.5.
fn add_jitter(delay: Duration) -> Duration {
    delay.mul_f64(rand::random_range(0.5..1.5))
}
