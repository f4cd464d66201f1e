//! The registry continues with the same key, roots, history and checkpoints.

use vidalia_types::{Height, OperatorId};

use super::{
    cluster::{MEMBERS, UpgradedCluster},
    release::ReleasedRegistry,
};

#[tokio::test]
async fn resume_killed_release() {
    let cluster = UpgradedCluster::start(ReleasedRegistry::copy_files(), &MEMBERS).await;
    for operator in MEMBERS {
        cluster.check_recorded_answers(operator).await;
        // The recorded sharing is older than `refresh_interval_ms`.
        cluster.wait_for_status(operator, "/key_epoch", 2).await;
    }
    let workspace = &cluster.release.workspace;
    workspace.check_receipt(5, "--holder 5 --pledgee 6");
    workspace.check_write(6, "release --receipt 5", 0);
}

/// Exactly a quorum starts, so each of them must remember its votes.
#[tokio::test]
async fn commit_acknowledged_block_of_release_after_power_loss() {
    let release = ReleasedRegistry::copy_files();
    release.inject_power_loss();
    let cluster = UpgradedCluster::start(release, &MEMBERS[1..]).await;
    for operator in &MEMBERS[1..] {
        cluster.check_recorded_answers(*operator).await;
    }
    let workspace = &cluster.release.workspace;
    workspace.check_write(6, "enforce --receipt 5", 0);
    workspace.check_receipt(5, "--holder 6");
}

#[tokio::test]
async fn resume_after_all_operators_have_found_their_roots_wrong() {
    let release = ReleasedRegistry::copy_files();
    // Above the newest snapshot, and below the last checkpoint.
    let height = Height(140);
    release.flip_block_bit(height);
    let mut cluster = UpgradedCluster::spawn_operators(release, &MEMBERS).await;
    for operator in MEMBERS {
        cluster
            .wait_for_status(operator, "/sync/fetched_bytes", 0)
            .await;
    }
    cluster.processes.stop_cluster().unwrap();
    cluster.release.flip_block_bit(height);
    for operator in MEMBERS {
        cluster.processes.start_operator(operator).unwrap();
    }
    for operator in MEMBERS {
        cluster.wait_for_status(operator, "/signing", true).await;
        cluster.check_recorded_answers(operator).await;
    }
}

#[tokio::test]
async fn backfill_history_of_release_to_empty_disk() {
    let release = ReleasedRegistry::copy_files();
    std::fs::remove_dir_all(release.get_data_directory(MEMBERS[0])).unwrap();
    let cluster = UpgradedCluster::start(release, &MEMBERS).await;
    cluster.check_recorded_answers(MEMBERS[0]).await;
}

#[tokio::test]
async fn resume_killed_release_d8fc6ec_and_backfill_its_history() {
    check_resumption_and_backfill("release-d8fc6ec").await;
}

#[tokio::test]
async fn resume_killed_release_0_2_0_and_backfill_its_history() {
    check_resumption_and_backfill("release-0.2.0").await;
}

/// The release has a file of retired receipts, delegates, and a locked sale of receipt 32682 whose
/// deadline has passed since.
#[tokio::test]
async fn resume_killed_release_0_3_0_and_activate_version_5() {
    let operators = [0, 1, 2, 3].map(OperatorId);
    let release = ReleasedRegistry::copy_release("release-0.3.0");
    let wiped_directory = release.get_data_directory(operators[0]);
    let mut cluster = UpgradedCluster::start(release, &operators).await;
    for operator in operators {
        cluster.check_recorded_answers(operator).await;
        let retired = cluster.fetch_json(operator, "receipts/1234").await;
        assert_eq!(retired["quantity"], 28_481_000);
        // The recorded sharing is older than `refresh_interval_ms`.
        cluster.wait_for_status(operator, "/key_epoch", 2).await;
        (cluster.wait_for_status(operator, "/protocol/version", 4)).await;
    }
    let workspace = &cluster.release.workspace;
    workspace.check_receipt(32_675, "--holder 5 --pledgee 6");
    let sold = cluster.fetch_json(operators[0], "receipts/32682").await;
    assert!(sold["version"] == 2 && sold["pledgee"].is_null(), "{sold}");

    let command = "governance propose --config net/operator-0/config.toml protocol-version 5";
    let proposal = workspace.check_command(command, 0);
    for operator in [1, 2] {
        let id = proposal["id"].as_str().unwrap();
        let command =
            format!("governance approve --config net/operator-{operator}/config.toml {id}");
        workspace.check_command(&command, 0);
    }
    (cluster.wait_for_status(operators[0], "/protocol/version", 5)).await;
    workspace.check_write(6, "release --receipt 32675", 0);

    cluster.processes.kill_operators(&operators[..1]).unwrap();
    std::fs::remove_dir_all(wiped_directory).unwrap();
    cluster.processes.start_operator(operators[0]).unwrap();
    cluster.check_recorded_answers(operators[0]).await;
}

async fn check_resumption_and_backfill(fixture: &str) {
    let operators = [0, 1, 2, 3].map(OperatorId);
    let release = ReleasedRegistry::copy_release(fixture);
    let wiped_directory = release.get_data_directory(operators[0]);
    let mut cluster = UpgradedCluster::start(release, &operators).await;
    for operator in operators {
        cluster.check_recorded_answers(operator).await;
        cluster
            .wait_for_status(operator, "/protocol/version", 4)
            .await;
    }
    let workspace = &cluster.release.workspace;
    workspace.check_receipt(5, "--holder 5 --pledgee 6");
    workspace.check_write(6, "release --receipt 5", 0);

    cluster.processes.kill_operators(&operators[..1]).unwrap();
    std::fs::remove_dir_all(wiped_directory).unwrap();
    cluster.processes.start_operator(operators[0]).unwrap();
    cluster.check_recorded_answers(operators[0]).await;
}
