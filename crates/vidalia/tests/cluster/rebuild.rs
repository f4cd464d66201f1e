//! Operators that come back with an empty, old or corrupt disk.

use std::{fs, path::PathBuf};

use rustix::process::Signal;
use serde_json::Value;
use vidalia_devnet::{ClusterPlan, CommandBuilder, LocalCluster, build_node_command};
use vidalia_node::config::Config;
use vidalia_storage::SEGMENT_TERMS;
use vidalia_types::OperatorId;

use crate::harness::{
    EXECUTABLE, TestCluster, Workspace, send_request, wait_for_success, wait_until,
};

const TARGET: OperatorId = OperatorId(3);
const PEER: OperatorId = OperatorId(0);
const SEALED_TERMS_FILE: &str = "terms-000000.sealed";
const TAIL_TERMS_FILE: &str = "terms-000002.tail";
/// While this file of the workspace exists, the target cannot request its last full terms segment.
const BARRIER_FILE: &str = "barrier";

fn edit_configs(processes: &LocalCluster, edit_config: impl Fn(&mut Config)) {
    let layout = processes.get_layout();
    for operator in layout.list_operators().unwrap() {
        let mut config = layout.load_config(operator).unwrap();
        edit_config(&mut config);
        config.save_file(&layout.get_config_file(operator)).unwrap();
    }
}

async fn start_with_config(plan: ClusterPlan, edit_config: impl Fn(&mut Config)) -> TestCluster {
    TestCluster::start_with_plan(plan, |processes| edit_configs(processes, edit_config)).await
}

/// Returns a command whose target waits at `BARRIER_FILE` before it opens the file of `segment`.
fn build_command_with_barrier(workspace: &Workspace, segment: usize) -> CommandBuilder {
    let environment = [
        ("LD_PRELOAD", workspace.compile_library("stall_open")),
        ("STALL_FILE", workspace.get_path(BARRIER_FILE)),
        ("STALL_PATTERN", format!("terms-{segment:06}").into()),
    ];
    let build_command = build_node_command(EXECUTABLE.into());
    Box::new(move |operator, config_file| {
        let mut command = build_command(operator, config_file);
        if operator == TARGET {
            command.envs(environment.clone());
        }
        command
    })
}

fn remove_barrier(cluster: &TestCluster) {
    fs::remove_file(cluster.workspace.get_path(BARRIER_FILE)).unwrap();
}

/// Starts a cluster with two sealed terms segments and a snapshot in every period.
async fn start_cluster(prune_history: bool, edit_config: impl Fn(&mut Config)) -> TestCluster {
    let plan = ClusterPlan {
        receipts: Some(2 * SEGMENT_TERMS + 1_000),
        terms_bytes: Some(40),
        incompressible_terms: true,
        parameters: vec!["snapshot_interval_periods=1".parse().unwrap()],
        prune_history,
        ..ClusterPlan::default()
    };
    let cluster = start_with_config(plan, edit_config).await;
    let has_snapshots = async || (list_files(&cluster, PEER, ".complete").len() >= 2).then_some(());
    wait_until("a signed snapshot exists", has_snapshots).await;
    cluster
}

fn get_data_directory(cluster: &TestCluster, operator: OperatorId) -> PathBuf {
    cluster
        .processes
        .get_layout()
        .load_config(operator)
        .unwrap()
        .data_directory
}

fn list_files(cluster: &TestCluster, operator: OperatorId, suffix: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(get_data_directory(cluster, operator))
        .into_iter()
        .flatten();
    let paths = entries.map(|entry| entry.unwrap().path());
    paths
        .filter(|path| path.to_string_lossy().ends_with(suffix))
        .collect()
}

/// Returns the lowest block height in the files `log-NUMBER-START_END-...` of `operator`.
fn find_first_sealed_height(cluster: &TestCluster, operator: OperatorId) -> Option<u64> {
    let parse_start = |path: PathBuf| {
        let name = path.file_name()?.to_str()?.strip_prefix("log-")?;
        name.split(['-', '_']).nth(1)?.parse().ok()
    };
    let paths = list_files(cluster, operator, ".sealed");
    paths.into_iter().filter_map(parse_start).min()
}

fn count_sealed_terms_files(cluster: &TestCluster) -> usize {
    let paths = list_files(cluster, TARGET, ".sealed");
    let is_terms_file = |path: &&PathBuf| path.to_string_lossy().contains("/terms-");
    paths.iter().filter(is_terms_file).count()
}

/// Flips a bit at `offset` in place, so that a process with the file open sees it.
fn flip_bit(path: PathBuf, offset: u64) {
    use std::os::unix::fs::FileExt;
    let file = fs::File::options()
        .read(true)
        .write(true)
        .open(path)
        .unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

fn read_log(cluster: &TestCluster) -> String {
    fs::read_to_string(cluster.processes.get_layout().get_log_file(TARGET)).unwrap()
}

async fn wait_for_status(
    cluster: &TestCluster,
    operator: OperatorId,
    is_expected: impl Fn(&Value) -> bool,
) -> Value {
    let url = cluster.get_url(operator, "/v1/status");
    let fetch_status = async || {
        Some(send_request(reqwest::Method::GET, &url, "").await?.json).filter(&is_expected)
    };
    wait_until("the status is as expected", fetch_status).await
}

async fn wait_for_height(cluster: &TestCluster, operator: OperatorId, height: u64) {
    wait_for_status(cluster, operator, |status| {
        status["height"].as_u64() >= Some(height)
    })
    .await;
}

async fn get_height(cluster: &TestCluster) -> u64 {
    cluster.get_path(PEER, "/v1/status").await.json["height"]
        .as_u64()
        .unwrap()
}

fn wipe_target(cluster: &mut TestCluster) {
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    fs::remove_dir_all(get_data_directory(cluster, TARGET)).unwrap();
    cluster.processes.start_operator(TARGET).unwrap();
}

/// Checks that the target proves receipt 1 as held by `holder`, and that a quorum can depend on it.
async fn check_target(cluster: &mut TestCluster, holder: u32) {
    cluster.wait_until_signing().await;
    let proof = wait_for_success(&cluster.get_url(TARGET, "/v1/receipts/1/proof")).await;
    assert_eq!(proof.json["receipt"]["holder"], holder);
    cluster.processes.kill_operators(&[OperatorId(1)]).unwrap();
    cluster
        .workspace
        .check_write(holder, "transfer --receipt 1 --to 9", 0);
    cluster.workspace.check_receipt(1, "--holder 9");
}

/// Wipes the target of a cluster with `segment_count` full terms segments, and returns when it
/// follows the ledger and has passed its fence, but still lacks terms. It cannot get all of them
/// before `remove_barrier`.
async fn start_rebuild_with_deferred_terms(segment_count: usize, plan: ClusterPlan) -> TestCluster {
    let plan = ClusterPlan {
        receipts: Some(segment_count as u64 * SEGMENT_TERMS + 1_000),
        terms_bytes: Some(16),
        ..plan
    };
    let workspace = Workspace::create();
    let command = build_command_with_barrier(&workspace, segment_count - 1);
    let mut cluster = TestCluster::start_in_workspace(workspace, plan, command, |processes| {
        edit_configs(processes, |config| {
            config.peers.sync_bytes_per_second = 5_000_000.try_into().ok();
        })
    })
    .await;
    cluster
        .workspace
        .check_write(1, "transfer --receipt 1 --to 2", 0);
    fs::write(cluster.workspace.get_path(BARRIER_FILE), "").unwrap();
    wipe_target(&mut cluster);
    wait_for_status(&cluster, TARGET, |status| {
        status["consensus"]["is_vote_log_incomplete"] == false
    })
    .await;
    wait_for_height(&cluster, TARGET, get_height(&cluster).await + 3).await;
    wait_for_status(&cluster, TARGET, |status| status["latest_period"].is_u64()).await;
    let status = cluster.get_path(TARGET, "/v1/status").await.json;
    assert_eq!(status["sync"]["phase"], "terms", "{status}");
    assert_eq!(status["restrictions"][0], "terms_incomplete");
    assert_eq!(status["signing"], false);
    for path in ["/readyz", "/v1/receipts/1/proof", "/v1/checkpoints/latest"] {
        assert_eq!(cluster.get_path(TARGET, path).await.status, 503, "{path}");
    }
    cluster
}

#[tokio::test]
async fn abstain_without_answering_until_deferred_terms_arrive() {
    let mut cluster = start_rebuild_with_deferred_terms(64, ClusterPlan::default()).await;
    let status = cluster.get_path(TARGET, "/v1/status").await.json;
    assert_eq!(status["consensus"]["is_voting"], false, "{status}");
    remove_barrier(&cluster);
    wait_for_status(&cluster, TARGET, |status| status["signing"] == true).await;
    assert_eq!(count_sealed_terms_files(&cluster), 64);
    assert_eq!(read_log(&cluster).matches("loaded a snapshot").count(), 2);
    check_target(&mut cluster, 2).await;
}

#[tokio::test]
async fn fetch_deferred_terms_after_kill_although_snapshot_is_stored() {
    let mut cluster = start_rebuild_with_deferred_terms(64, ClusterPlan::default()).await;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    assert!(count_sealed_terms_files(&cluster) < 64);
    remove_barrier(&cluster);
    cluster.processes.start_operator(TARGET).unwrap();
    wait_for_status(&cluster, TARGET, |status| status["signing"] == true).await;
    assert_eq!(count_sealed_terms_files(&cluster), 64);
    check_target(&mut cluster, 2).await;
}

#[tokio::test]
async fn keep_new_terms_after_kill_with_deferred_terms_and_later_snapshots() {
    let plan = ClusterPlan {
        parameters: vec!["snapshot_interval_periods=1".parse().unwrap()],
        ..ClusterPlan::default()
    };
    let mut cluster = start_rebuild_with_deferred_terms(128, plan).await;
    let issue = "issue --receipt-number A-1 --holder 7 --commodity corn --grade 2 --quantity 10t";
    let receipt = cluster.workspace.check_write(0, issue, 0)["receipt"].clone();
    let min_name = format!("snapshot-{:020}", get_height(&cluster).await);
    let min_path = get_data_directory(&cluster, TARGET).join(min_name);
    let has_later_snapshot = async || {
        let paths = list_files(&cluster, TARGET, ".complete");
        paths.into_iter().find(|path| *path > min_path)
    };
    wait_until("a snapshot contains the receipt", has_later_snapshot).await;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    assert!(count_sealed_terms_files(&cluster) < 128);
    remove_barrier(&cluster);

    cluster.processes.start_operator(TARGET).unwrap();
    let url = cluster.get_url(TARGET, &format!("/v1/receipts/{receipt}/proof"));
    assert_eq!(wait_for_success(&url).await.json["receipt"]["holder"], 7);
    assert_eq!(count_sealed_terms_files(&cluster), 128);
    check_target(&mut cluster, 2).await;
}

#[tokio::test]
async fn fetch_deferred_terms_from_operators_that_joined_after_the_snapshot() {
    let plan = ClusterPlan {
        parameters: vec!["switch_deadline_ms=2000".parse().unwrap()],
        ..ClusterPlan::default()
    };
    let mut cluster = start_rebuild_with_deferred_terms(64, plan).await;
    let (removed, added) = ([0, 1, 2].map(OperatorId), [4, 5, 6].map(OperatorId));
    let files = added.map(|id| {
        cluster.processes.get_layout().create_operator(id).unwrap();
        format!("net/operator-{id}/identity.json")
    });
    let run_governance = |command: &str, id: OperatorId, arguments: &str| {
        let config = format!("--config net/operator-{id}/config.toml");
        (cluster.workspace).check_command(&format!("governance {command} {config} {arguments}"), 0)
    };
    let change = format!("membership --add {} --remove 0 1 2", files.join(" "));
    let proposal = run_governance("propose", removed[0], &change);
    for id in &removed[1..] {
        run_governance("approve", *id, proposal["id"].as_str().unwrap());
    }
    wait_for_height(&cluster, TARGET, get_height(&cluster).await).await;
    (cluster.processes.signal_operator(TARGET, Signal::STOP)).unwrap();
    assert!(count_sealed_terms_files(&cluster) < 64);
    remove_barrier(&cluster);

    // At the limited rate, the three added operators would need 60 s for their state.
    cluster.processes.kill_operators(&removed).unwrap();
    for id in removed {
        let layout = cluster.processes.get_layout();
        let mut config = layout.load_config(id).unwrap();
        config.peers.sync_bytes_per_second = Config::new(id).peers.sync_bytes_per_second;
        config.save_file(&layout.get_config_file(id)).unwrap();
        cluster.processes.start_operator(id).unwrap();
    }
    for id in added {
        cluster.processes.start_operator(id).unwrap();
        let operator = cluster.processes.describe_operator(id).unwrap();
        cluster.registry.operators.push(operator);
    }
    for id in added {
        wait_for_status(&cluster, id, |status| status["signing"] == true).await;
    }
    cluster.processes.kill_operators(&removed).unwrap();
    (cluster.processes.signal_operator(TARGET, Signal::CONT)).unwrap();
    let proof = wait_for_success(&cluster.get_url(TARGET, "/v1/receipts/1/proof")).await;
    assert_eq!(proof.json["receipt"]["holder"], 2);
    assert_eq!(count_sealed_terms_files(&cluster), 64);
}

#[tokio::test]
async fn resume_rebuild_after_kill_and_backfill_history() {
    let mut cluster = start_cluster(false, |config| {
        config.peers.sync_bytes_per_second = 1_500_000.try_into().ok();
    })
    .await;
    cluster
        .workspace
        .check_write(1, "transfer --receipt 1 --to 2", 0);
    let checkpoint = cluster.get_path(PEER, "/v1/checkpoints/latest").await.json;
    wait_for_height(&cluster, PEER, get_height(&cluster).await + 60).await;
    wipe_target(&mut cluster);
    let has_segment = async || list_files(&cluster, TARGET, SEALED_TERMS_FILE).pop();
    wait_until("a terms segment is stored", has_segment).await;
    assert_eq!(cluster.get_path(TARGET, "/readyz").await.status, 503);
    let admin_url = cluster.registry.operators[3].admin_url.as_ref().unwrap();
    // The metrics are published after the segment.
    wait_until("the metrics show the download of terms", async || {
        let metrics = wait_for_success(&format!("{admin_url}/metrics")).await.text;
        let has_bytes = !metrics.contains("vidalia_sync_fetched_bytes 0");
        (has_bytes && metrics.contains("vidalia_phase{phase=\"terms\"} 1")).then_some(())
    })
    .await;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    cluster.processes.start_operator(TARGET).unwrap();
    wait_for_status(&cluster, TARGET, |status| {
        status["sync"]["reused_terms_bytes"].as_u64() > Some(0)
    })
    .await;

    for path in [
        "/v1/blocks/1".to_owned(),
        format!("/v1/checkpoints/{}", checkpoint["period"]),
    ] {
        let actual = wait_for_success(&cluster.get_url(TARGET, &path)).await.json;
        assert_eq!(actual, cluster.get_path(PEER, &path).await.json);
    }
    check_target(&mut cluster, 2).await;
}

#[tokio::test]
async fn report_no_signed_data_as_absent_during_rebuild_and_backfill() {
    let mut cluster = start_cluster(false, |_| {}).await;
    let checkpoint = cluster.get_path(PEER, "/v1/checkpoints/latest").await.json;
    wait_for_height(&cluster, PEER, get_height(&cluster).await + 60).await;
    wipe_target(&mut cluster);
    let list_statuses = async |path: &str| {
        let (url, mut statuses) = (cluster.get_url(TARGET, path), Vec::new());
        wait_until("the backfill has stored the record", async || {
            statuses.push(
                send_request(reqwest::Method::GET, &url, "")
                    .await?
                    .status
                    .as_u16(),
            );
            statuses.contains(&200).then_some(())
        })
        .await;
        statuses
    };
    let path = format!("/v1/checkpoints/{}", checkpoint["period"]);
    let statuses = tokio::join!(list_statuses("/v1/blocks/1"), list_statuses(&path));
    assert!(
        !statuses.0.contains(&404) && !statuses.1.contains(&404),
        "{statuses:?}"
    );
    cluster.wait_until_signing().await;
    wait_for_status(&cluster, TARGET, |status| {
        status["is_history_complete"] == true
    })
    .await;
    for path in ["/v1/checkpoints/5", "/v1/blocks/99999999"] {
        let is_absent = async || (cluster.get_path(TARGET, path).await.status == 404).then_some(());
        wait_until("an absent record is reported as such", is_absent).await;
    }
}

#[tokio::test]
async fn rebuild_old_disk_from_pruning_peers_without_fetching_terms() {
    let mut cluster = start_cluster(true, |_| {}).await;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    let files = list_files(&cluster, TARGET, "").into_iter();
    let old_disk: Vec<_> = files.map(|path| (fs::read(&path).unwrap(), path)).collect();
    cluster.processes.start_operator(TARGET).unwrap();
    cluster
        .workspace
        .check_write(1, "transfer --receipt 1 --to 2", 0);
    let height = get_height(&cluster).await;
    wait_for_height(&cluster, TARGET, height + 100).await;
    // One peer that keeps the blocks after `old_disk` would make a snapshot unnecessary.
    for peer in (0..TARGET.0).map(OperatorId) {
        let is_pruned =
            async || find_first_sealed_height(&cluster, peer).filter(|first| *first > height + 20);
        wait_until("the peer has pruned its log", is_pruned).await;
    }

    cluster.processes.kill_operators(&[TARGET]).unwrap();
    list_files(&cluster, TARGET, "")
        .into_iter()
        .try_for_each(fs::remove_file)
        .unwrap();
    (old_disk.into_iter())
        .try_for_each(|(bytes, path)| fs::write(path, bytes))
        .unwrap();
    cluster.processes.start_operator(TARGET).unwrap();
    check_target(&mut cluster, 2).await;
    let log = read_log(&cluster);
    let report = log
        .lines()
        .find(|line| line.contains("phase=Finished"))
        .expect(&log);
    assert!(report.contains("fetched_terms_bytes=0 "), "{report}");
}

#[tokio::test]
async fn rebuild_after_corruption_of_every_file() {
    let mut cluster = start_cluster(false, |_| {}).await;
    cluster
        .workspace
        .check_write(1, "transfer --receipt 1 --to 2", 0);
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    for path in list_files(&cluster, TARGET, "") {
        let length = fs::metadata(&path).unwrap().len();
        (length > 0).then(|| flip_bit(path, length / 2));
    }
    // Only damage to its end makes a log lose votes.
    for path in list_files(&cluster, TARGET, ".active") {
        let file = fs::File::options().write(true).open(path).unwrap();
        file.set_len(file.metadata().unwrap().len() * 3 / 4)
            .unwrap();
    }
    cluster.processes.start_operator(TARGET).unwrap();
    check_target(&mut cluster, 2).await;
    assert!(read_log(&cluster).contains("votes may be lost"));
    for name in [SEALED_TERMS_FILE, TAIL_TERMS_FILE] {
        let read_file =
            |operator| fs::read(get_data_directory(&cluster, operator).join(name)).unwrap();
        assert!(read_file(TARGET) == read_file(PEER), "{name} differs");
    }
}

#[tokio::test]
async fn repair_terms_found_corrupt_while_serving() {
    let mut cluster = start_cluster(false, |_| {}).await;
    for (name, receipt, rebuild_count) in [
        (SEALED_TERMS_FILE, 0, 0),
        (TAIL_TERMS_FILE, 2 * SEGMENT_TERMS, 1),
    ] {
        let path = format!("/v1/receipts/{receipt}/proof");
        let expected = wait_for_success(&cluster.get_url(TARGET, &path)).await.json;
        flip_bit(get_data_directory(&cluster, TARGET).join(name), 40);
        let reply = cluster.get_path(TARGET, &path).await;
        assert_eq!(reply.status, 503, "{reply:?}");
        let actual = wait_for_success(&cluster.get_url(TARGET, &path)).await.json;
        assert_eq!(actual["terms"], expected["terms"]);
        let status = wait_for_status(&cluster, TARGET, |status| status["signing"] == true).await;
        assert_eq!(status["rebuild_count"], rebuild_count);
    }
    check_target(&mut cluster, 1).await;
}

#[tokio::test]
async fn erase_share_of_operator_that_was_down_during_its_removal() {
    let plan = ClusterPlan {
        operators: Some(5),
        ..ClusterPlan::default()
    };
    let mut cluster = start_with_config(plan, |_| ()).await;
    cluster.wait_until_signing().await;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    let run_governance = |command: &str, id: u16, arguments: &str| {
        let config = format!("--config net/operator-{id}/config.toml");
        (cluster.workspace).check_command(&format!("governance {command} {config} {arguments}"), 0)
    };
    let proposal = run_governance("propose", 0, &format!("membership --remove {TARGET}"));
    for id in [1, 2, 4] {
        run_governance("approve", id, proposal["id"].as_str().unwrap());
    }
    wait_for_status(&cluster, PEER, |status| status["key_epoch"] == 1).await;
    wait_for_height(&cluster, PEER, get_height(&cluster).await + 10).await;
    cluster.processes.start_operator(TARGET).unwrap();
    wait_for_status(&cluster, TARGET, |status| {
        status["key_epoch"] == 1 && status["ceremony"]["has_share"] == false
    })
    .await;
}

#[tokio::test]
async fn keep_history_when_each_disk_is_replaced_after_the_previous_backfill() {
    let plan = ClusterPlan {
        parameters: vec!["snapshot_interval_periods=1".parse().unwrap()],
        ..ClusterPlan::default()
    };
    let mut cluster = start_with_config(plan, |_| {}).await;
    (cluster.workspace).check_write(1, "transfer --receipt 1 --to 2", 0);
    let first = cluster.get_path(PEER, "/v1/checkpoints/latest").await.json;
    wait_for_height(&cluster, PEER, get_height(&cluster).await + 120).await;
    for operator in (0..4).map(OperatorId) {
        cluster.processes.kill_operators(&[operator]).unwrap();
        fs::remove_dir_all(get_data_directory(&cluster, operator)).unwrap();
        cluster.processes.start_operator(operator).unwrap();
        let arguments = format!("status --config net/operator-{operator}/config.toml --json");
        let output = wait_until("status exits with 0", async || {
            Some(cluster.workspace.run_command(&arguments)).filter(|output| output.status.success())
        })
        .await;
        let diagnostics: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(diagnostics["status"]["is_history_complete"], true);
    }
    let path = format!("/v1/checkpoints/{}", first["period"]);
    assert_eq!(cluster.get_path(TARGET, &path).await.json, first);
    let feed = cluster.get_path(TARGET, "/v1/changes").await.json;
    assert_eq!(feed["changes"][0]["holder"], 2, "{feed}");
}

#[tokio::test]
async fn refuse_checkpoint_of_corrupt_local_segment_with_transient_error() {
    let (mut cluster, operator) = (TestCluster::start().await, OperatorId(0));
    cluster.processes.kill_operators(&[operator]).unwrap();
    let path = "net/operator-0/data/log-00000000-0_0-0_0-5_6.sealed";
    std::fs::write(cluster.workspace.get_path(path), "").unwrap();
    cluster.processes.start_operator(operator).unwrap();
    crate::harness::wait_for_success(&cluster.get_url(operator, "/readyz")).await;
    let reply = cluster.get_path(operator, "/v1/checkpoints/5").await;
    assert_eq!(reply.status, 503, "{reply:?}");
    assert!(reply.json.to_string().contains("repairing"), "{reply:?}");
}
