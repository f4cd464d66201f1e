//! Decides after a start whether the vote log is complete, and fences an operator whose is not.
//!
//! The operator asks every peer, with a nonce, for the latest vote of its own that the peer has
//! seen. A vote beyond the log, or a missing log, marks the log incomplete: the operator abstains until
//! a block beyond every round in which it can have voted is committed.
//!
//! A newcomer without a log does the same before it is a member. That commit shows that the epoch
//! had not ended when the process started, so the newcomer has voted in no later one.

use std::collections::BTreeSet;

use rand::RngExt;
use vidalia_types::{BlsSignature, QuorumCertificate, Round, SafetyState, VoteData};

use crate::{Body, ProbeReply, Statement, chain::Chain, context::Context, safety};

/// For each member, the latest evidence that it voted.
pub(crate) struct VoteEvidence {
    certificates: Vec<Option<QuorumCertificate>>,
    /// Not verified; the asker verifies its own signature.
    votes: Vec<Option<(VoteData, BlsSignature)>>,
}

impl VoteEvidence {
    pub fn new(member_count: usize) -> Self {
        Self {
            certificates: vec![None; member_count],
            votes: vec![None; member_count],
        }
    }

    /// A handover is no evidence, because the signed block records it instead of the vote log.
    pub fn record_certificate(&mut self, certificate: &QuorumCertificate) {
        if certificate.data.is_handover() {
            return;
        }
        for (member, latest) in self.certificates.iter_mut().enumerate() {
            if certificate.votes.signers >> member & 1 == 1
                && latest.is_none_or(|latest| latest.data.round < certificate.data.round)
            {
                *latest = Some(*certificate);
            }
        }
    }

    pub fn record_vote(&mut self, member: usize, data: VoteData, signature: BlsSignature) {
        if self.votes[member].is_none_or(|(latest, _)| latest.round < data.round) {
            self.votes[member] = Some((data, signature));
        }
    }

    pub fn get_evidence(
        &self,
        member: usize,
    ) -> (Option<QuorumCertificate>, Option<(VoteData, BlsSignature)>) {
        (self.certificates[member], self.votes[member])
    }
}

pub(crate) struct Probe {
    nonce: u128,
    timeout_ms: u64,
    resend_ms: u64,
    /// Members that replied in this epoch, and those among them that remember their own votes.
    repliers: BTreeSet<usize>,
    authoritative_repliers: BTreeSet<usize>,
    pub fence: Option<Round>,
}

impl Probe {
    pub fn new(context: &mut Context, now_ms: u64) -> Self {
        Self {
            nonce: context.rng.random(),
            timeout_ms: now_ms + context.timing.probe_timeout_ms,
            resend_ms: now_ms,
            repliers: BTreeSet::new(),
            authoritative_repliers: BTreeSet::new(),
            fence: None,
        }
    }

    pub fn is_awaited(&self, member: usize, reply: &ProbeReply) -> bool {
        reply.nonce == self.nonce && !self.authoritative_repliers.contains(&member)
    }

    /// Records an awaited `reply` whose view and highest certificate this operator has adopted.
    pub fn record_reply(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        safety: &mut SafetyState,
        member: usize,
        reply: &ProbeReply,
    ) {
        if reply.is_authoritative {
            self.authoritative_repliers.insert(member);
        }
        // Each member costs at most two checks, because no reply is awaited after an authoritative one.
        let is_new = self.repliers.insert(member) || reply.is_authoritative;
        let Some(own) = context
            .own_member
            .filter(|_| is_new && !safety.is_vote_log_incomplete)
        else {
            return;
        };
        let is_unrecorded = |data: &VoteData| data.round > safety.last_vote.round;
        let has_later_vote = reply.last_vote.is_some_and(|(data, signature)| {
            is_unrecorded(&data) && context.verify_signature(own, Statement::Vote(data), &signature)
        });
        let has_later_certificate =
            reply
                .last_certificate
                .is_some_and(|QuorumCertificate { data, votes }| {
                    is_unrecorded(&data)
                        && votes.signers >> own & 1 == 1
                        && context.verify_quorum(
                            now_ms,
                            Some(member),
                            Statement::Vote(data),
                            &votes,
                        )
                });
        if has_later_vote || has_later_certificate {
            tracing::warn!(last_vote = %safety.last_vote.round, "a peer holds a later vote than the log: the disk was rolled back");
            safety.is_vote_log_incomplete = true;
            context.persist_state(safety, None, None);
        }
    }

    /// Returns whether replies that show no later vote confirm the log.
    fn has_enough_replies(&self, context: &Context, now_ms: u64) -> bool {
        let have_all_replied = self.repliers.len() + 1 == context.get_member_count();
        let has_timed_out =
            now_ms >= self.timeout_ms && context.count_members(&self.repliers).has_honest_member();
        have_all_replied || has_timed_out
    }

    /// Repeats the question, and returns true once this operator may vote.
    pub fn try_finish(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        safety: &mut SafetyState,
        chain: &Chain,
    ) -> bool {
        let other_count = context.get_member_count() - 1;
        if !safety.is_vote_log_incomplete {
            if self.has_enough_replies(context, now_ms) {
                return true;
            }
        } else if let Some(fence) = self.fence {
            let has_passed =
                safety::try_pass_fence(safety, fence, chain.committed.round, chain.highest);
            if has_passed {
                context.persist_state(safety, None, None);
            }
            return has_passed;
        } else if context
            .count_members(&self.authoritative_repliers)
            .has_quorum()
        {
            let fence =
                safety::compute_fence(safety.view_certificate.view, chain.highest.data.round);
            tracing::info!(%fence, "abstaining until a later round commits");
            self.fence = Some(fence);
        }
        if now_ms >= self.resend_ms {
            self.resend_ms = now_ms + context.timing.probe_resend_ms;
            let (answered, own) = (&self.authoritative_repliers, context.own_member);
            for member in (0..=other_count)
                .filter(|member| !answered.contains(member) && Some(*member) != own)
            {
                context.send_message(member, Body::ProbeRequest { nonce: self.nonce });
            }
        }
        false
    }
}
