use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use axum::http::{Request, StatusCode};
use tower::ServiceExt;

use super::*;
use crate::http::{finish_router, memory::MemoryBudget};

const PERIOD: Period = Period(7);

/// A source whose queue is full for its first two reads.
#[derive(Clone, Default)]
struct BusySource {
    feed: CheckpointFeed,
    read_count: Arc<AtomicUsize>,
}

impl ProofSource for BusySource {
    fn get_feed(&self) -> &CheckpointFeed {
        &self.feed
    }

    fn get_time_ms(&self) -> u64 {
        PERIOD.get_end_ms()
    }

    fn get_serving_state(&self) -> ServingState {
        ServingState::from_latest_period(Some(PERIOD), self.get_time_ms())
    }

    async fn read_checkpoint(&self, period: Period) -> ApiResult<Checkpoint> {
        Err(crate::http::build_unsigned_error(period))
    }

    async fn read_proof(&self, _: ProofSubject, _: Period, _: Format) -> ApiResult<Bytes> {
        match self.read_count.fetch_add(1, Relaxed) {
            0 | 1 => Err(ApiError::new(ErrorCode::Overloaded, "the queue is full")),
            _ => Ok(Bytes::new()),
        }
    }
}

async fn fetch_status(path: &str) -> StatusCode {
    let request = Request::get(path).body(axum::body::Body::empty()).unwrap();
    send_request(request).await.status()
}

async fn send_request(mut request: Request<axum::body::Body>) -> Response {
    request.extensions_mut().insert(MemoryBudget::default());
    let source = BusySource::default();
    source.feed.publish_checkpoint(Checkpoint {
        period: PERIOD,
        root: Default::default(),
        signature: Default::default(),
    });
    let router = finish_router(build_proof_routes().with_state(source));
    router.oneshot(request).await.unwrap()
}

#[tokio::test]
async fn mark_only_a_get_of_a_named_period_as_immutable() {
    let body = r#"{"receipts": [1], "first_serial": 0, "count": 1}"#;
    for (method, path, [(_, expected)]) in [
        ("GET", "/v1/receipts/1/proof", CACHE_FOREVER),
        ("POST", "/v1/proofs", NO_STORE),
        ("POST", "/v1/proofs/batch", NO_STORE),
        ("POST", "/v1/sites/0/proofs", NO_STORE),
    ] {
        let request = Request::builder().method(method);
        let request = request.uri(format!("{path}?period={PERIOD}&wait_ms=30000"));
        let response = send_request(request.body(body.into()).unwrap()).await;
        assert_eq!(response.status(), 200, "{path}");
        assert_eq!(response.headers()["cache-control"], expected, "{path}");
    }
}

#[tokio::test]
async fn wait_for_full_read_queue_only_within_wait_ms() {
    assert_eq!(fetch_status("/v1/receipts/1/proof").await, 429);
    assert_eq!(
        fetch_status("/v1/receipts/1/proof?wait_ms=30000").await,
        200
    );
}

#[tokio::test]
async fn refuse_query_parameter_that_the_route_would_ignore() {
    for (path, expected) in [
        ("/v1/checkpoints/latest?wait_ms=1", 200),
        ("/readyz?probe=1", 200),
        ("/v1/checkpoints/latest?period=6", 400),
        ("/v1/receipts/1/proof?minperiod=8", 400),
    ] {
        assert_eq!(fetch_status(path).await, expected, "{path}");
    }
}
