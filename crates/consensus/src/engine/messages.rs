//! Handlers of peer messages.

use std::sync::Arc;

use vidalia_types::{Block, BlockHash, BlsSignature, Now, OperatorId, View, VoteData};

use super::Consensus;
use crate::{
    Body, ForkEvidence, MAX_UNEXECUTED_BLOCKS, Message, ProbeReply, Progress, Proposal, Statement,
    voter::{Candidate, Voter},
};

impl Consensus {
    /// Handles `message` from the authenticated peer `from`. Invalid messages are dropped.
    pub fn handle_message(&mut self, now: Now, from: OperatorId, message: Message) {
        if message.epoch != self.context.committee.epoch || self.has_ended() {
            return;
        }
        let now_ms = now.monotonic_ms;
        let Some(sender) = self.context.committee.find_index(from) else {
            if let Body::ProbeRequest { nonce } = message.body {
                self.answer_probe(now_ms, from, nonce);
            }
            return;
        };
        self.record_contact(now_ms, sender);
        match message.body {
            Body::Proposal(_) | Body::Block(_)
                if self.get_backlog_blocks() >= MAX_UNEXECUTED_BLOCKS => {}
            Body::Batch(batch) => self.handle_batch(now_ms, sender, batch),
            Body::BatchRequest(queries) => {
                let is_vote_awaited = (self.leader.as_mut())
                    .is_some_and(|leader| leader.record_fetch(&self.context, sender, &queries));
                self.repair.serve_batches(
                    &mut self.context,
                    now_ms,
                    (&self.lanes, &self.chain),
                    sender,
                    &queries,
                    is_vote_awaited,
                );
            }
            Body::Progress(progress) | Body::Report(progress) => {
                self.handle_progress(now, sender, progress)
            }
            Body::Proposal(proposal) => self.handle_proposal(now, sender, proposal),
            Body::Vote { data, signature } => self.handle_vote(now_ms, sender, data, signature),
            Body::BatchWait { round, wait_ms } => (self.leader.iter_mut())
                .for_each(|leader| leader.record_batch_wait(sender, round, wait_ms)),
            Body::Handover { data, signature } => {
                self.handover.record_vote(sender, data, signature)
            }
            Body::Certificate(certificate) => {
                _ = self.handle_certificate(now, sender, &certificate)
            }
            Body::Complaint { view, signature } => {
                self.handle_complaint(now_ms, sender, view, Some(signature))
            }
            Body::ComplaintNotice(view) => self.handle_complaint(now_ms, sender, view, None),
            Body::ViewCertificate(certificate) => {
                _ = self.handle_view_certificate(now, sender, &certificate)
            }
            Body::NewView {
                view,
                signature,
                highest,
            } => {
                self.handle_certificate(now, sender, &highest);
                self.new_views[sender] = self.new_views[sender].max(Some((view, signature)));
                self.peers.record_vote(now_ms, sender);
                let is_current = view == self.get_view();
                self.leader
                    .iter_mut()
                    .filter(|_| is_current)
                    .for_each(|leader| leader.record_new_view(sender, signature));
            }
            Body::Block(block) => self.handle_relayed_block(now, sender, block),
            Body::ProbeReply(reply) => self.handle_probe_reply(now, sender, &reply),
            Body::ForkEvidence(_) | Body::BlockRequest(_)
                if !self.request_budgets.try_take(now_ms, sender, 1) => {}
            Body::ForkEvidence(evidence) => _ = self.handle_fork_evidence(now_ms, &evidence, false),
            Body::BlockRequest(hash) => self.serve_block(now_ms, sender, hash),
            Body::ProbeRequest { nonce } => self.answer_probe(now_ms, from, nonce),
        }
    }

    fn serve_block(&mut self, now_ms: u64, sender: usize, hash: BlockHash) {
        self.record_subscription(now_ms, sender);
        let proposal = self
            .leader
            .as_ref()
            .and_then(|leader| leader.find_proposal(hash));
        let block =
            (proposal.map(|proposal| &proposal.block)).or_else(|| self.chain.get_block(&hash));
        if let Some(block) = block
            && self
                .repair
                .serving
                .try_charge_block(&mut self.context, now_ms, sender, block)
        {
            let body =
                (proposal.cloned()).map_or_else(|| Body::Block(block.clone()), Body::Proposal);
            self.context.send_message(sender, body);
        }
    }

    /// Returns the complete block of `proposal`, or else asks `leader` for the complete proposal.
    fn restore_block(
        &mut self,
        now_ms: u64,
        leader: usize,
        proposal: &Proposal,
    ) -> Option<Arc<Block>> {
        let Some(abbreviation) = &proposal.abbreviation else {
            return Some(proposal.block.clone());
        };
        let block = abbreviation.restore_block(&self.context, &self.lanes, proposal.block.clone());
        if block.is_none() {
            self.request_budgets.charge_tokens(now_ms, leader, 1);
            self.context
                .send_message(leader, Body::BlockRequest(abbreviation.block_hash));
        }
        block
    }

    fn record_contact(&mut self, now_ms: u64, sender: usize) {
        if Some(sender) != self.context.own_member {
            let silence_ms = self.peers.get_silence_ms(now_ms, sender);
            self.monitor.record_contact(now_ms, sender, silence_ms);
            if silence_ms > 2 * self.context.timing.progress_ms.end {
                self.pacemaker
                    .repeat_complaint(&mut self.context, now_ms, sender);
            }
        }
        self.peers.record_contact(now_ms, sender);
    }

    fn handle_complaint(
        &mut self,
        now_ms: u64,
        sender: usize,
        view: View,
        signature: Option<BlsSignature>,
    ) {
        self.pacemaker
            .record_complaint(&self.context, now_ms, sender, view, signature);
        self.pacemaker
            .update_complaint(&mut self.context, now_ms, None);
    }

    fn handle_vote(&mut self, now_ms: u64, sender: usize, data: VoteData, signature: BlsSignature) {
        // An earlier vote shows in the certificate, unless it is invalid.
        if data.round <= self.chain.highest.data.round {
            self.peers.record_vote(now_ms, sender);
        }
        self.evidence.record_vote(sender, data, signature);
        for leader in self.leader.iter_mut().chain(&mut self.previous_leader) {
            leader.record_vote(sender, &data, signature);
        }
    }

    /// Passes new evidence to the leader, which broadcasts it before it slows the lane down.
    /// Returns whether `evidence` is new and valid.
    pub(super) fn handle_fork_evidence(
        &mut self,
        now_ms: u64,
        evidence: &ForkEvidence,
        is_own_discovery: bool,
    ) -> bool {
        if !self.lanes.record_fork(&self.context, now_ms, evidence) {
            return false;
        }
        if self.leader.is_some() {
            self.context
                .broadcast_message(Body::ForkEvidence(Box::new(*evidence)));
        } else if is_own_discovery {
            self.report_fork(now_ms, evidence);
        }
        true
    }

    /// Reports the `evidence` of two verified batches even if it is not new. Their owner may have sent
    /// earlier evidence to this operator alone, so that the leader keeps ordering the other version.
    pub(super) fn handle_verified_fork(&mut self, now_ms: u64, evidence: &ForkEvidence) {
        if !self.handle_fork_evidence(now_ms, evidence, true)
            && self.leader.is_none()
            && self.next_fork_reports_ms.get(&evidence.0[0].0.lane) <= Some(&now_ms)
        {
            self.report_fork(now_ms, evidence);
        }
    }

    fn report_fork(&mut self, now_ms: u64, evidence: &ForkEvidence) {
        let next_ms = now_ms + self.context.timing.fork_report_ms;
        (self.next_fork_reports_ms).insert(evidence.0[0].0.lane, next_ms);
        let body = Body::ForkEvidence(Box::new(*evidence));
        self.context.send_message(self.get_leader_member(), body);
    }

    /// Justifies the lanes that a new leader throttles, so that no peer reports them as omitted.
    pub(super) fn broadcast_fork_evidence(&mut self, now_ms: u64) {
        let lanes = self.lanes.lanes.iter();
        for evidence in lanes.filter_map(|lane| lane.get_fork_evidence(now_ms)) {
            self.context
                .broadcast_message(Body::ForkEvidence(Box::new(evidence)));
        }
    }

    fn handle_progress(&mut self, now: Now, sender: usize, progress: Progress) {
        // Reports that were in flight at a view change need no reply.
        if progress.view < self.get_view()
            && !self
                .pacemaker
                .has_entered_within(now.monotonic_ms, self.context.timing.resend_ms)
            && self.request_budgets.try_take(now.monotonic_ms, sender, 1)
        {
            self.context
                .send_message(sender, Body::ViewCertificate(self.safety.view_certificate));
        }
        if self
            .latency
            .try_record_progress(&self.context, now.monotonic_ms, sender, &progress)
        {
            // A member that received nothing could not vote, even if its own messages arrived.
            let own_member = self.context.own_member.filter(|own| *own != sender);
            if own_member.is_some_and(|own| progress.get_echo_ms(own).is_some()) {
                let absence_ms = self.peers.record_echo(now.monotonic_ms, sender);
                self.monitor
                    .record_contact(now.monotonic_ms, sender, absence_ms);
            }
            self.repair.request_reported_batches(
                &mut self.context,
                now.monotonic_ms,
                (&self.lanes, &self.scheduler),
                (sender, &progress),
            );
            self.peers.record_progress(sender, progress);
        }
    }

    pub(super) fn handle_proposal(&mut self, now: Now, sender: usize, proposal: Proposal) {
        let Proposal { block, opening, .. } = &proposal;
        let now_ms = now.monotonic_ms;
        if let Some(opening) = &opening {
            self.handle_view_certificate(now, sender, &opening.view_certificate);
        }
        self.handle_certificate(now, sender, &block.parent);
        let is_from_leader = sender == self.get_leader_member()
            && block.proposer == self.context.get_operator(sender);
        if !is_from_leader
            || block.round.view != self.get_view()
            || block.epoch != self.safety.epoch
            || !self.is_ordering()
        {
            return;
        }
        if block.round == self.safety.last_vote.round
            && self.is_voting()
            && self.request_budgets.try_take(now_ms, sender, 1)
        {
            return Voter::resend_vote(&mut self.context, &self.safety, sender);
        }
        let is_new = self
            .voter
            .candidate
            .as_ref()
            .is_none_or(|candidate| candidate.block.round < block.round);
        if !is_new || !self.request_budgets.try_take(now_ms, sender, 0) {
            return;
        }
        if block.parent.data.round < self.chain.highest.data.round && opening.is_some() {
            self.context
                .send_message(sender, Body::Certificate(self.chain.highest));
        }
        // Only a proposal that needs checks beyond its new certificate is charged.
        let cost = usize::from(opening.is_some() || block.parent != self.chain.highest);
        self.request_budgets.charge_tokens(now_ms, sender, cost);
        let is_valid = self.verify_parent(now, sender, &block.parent)
            && opening.as_ref().is_none_or(|opening| {
                self.context.verify_quorum(
                    now_ms,
                    Some(sender),
                    Statement::NewView(block.round.view),
                    &opening.new_views,
                )
            });
        if is_valid
            && block.batches.len() <= vidalia_types::limits::MAX_BLOCK_BATCHES
            && let Some(block) = self.restore_block(now_ms, sender, &proposal)
        {
            self.accept_proposal(now, sender, Proposal { block, ..proposal });
        }
    }

    fn accept_proposal(&mut self, now: Now, sender: usize, proposal: Proposal) {
        let Proposal {
            block,
            opening,
            needs_report,
            ..
        } = proposal;
        let now_ms = now.monotonic_ms;
        self.lanes
            .set_required(block.batches.iter().map(|reference| reference.digest));
        self.scheduler.update_required(&self.lanes);
        let hash = block.compute_hash(&self.context.local.registry_id);
        self.handle_block(now, block.clone());
        self.relay_proposal(now_ms, &block);
        self.monitor.record_proposal();
        let candidate = Candidate {
            block,
            hash,
            leader: sender,
            has_opening: opening.is_some(),
            needs_report,
            received_ms: now_ms,
            urgent_ms: now_ms + self.get_verification_delay_ms(),
        };
        self.voter.set_candidate(&self.context, candidate);
    }

    fn answer_probe(&mut self, now_ms: u64, from: OperatorId, nonce: u128) {
        if !self.probe_budgets.try_take(now_ms, from, 1) {
            return;
        }
        let member = self.context.committee.find_index(from);
        let (last_certificate, last_vote) =
            (member.map(|member| self.evidence.get_evidence(member))).unwrap_or_default();
        let reply = ProbeReply {
            nonce,
            is_authoritative: self.is_authoritative(),
            view_certificate: self.safety.view_certificate,
            highest: self.chain.highest,
            last_certificate,
            last_vote,
        };
        self.context
            .send_to_operator(from, Body::ProbeReply(Box::new(reply)));
    }

    fn handle_probe_reply(&mut self, now: Now, sender: usize, reply: &ProbeReply) {
        let is_valid = self
            .probe
            .as_ref()
            .is_some_and(|probe| probe.is_awaited(sender, reply))
            && self.handle_view_certificate(now, sender, &reply.view_certificate)
            && self.handle_certificate(now, sender, &reply.highest);
        if let Some(probe) = self.probe.as_mut().filter(|_| is_valid) {
            probe.record_reply(
                &mut self.context,
                now.monotonic_ms,
                &mut self.safety,
                sender,
                reply,
            );
        }
    }
}
