//! Faulty leaders.

use vidalia_consensus::{Body, Progress, Statement, safety::MAX_OPENING_INDEX};
use vidalia_replica::Message;
use vidalia_types::{OperatorId, Recipient, View, get_quorum};

use super::{
    adversary::Adversary,
    messages::{Outgoing, get_body, get_body_mut},
};
use crate::{Fault, LeaderMode, StallMode};

/// The greatest lag of a stale leader, in leader timeouts; voters refuse 4.
const STALE_TIMEOUTS: u64 = 3;

impl Adversary {
    /// Returns the time of a leader whose clock stands still until it lags as far as voters allow.
    pub(super) fn get_stale_time_ms(&self, unix_ms: u64) -> u64 {
        let oldest_ms = unix_ms.saturating_sub(STALE_TIMEOUTS * self.parameters.leader_timeout_ms);
        if self.is_leading() {
            self.proposal_unix_ms.max(oldest_ms)
        } else {
            unix_ms
        }
    }

    /// Returns whether `message` is a batch that a censoring leader ignores.
    pub(super) fn is_censored(&self, fault: &Fault, message: &Message) -> bool {
        self.is_leading()
            && matches!(get_body(message), Some(Body::Batch(batch)) if !fault.operators.contains(&batch.header.lane))
    }

    /// Never complains about a faulty leader, and with each progress report about an honest one.
    pub(super) fn collude_on_complaints(&mut self, fault: &Fault, outgoing: &mut Outgoing) {
        let has_faulty_leader = |view| {
            let governance = self.frontend.get_governance();
            governance.is_some_and(|governance| {
                fault
                    .operators
                    .contains(&governance.get_leader_schedule().get_leader(view))
            })
        };
        match get_body(&outgoing.message) {
            Some(&Body::Complaint { view, .. }) if has_faulty_leader(view) => {
                outgoing.recipients.clear()
            }
            Some(&Body::Progress(Progress { view, .. })) if !has_faulty_leader(view) => {
                let signature = self.sign_statement(Statement::Complaint(view));
                self.send_message(
                    Recipient::All,
                    self.wrap_body(Body::Complaint { view, signature }),
                );
            }
            _ => {}
        }
    }

    pub(super) fn tamper_as_leader(
        &self,
        fault: &Fault,
        mode: LeaderMode,
        outgoing: &mut Outgoing,
    ) {
        let body = get_body(&outgoing.message);
        let is_proposal = matches!(body, Some(Body::Proposal(_)));
        match mode {
            LeaderMode::NoProposal if is_proposal => outgoing.recipients.clear(),
            LeaderMode::DelayProposal { timeout_fraction } if is_proposal => {
                #[expect(
                    clippy::float_arithmetic,
                    reason = "one multiplication is reproducible"
                )]
                let delay_ms = timeout_fraction * self.parameters.leader_timeout_ms as f64;
                outgoing.delay_ms = delay_ms as u64;
            }
            // Progress reports keep the leader from being skipped as silent.
            LeaderMode::SendToSubset {
                honest_recipient_count,
            } if self.is_leading() && !matches!(body, Some(Body::Progress(_))) => {
                let subset = self.choose_subset(fault, honest_recipient_count);
                outgoing.recipients.retain(|peer| subset.contains(peer));
            }
            LeaderMode::Stall(mode) => self.stall_view(fault, mode, outgoing),
            _ => {}
        }
    }

    /// Returns the `count` honest operators that lead last after `view`.
    fn list_last_honest_leaders(&self, fault: &Fault, view: View, count: usize) -> Vec<OperatorId> {
        let Some(governance) = self.frontend.get_governance() else {
            return Vec::new();
        };
        let schedule = governance.get_leader_schedule();
        (view.0..view.0 + schedule.order.len() as u64)
            .rev()
            .map(|view| schedule.get_leader(View(view)))
            .filter(|leader| !fault.operators.contains(leader))
            .take(count)
            .collect()
    }

    fn stall_view(&self, fault: &Fault, mode: StallMode, outgoing: &mut Outgoing) {
        let honest_recipients = match get_body_mut(&mut outgoing.message) {
            Some(Body::Proposal(proposal))
                if proposal.block.round.index <= MAX_OPENING_INDEX + 1 =>
            {
                let count = match (proposal.opening.is_some(), mode) {
                    (true, StallMode::PublicOpening) => return,
                    (true, _) => {
                        get_quorum(self.peers.len() + 1).saturating_sub(fault.operators.len())
                    }
                    (false, mode) => usize::from(mode == StallMode::HiddenLock),
                };
                self.list_last_honest_leaders(fault, proposal.block.round.view, count)
            }
            Some(Body::NewView { highest, .. }) if mode == StallMode::HiddenLock => {
                return **highest = Default::default();
            }
            Some(Body::Vote { .. } | Body::Certificate(_) | Body::Block(_)) => Vec::new(),
            _ => return,
        };
        outgoing
            .recipients
            .retain(|peer| fault.operators.contains(peer) || honest_recipients.contains(peer));
    }
}
