//! The unanswered requests to one peer, and how many there may be.

use std::collections::{BTreeMap, VecDeque};

/// Queueing delay above which a window shrinks.
const TARGET_DELAY_MS: u64 = 150;

pub(crate) struct Window<I> {
    /// The send time of each request that has not timed out.
    pub(crate) outstanding: BTreeMap<I, u64>,
    /// The latest requests that have timed out, whose responses are still accepted.
    overdue: VecDeque<(I, u64)>,
    min_size: usize,
    max_size: usize,
    size: usize,
    min_latency_ms: u64,
}

impl<I: Ord + Clone> Window<I> {
    pub(crate) fn new(min_size: usize, max_size: usize) -> Self {
        Self {
            outstanding: BTreeMap::new(),
            overdue: VecDeque::new(),
            min_size,
            max_size,
            size: min_size,
            min_latency_ms: u64::MAX,
        }
    }

    pub(crate) fn has_capacity(&self) -> bool {
        self.outstanding.len() < self.size
    }

    /// Removes the request for `item`, and returns its send time and whether it has timed out.
    pub(crate) fn take_request(&mut self, item: &I) -> Option<(u64, bool)> {
        if let Some(sent_ms) = self.outstanding.remove(item) {
            return Some((sent_ms, false));
        }
        let index = self.overdue.iter().rposition(|(other, _)| other == item)?;
        Some((self.overdue.remove(index)?.1, true))
    }

    /// Marks the requests that are at least `timeout_ms` old as overdue, and returns their items.
    pub(crate) fn expire_requests(&mut self, now_ms: u64, timeout_ms: u64) -> Vec<I> {
        let is_expired = |_: &I, sent_ms: &mut u64| now_ms - *sent_ms >= timeout_ms;
        let mut items = Vec::new();
        for (item, sent_ms) in self.outstanding.extract_if(.., is_expired) {
            if self.overdue.len() == self.max_size {
                self.overdue.pop_front();
            }
            self.overdue.push_back((item.clone(), sent_ms));
            self.size = self.min_size;
            items.push(item);
        }
        items
    }

    /// Grows the window while `latency_ms` stays near its minimum, and shrinks it otherwise.
    pub(crate) fn adjust_size(&mut self, latency_ms: u64) {
        self.min_latency_ms = self.min_latency_ms.min(latency_ms);
        self.size = if latency_ms <= 2 * self.min_latency_ms + TARGET_DELAY_MS {
            (self.size + 1).min(self.max_size)
        } else {
            (self.size - 1).max(self.min_size)
        };
    }
}
