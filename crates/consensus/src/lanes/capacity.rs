//! Measures the rate at which a quorum processes batches, from which the limits of flow control derive.
//!
//! The ordering rate is only an upper bound. On machines with a fraction of it, limits that derived from
//! it would queue many seconds of work.
//!
//! The estimate falls only for a queue that this operator sees itself, and only to a rate that it has
//! measured, so a false report cannot put it below what the committee really processes.

use std::collections::VecDeque;

use super::Lanes;
use crate::{context::Context, peers::Peers};

/// The estimate is at least the ordering rate divided by this.
const MIN_RATE_DIVISOR: u64 = 100;
/// Without a queue the estimate grows by the first fraction in each round interval, and by the
/// second after a leader timeout: the queue may have been a stall under a light load.
const INCREASE_DIVISORS: (u64, u64) = (16, 4);
/// The estimate behind a standing queue, in percent of the committed rate. With the headroom of the limits,
/// the quotas of a quorum then hold 1.8 s of that rate, which is as long as a faulty leader can keep a batch
/// uncommitted. With less, its delay and one false report would lower the rate in every measurement.
const QUEUE_RATE_PERCENT: u64 = 110;
/// The part of a round's time that a limited window follows.
const LIMITED_ROUND_PERCENT: u64 = 70;
/// Rounds in which a batch commits without a queue: for its reports, its proposal and two votes.
const COMMIT_ROUNDS: u64 = 4;
/// Commits have stalled after this many rounds without one.
const STALL_ROUNDS: u64 = 3;

/// The totals of `Lanes` after `active_ms`.
#[derive(Clone, Copy, Default)]
struct Sample {
    /// The time in which blocks have committed or this operator had work. A stall shows no capacity.
    active_ms: u64,
    processed_bytes: u64,
    committed_bytes: u64,
}

pub(crate) struct Capacity {
    bytes_per_second: u64,
    /// One for each update within `Timing::load_ms` of active time, and one before.
    samples: VecDeque<Sample>,
    updated_ms: u64,
    last_commit_ms: u64,
    /// When the estimate was last a measured rate.
    limited_ms: u64,
    /// Until when unusually slow writes count as saturation.
    slow_write_end_ms: u64,
    /// A moving average of the time between the timestamps of committed blocks.
    pub block_interval_ms: u64,
    /// Since when verification or execution has been behind.
    own_queue_start_ms: Option<u64>,
    /// Since when blocks have committed while batches wait for a slow voter.
    quorum_queue_start_ms: Option<u64>,
    /// Whether work waits for this operator's processors or disk.
    pub is_saturated: bool,
}

impl Capacity {
    pub fn new(context: &Context, now_ms: u64) -> Self {
        Self {
            bytes_per_second: context.limits.bytes_per_second,
            samples: VecDeque::from([Sample::default()]),
            updated_ms: now_ms,
            last_commit_ms: now_ms,
            limited_ms: now_ms,
            slow_write_end_ms: 0,
            block_interval_ms: 0,
            own_queue_start_ms: None,
            quorum_queue_start_ms: None,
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
    pub fn record_block(&mut self, context: &Context, now_ms: u64, interval_ms: u64) {
        let interval_ms = interval_ms.min(context.timing.window_ms);
        self.block_interval_ms = (3 * self.block_interval_ms + interval_ms) / 4;
        self.last_commit_ms = now_ms;
    }

    /// Returns whether the estimate has not yet recovered from a queue.
    pub fn is_limited(&self, context: &Context) -> bool {
        self.bytes_per_second < context.limits.bytes_per_second
    }

    /// Returns whether honest lanes wait long for their proposal, and a member that votes is behind. A
    /// quorum of reports would not show that, because it may include members that do not vote.
    fn has_quorum_queue(
        &self,
        context: &Context,
        now_ms: u64,
        (lanes, peers): (&Lanes, &Peers),
    ) -> bool {
        let timing = &context.timing;
        lanes.honest_age_ms > timing.max_proposal_wait_ms + COMMIT_ROUNDS * self.block_interval_ms
            && (peers.iterate_voters(timing, now_ms)).any(|(_, progress)| {
                u64::from(progress.work_delay_ms) >= timing.max_verification_delay_ms
            })
    }

    /// Returns the bytes that were processed and committed in a second of the recent active time.
    fn compute_rates(&self) -> (u64, u64) {
        let (first, last) = (self.samples[0], self.samples[self.samples.len() - 1]);
        let duration_ms = (last.active_ms - first.active_ms).max(1);
        (
            (last.processed_bytes - first.processed_bytes) * 1_000 / duration_ms,
            (last.committed_bytes - first.committed_bytes) * 1_000 / duration_ms,
        )
    }

    fn record_sample(&mut self, context: &Context, elapsed_ms: u64, lanes: &Lanes) {
        let active_ms = self.samples[self.samples.len() - 1].active_ms + elapsed_ms;
        self.samples.push_back(Sample {
            active_ms,
            processed_bytes: lanes.processed_bytes,
            committed_bytes: lanes.committed_bytes,
        });
        while active_ms >= self.samples[1].active_ms + context.timing.load_ms {
            self.samples.pop_front();
        }
    }

    /// Updates the estimate and `context.limits`, once in a round interval. It is a measured rate while
    /// a queue stands, and grows otherwise. `has_own_queue` says whether verification or execution is behind.
    pub fn update_estimate(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        (lanes, peers): (&Lanes, &Peers),
        has_own_queue: bool,
    ) {
        let timing = &context.timing;
        let is_standing = |start_ms: Option<u64>| {
            start_ms.is_some_and(|ms| now_ms >= ms + timing.min_saturation_ms)
        };
        self.own_queue_start_ms = has_own_queue.then(|| self.own_queue_start_ms.unwrap_or(now_ms));
        self.is_saturated = now_ms < self.slow_write_end_ms || is_standing(self.own_queue_start_ms);
        if now_ms < self.updated_ms + timing.round_ms {
            return;
        }
        let elapsed_ms = now_ms - std::mem::replace(&mut self.updated_ms, now_ms);
        let stall_ms = STALL_ROUNDS * self.block_interval_ms.max(timing.round_ms);
        let is_committing = now_ms < self.last_commit_ms + stall_ms;
        if is_committing || self.is_saturated {
            self.record_sample(context, elapsed_ms, lanes);
        }
        let has_quorum_queue = self.has_quorum_queue(context, now_ms, (lanes, peers));
        self.quorum_queue_start_ms = (has_quorum_queue && is_committing)
            .then(|| self.quorum_queue_start_ms.unwrap_or(now_ms));
        let (processed_rate, committed_rate) = self.compute_rates();
        let (rate, (slow_divisor, fast_divisor)) = (self.bytes_per_second, INCREASE_DIVISORS);
        let rate = if self.is_saturated {
            self.limited_ms = now_ms;
            processed_rate
        } else if is_standing(self.quorum_queue_start_ms) {
            self.limited_ms = now_ms;
            committed_rate * QUEUE_RATE_PERCENT / 100
        } else if has_quorum_queue {
            rate
        } else if now_ms < self.limited_ms + timing.timeout_ms {
            rate.saturating_add(rate.div_ceil(slow_divisor))
        } else {
            rate.saturating_add(rate.div_ceil(fast_divisor))
        };
        let max_rate = context.limits.bytes_per_second;
        self.bytes_per_second = rate.clamp(max_rate.div_ceil(MIN_RATE_DIVISOR), max_rate);
        // A queue lengthens the rounds, and a window for all of their time would keep it.
        let percent = if self.is_limited(context) {
            LIMITED_ROUND_PERCENT
        } else {
            100
        };
        let interval_ms = self.block_interval_ms * percent / 100;
        (context.limits).set_capacity(timing, self.bytes_per_second, interval_ms);
    }
}
