//! The activation of protocol versions.

use std::{
    cell::Cell,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use axum::{
    Router,
    http::{Method, StatusCode, Uri},
};
use futures_util::future::join_all;
use serde_json::{Value, json};
use vidalia_ceremony::OperatorSecrets;
use vidalia_client::{Client, get_unix_ms};
use vidalia_crypto::derive_test_account_key;
use vidalia_devnet::LocalCluster;
use vidalia_governance::{Change, GovernanceOperation, GovernanceSummary, Proposal};
use vidalia_storage::DiskFileSystem;
use vidalia_types::{
    AccountId, Checkpoint, Operation, OperatorId, Outcome, Period, ProtocolVersion, ReceiptId,
    Signer, limits::MAX_CHECKPOINT_LAG_MS,
};
use vidalia_verify::{GroupKey, Verifier};

use super::{
    cluster::{MEMBERS, UpgradedCluster},
    release::ReleasedRegistry,
};
use crate::faulty_operator::start_server;
use crate::harness::{TestCluster, Workspace, send_request, wait_until};

/// Moves receipt `id` between accounts 1 and 2 until `should_stop`.
async fn transfer_repeatedly(
    cluster: &UpgradedCluster,
    client: &Client,
    id: ReceiptId,
    should_stop: &Cell<bool>,
) {
    let mut holder = cluster.release.expected.recipient;
    while !should_stop.get() {
        let (key, to) = (derive_test_account_key(holder), AccountId(1 + holder.0 % 2));
        let write = client.write_receipt(&key, holder, id, |receipt| Operation::Transfer {
            receipt,
            to,
        });
        assert_eq!(write.await.unwrap().result.outcome, Outcome::Committed);
        holder = to;
    }
}

/// Checks that each period from the current one is signed on time, until `should_stop`.
async fn check_periods(cluster: &UpgradedCluster, should_stop: &Cell<bool>) {
    let group_key = GroupKey::parse(&cluster.release.expected.group_public_key).unwrap();
    let (verifier, mut period) = (
        Verifier::new(group_key),
        Period::from_timestamp(get_unix_ms()),
    );
    while !should_stop.get() {
        let json = cluster
            .fetch_json(MEMBERS[0], &format!("checkpoints/{period}"))
            .await;
        let checkpoint: Checkpoint = serde_json::from_value(json).unwrap();
        verifier.verify_checkpoint(&checkpoint).unwrap();
        let lag_ms = get_unix_ms().saturating_sub(period.get_end_ms());
        assert!(
            lag_ms <= MAX_CHECKPOINT_LAG_MS,
            "period {period}: {lag_ms} ms"
        );
        period = period.get_next();
    }
}

/// Has operators 0 to 2 approve version 2.
fn approve_version_2(workspace: &Workspace) {
    let approve_version = |operator: u16| -> Value {
        let config = format!("--config net/operator-{operator}/config.toml");
        workspace.check_command(
            &format!("governance propose {config} protocol-version 2"),
            0,
        )
    };
    assert_eq!(approve_version(0)["approvers"], json!([0]));
    for command in ["status", "governance list"] {
        let output =
            workspace.run_command(&format!("{command} --config net/operator-0/config.toml"));
        let text = String::from_utf8(output.stdout).unwrap();
        assert!(
            text.contains("version 1; version 2 is pending, approved by 0"),
            "{text}"
        );
    }
    assert_eq!(approve_version(1)["version"], 1);
    approve_version(2);
    // A third of the administrators run the command after the quorum.
    assert_eq!(approve_version(0)["version"], 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn activate_version_2_under_load_with_one_member_offline() {
    let mut cluster = UpgradedCluster::start(ReleasedRegistry::copy_files(), &MEMBERS).await;
    let (online, offline) = (&MEMBERS[..3], MEMBERS[3]);
    for operator in MEMBERS {
        cluster.wait_for_status(operator, "/key_epoch", 2).await;
    }
    cluster.processes.kill_operators(&[offline]).unwrap();
    cluster
        .release
        .workspace
        .check_write(6, "release --receipt 5", 0);

    let client = Client::from_registry(&cluster.build_registry_file(online)).unwrap();
    let (should_stop, workspace) = (Cell::new(false), &cluster.release.workspace);
    let receipts = cluster.release.expected.acknowledged_receipts.iter();
    let load =
        join_all(receipts.map(|id| transfer_repeatedly(&cluster, &client, *id, &should_stop)));
    std::thread::scope(|scope| {
        let approval = scope.spawn(|| approve_version_2(workspace));
        let stop_later = async {
            wait_until("version 2 is approved", async || {
                approval.is_finished().then_some(())
            })
            .await;
            for operator in online {
                cluster
                    .wait_for_status(*operator, "/protocol/version", 2)
                    .await;
            }
            tokio::time::sleep(Duration::from_secs(2)).await;
            should_stop.set(true);
        };
        let run = async { tokio::join!(load, check_periods(&cluster, &should_stop), stop_later) };
        tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(run));
    });

    // Operator 0 replays the activation, and the other catches up across it.
    cluster.processes.kill_operators(&MEMBERS[..1]).unwrap();
    for operator in [MEMBERS[0], offline] {
        cluster.processes.start_operator(operator).unwrap();
        cluster
            .wait_for_status(operator, "/protocol/version", 2)
            .await;
        cluster.wait_for_status(operator, "/signing", true).await;
    }
    cluster.processes.kill_operators(&MEMBERS[1..2]).unwrap();
    cluster
        .release
        .workspace
        .check_write(5, "transfer --receipt 5 --to 7", 0);
    cluster.release.workspace.check_receipt(5, "--holder 7");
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

#[tokio::test(flavor = "multi_thread")]
async fn accept_refused_approval_if_the_status_shows_the_activation_later() {
    let cluster = TestCluster::start().await;
    let api_url = cluster.get_url(OperatorId(0), "");
    let (approval_status, is_status_current) =
        (Arc::new(OnceLock::new()), Arc::new(AtomicBool::new(false)));
    let recorded_status = approval_status.clone();
    // The status has version 1 up to and including the first call after the approval.
    let forward_call = async move |method: Method, uri: Uri, body: String| {
        let mut reply = (send_request(method, &format!("{api_url}{uri}"), body).await).unwrap();
        if uri.path() == "/v1/governance/activation" {
            recorded_status.get_or_init(|| reply.status);
        } else if uri.path() == "/v1/status"
            && !is_status_current.swap(recorded_status.get().is_some(), Ordering::SeqCst)
        {
            reply.json["protocol"]["version"] = json!(1);
        }
        (reply.status, reply.json.to_string())
    };
    let url = start_server(Router::new().fallback(forward_call)).await;
    let command = format!(
        "governance propose --config net/operator-0/config.toml --url {url} protocol-version 2"
    );
    assert_eq!(
        cluster.workspace.check_command(&command, 0)["version"],
        ProtocolVersion::NEWEST.0
    );
    assert_eq!(approval_status.get(), Some(&StatusCode::BAD_REQUEST));
}
