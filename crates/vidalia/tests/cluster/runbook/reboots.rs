//! Reboots and restores, which only the witness tells apart.

use std::{fs, os::unix::fs::PermissionsExt, time::Duration};

use serde_json::Value;
use vidalia_types::OperatorId;

use super::{TARGET, copy_files};
use crate::harness::{TestCluster, wait_for_success, wait_until};

const OPERATORS: [OperatorId; 4] = [OperatorId(0), OperatorId(1), OperatorId(2), OperatorId(3)];

fn start_operators(cluster: &mut TestCluster, operators: &[OperatorId]) {
    for operator in operators {
        cluster.processes.start_operator(*operator).unwrap();
    }
}

async fn wait_for_restriction(cluster: &TestCluster, operators: &[OperatorId], expected: &str) {
    for operator in operators {
        let url = cluster.get_url(*operator, "/v1/status");
        wait_until(expected, async || {
            let status = wait_for_success(&url).await.json;
            (status["restrictions"][0] == expected).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn resume_after_a_reboot_of_all_once_over_a_third_are_confirmed() {
    let mut cluster = TestCluster::start().await;
    (cluster.workspace).check_write(1, "transfer --receipt 1 --to 2", 0);
    cluster.processes.stop_cluster().unwrap();
    let registry: Value =
        vidalia_system::files::read_json(&cluster.processes.get_registry_file()).unwrap();
    for operator in registry["operators"].as_array().unwrap() {
        fs::remove_file(operator["witness_file"].as_str().unwrap()).unwrap();
    }
    cluster.edit_config(OPERATORS[0], |config| config.trust_disk_after_reboot = true);
    start_operators(&mut cluster, &OPERATORS);
    // Longer than any wait of an unconfirmed operator.
    tokio::time::sleep(Duration::from_secs(7)).await;
    wait_for_restriction(&cluster, &OPERATORS[1..], "witness_missing").await;
    cluster
        .workspace
        .check_doctor(TARGET, "signing", "failure", "accept-secrets");
    cluster
        .workspace
        .check_doctor(TARGET, "witness", "warning", "unconfirmed");
    let result = cluster.accept_secrets(OPERATORS[1]);
    assert!(
        result["signed_block_age_seconds"].as_i64() >= Some(7),
        "{result}"
    );
    assert_eq!(result["was_confirmed"], false);
    cluster.wait_until_signing().await;
    cluster.workspace.check_receipt(1, "--holder 2");
    cluster.workspace.check_doctor(TARGET, "witness", "ok", "");
}

#[tokio::test]
async fn resume_unattended_once_the_data_volumes_of_two_rebooted_operators_return() {
    let (mut cluster, rebooted) = (TestCluster::start().await, &OPERATORS[2..]);
    (cluster.workspace).check_write(1, "transfer --receipt 1 --to 2", 0);
    cluster.processes.kill_operators(rebooted).unwrap();
    let directories = Vec::from_iter(rebooted.iter().map(|id| {
        ["data", "volume"].map(|name| {
            cluster
                .workspace
                .get_path(format!("net/operator-{id}/{name}"))
        })
    }));
    for (id, [mount_point, volume]) in rebooted.iter().zip(&directories) {
        fs::rename(mount_point, volume).unwrap();
        let witness = cluster.processes.get_layout().find_witness_file(*id);
        fs::remove_file(witness.unwrap()).unwrap();
    }
    start_operators(&mut cluster, rebooted);
    // Longer than any wait of an unconfirmed operator.
    tokio::time::sleep(Duration::from_secs(12)).await;
    cluster.processes.kill_operators(rebooted).unwrap();
    for [mount_point, volume] in directories {
        fs::remove_dir_all(&mount_point).unwrap();
        fs::rename(volume, mount_point).unwrap();
    }
    start_operators(&mut cluster, rebooted);
    cluster.wait_until_signing().await;
    (cluster.workspace).check_write(2, "transfer --receipt 1 --to 1", 0);
}

#[tokio::test]
async fn halt_after_a_restore_without_a_reboot_but_not_after_a_copy_of_the_newest_files() {
    let mut cluster = TestCluster::start().await;
    let copy_directories = |cluster: &TestCluster, source: &str, destination: &str| {
        for operator in OPERATORS {
            for name in ["data", "secrets"] {
                let [source, destination] = [source, destination].map(|suffix| {
                    (cluster.workspace).get_path(format!("net/operator-{operator}/{name}{suffix}"))
                });
                _ = fs::remove_dir_all(&destination);
                copy_files(&source, &destination, "");
            }
        }
    };
    cluster.processes.stop_cluster().unwrap();
    copy_directories(&cluster, "", "-old");
    start_operators(&mut cluster, &OPERATORS);
    cluster.wait_until_signing().await;
    (cluster.workspace).check_write(1, "transfer --receipt 1 --to 2", 0);
    cluster.processes.kill_operators(&OPERATORS).unwrap();
    copy_directories(&cluster, "", "-new");

    copy_directories(&cluster, "-old", "");
    assert_eq!(cluster.accept_secrets(TARGET)["was_confirmed"], true);
    start_operators(&mut cluster, &OPERATORS);
    wait_for_restriction(&cluster, &OPERATORS, "behind_signed_block").await;

    // Every file then has a new inode and new times, as after `chown -R` or a replay of ZFS.
    cluster.processes.stop_cluster().unwrap();
    copy_directories(&cluster, "-new", "");
    start_operators(&mut cluster, &OPERATORS);
    cluster.wait_until_signing().await;
    cluster.workspace.check_receipt(1, "--holder 2");
}

#[tokio::test]
async fn refuse_witness_of_another_operator_or_that_others_can_write() {
    let mut cluster = TestCluster::start().await;
    cluster.processes.stop_cluster().unwrap();
    let other = (cluster
        .processes
        .get_layout()
        .find_witness_file(OPERATORS[0]))
    .unwrap();
    let [writable, link, unrelated] =
        ["writable", "link", "net/genesis.json"].map(|name| cluster.workspace.get_path(name));
    fs::write(&writable, []).unwrap();
    fs::set_permissions(&writable, fs::Permissions::from_mode(0o666)).unwrap();
    fs::set_permissions(&unrelated, fs::Permissions::from_mode(0o644)).unwrap();
    std::os::unix::fs::symlink(&other, &link).unwrap();
    for (path, status, expected) in [
        (other, 2, "the witness of another operator"),
        (writable, 2, "no write access for others"),
        (link, 4, "symbolic links"),
        (unrelated, 2, "not a witness"),
    ] {
        let original = fs::read(&path).unwrap();
        cluster.edit_config(TARGET, |config| config.witness_file = Some(path.clone()));
        for command in ["node", "restart accept-secrets"] {
            let command = format!("{command} --config net/operator-{TARGET}/config.toml");
            cluster.workspace.check_failure(&command, status, expected);
        }
        assert_eq!(fs::read(&path).unwrap(), original);
    }
}
