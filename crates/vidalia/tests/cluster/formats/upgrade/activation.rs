//! The activation of protocol versions.

use vidalia_ceremony::OperatorSecrets;
use vidalia_client::get_unix_ms;
use vidalia_devnet::LocalCluster;
use vidalia_governance::{Change, GovernanceOperation, GovernanceSummary, Proposal};
use vidalia_storage::DiskFileSystem;
use vidalia_types::{OperatorId, ProtocolVersion, Signer};

use super::{
    cluster::{MEMBERS, UpgradedCluster},
    release::ReleasedRegistry,
};
use crate::harness::{TestCluster, wait_until};

#[tokio::test]
async fn activate_version_4_from_version_1_with_one_member_offline() {
    let (online, offline) = (&MEMBERS[..3], MEMBERS[3]);
    let mut cluster = UpgradedCluster::start(ReleasedRegistry::copy_files(), online).await;
    for operator in online {
        cluster
            .wait_for_status(*operator, "/protocol/version", 4)
            .await;
    }
    let workspace = &cluster.release.workspace;
    workspace.check_write(6, "release --receipt 5", 0);
    let command = "governance propose --config net/operator-0/config.toml protocol-version 4";
    assert_eq!(workspace.check_command(command, 0)["version"], 4);

    // Operator 0 replays the activation, and the other catches up across it.
    cluster.processes.kill_operators(&MEMBERS[..1]).unwrap();
    for operator in [MEMBERS[0], offline] {
        cluster.processes.start_operator(operator).unwrap();
        cluster
            .wait_for_status(operator, "/protocol/version", 4)
            .await;
        cluster.wait_for_status(operator, "/signing", true).await;
    }
    cluster.write_registry_file(&MEMBERS);
    cluster.processes.kill_operators(&MEMBERS[1..2]).unwrap();
    let workspace = &cluster.release.workspace;
    workspace.check_write(5, "transfer --receipt 5 --to 7", 0);
    workspace.check_receipt(5, "--holder 7");
}

#[tokio::test]
async fn stop_before_first_block_of_unsupported_version_at_each_start() {
    let mut cluster = TestCluster::start().await;
    let next = ProtocolVersion(ProtocolVersion::NEWEST.0 + 1);
    let status = cluster.get_path(OperatorId(0), "/v1/status").await.json;
    assert_eq!(status["protocol"]["version"], ProtocolVersion::NEWEST.0);
    let command = format!(
        "governance propose --config net/operator-0/config.toml protocol-version {next} --force"
    );
    cluster
        .workspace
        .check_failure(&command, 2, "upgrade it first");

    // These are the approvals of a newer release.
    let summary = cluster.get_path(OperatorId(0), "/v1/governance").await.json;
    let summary: GovernanceSummary = serde_json::from_value(summary).unwrap();
    let (change, expires_at_ms) = (Change::ProtocolVersion(next), get_unix_ms() + 600_000);
    let operation = GovernanceOperation::Propose(Proposal::new(
        change,
        expires_at_ms,
        summary.roster_id,
        Vec::new(),
    ));
    for operator in (0..3).map(OperatorId) {
        let config = cluster
            .processes
            .get_layout()
            .load_config(operator)
            .unwrap();
        let directory = DiskFileSystem::open_private(&config.secrets_directory).unwrap();
        let (key, client) = (
            OperatorSecrets::load(&directory).unwrap().identity_key,
            cluster.create_client(),
        );
        let request = client.sign_operations(
            &key,
            Signer::Operator(operator),
            vec![operation.to_operation()],
        );
        let request = request.await.unwrap();
        tokio::spawn(async move { client.submit_request(&request).await });
    }
    let error = wait_for_failure(&mut cluster.processes).await;
    assert!(
        error.contains(&format!("protocol version {next} is required")),
        "{error}"
    );
    for operator in (0..4).map(OperatorId) {
        cluster.processes.start_operator(operator).unwrap();
    }
    // The error names the height, so the replay has reached the same block.
    assert_eq!(wait_for_failure(&mut cluster.processes).await, error);
}

/// Waits until an operator exits, stops the others, and returns its error message.
async fn wait_for_failure(processes: &mut LocalCluster) -> String {
    let (operator, status) = wait_until("an operator exits", async || {
        processes.reap_operators().pop()
    })
    .await;
    processes.stop_cluster().unwrap();
    assert!(status.code().is_some_and(|code| code > 2), "{status}");
    let log = processes.read_log_tail(operator);
    log.lines()
        .rfind(|line| line.starts_with("error"))
        .expect(&log)
        .to_owned()
}
