//! Which lanes mostly carry requests that fail.
//!
//! Such a lane would otherwise fill all idle capacity, and with it the slowest machine that a quorum needs.
//! Its *debt* grows by the weight of its failed requests, and falls by that of its successful ones and with
//! time. A copy of a successful request counts as neither, because a faulty leader can make any request a copy.

use vidalia_types::{Outcome, ParsedBatch, RequestId, split_payload};

use crate::{context::Context, limits::compute_request_weight};

/// A debt falls by an equal share of the ordering rate, divided by this. That exceeds the rate of readers'
/// nonces, which execution rejects.
const REPAYMENT_DIVISOR: u64 = 8;
/// A lane is limited while time alone would need longer than this to repay its debt, which is at most
/// twice as large. That is a second of its equal share.
const MAX_REPAYMENT_MS: u64 = 8_000;

/// The weights of the requests in one executed batch; see `compute_request_weight`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LaneOutcome {
    pub succeeded_bytes: usize,
    pub failed_bytes: usize,
}

impl LaneOutcome {
    /// Sums the requests of `batch` by their `outcomes`. One without an outcome is a copy if `has_committed`.
    pub fn from_batch(
        batch: &ParsedBatch,
        outcomes: &[Option<Outcome>],
        has_committed: impl Fn(&RequestId) -> bool,
    ) -> Self {
        let mut sums = Self::default();
        let requests = split_payload(&batch.get_batch().payload).flatten();
        for ((request, (id, _)), outcome) in requests.zip(batch.iterate_requests()).zip(outcomes) {
            match outcome {
                Some(Outcome::Committed) => sums.succeeded_bytes += compute_request_weight(request),
                None if has_committed(id) => {}
                _ => sums.failed_bytes += compute_request_weight(request),
            }
        }
        sums
    }
}

#[derive(Default)]
pub(crate) struct Debt {
    /// When the debt is repaid without further requests.
    repaid_ms: u64,
}

impl Debt {
    pub fn record_outcome(&mut self, context: &Context, now_ms: u64, outcome: LaneOutcome) {
        let rate = (context.limits.share_bytes_per_second).div_ceil(REPAYMENT_DIVISOR);
        let [failed_ms, succeeded_ms] = [outcome.failed_bytes, outcome.succeeded_bytes]
            .map(|bytes| bytes as u64 * 1_000 / rate);
        self.repaid_ms = (self.repaid_ms.max(now_ms) + failed_ms)
            .saturating_sub(succeeded_ms)
            .min(now_ms + 2 * MAX_REPAYMENT_MS);
    }

    /// Returns whether the lane may have only one batch between verification and commit.
    pub fn is_excessive(&self, now_ms: u64) -> bool {
        self.repaid_ms > now_ms + MAX_REPAYMENT_MS
    }

    /// Returns whether a leader, whose debt differs by the time of its execution, can be limiting the
    /// lane, or has only just ceased to.
    pub fn may_be_excessive(&self, now_ms: u64) -> bool {
        self.repaid_ms > now_ms + MAX_REPAYMENT_MS / 2
    }
}
