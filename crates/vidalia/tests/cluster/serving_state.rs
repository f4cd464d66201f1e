//! What an operator and a mirror answer while they are not current.

use std::{path::PathBuf, time::Duration};

use reqwest::Method;
use rustix::process::Signal;
use serde_json::json;
use vidalia_client::get_unix_ms;
use vidalia_types::{Acknowledgment, OperatorId, Outcome, limits::MAX_EXPIRY_MS};

use crate::harness::{TestCluster, send_request, wait_for_success, wait_until};
use crate::http_api::{encode_hex, post_json, sign_transfer};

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

/// Repeats a read only after status 429, which an operator returns for some seconds after its
/// execution was delayed, as by `SIGSTOP`.
async fn assert_statuses(base_url: &str, paths: &[&str], expected_status: u16) {
    for path in paths {
        let reply = wait_until("the operator sheds no reads", async || {
            let reply = send_request(Method::GET, &format!("{base_url}{path}"), "").await;
            Some(reply.unwrap()).filter(|reply| reply.status != 429)
        })
        .await;
        assert_eq!(reply.status, expected_status, "{path}: {}", reply.text);
    }
}

/// Restarts `operators` without the secrets of their key epoch, so that they vote but cannot sign.
/// Returns the removed files.
fn restart_without_shares(
    cluster: &mut TestCluster,
    operators: &[OperatorId],
) -> Vec<(PathBuf, Vec<u8>)> {
    cluster.processes.kill_operators(operators).unwrap();
    let mut files = Vec::new();
    for operator in operators {
        let config = cluster
            .processes
            .get_layout()
            .load_config(*operator)
            .unwrap();
        for entry in std::fs::read_dir(config.secrets_directory)
            .unwrap()
            .flatten()
        {
            if entry.file_name().to_string_lossy().starts_with("epoch") {
                files.push((entry.path(), std::fs::read(entry.path()).unwrap()));
                std::fs::remove_file(entry.path()).unwrap();
            }
        }
        cluster.processes.start_operator(*operator).unwrap();
    }
    files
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
    // The others may have continued without this operator.
    assert_statuses(
        &url,
        &["/v1/checkpoints/9999999999", "/v1/blocks/999999"],
        503,
    )
    .await;

    cluster.processes.kill_operators(&[TARGET]).unwrap();
    cluster.processes.start_operator(TARGET).unwrap();
    wait_until("the log is replayed", async || {
        let status = wait_for_success(&format!("{url}/v1/status")).await.json;
        status["consensus"].is_object().then_some(())
    })
    .await;
    assert_statuses(&url, &CURRENT_STATE_PATHS, 503).await;
    // A restarted operator proves the periods from its last checkpoint on.
    let latest = wait_for_success(&format!("{url}/v1/checkpoints/latest")).await;
    let proof_path = format!("/v1/receipts/1/proof?period={}", latest.json["period"]);
    assert_statuses(&url, &["/v1/governance", &proof_path], 200).await;
    let stream = crate::harness::create_http_client().get(format!("{url}/v1/checkpoints/stream"));
    assert_eq!(stream.send().await.unwrap().status(), 200);
    assert_statuses(&url, &CURRENT_STATE_PATHS, 503).await;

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

#[tokio::test]
async fn acknowledge_transfer_after_signing_outage_that_outlasts_the_result_window() {
    let mut cluster = TestCluster::start().await;
    let files = restart_without_shares(&mut cluster, &PEERS[..2]);
    let request = sign_transfer(&cluster, 1, get_unix_ms() + 50_000);
    let body = json!({"request": encode_hex(&request)});
    // The lane is closed while the operator does not vote, or the restarts delay its links.
    let reply = wait_until("the lane is open", async || {
        let reply = post_json(&cluster, TARGET, "/v1/requests?wait_ms=0", body.clone()).await;
        (reply.status != 429).then_some(reply)
    })
    .await;
    assert_eq!(reply.status, 202, "{reply:?}");
    wait_until("the transfer has executed", async || {
        let receipt = cluster.get_path(TARGET, "/v1/receipts/1").await.json;
        (receipt["version"] == 1).then_some(())
    })
    .await;
    tokio::time::sleep(Duration::from_millis(MAX_EXPIRY_MS + 2_000)).await;
    let path = format!("/v1/requests/{}", request.id);
    assert_eq!(cluster.get_path(TARGET, &path).await.status, 202);
    let other = json!({"request": encode_hex(&sign_transfer(&cluster, 2, get_unix_ms() + 50_000))});
    let reply = post_json(&cluster, TARGET, "/v1/requests", other).await;
    assert_eq!(reply.status, 503, "{reply:?}");

    let operators = [&PEERS[..], &[TARGET]].concat();
    cluster.processes.kill_operators(&operators).unwrap();
    for (path, bytes) in files {
        std::fs::write(path, bytes).unwrap();
    }
    for operator in operators {
        cluster.processes.start_operator(operator).unwrap();
    }
    cluster.wait_until_signing().await;
    let reply = wait_until("the transfer is acknowledged", async || {
        Some(cluster.get_path(TARGET, &path).await).filter(|reply| reply.status == 200)
    })
    .await;
    let acknowledgment: Acknowledgment =
        serde_json::from_value(reply.json["acknowledgment"].clone()).unwrap();
    let client = cluster.create_client();
    client
        .get_verifier()
        .verify_acknowledgment(&acknowledgment, &request.id)
        .unwrap();
    assert_eq!(acknowledgment.result.outcome, Outcome::Committed);
    let retry = post_json(&cluster, PEERS[0], "/v1/requests?wait_ms=30000", body).await;
    assert_eq!(retry.json, reply.json);
}

#[tokio::test]
async fn keep_acknowledged_transfer_after_a_quorum_restores_backups() {
    let mut cluster = TestCluster::start().await;
    let directories = PEERS.map(|id| {
        let data = cluster.registry.operators[usize::from(id.0)]
            .data_directory
            .clone()
            .unwrap();
        (data.with_extension("backup"), data)
    });
    cluster.processes.kill_operators(&PEERS).unwrap();
    for (operator, (backup, data)) in PEERS.iter().zip(&directories) {
        std::fs::create_dir(backup).unwrap();
        for entry in std::fs::read_dir(data).unwrap().flatten() {
            std::fs::copy(entry.path(), backup.join(entry.file_name())).unwrap();
        }
        cluster.processes.start_operator(*operator).unwrap();
    }
    cluster.wait_until_signing().await;
    cluster
        .workspace
        .check_write(1, "transfer --receipt 1 --to 2", 0);
    cluster
        .processes
        .kill_operators(&[&PEERS[..], &[TARGET]].concat())
        .unwrap();
    for (operator, (backup, data)) in PEERS.iter().zip(&directories) {
        std::fs::remove_dir_all(data).unwrap();
        std::fs::rename(backup, data).unwrap();
        cluster.processes.start_operator(*operator).unwrap();
    }
    tokio::time::sleep(EXPIRY_DELAY).await;
    for operator in PEERS {
        let status = wait_until("the log is replayed", async || {
            let status = wait_for_success(&cluster.get_url(operator, "/v1/status"))
                .await
                .json;
            status["consensus"].is_object().then_some(status)
        })
        .await;
        assert_eq!(status["restrictions"][0], "behind_signed_block", "{status}");
    }
    cluster.processes.start_operator(TARGET).unwrap();
    cluster.wait_until_signing().await;
    cluster.workspace.check_receipt(1, "--holder 2");
}
