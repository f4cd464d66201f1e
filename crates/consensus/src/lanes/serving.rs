//! The rates at which members may fetch batches and blocks.

use vidalia_peers::{RateLimiter, SharedRateLimiter};
use vidalia_types::{BatchReference, Block, limits::MAX_BLOCK_BATCHES};

use crate::context::Context;

/// Each query costs this fraction of what a peer may fetch in a second, so misses are limited too.
const MAX_QUERIES_PER_SECOND: u64 = 2 * MAX_BLOCK_BATCHES as u64;
/// This many peers can fetch at the whole rate for votes. Each is guaranteed that rate divided by this.
const FULL_RATE_VOTER_COUNT: u64 = 4;
/// The block references that one peer may fetch in a round interval.
const REFERENCES_PER_ROUND: usize = MAX_BLOCK_BATCHES * 3 / 2;

/// Byte budgets by member index. `Context::uplink` limits their sum.
pub(crate) struct ServingLimits {
    /// Each peer gets two equal shares of the ordering rate, so `f` slow or faulty ones cost less
    /// than the own lane at its share.
    batches: RateLimiter<usize>,
    /// The higher limit for batches of a proposal that lacks its certificate.
    vote_batches: RateLimiter<usize>,
    blocks: RateLimiter<usize>,
    /// Is charged for all three, and limits only `vote_batches`.
    shared: SharedRateLimiter<usize>,
    query_bytes: usize,
    /// A voter may exceed the rate of `Context::uplink` by this much for the batches of a proposal.
    vote_burst_bytes: u64,
}

impl ServingLimits {
    pub fn new(context: &Context) -> Self {
        let vote_rate = 2 * context.limits.lane_bytes as u64;
        let rate = vote_rate.min(context.limits.share_bytes_per_second.saturating_mul(2));
        let round_bytes = (REFERENCES_PER_ROUND * size_of::<BatchReference>()) as u64;
        let block_rate = (1_000 * round_bytes).div_ceil(context.timing.round_ms);
        Self {
            batches: RateLimiter::new(rate, rate),
            vote_batches: RateLimiter::new(vote_rate, vote_rate),
            blocks: RateLimiter::new(block_rate, block_rate),
            shared: SharedRateLimiter::new(
                vote_rate * FULL_RATE_VOTER_COUNT,
                vote_rate / FULL_RATE_VOTER_COUNT,
            ),
            query_bytes: rate.div_ceil(MAX_QUERIES_PER_SECOND) as usize,
            vote_burst_bytes: vote_rate / FULL_RATE_VOTER_COUNT,
        }
    }

    fn select_batch_limiter(&mut self, is_vote_awaited: bool) -> &mut RateLimiter<usize> {
        match is_vote_awaited {
            true => &mut self.vote_batches,
            false => &mut self.batches,
        }
    }

    /// Charges one batch query of `peer`, and returns whether it may be answered.
    pub fn try_charge_query(
        &mut self,
        context: &Context,
        now_ms: u64,
        peer: usize,
        is_vote_awaited: bool,
    ) -> bool {
        let query_bytes = self.query_bytes;
        let burst_bytes = u64::from(is_vote_awaited) * self.vote_burst_bytes;
        (context.uplink.may_respond(&Some(peer))
            || context.uplink.get_debt(&Some(peer)) < burst_bytes)
            && (!is_vote_awaited || self.shared.check_budget(now_ms, peer))
            && (self.select_batch_limiter(is_vote_awaited)).try_take(now_ms, peer, query_bytes)
    }

    pub fn charge_batch(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        peer: usize,
        is_vote_awaited: bool,
        byte_count: usize,
    ) {
        (self.select_batch_limiter(is_vote_awaited)).charge_tokens(now_ms, peer, byte_count);
        self.shared.charge_tokens(now_ms, peer, byte_count);
        context.uplink.record_response(Some(peer), byte_count);
    }

    /// Charges `block` to `peer` if it may be sent, and returns whether it may.
    pub fn try_charge_block(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        peer: usize,
        block: &Block,
    ) -> bool {
        let byte_count = size_of_val(block.batches.as_slice());
        let is_allowed = context.uplink.may_respond(&Some(peer))
            && self.blocks.try_take(now_ms, peer, byte_count);
        if is_allowed {
            self.shared.charge_tokens(now_ms, peer, byte_count);
            // A control message is sent in two copies.
            context.uplink.record_response(Some(peer), 2 * byte_count);
        }
        is_allowed
    }
}
