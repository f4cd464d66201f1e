//! The system table: the records of accounts, deals and the registrar under leaf 4 of the system tree.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Appointment, Authority, Checkpoint, DealId, Hash, Hold, PublicKey, ReceiptId, Rekey,
    StateSummary, TreeHead,
};

/// The index of the table's head in the system tree, which has it only while the table has a record.
pub const SYSTEM_TABLE_INDEX: u64 = 4;
/// Most deals that one account has locked, and most that it has closed, before their deadlines.
pub const MAX_ACCOUNT_DEALS: usize = 1_024;

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(rename_all = "snake_case")]
pub enum SystemKey {
    Authority(AccountId),
    Deal(DealId),
    Registrar {},
    Rekey(AccountId),
    Hold(ReceiptId),
}

/// The irrevocable approval of all legs of `account`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct DealLock {
    pub account: AccountId,
    /// The key of the request of each of those legs.
    pub leg_keys: Vec<PublicKey>,
    /// Its receipts that are pledged to account 4294967294 until the lock ends.
    pub held_receipts: Vec<ReceiptId>,
    /// The receipts that it cannot release or enforce until then.
    pub pledged_receipts: Vec<ReceiptId>,
    /// Whether its keys have changed since the lock.
    pub is_inherited: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(rename_all = "snake_case")]
pub enum DealState {
    Locked(Vec<DealLock>),
    /// By this account.
    Withdrawn(AccountId),
    /// The account of the first leg. Only a deal that uses no version or serial has this record.
    Committed(AccountId),
}

/// A record that ends at `deadline_ms`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct DealRecord {
    pub id: DealId,
    pub deadline_ms: u64,
    pub state: DealState,
}

impl DealRecord {
    pub fn get_locks(&self) -> &[DealLock] {
        match &self.state {
            DealState::Locked(locks) => locks,
            DealState::Withdrawn(_) | DealState::Committed(_) => &[],
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(rename_all = "snake_case")]
pub enum SystemRecord {
    Authority(Authority),
    Deal(DealRecord),
    Registrar(Appointment),
    Rekey(Rekey),
    Hold(Hold),
}

impl SystemRecord {
    pub fn get_key(&self) -> SystemKey {
        match self {
            Self::Authority(authority) => SystemKey::Authority(authority.account),
            Self::Deal(record) => SystemKey::Deal(record.id),
            Self::Registrar(_) => SystemKey::Registrar {},
            Self::Rekey(rekey) => SystemKey::Rekey(rekey.account),
            Self::Hold(hold) => SystemKey::Hold(hold.receipt),
        }
    }

    pub fn as_authority(&self) -> Option<&Authority> {
        match self {
            Self::Authority(authority) => Some(authority),
            _ => None,
        }
    }

    pub fn as_deal(&self) -> Option<&DealRecord> {
        match self {
            Self::Deal(record) => Some(record),
            _ => None,
        }
    }

    pub fn as_appointment(&self) -> Option<&Appointment> {
        match self {
            Self::Registrar(appointment) => Some(appointment),
            _ => None,
        }
    }

    pub fn as_rekey(&self) -> Option<&Rekey> {
        match self {
            Self::Rekey(rekey) => Some(rekey),
            _ => None,
        }
    }

    pub fn as_hold(&self) -> Option<&Hold> {
        match self {
            Self::Hold(hold) => Some(hold),
            _ => None,
        }
    }
}

/// A leaf of the table. The leaves form a ring in the order of their keys, so one leaf also proves
/// that a key has no record.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct SystemLeaf {
    pub record: SystemRecord,
    /// The next higher key that has a record, or else the lowest.
    pub next_key: SystemKey,
}

impl SystemLeaf {
    /// Returns whether `key` is that of the record, or lies between it and `next_key`.
    pub fn covers_key(&self, key: SystemKey) -> bool {
        let (is_from_own, is_below_next) = (self.record.get_key() <= key, key < self.next_key);
        match self.record.get_key() < self.next_key {
            true => is_from_own && is_below_next,
            false => is_from_own || is_below_next,
        }
    }
}

/// A leaf, its path in the table, and the path of the table in `state.system`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct SystemInclusion {
    pub table: TreeHead,
    #[cfg_attr(feature = "schema", schemars(with = "crate::schema::Path"))]
    pub table_path: Vec<Hash>,
    pub index: u64,
    pub leaf: SystemLeaf,
    #[cfg_attr(feature = "schema", schemars(with = "crate::schema::Path"))]
    pub path: Vec<Hash>,
}

/// A self-contained proof of the record of a key, or of its absence.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct SystemProof {
    pub format_version: u8,
    pub checkpoint: Checkpoint,
    pub state: StateSummary,
    /// `null` if the table is empty.
    pub inclusion: Option<SystemInclusion>,
}

impl SystemProof {
    /// Returns the record of `key`, if the proof has it. It verifies nothing.
    pub fn find_record(&self, key: SystemKey) -> Option<&SystemRecord> {
        let record = &self.inclusion.as_ref()?.leaf.record;
        (record.get_key() == key).then_some(record)
    }
}
