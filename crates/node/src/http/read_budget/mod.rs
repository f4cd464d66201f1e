//! One budget for all calls to an operator except submissions, so that reads never slow writes.
//!
//! Costs are in proofs. A saturated operator refuses a read that cannot start soon, so that its client
//! asks another. A refusal costs about as much as a small answer and invites the next call, so refusals
//! have a rate too, beyond which reads wait. See `journal/decisions/read-path.md`.
//!
//! A handler calls [`charge_read`] before it does its work. If it never does, its response waits
//! for the budget instead, so no route is outside it.

mod queue;
mod rate;

use std::{
    net::Ipv4Addr,
    sync::Arc,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use axum::{
    Router,
    body::{Body, HttpBody},
    extract::{MatchedPath, Query, Request, State},
    http::{Uri, header},
    middleware::{Next, from_fn_with_state},
    response::Response,
};
use futures_util::StreamExt;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, sleep, timeout_at},
};
use vidalia_types::api::{ErrorCode, WaitQuery};

use self::{
    queue::{FairQueue, QueuedRead, ReadClass},
    rate::{ReadRate, read_cpu_times},
};
use super::{
    ApiError, ApiResult, limit_wait,
    limits::ClientAddress,
    memory::{MemoryBudget, Reservation},
};
use crate::fair_rate::FairRate;

/// The packets, system calls and wakeups of one call cost about as much as this many proofs.
const CALL_COST: usize = 4;
/// A read is refused if it cannot start within this time, plus `START_DELAY_PER_PROOF` for each of its
/// proofs, because a download prefers throughput.
const MAX_START_DELAY: Duration = Duration::from_millis(200);
const START_DELAY_PER_PROOF: Duration = Duration::from_millis(2);
/// The rate and burst of such refusals, which the client addresses share.
const REFUSALS_PER_SECOND_PER_CORE: u64 = 100;
const REFUSAL_BURST_PER_CORE: u64 = 500;
/// Longest wait beyond that rate, of a call whose `wait_ms` is not longer. Clients time out
/// after 5 s or more.
pub(super) const QUEUE_TIMEOUT: Duration = Duration::from_secs(4);
/// Queued reads start in groups at this interval, and so share wakeups.
const DISPATCH_INTERVAL: Duration = Duration::from_millis(10);
const DISPATCHES_PER_CLEANUP: usize = 25;
/// Admission limits these calls. A transient refusal must not wait, because its client then asks
/// another operator.
const SUBMISSION_ROUTES: [&str; 3] = [
    "/v1/requests",
    "/v1/requests/batch",
    "/v1/requests/block-proof",
];

tokio::task_local! {
    static CURRENT_CALL: Arc<Call>;
}

/// Marks a response whose one body follows its head, and is paid for with its call.
#[derive(Clone, Copy)]
pub struct DeferredBody;

struct ReadBudget {
    state: Mutex<(ReadRate, FairQueue)>,
    has_queued_read: Notify,
    origin: Instant,
    refusals: Mutex<FairRate>,
}

impl ReadBudget {
    fn try_charge_cost(&self, cost: usize) -> bool {
        let (rate, queue) = &mut *self.state.lock();
        rate.refill_balance();
        let may_start = rate.has_balance() && queue.is_empty();
        if may_start {
            rate.charge_cost(cost);
        }
        may_start
    }

    /// Returns whether reads remain in the queue.
    fn start_queued_reads(&self, should_clean_up: bool) -> bool {
        let (rate, queue) = &mut *self.state.lock();
        rate.refill_balance();
        while rate.has_balance()
            && let Some(read) = queue.pop_read()
        {
            rate.charge_cost(read.cost);
            read.start_signal.send(()).ok();
        }
        if should_clean_up {
            queue.remove_closed_reads();
        }
        !queue.is_empty()
    }

    async fn dispatch_reads(self: Arc<Self>) {
        for index in (0..DISPATCHES_PER_CLEANUP).cycle() {
            if !self.start_queued_reads(index == 0) {
                self.has_queued_read.notified().await;
            }
            sleep(DISPATCH_INTERVAL).await;
        }
    }
}

/// The HTTP call that the current task answers.
struct Call {
    budget: Arc<ReadBudget>,
    route: Option<MatchedPath>,
    address: ClientAddress,
    uri: Uri,
    arrived_at: Instant,
    /// `CALL_COST` until the first charge.
    unpaid_cost: AtomicUsize,
    /// The proofs of all charges so far.
    proof_count: AtomicUsize,
    memory: Mutex<Option<Reservation>>,
}

impl Call {
    fn get_max_start_delay(&self) -> Duration {
        MAX_START_DELAY + START_DELAY_PER_PROOF * self.proof_count.load(Relaxed) as u32
    }

    fn try_charge_refusal(&self) -> bool {
        let now_ms = self.budget.origin.elapsed().as_millis() as u64;
        (self.budget.refusals.lock()).try_charge_cost(now_ms, self.address.0, 1)
    }

    /// Returns after `delay` if the rate of refusals allows one, and otherwise never.
    async fn wait_for_refusal(&self, delay: Duration) -> ApiError {
        if !delay.is_zero() {
            sleep(delay).await;
        }
        if !self.try_charge_refusal() {
            std::future::pending::<()>().await;
        }
        build_overload_error(self.get_max_start_delay())
    }

    /// Charges `cost`, unless that takes until the call's timeout, which runs from `start`, or a read
    /// that `is_refusable` is refused before.
    async fn charge_cost(
        &self,
        cost: usize,
        start: Instant,
        is_refusable: bool,
        follows_write: impl Future<Output = bool>,
    ) -> ApiResult<()> {
        let cost = cost + self.unpaid_cost.swap(0, Relaxed);
        if cost == 0 || self.budget.try_charge_cost(cost) {
            return Ok(());
        }
        let class = ReadClass {
            route: (self.route.as_ref().map_or("", MatchedPath::as_str)).to_owned(),
            follows_write: follows_write.await,
        };
        if class.follows_write && self.budget.state.lock().0.try_charge_writer(cost) {
            return Ok(());
        }
        let (start_signal, receiver) = oneshot::channel();
        let read = QueuedRead { cost, start_signal };
        let (min_delay, is_saturated) = {
            let (rate, queue) = &mut *self.budget.state.lock();
            let preceding_cost = queue.push_read(class, self.address.0, read);
            (rate.compute_duration(preceding_cost), rate.is_saturated)
        };
        self.budget.has_queued_read.notify_one();
        // A queue that reads alone cause is as long at other operators, so waiting is quicker.
        let is_refusable = is_refusable && is_saturated;
        let max_delay = Some(self.get_max_start_delay()).filter(|delay| *delay >= min_delay);
        let Query(WaitQuery { wait_ms }) = Query::try_from_uri(&self.uri).unwrap_or_default();
        let timeout = limit_wait(wait_ms).max(QUEUE_TIMEOUT);
        tokio::select! {
            biased;
            result = timeout_at(start + timeout, receiver) => {
                result.map(drop).map_err(|_| build_overload_error(timeout))
            }
            error = self.wait_for_refusal(max_delay.unwrap_or_default()), if is_refusable => Err(error),
        }
    }

    /// Charges `cost` for an answer that is sent even after the timeout.
    async fn delay_answer(&self, cost: usize, start: Instant) {
        self.charge_cost(cost, start, false, async { false })
            .await
            .ok();
    }
}

fn build_overload_error(delay: Duration) -> ApiError {
    let message = format!("the operator had no capacity for this read within {delay:?}");
    ApiError::new(ErrorCode::Overloaded, message)
}

/// Returns once the current call has waited too long for a resource other than the budget, and may be
/// refused. Never returns on a server without a budget.
pub async fn wait_for_read_refusal() -> ApiError {
    match CURRENT_CALL.try_get() {
        Ok(call) => call.wait_for_refusal(call.get_max_start_delay()).await,
        Err(_) => std::future::pending().await,
    }
}

/// Waits until the budget allows the current call work that costs as much as `proof_count` proofs.
/// `follows_write` is polled only if the call must wait, and says whether it proves the result of a
/// recent write. Returns at once on a server without a budget.
pub async fn charge_proof_read(
    proof_count: usize,
    follows_write: impl Future<Output = bool>,
) -> ApiResult<()> {
    let Ok(call) = CURRENT_CALL.try_get() else {
        return Ok(());
    };
    call.proof_count.fetch_add(proof_count, Relaxed);
    (call.charge_cost(proof_count, call.arrived_at, true, follows_write)).await
}

/// Like [`charge_proof_read`], for a read that does not follow a write.
pub async fn charge_read(proof_count: usize) -> ApiResult<()> {
    charge_proof_read(proof_count, async { false }).await
}

/// Like [`charge_read`], for an answer that costs no more than a refusal, and so is never refused.
pub async fn charge_call() {
    if let Ok(call) = CURRENT_CALL.try_get() {
        call.delay_answer(0, call.arrived_at).await;
    }
}

/// Charges `byte_count` bytes, which the current call holds while it waits, to its client's memory
/// budget until the call ends.
pub fn reserve_call_memory(byte_count: usize) -> ApiResult<()> {
    let add_bytes = |call: &Arc<Call>| {
        (call.memory.lock().as_mut()).map_or(Ok(()), |memory| memory.add_bytes(byte_count))
    };
    CURRENT_CALL.try_with(add_bytes).unwrap_or(Ok(()))
}

/// Like [`reserve_call_memory`], for bytes that the response body holds after the call has ended.
pub fn create_call_reservation(byte_count: usize) -> ApiResult<Option<Reservation>> {
    let create = |call: &Arc<Call>| call.memory.lock().as_ref().map(Reservation::create_sibling);
    let mut reservation = CURRENT_CALL.try_with(create).ok().flatten();
    (reservation.iter_mut()).try_for_each(|reservation| reservation.add_bytes(byte_count))?;
    Ok(reservation)
}

/// Puts every route of `router` under one budget for `cpu_count` cores. Spawns a task.
pub fn apply_read_budget(router: Router, cpu_count: usize) -> Router {
    let rate = ReadRate::new(cpu_count, Box::new(read_cpu_times));
    apply_read_rate(router, rate, create_refusal_rate(cpu_count as u64))
}

fn create_refusal_rate(cpu_count: u64) -> FairRate {
    FairRate::new(
        REFUSALS_PER_SECOND_PER_CORE * cpu_count,
        REFUSAL_BURST_PER_CORE * cpu_count,
    )
}

fn apply_read_rate(router: Router, rate: ReadRate, refusals: FairRate) -> Router {
    let budget = Arc::new(ReadBudget {
        origin: Instant::now(),
        refusals: Mutex::new(refusals),
        state: Mutex::new((rate, FairQueue::default())),
        has_queued_read: Notify::new(),
    });
    tokio::spawn(budget.clone().dispatch_reads());
    router.layer(from_fn_with_state(budget, run_call))
}

async fn run_call(State(budget): State<Arc<ReadBudget>>, request: Request, next: Next) -> Response {
    let route = request.extensions().get::<MatchedPath>().cloned();
    let is_submission =
        (route.as_ref()).is_some_and(|route| SUBMISSION_ROUTES.contains(&route.as_str()));
    let address = request.extensions().get().copied();
    let call = Arc::new(Call {
        budget,
        route,
        address: address.unwrap_or(ClientAddress(Ipv4Addr::UNSPECIFIED.into())),
        uri: request.uri().clone(),
        arrived_at: Instant::now(),
        unpaid_cost: AtomicUsize::new(CALL_COST),
        proof_count: AtomicUsize::new(0),
        memory: Mutex::new(
            request
                .extensions()
                .get()
                .map(MemoryBudget::create_reservation),
        ),
    });
    let response = CURRENT_CALL.scope(call.clone(), next.run(request)).await;
    let is_transient = response.headers().contains_key(header::RETRY_AFTER);
    if is_submission && (response.status().is_success() || is_transient) {
        return response;
    }
    if is_transient && call.unpaid_cost.load(Relaxed) > 0 && call.try_charge_refusal() {
        return response;
    }
    call.delay_answer(0, call.arrived_at).await;
    let is_deferred = response.extensions().get::<DeferredBody>().is_some();
    if is_deferred || response.body().size_hint().exact().is_some() {
        return response;
    }
    // Each event of a stream costs as much as a call.
    let charge_chunk = move |chunk| {
        let call = call.clone();
        async move {
            call.delay_answer(CALL_COST, Instant::now()).await;
            chunk
        }
    };
    response.map(|body| Body::from_stream(body.into_data_stream().then(charge_chunk)))
}

#[cfg(test)]
mod known_issues;
#[cfg(test)]
mod tests;
