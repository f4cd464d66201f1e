//! The portfolio counts: how many active receipts each account holds and has in pledge.
//!
//! They are a function of the receipts, so no snapshot stores them. Every protocol version maintains
//! them, so the activation of version 2 builds nothing.
//! See `journal/decisions/portfolio-counts.md`.

use std::sync::Arc;

use vidalia_merkle::{PackedTree, Record, Savepoint, TreeView};
use vidalia_types::{
    ACCOUNTS_PER_COUNTS_LEAF, AccountId, CountsLeaf, PortfolioCounts, ReceiptId, ReceiptStatus,
};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned, little_endian::U32};

use crate::records::{ReceiptRecord, ReceiptTree};

/// The indexes in an encoded `PortfolioCounts`.
const HELD: usize = 0;
const PLEDGED: usize = 1;

type EncodedCounts = [U32; 2];

/// The counts at the end of the last period, or of the loaded snapshot.
pub(crate) type CountsTree = PackedTree<CountsRecord, EncodedCounts>;

/// An encoded `CountsLeaf` without its first account.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
pub(crate) struct CountsRecord([EncodedCounts; ACCOUNTS_PER_COUNTS_LEAF]);

impl CountsRecord {
    pub(crate) fn to_leaf(self, index: usize) -> CountsLeaf {
        CountsLeaf {
            first_account: AccountId((index * ACCOUNTS_PER_COUNTS_LEAF) as u32),
            counts: self.0.map(|counts| PortfolioCounts {
                held: counts[HELD].get(),
                pledged: counts[PLEDGED].get(),
            }),
        }
    }
}

impl Record for CountsRecord {
    type Message = [u8; 53];

    #[inline]
    fn build_leaf_message(&self, index: usize) -> Self::Message {
        let mut message = [0; 53];
        message[1..5].copy_from_slice(&((index * ACCOUNTS_PER_COUNTS_LEAF) as u32).to_le_bytes());
        message[5..].copy_from_slice(self.as_bytes());
        message
    }
}

/// The counts to which a state commits.
#[derive(Clone)]
pub(crate) struct CountsView {
    pub(crate) tree: Arc<TreeView>,
    /// The number of accounts in the counted state.
    pub(crate) account_count: u64,
}

/// Calls `visit` with the account and the index of each count that includes `record`.
#[inline]
fn visit_counts(record: &ReceiptRecord, mut visit: impl FnMut(AccountId, usize)) {
    let receipt = record.to_receipt(ReceiptId(0));
    if receipt.status == ReceiptStatus::Active && receipt.holder != vidalia_types::LEDGER_ACCOUNT {
        visit(receipt.holder, HELD);
        if let Some(pledgee) = receipt
            .pledgee
            .filter(|id| *id != vidalia_types::LEDGER_ACCOUNT)
        {
            visit(pledgee, PLEDGED);
        }
    }
}

/// Counts `receipts`. They may be unverified, so an account past `account_count` is no error.
pub(crate) fn build_counts_tree(account_count: usize, receipts: &ReceiptTree) -> CountsTree {
    CountsTree::build(account_count.div_ceil(ACCOUNTS_PER_COUNTS_LEAF), |values| {
        receipts.visit_records(0..usize::MAX, |_, record| {
            visit_counts(record, |account, index| {
                if let Some(counts) = values.get_mut(account.0 as usize) {
                    counts[index] += 1;
                }
            });
        });
    })
}

/// One count changes by `difference`.
#[derive(Clone, Copy)]
struct CountChange {
    account: AccountId,
    index: u8,
    difference: i8,
}

/// The changes of the current period, which `CountsTree` does not have yet.
#[derive(Default)]
pub(crate) struct PendingCounts(Vec<CountChange>);

impl PendingCounts {
    /// Takes in the changes of `receipts` since `savepoint`.
    pub(crate) fn update(&mut self, receipts: &ReceiptTree, savepoint: Savepoint) {
        let mut add_changes = |record, difference| {
            visit_counts(record, |account, index| {
                self.0.push(CountChange {
                    account,
                    index: index as u8,
                    difference,
                });
            });
        };
        for change in receipts.iterate_changes_since(savepoint) {
            (change.previous.into_iter()).for_each(|previous| add_changes(previous, -1));
            add_changes(change.current, 1);
        }
    }

    /// Moves the changes to `tree`, and returns its view.
    pub(crate) fn apply_to(&mut self, tree: &mut CountsTree, account_count: u64) -> CountsView {
        self.0.sort_unstable_by_key(|change| change.account);
        let edits = (self.0.chunk_by(|left, right| left.account == right.account)).map(|changes| {
            let edit_counts = move |counts: &mut EncodedCounts| {
                for change in changes {
                    let count = &mut counts[usize::from(change.index)];
                    // The sort may put a decrement before its increment.
                    count.set(count.get().wrapping_add_signed(change.difference.into()));
                }
            };
            (changes[0].account.0, edit_counts)
        });
        tree.update_values(
            (account_count as usize).div_ceil(ACCOUNTS_PER_COUNTS_LEAF),
            edits,
        );
        self.0.clear();
        CountsView {
            tree: tree.create_view(),
            account_count,
        }
    }
}
