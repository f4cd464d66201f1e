//! A readable description of the governance state, for the HTTP API and the CLI.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use vidalia_types::{
    BlsPublicKey, Epoch, Hash, OperatorId, OperatorIdentity, RegistryId, limits::MAX_REQUEST_BYTES,
};

use crate::{CeremonyId, Governance, Proposal, ProposalStatus, proposal_state::ProposalState};

/// Most encoded bytes of the proposals whose content a summary includes unrequested. Any one
/// proposal fits; the open proposals of faulty members can take 100 times as much.
const MAX_LISTED_PROPOSAL_BYTES: usize = MAX_REQUEST_BYTES;

/// What the running ceremony waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CeremonyPhase {
    /// A quorum of accepted dealings.
    Dealing,
    /// A quorum of equal readiness reports.
    Reporting,
    /// The remaining reports, or the switch deadline.
    AwaitingDeadline,
    /// The final block of the epoch.
    Switching,
}

/// The progress of the running ceremony.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CeremonySummary {
    pub id: CeremonyId,
    pub phase: CeremonyPhase,
    pub started_ms: u64,
    pub recipients: Vec<OperatorId>,
    pub accepted_dealing_count: usize,
    pub required_dealing_count: usize,
    /// While dealing, the dealers without an accepted dealing; then the unready recipients.
    pub missing_operators: Vec<OperatorId>,
    /// When the switch stops waiting for `missing_operators`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub switch_due_ms: Option<u64>,
    /// When the ceremony restarts because a recipient has replaced its key or a member has lost its share.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restart_due_ms: Option<u64>,
}

/// A proposal and its approvals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProposalSummary<Content = Proposal> {
    pub id: Hash,
    pub proposal: Content,
    pub proposer: OperatorId,
    pub approvers: Vec<OperatorId>,
    pub status: ProposalStatus,
}

impl<Content> ProposalSummary<Content> {
    fn new(state: &ProposalState, proposal: Content) -> Self {
        Self {
            id: state.id,
            proposal,
            proposer: state.proposer,
            approvers: state.approvers.iter().copied().collect(),
            status: state.status,
        }
    }
}

/// Whether the ledger would open a proposal now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct ProposalCheck {
    /// The reason if it would not.
    pub refusal: Option<String>,
}

/// The committee, the running ceremony and the proposals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GovernanceSummary {
    pub registry_id: RegistryId,
    pub epoch: Epoch,
    pub group_key: Option<BlsPublicKey>,
    pub quorum: usize,
    pub members: Vec<OperatorIdentity>,
    /// Approved operators that are not members yet.
    pub incoming: Vec<OperatorIdentity>,
    /// Members whose removal is approved. They vote, sign and deal until the switch.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leaving: Vec<OperatorId>,
    /// What a proposal must name; `None` under protocol version 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub roster_id: Option<Hash>,
    /// Members that have lost their share and wait for a resharing.
    pub operators_without_share: Vec<OperatorId>,
    /// When a resharing for `operators_without_share` starts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovery_due_ms: Option<u64>,
    pub ceremony: Option<CeremonySummary>,
    pub proposals: Vec<ProposalSummary>,
    /// The largest proposals, without their content, if all together exceed the size limit.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub omitted_proposals: Vec<ProposalSummary<()>>,
}

impl Governance {
    /// Divides the proposals into `requested` and the smallest ones, and the rest.
    fn summarize_proposals(
        &self,
        requested: Option<Hash>,
    ) -> (Vec<ProposalSummary>, Vec<ProposalSummary<()>>) {
        let states = &self.state.proposals;
        let lengths = BTreeSet::from_iter(
            states
                .iter()
                .map(|state| (self.blobs[&state.id].len(), state.id)),
        );
        let (mut listed_ids, mut byte_count) = (BTreeSet::from_iter(requested), 0);
        for (length, id) in lengths {
            byte_count += length;
            listed_ids.extend((byte_count <= MAX_LISTED_PROPOSAL_BYTES).then_some(id));
        }
        let (mut listed, mut omitted) = (Vec::new(), Vec::new());
        for state in states {
            if listed_ids.contains(&state.id) {
                listed.push(ProposalSummary::new(state, self.decode_blob(&state.id)));
            } else {
                omitted.push(ProposalSummary::new(state, ()));
            }
        }
        (listed, omitted)
    }

    pub fn build_summary(&self) -> GovernanceSummary {
        self.build_summary_with(None)
    }

    /// Returns a summary that does not omit the proposal `requested`.
    pub fn build_summary_with(&self, requested: Option<Hash>) -> GovernanceSummary {
        let committee = self.get_committee();
        let mut incoming = self.get_peers();
        incoming.retain(|peer| committee.find_index(peer.id).is_none());
        let operators = self.state.operators.keys().copied();
        let (proposals, omitted_proposals) = self.summarize_proposals(requested);
        GovernanceSummary {
            registry_id: self.registry_id,
            epoch: committee.epoch,
            group_key: self.get_group_key(),
            quorum: committee.get_quorum(),
            members: committee.members.clone(),
            incoming,
            leaving: (committee.members.iter().map(|member| member.id))
                .filter(|&member| !self.state.roster.has_member(member))
                .collect(),
            roster_id: self.compute_roster_id(),
            operators_without_share: operators
                .filter(|&operator| self.has_requested_reshare(operator))
                .collect(),
            recovery_due_ms: self.find_recovery_due_ms(),
            ceremony: self.build_ceremony_summary(),
            proposals,
            omitted_proposals,
        }
    }

    /// Returns the progress of the running ceremony.
    pub fn build_ceremony_summary(&self) -> Option<CeremonySummary> {
        let ceremony = self.get_running_ceremony()?;
        let phase = match ceremony.agreement {
            _ if !ceremony.is_sharing_defined => CeremonyPhase::Dealing,
            None => CeremonyPhase::Reporting,
            Some(_) if !ceremony.is_switch_ready => CeremonyPhase::AwaitingDeadline,
            Some(_) => CeremonyPhase::Switching,
        };
        let missing_operators = if ceremony.is_sharing_defined {
            ceremony.iterate_unready().collect()
        } else {
            let dealers = self.get_committee().members.iter().map(|member| member.id);
            dealers
                .filter(|&dealer| {
                    !ceremony
                        .find_dealing(dealer)
                        .is_some_and(|dealing| dealing.is_accepted)
                })
                .collect()
        };
        Some(CeremonySummary {
            id: ceremony.id,
            phase,
            started_ms: ceremony.started_ms,
            recipients: ceremony
                .committee
                .members
                .iter()
                .map(|member| member.id)
                .collect(),
            accepted_dealing_count: ceremony
                .dealings
                .iter()
                .filter(|dealing| dealing.is_accepted)
                .count(),
            required_dealing_count: self.get_committee().get_quorum(),
            missing_operators,
            switch_due_ms: self.find_switch_due_ms(ceremony),
            restart_due_ms: self.find_restart_due_ms(ceremony),
        })
    }
}
