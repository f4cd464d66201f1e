//! One budget for all calls to an operator except submissions, so that reads never slow writes.
//!
//! Costs are in proofs. A call beyond the budget waits, because a refusal costs about as much as a
//! small answer and invites the next call at once. See `journal/read-path.md`.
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

/// The packets, system calls and wakeups of one call cost about as much as this many proofs.
const CALL_COST: usize = 4;
/// Longest wait of a call whose `wait_ms` is not longer. Clients time out after 5 s or more.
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
    memory: Mutex<Option<Reservation>>,
}

impl Call {
    /// Charges `cost`, unless that takes until the call's timeout, which runs from `start`.
    async fn charge_cost(
        &self,
        cost: usize,
        start: Instant,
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
        (self.budget.state.lock().1).push_read(class, self.address.0, read);
        self.budget.has_queued_read.notify_one();
        let Query(WaitQuery { wait_ms }) = Query::try_from_uri(&self.uri).unwrap_or_default();
        let timeout = limit_wait(wait_ms).max(QUEUE_TIMEOUT);
        let result = timeout_at(start + timeout, receiver).await;
        result.map(drop).map_err(|_| {
            let message = format!("the operator had no capacity for this read within {timeout:?}");
            ApiError::new(ErrorCode::Overloaded, message)
        })
    }
}

/// Waits until the budget allows the current call work that costs as much as `proof_count` proofs.
/// `follows_write` is polled only if the call must wait, and says whether it proves the result of a
/// recent write. Returns at once on a server without a budget.
pub async fn charge_proof_read(
    proof_count: usize,
    follows_write: impl Future<Output = bool>,
) -> ApiResult<()> {
    match CURRENT_CALL.try_get() {
        Ok(call) => (call.charge_cost(proof_count, call.arrived_at, follows_write)).await,
        Err(_) => Ok(()),
    }
}

/// Like [`charge_proof_read`], for a read that does not follow a write.
pub async fn charge_read(proof_count: usize) -> ApiResult<()> {
    charge_proof_read(proof_count, async { false }).await
}

/// Like [`charge_read`], for an answer that costs no more than a refusal, and so is never refused.
pub async fn charge_call() {
    charge_read(0).await.ok();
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
    apply_read_rate(router, ReadRate::new(cpu_count, Box::new(read_cpu_times)))
}

fn apply_read_rate(router: Router, rate: ReadRate) -> Router {
    let budget = Arc::new(ReadBudget {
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
    CURRENT_CALL.scope(call.clone(), charge_call()).await;
    let is_deferred = response.extensions().get::<DeferredBody>().is_some();
    if is_deferred || response.body().size_hint().exact().is_some() {
        return response;
    }
    // Each event of a stream costs as much as a call.
    let charge_chunk = move |chunk| {
        let call = call.clone();
        async move {
            let charge = call.charge_cost(CALL_COST, Instant::now(), async { false });
            charge.await.ok();
            chunk
        }
    };
    response.map(|body| Body::from_stream(body.into_data_stream().then(charge_chunk)))
}

#[cfg(test)]
mod tests;
