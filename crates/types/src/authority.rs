//! Delegates and consent: who else may sign for an account, and what it must sign to receive.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Mass, PublicKey};

/// Most delegates of one account.
pub const MAX_DELEGATES: usize = 32;
/// A delegate's quantity limit applies to each UTC day.
pub const DAY_MS: u64 = 24 * 3_600_000;
/// The recovery key in the leaf of an account that has locks from before a change of its keys, or
/// whose keys the registrar is about to replace, so that no check of both keys passes. It has small order, so no account can set it.
pub const INHERITED_LOCKS_KEY: PublicKey = {
    let mut identity_point = [0; 32];
    identity_point[0] = 1;
    PublicKey(identity_point)
};

/// An operation that a delegate may sign.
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
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(rename_all = "snake_case")]
pub enum Permission {
    Transfer,
    Pledge,
    Release,
    Enforce,
    Split,
    Cancel,
    Issue,
    OpenAccount,
    /// A leg without any of the other operations: a payment's confirmation or a consent.
    Confirm,
    /// An act of the registrar, if its appointment names the key.
    Order,
}

impl Permission {
    pub const NAMES: [(Self, &str); 10] = [
        (Self::Transfer, "transfer"),
        (Self::Pledge, "pledge"),
        (Self::Release, "release"),
        (Self::Enforce, "enforce"),
        (Self::Split, "split"),
        (Self::Cancel, "cancel"),
        (Self::Issue, "issue"),
        (Self::OpenAccount, "open-account"),
        (Self::Confirm, "confirm"),
        (Self::Order, "order"),
    ];
}

impl fmt::Display for Permission {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAMES[*self as usize].1)
    }
}

/// Text that names no `Permission`.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected one of {}", Permission::NAMES.map(|(_, name)| name).join(", "))]
pub struct UnknownPermission;

impl FromStr for Permission {
    type Err = UnknownPermission;

    /// Accepts the name with a hyphen or an underscore.
    fn from_str(text: &str) -> Result<Self, UnknownPermission> {
        let text = text.replace('_', "-");
        let entry = Self::NAMES.into_iter().find(|(_, name)| *name == text);
        entry.map(|entry| entry.0).ok_or(UnknownPermission)
    }
}

/// A further key of an account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct Delegate {
    pub key: PublicKey,
    /// Ascending, and not empty.
    pub operations: Vec<Permission>,
    /// The number of delegates, this one included, that must sign. Above 1, they sign a deal.
    pub approvals: u8,
    /// The limit of the mass that the operations of one UTC day name.
    pub max_daily_grams: Option<u64>,
    /// The key signs only for blocks with an earlier timestamp.
    pub expires_at_ms: Option<u64>,
}

/// A delegate, and what it has used of its limit.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct DelegateState {
    pub delegate: Delegate,
    /// The last day, counted from 1970, on which it had a limit and signed.
    pub day: u32,
    pub used_grams: u64,
}

impl DelegateState {
    pub fn is_expired(&self, now_ms: u64) -> bool {
        (self.delegate.expires_at_ms).is_some_and(|expires_at_ms| expires_at_ms <= now_ms)
    }

    /// Returns the state after operations on `mass` at `now_ms`, or `None` if they exceed the limit.
    pub fn charge_mass(&self, now_ms: u64, mass: Mass) -> Option<Self> {
        let Some(max_grams) = self.delegate.max_daily_grams else {
            return Some(self.clone());
        };
        let day = (now_ms / DAY_MS) as u32;
        let earlier_grams = if day == self.day { self.used_grams } else { 0 };
        let used_grams = earlier_grams.checked_add(mass.round_up_to_grams()?)?;
        (used_grams <= max_grams).then(|| Self {
            day,
            used_grams,
            ..self.clone()
        })
    }
}

/// The operations of other accounts that reach an account only in a deal in which it has a leg.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct Consent {
    pub transfers: bool,
    /// Also an issue that names the account as the pledgee.
    pub pledges: bool,
    pub issues: bool,
}

impl Consent {
    pub const TRANSFERS: Self = Self {
        transfers: true,
        pledges: false,
        issues: false,
    };
    pub const PLEDGES: Self = Self {
        transfers: false,
        pledges: true,
        issues: false,
    };
    pub const ISSUES: Self = Self {
        transfers: false,
        pledges: false,
        issues: true,
    };

    pub fn overlaps(self, other: Self) -> bool {
        (self.transfers && other.transfers)
            || (self.pledges && other.pledges)
            || (self.issues && other.issues)
    }
}

/// The recovery key of an account whose leaf shows `INHERITED_LOCKS_KEY`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct InheritedLocks {
    pub recovery_key: Option<PublicKey>,
}

/// What an account has beside its keys. An account with none of it has no record.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct Authority {
    pub account: AccountId,
    /// In the order in which they were added.
    pub delegates: Vec<DelegateState>,
    pub consent: Consent,
    pub inherited_locks: Option<InheritedLocks>,
}

impl Authority {
    pub fn new(account: AccountId) -> Self {
        Self {
            account,
            ..Self::default()
        }
    }

    pub fn find_delegate(&self, key: &PublicKey) -> Option<&DelegateState> {
        self.delegates
            .iter()
            .find(|state| state.delegate.key == *key)
    }
}
