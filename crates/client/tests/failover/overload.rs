//! Writes that the operators refuse.

use std::time::Duration;

use vidalia_client::{SignedRequest, SubmitError};
use vidalia_types::api::ErrorCode;

use crate::{
    clock::{get_unix_ms, start_stepped_clock},
    create_request, limit_timeouts,
    mock::{Behavior, Cluster},
};

const LIFETIME_MS: u64 = 1_000;

/// Submits a request that 10 operators refuse until it expires, after which they have `behavior`.
/// Returns it with the number of those later calls.
async fn submit_during_overload(behavior: Behavior) -> (Cluster, SignedRequest, u64) {
    start_stepped_clock();
    let cluster = Cluster::start(10, 10, Behavior::Refusing(ErrorCode::Overloaded)).await;
    let mut request = create_request(0);
    request.expires_at_ms = get_unix_ms() + LIFETIME_MS;
    let end_overload = async {
        tokio::time::sleep(Duration::from_millis(LIFETIME_MS)).await;
        (cluster.operators.iter()).for_each(|operator| *operator.behavior.lock() = behavior);
        cluster.client.get_statistics().call_count
    };
    let (result, earlier_count) =
        tokio::join!(cluster.client.submit_request(&request), end_overload);
    assert!(
        matches!(result, Err(SubmitError::Unknown { .. })),
        "{result:?}"
    );
    let later_count = cluster.client.get_statistics().call_count - earlier_count;
    (cluster, request, later_count)
}

#[tokio::test(start_paused = true)]
async fn ask_no_saturated_operator_to_confirm_an_expiry() {
    let expired = Behavior::Refusing(ErrorCode::InvalidExpiry);
    assert_eq!(submit_during_overload(expired).await.2, 0);
}

#[tokio::test(start_paused = true)]
async fn fetch_result_of_expired_request_from_a_saturated_registry() {
    let (cluster, request, _) = submit_during_overload(Behavior::Honest).await;
    cluster.client.submit_request(&request).await.unwrap();
}

/// The refusals pause all calls for 2 s, in which the second page expires without a call.
#[tokio::test(start_paused = true)]
async fn release_upload_window_of_a_page_that_expires_unsent() {
    start_stepped_clock();
    let cluster = Cluster::start(4, 4, Behavior::Refusing(ErrorCode::Overloaded)).await;
    let mut expiring = create_request(0);
    expiring.expires_at_ms = get_unix_ms() + LIFETIME_MS;
    let (client, later) = (&cluster.client, create_request(1));
    let fill_window = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        let mut large = expiring.clone();
        large.bytes.resize(60_000, 0);
        client.submit_request(&large).await
    };
    let submit_later = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        (cluster.operators.iter())
            .for_each(|operator| *operator.behavior.lock() = Behavior::Honest);
        client.submit_request(&later).await.unwrap();
        get_unix_ms()
    };
    let (_, _, end_ms) = tokio::join!(client.submit_request(&expiring), fill_window, submit_later);
    // The expired page ends 2 s after its expiry.
    assert!(end_ms < expiring.expires_at_ms + 2_000);
}

#[tokio::test(start_paused = true)]
async fn omit_expired_request_from_a_page_for_a_saturated_registry() {
    start_stepped_clock();
    let cluster = Cluster::start(4, 4, Behavior::Refusing(ErrorCode::Overloaded)).await;
    let mut requests = [create_request(0), create_request(1)];
    requests[0].expires_at_ms = get_unix_ms() + LIFETIME_MS;
    let end_overload = async {
        tokio::time::sleep(Duration::from_millis(LIFETIME_MS)).await;
        (cluster.operators.iter())
            .for_each(|operator| *operator.behavior.lock() = Behavior::Honest);
    };
    let client = limit_timeouts(&cluster.client, 3_000);
    let (results, ()) = tokio::join!(client.submit_batch(&requests), end_overload);
    assert!(
        matches!(results[..], [Err(SubmitError::Unknown { .. }), Ok(_)]),
        "{results:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn avoid_lagging_operator_for_longer_than_its_retry_after() {
    start_stepped_clock();
    let cluster = Cluster::start(4, 1, Behavior::Lagging).await;
    for index in 0..2 {
        cluster
            .client
            .submit_request(&create_request(index))
            .await
            .unwrap();
        assert_eq!(cluster.get_call_count(0), 1);
        tokio::time::sleep(Duration::from_millis(2_200)).await;
    }
}
