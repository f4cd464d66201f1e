//! Mirrors take reads off the operators, and are trusted with nothing.

use futures_util::future::join_all;
use vidalia_client::{ClientOptions, ProofTarget};
use vidalia_types::{Period, ReceiptId, api::ErrorCode};

use crate::{
    FAULTS,
    clock::{create_options, get_unix_ms, start_stepped_clock},
    create_request,
    mock::{Behavior, Cluster, build_receipt},
};

const TARGET: ProofTarget = ProofTarget::NotBefore(Period(1_000));

#[tokio::test(start_paused = true)]
async fn try_two_mirrors_before_an_operator() {
    start_stepped_clock();
    let check_fault = async |fault| {
        let cluster = Cluster::start_servers(&[Behavior::Honest; 4], &[fault; 3]).await;
        let proof = cluster.client.fetch_proof(ReceiptId(0), TARGET).await;
        assert_eq!(proof.unwrap().receipt, build_receipt(0), "{fault:?}");
        let mirror_call_count: usize = (4..7).map(|index| cluster.get_call_count(index)).sum();
        assert_eq!(mirror_call_count, 2, "{fault:?}");
    };
    join_all(FAULTS.map(check_fault)).await;
}

#[tokio::test(start_paused = true)]
async fn accept_verified_answers_of_a_mirror() {
    start_stepped_clock();
    let operators = [Behavior::Refusing(ErrorCode::Internal); 4];
    let client = Cluster::start_servers(&operators, &[Behavior::Honest])
        .await
        .client;
    client.fetch_proof(ReceiptId(0), TARGET).await.unwrap();
    client.fetch_latest_checkpoint().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn send_current_proofs_writes_and_unproved_reads_to_operators() {
    start_stepped_clock();
    let cluster = Cluster::start_servers(&[Behavior::Honest; 4], &[Behavior::Honest]).await;
    let (client, id) = (&cluster.client, ReceiptId(0));
    // With this slow clock, a mirror could make an old proof pass as current.
    let slow_client = client.with_options(vidalia_client::ClientOptions {
        get_time_ms: || 2_000_000,
        ..create_options()
    });
    slow_client
        .fetch_proof(id, ProofTarget::Current)
        .await
        .unwrap();
    client.submit_request(&create_request(0)).await.unwrap();
    client.get_registry_id().await.unwrap();
    client
        .without_mirrors()
        .fetch_proof(id, TARGET)
        .await
        .unwrap();
    assert_eq!(cluster.get_call_count(4), 0);
}

#[tokio::test(start_paused = true)]
async fn leave_mirrors_while_operators_still_keep_a_named_period() {
    start_stepped_clock();
    let cluster = Cluster::start_servers(&[Behavior::Honest; 4], &[Behavior::Honest]).await;
    let client = cluster.client.with_options(vidalia_client::ClientOptions {
        get_time_ms: || Period(1_000).get_end_ms(),
        ..create_options()
    });
    for (period, expected_count) in [(990, 0), (999, 1)] {
        let target = ProofTarget::Period(Period(period));
        client.fetch_proof(ReceiptId(0), target).await.unwrap();
        assert_eq!(cluster.get_call_count(4), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn refuse_old_checkpoint_of_a_mirror_with_a_slow_clock() {
    start_stepped_clock();
    let cluster = Cluster::start_servers(&[Behavior::Honest; 4], &[Behavior::Stale]).await;
    let client = cluster.client.with_options(ClientOptions {
        get_time_ms: || get_unix_ms() - 3_600_000,
        ..create_options()
    });
    let expected = Period(Period::from_timestamp(get_unix_ms()).0 - 1);
    assert!(client.fetch_latest_checkpoint().await.unwrap().period >= expected);
}
