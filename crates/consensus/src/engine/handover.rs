//! From the proposal of a final block to the handover that ends the epoch.
//!
//! After its commit no leader takes part. Each member stops voting, and repeats the commit and its own signature to
//! all until it has a quorum's. The caller decides whether it may sign.

use vidalia_crypto::ShareSet;
use vidalia_types::{Block, Handover, Height, Now, QuorumCertificate};

use super::Consensus;
use crate::{Body, Statement, safety};

impl Consensus {
    /// Returns when the final proposal that awaits this operator's vote has arrived.
    pub fn find_final_arrival_ms(&self) -> Option<u64> {
        let candidate = self.voter.candidate.as_ref()?;
        (candidate.block.is_final && self.voter.is_undecided()).then_some(candidate.received_ms)
    }

    /// A final proposal that arrives after `max_ms` gets no vote until a later call covers it.
    pub fn set_max_final_arrival_ms(&mut self, max_ms: Option<u64>) {
        self.overrides.max_final_arrival_ms = max_ms;
    }

    /// Returns the greatest height at which the latest proposal may be final and get a vote, or 0.
    pub(super) fn get_max_final_vote_height(&self) -> Height {
        match self.overrides.max_final_arrival_ms {
            Some(max_ms) if self.find_final_arrival_ms() > Some(max_ms) => Height(0),
            _ => self.get_max_final_height(),
        }
    }

    /// Returns the final block that awaits its handover, and the certificate that commits it.
    pub fn find_final_block(&self) -> Option<(&Block, QuorumCertificate)> {
        self.chain.find_final_block()
    }

    /// Returns whether no final block is known to be committed.
    pub(super) fn is_ordering(&self) -> bool {
        !self.has_ended() && self.find_final_block().is_none()
    }

    /// Returns whether this operator is a member that is known to have forgotten nothing.
    pub fn may_sign_handover(&self) -> bool {
        self.context.own_member.is_some() && self.is_vote_log_confirmed()
    }

    /// Signs `handover`, if this operator may and has not done so.
    pub fn sign_handover(&mut self, handover: Handover) {
        let member = self.context.own_member.filter(|_| self.may_sign_handover());
        let (data, votes) = (handover.build_vote(), &mut self.handover);
        if let Some(member) = member
            && handover.id.epoch == self.context.committee.epoch
            && votes.own.as_ref().is_none_or(|(own, ..)| *own != data)
        {
            let signature = self.context.sign_statement(Statement::Vote(data));
            votes.record_vote(member, data, signature);
            (votes.own, votes.resend_ms) = (Some((data, signature, ShareSet::new())), 0);
        }
    }

    pub(super) fn advance_handover(&mut self, now: Now) {
        let Some((_, commit)) = self.find_final_block() else {
            return;
        };
        let now_ms = now.monotonic_ms;
        if self.context.own_member.is_some()
            && safety::try_lock_final_commit(&mut self.safety, commit)
        {
            self.context.persist_state(&self.safety, None, None);
        }
        if now_ms >= self.handover.resend_ms && self.context.own_member.is_some() {
            self.handover.resend_ms = now_ms + self.context.timing.resend_ms;
            self.context.broadcast_message(Body::Certificate(commit));
            if let Some((data, signature, _)) = self.handover.own {
                (self.context).broadcast_message(Body::Handover { data, signature });
            }
        }
        if let Some(certificate) = self.handover.try_certify(&mut self.context) {
            self.adopt_certificate(now, &certificate);
            (self.context).broadcast_message(Body::Certificate(certificate));
        }
    }
}
