//! The path of a received batch: limits, flow control and verification.

use std::sync::Arc;

use vidalia_types::{
    Batch, BatchDigest, Now, ParsedBatch,
    limits::{MAX_BATCH_BYTES, MAX_BLOCK_BATCHES},
    split_payload,
};

use super::Consensus;
use crate::{
    Action, CommittedBlock, ForkEvidence, VerifiedBatches,
    lanes::{Demand, ReceivedBatch},
    omission::{LaneTimes, SATURATING_LOAD_PERCENT},
};

impl Consensus {
    /// Queues `batch`, or stops reading `sender` for as long as an equal share needs to carry it.
    pub(super) fn handle_batch(&mut self, now_ms: u64, sender: usize, batch: Batch) {
        let service_ms = self.context.limits.compute_service_ms(batch.payload.len());
        if !self.try_accept_batch(now_ms, sender, batch) {
            let peer = self.context.get_operator(sender);
            let duration_ms = service_ms.min(self.context.timing.max_throttle_ms);
            (self.context.actions).push(Action::Throttle { peer, duration_ms });
        }
    }

    /// Returns false if `batch` is unsolicited, repeated or beyond a limit. A reply to a query, and
    /// a batch that is only late, may be dropped too but are not the fault of `sender`.
    fn try_accept_batch(&mut self, now_ms: u64, sender: usize, batch: Batch) -> bool {
        let (header, committee) = (batch.header, &self.context.committee);
        let lane = committee.find_index(header.lane);
        let Some(lane) = lane
            .filter(|_| header.epoch == committee.epoch && batch.payload.len() <= MAX_BATCH_BYTES)
        else {
            return false;
        };
        let has_one_request = split_payload(&batch.payload).nth(1).is_none();
        let received = ReceivedBatch::new(&self.context, sender, lane, batch);
        if !has_one_request && received.weight > self.context.limits.batch_bytes {
            return false;
        }
        let is_first_copy =
            sender == lane && self.lanes.lanes[lane].record_broadcast(header.sequence);
        let is_reply = !is_first_copy && self.repair.try_record_reply(now_ms, sender, lane);
        if sender != lane && !self.repair.is_requested(now_ms, sender, lane) {
            return is_reply;
        }
        let state = &self.lanes.lanes[lane];
        if header.sequence <= state.committed_sequence
            || (self
                .lanes
                .find_batch(lane, header.sequence, &received.digest))
            .is_some()
        {
            return is_reply || is_first_copy;
        }
        let is_needed =
            state.is_vacant(header.sequence) || self.lanes.is_required(&received.digest);
        let is_fork = self.try_prove_fork(now_ms, &received);
        let is_queued = is_needed
            && self
                .scheduler
                .try_enqueue_batch(&self.context, now_ms, &self.lanes, received);
        is_queued || is_fork || is_reply
    }

    /// Returns whether `received` is new evidence of a fork, together with the verified batch of its
    /// sequence or an earlier one from its sender. The signed headers suffice for that.
    fn try_prove_fork(&mut self, now_ms: u64, received: &ReceivedBatch) -> bool {
        let (state, sequence) = (
            &self.lanes.lanes[received.lane],
            received.batch.header.sequence,
        );
        let mut versions = self.scheduler.iterate_versions(received.lane, sequence);
        let earlier = versions.find(|earlier| earlier.sender == received.sender);
        let other = (state.get_slot(sequence).map(|slot| slot.batch.get_batch()))
            .or(earlier.map(|earlier| &*earlier.batch))
            .filter(|other| {
                other.header != received.batch.header && state.is_new_fork(now_ms, sequence)
            });
        let evidence = other.map(|other| {
            ForkEvidence([other, &received.batch].map(|batch| (batch.header, batch.signature)))
        });
        drop(versions);
        evidence.is_some_and(|evidence| {
            self.request_budgets.try_take(now_ms, received.sender, 1)
                && self.handle_fork_evidence(now_ms, &evidence, true)
        })
    }

    /// Returns how long the batches of a new proposal wait for the window. An operator whose execution
    /// is behind verifies only for a round that needs its vote: one that is slower than the recent
    /// ones, or follows a certificate with that vote.
    pub(super) fn get_verification_delay_ms(&self) -> u64 {
        let signers = self.chain.highest.votes.signers;
        let was_needed = (self.context.own_member).is_some_and(|own| signers >> own & 1 == 1);
        let timing = &self.context.timing;
        let delay_ms = (self.capacity.block_interval_ms * 3 / 2)
            .min(timing.timeout_ms * 2 / 3)
            .max(timing.slow_round_ms);
        u64::from(self.is_execution_behind() && !was_needed) * delay_ms
    }

    pub(super) fn start_verification(&mut self, now: Now) {
        let now_ms = now.monotonic_ms;
        let preparation_ms =
            (self.leader.as_ref()).map(|leader| leader.get_preparation_ms(&self.context, now));
        let demand = if self.voter.is_vote_urgent(now_ms) && self.is_voting() {
            Demand::Vote
        } else if preparation_ms.is_some_and(|ms| ms <= now_ms) {
            Demand::Proposal
        } else {
            Demand::Report
        };
        self.scheduler
            .start_jobs(&mut self.context, now_ms, &self.lanes, demand);
    }

    /// Sends the `batch` of an `Action::PersistBatch`, and in the same packet a report that is due.
    pub fn handle_durable_batch(&mut self, now: Now, batch: Arc<ParsedBatch>) {
        let now_ms = now.monotonic_ms;
        if self
            .own_lane
            .try_send_batch(&mut self.context, now_ms, &mut self.lanes, batch)
            && now_ms >= self.last_progress_sent_ms + self.context.timing.progress_ms.start
        {
            self.broadcast_progress(now_ms);
        }
    }

    /// Writes the new ones among the `verified` batches, so that no vote waits for their payloads.
    fn append_batches(&mut self, verified: &[(usize, Arc<ParsedBatch>)]) {
        for is_own in [false, true] {
            let batches = verified.iter().filter(|(lane, batch)| {
                self.context
                    .own_member
                    .is_some_and(|own| (own == *lane) == is_own)
                    && self.lanes.lanes[*lane].is_vacant(batch.get_batch().header.sequence)
            });
            let batches = Vec::from_iter(batches.map(|(_, batch)| batch.clone()));
            if !batches.is_empty() {
                self.context
                    .actions
                    .push(Action::AppendBatches { batches, is_own });
            }
        }
    }

    pub fn handle_verified_batches(&mut self, now: Now, result: VerifiedBatches) {
        let now_ms = now.monotonic_ms;
        let verified = self.scheduler.finish_job(&self.context, now_ms, result);
        self.append_batches(&verified);
        for (lane, batch) in verified {
            if let Some(evidence) = self.lanes.insert_batch(now_ms, lane, batch) {
                self.handle_verified_fork(now_ms, &evidence);
            }
        }
        let superseded = self.scheduler.extract_waiting(|received| {
            let slot = self.lanes.lanes[received.lane].get_slot(received.batch.header.sequence);
            slot.is_some() && !self.lanes.is_required(&received.digest)
        });
        for received in superseded {
            self.try_prove_fork(now_ms, &received);
        }
    }

    /// Returns the batch with `digest` that commits next in `lane`, if it has arrived. A quorum has
    /// verified its requests, so one that still waits here needs no signature checks.
    fn take_committed_batch(
        &mut self,
        now_ms: u64,
        lane: usize,
        digest: BatchDigest,
    ) -> Option<Arc<ParsedBatch>> {
        let sequence = self.lanes.lanes[lane].committed_sequence + 1;
        let unverified = self.scheduler.remove_committed(lane, sequence, digest);
        self.lanes
            .find_batch(lane, sequence, &digest)
            .cloned()
            .or_else(|| {
                let registry_id = &self.context.local.registry_id;
                let parse_batch =
                    |batch| ParsedBatch::parse(registry_id, Arc::unwrap_or_clone(batch)).ok();
                let batch = Arc::new(unverified.into_iter().find_map(parse_batch)?);
                self.own_lane
                    .backlog
                    .recent
                    .lock()
                    .insert_valid_batch(now_ms, &batch);
                Some(batch)
            })
    }

    /// Completes `commit` with the batches that have arrived, and advances their lanes. Returns the
    /// times that it passes over; see `omission`.
    pub(super) fn commit_batches(&mut self, now_ms: u64, commit: &mut CommittedBlock) -> LaneTimes {
        let (mut byte_count, mut last_due_ms) = (0, 0);
        for (reference, batch) in commit.block.batches.iter().zip(&mut commit.batches) {
            let lane = self.context.committee.find_index(reference.lane);
            let lane = lane.expect("honest voters check lanes");
            *batch = batch
                .take()
                .or(self.take_committed_batch(now_ms, lane, reference.digest));
            if let Some((weight, due_ms)) =
                self.lanes
                    .commit_head(&self.context, now_ms, lane, reference.digest)
            {
                (byte_count, last_due_ms) = (byte_count + weight, due_ms.max(last_due_ms));
            }
        }
        let parent_ms = std::mem::replace(&mut self.last_timestamp_ms, commit.block.timestamp_ms);
        let interval_ms = commit.block.timestamp_ms.saturating_sub(parent_ms);
        if parent_ms > 0 {
            self.capacity
                .record_block(&self.context, now_ms, interval_ms);
        }
        let allowance = self.context.limits.compute_allowance(interval_ms);
        let is_paced = self.pacer.record_usage(&self.context, now_ms, byte_count);
        let is_full =
            is_paced || byte_count >= allowance || commit.batches.len() == MAX_BLOCK_BATCHES;
        let has_room = !is_full && self.omissions.excess_bytes == 0;
        self.omissions.record_block(byte_count, allowance);
        (self.pacer).record_commit(commit.block.timestamp_ms, byte_count);
        self.lanes.record_block(&self.context, now_ms, byte_count);
        let queueing_ms = u64::from(self.lanes.load_percent >= SATURATING_LOAD_PERCENT)
            * 2
            * self.context.timing.load_ms;
        LaneTimes {
            due_ms: last_due_ms.max(u64::from(!is_full) * now_ms.saturating_sub(queueing_ms)),
            stalled_ms: u64::from(has_room) * now_ms.saturating_sub(self.context.timing.stall_ms),
        }
    }
}
