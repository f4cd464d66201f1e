use vidalia_consensus::*;
use vidalia_types::*;

use crate::harness::*;

pub fn take_queries(harness: &mut Harness) -> Vec<BatchQuery> {
    harness
        .take_sent(|body| {
            if let Body::BatchRequest(queries) = body {
                Some(queries)
            } else {
                None
            }
        })
        .concat()
}

#[test]
fn vote_only_after_fetching_missing_batch() {
    let mut harness = Harness::start_fresh(3);
    let batch = build_batch(1, 1, &build_request(0, 0));
    let block = Block {
        batches: vec![build_reference(&batch)],
        ..harness.build_block(None, 0, 1)
    };
    harness.deliver_block(&block, None);
    assert!(harness.take_votes().is_empty());
    harness.advance_time(100);
    assert_eq!(
        take_queries(&mut harness)[0].digest,
        Some(block.batches[0].digest)
    );

    harness.deliver_message(0, Body::Batch(batch.clone()));
    assert_eq!(harness.take_votes(), [build_vote(&block)]);
    assert_eq!(*harness.voted[0].1[0].get_batch(), batch);
}

#[test]
fn refuse_batch_out_of_sequence() {
    let mut harness = Harness::start_fresh(3);
    let batch = build_batch(1, 2, &build_request(0, 0));
    harness.deliver_block(
        &Block {
            batches: vec![build_reference(&batch)],
            ..harness.build_block(None, 0, 1)
        },
        None,
    );
    harness.deliver_message(1, Body::Batch(batch));
    harness.advance_time(100);
    assert!(harness.take_votes().is_empty());
}

#[test]
fn drop_only_lane_with_invalid_request_signature() {
    let mut harness = Harness::start_fresh(3);
    let mut forged = build_request(0, 0);
    *forged.last_mut().unwrap() ^= 1;
    harness.deliver_message(1, Body::Batch(build_batch(1, 1, &forged)));
    harness.deliver_message(2, Body::Batch(build_batch(2, 1, &build_request(1, 0))));
    assert_eq!(harness.read_held_sequences(), [0, 0, 1, 0]);
}

/// Returns a submission of a deal whose second signature is forged unless `is_valid`.
fn build_deal_request(is_valid: bool) -> Vec<u8> {
    let key = vidalia_crypto::derive_test_account_key(AccountId(0));
    let signatures = Vec::from_iter([1, u8::from(is_valid)].map(|signed_byte| LegSignature {
        leg_index: 0,
        key: key.get_public_key(),
        request_id: RequestId([1; 32]),
        signature: key.sign(REQUEST_NAMESPACE, &[signed_byte; 32]),
    }));
    let deal = Deal::default();
    let submission = Extension::SubmitDeal(SignedDeal { signatures, deal });
    let body = build_inner_body(AccountId(0), 0, &submission, []);
    vidalia_crypto::sign_request(&REGISTRY_ID, &key, &body).1
}

#[test]
fn drop_lane_with_invalid_signature_on_a_leg() {
    let mut harness = Harness::start_fresh(3);
    harness.deliver_message(
        1,
        Body::Batch(build_batch(1, 1, &build_deal_request(false))),
    );
    harness.deliver_message(2, Body::Batch(build_batch(2, 1, &build_deal_request(true))));
    assert_eq!(harness.read_held_sequences(), [0, 0, 1, 0]);
}

#[test]
fn hold_no_restored_batch_with_legs_that_an_earlier_release_voted_for() {
    for (activates, expected) in [(false, [0, 0, 1, 0]), (true, [0, 1, 1, 0])] {
        let batches = [
            build_batch(1, 1, &build_deal_request(true)),
            build_batch(2, 1, &build_request(1, 0)),
        ];
        let block = Block {
            activates,
            batches: batches.iter().map(build_reference).collect(),
            ..Harness::start_fresh(3).build_block(None, 0, 1)
        };
        let batches = batches.map(|batch| ParsedBatch::parse(&REGISTRY_ID, batch).unwrap().into());
        let voted = vec![(block.into(), batches.into())];
        let mut harness = Harness::start_operator(3, SafetyState::default(), voted, true);
        assert_eq!(harness.read_held_sequences(), expected);
    }
}

#[test]
fn drop_unsolicited_relay_and_batches_beyond_window() {
    let mut harness = Harness::start_fresh(3);
    let request = build_request(0, 0);
    harness.deliver_message(2, Body::Batch(build_batch(0, 1, &request)));
    for sequence in 1..=100 {
        harness.deliver_message(1, Body::Batch(build_batch(1, sequence, &request)));
    }
    assert_eq!(harness.read_held_sequences(), [0, 64, 0, 0]);
}

#[test]
fn fetch_batch_that_peer_reports() {
    let mut harness = Harness::start_fresh(3);
    harness.deliver_message(
        2,
        Body::Progress(Progress {
            held_sequences: vec![0, 1, 0, 0],
            ..Progress::default()
        }),
    );
    harness.advance_time(200);
    assert_eq!(
        take_queries(&mut harness)[0],
        BatchQuery {
            lane: OperatorId(1),
            sequence: 1,
            digest: None
        }
    );
    harness.deliver_message(2, Body::Batch(build_batch(1, 1, &build_request(0, 0))));
    assert_eq!(harness.read_held_sequences(), [0, 1, 0, 0]);
}

#[test]
fn vote_for_other_fork_and_report_evidence() {
    let mut harness = Harness::start_fresh(3);
    let [held, ordered] = [0, 1].map(|nonce| build_batch(1, 1, &build_request(nonce, 0)));
    harness.deliver_message(1, Body::Batch(held));
    harness.deliver_block(
        &Block {
            batches: vec![build_reference(&ordered)],
            ..harness.build_block(None, 0, 1)
        },
        None,
    );
    harness.advance_time(100);
    harness.deliver_message(0, Body::Batch(ordered));
    let sent = harness.take_sent(|body| {
        matches!(body, Body::Vote { .. } | Body::ForkEvidence(_)).then_some(body)
    });
    assert!(
        matches!(sent[..], [Body::ForkEvidence(_), Body::Vote { .. }]),
        "{sent:?}"
    );
}

#[test]
fn refuse_requests_while_own_batch_does_not_commit() {
    let mut harness = Harness::start_fresh(3);
    harness.consensus.submit_request(&build_request(0, 0));
    let block = harness.extend_chain(None, 24, 100);
    assert!(harness.consensus.compute_admission_budget(harness.now) > 0);
    harness.extend_chain(Some(block), 2, 100);
    assert_eq!(harness.consensus.compute_admission_budget(harness.now), 0);
    let closure = harness.consensus.find_lane_closure(harness.now);
    assert_eq!(closure, Some(vidalia_consensus::LaneClosure::Stalled));
}

#[test]
fn reopen_forked_lane_and_increase_penalty_on_repetition() {
    let mut harness = Harness::start_fresh(3);
    for (sequence, penalty_ms) in [(1, 16_000), (2, 64_000), (3, 256_000)] {
        let batches = [0, 1].map(|nonce| build_batch(3, sequence, &build_request(nonce, 0)));
        let evidence = ForkEvidence(batches.map(|batch| (batch.header, batch.signature)));
        harness.deliver_message(0, Body::ForkEvidence(Box::new(evidence)));
        harness.advance_time(penalty_ms - 100);
        assert_eq!(harness.consensus.compute_admission_budget(harness.now), 0);
        harness.advance_time(200);
        assert!(harness.consensus.compute_admission_budget(harness.now) > 0);
    }
}

#[test]
fn fetch_no_batch_that_waits_for_verification() {
    let mut harness = Harness::start_fresh(3);
    harness.is_verifier_stalled = true;
    harness.deliver_message(1, Body::Batch(build_batch(1, 1, &build_request(0, 0))));
    harness.deliver_message(2, Body::Batch(build_batch(2, 2, &build_request(1, 0))));
    let progress = Progress {
        view: View(0),
        committed_height: Height(0),
        is_voting: true,
        held_sequences: vec![0, 1, 2, 0],
        ..Progress::default()
    };
    harness.deliver_message(0, Body::Progress(progress));
    harness.advance_time(300);
    let queries = take_queries(&mut harness);
    let is_requested = |(lane, sequence)| {
        (queries.iter()).any(|query| (query.lane.0, query.sequence) == (lane, sequence))
    };
    assert_eq!(
        [(1, 1), (2, 1), (2, 2)].map(is_requested),
        [false, true, false]
    );
}

#[test]
fn throttle_only_senders_of_useless_batches() {
    let mut harness = Harness::start_fresh(3);
    let build_body =
        |lane, sequence| Body::Batch(build_batch(lane, sequence, &build_request(0, 0)));
    let progress = Progress {
        held_sequences: vec![0, 1, 0, 0],
        ..Progress::default()
    };
    harness.deliver_message(2, Body::Progress(progress));
    harness.advance_time(200);
    // The owner's copy arrives after the requested one.
    harness.deliver_message(2, build_body(1, 1));
    harness.advance_time(100);
    harness.deliver_message(1, build_body(1, 1));
    assert!(harness.throttled_peers.is_empty());

    for (sender, lane, sequence) in [(1, 1, 1), (0, 1, 2), (2, 2, 65)] {
        harness.deliver_message(sender, build_body(lane, sequence));
    }
    assert_eq!(harness.throttled_peers, [1, 0, 2]);
}

/// Proposes `batches` as operator 0, and lets the voter request them once.
fn request_from_leader(harness: &mut Harness, batches: &[Batch]) {
    let block = Block {
        batches: batches.iter().map(build_reference).collect(),
        ..harness.build_block(None, 0, 1)
    };
    harness.deliver_block(&block, None);
    harness.advance_time(100);
    assert_eq!(take_queries(harness).len(), batches.len());
}

#[test]
fn throttle_no_late_reply_but_a_repeated_one() {
    for delay_ms in [0, 3_000] {
        let mut harness = Harness::start_fresh(3);
        let batch = build_batch(1, 1, &build_request(0, 0));
        request_from_leader(&mut harness, std::slice::from_ref(&batch));
        harness.deliver_message(1, Body::Batch(batch.clone()));
        harness.advance_time(delay_ms);
        for expected_count in [0, 1] {
            harness.deliver_message(0, Body::Batch(batch.clone()));
            assert_eq!(
                harness.throttled_peers.len(),
                expected_count,
                "{delay_ms} ms"
            );
        }
    }
}

#[test]
fn accept_batch_of_leader_whose_relayed_batches_fill_the_queue() {
    let mut harness = Harness::start_with_members(3, 64);
    harness.is_verifier_stalled = true;
    let request = build_request(0, 190_000);
    let batches = Vec::from_iter((4..10).map(|lane| build_batch(lane, 1, &request)));
    request_from_leader(&mut harness, &batches);
    for batch in batches.into_iter().chain([build_batch(0, 1, &request)]) {
        harness.deliver_message(0, Body::Batch(batch));
    }
    assert!(harness.throttled_peers.is_empty());
}

#[test]
fn fetch_nothing_from_a_banned_sender() {
    let mut harness = Harness::start_fresh(3);
    let mut forged = build_batch(1, 1, &build_request(0, 0));
    forged.signature.0[0] ^= 1;
    harness.deliver_message(1, Body::Batch(forged));
    harness.advance_time(100);
    for (reporter, expected_query) in [(1, false), (2, true)] {
        harness.deliver_reports(&[reporter], [1, 1, 0, 0]);
        harness.advance_time(500);
        assert_eq!(!take_queries(&mut harness).is_empty(), expected_query);
    }
}

/// A peer's serving rate may cover only the first query of a request, and faulty lanes can supply
/// large batches indefinitely.
#[test]
fn request_lane_of_owner_before_lanes_that_it_relays() {
    let mut harness = Harness::start_fresh(3);
    let mut first_lanes = Vec::new();
    for _ in 0..600 {
        harness.deliver_reports(&[2], [1, 1, 1, 0]);
        harness.advance_time(100);
        first_lanes.extend(harness.take_sent(|body| match body {
            Body::BatchRequest(queries) => Some(queries[0].lane.0),
            _ => None,
        }));
    }
    assert!(
        first_lanes.len() > 10 && first_lanes.iter().all(|lane| *lane == 2),
        "expected over 10 requests that all start with lane 2, got {first_lanes:?}"
    );
}
