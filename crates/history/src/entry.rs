//! The 8-byte entries of the index. A key may match a block that does not have the id, so every
//! lookup checks the block itself.

use vidalia_types::{
    AccountId, ReceiptId, RequestId,
    queries::{Change, ChangeFilter},
};

/// An entry is a key above the offset of a height from the first height of its run.
pub(crate) type Entry = u64;

const OFFSET_BITS: u32 = 24;
/// Most heights that one run covers.
pub(crate) const MAX_RUN_HEIGHTS: u64 = 1 << OFFSET_BITS;
const REQUEST_FLAG: u64 = 1 << 63;
const ACCOUNT_FLAG: u64 = 1 << 62;
const KEY_MASK: u64 = !(MAX_RUN_HEIGHTS - 1);

/// The entry of an id with offset 0: the flag of its kind, and up to 39 bits of the id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key(u64);

impl Key {
    /// Every enforcement. No account has this id.
    const ENFORCEMENT: Self = Self::from_account(AccountId(u32::MAX));

    pub(crate) const fn from_account(id: AccountId) -> Self {
        Self(((id.0 as u64) << OFFSET_BITS) | ACCOUNT_FLAG)
    }

    /// Returns the keys of the blocks that may have a change for the account of `filter`.
    pub(crate) fn from_filter(filter: &ChangeFilter) -> Vec<Self> {
        let accounts = filter.account.iter().chain(&filter.released_by).copied();
        Vec::from_iter(accounts.map(Self::from_account).chain([Self::ENFORCEMENT]))
    }

    /// Returns the keys by which `from_filter` finds the block of `change`.
    pub(crate) fn iterate_filter_keys(change: &Change) -> impl Iterator<Item = Self> {
        (change.iterate_accounts().map(Self::from_account))
            .chain((change.kind.replaces_unnamed_holder()).then_some(Self::ENFORCEMENT))
    }

    pub(crate) fn from_receipt(id: ReceiptId) -> Self {
        Self((id.0 << OFFSET_BITS) & (ACCOUNT_FLAG - 1))
    }

    pub(crate) fn from_request(id: &RequestId) -> Self {
        let prefix = id.0.first_chunk().expect("a request id has 32 bytes");
        Self((u64::from_be_bytes(*prefix) & KEY_MASK) | REQUEST_FLAG)
    }

    pub(crate) fn to_entry(self, offset: u64) -> Entry {
        assert!(offset < MAX_RUN_HEIGHTS, "offset {offset}");
        self.0 | offset
    }

    /// Returns the offset of `entry` if it has this key.
    pub(crate) fn match_entry(self, entry: Entry) -> Option<u64> {
        (entry & KEY_MASK == self.0).then_some(entry & !KEY_MASK)
    }
}
