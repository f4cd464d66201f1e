//! Writes whose result depends on the timing or the honesty of the reads before signing.

use std::time::Duration;

use axum::{
    Router,
    body::Bytes,
    http::{Method, Uri},
};
use futures_util::future::try_join_all;
use serde_json::Value;
use tokio::{
    runtime::Handle,
    sync::watch,
    task::{block_in_place, spawn_blocking},
};
use vidalia_client::{Client, ClientOptions, ProofTarget, get_unix_ms};
use vidalia_crypto::derive_test_account_key;
use vidalia_types::{
    AccountId, Acknowledgment, Operation, OperatorId, Outcome, Period, ReceiptId, VersionedReceipt,
    api::RegistryFile,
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

/// Replaces the pledge of receipt 1 while the first calls of `end_pledge` to its registry are delayed.
async fn check_delayed_read(end_pledge: impl AsyncFnOnce(&TestCluster, RegistryFile)) {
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
    tokio::join!(end_pledge(&cluster, registry), replace_pledge);
    assert_eq!(fetch_pledgee(&client, id).await, Some(BANK));
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_pledge_that_is_newer_than_a_release_with_a_delayed_read() {
    check_delayed_read(async |_, registry| {
        let client = (Client::from_registry(&registry).unwrap()).with_options(ClientOptions {
            read_timeout: TIMEOUT,
            ..ClientOptions::default()
        });
        let key = derive_test_account_key(BANK);
        let release = client.write_receipt(&key, BANK, ReceiptId(1), build_release);
        assert_eq!(
            release.await.unwrap().result.outcome,
            Outcome::VersionConflict
        );
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_pledge_that_is_newer_than_a_bundle_with_a_delayed_read() {
    check_delayed_read(async |cluster, registry| {
        let (workspace, text) = (&cluster.workspace, serde_json::to_vec(&registry).unwrap());
        std::fs::write(workspace.get_path("delayed.json"), text).unwrap();
        workspace.check_command("devnet-key --directory net --account 7 --output key", 0);
        let mut command =
            workspace.build_command("bundle enforce:1 --registry delayed.json --key key --json");
        let output = spawn_blocking(move || command.output().unwrap())
            .await
            .unwrap();
        let json: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(json["outcome"], "version_conflict", "{json}");
    })
    .await;
}

/// Commits a pledge of each of 20 receipts just after its release through `registry` began, and returns
/// the number that those releases ended. A loaded machine can miss the race for one receipt.
async fn count_ended_pledges(cluster: &TestCluster, registry: &RegistryFile) -> usize {
    let check_receipt = |client: Client, bank_client: Client, index: u32| async move {
        tokio::time::sleep(Duration::from_millis(700) * (index - 10)).await;
        let (borrower, id) = (AccountId(index), ReceiptId(index.into()));
        commit_operation(&client, borrower, id, build_pledge).await;
        let release_first_pledge = |receipt| {
            build_release(VersionedReceipt {
                version: 1,
                ..receipt
            })
        };
        commit_operation(&client, BANK, id, release_first_pledge).await;
        commit_operation(&client, borrower, id, build_transfer).await;
        assert_eq!(fetch_pledgee(&client, id).await, None);
        tokio::time::sleep(Duration::from_millis(500)).await;

        let mut pledge = Some(commit_operation(&client, NEXT_BORROWER, id, build_pledge));
        let commit_pledge = |_: &_| {
            if let Some(pledge) = pledge.take() {
                block_in_place(|| Handle::current().block_on(pledge));
            }
        };
        let key = derive_test_account_key(BANK);
        let release =
            bank_client.write_observed_receipt(&key, BANK, id, build_release, commit_pledge);
        release.await.unwrap();
        usize::from(fetch_pledgee(&client, id).await != Some(BANK))
    };
    let (client, bank_client) = (
        cluster.create_client(),
        Client::from_registry(registry).unwrap(),
    );
    let spawn_check =
        |index| tokio::spawn(check_receipt(client.clone(), bank_client.clone(), index));
    let counts = try_join_all((10..30).map(spawn_check)).await.unwrap();
    counts.into_iter().sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_pledge_that_commits_just_after_a_release_began() {
    let cluster = TestCluster::start().await;
    assert_eq!(count_ended_pledges(&cluster, &cluster.registry).await, 0);
}

/// Returns a registry of one operator whose stated time is `lag_ms` ahead. To a client, this equals a
/// leader whose clock is that far behind. `handle_call` precedes each call.
async fn simulate_leader_lag(
    cluster: &TestCluster,
    lag_ms: u64,
    handle_call: impl Fn(&str, &mut Vec<u8>) + Clone + Send + Sync + 'static,
) -> RegistryFile {
    let advance_status = move |json: &mut Value| {
        if let Some(unix_ms) = json.get_mut("unix_ms") {
            *unix_ms = (get_unix_ms() + lag_ms).into();
        }
    };
    let mut registry = start_proxy(cluster, handle_call, advance_status).await;
    registry.operators.truncate(1);
    registry
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_later_pledge_whose_block_is_dated_before_the_release() {
    let cluster = TestCluster::start().await;
    let registry = simulate_leader_lag(&cluster, 700, |_, _| {}).await;
    assert_eq!(count_ended_pledges(&cluster, &registry).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a release ends a backdated pledge")]
async fn keep_backdated_pledge_that_commits_before_the_first_reads_of_a_release() {
    let cluster = TestCluster::start().await;
    let (has_call, is_open) = (watch::Sender::new(false), watch::Sender::new(false));
    let delay_call = {
        let (has_call, is_open) = (has_call.clone(), is_open.clone());
        move |_: &str, _: &mut Vec<u8>| {
            has_call.send_replace(true);
            let mut is_open = is_open.subscribe();
            block_in_place(|| Handle::current().block_on(is_open.wait_for(|value| *value)))
                .unwrap();
        }
    };
    // The lag exceeds the duration of a pledge on a loaded machine.
    let registry = simulate_leader_lag(&cluster, 10_000, delay_call).await;
    let (client, id) = (Client::from_registry(&registry).unwrap(), ReceiptId(1));
    let commit_pledge = async {
        has_call.subscribe().wait_for(|value| *value).await.unwrap();
        commit_operation(&cluster.create_client(), AccountId(1), id, build_pledge).await;
        wait_until("the pledge", async || {
            let record = cluster.get_path(OperatorId(0), "/v1/receipts/1").await.json;
            (record["pledgee"] == BANK.0).then_some(())
        })
        .await;
        is_open.send_replace(true);
    };
    let key = derive_test_account_key(BANK);
    let (release, ()) = tokio::join!(
        client.write_receipt(&key, BANK, id, build_release),
        commit_pledge
    );
    assert_ne!(
        release.unwrap().result.outcome,
        Outcome::Committed,
        "known issue: a release ends a backdated pledge"
    );
}

#[tokio::test(flavor = "multi_thread")]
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
        commit_operation(&create_client(&registry), holder, id, build_transfer).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn release_pledge_of_the_current_period_without_a_history_index() {
    let cluster = start_cluster_without_index().await;
    let client = cluster.create_client();
    // A period can end between the two calls for one receipt.
    for index in 10..14 {
        release_new_pledge(&client, &client, index).await;
    }
}

async fn release_new_pledge(client: &Client, bank_client: &Client, index: u32) {
    let id = ReceiptId(index.into());
    commit_operation(client, AccountId(index), id, build_pledge).await;
    // A pledge must be older than the delay of a response, also on a loaded machine.
    tokio::time::sleep(Duration::from_millis(500)).await;
    commit_operation(bank_client, BANK, id, build_release).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn release_new_pledge_without_reaching_a_quorum() {
    let cluster = TestCluster::start().await;
    let mut registry = cluster.registry.clone();
    for operator in &mut registry.operators[2..] {
        operator.api_url = start_server(Router::new()).await;
    }
    let bank_client = Client::from_registry(&registry).unwrap();
    release_new_pledge(&cluster.create_client(), &bank_client, 10).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_backdated_pledge_although_an_operator_overstates_the_version() {
    let cluster = TestCluster::start().await;
    let (client, other_id) = (cluster.create_client(), ReceiptId(NEXT_BORROWER.0.into()));
    for _ in 0..5 {
        commit_operation(&client, NEXT_BORROWER, other_id, build_transfer).await;
    }
    let state_other_version = move |path: &str, body: &mut Vec<u8>| {
        if path == "/v1/receipts" {
            *body = vidalia_types::encode(&vec![other_id]);
        }
    };
    let mut registry = simulate_leader_lag(&cluster, 700, state_other_version).await;
    for id in (1..4).map(OperatorId) {
        let mut honest = simulate_leader_lag(&cluster, 700, |_, _| {})
            .await
            .operators;
        honest[0].id = Some(id);
        registry.operators.extend(honest);
    }
    assert_eq!(count_ended_pledges(&cluster, &registry).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn end_only_the_pledge_whose_version_is_named() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    workspace.check_write(1, "pledge --receipt 1 --to 7", 0);
    workspace.check_write(7, "release --receipt 1 --receipt-version 1", 0);
    workspace.check_write(1, "bundle pledge:1:7", 0);
    for command in [
        "release --receipt 1 --receipt-version 1",
        "enforce --receipt 1 --receipt-version 1",
        "bundle release:1:1",
        "bundle enforce:1:1",
    ] {
        assert_eq!(
            workspace.check_write(7, command, 1)["outcome"],
            "version_conflict"
        );
    }
    workspace.check_write(7, "bundle enforce:1:3 transfer:1:2", 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn date_old_pledges_of_a_bundle_with_one_slow_read() {
    let cluster = TestCluster::start().await;
    let (client, ids) = (cluster.create_client(), [3, 1, 2, 1].map(ReceiptId));
    for index in 1..4 {
        commit_operation(
            &client,
            AccountId(index),
            ReceiptId(index.into()),
            build_pledge,
        )
        .await;
    }
    let proofs = client
        .fetch_proofs(&ids, ProofTarget::Current)
        .await
        .unwrap();
    client
        .fetch_checkpoint(Period(proofs[0].checkpoint.period.0 + 4))
        .await
        .unwrap();
    let (counter, read_count) = watch::channel(0);
    let delay_proofs = move |path: &str, _: &mut Vec<u8>| {
        if path.starts_with("/v1/proofs") {
            counter.send_modify(|count| *count += 1);
            block_in_place(|| std::thread::sleep(Duration::from_secs(6)));
        }
    };
    let registry = simulate_leader_lag(&cluster, 0, delay_proofs).await;
    let (client, proofs) = (
        Client::from_registry(&registry).unwrap(),
        Vec::from_iter(&proofs),
    );
    let versions = client.select_pledge_versions(&proofs, &[], tokio::time::Instant::now());
    assert_eq!((versions.await, *read_count.borrow()), (Ok(vec![1; 4]), 1));
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a new pledge needs an index or a quorum")]
async fn release_pledge_of_the_current_period_without_an_index_and_a_quorum() {
    let cluster = start_cluster_without_index().await;
    let mut registry = cluster.registry.clone();
    for operator in &mut registry.operators[2..] {
        operator.api_url = start_server(Router::new()).await;
    }
    let (client, key) = (cluster.create_client(), derive_test_account_key(BANK));
    let bank_client = Client::from_registry(&registry).unwrap();
    // A period can end between the two calls for one receipt.
    for index in 10..20 {
        let id = ReceiptId(index.into());
        commit_operation(&client, AccountId(index), id, build_pledge).await;
        match bank_client
            .write_receipt(&key, BANK, id, build_release)
            .await
        {
            Err(error) if error.to_string().ends_with("check its holder") => {
                panic!("known issue: a new pledge needs an index or a quorum")
            }
            result => assert_eq!(result.unwrap().result.outcome, Outcome::Committed),
        }
    }
}

async fn start_cluster_without_index() -> TestCluster {
    TestCluster::start_with(|cluster| {
        for operator in (0..4).map(OperatorId) {
            let layout = cluster.get_layout();
            let mut config = layout.load_config(operator).unwrap();
            config.queries.history_index_mib = Some(0);
            config.save_file(&layout.get_config_file(operator)).unwrap();
        }
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn sign_again_although_the_previous_request_is_pruned() {
    let cluster = TestCluster::start().await;
    let hide_genesis = |json: &mut Value| {
        if let Some(genesis) = json.get_mut("test_genesis") {
            *genesis = Value::Null;
        }
    };
    let mut registry = start_proxy(&cluster, |_, _| {}, hide_genesis).await;
    registry.operators.truncate(1);
    let (client, buyer_client) = (
        cluster.create_client(),
        Client::from_registry(&registry).unwrap(),
    );
    // The sale must be dated within 500 ms after the start, which a loaded machine can miss.
    for index in 10..30 {
        let id = ReceiptId(index.into());
        let mut sale = Some(commit_operation(
            &client,
            AccountId(index),
            id,
            build_transfer,
        ));
        let commit_sale = |_: &_| {
            if let Some(sale) = sale.take() {
                block_in_place(|| Handle::current().block_on(sale));
            }
        };
        let key = derive_test_account_key(NEXT_BORROWER);
        let write =
            buyer_client.write_observed_receipt(&key, NEXT_BORROWER, id, build_pledge, commit_sale);
        if write.await.unwrap().result.outcome == Outcome::Committed {
            return;
        }
    }
    panic!("expected a committed write, got 20 rejections");
}
