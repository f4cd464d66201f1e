//! Cursors of the change feed after a declared loss.

use vidalia_client::ProofTarget;
use vidalia_types::{
    AccountId, Height,
    queries::{get_cursor_height, get_first_cursor},
};
use vidalia_verify::AccountTracker;

use super::*;

/// Returns a page of `changes` that ends at a current checkpoint, and a tracker of account 40.
async fn start_followers(cluster: &TestCluster) -> (serde_json::Value, AccountTracker) {
    let page = (cluster.workspace).check_command(&build_changes_command(0), 0);
    let client = cluster.create_client();
    let portfolio = client.fetch_portfolio(AccountId(40), ProofTarget::Current);
    (
        page,
        AccountTracker::from_portfolio(&portfolio.await.unwrap()),
    )
}

/// Declares a transfer lost, and returns a page and a tracker that have read it.
async fn lose_transfer(cluster: &mut TestCluster) -> (serde_json::Value, AccountTracker) {
    let (_, mut tracker) = start_followers(cluster).await;
    let directories = back_up_data(cluster).await;
    (cluster.workspace).check_write(1, "transfer --receipt 1 --to 40", 0);
    let (page, _) = start_followers(cluster).await;
    let changes = cluster
        .create_client()
        .poll_account_changes(&mut tracker)
        .await;
    assert_eq!(changes.unwrap().len(), 1);
    restore_data(cluster, &directories);
    assert_ne!(draft_document(cluster, 0..4).await["lost_height"], 0);
    endorse_and_apply(cluster, 0..4, " --accept-loss");
    start_and_wait_until_healthy(cluster, 0..4).await;
    (page, tracker)
}

/// Returns a cluster that has lost a transfer, and the cursor after that transfer.
async fn declare_transfer_lost() -> (TestCluster, u64) {
    let mut cluster = TestCluster::start().await;
    let (page, _) = lose_transfer(&mut cluster).await;
    (cluster, page["next_cursor"].as_u64().unwrap())
}

async fn wait_for_cursor(cluster: &TestCluster, cursor: u64) {
    wait_until("the chain passes the cursor", async || {
        (fetch_status(cluster, 0)["height"].as_u64()? > get_cursor_height(cursor).0).then_some(())
    })
    .await;
}

fn build_continuation(page: &serde_json::Value) -> String {
    let command = build_changes_command(page["next_cursor"].as_u64().unwrap());
    format!("{command} --cursor-period {}", page["cursor_period"])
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
    let (_, mut tracker) = start_followers(&cluster).await;
    (tracker.cursor, tracker.cursor_period) = (cursor, None);
    let result = client.poll_account_changes(&mut tracker).await;
    assert!(result.unwrap_err().to_string().contains("declared lost"));

    let page = wait_for_success(&cluster.get_url(OperatorId(0), "/v1/changes")).await;
    (cluster.workspace).check_command(&build_continuation(&page.json), 0);
}

#[tokio::test]
async fn refuse_lost_cursor_after_the_chain_has_passed_it() {
    let (cluster, cursor) = declare_transfer_lost().await;
    wait_for_cursor(&cluster, cursor).await;
    let workspace = &cluster.workspace;
    workspace.check_failure(&build_changes_command(cursor), 1, "cursor_period");
    let base_cursor = get_first_cursor(Height(2));
    workspace.check_command(&build_changes_command(base_cursor), 0);
}

#[tokio::test]
async fn accept_future_height_after_a_declared_loss() {
    let (cluster, _) = declare_transfer_lost().await;
    let command = "changes --registry net/registry.json --from-height 36000";
    let page = cluster.workspace.check_command(command, 0);
    cluster
        .workspace
        .check_command(&build_continuation(&page), 0);
}

#[tokio::test]
async fn refuse_only_lost_cursors_by_their_period() {
    let mut cluster = TestCluster::start().await;
    let (kept_page, mut kept_tracker) = start_followers(&cluster).await;
    let (lost_page, mut lost_tracker) = lose_transfer(&mut cluster).await;
    wait_for_cursor(&cluster, lost_tracker.cursor + get_first_cursor(Height(30))).await;
    let (client, workspace) = (cluster.create_client(), &cluster.workspace);
    workspace.check_failure(&build_continuation(&lost_page), 1, "declared lost");
    let result = client.poll_account_changes(&mut lost_tracker).await;
    assert!(result.unwrap_err().to_string().contains("declared lost"));
    let result = client.reconcile_account(&mut lost_tracker).await;
    assert!(result.unwrap_err().to_string().contains("declared lost"));

    let page = workspace.check_command(&build_continuation(&kept_page), 0);
    workspace.check_command(&build_continuation(&page), 0);
    for _ in 0..2 {
        let result = client.reconcile_account(&mut kept_tracker).await;
        assert_eq!(result.unwrap().mismatches, []);
    }
}
