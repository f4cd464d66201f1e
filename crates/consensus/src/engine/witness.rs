//! What consensus contributes to the confirmation of an operator without a witness.

use vidalia_types::{
    ComplaintCertificate, Now, OperatorId, QuorumCertificate, Round, limits::MAX_CLOCK_LEAD_MS,
};

use super::Consensus;
use crate::safety;

impl Consensus {
    /// While `is_missing`, the lock may lack forgotten votes, so no reply is authoritative.
    pub fn set_witness_missing(&mut self, is_missing: bool) {
        self.overrides.is_witness_missing = is_missing;
    }

    /// Returns whether the view and the highest certificate cover the own votes and signed block.
    pub(super) fn is_authoritative(&self) -> bool {
        self.context.own_member.is_some()
            && self.probe.is_none()
            && !self.overrides.is_witness_missing
            && safety::covers_signed_block(self.chain.highest.data.round, self.min_parent_round)
    }

    /// Returns the view and the highest certificate for `peer`, unless it asks too often. The flag
    /// says that they are authoritative, and that this operator will vote for no proposal that an
    /// honest one has accepted over `uptime_ms` ago.
    pub fn try_report_certificates(
        &mut self,
        now_ms: u64,
        peer: OperatorId,
        uptime_ms: u64,
    ) -> Option<(ComplaintCertificate, QuorumCertificate, bool)> {
        if !self.probe_budgets.try_take(now_ms, peer, 1) {
            return None;
        }
        let is_settled = self.is_authoritative()
            && self.voter.try_expire_proposals(
                &self.context,
                now_ms,
                (self.monitor.get_timeout_ms(), self.chain.committed.height),
                (peer, uptime_ms.saturating_sub(MAX_CLOCK_LEAD_MS)),
            );
        Some((self.safety.view_certificate, self.chain.highest, is_settled))
    }

    /// Adopts the certificates that `peer` has reported. Returns false if it is no member, or if one
    /// of them is news but invalid.
    pub fn try_adopt_certificates(
        &mut self,
        now: Now,
        peer: OperatorId,
        view_certificate: &ComplaintCertificate,
        highest: &QuorumCertificate,
    ) -> bool {
        let sender = self.context.committee.find_index(peer);
        sender.filter(|_| !self.has_ended()).is_some_and(|sender| {
            self.handle_view_certificate(now, sender, view_certificate)
                && self.handle_certificate(now, sender, highest)
        })
    }

    /// Applies `safety::skip_forgotten_rounds`, and returns the fence.
    pub fn skip_forgotten_rounds(&mut self) -> Round {
        if self.context.own_member.is_none() {
            return safety::compute_fence(self.get_view(), self.chain.highest.data.round);
        }
        let fence = safety::skip_forgotten_rounds(&mut self.safety, self.chain.highest);
        self.context.persist_state(&self.safety, None, None);
        fence
    }

    /// Iterates over the other members that have sent something within a leader timeout.
    pub fn iterate_reachable_members(&self, now_ms: u64) -> impl Iterator<Item = OperatorId> {
        (self.peers)
            .iterate_live(now_ms, self.monitor.get_timeout_ms())
            .filter(|(member, _)| Some(*member) != self.context.own_member)
            .map(|(member, _)| self.context.get_operator(member))
    }
}
