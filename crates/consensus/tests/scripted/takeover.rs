//! Closing a period after a leader failure. Each test starts at a period boundary.

use std::sync::Arc;

use vidalia_consensus::*;
use vidalia_types::{
    limits::{MAX_CHECKPOINT_LAG_MS, PERIOD_MS},
    *,
};

use crate::{
    harness::*,
    leading::{finish_round, open_view, take_proposal},
};

/// Advances to `time_ms` after the start, while all peers report that they vote.
fn advance_to(harness: &mut Harness, time_ms: u64) {
    while harness.now.monotonic_ms < time_ms {
        for operator in 0..4 {
            let progress = Progress {
                view: View(u64::MAX),
                is_voting: true,
                held_sequences: vec![0, 1, 0, 0],
                ..Progress::default()
            };
            harness.deliver_message(operator, Body::Progress(progress));
        }
        harness.advance_time(10);
    }
}

fn enter_view(harness: &mut Harness, view: u64) {
    harness.deliver_message(
        2,
        Body::ViewCertificate(build_opening(view).view_certificate),
    );
}

fn take_certificates(harness: &mut Harness) -> Vec<VoteData> {
    harness.take_sent(|body| match body {
        Body::Certificate(certificate) => Some(certificate.data),
        _ => None,
    })
}

/// Returns operator 3 after it has voted for the opening of view 1 at `time_ms`, and that opening.
fn vote_for_opening(time_ms: u64) -> (Harness, Block) {
    let mut harness = Harness::start_fresh(3);
    let parent = harness.extend_chain(None, 3, 10);
    advance_to(&mut harness, time_ms);
    harness.take_votes();
    let opening = harness.build_block(Some(&parent), 1, 1);
    harness.deliver_block(&opening, Some(build_opening(1)));
    assert_eq!(harness.take_votes(), [build_vote(&opening)]);
    (harness, opening)
}

/// Lets operators 0 to 2 show round trips of 10 ms, and once of `round_trips_ms`.
fn report_round_trips(harness: &mut Harness, round_trips_ms: [u16; 3]) {
    for samples_ms in [[10; 3], round_trips_ms, [10; 3]] {
        for (operator, round_trip_ms) in (0..).zip(samples_ms) {
            let progress = Progress {
                is_voting: true,
                echoes_ms: vec![Some(harness.now.monotonic_ms as u16 - round_trip_ms); 4],
                ..Progress::default()
            };
            harness.deliver_message(operator, Body::Progress(progress));
        }
    }
}

#[test]
fn shorten_timeout_of_successor_only_while_overdue_period_can_be_on_time() {
    for (start_ms, expected_timeout_ms) in [(1_000, 600), (2_100, 500), (2_700, 330), (4_500, 600)]
    {
        let (mut harness, _) = vote_for_opening(start_ms);
        advance_to(&mut harness, start_ms + expected_timeout_ms - 10);
        assert!(!harness.has_complained(), "view start at {start_ms} ms");
        advance_to(&mut harness, start_ms + expected_timeout_ms);
        assert!(harness.has_complained(), "view start at {start_ms} ms");
    }
}

#[test]
fn give_successor_three_of_the_slowest_recent_rounds_unless_later_successors_need_the_time() {
    for (view, start_ms, round_trips_ms, expected_timeout_ms) in [
        (1, 2_400, [10, 150, 150], 730),
        (1, 2_700, [10, 150, 150], 430),
        (1, 2_700, [10, 10, 900], 330),
        (1, 2_400, [900; 3], 730),
        (1, 2_700, [900; 3], 430),
        (1, 3_000, [900; 3], 330),
        (2, 2_700, [10, 150, 150], 570),
        (2, 2_700, [10, 10, 900], 330),
        (2, 2_700, [900; 3], 740),
        (2, 3_000, [900; 3], 500),
        (2, 3_500, [900; 3], 330),
    ] {
        let mut harness = Harness::start_fresh(3);
        let parent = harness.extend_chain(None, 3, 10);
        advance_to(&mut harness, start_ms);
        report_round_trips(&mut harness, round_trips_ms);
        enter_view(&mut harness, 1);
        let opening = harness.build_block(Some(&parent), view, 1);
        harness.deliver_block(&opening, Some(build_opening(view)));
        assert_eq!(harness.take_votes().last(), Some(&build_vote(&opening)));
        advance_to(&mut harness, start_ms + expected_timeout_ms - 10);
        assert!(!harness.has_complained(), "{round_trips_ms:?}");
        advance_to(&mut harness, start_ms + expected_timeout_ms);
        assert!(harness.has_complained(), "{round_trips_ms:?}");
    }
}

#[test]
fn leave_time_for_an_honest_successor_after_six_stalling_leaders_despite_slow_rounds() {
    let mut harness = Harness::start_fresh(3);
    let parent = harness.extend_chain(None, 20, 100);
    report_round_trips(&mut harness, [900; 3]);
    harness.take_votes();
    // Operator 3 itself would lead view 3.
    for view in [1, 2, 4, 5, 6, 8] {
        while !harness.has_complained() {
            let next_ms = harness.now.monotonic_ms + 10;
            advance_to(&mut harness, next_ms);
        }
        // The complaints take one message delay.
        let next_ms = harness.now.monotonic_ms + 40;
        advance_to(&mut harness, next_ms);
        harness.take_votes();
        let opening = harness.build_block(Some(&parent), view, 1);
        harness.deliver_block(&opening, Some(build_opening(view)));
    }
    let lag_ms = harness.now.monotonic_ms - PERIOD_MS;
    assert!(lag_ms + 330 <= MAX_CHECKPOINT_LAG_MS, "lag {lag_ms} ms");
}

#[test]
fn relay_commit_that_closes_overdue_period_and_keep_its_leader() {
    let (mut harness, opening) = vote_for_opening(2_700);
    let child = harness.build_block(Some(&opening), 1, 2);
    harness.deliver_message(1, Body::Certificate(certify_block(&child)));
    assert_eq!(take_certificates(&mut harness), [build_vote(&child)]);
    advance_to(&mut harness, 3_200);
    assert!(!harness.has_complained());
}

#[test]
fn refuse_opening_that_does_not_close_overdue_period() {
    for (age_ms, expected_vote_count) in [(700, 1), (701, 0)] {
        let mut harness = Harness::start_fresh(3);
        advance_to(&mut harness, PERIOD_MS + 700);
        let mut opening = harness.build_block(None, 1, 1);
        opening.timestamp_ms -= age_ms;
        harness.deliver_block(&opening, Some(build_opening(1)));
        assert_eq!(harness.take_votes().len(), expected_vote_count);
    }
}

#[test]
fn vote_without_fetch_for_child_of_relayed_blocks() {
    let mut harness = Harness::start_fresh(3);
    let first = harness.build_block(None, 0, 1);
    let second = harness.build_block(Some(&first), 0, 2);
    let opening = harness.build_block(Some(&second), 1, 1);

    let mut peer = Harness::start_fresh(2);
    peer.deliver_block(&first, None);
    peer.deliver_block(&second, None);
    enter_view(&mut peer, 1);
    for body in peer.take_sent(|body| matches!(body, Body::Block(_)).then_some(body)) {
        harness.deliver_message(2, body);
    }
    harness.deliver_block(&opening, Some(build_opening(1)));
    assert_eq!(harness.take_votes(), [build_vote(&opening)]);
}

#[test]
fn commit_with_votes_that_arrive_after_end_of_view() {
    let mut harness = Harness::start_fresh(0);
    open_view(&mut harness);
    let first = take_proposal(&mut harness).unwrap();
    let data = build_vote(&finish_round(&mut harness, &first));
    enter_view(&mut harness, 1);
    for operator in [1, 2] {
        let signature = sign_statement(operator, Statement::Vote(data));
        harness.deliver_message(operator, Body::Vote { data, signature });
    }
    assert_eq!(take_certificates(&mut harness), [data]);
    assert_eq!(*harness.commits[0].block, first);
}

#[test]
fn order_only_reported_batches_while_period_is_late() {
    // The voters report the batch of lane 1.
    for (lag_ms, lane, expected_batch_count) in [(100, 2, 1), (300, 2, 0), (300, 1, 1)] {
        let mut harness = Harness::start_fresh(0);
        open_view(&mut harness);
        let mut block = take_proposal(&mut harness).unwrap();
        for _ in 0..2 {
            block = finish_round(&mut harness, &block);
        }
        advance_to(&mut harness, PERIOD_MS + lag_ms);
        take_proposal(&mut harness);
        harness.deliver_message(
            lane,
            Body::Batch(build_batch(lane, 1, &build_request(0, 0))),
        );
        assert_eq!(
            finish_round(&mut harness, &block).batches.len(),
            expected_batch_count
        );
    }
}

#[test]
fn open_again_on_higher_certificate_only_after_one_round_interval() {
    let mut harness = Harness::start_fresh(1);
    let withheld = harness.build_block(None, 0, 1);
    harness.deliver_message(2, Body::Block(Arc::new(withheld.clone())));
    enter_view(&mut harness, 1);
    for operator in [2, 3] {
        let (view, highest) = (View(1), Box::default());
        let signature = sign_statement(operator, Statement::NewView(view));
        harness.deliver_message(
            operator,
            Body::NewView {
                view,
                signature,
                highest,
            },
        );
    }
    assert_eq!(take_proposal(&mut harness).unwrap().height, Height(1));
    harness.deliver_message(0, Body::Certificate(certify_block(&withheld)));
    harness.advance_time(90);
    assert_eq!(take_proposal(&mut harness), None);
    harness.advance_time(10);
    assert_eq!(
        take_proposal(&mut harness).unwrap().parent,
        certify_block(&withheld)
    );
}
