//! Parameters that change by proposal.

use vidalia_devnet::ClusterPlan;
use vidalia_types::OperatorId;

use crate::harness::{RECEIPT_COUNT, TestCluster, wait_for_success, wait_until};

const OPERATOR: OperatorId = OperatorId(0);

/// Returns the upper quartile of the next block intervals; those at the end of a period are short.
async fn measure_block_interval_ms(cluster: &TestCluster) -> u64 {
    let status = cluster.get_path(OPERATOR, "/v1/status").await.json;
    let mut timestamps_ms = Vec::new();
    for height in (status["height"].as_u64().unwrap() + 1..).take(12) {
        let reply =
            wait_for_success(&cluster.get_url(OPERATOR, &format!("/v1/blocks/{height}"))).await;
        timestamps_ms.push(
            reply.json["digest"]["record"]["timestamp_ms"]
                .as_u64()
                .unwrap(),
        );
    }
    let mut intervals_ms = Vec::from_iter(timestamps_ms.windows(2).map(|pair| pair[1] - pair[0]));
    intervals_ms.sort_unstable();
    intervals_ms[8]
}

#[tokio::test]
async fn run_consensus_with_proposed_parameter_also_after_restart() {
    let plan = ClusterPlan {
        operators: Some(1),
        ..ClusterPlan::default()
    };
    let mut cluster = TestCluster::start_with_plan(plan, |_| {}).await;
    let (workspace, config) = (&cluster.workspace, "--config net/operator-0/config.toml");
    let propose = format!("governance propose {config} parameter");
    workspace.check_failure(
        &format!("{propose} receipt_capacity=5"),
        2,
        "receipt_capacity",
    );
    workspace.check_command(&format!("{propose} round_interval_ms=300"), 0);
    wait_until("the parameter applies", async || {
        let status = cluster.get_path(OPERATOR, "/v1/status").await.json;
        (status["protocol"]["parameters"]["round_interval_ms"] == 300).then_some(())
    })
    .await;
    let listing = workspace
        .run_command(&format!("governance list {config}"))
        .stdout;
    assert!(
        String::from_utf8(listing)
            .unwrap()
            .contains("round_interval_ms=300")
    );
    assert!(measure_block_interval_ms(&cluster).await >= 250);

    cluster.processes.kill_operators(&[OPERATOR]).unwrap();
    cluster.processes.start_operator(OPERATOR).unwrap();
    cluster.wait_until_signing().await;
    assert!(measure_block_interval_ms(&cluster).await >= 250);
}

#[tokio::test]
async fn import_into_quota_that_cancellation_has_freed() {
    let plan = ClusterPlan {
        operators: Some(1),
        ..ClusterPlan::default()
    };
    let cluster = TestCluster::start_with_plan(plan, |_| {}).await;
    let workspace = &cluster.workspace;
    let propose = format!(
        "governance propose --config net/operator-0/config.toml site-limits --site 0 \
         --receipt-quota {RECEIPT_COUNT} --account-quota 100 --capacity-tonnes 90000"
    );
    workspace.check_doctor(OPERATOR, "limits", "ok", "memory_bytes");
    workspace.check_command(&propose, 0);
    let usage = format!("receipt_quota 100% used, {RECEIPT_COUNT} of {RECEIPT_COUNT} at site 0");
    workspace.check_doctor(OPERATOR, "limits", "warning", &usage);
    let status = workspace.check_command("status --config net/operator-0/config.toml", 0);
    assert_eq!(status["resources"]["receipt_quota"]["used"], RECEIPT_COUNT);
    let book = "receipt_number,holder,commodity,grade,quantity,unit,issue_date\n\
                A-17,42,corn,US No. 2,25401.2,kg,2024-10-14\n";
    std::fs::write(workspace.get_path("book.csv"), book).unwrap();
    let report = workspace.check_write(0, "import book.csv", 1).to_string();
    assert!(report.contains("may issue 0 more receipts"), "{report}");
    workspace.check_write(0, "cancel --receipt 0", 0);
    assert_eq!(
        workspace.check_write(0, "import book.csv", 0)["issued_count"],
        1
    );
    let quota = cluster.get_path(OPERATOR, "/v1/sites/0/quota").await.json;
    assert_eq!(quota["active_count"], RECEIPT_COUNT);
}
