//! The registrar on the command line. Account 9 is appointed.

use std::time::{Duration, Instant};

use serde_json::{Value, json};
use vidalia_client::ProofTarget;
use vidalia_types::{AccountId, hash_parts};
use vidalia_verify::AccountTracker;

use crate::{harness::TestCluster, proofs::approve_change};

const ORDER: &str = "Estate of account 7";

fn appoint_registrar(cluster: &TestCluster, delay: &str) {
    let workspace = &cluster.workspace;
    std::fs::write(workspace.get_path("order"), ORDER).unwrap();
    workspace.check_read("registrar hold --receipt 7 --order order --output act", 1);
    let [first, second, _] = ["first", "second", "clerk"].map(|name| {
        let key = workspace.check_command(&format!("keygen --output {name}"), 0);
        workspace.check_write(
            9,
            &format!("delegate add --delegate-key {name} --operations order"),
            0,
        );
        key["public_key"].as_str().unwrap().to_owned()
    });
    approve_change(
        cluster,
        &format!("registrar --account 9 --keys {first},{second} --delay {delay}"),
    );
}

/// Drafts, signs and submits `act`, and returns its review.
fn commit_act(cluster: &TestCluster, act: &str) -> Value {
    let workspace = &cluster.workspace;
    let review = workspace.check_read(&format!("registrar {act} --order order --output act"), 0);
    for name in ["first", "second"] {
        workspace.check_read(&format!("deal sign act --key {name}"), 0);
    }
    workspace.check_read("deal submit act --key first", 0);
    std::fs::remove_file(workspace.get_path("act")).unwrap();
    review
}

fn wait_until_no_record(cluster: &TestCluster) {
    let deadline = Instant::now() + Duration::from_secs(60);
    let fetch_report = || cluster.workspace.check_read("registrar show", 0);
    while ["holds", "rekeys"]
        .into_iter()
        .any(|kind| fetch_report()[kind] != json!([]))
    {
        assert!(Instant::now() < deadline, "{}", fetch_report());
    }
}

#[tokio::test]
async fn hold_only_with_two_appointed_officers_until_the_dismissal() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    appoint_registrar(&cluster, "14d");
    workspace.check_write(7, "pledge --receipt 7 --to 3 --reference L-17", 0);
    assert_eq!(
        workspace.check_read("title --receipt 7", 0)["changes"][0]["reference"],
        "L-17"
    );
    workspace.check_command("keygen --output heir", 0);
    for act in [
        "void --receipt 7",
        "lift --receipt 7",
        "cancel-rekey --account 7",
        "rekey --account 0 --new-key heir",
        // This point has a small order, so anyone can sign for it.
        &format!("rekey --account 7 --new-key {}", "00".repeat(32)),
        &format!(
            "rekey --account 7 --new-key heir --recovery-key {}",
            "00".repeat(32)
        ),
    ] {
        workspace.check_read(&format!("registrar {act} --order order --output other"), 1);
    }
    // The file `clerk` is a key of the registrar's own account.
    for keys in ["--new-key clerk", "--new-key heir --recovery-key clerk"] {
        let draft = format!("registrar rekey --account 7 {keys} --order order --output other");
        workspace.check_read(&draft, 2);
    }
    workspace.check_read("registrar hold --receipt 7 --order order --output other", 0);
    workspace.check_write(9, "deal sign other", 1);
    workspace.check_read("deal sign other --key clerk", 1);
    assert_eq!(
        workspace.check_read("deal sign other --key first", 0)["is_approved"],
        false
    );
    workspace.check_read("deal submit other --key first", 1);

    let review = commit_act(&cluster, "transfer --receipt 7,8 --to 9");
    assert_eq!(review["acts"][0]["receipt"]["pledgee"], 3);
    workspace.check_write(3, "enforce --receipt 7", 1);
    workspace.check_read("collateral --pledgee 3 --receipt 7", 1);
    let page = workspace.check_read("registrar show --limit 1", 0);
    let (hold, order) = (&page["holds"][0], hash_parts(&[ORDER.as_bytes()]));
    assert_eq!(
        json!([
            hold["holder"],
            hold["pledgee"],
            hold["order"],
            hold["disposal"]["to"],
            page["next_key"]
        ]),
        json!([7, 3, order, 9, {"hold": 8}])
    );
    workspace.check_read("registrar lift --receipt 7 --order order --output lift", 0);
    commit_act(&cluster, "hold --receipt 7");
    assert_eq!(
        workspace.check_read("deal show lift", 1)["obstacle"]["outcome"],
        "version_conflict"
    );
    approve_change(&cluster, "dismiss-registrar");
    wait_until_no_record(&cluster);
    workspace.check_receipt(7, "--holder 7 --pledgee 3");
}

#[tokio::test]
async fn show_acts_that_an_appointment_cancels_in_the_feed_and_the_title() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    appoint_registrar(&cluster, "14d");
    workspace.check_command("keygen --output heir", 0);
    commit_act(&cluster, "transfer --receipt 7 --to 8");
    commit_act(&cluster, "rekey --account 7 --new-key heir");
    let keys = [1, 2].map(|id| vidalia_crypto::derive_test_account_key(AccountId(id)));
    let keys = keys.map(|key| key.get_public_key().to_string()).join(",");
    approve_change(
        &cluster,
        &format!("registrar --account 9 --keys {keys} --delay 14d"),
    );
    let list_causes = |command| {
        let report = workspace.check_read(command, 0);
        let changes = report["changes"].as_array().unwrap().iter();
        let mut causes = Vec::from_iter(changes.map(|change| change["cause"].clone()));
        causes.dedup();
        causes
    };
    assert_eq!(
        list_causes("changes --account 7"),
        [
            "transfer_notice",
            "rekey_notice",
            "rekey_cancellation",
            "hold"
        ]
    );
    assert_eq!(
        list_causes("title --receipt 7"),
        ["transfer_notice", "hold"]
    );
}

#[tokio::test]
async fn transfer_void_and_rekey_after_the_delay_and_name_the_causes() {
    let cluster = TestCluster::start().await;
    let (workspace, client) = (&cluster.workspace, cluster.create_client());
    appoint_registrar(&cluster, "1s");
    workspace.check_write(7, "pledge --receipt 7 --to 3", 0);
    let portfolio = client.fetch_portfolio(AccountId(7), ProofTarget::Current);
    let mut tracker = AccountTracker::from_portfolio(&portfolio.await.unwrap());
    workspace.check_command("keygen --output heir", 0);
    for act in [
        "hold --receipt 7",
        "transfer --receipt 7 --to 4",
        "void --receipt 8",
        "rekey --account 5 --new-key heir",
    ] {
        commit_act(&cluster, act);
    }
    wait_until_no_record(&cluster);
    workspace.check_receipt(7, "--holder 4 --pledgee 3");
    workspace.check_write(5, "transfer --receipt 5 --to 1", 1);
    workspace.check_read("bind-key --key heir --account 5", 0);
    workspace.check_read("transfer --key heir --receipt 5 --to 1", 0);
    let title = workspace.check_read("title --receipt 8", 0);
    assert_eq!(
        json!([title["receipt"]["status"], title["changes"][3]["cause"]]),
        json!(["cancelled", "void"])
    );
    let reconciliation = client.reconcile_account(&mut tracker).await.unwrap();
    let mut causes = Vec::from_iter(reconciliation.changes.iter().map(|change| change.cause));
    causes.dedup();
    assert_eq!(
        json!([causes, reconciliation.mismatches]),
        json!([
            [
                "hold",
                "transfer_notice",
                "ordered_transfer",
                "restored_pledge"
            ],
            []
        ])
    );
}
