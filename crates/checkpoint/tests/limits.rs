//! Memory and CPU bounds against floods and malformed messages from a faulty peer.

mod common;

use common::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use vidalia_checkpoint::*;
use vidalia_crypto::{Bls, SignatureScheme};
use vidalia_types::*;

fn build_share(epoch: u32, period: u64) -> Share {
    Share {
        epoch: Epoch(epoch),
        subject: Subject::Period(Period(period)),
        root: StateRoot([1; 32]),
        signature: BlsSignature::default(),
        proof: None,
    }
}

fn sign_period(network: &Network, period: u64) -> GroupSignature {
    let statement = Statement::Checkpoint {
        period: Period(period),
        root: StateRoot([1; 32]),
    };
    let signature = Bls.sign(
        &network.secret,
        statement.get_dst(),
        &statement.build_message(),
    );
    GroupSignature {
        statement,
        signature,
    }
}

fn build_request(period: u64) -> SignatureRequest {
    SignatureRequest {
        epoch: Epoch(1),
        subject: Subject::Period(Period(period)),
        held_shares: 0,
    }
}

#[test]
fn keep_signing_with_flat_memory_under_flood_of_future_shares() {
    let mut network = Network::new(4, 0);
    network.set_filter(|_, to, message| to == 0 && matches!(message, Message::Shares(_)));
    for period in 0..2_000 {
        // The honest shares are early too, so they are buffered beside the flood.
        network.seal_periods(1..3, period..period + 1);
        network.run_for(2 * STEP_MS);
        for offset in 0..5 {
            let flood = (0..32).map(|item| {
                build_share(1 + item % 2, period + 1_000_000 * offset + u64::from(item))
            });
            network.inject_message(3, 0, Message::Shares(flood.collect()));
        }
        network.seal_periods(0..1, period..period + 1);
        network.run_for(STEP_MS);
        assert_eq!(network.list_period_holders(period), [0]);
        let [complete, stalled] =
            [0, 1].map(|index| network.operators[index].signer.get_statistics());
        assert!(complete.buffered_share_count <= 3 * 64);
        assert!(stalled.unsigned_period_count as u64 <= limits::MAX_BACKLOG_PERIODS);
    }
}

#[test]
fn bound_buffers_of_senders_outside_committee() {
    let mut network = Network::new(4, 0);
    for sender in 4..10_000 {
        network.inject_message(sender, 0, Message::Shares(vec![build_share(2, 5)]));
    }
    assert_eq!(
        network.operators[0]
            .signer
            .get_statistics()
            .buffered_share_count,
        384
    );
    network.seal_periods(0..4, 5..6);
    network.run_for(2 * STEP_MS);
    assert_eq!(network.list_period_holders(5), [0, 1, 2, 3]);
}

#[test]
fn verify_one_invalid_signature_per_sender_and_interval() {
    let mut network = Network::new(4, 0);
    network.seal_periods(0..1, 5..6);
    let valid = sign_period(&network, 5);
    let statement = Statement::Checkpoint {
        period: Period(5),
        root: StateRoot([2; 32]),
    };
    for _ in 0..150 {
        network.inject_message(
            3,
            0,
            Message::Signatures(vec![GroupSignature { statement, ..valid }; 32]),
        );
        network.run_for(100);
    }
    assert_eq!(network.operators[0].scheme.take_verification_count(), 2);
    assert_eq!(
        network.operators[0].signer.get_statistics().operators[&OperatorId(3)]
            .invalid_signature_count,
        2
    );
    assert_eq!(network.operators[0].divergences, []);
    network.inject_message(2, 0, Message::Signatures(vec![valid]));
    network.run_for(STEP_MS);
    assert_eq!(network.list_period_holders(5), [0]);
}

#[test]
fn verify_replayed_signature_at_most_once() {
    let mut network = Network::new(4, 0);
    network.seal_periods(0..1, 100..101);
    let signatures: Vec<_> = (0..400)
        .map(|period| sign_period(&network, period))
        .collect();
    for expected_count in [300, 0] {
        for chunk in signatures.chunks(MAX_MESSAGE_ITEMS) {
            network.inject_message(3, 0, Message::Signatures(chunk.to_vec()));
        }
        assert_eq!(
            network.operators[0].scheme.take_verification_count(),
            expected_count
        );
    }
}

#[test]
fn limit_answers_per_sender() {
    let mut network = Network::new(4, 0);
    network.seal_periods(0..4, 5..6);
    network.run_for(100);
    let mut count_answers = |from, item_count, message_count| {
        let before = network.count_sent_messages();
        for _ in 0..message_count {
            network.inject_message(
                from,
                0,
                Message::Requests(vec![build_request(5); item_count]),
            );
        }
        network.run_for(500);
        network.count_sent_messages() - before
    };
    assert_eq!(count_answers(3, 1, 1_000), 32);
    assert_eq!(count_answers(2, 1, 1), 1);
    assert_eq!(count_answers(3, 1, 1), 1);
    assert_eq!(count_answers(1, MAX_MESSAGE_ITEMS + 1, 1), 0);
}

#[test]
fn keep_signing_under_mutated_messages() {
    let mut network = Network::new(4, 0);
    let mut rng = StdRng::seed_from_u64(1);
    for period in 0..20 {
        let originals = [
            Message::Shares(vec![
                build_share(1, period),
                build_share(u32::MAX, u64::MAX),
            ]),
            Message::Signatures(vec![sign_period(&network, period.saturating_sub(1))]),
            Message::Requests(vec![build_request(period), build_request(u64::MAX)]),
        ];
        network.seal_periods(0..3, period..period + 1);
        network.execute_block(0..3, period + 1, 1);
        for _ in 0..500 {
            let mut bytes = encode(&originals[rng.random_range(0..3)]);
            for _ in 0..rng.random_range(1..4) {
                let index = rng.random_range(0..bytes.len());
                bytes[index] = [0, 1, 0xff, rng.random()][rng.random_range(0..4)];
            }
            if let Ok(message) = decode(&bytes) {
                network.inject_message(3, rng.random_range(0..3), message);
            }
        }
        network.run_for(1_000);
        assert_eq!(network.list_period_holders(period), [0, 1, 2]);
        assert_eq!(network.list_height_holders(period + 1), [0, 1, 2]);
    }
    assert!(
        network
            .operators
            .iter()
            .all(|operator| operator.divergences.is_empty())
    );
}
