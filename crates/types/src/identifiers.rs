//! Integer identifiers.

use std::{fmt, num::ParseIntError, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limits::PERIOD_MS;

macro_rules! define_identifiers {
    ($($(#[$doc:meta])* $name:ident($integer:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
        pub struct $name(pub $integer);

        impl $name {
            /// Returns the following identifier, saturating at the integer's maximum.
            #[must_use]
            pub fn get_next(self) -> Self {
                Self(self.0.saturating_add(1))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    )*};
}

macro_rules! parse_as_integer {
    ($($name:ident),*) => {$(
        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, ParseIntError> {
                text.parse().map(Self)
            }
        }
    )*};
}

// `AccountId` also has a checksummed form.
parse_as_integer!(
    Height,
    Period,
    Epoch,
    View,
    OperatorId,
    ReceiptId,
    SiteId,
    CommodityId
);

define_identifiers! {
    /// Position of a block in the committed chain. The genesis state has height 0.
    Height(u64);
    /// Period `p` covers Unix time `[2000 p, 2000 (p + 1))` ms.
    Period(u64);
    /// One committee and one sharing of the group key. Epoch 0 has no key and generates it.
    Epoch(u32);
    /// The tenure of one leader within an epoch.
    View(u64);
    /// An operator. An id is never reused within a registry.
    OperatorId(u16);
    /// An account; ids are dense.
    AccountId(u32);
    /// A receipt; ids are dense and never reused.
    ReceiptId(u64);
    /// A warehouse site; ids are dense.
    SiteId(u32);
    /// A kind of grain.
    CommodityId(u16);
}

impl Period {
    /// Returns the period that contains Unix time `timestamp_ms`.
    pub fn from_timestamp(timestamp_ms: u64) -> Self {
        Self(timestamp_ms / PERIOD_MS)
    }

    /// Returns the last period in which a block that is committed by Unix time `now_ms` can lie.
    pub fn bound_committed_blocks(now_ms: u64) -> Self {
        Self::from_timestamp(now_ms.saturating_add(crate::limits::MAX_CLOCK_LEAD_MS))
    }

    /// Returns the first Unix time, in milliseconds, after this period.
    pub fn get_end_ms(self) -> u64 {
        self.0.saturating_add(1).saturating_mul(PERIOD_MS)
    }
}
