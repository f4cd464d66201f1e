//! What an operator answers about data that it lacks, and that others may have.

use std::{collections::BTreeSet, fs, time::Duration};

use reqwest::Method;
use vidalia_client::get_unix_ms;
use vidalia_devnet::ClusterPlan;
use vidalia_types::{OperatorId, Period};

use crate::harness::{RECEIPT_COUNT, TestCluster, send_request, wait_for_success, wait_until};

const PEER: OperatorId = OperatorId(0);
const TARGET: OperatorId = OperatorId(3);

async fn start_pruning_cluster() -> TestCluster {
    let plan = ClusterPlan {
        parameters: vec!["snapshot_interval_periods=1".parse().unwrap()],
        prune_history: true,
        ..ClusterPlan::default()
    };
    TestCluster::start_with_plan(plan, |_| {}).await
}

/// Returns the next `count` periods, once the peer has signed the period after them.
async fn wait_for_periods(cluster: &TestCluster, count: u64) -> std::ops::Range<u64> {
    let first = Period::from_timestamp(get_unix_ms()).0 + 1;
    let path = format!("/v1/checkpoints/{}?wait_ms=5000", first + count);
    wait_for_success(&cluster.get_url(PEER, &path)).await;
    first..first + count
}

#[tokio::test]
async fn call_no_period_unsigned_that_was_signed_before_a_rebuild() {
    let mut cluster = start_pruning_cluster().await;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    let config = cluster.processes.get_layout().load_config(TARGET).unwrap();
    fs::remove_dir_all(&config.data_directory).unwrap();
    fs::create_dir(&config.data_directory).unwrap();
    let period = wait_for_periods(&cluster, 8).await.start;
    cluster.processes.start_operator(TARGET).unwrap();
    wait_for_success(&cluster.get_url(TARGET, "/readyz")).await;
    for route in [
        "receipts/1/proof",
        "receipts/1/title",
        "accounts/1/proof",
        "accounts/1/portfolio",
        "accounts/1/receipts",
        "sites/0/active",
        "sites/suspended",
    ] {
        let reply = (cluster.get_path(TARGET, &format!("/v1/{route}?period={period}"))).await;
        let is_expected = [200, 410, 429, 503].contains(&reply.status.as_u16());
        assert!(is_expected, "{route}: {}", reply.text);
    }
}

#[tokio::test]
async fn end_the_stream_of_a_pruning_operator_that_missed_checkpoints() {
    let cluster = start_pruning_cluster().await;
    let signal_target = |signal| cluster.processes.signal_operator(TARGET, signal).unwrap();
    // The client of the harness has a timeout for the whole response.
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let call = http.get(cluster.get_url(TARGET, "/v1/checkpoints/stream"));
    let mut stream = call.send().await.unwrap().error_for_status().unwrap();
    signal_target(rustix::process::Signal::STOP);
    let mut missing = BTreeSet::from_iter(wait_for_periods(&cluster, 22).await);
    signal_target(rustix::process::Signal::CONT);
    let read_events = async {
        let mut text = String::new();
        while !missing.is_empty()
            && let Some(chunk) = stream.chunk().await.unwrap()
        {
            text += str::from_utf8(&chunk).unwrap();
            missing.retain(|period| !text.contains(&format!("id: {period}\n")));
        }
    };
    let result = tokio::time::timeout(crate::harness::TIMEOUT, read_events).await;
    assert!(result.is_ok(), "the stream continues without {missing:?}");
}

#[tokio::test]
async fn deny_no_serial_without_a_recent_block() {
    let mut cluster = TestCluster::start().await;
    let build_path = |serial| format!("/v1/sites/0/serials?first_serial={serial}&count=1");
    let path = build_path(RECEIPT_COUNT);
    let is_denied = async || (cluster.get_path(PEER, &path).await.status == 404).then_some(());
    wait_until("the serial is reported as not issued", is_denied).await;
    // The peer cannot tell this from a disconnection, during which the serial may be issued.
    (cluster.processes.kill_operators(&[2, 3].map(OperatorId))).unwrap();
    let reply = cluster.get_path(PEER, &path).await;
    assert_eq!(reply.json["code"], "not_ready", "{}", reply.text);
}

#[tokio::test]
async fn name_the_period_up_to_which_a_proof_lacks_a_serial() {
    let cluster = TestCluster::start().await;
    let period = wait_for_periods(&cluster, 1).await.start;
    let url = cluster.get_url(PEER, &format!("/v1/sites/0/proofs?period={period}"));
    let body = format!(r#"{{"first_serial": {RECEIPT_COUNT}, "count": 1}}"#);
    let reply = send_request(Method::POST, &url, body).await.unwrap();
    let expected = format!("site 0 has not issued serial {RECEIPT_COUNT} up to period {period}");
    assert_eq!(reply.json["message"], expected);
}

#[tokio::test]
async fn serve_history_of_a_receipt_up_to_a_named_height_in_a_halt() {
    let mut cluster = TestCluster::start().await;
    let written = (cluster.workspace).check_write(1, "transfer --receipt 1 --to 2", 0);
    let path = format!("/v1/receipts/1/history?last_height={}", written["height"]);
    let expected = wait_for_success(&cluster.get_url(PEER, &path)).await.json;
    (cluster.processes.kill_operators(&[2, 3].map(OperatorId))).unwrap();
    // Exceeds the age at which a block is no longer current.
    tokio::time::sleep(Duration::from_secs(6)).await;
    assert_eq!(cluster.get_path(PEER, &path).await.json, expected);
    assert_eq!(
        cluster
            .get_path(PEER, "/v1/receipts/1/history")
            .await
            .status,
        503
    );
}
