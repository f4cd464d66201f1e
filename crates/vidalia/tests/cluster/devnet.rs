//! The `devnet` command as a process.

use std::path::Path;

use rustix::process::{Pid, Signal, kill_process};
use vidalia_system::files::read_json;
use vidalia_types::api::{RegistryFile, RegistryOperator};

use crate::harness::{Workspace, wait_until};

fn is_running(operator: &RegistryOperator) -> bool {
    Path::new(&format!("/proc/{}", operator.pid.unwrap())).exists()
}

async fn wait_for_registry(workspace: &Workspace) -> RegistryFile {
    let read_registry = async || {
        let registry: RegistryFile = read_json(&workspace.get_path("net/registry.json")).ok()?;
        registry
            .operators
            .iter()
            .all(is_running)
            .then_some(registry)
    };
    wait_until("registry.json lists running operators", read_registry).await
}

#[tokio::test]
async fn stop_children_on_signal_and_resume_same_registry() {
    let workspace = Workspace::create();
    let base_port = workspace.ports.base_port;
    let mut devnet = workspace.spawn_command(&format!(
        "devnet --directory net --receipts 30 --accounts 10 --base-port {base_port}"
    ));
    let first = wait_for_registry(&workspace).await;
    assert_eq!(
        first.operators[0].api_url,
        format!("http://127.0.0.1:{base_port}")
    );
    workspace.check_failure("devnet --directory net", 4, "in use by another process");
    workspace.check_failure(
        "devnet-key --directory net --account 10 --output key",
        2,
        "below 10",
    );

    let killed = &first.operators[1];
    kill_process(
        Pid::from_raw(killed.pid.unwrap() as i32).unwrap(),
        Signal::KILL,
    )
    .unwrap();
    wait_until("the killed operator is reaped", async || {
        (!is_running(killed)).then_some(())
    })
    .await;
    workspace.check_write(2, "transfer --receipt 12 --to 3", 0);
    assert_eq!(devnet.stop_process(Signal::INT), Some(0));
    assert!(!first.operators.iter().any(is_running));

    workspace.check_failure(
        "devnet --directory net --operators 7",
        2,
        "founded with --operators 4",
    );
    let mut devnet = workspace.spawn_command("devnet --directory net");
    let second = wait_for_registry(&workspace).await;
    assert_eq!(second.group_public_key, first.group_public_key);
    workspace.check_receipt(12, "--holder 3");
    assert_eq!(devnet.stop_process(Signal::TERM), Some(0));
    assert!(!second.operators.iter().any(is_running));
}

#[test]
fn redo_failed_founding_and_report_port_in_use() {
    let workspace = Workspace::create();
    let base_port = workspace.ports.base_port;
    let command = format!("devnet --directory net --receipts 1 --base-port {base_port}");
    workspace.check_failure(&format!("{command} --accounts 0"), 2, "account_count");
    let _listener = std::net::TcpListener::bind(("127.0.0.1", base_port + 4)).unwrap();
    workspace.check_failure(
        &command,
        4,
        &format!("cannot listen on 127.0.0.1:{}", base_port + 4),
    );
}
