//! Request, title, batch and portfolio proofs, and the feed of an account.

use std::{fs, time::Duration};

use axum::http::{Method, StatusCode, Uri};
use jiff::Timestamp;
use serde_json::{Value, json};
use vidalia_client::{Client, ProofTarget};
use vidalia_crypto::derive_test_account_key;
use vidalia_system::files::{read_json, write_json};
use vidalia_types::{
    AccountId, Operation, OperatorId, Outcome, ReceiptId, Signer, SiteId, VersionedReceipt,
    queries::ChangeKind,
};
use vidalia_verify::{AccountTracker, SiteChange};

use crate::{
    faulty_operator::start_server,
    harness::{Process, RECEIPT_COUNT, TestCluster, send_request, wait_for_success},
};

const ISSUE: &str = "issue --receipt-number A-1 --holder 7 --commodity rye --grade 2 --quantity 9t";

#[track_caller]
fn verify_file(cluster: &TestCluster, arguments: &str, expected_status: i32) -> Value {
    let command = format!(
        "verify {arguments} --group-key {}",
        cluster.registry.group_public_key
    );
    cluster.workspace.check_command(&command, expected_status)
}

fn list_fields(list: &Value, name: &str) -> Value {
    Value::from_iter(
        list.as_array()
            .unwrap()
            .iter()
            .map(|item| item[name].clone()),
    )
}

#[tokio::test]
async fn verify_output_of_write_commands() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    for (account, command, status, pointer, expected) in [
        (0, ISSUE, 0, "/changes/0/quantity", json!(9_000_000)),
        (
            7,
            "transfer --receipt 7 --to 8",
            0,
            "/changes/0/holder",
            json!(8),
        ),
        (
            7,
            "pledge --receipt 7 --to 9",
            1,
            "/outcome",
            json!("not_holder"),
        ),
        (
            8,
            "split --receipt 7 --parts 1t",
            0,
            "/changes/0/parts/0",
            json!(RECEIPT_COUNT + 1),
        ),
    ] {
        fs::write(workspace.get_path("request.json"), "").unwrap();
        workspace.check_write(account, &format!("{command} --output request.json"), status);
        let proof: Value = read_json(&workspace.get_path("request.json")).unwrap();
        let id = proof["request"]["result"]["request_id"].as_str().unwrap();
        let verified = verify_file(&cluster, &format!("request.json --request {id}"), 0);
        assert_eq!(verified.pointer(pointer), Some(&expected), "{command}");
        verify_file(
            &cluster,
            &format!("request.json --request {}", "00".repeat(32)),
            1,
        );
        verify_file(
            &cluster,
            &format!("request.json --request {id} --holder 8"),
            2,
        );
    }
    verify_file(&cluster, "request.json", 2);
    fs::remove_file(workspace.get_path("request.json")).unwrap();
    let config_file = cluster
        .processes
        .get_layout()
        .get_config_file(OperatorId(0));
    let command = format!(
        "governance propose --config {} refresh --output request.json",
        config_file.display()
    );
    workspace.check_command(&command, 0);
    let proof: Value = read_json(&workspace.get_path("request.json")).unwrap();
    let id = proof["request"]["result"]["request_id"].as_str().unwrap();
    let verified = verify_file(&cluster, &format!("request.json --request {id}"), 0);
    assert_eq!(verified["body"]["signer"], json!({"operator": 0}));
}

#[tokio::test]
async fn verify_lists_of_proofs_and_acknowledgment() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    for (rows, expected_count) in [("9,1\n", 1), ("9,1\n59,1\n109,1\n", 3)] {
        fs::write(
            workspace.get_path("rows.csv"),
            format!("receipt_id,to\n{rows}"),
        )
        .unwrap();
        workspace.check_write(9, "transfer-file rows.csv --output list.json", 0);
        let proofs = verify_file(&cluster, "list.json", 0)["proofs"].take();
        assert_eq!(proofs.as_array().unwrap().len(), expected_count);
        verify_file(
            &cluster,
            &format!(
                "list.json --request {}",
                proofs[0]["request_id"].as_str().unwrap()
            ),
            0,
        );
    }
    let command = "transfer --receipt 159 --to 1 --registry net/registry.json --key key";
    let refusal = workspace.run_command(&format!("{command} --output missing/request.json"));
    assert_eq!(refusal.status.code(), Some(2));
    let written = workspace.check_command(command, 0);
    write_json(
        &workspace.get_path("acknowledgment.json"),
        &written["acknowledgment"],
    )
    .unwrap();
    verify_file(
        &cluster,
        &format!(
            "acknowledgment.json --request {}",
            written["request_id"].as_str().unwrap()
        ),
        0,
    );
    workspace.check_command("totals --registry net/registry.json --output sites.json", 0);
    assert_eq!(
        verify_file(&cluster, "sites.json --site 0", 0)["issued_count"],
        RECEIPT_COUNT
    );
    verify_file(&cluster, "sites.json --site 1", 1);
    std::fs::write(cluster.workspace.get_path("null.json"), r#"{"leaf": null}"#).unwrap();
    assert_eq!(
        verify_file(&cluster, "null.json --site 0", 1)["code"],
        "malformed"
    );
}

/// Approves the governance proposal `change` with a quorum.
pub fn approve_change(cluster: &TestCluster, change: &str) {
    let run_governance = |operator: u16, action: &str, arguments: &str| {
        let command =
            format!("governance {action} --config net/operator-{operator}/config.toml {arguments}");
        cluster.workspace.check_command(&command, 0)
    };
    let id = run_governance(0, "propose", change)["id"].take();
    for operator in [1, 2] {
        run_governance(operator, "approve", id.as_str().unwrap());
    }
}

#[tokio::test]
async fn report_suspension_and_resumption_of_the_site_of_tracked_collateral() {
    let (cluster, bank) = (TestCluster::start().await, AccountId(9));
    (cluster.workspace).check_write(7, "pledge --receipt 7 --to 9", 0);
    let client = cluster.create_client();
    let portfolio = client
        .fetch_portfolio(bank, ProofTarget::Current)
        .await
        .unwrap();
    let mut polled = AccountTracker::from_portfolio(&portfolio);
    let mut reconciled = polled.clone();
    let receipts = Vec::from_iter(polled.receipts.keys().copied());
    assert!(receipts.contains(&ReceiptId(7)));
    let limits = portfolio
        .receipts
        .iterate_holdings()
        .next()
        .unwrap()
        .site
        .limits;
    for (option, is_active) in [("--inactive", false), ("", true)] {
        approve_change(
            &cluster,
            &format!(
                "site-limits --site 0 --receipt-quota {} --account-quota {} --capacity-tonnes {} {option}",
                limits.receipt_quota, limits.account_quota, limits.capacity_tonnes
            ),
        );
        let expected = [SiteChange {
            site: SiteId(0),
            is_active,
            receipts: receipts.clone(),
        }];
        let (update, reconciliation) = tokio::join!(
            client.poll_account(&mut polled),
            client.reconcile_account(&mut reconciled)
        );
        let (update, reconciliation) = (update.unwrap(), reconciliation.unwrap());
        assert_eq!(
            (update.changes, update.site_changes),
            (Vec::new(), expected.to_vec())
        );
        assert_eq!(
            (reconciliation.mismatches, reconciliation.site_changes),
            (Vec::new(), expected.to_vec())
        );
        assert_eq!(
            client
                .reconcile_account(&mut polled)
                .await
                .unwrap()
                .site_changes,
            []
        );
    }
}

#[tokio::test]
async fn refuse_list_with_removed_repeated_reordered_or_foreign_entry() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let site = json!({
        "name": "Hays",
        "warehouse_key": workspace.check_command("keygen --output site.key", 0)["public_key"],
        "limits": {"receipt_quota": 5, "account_quota": 2, "capacity_tonnes": 9, "is_active": true},
    });
    write_json(&workspace.get_path("site.json"), &site).unwrap();
    approve_change(&cluster, "add-site site.json");
    let [[first, second], [_, later]]: [[Value; 2]; 2] = [(); 2].map(|()| {
        workspace.check_command("totals --registry net/registry.json --output sites.json", 0);
        read_json(&workspace.get_path("sites.json")).unwrap()
    });
    verify_file(&cluster, "sites.json", 0);
    workspace.check_write(7, "transfer --receipt 7 --to 8 --output request.json", 0);
    let request: Value = read_json(&workspace.get_path("request.json")).unwrap();
    for (list, expected_code) in [
        (json!([request, request]), "malformed"),
        (json!([request, first, second]), "malformed"),
        (json!([first, first]), "incomplete"),
        (json!([first, second, second]), "incomplete"),
        (json!([second, first]), "incomplete"),
        (json!([first, later]), "wrong_period"),
        (json!([first]), "incomplete"),
    ] {
        write_json(&workspace.get_path("list.json"), &list).unwrap();
        assert_eq!(verify_file(&cluster, "list.json", 1)["code"], expected_code);
    }
    verify_file(&cluster, "list.json --site 0", 0);
}

#[tokio::test]
async fn require_site_of_pledge_in_receipt_and_title_proof() {
    let cluster = TestCluster::start().await;
    let (workspace, key) = (&cluster.workspace, cluster.registry.group_public_key);
    workspace.check_write(7, "pledge --receipt 7 --to 9", 0);
    let arguments = format!("verify proof.json --group-key {key} --receipt 7 --pledgee 9");
    for command in ["prove", "title"] {
        let options = "--registry net/registry.json --receipt 7 --output proof.json";
        workspace.check_command(&format!("{command} {options}"), 0);
        let (site_path, moved_path) = (
            workspace.get_path("proof.json.site"),
            workspace.get_path("moved"),
        );
        fs::rename(&site_path, &moved_path).unwrap();
        assert_eq!(workspace.check_command(&arguments, 1)["code"], "incomplete");
        fs::rename(&moved_path, &site_path).unwrap();
        assert_eq!(
            workspace.check_command(&arguments, 0)["collateral_verified"],
            true
        );
    }
    let title = workspace.check_command(&arguments, 0);
    let pledged_at =
        jiff::Timestamp::from_millisecond(title["changes"][0]["timestamp_ms"].as_i64().unwrap());
    let past = workspace.check_command(&format!("{arguments} --at {}", pledged_at.unwrap()), 0);
    assert_eq!(past["collateral_verified"], false);
    assert!(
        past["warning"]
            .as_str()
            .unwrap()
            .starts_with("NOT A COLLATERAL CHECK")
    );
    workspace.check_command(
        "collateral --registry net/registry.json --receipt 7 --pledgee 9 --output proof.json",
        0,
    );
    assert_eq!(
        workspace.check_command(&arguments, 0)["collateral_verified"],
        true
    );
}

/// Starts a mirror, and writes `mirror.json`, which names it as the only operator.
pub async fn start_mirror(cluster: &TestCluster) -> Process {
    let workspace = &cluster.workspace;
    let address = format!("127.0.0.1:{}", workspace.ports.base_port + 12);
    let mirror = workspace.spawn_command(&format!(
        "mirror --registry net/registry.json --listen-address {address}"
    ));
    wait_for_success(&format!("http://{address}/readyz")).await;
    let mut registry = cluster.registry.clone();
    registry.operators.truncate(1);
    registry.operators[0].api_url = format!("http://{address}");
    write_json(&workspace.get_path("mirror.json"), &registry).unwrap();
    mirror
}

#[tokio::test]
async fn serve_named_period_from_mirror_that_starts_in_a_halt() {
    let (mut cluster, operator) = (TestCluster::start().await, OperatorId(0));
    let latest = cluster.get_path(operator, "/v1/checkpoints/latest").await;
    let period = latest.json["period"].as_u64().unwrap();
    (cluster
        .processes
        .kill_operators(&[OperatorId(2), OperatorId(3)]))
    .unwrap();
    // No client then takes the last checkpoint as current.
    tokio::time::sleep(Duration::from_secs(15)).await;
    let address = format!("127.0.0.1:{}", cluster.workspace.ports.base_port + 12);
    let _mirror = cluster.workspace.spawn_command(&format!(
        "mirror --registry net/registry.json --listen-address {address}"
    ));
    wait_for_success(&format!(
        "http://{address}/v1/receipts/1/proof?period={period}"
    ))
    .await;
    let url = format!("http://{address}/v1/checkpoints");
    let get_period = async |period: u64| {
        send_request(Method::GET, &format!("{url}/{period}"), "")
            .await
            .unwrap()
    };
    assert_eq!(get_period(period).await.json, latest.json);
    assert_eq!(get_period(period + 1_000).await.status, 503);
}

#[tokio::test]
async fn prove_history_and_portfolio_through_mirror() {
    let cluster = TestCluster::start().await;
    let (workspace, issued, part) = (&cluster.workspace, RECEIPT_COUNT, RECEIPT_COUNT + 1);
    let _mirror = start_mirror(&cluster).await;
    workspace.check_write(0, ISSUE, 0);
    workspace.check_write(7, &format!("split --receipt {issued} --parts 1t"), 0);
    let sale = workspace.check_write(7, &format!("transfer --receipt {part} --to 8"), 0);
    workspace.check_write(8, &format!("pledge --receipt {part} --to 9"), 0);
    let fetch_file = |arguments: &str, status| {
        workspace.check_command(
            &format!("{arguments} --registry mirror.json --output proof.json"),
            status,
        )
    };

    let id = sale["request_id"].as_str().unwrap();
    fetch_file(&format!("request --id {id}"), 0);
    let request = verify_file(&cluster, &format!("proof.json --request {id}"), 0);
    assert_eq!(request["changes"][0]["receipt"], part);
    fs::remove_file(workspace.get_path("proof.json")).unwrap();

    let title = fetch_file(&format!("title --receipt {part}"), 0);
    assert_eq!(
        list_fields(&title["changes"], "kind"),
        json!(["issue", "split", "transfer", "pledge"])
    );
    let sold_at_ms = request["timestamp_ms"].as_i64().unwrap();
    for (offset_ms, expectation, status) in [
        (-1, "7", 0),
        (0, "7", 1),
        (0, "8", 0),
        (0, "8 --pledgee 9", 1),
        (-3_600_000, "7", 1),
        (3_600_000, "8", 1),
    ] {
        let time = Timestamp::from_millisecond(sold_at_ms + offset_ms).unwrap();
        verify_file(
            &cluster,
            &format!("proof.json --receipt {part} --at {time} --holder {expectation}"),
            status,
        );
    }

    let period = fetch_file("holdings --account 9", 0)["period"].take();
    let portfolio = verify_file(
        &cluster,
        &format!("proof.json --account 9 --period {period}"),
        0,
    );
    assert_eq!(
        list_fields(&portfolio["receipts"], "id"),
        json!([9, 59, 109, 159, part])
    );
    assert_eq!(portfolio["collateral_count"], 1);
    assert_eq!(
        verify_file(&cluster, "proof.json --account 8", 1)["code"],
        "wrong_account"
    );

    fetch_file(&format!("collateral --receipt {part} --pledgee 9"), 0);
    let refusal = fetch_file(&format!("collateral --receipt 9 {part} --pledgee 9"), 1);
    assert_eq!(list_fields(&refusal["problems"], "receipt"), json!([9]));
    for (selection, status) in [
        (format!("--receipt {part}"), 0),
        ("--receipt 10".to_owned(), 1),
        (String::new(), 1),
    ] {
        verify_file(
            &cluster,
            &format!("proof.json --pledgee 9 {selection}"),
            status,
        );
    }
}

/// Transfers receipt 7 from account 7 to itself, in requests of `operation_count` operations.
async fn repeat_transfer(client: &Client, versions: std::ops::Range<u32>, operation_count: u32) {
    let (id, to) = (ReceiptId(7), AccountId(7));
    for first in versions.step_by(operation_count as usize) {
        let receipts =
            (first..first + operation_count).map(|version| VersionedReceipt { id, version });
        let operations = receipts
            .map(|receipt| Operation::Transfer { receipt, to })
            .collect();
        let key = derive_test_account_key(to);
        let request = client
            .sign_operations(&key, Signer::Account(to), operations)
            .await
            .unwrap();
        assert_eq!(
            client
                .submit_request(&request)
                .await
                .unwrap()
                .result
                .outcome,
            Outcome::Committed
        );
    }
}

#[tokio::test]
async fn assemble_title_and_portfolio_from_several_responses() {
    let plan = vidalia_devnet::ClusterPlan {
        receipts: Some(60_000),
        terms_bytes: Some(64),
        ..Default::default()
    };
    let cluster = TestCluster::start_with_plan(plan, |_| {}).await;
    let client = cluster.create_client();
    repeat_transfer(&client, 0..255, 255).await;
    repeat_transfer(&client, 255..321, 1).await;
    let title = client
        .fetch_title(ReceiptId(7), ProofTarget::Current)
        .await
        .unwrap();
    assert!(
        title
            .changes
            .iter()
            .map(|change| change.version)
            .eq((1..=321).map(Some))
    );
    let portfolio = client
        .fetch_portfolio(AccountId(7), ProofTarget::Current)
        .await
        .unwrap();
    let ids = portfolio
        .receipts
        .iterate_holdings()
        .map(|holding| holding.receipt.id.0);
    assert!(ids.eq((7..60_000).step_by(50)));
    let expired = portfolio.receipts.checkpoint.period.0 - 40;
    let command = format!(
        "holdings --registry net/registry.json --account 7 --output old.json --period {expired}"
    );
    cluster
        .workspace
        .check_failure(&command, 3, "within a minute");
    assert!(!cluster.workspace.get_path("old.json").exists());
}

/// Answers like the operator at `api_url` after a new block, but keeps no earlier period.
async fn serve_only_new_period(client: Client, api_url: String, uri: Uri) -> (StatusCode, String) {
    if uri
        .query()
        .is_some_and(|query| query.starts_with("period="))
    {
        let error = json!({"code": "period_expired", "message": "expired"});
        return (StatusCode::GONE, error.to_string());
    }
    let (to, key) = (AccountId(8), derive_test_account_key(AccountId(8)));
    let transfer = move |receipt| Operation::Transfer { receipt, to };
    let write = client.write_receipt(&key, to, ReceiptId(8), transfer);
    let target = ProofTarget::from_acknowledgment(&write.await.unwrap());
    client.fetch_proof(ReceiptId(8), target).await.unwrap();
    let reply = send_request(Method::GET, &format!("{api_url}{uri}"), "")
        .await
        .unwrap();
    (reply.status, reply.text)
}

#[tokio::test(flavor = "multi_thread")]
async fn assemble_title_after_its_period_has_expired() {
    let cluster = TestCluster::start().await;
    repeat_transfer(&cluster.create_client(), 0..130, 1).await;
    let (client, api_url) = (cluster.create_client(), cluster.get_url(OperatorId(0), ""));
    let forward_call = move |uri| serve_only_new_period(client.clone(), api_url.clone(), uri);
    let url = start_server(axum::Router::new().fallback(forward_call)).await;
    let client = Client::new(&cluster.registry.group_public_key, [url]).unwrap();
    let title = client.fetch_title(ReceiptId(7), ProofTarget::Current).await;
    assert_eq!(title.unwrap().changes.len(), 130);
}

#[tokio::test]
async fn follow_account_from_portfolio_to_portfolio() {
    let cluster = TestCluster::start().await;
    let (workspace, client, id) = (&cluster.workspace, cluster.create_client(), RECEIPT_COUNT);
    let portfolio = client
        .fetch_portfolio(AccountId(7), ProofTarget::Current)
        .await
        .unwrap();
    let mut tracker = AccountTracker::from_portfolio(&portfolio);
    let path = format!(
        "/v1/changes?account=7&limit=1&wait_ms=30000&cursor={}",
        tracker.cursor
    );
    let mut long_poll = std::pin::pin!(cluster.get_path(OperatorId(1), &path));
    assert!(
        tokio::time::timeout(std::time::Duration::from_secs(1), &mut long_poll)
            .await
            .is_err()
    );
    workspace.check_write(0, ISSUE, 0);
    let issue = long_poll.await.json["changes"][0].take();
    assert_eq!(
        json!([issue["quantity"], issue["commodity"], issue["site"]]),
        json!([9_000_000, 6, 0])
    );

    let mut forgetful_tracker = tracker.clone();
    for (account, command) in [
        (7, format!("split --receipt {id} --parts 1t")),
        (7, "pledge --receipt 7 --to 9".to_owned()),
        (9, "release --receipt 7".to_owned()),
        (8, "pledge --receipt 8 --to 9".to_owned()),
        (9, "enforce --receipt 8".to_owned()),
    ] {
        workspace.check_write(account, &command, 0);
    }
    let changes = client.poll_account_changes(&mut tracker).await.unwrap();
    let expected = [
        ChangeKind::Issue,
        ChangeKind::Split,
        ChangeKind::Pledge,
        ChangeKind::Release,
    ];
    assert_eq!(
        Vec::from_iter(changes.iter().map(|change| change.kind)),
        expected
    );
    workspace.check_write(9, "transfer --receipt 8 --to 7", 0);
    forgetful_tracker.cursor = changes[2].cursor;
    let reconciliation = client.reconcile_account(&mut tracker).await.unwrap();
    assert_eq!(
        (reconciliation.changes.len(), reconciliation.mismatches),
        (1, vec![])
    );
    let reconciliation = client
        .reconcile_account(&mut forgetful_tracker)
        .await
        .unwrap();
    assert_eq!(reconciliation.mismatches, [id + 1, id + 2].map(ReceiptId));
}
