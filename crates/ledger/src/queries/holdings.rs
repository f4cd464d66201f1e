//! The index from an account to the active receipts that it holds or has in pledge.
//!
//! It is built beside execution, so that it adds nothing to the time of a restart. See
//! `journal/query-indexes.md`.

use parking_lot::RwLock;
use prefetch_index::prefetch_index;
use vidalia_merkle::RecordTree;
use vidalia_types::{AccountId, ReceiptId, ReceiptStatus};

use super::sorted_ids::SortedIds;
use crate::{records::ReceiptRecord, tables::Tables};

/// Number of receipts that the build copies under one lock.
const SCAN_LENGTH: usize = 1 << 15;
/// Most queued changes that the build applies while it blocks execution.
const MAX_LOCKED_CHANGES: usize = 1 << 10;
/// Number of changes between a prefetch and its use.
const PREFETCH_DISTANCE: usize = 8;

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
    /// Holds a set for each account id.
    Ready(Vec<SortedIds>),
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

/// Returns `items[index]`, after growing `items` with copies of `filler` if necessary.
fn get_or_extend<T: Clone>(items: &mut Vec<T>, index: AccountId, filler: T) -> &mut T {
    let index = index.0 as usize;
    if index >= items.len() {
        items.resize(index + 1, filler);
    }
    &mut items[index]
}

fn apply_changes(sets: &mut Vec<SortedIds>, changes: &[Change]) {
    for (position, change) in changes.iter().enumerate() {
        // A change reads the set's header and then its array, so each is prefetched in turn.
        let get_later_account =
            |distance: usize| Some(changes.get(position + distance)?.account.0 as usize);
        if let Some(account) = get_later_account(2 * PREFETCH_DISTANCE) {
            prefetch_index(&*sets, account);
        }
        if let Some(set) =
            get_later_account(PREFETCH_DISTANCE).and_then(|account| sets.get(account))
        {
            set.prefetch_ids();
        }
        get_or_extend(sets, change.account, SortedIds::new(Vec::new()))
            .set_membership(change.id, change.is_member);
    }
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
            Self::Ready(sets) => apply_changes(sets, &Vec::from_iter(iterate_changes(receipts))),
        }
    }

    pub(super) fn list_ids(&self, account: AccountId, first: ReceiptId, limit: usize) -> Vec<u32> {
        let (Self::Ready(sets), Ok(first)) = (self, u32::try_from(first.0)) else {
            return Vec::new();
        };
        (sets.get(account.0 as usize)).map_or_else(Vec::new, |set| set.copy_range(first, limit))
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
    // At 80 million receipts this frees 0.64 GB, which is about the size of the index.
    tables.write().receipts.halve_level_limit();
    // Counting first lets each array be allocated once, without spare capacity.
    let mut counts = Vec::new();
    scan_receipts(tables, |account, _| {
        *get_or_extend(&mut counts, account, 0u32) += 1
    });
    let mut arrays: Vec<_> = counts
        .into_iter()
        .map(|count| Vec::with_capacity(count as usize))
        .collect();
    tables.write().holdings = Holdings::Building(Vec::new());
    scan_receipts(tables, |account, id| {
        get_or_extend(&mut arrays, account, Vec::new()).push(id)
    });
    let mut sets: Vec<_> = arrays.into_iter().map(SortedIds::new).collect();
    loop {
        let mut tables = tables.write();
        let Holdings::Building(queue) = &mut tables.holdings else {
            unreachable!("only this function changes the variant");
        };
        let changes = std::mem::take(queue);
        if changes.len() <= MAX_LOCKED_CHANGES {
            apply_changes(&mut sets, &changes);
            tables.holdings = Holdings::Ready(sets);
            return;
        }
        drop(tables);
        apply_changes(&mut sets, &changes);
    }
}
