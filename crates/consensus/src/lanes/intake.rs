//! Flow control of lanes: limits the bytes *in flight*, from the start of their verification until
//! their commit.
//!
//! A lane may exceed its *quota* only while all lanes together use less than half of theirs. Its
//! later batches wait here unverified. Commits release them, so a flood advances only as fast as the
//! committee commits, whatever its capacity, and each lane gets an equal part of that capacity.
//!
//! Batches are verified in sequence. Otherwise an owner could occupy quotas with batches that never
//! commit, or slow its lane at the leader alone, which would look like an omission.

use std::collections::BTreeMap;

use vidalia_types::{Batch, BatchDigest, Parameters, limits::MAX_BATCH_BYTES, split_payload};

use super::{Lanes, Verifier, WINDOW_BATCHES};
use crate::context::{Context, TRANSFER_BYTES, compute_ordered_bytes};

/// A lane's quota is its equal share of the ordering rate for this fraction of the leader timeout.
const QUOTA_FRACTION: (u64, u64) = (5, 6);
/// The same for a batch of several requests, by which a lane can exceed its quota.
const BATCH_FRACTION: (u64, u64) = (1, 3);
/// Quotas that an owner may have in flight and in its backlog together.
const OWNER_QUOTAS: usize = 2;

fn compute_share_bytes(
    parameters: &Parameters,
    member_count: usize,
    (numerator, denominator): (u64, u64),
) -> usize {
    compute_ordered_bytes(
        parameters,
        parameters.leader_timeout_ms * numerator / denominator,
    ) / member_count
}

/// Returns the bytes for which `request` counts. One that is shorter than a transfer costs a
/// signature check all the same.
pub fn compute_request_weight(request: &[u8]) -> usize {
    (size_of::<u32>() + request.len()).max(TRANSFER_BYTES as usize)
}

/// Returns the bytes for which `payload` counts, which are at least its length.
pub(super) fn compute_weight(payload: &[u8]) -> usize {
    let weights = split_payload(payload).flatten().map(compute_request_weight);
    payload.len().max(weights.sum())
}

/// Returns the largest weight of a batch with more than one request.
pub fn compute_batch_limit(parameters: &Parameters, member_count: usize) -> usize {
    compute_share_bytes(parameters, member_count, BATCH_FRACTION).min(MAX_BATCH_BYTES)
}

/// Returns whether `batch` has one request, or is within `compute_batch_limit`.
pub(crate) fn is_within_batch_limit(context: &Context, batch: &Batch) -> bool {
    let has_one_request = split_payload(&batch.payload).nth(1).is_none();
    let max_weight = compute_batch_limit(&context.local.parameters, context.get_member_count());
    batch.payload.len() <= MAX_BATCH_BYTES
        && (has_one_request || compute_weight(&batch.payload) <= max_weight)
}

/// Returns the quota while all lanes are active, which every operator grants at all times.
pub(crate) fn compute_quota(context: &Context) -> usize {
    let member_count = context.get_member_count();
    compute_share_bytes(&context.local.parameters, member_count, QUOTA_FRACTION).max(1)
}

/// A view of the bytes in flight.
#[derive(Clone, Copy)]
pub(crate) struct InFlight<'a> {
    pub context: &'a Context,
    pub lanes: &'a Lanes,
    pub verifier: &'a Verifier,
}

impl InFlight<'_> {
    fn get_lane_bytes(self, lane: usize) -> usize {
        let owner = self.context.get_operator(lane);
        self.lanes.lanes[lane].byte_count + self.verifier.get_lane_bytes(owner)
    }

    /// Returns whether `added_bytes` more leave at least half of all quotas unused.
    pub fn has_idle_capacity(self, added_bytes: usize) -> bool {
        let total_bytes = self.lanes.byte_count + self.verifier.pending_bytes + added_bytes;
        total_bytes < compute_quota(self.context) * self.context.get_member_count() / 2
    }

    fn has_room(self, lane: usize) -> bool {
        self.get_lane_bytes(lane) < self.lanes.active_quota || self.has_idle_capacity(0)
    }

    /// Returns whether the verification of `sender`'s batch at `sequence` of `lane` may start.
    pub fn may_verify(self, sender: usize, lane: usize, sequence: u64) -> bool {
        let (state, owner) = (&self.lanes.lanes[lane], self.context.get_operator(lane));
        let follows_pending = |sender| self.verifier.count_pending(sender, owner, sequence - 1) > 0;
        // A restarted owner must learn all its earlier batches, or it forks its lane.
        let is_returned = sender != lane && Some(lane) == self.context.own_member;
        sequence <= state.held_sequence.max(state.committed_sequence + 1)
            || (is_returned || self.has_room(lane))
                && (sequence == state.held_sequence + 1
                    || follows_pending(lane)
                    || follows_pending(sender))
    }

    /// Returns whether the owner of `lane` may send another batch. It fills only half of what
    /// receivers store, because they may learn of a commit later.
    pub fn may_send(self, lane: usize) -> bool {
        let state = &self.lanes.lanes[lane];
        self.has_room(lane)
            && state.held_sequence - state.committed_sequence < WINDOW_BATCHES / 2
            && state.byte_count < self.lanes.window_bytes / 2
    }

    /// Returns the bytes that the owner of `lane` may admit after `queued_bytes`.
    pub fn compute_admission_limit(self, lane: usize, queued_bytes: usize) -> usize {
        let max_bytes = OWNER_QUOTAS * self.lanes.active_quota;
        match max_bytes.saturating_sub(self.get_lane_bytes(lane) + queued_bytes) {
            _ if self.has_idle_capacity(queued_bytes) => usize::MAX,
            0 => 0,
            // The largest request must fit.
            free_bytes => free_bytes.max(MAX_BATCH_BYTES),
        }
    }
}

/// The batches that wait for their predecessors or for room in flight. Each came from its
/// lane's owner, so that no other operator can fill a lane's queue.
#[derive(Default)]
pub(crate) struct Intake {
    /// By lane and sequence. No queue is empty.
    queues: BTreeMap<usize, BTreeMap<u64, (BatchDigest, Batch)>>,
    /// By lane.
    next_discard_ms: BTreeMap<usize, u64>,
}

impl Intake {
    fn get_deferred_bytes(&self, lane: usize) -> usize {
        let entries = self.queues.get(&lane).into_iter().flatten();
        entries.map(|(_, (_, batch))| batch.payload.len()).sum()
    }

    fn contains_batch(&self, lane: usize, sequence: u64) -> bool {
        (self.queues.get(&lane)).is_some_and(|queue| queue.contains_key(&sequence))
    }

    /// Discards the queue of `lane` if its batch at `sequence` does not have `digest`. A restarted
    /// owner cannot learn deferred batches, which nobody reports, so they must not count as forks.
    pub fn discard_replaced_batches(
        &mut self,
        context: &Context,
        now_ms: u64,
        lane: usize,
        sequence: u64,
        digest: &BatchDigest,
    ) {
        let entry = self
            .queues
            .get(&lane)
            .and_then(|queue| queue.get(&sequence));
        if entry.is_some_and(|(deferred_digest, _)| deferred_digest != digest)
            && self.next_discard_ms.get(&lane) <= Some(&now_ms)
        {
            self.next_discard_ms
                .insert(lane, now_ms + context.timing.discard_interval_ms);
            self.queues.remove(&lane);
        }
    }

    /// Queues `batch`, unless its sequence or `max_bytes` of `lane` are queued already.
    pub fn try_defer_batch(
        &mut self,
        lane: usize,
        digest: BatchDigest,
        batch: Batch,
        max_bytes: usize,
    ) -> bool {
        let sequence = batch.header.sequence;
        let has_room =
            !self.contains_batch(lane, sequence) && self.get_deferred_bytes(lane) < max_bytes;
        if has_room {
            let queue = self.queues.entry(lane).or_default();
            queue.insert(sequence, (digest, batch));
        }
        has_room
    }

    /// Removes the next batch that may be verified, from the lane with the fewest bytes in flight.
    pub fn take_next_batch(
        &mut self,
        in_flight: InFlight<'_>,
    ) -> Option<(usize, BatchDigest, Batch)> {
        let lane = (self.queues.iter())
            .filter_map(|(lane, queue)| Some((*lane, *queue.first_key_value()?.0)))
            .filter(|(lane, sequence)| in_flight.may_verify(*lane, *lane, *sequence))
            .min_by_key(|(lane, _)| in_flight.get_lane_bytes(*lane))?
            .0;
        let (_, (digest, batch)) = self.queues.get_mut(&lane)?.pop_first()?;
        self.queues.retain(|_, queue| !queue.is_empty());
        Some((lane, digest, batch))
    }

    /// Removes the batches that the current proposal names.
    pub fn take_required_batches(&mut self, lanes: &Lanes) -> Vec<(usize, BatchDigest, Batch)> {
        let mut required = Vec::new();
        self.queues.retain(|lane, queue| {
            let entries = queue.extract_if(.., |_, (digest, _)| lanes.is_required(digest));
            required.extend(entries.map(|(_, (digest, batch))| (*lane, digest, batch)));
            !queue.is_empty()
        });
        required
    }
}
