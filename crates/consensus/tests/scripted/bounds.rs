//! Limits that must neither be evaded nor halt the committee.

use vidalia_consensus::*;
use vidalia_types::*;

use crate::{harness::*, lanes::take_queries};

fn build_fork_evidence(lane: u16, sequence: u64) -> Body {
    let batches = [0, 1].map(|nonce| build_batch(lane, sequence, &build_request(nonce, 0)));
    let headers = batches.map(|batch| (batch.header, batch.signature));
    Body::ForkEvidence(Box::new(ForkEvidence(headers)))
}

fn is_own_lane_throttled(harness: &Harness) -> bool {
    harness.consensus.compute_admission_budget(harness.now) == 0
}

#[test]
fn accept_fork_evidence_below_earlier_evidence_once() {
    for earlier_sequence in [64, u64::MAX] {
        let mut harness = Harness::start_fresh(3);
        harness.deliver_message(0, build_fork_evidence(3, earlier_sequence));
        harness.advance_time(16_100);
        harness.deliver_message(0, build_fork_evidence(3, 1));
        assert!(is_own_lane_throttled(&harness), "{earlier_sequence}");
        harness.advance_time(64_100);
        for sequence in [earlier_sequence, 1] {
            harness.deliver_message(0, build_fork_evidence(3, sequence));
        }
        assert!(!is_own_lane_throttled(&harness), "{earlier_sequence}");
    }
}

#[test]
fn broadcast_fork_evidence_on_becoming_leader() {
    let mut harness = Harness::start_fresh(1);
    let evidence = build_fork_evidence(3, 1);
    harness.deliver_message(3, evidence.clone());
    harness.deliver_message(2, Body::ViewCertificate(build_opening(1).view_certificate));
    let sent = harness.take_sent(|body| (body == evidence).then_some(()));
    assert_eq!(sent.len(), 1);
}

#[test]
fn report_ordered_fork_although_its_owner_sent_the_evidence_first() {
    for evidence_sequence in [1, 100] {
        let mut harness = Harness::start_fresh(3);
        let [held, ordered] = [0, 1].map(|nonce| {
            Vec::from_iter(
                (1..=8).map(|sequence| build_batch(1, sequence, &build_request(nonce, 0))),
            )
        });
        for batch in held {
            harness.deliver_message(1, Body::Batch(batch));
        }
        harness.deliver_message(1, build_fork_evidence(1, evidence_sequence));
        let block = Block {
            batches: ordered.iter().map(build_reference).collect(),
            ..harness.build_block(None, 0, 1)
        };
        harness.deliver_block(&block, None);
        harness.advance_time(100);
        for batch in ordered {
            harness.deliver_message(0, Body::Batch(batch));
        }
        let reports = harness.take_sent(|body| matches!(body, Body::ForkEvidence(_)).then_some(()));
        assert_eq!(reports.len(), 1, "{evidence_sequence}");
    }
}

#[test]
fn fetch_reported_batch_of_lane_with_fork_evidence() {
    let mut harness = Harness::start_fresh(3);
    harness.deliver_message(1, build_fork_evidence(1, 100));
    harness.deliver_reports(&[0, 2], [0, 1, 0, 0]);
    harness.advance_time(300);
    let queries = take_queries(&mut harness);
    let first = queries.first().map(|query| (query.lane, query.sequence));
    assert_eq!(first, Some((OperatorId(1), 1)));
}

#[test]
fn refuse_to_decode_proposal_above_the_batch_limit() {
    let mut block = Harness::start_fresh(3).build_block(None, 0, 1);
    let reference = build_reference(&build_batch(1, 1, &build_request(0, 0)));
    for (batch_count, is_valid) in [(512, true), (513, false), (260_000, false)] {
        block.batches = vec![reference; batch_count];
        let abbreviation = Abbreviation {
            block_hash: BlockHash::default(),
            sequences: vec![Some(1); batch_count],
        };
        let bytes = encode(&Proposal {
            block: block.clone().into(),
            abbreviation: Some(abbreviation.into()),
            opening: None,
            needs_report: false,
        });
        assert!(bytes.len() < Channel::Control.get_max_message_bytes());
        assert_eq!(
            decode::<Proposal>(&bytes).is_ok(),
            is_valid,
            "{batch_count}"
        );
    }
}

#[test]
fn refuse_to_decode_more_queries_than_all_lanes_hold() {
    let query = BatchQuery {
        lane: OperatorId(0),
        sequence: 1,
        digest: None,
    };
    for (query_count, is_valid) in [(128 * 64, true), (128 * 64 + 1, false)] {
        let bytes = encode(&Body::BatchRequest(vec![query; query_count]));
        assert_eq!(decode::<Body>(&bytes).is_ok(), is_valid, "{query_count}");
    }
}

#[test]
fn commit_after_many_views_that_each_certify_one_block() {
    let mut harness = Harness::start_fresh(3);
    let mut block = harness.extend_chain(None, 1, 50);
    for view in (4..=160).step_by(4) {
        block = harness.build_block(Some(&block), view, 1);
        harness.deliver_block(&block, Some(build_opening(view)));
        harness.advance_time(50);
    }
    let child = harness.build_block(Some(&block), 160, 2);
    harness.deliver_block(&child, None);
    assert_eq!(harness.take_votes().pop(), Some(build_vote(&child)));
    harness.deliver_message(0, Body::Certificate(certify_block(&child)));
    assert_eq!(harness.consensus.get_committed_height(), block.height);
}

#[test]
fn stop_voting_far_below_known_commit() {
    let mut harness = Harness::start_fresh(3);
    let block = Block {
        height: Height(100),
        ..harness.build_block(None, 0, 100)
    };
    let child = harness.build_block(Some(&block), 0, 101);
    harness.deliver_message(0, Body::Certificate(certify_block(&child)));
    assert!(!harness.consensus.is_voting());
}

#[test]
fn limit_commits_while_execution_is_stalled() {
    let mut harness = Harness::start_fresh(3);
    let (schedule, mut parent) = (Harness::build_schedule(), None);
    for _ in 0..MAX_UNEXECUTED_BLOCKS + 20 {
        parent = Some(harness.extend_chain(parent, 1, 10));
        let now = harness.now;
        (harness.consensus).set_executed_state(now, Height(0), &schedule, false);
    }
    assert_eq!(harness.commits.len() as u64, MAX_UNEXECUTED_BLOCKS);
}

#[test]
fn keep_long_uncommitted_chain_without_voting() {
    let mut harness = Harness::start_operator(3, SafetyState::default(), Vec::new(), false);
    let mut blocks = vec![harness.extend_chain(None, 1, 30)];
    for view in (4..=4 * 130).step_by(4) {
        let block = harness.build_block(blocks.last(), view, 1);
        harness.deliver_block(&block, Some(build_opening(view)));
        harness.advance_time(30);
        blocks.push(block);
    }
    harness.deliver_message(1, Body::Block(blocks[1].clone().into()));
    let child = harness.build_block(blocks.last(), 4 * 130, 2);
    harness.deliver_message(0, Body::Certificate(child.parent));
    harness.deliver_message(0, Body::Certificate(certify_block(&child)));
    assert_eq!(harness.commits.len(), blocks.len());
}

#[test]
fn count_forked_lane_as_omitted_only_after_longest_penalty() {
    let mut harness = Harness::start_fresh(3);
    harness.deliver_reports(&[1, 2], [1, 1, 1, 0]);
    for lane in 0..3 {
        harness.deliver_message(
            lane,
            Body::Batch(build_batch(lane, 1, &build_request(0, 0))),
        );
    }
    for lane in 0..3 {
        harness.deliver_message(0, build_fork_evidence(lane, 1));
    }
    harness.advance_time(252_000);
    let block = harness.extend_chain(None, 10, 100);
    harness.has_complained();
    let block = harness.extend_chain(Some(block), 30, 100);
    assert!(!harness.has_complained());
    harness.extend_chain(Some(block), 11, 100);
    assert!(harness.has_complained());
}

#[test]
fn excuse_omission_but_start_no_penalty_for_evidence_long_after_its_commit() {
    for (block_count, expected_throttled) in [(8, true), (14, false)] {
        let mut harness = Harness::start_fresh(3);
        let batches = [1, 3].map(|lane| build_batch(lane, 1, &build_request(0, 0)));
        for batch in &batches {
            harness.deliver_message(batch.header.lane.0, Body::Batch(batch.clone()));
        }
        let block = Block {
            batches: batches.iter().map(build_reference).collect(),
            ..harness.build_block(None, 0, 1)
        };
        harness.deliver_block(&block, None);
        harness.advance_time(100);
        let block = harness.extend_chain(Some(block), block_count, 100);
        for lane in [1, 3] {
            harness.deliver_message(0, build_fork_evidence(lane, 1));
        }
        assert_eq!(is_own_lane_throttled(&harness), expected_throttled);
        harness.deliver_message(1, Body::Batch(build_batch(1, 2, &build_request(2, 0))));
        harness.extend_chain(Some(block), 150, 100);
        assert!(!harness.has_complained(), "{block_count}");
    }
}
