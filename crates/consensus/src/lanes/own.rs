//! This operator's lane: collects admitted requests into batches.

use std::{collections::VecDeque, ops::RangeInclusive, sync::Arc};

use vidalia_crypto::SigningKey;
use vidalia_types::{
    BATCH_NAMESPACE, Batch, BatchHeader, Epoch, OperatorId, ParsedBatch, RegistryId,
    append_request, hash_parts,
};

use super::{InFlight, Lanes, WINDOW_BATCHES, compute_batch_limit, compute_request_weight};
use crate::{Body, context::Context};

/// Requests are refused while an own batch has been passed over by commits for this long.
const MAX_QUEUEING_MS: u64 = 900;
/// Requests are refused while an own batch has waited this long, for whatever reason.
const MAX_WAITING_MS: u64 = 2_500;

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
    /// Payloads of future batches; only the last one still grows.
    payloads: VecDeque<Vec<u8>>,
    last_payload_weight: usize,
    next_cut_ms: u64,
    earliest_cut_ms: u64,
}

impl OwnLane {
    /// `first_cut_ms` leaves a restarted operator time to learn the batches that it sent before,
    /// which are not logged until a block names them.
    pub fn new(first_cut_ms: u64) -> Self {
        Self {
            payloads: VecDeque::new(),
            last_payload_weight: 0,
            next_cut_ms: first_cut_ms,
            earliest_cut_ms: first_cut_ms,
        }
    }

    pub fn iterate_payloads(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.payloads.iter()
    }

    fn get_queued_bytes(&self) -> usize {
        self.payloads.iter().map(Vec::len).sum()
    }

    /// Queues a `request` with a valid signature, or drops it if a window's worth is queued.
    pub fn enqueue_request(&mut self, context: &Context, lanes: &Lanes, request: &[u8]) {
        let max_bytes = compute_batch_limit(&context.local.parameters, context.get_member_count());
        let weight = compute_request_weight(request);
        if self.payloads.is_empty() || self.last_payload_weight + weight > max_bytes {
            if self.get_queued_bytes() >= lanes.window_bytes {
                return;
            }
            self.payloads.push_back(Vec::new());
            self.last_payload_weight = 0;
        }
        self.last_payload_weight += weight;
        append_request(
            self.payloads.back_mut().expect("a payload has room"),
            request,
        );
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
        let lanes = in_flight.lanes;
        let (lane, (first_ms, last_ms)) = (&lanes.lanes[own], commit_run_ms.into_inner());
        let is_delayed = lane.get_head().is_some_and(|head| {
            last_ms > head.available_ms.max(first_ms) + MAX_QUEUEING_MS
                || now_ms > head.available_ms + MAX_WAITING_MS
        });
        if is_delayed || lane.is_forked(now_ms) {
            return 0;
        }
        lanes
            .window_bytes
            .saturating_sub(lane.byte_count + self.get_queued_bytes())
            .min(in_flight.compute_admission_limit(own, self.get_queued_bytes()))
    }

    /// Aligns the next batch with the leader's rounds, so that it arrives just before a proposal.
    pub fn schedule_cut(&mut self, cut_ms: u64) {
        self.next_cut_ms = self.next_cut_ms.min(cut_ms).max(self.earliest_cut_ms);
    }

    pub fn get_deadline_ms(&self) -> u64 {
        self.next_cut_ms
    }

    /// Broadcasts the batches that are due or full. Returns whether the scheduled cut was due.
    ///
    /// The owner fills only half of its window, because peers may learn of a commit later.
    pub fn cut_batches(
        &mut self,
        context: &mut Context,
        lanes: &mut Lanes,
        now_ms: u64,
        own: Option<usize>,
    ) -> bool {
        let is_due = now_ms >= self.next_cut_ms;
        let may_cut = is_due || now_ms >= self.earliest_cut_ms;
        if is_due {
            let interval_ms = context.timing.round_ms;
            (self.earliest_cut_ms, self.next_cut_ms) =
                (now_ms + interval_ms / 2, now_ms + interval_ms * 3 / 2);
        }
        while let Some(own) = own.filter(|_| may_cut && self.payloads.len() > usize::from(!is_due))
        {
            let lane = &lanes.lanes[own];
            if lane.held_sequence - lane.committed_sequence >= WINDOW_BATCHES / 2
                || lane.byte_count >= lanes.window_bytes / 2
            {
                break;
            }
            let (local, payload) = (
                &context.local,
                self.payloads.pop_front().expect("a payload is queued"),
            );
            let batch = sign_batch(
                &local.registry_id,
                &local.identity_key,
                (context.committee.epoch, local.id, lane.held_sequence + 1),
                payload,
            );
            let parsed = ParsedBatch::parse(&local.registry_id, batch.clone())
                .expect("admitted requests are well-formed");
            lanes.insert_batch(now_ms, own, Arc::new(parsed));
            context.broadcast_message(Body::Batch(batch));
        }
        is_due
    }
}
