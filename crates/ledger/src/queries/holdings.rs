//! The index from an account to the active receipts that it holds or has in pledge.
//!
//! It is built beside execution, so that it adds nothing to the time of a restart. See
//! `journal/query-indexes.md`.

use parking_lot::RwLock;
use vidalia_merkle::RecordTree;
use vidalia_types::{AccountId, ReceiptId, ReceiptStatus};

use super::shard::{SHARD_ACCOUNTS, Shard};
use crate::{records::ReceiptRecord, tables::Tables};

/// Number of receipts that the build copies under one lock.
const SCAN_LENGTH: usize = 1 << 15;
/// Most queued changes that the build applies while it blocks execution.
const MAX_LOCKED_CHANGES: usize = 1 << 10;

/// Receipt `id` enters or leaves the set of `account`.
pub(crate) struct Change {
    account: AccountId,
    id: u32,
    is_member: bool,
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
    let pledgee = receipt.pledgee.filter(|pledgee| *pledgee != receipt.holder);
    let is_active = receipt.status == ReceiptStatus::Active;
    [receipt.holder]
        .into_iter()
        .chain(pledgee)
        .filter(move |_| is_active)
}

#[inline]
fn apply_changes(shards: &mut Vec<Shard>, changes: impl IntoIterator<Item = Change>) {
    changes.into_iter().for_each(|change| {
        let shard_index = change.account.0 as usize / SHARD_ACCOUNTS;
        if shard_index >= shards.len() {
            shards.resize_with(shard_index + 1, Shard::default);
        }
        shards[shard_index].set_membership(change.account.0 as u8, change.id, change.is_member);
    });
}

fn iterate_changes(receipts: &RecordTree<ReceiptRecord>) -> impl Iterator<Item = Change> {
    receipts.iterate_changes().flat_map(|(index, previous)| {
        let removals = previous
            .into_iter()
            .flat_map(iterate_accounts)
            .map(|account| (account, false));
        let insertions =
            iterate_accounts(&receipts.get_records()[index]).map(|account| (account, true));
        (removals.chain(insertions)).map(move |(account, is_member)| Change {
            account,
            id: index as u32,
            is_member,
        })
    })
}

impl Holdings {
    /// Takes in the uncommitted changes of `receipts`.
    pub(crate) fn update(&mut self, receipts: &RecordTree<ReceiptRecord>) {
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

/// Calls `visit` for each account of each receipt, in order of id. Different receipts may be read
/// at different heights.
fn scan_receipts(tables: &RwLock<Tables>, mut visit: impl FnMut(AccountId, u32)) {
    for (chunk_index, first_id) in (0..=u32::MAX).step_by(SCAN_LENGTH).enumerate() {
        let chunk = (tables
            .read()
            .receipts
            .get_records()
            .chunks(SCAN_LENGTH)
            .nth(chunk_index))
        .map(<[_]>::to_vec);
        let Some(chunk) = chunk else { return };
        for (record, id) in chunk.iter().zip(first_id..=u32::MAX) {
            iterate_accounts(record).for_each(|account| visit(account, id));
        }
    }
}

/// Builds the index of `tables`. The scan may or may not see a queued change; applying all of them
/// in order gives the same sets either way.
pub(super) fn build_index(tables: &RwLock<Tables>) {
    tables.write().holdings = Holdings::Building(Vec::new());
    let mut shards = Vec::new();
    scan_receipts(tables, |account, id| {
        apply_changes(
            &mut shards,
            [Change {
                account,
                id,
                is_member: true,
            }],
        )
    });
    loop {
        let mut tables = tables.write();
        let Holdings::Building(queue) = &mut tables.holdings else {
            unreachable!("only this function changes the variant");
        };
        let changes = std::mem::take(queue);
        if changes.len() <= MAX_LOCKED_CHANGES {
            apply_changes(&mut shards, changes);
            tables.holdings = Holdings::Ready(shards);
            return;
        }
        drop(tables);
        apply_changes(&mut shards, changes);
    }
}
