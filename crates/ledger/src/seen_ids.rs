//! The index from request id to position in the result window.
//!
//! A request's id determines its expiry, so the index has one table for each interval of expiry
//! times. Execution probes one small table, and eviction frees whole tables. The tables use linear
//! probing, because no library's table can prefetch a slot (`journal/decisions/state-tree.md`).

use std::{collections::BTreeMap, hash::BuildHasher};

use foldhash::quality::RandomState;
use prefetch_index::prefetch_index;
use vidalia_types::RequestId;

/// Length of the interval of expiry times that one table covers.
const INTERVAL_MS: u64 = 4_096;
const MIN_SLOTS: usize = 16;

/// A nonzero hash of a request id, and the low 32 bits of its result's sequence number.
#[derive(Clone, Copy, Default)]
struct Slot {
    /// 0 in an empty slot.
    tag: u32,
    sequence: u32,
}

#[derive(Default)]
struct Table {
    /// At most two thirds are used.
    slots: Vec<Slot>,
    used_count: usize,
    last_sequence: u64,
}

impl Table {
    /// The index ascends with `tag`, so growing a table accesses memory in order.
    #[inline]
    fn compute_first_index(&self, tag: u32) -> usize {
        ((u64::from(tag) * self.slots.len() as u64) >> u32::BITS) as usize
    }

    #[inline]
    fn prefetch_slot(&self, tag: u32) {
        prefetch_index(&self.slots, self.compute_first_index(tag));
    }

    /// Iterates over the sequence numbers with `tag`, which are within `2^32` of the last one.
    #[inline]
    fn find_sequences(&self, tag: u32) -> impl Iterator<Item = u64> {
        let (wrapped, first) = self.slots.split_at(self.compute_first_index(tag));
        (first.iter().chain(wrapped).take_while(|slot| slot.tag != 0))
            .filter(move |slot| slot.tag == tag)
            .map(|slot| {
                self.last_sequence
                    - u64::from((self.last_sequence as u32).wrapping_sub(slot.sequence))
            })
    }

    #[inline]
    fn store_slot(&mut self, slot: Slot) {
        let first_index = self.compute_first_index(slot.tag);
        let (wrapped, first) = self.slots.split_at_mut(first_index);
        let empty = first.iter_mut().chain(wrapped).find(|slot| slot.tag == 0);
        *empty.expect("a third of the slots are empty") = slot;
    }

    #[inline]
    fn add_sequence(&mut self, tag: u32, sequence: u64) {
        self.used_count += 1;
        if 3 * self.used_count > 2 * self.slots.len() {
            let slots = vec![Slot::default(); MIN_SLOTS.max(2 * self.slots.len())];
            let previous = std::mem::replace(&mut self.slots, slots);
            (previous.into_iter().filter(|slot| slot.tag != 0))
                .for_each(|slot| self.store_slot(slot));
        }
        self.store_slot(Slot {
            tag,
            sequence: sequence as u32,
        });
        self.last_sequence = sequence;
    }
}

#[derive(Default)]
pub(crate) struct SeenIds {
    tables: BTreeMap<u64, Table>,
    /// Seeded randomly in each process, because a sender can choose some bits of its request ids
    /// and could otherwise fill one bucket. The seed affects no result: lookups compare whole ids,
    /// and nothing iterates over a table.
    hasher: RandomState,
}

impl SeenIds {
    #[inline]
    fn compute_tag(&self, id: &RequestId) -> u32 {
        (self.hasher.hash_one(id.0) as u32).max(1)
    }

    /// Starts to load the slot that `insert` reads first into the cache.
    #[inline]
    pub(crate) fn prefetch_slot(&self, id: &RequestId, expires_at_ms: u64) {
        if let Some(table) = self.tables.get(&(expires_at_ms / INTERVAL_MS)) {
            table.prefetch_slot(self.compute_tag(id));
        }
    }

    /// Records that `id` has the result with the highest `sequence` number so far. Returns false
    /// instead if `has_id` accepts the sequence number of an earlier result.
    #[inline]
    pub(crate) fn insert(
        &mut self,
        id: &RequestId,
        expires_at_ms: u64,
        sequence: u64,
        has_id: impl Fn(u64) -> bool,
    ) -> bool {
        let tag = self.compute_tag(id);
        let table = self.tables.entry(expires_at_ms / INTERVAL_MS).or_default();
        let is_new = !table.find_sequences(tag).any(has_id);
        if is_new {
            table.add_sequence(tag, sequence);
        }
        is_new
    }

    /// Iterates over sequence numbers that include the one of `id`, if it has any.
    pub(crate) fn find_candidates(&self, id: &RequestId) -> impl Iterator<Item = u64> {
        let tag = self.compute_tag(id);
        self.tables
            .values()
            .for_each(|table| table.prefetch_slot(tag));
        (self.tables.values().rev()).flat_map(move |table| table.find_sequences(tag))
    }

    /// Frees the tables that hold only sequence numbers below `first_sequence`.
    pub(crate) fn evict_below(&mut self, first_sequence: u64) {
        self.tables
            .retain(|_, table| table.last_sequence >= first_sequence);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Returns ids that agree in all but the 2 bytes at `offset`, which no sender can achieve.
    fn build_similar_ids(offset: usize) -> impl Iterator<Item = RequestId> {
        (0..4_096u16).map(move |number| {
            let mut id = RequestId::default();
            id.0[offset..offset + 2].copy_from_slice(&number.to_le_bytes());
            id
        })
    }

    #[test]
    fn spread_ids_with_chosen_bits_differently_in_each_index() {
        for offset in [0, 15, 30] {
            let [first, second] = [(); 2].map(|()| {
                let seen_ids = SeenIds::default();
                Vec::from_iter(build_similar_ids(offset).map(|id| seen_ids.compute_tag(&id) >> 20))
            });
            // Uniform tags fill 2,589 buckets on average, with a standard deviation of 20.
            assert!(BTreeSet::from_iter(&first).len() > 2_000);
            assert_ne!(first, second);
        }
    }

    #[test]
    fn find_sequence_numbers_past_32_bits_and_free_expired_tables() {
        let mut seen_ids = SeenIds::default();
        let first_sequence = (1 << 32) - 2_000;
        let entries: Vec<_> = build_similar_ids(0).zip(first_sequence..).collect();
        for (id, sequence) in &entries {
            assert!(seen_ids.insert(id, 5 * sequence, *sequence, |_| false));
        }
        for (id, sequence) in &entries {
            assert!(!seen_ids.insert(id, 5 * sequence, u64::MAX, |other| other == *sequence));
            assert!(seen_ids.find_candidates(id).any(|other| other == *sequence));
        }
        seen_ids.evict_below(first_sequence + 4_095);
        assert_eq!(seen_ids.tables.len(), 1);
    }
}
