//! One outcome for each request, for ever.

use vidalia_types::{
    Height, Operation, Outcome::*, ProtocolVersion, RequestBody, limits::MAX_BATCH_BYTES,
};

use crate::{
    blocks::{build_test_genesis, encode_request},
    harness::*,
};

#[test]
fn keep_the_first_outcome_across_retries_and_restarts() {
    let mut harness = Harness::new(8);
    let committed = harness.build_request(1, vec![build_transfer(1, 0, 2)]);
    let rejected = harness.build_request(2, vec![build_transfer(1, 1, 3)]);
    let mut resigned = committed.clone();
    resigned[40] ^= 1;
    let requests = [rejected, committed, resigned];
    assert_eq!(
        harness.execute_block(&requests).outcomes,
        [Some(NotHolder), Some(Committed), None]
    );
    // The rejected request would now apply, and the committed one would now be rejected.
    for _ in 0..2 {
        assert_eq!(harness.execute_block(&requests).outcomes, [None; 3]);
        let outcomes = requests
            .each_ref()
            .map(|request| harness.find_result(request).unwrap().outcome);
        assert_eq!(outcomes, [NotHolder, Committed, Committed]);
        harness.write_snapshot();
        harness = harness.restart();
    }
}

#[test]
fn skip_requests_outside_their_validity_interval_or_of_another_version() {
    let mut harness = Harness::new(8);
    let (body, now_ms) = (harness.build_body(1, Vec::new()), harness.now_ms);
    let mut bodies = [
        0,
        now_ms,
        now_ms + 1,
        now_ms + 60_000,
        now_ms + 60_001,
        u64::MAX,
    ]
    .map(|expires_at_ms| RequestBody {
        expires_at_ms,
        ..body.clone()
    })
    .to_vec();
    bodies.push(RequestBody {
        format_version: 2,
        ..body
    });
    let requests: Vec<_> = bodies
        .iter()
        .map(|body| encode_request(&derive_key(1), body))
        .collect();
    let executed = Some(InvalidOperation);
    assert_eq!(
        harness.execute_block(&requests).outcomes,
        [None, None, executed, executed, None, None, None]
    );
    assert_eq!(harness.find_result(&requests[4]), None);
    assert!(
        harness.execute_request(&requests[4]).is_some(),
        "1 ms later it is within the interval"
    );
}

#[test]
fn remember_an_id_until_the_longest_expiry_and_then_forget_it() {
    let mut harness = Harness::new(8);
    let expires_at_ms = harness.now_ms + 60_000;
    let body = RequestBody {
        expires_at_ms,
        ..harness.build_body(1, vec![build_transfer(1, 0, 2)])
    };
    let request = encode_request(&derive_key(1), &body);
    let result = harness.execute_request(&request).unwrap();
    harness.now_ms = expires_at_ms - 1;
    assert_eq!(harness.execute_request(&request), None);
    assert_eq!(harness.find_result(&request), Some(result));
    assert_eq!(harness.execute_request(&request), None);
    assert_eq!(harness.find_result(&request), None);
    let heights: Vec<_> = harness
        .reader
        .get_recent_digests()
        .iter()
        .map(|digest| digest.record.height)
        .collect();
    assert_eq!(heights, [Height(2), Height(3)]);
}

#[test]
fn skip_requests_while_the_window_is_full_also_after_a_restart() {
    check_window_limit(ProtocolVersion::V1, 120_000 + (1 << 17), 0);
    check_window_limit(ProtocolVersion::V2, 120_000 + (1 << 17) + 2_304, 2_304);
}

/// The limit is `max_result_count` in the first block, and grows by `growth` in the second.
fn check_window_limit(version: ProtocolVersion, max_result_count: usize, growth: usize) {
    let mut genesis = build_test_genesis(8, 8, 0).with_protocol_version(version);
    genesis.parameters.max_requests_per_second = 1_000;
    let (mut harness, key) = (Harness::from_genesis(genesis), derive_key(1));
    let requests: Vec<_> = (0..=max_result_count + growth)
        .map(|_| encode_request(&key, &harness.build_body(1, Vec::new())))
        .collect();
    let outcomes = harness.execute_block(&requests).outcomes;
    assert_eq!(
        outcomes.iter().position(Option::is_none),
        Some(max_result_count)
    );
    harness.write_snapshot();
    harness = harness.restart();
    assert!(
        requests[..max_result_count]
            .iter()
            .step_by(997)
            .all(|request| harness.find_result(request).is_some())
    );
    let outcomes = harness
        .execute_block(&requests[max_result_count..])
        .outcomes;
    assert_eq!(outcomes.iter().position(Option::is_none), Some(growth));
    harness.now_ms += 60_000;
    harness.expect_outcome(1, build_transfer(1, 0, 2), Committed);
}

#[test]
fn apply_dependent_request_only_after_recent_commit_of_its_predecessor() {
    let mut harness = Harness::new(8);
    let committed = harness.build_request(1, vec![build_transfer(1, 0, 2)]);
    let rejected = harness.build_request(1, vec![build_transfer(2, 0, 3)]);
    let [after_committed, after_rejected] =
        [&committed, &rejected].map(|request| Operation::After(harness.compute_id(request)));
    let mut build_dependent =
        |after: &Operation| harness.build_request(3, vec![after.clone(), build_transfer(3, 0, 4)]);
    let requests = [
        build_dependent(&after_committed),
        committed,
        rejected,
        build_dependent(&after_rejected),
        build_dependent(&after_committed),
    ];
    let expected = [
        VersionConflict,
        Committed,
        NotHolder,
        VersionConflict,
        Committed,
    ];
    assert_eq!(
        harness.execute_block(&requests).outcomes,
        expected.map(Some)
    );

    harness.write_snapshot();
    harness = harness.restart();
    let operations = vec![after_committed.clone(), after_committed.clone()];
    let result = harness.submit_operations(3, operations);
    assert_eq!(
        (result.outcome, result.operation_index),
        (InvalidOperation, 1)
    );
    harness.now_ms += 60_000;
    assert_eq!(
        harness.submit_operations(3, vec![after_committed]).outcome,
        VersionConflict
    );
}

#[test]
fn skip_key_checks_beyond_the_limit_of_a_block() {
    let mut harness = Harness::new(8);
    let (key, recovery_key) = (create_key(1), Some(create_key(2)));
    let openings = vec![Operation::OpenAccount { key, recovery_key }; 128];
    let rejected = [openings.clone(), vec![build_transfer(99, 0, 1)]].concat();
    let rotation = vec![Operation::RotateKey { key, recovery_key }];
    let requests = [
        &openings,
        &openings,
        &rejected,
        &rejected,
        &rejected,
        &rotation,
        &vec![build_transfer(0, 0, 1)],
    ]
    .map(|operations| harness.build_request(0, operations.clone()));
    let (committed, unknown) = (Some(Committed), Some(UnknownReceipt));
    assert_eq!(
        harness.execute_block(&requests).outcomes,
        [
            committed, committed, unknown, unknown, None, None, committed
        ]
    );
    assert_eq!(
        harness.execute_block(&requests[4..6]).outcomes,
        [unknown, committed]
    );
}

#[test]
fn find_key_roles_of_last_block_and_after_restart() {
    use vidalia_ledger::KeyRole::{Recovery, Signing};

    let mut harness = Harness::new(8);
    let (key, recovery_key) = (create_key(1), Some(create_key(2)));
    let find_roles = |harness: &Harness, account| {
        [key, create_key(2), derive_key(account), Default::default()]
            .map(|key| (harness.reader).find_key_role(vidalia_types::AccountId(account), &key))
    };
    let (original, replaced) = (
        [None, None, Some(Signing), None],
        [Some(Signing), Some(Recovery), None, None],
    );
    assert_eq!(find_roles(&harness, 8), [None; 4]);
    harness.expect_outcome(0, Operation::OpenAccount { key, recovery_key }, Committed);
    assert_eq!(find_roles(&harness, 8), replaced);

    let rotation = Operation::RotateKey { key, recovery_key };
    harness.submit_operations(1, vec![rotation.clone(), build_transfer(99, 0, 1)]);
    assert_eq!(find_roles(&harness, 1), original);
    harness.expect_outcome(1, rotation, Committed);
    assert_eq!(find_roles(&harness, 1), replaced);

    harness.write_snapshot();
    let restarted = harness.restart();
    assert_eq!(
        [1, 2, 8].map(|account| find_roles(&restarted, account)),
        [replaced, original, replaced]
    );
}

#[test]
fn execute_other_rotations_after_flood_from_one_key() {
    let mut harness = Harness::new(8);
    let (key, recovery_key) = (create_key(1), Some(create_key(2)));
    let rotation = Operation::RotateKey { key, recovery_key };
    harness.expect_outcome(1, rotation.clone(), Committed);
    let mut requests: Vec<_> = (0..300)
        .map(|_| harness.build_request(1, vec![rotation.clone()]))
        .collect();
    for (signer, key) in [(2, create_key(3)), (2, derive_key(2)), (1, create_key(2))] {
        requests.push(encode_request(
            &key,
            &harness.build_body(signer, vec![rotation.clone()]),
        ));
    }
    assert_eq!(
        harness.execute_block(&requests).outcomes[299..],
        [None, Some(WrongKey), Some(Committed), Some(Committed)]
    );
}

/// Voters let the last batch of each block exceed the ordering rate.
#[test]
fn execute_requests_while_leader_adds_largest_batch_to_every_block() {
    let mut genesis = build_test_genesis(8, 8, 0);
    genesis.parameters.max_requests_per_second = 100;
    let (mut harness, key) = (Harness::from_genesis(genesis), derive_key(2));
    let shortest_bytes = size_of::<u32>() + harness.build_request(2, Vec::new()).len();
    for version in 0..100 {
        let mut requests: Vec<_> = (0..MAX_BATCH_BYTES / shortest_bytes)
            .map(|_| encode_request(&key, &harness.build_body(2, Vec::new())))
            .collect();
        requests.push(harness.build_request(1, vec![build_transfer(1, version, 1)]));
        let outcomes = harness.execute_block(&requests).outcomes;
        assert_eq!(
            outcomes.last(),
            Some(&Some(Committed)),
            "transfer {version}"
        );
        harness.now_ms += 33;
    }
}

#[test]
fn execute_other_rotation_after_flood_from_many_accounts() {
    for (version, expected) in [
        (ProtocolVersion::V4, None),
        (ProtocolVersion::V5, Some(Committed)),
    ] {
        let genesis = build_test_genesis(0, 300, 0).with_protocol_version(version);
        let mut harness = Harness::from_genesis(genesis);
        let (key, recovery_key) = (create_key(1), Some(create_key(2)));
        let rotation = Operation::RotateKey { key, recovery_key };
        let build_request = |signer| harness.build_request(signer, vec![rotation.clone()]);
        let requests = Vec::from_iter((1..300).map(build_request));
        let outcomes = harness.execute_block(&requests).outcomes;
        assert_eq!(outcomes[0], Some(Committed));
        assert_eq!(outcomes.last(), Some(&expected));
    }
}
