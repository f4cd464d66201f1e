//! Signature checks of received batches, combined across lanes.

use std::{collections::BTreeMap, sync::Arc};

use rand::RngExt;
use vidalia_crypto::{SignatureBatch, SignatureScheme};
use vidalia_peers::PeerScore;
use vidalia_types::{
    BATCH_NAMESPACE, Batch, BatchDigest, BatchHeader, Committee, Epoch, Job, OperatorId,
    ParsedBatch, Queue, REQUEST_NAMESPACE, RegistryId,
};

use super::{EqualShare, Lanes, intake::compute_weight, recent::SharedRequests};
use crate::context::{Action, Context};

/// Bytes at which a job is full: about 2,000 requests, beyond which the cost per signature no
/// longer falls. A larger job would only delay the batches that a vote waits for.
const JOB_BYTES: usize = 280 * 1024;
const MAX_RUNNING_JOBS: usize = 4;
/// Most batches of one sender that wait for a verdict.
const MAX_PENDING_BATCHES: usize = 512;

#[derive(Default)]
struct Sender {
    /// Header and weight of each batch that waits for a verdict.
    pending: BTreeMap<BatchDigest, (BatchHeader, usize)>,
    /// Virtual finish time of the sender's last queued batch, in bytes (self-clocked fair queueing).
    virtual_finish: u64,
    equal_share: EqualShare,
}

/// The batches that one sender contributed to a job.
struct Group {
    sender: usize,
    is_isolated: bool,
    digests: Vec<BatchDigest>,
    batches: Vec<Batch>,
}

/// The parameters of one job.
struct JobParameters {
    scheme: Arc<dyn SignatureScheme>,
    committee: Arc<Committee>,
    /// An operator outside the committee checks only the owners' signatures. It neither votes nor
    /// serves lanes, and executes only batches that a quorum has verified.
    is_member: bool,
    recent: SharedRequests,
    now_ms: u64,
    seed: [u8; 32],
}

struct Verdict {
    sender: usize,
    digests: Vec<BatchDigest>,
    /// `None` if any batch of the sender is invalid.
    batches: Option<Vec<Arc<ParsedBatch>>>,
}

/// The result of a verification job.
pub struct VerifiedBatches {
    epoch: Epoch,
    verdicts: Vec<Verdict>,
    /// The signatures that the job has checked.
    pub signature_count: usize,
}

pub(crate) struct Verifier {
    recent: SharedRequests,
    senders: BTreeMap<usize, Sender>,
    /// Bans the senders of invalid batches. Their batches are verified apart from the others from
    /// then on, so that they cannot make a combined check fail again.
    score: PeerScore,
    /// Waiting batches by virtual finish time and sender, each with whether it exceeds its
    /// sender's equal share.
    queue: BTreeMap<(u64, usize), (BatchDigest, Batch, bool)>,
    virtual_time: u64,
    /// Weight of the batches that wait for a verdict, in total and by lane.
    pub pending_bytes: usize,
    lane_bytes: BTreeMap<OperatorId, usize>,
    queued_bytes: usize,
    next_job_ms: u64,
    running_job_count: usize,
}

impl Verifier {
    pub fn new(recent: SharedRequests) -> Self {
        Self {
            recent,
            senders: BTreeMap::new(),
            score: PeerScore::default(),
            queue: BTreeMap::new(),
            virtual_time: 0,
            pending_bytes: 0,
            lane_bytes: BTreeMap::new(),
            queued_bytes: 0,
            next_job_ms: 0,
            running_job_count: 0,
        }
    }

    /// Queues `batch` unless `sender` is penalized or has `max_bytes` waiting already. Its own
    /// and its relayed batches count separately, because faulty owners control the latter.
    pub fn try_enqueue_batch(
        &mut self,
        context: &Context,
        now_ms: u64,
        sender: usize,
        digest: BatchDigest,
        batch: Batch,
        max_bytes: usize,
    ) -> bool {
        let state = self.senders.entry(sender).or_default();
        let is_relayed = |header: &BatchHeader| header.lane != context.get_operator(sender);
        let sizes = (state.pending.values())
            .filter(|(header, _)| is_relayed(header) == is_relayed(&batch.header))
            .map(|(_, size)| size);
        let is_full =
            sizes.clone().count() >= MAX_PENDING_BATCHES || sizes.sum::<usize>() >= max_bytes;
        let is_banned = self.score.is_banned(now_ms, context.get_operator(sender));
        if is_full || is_banned || state.pending.contains_key(&digest) {
            return !is_full && !is_banned;
        }
        let weight = compute_weight(&batch.payload);
        state.pending.insert(digest, (batch.header, weight));
        if self.queue.is_empty() {
            self.next_job_ms = now_ms + context.timing.tick_ms;
        }
        self.queued_bytes += batch.payload.len();
        self.pending_bytes += weight;
        *self.lane_bytes.entry(batch.header.lane).or_default() += weight;
        let byte_count = size_of::<Batch>() + batch.payload.len();
        state.virtual_finish = state.virtual_finish.max(self.virtual_time) + byte_count as u64;
        let is_excess = !state
            .equal_share
            .try_take_bytes(context, now_ms, byte_count);
        self.queue
            .insert((state.virtual_finish, sender), (digest, batch, is_excess));
        true
    }

    /// Returns the weight of the batches of `lane` that wait for a verdict, from all senders.
    pub fn get_lane_bytes(&self, lane: OperatorId) -> usize {
        self.lane_bytes.get(&lane).copied().unwrap_or(0)
    }

    /// Returns whether a batch with `digest` from `sender` waits for a verdict.
    pub fn is_pending(&self, sender: usize, digest: &BatchDigest) -> bool {
        self.senders
            .get(&sender)
            .is_some_and(|state| state.pending.contains_key(digest))
    }

    /// Returns the number of batches from `sender` for `sequence` of `lane` that wait for a verdict.
    pub fn count_pending(&self, sender: usize, lane: OperatorId, sequence: u64) -> usize {
        let pending = self
            .senders
            .get(&sender)
            .into_iter()
            .flat_map(|state| state.pending.values());
        pending
            .filter(|(header, _)| (header.lane, header.sequence) == (lane, sequence))
            .count()
    }

    pub fn get_deadline_ms(&self) -> Option<u64> {
        (!self.queue.is_empty() && self.running_job_count < MAX_RUNNING_JOBS)
            .then_some(self.next_job_ms)
    }

    /// Starts jobs while enough is queued or has waited, or if `is_urgent` and none is running.
    pub fn try_start_jobs(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        lanes: &Lanes,
        is_urgent: bool,
    ) {
        while self.get_deadline_ms().is_some_and(|deadline_ms| {
            now_ms >= deadline_ms
                || self.queued_bytes >= JOB_BYTES
                || (is_urgent && self.running_job_count == 0)
        }) {
            let groups = self.take_groups(context, lanes);
            self.start_job(context, now_ms, groups);
        }
    }

    /// Removes one job's batches from the queue: those that the proposal names, then those within
    /// an equal share, then in fair order.
    fn take_groups(&mut self, context: &Context, lanes: &Lanes) -> Vec<Group> {
        let mut keys: Vec<_> = self
            .queue
            .iter()
            .map(|(key, (digest, _, is_excess))| (!lanes.is_required(digest), *is_excess, *key))
            .collect();
        keys.sort_unstable();
        let remaining_bytes = self.queued_bytes.checked_sub(JOB_BYTES);
        let mut groups = BTreeMap::new();
        for (is_optional, is_excess, (virtual_finish, sender)) in keys {
            let (digest, batch, _) = self
                .queue
                .remove(&(virtual_finish, sender))
                .expect("the key is queued");
            self.queued_bytes -= batch.payload.len();
            if is_optional && is_excess {
                self.virtual_time = virtual_finish;
            }
            let group = groups.entry(sender).or_insert_with(|| Group {
                sender,
                is_isolated: self
                    .score
                    .has_sent_invalid_data(context.get_operator(sender)),
                digests: Vec::new(),
                batches: Vec::new(),
            });
            group.digests.push(digest);
            group.batches.push(batch);
            if Some(self.queued_bytes) <= remaining_bytes {
                break;
            }
        }
        if self.queue.is_empty() {
            let finishes = self.senders.values().map(|state| state.virtual_finish);
            self.virtual_time = finishes.fold(self.virtual_time, u64::max);
        }
        groups.into_values().collect()
    }

    fn start_job(&mut self, context: &mut Context, now_ms: u64, groups: Vec<Group>) {
        self.running_job_count += 1;
        let registry_id = context.local.registry_id;
        let parameters = JobParameters {
            scheme: context.local.scheme.clone(),
            committee: context.committee.clone(),
            is_member: context.committee.find_index(context.local.id).is_some(),
            recent: self.recent.clone(),
            now_ms,
            seed: context.rng.random(),
        };
        let job = Job::new(Queue::Verify, "verify_batches", move || {
            verify_groups(&registry_id, &parameters, groups)
        });
        context.actions.push(Action::Run(job));
    }

    /// Returns the valid batches of a finished job, and penalizes the senders of invalid ones.
    pub fn finish_job(
        &mut self,
        context: &Context,
        now_ms: u64,
        result: VerifiedBatches,
    ) -> Vec<(usize, Arc<ParsedBatch>)> {
        if result.epoch != context.committee.epoch {
            return Vec::new();
        }
        self.running_job_count -= 1;
        let mut valid = Vec::new();
        for Verdict {
            sender,
            digests,
            batches,
        } in result.verdicts
        {
            let state = self.senders.entry(sender).or_default();
            for (header, size) in digests
                .iter()
                .filter_map(|digest| state.pending.remove(digest))
            {
                self.pending_bytes -= size;
                *self.lane_bytes.entry(header.lane).or_default() -= size;
            }
            if let Some(batches) = batches {
                valid.extend(batches.into_iter().map(|batch| (sender, batch)));
            } else {
                tracing::warn!(operator = %context.get_operator(sender), "invalid batch");
                self.score.ban_peer(now_ms, context.get_operator(sender));
            }
        }
        valid
    }
}

/// Checks all groups in one combined verification, and each group alone only if that fails.
fn verify_groups(
    registry_id: &RegistryId,
    parameters: &JobParameters,
    groups: Vec<Group>,
) -> VerifiedBatches {
    let mut parsed: Vec<_> = groups
        .into_iter()
        .map(
            |Group {
                 sender,
                 is_isolated,
                 digests,
                 batches,
             }| {
                let batches = batches
                    .into_iter()
                    .map(|batch| ParsedBatch::parse(registry_id, batch).ok().map(Arc::new))
                    .collect();
                (
                    is_isolated,
                    Verdict {
                        sender,
                        digests,
                        batches,
                    },
                )
            },
        )
        .collect();
    let combined = parsed
        .iter()
        .filter(|(is_isolated, _)| !is_isolated)
        .flat_map(|(_, verdict)| verdict.batches.iter().flatten());
    let mut signature_count = 0;
    let is_combined_valid = verify_batches(parameters, combined, &mut signature_count);
    for (_, verdict) in parsed
        .iter_mut()
        .filter(|(is_isolated, _)| *is_isolated || !is_combined_valid)
    {
        verdict
            .batches
            .take_if(|batches| !verify_batches(parameters, batches.iter(), &mut signature_count));
    }
    VerifiedBatches {
        epoch: parameters.committee.epoch,
        signature_count,
        verdicts: parsed.into_iter().map(|(_, verdict)| verdict).collect(),
    }
}

/// Checks the owners' signatures, and once each request that is not known to be valid.
fn verify_batches<'a>(
    parameters: &JobParameters,
    batches: impl Iterator<Item = &'a Arc<ParsedBatch>>,
    signature_count: &mut usize,
) -> bool {
    let (mut signatures, mut batches) = (SignatureBatch::new(), Vec::from_iter(batches));
    for batch in &batches {
        let Some(owner) = parameters
            .committee
            .find_member(batch.get_batch().header.lane)
        else {
            return false;
        };
        signatures.add(
            &owner.identity_key,
            BATCH_NAMESPACE,
            &batch.get_digest().0,
            &batch.get_batch().signature,
        );
    }
    batches.retain(|_| parameters.is_member);
    let insertion = (parameters.recent.lock()).insert_batches(parameters.now_ms, &batches);
    let requests = batches.iter().flat_map(|batch| batch.iterate_requests());
    for ((id, request), _) in requests
        .zip(&insertion.are_new)
        .filter(|(_, is_new)| **is_new)
    {
        signatures.add(
            &request.get_public_key(),
            REQUEST_NAMESPACE,
            &id.0,
            &request.get_signature(),
        );
    }
    *signature_count += signatures.len();
    let is_valid = parameters.scheme.verify_batch(signatures, parameters.seed);
    if is_valid {
        parameters.recent.lock().mark_valid(insertion);
    }
    is_valid
}
