//! The limits on bytes in flight. With 4 members at `RATE`, a quota is 139,000 bytes, all lanes may
//! exceed theirs below 278,000 bytes, and a batch of several requests has at most 27,800.

use vidalia_consensus::*;
use vidalia_governance::testing::derive_identity_key;
use vidalia_types::*;

use crate::{harness::*, lanes::take_queries};

const RATE: u64 = 4_000;

/// Three of these fill a quota, and five the idle capacity.
fn build_large_batch(lane: u16, sequence: u64) -> Batch {
    build_batch(lane, sequence, &build_request(0, 60_000))
}

/// Returns operator 3 after lanes 1 and 2 have each sent 20 batches.
fn start_flooded() -> Harness {
    let mut harness = Harness::start_with_rate(3, RATE);
    for lane in [1, 2] {
        for sequence in 1..=20 {
            harness.deliver_message(lane, Body::Batch(build_large_batch(lane, sequence)));
        }
    }
    harness
}

/// Proposes the first `count` batches of lane 1.
fn propose_batches(harness: &mut Harness, parent: Option<&Block>, count: u64) -> Block {
    let index = parent.map_or(1, |parent| parent.round.index + 1);
    let block = Block {
        batches: (1..=count)
            .map(|sequence| build_reference(&build_large_batch(1, sequence)))
            .collect(),
        ..harness.build_block(parent, 0, index)
    };
    harness.deliver_block(&block, None);
    block
}

#[test]
fn verify_beyond_quota_only_while_capacity_is_idle() {
    let mut harness = start_flooded();
    for sequence in 1..=10 {
        harness.deliver_message(
            0,
            Body::Batch(build_batch(0, sequence, &build_request(0, 0))),
        );
    }
    harness.consensus.submit_request(&build_request(1, 0));
    harness.advance_time(5_000);
    assert_eq!(harness.read_held_sequences(), [10, 5, 3, 1]);
    assert!(harness.throttled_peers.is_empty());
}

#[test]
fn charge_no_quota_for_batches_after_a_gap() {
    let mut harness = Harness::start_with_rate(3, RATE);
    for sequence in 50..=60 {
        harness.deliver_message(1, Body::Batch(build_large_batch(1, sequence)));
    }
    let block = Block {
        batches: (51..=60)
            .map(|sequence| build_reference(&build_large_batch(1, sequence)))
            .collect(),
        ..harness.build_block(None, 0, 1)
    };
    harness.deliver_block(&block, None);
    for sequence in (1..=20).rev() {
        harness.deliver_message(1, Body::Batch(build_large_batch(1, sequence)));
    }
    assert_eq!(harness.read_held_sequences(), [0, 5, 0, 0]);
}

#[test]
fn verify_at_most_two_versions_of_a_batch_at_once() {
    let mut harness = Harness::start_with_rate(3, RATE);
    harness.is_verifier_stalled = true;
    for nonce in 0..3 {
        harness.deliver_message(1, Body::Batch(build_batch(1, 1, &build_request(nonce, 0))));
    }
    assert_eq!(harness.throttled_peers, [1]);
}

#[test]
fn repair_alternating_gaps_with_one_request() {
    let mut harness = Harness::start_with_rate(3, RATE);
    let build_body = |sequence| Body::Batch(build_batch(1, sequence, &build_request(0, 0)));
    for sequence in [2, 4, 6, 8] {
        harness.deliver_message(1, build_body(sequence));
    }
    let progress = Progress {
        held_sequences: vec![0, 8, 0, 0],
        ..Progress::default()
    };
    harness.deliver_message(2, Body::Progress(progress));
    harness.advance_time(200);
    for query in take_queries(&mut harness) {
        harness.deliver_message(2, build_body(query.sequence));
    }
    assert_eq!(harness.read_held_sequences(), [0, 8, 0, 0]);
}

#[test]
fn fetch_batches_that_owner_delays_for_this_operator_alone() {
    // A single reporter may be a Byzantine peer.
    for (reporters, expected_last) in [(&[2][..], None), (&[0, 2], Some(64))] {
        let mut harness = Harness::start_with_rate(3, RATE);
        harness.deliver_reports(reporters, [0, 64, 0, 0]);
        for sequence in 1..=8 {
            harness.deliver_message(
                1,
                Body::Batch(build_batch(1, sequence, &build_request(0, 0))),
            );
            harness.advance_time(60);
        }
        assert_eq!(
            take_queries(&mut harness).pop().map(|query| query.sequence),
            expected_last
        );
    }
}

#[test]
fn count_batch_as_omitted_only_from_when_quorum_reports_it() {
    let mut harness = Harness::start_fresh(3);
    harness.deliver_message(1, Body::Batch(build_batch(1, 1, &build_request(0, 0))));
    harness.deliver_reports(&[1], [0, 1, 0, 0]);
    let block = harness.extend_chain(None, 20, 100);
    harness.deliver_reports(&[2], [0, 1, 0, 0]);
    let block = harness.extend_chain(Some(block), 15, 100);
    assert!(!harness.has_complained());
    harness.extend_chain(Some(block), 3, 100);
    assert!(harness.has_complained());
}

#[test]
fn complain_late_about_omitted_batch_without_quorum_of_reports() {
    let mut harness = Harness::start_fresh(3);
    harness.deliver_message(1, Body::Batch(build_batch(1, 1, &build_request(0, 0))));
    let block = harness.extend_chain(None, 39, 100);
    assert!(!harness.has_complained());
    harness.extend_chain(Some(block), 3, 100);
    assert!(harness.has_complained());
}

#[test]
fn ask_full_holder_first_and_partial_holder_after_timeout() {
    for (delay_ms, expected) in [(300, 4), (550, 5)] {
        let mut harness = Harness::start_with_rate(3, RATE);
        harness.deliver_reports(&[0, 1], [0, 64, 0, 0]);
        harness.deliver_reports(&[2], [0, 5, 0, 0]);
        let build_body = |sequence| Body::Batch(build_batch(1, sequence, &build_request(0, 0)));
        for sequence in 1..=4 {
            harness.advance_time(60);
            harness.deliver_message(1, build_body(sequence));
        }
        harness.advance_time(delay_ms);
        assert!(!take_queries(&mut harness).is_empty());
        // A relayed batch is accepted only from a peer that was asked.
        harness.deliver_message(2, build_body(5));
        assert_eq!(harness.read_held_sequences(), [0, expected, 0, 0]);
    }
}

#[test]
fn prove_fork_without_verifying_its_payload() {
    let mut harness = start_flooded();
    harness.advance_time(50);
    harness.is_verifier_stalled = true;
    let mut forged = build_batch(2, 1, &build_request(1, 0));
    forged.signature.0[0] ^= 1;
    harness.deliver_message(2, Body::Batch(forged));
    harness.deliver_message(1, Body::Batch(build_batch(1, 1, &build_request(1, 0))));
    let sent = harness.take_sent(|body| matches!(body, Body::ForkEvidence(_)).then_some(()));
    assert_eq!((sent.len(), harness.throttled_peers), (1, vec![2]));
}

#[test]
fn fetch_own_earlier_batches_beyond_quota() {
    let mut harness = start_flooded();
    let progress = Progress {
        held_sequences: vec![0, 0, 0, 20],
        ..Progress::default()
    };
    harness.deliver_message(2, Body::Progress(progress));
    harness.advance_time(200);
    for query in take_queries(&mut harness).iter().take(20) {
        harness.deliver_message(2, Body::Batch(build_large_batch(3, query.sequence)));
    }
    assert_eq!(harness.read_held_sequences(), [0, 5, 3, 20]);
}

/// A leader without idle capacity can verify batch 4 only once batch 1 has committed.
#[test]
fn count_batch_as_omitted_only_from_when_it_is_within_quota() {
    let mut harness = Harness::start_with_rate(3, RATE);
    harness.deliver_reports(&[1, 2], [0, 5, 0, 0]);
    for sequence in 1..=5 {
        harness.deliver_message(1, Body::Batch(build_large_batch(1, sequence)));
    }
    let parent = harness.extend_chain(None, 13, 100);
    let block = propose_batches(&mut harness, Some(&parent), 3);
    let block = harness.extend_chain(Some(block), 17, 100);
    assert!(!harness.has_complained());
    harness.extend_chain(Some(block), 5, 100);
    assert!(harness.has_complained());
}

#[test]
fn release_deferred_batches_on_commit() {
    let mut harness = start_flooded();
    let block = propose_batches(&mut harness, None, 3);
    harness.extend_chain(Some(block), 2, 100);
    assert_eq!(harness.read_held_sequences(), [0, 6, 3, 0]);
}

#[test]
fn vote_for_deferred_batch_without_fetching() {
    let mut harness = start_flooded();
    let first = propose_batches(&mut harness, None, 3);
    harness.advance_time(300);
    let second = Block {
        batches: Vec::from_iter(
            (4..=6).map(|sequence| build_reference(&build_large_batch(1, sequence))),
        ),
        ..harness.build_block(Some(&first), 0, 2)
    };
    harness.deliver_block(&second, None);
    assert_eq!(harness.take_votes(), [&first, &second].map(build_vote));
}

#[test]
fn throttle_owner_that_overruns_window_or_repeats_deferred_batch() {
    let mut harness = Harness::start_with_members(0, 100);
    let request = build_request(0, 190_000);
    for lane in 1..=20 {
        harness.deliver_message(lane, Body::Batch(build_batch(lane, 1, &request)));
    }
    harness.advance_time(50);
    for (lane, sequence) in (2..=7).map(|sequence| (1, sequence)).chain([(2, 2); 2]) {
        harness.deliver_message(lane, Body::Batch(build_batch(lane, sequence, &request)));
    }
    assert_eq!(harness.throttled_peers, [1, 2]);
}

#[test]
fn apply_quota_to_fetched_batches() {
    let mut harness = start_flooded();
    let progress = Body::Progress(Progress {
        held_sequences: vec![20, 0, 0, 0],
        ..Progress::default()
    });
    harness.deliver_message(2, progress.clone());
    harness.advance_time(200);
    for query in take_queries(&mut harness) {
        harness.deliver_message(2, Body::Batch(build_large_batch(0, query.sequence)));
    }
    assert_eq!(harness.read_held_sequences(), [3, 5, 3, 0]);
    harness.deliver_message(2, progress);
    harness.advance_time(500);
    assert!(take_queries(&mut harness).is_empty());
}

#[test]
fn refuse_requests_beyond_the_quota_unless_capacity_is_idle() {
    // The same quota, with more idle capacity.
    let idle = Harness::start_with_members_and_rate(3, 100, 25 * RATE);
    for (mut harness, expected_count) in [(idle, 10), (start_flooded(), 8)] {
        let admitted = (1..=10).take_while(|nonce| {
            let has_budget = harness.consensus.compute_admission_budget(harness.now) > 0;
            harness
                .consensus
                .submit_request(&build_request(*nonce, 30_000));
            harness.advance_time(250);
            has_budget
        });
        assert_eq!(admitted.count(), expected_count);
    }
}

#[test]
fn split_own_requests_and_refuse_batches_above_batch_limit() {
    let (mut owner, mut receiver) = (
        Harness::start_with_rate(1, RATE),
        Harness::start_with_rate(3, RATE),
    );
    let mut payload = Vec::new();
    // 201 short requests have fewer bytes than the limit, and a greater weight.
    for nonce in 0..201 {
        let request = build_request(nonce, 0);
        owner.consensus.submit_request(&request);
        append_request(&mut payload, &request);
    }
    owner.advance_time(200);
    for body in owner.take_sent(|body| matches!(body, Body::Batch(_)).then_some(body)) {
        receiver.deliver_message(1, body);
    }
    let key = derive_identity_key(OperatorId(2));
    let batch = sign_batch(&REGISTRY_ID, &key, (Epoch(0), OperatorId(2), 1), payload);
    receiver.deliver_message(2, Body::Batch(batch));
    assert_eq!(receiver.read_held_sequences(), [0, 2, 0, 0]);
    assert_eq!(receiver.throttled_peers, [2]);
}

/// Returns the number of batches that the operator sends in `duration_ms`.
fn count_sent_batches(harness: &mut Harness, duration_ms: u64) -> usize {
    harness.advance_time(duration_ms);
    harness
        .take_sent(|body| matches!(body, Body::Batch(_)).then_some(()))
        .len()
}

#[test]
fn send_half_a_quota_before_peers_report_and_the_rest_before_a_commit() {
    let mut harness = start_flooded();
    for nonce in 1..=10 {
        harness
            .consensus
            .submit_request(&build_request(nonce, 30_000));
    }
    assert_eq!(count_sent_batches(&mut harness, 500), 3);
    for (held_sequence, expected_count) in [(3, 2), (5, 0)] {
        harness.deliver_reports(&[0, 1], [0, 0, 0, held_sequence]);
        assert_eq!(count_sent_batches(&mut harness, 500), expected_count);
    }
}

#[test]
fn send_fewer_batches_after_a_slow_commit() {
    for (delay_count, expected_count) in [(1, 10), (10, 4)] {
        let mut harness = Harness::start_fresh(3);
        harness.consensus.submit_request(&build_request(0, 0));
        let parent = harness.extend_chain(None, delay_count, 100);
        let mut block = harness.build_block(Some(&parent), 0, parent.round.index + 1);
        block.batches = vec![build_reference(&build_batch(3, 1, &build_request(0, 0)))];
        harness.deliver_block(&block, None);
        block = harness.extend_chain(Some(block), 4, 100);
        count_sent_batches(&mut harness, 0);
        for nonce in 1..=10 {
            harness.consensus.submit_request(&build_request(nonce, 0));
            block = harness.extend_chain(Some(block), 1, 100);
        }
        assert_eq!(count_sent_batches(&mut harness, 0), expected_count);
    }
}

#[test]
fn fetch_only_as_many_batches_as_the_window_has_room_for() {
    let mut harness = start_flooded();
    harness.deliver_message(0, Body::Batch(build_large_batch(0, 1)));
    harness.deliver_reports(&[1, 2], [20, 0, 0, 0]);
    harness.advance_time(900);
    let queries = take_queries(&mut harness);
    assert_eq!(queries.iter().map(|query| query.sequence).max(), Some(3));
}

/// Returns operator 3 with 8 unexecuted blocks, and the last proposal.
fn start_with_slow_execution() -> (Harness, Block) {
    let mut harness = Harness::start_fresh(3);
    harness.is_execution_stalled = true;
    let block = harness.extend_chain(None, 10, 100);
    for sequence in 1..=3 {
        harness.deliver_message(1, Body::Batch(build_large_batch(1, sequence)));
    }
    (harness, block)
}

#[test]
fn close_window_while_execution_is_behind() {
    let (mut harness, _) = start_with_slow_execution();
    harness.deliver_reports(&[0, 2], [0, 5, 0, 0]);
    harness.advance_time(500);
    assert!(take_queries(&mut harness).is_empty());
    assert_eq!(harness.read_held_sequences(), [0, 1, 0, 0]);
    let height = harness.consensus.get_committed_height();
    (harness.consensus).set_executed_state(harness.now, height, &Harness::build_schedule(), false);
    assert_eq!(harness.read_held_sequences(), [0, 3, 0, 0]);
}

#[test]
fn vote_for_unreported_batches_only_in_a_slow_round_while_execution_is_behind() {
    let (mut harness, parent) = start_with_slow_execution();
    let block = propose_batches(&mut harness, Some(&parent), 3);
    harness.advance_time(140);
    assert!(!harness.take_votes().contains(&build_vote(&block)));
    harness.advance_time(20);
    assert_eq!(harness.take_votes(), [build_vote(&block)]);
}

#[test]
fn verify_no_proposal_in_a_round_of_the_usual_length_while_execution_is_behind() {
    let mut harness = Harness::start_fresh(3);
    harness.is_execution_stalled = true;
    let parent = harness.extend_chain(None, 10, 300);
    for sequence in 1..=3 {
        harness.deliver_message(1, Body::Batch(build_large_batch(1, sequence)));
    }
    let block = propose_batches(&mut harness, Some(&parent), 3);
    harness.advance_time(390);
    assert!(!harness.take_votes().contains(&build_vote(&block)));
    harness.advance_time(20);
    assert_eq!(harness.take_votes(), [build_vote(&block)]);
}

#[test]
fn commit_waiting_batches_without_verifying_them_unless_their_payload_differs() {
    let mut harness = Harness::start_with_rate(3, RATE);
    harness.is_verifier_stalled = true;
    for sequence in 1..=3 {
        let mut batch = build_large_batch(1, sequence);
        batch.payload[1_000] ^= u8::from(sequence == 2);
        harness.deliver_message(1, Body::Batch(batch));
    }
    let block = propose_batches(&mut harness, None, 3);
    harness.extend_chain(Some(block), 2, 100);
    let batches = harness.commits[0].batches.iter();
    assert_eq!(
        Vec::from_iter(batches.map(Option::is_some)),
        [true, false, true]
    );
}

#[test]
fn serve_a_peer_at_two_equal_shares() {
    let mut harness = start_flooded();
    let query = BatchQuery {
        lane: OperatorId(1),
        sequence: 1,
        digest: None,
    };
    let counts = (0..100).map(|_| {
        harness.deliver_message(0, Body::BatchRequest(vec![query; 10]));
        count_sent_batches(&mut harness, 100)
    });
    // Two shares of 10 s are 46 batches, and the burst adds 1 s.
    let count: usize = counts.sum();
    assert!((46..=52).contains(&count), "{count} batches");
}

#[test]
fn reveal_own_batch_only_once_it_is_durable() {
    let mut harness = Harness::start_fresh(3);
    harness.is_disk_stalled = true;
    for nonce in 0..2 {
        harness.consensus.submit_request(&build_request(nonce, 0));
        assert_eq!(count_sent_batches(&mut harness, 200), 0);
    }
    let query = BatchQuery {
        lane: OperatorId(3),
        sequence: 1,
        digest: None,
    };
    harness.deliver_message(0, Body::BatchRequest(vec![query]));
    assert_eq!(count_sent_batches(&mut harness, 0), 0);
    for batch in std::mem::take(&mut harness.logged_batches) {
        harness.consensus.handle_durable_batch(harness.now, batch);
    }
    assert_eq!(count_sent_batches(&mut harness, 10), 2);
    assert_eq!(harness.read_held_sequences(), [0, 0, 0, 2]);
}

#[test]
fn log_verified_batches_before_a_block_names_them() {
    let mut harness = start_flooded();
    harness.advance_time(100);
    assert_eq!(harness.logged_batches.len(), 5 + 3);
}

/// Runs `round_count` rounds in each of which lanes 0 to 2 send a batch with `padding`, which is ordered
/// `delay_count` rounds later if its lane is below `ordered_count`.
fn run_loaded_rounds(
    round_count: u64,
    padding: usize,
    delay_count: u64,
    ordered_count: u16,
) -> Harness {
    let (mut harness, mut parent) = (Harness::start_with_rate(3, RATE), None);
    let request = build_request(0, padding);
    for index in 1..=round_count {
        for lane in 0..3 {
            harness.deliver_message(lane, Body::Batch(build_batch(lane, index, &request)));
        }
        harness.deliver_reports(&[0, 1], [index, index, index, 0]);
        let mut block = harness.build_block(parent.as_ref(), 0, index);
        // The delay builds up after round 20, by one round in two.
        let compute_sequence = |index: u64| index - delay_count.min(index.saturating_sub(20) / 2);
        for sequence in compute_sequence(index - 1) + 1..=compute_sequence(index) {
            let batches = (0..ordered_count).map(|lane| build_batch(lane, sequence, &request));
            block
                .batches
                .extend(batches.map(|batch| build_reference(&batch)));
        }
        // The own lane is never ordered, so it is idle in a test of complaints.
        if delay_count == 0 {
            (harness.consensus).submit_request(&build_request(index as u32, 0));
        }
        harness.deliver_block(&block, None);
        harness.advance_time(100);
        parent = Some(block);
    }
    harness
}

#[test]
fn excuse_a_queue_but_no_omitted_lane_while_the_registry_is_busy() {
    for (padding, ordered_count, expected_complaint) in
        [(16_000, 3, false), (16_000, 2, true), (1_000, 3, true)]
    {
        let has_complained = run_loaded_rounds(62, padding, 18, ordered_count).has_complained();
        assert_eq!(
            has_complained, expected_complaint,
            "{ordered_count} lanes of {padding} bytes"
        );
    }
}

#[test]
fn send_in_every_round_while_the_registry_is_busy() {
    let counts = [1_000, 10_000]
        .map(|padding| count_sent_batches(&mut run_loaded_rounds(30, padding, 0, 3), 0));
    assert_eq!(counts, [30, 30]);
}

/// The idle capacity holds five batches, and thrice as many bytes at most.
#[test]
fn enlarge_the_window_to_five_rounds_while_rounds_are_slow() {
    for (interval_ms, expected_count) in [(100, 5), (200, 5), (400, 10), (1_000, 14)] {
        let mut harness = Harness::start_with_rate(3, RATE);
        harness.extend_chain(None, 25, interval_ms);
        for sequence in 1..=20 {
            harness.deliver_message(1, Body::Batch(build_large_batch(1, sequence)));
        }
        assert_eq!(harness.read_held_sequences()[1], expected_count);
    }
}

#[test]
fn leave_the_window_of_a_forked_lane_to_busy_ones() {
    let mut harness = start_flooded();
    assert_eq!(harness.read_held_sequences(), [0, 5, 3, 0]);
    harness.deliver_message(1, Body::Batch(build_batch(1, 1, &build_request(1, 0))));
    assert_eq!(harness.read_held_sequences(), [0, 5, 5, 0]);
}

/// An equal share is 139,000 bytes a second, so time alone repays 17,375.
#[test]
fn verify_one_batch_at_a_time_while_most_requests_of_a_lane_fail() {
    for (failed_bytes, succeeded_bytes, pause_ms, expected_count) in [
        (130_000, 0, 0, 5),
        (200_000, 0, 0, 1),
        (200_000, 100_000, 0, 5),
        (200_000, 0, 4_000, 5),
        (1 << 30, 0, 7_000, 1),
        (1 << 30, 0, 8_000, 5),
    ] {
        let mut harness = Harness::start_with_rate(3, RATE);
        let outcome = LaneOutcome {
            succeeded_bytes,
            failed_bytes,
        };
        (harness.consensus).record_lane_outcomes(harness.now, &[(OperatorId(1), outcome)]);
        harness.advance_time(pause_ms);
        for sequence in 1..=20 {
            harness.deliver_message(1, Body::Batch(build_large_batch(1, sequence)));
        }
        assert_eq!(
            harness.read_held_sequences()[1],
            expected_count,
            "{outcome:?} and a pause of {pause_ms} ms"
        );
    }
}

#[test]
fn count_a_copy_of_a_successful_request_as_no_failure() {
    let batch = ParsedBatch::parse(&REGISTRY_ID, build_batch(1, 1, &build_request(0, 0))).unwrap();
    for (outcome, has_committed, expected_bytes) in [
        (Some(Outcome::Committed), true, (139, 0)),
        (None, true, (0, 0)),
        (None, false, (0, 139)),
    ] {
        let sums = LaneOutcome::from_batch(&batch, &[outcome], |_| has_committed);
        assert_eq!((sums.succeeded_bytes, sums.failed_bytes), expected_bytes);
    }
}

/// Returns whether operator 3, which holds 60 batches of lane 1 when `failed_bytes` of that lane fail,
/// complains about a leader that orders one of them in every `block_count` blocks.
fn has_complained_about_single_batches(failed_bytes: usize, block_count: usize) -> bool {
    let mut harness = Harness::start_fresh(3);
    let batches = Vec::from_iter(
        (1..=60).map(|sequence| build_batch(1, sequence.into(), &build_request(sequence, 0))),
    );
    let mut parent = harness.extend_chain(None, 10, 100);
    for batch in &batches {
        harness.deliver_message(1, Body::Batch(batch.clone()));
    }
    harness.deliver_reports(&[1, 2], [0, 60, 0, 0]);
    parent = harness.extend_chain(Some(parent), 1, 100);
    let outcome = LaneOutcome {
        succeeded_bytes: 0,
        failed_bytes,
    };
    (harness.consensus).record_lane_outcomes(harness.now, &[(OperatorId(1), outcome)]);
    for batch in &batches[..60 / block_count] {
        let block = Block {
            batches: vec![build_reference(batch)],
            ..harness.build_block(Some(&parent), 0, parent.round.index + 1)
        };
        harness.deliver_block(&block, None);
        harness.advance_time(100);
        parent = harness.extend_chain(Some(block), block_count - 1, 100);
    }
    harness.has_complained()
}

/// The owner has withheld the batches from the leader, which then fetches only one for each commit.
#[test]
fn keep_leader_that_orders_one_batch_at_a_time_of_a_failing_lane() {
    assert!(has_complained_about_single_batches(0, 3));
    assert!(has_complained_about_single_batches(1 << 30, 30));
    assert!(
        !has_complained_about_single_batches(1 << 30, 3),
        "a failing lane gets an honest leader replaced"
    );
}
