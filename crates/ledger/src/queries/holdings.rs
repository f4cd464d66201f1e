//! The index from an account to the active receipts that it holds or has in pledge.
//!
//! It is built beside execution, so that it adds nothing to the time of a restart. See
//! `journal/decisions/query-indexes.md`.

use vidalia_types::{AccountId, ReceiptId, ReceiptStatus};

use super::shard::{SHARD_ACCOUNTS, Shard};
use crate::records::{ReceiptRecord, ReceiptTree};

/// Receipt `id` enters or leaves the set of `account`.
pub(crate) struct Change {
    pub account: AccountId,
    pub id: u32,
    pub is_member: bool,
}

#[derive(Default)]
pub(crate) enum Holdings {
    #[default]
    Absent,
    /// Holds the changes that the running build has not applied.
    Building(Vec<Change>),
    /// Holds a shard for every `SHARD_ACCOUNTS` account ids.
    Ready(Vec<Shard>),
}

/// Iterates over the distinct accounts whose sets contain `record`.
pub(super) fn iterate_accounts(record: &ReceiptRecord) -> impl Iterator<Item = AccountId> + use<> {
    let receipt = record.to_receipt(ReceiptId(0));
    let pledgee = (receipt.pledgee)
        .filter(|id| ![receipt.holder, vidalia_types::LEDGER_ACCOUNT].contains(id));
    let is_listed =
        receipt.status == ReceiptStatus::Active && receipt.holder != vidalia_types::LEDGER_ACCOUNT;
    [receipt.holder]
        .into_iter()
        .chain(pledgee)
        .filter(move |_| is_listed)
}

#[inline]
pub(super) fn apply_changes(shards: &mut Vec<Shard>, changes: impl IntoIterator<Item = Change>) {
    changes.into_iter().for_each(|change| {
        let shard_index = change.account.0 as usize / SHARD_ACCOUNTS;
        if shard_index >= shards.len() {
            shards.resize_with(shard_index + 1, Shard::default);
        }
        shards[shard_index].set_membership(change.account.0 as u8, change.id, change.is_member);
    });
}

fn iterate_changes(receipts: &ReceiptTree) -> impl Iterator<Item = Change> {
    receipts.iterate_changes().flat_map(|change| {
        let removals = change
            .previous
            .into_iter()
            .flat_map(iterate_accounts)
            .map(|account| (account, false));
        let insertions = iterate_accounts(change.current).map(|account| (account, true));
        (removals.chain(insertions)).map(move |(account, is_member)| Change {
            account,
            id: change.index as u32,
            is_member,
        })
    })
}

impl Holdings {
    /// Takes in the uncommitted changes of `receipts`.
    pub(crate) fn update(&mut self, receipts: &ReceiptTree) {
        match self {
            Self::Absent => {}
            Self::Building(changes) => changes.extend(iterate_changes(receipts)),
            Self::Ready(shards) => apply_changes(shards, iterate_changes(receipts)),
        }
    }

    pub(super) fn list_ids(&self, account: AccountId, first: ReceiptId, limit: usize) -> Vec<u32> {
        let (Self::Ready(shards), Ok(first)) = (self, u32::try_from(first.0)) else {
            return Vec::new();
        };
        (shards.get(account.0 as usize / SHARD_ACCOUNTS)).map_or_else(Vec::new, |shard| {
            shard.copy_range(account.0 as u8, first, limit)
        })
    }
}
