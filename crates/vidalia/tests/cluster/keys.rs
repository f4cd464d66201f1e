//! The life of an account: key generation, opening, rotation and recovery.

use crate::harness::{ACCOUNT_COUNT, TestCluster, Workspace};

/// Creates the key file `name`, and returns its public key.
fn generate_key(workspace: &Workspace, name: &str) -> String {
    let json = workspace.check_command(&format!("keygen --output {name}"), 0);
    json["public_key"].as_str().unwrap().to_owned()
}

#[tokio::test]
async fn refuse_to_bind_account_with_unnamed_second_key() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let [own, second, warehouse] =
        ["own", "second", "warehouse"].map(|name| generate_key(workspace, name));
    for (key, recovery_key, options, expected_error) in [
        (&own, Some(&warehouse), "", Some(warehouse.as_str())),
        (
            &own,
            Some(&warehouse),
            "--recovery-key second",
            Some(&warehouse),
        ),
        (&own, None, "--recovery-key second", Some("got none")),
        (&warehouse, Some(&own), "", Some(&warehouse)),
        (&own, None, "", None),
        (&own, Some(&second), "--recovery-key second", None),
        (&second, Some(&own), "--signing-key second", None),
    ] {
        let mut open = format!("open-account --public-key {key}");
        open.extend(recovery_key.map(|key| format!(" --recovery-key {key}")));
        let account = workspace.check_write(0, &open, 0)["account"].clone();
        let bind = format!(
            "bind-key --registry net/registry.json --key own --account {account} {options}"
        );
        match expected_error {
            Some(text) => workspace.check_failure(&bind, 1, text),
            None => drop(workspace.check_command(&bind, 0)),
        }
        let bound_account = &workspace.check_command("show-key --key own", 0)["account"];
        assert_eq!(*bound_account == account, expected_error.is_none());
    }
}

#[tokio::test]
async fn open_account_then_rotate_and_recover_its_key() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let check_command = |arguments: &str, expected_status| {
        workspace.check_command(
            &format!("{arguments} --registry net/registry.json"),
            expected_status,
        )
    };
    let [first, second, _, recovery] =
        ["first", "second", "third", "recovery"].map(|name| generate_key(workspace, name));
    workspace.check_failure("keygen --output first", 2, "exists");
    let open = format!("open-account --public-key {first} --recovery-key {recovery}");
    assert_eq!(
        workspace.check_write(1, &open, 1)["outcome"],
        "not_warehouse"
    );
    let opened = workspace.check_write(0, &open, 0);
    assert_eq!(opened["account"], ACCOUNT_COUNT);
    let account = opened["checksummed_account"].as_str().unwrap();

    workspace.check_write(7, &format!("transfer --receipt 7 --to {account}"), 0);
    let pledge = |key: &str, expected_status| {
        check_command(
            &format!("pledge --receipt 7 --to 20 --key {key}"),
            expected_status,
        )
    };
    assert!(
        pledge("first", 2)["error"]
            .as_str()
            .unwrap()
            .contains("bind-key")
    );
    check_command("bind-key --key first --account 3", 1);
    check_command(
        &format!("bind-key --key first --account {account} --recovery-key {recovery}"),
        0,
    );

    // The account's own key cannot replace its recovery key.
    let rotate = "rotate-key --key first --new-key second";
    assert_eq!(
        check_command(&format!("{rotate} --new-recovery-key {second}"), 1)["outcome"],
        "wrong_key"
    );
    check_command(rotate, 0);
    assert_eq!(pledge("first", 1)["outcome"], "wrong_key");
    check_command(
        &format!("recover-key --recovery-key recovery --account {account} --new-key third"),
        0,
    );
    assert_eq!(pledge("second", 1)["outcome"], "wrong_key");
    pledge("third", 0);
    assert_eq!(
        workspace.check_command("show-key --key third", 0)["account"],
        ACCOUNT_COUNT
    );
}

#[tokio::test]
async fn refuse_output_that_replaces_key() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    generate_key(workspace, "new");
    std::os::unix::fs::symlink("new", workspace.get_path("link")).unwrap();
    workspace.check_command("devnet-key --directory net --account 7 --output old", 0);
    for name in ["new", "link", "net/operator-0/secrets/identity.secret"] {
        let read_file = || std::fs::read(workspace.get_path(name)).unwrap();
        let expected = read_file();
        for command in [
            "rotate-key --key old --new-key new --output",
            "transfer --key old --receipt 7 --to 8 --proof",
            "prove --receipt 7 --output",
        ] {
            let command = format!("{command} {name} --registry net/registry.json");
            let output = workspace.run_command(&command);
            assert_eq!(output.status.code(), Some(2), "{command}");
            assert!(
                format!("{output:?}").contains("holds a secret key"),
                "{output:?}"
            );
            assert_eq!(read_file(), expected, "{command}");
        }
    }
    // Neither the rotation nor the transfer was sent.
    workspace.check_write(7, "transfer --receipt 7 --to 9", 0);
}

#[test]
fn accept_only_one_concurrent_keygen() {
    let workspace = Workspace::create();
    for index in 0..30 {
        let command = format!("keygen --output {index}.key");
        let mut statuses = std::thread::scope(|scope| {
            [(); 4]
                .map(|()| scope.spawn(|| workspace.run_command(&command)))
                .map(|thread| thread.join().unwrap().status.code())
        });
        statuses.sort_unstable();
        assert_eq!(statuses, [0, 2, 2, 2].map(Some));
    }
}
