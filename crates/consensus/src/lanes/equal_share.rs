//! Priority for the batches of a lane that stays within an equal share of the ordering rate.
//!
//! Fair queueing alone makes such a lane wait for one largest batch of every flooding lane.

use crate::context::Context;

/// Returns the time in which an equal share of the ordering rate carries `byte_count` bytes.
fn compute_share_microseconds(context: &Context, byte_count: usize) -> u64 {
    (byte_count * context.get_member_count()) as u64 * 1_000_000 / context.get_bytes_per_second()
}

/// Returns `compute_share_microseconds`, rounded down to milliseconds.
pub(crate) fn compute_service_ms(context: &Context, byte_count: usize) -> u64 {
    compute_share_microseconds(context, byte_count) / 1_000
}

/// A leaky-bucket meter of one lane.
#[derive(Clone, Default)]
pub(crate) struct EqualShare {
    /// When the share will have paid for the bytes taken so far.
    paid_at_microseconds: u64,
}

impl EqualShare {
    /// Takes `byte_count` bytes if the share covers all of them.
    pub fn try_take_bytes(&mut self, context: &Context, now_ms: u64, byte_count: usize) -> bool {
        let paid_at = self.paid_at_microseconds.max(1_000 * now_ms)
            + compute_share_microseconds(context, byte_count);
        let is_covered = paid_at <= 1_000 * (now_ms + context.timing.burst_ms);
        if is_covered {
            self.paid_at_microseconds = paid_at;
        }
        is_covered
    }
}
