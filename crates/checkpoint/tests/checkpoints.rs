//! Signing of periods under loss, faults, outages and epoch switches.

mod common;

use common::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use vidalia_checkpoint::*;
use vidalia_crypto::{Bls, SignatureScheme};
use vidalia_types::{limits::MAX_BACKLOG_PERIODS, *};

fn count_invalid_shares(network: &Network, observer: usize) -> Vec<(u16, u64)> {
    let statistics = network.operators[observer].signer.get_statistics();
    let counts = statistics
        .operators
        .iter()
        .map(|(id, counts)| (id.0, counts.invalid_share_count));
    counts.filter(|(_, count)| *count > 0).collect()
}

#[test]
fn sign_period_with_one_broadcast_and_one_verification_each() {
    let mut network = Network::new(7, 1);
    network.seal_periods(0..8, 5..6);
    network.run_for(2 * STEP_MS);
    assert_eq!(network.list_period_holders(5), Vec::from_iter(0..8));
    network.run_for(10_000);
    assert_eq!(network.count_sent_messages(), 7 * 7);
    assert!(
        network
            .operators
            .iter()
            .all(|operator| operator.scheme.take_verification_count() == 1)
    );
}

#[test]
fn sign_period_as_only_member() {
    let mut network = Network::new(1, 0);
    network.seal_periods(0..1, 5..6);
    network.execute_block(0..1, 1, 1);
    network.run_for(STEP_MS);
    assert_eq!(network.operators[0].signed_at_ms.len(), 2);
}

#[test]
fn name_33_senders_of_invalid_shares_that_arrive_first() {
    let mut network = Network::new(100, 0);
    network.set_filter(|from, to, message| {
        if from < 33 {
            corrupt_shares(message);
        }
        if let (0..16, vidalia_checkpoint::Message::Shares(shares)) = (from, message) {
            shares[0].proof = None;
        }
        to == 99
    });
    for (period, verification_limit, proof_limit) in [(5, 2, 100), (6, 1, 2)] {
        network.seal_periods(0..66, period..period + 1);
        network.seal_periods(99..100, period..period + 1);
        network.run_for(2 * STEP_MS);
        network.seal_periods(66..99, period..period + 1);
        network.run_for(2 * STEP_MS);
        assert_eq!(network.list_period_holders(period), [99]);
        assert!(network.operators[99].scheme.take_verification_count() <= verification_limit);
        assert!(network.operators[99].scheme.take_proof_count() <= proof_limit);
    }
    let expected = Vec::from_iter((0..33).map(OperatorId));
    assert_eq!(
        network.operators[99].signer.get_statistics().suspects,
        expected
    );
    assert_eq!(count_invalid_shares(&network, 99).len(), 33);
}

#[test]
fn use_share_of_former_suspect_when_others_are_silent() {
    let mut network = Network::new(19, 0);
    for (period, faulty_count) in [(5, 6), (6, 5)] {
        network.set_filter(move |from, to, message| {
            if from < faulty_count {
                corrupt_shares(message);
            }
            to == 18 && (period == 5 || from != 6)
        });
        network.seal_periods(0..19, period..period + 1);
        network.run_for(500);
        assert_eq!(network.list_period_holders(period), [18]);
    }
}

#[test]
fn count_missing_shares_of_silent_member() {
    let mut network = Network::new(4, 0);
    for period in 0..4 {
        network.seal_periods(0..3, period..period + 1);
        network.run_for(2_000);
    }
    let expected = OperatorStatistics {
        missing_share_count: 3,
        ..Default::default()
    };
    assert_eq!(
        network.operators[0].signer.get_statistics().operators,
        [(OperatorId(3), expected)].into()
    );
}

#[test]
fn release_no_share_while_not_signing() {
    let mut network = Network::new(4, 0);
    network.update_signers(2..3, |signer, now| signer.set_signing_limit(now, None));
    network.set_filter(|from, _, message| {
        assert!(from != 2 || matches!(message, Message::Requests(_)));
        true
    });
    network.seal_periods(0..3, 5..8);
    network.execute_block(0..3, 1, 1);
    network.run_for(60_000);
    assert!(
        network
            .operators
            .iter()
            .all(|operator| operator.signed_at_ms.is_empty())
    );

    network.set_filter(|_, _, _| true);
    network.update_signers(2..3, |signer, now| signer.set_signing_limit(now, UNLIMITED));
    network.run_for(300);
    assert!(
        network.operators[..3]
            .iter()
            .all(|operator| operator.signed_at_ms.len() == 4)
    );
}

#[test]
fn fetch_checkpoint_from_its_only_holder() {
    // Operator 0 gives its share only to operator 1; operator 3 and the follower have none.
    let mut network = Network::new(4, 1);
    network.update_signers(3..4, |signer, now| signer.set_signing_limit(now, None));
    network.set_filter(|from, to, _| from != 0 || to == 1);
    network.seal_periods(0..5, 5..6);
    network.run_for(100);
    assert_eq!(network.list_period_holders(5), [0, 1]);
    network.run_for(400);
    assert_eq!(network.list_period_holders(5), [0, 1, 2, 3, 4]);
}

#[test]
fn sign_newest_period_first_and_pace_backlog() {
    let mut network = Network::new(4, 0);
    network.seal_periods(0..3, 0..1_000_000);
    network.run_for(2 * STEP_MS);
    assert_eq!(network.list_period_holders(999_999), [0, 1, 2]);
    for _ in 0..9_000 / STEP_MS {
        assert!(network.operators[0].scheme.take_interpolation_count() <= 3);
        network.run_for(STEP_MS);
    }
    let expected =
        (1_000_000 - MAX_BACKLOG_PERIODS..1_000_000).map(|period| Subject::Period(Period(period)));
    assert!(
        network.operators[0]
            .signed_at_ms
            .keys()
            .copied()
            .eq(expected)
    );
}

#[test]
fn sign_old_period_behind_backlog_that_lacks_quorum() {
    let mut network = Network::new(4, 0);
    network.seal_periods(0..3, 0..1);
    network.seal_periods(0..2, 1..MAX_BACKLOG_PERIODS);
    network.set_filter(|_, _, _| false);
    network.run_for(5_000);
    network.set_filter(|_, _, _| true);
    network.run_for(60_000);
    assert_eq!(network.list_period_holders(0), [0, 1, 2]);
}

#[test]
fn sign_every_period_with_exact_quorum_under_loss() {
    for seed in 0..8 {
        let mut network = Network::new(7, 0);
        let mut rng = StdRng::seed_from_u64(seed);
        network.set_filter(move |_, _, _| rng.random_ratio(1, 2));
        for period in 0..5 {
            for index in 2..7 {
                network.seal_periods(index..index + 1, period..period + 1);
                network.run_for(100);
            }
        }
        network.set_filter(|_, _, _| true);
        network.run_for(5_000);
        assert!(
            network.operators[2..]
                .iter()
                .all(|operator| operator.signed_at_ms.len() == 5),
            "seed {seed}"
        );
    }
}

#[test]
fn sign_across_epoch_switch_without_requests_or_blame() {
    // Operator 4 replaces operator 0, which shifts every index. Operator 1 is silent.
    let mut network = Network::new(4, 1);
    network.set_filter(|from, _, message| from != 1 && matches!(message, Message::Shares(_)));
    network.switch_epoch(3..5, 2, 1..5);
    network.seal_periods(0..5, 5..6);
    network.run_for(100);
    assert_eq!(network.list_period_holders(5), [1]);
    network.switch_epoch(0..3, 2, 1..5);
    network.run_for(2 * STEP_MS);
    assert_eq!(network.list_period_holders(5), [0, 1, 2, 3, 4]);
    for operator in &network.operators {
        assert_eq!(operator.signer.get_statistics(), Statistics::default());
    }
}

#[test]
fn report_divergence_and_stop_signing() {
    let mut network = Network::new(4, 0);
    network.seal_periods(0..3, 5..6);
    network.update_signers(3..4, |signer, now| {
        signer.handle_sealed(now, build_sealed(5..6, 2))
    });
    network.run_for(500);
    let expected = Action::Diverged {
        height: Height(5),
        local: StateRoot([2; 32]),
        certified: StateRoot([1; 32]),
    };
    assert_eq!(network.operators[3].divergences, [expected]);
    assert_eq!(network.list_period_holders(5), [0, 1, 2]);
    assert_eq!(count_invalid_shares(&network, 0), [(3, 1)]);
    assert_eq!(count_invalid_shares(&network, 3), []);

    network.set_filter(|from, _, _| {
        assert_ne!(from, 3);
        true
    });
    network.switch_epoch(0..4, 2, 0..4);
    network.seal_periods(0..4, 6..7);
    network.execute_block(0..4, 1, 1);
    network.run_for(1_000);
}

#[test]
fn never_sign_second_root_of_period() {
    let mut network = Network::new(4, 0);
    network.seal_periods(0..1, 5..6);
    network.update_signers(0..3, |signer, now| {
        signer.handle_sealed(now, build_sealed(5..6, 2))
    });
    network.run_for(5_000);
    assert_eq!(network.list_period_holders(5), [0usize; 0]);
}

#[test]
fn serve_restored_checkpoint_and_compare_it_with_replay() {
    let mut network = Network::new(4, 0);
    let (period, root) = (Period(5), StateRoot([1; 32]));
    let signature = Bls.sign(
        &network.secret,
        CHECKPOINT_DST,
        &build_checkpoint_message(period, &root),
    );
    network.update_signers(0..2, |signer, _| {
        signer.restore_checkpoint(Checkpoint {
            period,
            root,
            signature,
        })
    });
    network.update_signers(0..1, |signer, now| {
        signer.handle_sealed(now, build_sealed(5..6, 2))
    });
    network.seal_periods(1..3, 5..6);
    network.run_for(500);
    assert_eq!(network.operators[0].divergences.len(), 1);
    assert_eq!(network.list_period_holders(5), [2]);
}

#[test]
fn sign_although_a_public_share_is_the_identity() {
    let mut network = Network::new(4, 0);
    network.switch_epoch_with(0..4, 2, 0..4, |sharing| {
        sharing.public_shares[0].0 = vidalia_crypto::curve::G2::default().compress()
    });
    network.seal_periods(0..4, 5..6);
    network.run_for(2 * STEP_MS);
    assert_eq!(network.list_period_holders(5), [0, 1, 2, 3]);
}

#[test]
fn release_shares_only_within_the_signing_limit() {
    let mut network = Network::new(4, 0);
    let set_limit = |network: &mut Network, index| {
        let limit = vidalia_checkpoint::SigningLimit {
            last_height: Height(index),
            open_period: Period(index),
        };
        network.update_signers(0..4, |signer, now| {
            signer.set_signing_limit(now, Some(limit))
        });
    };
    set_limit(&mut network, 1);
    network.seal_periods(0..4, 1..3);
    network.execute_block(0..4, 2, 1);
    network.update_signers(0..4, |signer, now| {
        signer.request_signature(now, Subject::Height(Height(2)))
    });
    network.run_for(2_000);
    assert!(network.list_period_holders(1).is_empty() && network.list_height_holders(2).is_empty());
    set_limit(&mut network, 3);
    network.run_for(3 * STEP_MS);
    assert_eq!(network.list_period_holders(1), [0, 1, 2, 3]);
    assert_eq!(network.list_height_holders(2), [0, 1, 2, 3]);
}

#[test]
fn broadcast_share_of_backlog_period_that_is_combined_before_its_tick() {
    // Operator 3 withholds its shares from 0 and 1, which therefore need those of operator 2.
    for is_share_sent in [false, true] {
        let mut network = Network::new(4, 0);
        network.set_filter(move |from, to, _| from != 3 || (to == 2 && is_share_sent));
        network.seal_periods(0..2, 0..5);
        network.seal_periods(3..4, 0..5);
        network.run_for(200);
        // The first tick of operator 2 covers periods 1 to 3.
        network.seal_periods(2..3, 0..5);
        if !is_share_sent {
            let request = SignatureRequest {
                epoch: Epoch(1),
                subject: Subject::Period(Period(0)),
                held_shares: 0,
            };
            network.inject_message(3, 2, Message::Requests(vec![request]));
        }
        network.run_for(200);
        assert!(
            network.list_period_holders(0).starts_with(&[0, 1, 2]),
            "is_share_sent = {is_share_sent}"
        );
    }
}
