//! Small submissions share calls while acknowledgments are slow.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep};
use vidalia_client::SubmitError;
use vidalia_types::PublicKey;

use crate::{
    clock::start_stepped_clock,
    create_request, limit_timeouts,
    mock::{Behavior, Cluster},
};

/// Leaves 4 submissions open, and returns once they are slow.
async fn start_slow_submissions(cluster: &Cluster) {
    for nonce in 1_000..1_004 {
        let client = cluster.client.clone();
        tokio::spawn(async move { client.submit_request(&create_request(nonce)).await });
    }
    while cluster.get_call_count(0) < 4 {
        sleep(Duration::from_millis(10)).await;
    }
    sleep(Duration::from_millis(600)).await;
}

/// Submits `count` concurrent requests, of which the third has an invalid signature, and returns the
/// number of calls that they caused.
async fn count_calls(cluster: &Cluster, count: u32) -> usize {
    *cluster.operators[0].behavior.lock() = Behavior::Honest;
    let mut requests = Vec::from_iter((0..count).map(create_request));
    requests[2].bytes[size_of::<PublicKey>()] ^= 1;
    let previous_count = cluster.get_call_count(0);
    let submit_request = |request| cluster.client.submit_request(request);
    let results = join_all(requests.iter().map(submit_request)).await;
    for (index, result) in results.into_iter().enumerate() {
        match index {
            2 => assert!(matches!(result, Err(SubmitError::Refused(_)))),
            _ => assert_eq!(result.unwrap().result.request_id, requests[index].id),
        }
    }
    cluster.get_call_count(0) - previous_count
}

#[tokio::test(start_paused = true)]
async fn share_calls_only_while_earlier_submissions_are_slow() {
    start_stepped_clock();
    let cluster = Cluster::start(1, 0, Behavior::Honest).await;
    assert_eq!(count_calls(&cluster, 20).await, 20);
    *cluster.operators[0].behavior.lock() = Behavior::Dropping;
    start_slow_submissions(&cluster).await;
    // The first goes at once, and the others fill two pages.
    let call_count = count_calls(&cluster, 300).await;
    assert!((3..10).contains(&call_count), "{call_count}");
}

#[tokio::test(start_paused = true)]
async fn keep_timeout_and_expiry_of_each_submission_that_could_share_a_call() {
    start_stepped_clock();
    let cluster = Cluster::start(1, 1, Behavior::Dropping).await;
    start_slow_submissions(&cluster).await;
    let (client, requests) = (&cluster.client, [0, 1, 2].map(create_request));
    let (limited_client, mut expired) = (limit_timeouts(client, 100), create_request(3));
    expired.expires_at_ms -= 20_000;
    let start = Instant::now();
    let short = [(&limited_client, &requests[2]), (client, &expired)];
    tokio::select! {
        biased;
        _ = join_all(requests[..2].iter().map(|request| client.submit_request(request))) => {}
        _ = join_all(short.map(|(client, request)| client.submit_request(request))) => {}
    }
    assert!(start.elapsed() < Duration::from_secs(15));
}
