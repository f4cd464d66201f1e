//! `status` must not report the health of an operator that releases no share.

use std::{fs, io::Write, process::Command};

use rustix::process::{Pid, Signal, kill_process};
use vidalia_types::OperatorId;

use crate::harness::{Process, TestCluster, wait_for_success, wait_until};

const TARGET: OperatorId = OperatorId(3);
const STATUS_ARGUMENTS: &str = "status --config net/operator-3/config.toml";

#[tokio::test]
async fn refuse_status_of_another_operator_or_registry_on_the_administrative_port() {
    let (cluster, other) = tokio::join!(TestCluster::start(), TestCluster::start());
    for (source, operator, expected_text) in [
        (&cluster, OperatorId(0), "got operator 0"),
        (&other, TARGET, "got registry"),
    ] {
        let admin = source.edit_config(operator, |_| {}).admin;
        cluster.edit_config(TARGET, |config| config.admin = admin);
        (cluster.workspace).check_failure(STATUS_ARGUMENTS, 4, expected_text);
        (cluster.workspace).check_doctor(TARGET, "ports", "failure", "cannot listen");
    }
}

#[tokio::test]
async fn fail_status_while_a_write_of_the_signed_block_hangs() {
    let mut cluster = TestCluster::start().await;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    let workspace = &cluster.workspace;
    let (library, stall_file) = (
        workspace.compile_library("stall_sync"),
        workspace.get_path("stall"),
    );
    let mut command = workspace.build_command("node --config net/operator-3/config.toml");
    command.envs([("LD_PRELOAD", &library), ("STALL_FILE", &stall_file)]);
    let _node = Process(command.env("STALL_PATTERN", "/secrets").spawn().unwrap());
    wait_for_success(&cluster.get_url(TARGET, "/readyz")).await;

    fs::write(&stall_file, "").unwrap();
    let names_cause = async || {
        let output = workspace.run_command(STATUS_ARGUMENTS);
        let has_cause = String::from_utf8_lossy(&output.stdout).contains("signed-block.public");
        has_cause.then_some(output.status.code())
    };
    let exit_status = wait_until("status names the write", names_cause).await;
    fs::remove_file(&stall_file).unwrap();
    assert_eq!(exit_status, Some(1));
    let is_healthy =
        async || (workspace.run_command(STATUS_ARGUMENTS).status.success()).then_some(());
    wait_until("status exits with 0", is_healthy).await;
}

#[tokio::test]
async fn fail_status_and_doctor_for_a_wrong_group_key() {
    let mut cluster = TestCluster::start().await;
    cluster.edit_config(TARGET, |config| {
        config.group_public_key = Some(Default::default())
    });
    let report = cluster.workspace.check_command(STATUS_ARGUMENTS, 1);
    assert!(report["faults"]["group key"].is_string(), "{report}");
    (cluster.workspace).check_doctor(TARGET, "group key", "failure", "group_public_key is 00");
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    (cluster.workspace).check_doctor(TARGET, "data", "failure", "group_public_key is 00");
}

#[tokio::test]
async fn refuse_start_and_fail_doctor_below_the_descriptor_limit() {
    let mut cluster = TestCluster::start().await;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    for (name, expected_status) in [("doctor", 1), ("node", 2)] {
        let output = Command::new("sh")
            .args(["-c", "ulimit -n 4095 && exec \"$@\"", "sh"])
            .args([env!("CARGO_BIN_EXE_vidalia"), name, "--json"])
            .args(["--config", "net/operator-3/config.toml"])
            .current_dir(cluster.workspace.get_path(""))
            .output()
            .unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        assert!(text.contains("4096 open files, got 4095"), "{text}");
        assert_eq!(output.status.code(), Some(expected_status));
    }
}

#[tokio::test]
async fn survive_clock_signal_early_in_the_start() {
    let mut cluster = TestCluster::start().await;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    let path = cluster.workspace.get_path("genesis.fifo");
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
    let mut genesis = Vec::new();
    cluster.edit_config(TARGET, |config| {
        genesis = fs::read(std::mem::replace(&mut config.genesis_file, path.clone())).unwrap()
    });
    let node = (cluster.workspace).spawn_command("node --config net/operator-3/config.toml");
    // This returns once the node has opened the file, and the node then waits for its content.
    let mut writer = fs::File::options().write(true).open(&path).unwrap();
    kill_process(Pid::from_child(&node.0), Signal::USR2).unwrap();
    writer.write_all(&genesis).unwrap();
    drop(writer);
    wait_for_success(&cluster.get_url(TARGET, "/readyz")).await;
}
