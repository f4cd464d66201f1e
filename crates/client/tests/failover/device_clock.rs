//! Neither a live read nor a write rests on the clocks of the device.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use vidalia_client::{ClientOptions, ProofTarget, SubmitError};
use vidalia_crypto::derive_test_account_key;
use vidalia_types::{AccountId, Operation, Outcome, Period, ReceiptId, Signer};

use crate::{
    clock::{create_options, get_unix_ms, start_stepped_clock},
    limit_timeouts,
    mock::{Behavior, Cluster},
};

fn set_behavior(cluster: &Cluster, behavior: Behavior) {
    (cluster.operators.iter()).for_each(|operator| *operator.behavior.lock() = behavior);
}

#[tokio::test(start_paused = true)]
async fn require_current_period_after_a_pause_of_both_clocks() {
    start_stepped_clock();
    let cluster = Cluster::start(4, 4, Behavior::Backdating).await;
    let client = cluster.client.with_options(ClientOptions {
        get_time_ms: || get_unix_ms() - 60_000,
        ..create_options()
    });
    let fetch_proof = || client.fetch_proof(ReceiptId(0), ProofTarget::Current);
    fetch_proof().await.unwrap();
    // The operators' clocks advance by 60 s, and those of the device do not.
    set_behavior(&cluster, Behavior::Honest);
    let expected = Period::from_timestamp(get_unix_ms());
    // Each mock answers with the earliest period that the client allows.
    assert!(fetch_proof().await.unwrap().checkpoint.period >= expected);
}

#[tokio::test(start_paused = true)]
async fn date_request_by_the_operators_after_a_failed_measurement() {
    start_stepped_clock();
    let (key, signer) = (
        derive_test_account_key(AccountId(0)),
        Signer::Account(AccountId(0)),
    );
    let cluster = Cluster::start(4, 0, Behavior::Honest).await;
    cluster.client.get_registry_id().await.unwrap();
    set_behavior(&cluster, Behavior::Garbage);
    let offline_client = limit_timeouts(&cluster.client, 1_000);
    let result = offline_client
        .sign_operations(&key, signer, Vec::new())
        .await;
    assert!(
        matches!(result, Err(SubmitError::Preparation(_))),
        "{result:?}"
    );

    let client = cluster.client.with_options(ClientOptions {
        get_time_ms: || get_unix_ms() + 180_000,
        ..create_options()
    });
    let end_outage = async {
        sleep(Duration::from_secs(4)).await;
        set_behavior(&cluster, Behavior::Honest);
    };
    let (request, ()) = tokio::join!(client.sign_operations(&key, signer, Vec::new()), end_outage);
    let lifetime_ms = request.unwrap().expires_at_ms - get_unix_ms();
    assert!((19_000..=20_000).contains(&lifetime_ms), "{lifetime_ms}");
}

#[tokio::test(start_paused = true)]
async fn sign_no_holding_that_began_during_a_stall() {
    start_stepped_clock();
    let cluster = Cluster::start(4, 4, Behavior::RecentChange).await;
    let key = derive_test_account_key(AccountId(0));
    let build_cancellation = |receipt| Operation::Cancel { receipt };
    let write =
        (cluster.client).write_receipt(&key, AccountId(0), ReceiptId(0), build_cancellation);
    assert_eq!(
        write.await.unwrap().result.outcome,
        Outcome::VersionConflict
    );
    assert_eq!(cluster.get_executed_count(), 1);
}

#[tokio::test(start_paused = true)]
async fn sign_no_version_that_is_newer_than_the_start_of_its_command() {
    start_stepped_clock();
    let cluster = Cluster::start(4, 4, Behavior::Honest).await;
    let client = limit_timeouts(&cluster.client, 1_000).with_write_start(Instant::now());
    // The mocks have had their version for a shorter time.
    tokio::time::advance(Duration::from_secs(100)).await;
    let key = derive_test_account_key(AccountId(0));
    let build_release = |receipt| Operation::Release { receipt };
    let result = (client.write_receipt(&key, AccountId(0), ReceiptId(0), build_release)).await;
    assert!(
        matches!(result, Err(SubmitError::Preparation(_))),
        "{result:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn discard_time_of_one_operator_that_a_response_contradicts() {
    start_stepped_clock();
    let key = derive_test_account_key(AccountId(0));
    let cluster = Cluster::start(4, 0, Behavior::Honest).await;
    let client = cluster.client.with_options(create_options());
    let fetch_lifetime_ms = async || {
        let request = client.sign_operations(&key, Signer::Account(AccountId(0)), Vec::new());
        request.await.unwrap().expires_at_ms as i64 - get_unix_ms() as i64
    };
    client.get_registry_id().await.unwrap();
    set_behavior(&cluster, Behavior::Garbage);
    *cluster.operators[0].behavior.lock() = Behavior::Backdating;
    assert!(fetch_lifetime_ms().await < 0);

    set_behavior(&cluster, Behavior::VirtualDate);
    let target = ProofTarget::NotBefore(Period::from_timestamp(get_unix_ms()));
    client.fetch_proof(ReceiptId(0), target).await.unwrap();
    let lifetime_ms = fetch_lifetime_ms().await;
    assert!((19_000..=20_000).contains(&lifetime_ms), "{lifetime_ms}");
}
