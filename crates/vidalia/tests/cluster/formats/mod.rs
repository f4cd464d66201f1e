//! The fixtures of the stored and wire formats (`docs/formats.md`).

mod files;
mod messages;
mod restart;
mod upgrade;

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::Command,
};

use crate::harness::Workspace;

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/fixtures")
        .join(name)
}

/// Returns a workspace with a copy of the fixture directory `name` in `net`, and confirms its
/// operators as their administrators do at an upgrade.
fn copy_fixture(name: &str) -> Workspace {
    let workspace = Workspace::create();
    let mut command = Command::new("cp");
    command
        .arg("-R")
        .arg(get_fixture_path(name))
        .arg(workspace.get_path("net"));
    assert!(command.status().unwrap().success());
    for entry in fs::read_dir(workspace.get_path("net")).unwrap() {
        let config_file = entry.unwrap().path().join("config.toml");
        if let Ok(text) = fs::read_to_string(&config_file) {
            // The start of another copy of these keys would remove a default witness.
            fs::write(&config_file, format!("witness_file = 'witness'\n{text}")).unwrap();
            let command = format!("restart accept-secrets --config {}", config_file.display());
            workspace.check_command(&command, 0);
        }
    }
    workspace
}

/// Checks that the fixture `name` has one line for each of `samples`: its label and its bytes in
/// hex. Writes the fixture first if `UPDATE_VECTORS` is set.
#[track_caller]
fn check_samples(name: &str, samples: &[(String, Vec<u8>)]) {
    let path = get_fixture_path(name);
    let actual_lines: Vec<_> = samples
        .iter()
        .map(|(label, bytes)| format!("{label} {}", const_hex::encode(bytes)))
        .collect();
    if env::var_os("UPDATE_VECTORS").is_some() {
        fs::write(&path, actual_lines.join("\n") + "\n").unwrap();
    }
    let expected_text = fs::read_to_string(path).unwrap();
    for (actual, expected) in actual_lines.iter().zip(expected_text.lines()) {
        assert_eq!(
            actual, expected,
            "a format differs from {name}; see docs/formats.md"
        );
    }
    assert_eq!(
        actual_lines.len(),
        expected_text.lines().count(),
        "line count of {name}"
    );
}

/// Returns the changes of a page of the feed, without the `key` that release 0.2.0 lacks.
fn remove_keys(page: &serde_json::Value) -> serde_json::Value {
    let mut changes = page["changes"].clone();
    for change in changes.as_array_mut().unwrap() {
        change.as_object_mut().unwrap().remove("key").unwrap();
    }
    changes
}

/// Like `remove_keys`, for all fields that release 0.1.0 lacks.
fn select_released_fields(page: &serde_json::Value) -> serde_json::Value {
    let mut changes = remove_keys(page);
    for change in changes.as_array_mut().unwrap() {
        for name in [
            "site",
            "commodity",
            "quantity",
            "unit",
            "terms_index",
            "part_quantities",
        ] {
            change.as_object_mut().unwrap().remove(name);
        }
    }
    changes
}
