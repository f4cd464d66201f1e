//! How many bytes a block may have that the last quorum does not report to hold.
//!
//! A quorum of reports may include faulty members that do not vote. A needed voter can then be seconds
//! behind it, and a block with the whole backlog would outlast the leader's deadlines. The limit falls only
//! after a round that was really that long, so a false report cannot lower it.

use crate::context::Context;

/// The limit grows by this fraction after a quick round that has used half of it.
const INCREASE_DIVISOR: usize = 4;

pub(crate) struct UnreportedLimit {
    max_bytes: usize,
    /// The unreported bytes of the outstanding block.
    pub used_bytes: usize,
}

impl UnreportedLimit {
    /// Starts low, because a new leader inherits a backlog.
    pub fn new(context: &Context) -> Self {
        Self {
            max_bytes: (context.limits)
                .compute_ordered_bytes(context.timing.round_ms.div_ceil(2))
                .max(INCREASE_DIVISOR),
            used_bytes: 0,
        }
    }

    pub fn is_reached(&self) -> bool {
        self.used_bytes >= self.max_bytes
    }

    /// Ends a round whose last vote has waited `wait_ms` for batches.
    pub fn record_round(&mut self, context: &Context, wait_ms: u64) {
        let (timing, used_bytes) = (&context.timing, std::mem::take(&mut self.used_bytes));
        let target_ms = timing.timeout_ms / 3;
        let min_bytes = (context.limits)
            .compute_ordered_bytes(timing.round_ms / 5)
            .max(INCREASE_DIVISOR);
        if wait_ms > target_ms && used_bytes > min_bytes {
            // The voter may also have been stopped, so one round at most halves the limit.
            let fitting_bytes = used_bytes as u64 * target_ms / wait_ms.min(2 * target_ms);
            self.max_bytes = (fitting_bytes as usize).min(self.max_bytes).max(min_bytes);
        } else if 2 * used_bytes >= self.max_bytes {
            self.max_bytes += self.max_bytes / INCREASE_DIVISOR;
        }
    }
}
