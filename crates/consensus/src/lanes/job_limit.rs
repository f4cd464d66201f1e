//! How many verification jobs run at once for batches that no vote needs yet.
//!
//! A further job uses a further processor, if one is idle. Otherwise it only takes CPU time from the
//! threads that vote and write the log, and a started job cannot be cancelled. The limit therefore starts
//! at one, and follows the duration of full jobs (`journal/decisions/verification-slow-start.md`).

use crate::{context::Context, limits::MAX_RUNNING_JOBS};

pub(super) struct JobLimit {
    max_job_count: usize,
}

impl JobLimit {
    pub fn new() -> Self {
        Self { max_job_count: 1 }
    }

    pub fn is_reached(&self, running_job_count: usize) -> bool {
        running_job_count >= self.max_job_count
    }

    /// Records a finished job of `weight`. One that was not full says little about the processors.
    pub fn record_job(&mut self, context: &Context, weight: usize, duration_ms: u64) {
        let (full_bytes, target_ms) = (
            context.limits.job_bytes.start,
            &context.timing.job_duration_ms,
        );
        if weight < full_bytes {
            return;
        }
        let full_job_ms = duration_ms * full_bytes as u64 / weight as u64;
        if full_job_ms <= target_ms.start {
            self.max_job_count = MAX_RUNNING_JOBS.min(self.max_job_count + 1);
        } else if full_job_ms > target_ms.end {
            self.max_job_count = (self.max_job_count - 1).max(1);
        }
    }
}
