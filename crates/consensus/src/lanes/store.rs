//! The verified, unordered batches of every lane.
//!
//! A lane holds one batch per sequence within a window above its last committed sequence. The
//! window bounds the memory that a faulty owner can cause.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use vidalia_types::{BATCH_NAMESPACE, BatchDigest, BatchHeader, ChainPosition, ParsedBatch};

use super::intake::{compute_quota, compute_weight};
use crate::{ForkEvidence, context::Context};

/// Most unordered batches of one lane.
pub(crate) const WINDOW_BATCHES: u64 = 64;
/// Unordered bytes of all lanes together, unless that leaves a lane below `MIN_WINDOW_BYTES`.
const TOTAL_WINDOW_BYTES: usize = 64 * 1024 * 1024;
const MIN_WINDOW_BYTES: usize = 1024 * 1024;

pub(crate) struct Slot {
    pub batch: Arc<ParsedBatch>,
    /// When this batch and all earlier ones of the lane were held.
    pub available_ms: u64,
    weight: usize,
}

impl Slot {
    /// Returns the bytes for which the batch counts; see `compute_weight`.
    pub fn get_weight(&self) -> usize {
        self.weight
    }
}

/// The commit of one sequence of a lane.
#[derive(Clone, Copy)]
pub(crate) struct LaneCommit {
    pub time_ms: u64,
    pub digest: BatchDigest,
}

#[derive(Default)]
pub(crate) struct Lane {
    pub committed_sequence: u64,
    /// Every batch after `committed_sequence` up to this one is in `slots`.
    pub held_sequence: u64,
    /// Weight of those batches.
    pub byte_count: usize,
    slots: BTreeMap<u64, Slot>,
    /// Weight of the batch by which `held_sequence` last advanced.
    pub last_held_bytes: usize,
    /// The last `WINDOW_BATCHES` commits, newest first.
    commits: VecDeque<LaneCommit>,
    /// The highest sequence that the owner has sent to this operator.
    broadcast_sequence: u64,
    /// The start and the length of the last penalty for a fork; 0 without any.
    forked_ms: u64,
    fork_penalty_ms: u64,
    /// When the longest penalty for the last accepted evidence would end.
    max_penalty_end_ms: u64,
    fork_evidence: Option<ForkEvidence>,
    /// The recent sequences for which evidence was accepted.
    forked_sequences: BTreeSet<u64>,
}

impl Lane {
    pub fn get_slot(&self, sequence: u64) -> Option<&Slot> {
        self.slots.get(&sequence)
    }

    pub fn iterate_slots(&self) -> impl Iterator<Item = &Slot> {
        self.slots.values()
    }

    /// Records that the owner sent `sequence`, and returns whether it exceeds all earlier ones.
    pub fn record_broadcast(&mut self, sequence: u64) -> bool {
        let is_new = sequence > self.broadcast_sequence;
        self.broadcast_sequence = self.broadcast_sequence.max(sequence);
        is_new
    }

    pub fn has_large_batch(&self, context: &Context) -> bool {
        self.iterate_slots()
            .any(|slot| slot.get_weight() > compute_quota(context))
    }

    /// Returns the next batch to commit.
    pub fn get_head(&self) -> Option<&Slot> {
        self.get_slot(self.committed_sequence + 1)
    }

    /// Returns since when the next batch to commit has been both held and next.
    pub fn get_waiting_since_ms(&self) -> Option<u64> {
        Some(self.get_head()?.available_ms.max(self.get_committed_ms()))
    }

    /// Returns when `committed_sequence` last advanced, or 0.
    fn get_committed_ms(&self) -> u64 {
        self.find_commit_ms(self.committed_sequence).unwrap_or(0)
    }

    pub fn is_forked(&self, now_ms: u64) -> bool {
        now_ms < self.forked_ms + self.fork_penalty_ms
    }

    /// Returns whether a leader, which may have seen more forks, can still be throttling the lane.
    pub fn was_forked_recently(&self, now_ms: u64) -> bool {
        now_ms < self.max_penalty_end_ms
    }

    /// Returns the evidence for which the lane is throttled at `now_ms`.
    pub fn get_fork_evidence(&self, now_ms: u64) -> Option<ForkEvidence> {
        self.fork_evidence.filter(|_| self.is_forked(now_ms))
    }

    /// Returns the commit of `sequence`, if it is one of the last `WINDOW_BATCHES`.
    pub fn find_commit(&self, sequence: u64) -> Option<LaneCommit> {
        let index = self.committed_sequence.checked_sub(sequence)?;
        self.commits.get(index as usize).copied()
    }

    fn find_commit_ms(&self, sequence: u64) -> Option<u64> {
        Some(self.find_commit(sequence)?.time_ms)
    }

    /// Starts a penalty, unless the forked sequence committed more than the shortest penalty ago:
    /// voters report a fork when they fetch the other version, so later evidence is a replay. It
    /// still excuses an omission, because the leader may have received it in time.
    fn accept_fork_evidence(&mut self, context: &Context, now_ms: u64, evidence: &ForkEvidence) {
        let (penalty_ms, sequence) = (&context.timing.fork_penalty_ms, evidence.0[0].0.sequence);
        self.max_penalty_end_ms = now_ms + penalty_ms.end;
        self.forked_sequences
            .retain(|sequence| sequence + WINDOW_BATCHES > self.committed_sequence);
        self.forked_sequences.insert(sequence);
        if now_ms > self.find_commit_ms(sequence).unwrap_or(now_ms) + penalty_ms.start {
            return;
        }
        let is_repeated = now_ms < self.forked_ms + 2 * penalty_ms.end;
        let doubled_ms = if is_repeated {
            2 * self.fork_penalty_ms
        } else {
            0
        };
        self.fork_penalty_ms = doubled_ms.clamp(penalty_ms.start, penalty_ms.end);
        (self.forked_ms, self.fork_evidence) = (now_ms, Some(*evidence));
    }

    /// Returns whether evidence of a fork at `sequence` would be accepted. Each piece of evidence
    /// counts once, and a penalty is renewed only in its second half.
    pub fn is_new_fork(&self, now_ms: u64, sequence: u64) -> bool {
        let is_recent = sequence.saturating_add(WINDOW_BATCHES) > self.committed_sequence;
        is_recent
            && sequence <= self.committed_sequence + 2 * WINDOW_BATCHES
            && !self.forked_sequences.contains(&sequence)
            && !self.is_forked(now_ms + self.fork_penalty_ms / 2)
    }

    /// Returns the weight of the slots after the first empty one.
    fn compute_detached_bytes(&self) -> usize {
        self.slots
            .range(self.held_sequence + 1..)
            .map(|(_, slot)| slot.get_weight())
            .sum()
    }

    fn advance_held_sequence(&mut self, now_ms: u64) {
        self.held_sequence = self.held_sequence.max(self.committed_sequence);
        while let Some(slot) = self.slots.get_mut(&(self.held_sequence + 1)) {
            slot.available_ms = now_ms;
            self.last_held_bytes = slot.get_weight();
            self.byte_count += slot.get_weight();
            self.held_sequence += 1;
        }
    }
}

pub(crate) struct Lanes {
    /// In committee order.
    pub lanes: Vec<Lane>,
    pub window_bytes: usize,
    /// The quota of a lane, including its part of the quotas of inactive lanes.
    pub active_quota: usize,
    /// The sum of `byte_count` over `lanes`.
    pub byte_count: usize,
    /// Batches that the current proposal names and the lanes lack, and those that have arrived.
    required: BTreeMap<BatchDigest, Option<Arc<ParsedBatch>>>,
}

impl Lanes {
    pub fn new(context: &Context, position: &ChainPosition) -> Self {
        let sequences = context.committee.members.iter().map(|member| {
            position
                .lane_sequences
                .get(&member.id)
                .copied()
                .unwrap_or(0)
        });
        Self {
            lanes: sequences
                .map(|sequence| Lane {
                    committed_sequence: sequence,
                    held_sequence: sequence,
                    ..Lane::default()
                })
                .collect(),
            window_bytes: (TOTAL_WINDOW_BYTES / context.get_member_count()).max(MIN_WINDOW_BYTES),
            active_quota: compute_quota(context),
            byte_count: 0,
            required: BTreeMap::new(),
        }
    }

    /// Divides all quotas among the lanes that hold or have recently committed a batch. They count
    /// as at least a quorum, so `f` flooding lanes never get more than half.
    pub fn update_active_quota(&mut self, context: &Context, now_ms: u64) {
        let is_active = |lane: &&Lane| {
            lane.byte_count > 0
                || now_ms < lane.get_committed_ms() + context.timing.lane_activity_ms
        };
        let active_count = self.lanes.iter().filter(is_active).count();
        self.active_quota = compute_quota(context) * self.lanes.len()
            / active_count.max(context.committee.get_quorum());
    }

    /// Returns whether the empty slot `sequence` of `lane` is within the window. Batches after
    /// a gap do not count, so that they cannot block the lane at one operator.
    pub fn has_room(&self, lane: usize, sequence: u64) -> bool {
        let lane = &self.lanes[lane];
        let distance = sequence.saturating_sub(lane.committed_sequence);
        let is_in_window =
            (1..=WINDOW_BATCHES).contains(&distance) && lane.byte_count < self.window_bytes;
        is_in_window && lane.get_slot(sequence).is_none()
    }

    /// Returns whether the current proposal waits for the batch with `digest`.
    pub fn is_required(&self, digest: &BatchDigest) -> bool {
        matches!(self.required.get(digest), Some(None))
    }

    /// Replaces the set of batches that are accepted even outside a window or on another fork.
    pub fn set_required(&mut self, digests: impl Iterator<Item = BatchDigest>) {
        let mut previous = std::mem::take(&mut self.required);
        self.required = digests
            .map(|digest| (digest, previous.remove(&digest).flatten()))
            .collect();
    }

    /// Returns the batch at `sequence` of `lane`, if it has `digest`.
    pub fn find_batch(
        &self,
        lane: usize,
        sequence: u64,
        digest: &BatchDigest,
    ) -> Option<&Arc<ParsedBatch>> {
        let in_slot = self.lanes[lane]
            .get_slot(sequence)
            .map(|slot| &slot.batch)
            .filter(|batch| batch.get_digest() == *digest);
        in_slot.or_else(|| self.required.get(digest)?.as_ref())
    }

    /// Stores a verified `batch` of `lane`. Returns evidence if the lane has another in its slot.
    pub fn insert_batch(
        &mut self,
        now_ms: u64,
        lane: usize,
        batch: Arc<ParsedBatch>,
    ) -> Option<ForkEvidence> {
        let (header, signature) = (batch.get_batch().header, batch.get_batch().signature);
        if let Some(required) = self.required.get_mut(&batch.get_digest()) {
            *required = Some(batch.clone());
        }
        if self.has_room(lane, header.sequence) {
            let state = &self.lanes[lane];
            let slot = Slot {
                weight: compute_weight(&batch.get_batch().payload),
                batch,
                available_ms: now_ms,
            };
            if header.sequence == state.held_sequence + 1
                || state.compute_detached_bytes() < self.window_bytes
            {
                self.update_lane(now_ms, lane, |lane| {
                    lane.slots.insert(header.sequence, slot)
                });
            }
            return None;
        }
        let held = self.lanes[lane]
            .get_slot(header.sequence)?
            .batch
            .get_batch();
        (held.header != header).then_some(ForkEvidence([
            (held.header, held.signature),
            (header, signature),
        ]))
    }

    /// Verifies `evidence` and marks its lane as forked. Returns whether it is new and valid.
    pub fn record_fork(&mut self, context: &Context, now_ms: u64, evidence: &ForkEvidence) -> bool {
        let [(first, _), (second, _)] = &evidence.0;
        let Some(member) = context.committee.find_index(first.lane) else {
            return false;
        };
        let lane = &mut self.lanes[member];
        if !lane.is_new_fork(now_ms, first.sequence) {
            return false;
        }
        let is_conflict = first != second
            && *first
                == BatchHeader {
                    payload_hash: first.payload_hash,
                    ..*second
                };
        let key = &context.committee.members[member].identity_key;
        let is_valid = is_conflict
            && first.epoch == context.committee.epoch
            && evidence.0.iter().all(|(header, signature)| {
                vidalia_crypto::verify_signature(
                    key,
                    BATCH_NAMESPACE,
                    &header.compute_digest(&context.local.registry_id).0,
                    signature,
                )
            });
        if is_valid {
            tracing::warn!(operator = %first.lane, sequence = first.sequence, "lane has two batches with one sequence");
            lane.accept_fork_evidence(context, now_ms, evidence);
        }
        is_valid
    }

    /// Moves the window of `lane` past its next sequence. Returns the batch that was held there.
    pub fn commit_head(&mut self, now_ms: u64, lane: usize, digest: BatchDigest) -> Option<Slot> {
        self.update_lane(now_ms, lane, |lane| {
            lane.committed_sequence += 1;
            lane.commits.truncate(WINDOW_BATCHES as usize - 1);
            lane.commits.push_front(LaneCommit {
                time_ms: now_ms,
                digest,
            });
            let slot = lane.slots.remove(&lane.committed_sequence);
            lane.byte_count -= slot.as_ref().map_or(0, Slot::get_weight);
            slot
        })
    }

    /// Applies `change` to the slots of `lane`, and updates what is derived from them.
    fn update_lane<T>(
        &mut self,
        now_ms: u64,
        lane: usize,
        change: impl FnOnce(&mut Lane) -> T,
    ) -> T {
        let lane = &mut self.lanes[lane];
        self.byte_count -= lane.byte_count;
        let result = change(lane);
        lane.advance_held_sequence(now_ms);
        self.byte_count += lane.byte_count;
        result
    }
}
