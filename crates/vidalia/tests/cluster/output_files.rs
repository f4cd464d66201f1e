//! No output option replaces a key, evidence or a file of another kind.

use std::{fs, os::unix::fs::symlink};

use serde_json::Value;
use vidalia_system::files::read_json;

use crate::harness::TestCluster;

#[tokio::test]
async fn keep_request_proofs_of_earlier_commands() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let transfer = "transfer --receipt 7 --to 8 --output proofs.json";
    let sale = workspace.check_write(7, transfer, 0);
    let rejection = workspace.check_write(7, transfer, 1);
    let issue = "issue --receipt-number W --holder 0 --commodity corn --grade 2 --quantity 5t";
    workspace.check_write(0, &format!("{issue} --output proofs.json"), 0);
    let id = sale["request_id"].as_str().unwrap();
    let lookup = format!("request --id {id} --registry net/registry.json --output proofs.json");
    workspace.check_command(&lookup, 0);

    let key = cluster.registry.group_public_key;
    let report = workspace.check_command(&format!("verify proofs.json --group-key {key}"), 0);
    let proofs = report["proofs"].as_array().unwrap();
    assert_eq!(proofs.len(), 3);
    assert_eq!(proofs[0]["request_id"], id);
    assert_eq!(proofs[1]["request_id"], rejection["request_id"]);
}

#[tokio::test]
async fn refuse_output_that_replaces_other_kind_of_file() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    workspace.check_write(7, "transfer --receipt 57 --to 8 --output sale.json", 0);
    let (registry, operator) = ("--registry net/registry.json", "net/operator-0");
    let commands = [
        format!("export --site 0 {registry} --output"),
        format!("prove --receipt 7 {registry} --output"),
        format!("title --receipt 7 {registry} --output"),
        format!("totals {registry} --output"),
        format!("holdings --account 7 {registry} --output"),
        format!("collateral --receipt 7 --pledgee 8 {registry} --output"),
        format!("transfer --receipt 7 --to 8 --key key {registry} --proof"),
        format!("governance sign-identity --config {operator}/config.toml --output"),
        format!("genesis --name other {operator}/identity.json --output"),
        format!("transfer --receipt 7 --to 8 --key key {registry} --output"),
    ];
    let config_file = format!("{operator}/config.toml");
    let check_file = |name: &str| {
        let read_file = || fs::read(workspace.get_path(name)).unwrap();
        let expected = read_file();
        // The last command would add its proof to those of `sale.json`.
        for command in &commands[..commands.len() - usize::from(name == "sale.json")] {
            let output = workspace.run_command(&format!("{command} {name}"));
            assert!(read_file() == expected, "{command} {name}");
            assert_eq!(output.status.code(), Some(2), "{command} {name}");
            let message = String::from_utf8_lossy(&output.stderr);
            assert!(message.contains("choose another name"), "{message}");
        }
    };
    std::thread::scope(|scope| {
        for name in ["key", "net/genesis.json", &config_file, "sale.json"] {
            scope.spawn(|| check_file(name));
        }
        // A command replaces its own earlier output.
        for (index, command) in commands[..5].iter().chain(&commands[7..9]).enumerate() {
            let command = format!("{command} output-{index}");
            scope.spawn(move || [(); 2].map(|()| workspace.check_command(&command, 0)));
        }
    });
    workspace.check_receipt(7, "--holder 7");
}

#[tokio::test]
async fn write_key_and_export_through_symbolic_link() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    fs::create_dir(workspace.get_path("vault")).unwrap();
    for name in ["key", "export.csv"] {
        symlink(format!("vault/{name}"), workspace.get_path(name)).unwrap();
    }
    workspace.check_command("keygen --output vault/key", 0);
    workspace.check_command("devnet-key --directory net --account 7 --output old", 0);
    for (command, name) in [
        ("rotate-key --key old --new-key", "key"),
        ("export --site 0 --output", "export.csv"),
    ] {
        workspace.check_command(&format!("{command} {name} --registry net/registry.json"), 0);
        assert!(workspace.get_path(name).is_symlink(), "{name}");
    }
    let key: Value = read_json(&workspace.get_path("vault/key")).unwrap();
    assert_eq!(key["account"], 7);
    assert!(workspace.get_path("vault/export.csv").is_file());
}

#[tokio::test]
async fn refuse_one_file_for_two_kinds_of_proof_before_sending() {
    let cluster = TestCluster::start().await;
    for option in ["--proof", "--block-proof"] {
        let transfer = format!("transfer --receipt 1 --to 2 --output proof {option} ./proof");
        cluster.workspace.check_write(1, &transfer, 2);
    }
    cluster.workspace.check_receipt(1, "--holder 1");
}
