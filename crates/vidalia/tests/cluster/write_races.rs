//! Writes whose result depends on the timing or the honesty of the reads before signing.

use std::time::Duration;

use axum::{
    Router,
    body::Bytes,
    http::{Method, Uri},
};
use serde_json::Value;
use tokio::{runtime::Handle, sync::watch, task::block_in_place};
use vidalia_client::{Client, ClientOptions, ProofTarget, SubmitError, get_unix_ms};
use vidalia_crypto::derive_test_account_key;
use vidalia_types::{
    AccountId, Acknowledgment, Operation, OperatorId, Outcome, ReceiptId, VersionedReceipt,
};

use crate::{
    faulty_operator::{send_binary, start_proxy, start_server},
    harness::{TIMEOUT, TestCluster, wait_until},
};

const BANK: AccountId = AccountId(7);
const NEXT_BORROWER: AccountId = AccountId(40);

fn build_pledge(receipt: VersionedReceipt) -> Operation {
    Operation::Pledge { receipt, to: BANK }
}

fn build_release(receipt: VersionedReceipt) -> Operation {
    Operation::Release { receipt }
}

fn build_transfer(receipt: VersionedReceipt) -> Operation {
    let to = NEXT_BORROWER;
    Operation::Transfer { receipt, to }
}

async fn commit_operation(
    client: &Client,
    account: AccountId,
    id: ReceiptId,
    build_operation: fn(VersionedReceipt) -> Operation,
) -> Acknowledgment {
    let key = derive_test_account_key(account);
    let write = client.write_receipt(&key, account, id, build_operation);
    let acknowledgment = write.await.unwrap();
    assert_eq!(acknowledgment.result.outcome, Outcome::Committed);
    acknowledgment
}

async fn fetch_pledgee(client: &Client, id: ReceiptId) -> Option<AccountId> {
    let proof = client.fetch_proof(id, ProofTarget::Current).await.unwrap();
    assert_eq!(proof.receipt.holder, NEXT_BORROWER);
    proof.receipt.pledgee
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a release with a delayed read ends a later pledge")]
async fn keep_pledge_that_is_newer_than_a_release_with_a_delayed_read() {
    let cluster = TestCluster::start().await;
    let (client, id) = (cluster.create_client(), ReceiptId(1));
    commit_operation(&client, AccountId(1), id, build_pledge).await;

    let (has_call, is_open) = (watch::Sender::new(false), watch::Sender::new(false));
    let mut registry = cluster.registry.clone();
    for operator in &mut registry.operators {
        let (url, has_call, is_open) =
            (operator.api_url.clone(), has_call.clone(), is_open.clone());
        let delay_call = async move |method: Method, uri: Uri, body: Bytes| {
            has_call.send_replace(true);
            is_open.subscribe().wait_for(|value| *value).await.unwrap();
            send_binary(method, format!("{url}{uri}"), body.to_vec()).await
        };
        operator.api_url = start_server(Router::new().fallback(delay_call)).await;
    }
    let delayed_client = (Client::from_registry(&registry).unwrap()).with_options(ClientOptions {
        read_timeout: TIMEOUT,
        ..ClientOptions::default()
    });
    let replace_pledge = async {
        has_call.subscribe().wait_for(|value| *value).await.unwrap();
        commit_operation(&client, BANK, id, build_release).await;
        commit_operation(&client, AccountId(1), id, build_transfer).await;
        commit_operation(&client, NEXT_BORROWER, id, build_pledge).await;
        assert_eq!(fetch_pledgee(&client, id).await, Some(BANK));
        for operator in (0..4).map(OperatorId) {
            wait_until("the second pledge", async || {
                let record = cluster.get_path(operator, "/v1/receipts/1").await.json;
                (record["holder"] == NEXT_BORROWER.0 && record["pledgee"] == BANK.0).then_some(())
            })
            .await;
        }
        is_open.send_replace(true);
    };
    let key = derive_test_account_key(BANK);
    let release = delayed_client.write_receipt(&key, BANK, id, build_release);
    let (result, ()) = tokio::join!(release, replace_pledge);
    assert_eq!(
        fetch_pledgee(&client, id).await,
        Some(BANK),
        "known issue: a release with a delayed read ends a later pledge: {result:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the retry of a release ends a later pledge")]
async fn keep_pledge_that_commits_just_after_a_release_began() {
    let cluster = TestCluster::start().await;
    let (client, key) = (cluster.create_client(), derive_test_account_key(BANK));
    // The bug needs a pledge within 500 ms, which a loaded machine can miss for one receipt.
    for index in 10..30 {
        let (borrower, id) = (AccountId(index), ReceiptId(index.into()));
        commit_operation(&client, borrower, id, build_pledge).await;
        commit_operation(&client, BANK, id, build_release).await;
        commit_operation(&client, borrower, id, build_transfer).await;
        assert_eq!(fetch_pledgee(&client, id).await, None);
        tokio::time::sleep(Duration::from_millis(500)).await;

        let mut pledge = Some(commit_operation(&client, NEXT_BORROWER, id, build_pledge));
        let commit_pledge = |_: &_| {
            if let Some(pledge) = pledge.take() {
                block_in_place(|| Handle::current().block_on(pledge));
            }
        };
        let release = client.write_observed_receipt(&key, BANK, id, build_release, commit_pledge);
        let outcome = release.await.unwrap().result.outcome;
        assert_eq!(
            fetch_pledgee(&client, id).await,
            Some(BANK),
            "known issue: the retry of a release ends a later pledge: receipt {id}, {outcome:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: one operator confirms a wrong clock")]
async fn commit_write_although_the_first_operator_confirms_a_wrong_clock() {
    const CLOCK_LAG_MS: u64 = 60_000;
    let cluster = TestCluster::start().await;
    let backdate_status = |json: &mut Value| {
        if let Some(unix_ms) = json.get_mut("unix_ms") {
            *unix_ms = (get_unix_ms() - CLOCK_LAG_MS).into();
        }
    };
    let registry = start_proxy(&cluster, |_, _| {}, backdate_status).await;
    let create_client = |registry| {
        let client = Client::from_registry(registry).unwrap();
        client.with_first_operator(0).with_options(ClientOptions {
            get_time_ms: || get_unix_ms() - CLOCK_LAG_MS,
            ..ClientOptions::default()
        })
    };
    let honest_client = create_client(&cluster.registry);
    commit_operation(&honest_client, AccountId(1), ReceiptId(1), build_transfer).await;
    // On a loaded machine, a hedge to an honest operator can win one measurement.
    for index in 10..30 {
        let (holder, id) = (AccountId(index), ReceiptId(index.into()));
        let (client, key) = (create_client(&registry), derive_test_account_key(holder));
        match client.write_receipt(&key, holder, id, build_transfer).await {
            Err(error @ SubmitError::Unknown { expires_at_ms, .. })
                if expires_at_ms + CLOCK_LAG_MS / 2 < get_unix_ms() =>
            {
                panic!("known issue: one operator confirms a wrong clock: {error}")
            }
            result => assert_eq!(result.unwrap().result.outcome, Outcome::Committed),
        }
    }
}
