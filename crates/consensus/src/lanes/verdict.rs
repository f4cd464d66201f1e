//! The result of a job that verifies batches.

use std::sync::Arc;

use vidalia_types::{Epoch, ParsedBatch};

pub(super) struct Verdict {
    pub sender: usize,
    pub positions: Vec<(usize, u64)>,
    /// `None` if any batch of the sender is invalid.
    pub batches: Option<Vec<Arc<ParsedBatch>>>,
}

/// The result of a verification job.
pub struct VerifiedBatches {
    pub(super) epoch: Epoch,
    pub(super) verdicts: Vec<Verdict>,
    /// The signatures that the job has checked.
    pub signature_count: usize,
}
