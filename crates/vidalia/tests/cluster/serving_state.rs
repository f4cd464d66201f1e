//! What an operator and a mirror answer while they are not current.

use std::time::Duration;

use reqwest::Method;
use rustix::process::Signal;
use vidalia_node::config::Config;
use vidalia_types::OperatorId;

use crate::harness::{TestCluster, send_request, wait_for_success, wait_until};

const TARGET: OperatorId = OperatorId(3);
const PEERS: [OperatorId; 3] = [OperatorId(0), OperatorId(1), OperatorId(2)];
/// Exceeds the age at which a block or a checkpoint is no longer current.
const EXPIRY_DELAY: Duration = Duration::from_millis(5_200);
const CURRENT_STATE_PATHS: [&str; 10] = [
    "/readyz",
    "/v1/receipts/1",
    "/v1/receipts/1/proof",
    "/v1/receipts/1/proof?min_period=1",
    "/v1/receipts/1/history",
    "/v1/accounts/1",
    "/v1/accounts/1/receipts",
    "/v1/sites/0",
    "/v1/sites/0/receipts",
    "/v1/changes",
];

async fn assert_statuses(base_url: &str, paths: &[&str], expected_status: u16) {
    for path in paths {
        let reply = send_request(Method::GET, &format!("{base_url}{path}"), "").await;
        let reply = reply.unwrap();
        assert_eq!(reply.status, expected_status, "{path}: {}", reply.text);
    }
}

/// Restarts `operators` without the secrets of their key epoch, so that they vote but cannot sign.
fn restart_without_shares(cluster: &mut TestCluster, operators: &[OperatorId]) {
    cluster.processes.kill_operators(operators).unwrap();
    for operator in operators {
        let config_file = &cluster.registry.operators[usize::from(operator.0)].config_file;
        let config = Config::load_file(config_file.as_ref().unwrap()).unwrap();
        for entry in std::fs::read_dir(config.secrets_directory)
            .unwrap()
            .flatten()
        {
            if entry.file_name().to_string_lossy().starts_with("epoch") {
                std::fs::remove_file(entry.path()).unwrap();
            }
        }
        cluster.processes.start_operator(*operator).unwrap();
    }
}

#[tokio::test]
async fn refuse_reads_after_missing_a_transfer_while_disconnected() {
    let mut cluster = TestCluster::start().await;
    let url = cluster.get_url(TARGET, "");
    let proof = wait_for_success(&format!("{url}/v1/receipts/1/proof"))
        .await
        .json;
    let period = &proof["checkpoint"]["period"];
    let checkpoint_path = format!("/v1/checkpoints/{period}");
    cluster
        .processes
        .signal_operator(TARGET, Signal::STOP)
        .unwrap();
    cluster
        .workspace
        .check_write(1, "transfer --receipt 1 --to 2", 0);
    cluster.processes.kill_operators(&PEERS).unwrap();
    tokio::time::sleep(EXPIRY_DELAY).await;
    cluster
        .processes
        .signal_operator(TARGET, Signal::CONT)
        .unwrap();
    assert_statuses(&url, &CURRENT_STATE_PATHS, 503).await;
    let proof_path = format!("/v1/receipts/1/proof?period={period}");
    assert_statuses(&url, &[&checkpoint_path, &proof_path, "/v1/blocks/1"], 200).await;

    cluster.processes.kill_operators(&[TARGET]).unwrap();
    cluster.processes.start_operator(TARGET).unwrap();
    wait_until("the log is replayed", async || {
        let status = wait_for_success(&format!("{url}/v1/status")).await.json;
        status["consensus"].is_object().then_some(())
    })
    .await;
    assert_statuses(&url, &CURRENT_STATE_PATHS, 503).await;
    assert_statuses(
        &url,
        &[
            "/v1/checkpoints/latest",
            "/v1/checkpoints/stream",
            "/v1/governance",
        ],
        503,
    )
    .await;

    for operator in PEERS {
        cluster.processes.start_operator(operator).unwrap();
    }
    let proof = wait_for_success(&format!("{url}/v1/receipts/1/proof")).await;
    assert_eq!(proof.json["receipt"]["holder"], 2);
}

#[tokio::test]
async fn fail_health_checks_while_blocks_commit_and_nothing_is_signed() {
    let mut cluster = TestCluster::start().await;
    let address = format!("127.0.0.1:{}", cluster.workspace.ports.base_port + 20);
    let _mirror = cluster.workspace.spawn_command(&format!(
        "mirror --registry net/registry.json --listen-address {address}"
    ));
    let (url, mirror_url) = (cluster.get_url(TARGET, ""), format!("http://{address}"));
    wait_for_success(&format!("{mirror_url}/readyz")).await;
    restart_without_shares(&mut cluster, &PEERS[..2]);
    tokio::time::sleep(EXPIRY_DELAY).await;
    // This route answers only from a recent block.
    wait_for_success(&format!("{url}/v1/receipts/1")).await;
    for url in [&url, &mirror_url] {
        assert_statuses(url, &["/readyz", "/v1/receipts/1/proof"], 503).await;
        assert_statuses(url, &["/v1/checkpoints/latest"], 200).await;
    }
    let operator = &cluster.registry.operators[usize::from(TARGET.0)];
    let config_file = operator.config_file.as_ref().unwrap().display();
    let report = cluster
        .workspace
        .check_command(&format!("status --config {config_file}"), 1);
    assert_eq!(report["status"]["restrictions"][0], "checkpoint_overdue");
    let report = cluster
        .workspace
        .check_command(&format!("doctor --config {config_file}"), 1);
    assert!(
        report.to_string().contains("newest signed period"),
        "{report}"
    );
    let admin_url = operator.admin_url.as_ref().unwrap();
    let metrics = wait_for_success(&format!("{admin_url}/metrics")).await.text;
    for line in [
        "vidalia_signing 0",
        "vidalia_ready 0",
        "vidalia_restriction{reason=\"checkpoint_overdue\"} 1",
    ] {
        assert!(metrics.contains(line), "{line}: {metrics}");
    }
}
