//! The verified, unordered batches of every lane.
//!
//! A lane holds one batch for each of the next `MAX_LANE_BATCHES` sequences, which bounds the memory
//! that a faulty owner can use. A batch is *held* once it and all earlier ones are verified, and
//! *ready* once a quorum reports to hold its sequence.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use vidalia_types::{BATCH_NAMESPACE, BatchDigest, BatchHeader, ChainPosition, ParsedBatch};

use super::debt::Debt;
use crate::{
    ForkEvidence,
    context::Context,
    limits::{MAX_LANE_BATCHES, compute_weight},
    peers::Peers,
};

pub(crate) struct Slot {
    pub batch: Arc<ParsedBatch>,
    pub held_ms: u64,
    pub ready_ms: Option<u64>,
    /// See `compute_weight`.
    pub weight: usize,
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
    /// Weight of those among them that are not ready.
    pub unready_bytes: usize,
    slots: BTreeMap<u64, Slot>,
    /// When an equal share of the ordering rate would have finished the committed batches, or their
    /// commit if that was earlier: the use of idle capacity leaves no debt.
    pub served_ms: u64,
    /// Time for which the last committed batch was held.
    pub commit_latency_ms: u64,
    /// Weight of the batch by which `held_sequence` last advanced.
    pub last_held_bytes: usize,
    /// The last `MAX_LANE_BATCHES` commits, newest first.
    commits: VecDeque<LaneCommit>,
    /// The highest sequence that the owner has sent to this operator.
    broadcast_sequence: u64,
    /// The start and the length of the last penalty for a fork; 0 without any.
    forked_ms: u64,
    fork_penalty_ms: u64,
    /// The last sequence that was known when the penalty last grew.
    penalized_sequence: u64,
    /// When the longest penalty for the last accepted evidence would end.
    pub max_penalty_end_ms: u64,
    fork_evidence: Option<ForkEvidence>,
    /// The recent sequences for which evidence was accepted.
    forked_sequences: BTreeSet<u64>,
    pub debt: Debt,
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

    /// Iterates over the held batches and their sequences.
    pub fn iterate_held(&self) -> impl Iterator<Item = (u64, &Slot)> {
        (self.slots.range(..=self.held_sequence)).map(|(sequence, slot)| (*sequence, slot))
    }

    /// Returns whether `sequence` is one of the next `MAX_LANE_BATCHES` and has no batch.
    pub fn is_vacant(&self, sequence: u64) -> bool {
        let distance = sequence.saturating_sub(self.committed_sequence);
        (1..=MAX_LANE_BATCHES).contains(&distance) && self.get_slot(sequence).is_none()
    }

    /// Returns the next batch to commit.
    pub fn get_head(&self) -> Option<&Slot> {
        self.get_slot(self.committed_sequence + 1)
    }

    /// Returns since when the next batch has been held without a commit of the lane, in the view that
    /// began at `view_start_ms`.
    pub fn find_stall_start_ms(&self, view_start_ms: u64) -> Option<u64> {
        let commit_ms = self.find_commit_ms(self.committed_sequence).unwrap_or(0);
        Some(self.get_head()?.held_ms.max(commit_ms).max(view_start_ms))
    }

    /// Returns when an equal share of the ordering rate would have carried the next batch to commit,
    /// from when it is ready. The wait for reports starts no earlier than `view_start_ms`.
    pub fn find_due_ms(&self, context: &Context, view_start_ms: u64) -> Option<u64> {
        let head = self.get_head()?;
        let latest_ms = self.find_stall_start_ms(view_start_ms)? + context.timing.stall_ms;
        let ready_ms = head
            .ready_ms
            .map_or(latest_ms, |ready_ms| ready_ms.min(latest_ms));
        Some(self.served_ms.max(ready_ms) + context.limits.compute_service_ms(head.weight))
    }

    /// Returns whether evidence of a fork was ever accepted.
    pub fn has_forked(&self) -> bool {
        !self.forked_sequences.is_empty()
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

    /// Returns the commit of `sequence`, if it is one of the last `MAX_LANE_BATCHES`.
    pub fn find_commit(&self, sequence: u64) -> Option<LaneCommit> {
        let index = self.committed_sequence.checked_sub(sequence)?;
        self.commits.get(index as usize).copied()
    }

    fn find_commit_ms(&self, sequence: u64) -> Option<u64> {
        Some(self.find_commit(sequence)?.time_ms)
    }

    /// Starts a penalty, unless the forked sequence committed more than `fork_report_ms` ago:
    /// voters report a fork when they fetch the other version, so later evidence is a replay. It
    /// still excuses an omission, because the leader may have received it in time.
    fn accept_fork_evidence(&mut self, context: &Context, now_ms: u64, evidence: &ForkEvidence) {
        let (penalty_ms, sequence) = (&context.timing.fork_penalty_ms, evidence.0[0].0.sequence);
        self.max_penalty_end_ms = now_ms + penalty_ms.end;
        self.forked_sequences
            .retain(|sequence| sequence + MAX_LANE_BATCHES > self.committed_sequence);
        self.forked_sequences.insert(sequence);
        if now_ms > self.find_commit_ms(sequence).unwrap_or(now_ms) + context.timing.fork_report_ms
        {
            return;
        }
        // One restored disk can fork several sequences, which then only renew its penalty.
        if !self.is_forked(now_ms) || sequence > self.penalized_sequence {
            let is_repeated = now_ms < self.forked_ms + 2 * penalty_ms.end;
            let increased_ms = u64::from(is_repeated) * 4 * self.fork_penalty_ms;
            self.fork_penalty_ms = increased_ms.clamp(penalty_ms.start, penalty_ms.end);
            self.penalized_sequence = self.held_sequence.max(sequence);
        }
        (self.forked_ms, self.fork_evidence) = (now_ms, Some(*evidence));
    }

    /// Returns whether evidence of a fork at `sequence` would be accepted. Each piece of evidence
    /// counts once, and a penalty is renewed only in its second half.
    pub fn is_new_fork(&self, now_ms: u64, sequence: u64) -> bool {
        let is_recent = sequence.saturating_add(MAX_LANE_BATCHES) > self.committed_sequence;
        is_recent
            && sequence <= self.committed_sequence + 2 * MAX_LANE_BATCHES
            && !self.forked_sequences.contains(&sequence)
            && !self.is_forked(now_ms + self.fork_penalty_ms / 2)
    }

    /// Returns the weight of the slots after the first empty one.
    fn compute_detached_bytes(&self) -> usize {
        self.slots
            .range(self.held_sequence + 1..)
            .map(|(_, slot)| slot.weight)
            .sum()
    }

    fn advance_held_sequence(&mut self, now_ms: u64) {
        self.held_sequence = self.held_sequence.max(self.committed_sequence);
        while let Some(slot) = self.slots.get_mut(&(self.held_sequence + 1)) {
            slot.held_ms = now_ms;
            self.unready_bytes += slot.weight;
            self.last_held_bytes = slot.weight;
            self.byte_count += slot.weight;
            self.held_sequence += 1;
        }
    }
}

pub(crate) struct Lanes {
    /// In committee order.
    pub lanes: Vec<Lane>,
    max_lane_bytes: usize,
    /// The part of `byte_count` in throttled lanes, as of the last scan. It hardly commits.
    forked_bytes: usize,
    /// The times and weights of the blocks that committed within `Timing::load_ms` of the last one.
    committed_blocks: VecDeque<(u64, usize)>,
    /// The part of the ordering rate that they used.
    pub load_percent: usize,
    /// The age of the oldest uncommitted batch that `f + 1` lanes reach, as of the last scan.
    pub honest_age_ms: u64,
    /// See `Consensus::should_close_window`.
    pub is_window_closed: bool,
    /// The weight of all batches that have become ready, or have committed before that.
    pub processed_bytes: u64,
    /// The weight of all committed batches.
    pub committed_bytes: u64,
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
            max_lane_bytes: context.limits.lane_bytes,
            committed_blocks: VecDeque::new(),
            load_percent: 0,
            honest_age_ms: 0,
            forked_bytes: 0,
            is_window_closed: false,
            processed_bytes: 0,
            committed_bytes: 0,
            byte_count: 0,
            required: BTreeMap::new(),
        }
    }

    /// Returns the bytes by which `lane` may grow after `added_bytes` more in it and in all lanes:
    /// up to `quota_bytes`, or until the lanes that are not forked use half of the window. A lane with an
    /// excessive `Debt` has room for one batch.
    ///
    /// A closed window still admits a batch now and then. Otherwise a leader could hide an omission
    /// by keeping execution busy.
    pub fn compute_room(
        &self,
        context: &Context,
        now_ms: u64,
        lane: usize,
        quota_bytes: usize,
        added_bytes: (usize, usize),
    ) -> usize {
        let lane = &self.lanes[lane];
        let lane_bytes = lane.byte_count + added_bytes.0;
        if self.is_window_closed {
            let commit_ms = lane.find_commit_ms(lane.committed_sequence);
            let is_starved = commit_ms.is_none_or(|ms| now_ms >= ms + context.timing.starvation_ms);
            return usize::from(lane_bytes == 0 && is_starved);
        }
        if lane.debt.is_excessive(now_ms) {
            return usize::from(lane_bytes == 0);
        }
        let idle_bytes = usize::from(!lane.is_forked(now_ms)) * context.limits.window_bytes / 2;
        idle_bytes
            .saturating_sub(self.byte_count.saturating_sub(self.forked_bytes) + added_bytes.1)
            .max(quota_bytes.saturating_sub(lane_bytes))
            .min(self.max_lane_bytes.saturating_sub(lane_bytes))
    }

    /// Iterates over the sequences up to which the members report to hold `lane`.
    pub fn iterate_reports(
        &self,
        context: &Context,
        peers: &Peers,
        lane: usize,
    ) -> impl Iterator<Item = u64> {
        (0..self.lanes.len()).map(move |member| match peers.get_progress(member) {
            _ if Some(member) == context.own_member => self.lanes[lane].held_sequence,
            progress => progress.map_or(0, |progress| progress.held_sequences[lane]),
        })
    }

    /// Returns the sequence up to which a quorum of the members that `is_counted` reports to hold `lane`.
    pub fn find_quorum_sequence(
        &self,
        context: &Context,
        peers: &Peers,
        lane: usize,
        is_counted: impl Fn(usize) -> bool,
    ) -> u64 {
        let reports = self.iterate_reports(context, peers, lane).enumerate();
        let mut sequences = Vec::from_iter(
            reports.map(|(member, sequence)| u64::from(is_counted(member)) * sequence),
        );
        *sequences
            .select_nth_unstable(context.committee.get_fault_limit())
            .1
    }

    /// Marks the held batches that a quorum reports as ready.
    pub fn scan_reports(&mut self, context: &Context, now_ms: u64, peers: &Peers) {
        let forked = self.lanes.iter().filter(|lane| lane.is_forked(now_ms));
        self.forked_bytes = forked.map(|lane| lane.byte_count).sum();
        let get_age_ms = |lane: &Lane| lane.get_head().map_or(0, |head| now_ms - head.held_ms);
        let mut ages_ms = Vec::from_iter(self.lanes.iter().map(get_age_ms));
        self.honest_age_ms = *ages_ms
            .select_nth_unstable(context.committee.get_quorum() - 1)
            .1;
        for index in 0..self.lanes.len() {
            if self.lanes[index].unready_bytes == 0 {
                continue;
            }
            let sequence = self.find_quorum_sequence(context, peers, index, |_| true);
            let lane = &mut self.lanes[index];
            let slots = lane.slots.range_mut(..=lane.held_sequence.min(sequence));
            for (_, slot) in slots.filter(|(_, slot)| slot.ready_ms.is_none()) {
                slot.ready_ms = Some(now_ms);
                lane.unready_bytes -= slot.weight;
                self.processed_bytes += slot.weight as u64;
            }
        }
    }

    /// Returns whether a lane that is not throttled holds an uncommitted batch.
    pub fn has_pending_batches(&self) -> bool {
        self.byte_count > self.forked_bytes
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
        let state = &self.lanes[lane];
        if state.is_vacant(header.sequence) && state.byte_count < self.max_lane_bytes {
            let slot = Slot {
                weight: compute_weight(&batch.get_batch().payload),
                batch,
                held_ms: now_ms,
                ready_ms: None,
            };
            if header.sequence == state.held_sequence + 1
                || state.compute_detached_bytes() < self.max_lane_bytes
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

    /// Commits the next sequence of `lane` with `digest`. Returns the weight and the due time of the
    /// batch that was held there.
    pub fn commit_head(
        &mut self,
        context: &Context,
        now_ms: u64,
        lane: usize,
        digest: BatchDigest,
    ) -> Option<(usize, u64)> {
        let head = self.lanes[lane]
            .get_head()
            .filter(|slot| slot.ready_ms.is_none());
        self.processed_bytes += head.map_or(0, |slot| slot.weight as u64);
        self.update_lane(now_ms, lane, |lane| {
            let due_ms = lane.find_due_ms(context, 0);
            lane.served_ms = due_ms.unwrap_or(now_ms).min(now_ms);
            lane.committed_sequence += 1;
            lane.commits.truncate(MAX_LANE_BATCHES as usize - 1);
            lane.commits.push_front(LaneCommit {
                time_ms: now_ms,
                digest,
            });
            let slot = lane.slots.remove(&lane.committed_sequence)?;
            lane.byte_count -= slot.weight;
            lane.unready_bytes -= usize::from(slot.ready_ms.is_none()) * slot.weight;
            lane.commit_latency_ms = now_ms - slot.held_ms;
            Some((slot.weight, due_ms?))
        })
    }

    /// Records the commit of a block whose batches have the weight `byte_count`.
    pub fn record_block(&mut self, context: &Context, now_ms: u64, byte_count: usize) {
        let load_ms = context.timing.load_ms;
        self.committed_bytes += byte_count as u64;
        self.committed_blocks
            .retain(|(ms, _)| now_ms < ms + load_ms);
        self.committed_blocks
            .extend((byte_count > 0).then_some((now_ms, byte_count)));
        let total_bytes: usize = self.committed_blocks.iter().map(|(_, bytes)| bytes).sum();
        self.load_percent =
            100 * total_bytes / context.limits.compute_ordered_bytes(load_ms).max(1);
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
