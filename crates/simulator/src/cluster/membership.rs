//! The administrators who add and remove operators.

use vidalia_governance::{Change, GovernanceOperation, Proposal, ProposalStatus};
use vidalia_types::OperatorId;

use super::{
    Cluster, image::create_operator, machine::Machine, membership_change::MembershipChange,
};
use crate::{OperatorSet, Violation};

const APPROVAL_INTERVAL_MS: u64 = 1_000;
const PROPOSAL_LIFETIME_MS: u64 = 3_600_000;

impl Cluster<'_> {
    /// Creates an operator with the next id, as `vidalia init` does. It does not run yet.
    pub fn create_newcomer(&mut self) -> OperatorId {
        let id = OperatorId(self.machines.len() as u16);
        let (_, disks) = create_operator(&mut self.rng, id);
        self.machines.push(Machine::new(id, disks));
        self.extend_reader_pools();
        id
    }

    /// Starts the newcomers `added`, unless they are stopped, and has the running members approve
    /// the change. It replaces any earlier change that they still approve.
    pub fn propose_membership(&mut self, added: &OperatorSet, removed: &OperatorSet) {
        self.membership_change = Some(MembershipChange {
            added: added.clone(),
            removed: removed.clone(),
            expires_at_ms: self.queue.now_ms + PROPOSAL_LIFETIME_MS,
            next_approval_ms: 0,
        });
    }

    /// Returns whether the committee of `operator` has the last proposed change.
    pub fn has_switched(&self, operator: OperatorId) -> bool {
        let governance = self.get_governance(operator);
        (self.membership_change.as_ref().zip(governance))
            .is_some_and(|(change, governance)| change.is_complete(&governance))
    }

    /// Has each member whose roster lacks the change submit its approval.
    pub(super) fn advance_membership(&mut self) -> Result<(), Violation> {
        let now_ms = self.queue.now_ms;
        let Some(change) =
            (self.membership_change.as_mut()).filter(|change| now_ms >= change.next_approval_ms)
        else {
            return Ok(());
        };
        change.next_approval_ms = now_ms + APPROVAL_INTERVAL_MS;
        let change = change.clone();
        for operator in &change.added {
            self.try_start_process(operator.0.into())?;
        }
        for operator in OperatorSet::from_iter(self.machines.iter().map(|machine| machine.operator))
        {
            if let Some(governance) = self.get_governance(operator)
                && governance.get_committee().find_index(operator).is_some()
                && !change.is_approved(&governance)
            {
                let (added, signatures) = (change.added.iter())
                    .map(|id| self.load_secrets(*id))
                    .map(|secrets| (secrets.identity.clone(), secrets.sign_identity()))
                    .unzip();
                let removed = change.removed.iter().copied().collect();
                let proposal = Proposal::new(
                    Change::Membership { added, removed },
                    change.expires_at_ms,
                    governance.compute_roster_id(),
                    signatures,
                );
                // The activation of a protocol version lapses the open proposals.
                let has_lapsed = (governance.build_summary().proposals.iter()).any(|summary| {
                    summary.id == proposal.compute_id() && summary.status == ProposalStatus::Lapsed
                });
                if let Some(next) = self.membership_change.as_mut().filter(|_| has_lapsed) {
                    next.expires_at_ms = change.expires_at_ms + 1;
                }
                self.submit_governance(
                    operator,
                    operator,
                    &GovernanceOperation::Propose(proposal),
                )?;
            }
        }
        Ok(())
    }
}
