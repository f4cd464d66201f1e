//! Deals on the command line. Receipt `i` starts with account `i`.

use axum::{body::Bytes, http::Method, routing::post};
use serde_json::{Value, json};
use vidalia_client::ProofTarget;
use vidalia_system::files::{read_json, write_json};
use vidalia_types::OperatorId;
use vidalia_workflows::deals::{
    DealOptions, DealStatus, PartyAction, PartyStep, draft_deal, review_deal,
};

use crate::{
    faulty_operator::{SUBMISSION_PATH, build_relay, send_binary, start_server},
    harness::{TestCluster, Workspace},
    member_proxy::Barrier,
};

impl Workspace {
    /// Runs a command that needs the registry, but no key.
    #[track_caller]
    pub fn check_read(&self, arguments: &str, expected_status: i32) -> Value {
        self.check_command(
            &format!("{arguments} --registry net/registry.json"),
            expected_status,
        )
    }

    /// Like `check_read` with exit status 0, and returns the text for people.
    #[track_caller]
    pub fn read_text(&self, arguments: &str) -> String {
        let output = self.run_command(&format!("{arguments} --registry net/registry.json"));
        assert!(output.status.success(), "vidalia {arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// Drafts the deal `name`, and has each of `signers` sign it.
    #[track_caller]
    fn prepare_deal(&self, name: &str, draft: &str, signers: &[u32]) -> Value {
        let review = self.check_read(&format!("deal draft --output {name} {draft}"), 0);
        for signer in signers {
            self.check_write(*signer, &format!("deal sign {name}"), 0);
        }
        review
    }

    /// Returns the holder and the pledgee of `receipt` in the latest checkpoint.
    fn fetch_parties(&self, receipt: u64) -> Value {
        let record = self.check_receipt(receipt, "");
        json!([record["holder"], record["pledgee"]])
    }
}

/// Returns the right, the receipt and the part of each effect in `list` of `account`.
fn list_effects(review: &Value, account: u32, list: &str) -> Value {
    let parties = review["parties"].as_array().unwrap();
    let party = parties.iter().find(|party| party["account"] == account);
    let effects = party.unwrap()[list].as_array().unwrap().iter();
    effects
        .map(|effect| json!([effect["right"], effect["receipt"], effect["part"]]))
        .collect()
}

#[tokio::test]
async fn swap_receipts_only_with_both_signatures() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let review = workspace.prepare_deal("swap", "1:transfer:1:2 2:transfer:2:1", &[1]);
    assert_eq!(
        list_effects(&review, 1, "gives"),
        json!([["title", 1, null]])
    );
    assert_eq!(
        list_effects(&review, 1, "gets"),
        json!([["title", 2, null]])
    );
    let obstacle = &workspace.check_write(1, "deal submit swap", 1)["obstacle"];
    assert_eq!(
        json!([
            obstacle["leg_index"],
            obstacle["account"],
            obstacle["outcome"]
        ]),
        json!([1, 2, "wrong_key"])
    );
    workspace.check_write(3, "deal sign swap", 1);
    workspace.check_write(2, &format!("deal sign swap --id {}", "0".repeat(64)), 1);
    workspace.check_read("deal draft --output swap 1:transfer:1:3", 2);

    let mut changed: Value = read_json(&workspace.get_path("swap")).unwrap();
    changed["deal"]["legs"][1]["operations"] = json!([]);
    write_json(&workspace.get_path("changed"), &changed).unwrap();
    workspace.check_read("deal submit changed", 2);

    workspace.check_write(
        2,
        &format!(
            "deal sign swap --id {}",
            review["deal_id"].as_str().unwrap()
        ),
        0,
    );
    assert!(workspace.check_read("deal submit swap", 0)["acknowledgment"].is_object());
    assert_eq!(
        workspace.check_write(2, "deal submit swap", 0)["status"],
        "committed"
    );
    assert_eq!(
        workspace.check_write(1, "deal withdraw swap", 1)["status"],
        "committed"
    );
    assert_eq!(workspace.fetch_parties(1), json!([2, null]));
    assert_eq!(workspace.fetch_parties(2), json!([1, null]));
}

#[tokio::test]
async fn sell_locked_receipt_against_a_confirmation() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let review = workspace.prepare_deal("sale", "--confirmer 3 --lock 1 1:transfer:1:2", &[1]);
    assert_eq!(review["is_secured"], false);
    let review = workspace.check_read("deal show sale", 0);
    assert_eq!(
        json!([review["is_secured"], review["unlocked_accounts"]]),
        json!([true, [3]])
    );
    assert_eq!(
        list_effects(&review, 2, "gets"),
        json!([["title", 1, null]])
    );
    assert_eq!(
        workspace.check_write(1, "transfer --receipt 1 --to 4", 1)["outcome"],
        "pledged"
    );
    assert_eq!(
        workspace.check_write(1, "deal withdraw sale", 1)["obstacle"]["outcome"],
        "pledged"
    );
    workspace.check_receipt(1, "--holder 1");
    let key = cluster.registry.group_public_key;
    let verify =
        format!("verify proof.json --group-key {key} --receipt 1 --holder 1 --unencumbered");
    assert_eq!(workspace.check_command(&verify, 1)["code"], "encumbered");

    workspace.check_write(3, "deal sign sale", 0);
    workspace.check_write(2, "deal submit sale", 0);
    let claim = "--holder 2 --unencumbered";
    workspace.check_receipt(1, claim);
    let nonce = format!("--receipt 1 --nonce {}", "07".repeat(32));
    workspace.check_read(&format!("prove {nonce} --block --output block.json"), 0);
    let verify = format!("verify block.json --group-key {key} {nonce} {claim}");
    workspace.check_command(&verify, 0);
    let title = workspace.check_read("title --receipt 1", 0);
    let changes = title["changes"].as_array().unwrap().iter();
    let changes = Value::from_iter(changes.map(|change| {
        json!([
            change["kind"],
            change["cause"],
            change["deal"] == review["deal_id"]
        ])
    }));
    assert_eq!(
        changes,
        json!([
            ["pledge", "lock", true],
            ["release", "unlock", true],
            ["transfer", null, true]
        ])
    );
}

#[tokio::test]
async fn end_deals_by_withdrawal_expiry_and_another_trade() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    workspace.check_read(
        "deal draft --output expired --valid-for 1s 1:transfer:1:2",
        0,
    );
    workspace.prepare_deal(
        "withdrawn",
        "--confirmer 3 --lock 1 1:transfer:1:2",
        &[1, 3],
    );
    for _ in 0..2 {
        workspace.check_write(3, "deal withdraw withdrawn", 0);
    }
    let rejection = workspace.check_write(1, "deal submit withdrawn", 1);
    assert_eq!(
        json!([rejection["status"], rejection["obstacle"]["account"]]),
        json!(["withdrawn", 3])
    );
    assert_eq!(
        workspace.check_read("deal show expired", 1)["status"],
        "expired"
    );

    workspace.prepare_deal("outdated", "1:transfer:1:2 2:transfer:2:1", &[1]);
    workspace.check_write(1, "transfer --receipt 1 --to 4", 0);
    let error = workspace.check_write(2, "deal sign outdated", 1)["error"].to_string();
    assert!(
        error.contains("leg 1 of account 1, transfer receipt 1"),
        "{error}"
    );
    for (draft, expected_status) in [
        ("1:transfer:1:2", 1),
        ("2:transfer:2:99999", 1),
        ("--valid-for 8d 2:transfer:2:1", 2),
        ("--lock 3 2:transfer:2:1", 2),
        ("--lock 2 2:split:2:1t", 2),
        ("--reference INVOICE-17 2:transfer:2:1", 2),
        ("2:split:2:1t 3:transfer:part1:2", 2),
        ("transfer", 2),
    ] {
        workspace.check_read(
            &format!("deal draft --output refused {draft}"),
            expected_status,
        );
    }
}

#[tokio::test]
async fn show_a_deal_as_blocked_before_its_validity() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    workspace.prepare_deal("early", "1:transfer:1:2 2:transfer:2:1", &[]);
    let path = workspace.get_path("early");
    let mut file: Value = read_json(&path).unwrap();
    file["deal"]["valid_from_ms"] = json!(file["deal"]["deadline_ms"].as_u64().unwrap() - 1);
    write_json(&path, &file).unwrap();
    let review = workspace.check_read("deal show early", 1);
    assert_eq!(review["status"], "blocked");
    workspace.check_write(1, "deal sign early", 1);
}

#[tokio::test]
async fn refinance_substitute_release_a_part_and_sell_pledged_grain() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    workspace.check_write(1, "pledge --receipt 1 --to 2", 0);
    workspace.check_write(4, "transfer --receipt 4 --to 1", 0);
    workspace.check_write(3, "consent --require pledges", 0);
    assert_eq!(
        workspace.check_write(5, "pledge --receipt 5 --to 3", 1)["outcome"],
        "unknown_account"
    );

    let draft = "--reference L-17 2:release:1 1:pledge:1:3";
    let review = workspace.prepare_deal("refinancing", draft, &[1, 2, 3]);
    assert_eq!(
        list_effects(&review, 2, "gives"),
        json!([["release", 1, null]])
    );
    assert_eq!(
        list_effects(&review, 3, "gets"),
        json!([["pledge", 1, null]])
    );
    workspace.check_write(1, "deal submit refinancing", 0);
    assert_eq!(
        workspace.check_read("title --receipt 1", 0)["changes"][2]["reference"],
        "L-17"
    );

    let draft = "3:release:1 1:pledge:4:3";
    workspace.prepare_deal("substitution", draft, &[1, 3]);
    workspace.check_write(1, "deal submit substitution", 0);

    let draft = "3:release:4 1:split:4:5t 1:pledge:part2:3";
    let review = workspace.prepare_deal("partial", draft, &[1, 3]);
    assert_eq!(
        list_effects(&review, 3, "gives"),
        json!([["release", 4, 1]])
    );
    assert_eq!(list_effects(&review, 3, "gets"), json!([]));
    let parts = workspace.check_write(1, "deal submit partial", 0)["receipts"].clone();
    let [free, pledged] = [0, 1].map(|index| parts[index].as_u64().unwrap());
    assert_eq!(workspace.fetch_parties(free), json!([1, null]));

    let draft =
        format!("--lock 1 --lock 3 --confirmer 6 3:release:{pledged} 1:transfer:{pledged}:5");
    workspace.prepare_deal("sale", &draft, &[3, 1, 6]);
    let enforcement = workspace.check_write(3, &format!("enforce --receipt {pledged}"), 1);
    assert_eq!(enforcement["outcome"], "pledged");
    workspace.check_write(5, "deal submit sale", 0);
    assert_eq!(workspace.fetch_parties(pledged), json!([5, null]));
}

#[tokio::test]
async fn swap_parts_and_report_their_ids_to_each_submitter() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let draft = "1:split:1:10t 2:split:2:8t 1:transfer:part1:2 2:transfer:part1:1";
    let review = workspace.prepare_deal("swap", draft, &[1, 2]);
    for account in [1, 2] {
        assert_eq!(
            list_effects(&review, account, "gives"),
            json!([["title", account, 1]])
        );
    }
    let first = workspace.check_write(1, "deal submit swap", 0);
    assert_eq!(first["receipts"], json!([200, 201, 202, 203]));
    let second = workspace.check_write(2, "deal submit swap", 0);
    assert_eq!(
        [&second["receipts"], &second["height"]],
        [&first["receipts"], &first["height"]]
    );
    let review = workspace.check_read("deal show swap", 0);
    assert_eq!(review["created"]["receipts"], first["receipts"]);
    let path = format!(
        "/v1/requests/{}/history",
        first["request_id"].as_str().unwrap()
    );
    let history = cluster.get_path(OperatorId(0), &path).await.json;
    assert_eq!(history["result"]["first_receipt"], 200, "{history}");
}

#[tokio::test]
async fn describe_a_confirmed_sale_whose_buyer_pledges() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let issue = "issue --receipt-number A1 --holder 1 --commodity corn --grade 2 --quantity 1000bu";
    workspace.check_write(0, issue, 0);
    let draft = "--lock 1 --lock 2 --confirmer 3 1:transfer:200:2 2:pledge:200:3";
    workspace.prepare_deal("sale", draft, &[1, 2, 3]);
    let text = workspace.read_text("deal show sale");
    assert!(
        text.contains("anyone can submit it") && text.contains("1000 bu = 56000 lb"),
        "{text}"
    );
    assert!(!text.contains("PLEDGED"), "{text}");
}

#[tokio::test(flavor = "multi_thread")]
async fn accept_lock_that_an_earlier_run_commits_first() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    workspace.prepare_deal("sale", "--lock 1 --confirmer 3 1:transfer:1:2", &[]);
    workspace.check_command("devnet-key --directory net --account 1 --output key", 0);
    let (barrier, mut registry) = (Barrier::new(false), cluster.registry.clone());
    for operator in &mut registry.operators {
        let (barrier, url) = (
            barrier.clone(),
            format!("{}{SUBMISSION_PATH}", operator.api_url),
        );
        let delay_submission = async move |body: Bytes| {
            barrier.wait_until_open().await;
            send_binary(Method::POST, url, body.into()).await
        };
        let relay = build_relay(operator.api_url.clone());
        operator.api_url = start_server(relay.route(SUBMISSION_PATH, post(delay_submission))).await;
    }
    write_json(&workspace.get_path("delayed.json"), &registry).unwrap();
    let mut command = workspace
        .build_command("deal sign sale --key key --registry delayed.json --timeout-seconds 55");
    let delayed_run = tokio::task::spawn_blocking(move || command.output().unwrap());
    let first_run = async { _ = workspace.check_read("deal sign sale --key key", 0) };
    barrier.hold_calls_during(first_run).await;
    let output = delayed_run.await.unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(
        output.status.success() && text.contains("locked by an earlier request"),
        "{output:?}"
    );
}

#[tokio::test]
async fn list_the_unlock_in_the_feed_of_the_holder() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    workspace.prepare_deal("sale", "--lock 1 --confirmer 3 1:transfer:1:2", &[1]);
    workspace.check_write(3, "deal withdraw sale", 0);
    let list_causes = |options: &str| {
        let changes =
            workspace.check_read(&format!("changes --account 1 {options}"), 0)["changes"].take();
        Value::from_iter((changes.as_array().unwrap().iter()).map(|change| change["cause"].clone()))
    };
    let expected = json!(["lock", "unlock"]);
    assert_eq!(list_causes("--released-by 4294967294"), expected);
    assert_eq!(list_causes(""), expected);
    let other_feed = workspace.check_read("changes --account 2", 0);
    assert_eq!(other_feed["changes"], json!([]));
}

#[tokio::test]
async fn draft_a_locked_sale_only_at_the_checked_version() {
    let cluster = TestCluster::start().await;
    for (holder, recipient) in [(2, 1), (1, 2), (2, 1)] {
        let arguments = format!("transfer --receipt 2 --to {recipient}");
        cluster.workspace.check_write(holder, &arguments, 0);
    }
    let client = cluster.create_client();
    for version in 0..=5 {
        let expected = match version {
            3 => DealStatus::Open,
            _ => DealStatus::Blocked,
        };
        let mut step: PartyStep = "1: transfer 2 3".parse().unwrap();
        if let PartyAction::Receipt(step) = &mut step.action {
            step.version = Some(version);
        }
        let options = DealOptions {
            locking_accounts: vec![step.account],
            ..DealOptions::default()
        };
        let file = draft_deal(&client, &[step], &options).await.unwrap();
        let review = review_deal(&client, &file, ProofTarget::Current)
            .await
            .unwrap();
        assert_eq!(review.status, expected, "version {version}");
    }
}
