//! Keeps the own lane within what this operator's link carries.
//!
//! A batch is sent once to each peer, so a busy lane fills the link. Votes then wait behind the
//! batches, and while `f` operators are silent every round waits for those votes.

use std::collections::VecDeque;

use crate::context::Context;

/// Without a queue, the rate grows by this fraction in each round interval.
const INCREASE_DIVISOR: u64 = 64;

/// A rate limit that falls while round trips show a queue, but never below an equal share.
#[derive(Default)]
pub(crate) struct Pacer {
    /// `None` while the link is not known to carry less than the ordering rate.
    bytes_per_second: Option<u64>,
    /// When the batches sent so far have left at that rate.
    idle_us: u64,
    /// The times and sizes of the batches within `Timing::timeout_ms`.
    sent: VecDeque<(u64, u64)>,
    next_update_ms: u64,
    /// Whether the link or the core is so far behind that clients are served sooner elsewhere.
    is_congested: bool,
    /// When the queue was last short.
    uncongested_ms: u64,
}

impl Pacer {
    /// Returns whether less than one round interval of batches is still leaving.
    pub fn may_send(&self, context: &Context, now_ms: u64) -> bool {
        self.idle_us < (now_ms + context.timing.round_ms) * 1_000
    }

    pub fn record_batch(&mut self, now_ms: u64, byte_count: usize) {
        let duration_us = self
            .bytes_per_second
            .map_or(0, |rate| byte_count as u64 * 1_000_000 / rate);
        self.idle_us = self.idle_us.max(now_ms * 1_000) + duration_us;
        self.sent.push_back((now_ms, byte_count as u64));
    }

    /// Returns the backlog beyond which a client is served sooner by another operator. That is likelier
    /// for a lane that carries more than an equal share.
    pub fn compute_backlog_limit(&self, context: &Context) -> usize {
        let compute_bytes = |rate: u64| {
            let is_above_share = rate > context.limits.share_bytes_per_second;
            let duration_ms = if is_above_share {
                context.timing.max_batch_ms
            } else {
                context.timing.timeout_ms
            };
            rate.saturating_mul(duration_ms).div_ceil(1_000).max(1) as usize
        };
        usize::from(!self.is_congested) * self.bytes_per_second.map_or(usize::MAX, compute_bytes)
    }

    /// Adapts the rate, once in a round interval, to the result of `find_queue_delay_ms`.
    pub fn update_rate(
        &mut self,
        context: &Context,
        now_ms: u64,
        find_queue_delay_ms: impl FnOnce() -> u64,
    ) {
        let (timing, limits) = (&context.timing, &context.limits);
        if now_ms < self.next_update_ms {
            return;
        }
        self.next_update_ms = now_ms + timing.round_ms;
        self.sent
            .retain(|(sent_ms, _)| now_ms < sent_ms + timing.timeout_ms);
        let sent_bytes: u64 = self.sent.iter().map(|(_, byte_count)| byte_count).sum();
        let (delay_ms, share) = (find_queue_delay_ms(), limits.share_bytes_per_second);
        if delay_ms <= timing.timeout_ms / 2 {
            self.uncongested_ms = now_ms;
        }
        // A lasting delay may be the whole network's, and shows in the age of the own batches otherwise.
        self.is_congested = (1..timing.max_waiting_ms).contains(&(now_ms - self.uncongested_ms));
        let is_above_share = sent_bytes * 1_000 / timing.timeout_ms > share;
        let rate = self.bytes_per_second.unwrap_or(limits.bytes_per_second);
        let rate = if delay_ms <= timing.round_ms {
            rate.saturating_add(rate.div_ceil(INCREASE_DIVISOR))
        } else if is_above_share {
            // The link needs `delay_ms` longer for these bytes than the lane took to send them.
            rate.min(sent_bytes * 1_000 / (timing.timeout_ms + delay_ms))
        } else {
            rate
        };
        self.bytes_per_second = (rate < limits.bytes_per_second).then_some(rate.max(share));
    }
}
