//! Commands whose cost follows the active receipts, and accounts of any size.

use std::{
    fs,
    process::Stdio,
    sync::{Arc, Mutex},
};

use axum::http::{StatusCode, Uri};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use vidalia_devnet::ClusterPlan;
use vidalia_types::{OperatorId, api::InfoResponse, hash_parts, queries::MAX_PAGE_IDS};

use crate::{
    harness::{RECEIPT_COUNT, TestCluster},
    member_proxy::{Barrier, build_member_proxy},
};

const ISSUE: &str = "issue --holder 7 --commodity corn --grade 2 --quantity 9t --receipt-number";

/// Writes the registry file `name`, in which `edit_answer` changes the JSON of the first
/// `faulty_count` operators. Returns the paths of the JSON calls to all of them.
async fn start_proxies(
    cluster: &TestCluster,
    (name, faulty_count): (&str, u16),
    edit_answer: impl Fn(&Uri, &mut StatusCode, &mut Value) + Clone + Send + Sync + 'static,
) -> Arc<Mutex<Vec<String>>> {
    let (mut registry, paths) = (cluster.registry.clone(), Arc::new(Mutex::new(Vec::new())));
    for (operator, index) in registry.operators.iter_mut().zip(0..) {
        let (edit_answer, paths) = (edit_answer.clone(), paths.clone());
        let edit = move |uri: &Uri, status: &mut StatusCode, json: &mut Value| {
            paths.lock().unwrap().push(uri.path().to_owned());
            if index < faulty_count {
                edit_answer(uri, status, json);
            }
        };
        let router = build_member_proxy(cluster, OperatorId(index), Barrier::new(true), edit);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        operator.api_url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, router).into_future());
    }
    fs::write(
        cluster.workspace.get_path(name),
        json!(registry).to_string(),
    )
    .unwrap();
    paths
}

#[tokio::test]
async fn state_the_active_count_outside_the_fields_of_release_0_2_0() {
    let plan = ClusterPlan {
        active_receipts: Some(20),
        ..ClusterPlan::default()
    };
    let cluster = TestCluster::start_with_plan(plan, |_| {}).await;
    let json = cluster.get_path(OperatorId(1), "/v1/info").await.json;
    assert_eq!(json["test_state"].as_object().unwrap().len(), 4);
    let info: InfoResponse = serde_json::from_value(json).unwrap();
    let test_state = info.get_test_state().unwrap();
    assert_eq!(test_state.active_receipt_count, Some(20));
}

#[tokio::test(flavor = "multi_thread")]
async fn export_only_active_receipts_and_prove_that_none_is_missing() {
    let plan = ClusterPlan {
        active_receipts: Some(20),
        ..ClusterPlan::default()
    };
    let cluster = TestCluster::start_with_plan(plan, |_| {}).await;
    let workspace = &cluster.workspace;
    let period = &workspace.check_receipt(199, "--holder 49")["period"];
    workspace.check_write(49, "split --receipt 199 --parts 1t", 0);
    let path = format!("/v1/sites/0/active?period={period}");
    let earlier = cluster.get_path(OperatorId(1), &path).await.json;
    let ids = Vec::from_iter([0, 91].into_iter().chain(182..200));
    assert_eq!(earlier, json!({"receipts": ids, "next_cursor": null}));

    let omit_receipt = |uri: &Uri, _: &mut StatusCode, json: &mut Value| {
        let page = json!({"receipts": Vec::from_iter([0].into_iter().chain(182..199).chain([200, 201])), "next_cursor": null});
        match (uri.path(), json.get("digest")) {
            ("/v1/sites/0/active", None) => *json = page,
            ("/v1/sites/0/active", _) => {
                json["digest"] = json!(hash_parts(&[page.to_string().as_bytes()]))
            }
            _ => {}
        }
    };
    let paths = start_proxies(&cluster, ("one.json", 1), omit_receipt).await;
    let export = "export --site 0 --output book.csv --registry";
    assert_eq!(
        workspace.check_command(&format!("{export} one.json"), 0)["row_count"],
        21
    );
    assert!(
        !paths
            .lock()
            .unwrap()
            .contains(&"/v1/sites/0/receipts".to_owned())
    );
    start_proxies(&cluster, ("all.json", 4), omit_receipt).await;
    workspace.check_failure(&format!("{export} all.json"), 3, "do not add up");
    let report = workspace.check_command(&format!("{export} one.json --include-retired"), 0);
    assert_eq!(report["row_count"], RECEIPT_COUNT + 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn issue_each_number_once_for_concurrent_clerks_beside_a_lying_member() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    workspace.check_write(0, &format!("{ISSUE} 1001"), 0);
    let hide_matches = |_: &Uri, _: &mut StatusCode, json: &mut Value| {
        if let Some(serials) = json.get_mut("serials") {
            *serials = json!([]);
        }
    };
    start_proxies(&cluster, ("one.json", 1), hide_matches).await;
    let numbers = ["A-1", "A-2", "a-1", "A-3", "A-1", "1001", "A-4", "A-2"];
    let clerks = numbers.map(|number| {
        let arguments = format!("{ISSUE} {number} --registry one.json --key key --json");
        (workspace
            .build_command(&arguments)
            .stdout(Stdio::piped())
            .spawn())
        .unwrap()
    });
    let reports = clerks.map(|clerk| {
        let output = clerk.wait_with_output().unwrap();
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice::<Value>(&output.stdout).unwrap()
    });
    let ids = reports.each_ref().map(|report| &report["receipt"]);
    assert_eq!(
        [ids[2], ids[4], ids[5], ids[7]],
        [ids[0], ids[0], &json!(RECEIPT_COUNT), ids[1]]
    );
    let totals = workspace.check_command("totals --registry net/registry.json", 0);
    assert_eq!(totals["sites"][0]["issued_count"], RECEIPT_COUNT + 5);
    for (number, expected_text) in [("1.001", "separators"), ("T-00000003", "different content")] {
        workspace.check_failure(
            &format!("{ISSUE} {number} --registry one.json --key key"),
            1,
            expected_text,
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn read_the_whole_book_only_while_no_operator_has_a_number_index() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    workspace.check_write(0, &format!("{ISSUE} A-1"), 0);
    let refuse_lookup = |uri: &Uri, status: &mut StatusCode, json: &mut Value| {
        if uri.path().ends_with("/numbers") {
            (*status, *json) = (
                StatusCode::NOT_IMPLEMENTED,
                json!({"code": "disabled", "message": ""}),
            );
        }
    };
    for (faulty_count, number, expected_count) in [(0, "A-2", 1), (4, "A-1", 0), (4, "A-3", 1)] {
        let paths = start_proxies(&cluster, ("proxies.json", faulty_count), refuse_lookup).await;
        let report = workspace.check_command(
            &format!("{ISSUE} {number} --registry proxies.json --key key"),
            0,
        );
        assert_eq!(report["issued_count"], expected_count, "{number}");
        // A read of the whole book starts with the number of generated receipts.
        assert_eq!(
            paths.lock().unwrap().contains(&"/v1/info".to_owned()),
            faulty_count > 0
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn prove_and_export_more_receipts_than_one_page_of_ids() {
    let receipt_count = MAX_PAGE_IDS as u64 + 300;
    let plan = ClusterPlan {
        receipts: Some(receipt_count),
        accounts: Some(1),
        ..ClusterPlan::default()
    };
    let cluster = TestCluster::start_with_plan(plan, |_| {}).await;
    let (workspace, key) = (&cluster.workspace, cluster.registry.group_public_key);
    let end_early = |_: &Uri, _: &mut StatusCode, json: &mut Value| {
        if json.get("counts").is_some() && json.get("next_cursor").is_none() {
            json["receipts"] = json!([]);
        }
    };
    start_proxies(&cluster, ("one.json", 1), end_early).await;
    let report = workspace.check_command(
        "holdings --registry one.json --account 0 --output portfolio",
        0,
    );
    assert_eq!(
        report["receipts"].as_array().unwrap().len() as u64,
        receipt_count
    );
    let verify = format!(
        "verify portfolio --group-key {key} --account 0 --period {}",
        report["period"]
    );
    assert_eq!(
        workspace.check_command(&verify, 0)["receipts"],
        report["receipts"]
    );
    let text = fs::read_to_string(workspace.get_path("portfolio")).unwrap();
    let last_page = text.rfind(r#",{"receipts":"#).unwrap();
    for (edited, expected_code) in [
        (format!("{}]}}}}", &text[..last_page]), "incomplete"),
        (format!("{text}{{}}"), "malformed"),
        (
            text.replacen(r#""pledgee":null"#, r#""pledgee":0"#, 1),
            "invalid_path",
        ),
    ] {
        fs::write(workspace.get_path("portfolio"), edited).unwrap();
        assert_eq!(workspace.check_command(&verify, 1)["code"], expected_code);
    }
    let export = "export --registry net/registry.json --site 0 --output book.csv";
    assert_eq!(
        workspace.check_command(export, 0)["row_count"],
        receipt_count
    );
}
