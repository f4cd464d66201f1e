//! The records of accounts, deals and the registrar, their indexes and their tree.
//!
//! A request changes only the map. Each commit moves its changed keys into the tree in ascending
//! order, so the position of a leaf does not depend on rejected requests.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use rpds::RedBlackTreeMapSync;
use vidalia_merkle::PersistentTree;
use vidalia_types::{
    AccountId, Appointment, Authority, DealId, DealRecord, DealState, Hash, Hold, ReceiptId, Rekey,
    SystemKey, SystemLeaf, SystemRecord, TreeHead, encode, hash_leaf,
};

use crate::{
    records::ReceiptTree,
    table_usage::{TableUsage, UsageChange},
};

/// The nodes of a view's trees that one changed key replaces, if many keys change.
const PATH_BYTES: u64 = 2_048;

/// A `SystemLeaf` that shares its record. Both have the same encoding.
type SharedLeaf = (Arc<SystemRecord>, SystemKey);

/// The table as of one commit. A clone copies no record.
#[derive(Clone, Default)]
pub(crate) struct SystemView {
    tree: PersistentTree<SharedLeaf>,
    indexes: RedBlackTreeMapSync<SystemKey, usize>,
    /// An estimate of the memory that all commits have replaced. An earlier view keeps the difference.
    pub(crate) replaced_bytes: u64,
}

fn encode_leaf((record, next_key): &SharedLeaf) -> Vec<u8> {
    encode(&(&**record, next_key))
}

impl SystemView {
    /// Returns `None` for an empty table, which is no part of the system tree.
    pub(crate) fn get_head(&self) -> Option<TreeHead> {
        (self.tree.get_size() > 0).then(|| self.tree.get_head())
    }

    pub(crate) fn copy_nodes(&self, level: u32) -> Vec<Hash> {
        self.tree.copy_nodes(level)
    }

    pub(crate) fn encode_leaves(&self, indexes: Range<usize>) -> Vec<Vec<u8>> {
        Vec::from_iter(indexes.map(|index| encode_leaf(self.get_leaf(index))))
    }

    pub(crate) fn find_record(&self, key: SystemKey) -> Option<&SystemRecord> {
        Some(&self.get_leaf(*self.indexes.get(&key)?).0)
    }

    /// Returns the leaf that covers `key`, with its index and its path.
    pub(crate) fn prove_key(&self, key: SystemKey) -> Option<(u64, SystemLeaf, Vec<Hash>)> {
        let index = self.find_covering_index(key)?;
        let ((record, next_key), path) = self.tree.prove_value(index)?;
        let (record, next_key) = (SystemRecord::clone(record), *next_key);
        Some((index as u64, SystemLeaf { record, next_key }, path))
    }

    /// Returns the index of the highest key up to `key`, or else of the highest of all.
    fn find_covering_index(&self, key: SystemKey) -> Option<usize> {
        let entry = self.indexes.range(..=key).next_back();
        entry.or(self.indexes.last()).map(|(_, index)| *index)
    }

    fn get_leaf(&self, index: usize) -> &SharedLeaf {
        (self.tree.get_value(index)).expect("each index has a leaf")
    }

    fn store_leaf(&mut self, index: usize, leaf: SharedLeaf) {
        (self.tree).store_value(index, hash_leaf(&encode_leaf(&leaf)), leaf);
    }

    /// Sets `next_key` of the leaf that covers `key`, and returns its previous value.
    fn replace_link(&mut self, key: SystemKey, next_key: SystemKey) -> Option<SystemKey> {
        let index = self.find_covering_index(key)?;
        let (record, previous) = self.get_leaf(index).clone();
        self.store_leaf(index, (record, next_key));
        Some(previous)
    }

    fn store_record(&mut self, key: SystemKey, record: Arc<SystemRecord>) {
        if let Some(&index) = self.indexes.get(&key) {
            return self.store_leaf(index, (record, self.get_leaf(index).1));
        }
        let (next_key, index) = (self.replace_link(key, key), self.tree.get_size());
        self.store_leaf(index, (record, next_key.unwrap_or(key)));
        self.indexes.insert_mut(key, index);
    }

    /// The last leaf takes the index of the removed one.
    fn remove_record(&mut self, key: SystemKey) {
        let Some(&index) = self.indexes.get(&key) else {
            return;
        };
        self.indexes.remove_mut(&key);
        self.replace_link(key, self.get_leaf(index).1);
        let last = self.get_leaf(self.tree.get_size() - 1).clone();
        self.tree.remove_last();
        if index < self.tree.get_size() {
            self.indexes.insert_mut(last.0.get_key(), index);
            self.store_leaf(index, last);
        }
    }
}

/// Why the record of a deal counts against an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum DealRole {
    Lock,
    InheritedLock,
    Closure,
}

fn set_membership<T: Ord>(set: &mut BTreeSet<T>, item: T, is_member: bool) {
    _ = match is_member {
        true => set.insert(item),
        false => set.remove(&item),
    };
}

/// Functions of the records.
#[derive(Default)]
struct Indexes {
    /// One bit for each account with an `Authority`, so that other accounts cost no search.
    authority_bits: Vec<u64>,
    deadlines: BTreeSet<(u64, DealId)>,
    account_deals: BTreeSet<(AccountId, DealRole, DealId)>,
    /// The `pledged_receipts` of all locks.
    locked_receipts: BTreeSet<ReceiptId>,
    /// Those and the `held_receipts`, each with its deal.
    receipt_deals: BTreeSet<(ReceiptId, DealId)>,
    /// The pending acts of the registrar, by due time.
    due_records: BTreeSet<(u64, SystemKey)>,
    /// The number of holds and pending changes of keys.
    order_record_count: usize,
}

impl Indexes {
    fn update_record(&mut self, record: &SystemRecord, is_member: bool) {
        match record {
            SystemRecord::Authority(authority) => {
                let (index, mask) = locate_bit(authority.account);
                let bits = &mut self.authority_bits;
                bits.resize(bits.len().max(index + 1), 0);
                bits[index] = bits[index] & !mask | if is_member { mask } else { 0 };
            }
            SystemRecord::Deal(record) => self.update_deal(record, is_member),
            SystemRecord::Registrar(_) => {}
            SystemRecord::Rekey(rekey) => {
                self.update_order(record.get_key(), Some(rekey.due_ms), is_member);
            }
            SystemRecord::Hold(hold) => {
                let due_ms = hold.disposal.map(|disposal| disposal.due_ms);
                self.update_order(record.get_key(), due_ms, is_member);
            }
        }
    }

    fn update_order(&mut self, key: SystemKey, due_ms: Option<u64>, is_member: bool) {
        match is_member {
            true => self.order_record_count += 1,
            false => self.order_record_count -= 1,
        }
        if let Some(due_ms) = due_ms {
            set_membership(&mut self.due_records, (due_ms, key), is_member);
        }
    }

    fn update_deal(&mut self, record: &DealRecord, is_member: bool) {
        set_membership(
            &mut self.deadlines,
            (record.deadline_ms, record.id),
            is_member,
        );
        let mut update_role = |account, role| {
            set_membership(
                &mut self.account_deals,
                (account, role, record.id),
                is_member,
            )
        };
        match &record.state {
            DealState::Withdrawn(account) | DealState::Committed(account) => {
                update_role(*account, DealRole::Closure);
            }
            DealState::Locked(locks) => {
                for lock in locks {
                    let role = match lock.is_inherited {
                        true => DealRole::InheritedLock,
                        false => DealRole::Lock,
                    };
                    update_role(lock.account, role);
                    for id in &lock.pledged_receipts {
                        set_membership(&mut self.locked_receipts, *id, is_member);
                    }
                    for id in lock.pledged_receipts.iter().chain(&lock.held_receipts) {
                        set_membership(&mut self.receipt_deals, (*id, record.id), is_member);
                    }
                }
            }
        }
    }
}

#[inline]
fn locate_bit(account: AccountId) -> (usize, u64) {
    (
        (account.0 / u64::BITS) as usize,
        1 << (account.0 % u64::BITS),
    )
}

#[derive(Default)]
pub(crate) struct SystemTable {
    records: BTreeMap<SystemKey, Arc<SystemRecord>>,
    indexes: Indexes,
    /// The record that each key had before the current request changed it.
    journal: BTreeMap<SystemKey, Option<Arc<SystemRecord>>>,
    /// The keys that earlier requests have changed since the last commit.
    changed_keys: BTreeSet<SystemKey>,
    /// Without the changes in `journal`.
    usage: TableUsage,
    committed: SystemView,
}

impl SystemTable {
    /// Returns the table with `leaves`, if they have `head`.
    pub(crate) fn from_leaves(
        leaves: Vec<SystemLeaf>,
        head: Option<TreeHead>,
        receipts: &ReceiptTree,
    ) -> Option<Self> {
        let leaves = (leaves.into_iter()).map(|leaf| (Arc::new(leaf.record), leaf.next_key));
        let mut table = Self::default();
        table.committed.tree =
            PersistentTree::from_iter(leaves.map(|leaf| (hash_leaf(&encode_leaf(&leaf)), leaf)));
        (table.committed.get_head() == head).then_some(())?;
        let mut change = UsageChange::default();
        for index in 0..table.committed.tree.get_size() {
            let record = table.committed.get_leaf(index).0.clone();
            change.add_record(&record, receipts, 1);
            table.committed.indexes.insert_mut(record.get_key(), index);
            table.replace_record(record.get_key(), Some(record));
        }
        table.usage.apply_change(&change);
        Some(table)
    }

    pub(crate) fn get_view(&self) -> &SystemView {
        &self.committed
    }

    #[inline]
    pub(crate) fn has_authority(&self, account: AccountId) -> bool {
        let (index, mask) = locate_bit(account);
        (self.indexes.authority_bits.get(index)).is_some_and(|bits| bits & mask != 0)
    }

    #[inline]
    pub(crate) fn find_authority(&self, account: AccountId) -> Option<&Authority> {
        self.has_authority(account).then_some(())?;
        (self.records.get(&SystemKey::Authority(account)))?.as_authority()
    }

    pub(crate) fn find_deal(&self, id: DealId) -> Option<&DealRecord> {
        self.records.get(&SystemKey::Deal(id))?.as_deal()
    }

    pub(crate) fn find_appointment(&self) -> Option<&Appointment> {
        self.records.get(&SystemKey::Registrar {})?.as_appointment()
    }

    pub(crate) fn find_rekey(&self, account: AccountId) -> Option<&Rekey> {
        self.records.get(&SystemKey::Rekey(account))?.as_rekey()
    }

    pub(crate) fn find_hold(&self, id: ReceiptId) -> Option<&Hold> {
        self.records.get(&SystemKey::Hold(id))?.as_hold()
    }

    /// Returns the pending changes of keys and the holds, in the order of their keys.
    pub(crate) fn list_order_records(&self) -> Vec<SystemRecord> {
        let records = self.records.range(SystemKey::Rekey(AccountId(0))..);
        Vec::from_iter(records.map(|(_, record)| SystemRecord::clone(record)))
    }

    pub(crate) fn count_order_records(&self) -> usize {
        self.indexes.order_record_count
    }

    /// Returns the pending act with the earliest time, if that is at most `now_ms`.
    pub(crate) fn find_due_record(&self, now_ms: u64) -> Option<&SystemRecord> {
        let (due_ms, key) = self.indexes.due_records.first()?;
        Some(self.records.get(key).filter(|_| *due_ms <= now_ms)?)
    }

    /// Returns the deal for which the holder or the pledgee has locked receipt `id`.
    pub(crate) fn find_locking_deal(&self, id: ReceiptId) -> Option<DealId> {
        let range = (id, DealId([0; 32]))..=(id, DealId([u8::MAX; 32]));
        Some(self.indexes.receipt_deals.range(range).next()?.1)
    }

    /// Iterates over the committed and the current record of each deal with an uncommitted change.
    pub(crate) fn iterate_changed_deals(&self) -> impl Iterator<Item = [Option<&DealRecord>; 2]> {
        let keys = self.journal.keys().chain(&self.changed_keys);
        let ids = keys.filter_map(|key| match key {
            SystemKey::Deal(id) => Some(*id),
            _ => None,
        });
        BTreeSet::from_iter(ids).into_iter().map(|id| {
            let committed = self.committed.find_record(SystemKey::Deal(id));
            [
                committed.and_then(SystemRecord::as_deal),
                self.find_deal(id),
            ]
        })
    }

    pub(crate) fn list_locked_deals(&self) -> Vec<DealRecord> {
        let deals = self.records.values().filter_map(|record| record.as_deal());
        Vec::from_iter(deals.filter(|deal| !deal.get_locks().is_empty()).cloned())
    }

    /// Returns the deal with the earliest deadline, if that is at most `now_ms`.
    pub(crate) fn find_expired_deal(&self, now_ms: u64) -> Option<DealId> {
        let (deadline_ms, id) = *self.indexes.deadlines.first()?;
        (deadline_ms <= now_ms).then_some(id)
    }

    pub(crate) fn iterate_deals(
        &self,
        account: AccountId,
        role: DealRole,
    ) -> impl Iterator<Item = DealId> {
        let range = (account, role, DealId([0; 32]))..=(account, role, DealId([u8::MAX; 32]));
        self.indexes.account_deals.range(range).map(|entry| entry.2)
    }

    /// Returns whether the pledgee of receipt `id` has locked it.
    #[inline]
    pub(crate) fn is_locked(&self, id: ReceiptId) -> bool {
        self.indexes.locked_receipts.contains(&id)
    }

    /// Edits the authority of `account`, which has a record only while it differs from a new one.
    pub(crate) fn edit_authority<T>(
        &mut self,
        account: AccountId,
        edit: impl FnOnce(&mut Authority) -> T,
    ) -> T {
        let (empty, previous) = (Authority::new(account), self.find_authority(account));
        let previous = previous.unwrap_or(&empty);
        let mut authority = previous.clone();
        let value = edit(&mut authority);
        if authority != *previous {
            let record = (authority != empty).then_some(SystemRecord::Authority(authority));
            self.set_record(SystemKey::Authority(account), record);
        }
        value
    }

    pub(crate) fn store_deal(&mut self, record: DealRecord) {
        self.store_record(SystemRecord::Deal(record));
    }

    pub(crate) fn store_record(&mut self, record: SystemRecord) {
        self.set_record(record.get_key(), Some(record));
    }

    pub(crate) fn remove_record(&mut self, key: SystemKey) {
        self.set_record(key, None);
    }

    pub(crate) fn take_deal(&mut self, id: DealId) -> Option<DealRecord> {
        let record = self.find_deal(id)?.clone();
        self.set_record(SystemKey::Deal(id), None);
        Some(record)
    }

    fn set_record(&mut self, key: SystemKey, record: Option<SystemRecord>) {
        let previous = self.replace_record(key, record.map(Arc::new));
        self.journal.entry(key).or_insert(previous);
    }

    fn replace_record(
        &mut self,
        key: SystemKey,
        record: Option<Arc<SystemRecord>>,
    ) -> Option<Arc<SystemRecord>> {
        let previous = self.records.remove(&key);
        (previous.iter()).for_each(|previous| self.indexes.update_record(previous, false));
        if let Some(record) = record {
            self.indexes.update_record(&record, true);
            self.records.insert(key, record);
        }
        previous
    }

    pub(crate) fn get_usage(&self) -> &TableUsage {
        &self.usage
    }

    /// Returns how the changes since `begin_request` change `get_usage`.
    pub(crate) fn compute_usage_change(&self, receipts: &ReceiptTree) -> UsageChange {
        let mut change = UsageChange::default();
        for (key, previous) in &self.journal {
            for (record, sign) in [(previous.as_ref(), -1), (self.records.get(key), 1)] {
                record.inspect(|record| change.add_record(record, receipts, sign));
            }
        }
        change
    }

    /// Makes the earlier changes final.
    #[inline]
    pub(crate) fn begin_request(&mut self, receipts: &ReceiptTree) {
        if !self.journal.is_empty() {
            let change = self.compute_usage_change(receipts);
            self.usage.apply_change(&change);
            (self.changed_keys).extend(std::mem::take(&mut self.journal).into_keys());
        }
    }

    /// Reverts the changes since `begin_request`.
    pub(crate) fn roll_back(&mut self) {
        let journal = std::mem::take(&mut self.journal);
        // A receipt may have moved between the locks of two records, which share an index.
        (journal.keys()).for_each(|key| drop(self.replace_record(*key, None)));
        for (key, previous) in journal {
            self.replace_record(key, previous);
        }
    }

    pub(crate) fn commit(&mut self, receipts: &ReceiptTree) {
        self.begin_request(receipts);
        let mut replaced = UsageChange::default();
        self.committed.replaced_bytes += PATH_BYTES * self.changed_keys.len() as u64;
        for key in std::mem::take(&mut self.changed_keys) {
            (self.committed.find_record(key))
                .inspect(|record| replaced.add_record(record, receipts, 1));
            match self.records.get(&key) {
                Some(record) => self.committed.store_record(key, record.clone()),
                None => self.committed.remove_record(key),
            }
        }
        self.committed.replaced_bytes += replaced.sum_bytes();
    }
}
