//! The leader of one view: opens it, proposes blocks and aggregates votes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use vidalia_crypto::ShareSet;
use vidalia_types::{
    Block, BlockHash, BlsSignature, ComplaintCertificate, Height, Multisignature, Now, Period,
    QuorumCertificate, Round, VoteData, limits::MAX_BLOCK_BATCHES,
};

use crate::{
    BatchQuery, Body, Opening, Proposal, Statement,
    chain::Chain,
    checkpoint_pacer::{CheckpointPacer, Role},
    context::Context,
    lanes::Lanes,
    omission::UrgentTimes,
    ordering::{Selector, may_order_batches},
    peers::Peers,
    safety::{MAX_OPENING_INDEX, build_vote_data},
};

/// What a leader reads to build a block.
pub(crate) struct ProposalInputs<'a> {
    pub chain: &'a Chain,
    pub lanes: &'a Lanes,
    pub peers: &'a Peers,
    pub pacer: &'a CheckpointPacer,
    pub view_certificate: ComplaintCertificate,
    pub max_final_height: Height,
    /// True while a period is late, so that no vote should wait for a batch.
    pub is_closing_urgent: bool,
    pub urgent_times: UrgentTimes,
}

/// A proposal that waits for its certificate.
struct Ballot {
    proposal: Proposal,
    data: VoteData,
    votes: ShareSet,
    last_voter: usize,
    /// How long the votes of some members have waited for batches.
    batch_waits_ms: BTreeMap<usize, u16>,
    sent_ms: u64,
    resend_ms: u64,
    /// For each lane, the voters that asked this leader for a batch of it.
    fetchers: BTreeMap<usize, BTreeSet<usize>>,
}

pub(crate) struct Leader {
    /// The round of the last proposal; index 0 before the first.
    round: Round,
    new_views: ShareSet,
    opening: Option<Multisignature>,
    ballot: Option<Ballot>,
    selector: Selector,
    /// Whether the next proposal is due at `busy_proposal_ms`, and not at `idle_proposal_ms`.
    pub is_busy: bool,
    busy_proposal_ms: u64,
    idle_proposal_ms: u64,
    /// When the outstanding proposal is certified if its round takes as long as the previous one.
    expected_certificate_ms: u64,
    last_round_ms: u64,
    /// The period of the last block of this view whose commit the peers have been told.
    announced_period: Option<Period>,
}

impl Leader {
    pub fn new(context: &Context, now_ms: u64, round: Round) -> Self {
        Self {
            round,
            new_views: ShareSet::new(),
            opening: None,
            ballot: None,
            selector: Selector::new(context, now_ms),
            is_busy: false,
            busy_proposal_ms: 0,
            idle_proposal_ms: 0,
            expected_certificate_ms: 0,
            last_round_ms: 0,
            announced_period: None,
        }
    }

    pub fn record_new_view(&mut self, member: usize, signature: BlsSignature) {
        self.new_views.insert(member, signature);
    }

    pub fn record_vote(&mut self, member: usize, data: &VoteData, signature: BlsSignature) {
        if let Some(ballot) = self.ballot.as_mut().filter(|ballot| ballot.data == *data) {
            ballot.votes.insert(member, signature);
            ballot.last_voter = member;
        }
    }

    pub fn record_batch_wait(&mut self, member: usize, round: Round, wait_ms: u16) {
        if let Some(ballot) = (self.ballot.as_mut()).filter(|ballot| ballot.data.round == round) {
            ballot.batch_waits_ms.insert(member, wait_ms);
        }
    }

    /// Returns the outstanding proposal, with every digest, if it is for the block with `hash`.
    pub fn find_proposal(&self, hash: BlockHash) -> Option<&Proposal> {
        let ballot = self.ballot.as_ref()?;
        let has_batches = !ballot.proposal.block.batches.is_empty();
        (has_batches && ballot.data.block_hash == hash).then_some(&ballot.proposal)
    }

    /// Records the `queries` of `member` for batches of the outstanding proposal, and returns whether there are any.
    pub fn record_fetch(
        &mut self,
        context: &Context,
        member: usize,
        queries: &[BatchQuery],
    ) -> bool {
        let Some(ballot) = &mut self.ballot else {
            return false;
        };
        let digests = BTreeSet::from_iter(
            queries
                .iter()
                .take(MAX_BLOCK_BATCHES)
                .filter_map(|query| query.digest),
        );
        let mut lanes = (ballot.proposal.block.batches.iter())
            .filter(|reference| digests.contains(&reference.digest))
            .filter_map(|reference| context.committee.find_index(reference.lane))
            .peekable();
        let has_any = lanes.peek().is_some();
        lanes.for_each(|lane| _ = ballot.fetchers.entry(lane).or_default().insert(member));
        has_any
    }

    /// Returns the certificate of the outstanding proposal once a quorum has voted. A lane is demoted
    /// if more voters have fetched it in a slow round than faults or packet loss explain.
    pub fn try_certify(&mut self, context: &mut Context, now_ms: u64) -> Option<QuorumCertificate> {
        let ballot = self.ballot.as_mut()?;
        let votes = context.try_aggregate(Statement::Vote(ballot.data), &mut ballot.votes)?;
        let ballot = self.ballot.take()?;
        let duration_ms = now_ms - ballot.sent_ms;
        let wait_ms = ballot.batch_waits_ms.get(&ballot.last_voter).copied();
        let durations_ms = (duration_ms, wait_ms.unwrap_or(0).into());
        (self.selector).record_round(context, now_ms, votes.signers, durations_ms);
        if duration_ms > context.timing.slow_round_ms {
            let (round, fetched_lane_count) = (ballot.data.round, ballot.fetchers.len());
            let last_voter = context.get_operator(ballot.last_voter);
            tracing::debug!(%round, duration_ms, %last_voter, fetched_lane_count, "slow round");
            for (lane, fetchers) in &ballot.fetchers {
                if context.count_members(fetchers).has_honest_member() {
                    self.selector.demote_lane(context, now_ms, *lane);
                }
            }
        }
        (self.last_round_ms, self.expected_certificate_ms) = (duration_ms, now_ms);
        Some(QuorumCertificate {
            data: ballot.data,
            votes,
        })
    }

    /// Returns whether the next proposal is sent without pacing: until the peers know a commit of
    /// this view in the current period, they cannot sign the previous period.
    fn should_skip_pacing(&self, now: Now) -> bool {
        self.announced_period
            .is_none_or(|period| period < Period::from_timestamp(now.unix_ms))
    }

    /// Broadcasts the highest certificate, which commits requests, unless a proposal soon will.
    pub fn announce_commit(&self, context: &mut Context, now: Now, chain: &Chain) {
        if !self.should_skip_pacing(now)
            && self.get_proposal_ms() >= now.monotonic_ms + context.timing.min_certificate_gain_ms
        {
            context.broadcast_message(Body::Certificate(chain.highest));
        }
    }

    /// Returns from when batches must be verified at once to reach the next proposal.
    pub fn get_preparation_ms(&self, context: &Context, now: Now) -> u64 {
        let proposal_ms = u64::from(!self.should_skip_pacing(now)) * self.get_proposal_ms();
        (proposal_ms.max(self.expected_certificate_ms)).saturating_sub(context.timing.tick_ms)
    }

    pub fn get_deadline_ms(&self) -> u64 {
        self.ballot
            .as_ref()
            .map_or(self.get_proposal_ms(), |ballot| ballot.resend_ms)
    }

    /// Returns a new proposal, which has been broadcast, if one is possible and due.
    pub fn try_propose(
        &mut self,
        context: &mut Context,
        now: Now,
        inputs: &ProposalInputs<'_>,
    ) -> Option<Proposal> {
        let parent = inputs.chain.highest;
        // A certificate above the parent of an outstanding opening comes from a locked voter, or
        // from a faulty one that tries to restart the opening before its votes arrive.
        let interval_ms = context.timing.round_ms;
        if self.ballot.as_ref().is_some_and(|ballot| {
            ballot.data.parent_round >= parent.data.round
                || now.monotonic_ms < ballot.sent_ms + interval_ms
        }) {
            self.resend_proposal(context, now.monotonic_ms);
            return None;
        }
        if self.opening.is_none() {
            self.opening =
                context.try_aggregate(Statement::NewView(self.round.view), &mut self.new_views);
            self.selector.last_quorum = self.opening?.signers;
        }
        let (round, new_views) = (self.round.get_next(), self.opening?);
        let is_opening = parent.data.round.get_next() != round;
        let is_due = self.should_skip_pacing(now) || now.monotonic_ms >= self.get_proposal_ms();
        if !is_due || parent.data.round >= round || (is_opening && round.index > MAX_OPENING_INDEX)
        {
            return None;
        }
        let (block, is_parent_final) = self.build_block(context, now, inputs, round)?;
        let hash = block.compute_hash(&context.local.registry_id);
        let data = build_vote_data(&block, hash, is_parent_final);
        let opening = is_opening.then(|| {
            Box::new(Opening {
                view_certificate: inputs.view_certificate,
                new_views,
            })
        });
        let proposal = Proposal {
            block: Arc::new(block),
            abbreviation: None,
            opening,
            needs_report: self.selector.needs_reports(context, now.monotonic_ms),
        };
        proposal.send_abbreviated(
            context,
            now.monotonic_ms,
            (inputs.lanes, inputs.peers),
            hash,
        );
        let committed = &inputs.chain.committed;
        if committed.round.view == round.view && committed.round.index > 0 {
            self.announced_period = Some(Period::from_timestamp(committed.timestamp_ms));
        }
        self.round = round;
        self.schedule_proposal(context, now);
        self.ballot = Some(Ballot {
            proposal: proposal.clone(),
            data,
            votes: ShareSet::new(),
            last_voter: 0,
            batch_waits_ms: BTreeMap::new(),
            sent_ms: now.monotonic_ms,
            resend_ms: now.monotonic_ms + context.timing.resend_ms,
            fetchers: BTreeMap::new(),
        });
        Some(proposal)
    }

    /// Idle proposals fall on multiples of the round interval and on each period boundary. A busy one
    /// follows its predecessor after half an interval, or as soon as that is certified.
    fn schedule_proposal(&mut self, context: &Context, now: Now) {
        let (timing, now_ms) = (&context.timing, now.monotonic_ms);
        let until_boundary_ms = Period::from_timestamp(now.unix_ms).get_end_ms() - now.unix_ms;
        self.idle_proposal_ms =
            now_ms + (timing.round_ms - now.unix_ms % timing.round_ms).min(until_boundary_ms);
        self.busy_proposal_ms = now_ms + timing.round_ms.div_ceil(2).min(until_boundary_ms);
        self.expected_certificate_ms = now_ms + self.last_round_ms;
    }

    fn get_proposal_ms(&self) -> u64 {
        match self.is_busy {
            true => self.busy_proposal_ms,
            false => self.idle_proposal_ms,
        }
    }

    /// Returns the block for `round` and whether its parent is final, if the ancestry is known.
    fn build_block(
        &mut self,
        context: &Context,
        now: Now,
        inputs: &ProposalInputs<'_>,
        round: Round,
    ) -> Option<(Block, bool)> {
        let tip = inputs.chain.compute_tip(&inputs.chain.highest).ok()?;
        let timestamp_ms = now.unix_ms.max(tip.position.timestamp_ms + 1);
        let is_saturated = inputs.peers.is_quorum_saturated(context, now.monotonic_ms);
        // Even reported batches delay the closing of a period in a new view, or without spare CPU time.
        let has_spare_time = !is_saturated && inputs.chain.committed.round.view == round.view;
        if is_saturated {
            self.selector.record_saturation(context, now.monotonic_ms);
        }
        let batches = if tip.is_final
            || (inputs.is_closing_urgent && !has_spare_time)
            || !may_order_batches(round, inputs.chain.committed.round)
        {
            Vec::new()
        } else {
            let allowance = context
                .limits
                .compute_allowance(timestamp_ms - tip.position.timestamp_ms);
            let allowance = allowance.min(inputs.pacer.compute_allowance(
                (context, inputs.lanes),
                now,
                (&inputs.chain.committed, &tip.position),
                Role::Leader,
            ));
            self.selector.select_batches(
                context,
                now.monotonic_ms,
                (inputs.lanes, inputs.peers, inputs.urgent_times),
                &tip.position,
                (allowance, inputs.is_closing_urgent),
            )
        };
        let block = Block {
            epoch: context.committee.epoch,
            round,
            height: tip.position.height.get_next(),
            timestamp_ms,
            proposer: context.local.id,
            parent: inputs.chain.highest,
            is_final: tip.position.height < inputs.max_final_height && !tip.is_final,
            activates: context.local.limits.activates,
            batches,
        };
        Some((block, tip.is_final))
    }

    fn resend_proposal(&mut self, context: &mut Context, now_ms: u64) {
        let Some(ballot) = self
            .ballot
            .as_mut()
            .filter(|ballot| now_ms >= ballot.resend_ms)
        else {
            return;
        };
        ballot.resend_ms = now_ms + context.timing.resend_ms;
        ballot.votes.mark_overdue();
        for member in
            (0..context.get_member_count()).filter(|member| !ballot.votes.contains(*member))
        {
            context.send_message(member, Body::Proposal(ballot.proposal.clone()));
        }
    }
}
