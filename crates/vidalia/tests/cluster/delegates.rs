//! Delegates on the command line.

use serde_json::json;
use vidalia_system::files::write_json;

use crate::{harness::TestCluster, proofs::approve_change};

#[tokio::test]
async fn let_a_clerk_issue_within_a_limit_until_removed() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let key = workspace.check_command("keygen --output clerk", 0)["public_key"].clone();
    workspace.check_command("keygen --output other", 0);
    let add = "delegate add --delegate-key clerk --operations issue,open-account --daily-limit 30t --valid-for 30d";
    workspace.check_write(0, add, 0);
    workspace.check_write(1, add, 2);
    let issue = |number, status| {
        let entry = format!(
            "--receipt-number {number} --holder 1 --commodity corn --grade 2 --quantity 20t"
        );
        workspace.check_read(&format!("issue --key clerk {entry}"), status)
    };
    let receipt = issue("A1", 0)["receipt"].clone();
    issue("A2", 1);
    let title = workspace.check_read(&format!("title --receipt {receipt}"), 0);
    assert_eq!(title["changes"][0]["key"], key);
    for command in [
        "transfer --receipt 0 --to 1",
        "rotate-key --new-key other",
        "consent --none",
    ] {
        assert_eq!(
            workspace.check_read(&format!("{command} --key clerk"), 1)["outcome"],
            "wrong_key"
        );
    }
    workspace.check_read("bind-key --key clerk --account 0", 1);
    let listed = workspace.check_read("delegate list --account 0", 0);
    assert_eq!(listed["delegates"][0]["used_grams"], 20_000_000);
    let open = format!(
        "open-account --key clerk --public-key {}",
        key.as_str().unwrap()
    );
    workspace.check_read(&open, 0);
    workspace.check_write(0, "delegate remove --delegate-key clerk", 0);
    assert_eq!(workspace.check_read(&open, 1)["outcome"], "wrong_key");
}

#[tokio::test]
async fn lock_and_transfer_only_with_two_approvals() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    for name in ["first", "second"] {
        let key =
            workspace.check_command(&format!("keygen --output {name}"), 0)["public_key"].clone();
        let key = key.as_str().unwrap();
        workspace.check_write(
            1,
            &format!("delegate add --delegate-key {key} --operations transfer --approvals 2"),
            0,
        );
        workspace.check_read(&format!("delegate bind --key {name} --account 1"), 0);
    }
    workspace.check_read("delegate bind --key first --account 2", 1);
    workspace.check_read("transfer --key first --receipt 1 --to 2", 1);
    workspace.check_read("deal draft --output deal --lock 1 1:transfer:1:2", 0);
    for _ in 0..2 {
        assert_eq!(
            workspace.check_read("deal sign deal --key first", 0)["is_approved"],
            false
        );
    }
    workspace.check_read("deal submit deal --key first", 1);
    assert_eq!(
        workspace.check_read("deal sign deal --key second", 0)["lock"]["outcome"],
        "committed"
    );

    for name in ["owner", "recovery", "next"] {
        workspace.check_command(&format!("keygen --output {name}"), 0);
    }
    let recovery = workspace.check_command("show-key --key recovery", 0)["public_key"].clone();
    workspace.check_write(
        1,
        &format!(
            "rotate-key --new-key owner --new-recovery-key {}",
            recovery.as_str().unwrap()
        ),
        0,
    );
    workspace.check_read("rotate-key --key owner --new-key next", 0);
    let bind = "bind-key --key next --account 1 --recovery-key recovery";
    assert!(
        workspace.check_read(bind, 1)["error"]
            .to_string()
            .contains("locked deals")
    );
    workspace.check_read("deal submit deal --key next", 0);
    workspace.check_read(bind, 0);
}

#[tokio::test]
async fn issue_and_open_accounts_with_two_approvals() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let [key, _] = ["first", "second"].map(|name| {
        let key =
            workspace.check_command(&format!("keygen --output {name}"), 0)["public_key"].clone();
        workspace.check_write(
            0,
            &format!(
                "delegate add --delegate-key {name} --operations issue,open-account --approvals 2"
            ),
            0,
        );
        key.as_str().unwrap().to_owned()
    });
    let issue = "issue --key first --receipt-number A1 --holder 1 --commodity corn --grade 2 --quantity 20t";
    workspace.check_read(issue, 1);
    let review = workspace.check_read(&format!("{issue} --draft issue"), 0);
    assert_eq!(review["parties"][1]["gets"][0]["receipt_number"], "A1");
    workspace.check_read(&format!("{issue} --draft copy"), 0);
    workspace.check_read(
        &format!("open-account --key first --public-key {key} --draft opening"),
        0,
    );
    for (file, name) in ["issue", "copy", "opening"]
        .into_iter()
        .flat_map(|file| [(file, "first"), (file, "second")])
    {
        workspace.check_read(&format!("deal sign {file} --key {name}"), 0);
    }
    let receipt = &workspace.check_read("deal submit issue --key first", 0)["receipts"][0];
    workspace.check_receipt(receipt.as_u64().unwrap(), "--holder 1");
    let rejection = workspace.check_read("deal submit copy --key first", 1);
    assert_eq!(
        (&rejection["obstacle"]["outcome"], &rejection["status"]),
        (&"wrong_serial".into(), &"blocked".into())
    );
    workspace.check_read(&format!("{issue} --draft again"), 1);
    for _ in 0..2 {
        let text = workspace.read_text("deal submit opening --key first");
        assert!(text.contains("new account ACC-50-"), "{text}");
    }
    let repetition = workspace.check_read("deal submit opening --key first", 0);
    assert_eq!(repetition["account"], crate::harness::ACCOUNT_COUNT);
}

#[tokio::test]
async fn take_back_a_warehouse_by_its_recovery_key_and_by_a_quorum() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let [site_key, recovery_key, thief_key, _, last_key] =
        ["site", "recovery", "thief", "next", "last"].map(|name| {
            let key = workspace.check_command(&format!("keygen --output {name}"), 0);
            key["public_key"].as_str().unwrap().to_owned()
        });
    let limits =
        json!({"receipt_quota": 5, "account_quota": 2, "capacity_tonnes": 9, "is_active": true});
    let site = json!({"name": "Hays", "warehouse_key": site_key, "recovery_key": recovery_key, "limits": limits});
    write_json(&workspace.get_path("site.json"), &site).unwrap();
    approve_change(&cluster, "add-site site.json");
    let account = format!("--account {}", crate::harness::ACCOUNT_COUNT);
    workspace.check_read(
        &format!("bind-key --key site {account} --recovery-key recovery"),
        0,
    );
    let takeover = format!("rotate-key --key site --new-key thief --new-recovery-key {thief_key}");
    workspace.check_read(&takeover, 1);
    workspace.check_read(
        &format!("recover-key --recovery-key recovery {account} --new-key next"),
        0,
    );

    approve_change(
        &cluster,
        &format!("site-keys --site 1 --warehouse-key {last_key}"),
    );
    workspace.check_read(&format!("bind-key --key last {account}"), 0);
    let changes = workspace.check_read(&format!("changes {account}"), 0)["changes"].take();
    assert_eq!(
        json!([changes[1]["kind"], changes[1]["cause"]]),
        json!(["rotate_key", "site_keys"])
    );
}

#[tokio::test]
async fn keep_omitted_limits_of_a_delegate() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    workspace.check_command("keygen --output clerk", 0);
    let add_delegate = |options: &str| {
        workspace.check_write(
            0,
            &format!("delegate add --delegate-key clerk {options}"),
            0,
        );
        workspace.check_read("delegate list --account 0", 0)["delegates"][0]["delegate"].take()
    };
    let mut expected =
        add_delegate("--operations issue --daily-limit 30t --valid-for 90d --approvals 2");
    expected["operations"] = json!(["issue", "open_account"]);
    assert_eq!(add_delegate("--operations issue,open-account"), expected);
    let actual =
        add_delegate("--operations issue --daily-limit none --valid-for none --approvals 1");
    assert_eq!(
        json!([
            actual["max_daily_grams"],
            actual["expires_at_ms"],
            actual["approvals"]
        ]),
        json!([null, null, 1])
    );
}

#[tokio::test]
async fn name_both_approvers_of_a_sale_and_of_its_part() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let mut keys = ["first", "second"].map(|name| {
        let key = workspace.check_command(&format!("keygen --output {name}"), 0);
        let add =
            format!("delegate add --delegate-key {name} --operations split,transfer --approvals 2");
        workspace.check_write(1, &add, 0);
        key["public_key"].as_str().unwrap().to_owned()
    });
    keys.sort();
    workspace.check_read(
        "deal draft --output deal 1:split:1:1t 1:transfer:part1:2",
        0,
    );
    let text = workspace.read_text("deal sign deal --key first");
    assert!(text.contains("[1 of 2 approvals]"), "{text}");
    workspace.check_read("deal sign deal --key second", 0);
    let part = &workspace.check_read("deal submit deal", 0)["receipts"][0];
    for (command, change_count) in [
        (format!("title --receipt {part}"), 2),
        ("changes --account 2".to_owned(), 1),
    ] {
        let changes = workspace.check_read(&command, 0)["changes"].take();
        let signers = (changes.as_array().unwrap().iter())
            .map(|change| json!([change["key"], change["cosigners"]]));
        assert_eq!(
            Vec::from_iter(signers),
            vec![json!([keys[0], [keys[1]]]); change_count]
        );
    }
}

#[tokio::test]
async fn report_deleted_delegates_and_repeat_a_rotation() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let [clerk, _] = ["clerk", "next"]
        .map(|name| workspace.check_command(&format!("keygen --output {name}"), 0));
    workspace.check_write(
        1,
        "delegate add --delegate-key clerk --operations transfer",
        0,
    );
    let rotation = "rotate-key --key key --new-key next";
    let output = workspace.run_command(&format!("{rotation} --registry net/registry.json"));
    let warning = String::from_utf8_lossy(&output.stderr);
    assert!(
        warning.contains(clerk["public_key"].as_str().unwrap()),
        "{output:?}"
    );
    assert_eq!(workspace.check_read(rotation, 0)["outcome"], "committed");
    workspace.check_read("rotate-key --key key --new-key clerk", 1);
}
