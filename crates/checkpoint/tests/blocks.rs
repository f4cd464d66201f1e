//! Signing of block digests through the leader, and without it.

mod common;

use common::*;
use vidalia_checkpoint::*;
use vidalia_types::{Height, OperatorId};

fn request_signature(network: &mut Network, index: usize, height: u64) {
    network.update_signers(index..index + 1, |signer, now| {
        signer.request_signature(now, vidalia_checkpoint::Subject::Height(Height(height)))
    });
}

fn list_complainers(network: &Network) -> Vec<usize> {
    let is_complaining = |index: &usize| {
        network.operators[*index]
            .signer
            .is_leader_withholding(network.now)
    };
    (0..network.operators.len())
        .filter(is_complaining)
        .collect()
}

/// Executes 20 blocks with results at all 4 operators, one every 100 ms.
fn execute_blocks(network: &mut Network, first_height: u64) {
    for height in first_height..first_height + 20 {
        network.execute_block(0..4, height, 1);
        network.run_for(100);
    }
}

#[test]
fn sign_block_with_two_messages_and_one_verification_per_operator() {
    let mut network = Network::new(4, 0);
    execute_blocks(&mut network, 1);
    network.run_for(1_000);
    for operator in &network.operators {
        assert_eq!(operator.signed_at_ms.len(), 20);
        assert_eq!(operator.scheme.take_verification_count(), 20);
    }
    assert_eq!(network.count_sent_messages(), 20 * 2 * 3);
    assert_eq!(list_complainers(&network), []);
}

#[test]
fn keep_signature_and_shares_that_precede_execution() {
    let mut network = Network::new(4, 0);
    for operators in [1..3, 0..1, 3..4] {
        network.execute_block(operators, 1, 1);
        network.run_for(2 * STEP_MS);
    }
    assert_eq!(network.list_height_holders(1), [0, 1, 2, 3]);
    assert_eq!(network.operators[3].sent_message_count, 0);
}

#[test]
fn sign_block_without_results_only_on_request() {
    let mut network = Network::new(4, 0);
    network.execute_block(0..4, 1, 0);
    network.run_for(1_000);
    assert_eq!(network.count_sent_messages(), 0);
    request_signature(&mut network, 2, 1);
    network.run_for(3 * STEP_MS);
    assert_eq!(network.list_height_holders(1), [2]);
}

#[test]
fn collect_shares_from_peers_when_leader_is_silent() {
    let mut network = Network::new(4, 0);
    network.set_filter(|from, _, _| from != 0);
    request_signature(&mut network, 1, 1);
    network.run_for(100);
    network.execute_block(0..4, 1, 1);
    network.run_for(300);
    assert_eq!(network.list_height_holders(1), [0, 1]);
    request_signature(&mut network, 2, 1);
    network.run_for(3 * STEP_MS);
    assert_eq!(network.list_height_holders(1), [0, 1, 2]);
}

#[test]
fn request_lost_shares_as_leader() {
    let mut network = Network::new(4, 0);
    network.set_filter(|_, _, _| false);
    network.execute_block(0..4, 1, 1);
    network.run_for(100);
    network.set_filter(|_, _, _| true);
    network.run_for(300);
    assert_eq!(network.list_height_holders(1), [0, 1, 2, 3]);
}

#[test]
fn detect_withholding_and_recover_under_next_leader() {
    let mut network = Network::new(4, 0);
    network.set_filter(|from, to, message| {
        // Operator 1 gets invalid signatures, operator 2 none, and operator 3 all but one.
        match (from, to, message) {
            (0, 1, Message::Signatures(signatures)) => signatures[0].signature.0[0] ^= 0x20,
            (0, 2, _) => return false,
            (0, 3, Message::Signatures(signatures)) => {
                return signatures[0].statement.get_subject() != Subject::Height(Height(10));
            }
            _ => {}
        }
        true
    });
    execute_blocks(&mut network, 1);
    assert_eq!(list_complainers(&network), [1, 2]);

    network.set_filter(|from, _, _| from != 0);
    network.update_signers(0..4, |signer, now| signer.set_leader(now, OperatorId(1)));
    assert_eq!(list_complainers(&network), []);
    request_signature(&mut network, 1, 20);
    execute_blocks(&mut network, 21);
    assert_eq!(list_complainers(&network), []);
    assert_eq!(network.list_height_holders(20), [0, 1, 2, 3]);
}

#[test]
fn accept_leader_whose_signatures_were_missed_during_an_outage() {
    let mut network = Network::new(4, 0);
    network.set_filter(|_, to, _| to != 3);
    for height in 1..=40 {
        network.execute_block(0..3, height, 1);
        network.run_for(100);
    }
    network.set_filter(|_, _, _| true);
    (1..=40).for_each(|height| network.execute_block(3..4, height, 1));
    for _ in 0..30 {
        network.run_for(100);
        assert_eq!(list_complainers(&network), []);
    }
}

#[test]
fn resend_outstanding_shares_to_next_leader() {
    let mut network = Network::new(4, 0);
    network.execute_block(1..4, 1, 1);
    network.run_for(100);
    network.update_signers(1..4, |signer, now| signer.set_leader(now, OperatorId(2)));
    network.run_for(3 * STEP_MS);
    assert_eq!(network.list_height_holders(1), [1, 2, 3]);
}

#[test]
fn report_divergence_from_block_signature() {
    let mut network = Network::new(4, 0);
    network.execute_block(0..3, 1, 1);
    network.run_for(100);
    let (mut digest, certified) = (build_digest(1, 1), build_digest(1, 1).state_root);
    digest.state_root.0[0] ^= 1;
    network.update_signers(3..4, |signer, now| signer.handle_executed(now, digest));
    network.run_for(STEP_MS);
    let expected = Action::Diverged {
        height: Height(1),
        local: digest.state_root,
        certified,
    };
    assert_eq!(network.operators[3].divergences, [expected]);
}

#[test]
fn keep_digests_for_90_seconds() {
    let mut network = Network::new(4, 0);
    for height in 1..=902 {
        network.execute_block(0..4, height, 0);
    }
    request_signature(&mut network, 1, 1);
    request_signature(&mut network, 1, 2);
    network.run_for(1_000);
    assert_eq!(network.list_height_holders(1), []);
    assert_eq!(network.list_height_holders(2), [1]);
}

/// Returns a network whose leader has delegated to operator 2, the sender of the median share, after 40 blocks.
fn start_delegation() -> Network {
    let mut network = Network::new(4, 0);
    execute_blocks(&mut network, 1);
    execute_blocks(&mut network, 21);
    network
}

#[test]
fn sign_through_delegate_without_leader_messages() {
    let mut network = start_delegation();
    let sent_count = network.count_sent_messages();
    network.set_filter(|from, to, message| {
        assert!(
            matches!(
                (from, to, &message),
                (_, 2, Message::Shares(_)) | (2, _, Message::Signatures(_))
            ),
            "{from} to {to}: {message:?}"
        );
        true
    });
    execute_blocks(&mut network, 41);
    network.run_for(1_000);
    assert_eq!(network.list_height_holders(60), [0, 1, 2, 3]);
    assert_eq!(network.count_sent_messages() - sent_count, 20 * 2 * 3);
    assert_eq!(list_complainers(&network), []);
}

#[test]
fn revoke_withholding_delegate_without_blaming_leader() {
    for served in [vec![], vec![0], vec![1], vec![0, 1], vec![1, 3]] {
        for is_revocation_lost in [false, true] {
            let (mut network, served) = (start_delegation(), served.clone());
            network.set_filter(move |from, to, message| match message {
                Message::Delegation(None) => !is_revocation_lost,
                _ => from != 2 || served.contains(&to),
            });
            for height in 41..=60 {
                network.execute_block(0..4, height, 1);
                network.run_for(100);
                assert_eq!(list_complainers(&network), []);
            }
            // The last block is signed within 100 ms, so without a request.
            for height in 41..=60 {
                let holders = network.list_height_holders(height);
                assert!(
                    [0, 1, 3].iter().all(|index| holders.contains(index)),
                    "height {height}"
                );
            }
        }
    }
}

#[test]
fn ignore_delegation_from_other_operator() {
    let mut network = Network::new(4, 0);
    let delegate = Delegate {
        operator: OperatorId(1),
        first_height: Height(0),
    };
    for to in [2, 3] {
        network.inject_message(1, to, Message::Delegation(Some(delegate)));
    }
    network.set_filter(|from, _, _| from != 1);
    network.execute_block(0..4, 1, 1);
    network.run_for(100);
    assert_eq!(network.list_height_holders(1), [0, 1, 2, 3]);
}

#[test]
fn keep_delegate_when_a_client_asks_before_the_signature_is_due() {
    for delay_ms in [0, STEP_MS, 2 * STEP_MS] {
        let mut network = start_delegation();
        network.set_filter(|_, _, message| {
            assert_ne!(*message, Message::Delegation(None));
            true
        });
        network.execute_block(0..4, 41, 1);
        network.run_for(delay_ms);
        request_signature(&mut network, 3, 41);
        network.run_for(100);
        execute_blocks(&mut network, 42);
        assert_eq!(network.list_height_holders(61), [0, 1, 2, 3]);
    }
}

#[test]
fn blame_leader_that_names_each_operator_as_its_own_delegate() {
    let mut network = Network::new(4, 0);
    for to in 1..4 {
        let delegate = Delegate {
            operator: OperatorId(to),
            first_height: Height(0),
        };
        network.inject_message(0, to.into(), Message::Delegation(Some(delegate)));
    }
    network.set_filter(|from, _, _| from != 0);
    execute_blocks(&mut network, 1);
    assert_eq!(list_complainers(&network), [1, 2, 3]);
}

#[test]
fn keep_suspect_of_periods_that_sends_valid_block_shares() {
    let mut network = Network::new(4, 0);
    network.set_filter(|from, to, message| {
        if from == 1 {
            corrupt_shares(message);
        }
        to == 0
    });
    network.seal_periods(0..3, 5..6);
    network.run_for(100);
    network.set_filter(|_, _, _| true);
    network.seal_periods(3..4, 5..6);
    for height in 1..=20 {
        network.execute_block(0..3, height, 1);
        network.run_for(100);
    }
    assert!(network.list_height_holders(20).contains(&0));
    assert_eq!(
        network.operators[0].signer.get_statistics().suspects,
        [OperatorId(1)]
    );
}
