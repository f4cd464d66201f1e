//! A transfer or pledge, its acknowledgment, and a verified proof, through the command line.

use crate::harness::{TestCluster, Workspace};

#[tokio::test]
async fn transfer_pledge_and_release_with_proofs() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let check_outcome = |account, arguments, expected_status, expected: &str| {
        assert_eq!(
            workspace.check_write(account, arguments, expected_status)["outcome"],
            expected
        );
    };
    check_outcome(7, "transfer --receipt 7 --to 8", 0, "committed");
    check_outcome(7, "transfer --receipt 7 --to 9", 1, "not_holder");
    check_outcome(8, "pledge --receipt 7 --to 20", 0, "committed");
    workspace.check_receipt(7, "--holder 8 --pledgee 20");

    check_outcome(8, "transfer --receipt 7 --to 9", 1, "pledged");
    check_outcome(8, "release --receipt 7", 1, "not_pledgee");
    check_outcome(20, "release --receipt 7", 0, "committed");
    check_outcome(8, "transfer --receipt 999999 --to 9", 1, "unknown_receipt");
    let summary = workspace.check_receipt(7, "--holder 8");
    assert!(summary["pledgee"].is_null());
    assert_eq!(summary["receipt"]["version"], 3);
    workspace.check_failure(
        "prove --registry net/registry.json --receipt 999999 --output p",
        1,
        "999999",
    );
}

#[test]
fn run_demo_to_verified_proof() {
    let result = Workspace::create().check_command("demo", 0);
    assert_eq!(result["proof"]["receipt"]["holder"], 42);
    assert_eq!(
        result["block_proof"]["pages"][0]["receipts"][0]["holder"],
        42
    );
}
