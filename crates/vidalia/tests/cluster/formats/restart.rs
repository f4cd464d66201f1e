//! The files of a restart of the fixture registry.

use std::fs;

use super::{accept_secrets_copy, copy_fixture, get_fixture_path};

#[test]
fn write_and_read_restart_files_of_format_version_1() {
    let workspace = copy_fixture("registry");
    let get_expected_path = |name: &str| get_fixture_path("restart").join(name);
    let secrets = workspace.get_path("net/operator-0/secrets");
    for name in ["committee.public", "signed-block.public"] {
        fs::copy(get_expected_path(name), secrets.join(name)).unwrap();
    }
    accept_secrets_copy(&secrets);
    let config = "--config net/operator-0/config.toml";
    for arguments in [
        format!("inspect {config} --output report.json"),
        "draft report.json --output document.json".to_owned(),
        format!("endorse {config} document.json --output endorsement.json"),
        format!("apply {config} document.json endorsement.json"),
    ] {
        workspace.check_command(&format!("restart {arguments}"), 0);
    }
    let documents = ["report.json", "document.json", "endorsement.json"]
        .map(|name| (workspace.get_path(name), name));
    for (path, name) in documents
        .into_iter()
        .chain([(secrets.join("restart.public"), "restart.public")])
    {
        assert!(
            fs::read(path).unwrap() == fs::read(get_expected_path(name)).unwrap(),
            "the format of {name} has changed"
        );
    }
}
