//! This operator's lane: collects admitted requests into batches.
//!
//! A batch is durable before any peer can see it, so an owner with an intact log never signs two
//! batches for one sequence.

use std::{collections::VecDeque, sync::Arc};

use vidalia_crypto::SigningKey;
use vidalia_types::{
    BATCH_NAMESPACE, Batch, BatchHeader, Epoch, Now, OperatorId, ParsedBatch, RegistryId,
    hash_parts, split_payload,
};

use super::{Lane, Lanes, Scheduler, backlog::Backlog, recent::SharedRequests};
use crate::{
    Action, Body,
    context::Context,
    limits::{MAX_LANE_BATCHES, compute_weight},
};

/// A request waits for its batch for at most this fraction of the lane's commit latency. Each batch
/// costs a packet to every peer, so a loaded registry sends fewer and larger ones.
const BATCHES_PER_COMMIT_LATENCY: u64 = 4;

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

fn get_sequence(batch: &ParsedBatch) -> u64 {
    batch.get_batch().header.sequence
}

pub(crate) struct OwnLane {
    pub backlog: Backlog,
    /// The new batches that are not durable yet, with their weights.
    unsynced: VecDeque<(Arc<ParsedBatch>, usize)>,
    /// The logged batches of an earlier instance that are not in the lane yet, by sequence.
    restored: VecDeque<Arc<ParsedBatch>>,
    first_cut_ms: u64,
    next_cut_ms: u64,
}

impl OwnLane {
    /// `first_cut_ms` leaves an operator that has lost its log time to fetch its earlier batches.
    pub fn new(recent: SharedRequests, first_cut_ms: u64) -> Self {
        Self {
            backlog: Backlog::new(recent),
            unsynced: VecDeque::new(),
            restored: VecDeque::new(),
            first_cut_ms,
            next_cut_ms: first_cut_ms,
        }
    }

    /// Returns the bytes that the lane `own` may send now: what receivers will verify.
    ///
    /// Only half of its quota may be unreported, so the backlog of slow links and slow peers stays here.
    /// It fills only half of what receivers store, because they may learn of a commit later.
    fn compute_sendable_bytes(
        &self,
        context: &Context,
        now_ms: u64,
        (lanes, scheduler): (&Lanes, &Scheduler),
        own: usize,
    ) -> usize {
        let (lane, limits) = (&lanes.lanes[own], &context.limits);
        if self.get_last_sequence(lane) - lane.committed_sequence >= MAX_LANE_BATCHES / 2
            || !self.restored.is_empty()
        {
            return 0;
        }
        let ready_bytes = lane.byte_count - lane.unready_bytes;
        let quota_bytes = limits.quota_bytes.min(ready_bytes + limits.quota_bytes / 2);
        let weights = self.unsynced.iter().map(|(_, weight)| weight);
        (scheduler.compute_room(context, now_ms, lanes, own, quota_bytes))
            .min((limits.lane_bytes / 2).saturating_sub(lane.byte_count))
            .saturating_sub(weights.sum())
    }

    fn get_last_sequence(&self, lane: &Lane) -> u64 {
        let unsynced = self.unsynced.back().map(|(batch, _)| get_sequence(batch));
        lane.held_sequence.max(unsynced.unwrap_or(0))
    }

    /// Iterates over the admitted requests that are in no durable batch.
    pub fn iterate_requests(&self) -> impl Iterator<Item = &[u8]> {
        (self.unsynced.iter())
            .flat_map(|(batch, _)| split_payload(&batch.get_batch().payload).flatten())
            .chain(self.backlog.iterate_requests())
    }

    /// Takes over the logged own `batches`, of any epoch.
    pub fn restore_batches(&mut self, context: &Context, mut batches: Vec<Arc<ParsedBatch>>) {
        batches.retain(|batch| {
            let header = batch.get_batch().header;
            (header.epoch, header.lane) == (context.committee.epoch, context.local.id)
        });
        batches.sort_by_key(|batch| get_sequence(batch));
        self.restored = batches.into();
    }

    /// Moves the restored batches that continue the lane `own` into it; peers then fetch them. Others
    /// wait for catch-up, unless this operator `has_voted`: their gap is then a damaged record.
    pub fn insert_restored_batches(
        &mut self,
        now_ms: u64,
        lanes: &mut Lanes,
        own: usize,
        has_voted: bool,
    ) {
        while let Some(batch) = (self.restored)
            .pop_front_if(|batch| get_sequence(batch) <= lanes.lanes[own].held_sequence + 1)
        {
            lanes.insert_batch(now_ms, own, batch);
        }
        self.restored.retain(|_| !has_voted);
    }

    /// Broadcasts the durable `batch`, and returns true, unless another instance has cut it.
    pub fn try_send_batch(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        lanes: &mut Lanes,
        batch: Arc<ParsedBatch>,
    ) -> bool {
        let unsynced = self
            .unsynced
            .pop_front_if(|(first, _)| Arc::ptr_eq(first, &batch));
        let Some(own) = unsynced.and(context.own_member) else {
            return false;
        };
        context.broadcast_message(Body::Batch(batch.get_batch().clone()));
        lanes.insert_batch(now_ms, own, batch);
        true
    }

    /// Returns the backlog beyond which the link makes a client wait longer than another operator would.
    /// It is short if the link limits a lane that has far more in flight than the average one.
    pub fn compute_backlog_limit(context: &Context, lanes: &Lanes) -> usize {
        let own_bytes = (context.own_member).map_or(0, |own| lanes.lanes[own].byte_count);
        let is_hot = 2 * own_bytes * lanes.lanes.len() > 5 * lanes.byte_count;
        let duration_ms = match is_hot && context.uplink.is_lane_limited() {
            true => context.timing.max_batch_ms.max(1),
            false => context.timing.window_ms,
        };
        let rate = context.uplink.get_lane_limit() / lanes.lanes.len() as u64;
        rate.saturating_mul(duration_ms).div_ceil(1_000) as usize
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
        let limits = &context.limits;
        let max_bytes = self.compute_sendable_bytes(context, now_ms, (lanes, scheduler), own)
            + limits.backlog_bytes;
        let max_bytes = max_bytes.min(Self::compute_backlog_limit(context, lanes));
        let free_bytes = max_bytes.saturating_sub(self.backlog.waiting_bytes);
        free_bytes.min(limits.lane_bytes.saturating_sub(self.backlog.total_bytes))
    }

    pub fn get_deadline_ms(&self) -> u64 {
        self.next_cut_ms
    }

    /// Persists the batches that are due or full, while receivers have room to verify them.
    pub fn cut_batches(
        &mut self,
        context: &mut Context,
        (lanes, scheduler): (&mut Lanes, &Scheduler),
        now: Now,
        own: Option<usize>,
    ) {
        let now_ms = now.monotonic_ms;
        let is_due = now_ms >= self.next_cut_ms;
        let own = own.filter(|_| now_ms >= self.first_cut_ms);
        if is_due {
            let bounds_ms = &context.timing.batch_interval_ms;
            let latency_ms = own.map_or(0, |own| lanes.lanes[own].commit_latency_ms);
            self.next_cut_ms = now_ms
                + (latency_ms / BATCHES_PER_COMMIT_LATENCY).clamp(bounds_ms.start, bounds_ms.end);
            self.backlog.review_deferred_requests((context, lanes), now);
        }
        let max_bytes = context.limits.own_batch_bytes;
        let retained_bytes = if is_due { 0 } else { max_bytes };
        while let Some(own) = own
            && self.backlog.waiting_bytes > retained_bytes
            && context.uplink.may_send_batch(now_ms)
            && self.compute_sendable_bytes(context, now_ms, (lanes, scheduler), own) > 0
        {
            let payload = self.backlog.take_payload((context, lanes), now, max_bytes);
            if payload.is_empty() {
                break;
            }
            // A single large request counts as no more than a full batch, so that it does not stop the lane.
            let byte_count = payload.len().min(context.limits.batch_bytes);
            (context.uplink).record_batch(now_ms, byte_count * lanes.lanes.len());
            let (local, sequence) = (
                &context.local,
                self.get_last_sequence(&lanes.lanes[own]) + 1,
            );
            let weight = compute_weight(&payload);
            let batch = sign_batch(
                &local.registry_id,
                &local.identity_key,
                (context.committee.epoch, local.id, sequence),
                payload,
            );
            let parsed = ParsedBatch::parse(&local.registry_id, batch)
                .expect("admitted requests are well-formed");
            let parsed = Arc::new(parsed);
            self.backlog
                .recent
                .lock()
                .insert_valid_batch(now_ms, &parsed);
            self.unsynced.push_back((parsed.clone(), weight));
            context.actions.push(Action::PersistBatch(parsed));
        }
    }
}
