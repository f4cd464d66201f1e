//! Limits the retries after timeouts.
//!
//! If the own link or CPU is the bottleneck, every request times out, and each retry adds to the
//! load. A response within the timeout shows that there is capacity, so it pays for retries. Without
//! one, the items take turns at a single *periodic* retry in each timeout.

use std::collections::BTreeSet;

use vidalia_types::{OperatorId, Tally};

const MAX_RETRY_COUNT: u64 = 8;
/// Timeouts between two retries once an honest member has timed out.
const CONGESTED_TIMEOUT_COUNT: u64 = 4;

pub(crate) struct RetryBudget {
    retry_count: u64,
    next_refill_ms: u64,
    /// Since the last response within the timeout.
    timed_out_peers: BTreeSet<OperatorId>,
    max_interval_ms: u64,
}

impl RetryBudget {
    pub(crate) fn new(max_interval_ms: u64) -> Self {
        Self {
            retry_count: MAX_RETRY_COUNT,
            next_refill_ms: 0,
            timed_out_peers: BTreeSet::new(),
            max_interval_ms,
        }
    }

    pub(crate) fn has_earned_retry(&self) -> bool {
        self.retry_count > 0
    }

    pub(crate) fn has_periodic_retry(&self, now_ms: u64) -> bool {
        now_ms >= self.next_refill_ms
    }

    pub(crate) fn record_retry(
        &mut self,
        now_ms: u64,
        timeout_ms: u64,
        members: &Tally<OperatorId>,
    ) {
        self.retry_count = self.retry_count.saturating_sub(1);
        let timed_out = members.count_matching(|member| self.timed_out_peers.contains(member));
        let factor = if timed_out.has_honest_member() {
            CONGESTED_TIMEOUT_COUNT
        } else {
            1
        };
        self.next_refill_ms = now_ms + self.max_interval_ms.min(factor * timeout_ms);
    }

    pub(crate) fn record_timeout(&mut self, peer: OperatorId) {
        self.timed_out_peers.insert(peer);
    }

    pub(crate) fn record_timely_response(&mut self) {
        self.retry_count = MAX_RETRY_COUNT.min(self.retry_count + 1);
        self.timed_out_peers.clear();
    }
}
