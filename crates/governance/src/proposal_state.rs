//! What the ledger stores of one proposal.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vidalia_types::{Committee, Hash, OperatorId, Outcome};

/// Whether a proposal has reached its quorum, and with what result.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum ProposalStatus {
    Open,
    Applied,
    /// The change was invalid when the quorum was reached.
    Failed(Outcome),
    /// The roster, the protocol version or the value that it sets changed while it was open.
    Lapsed,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ProposalState {
    /// Leaf hash of the `Proposal`.
    pub id: Hash,
    pub proposer: OperatorId,
    pub expires_at_ms: u64,
    /// While the proposal is open, members of the current committee only.
    pub approvers: BTreeSet<OperatorId>,
    pub status: ProposalStatus,
}

impl ProposalState {
    pub(crate) fn is_open(&self) -> bool {
        self.status == ProposalStatus::Open
    }

    pub fn remove_departed_approvers(&mut self, committee: &Committee) {
        if self.is_open() {
            self.approvers
                .retain(|&operator| committee.find_index(operator).is_some());
        }
    }
}
