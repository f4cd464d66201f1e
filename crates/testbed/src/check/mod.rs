//! Checks the five promises against histories. It shares no code with the ledger.

mod model;
mod order;
mod roots;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use serde::Serialize;

use crate::recording::{History, has_overlap};

/// Longest time from the end of a period until a client has verified its checkpoint.
const MAX_LAG_MS: u64 = vidalia_types::limits::MAX_CHECKPOINT_LAG_MS;
/// Most violations that are listed for each check.
const MAX_LISTED_VIOLATIONS: usize = 20;

/// A property of histories.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// A request has one outcome and one position, and a position has one request.
    OneOutcome,
    /// An executed request has a valid signature and has not expired.
    RequestValidity,
    /// A request that is sent after another was acknowledged executes after it.
    RealTimeOrder,
    /// Outcomes, and the states that later loads start from, equal the model's.
    WriteModel,
    EqualRoots,
    OneRootPerPeriod,
    /// Every checkpoint verifies under one group key.
    GroupSignature,
    /// A period's state has exactly the blocks with a timestamp before the period's end.
    PeriodContent,
    /// Proved receipts equal the model's.
    ProofModel,
    CheckpointLag,
}

impl Check {
    fn get_promise(self) -> u8 {
        match self {
            Self::OneOutcome | Self::RequestValidity | Self::RealTimeOrder | Self::WriteModel => 1,
            Self::EqualRoots => 2,
            Self::OneRootPerPeriod => 3,
            Self::GroupSignature | Self::PeriodContent | Self::ProofModel => 4,
            Self::CheckpointLag => 5,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub promise: u8,
    pub check: Check,
    pub description: String,
}

impl std::fmt::Display for Violation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "promise {} is broken: {}",
            self.promise, self.description
        )
    }
}

#[derive(Default)]
struct Violations(BTreeMap<Check, Vec<String>>);

impl Violations {
    fn add_violation(&mut self, check: Check, description: String) {
        let descriptions = self.0.entry(check).or_default();
        if descriptions.len() < MAX_LISTED_VIOLATIONS {
            descriptions.push(description);
        }
    }
}

/// Returns the violations in `histories`, which come from one registry. Drivers that ran at the
/// same time on the same receipts must all be included.
pub fn check_histories(histories: &[History]) -> Vec<Violation> {
    let mut violations = Violations::default();
    let writes = order::collect_writes(histories, &mut violations);
    model::check_receipts(histories, &writes, &mut violations);
    roots::check_roots(histories, &mut violations);
    for history in histories {
        order::check_real_time_order(history, &mut violations);
        check_lags(history, &mut violations);
    }
    let list_violations = |(check, descriptions): (Check, Vec<String>)| {
        descriptions.into_iter().map(move |description| Violation {
            promise: check.get_promise(),
            check,
            description,
        })
    };
    violations.0.into_iter().flat_map(list_violations).collect()
}

fn check_lags(history: &History, violations: &mut Violations) {
    let exempt_intervals_ms = &history.header.liveness_exempt_intervals_ms;
    for (period, lag_ms) in history.iterate_lags() {
        let end_ms = period.get_end_ms();
        if has_overlap(
            exempt_intervals_ms,
            end_ms,
            end_ms.saturating_add(MAX_LAG_MS),
        ) {
            continue;
        }
        let description = match lag_ms {
            Some(..=MAX_LAG_MS) => continue,
            Some(lag_ms) => format!("period {period} has lag {lag_ms} ms, limit {MAX_LAG_MS} ms"),
            None => format!("period {period} has no checkpoint"),
        };
        violations.add_violation(Check::CheckpointLag, description);
    }
}
