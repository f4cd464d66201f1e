//! Measures the rate at which a quorum processes batches, from which the limits of flow control derive.
//!
//! The ordering rate is only an upper bound. On machines with a fraction of it, limits that derived from
//! it would queue many seconds of work.
//!
//! Members report only *whether* they are saturated. The rate is the one at which batches become ready
//! here, so a false report cannot put the estimate below what the committee really processes. It has no
//! effect at all while a quorum reports spare capacity.

use std::collections::VecDeque;

use crate::{context::Context, peers::Peers};

/// The estimate is at least the ordering rate divided by this.
const MIN_RATE_DIVISOR: u64 = 100;
/// Without saturation the estimate grows by the first fraction in each round interval, and by the
/// second after a leader timeout: the saturation may have been a stall under a light load.
const INCREASE_DIVISORS: (u64, u64) = (16, 4);

pub(crate) struct Capacity {
    bytes_per_second: u64,
    /// The time and `Lanes::processed_bytes` at each update within `Timing::load_ms`, and at one before.
    samples: VecDeque<(u64, u64)>,
    /// When this operator or the quorum was last saturated.
    limited_ms: u64,
    /// Until when unusually slow writes count as saturation.
    slow_write_end_ms: u64,
    /// A moving average of the time between the timestamps of committed blocks.
    pub block_interval_ms: u64,
    /// Since when verification or execution has been behind.
    queue_start_ms: Option<u64>,
    /// Whether work waits for this operator's processors or disk.
    pub is_saturated: bool,
}

impl Capacity {
    pub fn new(context: &Context, now_ms: u64) -> Self {
        Self {
            bytes_per_second: context.limits.bytes_per_second,
            samples: VecDeque::from([(now_ms, 0)]),
            limited_ms: now_ms,
            slow_write_end_ms: 0,
            block_interval_ms: 0,
            queue_start_ms: None,
            is_saturated: false,
        }
    }

    /// Records that the last two writes each took `excess_ms` longer than the quickest recent one.
    pub fn record_write(&mut self, context: &Context, now_ms: u64, excess_ms: u64) {
        if excess_ms > context.timing.max_write_excess_ms {
            self.slow_write_end_ms = now_ms + context.timing.timeout_ms / 2;
        }
    }

    /// Records a commit of a block that follows its parent by `interval_ms`.
    pub fn record_block(&mut self, context: &Context, interval_ms: u64) {
        let interval_ms = interval_ms.min(context.timing.window_ms);
        self.block_interval_ms = (3 * self.block_interval_ms + interval_ms) / 4;
    }

    /// Returns whether the estimate has not yet recovered from a saturation.
    pub fn is_limited(&self, context: &Context) -> bool {
        self.bytes_per_second < context.limits.bytes_per_second
    }

    /// Returns whether some peer is saturated, and the voters with spare capacity are no quorum.
    pub fn is_quorum_saturated(context: &Context, now_ms: u64, peers: &Peers) -> bool {
        let voters = (peers.iterate_live(now_ms, context.timing.max_report_age_ms))
            .filter(|(member, progress)| progress.is_voting && Some(*member) != context.own_member);
        let (saturated, unsaturated): (Vec<_>, Vec<_>) =
            voters.partition(|(_, progress)| progress.is_saturated);
        !saturated.is_empty() && unsaturated.len() + 1 < context.committee.get_quorum()
    }

    /// Updates the estimate and `context.limits`, once in a round interval. It is the processed rate
    /// while this operator or the quorum is saturated, and grows otherwise. `has_queue` says whether
    /// verification or execution is behind.
    pub fn update_estimate(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        peers: &Peers,
        (processed_bytes, has_queue): (u64, bool),
    ) {
        let timing = &context.timing;
        self.queue_start_ms = has_queue.then(|| self.queue_start_ms.unwrap_or(now_ms));
        self.is_saturated = now_ms < self.slow_write_end_ms
            || (self.queue_start_ms).is_some_and(|ms| now_ms >= ms + timing.min_saturation_ms);
        if (self.samples.back()).is_some_and(|(ms, _)| now_ms < ms + timing.round_ms) {
            return;
        }
        self.samples.push_back((now_ms, processed_bytes));
        while now_ms >= self.samples[1].0 + timing.load_ms {
            self.samples.pop_front();
        }
        let (rate, (slow_divisor, fast_divisor)) = (self.bytes_per_second, INCREASE_DIVISORS);
        let rate = if self.is_saturated || Self::is_quorum_saturated(context, now_ms, peers) {
            let (start_ms, start_bytes) = self.samples[0];
            self.limited_ms = now_ms;
            (processed_bytes - start_bytes) * 1_000 / (now_ms - start_ms)
        } else if now_ms < self.limited_ms + timing.timeout_ms {
            rate.saturating_add(rate.div_ceil(slow_divisor))
        } else {
            rate.saturating_add(rate.div_ceil(fast_divisor))
        };
        let max_rate = context.limits.bytes_per_second;
        self.bytes_per_second = rate.clamp(max_rate.div_ceil(MIN_RATE_DIVISOR), max_rate);
        // Under saturation, a larger window would only lengthen the rounds further.
        let interval_ms = u64::from(!self.is_limited(context)) * self.block_interval_ms;
        (context.limits).set_capacity(timing, self.bytes_per_second, interval_ms);
    }
}
