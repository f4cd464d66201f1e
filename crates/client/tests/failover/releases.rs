//! The version that a release signs.

use std::cell::Cell;

use vidalia_client::{Client, ClientOptions, SubmitError, SubmitResult};
use vidalia_crypto::derive_test_account_key;
use vidalia_types::{AccountId, Operation, Outcome, ReceiptId};

use crate::{
    clock::{create_options, get_unix_ms, start_stepped_clock},
    limit_timeouts,
    mock::{Behavior, Cluster},
};

async fn release_receipt(client: &Client) -> SubmitResult {
    let key = derive_test_account_key(AccountId(0));
    let build_release = |receipt| Operation::Release { receipt };
    (client.write_receipt(&key, AccountId(0), ReceiptId(0), build_release)).await
}

#[tokio::test(start_paused = true)]
async fn repeat_uncertain_ages_while_another_operator_fails() {
    start_stepped_clock();
    for fault in [Behavior::Garbage, Behavior::Frozen] {
        let mut behaviors = [Behavior::UncertainOnce; 4];
        behaviors[3] = fault;
        let cluster = Cluster::start_servers(&behaviors, &[]).await;
        let acknowledgment = release_receipt(&limit_timeouts(&cluster.client, 5_000)).await;
        assert_eq!(acknowledgment.unwrap().result.outcome, Outcome::Committed);
    }
}

#[tokio::test(start_paused = true)]
async fn sign_no_version_that_is_newer_than_a_suspension_of_the_device() {
    thread_local!(static SUSPENSION_MS: Cell<u64> = const { Cell::new(0) });
    start_stepped_clock();
    let cluster = Cluster::start(4, 0, Behavior::Honest).await;
    let client = cluster.client.with_options(ClientOptions {
        // The device sleeps after the first reading, for longer than the age of the version.
        get_time_ms: || get_unix_ms() + SUSPENSION_MS.replace(100_000),
        read_timeout: std::time::Duration::from_secs(4),
        ..create_options()
    });
    let result = release_receipt(&client).await;
    assert!(
        matches!(result, Err(SubmitError::Preparation(_))),
        "{result:?}"
    );
    assert_eq!(cluster.get_executed_count(), 0);
}
