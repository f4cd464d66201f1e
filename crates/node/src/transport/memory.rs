//! One memory budget for the partial frames and queued unicast frames of all links of an event loop.
//!
//! Half of the budget is reserved for the links of members in equal parts, and all links share a further
//! third. A faulty third of the members therefore holds at most half of it. Beyond the shared part, the
//! links with the highest average usage lose their buffers. Ranking by current usage would let many faulty
//! peers with medium buffers evict every large honest frame.

use std::{
    cmp::Reverse,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;

use super::frame::MIN_FRAME_CAPACITY;

/// The budget of the `Control`, `ControlCopy` and `Lane` links.
pub const CORE_BUDGET_BYTES: usize = 96 << 20;
/// The budget of the `Bulk` links, which their threads divide.
const BULK_BUDGET_BYTES: usize = 256 << 20;
/// Its shared part holds the full send queue and the largest partial frame of a `Bulk` link.
const MIN_BULK_THREAD_BUDGET_BYTES: usize = 128 << 20;
/// The time constant of `MemoryUsage::average_bytes`.
const AVERAGING_INTERVAL: Duration = Duration::from_secs(60);

/// Returns the budget of each of `thread_count` bulk threads.
pub fn compute_bulk_budget(thread_count: usize) -> usize {
    (BULK_BUDGET_BYTES / thread_count).max(MIN_BULK_THREAD_BUDGET_BYTES)
}

/// An entry of a send queue.
pub struct QueuedFrame {
    bytes: Bytes,
    /// The `MemoryUsage::queued_bytes` that include this frame until it is dropped.
    counter: Option<Arc<AtomicUsize>>,
}

impl QueuedFrame {
    /// Returns an entry outside the budget, for `bytes` that all links share.
    pub fn from_shared(bytes: Bytes) -> Self {
        Self {
            bytes,
            counter: None,
        }
    }

    fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.len().max(MIN_FRAME_CAPACITY)
    }
}

impl AsRef<[u8]> for QueuedFrame {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for QueuedFrame {
    fn drop(&mut self) {
        if let Some(counter) = &self.counter {
            counter.fetch_sub(self.get_memory_bytes(), Ordering::Relaxed);
        }
    }
}

/// The buffer usage of one link. It outlives connections, so reconnecting does not reset it.
#[derive(Default)]
pub struct MemoryUsage {
    queued_bytes: Arc<AtomicUsize>,
    sampled_bytes: usize,
    /// The exponential moving average of `sampled_bytes`.
    average_bytes: f64,
}

impl MemoryUsage {
    /// Returns an entry for `bytes` that counts toward this usage.
    pub fn charge_frame(&self, bytes: Bytes) -> QueuedFrame {
        let counter = Some(self.queued_bytes.clone());
        let frame = QueuedFrame { bytes, counter };
        (self.queued_bytes).fetch_add(frame.get_memory_bytes(), Ordering::Relaxed);
        frame
    }

    /// Samples the queued frames and `reassembly_bytes`, `elapsed` after the previous sample.
    pub fn record_sample(&mut self, reassembly_bytes: usize, elapsed: Duration) {
        self.sampled_bytes = reassembly_bytes + self.queued_bytes.load(Ordering::Relaxed);
        let weight = elapsed.div_duration_f64(AVERAGING_INTERVAL).min(1.0);
        self.average_bytes += weight * (self.sampled_bytes as f64 - self.average_bytes);
    }
}

/// Returns the keys of the `links` without which the others fit into their reserves and the shared part
/// of `budget_bytes`. Each link has its usage, and says whether it has a reserve.
pub fn select_evictions<'a, K>(
    links: impl Iterator<Item = (K, &'a MemoryUsage, bool)> + Clone,
    budget_bytes: usize,
) -> Vec<K> {
    let reserve_count = links
        .clone()
        .filter(|(_, _, has_reserve)| *has_reserve)
        .count();
    let reserve_bytes = budget_bytes / 2 / reserve_count.max(1);
    let mut candidates = Vec::from_iter(links.filter_map(|(key, usage, has_reserve)| {
        let excess_bytes =
            (usage.sampled_bytes).saturating_sub(usize::from(has_reserve) * reserve_bytes);
        (excess_bytes > 0).then_some((key, excess_bytes, usage.average_bytes as u64))
    }));
    let mut shared_bytes: usize = candidates.iter().map(|(_, bytes, _)| bytes).sum();
    candidates.sort_by_key(|(_, _, average_bytes)| Reverse(*average_bytes));
    let evictions = candidates.into_iter().map_while(|(key, excess_bytes, _)| {
        let is_above_budget = shared_bytes > budget_bytes / 3;
        shared_bytes -= excess_bytes;
        is_above_budget.then_some(key)
    });
    evictions.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn select_members(usages: &[MemoryUsage], budget_bytes: usize) -> Vec<usize> {
        let links = usages
            .iter()
            .enumerate()
            .map(|(index, usage)| (index, usage, true));
        select_evictions(links, budget_bytes)
    }

    #[test]
    fn keep_largest_frame_while_many_links_fill_the_budget() {
        // The other links hold their reserves, and together all or most of the shared part.
        for (share_count, expected_count) in [(75, 13), (77, 11)] {
            let mut usages = Vec::from_iter((0..=75).map(|_| MemoryUsage::default()));
            let byte_count = BULK_BUDGET_BYTES / 2 / 76 + BULK_BUDGET_BYTES / 3 / share_count;
            for usage in &mut usages[1..] {
                (0..20).for_each(|_| usage.record_sample(byte_count, SECOND));
            }
            assert!(select_members(&usages, BULK_BUDGET_BYTES).is_empty());
            usages[0].record_sample(16 << 20, 2 * SECOND);
            let evictions = select_members(&usages, BULK_BUDGET_BYTES);
            assert_eq!(evictions, Vec::from_iter(1..=expected_count));
        }
    }

    #[test]
    fn keep_small_buffer_when_idle_links_fill_the_budget_at_once() {
        let mut usages = Vec::from_iter((0..=33).map(|_| MemoryUsage::default()));
        // An honest link has carried large batches, and now holds one vote.
        (0..20).for_each(|_| usages[0].record_sample(256 << 10, SECOND));
        usages[0].record_sample(300, SECOND / 20);
        for usage in &mut usages[1..] {
            usage.record_sample(4 << 20, SECOND / 20);
        }
        let evictions = select_members(&usages, CORE_BUDGET_BYTES);
        assert_eq!(evictions, Vec::from_iter(1..=21));
    }

    #[test]
    fn give_former_member_no_reserve() {
        let mut usage = MemoryUsage::default();
        usage.record_sample(CORE_BUDGET_BYTES / 2, SECOND);
        for has_reserve in [false, true] {
            let evictions =
                select_evictions([((), &usage, has_reserve)].into_iter(), CORE_BUDGET_BYTES);
            assert_eq!(evictions.is_empty(), has_reserve);
        }
    }

    #[test]
    fn charge_frame_until_it_is_dropped() {
        let mut usage = MemoryUsage::default();
        let frame = usage.charge_frame(vec![0; 1_000].into());
        usage.record_sample(0, SECOND);
        assert!(usage.sampled_bytes > 1_000);
        drop(frame);
        usage.record_sample(0, SECOND);
        assert_eq!(usage.sampled_bytes, 0);
    }
}
