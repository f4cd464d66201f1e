//! Live reads during and after an outage of the client's link.

use std::time::Duration;

use vidalia_client::{ClientOptions, ProofTarget};
use vidalia_types::{Period, ReceiptId};

use crate::{
    clock::{create_options, get_unix_ms, start_stepped_clock},
    mock::{Behavior, Cluster},
};

const OUTAGE: Duration = Duration::from_secs(12);

async fn end_outage(cluster: &Cluster) {
    tokio::time::sleep(OUTAGE).await;
    for operator in &cluster.operators {
        *operator.behavior.lock() = Behavior::Honest;
    }
}

/// Asserts that the duration of the outage does not add to the period of a live read.
async fn check_live_period(cluster: &Cluster, get_time_ms: fn() -> u64) {
    let client = cluster.client.with_options(ClientOptions {
        get_time_ms,
        read_timeout: Duration::from_secs(60),
        ..create_options()
    });
    let max_period = Period::from_timestamp(get_time_ms() + OUTAGE.as_millis() as u64);
    let proof = client.fetch_proof(ReceiptId(0), ProofTarget::Current).await;
    assert!(proof.unwrap().checkpoint.period < max_period);
}

#[tokio::test(start_paused = true)]
async fn add_no_past_outage_to_a_live_read() {
    start_stepped_clock();
    let cluster = Cluster::start(4, 4, Behavior::Garbage).await;
    let first_read = cluster
        .client
        .fetch_proof(ReceiptId(0), ProofTarget::Current);
    let read_after_outage = async {
        end_outage(&cluster).await;
        check_live_period(&cluster, get_unix_ms).await;
    };
    tokio::join!(first_read, read_after_outage).0.unwrap();
}

#[tokio::test(start_paused = true)]
async fn add_no_outage_to_a_fast_clock() {
    start_stepped_clock();
    let cluster = Cluster::start(4, 4, Behavior::Garbage).await;
    let read = check_live_period(&cluster, || get_unix_ms() + 10_000);
    tokio::join!(read, end_outage(&cluster));
}
