//! Proposals: changes that take effect when a quorum of the current committee approves them.
//!
//! Proofs of possession of added operators are verified only by the approval that completes the
//! quorum, so a minority cannot make execution verify any.

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vidalia_types::{Committee, Hash, OperatorId, Outcome, encode};

use crate::{
    Change, Governance, GovernanceError, Proposal, SiteTable,
    governance::Expense,
    roster::{check_addresses, check_text, set_addresses},
};

/// Longest time from a proposal's submission to its expiry.
pub const MAX_PROPOSAL_LIFETIME_MS: u64 = 30 * 24 * 3_600_000;
/// Most open proposals of one proposer. A further one replaces the proposer's oldest.
pub(crate) const MAX_OPEN_PROPOSALS: usize = 4;
/// Most closed proposals that stay listed until they expire.
pub(crate) const MAX_CLOSED_PROPOSALS: usize = 32;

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
    fn is_open(&self) -> bool {
        self.status == ProposalStatus::Open
    }

    pub fn remove_departed_approvers(&mut self, committee: &Committee) {
        if self.is_open() {
            self.approvers
                .retain(|&operator| committee.find_index(operator).is_some());
        }
    }
}

/// Returns the index of the oldest of `proposals` that `is_counted` selects, if it selects `limit`.
fn find_excess(
    proposals: &[ProposalState],
    limit: usize,
    is_counted: impl Fn(&ProposalState) -> bool,
) -> Option<usize> {
    let count = proposals
        .iter()
        .filter(|proposal| is_counted(proposal))
        .count();
    proposals
        .iter()
        .position(is_counted)
        .filter(|_| count >= limit)
}

/// Lets `proposer` open one more proposal. At its limit, its oldest passes to an approver that is
/// below the limit: whoever submits a proposal first must not be able to delete its approvals.
fn release_oldest_proposal(proposals: &mut Vec<ProposalState>, proposer: OperatorId) {
    let find_oldest = |operator| {
        find_excess(proposals, MAX_OPEN_PROPOSALS, |state| {
            state.is_open() && state.proposer == operator
        })
    };
    let Some(index) = find_oldest(proposer) else {
        return;
    };
    let mut approvers = proposals[index].approvers.iter().copied();
    match approvers.find(|approver| find_oldest(*approver).is_none()) {
        Some(approver) => proposals[index].proposer = approver,
        None => drop(proposals.remove(index)),
    }
}

impl Governance {
    /// Checks `proposal` as execution does at time `now_ms`. It verifies no key and no site limit.
    pub fn check_proposal(&self, now_ms: u64, proposal: &Proposal) -> Result<(), GovernanceError> {
        let earliest_ms = now_ms.saturating_add(1);
        let latest_ms = now_ms.saturating_add(MAX_PROPOSAL_LIFETIME_MS);
        let actual_ms = proposal.expires_at_ms;
        if !(earliest_ms..=latest_ms).contains(&actual_ms) {
            return Err(GovernanceError::InvalidExpiry {
                earliest_ms,
                latest_ms,
                actual_ms,
            });
        }
        self.check_change(&proposal.change)
    }

    fn check_change(&self, change: &Change) -> Result<(), GovernanceError> {
        let required = change.get_first_version();
        if !self.rules.has_version(required) {
            return Err(GovernanceError::InactiveVersion(required));
        }
        match change {
            Change::Membership { added, removed } => self.state.roster.check_change(added, removed),
            Change::Address {
                operator,
                peer_address,
                api_url,
            } => {
                self.find_identity(*operator)
                    .ok_or(GovernanceError::UnknownOperator(*operator))?;
                Ok(check_addresses(peer_address, api_url)?)
            }
            Change::AddSite(site) => Ok(check_text("site name", &site.name)?),
            Change::SiteLimits { .. } | Change::Refresh => Ok(()),
            Change::ProtocolVersion(version) => self.check_next_version(*version),
        }
    }

    pub(crate) fn open_proposal(
        &mut self,
        now_ms: u64,
        proposer: OperatorId,
        proposal: &Proposal,
        sites: &mut dyn SiteTable,
    ) -> Result<(), GovernanceError> {
        self.require_member(proposer)?;
        let id = proposal.compute_id();
        if !self.state.proposals.iter().any(|state| state.id == id) {
            self.charge_operator(now_ms, proposer, Expense::Proposal)?;
            self.check_proposal(now_ms, proposal)?;
            self.store_blob(encode(proposal));
            let proposals = &mut self.edit_state().proposals;
            release_oldest_proposal(proposals, proposer);
            proposals.push(ProposalState {
                id,
                proposer,
                expires_at_ms: proposal.expires_at_ms,
                approvers: BTreeSet::new(),
                status: ProposalStatus::Open,
            });
        }
        self.approve_proposal(now_ms, proposer, id, sites)
    }

    pub(crate) fn approve_proposal(
        &mut self,
        now_ms: u64,
        approver: OperatorId,
        id: Hash,
        sites: &mut dyn SiteTable,
    ) -> Result<(), GovernanceError> {
        self.require_member(approver)?;
        let index = self
            .state
            .proposals
            .iter()
            .position(|state| state.id == id && state.is_open() && now_ms < state.expires_at_ms)
            .ok_or(GovernanceError::UnknownProposal(id))?;
        let approvers = &self.state.proposals[index].approvers;
        let is_repeated = approvers.contains(&approver);
        // A repeated approval completes a quorum that has shrunk with the committee.
        let has_quorum =
            approvers.len() + usize::from(!is_repeated) >= self.state.committee.get_quorum();
        if is_repeated && !has_quorum {
            return Err(GovernanceError::Redundant);
        }
        self.edit_state().proposals[index]
            .approvers
            .insert(approver);
        if has_quorum {
            let proposal: Proposal = self.decode_blob(&id);
            let status = self
                .apply_change(&proposal.change, sites)
                .map_or_else(ProposalStatus::Failed, |()| ProposalStatus::Applied);
            let proposals = &mut self.edit_state().proposals;
            let closed = ProposalState {
                status,
                ..proposals.remove(index)
            };
            if let Some(index) =
                find_excess(proposals, MAX_CLOSED_PROPOSALS, |state| !state.is_open())
            {
                proposals.remove(index);
            }
            proposals.push(closed);
        }
        Ok(())
    }

    fn apply_change(&mut self, change: &Change, sites: &mut dyn SiteTable) -> Result<(), Outcome> {
        self.check_change(change)
            .map_err(|error| error.get_outcome())?;
        let state = self.edit_state();
        match change {
            Change::Membership { added, removed } => {
                state
                    .roster
                    .apply_change(added, removed)
                    .map_err(|error| error.get_outcome())?;
                state.update_operators();
            }
            Change::Address {
                operator,
                peer_address,
                api_url,
            } => {
                let next_committee = state
                    .ceremony
                    .iter_mut()
                    .map(|ceremony| &mut ceremony.committee);
                let committees = next_committee.chain([&mut state.committee]);
                let member_lists =
                    committees.map(|committee| &mut Arc::make_mut(committee).members);
                for members in member_lists.chain([Arc::make_mut(&mut state.roster.members)]) {
                    set_addresses(members, *operator, peer_address, api_url);
                }
            }
            Change::AddSite(site) => sites.add_site(site)?,
            Change::SiteLimits { site, limits } => sites.set_site_limits(*site, *limits)?,
            Change::Refresh => state.is_refresh_approved = true,
            Change::ProtocolVersion(version) => self.schedule_version(*version),
        }
        Ok(())
    }

    /// Removes expired proposals, and open ones whose proposer has left the committee.
    pub(crate) fn expire_proposals(&mut self, now_ms: u64) {
        let committee = self.state.committee.clone();
        let is_live = |state: &ProposalState| {
            now_ms < state.expires_at_ms
                && (!state.is_open() || committee.find_index(state.proposer).is_some())
        };
        if !self.state.proposals.iter().all(is_live) {
            self.edit_state().proposals.retain(is_live);
        }
    }
}
