//! The escrow that `init` sets up, and the recovery from it.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::{SocketAddr, TcpListener},
};

use serde_json::Value;
use vidalia_node::{config::Config, escrow_key::build_secured_key_path};

use super::{issue_and_prove, operators::Consortium};
use crate::harness::{Workspace, list_file_names, wait_until};

/// Moves the key that the first start of operator `id` has secured to the file `ID.key`.
fn move_key_offline(consortium: &Consortium, id: u16) {
    let config = Config::load_file(&consortium.get_path(&format!("{id}/config.toml"))).unwrap();
    let path = build_secured_key_path(&config, config.escrow_public_key.unwrap());
    fs::rename(path, consortium.get_path(&format!("{id}.key"))).unwrap();
}

/// Creates the file `new.key`, and makes it the `escrow_public_key` of operator 0.
fn set_new_key(consortium: &Consortium) {
    let new_key =
        consortium.run_command("escrow keygen --output new.key")["escrow_public_key"].take();
    consortium.edit_config(0, |config| {
        config.escrow_public_key = serde_json::from_value(new_key).unwrap()
    });
}

/// Waits until `status` of operator 0 exits with 0, or else names `expected_fault` of its escrow.
async fn wait_for_escrow(consortium: &Consortium, expected_fault: Option<&str>) {
    let has_expected_state = async || {
        let output = (consortium.workspace).run_command("status --config 0/config.toml --json");
        let report: Value = serde_json::from_slice(&output.stdout).ok()?;
        let fault = report["faults"]["escrow"].as_str().unwrap_or_default();
        let expected_status = i32::from(expected_fault.is_some());
        (output.status.code() == Some(expected_status)
            && fault.contains(expected_fault.unwrap_or_default()))
        .then_some(())
    };
    wait_until(
        &format!("the fault is {expected_fault:?}"),
        has_expected_state,
    )
    .await;
}

#[tokio::test]
async fn keep_no_key_outside_the_secrets_and_encrypt_only_to_the_newest_key() {
    let mut consortium = Consortium::found_registry().await;
    assert_eq!(
        list_file_names(&consortium.get_path("0"), "escrow."),
        [""; 0]
    );
    move_key_offline(&consortium, 0);
    let old_config = fs::read(consortium.get_path("0/config.toml")).unwrap();
    set_new_key(&consortium);
    wait_for_escrow(&consortium, None).await;
    let check_arguments = "escrow check --directory 0/escrow --escrow-key new.key";
    consortium.run_command(check_arguments);

    consortium.kill_node(0);
    fs::write(consortium.get_path("0/config.toml"), old_config).unwrap();
    consortium.start_node(0);
    wait_for_escrow(&consortium, Some("was replaced by")).await;
    consortium.run_command(check_arguments);
}

#[tokio::test]
async fn fail_status_once_the_key_is_lost_with_the_secrets() {
    let mut consortium = Consortium::found_registry().await;
    wait_for_escrow(&consortium, None).await;
    consortium.kill_node(0);
    for name in list_file_names(&consortium.get_path("0/secrets"), "") {
        if name != "identity.secret" {
            fs::remove_file(consortium.get_path(&format!("0/secrets/{name}"))).unwrap();
        }
    }
    consortium.start_node(0);
    consortium.wait_until_signing(&[0], 1).await;
    (consortium.workspace).check_command("status --config 0/config.toml", 1);
    wait_for_escrow(&consortium, Some("lost with the secrets")).await;
    set_new_key(&consortium);
    wait_for_escrow(&consortium, None).await;
}

/// Answers each HTTP request with `body`, and returns the address.
fn serve_json(body: String) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let header = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", body.len());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            (BufReader::new(&stream).lines()).find(|line| line.as_ref().unwrap().is_empty());
            write!(stream, "{header}{body}").unwrap();
        }
    });
    address
}

#[tokio::test]
async fn read_key_from_the_escrow_of_a_node_of_release_0_3_0() {
    let mut consortium = Consortium::found_registry().await;
    wait_for_escrow(&consortium, None).await;
    let mut diagnostics = consortium.run_command("status --config 0/config.toml");
    consortium.kill_node(0);
    let key_files = diagnostics["status"]["ceremony"]["key_files"].as_object_mut();
    key_files.unwrap().remove("escrow_public_key").unwrap();
    let address = serve_json(diagnostics.to_string());
    consortium.edit_config(0, |config| config.admin.listen_address = address);
    let arguments = "status --config 0/config.toml";
    consortium.workspace.check_command(arguments, 0);
    set_new_key(&consortium);
    let report = consortium.workspace.check_command(arguments, 1);
    assert!(report.to_string().contains("not yet encrypted"), "{report}");
}

#[tokio::test]
async fn sign_and_fail_status_until_the_escrow_is_mounted() {
    let mut consortium = Consortium::found_registry().await;
    consortium.kill_node(0);
    let [mount_point, volume] = ["0/escrow", "volume"].map(|name| consortium.get_path(name));
    fs::rename(&mount_point, &volume).unwrap();
    let report = consortium
        .workspace
        .check_command("doctor --config 0/config.toml", 1);
    assert!(report.to_string().contains("mount it"), "{report}");
    consortium.start_node(0);
    consortium.wait_until_signing(&[0], 0).await;
    wait_for_escrow(&consortium, Some("mount it")).await;
    // A rename replaces only an empty directory.
    fs::rename(&volume, &mount_point).unwrap();
    wait_for_escrow(&consortium, None).await;
}

#[test]
fn create_no_operator_beside_an_existing_key_and_no_key_without_an_operator() {
    let workspace = Workspace::create();
    let build_arguments = |name: &str| {
        format!(
            "init --directory 0 --id 0 --name {name} --peer-address 127.0.0.1:1 --api-url http://127.0.0.1:2"
        )
    };
    workspace.check_command(&build_arguments(&"a".repeat(256)), 2);
    workspace.check_command("escrow keygen --output 0/escrow.key", 0);
    workspace.check_failure(&build_arguments("a"), 2, "may be a key");
    for name in ["0/config.toml", "0/secrets/identity.secret"] {
        assert!(!workspace.get_path(name).exists(), "{name}");
    }
}

#[tokio::test]
async fn keep_group_key_after_half_of_the_operators_lose_their_secrets_disks() {
    let mut consortium = Consortium::found_registry().await;
    issue_and_prove(&consortium, 0, 0).await;
    (0..4).for_each(|id| move_key_offline(&consortium, id));
    let restore =
        |id, key_id| format!("escrow restore --config {id}/config.toml --escrow-key {key_id}.key");
    let check = |key_id| format!("escrow check --directory 0/escrow --escrow-key {key_id}.key");
    consortium.workspace.check_command(&check(0), 0);
    consortium.workspace.check_command(&check(1), 1);
    for id in 0..2 {
        consortium.kill_node(id);
        fs::remove_dir_all(consortium.get_path(&format!("{id}/secrets"))).unwrap();
    }
    for id in 0..2 {
        consortium.workspace.check_command(&restore(id, 3), 2);
        assert_eq!(consortium.run_command(&restore(id, id))["operator"], id);
        consortium.start_node(id);
    }
    consortium.wait_until_signing(&[0, 1, 2, 3], 0).await;
    issue_and_prove(&consortium, 0, 1).await;
    consortium.approve_change([0, 1, 2], "refresh");
    consortium.wait_until_signing(&[0, 1, 2, 3], 1).await;
    issue_and_prove(&consortium, 1, 2).await;
}

#[tokio::test]
async fn warn_about_missing_or_local_escrow() {
    let consortium = Consortium::found_registry().await;
    let describe_escrow = || {
        let output = consortium
            .workspace
            .run_command("doctor --config 0/config.toml --json");
        let json: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        let checks = json["checks"].as_array().unwrap();
        let check = checks
            .iter()
            .find(|check| check["name"] == "escrow")
            .unwrap();
        assert_eq!(check["level"], "warning");
        check["description"].as_str().unwrap().to_owned()
    };
    let description = describe_escrow();
    assert!(description.contains("on the volume of secrets_directory"));
    assert!(description.contains(".key off this machine"));
    consortium.edit_config(0, |config| {
        (config.escrow_directory, config.escrow_public_key) = (None, None)
    });
    assert!(describe_escrow().contains("no escrow_directory"));
}
