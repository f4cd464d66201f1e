//! The checks, and their violations.

use std::collections::BTreeMap;

use serde::Serialize;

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
    /// No state has only one side of a swap.
    DealAtomicity,
    EqualRoots,
    OneRootPerPeriod,
    /// Every checkpoint verifies under one group key.
    GroupSignature,
    /// A period's state has exactly the blocks with a timestamp before the period's end.
    PeriodContent,
    /// Proved receipts equal the model's.
    ProofModel,
    /// A block proof includes the write that it follows; with a nonce, every earlier acknowledged write.
    BlockFreshness,
    CheckpointLag,
}

impl Check {
    pub(super) fn get_promise(self) -> u8 {
        match self {
            Self::OneOutcome
            | Self::RequestValidity
            | Self::RealTimeOrder
            | Self::WriteModel
            | Self::DealAtomicity => 1,
            Self::EqualRoots => 2,
            Self::OneRootPerPeriod => 3,
            Self::GroupSignature
            | Self::PeriodContent
            | Self::ProofModel
            | Self::BlockFreshness => 4,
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
pub(super) struct Violations(pub BTreeMap<Check, Vec<String>>);

impl Violations {
    pub(super) fn add_violation(&mut self, check: Check, description: String) {
        let descriptions = self.0.entry(check).or_default();
        if descriptions.len() < MAX_LISTED_VIOLATIONS {
            descriptions.push(description);
        }
    }
}
