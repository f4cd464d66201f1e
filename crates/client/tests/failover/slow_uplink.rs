//! Submissions that an uplink of 200 kbit/s can carry within their lifetime, but not within one upload.

use futures_util::future::join_all;
use vidalia_client::{SignedRequest, SubmitError};
use vidalia_crypto::derive_test_account_key;
use vidalia_types::{AccountId, Acknowledgment, Operation, RawRequest, RequestBody, decode};

use crate::{
    clock::start_stepped_clock,
    create_request,
    mock::{Behavior, Cluster, REGISTRY_ID},
};

/// Returns a request that repeats `operation`, or else that of `create_request`.
fn create_bundle(nonce: u32, operation: Option<Operation>) -> SignedRequest {
    let request = create_request(nonce);
    let mut body: RequestBody =
        decode(RawRequest::parse(&request.bytes).unwrap().get_body()).unwrap();
    body.operations = vec![operation.unwrap_or(body.operations[0].clone()); 255];
    SignedRequest::sign_body(&REGISTRY_ID, &derive_test_account_key(AccountId(0)), &body)
}

/// Returns a cluster behind the uplink, and requests that take about 12 s of it.
async fn prepare_submissions() -> (Cluster, Vec<SignedRequest>) {
    start_stepped_clock();
    let cluster = Cluster::start(4, 4, Behavior::SlowUplink).await;
    let create_bundle = |nonce| create_bundle(nonce, None);
    let first_request = create_bundle(0);
    cluster.client.submit_request(&first_request).await.unwrap();
    let request_count = 300_000 / first_request.bytes.len() as u32;
    (cluster, (1..=request_count).map(create_bundle).collect())
}

#[track_caller]
fn check_acknowledgments(results: Vec<Result<Acknowledgment, SubmitError>>) {
    let errors = Vec::from_iter(results.iter().filter_map(|result| result.as_ref().err()));
    let is_unknown = |error: &&SubmitError| matches!(error, SubmitError::Unknown { .. });
    assert!(errors.iter().all(is_unknown), "{errors:?}");
    assert!(
        errors.is_empty(),
        "submissions end as unknown on a slow uplink: {} of {}",
        errors.len(),
        results.len()
    );
}

#[tokio::test(start_paused = true)]
async fn acknowledge_batch_on_a_slow_uplink() {
    let (cluster, requests) = prepare_submissions().await;
    check_acknowledgments(cluster.client.submit_batch(&requests).await);
}

#[tokio::test(start_paused = true)]
async fn acknowledge_concurrent_submissions_on_a_slow_uplink() {
    let (cluster, requests) = prepare_submissions().await;
    let submit_request = |request| cluster.client.submit_request(request);
    check_acknowledgments(join_all(requests.iter().map(submit_request)).await);
}

#[tokio::test(start_paused = true)]
async fn keep_chain_that_exceeds_the_upload_window_in_one_body() {
    start_stepped_clock();
    let cluster = Cluster::start(1, 0, Behavior::Honest).await;
    let operation = Operation::After(create_request(0).id);
    let requests =
        Vec::from_iter((0..20).map(|nonce| create_bundle(nonce, Some(operation.clone()))));
    check_acknowledgments(cluster.client.submit_batch(&requests).await);
    assert_eq!(cluster.get_call_count(0), 1);
}
