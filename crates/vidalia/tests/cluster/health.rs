//! `status` must not report the health of an operator that releases no share.

use std::fs;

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
