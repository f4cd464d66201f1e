//! Deals on the command line. Receipt `i` starts with account `i`.

use serde_json::{Value, json};
use vidalia_system::files::{read_json, write_json};

use crate::harness::{TestCluster, Workspace};

impl Workspace {
    /// Runs a command that needs the registry, but no key.
    #[track_caller]
    pub fn check_read(&self, arguments: &str, expected_status: i32) -> Value {
        self.check_command(
            &format!("{arguments} --registry net/registry.json"),
            expected_status,
        )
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
