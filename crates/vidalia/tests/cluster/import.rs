//! `import`, `issue`, `export` and `totals`.

use std::{fs, ops::Range};

use rustix::process::Signal;
use serde_json::{Value, json};
use vidalia_types::OperatorId;

use crate::harness::{RECEIPT_COUNT, TestCluster, Workspace, wait_until};

const HEADER: &str = "receipt_number,holder,commodity,grade,quantity,unit,issue_date,pledgee\n";
const ROWS: &str = "A-0017,42,corn,US No. 2,25401.2,kg,2026-10-14,\n\
                    =A18,ACC-7-77,oats,US No. 1,1200.5,bu,2026-10-02,20\n";

#[track_caller]
fn import_text(workspace: &Workspace, text: &str, options: &str, expected_status: i32) -> Value {
    fs::write(workspace.get_path("book.csv"), text).unwrap();
    workspace.check_write(0, &format!("import book.csv {options}"), expected_status)
}

fn get_counts(report: &Value) -> [u64; 4] {
    ["row_count", "existing_count", "new_count", "issued_count"]
        .map(|name| report[name].as_u64().unwrap())
}

/// Returns the sorted rows of an export, without the generated receipts.
fn export_rows(workspace: &Workspace) -> Vec<String> {
    workspace.check_command(
        "export --registry net/registry.json --site 0 --output export.csv",
        0,
    );
    let text = fs::read_to_string(workspace.get_path("export.csv")).unwrap();
    let mut rows = Vec::from_iter(
        text.lines()
            .skip(1 + RECEIPT_COUNT as usize)
            .map(str::to_owned),
    );
    rows.sort();
    rows
}

#[tokio::test]
async fn import_once_with_pledges_and_exact_totals() {
    let cluster = TestCluster::start().await;
    let (workspace, book) = (&cluster.workspace, format!("{HEADER}{ROWS}"));
    let report = import_text(
        workspace,
        &book,
        "--dry-run --expect-total corn=25.4012t",
        0,
    );
    assert_eq!(get_counts(&report), [2, 0, 2, 0]);
    assert_eq!(
        report["totals"]["oats"],
        json!({"quantity": "1200.5", "unit": "bu", "kg": "17425.20448592", "by_unit": {"bu": "1200.5"}})
    );
    assert_eq!(
        get_counts(&import_text(workspace, &book, "", 0)),
        [2, 0, 2, 2]
    );
    workspace.check_receipt(RECEIPT_COUNT + 1, "--holder 7 --pledgee 20");

    // A later sale does not make the row new or different.
    workspace.check_write(42, &format!("transfer --receipt {RECEIPT_COUNT} --to 9"), 0);
    let saved_again = format!(
        "\u{feff}Book\r\n{}",
        book.replace(',', ";").replace("25401.2", "25.401,20")
    );
    // The other quantity still has a decimal point.
    import_text(workspace, &saved_again, "", 1);
    let saved_again = saved_again.replace("1200.5", "1200,5");
    assert_eq!(
        get_counts(&import_text(workspace, &saved_again, "", 0)),
        [2, 2, 0, 0]
    );
    let rows = export_rows(workspace);
    assert!(rows[0].starts_with("'=A18,7,oats,US No. 1,1200.5,bu,2026-10-02,20,active,201,201,"));
    assert!(rows[1].starts_with("A-0017,9,corn,US No. 2,25401.2,kg,2026-10-14,,active,200,200,"));
    let totals = workspace.check_command("totals --registry net/registry.json", 0);
    assert_eq!(
        totals["sites"][0]["totals"]["oats"]["by_unit"],
        json!({"lb": "38416"})
    );
}

#[tokio::test]
async fn name_every_bad_row_and_issue_nothing() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let issue = "issue --receipt-number A-0017 --holder 42 --commodity corn --grade 2 --quantity 10t --issue-date 2026-10-14";
    assert_eq!(
        workspace.check_write(0, issue, 0),
        json!({"receipt": RECEIPT_COUNT, "issued_count": 1})
    );
    assert_eq!(workspace.check_write(0, issue, 0)["issued_count"], 0);
    let error = &workspace.check_write(1, issue, 1)["error"];
    assert_eq!(error, "account 1 is not the warehouse of a site");

    let rows = "A-0017,42,corn,2,11,t,2026-10-14\nB-1,50,corn,2,1,t,2026-10-14\nC-1,1,corn,2,1,ton,2026-10-14\n\
                T-00000003,1,corn,2,1,t,2026-10-14\nD-1,1,rye,2,1,t,2026-10-14\n";
    let report = import_text(
        workspace,
        &format!("{HEADER}{rows}"),
        "--expect-total rye=2t",
        1,
    );
    let errors = report["errors"].as_array().unwrap();
    let locations = Vec::from_iter(
        errors
            .iter()
            .map(|error| json!([error["line"], error["column"]])),
    );
    assert_eq!(
        json!(locations),
        json!([
            [2, "receipt_number"],
            [3, "holder"],
            [4, "unit"],
            [5, "receipt_number"]
        ])
    );
    assert!(
        errors[0]["message"]
            .as_str()
            .unwrap()
            .contains(r#"(quantity "10", here "11")"#)
    );
    assert_eq!(
        report["error"],
        "expected a total of 2 t of rye, got 1 t; bad rows: 4"
    );
    assert_eq!(export_rows(workspace).len(), 1);
    assert!(
        import_text(workspace, "a,b\n", "", 2)["error"]
            .as_str()
            .unwrap()
            .contains("no header row")
    );
}

#[tokio::test]
async fn issue_each_row_once_across_killed_and_concurrent_runs() {
    const ROW_COUNT: u64 = 24_000;
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    // The same rows in other orders: requests of different runs have the same serials.
    let write_book = |name: &str, ranges: [Range<u64>; 2]| {
        let rows: String = (ranges.into_iter().flatten())
            .map(|index| format!("N-{index:05},1,rye,2,1.5,kg,2026-10-14\n"))
            .collect();
        fs::write(workspace.get_path(name), format!("{HEADER}{rows}")).unwrap();
        format!("import {name} --registry net/registry.json --key key")
    };
    let commands = [0, 254, 508]
        .map(|start| write_book(&format!("{start}.csv"), [start..ROW_COUNT, 0..start]));
    workspace.check_command("devnet-key --directory net --account 0 --output key", 0);
    let mut processes =
        [&commands[1], &commands[2]].map(|command| workspace.spawn_command(command));
    let has_started = async || {
        let site = cluster.get_path(OperatorId(0), "/v1/sites/0").await.json;
        (site["next_serial"].as_u64()? > RECEIPT_COUNT).then_some(())
    };
    wait_until("the import has started", has_started).await;
    processes[0].stop_process(Signal::KILL);
    workspace.check_command(&commands[0], 0);
    drop(processes);

    let rows = export_rows(workspace);
    assert!(
        rows.iter()
            .map(|row| row[2..7].parse::<u64>().unwrap())
            .eq(0..ROW_COUNT)
    );
    // With the cache of verified numbers, and with a corrupt one.
    for _ in 0..2 {
        let report = workspace.check_command(&commands[1], 0);
        assert_eq!(get_counts(&report), [ROW_COUNT, ROW_COUNT, 0, 0]);
        let mut cache = fs::read(workspace.get_path("key.issued")).unwrap();
        cache[1_000] ^= 1;
        fs::write(workspace.get_path("key.issued"), cache).unwrap();
    }
}

#[tokio::test]
async fn refuse_other_spellings_of_an_issued_number() {
    let cluster = TestCluster::start().await;
    let issue_number = |number: &str, expected_status| {
        let options = "--holder 1 --commodity corn --grade 2 --quantity 20t";
        let command = format!("issue --receipt-number {number} {options}");
        cluster.workspace.check_write(0, &command, expected_status)
    };
    issue_number("1001", 0);
    issue_number("A-0017", 0);
    for number in ["#1001", "No.1001", "A0017"] {
        let error = issue_number(number, 1)["error"].to_string();
        assert!(error.contains("in another spelling"), "{error}");
    }
    let book = format!("{HEADER}1001.,1,corn,2,20,t,2024-10-14,");
    assert_eq!(
        import_text(&cluster.workspace, &book, "", 1)["errors"][0]["line"],
        2
    );
    issue_number("\u{200b}", 2);
    assert_eq!(issue_number("'A17", 0)["issued_count"], 1);
}
