//! Two operators with one API URL.

use super::operators::Consortium;

#[tokio::test]
async fn refuse_repeated_api_url() {
    let consortium = Consortium::found_registry().await;
    let peer = consortium.get_address(3, 1);
    let used_url = format!("http://{}", consortium.get_address(1, 0));
    let workspace = &consortium.workspace;
    workspace.check_command(
        &format!(
            "init --directory 4 --id 4 --name next --peer-address {peer} --api-url {used_url}/"
        ),
        0,
    );
    for command in [
        "genesis --name other --output other.json 1/identity.json 4/identity.json",
        "governance propose --config 0/config.toml membership --add 4/identity.json",
        &format!(
            "governance propose --config 0/config.toml address --operator 3 --peer-address {peer} --api-url {used_url}"
        ),
    ] {
        workspace.check_failure(command, 2, "would have the same API URL");
    }
    let replacement = "membership --add 4/identity.json --remove 1";
    consortium.run_command(&format!(
        "governance propose --config 0/config.toml {replacement}"
    ));
}

/// Earlier releases accepted such a committee.
#[tokio::test]
async fn correct_repeated_api_url() {
    let consortium = Consortium::found_with_genesis(|mut genesis| {
        genesis.operators[3].api_url = genesis.operators[1].api_url.clone();
        genesis
    })
    .await;
    let [api, peer] = [0, 1].map(|offset| consortium.get_address(3, offset));
    let change = format!("address --operator 3 --peer-address {peer} --api-url http://{api}");
    consortium.approve_change([0, 1, 2], &change);
}

/// Checks that `Workspace::run_command` keeps the interval that the ledger requires.
#[tokio::test]
async fn open_consecutive_proposals_of_one_operator() {
    let consortium = Consortium::found_registry().await;
    for operator in 0..3 {
        let [api, peer] = [0, 1].map(|offset| consortium.get_address(operator, offset));
        let listed = consortium.run_command(&format!(
            "governance propose --config 0/config.toml address --operator {operator} \
             --peer-address {peer} --api-url http://{api}"
        ));
        assert_eq!(listed["status"], "open");
    }
}
