//! Proposals: changes that take effect when a quorum of the current committee approves them.
//!
//! The signatures and proofs of possession of added operators are verified only by the approval
//! that completes the quorum, so a minority cannot make execution verify any.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use vidalia_types::{Hash, OperatorId, Outcome, Period, ProtocolVersion, encode};

use crate::{
    Change, Governance, GovernanceError, Proposal, SiteTable,
    error::check_length,
    governance::Expense,
    identity::{check_addresses, check_text, normalize_url},
    proposal_state::{ProposalState, ProposalStatus},
    roster::set_addresses,
};

/// Longest time from a proposal's submission to its expiry.
pub const MAX_PROPOSAL_LIFETIME_MS: u64 = 30 * 24 * 3_600_000;
/// Most open proposals of one proposer. A further one replaces the proposer's oldest.
pub(crate) const MAX_OPEN_PROPOSALS: usize = 4;
/// Most closed proposals that stay listed until they expire.
pub(crate) const MAX_CLOSED_PROPOSALS: usize = 32;

/// Fewest operators that tolerate one fault.
const MIN_SHRUNK_ROSTER_SIZE: usize = 4;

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

/// Closes `state`, which is not in `proposals`, and lists it as the newest closed proposal.
fn append_closed(proposals: &mut Vec<ProposalState>, state: ProposalState, status: ProposalStatus) {
    if let Some(index) = find_excess(proposals, MAX_CLOSED_PROPOSALS, |state| !state.is_open()) {
        proposals.remove(index);
    }
    proposals.push(ProposalState { status, ..state });
}

impl Governance {
    pub fn count_open_proposals(&self) -> usize {
        self.state
            .proposals
            .iter()
            .filter(|proposal| proposal.is_open())
            .count()
    }

    /// Returns the id that a proposal must name; `None` under protocol version 1.
    pub fn compute_roster_id(&self) -> Option<Hash> {
        self.rules
            .has_version(ProtocolVersion::V2)
            .then(|| self.state.roster.compute_id())
    }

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
        self.check_change(&proposal.change)?;
        match (self.compute_roster_id(), &proposal.binding) {
            (None, None) => Ok(()),
            (None, Some(_)) => Err(GovernanceError::InactiveVersion(ProtocolVersion::V2)),
            (Some(roster_id), Some(binding)) if binding.roster_id == roster_id => {
                let added_count = proposal.change.get_added_operators().len();
                check_length(
                    "identity signatures",
                    added_count,
                    binding.identity_signatures.len(),
                )
            }
            (Some(roster_id), _) => Err(GovernanceError::WrongRoster(roster_id)),
        }
    }

    /// Refuses a member whose removal is applied, unless all members that stay may be faulty: the
    /// committee could then not replace newcomers that never start.
    fn check_proposer(&self, proposer: OperatorId) -> Result<(), GovernanceError> {
        let (committee, roster) = (&self.state.committee, &self.state.roster);
        let is_refused = self.rules.has_version(ProtocolVersion::V2)
            && !roster.has_member(proposer)
            && committee
                .count_members(roster.members.iter().map(|member| member.id))
                .has_honest_member();
        (!is_refused)
            .then_some(())
            .ok_or(GovernanceError::Removed(proposer))
    }

    /// Refuses a second operator with one API URL, whose answers clients would count twice.
    fn check_unique_urls(&self, change: &Change) -> Result<(), GovernanceError> {
        let (others, new): (Vec<_>, Vec<_>) = match change {
            Change::Address {
                operator, api_url, ..
            } => (
                (self
                    .state
                    .iterate_identities()
                    .filter(|other| other.id != *operator))
                .collect(),
                vec![(*operator, api_url)],
            ),
            Change::Membership { added, removed } => (
                (self
                    .state
                    .roster
                    .members
                    .iter()
                    .filter(|other| !removed.contains(&other.id)))
                .collect(),
                added.iter().map(|new| (new.id, &new.api_url)).collect(),
            ),
            _ => return Ok(()),
        };
        let mut urls = BTreeMap::from_iter(
            others
                .iter()
                .map(|other| (normalize_url(&other.api_url), other.id)),
        );
        new.into_iter().try_for_each(|(id, url)| {
            let other = urls
                .insert(normalize_url(url), id)
                .filter(|other| *other != id);
            other.map_or(Ok(()), |other| Err(GovernanceError::RepeatedUrl(id, other)))
        })
    }

    fn check_change(&self, change: &Change) -> Result<(), GovernanceError> {
        let required = change.get_first_version();
        if !self.rules.has_version(required) {
            return Err(GovernanceError::InactiveVersion(required));
        }
        if self.rules.has_version(ProtocolVersion::V4) {
            self.check_unique_urls(change)?;
        }
        match change {
            Change::Membership { added, removed } => {
                self.state.roster.check_change(added, removed)?;
                let member_count = self.state.roster.members.len() + added.len() - removed.len();
                let is_refused = self.rules.has_version(ProtocolVersion::V2)
                    && added.len() < removed.len()
                    && member_count < MIN_SHRUNK_ROSTER_SIZE;
                (!is_refused)
                    .then_some(())
                    .ok_or(GovernanceError::TooFewOperators(member_count))
            }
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
            Change::SiteLimits { .. }
            | Change::SiteKeys { .. }
            | Change::Refresh
            | Change::Registrar(None) => Ok(()),
            Change::Registrar(Some(appointment)) => Ok(appointment.check_form()?),
            Change::ProtocolVersion(version) => self.check_next_version(*version),
            Change::Parameter(change) => self.check_parameter(change).map(drop),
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
            self.check_proposer(proposer)?;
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
        let index = self.find_open_proposal(now_ms, id)?;
        let approvers = &self.state.proposals[index].approvers;
        // A repeated approval completes a quorum that has shrunk with the committee.
        let has_quorum = (self.state.committee)
            .count_members(approvers.iter().copied().chain([approver]))
            .has_quorum();
        if approvers.contains(&approver) && !has_quorum {
            return Err(GovernanceError::Redundant);
        }
        let proposals = &mut self.edit_state().proposals;
        proposals[index].approvers.insert(approver);
        if has_quorum {
            let state = proposals.remove(index);
            let status = self
                .apply_proposal(now_ms, &self.decode_blob(&id), sites)
                .map_or_else(ProposalStatus::Failed, |()| ProposalStatus::Applied);
            append_closed(&mut self.edit_state().proposals, state, status);
        }
        Ok(())
    }

    pub(crate) fn withdraw_approval(
        &mut self,
        now_ms: u64,
        approver: OperatorId,
        id: Hash,
    ) -> Result<(), GovernanceError> {
        let index = self.find_open_proposal(now_ms, id)?;
        if !self.state.proposals[index].approvers.contains(&approver) {
            return Err(GovernanceError::Redundant);
        }
        self.edit_state().proposals[index]
            .approvers
            .remove(&approver);
        Ok(())
    }

    fn find_open_proposal(&self, now_ms: u64, id: Hash) -> Result<usize, GovernanceError> {
        (self.state.proposals.iter())
            .position(|state| state.id == id && state.is_open() && now_ms < state.expires_at_ms)
            .ok_or(GovernanceError::UnknownProposal(id))
    }

    /// Iterates over the id and the approvers of each open proposal that would start a resharing,
    /// and that `operator` or `f + 1` members have approved.
    pub fn iterate_resharing_proposals(
        &self,
        operator: OperatorId,
    ) -> impl Iterator<Item = (Hash, &BTreeSet<OperatorId>)> {
        let fault_limit = self.state.committee.get_fault_limit();
        (self.state.proposals.iter())
            .filter(move |state| {
                state.is_open()
                    && (state.approvers.contains(&operator) || state.approvers.len() > fault_limit)
                    && matches!(
                        self.decode_blob::<Proposal>(&state.id).change,
                        Change::Refresh | Change::Membership { .. } | Change::Parameter(_)
                    )
            })
            .map(|state| (state.id, &state.approvers))
    }

    /// Closes each open proposal for whose id `is_stale` holds: its approvals assumed another state.
    pub(crate) fn lapse_open_proposals(&mut self, is_stale: impl Fn(&Hash) -> bool) {
        let proposals = &mut self.edit_state().proposals;
        let stale = proposals.extract_if(.., |state| state.is_open() && is_stale(&state.id));
        for state in Vec::from_iter(stale) {
            append_closed(proposals, state, ProposalStatus::Lapsed);
        }
    }

    fn apply_proposal(
        &mut self,
        now_ms: u64,
        proposal: &Proposal,
        sites: &mut dyn SiteTable,
    ) -> Result<(), Outcome> {
        if !self.rules.has_version(ProtocolVersion::V2) {
            return self.apply_change(&proposal.change, sites);
        }
        proposal
            .verify_identity_signatures()
            .map_err(|error| GovernanceError::from(error).get_outcome())?;
        self.apply_change(&proposal.change, sites)?;
        if let Change::SiteLimits { site, limits } = proposal.change
            && !limits.is_active
            && self.rules.has_version(ProtocolVersion::V5)
        {
            let periods = Arc::make_mut(&mut self.edit_state().suspension_periods);
            periods.insert(site, Period::from_timestamp(now_ms));
        }
        let stale_ids: BTreeSet<_> = (self.state.proposals.iter().map(|state| state.id))
            .filter(|id| {
                (self.decode_blob::<Proposal>(id).change).is_superseded_by(&proposal.change)
            })
            .collect();
        self.lapse_open_proposals(|id| stale_ids.contains(id));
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
            Change::SiteKeys {
                site,
                key,
                recovery_key,
            } => sites.set_site_keys(*site, *key, *recovery_key)?,
            Change::Registrar(appointment) => sites.set_registrar(appointment.as_ref())?,
            Change::Refresh => state.is_refresh_approved = true,
            Change::ProtocolVersion(version) => self.schedule_version(*version),
            Change::Parameter(change) => self
                .schedule_parameter(change)
                .map_err(|error| error.get_outcome())?,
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
