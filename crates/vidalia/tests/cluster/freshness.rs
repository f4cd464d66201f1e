//! Answers without a proof include what was acknowledged, and missing history is not an absence.

use std::{fs, time::Duration};

use rustix::process::Signal;
use vidalia_client::get_unix_ms;
use vidalia_devnet::ClusterPlan;
use vidalia_types::{
    Hash, OperatorId,
    limits::MAX_CLOCK_LEAD_MS,
    queries::{ChangePage, get_cursor_height},
};

use crate::harness::{Process, TestCluster, send_request, wait_for_success, wait_until};

const TARGET: OperatorId = OperatorId(3);
const PEERS: [OperatorId; 3] = [OperatorId(0), OperatorId(1), OperatorId(2)];

fn build_unknown_request_path() -> String {
    format!("/v1/requests/{}", Hash::default())
}

#[tokio::test]
async fn answer_from_a_block_that_no_leader_can_have_proposed_before_the_call() {
    let cluster = TestCluster::start().await;
    for _ in 0..3 {
        let (call_ms, reply) = wait_until("the feed answers", async || {
            let call = (get_unix_ms(), cluster.get_path(TARGET, "/v1/changes").await);
            (call.1.status == 200).then_some(call)
        })
        .await;
        let page: ChangePage = serde_json::from_value(reply.json).unwrap();
        let path = format!("/v1/blocks/{}", get_cursor_height(page.next_cursor).0 - 1);
        let block = cluster.get_path(TARGET, &path).await.json;
        let timestamp_ms = block["digest"]["record"]["timestamp_ms"].as_u64().unwrap();
        assert!(timestamp_ms >= call_ms + MAX_CLOCK_LEAD_MS, "{block}");
    }
}

#[tokio::test]
async fn include_acknowledged_transfer_in_history_while_the_log_is_stalled() {
    let mut cluster = TestCluster::start().await;
    let library = cluster.workspace.compile_library("stall_sync");
    let stall_file = cluster.workspace.get_path("stall");
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    let mut command = (cluster.workspace).build_command("node --config net/operator-3/config.toml");
    command.envs([("LD_PRELOAD", &library), ("STALL_FILE", &stall_file)]);
    let _node = Process(command.spawn().unwrap());
    let paths = ["/v1/receipts/1/history", "/v1/changes"];
    wait_for_success(&cluster.get_url(TARGET, paths[0])).await;

    fs::write(&stall_file, "").unwrap();
    let workspace = &cluster.workspace;
    workspace.check_write(1, "transfer --receipt 1 --to 2", 0);
    let replies = tokio::join!(
        cluster.get_path(TARGET, paths[0]),
        cluster.get_path(TARGET, paths[1])
    );
    fs::remove_file(&stall_file).unwrap();
    for reply in [replies.0, replies.1] {
        assert_eq!(reply.status, 503, "{}", reply.text);
    }
    for path in paths {
        let page = wait_for_success(&cluster.get_url(TARGET, path)).await.json;
        assert_eq!(page["changes"].as_array().unwrap().len(), 1, "{page}");
    }
}

#[tokio::test]
async fn deny_a_request_only_from_a_recent_block() {
    let cluster = TestCluster::start().await;
    for operator in PEERS {
        let processes = &cluster.processes;
        processes.signal_operator(operator, Signal::STOP).unwrap();
    }
    tokio::time::sleep(Duration::from_millis(1_200)).await;
    let path = build_unknown_request_path();
    let reply = cluster.get_path(TARGET, &path).await;
    for operator in PEERS {
        let processes = &cluster.processes;
        processes.signal_operator(operator, Signal::CONT).unwrap();
    }
    assert_eq!(reply.status, 503, "{}", reply.text);
}

#[tokio::test]
async fn call_no_period_unsigned_that_a_pruning_operator_has_missed() {
    let plan = ClusterPlan {
        parameters: vec!["snapshot_interval_periods=1".parse().unwrap()],
        ..ClusterPlan::default()
    };
    let mut cluster = TestCluster::start_with_plan(plan, |_| {}).await;
    let last = cluster.get_path(TARGET, "/v1/checkpoints/latest").await;
    let period = last.json["period"].as_u64().unwrap();
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    cluster.edit_config(TARGET, |config| config.prune_history = true);
    let [missed, later] = [3, 20].map(|offset| format!("/v1/checkpoints/{}", period + offset));
    crate::harness::wait_for_success(&cluster.get_url(OperatorId(1), &later)).await;
    cluster.processes.start_operator(TARGET).unwrap();
    let url = cluster.get_url(TARGET, &missed);
    let reply = wait_until("the operator answers", async || {
        let reply = send_request(reqwest::Method::GET, &url, "").await;
        reply.filter(|reply| reply.status != 503)
    })
    .await;
    assert!(reply.status == 200 || reply.status == 410, "{}", reply.json);
}

#[tokio::test]
async fn tell_pruned_history_from_history_that_is_not_fetched_yet() {
    let plan = ClusterPlan {
        parameters: vec!["snapshot_interval_periods=1".parse().unwrap()],
        ..ClusterPlan::default()
    };
    let mut cluster = TestCluster::start_with_plan(plan, |_| {}).await;
    let first = cluster.get_path(TARGET, "/v1/checkpoints/latest").await;
    let checkpoint_path = format!("/v1/checkpoints/{}", first.json["period"]);
    // A snapshot holds the digests of the result window.
    let window_ms = vidalia_types::limits::MAX_EXPIRY_MS;
    tokio::time::sleep(std::time::Duration::from_millis(window_ms + 15_000)).await;
    wait_until("an empty operator would fetch a snapshot", async || {
        let status = cluster.get_path(TARGET, "/v1/status").await.json;
        (status["height"].as_u64() > Some(150)).then_some(())
    })
    .await;
    let request_path = build_unknown_request_path();
    for (prune_history, expected) in [(true, [410; 4]), (false, [200, 404, 200, 200])] {
        cluster.processes.kill_operators(&[TARGET]).unwrap();
        let config = cluster.edit_config(TARGET, |config| config.prune_history = prune_history);
        fs::remove_dir_all(&config.data_directory).unwrap();
        fs::create_dir(&config.data_directory).unwrap();
        cluster.processes.start_operator(TARGET).unwrap();
        let fetch_first_answer = async |path: &str| {
            let url = cluster.get_url(TARGET, path);
            let fetch = async || send_request(reqwest::Method::GET, &url, "").await;
            let fetch_answer = async || fetch().await.filter(|reply| reply.status != 503);
            wait_until("the operator answers", fetch_answer)
                .await
                .status
        };
        let statuses = tokio::join!(
            fetch_first_answer("/v1/changes?last_height=1"),
            fetch_first_answer(&request_path),
            fetch_first_answer(&checkpoint_path),
            fetch_first_answer("/v1/blocks/1")
        );
        assert_eq!(
            [statuses.0, statuses.1, statuses.2, statuses.3],
            expected,
            "{prune_history}"
        );
    }
}
