//! The protocol version and the parameters under which blocks execute.

use std::{fmt, num::ParseIntError, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limits::PERIOD_MS;

/// A set of execution rules. A released version never changes, so every later release replays its
/// blocks to the same roots (`docs/protocol/versions.md`).
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct ProtocolVersion(pub u8);

impl ProtocolVersion {
    /// The rules of release 0.1.0.
    pub const V1: Self = Self(1);
    /// Portfolio counts, quotas of active receipts, split limits and proposals bound to a roster.
    pub const V2: Self = Self(2);
    /// Resharings wait for new encryption keys, and a quorum can cancel a ready switch.
    pub const V3: Self = Self(3);
    /// The rules of release 0.3.0.
    pub const V4: Self = Self(4);
    /// Totals for the system table and for the work of a block.
    pub const V5: Self = Self(5);
    /// The newest version that this build executes, at which a new registry starts.
    pub const NEWEST: Self = Self::V5;

    /// Checks that this build executes the version.
    pub fn check_support(self) -> Result<(), UnsupportedVersion> {
        ((Self::V1..=Self::NEWEST).contains(&self))
            .then_some(())
            .ok_or(UnsupportedVersion(self))
    }
}

impl fmt::Display for ProtocolVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for ProtocolVersion {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        text.parse().map(Self)
    }
}

/// A protocol version that this build does not execute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "protocol version {0} is required, but this release supports versions 1 to {newest}",
    newest = ProtocolVersion::NEWEST
)]
pub struct UnsupportedVersion(pub ProtocolVersion);

/// Everything besides the state on which the execution of a block depends. The replicated state
/// holds the current value.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Rules {
    pub version: ProtocolVersion,
    pub parameters: Parameters,
}

impl Rules {
    /// Returns whether the rules that `version` introduced apply.
    #[inline]
    pub fn has_version(&self, version: ProtocolVersion) -> bool {
        self.version >= version
    }
}

/// Settings on which all operators must agree.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields, default)]
pub struct Parameters {
    /// Time between two proposals while no request waits. Otherwise it may be half as long.
    pub round_interval_ms: u64,
    /// Time without a commit after which an operator complains about the leader.
    pub leader_timeout_ms: u64,
    /// Rate at which blocks order requests, over all lanes.
    pub max_requests_per_second: u64,
    /// Operators write a snapshot at each period that is a multiple of this number.
    pub snapshot_interval_periods: u64,
    /// The leader schedule is reseeded at each period that is a multiple of this number.
    pub leader_term_periods: u64,
    /// Age of a sharing at which it is refreshed.
    pub refresh_interval_ms: u64,
    /// Time after which a new sharing takes effect although only a quorum reports a share.
    pub switch_deadline_ms: u64,
    /// Upper bound of the sum of all sites' receipt quotas.
    pub receipt_capacity: u64,
    /// Upper bound of the sum of all sites' account quotas.
    pub account_capacity: u32,
}

impl Parameters {
    /// Returns the parameters with the values of `overrides`, which are not validated further.
    pub fn apply_overrides<'a>(
        mut self,
        overrides: impl IntoIterator<Item = &'a ParameterOverride>,
    ) -> Result<Self, ParameterError> {
        for &ParameterOverride { ref name, value } in overrides {
            match name.as_str() {
                "round_interval_ms" => self.round_interval_ms = value,
                "leader_timeout_ms" => self.leader_timeout_ms = value,
                "max_requests_per_second" => self.max_requests_per_second = value,
                "snapshot_interval_periods" => self.snapshot_interval_periods = value,
                "leader_term_periods" => self.leader_term_periods = value,
                "refresh_interval_ms" => self.refresh_interval_ms = value,
                "switch_deadline_ms" => self.switch_deadline_ms = value,
                "receipt_capacity" => self.receipt_capacity = value,
                "account_capacity" => {
                    self.account_capacity =
                        value.try_into().map_err(|_| ParameterError::OutOfRange {
                            field: "account_capacity",
                            minimum: 1,
                            maximum: u64::from(u32::MAX) - 1,
                            actual: value,
                        })?
                }
                _ => return Err(ParameterError::UnknownName),
            }
        }
        Ok(self)
    }

    /// Returns the number of blocks between two snapshots when no round is late.
    pub fn get_snapshot_interval_blocks(&self) -> u64 {
        self.snapshot_interval_periods.saturating_mul(PERIOD_MS) / self.round_interval_ms
    }
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            round_interval_ms: 100,
            leader_timeout_ms: 600,
            max_requests_per_second: 100_000,
            snapshot_interval_periods: 60,
            leader_term_periods: 300,
            refresh_interval_ms: 30 * 24 * 3_600_000,
            switch_deadline_ms: 3_600_000,
            receipt_capacity: 100_000_000,
            account_capacity: 4_000_000,
        }
    }
}

/// A value for one field of `Parameters`, written as `NAME=VALUE`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ParameterOverride {
    pub name: String,
    pub value: u64,
}

impl FromStr for ParameterOverride {
    type Err = ParameterError;

    fn from_str(text: &str) -> Result<Self, ParameterError> {
        let (name, value) = text.split_once('=').ok_or(ParameterError::Syntax)?;
        let parsed = Self {
            name: name.to_owned(),
            value: value.parse().map_err(|_| ParameterError::Syntax)?,
        };
        Parameters::default().apply_overrides([&parsed])?;
        Ok(parsed)
    }
}

/// A setting that a registry cannot have.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParameterError {
    #[error("expected NAME=VALUE with a non-negative integer VALUE")]
    Syntax,
    #[error(
        "expected one of the parameters round_interval_ms, leader_timeout_ms, \
         max_requests_per_second, snapshot_interval_periods, leader_term_periods, \
         refresh_interval_ms, switch_deadline_ms, receipt_capacity and account_capacity"
    )]
    UnknownName,
    #[error("{field} must be in {minimum}..={maximum}, got {actual}")]
    OutOfRange {
        field: &'static str,
        minimum: u64,
        maximum: u64,
        actual: u64,
    },
    #[error("{field} must be at least {minimum} in the next epoch, got {actual}")]
    Decrease {
        field: &'static str,
        minimum: u64,
        actual: u64,
    },
}
