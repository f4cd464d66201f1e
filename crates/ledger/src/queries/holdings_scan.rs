//! Builds the holdings index from the receipts while execution continues.

use parking_lot::RwLock;
use vidalia_types::AccountId;

use super::holdings::{Change, Holdings, apply_changes, iterate_accounts};
use crate::tables::Tables;

/// Number of receipts that the build copies under one lock.
const SCAN_LENGTH: usize = 1 << 15;

/// Most queued changes that the build applies while it blocks execution.
const MAX_LOCKED_CHANGES: usize = 1 << 10;

/// Calls `visit` for each account of each receipt, in order of id. Different receipts may be read
/// at different heights.
fn scan_receipts(tables: &RwLock<Tables>, mut visit: impl FnMut(AccountId, u32)) {
    let (mut start, mut records) = (0, Vec::new());
    while start < tables.read().receipts.get_record_count() {
        (tables.read().receipts).visit_records(start..start + SCAN_LENGTH, |index, record| {
            records.push((index as u32, *record));
        });
        for (id, record) in records.drain(..) {
            iterate_accounts(&record).for_each(|account| visit(account, id));
        }
        start += SCAN_LENGTH;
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
