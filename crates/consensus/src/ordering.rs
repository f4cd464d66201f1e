//! Which batches a block may contain, and which ones a leader chooses.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap, VecDeque},
};

use vidalia_types::{
    BatchReference, ChainPosition, Round,
    limits::{MAX_BATCH_BYTES, MAX_BLOCK_BATCHES, MAX_BLOCK_BYTES},
};

use crate::{
    context::{Context, compute_ordered_bytes},
    lanes::{EqualShare, Lanes, Slot, compute_service_ms},
    peers::Peers,
};

/// A block may use the ordering rate of at most this many round intervals.
const MAX_ALLOWANCE_INTERVALS: u64 = 3;
/// Batches that the equal shares of all lanes cover in a round interval: at least two for each.
const SHARED_BATCHES_PER_ROUND: usize = MAX_BLOCK_BATCHES / 2;
/// Views after that of the last commit in which blocks may have batches.
const MAX_UNCOMMITTED_VIEWS: u64 = 3;
/// Rounds after which a view has committed a block, unless it is opened again.
const ROUNDS_UNTIL_COMMIT: u64 = 2;

/// Returns whether a block of `round` may have batches, if the last committed one is of
/// `committed_round`. This bounds the bytes that voters log between two commits.
pub(crate) fn may_order_batches(round: Round, committed_round: Round) -> bool {
    let view_count = round.view.0.saturating_sub(committed_round.view.0);
    view_count == 0 || (view_count <= MAX_UNCOMMITTED_VIEWS && round.index <= ROUNDS_UNTIL_COMMIT)
}

/// Returns the payload bytes after which a block, `elapsed_ms` after its parent, is full. Its
/// last batch may end beyond that.
pub(crate) fn compute_allowance(context: &Context, elapsed_ms: u64) -> usize {
    let elapsed_ms = elapsed_ms.min(context.timing.round_ms * MAX_ALLOWANCE_INTERVALS);
    compute_ordered_bytes(&context.local.parameters, elapsed_ms)
        .clamp(1, MAX_BLOCK_BYTES - MAX_BATCH_BYTES)
}

/// Returns the bytes that the batch in `slot` takes from its lane's share. The minimum keeps the
/// small batches of a third of the lanes, bursts included, below `MAX_BLOCK_BATCHES`.
pub(crate) fn compute_charge(context: &Context, slot: &Slot) -> usize {
    let round_bytes = compute_allowance(context, context.timing.round_ms);
    slot.get_weight()
        .max(round_bytes / SHARED_BATCHES_PER_ROUND)
}

/// Returns the sequence up to which each member reports to hold `lane`.
pub(crate) fn collect_reports(
    context: &Context,
    (lanes, peers): (&Lanes, &Peers),
    lane: usize,
) -> Vec<u64> {
    let get_report = |member| match peers.get_progress(member) {
        _ if Some(member) == context.own_member => lanes.lanes[lane].held_sequence,
        progress => progress.map_or(0, |progress| progress.held_sequences[lane]),
    };
    (0..context.get_member_count()).map(get_report).collect()
}

/// Returns the highest sequence that a quorum of `reports` reaches.
pub(crate) fn find_quorum_sequence(context: &Context, mut reports: Vec<u64>) -> u64 {
    *reports
        .select_nth_unstable(context.committee.get_fault_limit())
        .1
}

fn build_reference(context: &Context, lane: usize, slot: &Slot) -> BatchReference {
    BatchReference {
        lane: context.get_operator(lane),
        digest: slot.batch.get_digest(),
    }
}

/// Returns the first sequence of `lane` that `parent` has not ordered.
fn get_next_sequence(context: &Context, parent: &ChainPosition, lane: usize) -> u64 {
    let sequence = parent.lane_sequences.get(&context.get_operator(lane));
    sequence.copied().unwrap_or(0) + 1
}

/// Returns the lane that has been starved for longest, and its next batch, which is within `limits`.
///
/// The bursts of other lanes' equal shares can fill every block, and each new leader grants them
/// again. The waiting time therefore comes from `lanes`, which outlasts a view.
fn find_starved_lane<'a>(
    context: &Context,
    now_ms: u64,
    lanes: &'a Lanes,
    parent: &ChainPosition,
    limits: &[u64],
) -> Option<(usize, &'a Slot)> {
    let heads = lanes.lanes.iter().enumerate().filter_map(|(lane, state)| {
        let (head, sequence) = (state.get_head()?, state.committed_sequence + 1);
        let service_ms = compute_service_ms(context, head.get_weight());
        let starved_ms = state.get_waiting_since_ms()? + service_ms + context.timing.starvation_ms;
        let is_starved = now_ms >= starved_ms
            && sequence == get_next_sequence(context, parent, lane)
            && sequence <= limits[lane]
            && !state.is_forked(now_ms);
        is_starved.then_some((starved_ms, (lane, head)))
    });
    Some(heads.min_by_key(|(starved_ms, _)| *starved_ms)?.1)
}

#[derive(Clone, Default)]
struct LaneShare {
    /// Virtual finish time of the lane's last ordered batch, in bytes (start-time fair queueing).
    virtual_finish: u64,
    equal_share: EqualShare,
    demoted_until_ms: u64,
    /// The highest sequence that a quorum has reported, as of the last few proposals.
    reported: VecDeque<(u64, u64)>,
}

/// A leader's choice of batches, fair among lanes.
///
/// It is optimistic, and orders whatever the leader holds, until a round is slow. It then orders
/// only what voters report, so that rounds stay quick and the backlog waits in the lanes.
pub(crate) struct Selector {
    shares: Vec<LaneShare>,
    virtual_time: u64,
    next_forked_batch_ms: u64,
    /// Bytes by which the last batches of earlier blocks exceeded their allowances.
    excess_bytes: usize,
    /// Until when every lane counts as demoted.
    pessimistic_until_ms: u64,
    /// Bitmap of the members that formed the last quorum, and will probably form the next.
    pub last_quorum: u128,
}

impl Selector {
    /// Returns a pessimistic selector, because a new leader inherits a backlog.
    pub fn new(context: &Context, now_ms: u64) -> Self {
        Self {
            shares: vec![LaneShare::default(); context.get_member_count()],
            virtual_time: 0,
            next_forked_batch_ms: 0,
            excess_bytes: 0,
            pessimistic_until_ms: now_ms + context.timing.pessimistic_ms,
            last_quorum: 0,
        }
    }

    /// Records a slow round, in which voters fetched batches of `fetched_lanes`.
    pub fn record_slow_round(
        &mut self,
        context: &Context,
        now_ms: u64,
        fetched_lanes: &BTreeSet<usize>,
    ) {
        self.pessimistic_until_ms = now_ms + context.timing.pessimistic_ms;
        for lane in fetched_lanes {
            self.shares[*lane].demoted_until_ms = now_ms + context.timing.demotion_ms;
        }
    }

    pub fn needs_reports(&self, now_ms: u64) -> bool {
        now_ms < self.pessimistic_until_ms
            || self
                .shares
                .iter()
                .any(|share| now_ms < share.demoted_until_ms)
    }

    /// Returns the highest sequence of `lane` that voters can be expected to hold: what the last
    /// quorum reports or, since some of those may lie, what any quorum has reported for a while.
    fn compute_limit(
        &mut self,
        context: &Context,
        now_ms: u64,
        lanes: &Lanes,
        peers: &Peers,
        lane: usize,
    ) -> u64 {
        let (share, held) = (&mut self.shares[lane], lanes.lanes[lane].held_sequence);
        if lanes.lanes[lane].has_large_batch(context) {
            // Voters receive a large batch at very different times.
            share.demoted_until_ms = share
                .demoted_until_ms
                .max(now_ms + context.timing.pessimistic_ms);
        }
        if now_ms >= share.demoted_until_ms.max(self.pessimistic_until_ms)
            || lanes.lanes[lane].is_forked(now_ms)
        {
            return held;
        }
        let reports = collect_reports(context, (lanes, peers), lane);
        let by_last_quorum = (0..reports.len())
            .filter(|member| self.last_quorum >> member & 1 == 1)
            .map(|member| reports[member])
            .min();
        let by_any_quorum = find_quorum_sequence(context, reports);
        let is_backlogged = lanes.lanes[lane]
            .get_slot(by_any_quorum.saturating_add(1))
            .is_some_and(|slot| now_ms > slot.available_ms + context.timing.max_report_delay_ms);
        if is_backlogged && now_ms < self.pessimistic_until_ms && now_ms >= share.demoted_until_ms {
            self.pessimistic_until_ms = now_ms + context.timing.pessimistic_ms;
        }
        share.reported.push_back((now_ms, by_any_quorum));
        let is_repaired =
            |(reported_ms, _): &(u64, u64)| now_ms >= reported_ms + context.timing.repair_grace_ms;
        while share.reported.get(1).is_some_and(is_repaired) {
            share.reported.pop_front();
        }
        let after_grace = share
            .reported
            .front()
            .filter(|entry| is_repaired(entry))
            .map(|(_, sequence)| *sequence);
        after_grace.max(by_last_quorum).unwrap_or(0).min(held)
    }

    /// Chooses the batches of a block with `allowance` on top of `parent`.
    pub fn select_batches(
        &mut self,
        context: &Context,
        now_ms: u64,
        (lanes, peers): (&Lanes, &Peers),
        parent: &ChainPosition,
        allowance: usize,
    ) -> Vec<BatchReference> {
        let mut candidates = BinaryHeap::new();
        let (mut references, mut byte_count) = (Vec::new(), 0);
        let limits: Vec<_> = (0..context.get_member_count())
            .map(|lane| self.compute_limit(context, now_ms, lanes, peers, lane))
            .collect();
        let starved = find_starved_lane(context, now_ms, lanes, parent, &limits);
        if let Some((lane, slot)) = starved {
            references.push(build_reference(context, lane, slot));
            byte_count += slot.get_weight();
        }
        for (lane, limit) in limits.into_iter().enumerate() {
            let is_starved = starved.is_some_and(|(starved_lane, _)| starved_lane == lane);
            let mut sequence = get_next_sequence(context, parent, lane) + u64::from(is_starved);
            let (share, state) = (&mut self.shares[lane], &lanes.lanes[lane]);
            share.virtual_finish = share.virtual_finish.max(self.virtual_time);
            while let Some(slot) = state.get_slot(sequence)
                && sequence <= limit
                && !state.is_forked(now_ms)
                && byte_count < allowance
                && references.len() < MAX_BLOCK_BATCHES
                && share
                    .equal_share
                    .try_take_bytes(context, now_ms, compute_charge(context, slot))
            {
                references.push(build_reference(context, lane, slot));
                byte_count += slot.get_weight();
                share.virtual_finish += compute_charge(context, slot) as u64;
                sequence += 1;
            }
            candidates.push(Reverse((share.virtual_finish, lane, sequence, limit)));
        }
        // The excess of a large batch must not delay the lanes that stay within their shares.
        byte_count += self.excess_bytes;
        while let Some(Reverse((start, lane, sequence, limit))) = candidates.pop() {
            if byte_count >= allowance || references.len() == MAX_BLOCK_BATCHES {
                break;
            }
            let Some(slot) = lanes.lanes[lane]
                .get_slot(sequence)
                .filter(|_| sequence <= limit)
            else {
                continue;
            };
            if lanes.lanes[lane].is_forked(now_ms) {
                if now_ms < self.next_forked_batch_ms {
                    continue;
                }
                self.next_forked_batch_ms = now_ms + context.timing.forked_batch_interval_ms;
            }
            references.push(build_reference(context, lane, slot));
            byte_count += slot.get_weight();
            self.virtual_time = start;
            self.shares[lane].virtual_finish = start + compute_charge(context, slot) as u64;
            candidates.push(Reverse((
                self.shares[lane].virtual_finish,
                lane,
                sequence + 1,
                limit,
            )));
        }
        if byte_count < allowance {
            // No lane competed for this block, so none is in debt for it.
            let finishes = self.shares.iter().map(|share| share.virtual_finish);
            self.virtual_time = finishes.fold(self.virtual_time, u64::max);
        }
        self.excess_bytes = byte_count.saturating_sub(allowance);
        references
    }
}
