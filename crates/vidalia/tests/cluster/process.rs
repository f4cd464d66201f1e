//! Long-running commands whose terminal or log collector disappears.

use std::{
    fs::File,
    io::Write,
    os::{fd::OwnedFd, unix::net::UnixStream},
    process::Command,
};

use rustix::process::Signal;
use vidalia_types::OperatorId;

use crate::harness::{EXECUTABLE, TestCluster, wait_for_success, wait_until};

const OPERATOR: OperatorId = OperatorId(0);

#[tokio::test]
async fn log_sighup_and_continue() {
    let mut cluster = TestCluster::start().await;
    let processes = &mut cluster.processes;
    processes.signal_operator(OPERATOR, Signal::HUP).unwrap();
    let is_logged = async || {
        assert_eq!(processes.reap_operators(), []);
        (processes.read_log_tail(OPERATOR).contains("SIGHUP")).then_some(())
    };
    wait_until("SIGHUP is logged", is_logged).await;
    cluster.wait_until_signing().await;
}

#[tokio::test]
async fn serve_although_standard_error_is_full() {
    check_service(
        File::options()
            .write(true)
            .open("/dev/full")
            .unwrap()
            .into(),
    )
    .await;
}

/// Returns a full socket, and its peer.
fn create_blocked_stream() -> (OwnedFd, UnixStream) {
    let (mut writer, reader) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(b"\n").is_ok() {}
    writer.set_nonblocking(false).unwrap();
    (writer.into(), reader)
}

#[tokio::test]
async fn serve_although_standard_error_blocks() {
    let (writer, _reader) = create_blocked_stream();
    check_service(writer).await;
}

#[tokio::test]
async fn exit_after_a_fatal_error_although_standard_error_blocks() {
    let (cluster, (writer, _reader)) = (TestCluster::start().await, create_blocked_stream());
    // The running operator has locked these directories.
    let command = (cluster.workspace).build_command("node --config net/operator-0/config.toml");
    let mut command = tokio::process::Command::from(command);
    let mut node = command.stderr(writer).kill_on_drop(true).spawn().unwrap();
    let status = wait_until("the node exits", async || node.try_wait().unwrap()).await;
    assert_eq!(status.code(), Some(4));
}

#[tokio::test]
async fn exit_after_a_configuration_error_although_standard_error_blocks() {
    for arguments in [
        "node --config",
        "mirror --listen-address 127.0.0.1:0 --registry",
    ] {
        let (writer, _reader) = create_blocked_stream();
        let mut command = tokio::process::Command::new(EXECUTABLE);
        command.args(arguments.split(' ')).arg("missing-file");
        let mut child = command.stderr(writer).kill_on_drop(true).spawn().unwrap();
        let status = wait_until("the process exits", async || child.try_wait().unwrap()).await;
        assert_eq!(status.code(), Some(4), "{arguments}");
    }
}

async fn check_service(standard_error: OwnedFd) {
    let mut cluster = TestCluster::start().await;
    cluster.processes.kill_operators(&[OPERATOR]).unwrap();
    let address = format!("127.0.0.1:{}", cluster.workspace.ports.base_port + 20);
    for (arguments, url) in [
        (
            "node --config net/operator-0/config.toml".to_owned(),
            cluster.get_url(OPERATOR, "/readyz"),
        ),
        (
            format!("mirror --registry net/registry.json --listen-address {address}"),
            format!("http://{address}/readyz"),
        ),
    ] {
        let mut command = Command::new(EXECUTABLE);
        (command.args(arguments.split(' ')))
            .current_dir(cluster.workspace.get_path(""))
            .stderr(standard_error.try_clone().unwrap());
        let mut child = tokio::process::Command::from(command)
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        tokio::select! {
            status = child.wait() => panic!("vidalia {arguments} ended with {status:?}"),
            _ = wait_for_success(&url) => child.kill().await.unwrap(),
        }
    }
}
