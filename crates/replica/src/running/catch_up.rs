//! Following commits that consensus has missed, and deciding when that is no longer worthwhile.

use vidalia_consensus::MAX_UNEXECUTED_BLOCKS;
use vidalia_sync::Offer;
use vidalia_types::{Height, Now, OperatorId, Recipient};

use super::{Rebuild, Running, RunningCompletion};
use crate::{Capability, Message, catch_up, host::Host};

/// An operator is behind if more than `f` peers have committed this many more blocks.
const MAX_LIVE_LAG_BLOCKS: u64 = 20;
/// Snapshot intervals of missing blocks at which fetching a snapshot is quicker.
const MAX_LAG_SNAPSHOT_INTERVALS: u64 = 4;

impl Running {
    /// Returns whether an honest peer has committed more than `lag_blocks` beyond the own state.
    fn is_lagging(&self, now: Now, lag_blocks: u64) -> bool {
        let height = Height(
            self.summary
                .height
                .0
                .saturating_add(lag_blocks)
                .saturating_add(1),
        );
        self.follower.count_holders(now.monotonic_ms, height)
            > self.governance.get_committee().get_fault_limit()
    }

    pub(super) fn is_behind_peers(&self, now: Now) -> bool {
        self.is_lagging(now, MAX_LIVE_LAG_BLOCKS)
    }

    pub(super) fn poll_catch_up(&mut self, host: &mut Host, now: Now) {
        let Some(consensus) = &self.consensus else {
            return;
        };
        let (now_ms, committed) = (now.monotonic_ms, consensus.get_committed_height());
        let mut requests = self.assembler.plan_requests(
            now_ms,
            &mut host.rng,
            &mut self.follower,
            self.summary.height,
        );
        if !consensus.has_ended() && committed.0 < self.summary.height.0 + MAX_UNEXECUTED_BLOCKS {
            let peers = self
                .follower
                .plan_requests(now_ms, &mut host.rng, committed);
            requests.extend(peers.into_iter().map(|peer| {
                (
                    peer,
                    catch_up::Message::BlocksRequest {
                        first: committed.get_next(),
                    },
                )
            }));
        }
        let interval_blocks = host.local.parameters.get_snapshot_interval_blocks();
        let has_snapshots = self.governance.get_group_key().is_some();
        if !requests.is_empty()
            && has_snapshots
            && self.is_lagging(
                now,
                interval_blocks.saturating_mul(MAX_LAG_SNAPSHOT_INTERVALS),
            )
        {
            self.search_for_snapshot(host, now, interval_blocks);
        }
        for (peer, request) in requests {
            host.send_message(Recipient::Operator(peer), Message::CatchUp(request));
        }
    }

    /// Asks the peers for a snapshot that is more than `lead_blocks` ahead; catch-up continues.
    fn search_for_snapshot(&mut self, host: &mut Host, now: Now, lead_blocks: u64) {
        if self.survey.try_start(now.monotonic_ms, lead_blocks) {
            host.send_message(
                Recipient::All,
                Message::Sync(vidalia_sync::Message::ListOffers),
            );
        }
    }

    /// Turns to state sync once an honest peer offers the snapshot that was looked for.
    pub(super) fn handle_offers(
        &mut self,
        host: &mut Host,
        now: Now,
        from: OperatorId,
        offers: &[Offer],
    ) {
        let holder_count =
            self.survey
                .record_offers(now.monotonic_ms, from, offers, self.summary.height);
        if holder_count > self.governance.get_committee().get_fault_limit() {
            self.start_rebuild(host, Rebuild::Outdated);
        }
    }

    pub(super) fn handle_catch_up(
        &mut self,
        host: &mut Host,
        now: Now,
        from: OperatorId,
        message: catch_up::Message,
    ) {
        let Some(consensus) = &mut self.consensus else {
            return;
        };
        let (now_ms, committed) = (now.monotonic_ms, consensus.get_committed_height());
        match message {
            catch_up::Message::Blocks {
                blocks,
                certificate,
            } if self.follower.is_awaited(from) => {
                if !consensus.handle_committed_blocks(now, blocks, &certificate) {
                    self.follower.selector.record_failure(now_ms, from);
                }
                let height = consensus.get_committed_height();
                self.follower
                    .record_response(now_ms, from, height, height > committed);
            }
            catch_up::Message::Batches { height, batches } => {
                if let Some(job) = self.assembler.handle_batches(
                    now_ms,
                    host.local.registry_id,
                    from,
                    height,
                    batches,
                ) {
                    self.run_job(host, job, RunningCompletion::Fetched);
                }
            }
            catch_up::Message::Pruned { height } => {
                let needed = self
                    .assembler
                    .get_first()
                    .map_or(committed.get_next(), |commit| commit.block.height);
                // A live operator can wait for a peer that has the block, however many have a gap.
                if height == needed
                    && self.follower.record_pruned(now_ms, from, height)
                        > self.governance.get_committee().get_fault_limit()
                    && !self.serving_state.has_capability(Capability::Maintain)
                {
                    self.search_for_snapshot(host, now, 0);
                }
            }
            _ => {}
        }
    }
}
