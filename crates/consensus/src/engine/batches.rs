//! The path of a received batch: limits, flow control and verification.

use vidalia_types::{Batch, BatchDigest, Now};

use super::Consensus;
use crate::{
    Action, ForkEvidence, VerifiedBatches,
    lanes::{InFlight, compute_service_ms, is_within_batch_limit},
};

impl Consensus {
    pub(super) fn get_in_flight(&self) -> InFlight<'_> {
        InFlight {
            context: &self.context,
            lanes: &self.lanes,
            verifier: &self.verifier,
        }
    }

    /// Queues `batch`, or stops reading `sender` for as long as an equal share needs to carry it.
    pub(super) fn handle_batch(&mut self, now_ms: u64, sender: usize, batch: Batch) {
        let byte_count = batch.payload.len();
        if !self.try_accept_batch(now_ms, sender, batch) {
            let peer = self.context.get_operator(sender);
            let duration_ms = self
                .context
                .timing
                .max_throttle_ms
                .min(compute_service_ms(&self.context, byte_count));
            (self.context.actions).push(Action::Throttle { peer, duration_ms });
        }
    }

    /// Returns false if `batch` is unsolicited, repeated or beyond a limit. A reply to a query, and
    /// a batch that is only late, may be dropped too but are not the fault of `sender`.
    fn try_accept_batch(&mut self, now_ms: u64, sender: usize, batch: Batch) -> bool {
        let (header, committee) = (batch.header, &self.context.committee);
        let Some(lane) = committee.find_index(header.lane) else {
            return false;
        };
        if header.epoch != committee.epoch || !is_within_batch_limit(&self.context, &batch) {
            return false;
        }
        let is_first_copy =
            sender == lane && self.lanes.lanes[lane].record_broadcast(header.sequence);
        let is_reply = !is_first_copy && self.repair.try_record_reply(sender, lane);
        if sender != lane && !self.repair.is_requested(now_ms, sender, lane) {
            return is_reply;
        }
        let digest = header.compute_digest(&self.context.local.registry_id);
        if sender == lane && !is_reply {
            self.intake.discard_replaced_batches(
                &self.context,
                now_ms,
                lane,
                header.sequence,
                &digest,
            );
        }
        let state = &self.lanes.lanes[lane];
        let is_late = header.sequence <= state.committed_sequence
            || (self.lanes.find_batch(lane, header.sequence, &digest)).is_some();
        let must_wait = self.lanes.has_room(lane, header.sequence)
            && !self.lanes.is_required(&digest)
            && !self
                .get_in_flight()
                .may_verify(sender, lane, header.sequence);
        let is_queued = if must_wait {
            let max_bytes = self.lanes.window_bytes.saturating_sub(state.byte_count);
            sender == lane && self.intake.try_defer_batch(lane, digest, batch, max_bytes)
        } else {
            self.try_verify_batch(now_ms, sender, (lane, digest, batch))
        };
        is_queued || is_reply || (is_first_copy && is_late)
    }

    /// Passes a batch of `lane` from `sender` to the verifier, if it is still needed.
    fn try_verify_batch(
        &mut self,
        now_ms: u64,
        sender: usize,
        (lane, digest, batch): (usize, BatchDigest, Batch),
    ) -> bool {
        let (state, sequence) = (&self.lanes.lanes[lane], batch.header.sequence);
        if let Some(slot) = state.get_slot(sequence)
            && !self.lanes.is_required(&digest)
        {
            // The signed headers prove a fork, so the payload is not verified.
            let headers =
                [slot.batch.get_batch(), &batch].map(|batch| (batch.header, batch.signature));
            if slot.batch.get_digest() != digest
                && state.is_new_fork(now_ms, sequence)
                && self.request_budgets.try_take(now_ms, sender, 1)
            {
                return self.handle_fork_evidence(now_ms, &ForkEvidence(headers), true);
            }
        }
        // Two versions of a batch suffice as evidence of a fork.
        let version_count = self
            .verifier
            .count_pending(sender, batch.header.lane, sequence);
        let is_needed = (self.lanes.has_room(lane, sequence) && version_count < 2)
            || self.lanes.is_required(&digest);
        let max_bytes = self.lanes.window_bytes;
        is_needed
            && self.lanes.find_batch(lane, sequence, &digest).is_none()
            && (self.verifier).try_enqueue_batch(
                &self.context,
                now_ms,
                sender,
                digest,
                batch,
                max_bytes,
            )
    }

    /// Starts the verification of the deferred batches for which there is room in flight.
    pub(super) fn release_batches(&mut self, now_ms: u64) {
        while let Some(entry) = self.intake.take_next_batch(InFlight {
            context: &self.context,
            lanes: &self.lanes,
            verifier: &self.verifier,
        }) {
            self.try_verify_batch(now_ms, entry.0, entry);
        }
    }

    /// Starts the verification of the deferred batches that the current proposal names.
    pub(super) fn release_required_batches(&mut self, now_ms: u64) {
        for entry in self.intake.take_required_batches(&self.lanes) {
            self.try_verify_batch(now_ms, entry.0, entry);
        }
    }

    pub fn handle_verified_batches(&mut self, now: Now, result: VerifiedBatches) {
        for (_, batch) in self
            .verifier
            .finish_job(&self.context, now.monotonic_ms, result)
        {
            let lane = self
                .context
                .committee
                .find_index(batch.get_batch().header.lane)
                .expect("the owner's signature is verified");
            if let Some(evidence) = self.lanes.insert_batch(now.monotonic_ms, lane, batch) {
                self.handle_fork_evidence(now.monotonic_ms, &evidence, true);
            }
        }
    }
}
