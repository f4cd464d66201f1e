//! Bundles, bulk transfers, holdings, chains of title, past results and the change feed.

use std::fs;

use serde_json::{Value, json};
use vidalia_client::{ReadError, RequestLookup, get_unix_ms};
use vidalia_types::{
    AccountId, OperatorId, ReceiptId, RequestId, api::ErrorCode, limits::MAX_EXPIRY_MS,
};

use crate::harness::{RECEIPT_COUNT, TestCluster, Workspace, send_request, wait_for_success};

#[track_caller]
fn check_query(workspace: &Workspace, arguments: &str, expected_status: i32) -> Value {
    workspace.check_command(
        &format!("{arguments} --registry net/registry.json"),
        expected_status,
    )
}

fn select_field(items: &Value, name: &str) -> Value {
    items
        .as_array()
        .unwrap()
        .iter()
        .map(|item| item[name].clone())
        .collect()
}

#[tokio::test]
async fn trace_title_through_pledge_split_and_cancellation() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let issue = "issue --receipt-number A-1 --holder 7 --pledgee 20 --commodity corn --grade 2 --quantity 1000bu";
    let (whole, part) = (
        workspace.check_write(0, issue, 0)["receipt"]
            .as_u64()
            .unwrap(),
        RECEIPT_COUNT + 2,
    );
    let rejected = workspace.check_write(20, &format!("bundle enforce:{whole} transfer:8:9"), 1);
    assert_eq!(
        (&rejected["outcome"], &rejected["operation_index"]),
        (&json!("not_holder"), &json!(1))
    );
    workspace.check_write(20, &format!("bundle enforce:{whole} transfer:{whole}:8"), 0);
    workspace.check_write(
        8,
        &format!("split --receipt {whole} --parts 600bu,401bu"),
        2,
    );
    let split = workspace.check_write(8, &format!("split --receipt {whole} --parts 600bu"), 0);
    assert_eq!(split["receipts"], json!([part - 1, part]));
    workspace.check_write(8, &format!("pledge --receipt {part} --to 0"), 0);
    assert_eq!(
        workspace.check_write(0, &format!("cancel --receipt {part}"), 1)["outcome"],
        "not_holder"
    );
    workspace.check_write(0, &format!("enforce --receipt {part}"), 0);
    workspace.check_write(0, &format!("cancel --receipt {part}"), 0);

    let title = check_query(workspace, &format!("title --receipt {part}"), 0);
    let kinds = json!([
        "issue", "enforce", "transfer", "split", "pledge", "enforce", "cancel"
    ]);
    assert_eq!(select_field(&title["changes"], "kind"), kinds);
    assert_eq!(
        select_field(&title["changes"], "signer"),
        json!([0, 20, 20, 8, 8, 0, 0])
    );
    assert_eq!(
        (&title["origin"], &title["receipt"]["quantity"]),
        (&json!("issue"), &json!(400 * 5_600))
    );
    assert_eq!(
        check_query(workspace, "title --receipt 5", 0)["origin"],
        "genesis"
    );

    // Each call may reach another operator.
    let first_page = check_query(workspace, "changes --limit 2", 0);
    let rest = check_query(
        workspace,
        &format!("changes --cursor {}", first_page["next_cursor"]),
        0,
    );
    let feed = [&first_page, &rest]
        .map(|page| page["changes"].as_array().unwrap().clone())
        .concat();
    assert_eq!(
        (json!(feed), &rest["has_more"]),
        (title["changes"].clone(), &json!(false))
    );
    let filtered = check_query(workspace, "changes --account 7", 0);
    assert_eq!(
        select_field(&filtered["changes"], "kind"),
        json!(["issue", "enforce", "enforce"])
    );
}

#[tokio::test]
async fn transfer_file_once_and_page_through_holdings() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let transfer = |rows: &str, options: &str, expected_status| {
        fs::write(
            workspace.get_path("sales.csv"),
            format!("receipt_id,to\n{rows}"),
        )
        .unwrap();
        workspace.check_write(
            7,
            &format!("transfer-file sales.csv {options}"),
            expected_status,
        )
    };
    workspace.check_write(7, "pledge --receipt 157 --to 9", 0);
    let report = transfer("7,9\n157,8\n3,9\n900,9\n57,50\n107,ACC-9-00\n", "", 1);
    assert_eq!(
        select_field(&report["errors"], "line"),
        json!([3, 4, 5, 6, 7])
    );
    for (options, expected) in [("--dry-run", [0, 0]), ("", [0, 2]), ("", [2, 0])] {
        let report = transfer("7,9\n57,9\n", options, 0);
        assert_eq!(
            json!([report["existing_count"], report["committed_count"]]),
            json!(expected)
        );
    }

    let first_page = check_query(workspace, "holdings --account 9 --limit 4", 0);
    assert_eq!(
        select_field(&first_page["receipts"], "id"),
        json!([7, 9, 57, 59])
    );
    let rest = check_query(
        workspace,
        &format!(
            "holdings --account 9 --cursor {}",
            first_page["next_cursor"]
        ),
        0,
    );
    assert_eq!(
        (select_field(&rest["receipts"], "id"), &rest["next_cursor"]),
        (json!([109, 157, 159]), &Value::Null)
    );
    check_query(workspace, "holdings --account 999", 1);
}

#[tokio::test]
async fn page_holdings_at_one_checkpoint_across_split() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let first_page = check_query(workspace, "holdings --account 9 --limit 2", 0);
    assert_eq!(select_field(&first_page["receipts"], "id"), json!([9, 59]));
    workspace.check_write(9, "bundle split:9:1t transfer:109:8", 0);
    workspace.check_write(10, "transfer --receipt 110 --to 9", 0);
    let command = format!(
        "holdings --account 9 --cursor {}",
        first_page["next_cursor"]
    );
    let rest = check_query(workspace, &command, 0);
    assert_eq!(select_field(&rest["receipts"], "id"), json!([109, 159]));
    assert_eq!(rest["period"], first_page["period"]);
}

/// Waits for the result window of 60 s.
#[tokio::test]
async fn find_request_before_and_after_result_window() {
    let cluster = TestCluster::start().await;
    let (workspace, client) = (&cluster.workspace, cluster.create_client());
    let refusal = workspace.check_write(7, "split --receipt 7 --parts 100lb", 2);
    assert!(
        refusal["error"]
            .as_str()
            .unwrap()
            .contains("whole number of grams, the unit")
    );
    let written = workspace.check_write(7, "split --receipt 7 --parts 1t", 0);
    let id: RequestId = serde_json::from_value(written["request_id"].clone()).unwrap();
    assert_eq!(
        check_query(workspace, &format!("request --id {id}"), 0)["acknowledgment"],
        written["acknowledgment"]
    );
    let absent = format!("request --id {}", RequestId::default());
    assert_eq!(check_query(workspace, &absent, 3)["outcome"], "unknown");
    let expired = format!("{absent} --expires-at-ms {}", get_unix_ms() - 10_000);
    assert_eq!(check_query(workspace, &expired, 1)["outcome"], "expired");

    tokio::time::sleep(std::time::Duration::from_millis(MAX_EXPIRY_MS + 2_000)).await;
    assert!(matches!(
        client.find_request(&id, None).await,
        Ok(RequestLookup::Acknowledged(_))
    ));
    let url = cluster.get_url(OperatorId(0), &format!("/v1/requests/{id}/history"));
    assert_eq!(
        wait_for_success(&url).await.json["result"]["height"],
        written["height"]
    );
    let found = check_query(workspace, &format!("request --id {id}"), 0);
    assert_eq!(found["acknowledgment"], written["acknowledgment"]);
    assert_eq!(
        found["acknowledgment"]["result"]["first_receipt"],
        json!(RECEIPT_COUNT)
    );
}

#[tokio::test]
async fn refuse_unproved_answers_and_periods_before_genesis_at_mirror() {
    let cluster = TestCluster::start().await;
    let address = format!("127.0.0.1:{}", cluster.workspace.ports.base_port + 12);
    let command = format!("mirror --registry net/registry.json --listen-address {address}");
    let _mirror = cluster.workspace.spawn_command(&command);
    wait_for_success(&format!("http://{address}/readyz")).await;
    for (path, expected_code) in [
        ("checkpoints/5", "not_signed"),
        ("accounts/1/receipts", "disabled"),
        (&format!("requests/{}", RequestId::default()), "disabled"),
    ] {
        let url = format!("http://{address}/v1/{path}");
        let reply = send_request(reqwest::Method::GET, &url, "").await.unwrap();
        assert_eq!(reply.json["code"], expected_code, "{path}");
    }
}

#[tokio::test]
async fn refuse_queries_whose_index_is_disabled() {
    let cluster = TestCluster::start_with(|cluster| {
        for operator in (0..4).map(OperatorId) {
            let mut config = cluster.get_layout().load_config(operator).unwrap();
            (config.queries.holdings, config.queries.history_index_mib) =
                (operator >= OperatorId(2), Some(0));
            config
                .save_file(&cluster.get_layout().get_config_file(operator))
                .unwrap();
        }
    })
    .await;
    let client = cluster.create_client().with_first_operator(0);
    let result = client
        .fetch_title(ReceiptId(1), vidalia_client::ProofTarget::Current)
        .await;
    assert!(matches!(result, Err(ReadError::Refused(error)) if error.code == ErrorCode::Disabled));
    assert_eq!(
        cluster
            .get_path(OperatorId(0), "/v1/accounts/1/receipts")
            .await
            .status,
        501
    );
    let page = client.fetch_holdings(AccountId(1), None, 100).await;
    assert_eq!(page.unwrap().proofs.len(), 4);
    check_query(&cluster.workspace, "changes", 0);
}

#[tokio::test]
async fn keep_proofs_of_concurrent_transfer_files() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let commands = Vec::from_iter((10..26).map(|id| {
        workspace.check_command(
            &format!("devnet-key --directory net --account {id} --output {id}.key"),
            0,
        );
        fs::write(
            workspace.get_path(format!("{id}.csv")),
            format!("receipt_id,to\n{id},9\n"),
        )
        .unwrap();
        format!("transfer-file {id}.csv --key {id}.key --output list.json")
    }));
    std::thread::scope(|scope| {
        for command in &commands {
            scope.spawn(|| check_query(workspace, command, 0));
        }
    });
    let bytes = fs::read(workspace.get_path("list.json")).unwrap();
    let proofs: Vec<Value> = serde_json::from_slice(&bytes).unwrap();
    assert_eq!(proofs.len(), commands.len());
}
