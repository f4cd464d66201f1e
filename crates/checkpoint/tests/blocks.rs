//! Signing of block digests through the combiner, and without it.

mod common;

use common::*;
use vidalia_checkpoint::*;
use vidalia_types::{Epoch, Height, OperatorId};

fn request_signature(network: &mut Network, index: usize, height: u64) {
    network.update_signers(index..index + 1, |signer, now| {
        signer.request_signature(now, vidalia_checkpoint::Subject::Height(Height(height)))
    });
}

/// Returns a network of 4, its first combiner and the other operators.
fn create_network() -> (Network, usize, [usize; 3]) {
    let network = Network::new(4, 0);
    let combiner = network.get_combiner(0);
    (
        network,
        combiner,
        [1, 2, 3].map(|offset| (combiner + offset) % 4),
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
fn sign_block_with_two_messages_and_one_verification_per_operator() {
    let mut network = Network::new(4, 0);
    execute_blocks(&mut network, 1);
    network.run_for(1_000);
    for operator in &network.operators {
        assert_eq!(operator.signed_at_ms.len(), 20);
        assert_eq!(operator.scheme.take_verification_count(), 20);
    }
    assert_eq!(network.count_sent_messages(), 20 * 2 * 3);
}

#[test]
fn keep_signature_and_shares_that_precede_execution() {
    let (mut network, combiner, [first, second, last]) = create_network();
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
fn collect_shares_from_peers_when_combiner_is_silent() {
    let (mut network, combiner, others) = create_network();
    network.set_filter(move |from, _, _| from != combiner);
    let list_signed =
        |network: &Network| others.map(|index| network.list_height_holders(1).contains(&index));
    request_signature(&mut network, others[0], 1);
    network.run_for(100);
    network.execute_block(0..4, 1, 1);
    network.run_for(300);
    assert_eq!(list_signed(&network), [true, false, false]);
    request_signature(&mut network, others[1], 1);
    network.run_for(3 * STEP_MS);
    assert_eq!(list_signed(&network), [true, true, false]);
}

#[test]
fn request_lost_shares_as_combiner() {
    let mut network = Network::new(4, 0);
    network.set_filter(|_, _, _| false);
    network.execute_block(0..4, 1, 1);
    network.run_for(100);
    network.set_filter(|_, _, _| true);
    network.run_for(300);
    assert_eq!(network.list_height_holders(1), [0, 1, 2, 3]);
}

#[test]
fn replace_combiner_that_fails_more_than_f_members() {
    // One member gets invalid signatures, and another none.
    let (mut network, combiner, others) = create_network();
    network.set_filter(move |from, to, message| match message {
        Message::Signatures(signatures) if (from, to) == (combiner, others[0]) => {
            signatures[0].signature.0[0] ^= 0x20;
            true
        }
        _ => (from, to) != (combiner, others[1]),
    });
    execute_blocks(&mut network, 1);
    for height in 8..=20 {
        assert_eq!(network.list_height_holders(height), [0, 1, 2, 3]);
    }
}

#[test]
fn resend_outstanding_shares_to_next_combiner_although_first_requests_are_lost() {
    let (mut network, combiner, _) = create_network();
    network.set_filter(|_, _, _| false);
    execute_blocks(&mut network, 1);
    network.set_filter(move |from, _, _| from != combiner);
    execute_blocks(&mut network, 21);
    for height in 15..=40 {
        assert_eq!(network.list_height_holders(height), [0, 1, 2, 3]);
    }
}

#[test]
fn replace_silent_combiner_although_clients_obtain_every_signature() {
    let (mut network, combiner, others) = create_network();
    network.set_filter(move |from, _, _| from != combiner);
    network.execute_block(0..4, 1, 1);
    others
        .into_iter()
        .for_each(|index| request_signature(&mut network, index, 1));
    network.run_for(500);
    assert!(
        others
            .iter()
            .all(|index| network.get_combiner(*index) != combiner)
    );
}

#[test]
fn keep_combiner_that_only_f_members_oppose() {
    let (mut network, combiner, [faulty, ..]) = create_network();
    let terms = CombinerTerms {
        epoch: Epoch(1),
        current: u64::MAX,
        requested: u64::MAX,
    };
    (0..4).for_each(|to| network.inject_message(faulty, to, Message::CombinerTerms(terms)));
    network.set_filter(move |_, to, _| to != faulty);
    execute_blocks(&mut network, 1);
    assert!((0..4).all(|index| network.get_combiner(index) == combiner));
    assert_eq!(network.list_height_holders(20).len(), 3);
}

#[test]
fn learn_replacement_that_was_missed_during_an_outage() {
    let (mut network, combiner, [absent, present, _]) = create_network();
    network.set_filter(move |from, to, message| match message {
        Message::CombinerTerms(_) => to != absent,
        Message::Signatures(_) => from != combiner,
        _ => true,
    });
    execute_blocks(&mut network, 1);
    let successor = network.get_combiner(present);
    assert_ne!(network.get_combiner(absent), successor);
    network.set_filter(|_, _, _| true);
    execute_blocks(&mut network, 21);
    assert!((0..4).all(|index| network.get_combiner(index) == successor));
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
    let (mut network, _, [requester, peer, _]) = create_network();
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
