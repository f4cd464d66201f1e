//! Cursors of the change feed after a declared loss.

use vidalia_types::{
    Height,
    queries::{get_cursor_height, get_first_cursor},
};

use super::*;

/// Returns a cluster that has lost a transfer, and the cursor after that transfer.
async fn declare_transfer_lost() -> (TestCluster, u64) {
    let mut cluster = TestCluster::start().await;
    let directories = back_up_data(&mut cluster).await;
    (cluster.workspace).check_write(1, "transfer --receipt 1 --to 40", 0);
    let page = cluster
        .workspace
        .check_command(&build_changes_command(0), 0);
    restore_data(&mut cluster, &directories);
    assert_ne!(draft_document(&mut cluster, 0..4).await["lost_height"], 0);
    endorse_and_apply(&cluster, 0..4, " --accept-loss");
    start_and_wait_until_healthy(&mut cluster, 0..4).await;
    (cluster, page["next_cursor"].as_u64().unwrap())
}

fn build_changes_command(cursor: u64) -> String {
    format!("changes --registry net/registry.json --cursor {cursor}")
}

#[tokio::test]
async fn refuse_cursor_above_the_chain_after_a_declared_loss() {
    let (cluster, cursor) = declare_transfer_lost().await;
    // This is the cursor if the backup was an hour older.
    let cursor = cursor + get_first_cursor(Height(36_000));
    (cluster.workspace).check_failure(&build_changes_command(cursor), 1, "declared lost");
    let client = cluster.create_client();
    let portfolio = client.fetch_portfolio(
        vidalia_types::AccountId(40),
        vidalia_client::ProofTarget::Current,
    );
    let mut tracker = vidalia_verify::AccountTracker::from_portfolio(&portfolio.await.unwrap());
    tracker.cursor = cursor;
    let result = client.poll_account_changes(&mut tracker).await;
    assert!(result.unwrap_err().to_string().contains("declared lost"));

    let page = wait_for_success(&cluster.get_url(OperatorId(0), "/v1/changes")).await;
    let command = build_changes_command(page.json["next_cursor"].as_u64().unwrap());
    cluster.workspace.check_command(&command, 0);
}

#[tokio::test]
#[should_panic(expected = "known issue: the cursor of a lost block is valid again")]
async fn refuse_lost_cursor_after_the_chain_has_passed_it() {
    let (cluster, cursor) = declare_transfer_lost().await;
    wait_until("the chain passes the cursor", async || {
        (fetch_status(&cluster, 0)["height"].as_u64()? > get_cursor_height(cursor).0).then_some(())
    })
    .await;
    let output = cluster
        .workspace
        .run_command(&build_changes_command(cursor));
    assert!(
        !output.status.success(),
        "known issue: the cursor of a lost block is valid again"
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: a future height counts as lost")]
async fn accept_future_height_after_a_declared_loss() {
    let (cluster, _) = declare_transfer_lost().await;
    let command = "changes --registry net/registry.json --from-height 36000";
    let output = cluster.workspace.run_command(command);
    assert!(
        !String::from_utf8_lossy(&output.stderr).contains("declared lost"),
        "known issue: a future height counts as lost"
    );
}
