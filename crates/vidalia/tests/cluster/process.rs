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

#[tokio::test]
async fn serve_although_standard_error_blocks() {
    let (mut writer, _reader) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(b"\n").is_ok() {}
    writer.set_nonblocking(false).unwrap();
    check_service(writer.into()).await;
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
