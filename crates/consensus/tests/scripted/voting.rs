use vidalia_consensus::*;
use vidalia_crypto::{Bls, SignatureScheme};
use vidalia_governance::testing::derive_vote_key;
use vidalia_types::*;

use crate::harness::*;

type Mutation = fn(&mut Block);

#[test]
fn commit_parent_of_consecutive_round_only() {
    let mut harness = Harness::start_fresh(3);
    let first = harness.extend_chain(None, 1, 0);
    let second = harness.build_block(Some(&first), 1, 1);
    harness.deliver_block(&second, Some(build_opening(1)));
    let third = harness.build_block(Some(&second), 1, 2);
    harness.deliver_block(&third, None);
    assert_eq!(harness.take_votes().len(), 3);
    assert!(harness.commits.is_empty());

    harness.deliver_message(2, Body::Certificate(certify_block(&third)));
    let commits: Vec<_> = harness
        .commits
        .iter()
        .map(|commit| (commit.block.height.0, commit.certificate.is_some()))
        .collect();
    assert_eq!(commits, [(1, false), (2, true)]);
}

#[test]
fn repeat_first_vote_for_conflicting_proposal() {
    let mut harness = Harness::start_fresh(3);
    let block = harness.extend_chain(None, 1, 0);
    harness.deliver_block(
        &Block {
            timestamp_ms: block.timestamp_ms + 1,
            ..block.clone()
        },
        None,
    );
    assert_eq!(harness.take_votes(), [build_vote(&block); 2]);
}

#[test]
fn refuse_each_kind_of_invalid_proposal() {
    let mutations: [(&str, Mutation); 10] = [
        ("not the leader", |block| block.proposer = OperatorId(1)),
        ("skipped round", |block| block.round.index += 1),
        ("skipped height", |block| block.height.0 += 1),
        ("timestamp of the parent", |block| block.timestamp_ms -= 100),
        ("timestamp ahead", |block| block.timestamp_ms += 5_000),
        ("other epoch", |block| block.epoch = Epoch(1)),
        ("no activation", |block| block.activates = false),
        ("early final block", |block| block.is_final = true),
        ("certificate below the quorum", |block| {
            block.parent.votes = sign_jointly(&[0, 1], Statement::Vote(block.parent.data))
        }),
        ("unknown lane", |block| {
            block.batches.push(BatchReference {
                lane: OperatorId(9),
                digest: BatchDigest::default(),
            })
        }),
    ];
    for (name, mutate) in mutations
        .into_iter()
        .chain([("valid", (|_| ()) as Mutation)])
    {
        let mut harness = Harness::start_fresh(3);
        let parent = harness.extend_chain(None, 1, 100);
        let mut block = harness.build_block(Some(&parent), 0, 2);
        mutate(&mut block);
        harness.deliver_block(&block, None);
        harness.advance_time(100);
        assert_eq!(
            harness.take_votes().len(),
            if name == "valid" { 2 } else { 1 },
            "{name}"
        );
    }
}

#[test]
fn refuse_stale_timestamp() {
    let mut harness = Harness::start_fresh(3);
    let block = harness.build_block(None, 0, 1);
    harness.advance_time(3_000);
    harness.deliver_block(&block, None);
    assert!(harness.take_votes().is_empty());
}

/// Readers add 500 ms to their clock, and the voter's may be 250 ms ahead of that.
#[test]
fn delay_vote_until_the_timestamp_is_within_the_bound_of_the_slowest_reader() {
    let mut harness = Harness::start_fresh(3);
    let mut block = harness.build_block(None, 0, 1);
    block.timestamp_ms += 260;
    harness.deliver_block(&block, None);
    assert!(harness.take_votes().is_empty());
    harness.advance_time(10);
    assert_eq!(harness.take_votes(), [build_vote(&block)]);
}

#[test]
fn answer_opening_below_lock_with_certificate() {
    let mut harness = Harness::start_fresh(3);
    let second = harness.extend_chain(None, 2, 0);
    harness.take_votes();
    harness.deliver_block(&harness.build_block(None, 1, 1), Some(build_opening(1)));
    let replies = harness
        .take_sent(|body| matches!(body, Body::Vote { .. } | Body::Certificate(_)).then_some(body));
    assert!(
        !replies.is_empty()
            && replies
                .iter()
                .all(|reply| *reply == Body::Certificate(second.parent)),
        "{replies:?}"
    );
}

#[test]
fn require_opening_within_first_rounds_of_view() {
    for (index, has_opening, expected_count) in [(1, false, 0), (4, true, 1), (5, true, 0)] {
        let mut harness = Harness::start_fresh(3);
        harness.deliver_message(2, Body::ViewCertificate(build_opening(1).view_certificate));
        harness.deliver_block(
            &harness.build_block(None, 1, index),
            has_opening.then(|| build_opening(1)),
        );
        assert_eq!(harness.take_votes().len(), expected_count, "index {index}");
    }
}

#[test]
fn end_epoch_at_the_handover_of_a_final_block() {
    let mut harness = Harness::start_fresh(3);
    harness
        .consensus
        .set_executed_state(harness.now, Height(0), &Harness::build_schedule(), true);
    let last = Block {
        is_final: true,
        ..harness.build_block(None, 0, 1)
    };
    harness.deliver_block(&last, None);
    harness.deliver_block(&harness.build_block(Some(&last), 0, 2), None);
    let data = harness.take_votes()[1];
    assert_eq!(
        (data.height, data.block_hash),
        (last.height, last.compute_hash(&REGISTRY_ID))
    );

    harness.deliver_message(
        0,
        Body::Certificate(QuorumCertificate {
            data,
            votes: sign_jointly(&[0, 1, 2], Statement::Vote(data)),
        }),
    );
    assert_eq!(harness.consensus.find_final_block().unwrap().0, &last);
    let handover = vidalia_types::Handover {
        id: last.get_restart_id(),
        height: last.height,
        hash: data.block_hash,
    };
    let mut other_restart = handover;
    other_restart.id.number += 1;
    harness.consensus.sign_handover(handover);
    for (sender, statement) in [(0, handover), (1, other_restart), (2, handover)] {
        assert!(!harness.consensus.has_ended() && harness.commits.is_empty());
        let data = statement.build_vote();
        let signature = sign_jointly(&[sender], Statement::Vote(data)).signature;
        harness.deliver_message(sender, Body::Handover { data, signature });
    }
    assert!(harness.consensus.has_ended());
    assert_eq!(harness.commits.len(), 1);
    assert_eq!(
        harness.commits[0].certificate.unwrap().data,
        handover.build_vote()
    );
}

#[test]
fn accept_only_certified_linked_blocks_from_catch_up() {
    let mut harness = Harness::start_fresh(3);
    let first = harness.build_block(None, 0, 1);
    let second = harness.build_block(Some(&first), 0, 2);
    let certificate = certify_block(&harness.build_block(Some(&second), 0, 3));
    let unsigned = QuorumCertificate {
        votes: second.parent.votes,
        ..certificate
    };
    assert!(!harness.consensus.verify_commit(harness.now, &unsigned));
    assert!(harness.consensus.verify_commit(harness.now, &certificate));
    for (blocks, is_valid) in [(vec![&second], false), (vec![&first, &second], true)] {
        let mut harness = Harness::start_fresh(3);
        let add_hash = |block: &Block| (block.compute_hash(&REGISTRY_ID), block.clone().into());
        let blocks = blocks.into_iter().map(add_hash).collect();
        assert_eq!(
            harness
                .consensus
                .commit_verified_blocks(harness.now, blocks, Some(certificate)),
            is_valid
        );
        assert_eq!(
            harness.consensus.get_committed_height().0,
            if is_valid { 2 } else { 0 }
        );
    }
}

#[test]
fn refuse_certificate_of_other_registry_or_epoch() {
    for (registry_id, epoch, expected_commit_count) in [
        (REGISTRY_ID, Epoch(0), 1),
        (REGISTRY_ID, Epoch(1), 0),
        (RegistryId([8; 32]), Epoch(0), 0),
    ] {
        let mut harness = Harness::start_fresh(3);
        let mut certificate = certify_block(&harness.extend_chain(None, 2, 10));
        let message = Statement::Vote(certificate.data).build_message(&registry_id, epoch);
        let sign = |id| Bls.sign(&derive_vote_key(OperatorId(id)), CONSENSUS_DST, &message);
        certificate.votes.signature = Bls.aggregate(&[0, 1, 2].map(sign)).unwrap();
        harness.deliver_message(0, Body::Certificate(certificate));
        assert_eq!(harness.commits.len(), expected_commit_count);
    }
}
