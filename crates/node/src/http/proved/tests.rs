use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use axum::http::{Request, StatusCode};
use tower::ServiceExt;

use super::*;
use crate::http::finish_router;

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
    let source = BusySource::default();
    source.feed.publish_checkpoint(Checkpoint {
        period: PERIOD,
        root: Default::default(),
        signature: Default::default(),
    });
    let router = finish_router(build_proof_routes().with_state(source));
    let request = Request::get(path).body(axum::body::Body::empty()).unwrap();
    router.oneshot(request).await.unwrap().status()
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
