//! Flow control at a receiver: which received batches are verified, and in what order.
//!
//! One *window* limits the bytes between the start of their verification and their commit. A lane
//! may always fill its *quota* of it, and may go beyond while half of the window is free. Commits
//! release the window, so a flood advances only as fast as the committee commits, whatever its
//! capacity. Within the window, lanes share the verifier by deficit round robin.
//!
//! Batches are verified in sequence. Otherwise an owner could occupy the window with batches that
//! never commit, or slow its lane at the leader alone, which would look like an omission.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use vidalia_peers::PeerScore;
use vidalia_types::{Batch, BatchDigest, ParsedBatch};

use super::{
    Lanes,
    recent::SharedRequests,
    verdict::VerifiedBatches,
    verification::{Group, start_job},
};
use crate::{
    context::Context,
    limits::{MAX_RUNNING_JOBS, TRANSFER_BYTES, compute_weight},
};

/// An unverified batch of `lane` from the member `sender`.
pub(crate) struct ReceivedBatch {
    pub sender: usize,
    pub lane: usize,
    pub digest: BatchDigest,
    pub batch: Arc<Batch>,
    pub weight: usize,
    is_running: bool,
}

/// The lane, sequence and sender of a batch. No sender can displace another's version.
type Key = (usize, u64, usize);

impl ReceivedBatch {
    pub fn new(context: &Context, sender: usize, lane: usize, batch: Batch) -> Self {
        Self {
            sender,
            lane,
            digest: batch.header.compute_digest(&context.local.registry_id),
            weight: compute_weight(&batch.payload),
            batch: Arc::new(batch),
            is_running: false,
        }
    }

    fn get_key(&self) -> Key {
        (self.lane, self.batch.header.sequence, self.sender)
    }
}

/// What waits for verification.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Demand {
    Report,
    /// This operator is about to propose.
    Proposal,
    /// The batches of the current proposal come first, even beyond the window.
    Vote,
}

#[derive(Default)]
struct LaneQueue {
    batches: BTreeMap<Key, ReceivedBatch>,
    byte_count: usize,
    deficit_bytes: usize,
}

pub(crate) struct Scheduler {
    recent: SharedRequests,
    queues: Vec<LaneQueue>,
    /// The weight of each sender's own and relayed batches. Faulty owners control the latter.
    sender_bytes: Vec<[usize; 2]>,
    running_bytes: usize,
    running_job_count: usize,
    /// The weight of all batches that have left the queues.
    removed_bytes: u64,
    /// When the current measurement of the delay began, and the `removed_bytes` at which it ends.
    measurement: (u64, u64),
    /// The result of the last one.
    delay_ms: u64,
    /// The batches that the current proposal names.
    required: Vec<Key>,
    next_lane: usize,
    next_job_ms: Option<u64>,
    /// Bans the senders of invalid batches. Their batches are verified apart from the others from
    /// then on, so that they cannot make a combined check fail again.
    score: PeerScore,
}

impl Scheduler {
    pub fn new(recent: SharedRequests, member_count: usize) -> Self {
        Self {
            recent,
            queues: (0..member_count).map(|_| LaneQueue::default()).collect(),
            sender_bytes: vec![[0; 2]; member_count],
            running_bytes: 0,
            running_job_count: 0,
            removed_bytes: 0,
            measurement: (0, 0),
            delay_ms: 0,
            required: Vec::new(),
            next_lane: 0,
            next_job_ms: None,
            score: PeerScore::default(),
        }
    }

    /// Iterates over the batches for `sequence` of `lane` that have no verdict, one for each sender.
    pub fn iterate_versions(
        &self,
        lane: usize,
        sequence: u64,
    ) -> impl Iterator<Item = &ReceivedBatch> {
        let keys = (lane, sequence, 0)..=(lane, sequence, usize::MAX);
        self.queues[lane]
            .batches
            .range(keys)
            .map(|(_, batch)| batch)
    }

    /// Returns whether `lane` could store a batch at `sequence`, and none has arrived.
    pub fn is_missing(&self, lanes: &Lanes, lane: usize, sequence: u64) -> bool {
        lanes.lanes[lane].is_vacant(sequence)
            && self.iterate_versions(lane, sequence).next().is_none()
    }

    /// Returns whether every batch from `sender` is dropped.
    pub fn is_banned(&self, context: &Context, now_ms: u64, sender: usize) -> bool {
        self.score.is_banned(now_ms, context.get_operator(sender))
    }

    fn get_sender_bytes(&mut self, received: &ReceivedBatch) -> &mut usize {
        &mut self.sender_bytes[received.sender][usize::from(received.sender != received.lane)]
    }

    /// Queues `received`, unless its sender is banned, has queued that sequence or has reached its limit.
    pub fn try_enqueue_batch(
        &mut self,
        context: &Context,
        now_ms: u64,
        lanes: &Lanes,
        received: ReceivedBatch,
    ) -> bool {
        let (key, is_required) = (received.get_key(), lanes.is_required(&received.digest));
        if is_required && (self.find_waiting(key)).is_some_and(|old| old.digest != received.digest)
        {
            self.remove_batch(key);
        }
        let held_bytes =
            usize::from(received.sender == received.lane) * lanes.lanes[received.lane].byte_count;
        let lane_bytes = context.limits.lane_bytes;
        let max_bytes = if is_required {
            2 * lane_bytes
        } else {
            lane_bytes.saturating_sub(held_bytes)
        };
        if *self.get_sender_bytes(&received) >= max_bytes
            || self.queues[received.lane].batches.contains_key(&key)
            || self.is_banned(context, now_ms, received.sender)
        {
            return false;
        }
        self.required.extend(is_required.then_some(key));
        *self.get_sender_bytes(&received) += received.weight;
        self.queues[received.lane].byte_count += received.weight;
        self.queues[received.lane].batches.insert(key, received);
        true
    }

    fn find_waiting(&self, key: Key) -> Option<&ReceivedBatch> {
        self.queues[key.0]
            .batches
            .get(&key)
            .filter(|received| !received.is_running)
    }

    fn remove_batch(&mut self, key: Key) -> Option<ReceivedBatch> {
        let received = self.queues[key.0].batches.remove(&key)?;
        self.queues[key.0].byte_count -= received.weight;
        self.removed_bytes += received.weight as u64;
        *self.get_sender_bytes(&received) -= received.weight;
        self.running_bytes -= usize::from(received.is_running) * received.weight;
        Some(received)
    }

    /// Removes and returns the waiting batches for which `is_removed` holds.
    pub fn extract_waiting(
        &mut self,
        is_removed: impl Fn(&ReceivedBatch) -> bool,
    ) -> Vec<ReceivedBatch> {
        let batches = self.queues.iter().flat_map(|queue| queue.batches.values());
        let removed = batches.filter(|received| !received.is_running && is_removed(received));
        let keys = Vec::from_iter(removed.map(ReceivedBatch::get_key));
        keys.into_iter()
            .filter_map(|key| self.remove_batch(key))
            .collect()
    }

    /// Follows a change of the batches that `lanes` require.
    pub fn update_required(&mut self, lanes: &Lanes) {
        self.extract_waiting(|received| {
            !lanes.lanes[received.lane].is_vacant(received.batch.header.sequence)
                && !lanes.is_required(&received.digest)
        });
        let batches = self.queues.iter().flat_map(|queue| queue.batches.values());
        let required = batches.filter(|received| lanes.is_required(&received.digest));
        self.required = required.map(ReceivedBatch::get_key).collect();
    }

    /// Removes all versions of the committed `sequence` of `lane`, and returns those with `digest`.
    pub fn remove_committed(
        &mut self,
        lane: usize,
        sequence: u64,
        digest: BatchDigest,
    ) -> Vec<Arc<Batch>> {
        let keys = Vec::from_iter(
            self.iterate_versions(lane, sequence)
                .map(ReceivedBatch::get_key),
        );
        (keys.into_iter().filter_map(|key| self.remove_batch(key)))
            .filter_map(|received| (received.digest == digest).then_some(received.batch))
            .collect()
    }

    /// Returns the bytes by which `lane` can grow once everything that has arrived is verified.
    pub fn compute_room(
        &self,
        context: &Context,
        now_ms: u64,
        lanes: &Lanes,
        lane: usize,
        quota_bytes: usize,
    ) -> usize {
        let get_queued_bytes = |lane: usize| {
            let first = self.queues[lane].batches.first_key_value();
            let is_next =
                first.is_some_and(|(key, _)| key.1 <= lanes.lanes[lane].held_sequence + 1);
            usize::from(is_next) * self.queues[lane].byte_count
        };
        let queued_bytes = (0..self.queues.len())
            .filter(|lane| !lanes.lanes[*lane].is_forked(now_ms))
            .map(get_queued_bytes)
            .sum();
        lanes.compute_room(
            context,
            now_ms,
            lane,
            quota_bytes,
            (get_queued_bytes(lane), queued_bytes),
        )
    }

    /// Iterates over the waiting batches of `lane` that continue it within the window.
    fn iterate_eligible<'a>(
        &'a self,
        (context, now_ms, lanes): (&'a Context, u64, &'a Lanes),
        lane: usize,
    ) -> impl Iterator<Item = &'a ReceivedBatch> {
        let (state, mut added_bytes) = (&lanes.lanes[lane], (0, self.running_bytes));
        // An owner that has lost its log must learn all its earlier batches, or it forks its lane.
        let is_own = Some(lane) == context.own_member;
        (state.held_sequence + 1..)
            .filter(|sequence| state.get_slot(*sequence).is_none())
            .map_while(move |sequence| {
                let versions = self.iterate_versions(lane, sequence);
                let received = versions.min_by_key(|received| !received.is_running)?;
                let room = lanes.compute_room(
                    context,
                    now_ms,
                    lane,
                    context.limits.quota_bytes,
                    added_bytes,
                );
                added_bytes.0 += received.weight;
                added_bytes.1 += usize::from(!received.is_running) * received.weight;
                (state.is_vacant(sequence) && (is_own || room > 0)).then_some(received)
            })
            .filter(|received| !received.is_running)
    }

    fn compute_eligible_bytes(&self, state: (&Context, u64, &Lanes)) -> usize {
        (0..self.queues.len())
            .filter(|lane| self.queues[*lane].byte_count > 0)
            .flat_map(|lane| self.iterate_eligible(state, lane))
            .map(|received| received.weight)
            .sum()
    }

    /// Returns the time in which the verifier works off its queue. What waits for room in the
    /// window is not in that queue, so a slow leader or network does not count.
    pub fn measure_delay_ms(&mut self, context: &Context, now_ms: u64, lanes: &Lanes) -> u64 {
        let queued_bytes =
            self.running_bytes + self.compute_eligible_bytes((context, now_ms, lanes));
        let (start_ms, end_bytes) = self.measurement;
        if queued_bytes == 0 || self.removed_bytes >= end_bytes {
            self.delay_ms = u64::from(queued_bytes > 0 && end_bytes > 0) * (now_ms - start_ms);
            self.measurement = (now_ms, self.removed_bytes + queued_bytes as u64);
        }
        self.delay_ms.max(now_ms - self.measurement.0)
    }

    pub fn get_deadline_ms(&self) -> Option<u64> {
        self.next_job_ms
    }

    /// Returns whether a job has a batch of the current proposal. Other jobs would take its CPU time.
    fn is_required_batch_running(&self) -> bool {
        let mut batches =
            (self.required.iter()).filter_map(|key| self.queues[key.0].batches.get(key));
        batches.any(|received| received.is_running)
    }

    /// Starts the jobs that are due. Large jobs cost less for each signature, so a job that is not
    /// full waits for more batches and for the running job, unless a vote needs it.
    pub fn start_jobs(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        lanes: &Lanes,
        demand: Demand,
    ) {
        let job_bytes = context.limits.job_bytes.clone();
        while self.running_job_count < MAX_RUNNING_JOBS {
            let required = (self.required.iter().filter(|_| demand == Demand::Vote))
                .filter_map(|key| self.find_waiting(*key))
                .filter(|received| lanes.is_required(&received.digest));
            let required_bytes: usize = required.clone().map(|received| received.weight).sum();
            let eligible_bytes = self.compute_eligible_bytes((context, now_ms, lanes));
            let required = Vec::from_iter(required.map(ReceivedBatch::get_key));
            if demand == Demand::Vote && required_bytes == 0 && self.is_required_batch_running() {
                return;
            }
            if required_bytes + eligible_bytes == 0 {
                self.next_job_ms = None;
                return;
            }
            let next_job_ms = *self
                .next_job_ms
                .get_or_insert(now_ms + context.limits.job_wait_ms);
            let is_due = match self.running_job_count {
                0 => required_bytes > 0 || demand == Demand::Proposal || now_ms >= next_job_ms,
                1 => required_bytes > 0,
                _ => false,
            };
            if !is_due && required_bytes.max(eligible_bytes) < job_bytes.start {
                return;
            }
            let backlog_bytes = usize::from(required.is_empty()) * eligible_bytes;
            let max_bytes =
                (backlog_bytes / MAX_RUNNING_JOBS).clamp(job_bytes.start, job_bytes.end);
            let groups = self.take_groups((context, now_ms, lanes), required, max_bytes);
            self.running_job_count += 1;
            start_job(context, now_ms, self.recent.clone(), groups);
        }
    }

    /// Marks about `max_bytes` as running, first of `required` and then by deficit round robin, and
    /// returns those batches by sender.
    fn take_groups(
        &mut self,
        state: (&Context, u64, &Lanes),
        required: Vec<Key>,
        max_bytes: usize,
    ) -> Vec<Group> {
        let (end_bytes, mut groups) = (self.running_bytes + max_bytes, BTreeMap::new());
        for key in required {
            if self.running_bytes < end_bytes && self.find_waiting(key).is_some() {
                self.add_to_job(state.0, &mut groups, key);
            }
        }
        let quantum_bytes = TRANSFER_BYTES.max(state.0.limits.job_bytes.start / self.queues.len());
        let mut turns =
            VecDeque::from_iter((self.next_lane..self.queues.len()).chain(0..self.next_lane));
        while self.running_bytes < end_bytes
            && let Some(lane) = turns.pop_front()
        {
            let head = self.iterate_eligible(state, lane).next();
            let head = head.map(|received| (received.get_key(), received.weight));
            let deficit_bytes = &mut self.queues[lane].deficit_bytes;
            match head {
                None => *deficit_bytes = 0,
                Some((_, weight)) if weight > *deficit_bytes => {
                    *deficit_bytes += quantum_bytes;
                    turns.push_back(lane);
                }
                Some((key, weight)) => {
                    *deficit_bytes -= weight;
                    self.add_to_job(state.0, &mut groups, key);
                    self.next_lane = lane;
                    turns.push_front(lane);
                }
            }
        }
        groups.into_values().collect()
    }

    fn add_to_job(&mut self, context: &Context, groups: &mut BTreeMap<usize, Group>, key: Key) {
        let received = self.queues[key.0]
            .batches
            .get_mut(&key)
            .expect("the batch is waiting");
        received.is_running = true;
        self.running_bytes += received.weight;
        let group = groups.entry(received.sender).or_insert_with(|| Group {
            sender: received.sender,
            is_isolated: self
                .score
                .has_sent_invalid_data(context.get_operator(received.sender)),
            positions: Vec::new(),
            batches: Vec::new(),
        });
        group.positions.push((key.0, key.1));
        group.batches.push(received.batch.clone());
    }

    /// Returns the valid batches of a finished job with their lanes, and bans the senders of invalid ones.
    pub fn finish_job(
        &mut self,
        context: &Context,
        now_ms: u64,
        result: VerifiedBatches,
    ) -> Vec<(usize, Arc<ParsedBatch>)> {
        let mut valid = Vec::new();
        if result.epoch != context.committee.epoch {
            return valid;
        }
        self.running_job_count -= 1;
        for verdict in result.verdicts {
            for (lane, sequence) in &verdict.positions {
                self.remove_batch((*lane, *sequence, verdict.sender));
            }
            if let Some(batches) = verdict.batches {
                valid.extend(verdict.positions.iter().map(|(lane, _)| *lane).zip(batches));
            } else {
                let operator = context.get_operator(verdict.sender);
                tracing::warn!(%operator, "invalid batch");
                self.score.ban_peer(now_ms, operator);
                self.extract_waiting(|received| received.sender == verdict.sender);
            }
        }
        assert!(
            self.running_job_count > 0 || self.running_bytes == 0,
            "running_bytes is {} without a running job",
            self.running_bytes
        );
        valid
    }
}
