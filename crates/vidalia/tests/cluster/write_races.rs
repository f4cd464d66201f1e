//! Writes whose result depends on the timing or the honesty of the reads before signing.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, UNIX_EPOCH},
};

use axum::{
    Router,
    body::Bytes,
    http::{Method, StatusCode, Uri, header},
    middleware::map_response,
    response::Response,
    routing::{get, post},
};
use serde_json::{Value, json};
use tokio::{
    runtime::Handle,
    task::{block_in_place, spawn_blocking},
};
use vidalia_client::{Client, ClientOptions, ProofTarget, RequestLookup, SubmitError, get_unix_ms};
use vidalia_crypto::derive_test_account_key;
use vidalia_types::{
    AccountId, Acknowledgment, Operation, OperatorId, Outcome, Period, ReceiptId, VersionedReceipt,
    api::{BatchResponse, ErrorCode, ErrorResponse, RegistryFile, RequestStatus},
    encode,
};

use crate::{
    faulty_operator::{
        SUBMISSION_PATH, build_relay, replace_operator, send_binary, start_proxy, start_server,
    },
    harness::{TIMEOUT, TestCluster, wait_until},
    member_proxy::{Barrier, build_member_proxy},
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

/// Edits the answer of a member.
type AnswerEditor = fn(OperatorId, &Uri, &mut Value);

/// Returns the registry with a proxy in place of each operator.
async fn start_member_proxies(
    cluster: &TestCluster,
    barrier: &Barrier,
    edit_answer: AnswerEditor,
) -> RegistryFile {
    let mut registry = cluster.registry.clone();
    for (operator, id) in registry.operators.iter_mut().zip((0..).map(OperatorId)) {
        let edit_answer =
            move |uri: &Uri, _: &mut StatusCode, json: &mut Value| edit_answer(id, uri, json);
        operator.api_url = start_server(build_member_proxy(
            cluster,
            id,
            barrier.clone(),
            edit_answer,
        ))
        .await;
    }
    registry
}

fn create_client(registry: &RegistryFile) -> Client {
    (Client::from_registry(registry).unwrap()).with_options(ClientOptions {
        read_timeout: TIMEOUT,
        ..ClientOptions::default()
    })
}

/// Moves pledged receipt 1 to the next borrower, who pledges it again, and waits for every operator.
async fn replace_pledge(cluster: &TestCluster) {
    let (client, id) = (cluster.create_client(), ReceiptId(1));
    commit_operation(&client, BANK, id, build_release).await;
    commit_operation(&client, AccountId(1), id, build_transfer).await;
    commit_operation(&client, NEXT_BORROWER, id, build_pledge).await;
    wait_for_version(cluster, 4).await;
}

async fn wait_for_version(cluster: &TestCluster, version: u32) {
    for operator in (0..4).map(OperatorId) {
        wait_until("the version of receipt 1", async || {
            let record = cluster.get_path(operator, "/v1/receipts/1").await.json;
            (record["version"] == version).then_some(())
        })
        .await;
    }
}

async fn start_cluster_with_pledge() -> TestCluster {
    let cluster = TestCluster::start().await;
    commit_operation(
        &cluster.create_client(),
        AccountId(1),
        ReceiptId(1),
        build_pledge,
    )
    .await;
    cluster
}

/// Replaces the pledge of receipt 1 while the first calls of `end_pledge` to its registry are delayed.
async fn check_delayed_read(
    edit_answer: AnswerEditor,
    end_pledge: impl AsyncFnOnce(&TestCluster, RegistryFile),
) {
    let (cluster, barrier) = (start_cluster_with_pledge().await, Barrier::new(false));
    let registry = start_member_proxies(&cluster, &barrier, edit_answer).await;
    tokio::join!(
        end_pledge(&cluster, registry),
        barrier.hold_calls_during(replace_pledge(&cluster))
    );
    assert_eq!(
        fetch_pledgee(&cluster.create_client(), ReceiptId(1)).await,
        Some(BANK)
    );
}

async fn check_rejected_release(_: &TestCluster, registry: RegistryFile) {
    let (client, key) = (create_client(&registry), derive_test_account_key(BANK));
    let release = client.write_receipt(&key, BANK, ReceiptId(1), build_release);
    assert_eq!(
        release.await.unwrap().result.outcome,
        Outcome::VersionConflict
    );
}

/// To a client, clocks that are 10 s ahead equal a leader whose clock is that far behind.
fn simulate_leader_lag(_: OperatorId, _: &Uri, json: &mut Value) {
    if let Some(unix_ms) = json.get_mut("unix_ms") {
        *unix_ms = (get_unix_ms() + 10_000).into();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_pledge_that_is_newer_than_a_release_with_a_delayed_read() {
    check_delayed_read(|_, _, _| {}, check_rejected_release).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_backdated_pledge_that_commits_before_the_first_reads_of_a_release() {
    check_delayed_read(simulate_leader_lag, check_rejected_release).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_backdated_pledge_although_an_operator_overstates_its_age() {
    let overstate_age = |operator, uri: &Uri, json: &mut Value| {
        simulate_leader_lag(operator, uri, json);
        if let Some(ages) = json.get_mut("ages").filter(|_| operator == OperatorId(0)) {
            ages[0]["age_ms"] = json!(u32::MAX);
        }
    };
    check_delayed_read(overstate_age, check_rejected_release).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_pledge_that_is_newer_than_a_bundle_with_a_delayed_read() {
    check_delayed_read(simulate_leader_lag, async |cluster, registry| {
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

#[tokio::test(flavor = "multi_thread")]
async fn keep_backdated_pledge_that_commits_just_before_the_request_of_a_release() {
    let cluster = start_cluster_with_pledge().await;
    let registry = start_member_proxies(&cluster, &Barrier::new(true), simulate_leader_lag).await;
    let (client, key, id) = (
        create_client(&registry),
        derive_test_account_key(BANK),
        ReceiptId(1),
    );
    let mut request_count = 0;
    let hold_request = |_: &_| {
        request_count += 1;
        block_in_place(|| Handle::current().block_on(replace_pledge(&cluster)));
    };
    let release = client.write_observed_receipt(&key, BANK, id, build_release, hold_request);
    let outcome = release.await.unwrap().result.outcome;
    assert_eq!((outcome, request_count), (Outcome::VersionConflict, 1));
    assert_eq!(
        fetch_pledgee(&cluster.create_client(), id).await,
        Some(BANK)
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

/// Makes the first write of a client whose first operator confirms `get_time_ms` with its `Date`, and
/// with the latest checkpoint of that time. Returns the true lifetime of each signed request.
async fn write_with_confirmed_clock(
    cluster: &TestCluster,
    id: u32,
    get_time_ms: fn() -> u64,
) -> Vec<i64> {
    let api_url = cluster.get_url(OperatorId(0), "");
    let checkpoints_url = format!("{api_url}/v1/checkpoints");
    let get_checkpoint = async move || {
        let period = Period::from_timestamp(get_time_ms().min(get_unix_ms())).0 - 1;
        let url = format!("{checkpoints_url}/{period}?wait_ms=5000");
        send_binary(Method::GET, url, Vec::new()).await
    };
    let set_date = move |mut response: Response| async move {
        let date = httpdate::fmt_http_date(UNIX_EPOCH + Duration::from_millis(get_time_ms()));
        (response.headers_mut()).insert(header::DATE, date.parse().unwrap());
        response
    };
    let router = build_relay(api_url).route("/v1/checkpoints/latest", get(get_checkpoint));
    let registry = replace_operator(cluster, router.layer(map_response(set_date))).await;
    let client = Client::from_registry(&registry)
        .unwrap()
        .with_first_operator(0);
    let client = client.with_options(ClientOptions {
        get_time_ms,
        request_lifetime: Duration::from_secs(8),
        ..ClientOptions::default()
    });
    let (account, mut lifetimes_ms) = (AccountId(id), Vec::new());
    let (key, id) = (derive_test_account_key(account), ReceiptId(id.into()));
    let write = client.write_observed_receipt(&key, account, id, build_transfer, |request| {
        lifetimes_ms.push(request.expires_at_ms as i64 - get_unix_ms() as i64)
    });
    assert_eq!(write.await.unwrap().result.outcome, Outcome::Committed);
    lifetimes_ms
}

#[tokio::test(flavor = "multi_thread")]
async fn date_no_first_write_too_late_and_repeat_one_that_an_old_checkpoint_dated_too_early() {
    let cluster = TestCluster::start().await;
    let lifetimes_ms = write_with_confirmed_clock(&cluster, 1, || get_unix_ms() + 30_000).await;
    assert!(matches!(lifetimes_ms[..], [1..=8_000]), "{lifetimes_ms:?}");

    tokio::time::sleep(Duration::from_secs(14)).await;
    // On a loaded machine, a hedge to an honest operator can reveal the clock's error first.
    let mut ids = 2..30;
    wait_until("a request is signed too early", async || {
        let get_time_ms = || get_unix_ms() - 12_000;
        let lifetimes_ms =
            write_with_confirmed_clock(&cluster, ids.next().unwrap(), get_time_ms).await;
        matches!(lifetimes_ms[..], [..0, 1..=8_000]).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sign_no_second_request_for_a_first_write_that_commits_without_an_acknowledgment() {
    static CLOCK_LAG_MS: AtomicU64 = AtomicU64::new(0);
    let cluster = TestCluster::start().await;
    let mut registry = cluster.registry.clone();
    for operator in &mut registry.operators {
        let url = format!("{}{SUBMISSION_PATH}?wait_ms=30000", operator.api_url);
        let hide_acknowledgment = async move |body: Bytes| {
            send_binary(Method::POST, url, body.into()).await;
            CLOCK_LAG_MS.store(60_000, Relaxed);
            let error = ErrorResponse::new(ErrorCode::InvalidExpiry, "expired");
            let results = vec![RequestStatus::Refused { error }];
            encode(&BatchResponse { results })
        };
        let relay = build_relay(operator.api_url.clone());
        operator.api_url =
            start_server(relay.route(SUBMISSION_PATH, post(hide_acknowledgment))).await;
    }
    let client = Client::from_registry(&registry)
        .unwrap()
        .with_options(ClientOptions {
            get_time_ms: || get_unix_ms() - CLOCK_LAG_MS.load(Relaxed),
            ..ClientOptions::default()
        });
    let (account, mut request_ids) = (AccountId(1), Vec::new());
    let key = derive_test_account_key(account);
    let write =
        client.write_observed_receipt(&key, account, ReceiptId(1), build_transfer, |request| {
            request_ids.push(request.id)
        });
    let result = write.await;
    let Err(SubmitError::Unknown { request_id, .. }) = result else {
        panic!("expected an unknown outcome, got {result:?}");
    };
    assert_eq!(request_ids, [request_id]);
    let lookup = client.find_request(&request_id, None).await.unwrap();
    assert!(
        matches!(&lookup, RequestLookup::Acknowledged(acknowledgment) if acknowledgment.result.outcome == Outcome::Committed),
        "{lookup:?}"
    );
}

#[tokio::test]
async fn ask_no_operator_for_its_time_before_the_first_write() {
    let cluster = TestCluster::start().await;
    let mut ids = 1..30;
    // A late checkpoint or a hedge adds calls.
    wait_until("a write takes three calls", async || {
        let (client, id) = (
            cluster.create_client().with_first_operator(1),
            ids.next().unwrap(),
        );
        commit_operation(&client, AccountId(id), ReceiptId(id.into()), build_transfer).await;
        (client.get_statistics().call_count == 3).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn release_each_pledge_as_soon_as_it_is_acknowledged() {
    let cluster = start_cluster_without_index().await;
    let client = cluster.create_client();
    for index in 10..30 {
        let id = ReceiptId(index.into());
        commit_operation(&client, AccountId(index), id, build_pledge).await;
        commit_operation(&client, BANK, id, build_release).await;
    }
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
async fn date_all_pledges_of_a_bundle_with_one_call_to_each_member() {
    let cluster = start_cluster_with_pledge().await;
    wait_for_version(&cluster, 1).await;
    let check_age_count = |_, _: &Uri, json: &mut Value| {
        if json["ages"].as_array().is_some_and(|ages| ages.len() != 4) {
            *json = json!({"ages": []});
        }
    };
    let registry = start_member_proxies(&cluster, &Barrier::new(true), check_age_count).await;
    let (client, ids) = (create_client(&registry), [1, 2, u64::MAX, 1].map(ReceiptId));
    let versions = client.fetch_pledge_versions(&ids, tokio::time::Instant::now());
    assert_eq!(versions.await, Ok(vec![1, 0, u32::MAX, 1]));
}

#[tokio::test(flavor = "multi_thread")]
async fn release_pledge_of_the_current_period_without_an_index_and_a_quorum() {
    let cluster = start_cluster_without_index().await;
    let mut registry = cluster.registry.clone();
    for operator in &mut registry.operators[2..] {
        operator.api_url = start_server(Router::new()).await;
    }
    commit_operation(
        &cluster.create_client(),
        AccountId(1),
        ReceiptId(1),
        build_pledge,
    )
    .await;
    // The acknowledgment may precede the execution at one of the two reachable operators.
    for operator in (0..2).map(OperatorId) {
        wait_until("the age of the pledge", async || {
            let url = cluster.get_url(operator, "/v1/receipts/ages");
            let request = crate::harness::create_http_client()
                .post(url)
                .body(r#"{"receipts":[1]}"#);
            let body = request.send().await.ok()?.bytes().await.ok()?;
            let age = serde_json::from_slice::<Value>(&body).ok()?["ages"][0].take();
            (age["version"] == 1 && age["age_ms"].as_u64() > Some(50)).then_some(())
        })
        .await;
    }
    commit_operation(&create_client(&registry), BANK, ReceiptId(1), build_release).await;
}

/// The acknowledgment of the pledge precedes its execution at one of the two reachable operators.
/// A faulty one would send the same reports to make the call end a later pledge.
#[tokio::test(flavor = "multi_thread")]
async fn keep_pledge_that_only_one_of_two_reachable_members_reports() {
    let cluster = start_cluster_with_pledge().await;
    wait_for_version(&cluster, 1).await;
    let report_ages = |operator: OperatorId, _: &Uri, json: &mut Value| {
        if let Some(ages) = json.get_mut("ages") {
            let version = u32::from(operator == OperatorId(0));
            ages[0] = json!({"version": version, "age_ms": 64_000, "is_exact": false});
        }
    };
    let mut registry = start_member_proxies(&cluster, &Barrier::new(true), report_ages).await;
    for operator in &mut registry.operators[2..] {
        operator.api_url = start_server(Router::new()).await;
    }
    let (client, key) = (create_client(&registry), derive_test_account_key(BANK));
    let release = client.write_receipt(&key, BANK, ReceiptId(1), build_release);
    assert_eq!(
        release.await.unwrap().result.outcome,
        Outcome::VersionConflict
    );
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

/// Makes each operator's unsigned report of a receipt one version too old.
fn understate_version(_: OperatorId, uri: &Uri, json: &mut Value) {
    if uri.path() == "/v1/receipts/ages" && uri.query().is_none() {
        let version = json["ages"][0]["version"].as_u64().unwrap();
        json["ages"][0] = json!({"version": version - 1, "age_ms": 64_000, "is_exact": false});
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sign_again_after_a_stale_version_without_any_history() {
    let cluster = start_cluster_without_index().await;
    commit_operation(
        &cluster.create_client(),
        AccountId(1),
        ReceiptId(1),
        build_transfer,
    )
    .await;
    wait_for_version(&cluster, 1).await;
    let registry = start_member_proxies(&cluster, &Barrier::new(true), understate_version).await;
    commit_operation(
        &create_client(&registry),
        NEXT_BORROWER,
        ReceiptId(1),
        build_pledge,
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sign_no_second_request_for_a_holding_that_is_newer_than_the_call() {
    let (cluster, barrier) = (TestCluster::start().await, Barrier::new(false));
    let client = create_client(&start_member_proxies(&cluster, &barrier, understate_version).await);
    let (key, id) = (derive_test_account_key(NEXT_BORROWER), ReceiptId(1));
    let commit_sale = async {
        commit_operation(&cluster.create_client(), AccountId(1), id, build_transfer).await;
        wait_for_version(&cluster, 1).await;
    };
    let (pledge, ()) = tokio::join!(
        client.write_receipt(&key, NEXT_BORROWER, id, build_pledge),
        barrier.hold_calls_during(commit_sale)
    );
    assert_eq!(pledge.unwrap().result.outcome, Outcome::VersionConflict);
}
