//! Faulty lanes that try to make honest operators complain about an honest leader.

use vidalia_consensus::{BatchQuery, Body};
use vidalia_types::{Now, OperatorId, Recipient, get_fault_limit};

use super::{
    adversary::Adversary,
    messages::{Outgoing, get_body, get_body_mut},
};
use crate::{Fault, FramingMode};

/// Just below the interval at which an operator looks for lanes that do not advance.
const THROTTLED_BATCH_INTERVAL_MS: u64 = 70;
const MAX_THROTTLED_BATCHES: usize = 256;

impl Adversary {
    pub(super) fn frame_leader(
        &mut self,
        fault: &Fault,
        mode: FramingMode,
        outgoing: &mut Outgoing,
    ) {
        let Some(leader) = self.proposer else {
            return;
        };
        match get_body(&outgoing.message) {
            Some(Body::Batch(_)) if outgoing.recipients.len() == 1 => outgoing.recipients.clear(),
            Some(Body::Batch(_)) if mode == FramingMode::ForkAtSuccessor => {
                self.fork_at_successor(outgoing)
            }
            Some(Body::Batch(batch)) => {
                let honest =
                    self.choose_honest_recipients(fault, mode, leader, batch.header.sequence);
                (outgoing.recipients)
                    .retain(|peer| fault.operators.contains(peer) || honest.contains(peer));
                let throttled_batches = &mut self.framing.throttled_batches;
                if mode == FramingMode::ThrottleLeader
                    && throttled_batches.len() < MAX_THROTTLED_BATCHES
                {
                    throttled_batches.push_back(outgoing.message.clone());
                }
            }
            _ if mode == FramingMode::HideReports => self.hide_report(leader, outgoing),
            _ => {}
        }
    }

    fn choose_honest_recipients(
        &self,
        fault: &Fault,
        mode: FramingMode,
        leader: OperatorId,
        sequence: u64,
    ) -> Vec<OperatorId> {
        let voters = (self.peers.iter().copied())
            .filter(|peer| *peer != leader && !fault.operators.contains(peer));
        let complaint_count = get_fault_limit(self.peers.len() + 1) + 1;
        match mode {
            FramingMode::FloodVoters | FramingMode::ThrottleLeader => voters.collect(),
            FramingMode::GapsAtLeader if sequence % 2 == 1 => voters.collect(),
            FramingMode::SendToLeader => vec![leader],
            FramingMode::SplitVoters => {
                let half = fault.operators.range(..self.id).count() % 2;
                voters.take(complaint_count).skip(half).step_by(2).collect()
            }
            FramingMode::HideReports => voters.take(complaint_count).collect(),
            _ => voters.chain([leader]).collect(),
        }
    }

    /// Sends the next leader a second version of the batch in `outgoing`.
    fn fork_at_successor(&mut self, outgoing: &Outgoing) {
        if let Some(Body::Batch(batch)) = get_body(&outgoing.message)
            && let Some(fork) = self.fork_batch(batch)
            && let Some(governance) = self.frontend.get_governance()
            && let Some(status) = &self.frontend.get_status().consensus
        {
            let successor = governance
                .get_leader_schedule()
                .get_leader(status.view.get_next());
            self.send_message(
                Recipient::Operator(successor),
                self.wrap_body(Body::Batch(fork)),
            );
        }
    }

    /// If `outgoing` reports held batches to `leader`, tells it instead that none is held.
    fn hide_report(&mut self, leader: OperatorId, outgoing: &mut Outgoing) {
        let mut message = outgoing.message.clone();
        if let Some(Body::Progress(progress) | Body::Report(progress)) = get_body_mut(&mut message)
            && outgoing.recipients.contains(&leader)
        {
            progress.held_sequences.fill(0);
            outgoing.recipients.retain(|peer| *peer != leader);
            self.send_message(Recipient::Operator(leader), message);
        }
    }

    pub(super) fn send_throttled_batch(&mut self, now: Now) {
        if now.monotonic_ms >= self.framing.next_batch_ms
            && let Some(leader) = self.proposer
            && let Some(message) = self.framing.throttled_batches.pop_front()
        {
            self.framing.next_batch_ms = now.monotonic_ms + THROTTLED_BATCH_INTERVAL_MS;
            self.send_message(Recipient::Operator(leader), message);
        }
    }

    pub(super) fn fetch_every_lane(&mut self, leader: OperatorId) {
        let queries = self.framing.headers.values().map(|header| BatchQuery {
            lane: header.lane,
            sequence: header.sequence,
            digest: Some(header.compute_digest(&self.registry_id)),
        });
        self.send_message(
            Recipient::Operator(leader),
            self.wrap_body(Body::BatchRequest(queries.collect())),
        );
    }
}
