//! Keeps what an operator sends within what its link carries.
//!
//! A batch is sent once to each peer, and the requests of `f` peers add up to more than a slow link.
//! Votes and shares would then wait in a queue that may be outside this machine and have no priorities.
//! One estimate of the link's rate therefore limits the other traffic, in this order:
//!
//! 1. Control messages are never held back.
//! 2. The own lane may use the whole rate.
//! 3. Responses get what the lane leaves, in equal shares for the requesting peers.

use std::collections::{BTreeMap, VecDeque};

/// While it is in use and causes no queue, the rate grows by this fraction in each interval.
const INCREASE_DIVISOR: u64 = 40;
/// The same for responses, until the first queue. A rebuilding peer then soon gets the whole link.
const FIRST_INCREASE_DIVISOR: u64 = 10;

/// The constants of an `UplinkController`.
#[derive(Clone, Copy, Debug)]
pub struct UplinkLimits {
    /// The lane gets this rate, summed over its recipients, and responses half of it, even on a
    /// link with a lasting queue. The estimate starts at their sum.
    pub min_bytes_per_second: u64,
    /// Time between two updates of the estimate.
    pub interval_ms: u64,
    /// Time over which the use of the link is measured.
    pub measurement_ms: u64,
    /// Time that round trips may spend in queues before the estimate falls.
    pub max_queue_ms: u64,
}

/// The bytes that were sent in one interval.
#[derive(Clone, Copy, Default)]
struct Usage {
    start_ms: u64,
    lane_bytes: u64,
    response_bytes: u64,
}

/// `P` identifies a peer, or a group of peers that have one share together.
pub struct UplinkController<P> {
    limits: UplinkLimits,
    bytes_per_second: u64,
    has_caused_queue: bool,
    /// The finished intervals within `UplinkLimits::measurement_ms`.
    history: VecDeque<Usage>,
    current: Usage,
    /// The rate at which the lane has sent in `history`.
    lane_rate: u64,
    /// When the batches sent so far have left at the lane's rate.
    lane_idle_us: u64,
    /// The response bytes that the rate has not covered yet, without entries of 0.
    debts: BTreeMap<P, u64>,
    debts_reduced_ms: u64,
}

impl<P: Ord> UplinkController<P> {
    pub fn new(now_ms: u64, limits: UplinkLimits) -> Self {
        let min_rate = limits.min_bytes_per_second;
        Self {
            limits,
            bytes_per_second: min_rate.saturating_add(min_rate / 2),
            has_caused_queue: false,
            history: VecDeque::new(),
            current: Usage {
                start_ms: now_ms,
                ..Usage::default()
            },
            lane_rate: 0,
            lane_idle_us: 0,
            debts: BTreeMap::new(),
            debts_reduced_ms: now_ms,
        }
    }

    /// Returns the bytes a second that the own lane may send to all recipients together.
    pub fn get_lane_limit(&self) -> u64 {
        self.bytes_per_second
    }

    /// The lane's minimum rate stays reserved, so responses begin at their own minimum.
    fn get_response_limit(&self) -> u64 {
        let min_rate = self.limits.min_bytes_per_second;
        (self
            .bytes_per_second
            .saturating_sub(self.lane_rate.max(min_rate)))
        .max(min_rate.div_ceil(2))
    }

    /// Returns whether the lane has recently used most of its limit.
    pub fn is_lane_limited(&self) -> bool {
        self.lane_rate >= self.get_lane_limit() - self.get_lane_limit() / 4
    }

    /// Returns whether less than one interval of batches is still leaving.
    pub fn may_send_batch(&self, now_ms: u64) -> bool {
        self.lane_idle_us < (now_ms + self.limits.interval_ms) * 1_000
    }

    /// Records an own batch, whose copies have `byte_count` together.
    pub fn record_batch(&mut self, now_ms: u64, byte_count: usize) {
        let duration_us = byte_count as u64 * 1_000_000 / self.get_lane_limit();
        self.lane_idle_us = self.lane_idle_us.max(now_ms * 1_000) + duration_us;
        self.current.lane_bytes += byte_count as u64;
    }

    /// A peer without a debt always gets one response, however much the others have requested.
    pub fn may_respond(&self, peer: &P) -> bool {
        let burst_bytes = self.compute_response_bytes(self.limits.interval_ms);
        self.get_debt(peer) <= burst_bytes / self.debts.len().max(1) as u64
    }

    pub fn get_debt(&self, peer: &P) -> u64 {
        self.debts.get(peer).copied().unwrap_or(0)
    }

    pub fn record_response(&mut self, peer: P, byte_count: usize) {
        if byte_count > 0 {
            *self.debts.entry(peer).or_default() += byte_count as u64;
        }
    }

    fn compute_response_bytes(&self, duration_ms: u64) -> u64 {
        (self.get_response_limit().saturating_mul(duration_ms)).div_ceil(1_000)
    }

    /// Divides `byte_count` equally among the debts, and what the small ones leave among the others.
    fn reduce_debts(&mut self, mut byte_count: u64) {
        let mut debts = Vec::from_iter(self.debts.values_mut());
        debts.sort_unstable();
        for (remaining_count, debt) in (1..=debts.len() as u64).rev().zip(debts) {
            let paid_bytes = byte_count.div_ceil(remaining_count).min(*debt);
            (*debt, byte_count) = (*debt - paid_bytes, byte_count - paid_bytes);
            self.current.response_bytes += paid_bytes;
        }
        self.debts.retain(|_, debt| *debt > 0);
    }

    /// Reduces the debts. Once in an interval it adapts the estimate to `queue_ms`, the
    /// time that round trips spend in queues.
    pub fn update_rate(&mut self, now_ms: u64, queue_ms: u64) {
        let elapsed_ms = now_ms - std::mem::replace(&mut self.debts_reduced_ms, now_ms);
        self.reduce_debts(self.compute_response_bytes(elapsed_ms));
        let limits = self.limits;
        if now_ms < self.current.start_ms + limits.interval_ms {
            return;
        }
        self.history.push_back(std::mem::take(&mut self.current));
        self.current.start_ms = now_ms;
        (self.history).retain(|usage| now_ms <= usage.start_ms + limits.measurement_ms);
        let duration_ms = (self.history.front()).map_or(1, |usage| now_ms - usage.start_ms);
        let lane_bytes: u64 = self.history.iter().map(|usage| usage.lane_bytes).sum();
        let response_bytes: u64 = self.history.iter().map(|usage| usage.response_bytes).sum();
        self.lane_rate = lane_bytes * 1_000 / duration_ms;
        let rate = self.bytes_per_second;
        let sent_bytes = lane_bytes + response_bytes;
        let sent_rate = sent_bytes * 1_000 / duration_ms;
        // No client waits for responses, so they may cause only half of the queue.
        let is_mostly_lane = lane_bytes > response_bytes;
        let has_queue = queue_ms > limits.max_queue_ms >> u32::from(!is_mostly_lane);
        let response_limit = self.get_response_limit();
        let are_responses_limited = 4 * response_bytes * 1_000 / duration_ms >= 3 * response_limit;
        if !has_queue && self.is_lane_limited() {
            self.bytes_per_second = rate.saturating_add(rate.div_ceil(INCREASE_DIVISOR));
        } else if !has_queue && are_responses_limited {
            let divisor = match self.has_caused_queue {
                true => INCREASE_DIVISOR,
                false => FIRST_INCREASE_DIVISOR,
            };
            self.bytes_per_second = rate.saturating_add(response_limit.div_ceil(divisor));
        } else if has_queue && sent_rate >= limits.min_bytes_per_second / 2 {
            // The link needs `queue_ms` longer for these bytes than they took to be sent. The queue of
            // a link that is hardly in use has another cause.
            self.bytes_per_second = rate
                .min(sent_bytes * 1_000 / (duration_ms + queue_ms))
                .max(limits.min_bytes_per_second);
            self.has_caused_queue = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RESPONSE_BYTES: usize = 50_000;
    const BATCH_BYTES: usize = 500_000;
    const LIMITS: UplinkLimits = UplinkLimits {
        min_bytes_per_second: 13_900_000,
        interval_ms: 100,
        measurement_ms: 600,
        max_queue_ms: 100,
    };

    /// Returns the bytes a second that the lane and each of `peer_count` peers get in the last 10 of
    /// 20 s, over a link that carries `link_rate`. The lane offers `lane_rate`.
    fn measure_rates(lane_rate: usize, peer_count: usize, link_rate: usize) -> (usize, Vec<usize>) {
        let mut uplink = UplinkController::new(0, LIMITS);
        let (mut sent_rate, mut rates) = (0, vec![0; peer_count]);
        let (mut queued_bytes, mut offered_bytes) = (0_usize, 0);
        for now_ms in (0..20_000).step_by(25) {
            let is_measured = usize::from(now_ms >= 10_000);
            queued_bytes = queued_bytes.saturating_sub(link_rate / 40);
            uplink.update_rate(now_ms, (queued_bytes * 1_000 / link_rate) as u64);
            offered_bytes += lane_rate / 40;
            while offered_bytes >= BATCH_BYTES && uplink.may_send_batch(now_ms) {
                uplink.record_batch(now_ms, BATCH_BYTES);
                offered_bytes -= BATCH_BYTES;
                queued_bytes += BATCH_BYTES;
                sent_rate += is_measured * BATCH_BYTES / 10;
            }
            // A link below the minimum rates has a lasting queue.
            assert!(
                now_ms < 10_000
                    || link_rate < 25_000_000
                    || queued_bytes * 1_000 / link_rate <= 150,
                "{queued_bytes} bytes are queued at {now_ms} ms"
            );
            for (peer, rate) in rates.iter_mut().enumerate() {
                while uplink.may_respond(&peer) {
                    uplink.record_response(peer, RESPONSE_BYTES);
                    queued_bytes += RESPONSE_BYTES;
                    *rate += is_measured * RESPONSE_BYTES / 10;
                }
            }
        }
        (sent_rate, rates)
    }

    #[test]
    fn use_most_of_the_link_in_equal_shares_without_exceeding_it() {
        for (peer_count, link_rate) in [(1, 25_000_000), (34, 25_000_000), (1, 125_000_000)] {
            let (_, rates) = measure_rates(0, peer_count, link_rate);
            let total_rate: usize = rates.iter().sum();
            assert!(
                (link_rate / 2..=link_rate).contains(&total_rate),
                "{peer_count} peers: {total_rate} of {link_rate} bytes a second"
            );
            assert!((rates.iter()).all(|rate| *rate >= total_rate / peer_count * 9 / 10));
        }
    }

    #[test]
    fn give_responses_only_what_the_lane_leaves() {
        let (lane_rate, rates) = measure_rates(30_000_000, 33, 50_000_000);
        let response_rate: usize = rates.iter().sum();
        assert!(lane_rate >= 30_000_000, "{lane_rate} bytes a second");
        assert!(
            (10_000_000..=20_500_000).contains(&response_rate),
            "{response_rate} bytes a second"
        );
    }

    #[test]
    fn keep_the_minimum_rates_despite_a_lasting_queue() {
        let (lane_rate, rates) = measure_rates(50_000_000, 35, 1_000);
        assert!((13_500_000..14_500_000).contains(&lane_rate), "{lane_rate}");
        assert!(
            rates.iter().all(|rate| (139_000..210_000).contains(rate)),
            "{rates:?}"
        );
    }
}
