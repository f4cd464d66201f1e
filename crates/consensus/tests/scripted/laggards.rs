//! Members that the leader leaves out, or whose execution is slower than that of the others.

use std::sync::Arc;

use vidalia_consensus::*;
use vidalia_types::*;

use crate::harness::*;

fn count_sent(harness: &mut Harness, is_counted: fn(&Body) -> bool) -> usize {
    (harness.take_sent(|body| is_counted(&body).then_some(()))).len()
}

#[test]
fn relay_proposals_for_two_seconds_after_a_block_request() {
    let mut harness = Harness::start_fresh(2);
    let is_block = |body: &Body| matches!(body, Body::Block(_));
    let block = harness.extend_chain(None, 3, 100);
    assert_eq!(count_sent(&mut harness, is_block), 0);
    harness.deliver_message(3, Body::BlockRequest(BlockHash::default()));
    harness.extend_chain(Some(block), 30, 100);
    assert_eq!(count_sent(&mut harness, is_block), 20);
}

#[test]
fn commit_from_relayed_blocks_and_renew_the_subscription() {
    let (mut harness, mut parent) = (Harness::start_fresh(3), None);
    for index in 1..=20 {
        harness.deliver_reports(&[1, 2], [0; 4]);
        let block = harness.build_block(parent.as_ref(), 0, index);
        harness.deliver_message(2, Body::Block(Arc::new(block.clone())));
        assert_eq!(harness.commits.len() as u64, index.saturating_sub(2));
        harness.advance_time(100);
        parent = Some(block);
    }
    // Each of three renewals goes to both reachable signers.
    let request_count = count_sent(&mut harness, |body| matches!(body, Body::BlockRequest(_)));
    assert_eq!(request_count, 6);
}

/// Returns whether an operator admits requests after a block has waited `delay_ms` for its execution.
fn is_admitting(delay_ms: u64, reports_ms: [u16; 3]) -> bool {
    let mut harness = Harness::start_fresh(3);
    harness.is_execution_stalled = true;
    harness.extend_chain(None, 3, 0);
    for (peer, work_delay_ms) in (0..).zip(reports_ms) {
        let progress = Progress {
            held_sequences: vec![0; 4],
            work_delay_ms,
            ..Progress::default()
        };
        harness.deliver_message(peer, Body::Progress(progress));
    }
    harness.advance_time(delay_ms);
    harness.consensus.compute_admission_budget(harness.now) > 0
}

#[test]
fn shed_clients_only_while_execution_is_far_slower_than_at_most_peers() {
    assert!(is_admitting(200, [20; 3]));
    assert!(!is_admitting(290, [20; 3]));
    assert!(is_admitting(290, [200; 3]));
}

#[test]
fn ignore_the_execution_delay_that_a_faulty_member_reports() {
    assert!(!is_admitting(290, [20, 20, u16::MAX]));
    assert!(is_admitting(290, [200, 200, 0]));
}
