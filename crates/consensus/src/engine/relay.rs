//! Keeps the members that a faulty leader leaves out within one message delay of the others.
//!
//! A leader can commit without `f` honest members, which are too few to replace it. If the faulty
//! members then withhold their shares, every signature waits for those. A request for a block
//! therefore also subscribes its sender to the next proposals, whose parent certificates commit.

use std::sync::Arc;

use rand::seq::IteratorRandom;
use vidalia_types::{Block, BlockHash};

use super::Consensus;
use crate::Body;

/// Random signers of the highest certificate that are asked for a block each time.
const BLOCK_REQUEST_PEER_COUNT: usize = 3;
/// Requests within the lifetime of a subscription. Half of the signers may be faulty.
const RENEWALS_PER_LIFETIME: u64 = 3;

impl Consensus {
    /// Asks some signers of the highest certificate for the block with `hash`, and for later ones.
    pub(super) fn request_block(&mut self, now_ms: u64, hash: BlockHash) {
        self.relays.next_renewal_ms =
            now_ms + self.context.timing.subscription_ms / RENEWALS_PER_LIFETIME;
        let signers = self.chain.highest.votes.signers;
        let live = (self.peers).iterate_live(now_ms, self.monitor.get_timeout_ms());
        for member in (live.map(|(member, _)| member))
            .filter(|member| signers >> member & 1 == 1)
            .sample(&mut self.context.rng, BLOCK_REQUEST_PEER_COUNT)
        {
            self.context.send_message(member, Body::BlockRequest(hash));
        }
    }

    /// Records that the certified block with `hash` came from a relay, and not from the leader.
    pub(super) fn renew_subscriptions(&mut self, now_ms: u64, hash: BlockHash) {
        if now_ms >= self.relays.next_renewal_ms {
            self.request_block(now_ms, hash);
        }
    }

    pub(super) fn record_subscription(&mut self, now_ms: u64, member: usize) {
        self.relays.expiries_ms[member] = now_ms + self.context.timing.subscription_ms;
    }

    /// Sends the `block` of a proposal to the subscribers, within the rate at which each is served.
    pub(super) fn relay_proposal(&mut self, now_ms: u64, block: &Arc<Block>) {
        for member in 0..self.context.get_member_count() {
            if now_ms < self.relays.expiries_ms[member]
                && self.leader.is_none()
                && self
                    .repair
                    .serving
                    .try_charge_block(&mut self.context, now_ms, member, block)
            {
                self.context
                    .send_message(member, Body::Block(block.clone()));
            }
        }
    }
}
