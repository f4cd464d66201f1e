//! An HTTP/1.1 server with limits on connections, header time and the request rate of an address.

mod eviction;

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use axum::{
    Router,
    body::{Body, HttpBody},
    response::{IntoResponse, Response},
};
use futures_util::StreamExt;
use hyper::{Request, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use socket2::SockRef;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore, watch},
    time::timeout,
};
use tower::ServiceExt;
use vidalia_types::api::ErrorCode;

use self::eviction::{ConnectionActivity, ConnectionState, OpenConnections, RequestGuard};
use super::{
    ApiError, ApiResult, add_cors_headers,
    limits::{AddressBudget, AddressLimits, CLIENT_ADDRESS},
};
use crate::{
    config::ApiConfig,
    listener::{accept_connection, configure_socket},
};

/// Longest wait for the complete header of a request, also on an idle connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
/// Longest time for which a client may leave a response unread or unacknowledged.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(30);
/// Bounds the header of a request and the read buffer of a connection.
const MAX_BUFFER_BYTES: usize = 16 * 1024;
/// `SO_RCVBUF` of a connection, which the kernel doubles.
const RECEIVE_BUFFER_BYTES: usize = 128 * 1024;
/// Time in which open requests may finish at shutdown.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// Time after which a further connection is closed, if the previous one has not ended.
const EVICTION_INTERVAL: Duration = Duration::from_millis(1);
/// File descriptors that clients leave to peers and files. Failing to open a file is fatal.
const RESERVED_DESCRIPTORS: u64 = 3_072;

/// Returns `configured`, reduced so that clients leave `RESERVED_DESCRIPTORS`, or three quarters
/// of a small `descriptor_limit`.
fn limit_connections(configured: u64, descriptor_limit: u64) -> usize {
    let available = descriptor_limit.saturating_sub(RESERVED_DESCRIPTORS);
    configured.min(available.max(descriptor_limit / 4)) as usize
}

/// Bounds the kernel's buffers of `socket`, which `MemoryBudget` does not count, and which would
/// each grow to several MiB.
fn configure_client_socket(socket: &TcpStream) -> io::Result<()> {
    configure_socket(socket, UNACKNOWLEDGED_TIMEOUT)?;
    let socket = SockRef::from(socket);
    socket.set_tcp_notsent_lowat(MAX_BUFFER_BYTES as u32)?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)
}

/// The limits that apply to the requests of one connection.
struct ConnectionLimits {
    budget: Arc<AddressBudget>,
    addresses: Arc<Mutex<AddressLimits>>,
    is_loopback: bool,
}

impl ConnectionLimits {
    /// Returns the budget of the client of `request`. A proxy on this machine names that client, and
    /// each of its requests counts as one of the client's connections.
    fn find_budget(&self, request: &Request<Incoming>) -> ApiResult<Arc<AddressBudget>> {
        let header = request
            .headers()
            .get_all("x-forwarded-for")
            .iter()
            .next_back();
        let client = header.filter(|_| self.is_loopback).and_then(|header| {
            header
                .to_str()
                .ok()?
                .rsplit(',')
                .next()?
                .trim()
                .parse()
                .ok()
        });
        let Some(client) = client else {
            return Ok(self.budget.clone());
        };
        self.addresses
            .lock()
            .try_admit_connection(client)
            .ok_or_else(|| {
                ApiError::new(
                    ErrorCode::RateLimited,
                    "the client address has a quarter of max_connections",
                )
            })
    }
}

async fn handle_request(
    router: Router,
    budget: ApiResult<Arc<AddressBudget>>,
    guard: RequestGuard,
    mut request: Request<Incoming>,
) -> ApiResult<Response> {
    let budget = budget?;
    budget.check_rate().await?;
    request.extensions_mut().insert(budget.clone());
    request.extensions_mut().insert(budget.memory.clone());
    request.extensions_mut().insert(budget.address);
    let Ok(response) = CLIENT_ADDRESS
        .scope(budget.address, router.oneshot(request))
        .await;
    let response = budget.memory.charge_response(response).await?;
    Ok(response.map(|body| attach_guard(body, (guard, budget))))
}

/// Keeps `guard` until a streamed `body` has ended.
fn attach_guard(body: Body, guard: impl Send + 'static) -> Body {
    if body.size_hint().exact().is_some() {
        return body;
    }
    Body::from_stream(body.into_data_stream().inspect(move |_| {
        let _guard = &guard;
    }))
}

/// Serves `socket` until the client closes it, it is evicted, or `shutdown` changes.
async fn serve_connection(
    socket: TcpStream,
    router: Router,
    limits: ConnectionLimits,
    activity: Arc<ConnectionActivity>,
    mut shutdown: watch::Receiver<()>,
) {
    let service = service_fn(|request| {
        let (budget, router, guard) = (
            limits.find_budget(&request),
            router.clone(),
            activity.start_request(),
        );
        async move {
            let response = handle_request(router, budget, guard, request).await;
            Ok::<_, Infallible>(add_cors_headers(response.into_response()))
        }
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES)
        .serve_connection(TokioIo::new(socket), service);
    let mut connection = std::pin::pin!(connection);
    tokio::select! {
        _ = connection.as_mut() => return,
        state = activity.wait_for_eviction(|_| true) => if state == Some(ConnectionState::Busy) {
            return;
        },
        _ = shutdown.changed() => {}
    }
    // This lets a request that has just arrived finish. It would also wait for a partial header.
    connection.as_mut().graceful_shutdown();
    let drain_connection = async {
        while timeout(DRAIN_TIMEOUT, connection.as_mut()).await.is_err() && activity.is_busy() {}
    };
    tokio::select! {
        () = drain_connection => {}
        _ = activity.wait_for_eviction(|state| state == ConnectionState::Busy) => {}
    }
}

/// Returns one of `permits`, and calls `evict_connection` until one is free.
async fn acquire_permit(
    permits: &Arc<Semaphore>,
    evict_connection: impl Fn(),
) -> OwnedSemaphorePermit {
    loop {
        if permits.available_permits() == 0 {
            evict_connection();
        }
        if let Ok(permit) = timeout(EVICTION_INTERVAL, permits.clone().acquire_owned()).await {
            return permit.expect("the semaphore is never closed");
        }
    }
}

/// Serves `router` on `listener` until `shutdown` completes and the open requests have ended.
pub async fn serve_http(
    listener: TcpListener,
    router: Router,
    config: ApiConfig,
    shutdown: impl Future<Output = ()>,
) {
    let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let max_connections = limit_connections(config.max_connections.get().into(), descriptor_limit);
    let permits = Arc::new(Semaphore::new(max_connections));
    let rate = config.requests_per_second_per_address;
    let addresses = Arc::new(Mutex::new(AddressLimits::new(
        rate,
        max_connections.div_ceil(4),
    )));
    let (mut open, connections) = (OpenConnections::default(), watch::Sender::new(()));
    let accept_clients = async {
        loop {
            let (socket, address) = accept_connection(&listener).await;
            let is_loopback = address.ip().to_canonical().is_loopback();
            let budget = addresses.lock().try_admit_connection(address.ip());
            let Some(budget) = budget.filter(|budget| {
                (is_loopback || budget.check_connection_rate())
                    && configure_client_socket(&socket).is_ok()
            }) else {
                continue;
            };
            let permit = acquire_permit(&permits, || open.evict_oldest(max_connections)).await;
            let limits = ConnectionLimits {
                budget,
                addresses: addresses.clone(),
                is_loopback,
            };
            let connection = serve_connection(
                socket,
                router.clone(),
                limits,
                open.add_connection(),
                connections.subscribe(),
            );
            tokio::spawn(async move { drop((connection.await, permit)) });
        }
    };
    tokio::select! {
        () = accept_clients => {}
        () = shutdown => {}
    }
    drop(listener);
    connections.send_replace(());
    timeout(DRAIN_TIMEOUT, connections.closed()).await.ok();
}

#[cfg(test)]
mod tests;
