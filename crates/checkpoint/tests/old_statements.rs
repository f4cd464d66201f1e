//! Statements that have left the signers' memory.

mod common;

use common::*;
use vidalia_checkpoint::{
    MAX_MESSAGE_ITEMS, Message, REQUEST_RETENTION_MS, SignatureRequest, Statement, StoredStatement,
    Subject,
};
use vidalia_types::{Epoch, Height, StateRoot};

const OLD: Subject = Subject::Height(Height(1));
const NEWEST_HEIGHT: u64 = 100_000;

fn create_network() -> Network {
    let mut network = Network::new(4, 0);
    network.execute_block(0..4, 1, 0);
    network.execute_block(0..4, NEWEST_HEIGHT, 0);
    network
}

/// Runs for 1 s. `read_statement` is the log of each operator.
fn run_with_logs(network: &mut Network, read_statement: impl Fn(usize) -> Option<Statement>) {
    for _ in 0..10 {
        for (index, operator) in network.operators.iter_mut().enumerate() {
            for subject in operator.signer.take_subjects_to_load(8) {
                let stored = read_statement(index).map(|statement| StoredStatement {
                    statement,
                    signature: None,
                });
                operator.signer.handle_loaded(network.now, subject, stored);
            }
        }
        network.run_for(100);
    }
}

#[test]
fn sign_evicted_block_once_a_quorum_can_read_it() {
    let (mut network, statement) = (create_network(), Statement::Block(build_digest(1, 0)));
    network.update_signers(1..2, |signer, now| signer.request_signature(now, OLD));
    run_with_logs(&mut network, |index| (index < 2).then_some(statement));
    assert!(network.list_height_holders(1).is_empty());
    network.execute_block(0..4, NEWEST_HEIGHT + 1, 0);
    network.switch_epoch(0..4, 2, 0..4);
    for _ in 0..4 {
        run_with_logs(&mut network, |index| (index < 3).then_some(statement));
    }
    assert_eq!(network.list_height_holders(1), [1]);
}

#[test]
fn keep_state_when_only_an_old_log_record_is_wrong() {
    let mut network = create_network();
    network.update_signers(3..4, |signer, now| signer.request_signature(now, OLD));
    network.update_signers(1..2, |signer, now| signer.request_signature(now, OLD));
    for _ in 0..3 {
        run_with_logs(&mut network, |index| {
            let mut digest = build_digest(1, 0);
            if index == 3 {
                digest.state_root = StateRoot::default();
            }
            Some(Statement::Block(digest))
        });
    }
    assert_eq!(network.list_height_holders(1), [1, 3]);
    assert_eq!(network.operators[3].divergences, []);
}

#[test]
fn load_subject_of_each_requester_in_turn() {
    let mut network = create_network();
    let build_request = |height| SignatureRequest {
        epoch: Epoch(1),
        subject: Subject::Height(Height(height)),
        held_shares: 0,
    };
    for first in (100..10_000).step_by(100) {
        let requests = (first..)
            .take(MAX_MESSAGE_ITEMS)
            .map(build_request)
            .collect();
        network.inject_message(3, 0, Message::Requests(requests));
        network.run_for(100);
    }
    network.inject_message(1, 0, Message::Requests(vec![build_request(1)]));
    let subjects = network.operators[0]
        .signer
        .take_subjects_to_load(usize::MAX);
    assert_eq!((subjects[1], subjects.len()), (OLD, 65));
}

#[test]
fn evict_loaded_statement_after_its_retention() {
    let (mut network, statement) = (create_network(), Statement::Block(build_digest(1, 0)));
    network.update_signers(0..1, |signer, now| signer.request_signature(now, OLD));
    run_with_logs(&mut network, |index| (index == 0).then_some(statement));
    assert!(network.operators[0].signer.is_request_pending(OLD));
    network.run_for(REQUEST_RETENTION_MS);
    network.execute_block(0..4, NEWEST_HEIGHT + 1, 0);
    assert!(!network.operators[0].signer.is_request_pending(OLD));
}

/// Returns the time until a requester has the signature of a new block without its first combiners, while
/// `lookup_count` requests for older blocks are pending. With `needs_request`, the later combiners fail too.
fn measure_signature_delay_ms(lookup_count: u64, needs_request: bool) -> u64 {
    let mut network = Network::new(4, 0);
    let requester = network.list_combiners(lookup_count + 1, 1)[0];
    let request_height = |network: &mut Network, height| {
        let signer = &mut network.operators[requester].signer;
        signer.request_signature(network.now, Subject::Height(Height(height)));
    };
    let subject = Subject::Height(Height(lookup_count + 1));
    let mut may_send_shares = [!needs_request; 4];
    network.set_filter(move |from, to, message| match message {
        Message::Requests(requests) if from == requester => {
            may_send_shares[to] |= requests.iter().any(|request| request.subject == subject);
            true
        }
        Message::Shares(_) => to == requester && may_send_shares[from],
        Message::Requests(_) | Message::Signatures(_) => true,
    });
    for height in 1..=lookup_count {
        network.execute_block(requester..requester + 1, height, 0);
        request_height(&mut network, height);
    }
    network.run_for(STEP_MS);
    let (height, start_ms) = (lookup_count + 1, network.now.monotonic_ms);
    network.execute_block(0..4, height, 1);
    // A waiting client causes a request after this time.
    network.run_for(300);
    request_height(&mut network, height);
    network.run_for(1_000);
    network.operators[requester].signed_at_ms[&subject] - start_ms
}

#[test]
fn sign_current_block_without_delay_during_lookups_of_old_blocks() {
    let [expected_ms, actual_ms] = [0, 199].map(|count| measure_signature_delay_ms(count, false));
    assert_eq!(actual_ms, expected_ms);
    assert!(actual_ms <= 200, "{actual_ms} ms");
}

#[test]
fn request_current_block_without_delay_during_lookups_of_old_blocks() {
    let [expected_ms, actual_ms] = [0, 199].map(|count| measure_signature_delay_ms(count, true));
    assert!(
        actual_ms <= expected_ms + STEP_MS,
        "lookups of old blocks delay a current one from {expected_ms} to {actual_ms} ms"
    );
}
