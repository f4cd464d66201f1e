//! Checks the layout of the workspace.

mod imports;
mod wildcards;

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use imports::{build_import_graph, list_cyclic_imports, list_ungated_names};

const TEST_SUPPORT_NAMES: [&str; 3] = ["MemoryFileSystem", "byzantine", "testing"];

fn list_entries(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).unwrap();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.sort();
    paths
}

fn get_crates_directory() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

fn list_root_files(crate_directory: &Path) -> Vec<PathBuf> {
    let files = ["src/lib.rs", "src/main.rs"].map(|name| crate_directory.join(name));
    files.into_iter().filter(|file| file.exists()).collect()
}

#[test]
fn find_no_import_cycle_between_files() {
    let mut findings = String::new();
    let directories = list_entries(get_crates_directory());
    let root_files = Vec::from_iter(directories.iter().flat_map(|path| list_root_files(path)));
    assert!(root_files.len() > 20);
    for root_file in root_files {
        let imports = list_cyclic_imports(&build_import_graph(&root_file));
        if !imports.is_empty() {
            findings += &format!("{}\n  {}\n", root_file.display(), imports.join("\n  "));
        }
    }
    assert!(
        findings.is_empty(),
        "these imports form cycles:\n{findings}"
    );
}

#[test]
fn detect_cycles_through_every_form_of_import() {
    let root = "mod a; mod b; pub use a::A; pub use b::*;";
    for (source, expected_count) in [
        ("use crate::a::A;", 2),
        ("use crate::{A as Alias};", 2),
        ("use super::*; type C = A;", 2),
        ("use crate::a::{self}; type C = a::A;", 2),
        ("mod inner { type C = super::super::A; }", 2),
        ("fn run() { dbg!(crate::A); }", 2),
        ("pub use crate::A;", 0),
        ("use other::A;", 0),
        ("#[cfg(test)] mod tests { use crate::A; }", 0),
    ] {
        let directory = tempfile::tempdir().unwrap();
        for (name, text) in [
            ("lib.rs", root),
            ("a.rs", "pub struct A(crate::B);"),
            ("b.rs", &format!("pub struct B; {source}")),
        ] {
            fs::write(directory.path().join(name), text).unwrap();
        }
        let imports = list_cyclic_imports(&build_import_graph(&directory.path().join("lib.rs")));
        assert_eq!(imports.len(), expected_count, "{source}: {imports:?}");
    }
}

/// Describes the test support in the workspace's crates that a build of `package` compiles.
fn list_test_support(package: &str) -> Vec<String> {
    let output = Command::new(env!("CARGO"))
        .args(["tree", "--locked", "--edges=normal", "--prefix=none"])
        .args(["--color=never", "--format={p};{f}", "--package", package])
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    let text = String::from_utf8(output.stdout).unwrap();
    let mut findings = Vec::new();
    for line in text
        .lines()
        .filter(|line| line.starts_with("vidalia") && !line.ends_with("(*)"))
    {
        let (name, features) = (
            line.split(' ').next().unwrap(),
            line.rsplit(';').next().unwrap(),
        );
        if features.split(',').any(|feature| feature == "testing") {
            findings.push(format!("{name} has the feature testing"));
        }
        for root_file in
            list_root_files(&get_crates_directory().join(name.trim_start_matches("vidalia-")))
        {
            let names = list_ungated_names(&root_file);
            let found = TEST_SUPPORT_NAMES
                .iter()
                .filter(|item| names.contains(**item));
            findings.extend(found.map(|item| format!("{name} always has {item}")));
        }
    }
    findings
}

#[test]
fn find_no_test_support_in_the_product() {
    assert_eq!(list_test_support("vidalia"), [""; 0]);
}

#[test]
fn detect_test_support_in_the_testbed() {
    let findings = list_test_support("vidalia-testbed");
    for expected in [
        "vidalia-storage has the feature testing",
        "vidalia-simulator always has byzantine",
    ] {
        assert!(findings.contains(&expected.into()), "{findings:?}");
    }
}
