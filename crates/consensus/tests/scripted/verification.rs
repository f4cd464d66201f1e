//! The size and order of verification jobs.

use std::sync::Arc;

use vidalia_consensus::*;
use vidalia_types::*;

use crate::harness::*;

/// Three batches with this padding fill a job, which grows to a quarter of a longer backlog.
const PADDING_BYTES: usize = 100_000;

/// Handles `body` without a poll, so that no job starts.
fn enqueue_message(harness: &mut Harness, from: u16, body: Body) {
    let message = Message {
        epoch: Epoch(0),
        body,
    };
    (harness.consensus).handle_message(harness.now, OperatorId(from), message);
}

fn enqueue_batches(
    harness: &mut Harness,
    lane: u16,
    count: u64,
    padding: usize,
) -> Vec<BatchReference> {
    let enqueue_batch = |sequence| {
        let batch = build_batch(lane, sequence, &build_request(0, padding));
        enqueue_message(harness, lane, Body::Batch(batch.clone()));
        build_reference(&batch)
    };
    (1..=count).map(enqueue_batch).collect()
}

/// Returns the jobs of one poll. Later jobs never finish.
fn take_jobs(harness: &mut Harness) -> Vec<Job<VerifiedBatches>> {
    harness.is_verifier_stalled = true;
    let select_job = |action| match action {
        Action::Run(job) => Some(job),
        _ => None,
    };
    let actions = harness.consensus.poll_actions(harness.now);
    actions.into_iter().filter_map(select_job).collect()
}

/// Returns the held sequences after `job`.
fn finish_job(harness: &mut Harness, job: Job<VerifiedBatches>) -> Vec<u64> {
    (harness.consensus).handle_verified_batches(harness.now, job.run());
    harness.read_held_sequences()
}

#[test]
fn verify_backlog_in_four_bounded_jobs_that_alternate_between_senders() {
    let mut harness = Harness::start_fresh(3);
    for (lane, count) in [(0, 8), (1, 8), (2, 2)] {
        enqueue_batches(&mut harness, lane, count, PADDING_BYTES);
    }
    let jobs = take_jobs(&mut harness).into_iter();
    let actual: Vec<_> = jobs.map(|job| finish_job(&mut harness, job)).collect();
    assert_eq!(
        actual,
        [[2, 2, 1, 0], [4, 3, 2, 0], [5, 5, 2, 0], [7, 6, 2, 0]]
    );
}

#[test]
fn share_job_by_bytes_between_senders() {
    let mut harness = Harness::start_fresh(3);
    enqueue_batches(&mut harness, 1, 8, PADDING_BYTES);
    enqueue_batches(&mut harness, 2, 20, 0);
    let job = take_jobs(&mut harness).remove(0);
    assert_eq!(finish_job(&mut harness, job), [0, 3, 20, 0]);
}

#[test]
fn verify_batches_of_proposal_before_earlier_ones() {
    let mut harness = Harness::start_fresh(3);
    enqueue_batches(&mut harness, 1, 8, PADDING_BYTES);
    let block = Block {
        batches: enqueue_batches(&mut harness, 2, 3, PADDING_BYTES),
        ..harness.build_block(None, 0, 1)
    };
    let proposal = Proposal {
        abbreviation: None,
        block: Arc::new(block.clone()),
        opening: None,
        needs_report: false,
    };
    enqueue_message(&mut harness, 0, Body::Proposal(proposal));
    let job = take_jobs(&mut harness).remove(0);
    (harness.consensus).handle_verified_batches(harness.now, job.run());
    harness.advance_time(10);
    assert_eq!(harness.take_votes(), [build_vote(&block)]);
}

#[test]
fn start_no_other_job_while_a_vote_waits_for_the_verification_of_its_batches() {
    let mut harness = Harness::start_fresh(3);
    enqueue_batches(&mut harness, 1, 8, PADDING_BYTES);
    let block = Block {
        batches: enqueue_batches(&mut harness, 2, 3, PADDING_BYTES),
        ..harness.build_block(None, 0, 1)
    };
    enqueue_message(&mut harness, 0, build_proposal(&block, None));
    let mut jobs = take_jobs(&mut harness);
    assert_eq!(jobs.len(), 1);
    (harness.consensus).handle_verified_batches(harness.now, jobs.remove(0).run());
    assert!(take_jobs(&mut harness).len() > 1);
}

#[test]
fn verify_copies_once_but_another_signature_of_the_same_id_again() {
    let mut harness = Harness::start_fresh(3);
    let request = build_request(0, 0);
    let mut forged = request.clone();
    forged[size_of::<PublicKey>() + size_of::<Signature>() / 2] ^= 1;
    // Each batch has its owner's signature, and a failed check is repeated for each sender.
    for (lanes, sequence, request, expected_count, expected_sequences) in [
        (&[0, 1][..], 1, &request, 3, [1, 1, 0, 0]),
        (&[2], 1, &request, 1, [1, 1, 1, 0]),
        (&[2], 2, &forged, 4, [1, 1, 1, 0]),
        (&[1], 2, &forged, 4, [1, 1, 1, 0]),
    ] {
        for lane in lanes {
            enqueue_message(
                &mut harness,
                *lane,
                Body::Batch(build_batch(*lane, sequence, request)),
            );
        }
        assert!(take_jobs(&mut harness).is_empty());
        harness.now.monotonic_ms += 25;
        let result = take_jobs(&mut harness).remove(0).run();
        assert_eq!(result.signature_count, expected_count);
        (harness.consensus).handle_verified_batches(harness.now, result);
        assert_eq!(harness.read_held_sequences(), expected_sequences);
    }
}

#[test]
fn refuse_known_signature_with_another_key_or_body() {
    let request = build_request(0, 0);
    let alter_byte = |index: usize| {
        let mut forged = request.clone();
        forged[index] ^= 1;
        forged
    };
    let last_index = request.len() - 1;
    for forged in [
        alter_byte(0),
        alter_byte(last_index),
        request[..last_index].to_vec(),
        [&request[..], &[0]].concat(),
    ] {
        let mut harness = Harness::start_fresh(3);
        for (lane, request) in [(0, &request), (1, &forged), (2, &forged)] {
            harness.deliver_message(lane, Body::Batch(build_batch(lane, 1, request)));
            harness.advance_time(50);
        }
        assert_eq!(harness.read_held_sequences(), [1, 0, 0, 0]);
    }
}

#[test]
fn combine_lanes_that_arrive_during_a_job_and_isolate_a_former_culprit() {
    let mut harness = Harness::start_with_members(99, 100);
    let build_body = |lane: u16| {
        let mut request = build_request(lane.into(), 0);
        *request.last_mut().unwrap() ^= u8::from(lane == 1);
        Body::Batch(build_batch(lane, 1, &request))
    };
    harness.deliver_message(1, build_body(1));
    harness.advance_time(11_000);
    harness.is_verifier_stalled = true;
    let mut jobs = Vec::new();
    for lane in 0..40 {
        enqueue_message(&mut harness, lane, build_body(lane));
        for _ in 0..2 {
            jobs.extend(take_jobs(&mut harness));
            harness.now.monotonic_ms += 25;
        }
    }
    assert_eq!(jobs.len(), 1);
    (harness.consensus).handle_verified_batches(harness.now, jobs.remove(0).run());
    let result = take_jobs(&mut harness).remove(0).run();
    assert_eq!(result.signature_count, 2 * 39);
    (harness.consensus).handle_verified_batches(harness.now, result);
    assert_eq!(harness.read_held_sequences().iter().sum::<u64>(), 39);
}
