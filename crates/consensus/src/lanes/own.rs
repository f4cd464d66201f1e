//! This operator's lane: collects admitted requests into batches.

use std::sync::Arc;

use vidalia_crypto::SigningKey;
use vidalia_types::{
    BATCH_NAMESPACE, Batch, BatchHeader, Epoch, Now, OperatorId, ParsedBatch, RegistryId,
    hash_parts, limits::MAX_BATCH_BYTES,
};

use super::{Lanes, Scheduler, backlog::Backlog, pacer::Pacer, recent::SharedRequests};
use crate::{Body, context::Context, limits::MAX_LANE_BATCHES};

/// A request waits for its batch for at most this fraction of the lane's commit latency. Each batch
/// costs a packet to every peer, so a loaded registry sends fewer and larger ones.
const BATCHES_PER_COMMIT_LATENCY: u64 = 5;

/// Returns the batch at `sequence` of `lane` with `payload`, signed by `key`.
pub fn sign_batch(
    registry_id: &RegistryId,
    key: &SigningKey,
    (epoch, lane, sequence): (Epoch, OperatorId, u64),
    payload: Vec<u8>,
) -> Batch {
    let header = BatchHeader {
        epoch,
        lane,
        sequence,
        payload_hash: hash_parts(&[&payload]),
    };
    Batch {
        header,
        signature: key.sign(BATCH_NAMESPACE, &header.compute_digest(registry_id).0),
        payload,
    }
}

/// Returns the bytes that the owner of the lane `own` may send now: what receivers will verify.
///
/// Only half of its quota may be unreported, so the backlog of slow links and slow peers stays here.
/// It fills only half of what receivers store, because they may learn of a commit later.
fn compute_sendable_bytes(
    context: &Context,
    now_ms: u64,
    (lanes, scheduler): (&Lanes, &Scheduler),
    own: usize,
) -> usize {
    let (lane, limits) = (&lanes.lanes[own], &context.limits);
    if lane.held_sequence - lane.committed_sequence >= MAX_LANE_BATCHES / 2 {
        return 0;
    }
    let ready_bytes = lane.byte_count - lane.unready_bytes;
    let quota_bytes = limits.quota_bytes.min(ready_bytes + limits.quota_bytes / 2);
    let room = scheduler.compute_room(context, now_ms, lanes, own, quota_bytes);
    room.min((limits.lane_bytes / 2).saturating_sub(lane.byte_count))
}

pub(crate) struct OwnLane {
    pub backlog: Backlog,
    pub pacer: Pacer,
    first_cut_ms: u64,
    next_cut_ms: u64,
    earliest_cut_ms: u64,
}

impl OwnLane {
    /// `first_cut_ms` leaves a restarted operator time to learn the batches that it sent before,
    /// which are not logged until a block names them.
    pub fn new(recent: SharedRequests, first_cut_ms: u64) -> Self {
        Self {
            backlog: Backlog::new(recent),
            pacer: Pacer::default(),
            first_cut_ms,
            next_cut_ms: first_cut_ms,
            earliest_cut_ms: first_cut_ms,
        }
    }

    /// Returns the bytes of requests that the lane `own` can admit: what it can send now, and
    /// a quota for the backlog.
    pub fn compute_budget(
        &self,
        context: &Context,
        now_ms: u64,
        (lanes, scheduler): (&Lanes, &Scheduler),
        own: usize,
    ) -> usize {
        let (lane, limits) = (&lanes.lanes[own], &context.limits);
        let is_stalled = (lane.get_head())
            .is_some_and(|head| now_ms > head.held_ms + context.timing.max_waiting_ms);
        if is_stalled || lane.is_forked(now_ms) {
            return 0;
        }
        let max_bytes =
            compute_sendable_bytes(context, now_ms, (lanes, scheduler), own) + limits.quota_bytes;
        let max_bytes = max_bytes.min(self.pacer.compute_backlog_limit(context));
        let free_bytes = match max_bytes.saturating_sub(self.backlog.waiting_bytes) {
            0 => 0,
            // The largest request must fit.
            free_bytes => free_bytes.max(MAX_BATCH_BYTES),
        };
        free_bytes.min(limits.lane_bytes.saturating_sub(self.backlog.total_bytes))
    }

    /// Aligns the next batch with the leader's rounds, so that it arrives just before a proposal.
    pub fn schedule_cut(&mut self, cut_ms: u64) {
        self.next_cut_ms = self.next_cut_ms.min(cut_ms).max(self.earliest_cut_ms);
    }

    pub fn get_deadline_ms(&self) -> u64 {
        self.next_cut_ms
    }

    /// Broadcasts the batches that are due or full, while receivers have room to verify them. Returns
    /// whether the scheduled cut was due or a batch was sent.
    pub fn cut_batches(
        &mut self,
        context: &mut Context,
        (lanes, scheduler): (&mut Lanes, &Scheduler),
        now: Now,
        own: Option<usize>,
    ) -> bool {
        let now_ms = now.monotonic_ms;
        let (is_due, mut has_sent) = (now_ms >= self.next_cut_ms, false);
        let own = own.filter(|_| now_ms >= self.first_cut_ms);
        if is_due {
            let bounds_ms = &context.timing.batch_interval_ms;
            let latency_ms = own.map_or(0, |own| lanes.lanes[own].commit_latency_ms);
            self.earliest_cut_ms = now_ms
                + (latency_ms / BATCHES_PER_COMMIT_LATENCY).clamp(bounds_ms.start, bounds_ms.end);
            self.next_cut_ms = self
                .earliest_cut_ms
                .max(now_ms + context.timing.slow_round_ms);
            self.backlog.review_deferred_requests((context, lanes), now);
        }
        let max_bytes = context.limits.batch_bytes;
        let retained_bytes = if is_due { 0 } else { max_bytes };
        while let Some(own) = own
            && self.backlog.waiting_bytes > retained_bytes
            && self.pacer.may_send(context, now_ms)
            && compute_sendable_bytes(context, now_ms, (lanes, scheduler), own) > 0
        {
            let payload = self.backlog.take_payload((context, lanes), now, max_bytes);
            if payload.is_empty() {
                break;
            }
            self.pacer.record_batch(now_ms, payload.len());
            let (local, sequence) = (&context.local, lanes.lanes[own].held_sequence + 1);
            let batch = sign_batch(
                &local.registry_id,
                &local.identity_key,
                (context.committee.epoch, local.id, sequence),
                payload,
            );
            let parsed = ParsedBatch::parse(&local.registry_id, batch.clone())
                .expect("admitted requests are well-formed");
            let parsed = Arc::new(parsed);
            self.backlog
                .recent
                .lock()
                .insert_valid_batch(now_ms, &parsed);
            has_sent = true;
            lanes.insert_batch(now_ms, own, parsed);
            context.broadcast_message(Body::Batch(batch));
        }
        is_due || has_sent
    }
}
