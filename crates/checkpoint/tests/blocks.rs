//! Signing of block digests through their combiners, and without them.

mod common;

use common::*;
use vidalia_checkpoint::*;
use vidalia_types::{Height, OperatorId};

fn request_signature(network: &mut Network, index: usize, height: u64) {
    network.update_signers(index..index + 1, |signer, now| {
        signer.request_signature(now, vidalia_checkpoint::Subject::Height(Height(height)))
    });
}

/// Returns a network of 4, the first combiners of height 1 and the other operators.
fn create_network() -> (Network, [usize; 2], [usize; 2]) {
    let network = Network::new(4, 0);
    let [combiners, others] = [0, 1].map(|attempt| network.list_combiners(1, attempt));
    (
        network,
        combiners.try_into().unwrap(),
        others.try_into().unwrap(),
    )
}

/// Executes 20 blocks with results at all 4 operators, one every 100 ms.
fn execute_blocks(network: &mut Network, first_height: u64) {
    for height in first_height..first_height + 20 {
        network.execute_block(0..4, height, 1);
        network.run_for(100);
    }
}

#[test]
fn sign_block_with_two_messages_per_combiner_and_one_verification_per_operator() {
    let mut network = Network::new(4, 0);
    execute_blocks(&mut network, 1);
    network.run_for(1_000);
    for operator in &network.operators {
        assert_eq!(operator.signed_at_ms.len(), 20);
        assert_eq!(operator.scheme.take_verification_count(), 20);
    }
    assert_eq!(network.count_sent_messages(), 20 * 2 * 2 * 3);
}

#[test]
fn keep_signature_and_shares_that_precede_execution() {
    let (mut network, [combiner, first], [second, last]) = create_network();
    for index in [first, second, combiner, last] {
        network.execute_block(index..index + 1, 1, 1);
        network.run_for(2 * STEP_MS);
    }
    assert_eq!(network.list_height_holders(1), [0, 1, 2, 3]);
    assert_eq!(network.operators[last].sent_message_count, 0);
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
fn sign_every_block_without_delay_whichever_member_is_silent() {
    for silent in 0..4 {
        let mut network = Network::new(4, 0);
        network.set_filter(move |from, _, _| from != silent);
        for height in 1..=8 {
            network.execute_block(0..4, height, 1);
            network.run_for(3 * STEP_MS);
            assert_eq!(network.list_height_holders(height), [0, 1, 2, 3]);
        }
    }
}

#[test]
fn send_shares_to_other_combiners_after_a_loss() {
    let (mut network, combiners, _) = create_network();
    network.set_filter(move |_, to, message| match message {
        Message::Shares(_) => !combiners.contains(&to),
        Message::Signatures(_) => true,
        Message::Requests(_) => false,
    });
    network.execute_block(0..4, 1, 1);
    network.run_for(160);
    assert_eq!(network.list_height_holders(1), [0usize; 0]);
    network.run_for(3 * STEP_MS);
    assert_eq!(network.list_height_holders(1), [0, 1, 2, 3]);
}

#[test]
fn collect_shares_from_peers_after_every_attempt_is_lost() {
    let mut network = Network::new(4, 0);
    network.set_filter(|_, _, _| false);
    network.execute_block(0..4, 1, 1);
    network.run_for(1_000);
    network.set_filter(|_, _, _| true);
    network.run_for(100 + 3 * STEP_MS);
    assert_eq!(network.list_height_holders(1), [0, 1, 2, 3]);
}

#[test]
fn broadcast_signature_that_a_faulty_combiner_sends_only_to_the_other() {
    let (mut network, [faulty, honest], _) = create_network();
    network.set_filter(move |from, to, message| match message {
        Message::Shares(_) => to == faulty,
        _ => from != faulty || to == honest,
    });
    network.execute_block(0..4, 1, 1);
    network.run_for(4 * STEP_MS);
    assert_eq!(network.list_height_holders(1), [0, 1, 2, 3]);
}

#[test]
fn sign_without_delay_although_a_combiner_sends_invalid_signatures() {
    let (mut network, [faulty, _], _) = create_network();
    network.set_filter(move |from, _, message| {
        if let Message::Signatures(signatures) = message
            && from == faulty
        {
            signatures[0].signature.0[0] ^= 0x20;
        }
        true
    });
    for height in 1..=8 {
        network.execute_block(0..4, height, 1);
        network.run_for(3 * STEP_MS);
        assert_eq!(network.list_height_holders(height), [0, 1, 2, 3]);
    }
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
    assert_eq!(network.list_height_holders(1), [0usize; 0]);
    assert_eq!(network.list_height_holders(2), [1]);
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

#[test]
fn request_late_blocks_at_most_once_per_retry_interval() {
    let (mut network, _, [requester, peer]) = create_network();
    let request_count = std::rc::Rc::new(std::cell::Cell::new(0));
    let counter = request_count.clone();
    network.set_filter(move |from, to, message| {
        if (from, to) == (requester, peer) && matches!(message, Message::Requests(_)) {
            counter.set(counter.get() + 1);
        }
        false
    });
    for height in 1..=30 {
        network.execute_block(0..4, height, 1);
        (1..=height).for_each(|height| request_signature(&mut network, requester, height));
        network.run_for(100);
    }
    assert_eq!(request_count.get(), 10);
}
