//! What `status` and `doctor` say about the epoch secrets and about a ceremony that waits.

use std::fs;

use vidalia_ceremony::KEY_FILES;
use vidalia_types::OperatorId;

use crate::harness::{TestCluster, Workspace, wait_until};

async fn wait_for_output(workspace: &Workspace, arguments: &str, expected: &str) {
    wait_until(&format!("`{arguments}` prints {expected:?}"), async || {
        let output = workspace.run_command(arguments).stdout;
        String::from_utf8(output)
            .unwrap()
            .contains(expected)
            .then_some(())
    })
    .await;
}

#[tokio::test]
async fn name_wait_for_absent_member_and_repair_its_damaged_secrets() {
    let mut cluster = TestCluster::start().await;
    cluster.processes.kill_operators(&[OperatorId(3)]).unwrap();
    let workspace = &cluster.workspace;
    let listed = workspace.check_command(
        "governance propose --config net/operator-0/config.toml refresh",
        0,
    );
    for index in 1..3 {
        let id = listed["id"].as_str().unwrap();
        workspace.check_command(
            &format!("governance approve --config net/operator-{index}/config.toml {id}"),
            0,
        );
    }
    let expected = "switches without the missing operators in";
    wait_for_output(
        workspace,
        "status --config net/operator-0/config.toml",
        expected,
    )
    .await;

    for name in KEY_FILES {
        let path = workspace.get_path("net/operator-3/secrets").join(name);
        let mut bytes = fs::read(&path).unwrap();
        bytes[100] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    let [doctor, status] = ["doctor", "status"]
        .map(|command| format!("{command} --config net/operator-3/config.toml"));
    wait_for_output(workspace, &doctor, "delete nothing").await;
    cluster.processes.start_operator(OperatorId(3)).unwrap();
    cluster.wait_until_signing().await;
    wait_for_output(&cluster.workspace, &status, "2 damaged copies rewritten").await;
    wait_for_output(&cluster.workspace, &doctor, "intact and private").await;
}
