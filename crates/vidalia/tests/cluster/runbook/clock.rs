//! A quorum that starts with a future clock. These tests need the program `faketime`.

use std::{fs, process::Command};

use serde_json::Value;
use vidalia_client::get_unix_ms;
use vidalia_node::clock_file::CLOCK_FILE;
use vidalia_types::{OperatorId, Period};

use crate::harness::{Process, TestCluster, wait_for_success, wait_until};

const QUORUM: [OperatorId; 3] = [OperatorId(0), OperatorId(1), OperatorId(2)];

/// Starts the stopped `operator` with a system clock that has `offset`, such as `+1d`.
pub fn start_with_clock_offset(
    cluster: &TestCluster,
    operator: OperatorId,
    offset: &str,
) -> Process {
    // The program would run the operator as its child, which a signal to it does not end.
    let mut faketime = Command::new("faketime");
    faketime.args(["-m", "now", "printenv", "LD_PRELOAD"]);
    let library = faketime.output().unwrap().stdout;
    let arguments = format!("node --config net/operator-{operator}/config.toml");
    let mut command = cluster.workspace.build_command(&arguments);
    command.env("LD_PRELOAD", str::from_utf8(&library).unwrap().trim());
    command.envs([("FAKETIME", offset), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")]);
    Process(command.spawn().unwrap())
}

/// Gives the stored clock of the stopped `operator` the id of another boot.
pub fn simulate_reboot(cluster: &TestCluster, operator: OperatorId) {
    let config = cluster.processes.get_layout().load_config(operator);
    let stored = r#"{"format_version": 1, "boot_id": "earlier", "origin_ms": 1700000000000}"#;
    fs::write(config.unwrap().data_directory.join(CLOCK_FILE), stored).unwrap();
}

/// Returns the first status in which a quorum, restarted 100 s ahead, has signed a new period.
async fn restart_quorum_ahead(is_reboot: bool) -> Value {
    let mut cluster = TestCluster::start().await;
    for operator in QUORUM {
        let config = cluster.processes.get_layout().load_config(operator);
        let path = config.unwrap().data_directory.join(CLOCK_FILE);
        wait_until("the clock is stored", async || path.exists().then_some(())).await;
    }
    cluster.processes.kill_operators(&QUORUM).unwrap();
    let restart_period = Period::from_timestamp(get_unix_ms());
    let _nodes = QUORUM.map(|operator| {
        if is_reboot {
            simulate_reboot(&cluster, operator);
        }
        start_with_clock_offset(&cluster, operator, "+100s")
    });
    let url = cluster.get_url(QUORUM[0], "/v1/status");
    wait_until("a new period is signed", async || {
        let status = wait_for_success(&url).await.json;
        (status["latest_period"].as_u64()? > restart_period.0).then_some(status)
    })
    .await
}

fn is_ahead(status: &Value) -> bool {
    status["block_timestamp_ms"].as_u64().unwrap() > get_unix_ms() + 1_000
}

#[tokio::test]
#[ignore = "needs the program faketime"]
async fn keep_the_time_across_a_restart_of_the_process() {
    let status = restart_quorum_ahead(false).await;
    assert!(!is_ahead(&status), "{status}");
    let step_ms = status["clock_step_ms"].as_i64().unwrap();
    assert!((99_000..101_000).contains(&step_ms), "{status}");
}

#[tokio::test]
#[ignore = "needs the program faketime"]
#[should_panic(
    expected = "known issue: a quorum that boots with a future clock signs future periods"
)]
async fn keep_the_time_across_a_reboot() {
    assert!(
        !is_ahead(&restart_quorum_ahead(true).await),
        "known issue: a quorum that boots with a future clock signs future periods"
    );
}
