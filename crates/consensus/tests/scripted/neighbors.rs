//! Fetches from near peers, by operator 1 of 40. Operators 10 to 19 are near, and 0 leads.

use std::ops::Range;

use vidalia_consensus::*;
use vidalia_types::*;

use crate::harness::*;

const MEMBER_COUNT: u16 = 40;
const NEAR_PEERS: Range<u16> = 10..20;

fn deliver_report(harness: &mut Harness, peer: u16, held_lanes: Range<u16>) {
    let round_trip_ms = if NEAR_PEERS.contains(&peer) { 5 } else { 60 };
    let echo_ms = (harness.now.monotonic_ms as u16).wrapping_sub(round_trip_ms);
    let held_sequences = (0..MEMBER_COUNT).map(|lane| u64::from(held_lanes.contains(&lane)));
    let progress = Progress {
        held_sequences: held_sequences.collect(),
        sent_ms: harness.now.monotonic_ms as u16,
        echoes_ms: vec![Some(echo_ms); MEMBER_COUNT.into()],
        is_voting: true,
        ..Progress::default()
    };
    harness.deliver_message(peer, Body::Progress(progress));
}

fn measure_round_trips(harness: &mut Harness) {
    (2..MEMBER_COUNT).for_each(|peer| deliver_report(harness, peer, 0..0));
    harness.advance_time(100);
}

fn start_with_round_trips() -> Harness {
    let mut harness = Harness::start_with_members(1, MEMBER_COUNT);
    harness.advance_time(200);
    measure_round_trips(&mut harness);
    harness
}

fn build_first_batch(lane: u16) -> Batch {
    build_batch(lane, 1, &build_request(lane.into(), 0))
}

/// Proposes the first batch of each of `lanes`, in a view that a quorum has opened.
fn propose_batches(harness: &mut Harness, lanes: Range<u16>) -> Block {
    let block = Block {
        batches: Vec::from_iter(lanes.map(|lane| build_reference(&build_first_batch(lane)))),
        ..harness.build_block(None, 0, 1)
    };
    harness.deliver_block(&block, None);
    block
}

#[test]
fn vote_with_lost_batch_from_a_neighbor_without_waiting_or_asking_the_leader() {
    let mut harness = start_with_round_trips();
    let block = propose_batches(&mut harness, 30..31);
    let peers = harness.queried_peers.clone();
    assert!(
        peers.len() == 2 && peers.iter().all(|peer| NEAR_PEERS.contains(peer)),
        "{peers:?}"
    );
    for sender in [peers[0], peers[1], 30] {
        harness.deliver_message(sender, Body::Batch(build_first_batch(30)));
    }
    harness.advance_time(200);
    assert_eq!(harness.take_votes(), [build_vote(&block)]);
    assert_eq!(
        (harness.queried_peers, harness.throttled_peers),
        (peers, vec![])
    );
}

#[test]
fn ask_six_distinct_neighbors_and_then_only_the_leader() {
    let mut harness = start_with_round_trips();
    propose_batches(&mut harness, 30..31);
    harness.advance_time(400);
    let (leaders, mut peers): (Vec<u16>, Vec<u16>) =
        harness.queried_peers.iter().partition(|peer| **peer == 0);
    peers.sort_unstable();
    peers.dedup();
    assert_eq!(
        (peers.len(), harness.queried_peers.len()),
        (6, 6 + leaders.len())
    );
    assert_eq!(leaders.len(), 3);
}

#[test]
fn ask_no_neighbor_for_more_batches_than_packet_loss_explains() {
    for (lanes, expected_request) in [(20..30, true), (20..31, false)] {
        let mut harness = start_with_round_trips();
        propose_batches(&mut harness, lanes);
        assert_eq!(!harness.queried_peers.is_empty(), expected_request);
    }
}

#[test]
fn request_batch_at_once_from_the_first_neighbor_that_reports_it() {
    let mut harness = start_with_round_trips();
    deliver_report(&mut harness, 25, 30..31);
    assert!(harness.queried_peers.is_empty());
    NEAR_PEERS.for_each(|peer| deliver_report(&mut harness, peer, 30..31));
    let [peer] = harness.queried_peers[..] else {
        panic!("expected one request, got {:?}", harness.queried_peers);
    };
    assert!(NEAR_PEERS.contains(&peer));
}

/// Faulty members can fake a short round trip, and report batches that they never send.
#[test]
fn replace_neighbors_that_do_not_reply_by_more_distant_peers() {
    let mut harness = start_with_round_trips();
    for lane in 20..40 {
        NEAR_PEERS.for_each(|peer| deliver_report(&mut harness, peer, lane..lane + 1));
        for _ in 0..5 {
            harness.advance_time(30);
            NEAR_PEERS.for_each(|peer| deliver_report(&mut harness, peer, lane..lane + 1));
        }
        (2..MEMBER_COUNT).for_each(|peer| deliver_report(&mut harness, peer, 0..0));
    }
    harness.queried_peers.clear();
    propose_batches(&mut harness, 2..3);
    let peers = &harness.queried_peers;
    assert!(
        peers.iter().any(|peer| !NEAR_PEERS.contains(peer)),
        "{peers:?}"
    );
}
