//! This operator's lane: collects admitted requests into batches.

use std::{ops::RangeInclusive, sync::Arc};

use vidalia_crypto::SigningKey;
use vidalia_types::{
    BATCH_NAMESPACE, Batch, BatchHeader, Epoch, Now, OperatorId, ParsedBatch, RegistryId,
    hash_parts,
};

use super::{
    InFlight, Lanes, Verifier, backlog::Backlog, compute_batch_limit, recent::SharedRequests,
};
use crate::{Body, context::Context};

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

pub(crate) struct OwnLane {
    pub backlog: Backlog,
    next_cut_ms: u64,
    earliest_cut_ms: u64,
}

impl OwnLane {
    /// `first_cut_ms` leaves a restarted operator time to learn the batches that it sent before,
    /// which are not logged until a block names them.
    pub fn new(recent: SharedRequests, first_cut_ms: u64) -> Self {
        Self {
            backlog: Backlog::new(recent),
            next_cut_ms: first_cut_ms,
            earliest_cut_ms: first_cut_ms,
        }
    }

    /// Returns the bytes of requests that the lane `own` can admit. Queueing counts only during
    /// `commit_run_ms`, the latest commits without a stall, so a leader change causes no refusal.
    pub fn compute_budget(
        &self,
        in_flight: InFlight<'_>,
        own: usize,
        now_ms: u64,
        commit_run_ms: RangeInclusive<u64>,
    ) -> usize {
        let (lanes, timing) = (in_flight.lanes, &in_flight.context.timing);
        let (lane, (first_ms, last_ms)) = (&lanes.lanes[own], commit_run_ms.into_inner());
        let is_delayed = lane.get_head().is_some_and(|head| {
            last_ms > head.available_ms.max(first_ms) + timing.max_queueing_ms
                || now_ms > head.available_ms + timing.max_waiting_ms
        });
        if is_delayed || lane.is_forked(now_ms) {
            return 0;
        }
        lanes
            .window_bytes
            .saturating_sub(lane.byte_count + self.backlog.total_bytes)
            .min(in_flight.compute_admission_limit(own, self.backlog.waiting_bytes))
    }

    /// Aligns the next batch with the leader's rounds, so that it arrives just before a proposal.
    pub fn schedule_cut(&mut self, cut_ms: u64) {
        self.next_cut_ms = self.next_cut_ms.min(cut_ms).max(self.earliest_cut_ms);
    }

    pub fn get_deadline_ms(&self) -> u64 {
        self.next_cut_ms
    }

    /// Broadcasts the batches that are due or full, while receivers have room to verify them. Returns
    /// whether the scheduled cut was due.
    pub fn cut_batches(
        &mut self,
        context: &mut Context,
        (lanes, verifier): (&mut Lanes, &Verifier),
        now: Now,
        own: Option<usize>,
    ) -> bool {
        let now_ms = now.monotonic_ms;
        let is_due = now_ms >= self.next_cut_ms;
        let own = own.filter(|_| is_due || now_ms >= self.earliest_cut_ms);
        if is_due {
            let interval_ms = context.timing.round_ms;
            (self.earliest_cut_ms, self.next_cut_ms) =
                (now_ms + interval_ms / 2, now_ms + interval_ms * 3 / 2);
            self.backlog.review_deferred_requests((context, lanes), now);
        }
        let max_bytes = compute_batch_limit(&context.local.parameters, context.get_member_count());
        let retained_bytes = if is_due { 0 } else { max_bytes };
        while let Some(own) = own
            && self.backlog.waiting_bytes > retained_bytes
            && (InFlight {
                context,
                lanes,
                verifier,
            })
            .may_send(own)
        {
            let payload = self.backlog.take_payload((context, lanes), now, max_bytes);
            if payload.is_empty() {
                break;
            }
            let (local, sequence) = (&context.local, lanes.lanes[own].held_sequence + 1);
            let batch = sign_batch(
                &local.registry_id,
                &local.identity_key,
                (context.committee.epoch, local.id, sequence),
                payload,
            );
            let parsed = ParsedBatch::parse(&local.registry_id, batch.clone())
                .expect("admitted requests are well-formed");
            let (parsed, mut recent) = (Arc::new(parsed), self.backlog.recent.lock());
            let insertion = recent.insert_batches(now_ms, &[&parsed]);
            recent.mark_valid(insertion);
            lanes.insert_batch(now_ms, own, parsed);
            context.broadcast_message(Body::Batch(batch));
        }
        is_due
    }
}
