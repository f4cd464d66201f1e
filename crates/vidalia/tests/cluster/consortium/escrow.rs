//! The escrow that `init` sets up, and the recovery from it.

use std::fs;

use super::{issue_and_prove, operators::Consortium};

#[tokio::test]
async fn keep_group_key_after_half_of_the_operators_lose_their_secrets_disks() {
    let mut consortium = Consortium::found_registry().await;
    issue_and_prove(&consortium, 0, 0).await;
    let restore = |id, key_id| {
        format!("escrow restore --config {id}/config.toml --escrow-key {key_id}/escrow.key")
    };
    let check =
        |key_id| format!("escrow check --directory 0/escrow --escrow-key {key_id}/escrow.key");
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
    assert!(description.contains("escrow.key off this machine"));
    consortium.edit_config(0, |config| {
        (config.escrow_directory, config.escrow_public_key) = (None, None)
    });
    assert!(describe_escrow().contains("no escrow_directory"));
}
