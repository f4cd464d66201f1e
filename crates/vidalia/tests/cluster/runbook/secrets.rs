//! The files beside the key share that guard against a fork.

use std::fs;

use vidalia_types::OperatorId;

use super::TARGET;
use crate::harness::{TestCluster, wait_until};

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
