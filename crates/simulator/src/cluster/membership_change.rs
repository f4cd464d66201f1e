//! A change of the roster that is in progress.

use vidalia_governance::Governance;
use vidalia_types::OperatorId;

use crate::OperatorSet;

/// A membership change that the members keep approving until it takes effect.
#[derive(Clone)]
pub(super) struct MembershipChange {
    pub added: OperatorSet,
    pub removed: OperatorSet,
    pub expires_at_ms: u64,
    pub next_approval_ms: u64,
}

impl MembershipChange {
    /// Returns whether exactly the `added` operators of the change satisfy `is_member`.
    fn is_reflected(&self, is_member: impl Fn(OperatorId) -> bool) -> bool {
        self.added.iter().all(|id| is_member(*id)) && !self.removed.iter().any(|id| is_member(*id))
    }

    pub(super) fn is_approved(&self, governance: &Governance) -> bool {
        let summary = governance.build_summary();
        self.is_reflected(|id| {
            let mut identities = summary.members.iter().chain(&summary.incoming);
            identities.any(|identity| identity.id == id) && !summary.leaving.contains(&id)
        })
    }

    pub fn is_complete(&self, governance: &Governance) -> bool {
        self.is_reflected(|id| governance.get_committee().find_index(id).is_some())
    }
}
