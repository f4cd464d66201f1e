//! Following commits that consensus has missed.

use vidalia_consensus::{Body, MAX_UNEXECUTED_BLOCKS, verify_certificate};
use vidalia_sync::catch_up;
use vidalia_types::{ChainPosition, Committee, Height, Now, OperatorId, QuorumCertificate};

use super::{Running, completion::RunningCompletion};
use crate::{host::Host, known_committee::KnownEpoch};

/// An operator is behind if `f + 1` members have committed this many more blocks.
const MAX_LIVE_LAG_BLOCKS: u64 = 20;

impl Running {
    /// Makes catch-up count the committee that continues from `position`.
    pub(super) fn start_catch_up_epoch(&mut self, host: &mut Host, position: &ChainPosition) {
        let committee = self.governance.get_committee();
        self.catch_up.set_committee(committee);
        let group_key = (host.get_trusted_group_key()).or(self.governance.get_group_key());
        self.survey.set_committee(committee, group_key);
        if let Some(client) = &mut host.sync_client {
            client.set_committee(committee, None);
        }
        self.known_epoch = Some(KnownEpoch {
            committee: Committee::clone(committee),
            height: position.height,
            block_hash: position.block_hash,
        });
    }

    /// Returns whether this operator has been in a later epoch than its state, whose committee may
    /// therefore consist of former operators.
    pub(super) fn is_epoch_outdated(&self, host: &Host) -> bool {
        let epoch = self.governance.get_committee().epoch;
        host.committee_file.find_later_epoch(epoch).is_some()
    }

    pub(super) fn is_behind_peers(&self, host: &Host, now: Now) -> bool {
        let honest_height = (self.catch_up.get_claims()).find_honest_height(now.monotonic_ms);
        honest_height.0 > self.summary.height.0 + MAX_LIVE_LAG_BLOCKS
            || self.is_epoch_outdated(host)
    }

    fn record_claim(&mut self, host: &Host, now: Now, peer: OperatorId, height: Height) {
        if !self.governance.is_retired(host.local.id) {
            self.catch_up.record_claim(now.monotonic_ms, peer, height);
        }
    }

    pub(super) fn handle_consensus_message(
        &mut self,
        host: &mut Host,
        now: Now,
        from: OperatorId,
        message: vidalia_consensus::Message,
    ) {
        match &message.body {
            Body::Progress(progress) => {
                self.record_claim(host, now, from, progress.committed_height)
            }
            // Only catch-up checks that a restart has taken effect.
            Body::Block(block) if block.round.is_restart() => return,
            _ => {}
        }
        if !self.is_epoch_outdated(host)
            && let Some(consensus) = &mut self.consensus
        {
            consensus.handle_message(now, from, message);
        }
    }

    pub(super) fn poll_catch_up(&mut self, host: &mut Host, now: Now) {
        let Some(consensus) = &self.consensus else {
            return;
        };
        let (now_ms, committed) = (now.monotonic_ms, consensus.get_committed_height());
        let mut requests = (self.catch_up).poll_batch_requests(now_ms, self.summary.height);
        if !consensus.has_ended() && committed.0 < self.summary.height.0 + MAX_UNEXECUTED_BLOCKS {
            requests.extend(self.catch_up.poll_block_requests(now_ms, committed));
        }
        for (peer, request) in requests {
            host.send_catch_up_request(peer, request);
        }
        if let (Some(governance), Some(epoch)) = (&self.durable_governance, &self.known_epoch) {
            host.store_committee(now, governance, epoch);
        }
    }

    fn handle_block_page(
        &mut self,
        host: &mut Host,
        now: Now,
        (from, last): (OperatorId, Option<Height>),
        page: catch_up::BlockPage,
        committed: Height,
    ) {
        // A page with `last` ends at a hash that is already trusted.
        if last.is_none() && !self.may_follow_page(host, &page) {
            return;
        }
        let Some(consensus) = &mut self.consensus else {
            return;
        };
        let (local, newest) = (&host.local, host.probe.get_committee());
        let epoch = page.blocks.last().map(|block| block.epoch);
        let is_own_epoch = epoch == Some(host.guard.get_restart_id().epoch);
        let verify = |certificate: &QuorumCertificate| match is_own_epoch {
            true => consensus.verify_commit(now, certificate),
            false => verify_certificate(&*local.scheme, newest, &local.registry_id, certificate),
        };
        let Some(page) =
            (self.catch_up).handle_page(now.monotonic_ms, (from, last), page, committed, verify)
        else {
            return;
        };
        if !consensus.commit_verified_blocks(now, page.blocks, page.certificate) {
            tracing::error!(operator = %from, %committed, "committed blocks of a peer conflict with the own chain");
        }
    }

    pub(super) fn handle_catch_up(
        &mut self,
        host: &mut Host,
        now: Now,
        from: OperatorId,
        message: catch_up::Message,
    ) {
        let Some(consensus) = &self.consensus else {
            return;
        };
        let (now_ms, committed) = (now.monotonic_ms, consensus.get_committed_height());
        match message {
            catch_up::Message::Blocks { last, page } => {
                self.handle_block_page(host, now, (from, last), *page, committed)
            }
            catch_up::Message::Batches { height, batches } => {
                if let Some(job) = self.catch_up.handle_batches(now_ms, from, height, batches) {
                    self.run_job(host, job, RunningCompletion::Fetched);
                }
            }
            catch_up::Message::Committed(height) if self.governance.is_retired(host.local.id) => {
                self.record_handover(from, height)
            }
            catch_up::Message::Committed(height) => self.record_claim(host, now, from, height),
            catch_up::Message::Request(_) => {}
        }
    }
}
