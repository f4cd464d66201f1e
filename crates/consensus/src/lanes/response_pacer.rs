//! Keeps the responses to peers' requests within what this operator's link carries.
//!
//! The serving rates of `f` peers add up to more than a slow link. Votes and shares would then wait
//! behind the responses, in a queue that may be outside this machine and have no priorities.

use std::collections::BTreeMap;

use crate::{limits::LaneLimits, timing::Timing};

/// While it binds without a queue, the rate grows by the first fraction in each interval, and by the
/// second once it has caused a queue.
const INCREASE_DIVISORS: (u64, u64) = (4, 64);

/// One rate limit for the responses of all kinds, which the requesting peers share equally. It starts
/// at half of the ordering rate, which is also its minimum, and exceeds that only while it is in use
/// and round trips show no queue.
pub(crate) struct ResponsePacer {
    bytes_per_second: u64,
    min_bytes_per_second: u64,
    /// The bytes that the rate has not covered yet, by member index, without entries of 0. Newcomers
    /// and former members together count as the peer `None`.
    debts: BTreeMap<Option<usize>, u64>,
    /// Whether a peer has been at its limit in the current interval.
    is_binding: bool,
    /// Whether the rate has caused a queue since it was last unused at its minimum.
    has_caused_queue: bool,
    /// Time for which the peers may use the rate in advance.
    burst_ms: u64,
    interval_ms: u64,
    max_delay_ms: u64,
    updated_ms: u64,
    next_interval_ms: u64,
}

impl ResponsePacer {
    pub fn new(now_ms: u64, timing: &Timing, limits: &LaneLimits) -> Self {
        let min_bytes_per_second = limits.bytes_per_second.div_ceil(2);
        Self {
            bytes_per_second: min_bytes_per_second,
            min_bytes_per_second,
            debts: BTreeMap::new(),
            is_binding: false,
            has_caused_queue: false,
            burst_ms: timing.progress_ms.start,
            // Every link has a new round trip after this time.
            interval_ms: timing.progress_ms.end,
            max_delay_ms: timing.max_response_queue_ms,
            updated_ms: now_ms,
            next_interval_ms: now_ms,
        }
    }

    fn compute_bytes(&self, duration_ms: u64) -> u64 {
        (self.bytes_per_second.saturating_mul(duration_ms)).div_ceil(1_000)
    }

    /// A peer without a debt always gets one response, however much the others have requested.
    pub fn may_respond(&self, peer: Option<usize>) -> bool {
        self.get_debt(peer) <= self.compute_bytes(self.burst_ms) / self.debts.len().max(1) as u64
    }

    pub fn get_debt(&self, peer: Option<usize>) -> u64 {
        self.debts.get(&peer).copied().unwrap_or(0)
    }

    pub fn record_response(&mut self, peer: Option<usize>, byte_count: usize) {
        if byte_count > 0 {
            *self.debts.entry(peer).or_default() += byte_count as u64;
            self.is_binding |= !self.may_respond(peer);
        }
    }

    /// Divides `byte_count` equally among the debts, and what the small ones leave among the others.
    fn reduce_debts(&mut self, mut byte_count: u64) {
        let mut debts = Vec::from_iter(self.debts.values_mut());
        debts.sort_unstable();
        for (remaining_count, debt) in (1..=debts.len() as u64).rev().zip(debts) {
            let paid_bytes = byte_count.div_ceil(remaining_count).min(*debt);
            (*debt, byte_count) = (*debt - paid_bytes, byte_count - paid_bytes);
        }
        self.debts.retain(|_, debt| *debt > 0);
    }

    /// Reduces the debts, and adapts the rate once in an interval to the result of `find_queue_delay_ms`.
    pub fn update_rate(&mut self, now_ms: u64, find_queue_delay_ms: impl FnOnce() -> u64) {
        self.reduce_debts(self.compute_bytes(now_ms - self.updated_ms));
        self.updated_ms = now_ms;
        if now_ms < self.next_interval_ms {
            return;
        }
        self.next_interval_ms = now_ms + self.interval_ms;
        let is_limited = self.debts.keys().any(|peer| !self.may_respond(*peer));
        let (rate, (fast_divisor, slow_divisor)) = (self.bytes_per_second, INCREASE_DIVISORS);
        let rate = if !std::mem::replace(&mut self.is_binding, is_limited) {
            self.has_caused_queue &= rate > self.min_bytes_per_second;
            rate - rate.div_ceil(slow_divisor)
        } else if find_queue_delay_ms() > self.max_delay_ms {
            self.has_caused_queue = true;
            rate - rate / 3
        } else if self.has_caused_queue {
            rate.saturating_add(rate.div_ceil(slow_divisor))
        } else {
            rate.saturating_add(rate.div_ceil(fast_divisor))
        };
        self.bytes_per_second = rate.max(self.min_bytes_per_second);
    }
}

#[cfg(test)]
mod tests {
    use vidalia_types::Parameters;

    use super::*;

    const RESPONSE_BYTES: usize = 50_000;

    /// Returns the bytes a second that each of `peer_count` peers gets in the last 10 of 20 s, over a
    /// link that carries `link_bytes_per_second`.
    fn measure_rates(peer_count: usize, link_bytes_per_second: usize) -> Vec<usize> {
        let parameters = Parameters::default();
        let timing = Timing::new(&parameters);
        let mut pacer = ResponsePacer::new(0, &timing, &LaneLimits::new(&parameters, &timing, 100));
        let (mut rates, mut queued_bytes) = (vec![0; peer_count], 0_usize);
        for now_ms in (0..20_000).step_by(25) {
            queued_bytes = queued_bytes.saturating_sub(link_bytes_per_second / 40);
            pacer.update_rate(now_ms, || {
                (queued_bytes * 1_000 / link_bytes_per_second) as u64
            });
            for (peer, rate) in rates.iter_mut().enumerate() {
                while pacer.may_respond(Some(peer)) {
                    pacer.record_response(Some(peer), RESPONSE_BYTES);
                    queued_bytes += RESPONSE_BYTES;
                    *rate += usize::from(now_ms >= 10_000) * RESPONSE_BYTES / 10;
                }
            }
        }
        rates
    }

    #[test]
    fn use_most_of_the_link_in_equal_shares_without_exceeding_it() {
        for (peer_count, link_rate) in [(1, 25_000_000), (34, 25_000_000), (1, 125_000_000)] {
            let rates = measure_rates(peer_count, link_rate);
            let total_rate: usize = rates.iter().sum();
            assert!(
                (link_rate / 2..=link_rate).contains(&total_rate),
                "{peer_count} peers: {total_rate} of {link_rate} bytes a second"
            );
            assert!(
                rates
                    .iter()
                    .all(|rate| *rate >= total_rate / peer_count * 9 / 10)
            );
        }
    }

    #[test]
    fn keep_an_equal_share_of_the_ordering_rate_for_each_peer_despite_a_lasting_queue() {
        let rates = measure_rates(35, 1_000);
        assert!(
            rates.iter().all(|rate| (139_000..210_000).contains(rate)),
            "{rates:?}"
        );
    }
}
