//! The exit status and the JSON of a command that needs no registry.

use crate::harness::Workspace;

#[test]
fn print_json_for_an_invalid_argument() {
    let workspace = Workspace::create();
    workspace.check_failure("transfer --to ACC-42-68", 2, "ACC-42-68");
    workspace.check_failure("split --parts 10ton", 2, "ambiguous unit");
    workspace.check_failure("absent-command", 2, "absent-command");
    assert!(workspace.run_command("absent-command").stdout.is_empty());
    assert!(workspace.run_command("--json --help").status.success());
}

#[test]
fn distinguish_io_failure_from_invalid_file() {
    let workspace = Workspace::create();
    // A read at offset 0 of this file fails with EIO.
    workspace.check_failure("node --config /proc/self/mem", 4, "Input/output error");
    workspace.check_failure("node --config absent.toml", 2, "absent.toml");
    workspace.check_failure("node --config .", 2, "directory");
    std::fs::write(workspace.get_path("binary.toml"), [0xff]).unwrap();
    workspace.check_failure("node --config binary.toml", 2, "UTF-8");
}

#[test]
fn exit_with_4_if_standard_output_is_full() {
    let workspace = Workspace::create();
    let mut command = workspace.build_command("keygen --output key --json");
    let full_device = std::fs::File::options()
        .write(true)
        .open("/dev/full")
        .unwrap();
    let output = command.stdout(full_device).output().unwrap();
    assert_eq!(output.status.code(), Some(4), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("public_key"));

    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let status = workspace
        .build_command("show-key --key key")
        .stdout(writer)
        .status();
    assert!(status.unwrap().success());
}

#[test]
fn refuse_output_that_another_process_keeps_locked() {
    let workspace = Workspace::create();
    let file = std::fs::File::create(workspace.get_path("proofs.json")).unwrap();
    file.lock().unwrap();
    let command = "transfer-file sales.csv --registry absent --key key --output proofs.json";
    workspace.check_failure(command, 2, "another process holds a lock");
}

#[test]
fn refuse_issue_of_values_that_an_import_refuses() {
    let workspace = Workspace::create();
    let command =
        "issue --registry absent --key absent --holder 1 --commodity corn --grade 2 --quantity 5t";
    for (arguments, expected) in [
        ("A --pledgee 0", "--pledgee"),
        ("A --issue-date 0226-10-14", "--issue-date"),
        ("1.2E+11", "--receipt-number"),
        ("A --field lien=A --field lien=B", "--field"),
    ] {
        workspace.check_failure(
            &format!("{command} --receipt-number {arguments}"),
            2,
            expected,
        );
    }
}
