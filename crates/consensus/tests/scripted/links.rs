//! The bytes that an operator puts on its link: abbreviated proposals and the pace of its lane.

use std::{collections::VecDeque, sync::Arc};

use vidalia_consensus::*;
use vidalia_types::*;

use crate::{harness::*, leading::open_view};

/// Returns the sent proposals as their recipients decode them.
fn take_proposals(harness: &mut Harness) -> Vec<Proposal> {
    harness.take_sent(|body| match decode(&encode(&body)).unwrap() {
        Body::Proposal(proposal) => Some(proposal),
        _ => None,
    })
}

fn start_with_batches(id: u16, nonce: u32) -> Harness {
    let mut harness = Harness::start_fresh(id);
    for sequence in 1..=20 {
        let batch = build_batch(3, sequence, &build_request(nonce + sequence as u32, 0));
        harness.deliver_message(3, Body::Batch(batch));
    }
    harness
}

#[test]
fn omit_only_digests_that_the_recipient_reports() {
    let mut leader = start_with_batches(0, 0);
    leader.deliver_reports(&[1], [0, 0, 0, 20]);
    leader.deliver_reports(&[2], [0, 0, 0, 5]);
    open_view(&mut leader);
    let proposals = take_proposals(&mut leader);
    let count_digests = |proposal: &Proposal| {
        let references = proposal.block.batches.iter();
        references
            .filter(|reference| reference.digest != BatchDigest::default())
            .count()
    };
    // Operator 3 is silent.
    assert_eq!(
        Vec::from_iter(proposals.iter().map(count_digests)),
        [0, 15, 0]
    );

    let mut voter = start_with_batches(1, 0);
    voter.advance_time(1_000);
    voter.deliver_message(0, Body::Proposal(proposals[0].clone()));
    let expected_hash = proposals[0].abbreviation.as_ref().unwrap().block_hash;
    assert_eq!(voter.take_votes()[0].block_hash, expected_hash);
}

#[test]
fn request_complete_proposal_after_a_fork_or_a_restart() {
    let mut leader = start_with_batches(0, 0);
    leader.deliver_reports(&[1], [0, 0, 0, 20]);
    open_view(&mut leader);
    let abbreviated = take_proposals(&mut leader).remove(0);
    for mut voter in [start_with_batches(1, 100), Harness::start_fresh(1)] {
        voter.advance_time(1_000);
        voter.deliver_message(0, Body::Proposal(abbreviated.clone()));
        let is_answer = |body: &Body| matches!(body, Body::BlockRequest(_) | Body::Vote { .. });
        let answers = voter.take_sent(|body| Some(body).filter(is_answer));
        let hash = abbreviated.abbreviation.as_ref().unwrap().block_hash;
        assert_eq!(answers, [Body::BlockRequest(hash)]);
        leader.deliver_message(1, answers[0].clone());
        let complete = take_proposals(&mut leader).remove(0);
        assert_eq!(complete.abbreviation, None);
        assert_eq!(
            Arc::unwrap_or_clone(complete.block).compute_hash(&REGISTRY_ID),
            hash
        );
    }
}

fn commit_batch(harness: &mut Harness, batch: &Batch) {
    let mut block = harness.build_block(None, 0, harness.commits.len() as u64 + 1);
    if let Some(parent) = harness.commits.last() {
        (block.height, block.parent.data) =
            (parent.block.height.get_next(), build_vote(&parent.block));
    }
    block.batches.push(build_reference(batch));
    let blocks = vec![(block.compute_hash(&REGISTRY_ID), Arc::new(block))];
    assert!(
        harness
            .consensus
            .commit_verified_blocks(harness.now, blocks, None)
    );
    harness.run_until_idle();
}

/// The measurements of the last 15 s of `run_busy_lane`.
#[derive(Debug, Default)]
struct LaneUsage {
    bytes_per_ms: u64,
    /// The longest queue of the link.
    max_delay_ms: u64,
    /// The most bytes of admitted requests that were in no batch.
    max_backlog_bytes: usize,
}

/// Offers 600 kB/s for 20 s to the lane of one of 100 operators, whose link carries
/// `link_bytes_per_ms` to each peer.
fn run_busy_lane(link_bytes_per_ms: u64) -> LaneUsage {
    let mut harness = Harness::start_with_members(1, 100);
    let mut usage = LaneUsage::default();
    let (mut idle_ms, mut sent_bytes, mut backlog_bytes) = (0, 0, 0);
    let (mut echoes, mut echo_delay_ms) = (VecDeque::new(), 0);
    for step in 0..2_000 {
        let now_ms = harness.now.monotonic_ms;
        if harness.consensus.compute_admission_budget(harness.now) > 0 {
            let request = build_request(step, 5_870);
            harness.consensus.submit_request(&request);
            backlog_bytes += request.len();
        }
        harness.advance_time(10);
        for body in harness.take_sent(Some) {
            idle_ms = idle_ms.max(now_ms);
            match body {
                Body::Batch(batch) => {
                    idle_ms += batch.payload.len() as u64 / link_bytes_per_ms;
                    sent_bytes += u64::from(step >= 500) * batch.payload.len() as u64;
                    let requests = split_payload(&batch.payload).flatten();
                    backlog_bytes -= requests.map(<[u8]>::len).sum::<usize>();
                    commit_batch(&mut harness, &batch);
                }
                Body::Progress(_) => echoes.push_back((idle_ms, idle_ms - now_ms)),
                _ => {}
            }
        }
        while let Some((_, delay_ms)) = echoes.pop_front_if(|(due_ms, _)| *due_ms <= now_ms) {
            echo_delay_ms = delay_ms;
        }
        let progress = Progress {
            sent_ms: now_ms as u16,
            echoes_ms: vec![
                None,
                Some((now_ms as u16).wrapping_sub(echo_delay_ms as u16)),
            ],
            ..Progress::default()
        };
        harness.deliver_message(2 + step as u16 % 20, Body::Progress(progress));
        if step >= 500 {
            usage.max_delay_ms = usage.max_delay_ms.max(idle_ms.saturating_sub(now_ms));
            usage.max_backlog_bytes = usage.max_backlog_bytes.max(backlog_bytes);
        }
    }
    usage.bytes_per_ms = sent_bytes / 15_000;
    usage
}

#[test]
fn pace_busy_lane_by_its_link() {
    let usage = run_busy_lane(250);
    assert!(
        usage.bytes_per_ms >= 175 && usage.max_delay_ms <= 250,
        "{usage:?}"
    );
    let usage = run_busy_lane(10_000);
    assert!(usage.bytes_per_ms >= 590, "{usage:?}");
}

#[test]
fn limit_backlog_of_busy_lane_by_its_link() {
    // The link sends the backlog within 1.5 s.
    let usage = run_busy_lane(250);
    assert!(usage.max_backlog_bytes <= 250 * 1_500, "{usage:?}");
}
