//! Measures the rate at which a quorum processes batches, from which the limits of flow control derive.
//!
//! The ordering rate is only an upper bound. On machines with a fraction of it, limits that derived from
//! it would queue many seconds of work.
//!
//! Members report only *whether* they are saturated. The rate is the one at which batches become ready
//! here, so a false report cannot put the estimate below what the committee really processes. It has no
//! effect at all while a quorum reports spare capacity.
//!
//! Members that vote but withhold their shares let blocks commit faster than the slowest signer executes
//! them. The estimate then decreases until that signer keeps up, but only after an overdue checkpoint, which
//! faulty members cannot cause while the honest ones keep up.

use std::collections::VecDeque;

use vidalia_types::ShareAbsence;

use crate::{Progress, context::Context, peers::Peers};

/// The estimate is at least the ordering rate divided by this.
const MIN_RATE_DIVISOR: u64 = 100;
/// Without saturation the estimate grows by the first fraction in each round interval, and by the
/// second after a leader timeout: the saturation may have been a stall under a light load.
const INCREASE_DIVISORS: (u64, u64) = (16, 4);
/// In each round interval the estimate loses the first fraction while a checkpoint is overdue, and the
/// second while a needed signer is delayed, which may be only a stall.
const SIGNING_DECREASE_DIVISORS: (u64, u64) = (4, 16);
/// It then grows by the first fraction while shares are absent, because no vote waits for the slowest
/// signer. After `Timing::overdue_lifetime_ms` only a checkpoint can lower it, so it grows by the second.
const SIGNING_INCREASE_DIVISORS: (u64, u64) = (32, 256);

pub(crate) struct Capacity {
    bytes_per_second: u64,
    /// The time and `Lanes::processed_bytes` at each update within `Timing::load_ms`, and at one before.
    samples: VecDeque<(u64, u64)>,
    /// When this operator or the quorum was last saturated.
    limited_ms: u64,
    /// Until when an unusually slow write counts as saturation.
    slow_write_end_ms: u64,
    /// Whether work waits for this operator's processors or disk.
    pub is_saturated: bool,
    pub share_absence: ShareAbsence,
    /// When a checkpoint was last overdue, or late after that. It is cleared once no voter's share is absent, or the
    /// estimate is the ordering rate again.
    overdue_ms: Option<u64>,
}

/// Iterates over the other members whose recent report says that they vote.
fn iterate_voters<'a>(
    context: &'a Context,
    now_ms: u64,
    peers: &'a Peers,
) -> impl Iterator<Item = (usize, &'a Progress)> {
    (peers.iterate_live(now_ms, context.timing.max_report_age_ms))
        .filter(|(member, progress)| progress.is_voting && Some(*member) != context.own_member)
}

impl Capacity {
    pub fn new(context: &Context, now_ms: u64) -> Self {
        Self {
            bytes_per_second: context.limits.bytes_per_second,
            samples: VecDeque::from([(now_ms, 0)]),
            limited_ms: now_ms,
            slow_write_end_ms: 0,
            is_saturated: false,
            share_absence: ShareAbsence::default(),
            overdue_ms: None,
        }
    }

    /// Records a write that took `excess_ms` longer than the quickest recent one.
    pub fn record_write(&mut self, context: &Context, now_ms: u64, excess_ms: u64) {
        if excess_ms > context.timing.max_write_excess_ms {
            self.slow_write_end_ms = now_ms + context.timing.timeout_ms / 2;
        }
    }

    /// Returns whether some peer is saturated, and the voters with spare capacity are no quorum.
    pub fn is_quorum_saturated(context: &Context, now_ms: u64, peers: &Peers) -> bool {
        let voters = iterate_voters(context, now_ms, peers);
        let (saturated, unsaturated): (Vec<_>, Vec<_>) =
            voters.partition(|(_, progress)| progress.is_saturated);
        !saturated.is_empty() && unsaturated.len() + 1 < context.committee.get_quorum()
    }

    /// Returns the upper bound that signing puts on the next estimate. There is one only from an overdue
    /// checkpoint on, while some voter's shares are absent.
    fn update_signing_limit(
        &mut self,
        context: &Context,
        now_ms: u64,
        peers: &Peers,
        processed_rate: u64,
    ) -> Option<u64> {
        let (rate, absence, timing) = (self.bytes_per_second, self.share_absence, &context.timing);
        let (absent, signers): (Vec<_>, Vec<_>) = iterate_voters(context, now_ms, peers)
            .partition(|(member, _)| absence.absent_members >> member & 1 == 1);
        if absence.is_checkpoint_overdue && !absent.is_empty() {
            self.overdue_ms = Some(now_ms);
            return Some((rate - rate / SIGNING_DECREASE_DIVISORS.0).min(processed_rate));
        }
        (self.overdue_ms).take_if(|_| absent.is_empty() || rate == context.limits.bytes_per_second);
        if absence.is_checkpoint_late {
            self.overdue_ms = self.overdue_ms.and(Some(now_ms));
        }
        let (delayed, timely): (Vec<_>, Vec<_>) = signers.into_iter().partition(|(_, progress)| {
            u64::from(progress.execution_delay_ms) > timing.max_execution_delay_ms
        });
        Some(if now_ms >= self.overdue_ms? + timing.overdue_lifetime_ms {
            rate.saturating_add(rate.div_ceil(SIGNING_INCREASE_DIVISORS.1))
        } else if !delayed.is_empty() && timely.len() + 1 < context.committee.get_quorum() {
            rate - rate / SIGNING_DECREASE_DIVISORS.1
        } else {
            rate.saturating_add(rate.div_ceil(SIGNING_INCREASE_DIVISORS.0))
        })
    }

    /// Updates the estimate and `context.limits`, once in a round interval. It is the processed rate
    /// while this operator or the quorum is saturated, and grows otherwise, both within the limit of
    /// signing. `has_queue` says whether verification or execution is behind.
    pub fn update_estimate(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        peers: &Peers,
        (processed_bytes, has_queue): (u64, bool),
    ) {
        let timing = &context.timing;
        self.is_saturated = has_queue || now_ms < self.slow_write_end_ms;
        if (self.samples.back()).is_some_and(|(ms, _)| now_ms < ms + timing.round_ms) {
            return;
        }
        self.samples.push_back((now_ms, processed_bytes));
        while now_ms >= self.samples[1].0 + timing.load_ms {
            self.samples.pop_front();
        }
        let (rate, (slow_divisor, fast_divisor)) = (self.bytes_per_second, INCREASE_DIVISORS);
        let (start_ms, start_bytes) = self.samples[0];
        let processed_rate = (processed_bytes - start_bytes) * 1_000 / (now_ms - start_ms);
        let rate = if self.is_saturated || Self::is_quorum_saturated(context, now_ms, peers) {
            self.limited_ms = now_ms;
            processed_rate
        } else if now_ms < self.limited_ms + timing.timeout_ms {
            rate.saturating_add(rate.div_ceil(slow_divisor))
        } else {
            rate.saturating_add(rate.div_ceil(fast_divisor))
        };
        let signing_limit = self.update_signing_limit(context, now_ms, peers, processed_rate);
        let rate = rate.min(signing_limit.unwrap_or(u64::MAX));
        let max_rate = context.limits.bytes_per_second;
        self.bytes_per_second = rate.clamp(max_rate.div_ceil(MIN_RATE_DIVISOR), max_rate);
        context.limits.set_capacity(timing, self.bytes_per_second);
    }
}
