//! Altered and unsigned identity files, and approvals that no longer count.

use serde_json::{Value, json};
use vidalia_governance::{
    IdentityDocument, sign_identity,
    testing::{derive_decryption_key, derive_identity, derive_identity_key},
};
use vidalia_node::config::Config;
use vidalia_system::files::{read_json, write_json};
use vidalia_types::{OperatorId, OperatorIdentity};

use super::operators::Consortium;
use crate::{founding::initialize_operator, harness::Workspace};

/// Writes the identity of operator 4 to `altered.json` with another encryption key, and to
/// `unsigned.json` without its signature.
fn write_invalid_identities(workspace: &Workspace) {
    let mut document: Value = read_json(&workspace.get_path("4/identity.json")).unwrap();
    let mut altered = document.clone();
    altered["encryption_key"] =
        json!(derive_decryption_key(OperatorId(0), 0).get_encryption_key(OperatorId(4)));
    write_json(&workspace.get_path("altered.json"), &altered).unwrap();
    document.as_object_mut().unwrap().remove("signature");
    write_json(&workspace.get_path("unsigned.json"), &document).unwrap();
}

fn check_invalid_identities(workspace: &Workspace, command: &str) {
    workspace.check_failure(
        &format!("{command} altered.json"),
        2,
        "differs from the one",
    );
    workspace.check_failure(&format!("{command} unsigned.json"), 2, "sign-identity");
}

#[test]
fn build_genesis_only_from_signed_identities() {
    let workspace = Workspace::create();
    initialize_operator(&workspace, 4);
    write_invalid_identities(&workspace);
    let command = "genesis --name grain --output genesis.json";
    check_invalid_identities(&workspace, command);
    let expected = workspace.check_command(&format!("{command} 4/identity.json"), 0);
    workspace.check_command(
        "governance sign-identity --config 4/config.toml --output signed.json",
        0,
    );
    assert_eq!(
        workspace.check_command(&format!("{command} signed.json"), 0),
        expected
    );
}

#[test]
fn listen_on_ipv6_for_ipv6_addresses_and_refuse_unreachable_ones() {
    let workspace = Workspace::create();
    let run_init = |peer_address: &str, api_url: &str| {
        let arguments = format!(
            "init --directory op --id 0 --name a --peer-address {peer_address} --api-url {api_url}"
        );
        workspace.run_command(&arguments).status.code()
    };
    for peer_address in [
        "http://a.invalid:1",
        "0.0.0.0:1",
        "[::]:1",
        "[::ffff:0.0.0.0]:1",
        "255.255.255.255:1",
        "::1:1",
        "a.invalid:0",
        "a.invalid",
    ] {
        assert_eq!(
            run_init(peer_address, "http://a.invalid"),
            Some(2),
            "{peer_address}"
        );
    }
    assert_eq!(run_init("a.invalid:1", "http://0.0.0.0:2"), Some(2));
    assert!(!workspace.get_path("op").exists());
    assert_eq!(
        run_init("[2001:db8::1]:81", "http://[2001:db8::1]:80/"),
        Some(0)
    );
    let config = Config::load_file(&workspace.get_path("op/config.toml")).unwrap();
    assert_eq!(config.peers.listen_address.to_string(), "[::]:81");
    assert_eq!(config.api.listen_address.to_string(), "[::]:80");
}

#[tokio::test]
async fn approve_newcomer_only_with_its_signed_identity() {
    let consortium = Consortium::found_registry().await;
    let workspace = &consortium.workspace;
    consortium.initialize_operator(4);
    write_invalid_identities(workspace);
    let propose = "governance propose --config 0/config.toml membership --add";
    check_invalid_identities(workspace, propose);
    let listed = consortium.run_command(&format!("{propose} 4/identity.json"));
    let id = listed["id"].as_str().unwrap();
    let approve = format!("governance approve --config 1/config.toml {id}");
    check_invalid_identities(workspace, &format!("{approve} --identity"));
    consortium.run_command(
        "governance sign-identity --config 4/config.toml --output renamed.json --name other",
    );
    workspace.check_failure(
        &format!("{approve} --identity renamed.json"),
        2,
        "fingerprint",
    );
    let listed = consortium.run_command(&format!("{approve} --identity 4/identity.json"));
    assert_eq!(listed["approvers"], json!([0, 1]));
}

#[tokio::test]
async fn list_fingerprints_and_count_only_current_approvals() {
    let consortium = Consortium::found_registry().await;
    let workspace = &consortium.workspace;
    let read_text =
        |arguments: &str| String::from_utf8(workspace.run_command(arguments).stdout).unwrap();
    let stale = consortium.run_command("governance propose --config 3/config.toml refresh");
    let id = stale["id"].as_str().unwrap();
    consortium.run_command(&format!("governance approve --config 2/config.toml {id}"));
    for _ in 0..2 {
        let listed =
            consortium.run_command(&format!("governance withdraw --config 2/config.toml {id}"));
        assert_eq!(listed["approvers"], json!([3]));
    }

    (4..6).for_each(|id| consortium.initialize_operator(id));
    consortium.approve_change(
        [0, 1, 2],
        "membership --add 4/identity.json 5/identity.json --remove 2",
    );
    let signed = consortium
        .run_command("governance sign-identity --config 4/config.toml --output signed.json");
    let text = read_text("governance list --config 2/config.toml");
    assert!(
        text.contains(signed["fingerprint"].as_str().unwrap()),
        "{text}"
    );
    let lapsed = workspace.check_command(
        &format!("governance approve --config 2/config.toml {id}"),
        1,
    );
    assert_eq!(lapsed["status"], "lapsed");
    workspace.check_failure(
        "governance propose --config 2/config.toml refresh",
        2,
        "is removed from the roster",
    );
}

#[tokio::test]
async fn list_and_approve_proposal_that_the_summary_omits() {
    let consortium = Consortium::found_registry().await;
    let write_identity = |id| {
        let identity = OperatorIdentity {
            name: "n".repeat(255),
            ..derive_identity(id)
        };
        let signature = Some(sign_identity(&identity, &derive_identity_key(id)));
        let name = format!("candidate-{id}.json");
        let document = IdentityDocument {
            identity,
            signature,
        };
        write_json(&consortium.workspace.get_path(&name), &document).unwrap();
        name
    };
    let files = Vec::from_iter((4..120).map(OperatorId).map(write_identity)).join(" ");
    for proposer in 1..4 {
        consortium.run_command(&format!(
            "governance propose --config {proposer}/config.toml membership --add {files}"
        ));
    }
    let summary = consortium.run_command("governance list --config 3/config.toml");
    let id = summary["omitted_proposals"][0]["id"].as_str().unwrap();
    let summary = consortium.run_command(&format!(
        "governance list --config 3/config.toml --proposal {id}"
    ));
    assert_eq!(summary["proposals"].as_array().unwrap().len(), 3);
    let listed = consortium.run_command(&format!("governance approve --config 0/config.toml {id}"));
    assert_eq!(listed["approvers"][0], 0);
}
