//! A secrets volume that is unwritable or not mounted.

use std::{fs, os::unix::fs::DirBuilderExt, process::Command};

use vidalia_types::OperatorId;

use crate::harness::{TestCluster, wait_until};

const CONFIG_OPTION: &str = "--config net/operator-0/config.toml";
const SECRETS_DIRECTORY: &str = "net/operator-0/secrets";

/// Runs `doctor`, and returns the description of its check of the secrets if that fails.
fn get_secrets_failure(mut doctor: Command) -> Option<String> {
    let text = String::from_utf8(doctor.output().unwrap().stdout).unwrap();
    let mut lines = text.lines();
    lines.find_map(|line| Some(line.strip_prefix("Failure  secrets")?.to_owned()))
}

#[tokio::test]
async fn fail_doctor_while_the_operator_cannot_write_its_secrets() {
    let mut cluster = TestCluster::start().await;
    cluster.processes.kill_operators(&[OperatorId(0)]).unwrap();
    let mut doctor = Command::new("sh");
    doctor
        .args(["-c", "trap '' XFSZ; ulimit -f 0; exec \"$@\"", "sh"])
        .args([env!("CARGO_BIN_EXE_vidalia"), "doctor"])
        .args(CONFIG_OPTION.split(' '))
        .current_dir(cluster.workspace.get_path(""));
    let failure = get_secrets_failure(doctor).expect("a stopped operator's disk takes no byte");
    assert!(failure.contains("cannot write"), "{failure}");

    // The node rewrites a missing copy through this temporary name.
    let directory = cluster.workspace.get_path(SECRETS_DIRECTORY);
    let temporary_path = directory.join("epoch.secret.tmp");
    cluster.processes.start_operator(OperatorId(0)).unwrap();
    cluster.wait_until_signing().await;
    (fs::DirBuilder::new().mode(0o700).create(&temporary_path)).unwrap();
    fs::remove_file(directory.join("epoch.secret")).unwrap();
    let arguments = format!("doctor {CONFIG_OPTION}");
    let get_failure = || get_secrets_failure(cluster.workspace.build_command(&arguments));
    let failure = wait_until("doctor fails", async || get_failure()).await;
    assert!(failure.contains("do not stop"), "{failure}");
    fs::remove_dir(temporary_path).unwrap();
    wait_until("doctor passes", async || {
        get_failure().is_none().then_some(())
    })
    .await;
}

#[tokio::test]
async fn exit_with_4_until_the_secrets_volume_is_mounted() {
    let mut cluster = TestCluster::start().await;
    cluster.processes.kill_operators(&[OperatorId(0)]).unwrap();
    let [mount_point, volume] =
        [SECRETS_DIRECTORY, "volume"].map(|name| cluster.workspace.get_path(name));
    fs::rename(&mount_point, &volume).unwrap();
    (cluster.workspace).check_failure(&format!("node {CONFIG_OPTION}"), 4, "mount");
    fs::remove_dir_all(&mount_point).unwrap();
    fs::rename(volume, mount_point).unwrap();
    cluster.processes.start_operator(OperatorId(0)).unwrap();
    cluster.wait_until_signing().await;
}
