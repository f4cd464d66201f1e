//! An operator whose disk is full. The disk is a small tmpfs in a mount namespace of the test.

use std::{fs, process::Command};

use super::{NODE_ARGUMENTS, TARGET, check_history, set_directory_archive, start_cluster};
use crate::harness::{
    EXECUTABLE, Process, TestCluster, list_file_names, wait_for_success, wait_until,
};

/// Moves the data to a full disk, expects the operator to fail there, and starts it again with the
/// configuration `remedy.toml`, after the commands in `BEFORE_LAST_START`.
const SCRIPT: &str = r#"set -e
data=net/operator-0/data
cp -R $data saved && mount -t tmpfs -o size=16m tmpfs $data && cp saved/* $data
cat /dev/zero >$data/filler || true
"$@" 2>&1 | grep "No space left on device" >/dev/null
mv remedy.toml net/operator-0/config.toml
eval "$BEFORE_LAST_START"
touch last-start
exec "$@""#;

/// A start during an outage of the archive must keep the reserve. The rename leaves the files of
/// a start that ended while it wrote the reserve.
const OUTAGE_SCRIPT: &str = r#"
mv archive unmounted && touch archive
reserve_hash=$(cksum <$data/reserved-space)
"$@" 2>&1 | grep "No space left on device" >/dev/null
test "$(cksum <$data/reserved-space)" = "$reserve_hash"
mv $data/reserved-space $data/reserved-space.tmp
rm archive && mv unmounted archive"#;

/// Runs the target with an archive that cannot be written, so that sealed segments accumulate.
async fn accumulate_segments(cluster: &mut TestCluster) {
    let archive = set_directory_archive(cluster);
    fs::remove_dir(&archive).unwrap();
    fs::write(&archive, "").unwrap();
    cluster.processes.start_operator(TARGET).unwrap();
    let data = cluster.workspace.get_path("net/operator-0/data");
    let has_segments = async || (list_file_names(&data, "log-0").len() > 8).then_some(());
    wait_until("segments are sealed", has_segments).await;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    fs::remove_file(&archive).unwrap();
    fs::create_dir(&archive).unwrap();
}

/// Runs `SCRIPT` with the current configuration as the remedy, and checks that the target signs.
async fn start_on_full_disk(cluster: &TestCluster, before_last_start: &str) -> Process {
    let workspace = &cluster.workspace;
    cluster.edit_config(TARGET, |config| {
        config
            .save_file(&workspace.get_path("remedy.toml"))
            .unwrap();
        (config.archive_url, config.prune_history) = (None, false);
    });
    let mut command = Command::new("unshare");
    command
        .args([
            "--map-root-user",
            "--mount",
            "sh",
            "-c",
            SCRIPT,
            "sh",
            EXECUTABLE,
        ])
        .args(NODE_ARGUMENTS.split(' '))
        .env("BEFORE_LAST_START", before_last_start)
        .current_dir(workspace.get_path(""));
    let operator = Process(command.spawn().unwrap());
    let has_failed = async || workspace.get_path("last-start").exists().then_some(());
    wait_until("the operator fails without the remedy", has_failed).await;
    wait_for_success(&cluster.get_url(TARGET, "/readyz")).await;
    workspace.check_write(2, "transfer --receipt 1 --to 3", 0);
    workspace.check_receipt(1, "--holder 3");
    operator
}

#[tokio::test]
#[ignore = "needs user namespaces"]
async fn start_on_full_disk_after_setting_archive() {
    let (mut cluster, transfer) = start_cluster(1).await;
    accumulate_segments(&mut cluster).await;
    let _operator = start_on_full_disk(&cluster, "").await;
    check_history(&cluster, &transfer).await;
}

#[tokio::test]
#[ignore = "needs user namespaces"]
async fn start_on_full_disk_after_setting_pruning() {
    let (mut cluster, _) = start_cluster(1).await;
    accumulate_segments(&mut cluster).await;
    cluster.edit_config(TARGET, |config| {
        (config.archive_url, config.prune_history) = (None, true)
    });
    start_on_full_disk(&cluster, "").await;
}

#[tokio::test]
#[ignore = "needs user namespaces"]
async fn start_on_full_disk_after_outage_of_archive() {
    let (mut cluster, transfer) = start_cluster(1).await;
    accumulate_segments(&mut cluster).await;
    let _operator = start_on_full_disk(&cluster, OUTAGE_SCRIPT).await;
    check_history(&cluster, &transfer).await;
}
