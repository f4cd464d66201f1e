//! The files beside the key share that guard against a fork.

use std::{fs, time::Duration};

use vidalia_types::OperatorId;

use super::{TARGET, copy_files};
use crate::harness::{TestCluster, wait_for_success, wait_until};

#[tokio::test]
async fn name_corrupt_guard_files() {
    let mut cluster = TestCluster::start().await;
    cluster.processes.stop_cluster().unwrap();
    let secrets = cluster.edit_config(TARGET, |_| {}).secrets_directory;
    (cluster.workspace).check_doctor(TARGET, "secrets", "ok", "");
    for name in ["restart.public", "signed-block.public"] {
        // The copy has the mode that `doctor` requires.
        fs::copy(secrets.join("committee.public"), secrets.join(name)).unwrap();
        fs::write(secrets.join(name), [0; 8_192]).unwrap();
        let expected = format!("{name} is corrupt");
        (cluster.workspace).check_doctor(TARGET, "secrets", "failure", &expected);
    }
}

#[tokio::test]
async fn halt_quorum_with_copied_secrets_until_administrators_confirm() {
    let mut cluster = TestCluster::start().await;
    (cluster.workspace).check_write(1, "transfer --receipt 1 --to 2", 0);
    cluster.processes.stop_cluster().unwrap();
    let operators = [0, 1, 2, 3].map(OperatorId);
    let directories = operators.map(|id| cluster.edit_config(id, |_| {}).secrets_directory);
    // One is replaced, as by a backup of the previous release. One is overwritten in place, and in
    // two only the guard file is overwritten or replaced. Some need a backup that is seconds old.
    tokio::time::sleep(Duration::from_secs(7)).await;
    fs::remove_file(directories[0].join("origin.public")).unwrap();
    let restores = [
        ("", true),
        ("", false),
        ("signed-block", false),
        ("signed-block", true),
    ];
    for (directory, (prefix, should_unlink)) in directories.iter().zip(restores) {
        let backup = directory.with_extension("backup");
        copy_files(directory, &backup, prefix);
        for entry in fs::read_dir(&backup).unwrap().filter(|_| should_unlink) {
            fs::remove_file(directory.join(entry.unwrap().file_name())).unwrap();
        }
        let guard = directory.join("signed-block.public");
        let modified = fs::metadata(&guard).and_then(|metadata| metadata.modified());
        copy_files(&backup, directory, prefix);
        // `rsync -a --inplace` keeps this time.
        if !prefix.is_empty() && !should_unlink {
            let file = fs::File::options().write(true).open(guard).unwrap();
            file.set_modified(modified.unwrap()).unwrap();
        }
    }
    for id in operators {
        cluster.processes.start_operator(id).unwrap();
    }
    for id in operators {
        let url = cluster.get_url(id, "/v1/status");
        wait_until("the operator names the copy", async || {
            let status = wait_for_success(&url).await.json;
            (status["restrictions"][0] == "secrets_copied").then_some(())
        })
        .await;
        let finding = cluster.workspace.run_doctor(id, "signing");
        assert!(
            finding.starts_with("failure") && finding.contains("origin.public"),
            "{finding}"
        );
    }
    for id in operators.into_iter().take(2) {
        cluster.processes.kill_operators(&[id]).unwrap();
        let command = format!("restart accept-secrets --config net/operator-{id}/config.toml");
        cluster.workspace.check_command(&command, 0);
        cluster.processes.start_operator(id).unwrap();
    }
    cluster.wait_until_signing().await;
    cluster.workspace.check_receipt(1, "--holder 2");
}

#[tokio::test]
async fn end_doctor_although_a_read_of_the_data_blocks() {
    let mut cluster = TestCluster::start().await;
    cluster.processes.stop_cluster().unwrap();
    let path = (cluster.edit_config(TARGET, |_| {}).get_bulk_directory()).join("registry-id");
    // Opening a FIFO without a writer blocks.
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RUSR).unwrap();
    (cluster.workspace).check_doctor(TARGET, "data", "failure", "has not answered");
}

#[test]
fn create_no_secrets_while_another_init_holds_the_lock() {
    let root = tempfile::tempdir().unwrap();
    let run_init = || {
        let arguments = "init --id 0 --name a --peer-address 127.0.0.1:1 --api-url http://127.0.0.1:2 --directory";
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_vidalia"));
        command
            .args(arguments.split(' '))
            .arg(root.path())
            .output()
            .unwrap()
            .status
            .success()
    };
    assert!(run_init());
    let secrets = root.path().join("secrets");
    let config = vidalia_node::config::Config::load_file(&root.path().join("config.toml")).unwrap();
    fs::remove_dir_all(&secrets).unwrap();
    fs::remove_file(root.path().join("config.toml")).unwrap();
    let _directories = vidalia_node::directories::Directories::open_locked(&config).unwrap();
    assert!(!run_init());
    assert!(!secrets.join("identity.secret").exists());
}

#[tokio::test]
async fn print_result_of_an_interrupted_proposal() {
    use rustix::process::{Pid, Signal, kill_process};
    let mut cluster = TestCluster::start().await;
    cluster
        .processes
        .kill_operators(&[2, 3].map(OperatorId))
        .unwrap();
    let child = std::process::Command::new(env!("CARGO_BIN_EXE_vidalia"))
        .args(["governance", "propose", "--json", "--config"])
        .arg(cluster.workspace.get_path("net/operator-0/config.toml"))
        .arg("refresh")
        .stdout(std::process::Stdio::piped())
        .spawn()
        .unwrap();
    wait_until("the command handles SIGINT", async || {
        let status = fs::read_to_string(format!("/proc/{}/status", child.id())).ok()?;
        let mask = status
            .lines()
            .find_map(|line| line.strip_prefix("SigCgt:"))?;
        (u64::from_str_radix(mask.trim(), 16).ok()? & 2 != 0).then_some(())
    })
    .await;
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    let report = String::from_utf8(child.wait_with_output().unwrap().stdout).unwrap();
    assert!(report.contains("interrupted"), "{report}");
}
