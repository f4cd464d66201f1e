//! Fits the window to what this machine processes.
//!
//! The window derives from the ordering rate. On a machine with a fraction of that capacity it holds many
//! seconds of work, and every vote and share then waits for the writes and the execution of large blocks.

use crate::timing::Timing;

const FULL_PERMILLE: usize = 1_000;
const MIN_PERMILLE: usize = 100;
/// The scale grows by this fraction in each round interval.
const INCREASE_DIVISOR: usize = 32;

/// The part of the window, of each quota and of the own backlog that this operator uses.
pub(crate) struct WindowScale {
    permille: usize,
    next_decrease_ms: u64,
    next_increase_ms: u64,
}

impl Default for WindowScale {
    fn default() -> Self {
        Self {
            permille: FULL_PERMILLE,
            next_decrease_ms: 0,
            next_increase_ms: 0,
        }
    }
}

impl WindowScale {
    /// Returns the usable part of `byte_count`, which is positive if `byte_count` is.
    pub fn scale_bytes(&self, byte_count: usize) -> usize {
        byte_count
            .saturating_mul(self.permille)
            .div_ceil(FULL_PERMILLE)
    }

    /// Records a write that took `excess_ms` longer than the quickest recent one. Above the limit, the
    /// scale falls in proportion, at most twice in a leader timeout, because the batches in flight remain.
    pub fn record_write(&mut self, timing: &Timing, now_ms: u64, excess_ms: u64) {
        if excess_ms > timing.max_write_excess_ms && now_ms >= self.next_decrease_ms {
            let permille = self.permille as u64 * timing.max_write_excess_ms / excess_ms;
            self.permille = (permille as usize).max(MIN_PERMILLE);
            self.next_decrease_ms = now_ms + timing.timeout_ms / 2;
        }
    }

    pub fn increase_if_due(&mut self, timing: &Timing, now_ms: u64) {
        if now_ms >= self.next_increase_ms {
            self.permille =
                (self.permille + self.permille.div_ceil(INCREASE_DIVISOR)).min(FULL_PERMILLE);
            self.next_increase_ms = now_ms + timing.round_ms;
        }
    }
}
