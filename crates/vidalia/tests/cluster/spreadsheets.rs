//! Ordinary spreadsheets, none of which may issue or move other grain than it states.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{RECEIPT_COUNT, TestCluster, Workspace};

const HEADER: &str = "receipt_number,holder,commodity,grade,quantity,unit,issue_date";

#[track_caller]
pub fn import_rows(
    workspace: &Workspace,
    rows: &str,
    options: &str,
    expected_status: i32,
) -> Value {
    fs::write(workspace.get_path("book.csv"), format!("{HEADER}{rows}")).unwrap();
    workspace.check_write(0, &format!("import book.csv {options}"), expected_status)
}

#[track_caller]
pub fn transfer_rows(
    workspace: &Workspace,
    text: &str,
    options: &str,
    expected_status: i32,
) -> Value {
    fs::write(workspace.get_path("sales.csv"), text).unwrap();
    let command = format!("transfer-file sales.csv {options}");
    workspace.check_write(14, &command, expected_status)
}

#[track_caller]
pub fn check_text(report: Value, expected: &str) {
    assert!(report.to_string().contains(expected), "{report}");
}

#[tokio::test]
async fn refuse_unknown_column_until_it_is_ignored() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let rows = ",Secured Party,Void\nW-1,7,corn,2,5000,bu,10/14/2026,8,Y\n";
    let report = import_rows(workspace, rows, "", 2);
    let options = "--ignore-column secured_party --ignore-column void";
    check_text(report, options);
    let report = import_rows(workspace, rows, options, 0);
    assert_eq!(report["ignored_columns"], json!(["secured_party", "void"]));
    assert_eq!(report["issued_count"], 1);
    let sales = "receipt_id,to,Void\n14,9,Y\n";
    check_text(
        transfer_rows(workspace, sales, "", 2),
        "--ignore-column void",
    );
    let report = transfer_rows(workspace, sales, "--ignore-column Void", 0);
    assert_eq!(report["committed_count"], 1);
}

#[tokio::test]
async fn refuse_future_issue_date() {
    let cluster = TestCluster::start().await;
    let report = import_rows(&cluster.workspace, "\nW-1,7,corn,2,50,t,10/14/2099", "", 1);
    assert_eq!(report["errors"][0]["column"], "issue_date");
    assert_eq!(report["issued_count"], 0);
}

#[tokio::test]
async fn report_that_reissued_number_is_cancelled() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let issue = "issue --receipt-number W-1 --holder 0 --commodity corn --grade 2 --quantity 5t --issue-date 2026-10-14";
    workspace.check_write(0, issue, 0);
    workspace.check_write(0, &format!("cancel --receipt {RECEIPT_COUNT}"), 0);
    check_text(workspace.check_write(0, issue, 1), "cancelled");
    let report = import_rows(workspace, "\nW-1,0,corn,2,5,t,2026-10-14", "", 0);
    assert_eq!(report["cancelled_lines"], json!([2]));
}

#[tokio::test]
async fn refuse_number_that_was_issued_with_other_separators() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let build_row = |number| format!("\n\"{number}\",7,corn,2,5,t,2026-10-14");
    import_rows(
        workspace,
        &(build_row("'1,001") + &build_row("A-2002")),
        "",
        0,
    );
    for (number, id) in [("1001", RECEIPT_COUNT), ("A-2.002", RECEIPT_COUNT + 1)] {
        let report = import_rows(workspace, &build_row(number), "", 1);
        assert_eq!(report["issued_count"], 0);
        check_text(report, &format!("receipt {id} was issued with this number"));
    }
    let issue = "issue --holder 7 --commodity corn --grade 2 --quantity 5t --issue-date 2026-10-14";
    let report = workspace.check_write(0, &format!("{issue} --receipt-number 1001"), 1);
    check_text(report, "apostrophe");
    let report = workspace.check_write(0, &format!("{issue} --receipt-number '1001"), 0);
    assert_eq!(report["issued_count"], 1);
    let report = import_rows(workspace, &build_row("1001"), "", 0);
    assert_eq!(report["existing_count"], 1);
}

#[tokio::test]
async fn name_bushel_weight_and_keep_it_with_the_receipt() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let rows = "\nCA-1,14,Oats,2 CW,6484.2,bu,2026-10-14";
    let report = import_rows(workspace, rows, "--dry-run", 0);
    let expected = json!([{"commodity": "oats", "unit": "bu", "pounds": 32}]);
    assert_eq!(report["unit_weights"], expected);
    let options = "--bushel-weight oats=34 --expect-total oats=6484.2bu";
    let report = import_rows(workspace, rows, options, 0);
    assert_eq!(report["unit_weights"][0]["pounds"], 34);
    assert_eq!(report["totals"]["oats"]["kg"], "100000.243948836");

    let sales = format!("receipt_id,to,quantity,unit\n{RECEIPT_COUNT},9,6484.2,bu");
    transfer_rows(workspace, &sales, "--dry-run", 0);
    let split = format!("split --receipt {RECEIPT_COUNT} --parts 100bu");
    workspace.check_write(14, &split, 0);
    let part = workspace.check_receipt(RECEIPT_COUNT + 1, "");
    assert_eq!(part["receipt"]["quantity"], 100 * 3_400);
}

#[tokio::test]
async fn distinguish_warehouse_numbers_from_ids_in_transfers() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    // The number of the first receipt is the id of the second.
    let rows = "\n201,14,corn,2,500,bu,2026-10-14\n202,14,corn,2,9000,bu,2026-10-14";
    import_rows(workspace, rows, "", 0);
    let sales = "Receipt #,To\n201,42\n";
    check_text(transfer_rows(workspace, sales, "", 2), "--site");
    transfer_rows(workspace, "receipt,receipt_number,to\n201,201,42", "", 1);
    transfer_rows(
        workspace,
        "site,receipt_number,to\n0,203,42\n1,201,42",
        "",
        1,
    );
    transfer_rows(workspace, sales, "--site 0", 0);
    let report = transfer_rows(workspace, "site,receipt_number,to\n0,0201,42", "", 0);
    assert_eq!(report["existing_count"], 1);
    workspace.check_receipt(200, "--holder 42");
    workspace.check_receipt(201, "--holder 14");
}

#[tokio::test]
async fn compare_stated_quantity_and_commodity_with_proof() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    import_rows(workspace, "\nW-1,14,corn,2,23,t,2026-10-14", "", 0);
    for (cells, expected_status) in [("5,t,corn", 1), ("23,t,rye", 1), ("23000,kg,maize", 0)] {
        let sales = format!("receipt_id,to,quantity,unit,commodity\n200,42,{cells}");
        let report = transfer_rows(workspace, &sales, "", expected_status);
        assert_eq!(report["committed_count"], 1 - expected_status);
    }
}

#[tokio::test]
async fn continue_transfers_after_buyer_has_resold_one() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    transfer_rows(workspace, "receipt_id,to\n14,9", "", 0);
    workspace.check_write(9, "transfer --receipt 14 --to 10", 0);
    transfer_rows(workspace, "receipt_id,to\n14,8\n64,9", "", 1);
    let report = transfer_rows(workspace, "receipt_id,to\n14,9\n64,9", "", 0);
    assert_eq!(
        [&report["existing_count"], &report["committed_count"]],
        [1, 1]
    );
}

#[tokio::test]
async fn count_rows_of_concurrent_run_as_done() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    transfer_rows(
        workspace,
        "receipt_id,to\n14,9\n64,9\n114,9",
        "--dry-run",
        0,
    );
    let command = "transfer-file sales.csv --registry net/registry.json --key key";
    let reports = std::thread::scope(|scope| {
        [(); 3]
            .map(|()| scope.spawn(|| workspace.check_command(command, 0)))
            .map(|thread| thread.join().unwrap())
    });
    let sum_field = |name| -> u64 {
        (reports.iter())
            .map(|report| report[name].as_u64().unwrap())
            .sum()
    };
    assert_eq!(["committed_count", "existing_count"].map(sum_field), [3, 6]);
}
