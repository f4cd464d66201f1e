//! Keeps the commit that closes a period within promise 5 across consecutive faulty leaders.
//!
//! A faulty successor can use all the time that an honest one is allowed, so that time is short.
//! An honest one meets it because its blocks are empty, because the blocks of the previous view
//! are relayed instead of fetched, and because its last certificate may form after the view ends.
//! No safety rule depends on this module.

use std::sync::Arc;

use rand::seq::IteratorRandom;
use vidalia_types::{Block, BlockHash, Now, Period, limits::MAX_BLOCK_BATCHES};

use super::Consensus;
use crate::Body;

/// Random peers to which a message is relayed. If 34 of 100 operators relay it, a peer misses it with
/// probability 0.25%. A copy from every voter would delay the `NewView` messages at the new leader.
const RELAY_PEER_COUNT: usize = 16;
/// Most blocks relayed in one view change.
const MAX_RELAYED_BLOCKS: usize = 3;

impl Consensus {
    /// Reports the time from an `Action::Persist` until its message could be sent.
    pub fn record_persist_duration(&mut self, duration_ms: u64) {
        if duration_ms > self.context.timing.round_ms {
            tracing::debug!(duration_ms, "slow log write");
        }
        let now_ms = self.last_poll.monotonic_ms;
        (self.latency).record_write(&self.context, now_ms, duration_ms);
        (self.capacity).record_write(
            &self.context,
            now_ms,
            self.latency.compute_write_excess_ms(),
        );
        self.due_report = self.unsynced_report.take().or(self.due_report);
    }

    /// Returns the time since the end of the last committed block's period, or 0 before that end.
    /// The next commit with a current timestamp closes that period.
    pub(super) fn get_closing_lag_ms(&self, now: Now) -> u64 {
        let period = Period::from_timestamp(self.chain.committed.timestamp_ms);
        now.unix_ms.saturating_sub(period.get_end_ms())
    }

    /// Returns whether no vote should wait for a batch.
    pub(super) fn is_closing_urgent(&self, now: Now) -> bool {
        let lag_ms = self.get_closing_lag_ms(now);
        let parent = self.chain.get_block(&self.chain.highest.data.block_hash);
        let is_last_round = parent.is_some_and(|block| block.timestamp_ms + lag_ms >= now.unix_ms);
        self.monitor.is_closing_urgent(lag_ms, is_last_round)
    }

    pub(super) fn sample_relay_peers(&mut self) -> Vec<usize> {
        (0..self.context.get_member_count())
            .filter(|member| Some(*member) != self.context.own_member)
            .sample(&mut self.context.rng, RELAY_PEER_COUNT)
    }

    /// Sends the last voted block and its uncommitted ancestors to some peers, from whom
    /// the previous leader may have withheld them.
    pub(super) fn relay_voted_blocks(&mut self) {
        let find_block = |hash| self.chain.get_block(&hash).cloned();
        let blocks: Vec<_> =
            std::iter::successors(find_block(self.safety.last_vote.block_hash), |block| {
                find_block(block.parent.data.block_hash)
            })
            .take(MAX_RELAYED_BLOCKS)
            .collect();
        for member in self.sample_relay_peers() {
            for block in &blocks {
                self.context
                    .send_message(member, Body::Block(block.clone()));
            }
        }
    }

    /// Handles a requested or relayed `block`. The latest one of each `sender` is kept, because
    /// its certificate may be revealed later.
    pub(super) fn handle_relayed_block(&mut self, now: Now, sender: usize, block: Arc<Block>) {
        if block.height <= self.chain.committed.height || block.batches.len() > MAX_BLOCK_BATCHES {
            return;
        }
        self.handle_block(now, block.clone());
        self.handle_certificate(now, sender, &block.parent);
        // The parent may be the previous block of `sender`.
        self.request_missing_block(now);
        let kept = &mut self.relays.blocks[sender];
        if kept
            .as_ref()
            .is_none_or(|(_, kept)| kept.round < block.round)
        {
            let hash = block.compute_hash(&self.context.local.registry_id);
            *kept = Some((hash, block));
        }
    }

    /// Stores a relayed block that has become a missing ancestor of the highest certificate.
    pub(super) fn adopt_relayed_block(&mut self, now: Now, missing: BlockHash) -> bool {
        let mut blocks = self.relays.blocks.iter().flatten();
        let block = blocks.find(|(hash, _)| *hash == missing).cloned();
        block
            .map(|(_, block)| self.handle_block(now, block))
            .is_some()
    }

    /// Certifies this operator's last proposal of an ended view from the votes still in flight.
    pub(super) fn advance_previous_leader(&mut self, now: Now) {
        let leader = self.previous_leader.as_mut();
        if let Some(certificate) =
            leader.and_then(|leader| leader.try_certify(&mut self.context, now.monotonic_ms))
            && certificate.get_committed_hash().is_some()
        {
            self.adopt_certificate(now, &certificate);
            self.context
                .broadcast_message(Body::Certificate(certificate));
        }
    }
}
