//! Members tell each other the newest protocol version that they support, so that administrators
//! approve no version that would stop a member (`docs/protocol/versions.md`).

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vidalia_governance::Governance;
use vidalia_types::{Committee, OperatorId, Parameters, ProtocolVersion};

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
    /// Whether the sender has no report of the recipient, or no message of it from the last interval.
    pub needs_reply: bool,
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
    received_ms: u64,
}

#[derive(Default)]
pub(crate) struct VersionExchange {
    /// Holds only members.
    reports: BTreeMap<OperatorId, ReceivedReport>,
    /// The members whose report since the last interval had `needs_reply`.
    requesters: BTreeSet<OperatorId>,
    interval_count: u64,
    next_report_ms: u64,
}

impl VersionExchange {
    pub fn handle_report(
        &mut self,
        now_ms: u64,
        committee: &Committee,
        from: OperatorId,
        report: &VersionReport,
    ) {
        if committee.find_index(from).is_some() {
            let received = ReceivedReport {
                newest_version: report.newest_version,
                received_ms: now_ms,
            };
            self.reports.insert(from, received);
            self.requesters.extend(report.needs_reply.then_some(from));
        }
    }

    /// Records that a message of `from` has arrived, which keeps its last report valid.
    pub fn record_message(&mut self, now_ms: u64, from: OperatorId) {
        if let Some(report) = self.reports.get_mut(&from) {
            report.received_ms = now_ms;
        }
    }

    /// Returns the reports that `operator` must send now, with their recipients.
    pub fn poll_reports(
        &mut self,
        now_ms: u64,
        committee: &Committee,
        operator: OperatorId,
    ) -> Vec<(OperatorId, VersionReport)> {
        if now_ms < self.next_report_ms || committee.find_index(operator).is_none() {
            return Vec::new();
        }
        self.next_report_ms = now_ms + REPORT_INTERVAL_MS;
        self.reports.retain(|id, report| {
            now_ms < report.received_ms + REPORT_LIFETIME_MS && committee.find_index(*id).is_some()
        });
        let requesters = std::mem::take(&mut self.requesters);
        self.interval_count += 1;
        let build_report = |peer: OperatorId| {
            let needs_reply = (self.reports.get(&peer))
                .is_none_or(|report| now_ms > report.received_ms + REPORT_INTERVAL_MS);
            // The offset spreads the refreshes of each sender and each recipient over the intervals.
            let offset = u64::from(operator.0) + u64::from(peer.0);
            let is_refresh_due =
                (self.interval_count + offset).is_multiple_of(REFRESH_INTERVAL_COUNT);
            let report = VersionReport {
                newest_version: ProtocolVersion::NEWEST,
                needs_reply,
            };
            (needs_reply || is_refresh_due || requesters.contains(&peer)).then_some((peer, report))
        };
        let members = committee.members.iter().map(|member| member.id);
        (members.filter(|peer| *peer != operator))
            .filter_map(build_report)
            .collect()
    }

    /// Returns the status under the executed state `governance`.
    pub fn get_status(&self, governance: &Governance) -> ProtocolStatus {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (id, report) in &self.reports {
            groups.entry(report.newest_version).or_default().push(*id);
        }
        let support =
            (groups.into_iter()).map(|(version, operators)| VersionSupport { version, operators });
        let parameters = governance.get_rules().parameters;
        let scheduled = governance.get_scheduled_rules().parameters;
        ProtocolStatus {
            parameters,
            scheduled_parameters: (scheduled != parameters).then_some(scheduled),
            version: governance.get_rules().version,
            newest_version: ProtocolVersion::NEWEST,
            support: support.collect(),
        }
    }
}

#[cfg(test)]
mod tests;
