//! The founding of a real registry, in which operators exchange only public files.

use std::{fs, os::unix::fs::PermissionsExt};

use reqwest::Method;
use rustix::process::Signal;
use serde_json::json;
use vidalia_client::{Client, get_unix_ms};
use vidalia_crypto::{SigningKey, sign_request};
use vidalia_types::{
    AccountId, ByteString, Operation, Outcome, RequestBody, Signer, limits::FORMAT_VERSION,
};

use crate::harness::{Workspace, send_request, wait_for_success, wait_until};

const OPERATOR_COUNT: u16 = 4;

/// Runs `init` for operator `id` in the directory `id`, and returns its API URL.
pub fn initialize_operator(workspace: &Workspace, id: u16) -> String {
    let [api, peer, admin] = [0, 1, 2]
        .map(|offset| format!("127.0.0.1:{}", workspace.ports.base_port + 3 * id + offset));
    let arguments = format!(
        "init --directory {id} --id {id} --name elevator-{id} --peer-address {peer} --api-url http://{api} \
         --peer-listen-address {peer} --api-listen-address {api} --admin-listen-address {admin}"
    );
    workspace.check_command(&arguments, 0);
    workspace.check_failure(&arguments, 2, "already exists");
    let secrets_directory = workspace.get_path(format!("{id}/secrets"));
    let files = fs::read_dir(&secrets_directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    for path in files.chain([secrets_directory]) {
        assert_eq!(
            fs::metadata(&path).unwrap().permissions().mode() & 0o077,
            0,
            "{path:?}"
        );
    }
    format!("http://{api}")
}

async fn check_refusal_before_first_checkpoint(url: &str, key: &SigningKey) {
    let info = wait_for_success(&format!("{url}/v1/info")).await.json;
    let registry_id = serde_json::from_value(info["registry_id"].clone()).unwrap();
    let body = RequestBody {
        format_version: FORMAT_VERSION,
        signer: Signer::Account(AccountId(0)),
        expires_at_ms: get_unix_ms() + 30_000,
        nonce: 0,
        operations: Vec::new(),
    };
    let request = json!({"request": ByteString(sign_request(&registry_id, key, &body).1)});
    let reply = send_request(
        Method::POST,
        &format!("{url}/v1/requests"),
        request.to_string(),
    )
    .await;
    assert_eq!(reply.unwrap().json["code"], "not_ready");
}

#[tokio::test]
async fn generate_one_group_key_from_public_identity_files() {
    let workspace = Workspace::create();
    let urls: Vec<_> = (0..OPERATOR_COUNT)
        .map(|id| initialize_operator(&workspace, id))
        .collect();
    let warehouse_key = SigningKey::from_seed(&[5; 32]);
    let limits = json!({"receipt_quota": 100, "account_quota": 10, "capacity_tonnes": 9000, "is_active": true});
    let sites = json!([{"name": "North", "warehouse_key": warehouse_key.get_public_key(), "limits": limits}]);
    fs::write(workspace.get_path("sites.json"), sites.to_string()).unwrap();

    let mut nodes = Vec::new();
    for id in 0..OPERATOR_COUNT {
        // Each operator builds its own genesis, from the files in another order.
        let files: String = (id..id + OPERATOR_COUNT)
            .map(|index| format!(" {}/identity.json", index % OPERATOR_COUNT))
            .collect();
        workspace.check_command(
            &format!("genesis --name grain --sites sites.json --output {id}/genesis.json{files}"),
            0,
        );
        nodes.push(workspace.spawn_command(&format!("node --config {id}/config.toml")));
        if id == 0 {
            check_refusal_before_first_checkpoint(&urls[0], &warehouse_key).await;
        }
    }
    let mut infos = Vec::new();
    for url in &urls {
        let fetch_info = async || {
            Some(wait_for_success(&format!("{url}/v1/info")).await.json)
                .filter(|info| info["group_public_key"].is_string())
        };
        infos.push(wait_until("the operator has a group key", fetch_info).await);
    }
    assert!(infos.iter().all(|info| *info == infos[0]));

    // The response of /v1/info is a registry file.
    let client = Client::from_registry(&serde_json::from_value(infos[0].clone()).unwrap()).unwrap();
    let key = SigningKey::from_seed(&[6; 32]).get_public_key();
    let operations = vec![Operation::OpenAccount {
        key,
        recovery_key: None,
    }];
    let request = client
        .sign_operations(&warehouse_key, Signer::Account(AccountId(0)), operations)
        .await;
    let result = client
        .submit_request(&request.unwrap())
        .await
        .unwrap()
        .result;
    assert_eq!(
        (result.outcome, result.first_account),
        (Outcome::Committed, AccountId(1))
    );

    workspace.check_failure(
        "node --config 0/config.toml",
        4,
        "in use by another process",
    );
    for node in &mut nodes {
        assert_eq!(node.stop_process(Signal::TERM), Some(0));
    }
}

#[test]
fn pass_doctor_before_the_first_start_creates_the_bulk_directory() {
    let workspace = Workspace::create();
    initialize_operator(&workspace, 0);
    workspace.check_command(
        "genesis --name grain --output 0/genesis.json 0/identity.json",
        0,
    );
    let path = workspace.get_path("0/config.toml");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, format!("bulk_directory = \"volume/bulk\"\n{text}")).unwrap();
    let list_failures = || {
        let mut doctor = workspace.build_command("doctor --config 0/config.toml");
        let report = String::from_utf8(doctor.output().unwrap().stdout).unwrap();
        ["bulk disk", "data  ", "archive"].map(|name| report.contains(&format!("Failure  {name}")))
    };
    assert_eq!(list_failures(), [false; 3]);
    assert!(!workspace.get_path("0/volume").exists());
    fs::write(workspace.get_path("0/volume"), "").unwrap();
    assert_eq!(list_failures(), [true; 3]);
}

#[test]
fn end_doctor_while_a_read_of_the_secrets_hangs() {
    let workspace = Workspace::create();
    initialize_operator(&workspace, 0);
    workspace.check_command(
        "genesis --name grain --output 0/genesis.json 0/identity.json",
        0,
    );
    // Opening a FIFO without a writer blocks.
    let script = "mkfifo -m 600 0/secrets/restart.public && exec timeout 60 \"$@\"";
    let output = std::process::Command::new("sh")
        .args(["-c", script, "sh", env!("CARGO_BIN_EXE_vidalia")])
        .args(["doctor", "--config", "0/config.toml"])
        .current_dir(workspace.get_path(""))
        .output();
    let report = String::from_utf8(output.unwrap().stdout).unwrap();
    assert!(
        report.contains("secrets    the disk has not answered"),
        "{report}"
    );
}

#[test]
fn refuse_genesis_with_site_that_ledger_refuses() {
    let workspace = Workspace::create();
    initialize_operator(&workspace, 0);
    let test_key =
        vidalia_crypto::derive_test_account_key(vidalia_types::AccountId(0)).get_public_key();
    let limits =
        json!({"receipt_quota": 5, "account_quota": 2, "capacity_tonnes": 9, "is_active": true});
    let sites = json!([{"name": "Hays", "warehouse_key": test_key, "limits": limits}]);
    fs::write(workspace.get_path("sites.json"), sites.to_string()).unwrap();
    let command = "genesis --name grain --output 0/genesis.json 0/identity.json";
    workspace.check_failure(&format!("{command} --sites sites.json"), 2, "site 0");

    workspace.check_command(command, 0);
    let path = workspace.get_path("0/genesis.json");
    let mut genesis: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    genesis["sites"] = sites;
    fs::write(path, genesis.to_string()).unwrap();
    let report = workspace.check_command("doctor --config 0/config.toml", 1);
    assert!(report.to_string().contains("site 0"), "{report}");
}

#[test]
fn refuse_invalid_genesis_and_second_genesis_state() {
    let workspace = Workspace::create();
    initialize_operator(&workspace, 0);
    initialize_operator(&workspace, 1);
    let command = "genesis --name grain --output 0/genesis.json 0/identity.json";
    workspace.check_failure(&format!("{command} 0/identity.json"), 2, "invalid genesis");
    workspace.check_failure(&format!("{command} 1/config.toml"), 2, "1/config.toml");
    workspace.check_failure(
        &format!("{command} --parameter round_interval_ms=0"),
        2,
        "round_interval_ms",
    );
    assert_eq!(
        workspace
            .run_command(&format!("{command} --parameter interval=1"))
            .status
            .code(),
        Some(2)
    );

    workspace.check_command(&format!("{command} --test-receipts 10"), 0);
    workspace.check_command("genesis-state --config 0/config.toml", 0);
    workspace.check_failure(
        "genesis-state --config 0/config.toml",
        2,
        "already holds a state",
    );

    let config = fs::read_to_string(workspace.get_path("0/config.toml")).unwrap();
    fs::write(
        workspace.get_path("0/swapped.toml"),
        config.replace("\"secrets\"", "\"../1/secrets\""),
    )
    .unwrap();
    workspace.check_failure("node --config 0/swapped.toml", 2, "secrets of operator 1");
}
