//! Old history in a directory or an S3 bucket.

mod faults;
mod full_disk;
mod s3;

use std::{
    fs,
    path::{Path, PathBuf},
};

use reqwest::Method;
use serde_json::Value;
use vidalia_devnet::ClusterPlan;
use vidalia_types::OperatorId;

use crate::harness::{TestCluster, list_file_names, send_request, wait_for_success, wait_until};

const TARGET: OperatorId = OperatorId(0);
const NODE_ARGUMENTS: &str = "node --config net/operator-0/config.toml";

/// Returns a cluster with a snapshot in each period whose target is stopped, and the result of
/// one transfer of receipt 1 that the target has executed.
async fn start_cluster(operator_count: u16) -> (TestCluster, Value) {
    let plan = ClusterPlan {
        operators: Some(operator_count),
        parameters: vec!["snapshot_interval_periods=1".parse().unwrap()],
        ..ClusterPlan::default()
    };
    let mut cluster = TestCluster::start_with_plan(plan, |_| {}).await;
    let transfer = cluster
        .workspace
        .check_write(1, "transfer --receipt 1 --to 2", 0);
    check_history(&cluster, &transfer).await;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    (cluster, transfer)
}

/// Creates and configures the directory `archive` as the archive of the target, and returns its path.
pub fn set_directory_archive(cluster: &TestCluster) -> PathBuf {
    let directory = cluster.workspace.get_path("archive");
    fs::create_dir_all(&directory).unwrap();
    cluster.edit_config(TARGET, |config| {
        config.archive_url = Some(format!("file://{}", directory.display()))
    });
    directory
}

/// Waits until the target returns the checkpoint and the result of `transfer`.
async fn check_history(cluster: &TestCluster, transfer: &Value) {
    let path = format!("/v1/checkpoints/{}", transfer["period"]);
    wait_for_success(&cluster.get_url(TARGET, &path)).await;
    let page = wait_for_success(&cluster.get_url(TARGET, "/v1/receipts/1/history")).await;
    assert_eq!(
        page.json["changes"][0]["request_id"],
        transfer["request_id"]
    );
}

/// Fetches and verifies the title proof and the request proof of `transfer`.
fn check_proofs(cluster: &TestCluster, transfer: &Value) {
    let (workspace, key) = (&cluster.workspace, cluster.registry.group_public_key);
    let id = transfer["request_id"].as_str().unwrap();
    for (command, expectation) in [
        (
            "title --receipt 1".to_owned(),
            "--receipt 1 --holder 2".to_owned(),
        ),
        (format!("request --id {id}"), format!("--request {id}")),
    ] {
        workspace.check_command(
            &format!("{command} --registry net/registry.json --output proof.json"),
            0,
        );
        workspace.check_command(
            &format!("verify proof.json --group-key {key} {expectation}"),
            0,
        );
        std::fs::remove_file(workspace.get_path("proof.json")).unwrap();
    }
}

/// Waits until the first segment of the log, which has the transfer, has left the data directory.
async fn wait_until_archived(cluster: &TestCluster) {
    let data = cluster.workspace.get_path("net/operator-0/data");
    let is_archived = async || {
        list_file_names(&data, "log-00000001")
            .is_empty()
            .then_some(())
    };
    wait_until("the first segment is archived", is_archived).await;
}

async fn wait_for_finding(cluster: &TestCluster, expected: &str) {
    let has_finding = async || {
        cluster
            .workspace
            .run_doctor(TARGET, "archive")
            .contains(expected)
            .then_some(())
    };
    wait_until(&format!("doctor says {expected:?}"), has_finding).await;
}

/// Checks that the only operator refuses reads of its archive, and still signs.
async fn check_outage(cluster: &TestCluster, expected_finding: &str) {
    wait_for_success(&cluster.get_url(TARGET, "/readyz")).await;
    wait_for_finding(cluster, expected_finding).await;
    for path in ["/v1/receipts/1/history", "/v1/changes"] {
        let reply = send_request(Method::GET, &cluster.get_url(TARGET, path), "")
            .await
            .unwrap();
        assert_eq!(reply.status, 503, "{path}: {reply:?}");
    }
    cluster
        .workspace
        .check_write(3, "transfer --receipt 3 --to 4", 0);
    cluster.workspace.check_receipt(3, "--holder 4");
    let report = (cluster.workspace).check_command("status --config net/operator-0/config.toml", 1);
    assert!(report["status"]["signing"] == true && report["faults"]["archive"].is_string());
    (cluster.workspace).check_doctor(TARGET, "archive", "failure", "history cannot be read");
}

pub fn list_objects(archive: &Path) -> Vec<PathBuf> {
    let list_paths = |path: PathBuf| {
        fs::read_dir(path)
            .into_iter()
            .flatten()
            .map(|entry| entry.unwrap().path())
    };
    list_paths(archive.to_owned())
        .flat_map(list_paths)
        .collect()
}

#[tokio::test]
async fn prove_history_from_directory_and_sign_while_it_is_unmounted() {
    let (mut cluster, transfer) = start_cluster(1).await;
    let archive = set_directory_archive(&cluster);
    cluster.processes.start_operator(TARGET).unwrap();
    wait_until_archived(&cluster).await;

    cluster.processes.kill_operators(&[TARGET]).unwrap();
    let unmounted = cluster.workspace.get_path("unmounted");
    fs::rename(&archive, &unmounted).unwrap();
    cluster.processes.start_operator(TARGET).unwrap();
    check_outage(&cluster, "check archive_url and its mount").await;
    assert!(!archive.exists());

    fs::rename(&unmounted, &archive).unwrap();
    wait_for_finding(&cluster, "ok:").await;
    check_history(&cluster, &transfer).await;
    check_proofs(&cluster, &transfer);

    cluster.processes.kill_operators(&[TARGET]).unwrap();
    for (url, expected) in [
        (None, "set archive_url"),
        (Some("/archive"), "must be file:///PATH"),
        (Some("file://archive"), "must be file:///PATH"),
        (Some("file:archive"), "must be file:///PATH"),
    ] {
        cluster.edit_config(TARGET, |config| config.archive_url = url.map(str::to_owned));
        cluster.workspace.check_failure(NODE_ARGUMENTS, 2, expected);
    }
}

#[tokio::test]
async fn repair_corrupt_truncated_and_missing_objects_from_peers() {
    let (mut cluster, transfer) = start_cluster(4).await;
    let archive = set_directory_archive(&cluster);
    cluster.processes.start_operator(TARGET).unwrap();
    let has_objects = async || (list_objects(&archive).len() > 3).then_some(());
    wait_until("four segments are archived", has_objects).await;
    let last_height = cluster.get_path(TARGET, "/v1/status").await.json["height"]
        .as_u64()
        .unwrap();
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    for (index, path) in list_objects(&archive).into_iter().enumerate() {
        let mut bytes = fs::read(&path).unwrap();
        bytes
            .iter_mut()
            .skip(100)
            .take(1)
            .for_each(|byte| *byte ^= 1);
        match index % 3 {
            0 => fs::write(path, bytes).unwrap(),
            1 => fs::write(path, "").unwrap(),
            _ => fs::remove_file(path).unwrap(),
        }
    }
    cluster.processes.start_operator(TARGET).unwrap();
    for height in (1..=last_height).rev().step_by(5) {
        let [actual, expected] = [TARGET, OperatorId(1)]
            .map(|operator| cluster.get_url(operator, &format!("/v1/blocks/{height}")));
        assert_eq!(
            wait_for_success(&actual).await.json["digest"],
            wait_for_success(&expected).await.json["digest"]
        );
    }
    check_history(&cluster, &transfer).await;
}

#[tokio::test]
async fn refuse_proofs_with_transient_error_while_only_archive_is_corrupt() {
    let (mut cluster, transfer) = start_cluster(1).await;
    let archive = set_directory_archive(&cluster);
    cluster.processes.start_operator(TARGET).unwrap();
    wait_until_archived(&cluster).await;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    let paths = list_objects(&archive);
    let objects = Vec::from_iter(paths.iter().map(|path| (path, fs::read(path).unwrap())));
    paths.iter().for_each(|path| fs::write(path, "").unwrap());
    cluster.processes.start_operator(TARGET).unwrap();
    wait_for_success(&cluster.get_url(TARGET, "/readyz")).await;
    cluster.workspace.check_receipt(1, "--holder 2");
    for path in ["/v1/receipts/1/history", "/v1/receipts/1/title"] {
        let reply = cluster.get_path(TARGET, path).await;
        assert_eq!(reply.status, 503, "{path}: {reply:?}");
    }

    cluster.processes.kill_operators(&[TARGET]).unwrap();
    objects
        .iter()
        .for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    cluster.processes.start_operator(TARGET).unwrap();
    check_history(&cluster, &transfer).await;
    check_proofs(&cluster, &transfer);
}

#[tokio::test]
async fn repeat_replay_after_an_outage_of_the_archive() {
    let (mut cluster, _) = start_cluster(1).await;
    let archive = set_directory_archive(&cluster);
    cluster.processes.start_operator(TARGET).unwrap();
    wait_until_archived(&cluster).await;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    let [data, unmounted] =
        ["net/operator-0/data", "unmounted"].map(|name| cluster.workspace.get_path(name));
    for name in list_file_names(&data, "snapshot-") {
        fs::remove_file(data.join(name)).unwrap();
    }
    fs::rename(&archive, &unmounted).unwrap();
    cluster.processes.start_operator(TARGET).unwrap();
    let has_replay_ended = async || {
        let reply = send_request(Method::GET, &cluster.get_url(TARGET, "/v1/status"), "").await?;
        let restrictions = reply.json["restrictions"].as_array()?;
        (restrictions.contains(&"behind_signed_block".into())).then_some(())
    };
    wait_until("the replay has ended", has_replay_ended).await;
    fs::rename(&unmounted, &archive).unwrap();
    wait_for_success(&cluster.get_url(TARGET, "/readyz")).await;
    cluster.workspace.check_receipt(1, "--holder 2");
}
