//! Counts of invalid and missing shares, and the log lines that name their senders.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vidalia_types::{Committee, OperatorId};

/// Least time between two log lines about the same kind of fault.
const LOG_INTERVAL_MS: u64 = 10_000;

/// What one committee member has sent since this signer was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorStatistics {
    /// Shares that failed verification or named a root other than the signed one. Shares that
    /// are not needed for a signature are not verified.
    pub invalid_share_count: u64,
    /// Periods for which no share had arrived when the next period was sealed.
    pub missing_share_count: u64,
    /// Group signatures that failed verification.
    pub invalid_signature_count: u64,
}

/// The signer's counters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statistics {
    /// Members with at least one fault.
    pub operators: BTreeMap<OperatorId, OperatorStatistics>,
    /// Members whose shares are verified singly before use.
    pub suspects: Vec<OperatorId>,
    pub unsigned_period_count: usize,
    /// Shares that wait for their statement or epoch.
    pub buffered_share_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fault {
    InvalidShare,
    MissingShare,
    InvalidSignature,
}

#[derive(Default)]
struct PendingLogLine {
    operators: BTreeSet<OperatorId>,
    earliest_ms: u64,
}

#[derive(Default)]
pub(crate) struct FaultLog {
    pub(crate) operators: BTreeMap<OperatorId, OperatorStatistics>,
    lines: BTreeMap<Fault, PendingLogLine>,
}

impl FaultLog {
    /// Counts `fault` for each member of `committee` in the bitmap `members`.
    pub(crate) fn record_faults(&mut self, fault: Fault, committee: &Committee, members: u128) {
        let indexed = committee.members.iter().enumerate();
        for (_, member) in indexed.filter(|(index, _)| (members >> index) & 1 == 1) {
            let statistics = self.operators.entry(member.id).or_default();
            *match fault {
                Fault::InvalidShare => &mut statistics.invalid_share_count,
                Fault::MissingShare => &mut statistics.missing_share_count,
                Fault::InvalidSignature => &mut statistics.invalid_signature_count,
            } += 1;
            self.lines
                .entry(fault)
                .or_default()
                .operators
                .insert(member.id);
        }
    }

    /// Logs the operators that had a fault since the last line, if the interval has passed.
    pub(crate) fn write_due_lines(&mut self, now_ms: u64) {
        for (fault, line) in &mut self.lines {
            if line.operators.is_empty() || now_ms < line.earliest_ms {
                continue;
            }
            line.earliest_ms = now_ms + LOG_INTERVAL_MS;
            let operators: Vec<_> = std::mem::take(&mut line.operators)
                .iter()
                .map(|id| id.0)
                .collect();
            let description = match fault {
                Fault::InvalidShare => "operators sent invalid signature shares",
                Fault::MissingShare => "operators sent no checkpoint share",
                Fault::InvalidSignature => "operators sent invalid group signatures",
            };
            tracing::warn!(?operators, "{description}");
        }
    }
}
