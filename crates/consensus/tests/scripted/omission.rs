//! The times for which a leader can omit a batch, as `docs/guarantees.md` states them.

use vidalia_consensus::*;
use vidalia_types::{Block, limits::PERIOD_MS};

use crate::harness::*;

/// Returns the time from a small request to the first complaint about a leader that omits it and
/// proposes at `offsets_ms` of each period. If `is_busy`, that leader commits over a third of the ordering
/// rate for 5.4 s, in three batches that were due before the request.
fn measure_omission_ms(offsets_ms: &[u64], is_reported: bool, is_busy: bool) -> u64 {
    let (mut harness, mut parent) = (Harness::start_with_rate(3, 500), None::<Block>);
    let batches = [0, 1, 2].map(|lane| build_batch(lane, 1, &build_request(1, 50_000)));
    // In both cases, the request is due shortly after 6,000 ms.
    let submitted_ms = if is_reported { 6_000 } else { 1_000 };
    for now_ms in (0..20_000).step_by(100) {
        if harness.has_complained() {
            return now_ms - submitted_ms;
        }
        if now_ms == submitted_ms {
            harness.consensus.submit_request(&build_request(0, 0));
        }
        harness.deliver_reports(&[0, 1], [1, 1, 1, is_reported.into()]);
        let index = parent.as_ref().map_or(1, |parent| parent.round.index + 1);
        let mut block = harness.build_block(parent.as_ref(), 0, index);
        for (batch, proposed_ms) in batches.iter().zip([5_400, 7_100, 8_800]) {
            if is_busy && now_ms == 3_000 {
                harness.deliver_message(batch.header.lane.0, Body::Batch(batch.clone()));
            } else if is_busy && now_ms == proposed_ms {
                block.batches.push(build_reference(batch));
            }
        }
        if offsets_ms.contains(&(harness.now.unix_ms % PERIOD_MS)) {
            harness.deliver_block(&block, None);
            parent = Some(block);
        }
        harness.advance_time(100);
    }
    panic!("no complaint within 20,000 ms");
}

#[test]
fn bound_omission_by_quick_and_slow_leaders() {
    let quick_ms = Vec::from_iter((0..PERIOD_MS).step_by(100));
    let slow_ms = vec![0, 300, 500, 800, 1_100, 1_400, 1_700];
    let actual_ms = [(true, false), (true, true), (false, false), (false, true)].map(
        |(is_reported, is_busy)| {
            [&quick_ms, &slow_ms]
                .map(|offsets_ms| measure_omission_ms(offsets_ms, is_reported, is_busy))
        },
    );
    assert_eq!(
        actual_ms,
        [
            [1_600, 2_400],
            [1_900, 1_800],
            [4_100, 4_800],
            [4_100, 4_800]
        ]
    );
}

#[test]
fn complain_about_every_omission_within_the_deadline_of_a_period() {
    let offsets_ms = Vec::from_iter((0..PERIOD_MS).step_by(100));
    let omissions_ms = [(true, true), (false, false), (false, true)]
        .map(|(is_reported, is_busy)| measure_omission_ms(&offsets_ms, is_reported, is_busy));
    assert!(
        omissions_ms.iter().all(|omission_ms| *omission_ms <= 5_000),
        "{omissions_ms:?}"
    );
}

/// At 500 requests a second, an equal share carries a batch of 190 KB in 11 s.
#[test]
fn complain_about_omitted_large_batch_within_the_deadline_of_a_period() {
    let mut harness = Harness::start_with_rate(3, 500);
    harness.deliver_reports(&[1, 2], [0, 1, 1, 0]);
    let [ordered, omitted] =
        [1, 2].map(|lane| build_batch(lane, 1, &build_request(lane.into(), 190_000)));
    let mut block = harness.build_block(None, 0, 1);
    block.batches.push(build_reference(&ordered));
    harness.deliver_message(1, Body::Batch(ordered));
    harness.deliver_message(2, Body::Batch(omitted));
    harness.deliver_block(&block, None);
    let start_ms = harness.now.monotonic_ms;
    while !harness.has_complained() {
        assert!(harness.now.monotonic_ms < start_ms + 20_000);
        block = harness.extend_chain(Some(block), 1, 100);
    }
    let omission_ms = harness.now.monotonic_ms - start_ms;
    assert!(omission_ms <= 5_000, "{omission_ms} ms");
}
