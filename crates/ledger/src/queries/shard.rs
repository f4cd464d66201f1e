//! The sorted receipt ids of consecutive accounts. Changes are queued and merged in batches, because
//! a single one would miss the cache several times (`journal/decisions/query-indexes.md`).

use std::collections::BTreeMap;

/// Number of accounts in a shard.
pub(super) const SHARD_ACCOUNTS: usize = 1 << u8::BITS;
const MIN_MERGED_CHANGES: usize = 32;
/// A merge copies about this many ids for each change, and more in a shard of over `2^16` ids.
const IDS_PER_MERGED_CHANGE: usize = 16;

#[derive(Clone, Copy)]
struct QueuedChange {
    account_index: u8,
    id: u32,
    is_member: bool,
}

#[derive(Default)]
pub(crate) struct Shard {
    /// Sorted by account and then by id.
    ids: Vec<u32>,
    /// The end of each account's ids; empty before the first merge.
    ends: Vec<usize>,
    /// The changes since the last merge, oldest first.
    queue: Vec<QueuedChange>,
    max_queue_length: usize,
}

impl Shard {
    fn get_merged_ids(&self, account_index: u8) -> &[u32] {
        let get_end = |index: u8| self.ends.get(usize::from(index)).copied().unwrap_or(0);
        &self.ids[account_index.checked_sub(1).map_or(0, get_end)..get_end(account_index)]
    }

    /// Inserts or removes `id`, unless it is already present or absent.
    #[inline]
    pub(super) fn set_membership(&mut self, account_index: u8, id: u32, is_member: bool) {
        self.queue.push(QueuedChange {
            account_index,
            id,
            is_member,
        });
        if self.queue.len() >= self.max_queue_length.max(MIN_MERGED_CHANGES) {
            self.merge_queue();
        }
    }

    fn merge_queue(&mut self) {
        let get_key =
            |change: &QueuedChange| u64::from(change.account_index) << 32 | u64::from(change.id);
        // The sort is stable, so the newest change of each id stays.
        self.queue.reverse();
        self.queue.sort_by_key(get_key);
        self.queue.dedup_by_key(|change| get_key(change));
        let insertion_count = self.queue.iter().filter(|change| change.is_member).count();
        let mut ids = Vec::with_capacity(self.ids.len() + insertion_count);
        let mut ends = Vec::with_capacity(SHARD_ACCOUNTS);
        let mut changes = self.queue.iter().peekable();
        for account_index in 0..=u8::MAX {
            let mut rest = self.get_merged_ids(account_index);
            while let Some(change) = changes.next_if(|change| change.account_index == account_index)
            {
                // A binary search would defeat the prefetcher.
                let (lower, upper) =
                    rest.split_at(rest.iter().take_while(|id| **id < change.id).count());
                ids.extend_from_slice(lower);
                ids.extend(change.is_member.then_some(change.id));
                rest = upper.strip_prefix(&[change.id]).unwrap_or(upper);
            }
            ids.extend_from_slice(rest);
            ends.push(ids.len());
        }
        // The square root bounds the queue that each listing reads.
        self.max_queue_length =
            (ids.len() / IDS_PER_MERGED_CHANGE).min(IDS_PER_MERGED_CHANGE * ids.len().isqrt());
        (self.ids, self.ends) = (ids, ends);
        self.queue = Vec::with_capacity(self.max_queue_length);
    }

    /// Returns up to `limit` ids of one account, from `first` on.
    pub(super) fn copy_range(&self, account_index: u8, first: u32, limit: usize) -> Vec<u32> {
        let mut changes = BTreeMap::new();
        for change in &self.queue {
            if change.account_index == account_index && change.id >= first {
                changes.insert(change.id, change.is_member);
            }
        }
        let merged = self.get_merged_ids(account_index);
        let unchanged = (merged[merged.partition_point(|id| *id < first)..].iter())
            .filter(|id| !changes.contains_key(id));
        let inserted = changes
            .iter()
            .filter_map(|(id, is_member)| is_member.then_some(id));
        let mut ids = Vec::from_iter(unchanged.take(limit).chain(inserted.take(limit)).copied());
        ids.sort();
        ids.truncate(limit);
        ids
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng, seq::IndexedRandom};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn list_same_ids_as_ordered_set_across_merges() {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        for id_count in [3, 100, 5_000] {
            let (mut shard, mut expected) = (Shard::default(), BTreeSet::new());
            for _ in 0..20_000 {
                let account_index = *[0, 1, 77, u8::MAX].choose(&mut rng).unwrap();
                let (id, is_member) = (rng.random_range(0..id_count), rng.random_bool(0.6));
                shard.set_membership(account_index, id, is_member);
                match is_member {
                    true => expected.insert((account_index, id)),
                    false => expected.remove(&(account_index, id)),
                };
                let (first, limit) = (rng.random_range(0..id_count), rng.random_range(0..40));
                let range = expected.range((account_index, first)..=(account_index, u32::MAX));
                let expected_ids = Vec::from_iter(range.take(limit).map(|(_, id)| *id));
                assert_eq!(shard.copy_range(account_index, first, limit), expected_ids);
            }
        }
    }
}
