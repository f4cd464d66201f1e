use std::ops::Range;

use vidalia_consensus::*;
use vidalia_types::*;

use crate::harness::*;

/// Opens view 0 once the new leader no longer waits for reports.
pub fn open_view(harness: &mut Harness) {
    harness.advance_time(1_000);
    deliver_new_views(harness, 1..3);
}

fn deliver_new_views(harness: &mut Harness, operators: Range<u16>) {
    for operator in operators {
        let signature = sign_statement(operator, Statement::NewView(View(0)));
        harness.deliver_message(
            operator,
            Body::NewView {
                view: View(0),
                signature,
                highest: Box::default(),
            },
        );
    }
}

pub fn take_proposal(harness: &mut Harness) -> Option<Block> {
    harness
        .take_sent(|body| {
            if let Body::Proposal(proposal) = body {
                Some(Block::clone(&proposal.block))
            } else {
                None
            }
        })
        .pop()
}

/// Votes for `block` as operators 1 and 2, and returns the leader's next proposal.
pub fn finish_round(harness: &mut Harness, block: &Block) -> Block {
    finish_round_with_voters(harness, block, 1..3)
}

fn finish_round_with_voters(harness: &mut Harness, block: &Block, voters: Range<u16>) -> Block {
    let data = build_vote(block);
    for operator in voters {
        harness.deliver_message(
            operator,
            Body::Vote {
                data,
                signature: sign_statement(operator, Statement::Vote(data)),
            },
        );
    }
    (0..21)
        .find_map(|_| {
            take_proposal(harness).or_else(|| {
                harness.advance_time(10);
                None
            })
        })
        .expect("a proposal")
}

/// Makes the last voter of `finish_round` report that it has waited `wait_ms` for the batches of `block`.
fn deliver_batch_wait(harness: &mut Harness, block: &Block, wait_ms: u64) {
    let (round, wait_ms) = (block.round, wait_ms as u16);
    harness.deliver_message(2, Body::BatchWait { round, wait_ms });
}

fn count_batches(block: &Block, lane: u16) -> usize {
    block
        .batches
        .iter()
        .filter(|reference| reference.lane.0 == lane)
        .count()
}

#[test]
fn propose_only_after_quorum_of_new_views_and_valid_votes() {
    let mut harness = Harness::start_fresh(0);
    assert!(take_proposal(&mut harness).is_none());
    open_view(&mut harness);
    let first = take_proposal(&mut harness).unwrap();
    harness.deliver_message(
        3,
        Body::Vote {
            data: build_vote(&first),
            signature: sign_statement(3, Statement::NewView(View(0))),
        },
    );
    assert_eq!(
        finish_round(&mut harness, &first).parent,
        certify_block(&first)
    );
}

#[test]
fn order_quiet_lane_beside_flood_within_rate() {
    let mut harness = Harness::start_fresh(0);
    let large = build_request(0, 150_000);
    for (lane, sequence) in (1..=40).flat_map(|sequence| [0, 1, 3].map(|lane| (lane, sequence))) {
        harness.deliver_message(lane, Body::Batch(build_batch(lane, sequence, &large)));
    }
    harness.deliver_message(2, Body::Batch(build_batch(2, 1, &build_request(1, 0))));
    harness.deliver_reports(&[1, 2], [40, 40, 1, 40]);
    open_view(&mut harness);
    let block = take_proposal(&mut harness).unwrap();
    // Six round intervals at 100,000 requests/s allow 8,340,000 bytes, and the last batch may end beyond.
    assert_eq!((block.batches.len(), count_batches(&block, 2)), (57, 1));
}

#[test]
fn order_batches_within_equal_share_before_large_ones() {
    let mut harness = Harness::start_fresh(0);
    let large = build_request(0, 150_000);
    open_view(&mut harness);
    let opening = take_proposal(&mut harness).unwrap();
    harness.advance_time(300);
    for (lane, sequence) in (1..=2).flat_map(|lane| (1..=60).map(move |index| (lane, index))) {
        harness.deliver_message(lane, Body::Batch(build_batch(lane, sequence, &large)));
    }
    harness.deliver_reports(&[1, 2], [0, 60, 60, 0]);
    let block = finish_round(&mut harness, &opening);
    for sequence in 1..=3 {
        harness.deliver_message(
            3,
            Body::Batch(build_batch(3, sequence, &build_request(1, 0))),
        );
    }
    harness.advance_time(100);
    let next = finish_round(&mut harness, &block);
    let lanes: Vec<u16> = next
        .batches
        .iter()
        .map(|reference| reference.lane.0)
        .collect();
    assert_eq!(lanes[..5], [3, 3, 3, 1, 2]);
    assert_eq!([1, 2].map(|lane| count_batches(&block, lane)), [14, 14]);
}

#[test]
fn order_lane_from_reports_after_slow_fetch() {
    for (round_ms, last_fetcher, expected_count) in [(0, 2, 1), (200, 1, 1), (200, 2, 0)] {
        let mut harness = Harness::start_fresh(0);
        let [first, second] = [1, 2].map(|sequence| build_batch(1, sequence, &build_request(0, 0)));
        harness.deliver_message(1, Body::Batch(first.clone()));
        open_view(&mut harness);
        let block = take_proposal(&mut harness).unwrap();
        let query = BatchQuery {
            lane: OperatorId(1),
            sequence: 1,
            digest: Some(build_reference(&first).digest),
        };
        for fetcher in 1..=last_fetcher {
            harness.deliver_message(fetcher, Body::BatchRequest(vec![query]));
        }
        harness.deliver_message(1, Body::Batch(second));
        harness.advance_time(round_ms);
        let next = finish_round(&mut harness, &block);
        assert_eq!(
            count_batches(&next, 1),
            expected_count,
            "round of {round_ms} ms"
        );

        for operator in [1, 2] {
            harness.deliver_message(
                operator,
                Body::Progress(Progress {
                    held_sequences: vec![0, 2, 0, 0],
                    ..Progress::default()
                }),
            );
        }
        assert_eq!(
            count_batches(&finish_round(&mut harness, &next), 1),
            1 - expected_count
        );
    }
}

#[test]
fn order_backlog_from_reports_after_slow_round() {
    for (round_ms, expected_count) in [(0, 3), (200, 3), (500, 2)] {
        let mut harness = Harness::start_fresh(0);
        open_view(&mut harness);
        let block = take_proposal(&mut harness).unwrap();
        for sequence in 1..=3 {
            harness.deliver_message(
                1,
                Body::Batch(build_batch(1, sequence, &build_request(0, 0))),
            );
        }
        for (operator, held) in [(1, 3), (2, 2)] {
            let progress = Progress {
                held_sequences: vec![0, held, 0, 0],
                ..Progress::default()
            };
            harness.deliver_message(operator, Body::Report(progress));
        }
        harness.advance_time(round_ms);
        deliver_batch_wait(&mut harness, &block, round_ms);
        assert_eq!(
            count_batches(&finish_round(&mut harness, &block), 1),
            expected_count
        );
    }
}

#[test]
fn hold_new_batches_back_for_what_batches_have_added_to_a_slow_round() {
    for (round_ms, wait_ms, age_ms, expected_count) in [
        (150, 150, 0, 1),
        (300, 300, 100, 0),
        (300, 300, 200, 1),
        (300, 50, 100, 1),
    ] {
        let mut harness = Harness::start_fresh(0);
        open_view(&mut harness);
        let block = take_proposal(&mut harness).unwrap();
        harness.advance_time(round_ms - age_ms);
        harness.deliver_message(1, Body::Batch(build_batch(1, 1, &build_request(0, 0))));
        harness.advance_time(age_ms);
        deliver_batch_wait(&mut harness, &block, wait_ms);
        let next = finish_round(&mut harness, &block);
        assert_eq!(
            next.batches.len(),
            expected_count,
            "{round_ms}, {wait_ms}, {age_ms}"
        );
    }
}

#[test]
fn charge_excess_of_last_batch_to_next_block() {
    for flood_age_ms in [0, 1_000] {
        let mut harness = Harness::start_fresh(0);
        harness.advance_time(1_000 - flood_age_ms);
        let large = build_request(0, 190_000);
        for (lane, sequence) in (1..=50).flat_map(|sequence| [1, 2, 3].map(|lane| (lane, sequence)))
        {
            harness.deliver_message(lane, Body::Batch(build_batch(lane, sequence, &large)));
        }
        harness.deliver_reports(&[1, 2], [0, 50, 50, 50]);
        harness.advance_time(flood_age_ms);
        deliver_new_views(&mut harness, 1..3);
        let mut block = take_proposal(&mut harness).unwrap();
        // The first block has the allowance of six round intervals.
        let (start_ms, mut batch_count) = (block.timestamp_ms - 600, block.batches.len());
        for _ in 0..10 {
            block = finish_round(&mut harness, &block);
            batch_count += block.batches.len();
        }
        let allowed_bytes = (block.timestamp_ms - start_ms) as usize * 13_900;
        assert_eq!(batch_count, allowed_bytes.div_ceil(large.len() + 4));
    }
}

#[test]
fn order_small_batch_while_large_batch_is_still_charged() {
    let mut harness = Harness::start_with_rate(0, 500);
    for sequence in [1, 2] {
        harness.deliver_message(
            1,
            Body::Batch(build_batch(1, sequence, &build_request(0, 190_000))),
        );
    }
    open_view(&mut harness);
    let unreported = take_proposal(&mut harness).unwrap();
    assert_eq!(count_batches(&unreported, 1), 0);
    for operator in 1..4 {
        let progress = Progress {
            held_sequences: vec![0, 2, 0, 0],
            ..Progress::default()
        };
        harness.deliver_message(operator, Body::Report(progress));
    }
    let first = finish_round(&mut harness, &unreported);
    harness.deliver_message(2, Body::Batch(build_batch(2, 1, &build_request(1, 0))));
    // The allowance of the next block exceeds the small batch.
    harness.advance_time(100);
    let second = finish_round(&mut harness, &first);
    assert_eq!(count_batches(&first, 1), 1);
    assert_eq!([1, 2].map(|lane| count_batches(&second, lane)), [0, 1]);
}

#[test]
fn order_other_lanes_beside_more_small_batches_than_a_block_holds() {
    let mut harness = Harness::start_with_members(0, 28);
    let request = build_request(0, 0);
    for (lane, sequence) in (1..=9).flat_map(|lane| (1..=64).map(move |index| (lane, index))) {
        harness.deliver_message(lane, Body::Batch(build_batch(lane, sequence, &request)));
    }
    // The second batch exceeds the lane's equal share.
    for sequence in [1, 2] {
        let batch = build_batch(27, sequence, &build_request(1, 190_000));
        harness.deliver_message(27, Body::Batch(batch));
    }
    harness.advance_time(1_000);
    deliver_new_views(&mut harness, 1..19);
    assert_eq!(count_batches(&take_proposal(&mut harness).unwrap(), 27), 2);
}

/// Returns whether the leader of 100 members orders a batch of lane 99 with `request` within 3 s,
/// while each of `busy_lanes` keeps `backlog_count` uncommitted batches of `busy_request`.
fn is_ordered_beside_busy_lanes(
    mut harness: Harness,
    request: &[u8],
    (busy_lanes, backlog_count, busy_request): (Range<u16>, usize, &[u8]),
) -> bool {
    let mut sent_counts = [0; 100];
    let mut refill_lanes = |harness: &mut Harness| {
        for lane in busy_lanes.clone() {
            let counts = (harness.commits.iter()).map(|commit| count_batches(&commit.block, lane));
            let last_sequence = counts.sum::<usize>() + backlog_count;
            for sequence in sent_counts[lane as usize] + 1..=last_sequence {
                let batch = build_batch(lane, sequence as u64, busy_request);
                harness.deliver_message(lane, Body::Batch(batch));
            }
            sent_counts[lane as usize] = last_sequence;
        }
    };
    harness.advance_time(1_000);
    refill_lanes(&mut harness);
    harness.deliver_message(99, Body::Batch(build_batch(99, 1, request)));
    for operator in 1..67 {
        let progress = Progress {
            held_sequences: vec![10_000; 100],
            ..Progress::default()
        };
        harness.deliver_message(operator, Body::Report(progress));
    }
    deliver_new_views(&mut harness, 1..67);
    let mut block = take_proposal(&mut harness).unwrap();
    let deadline_ms = block.timestamp_ms + 3_000;
    while block.timestamp_ms < deadline_ms {
        if count_batches(&block, 99) == 1 {
            return true;
        }
        refill_lanes(&mut harness);
        block = finish_round_with_voters(&mut harness, &block, 1..67);
    }
    false
}

#[test]
fn order_large_batch_while_other_lanes_use_their_whole_shares() {
    assert!(is_ordered_beside_busy_lanes(
        Harness::start_with_members(0, 100),
        &build_request(1, 96_000),
        (1..99, 8, &build_request(0, 14_000)),
    ));
}

#[test]
fn order_last_lane_when_equal_shares_exceed_a_block() {
    assert!(is_ordered_beside_busy_lanes(
        Harness::start_with_members_and_rate(0, 100, u32::MAX.into()),
        &build_request(1, 0),
        (1..34, 64, &build_request(0, 0)),
    ));
}

#[test]
fn order_one_batch_of_forked_lanes_in_the_middle_of_each_period() {
    let mut harness = Harness::start_fresh(0);
    for (lane, sequence) in (1..=5).flat_map(|sequence| [1, 3].map(|lane| (lane, sequence))) {
        for nonce in [0, 1] {
            harness.deliver_message(
                lane,
                Body::Batch(build_batch(lane, sequence, &build_request(nonce, 0))),
            );
        }
    }
    open_view(&mut harness);
    let (mut block, mut offsets_ms) = (take_proposal(&mut harness).unwrap(), Vec::new());
    while harness.now.monotonic_ms < 6_000 {
        block = finish_round(&mut harness, &block);
        offsets_ms.extend(
            block
                .batches
                .iter()
                .map(|_| block.timestamp_ms % limits::PERIOD_MS),
        );
    }
    assert_eq!(offsets_ms, [500, 500]);
}

#[test]
fn halve_the_interval_while_batches_wait_unless_the_quorum_is_saturated() {
    for (has_batches, is_saturated, expected_ms) in
        [(false, false, 100), (true, false, 50), (true, true, 100)]
    {
        let mut harness = Harness::start_fresh(0);
        open_view(&mut harness);
        let (mut block, mut timestamps_ms) = (take_proposal(&mut harness).unwrap(), Vec::new());
        for sequence in 1..=9 {
            for peer in 1..4 {
                let progress = Progress {
                    held_sequences: vec![0, sequence, 0, 0],
                    is_voting: true,
                    is_saturated,
                    ..Progress::default()
                };
                harness.deliver_message(peer, Body::Progress(progress));
            }
            if has_batches {
                let batch = build_batch(1, sequence, &build_request(0, 0));
                harness.deliver_message(1, Body::Batch(batch));
            }
            block = finish_round(&mut harness, &block);
            timestamps_ms.push(block.timestamp_ms);
        }
        assert_eq!(timestamps_ms[8] - timestamps_ms[4], 4 * expected_ms);
    }
}

/// The flood arrives 1 s before the view opens, so part of it is due before the small batch.
#[test]
fn let_small_batch_wait_only_for_due_batches_of_a_flood() {
    let mut harness = Harness::start_fresh(0);
    let large = build_request(0, 150_000);
    for (lane, sequence) in (1..=2).flat_map(|lane| (1..=60).map(move |index| (lane, index))) {
        harness.deliver_message(lane, Body::Batch(build_batch(lane, sequence, &large)));
    }
    open_view(&mut harness);
    let mut block = take_proposal(&mut harness).unwrap();
    harness.deliver_message(3, Body::Batch(build_batch(3, 1, &build_request(1, 0))));
    let mut references = block.batches.clone();
    for _ in 0..3 {
        harness.advance_time(100);
        block = finish_round(&mut harness, &block);
        references.extend(&block.batches);
    }
    // An equal share carries 23 large batches in 1 s, and the first block has taken 28 of each lane.
    let index = references
        .iter()
        .position(|reference| reference.lane.0 == 3);
    assert!(index.is_some_and(|index| index <= 2 * 28), "{index:?}");
}

fn deliver_late_vote(harness: &mut Harness, operator: u16, block: &Block) {
    let data = build_vote(block);
    let signature = sign_statement(operator, Statement::Vote(data));
    harness.deliver_message(operator, Body::Vote { data, signature });
}

/// Operator 2 votes, but does not report the large batch. Operator 3 reports it, and votes late or never.
/// The batch is due after 575 ms, and overdue 1.5 s later.
#[test]
fn wait_for_the_report_of_a_needed_voter_until_the_omission_is_almost_overdue() {
    for (has_late_votes, expected_delay_ms) in [(true, 300..500), (false, 1_600..1_900)] {
        let mut harness = Harness::start_with_rate(0, 2_000);
        open_view(&mut harness);
        let mut block = take_proposal(&mut harness).unwrap();
        let batch_ms = block.timestamp_ms + 1_000;
        while block.batches.is_empty() && block.timestamp_ms < batch_ms + 2_000 {
            if (batch_ms..batch_ms + 100).contains(&block.timestamp_ms) {
                let batch = build_batch(1, 1, &build_request(0, 40_000));
                harness.deliver_message(1, Body::Batch(batch));
                harness.deliver_reports(&[1, 3], [0, 1, 0, 0]);
            }
            let parent = block;
            block = finish_round(&mut harness, &parent);
            if has_late_votes {
                deliver_late_vote(&mut harness, 3, &parent);
            }
        }
        let delay_ms = block.timestamp_ms - batch_ms;
        assert!(expected_delay_ms.contains(&delay_ms), "{delay_ms} ms");
    }
}

/// Operator 2 votes but does not report the large batch, which is ready through the late voter 3.
#[test]
fn wait_longer_for_reports_of_the_last_quorum_after_a_long_round() {
    for (round_ms, expected_delay_ms) in [(160, 300..500), (400, 500..700)] {
        let mut harness = Harness::start_with_rate(0, 500);
        open_view(&mut harness);
        let mut block = take_proposal(&mut harness).unwrap();
        let start_ms = block.timestamp_ms;
        harness.deliver_message(1, Body::Batch(build_batch(1, 1, &build_request(0, 10_000))));
        harness.deliver_reports(&[1, 3], [0, 1, 0, 0]);
        harness.advance_time(round_ms);
        while block.batches.is_empty() && block.timestamp_ms < start_ms + 1_000 {
            let parent = block;
            block = finish_round(&mut harness, &parent);
            deliver_late_vote(&mut harness, 3, &parent);
        }
        let delay_ms = block.timestamp_ms - start_ms;
        assert!(
            expected_delay_ms.contains(&delay_ms),
            "{delay_ms} ms after a round of {round_ms} ms"
        );
    }
}

/// Returns the batches of eight blocks from a backlog that no voter reports. The last vote of the fourth
/// takes `round_ms`, and reports a wait of `wait_ms`.
fn count_unreported_batches(round_ms: u64, wait_ms: u64) -> [usize; 8] {
    let mut harness = Harness::start_fresh(0);
    harness.advance_time(2_000);
    let large = build_request(0, 100_000);
    for (lane, sequence) in (1..=60).flat_map(|sequence| [1, 2, 3].map(|lane| (lane, sequence))) {
        harness.deliver_message(lane, Body::Batch(build_batch(lane, sequence, &large)));
    }
    harness.advance_time(500);
    deliver_new_views(&mut harness, 1..3);
    let mut block = take_proposal(&mut harness).unwrap();
    std::array::from_fn(|index| {
        let batch_count = block.batches.len();
        harness.advance_time(if index == 3 { round_ms } else { 100 });
        if index == 3 {
            deliver_batch_wait(&mut harness, &block, wait_ms);
        }
        take_proposal(&mut harness);
        block = finish_round(&mut harness, &block);
        batch_count
    })
}

#[test]
fn order_a_backlog_that_voters_lack_in_growing_blocks() {
    let counts = count_unreported_batches(100, 0);
    assert_eq!(counts[..4], [7, 9, 11, 14]);
    assert_eq!(count_unreported_batches(100, 60_000), counts);
}

#[test]
fn halve_unreported_batches_after_a_vote_has_waited_for_them() {
    // The empty blocks are those of the hold time.
    assert_eq!(count_unreported_batches(800, 800)[3..], [14, 0, 0, 0, 7]);
}
