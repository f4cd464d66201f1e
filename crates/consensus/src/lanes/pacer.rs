//! Keeps the own lane within what this operator's link carries.
//!
//! A batch is sent once to each peer, so a busy lane fills the link. Votes then wait behind the
//! batches, and while `f` operators are silent every round waits for those votes.

use std::collections::VecDeque;

use super::store::Lanes;
use crate::context::Context;

/// While it binds without a queue, the rate grows by this fraction in each round interval.
const INCREASE_DIVISOR: u64 = 40;

/// A rate limit that starts at one and a half equal shares. It falls while round trips show a queue,
/// but never below one share.
#[derive(Default)]
pub(crate) struct Pacer {
    bytes_per_second: u64,
    /// Whether the lane has recently used most of that rate.
    is_binding: bool,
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
    pub fn new(context: &Context) -> Self {
        let share = context.limits.share_bytes_per_second;
        Self {
            bytes_per_second: share.saturating_add(share / 2),
            ..Self::default()
        }
    }

    /// Returns whether less than one round interval of batches is still leaving.
    pub fn may_send(&self, context: &Context, now_ms: u64) -> bool {
        self.idle_us < (now_ms + context.timing.round_ms) * 1_000
    }

    /// A single large request counts as no more than a full batch, so that it does not stop the lane.
    pub fn record_batch(&mut self, context: &Context, now_ms: u64, byte_count: usize) {
        let byte_count = byte_count.min(context.limits.batch_bytes);
        let duration_us = byte_count as u64 * 1_000_000 / self.bytes_per_second;
        self.idle_us = self.idle_us.max(now_ms * 1_000) + duration_us;
        self.sent.push_back((now_ms, byte_count as u64));
    }

    /// Returns the backlog beyond which a client is served sooner by another operator. It is short if
    /// the rate limits a lane that has far more in flight than the average one, and shrinks with the window.
    pub fn compute_backlog_limit(&self, context: &Context, lanes: &Lanes) -> usize {
        let own_bytes = context
            .own_member
            .map_or(0, |own| lanes.lanes[own].byte_count);
        let is_hot = 2 * own_bytes * lanes.lanes.len() > 5 * lanes.byte_count;
        let duration_ms = match self.is_binding && is_hot {
            _ if self.is_congested => 0,
            true => context.timing.max_batch_ms.max(1),
            false => context.timing.window_ms,
        };
        let byte_count = self
            .bytes_per_second
            .saturating_mul(duration_ms)
            .div_ceil(1_000);
        lanes.window_scale.scale_bytes(byte_count as usize)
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
        let (rate, sent_rate) = (
            self.bytes_per_second,
            sent_bytes * 1_000 / timing.timeout_ms,
        );
        self.is_binding = sent_rate >= rate - rate / 4;
        let rate = if delay_ms <= timing.round_ms && self.is_binding {
            rate.saturating_add(rate.div_ceil(INCREASE_DIVISOR))
        } else if delay_ms > timing.round_ms && sent_rate > share {
            // The link needs `delay_ms` longer for these bytes than the lane took to send them.
            rate.min(sent_bytes * 1_000 / (timing.timeout_ms + delay_ms))
        } else {
            rate
        };
        self.bytes_per_second = rate.max(share);
    }
}
