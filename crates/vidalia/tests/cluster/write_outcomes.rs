//! What a client signs again after a conflict, and what it reports about a committed write.

use std::time::Duration;

use serde_json::Value;
use vidalia_client::{Client, ClientOptions, get_unix_ms};
use vidalia_crypto::derive_test_account_key;
use vidalia_system::files::write_json;
use vidalia_types::{AccountId, Operation, OperatorId, Outcome, ReceiptId};

use crate::{
    faulty_operator::{start_proxy, start_server},
    harness::TestCluster,
};

#[tokio::test(flavor = "multi_thread")]
async fn keep_pledge_that_is_newer_than_a_delayed_release() {
    let (cluster, bank) = (TestCluster::start().await, AccountId(7));
    let (workspace, key) = (&cluster.workspace, derive_test_account_key(bank));
    workspace.check_write(1, "pledge --receipt 1 --to 7", 0);
    workspace.check_receipt(1, "--holder 1 --pledgee 7");
    let mut signed_count = 0;
    let replace_pledge = |_: &_| {
        signed_count += 1;
        if signed_count == 1 {
            workspace.check_write(7, "release --receipt 1", 0);
            workspace.check_write(1, "transfer --receipt 1 --to 2", 0);
            workspace.check_write(2, "pledge --receipt 1 --to 7", 0);
        }
    };
    let (client, release) = (cluster.create_client(), |receipt| Operation::Release {
        receipt,
    });
    let write = client.write_observed_receipt(&key, bank, ReceiptId(1), release, replace_pledge);
    assert_eq!(
        write.await.unwrap().result.outcome,
        Outcome::VersionConflict
    );
    assert_eq!(signed_count, 1);
    workspace.check_receipt(1, "--holder 2 --pledgee 7");
}

#[tokio::test(flavor = "multi_thread")]
async fn sign_again_for_version_that_was_acknowledged_just_before_the_call() {
    let cluster = TestCluster::start().await;
    let falsify_version = |json: &mut Value| {
        if let Some(version) = json.get_mut("version") {
            *version = 1_000.into();
        }
    };
    let registry = start_proxy(&cluster, |_, _| {}, falsify_version).await;
    let clocks: [fn() -> u64; 4] = [
        get_unix_ms,
        || get_unix_ms() + 60_000,
        || get_unix_ms() - 60_000,
        get_unix_ms,
    ];
    for (holder, get_time_ms) in (1..).map(AccountId).zip(clocks) {
        let client = Client::from_registry(&registry)
            .unwrap()
            .with_first_operator(0)
            .with_options(ClientOptions {
                get_time_ms,
                ..ClientOptions::default()
            });
        let (key, to) = (derive_test_account_key(holder), holder.get_next());
        let transfer = |receipt| Operation::Transfer { receipt, to };
        let write = client.write_receipt(&key, holder, ReceiptId(1), transfer);
        assert_eq!(write.await.unwrap().result.outcome, Outcome::Committed);
        // Less than a period, so that some writes need the title.
        tokio::time::sleep(Duration::from_millis(900)).await;
    }
}

#[tokio::test]
async fn report_outcome_of_request_whose_proof_no_operator_keeps() {
    let cluster = TestCluster::start_with(|cluster| {
        for operator in (0..4).map(OperatorId) {
            let layout = cluster.get_layout();
            let mut config = layout.load_config(operator).unwrap();
            config.queries.history_index_mib = Some(0);
            config.save_file(&layout.get_config_file(operator)).unwrap();
        }
    })
    .await;
    let workspace = &cluster.workspace;
    let written = workspace.check_write(1, "transfer --receipt 1 --to 2", 0);
    let lookup = "request --registry net/registry.json --output request.json --id";
    let id = written["request_id"].as_str().unwrap();
    let found = workspace.check_command(&format!("{lookup} {id}"), 3);
    assert_eq!(found["outcome"], "committed");
    let found = workspace.check_command(&format!("{lookup} {}", "0".repeat(64)), 3);
    assert_eq!(found["outcome"], "unknown");
}

#[tokio::test(flavor = "multi_thread")]
async fn report_outcome_of_request_although_no_live_proof_arrives() {
    let cluster = TestCluster::start().await;
    let (workspace, mut registry) = (&cluster.workspace, cluster.registry.clone());
    let written = workspace.check_write(1, "transfer --receipt 1 --to 2", 0);
    for operator in &mut registry.operators[1..] {
        operator.api_url = start_server(axum::Router::new()).await;
    }
    write_json(&workspace.get_path("partial.json"), &registry).unwrap();
    let lookup = "request --registry partial.json --timeout-seconds 8 --output request.json --id";
    let id = written["request_id"].as_str().unwrap();
    assert_eq!(
        workspace.check_command(&format!("{lookup} {id}"), 3)["outcome"],
        "committed"
    );
}
