//! All tests but the last run in simulated time, on one simulated core.

use std::convert::Infallible;

use axum::{
    body::to_bytes,
    http::StatusCode,
    routing::{any, get},
};
use futures_util::{future::join_all, stream};
use tokio::task::JoinHandle;
use tower::ServiceExt;

use super::{
    rate::{CpuTimes, MIN_RATE_PER_CORE},
    *,
};

const MIN_RATE: usize = MIN_RATE_PER_CORE as usize;
/// The simulated CPU time of one `/proof` call, all of it outside the process.
const PROOF_CALL_TIME: Duration = Duration::from_micros(500);

/// Returns a server whose early refusals are used up, as during a flood.
fn create_server(busy_fraction: f64) -> Router {
    create_refusing_server(busy_fraction, FairRate::new(0, 0))
}

/// Returns a server whose core other work uses for `busy_fraction` of the time.
fn create_refusing_server(busy_fraction: f64, refusals: FairRate) -> Router {
    let (start, proof_count) = (Instant::now(), Arc::new(AtomicUsize::new(0)));
    let counter = proof_count.clone();
    let get_proof = async move |uri: Uri| {
        charge_proof_read(1, async { uri.query() == Some("written") }).await?;
        counter.fetch_add(1, Relaxed);
        ApiResult::Ok(())
    };
    let read_cpu_times = move || {
        let available = Duration::from_secs(1_000) + start.elapsed().mul_f64(1.0 - busy_fraction);
        CpuTimes {
            process: Duration::ZERO,
            idle: Some(available - PROOF_CALL_TIME * proof_count.load(Relaxed) as u32),
        }
    };
    let get_stream =
        async || Body::from_stream(stream::repeat(Ok::<_, Infallible>("event")).take(MIN_RATE));
    let router = Router::new()
        .route("/proof", get(get_proof))
        .route("/batch", get(async || charge_read(256).await))
        .route(
            "/unready",
            get(async || ApiError::new(ErrorCode::NotReady, "")),
        )
        .route("/uncharged", get(async || ()))
        .route("/stream", get(get_stream))
        .route("/v1/requests", any(async || ()))
        .route(
            "/v1/requests/batch",
            any(async |uri: Uri| {
                ApiError::new(serde_json::from_value(uri.query().into()).unwrap(), "")
            }),
        );
    apply_read_rate(router, ReadRate::new(1, Box::new(read_cpu_times)), refusals)
}

/// Starts a call from 192.0.2.`host`, which ends with its status and its latency.
fn start_call(server: &Router, host: u8, path: &str) -> JoinHandle<(StatusCode, Duration)> {
    let request = Request::get(path).extension(ClientAddress([192, 0, 2, host].into()));
    let (response, start) = (
        server.clone().oneshot(request.body(Body::empty()).unwrap()),
        Instant::now(),
    );
    tokio::spawn(async move {
        let (head, body) = response.await.unwrap().into_parts();
        to_bytes(body, usize::MAX).await.unwrap();
        (head.status, start.elapsed())
    })
}

async fn run_calls(server: &Router, path: &str, count: usize) -> Vec<(StatusCode, Duration)> {
    let results = join_all((0..count).map(|_| start_call(server, 1, path))).await;
    results.into_iter().map(Result::unwrap).collect()
}

#[tokio::test(start_paused = true)]
async fn serve_minimum_rate_on_saturated_core_and_refuse_excess_after_timeout() {
    let results = run_calls(&create_server(1.0), "/proof", 5_000).await;
    let (served, refused): (Vec<_>, Vec<_>) =
        results.into_iter().partition(|(status, _)| *status == 200);
    // The burst, and then the rate for `QUEUE_TIMEOUT`.
    let expected_count = 5 * MIN_RATE / (CALL_COST + 1);
    assert!(
        served.len().abs_diff(expected_count) < 10,
        "{}",
        served.len()
    );
    assert!(
        (refused.iter()).all(|result| *result == (StatusCode::TOO_MANY_REQUESTS, QUEUE_TIMEOUT))
    );
}

#[tokio::test(start_paused = true)]
async fn serve_minimum_rate_promptly_and_refuse_moderate_excess_at_once() {
    let (server, mut calls) = (
        create_refusing_server(1.0, create_refusal_rate(1)),
        Vec::new(),
    );
    // For 20 s, four calls arrive in the time in which the budget allows 3.3.
    for _ in 0..20_000 / 11 {
        calls.extend((0..4).map(|_| start_call(&server, 1, "/proof?wait_ms=30000")));
        sleep(Duration::from_millis(11)).await;
    }
    let results = join_all(calls).await.into_iter().map(Result::unwrap);
    let (served, refused): (Vec<_>, Vec<_>) = results.partition(|(status, _)| *status == 200);
    assert!(
        served.len() >= 21 * MIN_RATE / (CALL_COST + 1),
        "{}",
        served.len()
    );
    let max_delay = MAX_START_DELAY + START_DELAY_PER_PROOF;
    assert!((served.iter().chain(&refused)).all(|(_, latency)| *latency <= max_delay));
    assert!(refused.iter().any(|(_, latency)| latency.is_zero()));
}

#[tokio::test(start_paused = true)]
async fn bound_refusals_of_a_flood_and_keep_some_for_other_addresses() {
    let server = create_refusing_server(1.0, create_refusal_rate(1));
    // The server finds its saturation in its first sample.
    sleep(Duration::from_secs(1)).await;
    let flood = Vec::from_iter((0..3_000).map(|_| start_call(&server, 1, "/batch")));
    sleep(Duration::from_millis(1)).await;
    let ended_count = flood.iter().filter(|call| call.is_finished()).count();
    let served_count = MIN_RATE.div_ceil(256 + CALL_COST);
    assert_eq!(
        ended_count - served_count,
        REFUSAL_BURST_PER_CORE as usize / 2
    );
    let (status, latency) = start_call(&server, 2, "/unready").await.unwrap();
    assert_eq!((status.as_u16(), latency), (503, Duration::ZERO));
    let calls = (0..20).map(|_| start_call(&server, 2, "/batch"));
    let results = Vec::from_iter(join_all(calls).await.into_iter().map(Result::unwrap));
    assert!(
        results.iter().all(|(_, latency)| latency.as_millis() < 750),
        "{results:?}"
    );
    assert_eq!(results[19], (StatusCode::TOO_MANY_REQUESTS, Duration::ZERO));
}

#[tokio::test(start_paused = true)]
async fn queue_reads_without_a_refusal_while_only_reads_load_the_core() {
    let server = create_refusing_server(0.2, create_refusal_rate(1));
    let mut calls = Vec::new();
    for _ in 0..5 {
        calls.extend((0..1_200).map(|_| start_call(&server, 1, "/proof")));
        sleep(Duration::from_secs(1)).await;
    }
    let results = Vec::from_iter(join_all(calls).await.into_iter().map(Result::unwrap));
    assert!(results.iter().all(|(status, _)| *status == 200));
    assert!(results.iter().any(|(_, latency)| latency.as_secs() >= 1));
}

#[tokio::test(start_paused = true)]
async fn extend_timeout_to_wait_ms() {
    let results = run_calls(&create_server(1.0), "/proof?wait_ms=30000", 5_000).await;
    assert!(results.iter().all(|(status, _)| *status == 200));
}

#[tokio::test(start_paused = true)]
async fn raise_rate_until_only_the_reserved_cpu_time_is_idle() {
    let results = run_calls(&create_server(0.2), "/proof?wait_ms=30000", 10_000).await;
    let count = (results.iter())
        .filter(|(_, latency)| latency.as_secs() == 5)
        .count();
    let read_time = PROOF_CALL_TIME * count as u32;
    assert!(read_time.as_millis().abs_diff(500) < 25, "{read_time:?}");
}

#[tokio::test(start_paused = true)]
async fn serve_writers_other_routes_and_other_addresses_during_flood() {
    let server = create_server(1.0);
    for path in ["/proof?wait_ms=30000", "/batch?wait_ms=30000"] {
        (0..3_000).for_each(|_| drop(start_call(&server, 1, path)));
    }
    sleep(Duration::from_secs(1)).await;
    for (host, path, max_latency_ms) in [
        (1, "/v1/requests", 0),
        (1, "/uncharged", 400),
        (2, "/proof", 500),
    ] {
        for result in join_all((0..20).map(|_| start_call(&server, host, path))).await {
            let (status, latency) = result.unwrap();
            assert!(
                status == 200 && latency.as_millis() <= max_latency_ms,
                "{path}: {status} after {latency:?}"
            );
        }
    }
    let writers = run_calls(&server, "/proof?written", 700).await;
    let immediate_count = writers
        .iter()
        .filter(|(_, latency)| latency.is_zero())
        .count();
    assert_eq!(immediate_count, 2 * MIN_RATE / (CALL_COST + 1));
    assert!(writers.iter().all(|(status, _)| *status == 200));
    let (_, latency) = start_call(&server, 1, "/proof").await.unwrap();
    assert!(latency > Duration::from_secs(1), "{latency:?}");
}

#[tokio::test(start_paused = true)]
async fn send_transient_refusals_of_submissions_at_once_beyond_the_budget() {
    let server = create_server(1.0);
    (0..3_000).for_each(|_| drop(start_call(&server, 1, "/batch?wait_ms=30000")));
    for path in [
        "/v1/requests/batch?overloaded",
        "/v1/requests/batch?not_ready",
    ] {
        let results = run_calls(&server, path, MIN_RATE).await;
        let latency = results.iter().map(|(_, latency)| *latency).max();
        assert_eq!(latency, Some(Duration::ZERO), "{path}");
    }
}

#[tokio::test(start_paused = true)]
async fn delay_uncharged_responses_malformed_submissions_and_stream_events() {
    for (path, call_count, expected) in [
        ("/uncharged", MIN_RATE, 200),
        ("/unknown", MIN_RATE, 404),
        ("/v1/requests/batch?malformed_request", MIN_RATE, 400),
        ("/stream", 1, 200),
    ] {
        let results = run_calls(&create_server(1.0), path, call_count).await;
        assert!(
            results.iter().all(|(status, _)| *status == expected),
            "{path}"
        );
        let latency = results
            .iter()
            .map(|(_, latency)| latency.as_secs_f64())
            .fold(0.0, f64::max);
        assert_eq!(latency.round() as usize, CALL_COST - 1, "{path}");
    }
}

#[tokio::test(start_paused = true)]
async fn refuse_call_while_waiting_calls_hold_the_memory_of_its_address() {
    let hold_memory = async || {
        reserve_call_memory(40 << 20)?;
        sleep(Duration::from_secs(1)).await;
        ApiResult::Ok(())
    };
    let server = apply_read_budget(Router::new().route("/", get(hold_memory)), 1);
    let server = server.layer(axum::Extension(
        MemoryBudget::default().create_address_budget(),
    ));
    for _ in 0..2 {
        let results = run_calls(&server, "/", 2).await;
        assert_eq!([results[0].0, results[1].0], [200, 429]);
    }
}

#[cfg(target_os = "linux")]
#[test]
fn read_idle_time_only_of_allowed_cores() {
    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

    let mut cores = CpuSet::new();
    cores.set(sched_getcpu());
    let read_pinned = move || sched_setaffinity(None, &cores).map(|()| read_cpu_times());
    let idle = std::thread::spawn(read_pinned)
        .join()
        .unwrap()
        .unwrap()
        .idle
        .unwrap();
    let uptime = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
    assert!(idle <= Duration::try_from(uptime).unwrap(), "{idle:?}");
}
