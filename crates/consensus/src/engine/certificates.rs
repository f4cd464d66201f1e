//! Learning certificates and blocks, and committing.

use std::sync::Arc;

use vidalia_types::{Block, BlockHash, Height, Now, QuorumCertificate, RestartId, Round};

use super::Consensus;
use crate::{Action, Body, CommittedBlock, Statement, chain::Chain, safety};

impl Consensus {
    /// Verifies and adopts `certificate` if it is news. Returns false if it is news but invalid.
    pub(super) fn handle_certificate(
        &mut self,
        now: Now,
        sender: usize,
        certificate: &QuorumCertificate,
    ) -> bool {
        !self.chain.is_informative(certificate) || self.verify_parent(now, sender, certificate)
    }

    /// Verifies and adopts `certificate`, however old, as the parent of a proposal.
    pub(super) fn verify_parent(
        &mut self,
        now: Now,
        sender: usize,
        certificate: &QuorumCertificate,
    ) -> bool {
        if certificate.data.round == Round::default() {
            return self.chain.committed.round == Round::default()
                && *certificate == Chain::build_anchor(&self.chain.committed);
        }
        if *certificate == self.chain.highest {
            return true;
        }
        let is_valid = self.context.verify_quorum(
            now.monotonic_ms,
            Some(sender),
            Statement::Vote(certificate.data),
            &certificate.votes,
        );
        if is_valid {
            self.adopt_certificate(now, certificate);
        }
        is_valid
    }

    /// Records a valid `certificate`. Returns whether it committed a block with batches.
    pub(super) fn adopt_certificate(&mut self, now: Now, certificate: &QuorumCertificate) -> bool {
        self.evidence.record_certificate(certificate);
        if certificate.data.round > self.chain.highest.data.round {
            (self.peers).record_certificate(now.monotonic_ms, certificate.votes.signers);
        }
        self.chain.record_certificate(certificate);
        if let Some(candidate) = self
            .voter
            .candidate
            .as_ref()
            .filter(|candidate| candidate.hash == certificate.data.block_hash)
        {
            self.chain
                .insert_block(candidate.hash, candidate.block.clone(), None);
        }
        self.try_commit(now)
    }

    /// Returns the next ancestor of the highest certificate to fetch by its hash. A distant commit
    /// is left to catch-up, but only if an honest member is ahead: it may be known to nobody else.
    fn find_missing_block(&self, now: Now) -> Option<BlockHash> {
        let hash = self.chain.find_missing_block()?;
        (self.is_near_commit()
            || !self.is_honest_member_above(now.monotonic_ms, self.chain.committed.height))
        .then_some(hash)
    }

    /// Returns whether more members report a commit above `height` than can be faulty.
    pub(super) fn is_honest_member_above(&self, now_ms: u64, height: Height) -> bool {
        let ahead = (self
            .peers
            .iterate_live(now_ms, self.monitor.get_timeout_ms()))
        .filter(|(_, progress)| progress.committed_height > height)
        .map(|(member, _)| self.context.get_operator(member));
        self.context
            .committee
            .count_members(ahead)
            .has_honest_member()
    }

    pub(super) fn is_near_commit(&self) -> bool {
        self.chain
            .is_near_commit_target(self.context.local.limits.max_uncommitted_blocks)
    }

    /// Stores `block` if it is a missing ancestor of the highest certificate.
    pub(super) fn handle_block(&mut self, now: Now, block: Arc<Block>) {
        let Some(missing) = self.find_missing_block(now) else {
            return;
        };
        if block.compute_hash(&self.context.local.registry_id) == missing {
            let parent = block.parent;
            self.chain.insert_block(missing, block, None);
            // Honest voters of the certified block have verified its parent certificate.
            self.adopt_certificate(now, &parent);
            self.next_block_request_ms = 0;
            self.request_missing_block(now);
        }
    }

    pub(super) fn request_missing_block(&mut self, now: Now) {
        let now_ms = now.monotonic_ms;
        let missing = self.find_missing_block(now);
        let Some(hash) = missing.filter(|_| !self.has_ended()) else {
            return;
        };
        if self.adopt_relayed_block(now, hash) {
            self.renew_subscriptions(now_ms, hash);
        } else if now_ms >= self.next_block_request_ms {
            self.next_block_request_ms = now_ms + self.context.timing.block_request_ms;
            self.request_block(now_ms, hash);
        }
    }

    /// Returns whether a quorum of this epoch has signed `certificate`.
    pub fn verify_commit(&mut self, now: Now, certificate: &QuorumCertificate) -> bool {
        let statement = Statement::Vote(certificate.data);
        (self.context).verify_quorum(now.monotonic_ms, None, statement, &certificate.votes)
    }

    /// Commits consecutive `blocks` that catch-up has proved to be committed. The verified
    /// `certificate` commits the last one. Returns false if they conflict with the committed chain.
    pub fn commit_verified_blocks(
        &mut self,
        now: Now,
        mut blocks: Vec<(BlockHash, Arc<Block>)>,
        certificate: Option<QuorumCertificate>,
    ) -> bool {
        blocks.retain(|(_, block)| block.height > self.chain.committed.height);
        let Some((_, first)) = blocks.first().filter(|_| !self.has_ended()) else {
            return true;
        };
        if first.parent.data.block_hash != self.chain.committed.block_hash {
            self.chain.has_conflict |= first.height == self.chain.committed.height.get_next();
            return false;
        }
        if let Some(certificate) = &certificate {
            self.evidence.record_certificate(certificate);
        }
        let committed = self.chain.commit_blocks(blocks, certificate);
        self.emit_commits(now, committed);
        true
    }

    /// Commits only on certificates from `min_id` on, and on none without it.
    pub fn set_min_commit_id(&mut self, now: Now, min_id: Option<RestartId>) {
        if std::mem::replace(&mut self.chain.min_commit_id, min_id) != min_id && !self.has_ended() {
            self.try_commit(now);
        }
    }

    fn try_commit(&mut self, now: Now) -> bool {
        let highest = self.chain.highest.data;
        if let Some(block) = self
            .chain
            .get_block(&highest.block_hash)
            .filter(|block| block.round.view == self.get_view())
        {
            self.certified_leader = self.context.committee.find_index(block.proposer);
        }
        let lag_ms = self.get_closing_lag_ms(now);
        let committed = self.chain.try_commit();
        // The leader may have told only some, and catch-up would take the time that is left.
        let certificate = committed.last().and_then(|commit| commit.certificate);
        if let Some(certificate) = certificate.filter(|_| {
            self.monitor.is_closing_overdue(lag_ms) && self.get_closing_lag_ms(now) < lag_ms
        }) {
            self.context
                .broadcast_message(Body::Certificate(certificate));
        }
        let has_batches = committed.iter().any(|commit| !commit.batches.is_empty());
        self.emit_commits(now, committed);
        has_batches
    }

    /// Makes the certificate of several `committed` blocks durable before the first of them. Only
    /// the last is logged with it, so a crash could otherwise leave blocks that nobody can prove.
    fn persist_commit_certificate(&mut self, committed: &[CommittedBlock]) {
        if let [_, .., last] = committed
            && let Some(certificate) = last.certificate
            && self.context.own_member.is_some()
            && safety::try_raise_lock(&mut self.safety, certificate)
        {
            self.context.persist_state(&self.safety, None, None);
        }
    }

    /// Completes each block of `committed` with the batches that the lanes hold, and hands it over.
    fn emit_commits(&mut self, now: Now, committed: Vec<CommittedBlock>) {
        let now_ms = now.monotonic_ms;
        self.persist_commit_certificate(&committed);
        for mut commit in committed {
            self.try_pass_newcomer_fence(commit.block.round);
            self.execution_delay.record_commit(now_ms);
            let passed = self.commit_batches(now_ms, &mut commit);
            if commit.block.round.view == self.get_view() {
                let highest = self.chain.get_block(&self.chain.highest.data.block_hash);
                let highest_ms = highest.map(|block| block.timestamp_ms);
                let measured = self.latency.collect_measurements(&self.context, now_ms);
                self.monitor
                    .record_commit(now, commit.block.timestamp_ms, highest_ms, &measured);
                self.omissions
                    .record_commit(now_ms, passed, self.monitor.get_timeout_ms());
            }
            tracing::debug!(height = %commit.block.height, batch_count = commit.batches.len(), held_bytes = self.lanes.byte_count, backlog_blocks = self.get_backlog_blocks(), "committed");
            self.context.actions.push(Action::Commit(commit));
        }
    }
}
