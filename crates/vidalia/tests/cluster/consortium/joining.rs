//! What `peers.identity_files` does for a newcomer.

use std::fs;

use super::Consortium;

const NEWCOMER: u16 = 4;

#[tokio::test]
async fn join_after_every_founder_has_changed_its_peer_address() {
    let mut consortium = Consortium::found_registry().await;
    for founder in 0..4 {
        let address = consortium.get_address(NEWCOMER + 1 + founder, 1);
        let api_address = consortium.get_address(founder, 0);
        consortium.approve_change(
            [0, 1, 2],
            &format!("address --operator {founder} --peer-address {address} --api-url http://{api_address}"),
        );
        consortium.kill_node(founder);
        consortium.edit_config(founder, |config| {
            config.peers.listen_address = address.parse().unwrap()
        });
        consortium.start_node(founder);
        consortium.wait_until_signing(&[0, 1, 2, 3], 0).await;
    }
    // Without the reports of two newcomers, the next committee has no quorum and no deadline.
    consortium.initialize_operator(NEWCOMER);
    consortium.initialize_operator(NEWCOMER + 5);
    for newcomer in [NEWCOMER, NEWCOMER + 5] {
        consortium.introduce_committee(newcomer, 0);
        consortium.start_node(newcomer);
    }
    consortium.approve_change(
        [0, 1, 2],
        "membership --add 4/identity.json --add 9/identity.json --remove 2 --remove 3",
    );
    consortium.wait_until_signing(&[NEWCOMER], 1).await;
}

#[tokio::test]
async fn start_restored_newcomer_without_its_identity_files() {
    let mut consortium = Consortium::found_registry().await;
    consortium.replace_operator([0, 1, 2], 3, NEWCOMER);
    consortium.wait_until_signing(&[NEWCOMER], 1).await;
    consortium.kill_node(NEWCOMER);
    for name in ["peers", "data"] {
        fs::remove_dir_all(consortium.get_path(&format!("{NEWCOMER}/{name}"))).unwrap();
    }
    consortium.start_node(NEWCOMER);
    consortium.wait_until_signing(&[NEWCOMER], 1).await;
}

#[tokio::test]
async fn rejoin_by_an_introduction_after_all_known_peers_have_stopped() {
    let mut consortium = Consortium::found_registry().await;
    consortium.kill_node(0);
    for first in 1..4 {
        let members = [first, first + 1, first + 2];
        consortium.replace_operator(members, first, first + 3);
        (consortium.wait_until_signing(&members.map(|id| id + 1), first.into())).await;
        consortium.kill_node(first);
    }
    consortium.start_node(0);
    consortium.wait_until_signing(&[0], 3).await;
}
