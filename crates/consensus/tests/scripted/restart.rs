use vidalia_consensus::*;
use vidalia_types::*;

use crate::harness::*;

/// Returns the reply of a peer that knows nothing, to the operator's latest probe.
fn build_reply(harness: &mut Harness) -> ProbeReply {
    let nonces = harness.take_sent(|body| {
        if let Body::ProbeRequest { nonce } = body {
            Some(nonce)
        } else {
            None
        }
    });
    ProbeReply {
        nonce: nonces[0],
        is_authoritative: true,
        view_certificate: ComplaintCertificate::default(),
        highest: QuorumCertificate::default(),
        last_certificate: None,
        last_vote: None,
    }
}

fn deliver_replies(harness: &mut Harness, operators: &[u16], reply: &ProbeReply) {
    for operator in operators {
        harness.deliver_message(*operator, Body::ProbeReply(Box::new(reply.clone())));
    }
    harness.advance_time(30);
}

#[test]
fn repeat_same_vote_after_restart() {
    let mut before = Harness::start_fresh(3);
    let block = before.extend_chain(None, 2, 0);
    let mut harness = Harness::start_operator(3, before.safety, before.voted, false);
    let reply = build_reply(&mut harness);
    deliver_replies(&mut harness, &[0, 1, 2], &reply);
    harness.deliver_block(
        &Block {
            timestamp_ms: block.timestamp_ms + 1,
            ..block.clone()
        },
        None,
    );
    assert_eq!(harness.take_votes(), [build_vote(&block)]);
}

#[test]
fn detect_rollback_only_from_own_signature() {
    for (signer, is_vote_log_incomplete) in [(3, true), (0, false)] {
        let mut harness = Harness::start_operator(3, SafetyState::default(), Vec::new(), false);
        let data = build_vote(&harness.build_block(None, 0, 1));
        let reply = ProbeReply {
            last_vote: Some((data, sign_statement(signer, Statement::Vote(data)))),
            ..build_reply(&mut harness)
        };
        deliver_replies(&mut harness, &[0, 1, 2], &reply);
        assert_eq!(
            (
                harness.safety.is_vote_log_incomplete,
                harness.consensus.is_voting()
            ),
            (is_vote_log_incomplete, !is_vote_log_incomplete)
        );
    }
}

#[test]
fn lock_on_reported_certificate_and_skip_its_next_rounds() {
    let mut harness = Harness::start_fresh(3);
    let signed = harness.build_block(None, 0, 1);
    let child = harness.build_block(Some(&signed), 0, 2);
    harness.deliver_message(0, Body::Block(signed.clone().into()));
    let (now, view_certificate) = (harness.now, ComplaintCertificate::default());
    let mut forged = child.parent;
    forged.data.round.index = 9;
    for (peer, highest, expected) in [
        (1, forged, false),
        (4, child.parent, false),
        (0, child.parent, true),
    ] {
        let is_adopted = (harness.consensus).try_adopt_certificates(
            now,
            OperatorId(peer),
            &view_certificate,
            &highest,
        );
        assert_eq!(is_adopted, expected, "operator {peer}");
    }
    assert_eq!(harness.consensus.skip_forgotten_rounds().index, 5);
    harness.deliver_block(&signed, None);
    harness.deliver_block(&child, None);
    assert_eq!(harness.take_votes(), []);
    assert_eq!(
        (harness.safety.lock, harness.safety.last_vote.round.index),
        (child.parent, 5)
    );
}

#[test]
fn confirm_only_after_earlier_proposals_have_expired_and_with_a_witness() {
    let mut harness = Harness::start_fresh(3);
    let now_ms = harness.now.monotonic_ms;
    // Four leader timeouts, and the lead of a block over an honest clock.
    for (uptime_ms, is_missing, expected) in [
        (2_900, false, false),
        (2_901, false, true),
        (9_000, true, false),
    ] {
        harness.consensus.set_witness_missing(is_missing);
        let report = (harness.consensus).try_report_certificates(now_ms, OperatorId(0), uptime_ms);
        assert_eq!(report.unwrap().2, expected, "uptime {uptime_ms} ms");
    }
}

/// An operator that followed commits without voting has no certificate after a restart.
#[test]
fn reply_as_authoritative_only_with_a_certificate_of_the_signed_block() {
    let builder = Harness::start_fresh(3);
    let signed = builder.build_block(None, 0, 1);
    let certificate = builder.build_block(Some(&signed), 0, 2).parent;
    let mut harness = Harness::start_with_parameters(3, 4, Parameters::default(), |start| {
        start
            .position
            .advance_to(&signed, certificate.data.block_hash);
        start.min_parent_round = signed.round;
    });
    for expected in [false, true] {
        harness.deliver_message(0, Body::ProbeRequest { nonce: 1 });
        let replies = harness.take_sent(|body| match body {
            Body::ProbeReply(reply) => Some(reply.is_authoritative),
            _ => None,
        });
        assert_eq!(replies, [expected]);
        harness.deliver_message(1, Body::Certificate(certificate));
    }
}

#[test]
fn abstain_until_commit_above_fence() {
    let mut harness = Harness::start_operator(
        3,
        SafetyState {
            is_vote_log_incomplete: true,
            ..SafetyState::default()
        },
        Vec::new(),
        false,
    );
    let reply = build_reply(&mut harness);
    let block = harness.extend_chain(None, 10, 30);
    deliver_replies(&mut harness, &[0, 1], &reply);
    deliver_replies(
        &mut harness,
        &[2],
        &ProbeReply {
            nonce: 1,
            ..reply.clone()
        },
    );
    deliver_replies(
        &mut harness,
        &[2],
        &ProbeReply {
            is_authoritative: false,
            ..reply.clone()
        },
    );
    let block = harness.extend_chain(Some(block), 10, 30);

    // Round 19 is certified, so the fence is 21; the proposal of round 24 commits round 22.
    deliver_replies(&mut harness, &[2], &reply);
    let block = harness.extend_chain(Some(block), 3, 30);
    assert!(harness.take_votes().is_empty());
    let block = harness.extend_chain(Some(block), 1, 60);
    assert_eq!(harness.take_votes(), [build_vote(&block)]);
}

#[test]
fn confirm_vote_log_of_newcomer_only_by_a_commit_above_its_fence() {
    let safety = SafetyState {
        is_vote_log_incomplete: true,
        ..SafetyState::default()
    };
    let mut harness = Harness::start_operator(4, safety, Vec::new(), false);
    let reply = build_reply(&mut harness);
    let block = harness.extend_chain(None, 20, 30);
    // Round 19 is certified, so the fence is 21; the proposal of round 24 commits round 22.
    deliver_replies(&mut harness, &[0, 1, 2], &reply);
    let block = harness.extend_chain(Some(block), 3, 30);
    assert!(harness.safety.is_vote_log_incomplete);
    harness.extend_chain(Some(block), 1, 0);
    assert!(!harness.safety.is_vote_log_incomplete);
}

/// Only the last block of a commit is logged with the certificate, which catch-up needs.
#[test]
fn commit_again_after_crash_within_commit_of_several_blocks() {
    let mut before = Harness::start_fresh(3);
    let first = before.extend_chain(None, 1, 10);
    let second = before.build_block(Some(&first), 1, 1);
    before.deliver_block(&second, Some(build_opening(1)));
    let certificate = certify_block(&before.build_block(Some(&second), 1, 2));
    before.deliver_message(1, Body::Certificate(certificate));
    assert_eq!(before.commits.len(), 2);

    let harness = Harness::start_operator(3, before.safety, before.voted, false);
    let certificates = Vec::from_iter(harness.commits.iter().map(|commit| commit.certificate));
    assert_eq!(certificates, [None, Some(certificate)]);
}

/// A newcomer without a log needs these replies before it reports ready.
#[test]
fn answer_probe_of_newcomer() {
    let mut harness = Harness::start_fresh(3);
    let block = harness.extend_chain(None, 3, 100);
    harness.deliver_message(9, Body::ProbeRequest { nonce: 7 });
    let replies = harness.take_sent(|body| match body {
        Body::ProbeReply(reply) => Some((reply.nonce, reply.highest, reply.last_vote)),
        _ => None,
    });
    assert_eq!(replies, [(7, block.parent, None)]);
}
