//! Repeated `issue`, `import` and `transfer-file` commands report exactly what has applied.

use std::{
    io::{self, Read, Write},
    process::Command,
};

use axum::http::{StatusCode, Uri};
use borsh::{BorshDeserialize, BorshSerialize};
use jiff::{Timestamp, tz::Offset};
use serde_json::{Value, json};
use vidalia_client::ProofTarget;
use vidalia_crypto::derive_test_account_key;
use vidalia_devnet::ClusterPlan;
use vidalia_storage::{DiskFileSystem, read_atomic_file, write_atomic_file};
use vidalia_system::files::write_json;
use vidalia_types::{
    AccountId, ByteString, CommodityId, Issuance, Operation, OperatorId, Signer, SiteId, Unit,
};

use crate::{
    faulty_operator::replace_operator,
    harness::{EXECUTABLE, RECEIPT_COUNT, TestCluster, Workspace},
    member_proxy::{Barrier, build_member_proxy},
    spreadsheets::{check_text, import_rows, transfer_rows},
};

const ISSUE: &str = "issue --receipt-number W-1 --holder 0 --commodity corn --grade 2";
const CACHE_VERSION: u32 = 5;

#[tokio::test]
async fn refuse_transfer_of_retired_receipt_to_its_last_holder() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    workspace.check_write(5, "split --receipt 5 --parts 1kg", 0);
    workspace.check_write(0, "cancel --receipt 0", 0);
    for (row, expected) in [("5,5", "it is split"), ("0,0", "it is cancelled")] {
        let report = transfer_rows(workspace, &format!("receipt_id,to\n{row}"), "", 1);
        check_text(report, expected);
    }
    let delivery = "receipt_id,to\n14,0";
    transfer_rows(workspace, delivery, "", 0);
    workspace.check_write(0, "cancel --receipt 14", 0);
    let report = transfer_rows(workspace, delivery, "", 0);
    assert_eq!(report["existing_count"], 1);
}

#[tokio::test]
async fn repeat_issue_with_default_date_on_later_day() {
    let cluster = TestCluster::start().await;
    let run_issue = |options: &str, expected_status| {
        (cluster.workspace).check_write(0, &format!("{ISSUE} {options}"), expected_status)
    };
    run_issue("--quantity 5t --issue-date 2024-10-14", 0);
    assert_eq!(run_issue("--quantity 5t", 0)["issued_count"], 0);
    check_text(run_issue("--quantity 6t", 1), "(quantity");
    let report = run_issue("--quantity 5t --issue-date 2024-10-15", 1);
    check_text(report, "(issue_date");
}

#[tokio::test]
async fn repeat_import_with_other_spelling_of_number() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    import_rows(workspace, "\n0017,7,corn,2,5,t,2024-10-14", "", 0);
    let report = import_rows(workspace, "\n17,7,corn,2,5,kg,2024-10-14", "", 1);
    check_text(report, "(unit");
    let rows = "\n17,7,corn,2,5,t,2024-10-14\n18,7,corn,2,5,t,2024-10-14";
    let report = import_rows(workspace, rows, "", 0);
    assert_eq!([&report["existing_count"], &report["issued_count"]], [1, 1]);
}

#[tokio::test]
async fn report_number_as_cancelled_after_its_last_part() {
    let cluster = TestCluster::start().await;
    let (workspace, issue) = (&cluster.workspace, format!("{ISSUE} --quantity 5t"));
    let issue = format!("{issue} --issue-date 2024-10-14");
    workspace.check_write(0, &issue, 0);
    for id in [RECEIPT_COUNT, RECEIPT_COUNT + 2] {
        workspace.check_write(0, &format!("split --receipt {id} --parts 1t"), 0);
    }
    for (offset, expected_status) in [(1, 0), (3, 0), (4, 1)] {
        let command = format!("cancel --receipt {}", RECEIPT_COUNT + offset);
        workspace.check_write(0, &command, 0);
        workspace.check_write(0, &issue, expected_status);
    }
    let report = import_rows(workspace, "\nW-1,0,corn,2,5,t,2024-10-14", "", 0);
    assert_eq!(report["cancelled_lines"], json!([2]));
}

#[tokio::test]
async fn check_limit_of_totals_before_import() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let client = cluster.create_client();
    let site = client
        .fetch_site_proof(SiteId(0), ProofTarget::Latest)
        .await;
    let existing_count = site.unwrap().leaf.totals.len();
    let build_rows = |count: usize| {
        let build_row = |id| format!("\nW{id},7,commodity {id},2,5,kg,2024-10-14");
        String::from_iter((1_000..1_000 + count).map(build_row))
    };
    let report = import_rows(workspace, &build_rows(257 - existing_count), "--dry-run", 1);
    check_text(report, "limit of 256");
    import_rows(workspace, &build_rows(256 - existing_count), "", 0);
}

#[tokio::test]
async fn refuse_transfer_by_number_that_site_has_repeated() {
    let cluster = TestCluster::start().await;
    let (workspace, client) = (&cluster.workspace, cluster.create_client());
    // Other software issues these. Receipt 14 is generated with the last number.
    let issuances = (["0017", "17", "18", "T-00000014"]
        .into_iter()
        .zip(RECEIPT_COUNT..))
    .map(|(number, serial)| {
        Operation::Issue(Box::new(Issuance {
            site: SiteId(0),
            serial,
            holder: AccountId(14),
            pledgee: None,
            commodity: CommodityId(0),
            quantity: 1,
            unit: Unit::Gram,
            terms: ByteString(json!({"receipt_number": number}).to_string().into()),
        }))
    });
    let (key, signer) = (
        derive_test_account_key(AccountId(0)),
        Signer::Account(AccountId(0)),
    );
    let request = client
        .sign_operations(&key, signer, issuances.collect())
        .await;
    client.submit_request(&request.unwrap()).await.unwrap();
    let sales = "receipt_number,to\n17,9\n18,9\nT-00000014,9";
    let report = transfer_rows(workspace, sales, "--site 0", 1);
    let errors = report["errors"].as_array().unwrap();
    assert_eq!(
        Vec::from_iter(errors.iter().map(|error| &error["line"])),
        [2, 4]
    );
    check_text(report, "more than once");
    let sales = format!("receipt_id,receipt_number,to\n{},17,9", RECEIPT_COUNT + 1);
    transfer_rows(workspace, &sales, "", 0);
}

#[tokio::test]
#[ignore = "needs the program faketime"]
async fn issue_with_date_of_registry_despite_slow_clock() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    workspace.check_command("devnet-key --directory net --account 0 --output key", 0);
    let get_today = || Offset::UTC.to_datetime(Timestamp::now()).date();
    let first_date = get_today();
    let output = Command::new("faketime")
        .args(["--exclude-monotonic", "-f", "-400d", EXECUTABLE])
        .args(format!("{ISSUE} --quantity 5t --registry net/registry.json --key key").split(' '))
        .current_dir(workspace.get_path("."))
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let report = workspace.check_receipt(RECEIPT_COUNT, "").to_string();
    let has_date = [first_date, get_today()].map(|date| report.contains(&format!("{date}\\\"")));
    assert!(has_date.contains(&true), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn repeat_transfer_file_with_pruned_titles() {
    let plan = ClusterPlan {
        operators: Some(1),
        ..ClusterPlan::default()
    };
    let cluster = TestCluster::start_with_plan(plan, |_| {}).await;
    let workspace = &cluster.workspace;
    transfer_rows(workspace, "receipt_id,to\n14,9\n64,9", "", 0);
    for (account, id) in [(9, 14), (9, 64), (10, 64)] {
        workspace.check_write(
            account,
            &format!("transfer --receipt {id} --to {}", account + 1),
            0,
        );
    }
    // The proxy has only the last two requests of each title.
    let prune_title = |uri: &Uri, status: &mut StatusCode, page: &mut Value| {
        if (uri.query()).is_some_and(|query| query.contains("last_height")) {
            *page = json!({"code": "period_expired", "message": "pruned"});
            *status = StatusCode::GONE;
        } else if uri.path().ends_with("/title") {
            let requests = page["requests"].as_array_mut().unwrap();
            requests.drain(..requests.len() - 2);
            page["test_genesis"].take();
        }
    };
    let router = build_member_proxy(&cluster, OperatorId(0), Barrier::new(true), prune_title);
    let registry = replace_operator(&cluster, router).await;
    write_json(&workspace.get_path("net/registry.json"), &registry).unwrap();
    let report = transfer_rows(workspace, "receipt_id,to\n14,9\n64,9", "", 1);
    assert_eq!(
        [&report["existing_count"], &report["errors"][0]["line"]],
        [1, 3]
    );
    check_text(report, "is pruned");
}

#[tokio::test]
async fn name_row_whose_sale_no_operator_has_indexed() {
    let plan = ClusterPlan {
        operators: Some(1),
        ..ClusterPlan::default()
    };
    let cluster = TestCluster::start_with_plan(plan, |processes| {
        let (layout, operator) = (processes.get_layout(), OperatorId(0));
        let mut config = layout.load_config(operator).unwrap();
        config.queries.history_index_mib = Some(0);
        config.save_file(&layout.get_config_file(operator)).unwrap();
    })
    .await;
    let workspace = &cluster.workspace;
    transfer_rows(workspace, "receipt_id,to\n14,9", "", 0);
    workspace.check_write(9, "split --receipt 14 --parts 1kg", 0);
    let report = transfer_rows(workspace, "receipt_id,to\n14,9\n64,9", "", 1);
    assert_eq!(report["errors"][0]["line"], 2, "{report}");
    check_text(report, "delete the row");
}

/// The content of `KEY_FILE.issued`, whose first 32 bytes identify the registry and the site.
struct CacheBytes(Vec<u8>);

impl BorshDeserialize for CacheBytes {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes).map(|_| Self(bytes))
    }
}

impl BorshSerialize for CacheBytes {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.0)
    }
}

/// Imports enough rows for a cache: the number `first_number`, then the same ones in every call.
fn import_cached_rows(workspace: &Workspace, first_number: &str) -> (Value, CacheBytes) {
    let numbers = (0..2_000).map(|index| format!("W{index}"));
    let rows = String::from_iter(
        (std::iter::once(first_number.to_owned()).chain(numbers))
            .map(|number| format!("\n{number},7,corn,2,5,kg,2024-10-14")),
    );
    let report = import_rows(workspace, &rows, "", 0);
    let directory = DiskFileSystem::open(workspace.get_path(".")).unwrap();
    let cache = read_atomic_file(&directory, "key.issued", CACHE_VERSION);
    (report, cache.unwrap().unwrap())
}

#[tokio::test]
async fn ignore_cache_of_abandoned_chain() {
    // A second registry stands in for the blocks that a restart has declared lost.
    let (_, mut lost_cache) = import_cached_rows(&TestCluster::start().await.workspace, "LOST-1");
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let directory = DiskFileSystem::open(workspace.get_path(".")).unwrap();
    let (_, cache) = import_cached_rows(workspace, "NEW-1");
    lost_cache.0[..32].copy_from_slice(&cache.0[..32]);
    // The cache of this chain is used, so a repetition has no reason to extend it.
    let row = "\nLATER-1,7,corn,2,5,kg,2024-10-14";
    import_rows(workspace, row, "", 0);
    assert!(import_cached_rows(workspace, "NEW-1").1.0 == cache.0);
    // One of version 2, which claims the same serials and no number, is rebuilt.
    let earlier_cache = CacheBytes([&cache.0[..48], &[0; 4]].concat());
    write_atomic_file(&directory, "key.issued", 2, &earlier_cache).unwrap();
    assert_eq!(import_cached_rows(workspace, "NEW-1").0["issued_count"], 0);
    for (number, expected_count) in [("NEW-1", 0), ("LOST-1", 1)] {
        write_atomic_file(&directory, "key.issued", CACHE_VERSION, &lost_cache).unwrap();
        let (report, _) = import_cached_rows(workspace, number);
        assert_eq!(report["issued_count"], expected_count, "{number}");
    }
}
