//! Every limit of lanes and consensus on bytes, batches and blocks.
//!
//! Those of flow control derive from `Timing` and from the measured capacity, which the ordering rate
//! bounds. The constants bound memory.

use std::ops::Range;

use vidalia_types::{
    Parameters,
    limits::{MAX_BATCH_BYTES, MAX_BLOCK_BATCHES, MAX_BLOCK_BYTES},
    split_payload,
};

use crate::timing::Timing;

/// Encoded size of a single transfer in a batch; converts request rates to byte rates.
pub(crate) const TRANSFER_BYTES: usize = 139;
/// Most uncommitted batches of one lane that an operator stores.
pub(crate) const MAX_LANE_BATCHES: u64 = 64;
/// Uncommitted bytes of all lanes together, unless that leaves a lane below `MIN_LANE_BYTES`.
const MAX_STORED_BYTES: usize = 64 * 1024 * 1024;
const MIN_LANE_BYTES: usize = 4 * MAX_BATCH_BYTES;
/// The limits on bytes in flight derive from this multiple of the measured capacity. A third of the
/// quotas may be unused, and only half of a quota may wait for verification and reports.
const CAPACITY_HEADROOM_PERCENT: u64 = 250;
/// Rounds from the verification of a batch to its commit: up to two for its reports and the next
/// proposal, two for the votes, and one for a block that is empty.
const WINDOW_ROUNDS: u64 = 5;
pub(crate) const MAX_RUNNING_JOBS: usize = 4;
/// Committed but unexecuted blocks at which an operator accepts no more, which bounds its memory.
/// At half as many it stops voting.
pub const MAX_UNEXECUTED_BLOCKS: u64 = 128;

fn compute_bytes(bytes_per_second: u64, duration_ms: u64) -> usize {
    (bytes_per_second.saturating_mul(duration_ms) / 1_000) as usize
}

/// Returns the bytes for which `request` counts. One that is shorter than a transfer costs a
/// signature check all the same.
pub fn compute_request_weight(request: &[u8]) -> usize {
    (size_of::<u32>() + request.len()).max(TRANSFER_BYTES)
}

/// Returns the bytes for which `payload` counts, which are at least its length and at least 1.
pub(crate) fn compute_weight(payload: &[u8]) -> usize {
    let weights = split_payload(payload).flatten().map(compute_request_weight);
    payload.len().max(weights.sum()).max(1)
}

/// Returns the largest weight of a batch with more than one request.
pub fn compute_batch_limit(parameters: &Parameters, member_count: usize) -> usize {
    LaneLimits::new(parameters, &Timing::new(parameters), member_count).batch_bytes
}

/// The limits that follow from the ordering rate, the capacity and the size of the committee.
#[derive(Debug)]
pub(crate) struct LaneLimits {
    /// The ordering rate.
    pub bytes_per_second: u64,
    /// One lane's equal share of it.
    pub share_bytes_per_second: u64,
    /// Bytes of all lanes between verification and commit.
    pub window_bytes: usize,
    /// One lane's equal share of them.
    pub quota_bytes: usize,
    /// Admitted bytes that wait unbatched at their owner.
    pub backlog_bytes: usize,
    /// See `compute_batch_limit`.
    pub batch_bytes: usize,
    /// The weight at which an own batch is full.
    pub own_batch_bytes: usize,
    /// Most bytes of one lane that an operator stores, and most unverified ones that one peer relays.
    pub lane_bytes: usize,
    /// A verification job is full at the lower bound, and grows to the upper one under a backlog.
    pub job_bytes: Range<usize>,
    /// How long a job that is not full waits for further batches.
    pub job_wait_ms: u64,
    /// Committed but unexecuted blocks beyond which an operator refuses clients.
    pub max_backlog_blocks: u64,
    /// Small requests that one peer may send per second.
    pub peer_requests_per_second: u64,
    member_count: usize,
    max_allowance_ms: u64,
    /// Keeps the batches that become due in one round within a third of `MAX_BLOCK_BATCHES`.
    min_service_ms: u64,
}

impl LaneLimits {
    pub fn new(parameters: &Parameters, timing: &Timing, member_count: usize) -> Self {
        let bytes_per_second = parameters
            .max_requests_per_second
            .saturating_mul(TRANSFER_BYTES as u64);
        let mut limits = Self {
            bytes_per_second,
            share_bytes_per_second: (bytes_per_second / member_count as u64).max(1),
            window_bytes: 0,
            quota_bytes: 0,
            backlog_bytes: 0,
            batch_bytes: (compute_bytes(bytes_per_second, timing.max_batch_ms) / member_count)
                .min(MAX_BATCH_BYTES),
            own_batch_bytes: 0,
            lane_bytes: (MAX_STORED_BYTES / member_count).max(MIN_LANE_BYTES),
            job_bytes: 0..0,
            job_wait_ms: 0,
            member_count,
            max_backlog_blocks: (timing.timeout_ms / timing.round_ms)
                .clamp(4, MAX_UNEXECUTED_BLOCKS / 4),
            peer_requests_per_second: 5_000 / timing.block_request_ms,
            max_allowance_ms: timing.max_allowance_ms,
            min_service_ms: (3 * timing.round_ms * member_count as u64)
                .div_ceil(MAX_BLOCK_BATCHES as u64),
        };
        limits.set_capacity(timing, bytes_per_second, 0);
        assert!(
            limits.batch_bytes <= limits.quota_bytes / 2 && limits.quota_bytes <= limits.lane_bytes,
            "expected a quota of at least two batches and at most lane_bytes in {limits:?}"
        );
        limits
    }

    /// Derives the limits of flow control from the measured `capacity`, in bytes a second, which is at
    /// most the ordering rate.
    ///
    /// The backlog holds `Timing::window_ms` of it, which outlasts the `Retry-After` of a refusal. The
    /// limits on bytes in flight have `CAPACITY_HEADROOM_PERCENT`, up to the ordering rate, and hold at
    /// least `WINDOW_ROUNDS` times `block_interval_ms`, so that slow rounds do not lower the rate.
    pub fn set_capacity(&mut self, timing: &Timing, capacity: u64, block_interval_ms: u64) {
        let (member_count, max_rate) = (self.member_count, self.bytes_per_second);
        let rate =
            (capacity.saturating_mul(CAPACITY_HEADROOM_PERCENT) / 100).clamp(capacity, max_rate);
        let compute_window = |rate, duration_ms| {
            compute_bytes(rate, duration_ms).clamp(2 * member_count, MAX_STORED_BYTES)
        };
        let window_ms =
            (WINDOW_ROUNDS * block_interval_ms).clamp(timing.window_ms, timing.max_window_ms);
        self.window_bytes = compute_window(rate, window_ms);
        self.quota_bytes = self.window_bytes / member_count;
        self.backlog_bytes = compute_window(capacity, timing.window_ms) / member_count;
        self.own_batch_bytes =
            (compute_bytes(rate, timing.max_batch_ms) / member_count).min(self.batch_bytes);
        // The cost of a signature rises steeply in smaller jobs.
        let min_job_bytes =
            compute_bytes(max_rate, timing.job_ms.start / 4).clamp(1, MIN_LANE_BYTES);
        let compute_job =
            |duration_ms| compute_bytes(rate, duration_ms).clamp(min_job_bytes, MIN_LANE_BYTES);
        self.job_bytes = compute_job(timing.job_ms.start)..compute_job(timing.job_ms.end);
        // A quick round waits for what is left to verify, and shows that processors are idle.
        let is_quick = (1..timing.round_ms * 9 / 10).contains(&block_interval_ms);
        self.job_wait_ms = timing.tick_ms >> u32::from(is_quick);
    }

    /// Returns the bytes that the ordering rate carries in `duration_ms`.
    pub fn compute_ordered_bytes(&self, duration_ms: u64) -> usize {
        compute_bytes(self.bytes_per_second, duration_ms)
    }

    /// Returns the payload bytes after which a block, `elapsed_ms` after its parent, is full. Its
    /// last batch may end beyond that.
    pub fn compute_allowance(&self, elapsed_ms: u64) -> usize {
        self.compute_ordered_bytes(elapsed_ms.min(self.max_allowance_ms))
            .clamp(1, MAX_BLOCK_BYTES - MAX_BATCH_BYTES)
    }

    /// Returns the time in which an equal share of the ordering rate carries a batch of `weight`.
    pub fn compute_service_ms(&self, weight: usize) -> u64 {
        (weight as u64 * 1_000 / self.share_bytes_per_second).max(self.min_service_ms)
    }
}

/// How far consensus follows a commit by itself, before it relies on catch-up, and which blocks
/// it accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainLimits {
    /// Distance to a known commit beyond which an operator stops voting.
    pub max_uncommitted_blocks: u64,
    /// Most blocks kept without a vote while a distant commit is known. Beyond it each new highest
    /// block replaces the lowest, which is fetched again later.
    pub max_unvoted_blocks: usize,
    /// `Block::activates` of each block that this operator proposes or votes for. Only the simulator
    /// clears it, to produce the chain of a registry before its upgrade.
    pub activates: bool,
}

impl Default for ChainLimits {
    fn default() -> Self {
        Self {
            max_uncommitted_blocks: 32,
            max_unvoted_blocks: 128,
            activates: true,
        }
    }
}

#[cfg(test)]
mod tests {
    use vidalia_types::limits::MAX_OPERATORS;

    use super::*;

    #[test]
    fn satisfy_relations_for_every_committee_size() {
        for max_requests_per_second in [1, 3, 500, 100_000, 1_000_000, u64::MAX] {
            for leader_timeout_ms in [2, 3, 61, 600, 60_000] {
                let parameters = Parameters {
                    max_requests_per_second,
                    leader_timeout_ms,
                    round_interval_ms: 1,
                    ..Parameters::default()
                };
                for member_count in 1..=MAX_OPERATORS {
                    let limits =
                        LaneLimits::new(&parameters, &Timing::new(&parameters), member_count);
                    assert!(limits.quota_bytes / 2 > 0 && limits.compute_service_ms(1) > 0);
                }
            }
        }
    }
}
