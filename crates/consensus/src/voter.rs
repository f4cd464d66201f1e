//! Validates the leader's latest proposal, waits for its batches and votes.

use std::{collections::BTreeMap, sync::Arc};

use vidalia_types::{
    BatchReference, Block, BlockHash, Height, Now, OperatorId, ParsedBatch, Round, SafetyState,
    TokenBucket, VoteData,
    limits::{MAX_CLOCK_OFFSET_MS, PERIOD_MS},
};

use crate::{
    BatchQuery, Body, Statement,
    chain::{AncestryError, Chain, Tip},
    checkpoint_pacer::{CheckpointPacer, Role},
    context::Context,
    lanes::{Lanes, Repair, Scheduler},
    ordering::may_order_batches,
    safety::{self, VoteRefusal},
};

/// A block older than this many leader timeouts gets no vote.
const MAX_AGE_TIMEOUTS: u64 = 4;
/// Votes per second beyond twice the leader's pace, and their burst; a faster leader waits.
const EXTRA_VOTES: u64 = 10;

type Batches = Vec<Arc<ParsedBatch>>;

/// Why a proposal is dropped.
#[derive(Debug, thiserror::Error)]
enum ProposalError {
    #[error(transparent)]
    Unsafe(#[from] VoteRefusal),
    #[error("the parent {0} does not descend from the last committed block")]
    ConflictingParent(BlockHash),
    #[error(
        "the parent's round {parent_round} is before round {min_round} of the last signed block"
    )]
    ParentBeforeSignedBlock {
        parent_round: Round,
        min_round: Round,
    },
    #[error("the height is {actual}, expected {expected}")]
    Height { expected: Height, actual: Height },
    #[error("the timestamp is {actual_ms}, expected at least {min_ms}")]
    Timestamp { min_ms: u64, actual_ms: u64 },
    #[error("a descendant of the final block at height {0} has content")]
    AfterFinal(Height),
    #[error("the flag activates is {0}")]
    Activation(bool),
    #[error("batch {} is not the next one of lane {}", .0.digest, .0.lane)]
    Reference(BatchReference),
    #[error("the batches before the last have {byte_count} bytes, expected fewer than {allowance}")]
    TooLarge { byte_count: usize, allowance: usize },
}

/// What a voter reads and changes.
pub(crate) struct VoteInputs<'a> {
    pub safety: &'a mut SafetyState,
    pub chain: &'a mut Chain,
    pub lanes: &'a Lanes,
    pub repair: &'a mut Repair,
    pub scheduler: &'a Scheduler,
    pub pacer: &'a CheckpointPacer,
    pub max_final_height: Height,
    pub timeout_ms: u64,
    pub min_parent_round: Round,
}

/// A proposal with a verified parent certificate.
pub(crate) struct Candidate {
    pub block: Arc<Block>,
    pub hash: BlockHash,
    pub leader: usize,
    pub has_opening: bool,
    pub needs_report: bool,
    pub received_ms: u64,
    /// From when its batches are verified beyond the window, and fetched.
    pub urgent_ms: u64,
}

pub(crate) struct Voter {
    /// The latest proposal. It is kept after the decision, because a certificate may name it.
    pub candidate: Option<Candidate>,
    /// When to request missing batches; `None` once the candidate is voted for or dropped.
    fetch_ms: Option<u64>,
    pace: TokenBucket,
    /// The time and the result of the last `fix_max_age_ms`.
    expiry: Option<(u64, u64)>,
    /// The committed height at which proposals last expired early for each peer.
    early_expiries: BTreeMap<OperatorId, Height>,
    /// Whether this operator has voted in the epoch since it started.
    pub has_voted: bool,
}

impl Voter {
    pub fn new(round_interval_ms: u64) -> Self {
        Self {
            candidate: None,
            fetch_ms: None,
            pace: TokenBucket::new(2_000 / round_interval_ms + EXTRA_VOTES, EXTRA_VOTES),
            expiry: None,
            early_expiries: BTreeMap::new(),
            has_voted: false,
        }
    }

    pub fn set_candidate(&mut self, context: &Context, candidate: Candidate) {
        self.fetch_ms = Some(candidate.urgent_ms + context.timing.vote_fetch_delay_ms);
        self.candidate = Some(candidate);
    }

    pub fn is_vote_urgent(&self, now_ms: u64) -> bool {
        self.is_undecided()
            && (self.candidate.as_ref()).is_some_and(|candidate| now_ms >= candidate.urgent_ms)
    }

    /// Returns the greatest age of a block that gets a vote.
    fn get_max_age_ms(&self, now_ms: u64, timeout_ms: u64) -> u64 {
        let promised_ms = self.expiry.map(|(at_ms, age_ms)| age_ms + now_ms - at_ms);
        (MAX_AGE_TIMEOUTS * timeout_ms).min(promised_ms.unwrap_or(u64::MAX))
    }

    /// Returns the age above which a block gets no vote, not even after `timeout_ms` has grown.
    fn fix_max_age_ms(&mut self, now_ms: u64, timeout_ms: u64) -> u64 {
        let max_age_ms = self.get_max_age_ms(now_ms, timeout_ms);
        self.expiry = Some((now_ms, max_age_ms));
        max_age_ms
    }

    /// Returns whether no block that is now `age_ms` old will get a vote. Faulty members can make
    /// `timeout_ms` grow while the quorum waits for `peer`, so the configured timeout applies for it.
    /// That may cost a slow proposal, and so happens once for each peer at each `committed_height`.
    pub fn try_expire_proposals(
        &mut self,
        context: &Context,
        now_ms: u64,
        (timeout_ms, committed_height): (u64, Height),
        (peer, age_ms): (OperatorId, u64),
    ) -> bool {
        let configured_ms = context.local.parameters.leader_timeout_ms;
        age_ms > self.fix_max_age_ms(now_ms, timeout_ms)
            || (age_ms > MAX_AGE_TIMEOUTS * configured_ms
                && self.early_expiries.insert(peer, committed_height) != Some(committed_height)
                && age_ms > self.fix_max_age_ms(now_ms, configured_ms))
    }

    pub fn is_undecided(&self) -> bool {
        self.fetch_ms.is_some()
    }

    /// Sends the last vote again, unless it only stands for a passed fence.
    pub fn resend_vote(context: &mut Context, safety: &SafetyState, leader: usize) {
        if safety.last_vote.block_hash != BlockHash::default() {
            Self::send_vote(context, safety, None, leader);
        }
    }

    /// Sends the last vote to `leader`, after `voted` and `safety` are durable.
    fn send_vote(
        context: &mut Context,
        safety: &SafetyState,
        voted: Option<crate::VotedBlock>,
        leader: usize,
    ) {
        let signature = context.sign_statement(Statement::Vote(safety.last_vote));
        context.persist_state(
            safety,
            voted,
            Some((
                leader,
                Body::Vote {
                    data: safety.last_vote,
                    signature,
                },
            )),
        );
    }

    /// Votes for the candidate if it is valid and everything that it needs has arrived.
    pub fn try_vote(&mut self, context: &mut Context, now: Now, inputs: &mut VoteInputs<'_>) {
        let Some(candidate) = self.candidate.take_if(|_| self.fetch_ms.is_some()) else {
            return;
        };
        match self.evaluate_candidate(context, now, inputs, &candidate) {
            Ok(None) => {}
            Ok(Some((data, batches))) => {
                safety::record_vote(inputs.safety, data, candidate.block.parent);
                let voted =
                    (data.block_hash == candidate.hash).then(|| (candidate.block.clone(), batches));
                if let Some((block, batches)) = voted.clone() {
                    inputs
                        .chain
                        .insert_block(candidate.hash, block, Some(batches));
                }
                Self::send_vote(context, inputs.safety, voted, candidate.leader);
                (self.fetch_ms, self.has_voted) = (None, true);
            }
            Err(error) => {
                tracing::debug!(round = %candidate.block.round, %error, "no vote");
                if matches!(
                    error,
                    ProposalError::Unsafe(VoteRefusal::Locked { .. })
                        | ProposalError::ConflictingParent(_)
                ) {
                    context.send_message(candidate.leader, Body::Certificate(inputs.chain.highest));
                }
                self.fetch_ms = None;
            }
        }
        self.candidate = Some(candidate);
    }

    /// Returns the vote and the block's batches, or `None` while the decision must wait.
    fn evaluate_candidate(
        &mut self,
        context: &mut Context,
        now: Now,
        inputs: &mut VoteInputs<'_>,
        candidate: &Candidate,
    ) -> Result<Option<(VoteData, Batches)>, ProposalError> {
        let block = &candidate.block;
        if block.activates != context.local.limits.activates {
            return Err(ProposalError::Activation(block.activates));
        }
        safety::check_vote(
            inputs.safety,
            block.round,
            block.parent.data.round,
            candidate.has_opening,
        )?;
        if !safety::covers_signed_block(block.parent.data.round, inputs.min_parent_round) {
            return Err(ProposalError::ParentBeforeSignedBlock {
                parent_round: block.parent.data.round,
                min_round: inputs.min_parent_round,
            });
        }
        let tip = match inputs.chain.compute_tip(&block.parent) {
            Ok(tip) => tip,
            Err(AncestryError::Missing(_)) => return Ok(None),
            Err(AncestryError::Conflicting) => {
                return Err(ProposalError::ConflictingParent(
                    block.parent.data.block_hash,
                ));
            }
        };
        let max_age_ms = self.get_max_age_ms(now.monotonic_ms, inputs.timeout_ms);
        check_header(
            block,
            &tip,
            compute_min_timestamp_ms(block, now, inputs.timeout_ms, max_age_ms),
        )?;
        // The leader may know a commit that is still on its way here.
        if !block.batches.is_empty()
            && !may_order_batches(block.round, inputs.chain.committed.round)
        {
            return Ok(None);
        }
        let Some(batches) =
            self.collect_batches(context, now.monotonic_ms, inputs, candidate, &tip)?
        else {
            return Ok(None);
        };
        let bytes_before_last: usize = batches
            .iter()
            .rev()
            .skip(1)
            .map(|batch| batch.get_batch().payload.len())
            .sum();
        let allowance = context
            .limits
            .compute_allowance(block.timestamp_ms - tip.position.timestamp_ms);
        if bytes_before_last >= allowance {
            return Err(ProposalError::TooLarge {
                byte_count: bytes_before_last,
                allowance,
            });
        }
        let positions = (&inputs.chain.committed, &tip.position);
        let paced_bytes =
            (inputs.pacer).compute_allowance((context, inputs.lanes), now, positions, Role::Voter);
        let is_early = (!batches.is_empty() && bytes_before_last >= paced_bytes)
            || block.timestamp_ms > now.unix_ms + MAX_CLOCK_OFFSET_MS
            || (block.is_final && block.height > inputs.max_final_height);
        let may_vote = !is_early && self.pace.try_take(now.monotonic_ms, 1);
        Ok(may_vote.then(|| {
            (
                safety::build_vote_data(block, candidate.hash, tip.is_final),
                batches,
            )
        }))
    }

    /// Returns the batches of the candidate if all are held, and otherwise requests the others.
    fn collect_batches(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        inputs: &mut VoteInputs<'_>,
        candidate: &Candidate,
        tip: &Tip,
    ) -> Result<Option<Batches>, ProposalError> {
        let (mut batches, mut missing) = (Vec::new(), Vec::new());
        let mut sequences: BTreeMap<_, _> = tip.position.lane_sequences.clone();
        for reference in &candidate.block.batches {
            let lane = context
                .committee
                .find_index(reference.lane)
                .ok_or(ProposalError::Reference(*reference))?;
            let sequence = *sequences
                .entry(reference.lane)
                .and_modify(|sequence| *sequence += 1)
                .or_insert(1);
            match inputs.lanes.find_batch(lane, sequence, &reference.digest) {
                Some(batch)
                    if (
                        batch.get_batch().header.lane,
                        batch.get_batch().header.sequence,
                    ) == (reference.lane, sequence) =>
                {
                    batches.push(batch.clone())
                }
                Some(_) => return Err(ProposalError::Reference(*reference)),
                None => missing.push((
                    lane,
                    BatchQuery {
                        lane: reference.lane,
                        sequence,
                        digest: Some(reference.digest),
                    },
                )),
            }
        }
        if missing.is_empty() {
            return Ok(Some(batches));
        }
        missing.retain(|(lane, query)| {
            (inputs.scheduler.iterate_versions(*lane, query.sequence))
                .all(|received| Some(received.digest) != query.digest)
        });
        if now_ms >= candidate.urgent_ms {
            (inputs.repair).request_proposed_batches(context, now_ms, candidate.leader, &missing);
        }
        if self.fetch_ms.is_some_and(|fetch_ms| now_ms >= fetch_ms) {
            self.fetch_ms = Some(now_ms + context.timing.vote_fetch_interval_ms);
            if !missing.is_empty() {
                let queries = missing.into_iter().map(|(_, query)| query).collect();
                (inputs.repair).request_batches(context, now_ms, candidate.leader, queries);
            }
        }
        Ok(None)
    }
}

/// Returns the oldest timestamp that `block` may have. An opening must close an overdue period.
fn compute_min_timestamp_ms(block: &Block, now: Now, timeout_ms: u64, max_age_ms: u64) -> u64 {
    let oldest_ms = now.unix_ms.saturating_sub(max_age_ms);
    if block.parent.data.round.view == block.round.view {
        return oldest_ms;
    }
    let overdue_ms = now.unix_ms.saturating_sub(timeout_ms);
    oldest_ms.max(overdue_ms - overdue_ms % PERIOD_MS)
}

fn check_header(block: &Block, tip: &Tip, min_timestamp_ms: u64) -> Result<(), ProposalError> {
    let expected = tip.position.height.get_next();
    let min_ms = min_timestamp_ms.max(tip.position.timestamp_ms + 1);
    if block.height != expected {
        Err(ProposalError::Height {
            expected,
            actual: block.height,
        })
    } else if block.timestamp_ms < min_ms {
        Err(ProposalError::Timestamp {
            min_ms,
            actual_ms: block.timestamp_ms,
        })
    } else if tip.is_final && (block.is_final || !block.batches.is_empty()) {
        Err(ProposalError::AfterFinal(tip.position.height))
    } else {
        Ok(())
    }
}
