//! The procedure "Restarting the registry".

mod block_proofs;
mod cursors;
mod two_faults;

use std::{fs, ops::Range, path::PathBuf, time::Duration};

use reqwest::Method;
use serde_json::Value;
use vidalia_client::get_unix_ms;
use vidalia_devnet::ClusterPlan;
use vidalia_types::{OperatorId, Period};

use super::{
    clock::{adopt_corrected_clocks, start_with_clock_offset},
    copy_files, wait_until_healthy,
};
use crate::{
    archive::{list_objects, set_directory_archive},
    harness::{TestCluster, send_request, wait_for_success, wait_until},
    proofs::start_mirror,
};

const DAY_MS: u64 = 86_400_000;

fn build_config_option(operator: u16) -> String {
    format!("--config net/operator-{operator}/config.toml")
}

fn fetch_status(cluster: &TestCluster, operator: u16) -> Value {
    let command = format!("status --json {}", build_config_option(operator));
    serde_json::from_slice::<Value>(&cluster.workspace.run_command(&command).stdout).unwrap()["status"].take()
}

fn start_operators(cluster: &mut TestCluster, operators: Range<u16>) {
    operators.for_each(|id| cluster.processes.start_operator(OperatorId(id)).unwrap());
}

fn kill_operators(cluster: &mut TestCluster, operators: Range<u16>) {
    cluster
        .processes
        .kill_operators(&Vec::from_iter(operators.map(OperatorId)))
        .unwrap();
}

/// Runs the stopped `operators` until they hold the same blocks, as step 1 says.
async fn run_until_halted(cluster: &mut TestCluster, operators: Range<u16>) {
    start_operators(cluster, operators.clone());
    wait_until("all operators are halted at one height", async || {
        let statuses = Vec::from_iter(operators.clone().map(|id| fetch_status(cluster, id)));
        let is_halted = |status: &Value| {
            status["consensus"].is_object()
                && status["sync"].is_null()
                && status["signing"] == false
                && status["height"] == statuses[0]["height"]
        };
        statuses.iter().all(is_halted).then_some(())
    })
    .await;
}

/// Follows steps 1 to 3 with the stopped `operators`, and returns the document in `restart.json`.
async fn draft_document(cluster: &mut TestCluster, operators: Range<u16>) -> Value {
    run_until_halted(cluster, operators.clone()).await;
    let command = format!("restart inspect {} --output report", build_config_option(0));
    cluster
        .workspace
        .check_failure(&command, 4, "in use by another process");
    kill_operators(cluster, operators.clone());
    let mut command = "restart draft --output restart.json".to_owned();
    for id in operators {
        let inspect = format!(
            "restart inspect {} --output report-{id}",
            build_config_option(id)
        );
        cluster.workspace.check_command(&inspect, 0);
        command += &format!(" report-{id}");
    }
    cluster.workspace.check_command(&command, 0)["document"].take()
}

fn build_endorse_command(id: u16, options: &str) -> String {
    format!(
        "restart endorse restart.json {} --output endorsement-{id}{options}",
        build_config_option(id)
    )
}

/// Has the operators of `quorum` endorse and apply `restart.json`.
fn endorse_and_apply(cluster: &TestCluster, quorum: Range<u16>, options: &str) {
    let mut command = "restart apply restart.json".to_owned();
    for id in quorum.clone() {
        cluster
            .workspace
            .check_command(&build_endorse_command(id, options), 0);
        command += &format!(" endorsement-{id}");
        if id == quorum.start + 1 {
            cluster.workspace.check_failure(
                &format!("{command} {}", build_config_option(id)),
                1,
                "expected the endorsements of",
            );
        }
    }
    for id in quorum {
        cluster
            .workspace
            .check_command(&format!("{command} {}", build_config_option(id)), 0);
    }
}

async fn start_and_wait_until_healthy(cluster: &mut TestCluster, operators: Range<u16>) {
    start_operators(cluster, operators.clone());
    for id in operators {
        wait_until_healthy(cluster, OperatorId(id)).await;
    }
}

/// Returns a cluster whose operator 0 archives a segment in each period from its next start.
async fn start_archiving_cluster() -> TestCluster {
    let plan = ClusterPlan {
        parameters: vec!["snapshot_interval_periods=1".parse().unwrap()],
        ..ClusterPlan::default()
    };
    let cluster = TestCluster::start_with_plan(plan, |_| {}).await;
    set_directory_archive(&cluster);
    cluster
}

async fn wait_for_archived_segments(cluster: &TestCluster) {
    let count_objects = || list_objects(&cluster.workspace.get_path("archive")).len();
    for _ in 0..3 {
        let previous_count = count_objects();
        let has_grown = async || (count_objects() > previous_count).then_some(());
        wait_until("a segment is archived", has_grown).await;
    }
}

/// Checks the history of receipt 1 at the archiving operator, and its title through a new mirror.
async fn check_history(cluster: &TestCluster, change_count: usize, holder: u64) {
    wait_for_archived_segments(cluster).await;
    let page = wait_for_success(&cluster.get_url(OperatorId(0), "/v1/receipts/1/history")).await;
    assert_eq!(page.json["changes"].as_array().unwrap().len(), change_count);
    let (_mirror, key) = (
        start_mirror(cluster).await,
        cluster.registry.group_public_key,
    );
    for command in [
        "title --registry mirror.json --receipt 1 --output proof.json",
        &format!("verify proof.json --group-key {key} --receipt 1 --holder {holder}"),
    ] {
        cluster.workspace.check_command(command, 0);
    }
}

#[tokio::test]
async fn restart_after_three_lost_disks_of_seven() {
    let plan = ClusterPlan {
        operators: Some(7),
        ..ClusterPlan::default()
    };
    let mut cluster = TestCluster::start_with_plan(plan, |_| {}).await;
    cluster
        .workspace
        .check_write(1, "transfer --receipt 1 --to 40", 0);
    kill_operators(&mut cluster, 0..7);
    for id in 0..3 {
        fs::remove_dir_all(
            cluster
                .workspace
                .get_path(format!("net/operator-{id}/data")),
        )
        .unwrap();
    }
    assert_eq!(draft_document(&mut cluster, 0..7).await["lost_height"], 0);
    endorse_and_apply(&cluster, 1..6, "");
    start_and_wait_until_healthy(&mut cluster, 0..7).await;
    cluster
        .workspace
        .check_write(40, "transfer --receipt 1 --to 41", 0);
    cluster.workspace.check_receipt(1, "--holder 41");
}

/// Returns the data directory of each of 4 operators, with its copy.
async fn back_up_data(cluster: &mut TestCluster) -> Vec<[PathBuf; 2]> {
    let directories = Vec::from_iter((0..4).map(|id| {
        [format!("net/operator-{id}/data"), format!("backup-{id}")]
            .map(|name| cluster.workspace.get_path(name))
    }));
    kill_operators(cluster, 0..4);
    directories
        .iter()
        .for_each(|[data, backup]| copy_files(data, backup, ""));
    start_and_wait_until_healthy(cluster, 0..4).await;
    directories
}

fn restore_data(cluster: &mut TestCluster, directories: &[[PathBuf; 2]]) {
    kill_operators(cluster, 0..4);
    for [data, backup] in directories {
        fs::remove_dir_all(data).unwrap();
        copy_files(backup, data, "");
    }
}

#[tokio::test]
async fn restart_from_backups_with_a_declared_loss() {
    let mut cluster = start_archiving_cluster().await;
    let directories = back_up_data(&mut cluster).await;
    (cluster.workspace).check_read("deal draft --output deal 2:transfer:2:3", 0);
    cluster
        .workspace
        .check_write(1, "transfer --receipt 1 --to 40", 0);
    wait_for_archived_segments(&cluster).await;
    let mirror = start_mirror(&cluster).await;
    let mirror_url = format!(
        "http://127.0.0.1:{}",
        cluster.workspace.ports.base_port + 12
    );
    let latest = wait_for_success(&format!("{mirror_url}/v1/checkpoints/latest")).await;
    let lost_url = format!("{mirror_url}/v1/checkpoints/{}", latest.json["period"]);
    wait_for_success(&lost_url).await;
    restore_data(&mut cluster, &directories);
    assert_ne!(draft_document(&mut cluster, 0..4).await["lost_height"], 0);
    cluster
        .workspace
        .check_failure(&build_endorse_command(0, ""), 1, "pass --accept-loss");
    endorse_and_apply(&cluster, 0..4, " --accept-loss");
    start_and_wait_until_healthy(&mut cluster, 0..4).await;
    cluster.workspace.check_receipt(1, "--holder 1");
    // The restart has voided the draft.
    assert_eq!(
        cluster.workspace.check_read("deal show deal", 1)["status"],
        "blocked"
    );
    wait_until(
        "the running mirror drops the checkpoint of a lost block",
        async || {
            let reply = send_request(Method::GET, &lost_url, "").await?;
            reply.json["root"].is_null().then_some(())
        },
    )
    .await;
    drop(mirror);
    check_history(&cluster, 0, 1).await;
}

#[tokio::test]
#[ignore = "needs the program faketime"]
async fn restart_after_future_periods_were_signed() {
    let mut cluster = start_archiving_cluster().await;
    cluster
        .workspace
        .check_write(1, "transfer --receipt 1 --to 40", 0);
    kill_operators(&mut cluster, 0..4);
    let future_nodes = Vec::from_iter((0..4).map(OperatorId).map(|operator| {
        cluster.remove_witness(operator);
        cluster.accept_secrets(operator);
        start_with_clock_offset(&cluster, operator, "+1d")
    }));
    let future_period = Period::from_timestamp(get_unix_ms() + DAY_MS).0;
    wait_until("a future period is signed", async || {
        (fetch_status(&cluster, 0)["latest_period"].as_u64()? >= future_period).then_some(())
    })
    .await;
    wait_for_archived_segments(&cluster).await;
    drop(future_nodes);
    adopt_corrected_clocks(&mut cluster).await;
    let document = draft_document(&mut cluster, 0..4).await;
    let [start, end] =
        ["start", "end"].map(|name| document["excluded_periods"][name].as_u64().unwrap());
    assert!((start..end).contains(&future_period), "{document}");
    endorse_and_apply(&cluster, 0..3, "");
    let delay_ms = document["timestamp_ms"]
        .as_u64()
        .unwrap()
        .saturating_sub(get_unix_ms());
    tokio::time::sleep(std::time::Duration::from_millis(delay_ms)).await;
    start_and_wait_until_healthy(&mut cluster, 0..4).await;
    cluster
        .workspace
        .check_write(40, "transfer --receipt 1 --to 41", 0);
    cluster.workspace.check_receipt(1, "--holder 41");
    cluster
        .workspace
        .check_command("title --registry net/registry.json --receipt 1", 0);
    check_history(&cluster, 2, 41).await;
}

#[tokio::test]
async fn report_last_block_that_only_the_archive_holds() {
    let mut cluster = start_archiving_cluster().await;
    let [data, backup] =
        ["net/operator-0/data", "backup"].map(|name| cluster.workspace.get_path(name));
    kill_operators(&mut cluster, 0..1);
    copy_files(&data, &backup, "");
    start_and_wait_until_healthy(&mut cluster, 0..1).await;
    let min_height = fetch_status(&cluster, 0)["height"].as_u64().unwrap();
    wait_for_archived_segments(&cluster).await;
    wait_for_archived_segments(&cluster).await;
    kill_operators(&mut cluster, 0..4);
    copy_files(&data, &backup, "log-manifest-");
    fs::remove_dir_all(&data).unwrap();
    copy_files(&backup, &data, "");
    let command = format!("restart inspect {} --output report", build_config_option(0));
    let report = cluster.workspace.check_command(&command, 0);
    let height = report["committed"]["height"].as_u64().unwrap();
    assert!(height >= min_height, "{report}");

    let archive = cluster.workspace.get_path("archive");
    fs::rename(&archive, cluster.workspace.get_path("unmounted")).unwrap();
    let output = cluster.workspace.run_command(&command);
    assert!(!output.status.success(), "{output:?}");
}

/// Copies the secrets of all four operators from `source` to `destination`.
fn copy_secrets(cluster: &TestCluster, source: &str, destination: &str, prefixes: &[&str]) {
    for id in 0..4 {
        let [source, destination] = [source, destination]
            .map(|name| (cluster.workspace).get_path(format!("net/operator-{id}/{name}")));
        (prefixes.iter()).for_each(|prefix| copy_files(&source, &destination, prefix));
    }
}

#[tokio::test]
async fn exclude_all_periods_until_a_boot_with_restored_guard_files() {
    let mut cluster = TestCluster::start().await;
    let prefixes = ["signed-block"];
    (cluster.workspace).check_write(1, "transfer --receipt 1 --to 40", 0);
    kill_operators(&mut cluster, 0..4);
    copy_secrets(&cluster, "secrets", "backup", &prefixes);
    start_and_wait_until_healthy(&mut cluster, 0..4).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    kill_operators(&mut cluster, 0..4);
    tokio::time::sleep(Duration::from_secs(3)).await;
    let restore_period = Period::from_timestamp(get_unix_ms() - 100);
    copy_secrets(&cluster, "backup", "secrets", &prefixes);
    (0..4).for_each(|id| cluster.remove_witness(OperatorId(id)));
    assert_eq!(
        draft_document(&mut cluster, 0..4).await["lost_height"],
        u64::MAX
    );

    let path = cluster.workspace.get_path("restart.json");
    let original = fs::read(&path).unwrap();
    let mut altered: Value = serde_json::from_slice(&original).unwrap();
    altered["document"]["excluded_periods"]["end"] = restore_period.0.into();
    fs::write(&path, altered.to_string()).unwrap();
    let command = build_endorse_command(0, " --accept-loss");
    (cluster.workspace).check_failure(&command, 1, "neither keeps nor declares lost");
    fs::write(&path, original).unwrap();
    endorse_and_apply(&cluster, 0..4, " --accept-loss");
    start_and_wait_until_healthy(&mut cluster, 0..4).await;
}
