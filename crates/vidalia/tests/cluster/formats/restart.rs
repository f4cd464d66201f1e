//! The files of a restart of the fixture registry.

use std::{env, fs, path::PathBuf};

use super::{copy_fixture, get_fixture_path};
use crate::harness::Workspace;

const CONFIG: &str = "--config net/operator-0/config.toml";

/// Returns the fixture registry with a known committee, and its `secrets_directory`.
fn copy_halted_registry() -> (Workspace, PathBuf) {
    let workspace = copy_fixture("registry");
    let secrets = workspace.get_path("net/operator-0/secrets");
    for name in ["committee.public", "signed-block.public"] {
        fs::copy(get_fixture_path("restart").join(name), secrets.join(name)).unwrap();
    }
    (workspace, secrets)
}

#[test]
fn write_and_read_restart_files() {
    let (workspace, secrets) = copy_halted_registry();
    for arguments in [
        format!("inspect {CONFIG} --output report.json"),
        "draft report.json --output document.json".to_owned(),
        format!("endorse {CONFIG} document.json --output endorsement.json"),
        format!("apply {CONFIG} document.json endorsement.json"),
    ] {
        workspace.check_command(&format!("restart {arguments}"), 0);
    }
    let documents = ["report.json", "document.json", "endorsement.json"]
        .map(|name| (workspace.get_path(name), name));
    for (path, name) in documents
        .into_iter()
        .chain([(secrets.join("restart.public"), "restart.public")])
    {
        let expected_path = get_fixture_path("restart").join(name);
        if env::var_os("UPDATE_VECTORS").is_some() {
            fs::write(&expected_path, fs::read(&path).unwrap()).unwrap();
        }
        assert!(
            fs::read(path).unwrap() == fs::read(expected_path).unwrap(),
            "the format of {name} has changed"
        );
    }
}

#[test]
fn draft_document_from_a_report_of_release_0_3_0() {
    let (workspace, _) = copy_halted_registry();
    let report = get_fixture_path("restart-0.3.0").join("report.json");
    fs::copy(report, workspace.get_path("report.json")).unwrap();
    workspace.check_command("restart draft report.json --output document.json", 0);
    assert_eq!(
        fs::read(workspace.get_path("document.json")).unwrap(),
        fs::read(get_fixture_path("restart").join("document.json")).unwrap()
    );
}

#[test]
fn keep_endorsement_and_apply_document_of_release_0_2_0() {
    let (workspace, secrets) = copy_halted_registry();
    let get_old_path = |name: &str| get_fixture_path("restart-0.2.0").join(name);
    for name in ["document.json", "endorsement.json"] {
        fs::copy(get_old_path(name), workspace.get_path(name)).unwrap();
    }
    let endorse = format!("restart endorse {CONFIG} document.json --output repeated.json");
    workspace.check_failure(&endorse, 1, "earlier release");

    fs::copy(
        get_old_path("restart.public"),
        secrets.join("restart.public"),
    )
    .unwrap();
    workspace.check_command(&endorse, 0);
    let read_file = |name| fs::read(workspace.get_path(name)).unwrap();
    assert_eq!(read_file("repeated.json"), read_file("endorsement.json"));
    let apply = format!("restart apply {CONFIG} document.json endorsement.json");
    workspace.check_command(&apply, 0);
}
