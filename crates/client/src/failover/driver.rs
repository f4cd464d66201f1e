//! Runs the failover policy with HTTP calls and timers.

use std::{ops::Range, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::{Attempts, CallResult, Plan, Pool, Traffic, WRITE_WAIT_MS};
use crate::{
    download_window,
    transport::{Call, MAX_CONNECTIONS, Progress, Reply, Transport},
};

const DEFAULT_RETRY_AFTER: Duration = Duration::from_secs(1);
/// An exchange outlasts its deadline while a large response that can end in time arrives without such a pause.
const MAX_TRANSFER_PAUSE: Duration = Duration::from_secs(5);
const EXPIRY_ERROR: &str = "operators refused writes until shortly before the request's expiry";

/// The evaluation of one reply; see [`CallResult`].
pub(crate) enum Verdict {
    Accepted,
    Unconfirmed(String),
    Pending(String),
    RetryLater(String),
    Invalid(String),
}

/// The content of one logical request.
pub(crate) trait Exchange {
    /// Returns the call for `operator`, which has no other open call of this exchange.
    fn build_call(&mut self, operator: usize) -> Call;
    fn handle_reply(&mut self, operator: usize, reply: Reply) -> Verdict;
    fn is_complete(&self) -> bool;
    /// Returns the start and the expiry of a write, as of [`Driver::get_now_ms`].
    fn get_lifetime_ms(&self) -> Option<Range<u64>> {
        None
    }
}

/// Counters of a client's HTTP calls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Statistics {
    pub call_count: u64,
    /// Calls made while an earlier call with the same content was still open.
    pub hedge_count: u64,
    /// Calls that failed or returned an answer that does not verify, and writes that a hedge beat.
    pub failure_count: u64,
    /// Calls in which at least one request was refused with a transient error.
    pub retry_after_count: u64,
    /// Those that were refused as a whole, and so waited for no acknowledgment.
    pub refused_call_count: u64,
    /// Total duration of those calls.
    pub refused_call_ms: u64,
}

pub(crate) struct Driver {
    pub transport: Transport,
    pool: Mutex<Pool>,
    statistics: Arc<Mutex<Statistics>>,
    origin: Instant,
}

/// The policy's state of one exchange. Dropping it releases the open calls.
struct ExchangeState<'a> {
    driver: &'a Driver,
    attempts: Mutex<Attempts>,
    last_transfer_at: Mutex<Option<Instant>>,
    /// The last transfer of a response that could end within `max_extension` of `deadline`.
    extended_at: Mutex<Option<Instant>>,
    deadline: Instant,
    max_extension: Duration,
}

impl ExchangeState<'_> {
    fn update_policy<T>(&self, update: impl FnOnce(&mut Attempts, &mut Pool, u64) -> T) -> T {
        let mut pool = self.driver.pool.lock();
        update(
            &mut self.attempts.lock(),
            &mut pool,
            self.driver.get_now_ms(),
        )
    }

    fn poll_policy(&self, lifetime_ms: Option<Range<u64>>) -> Option<(Vec<usize>, u64)> {
        self.update_policy(|attempts, pool, now_ms| match lifetime_ms {
            Some(lifetime_ms) => attempts.poll_write_calls(pool, now_ms, lifetime_ms),
            None => Some(attempts.poll_calls(pool, now_ms)),
        })
    }

    async fn send_call(
        &self,
        operator: usize,
        call: Call,
        record_head: impl Fn(),
    ) -> (usize, Result<Reply, String>) {
        let record_progress = |progress| match progress {
            Progress::Head => {
                record_head();
                self.update_policy(|attempts, pool, now_ms| {
                    attempts.record_head(pool, now_ms, operator)
                });
            }
            Progress::LargeBody {
                duration,
                remaining_duration,
            } => {
                let now = Instant::now();
                download_window::record_transfer(duration);
                *self.last_transfer_at.lock() = Some(now);
                if let Some(remaining_duration) = remaining_duration
                    && now + remaining_duration <= self.deadline + self.max_extension
                {
                    *self.extended_at.lock() = Some(now);
                }
                self.update_policy(|attempts, pool, now_ms| {
                    attempts.record_transfer(pool, now_ms, operator)
                });
            }
        };
        (
            operator,
            self.driver
                .transport
                .send_observed_call(operator, call, record_progress)
                .await,
        )
    }

    fn extend_deadline(&self, deadline: Instant) -> Instant {
        let end = self
            .extended_at
            .lock()
            .map_or(deadline, |time| time + MAX_TRANSFER_PAUSE);
        end.clamp(deadline, deadline + self.max_extension)
    }
}

impl Drop for ExchangeState<'_> {
    fn drop(&mut self) {
        self.update_policy(Attempts::close_calls);
    }
}

impl Driver {
    pub fn new(transport: Transport) -> Self {
        Self {
            pool: Mutex::new(
                Pool::new(
                    transport.get_operator_count(),
                    MAX_CONNECTIONS,
                    rand::random(),
                )
                .with_mirrors(transport.get_mirror_count()),
            ),
            transport,
            statistics: Arc::default(),
            origin: Instant::now(),
        }
    }

    /// Returns a driver of other servers that adds to the same statistics.
    pub fn create_sibling(&self, transport: Transport) -> Self {
        Self {
            statistics: self.statistics.clone(),
            ..Self::new(transport)
        }
    }

    pub fn get_now_ms(&self) -> u64 {
        self.origin.elapsed().as_millis() as u64
    }

    pub fn get_statistics(&self) -> Statistics {
        *self.statistics.lock()
    }

    /// Returns whether a request that is valid during `lifetime_ms` should be in no further call.
    pub fn is_expiring(&self, lifetime_ms: Range<u64>) -> bool {
        self.pool.lock().is_expiring(self.get_now_ms(), lifetime_ms)
    }

    /// Records that an earlier reply of `operator` has proved false.
    pub fn record_failure(&self, operator: usize) {
        self.statistics.lock().failure_count += 1;
        self.pool.lock().record_failure(self.get_now_ms(), operator);
    }

    /// Makes the next calls of `traffic` prefer other operators than `operator`.
    pub fn record_slow_call(&self, operator: usize, traffic: Traffic) {
        self.pool.lock().operators[operator].record_slow_call(self.get_now_ms(), traffic);
    }

    /// Runs `exchange` until it is complete, `timeout` has passed, or no call can precede its expiry. Calls
    /// `record_head` for each response head, and passes the `Date` of each operator's reply to `record_date`.
    /// Returns a description of the last reply that was not accepted.
    pub async fn run_exchange(
        &self,
        exchange: &mut impl Exchange,
        plan: Plan,
        timeout: Duration,
        max_extension: Duration,
        record_head: impl Fn(),
        record_date: impl Fn(u64),
    ) -> String {
        let state = ExchangeState {
            driver: self,
            attempts: Mutex::new(Attempts::new(plan)),
            last_transfer_at: Mutex::default(),
            extended_at: Mutex::default(),
            deadline: Instant::now() + timeout,
            max_extension,
        };
        let (deadline, mut last_error) = (state.deadline, "no operator answered".to_owned());
        let (mut calls, mut start_times) = (FuturesUnordered::new(), Vec::new());
        while !exchange.is_complete() && Instant::now() < state.extend_deadline(deadline) {
            let (operators, wake_at_ms) = match state.poll_policy(exchange.get_lifetime_ms()) {
                Some(decision) => decision,
                None if calls.is_empty() => return format!("{EXPIRY_ERROR}; {last_error}"),
                None => (Vec::new(), self.get_now_ms() + WRITE_WAIT_MS),
            };
            let wake_at = self.origin + Duration::from_millis(wake_at_ms);
            self.count_calls(operators.len(), !calls.is_empty());
            for operator in operators {
                start_times.push((operator, Instant::now()));
                calls.push(state.send_call(operator, exchange.build_call(operator), &record_head));
            }
            let (operator, reply) = tokio::select! {
                biased;
                Some(result) = calls.next() => result,
                () = sleep_until(wake_at.min(state.extend_deadline(deadline))) => continue,
            };
            let index = start_times.iter().position(|(other, _)| *other == operator);
            let (_, started_at) = start_times.remove(index.expect("each reply has a call"));
            reply
                .iter()
                .filter(|_| operator < self.transport.get_operator_count())
                .filter_map(|reply| reply.date_ms)
                .for_each(&record_date);
            let (result, description) = self.evaluate_reply(exchange, operator, reply, started_at);
            state.update_policy(|attempts, pool, now_ms| {
                attempts.finish_call(pool, now_ms, operator, result)
            });
            match description {
                Some(text) => last_error = format!("{}: {text}", self.transport.get_url(operator)),
                None if plan.traffic != Traffic::Write => {}
                None => self.statistics.lock().failure_count += index.unwrap_or(0) as u64,
            }
        }
        match *state.last_transfer_at.lock() {
            Some(time) if !calls.is_empty() && time.elapsed() < MAX_TRANSFER_PAUSE => {
                "a response was still arriving; the link is too slow".to_owned()
            }
            _ => last_error,
        }
    }

    fn count_calls(&self, count: usize, is_hedge: bool) {
        let mut statistics = self.statistics.lock();
        statistics.call_count += count as u64;
        statistics.hedge_count += if is_hedge { count as u64 } else { 0 };
    }

    fn evaluate_reply(
        &self,
        exchange: &mut impl Exchange,
        operator: usize,
        reply: Result<Reply, String>,
        started_at: Instant,
    ) -> (CallResult, Option<String>) {
        let retry_after = reply.as_ref().ok().and_then(|reply| reply.retry_after);
        let is_lagging = reply.as_ref().is_ok_and(|reply| reply.is_lagging);
        match reply.map_or_else(Verdict::Invalid, |reply| {
            exchange.handle_reply(operator, reply)
        }) {
            Verdict::Accepted => (CallResult::Accepted, None),
            Verdict::Unconfirmed(text) => (CallResult::Unconfirmed, Some(text)),
            Verdict::Pending(text) => (CallResult::Pending, Some(text)),
            Verdict::RetryLater(text) => {
                let mut statistics = self.statistics.lock();
                statistics.retry_after_count += 1;
                if retry_after.is_some() {
                    statistics.refused_call_count += 1;
                    statistics.refused_call_ms += started_at.elapsed().as_millis() as u64;
                }
                let delay = retry_after.unwrap_or(DEFAULT_RETRY_AFTER);
                match is_lagging {
                    true => (CallResult::Lagging, Some(text)),
                    false => (CallResult::RetryAfter(delay.as_millis() as u64), Some(text)),
                }
            }
            Verdict::Invalid(text) => {
                self.statistics.lock().failure_count += 1;
                (CallResult::Failed, Some(text))
            }
        }
    }
}
