//! A quorum that starts with a future clock. These tests need the program `faketime`.

use std::{process::Command, time::Duration};

use rustix::process::Signal;
use serde_json::Value;
use vidalia_client::get_unix_ms;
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

/// Starts the four stopped operators, has each adopt its system clock, and stops them again.
pub async fn adopt_corrected_clocks(cluster: &mut TestCluster) {
    let operators = [0, 1, 2, 3].map(OperatorId);
    for operator in operators {
        cluster.processes.start_operator(operator).unwrap();
        let url = cluster.get_url(operator, "/v1/status");
        wait_for_success(&url).await;
        (cluster.processes.signal_operator(operator, Signal::USR2)).unwrap();
        wait_until("the operator has adopted its clock", async || {
            let status = wait_for_success(&url).await.json;
            (status["consensus"].is_object() && status["clock_step_ms"].is_null()).then_some(())
        })
        .await;
    }
    cluster.processes.kill_operators(&operators).unwrap();
}

/// Restarts a quorum 100 s ahead.
fn restart_quorum_ahead(cluster: &mut TestCluster, is_reboot: bool) -> [Process; 3] {
    cluster.processes.kill_operators(&QUORUM).unwrap();
    QUORUM.map(|operator| {
        if is_reboot {
            cluster.remove_witness(operator);
        }
        start_with_clock_offset(cluster, operator, "+100s")
    })
}

fn is_ahead(status: &Value) -> bool {
    status["block_timestamp_ms"].as_u64().unwrap() > get_unix_ms() + 1_000
}

#[tokio::test]
#[ignore = "needs the program faketime"]
async fn keep_the_time_across_a_restart_of_the_process() {
    let mut cluster = TestCluster::start().await;
    let _nodes = restart_quorum_ahead(&mut cluster, false);
    let restart_period = Period::from_timestamp(get_unix_ms());
    let url = cluster.get_url(QUORUM[0], "/v1/status");
    let status = wait_until("a new period is signed", async || {
        let status = wait_for_success(&url).await.json;
        (status["latest_period"].as_u64()? > restart_period.0).then_some(status)
    })
    .await;
    assert!(!is_ahead(&status), "{status}");
    let step_ms = status["clock_step_ms"].as_i64().unwrap();
    assert!((99_000..101_000).contains(&step_ms), "{status}");
}

#[tokio::test]
#[ignore = "needs the program faketime"]
async fn keep_the_time_across_a_reboot() {
    let mut cluster = TestCluster::start().await;
    let _nodes = restart_quorum_ahead(&mut cluster, true);
    // Longer than any wait of an unconfirmed operator.
    tokio::time::sleep(Duration::from_secs(10)).await;
    let status = wait_for_success(&cluster.get_url(QUORUM[0], "/v1/status"))
        .await
        .json;
    assert!(!is_ahead(&status), "{status}");
    assert_eq!(status["restrictions"][0], "witness_missing");
    let age_seconds = cluster.accept_secrets(QUORUM[0])["signed_block_age_seconds"].as_i64();
    assert!(matches!(age_seconds, Some(10..100)), "{age_seconds:?}");
}
