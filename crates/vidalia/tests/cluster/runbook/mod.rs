//! The runbook of `docs/operations.md`, followed as an administrator would.
//!
//! Other tests follow its remaining procedures: `archive`, `serving_state` (restored backups of a
//! quorum, late checkpoints), `consortium` (a lost identity key), `formats::upgrade` and
//! `scripts/test upgrade`.

mod clock;
mod mistakes;
mod reboots;
mod restart;
mod secrets;

use std::{fs, path::Path};

use vidalia_storage::DiskFileSystem;
use vidalia_types::OperatorId;

use crate::harness::{TestCluster, list_file_names, wait_until};

const TARGET: OperatorId = OperatorId(3);

fn copy_files(source: &Path, destination: &Path, prefix: &str) {
    DiskFileSystem::open_private(destination).unwrap();
    for name in list_file_names(source, prefix) {
        fs::copy(source.join(&name), destination.join(name)).unwrap();
    }
}

/// Waits until `status` exits with 0 for `operator`, which ends every procedure.
async fn wait_until_healthy(cluster: &TestCluster, operator: OperatorId) {
    let command = format!("status --config net/operator-{operator}/config.toml");
    let is_healthy = async || {
        cluster
            .workspace
            .run_command(&command)
            .status
            .success()
            .then_some(())
    };
    wait_until("status exits with 0", is_healthy).await;
}

/// Runs `procedure` while the target is stopped. Then checks that a quorum with the target
/// transfers `receipt`, and that the target has the history of each lower receipt.
async fn check_procedure(
    cluster: &mut TestCluster,
    receipt: u32,
    procedure: impl FnOnce(&TestCluster),
) {
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    procedure(cluster);
    cluster.processes.start_operator(TARGET).unwrap();
    wait_until_healthy(cluster, TARGET).await;
    for name in ["secrets", "data", "api", "signing"] {
        cluster.workspace.check_doctor(TARGET, name, "ok", "");
    }
    let other = OperatorId(0);
    cluster.processes.kill_operators(&[other]).unwrap();
    (cluster.workspace).check_write(receipt, &format!("transfer --receipt {receipt} --to 40"), 0);
    cluster.processes.start_operator(other).unwrap();
    wait_until_healthy(cluster, other).await;
    for receipt in 1..=receipt {
        let page = cluster
            .get_path(TARGET, &format!("/v1/receipts/{receipt}/history"))
            .await;
        assert_eq!(page.json["changes"][0]["holder"], 40, "{page:?}");
    }
}

#[tokio::test]
async fn recover_one_operator_by_each_procedure_in_turn() {
    let mut cluster = TestCluster::start().await;
    let [data, secrets, data_backup, identity_backup, bulk] = [
        "net/operator-3/data",
        "net/operator-3/secrets",
        "data-backup",
        "identity-backup",
        "bulk",
    ]
    .map(|name| cluster.workspace.get_path(name));

    let take_backups = |_: &TestCluster| {
        copy_files(&secrets, &identity_backup, "identity.secret");
        copy_files(&data, &data_backup, "");
    };
    check_procedure(&mut cluster, 1, take_backups).await;

    let restore_backup = |_: &TestCluster| {
        fs::remove_dir_all(&data).unwrap();
        copy_files(&data_backup, &data, "");
    };
    check_procedure(&mut cluster, 2, restore_backup).await;

    let corrupt_log = |cluster: &TestCluster| {
        let path = data.join(list_file_names(&data, "log-0").pop().unwrap());
        let mut bytes = fs::read(&path).unwrap();
        bytes[100] ^= 1;
        fs::write(path, bytes).unwrap();
        cluster
            .workspace
            .check_doctor(TARGET, "data", "warning", "the log is damaged");
    };
    check_procedure(&mut cluster, 3, corrupt_log).await;

    let replace_disk = |_: &TestCluster| fs::remove_dir_all(&data).unwrap();
    check_procedure(&mut cluster, 4, replace_disk).await;

    let restore_identity = |_: &TestCluster| {
        fs::remove_dir_all(&secrets).unwrap();
        copy_files(&identity_backup, &secrets, "");
    };
    check_procedure(&mut cluster, 5, restore_identity).await;

    let log_file = cluster.processes.get_layout().get_log_file(TARGET);
    let add_bulk_disk = |cluster: &TestCluster| {
        cluster.edit_config(TARGET, |config| config.bulk_directory = Some(bulk.clone()));
        fs::remove_file(&log_file).unwrap();
    };
    check_procedure(&mut cluster, 6, add_bulk_disk).await;
    assert_eq!(
        [&data, &bulk].map(|directory| list_file_names(directory, "terms-").len()),
        [0, 1]
    );
    assert!(
        !fs::read_to_string(log_file)
            .unwrap()
            .contains("cannot load a snapshot")
    );
}
