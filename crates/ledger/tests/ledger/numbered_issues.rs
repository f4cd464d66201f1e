//! Issues with a `NumberCondition`.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_types::{Outcome::*, limits::MAX_EXPIRY_MS, *};

use crate::{
    blocks::{build_test_genesis, encode_request},
    harness::*,
    model::Model,
};

fn build_candidate(serial: u64, first_serial: u64, fingerprint: u64) -> Vec<Operation> {
    let condition = NumberCondition {
        first_serial,
        fingerprint,
    };
    vec![
        build_issue(serial),
        Extension::NewNumber(condition).to_operation(),
    ]
}

impl Harness {
    fn submit_candidate(
        &mut self,
        serial: u64,
        first_serial: u64,
        fingerprint: u64,
    ) -> (u8, Outcome) {
        let result = self.submit_operations(0, build_candidate(serial, first_serial, fingerprint));
        (result.operation_index, result.outcome)
    }
}

#[test]
fn commit_one_candidate_of_each_number_in_one_block() {
    let mut harness = Harness::new(8);
    let mut requests = Vec::new();
    for fingerprint in [1, 2, 1, 3, 4, 5] {
        for serial in 8..16 {
            requests.push(harness.build_request(0, build_candidate(serial, 8, fingerprint)));
        }
    }
    let outcomes = harness.execute_block(&requests).outcomes;
    let committed = (0..outcomes.len()).filter(|index| outcomes[*index] == Some(Committed));
    let clerks_and_serials = Vec::from_iter(committed.map(|index| (index / 8, 8 + index % 8)));
    assert_eq!(
        clerks_and_serials,
        [(0, 8), (1, 9), (3, 10), (4, 11), (5, 12)]
    );
}

#[test]
fn reject_a_condition_over_a_serial_with_an_unknown_number() {
    let mut harness = Harness::new(8);
    harness.expect_outcome(0, build_issue(8), Committed);
    assert_eq!(harness.submit_candidate(9, 8, 1), (1, WrongSerial));
    let issued_at_ms = harness.now_ms;
    assert_eq!(harness.submit_candidate(9, 9, 1), (0, Committed));
    harness.now_ms = issued_at_ms + MAX_EXPIRY_MS - 1;
    assert_eq!(harness.submit_candidate(10, 9, 2), (0, Committed));
    for fingerprint in [1, 3] {
        assert_eq!(
            harness.submit_candidate(11, 9, fingerprint),
            (1, WrongSerial)
        );
    }
}

#[test]
fn refuse_a_misplaced_or_unbounded_condition() {
    let mut harness = Harness::new(24);
    for (first_serial, expected) in [
        (25, InvalidOperation),
        (7, InvalidOperation),
        (8, WrongSerial),
    ] {
        assert_eq!(harness.submit_candidate(24, first_serial, 1), (1, expected));
    }
    let [issue, condition] = build_candidate(24, 24, 1).try_into().unwrap();
    let marker = Extension::Derived(Cause::Numbered(SiteId(0), 23, None)).to_operation();
    for operations in [
        vec![marker],
        vec![condition.clone()],
        vec![condition.clone(), issue.clone()],
        vec![issue.clone(), build_issue(25), condition.clone()],
    ] {
        assert_eq!(
            harness.submit_operations(0, operations).outcome,
            InvalidOperation
        );
    }
    let deal = harness.draft_deal(&[], &[(0, &[issue, condition])]);
    let signed = harness.sign_deal(&deal, &[0]);
    assert_eq!(harness.submit_deal(&signed), (3, InvalidOperation));
}

#[test]
fn charge_a_delegate_only_for_its_committed_candidate() {
    let mut harness = Harness::new(8);
    for (seed, permission, approvals) in [
        (1, Permission::Issue, 1),
        (2, Permission::Issue, 2),
        (3, Permission::Confirm, 1),
    ] {
        let delegate = Delegate {
            key: create_key(seed),
            operations: vec![permission],
            approvals,
            max_daily_grams: Some(2_000_000),
            expires_at_ms: None,
        };
        harness.submit_extension(0, Extension::AddDelegate(delegate));
    }
    for (seed, serial, fingerprint, expected) in [
        (2, 8, 1, WrongKey),
        (3, 8, 1, WrongKey),
        (1, 8, 1, Committed),
        (1, 9, 1, WrongSerial),
        (1, 9, 2, Committed),
        (1, 10, 3, QuotaExceeded),
    ] {
        let body = harness.build_body(0, build_candidate(serial, 8, fingerprint));
        let result = harness.execute_request(&encode_request(&create_key(seed), &body));
        assert_eq!(
            result.unwrap().outcome,
            expected,
            "delegate {seed}, serial {serial}"
        );
    }
}

#[test]
fn match_the_model_on_conditions_across_snapshots_and_logs() {
    let mut seen = BTreeSet::new();
    for seed in 0..8 {
        let (mut rng, mut harness) = (ChaCha8Rng::seed_from_u64(seed), Harness::new(24));
        harness.execute_block(&[]);
        let mut model = Model::new(&mut harness);
        harness.execute_block(&[]);
        for _ in 0..24 {
            let mut restarted = match rng.random() {
                true => {
                    harness.write_snapshot();
                    harness.restart()
                }
                false => harness.restart_at_checkpoint(),
            };
            harness.now_ms += [0, 0, 25_000, 58_000][rng.random_range(0..4)];
            restarted.now_ms = harness.now_ms;
            (model.tables).begin_block(harness.get_next_height(), harness.now_ms);
            let (mut requests, mut expected) = (Vec::new(), Vec::new());
            for _ in 0..rng.random_range(1..8) {
                let serial = model.tables.sites[0].next_serial + rng.random_range(0..5) / 4;
                let first_serial = serial + 1 - [0, 1, 2, 2, 3, 4, 17, 18][rng.random_range(0..8)];
                let mut operations = build_candidate(serial, first_serial, rng.random_range(0..4));
                operations.truncate(if rng.random_ratio(1, 10) { 1 } else { 2 });
                let request = harness.build_request(0, operations);
                let result = model.execute_request(harness.now_ms, &request).unwrap();
                seen.insert((
                    result.operation_index,
                    result.outcome,
                    first_serial < serial,
                ));
                expected.push(result);
                expected.append(&mut model.tables.system.inner_results);
                requests.push(request);
            }
            let record = harness.execute_block(&requests);
            let expected_head = crate::model::compute_head(&expected);
            assert_eq!(record.digest.record.results, expected_head, "seed {seed}");
            assert_eq!(restarted.execute_block(&requests), record, "seed {seed}");
            model.tables.assert_heads(harness.ledger.get_summary());
        }
    }
    for case in [
        (0, Committed, true),
        (1, WrongSerial, true),
        (1, InvalidOperation, true),
    ] {
        assert!(seen.contains(&case), "{case:?}");
    }
}

#[test]
fn refuse_a_condition_at_its_index_before_version_4() {
    let genesis = build_test_genesis(8, 8, 30).with_protocol_version(ProtocolVersion::V3);
    let mut harness = Harness::from_genesis(genesis);
    assert_eq!(harness.submit_candidate(8, 8, 1), (1, InvalidOperation));
    harness.activate_version_4();
    assert_eq!(harness.submit_candidate(8, 8, 1), (0, Committed));
}

#[test]
fn check_and_record_two_conditions_from_version_5() {
    let submit_candidate = |harness: &mut Harness, serial, fingerprints: [u64; 2]| {
        let mut operations = build_candidate(serial, 8, fingerprints[0]);
        operations.extend(build_candidate(serial, 8, fingerprints[1]).pop());
        let result = harness.submit_operations(0, operations);
        (result.operation_index, result.outcome)
    };
    let create_harness = |version| {
        Harness::from_genesis(build_test_genesis(8, 8, 30).with_protocol_version(version))
    };
    let harness = &mut create_harness(ProtocolVersion::V4);
    assert_eq!(submit_candidate(harness, 8, [1, 2]), (1, InvalidOperation));
    let harness = &mut create_harness(ProtocolVersion::V5);
    assert_eq!(submit_candidate(harness, 8, [1, 1]), (1, InvalidOperation));
    assert_eq!(submit_candidate(harness, 8, [1, 2]), (0, Committed));
    for fingerprint in [1, 2] {
        assert_eq!(
            harness.submit_candidate(9, 8, fingerprint),
            (1, WrongSerial)
        );
        for fingerprints in [[3, fingerprint], [fingerprint, 3]] {
            assert_eq!(submit_candidate(harness, 9, fingerprints), (1, WrongSerial));
        }
    }
    assert_eq!(submit_candidate(harness, 9, [3, 4]), (0, Committed));
}
