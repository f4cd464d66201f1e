//! The bytes that members can fetch from one operator.

use vidalia_consensus::*;
use vidalia_types::*;

use crate::{harness::*, leading::take_proposal};

/// Delivers `request` from each of `peers` every 10 ms for `duration_ms`, and returns the bytes of
/// the blocks and batches that are sent.
fn measure_served_bytes(
    harness: &mut Harness,
    peers: &[u16],
    request: &Body,
    duration_ms: u64,
) -> usize {
    let measure_step = |_| {
        (peers.iter()).for_each(|peer| harness.deliver_message(*peer, request.clone()));
        harness.advance_time(10);
        harness.take_sent(|body| {
            matches!(body, Body::Block(_) | Body::Batch(_)).then(|| encode(&body).len())
        })
    };
    (0..duration_ms / 10).flat_map(measure_step).sum()
}

#[test]
fn serve_largest_block_three_times_in_two_rounds() {
    let mut harness = Harness::start_fresh(3);
    let block = Block {
        batches: vec![build_reference(&build_batch(1, 1, &build_request(0, 0))); 512],
        ..harness.build_block(None, 0, 1)
    };
    harness.deliver_message(0, Body::Certificate(certify_block(&block)));
    harness.deliver_message(0, Body::Block(block.clone().into()));
    let request = Body::BlockRequest(block.compute_hash(&REGISTRY_ID));
    for peer in [1, 2] {
        let block_count =
            measure_served_bytes(&mut harness, &[peer], &request, 2_000) / encode(&block).len();
        // The burst adds 1 s.
        assert!((44..=46).contains(&block_count), "{block_count} blocks");
    }
}

#[test]
fn share_rate_of_proposed_batches_among_voters() {
    let mut harness = Harness::start_with_members(0, 100);
    let batch = build_batch(1, 1, &build_request(0, 30_000));
    harness.deliver_message(1, Body::Batch(batch.clone()));
    harness.advance_time(1_000);
    for operator in 1..67 {
        let (view, highest) = (View(0), Box::default());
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
    let block = take_proposal(&mut harness).unwrap();
    let query = BatchQuery {
        lane: OperatorId(1),
        sequence: 1,
        digest: Some(block.batches[0].digest),
    };
    let request = Body::BatchRequest(vec![query; 100]);
    let faulty_bytes = measure_served_bytes(&mut harness, &Vec::from_iter(1..=33), &request, 10);
    assert!(faulty_bytes < 26_000_000, "{faulty_bytes} bytes");
    let honest_bytes = measure_served_bytes(&mut harness, &[34], &request, 10);
    assert!(honest_bytes > 500_000, "{honest_bytes} bytes");
}
