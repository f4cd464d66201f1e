//! Chains of certified blocks that grow over many views without a commit.

use vidalia_consensus::*;

use crate::harness::*;

#[test]
fn fetch_long_chain_that_no_peer_has_committed() {
    for block_count in [33, 200] {
        let mut harness = Harness::start_fresh(3);
        let mut blocks = Vec::new();
        for view in 1..=block_count {
            blocks.push(harness.build_block(blocks.last(), view, 1));
        }
        blocks.push(harness.build_block(blocks.last(), block_count, 2));
        harness.deliver_message(0, Body::Certificate(certify_block(blocks.last().unwrap())));
        for block in blocks.into_iter().rev() {
            harness.deliver_reports(&[1, 2], [0; 4]);
            harness.advance_time(100);
            let expected = Body::BlockRequest(block.compute_hash(&REGISTRY_ID));
            let requests = harness.take_sent(|body| (body == expected).then_some(()));
            assert!(
                !requests.is_empty(),
                "no request for height {}",
                block.height
            );
            harness.deliver_message(1, Body::Block(block.into()));
        }
        assert_eq!(harness.commits.len() as u64, block_count);
        assert!(harness.consensus.is_voting());
    }
}

#[test]
fn vote_only_for_empty_blocks_after_a_few_rounds_without_a_commit() {
    let mut harness = Harness::start_fresh(3);
    let mut nonce = 0;
    for view in (1..40).filter(|view| view % 4 != 3) {
        for index in 1..=3 {
            nonce += 1;
            let mut block = harness.build_block(None, view, index);
            let batch = build_batch(block.proposer.0, 1, &build_request(nonce, 0));
            block.batches.push(build_reference(&batch));
            harness.deliver_block(&block, Some(build_opening(view)));
            harness.deliver_message(block.proposer.0, Body::Batch(batch));
            harness.advance_time(100);
        }
        let empty = harness.build_block(None, view, 4);
        harness.deliver_block(&empty, Some(build_opening(view)));
        assert_eq!(harness.take_votes().pop(), Some(build_vote(&empty)));
    }
    let batch_count: usize = harness.voted.iter().map(|(_, batches)| batches.len()).sum();
    assert!(
        (1..=6).contains(&batch_count),
        "logged {batch_count} batches"
    );
}
