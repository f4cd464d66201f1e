//! Limits the ordered bytes to the rate at which checkpoints are signed, while those fall behind.
//!
//! Faulty members can vote, and even sign blocks, but withhold their shares of periods. Only late
//! checkpoints then show that an honest member executes too slowly. The pacer uses no report: a
//! checkpoint proves that a quorum has executed its period, so faulty members can lower the limit only to
//! the rate of the slowest honest member.
//!
//! The *wait* of a period runs from its execution here until its checkpoint. It is the queue of that
//! member, and the limit is the signed rate times the factor that brings it to a target within one period.
//! A wait that a much lower rate does not shorten is no queue but *latency*, as of a slow disk. The target
//! then rises, because the limit would otherwise fall in every period.

use std::collections::{BTreeMap, VecDeque};

use vidalia_types::{
    ChainPosition, Now, Period,
    limits::{MAX_BACKLOG_PERIODS, MAX_CHECKPOINT_LAG_MS, PERIOD_MS},
};

use crate::{context::Context, lanes::Lanes};

/// The latest checkpoints whose highest rate counts, so that one stall does not lower it.
const RATE_SAMPLE_COUNT: usize = 3;
/// The limit is at least the ordering rate divided by this.
const MIN_RATE_DIVISOR: u64 = 25;
/// How long the rate stays limited after long waits.
const LIMIT_LIFETIME_MS: u64 = 5 * PERIOD_MS;
/// A longer wait is no queue, but an outage.
const MAX_WAIT_MS: u64 = 5 * PERIOD_MS;
/// The least target of a leader, which otherwise is two leader timeouts.
const MIN_TARGET_MS: u64 = PERIOD_MS * 3 / 5;
/// The bounds of a leader's target under latency. A longer wait makes every period late.
const LATENCY_TARGET_MS: (u64, u64) = (PERIOD_MS, MAX_CHECKPOINT_LAG_MS);
/// Within those bounds, the target exceeds the latency by this, which covers its variation.
const LATENCY_MARGIN_MS: u64 = PERIOD_MS / 4;
/// Two long waits show latency if they differ by less than this, although the signed rate has fallen to
/// that percentage. A queue would have shrunk by twice as much.
const LATENCY_EVIDENCE: (u64, u64) = (PERIOD_MS / 10, 80);
/// The time by which the usage of a limit must be ahead, so that one small batch makes no block full.
const MIN_USED_MS: u64 = PERIOD_MS / 10;

/// Members measure different waits, so voters accept more than a leader orders.
#[derive(Clone, Copy)]
pub(crate) enum Role {
    Leader,
    Voter,
}

/// Returns the wait that a leader aims for without latency.
fn compute_base_target_ms(context: &Context) -> u64 {
    MIN_TARGET_MS.max(2 * context.timing.timeout_ms)
}

/// A period after the last signed one.
#[derive(Default)]
struct UnsignedPeriod {
    /// The weight of its committed batches.
    byte_count: u64,
    /// When it was executed here.
    sealed_ms: Option<u64>,
}

#[derive(Default)]
pub(crate) struct CheckpointPacer {
    unsigned_periods: BTreeMap<Period, UnsignedPeriod>,
    /// The last signed period, and when its checkpoint arrived.
    signed: Option<(Period, u64)>,
    last_wait_ms: u64,
    /// In bytes a second, the latest first.
    signed_rates: VecDeque<u64>,
    /// Until when the limit also applies to short waits, because two in a row were long.
    limited_until_ms: u64,
    /// The highest signed rate with a long wait since the last time without a limit.
    peak_rate: u64,
    /// Until when the waits count as latency, and the target until then.
    latency_until_ms: u64,
    latency_target_ms: u64,
    /// For each `Role`, the committed bytes beyond its limit, as of `updated_ms`.
    excess_bytes: [u64; 2],
    updated_ms: u64,
    /// When half of a leader's limit would have carried the committed bytes; at most a period ahead.
    used_until_ms: u64,
}

impl CheckpointPacer {
    /// Returns the wait that `role` aims for.
    fn compute_target_ms(&self, context: &Context, now_ms: u64, role: Role) -> u64 {
        let base_ms = compute_base_target_ms(context);
        let latency_ms = u64::from(now_ms < self.latency_until_ms) * self.latency_target_ms;
        base_ms.max(latency_ms) + role as u64 * base_ms / 3
    }

    fn find_unsigned(&mut self, period: Period) -> Option<&mut UnsignedPeriod> {
        self.signed.filter(|(signed, _)| *signed < period)?;
        (self.unsigned_periods.len() < MAX_BACKLOG_PERIODS as usize)
            .then(|| self.unsigned_periods.entry(period).or_default())
    }

    /// Records the commit of a block with `timestamp_ms`, whose batches have the weight `byte_count`.
    pub fn record_commit(&mut self, timestamp_ms: u64, byte_count: usize) {
        if let Some(period) = self.find_unsigned(Period::from_timestamp(timestamp_ms)) {
            period.byte_count += byte_count as u64;
            self.excess_bytes = self.excess_bytes.map(|excess| excess + byte_count as u64);
        }
    }

    /// Records the newest period that is `sealed` here, and the newest that is `signed`.
    pub fn record_periods(
        &mut self,
        context: &Context,
        now_ms: u64,
        (sealed, signed): (Period, Period),
    ) {
        let elapsed_ms = now_ms - std::mem::replace(&mut self.updated_ms, now_ms);
        self.excess_bytes = [Role::Leader, Role::Voter].map(|role| {
            let limit = self.find_limit(context, now_ms, role);
            let allowed_bytes =
                limit.map_or(u64::MAX, |rate| rate.saturating_mul(elapsed_ms) / 1_000);
            self.excess_bytes[role as usize].saturating_sub(allowed_bytes)
        });
        if let Some((previous, previous_ms)) = self.signed.filter(|(other, _)| *other < signed) {
            let ordered_ms = (signed.0 - previous.0).saturating_mul(PERIOD_MS);
            self.record_checkpoint(
                context,
                now_ms,
                signed,
                ordered_ms.max(now_ms - previous_ms),
            );
        }
        if self.signed.is_none_or(|(previous, _)| previous < signed) {
            self.signed = Some((signed, now_ms));
        }
        if let Some(period) = self.find_unsigned(sealed) {
            period.sealed_ms.get_or_insert(now_ms);
        }
    }

    /// Removes the periods up to `signed`, which took `duration_ms` to order and to sign.
    fn record_checkpoint(
        &mut self,
        context: &Context,
        now_ms: u64,
        signed: Period,
        duration_ms: u64,
    ) {
        let sealed_ms = (self.unsigned_periods.get(&signed)).and_then(|period| period.sealed_ms);
        let wait_ms = now_ms - sealed_ms.unwrap_or(now_ms);
        let covered = self.unsigned_periods.extract_if(..=signed, |_, _| true);
        let byte_count: u64 = covered.map(|(_, period)| period.byte_count).sum();
        let rate = byte_count * 1_000 / duration_ms;
        self.update_latency(context, now_ms, wait_ms, rate);
        let target_ms = self.compute_target_ms(context, now_ms, Role::Leader);
        // Only a long wait lowers a lasting limit, so a leader cannot lower it by ordering less.
        let keeps_rate = now_ms < self.limited_until_ms && wait_ms <= target_ms;
        let min_rate = self.signed_rates.front().filter(|_| keeps_rate);
        (self.signed_rates).push_front(rate.max(min_rate.copied().unwrap_or(0)));
        let previous_ms = std::mem::replace(&mut self.last_wait_ms, wait_ms);
        // A growing queue shows the capacity, which earlier rates have exceeded.
        let is_growing = wait_ms > target_ms.max(previous_ms);
        (self.signed_rates).truncate(if is_growing { 1 } else { RATE_SAMPLE_COUNT });
        let is_lasting = wait_ms > target_ms && previous_ms > target_ms / 2;
        if is_lasting || (now_ms < self.limited_until_ms && wait_ms > target_ms / 2) {
            self.limited_until_ms = now_ms + LIMIT_LIFETIME_MS;
        }
    }

    /// Looks for latency in a checkpoint with `wait_ms` and the signed `rate`. It counts as long as waits
    /// stay above half the base target.
    fn update_latency(&mut self, context: &Context, now_ms: u64, wait_ms: u64, rate: u64) {
        if now_ms < self.latency_until_ms && wait_ms > compute_base_target_ms(context) / 2 {
            self.latency_until_ms = now_ms + LIMIT_LIFETIME_MS;
        }
        if wait_ms > self.compute_target_ms(context, now_ms, Role::Leader) {
            self.peak_rate = self.peak_rate.max(rate);
            let (max_difference_ms, max_percent) = LATENCY_EVIDENCE;
            if wait_ms.abs_diff(self.last_wait_ms) < max_difference_ms
                && rate * 100 < self.peak_rate * max_percent
            {
                self.latency_until_ms = now_ms + LIMIT_LIFETIME_MS;
                self.latency_target_ms =
                    (wait_ms + LATENCY_MARGIN_MS).clamp(LATENCY_TARGET_MS.0, LATENCY_TARGET_MS.1);
                (self.limited_until_ms, self.peak_rate) = (0, 0);
            }
        } else if now_ms >= self.limited_until_ms {
            self.peak_rate = 0;
        }
    }

    /// Returns the wait of the oldest unsigned period.
    fn get_wait_ms(&self, now_ms: u64) -> u64 {
        let sealed_ms = (self.unsigned_periods.values()).find_map(|period| period.sealed_ms);
        sealed_ms.map_or(0, |sealed_ms| now_ms - sealed_ms)
    }

    /// Returns the limit of `role` in bytes a second. None applies in a signing outage, which it may
    /// take the requests of a resharing to end.
    fn find_limit(&self, context: &Context, now_ms: u64, role: Role) -> Option<u64> {
        let wait_ms = self.get_wait_ms(now_ms).max(self.last_wait_ms);
        let is_long = wait_ms > self.compute_target_ms(context, now_ms, Role::Leader);
        if !(is_long || now_ms < self.limited_until_ms) || wait_ms > MAX_WAIT_MS {
            return None;
        }
        let target_ms = self.compute_target_ms(context, now_ms, role);
        let rate = self.signed_rates.iter().max()?
            * (PERIOD_MS + target_ms).saturating_sub(wait_ms)
            / PERIOD_MS;
        Some(rate.max(context.limits.bytes_per_second.div_ceil(MIN_RATE_DIVISOR)))
    }

    /// Returns the bytes after which a block on top of `tip` is full for `role`; `tip` is `committed` or
    /// descends from it.
    pub fn compute_allowance(
        &self,
        (context, lanes): (&Context, &Lanes),
        now: Now,
        (committed, tip): (&ChainPosition, &ChainPosition),
        role: Role,
    ) -> usize {
        let Some(rate) = self.find_limit(context, now.monotonic_ms, role) else {
            return usize::MAX;
        };
        let uncommitted = tip.lane_sequences.iter().filter_map(|(operator, last)| {
            let lane = &lanes.lanes[context.committee.find_index(*operator)?];
            let slots = (lane.iterate_held()).take_while(|(sequence, _)| sequence <= last);
            Some(slots.map(|(_, slot)| slot.weight as u64).sum::<u64>())
        });
        let used_bytes = self.excess_bytes[role as usize] + uncommitted.sum::<u64>();
        let timeout_ms = context.timing.timeout_ms;
        let commit_ms = (now.unix_ms.saturating_sub(committed.timestamp_ms)).min(2 * timeout_ms);
        let burst_ms = commit_ms + (1 + role as u64) * timeout_ms / 2;
        (rate.saturating_mul(burst_ms) / 1_000).saturating_sub(used_bytes) as usize
    }

    /// Gives a leader a period until it must use its limit.
    pub fn reset_usage(&mut self, now_ms: u64) {
        self.used_until_ms = now_ms + PERIOD_MS;
    }

    /// Records a block of `byte_count`, and returns whether it counts as full under a leader's limit.
    /// Members measure different limits, so half of the own one suffices, and a very long wait excuses
    /// any block: the leader may then be repaying what it has ordered under a much higher limit.
    pub fn record_usage(&mut self, context: &Context, now_ms: u64, byte_count: usize) -> bool {
        let Some(rate) = self.find_limit(context, now_ms, Role::Leader) else {
            self.reset_usage(now_ms);
            return false;
        };
        let used_ms = (byte_count as u64 * 2_000).div_ceil(rate.max(1));
        self.used_until_ms = (now_ms + PERIOD_MS).min(self.used_until_ms.max(now_ms) + used_ms);
        let max_wait_ms = self.compute_target_ms(context, now_ms, Role::Leader) + PERIOD_MS / 2;
        self.used_until_ms > now_ms + MIN_USED_MS
            || self.is_limiting()
            || self.get_wait_ms(now_ms).max(self.last_wait_ms) > max_wait_ms
    }

    /// Returns whether commits have used up the rate that a leader may order.
    pub fn is_limiting(&self) -> bool {
        self.excess_bytes[Role::Leader as usize] > 0
    }
}
