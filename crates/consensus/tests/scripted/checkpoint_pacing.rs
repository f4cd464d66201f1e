//! Votes for a leader that orders 2,000 requests a second, whatever the checkpoints do.

use std::collections::VecDeque;

use vidalia_consensus::*;
use vidalia_types::{Block, Period, limits::PERIOD_MS};

use crate::harness::*;

/// Returns the votes among the 20 rounds of each period. Period `index` is signed
/// `compute_wait_ms(index)` after its end, and only the periods below `loaded_count` have batches.
fn count_votes(compute_wait_ms: fn(u64) -> u64, loaded_count: u64) -> [usize; 10] {
    let (mut harness, mut parent) = (Harness::start_with_rate(3, 4_000), None::<Block>);
    let first = Period::from_timestamp(harness.now.unix_ms).0;
    let request = build_request(0, 200 * 139);
    [(); 10].map(|()| {
        for _ in 0..20 {
            let (now, round) = (harness.now, 1 + harness.now.monotonic_ms / 100);
            let ended_count = now.monotonic_ms / PERIOD_MS;
            let is_signed =
                |index: &u64| (index + 1) * PERIOD_MS + compute_wait_ms(*index) <= now.monotonic_ms;
            let signed_count = (0..ended_count).take_while(is_signed).count() as u64;
            let [sealed, signed] =
                [ended_count, signed_count].map(|count| Period(first + count - 1));
            harness.consensus.set_periods(now, sealed, signed);
            let mut block = harness.build_block(parent.as_ref(), 0, round);
            if ended_count < loaded_count {
                let batch = build_batch(0, round, &request);
                block.batches.push(build_reference(&batch));
                harness.deliver_message(0, Body::Batch(batch));
            }
            harness.deliver_block(&block, None);
            harness.advance_time(100);
            parent = Some(block);
        }
        harness.take_votes().len()
    })
}

#[test]
fn vote_for_every_block_while_checkpoints_keep_up() {
    assert_eq!(count_votes(|_| 1_100, 10), [20; 10]);
}

#[test]
fn vote_for_every_block_despite_one_stall_of_a_signer() {
    assert_eq!(
        count_votes(|index| if index == 3 { 2_500 } else { 300 }, 10),
        [20; 10]
    );
}

#[test]
fn refuse_batches_but_no_empty_blocks_while_checkpoints_fall_behind() {
    assert_eq!(count_votes(|index| 700 * index, 8)[6..], [0, 0, 20, 20]);
}

#[test]
fn vote_for_batches_again_in_a_signing_outage() {
    let counts = count_votes(|index| if index < 2 { 300 } else { 60_000 }, 10);
    assert_eq!((counts[6], counts[9]), (0, 20), "{counts:?}");
}

/// Two periods are signed after 1.3 s and all later ones after 0.7 s, so the limit never expires.
/// Lane 1 has a backlog throughout. The leader orders 1,000 requests a second of it, and from 8 s on
/// `compute_request_count(elapsed_ms)` in each round. Returns the time from then to the first complaint.
fn measure_complaint_ms(compute_request_count: fn(u64) -> usize) -> Option<u64> {
    let (mut harness, mut parent) = (Harness::start_with_rate(3, 4_000), None::<Block>);
    let first = Period::from_timestamp(harness.now.unix_ms).0;
    let (onset_ms, mut queued, mut sequence) = (4 * PERIOD_MS, VecDeque::new(), 0);
    while harness.now.monotonic_ms < onset_ms + 60_000 {
        let (now, round) = (harness.now, 1 + harness.now.monotonic_ms / 100);
        if harness.has_complained() {
            return Some(now.monotonic_ms - onset_ms);
        }
        let ended_count = now.monotonic_ms / PERIOD_MS;
        let is_signed = |index: &u64| {
            (index + 1) * PERIOD_MS + if *index < 2 { 1_300 } else { 700 } <= now.monotonic_ms
        };
        let signed_count = (0..ended_count).take_while(is_signed).count() as u64;
        let [sealed, signed] = [ended_count, signed_count].map(|count| Period(first + count - 1));
        harness.consensus.set_periods(now, sealed, signed);
        let elapsed_ms = now.monotonic_ms.checked_sub(onset_ms);
        let batch_count = elapsed_ms.map_or(100, compute_request_count) / 10;
        while queued.len() < 20 {
            sequence += 1;
            let batch = build_batch(1, sequence, &build_request(0, 9 * 139));
            queued.push_back(build_reference(&batch));
            harness.deliver_message(1, Body::Batch(batch));
        }
        harness.deliver_reports(&[1, 2], [0, sequence, 0, 0]);
        let mut block = harness.build_block(parent.as_ref(), 0, round);
        block.batches.extend(queued.drain(..batch_count));
        harness.deliver_block(&block, None);
        harness.advance_time(100);
        parent = Some(block);
    }
    None
}

#[test]
fn complain_about_empty_blocks_while_checkpoints_limit_the_rate() {
    let complaint_ms = measure_complaint_ms(|_| 0);
    assert!(
        complaint_ms.is_some_and(|ms| ms <= 5_000),
        "{complaint_ms:?}"
    );
}

#[test]
fn complain_about_a_leader_that_lowers_the_limit_by_ordering_ever_less() {
    assert_eq!(measure_complaint_ms(|_| 80), None);
    assert!(measure_complaint_ms(|ms| 90 - 10 * (ms / 6_000).min(8) as usize).is_some());
}
