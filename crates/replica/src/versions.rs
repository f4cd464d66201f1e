//! What members tell each other about protocol versions (`docs/protocol/versions.md`): the newest
//! one that they support and, under version 1, the approvals of version 2.
//!
//! Every member relays every approval, so one survives the restart of its signer.

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vidalia_crypto::{SigningKey, sign_request};
use vidalia_governance::{Activation, Governance, GovernanceOperation};
use vidalia_types::{
    Epoch, Now, OperatorId, Parameters, ProtocolVersion, Signature, Tally, limits::MAX_EXPIRY_MS,
};

const REPORT_INTERVAL_MS: u64 = 2_000;
/// Report intervals between two reports to a member that needs none.
const REFRESH_INTERVAL_COUNT: u64 = 15;
/// A member counts as connected for this long after its last message of any kind.
const REPORT_LIFETIME_MS: u64 = 3 * REPORT_INTERVAL_MS;

/// The message that a member sends to another every `REPORT_INTERVAL_MS` while either needs a
/// reply, and otherwise once in `REFRESH_INTERVAL_COUNT` intervals.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct VersionReport {
    pub newest_version: ProtocolVersion,
    pub epoch: Epoch,
    /// Bit `i` is set if the sender holds the approval of the member at index `i`.
    pub approvers: u128,
    /// The approvals that the recipient's last report lacked.
    pub approvals: Vec<VersionApproval>,
    /// Whether the sender has no report of the recipient with the same `approvers`, or no message
    /// of it from the last interval.
    pub needs_reply: bool,
}

/// A member's signature on the current `ActivationStatement`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct VersionApproval {
    pub operator: OperatorId,
    pub signature: Signature,
}

/// The connected members whose newest supported version is `version`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionSupport {
    pub version: ProtocolVersion,
    pub operators: Vec<OperatorId>,
}

/// An operator's view of the protocol versions and the parameters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProtocolStatus {
    /// The version of the last executed block.
    pub version: ProtocolVersion,
    pub parameters: Parameters,
    /// The parameters of the next epoch, if they differ.
    pub scheduled_parameters: Option<Parameters>,
    /// The newest version that this operator supports.
    pub newest_version: ProtocolVersion,
    /// The other members, by ascending version.
    pub support: Vec<VersionSupport>,
    /// Under version 1, the members that have approved version 2.
    pub approvers: Vec<OperatorId>,
}

impl ProtocolStatus {
    /// Returns the connected members that do not support `version`.
    pub fn list_members_without(&self, version: ProtocolVersion) -> Vec<OperatorId> {
        let older = self.support.iter().filter(|group| group.version < version);
        older.flat_map(|group| group.operators.clone()).collect()
    }
}

struct ReceivedReport {
    newest_version: ProtocolVersion,
    /// `None` if the report names another epoch.
    approvers: Option<u128>,
    received_ms: u64,
}

pub(crate) enum VersionAction {
    Send(OperatorId, VersionReport),
    /// Submits an encoded, signed activation. It may be lost.
    Submit(Vec<u8>),
}

pub(crate) struct VersionExchange {
    operator: OperatorId,
    identity_key: SigningKey,
    governance: Arc<Governance>,
    reports: Tally<ReceivedReport>,
    /// Verified signatures on the statement of `governance`.
    approvals: Tally<Signature>,
    /// The members that sent an invalid approval since the last report. Theirs are not verified.
    ignored_senders: BTreeSet<OperatorId>,
    /// The members whose report since the last interval had `needs_reply`.
    requesters: BTreeSet<OperatorId>,
    interval_count: u64,
    next_report_ms: u64,
}

impl VersionExchange {
    pub fn new(
        operator: OperatorId,
        identity_key: SigningKey,
        governance: Arc<Governance>,
    ) -> Self {
        Self {
            operator,
            identity_key,
            reports: Tally::new(governance.get_committee()),
            approvals: Tally::new(governance.get_committee()),
            governance,
            ignored_senders: BTreeSet::new(),
            requesters: BTreeSet::new(),
            interval_count: 0,
            next_report_ms: 0,
        }
    }

    /// Sets the executed state. A new epoch voids all approvals, and this operator renews its own,
    /// so that members cannot delay the activation by requesting resharings.
    fn set_governance(&mut self, governance: &Arc<Governance>) {
        let previous = std::mem::replace(&mut self.governance, governance.clone());
        let committee = governance.get_committee();
        if committee.epoch != self.reports.get_epoch() {
            let members = committee.members.iter().map(|member| member.id);
            let reports = members.filter_map(|id| Some((id, self.reports.remove_value(id)?)));
            self.reports = committee.tally_values(reports);
        }
        let statement = governance.build_activation_statement();
        if statement != previous.build_activation_statement() {
            let renewed = (self.approvals.get_value(self.operator).and(statement))
                .map(|statement| (self.operator, statement.sign_with(&self.identity_key)));
            self.approvals = committee.tally_values(renewed);
        }
    }

    /// Stores `approval`, and reports the own one at once. Returns false if it is new and invalid.
    pub fn add_approval(&mut self, approval: &VersionApproval) -> bool {
        let &VersionApproval {
            operator,
            signature,
        } = approval;
        if self.approvals.get_value(operator).is_some() {
            return true;
        }
        let is_valid = self
            .governance
            .verify_version_approval(operator, &signature);
        if is_valid && operator == self.operator {
            self.next_report_ms = 0;
        }
        is_valid && self.approvals.set_value(operator, signature)
    }

    pub fn handle_report(&mut self, now_ms: u64, from: OperatorId, report: &VersionReport) {
        let is_current = report.epoch == self.reports.get_epoch();
        let received = ReceivedReport {
            newest_version: report.newest_version,
            approvers: is_current.then_some(report.approvers),
            received_ms: now_ms,
        };
        if !self.reports.set_value(from, received) {
            return;
        }
        self.requesters.extend(report.needs_reply.then_some(from));
        if is_current
            && !self.ignored_senders.contains(&from)
            && !(report.approvals.iter()).all(|approval| self.add_approval(approval))
        {
            self.ignored_senders.insert(from);
        }
    }

    /// Records that a message of `from` has arrived, which keeps its last report valid.
    pub fn record_message(&mut self, now_ms: u64, from: OperatorId) {
        if let Some(mut report) = self.reports.remove_value(from) {
            report.received_ms = now_ms;
            self.reports.set_value(from, report);
        }
    }

    /// Returns the actions that are due under the executed state `governance`.
    pub fn poll_actions(&mut self, now: Now, governance: &Arc<Governance>) -> Vec<VersionAction> {
        if !Arc::ptr_eq(governance, &self.governance) {
            self.set_governance(governance);
        }
        let (now_ms, committee) = (now.monotonic_ms, governance.get_committee());
        if now_ms < self.next_report_ms || committee.find_index(self.operator).is_none() {
            return Vec::new();
        }
        self.next_report_ms = now_ms + REPORT_INTERVAL_MS;
        self.ignored_senders.clear();
        (self.reports).retain_values(|report| now_ms < report.received_ms + REPORT_LIFETIME_MS);
        let members = || committee.members.iter().map(|member| member.id);
        let held: Vec<(u128, _)> = (members().enumerate())
            .filter_map(|(index, operator)| {
                let signature = *self.approvals.get_value(operator)?;
                Some((
                    1 << index,
                    VersionApproval {
                        operator,
                        signature,
                    },
                ))
            })
            .collect();
        let requesters = std::mem::take(&mut self.requesters);
        self.interval_count += 1;
        let build_report = |peer: OperatorId| {
            let known = (self.reports.get_value(peer)).and_then(|report| report.approvers);
            let approvers = held.iter().map(|(bit, _)| bit).sum();
            let is_silent = (self.reports.get_value(peer))
                .is_none_or(|report| now_ms > report.received_ms + REPORT_INTERVAL_MS);
            let needs_reply = known != Some(approvers) || is_silent;
            // The offset spreads the refreshes of each sender and each recipient over the intervals.
            let offset = u64::from(self.operator.0) + u64::from(peer.0);
            let is_refresh_due =
                (self.interval_count + offset).is_multiple_of(REFRESH_INTERVAL_COUNT);
            if !needs_reply && !is_refresh_due && !requesters.contains(&peer) {
                return None;
            }
            let missing =
                (held.iter()).filter(|(bit, _)| known.is_some_and(|bits| bits & bit == 0));
            let report = VersionReport {
                newest_version: ProtocolVersion::NEWEST,
                epoch: committee.epoch,
                approvers,
                approvals: missing.map(|(_, approval)| *approval).collect(),
                needs_reply,
            };
            Some(VersionAction::Send(peer, report))
        };
        (members().filter(|peer| *peer != self.operator))
            .filter_map(build_report)
            .chain(self.sign_activation(now.unix_ms).map(VersionAction::Submit))
            .collect()
    }

    /// Returns the request that activates version 2, once a quorum has approved it.
    fn sign_activation(&self, unix_ms: u64) -> Option<Vec<u8>> {
        let statement = (self.governance.build_activation_statement())
            .filter(|_| self.approvals.count_members().has_quorum())?;
        let signatures = (self.approvals.iterate_values())
            .map(|(operator, signature)| (operator, *signature))
            .take(self.governance.get_committee().get_quorum())
            .collect();
        let body = GovernanceOperation::Activate(Activation { signatures })
            .build_request_body(self.operator, unix_ms + MAX_EXPIRY_MS / 2);
        Some(sign_request(&statement.registry_id, &self.identity_key, &body).1)
    }

    pub fn get_status(&self) -> ProtocolStatus {
        let reports = self.reports.iterate_values();
        let mut versions = Vec::from_iter(reports.map(|(id, report)| (report.newest_version, id)));
        versions.sort_unstable();
        let groups = versions.chunk_by(|left, right| left.0 == right.0);
        let support = groups.map(|group| VersionSupport {
            version: group[0].0,
            operators: group.iter().map(|(_, operator)| *operator).collect(),
        });
        let parameters = self.governance.get_rules().parameters;
        let scheduled = self.governance.get_scheduled_rules().parameters;
        ProtocolStatus {
            parameters,
            scheduled_parameters: (scheduled != parameters).then_some(scheduled),
            version: self.governance.get_rules().version,
            newest_version: ProtocolVersion::NEWEST,
            support: support.collect(),
            approvers: self.approvals.iterate_values().map(|(id, _)| id).collect(),
        }
    }
}

#[cfg(test)]
mod tests;
