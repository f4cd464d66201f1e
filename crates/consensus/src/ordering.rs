//! Which batches a block may contain, and which ones a leader chooses.

use vidalia_types::{
    BatchReference, ChainPosition, Period, Round,
    limits::{MAX_BLOCK_BATCHES, PERIOD_MS},
};

use crate::{
    context::Context,
    lanes::{Lane, Lanes, Slot},
    omission::UrgentTimes,
    peers::Peers,
    unreported_limit::UnreportedLimit,
};

/// Views after that of the last commit in which blocks may have batches.
const MAX_UNCOMMITTED_VIEWS: u64 = 3;
/// Rounds after which a view has committed a block, unless it is opened again.
const ROUNDS_UNTIL_COMMIT: u64 = 2;
/// The hold time and the wait for reports fall by this percentage of the elapsed time.
const HOLD_DECAY_PERCENT: u64 = 40;

/// Returns whether a block of `round` may have batches, if the last committed one is of
/// `committed_round`. This bounds the bytes that voters log between two commits.
pub(crate) fn may_order_batches(round: Round, committed_round: Round) -> bool {
    let view_count = round.view.0.saturating_sub(committed_round.view.0);
    view_count == 0 || (view_count <= MAX_UNCOMMITTED_VIEWS && round.index <= ROUNDS_UNTIL_COMMIT)
}

/// Iterates over the held batches of `lane`, each with its sequence and the time by which an equal
/// share of the ordering rate would have carried it.
fn iterate_due_times<'a>(
    context: &Context,
    lane: &'a Lane,
) -> impl Iterator<Item = (u64, u64, &'a Slot)> {
    lane.iterate_held()
        .scan(lane.served_ms, |due_ms, (sequence, slot)| {
            *due_ms = slot.held_ms.max(*due_ms) + context.limits.compute_service_ms(slot.weight);
            Some((sequence, *due_ms, slot))
        })
}

/// A leader's choice of batches. The receivers' schedulers have already shared the capacity among
/// the lanes, so it takes every batch that voters hold, and the earliest due ones if they exceed a block.
///
/// A vote waits for every batch, and a commit for two votes. The leader therefore *holds* each batch
/// back for a time, which grows by what batches add to every slow round and falls steadily. At its limit, it
/// orders only what voters report, so that rounds stay quick and the backlog waits in the lanes.
pub(crate) struct Selector {
    /// Until when each lane is ordered only from reports.
    demoted_until_ms: Vec<u64>,
    /// When the hold time reaches 0.
    hold_end_ms: u64,
    /// The period of the last batch of a throttled lane.
    forked_batch_period: Option<Period>,
    /// Bytes by which the last batches of earlier blocks exceeded their allowances.
    excess_bytes: usize,
    /// Bitmap of the members that formed the last quorum, and will probably form the next.
    pub last_quorum: u128,
    /// How long a ready batch waits for the reports of that quorum, as of `certified_ms`.
    grace_ms: u64,
    unreported: UnreportedLimit,
    certified_ms: u64,
}

impl Selector {
    /// Starts with the longest hold time, because a new leader inherits a backlog.
    pub fn new(context: &Context, now_ms: u64) -> Self {
        Self {
            demoted_until_ms: vec![0; context.get_member_count()],
            hold_end_ms: now_ms + context.timing.hold_limit_ms.end * 100 / HOLD_DECAY_PERCENT,
            forked_batch_period: None,
            excess_bytes: 0,
            last_quorum: 0,
            grace_ms: context.timing.repair_grace_ms,
            unreported: UnreportedLimit::new(context),
            certified_ms: now_ms,
        }
    }

    /// Records a round that `signers` certified. A long one shows that a needed voter is behind the
    /// quorum of reports, which may include members that do not vote. Its last vote has waited
    /// `batch_wait_ms`; no hold time would have saved the rest, as on a machine that was stopped.
    pub fn record_round(
        &mut self,
        context: &Context,
        now_ms: u64,
        signers: u128,
        (duration_ms, batch_wait_ms): (u64, u64),
    ) {
        let (timing, min_ms) = (&context.timing, context.timing.repair_grace_ms);
        let excess_ms = duration_ms
            .saturating_sub(timing.slow_round_ms)
            .min(batch_wait_ms);
        let hold_ms = (self.get_hold_ms(now_ms) + excess_ms).min(timing.hold_limit_ms.end);
        self.hold_end_ms = now_ms + hold_ms * 100 / HOLD_DECAY_PERCENT;
        self.last_quorum = signers;
        self.unreported
            .record_round(context, batch_wait_ms.min(duration_ms));
        let elapsed_ms = now_ms - std::mem::replace(&mut self.certified_ms, now_ms);
        self.grace_ms = (2 * duration_ms)
            .max(
                self.grace_ms
                    .saturating_sub(elapsed_ms * HOLD_DECAY_PERCENT / 100),
            )
            .clamp(min_ms, 2 * min_ms);
    }

    /// Sets the longest hold time, because each vote would wait for a queue of verification jobs.
    pub fn record_saturation(&mut self, context: &Context, now_ms: u64) {
        self.hold_end_ms = now_ms + context.timing.hold_limit_ms.end * 100 / HOLD_DECAY_PERCENT;
    }

    /// Orders `lane` only from reports for a while, because its owner has not reached the voters.
    pub fn demote_lane(&mut self, context: &Context, now_ms: u64, lane: usize) {
        self.demoted_until_ms[lane] = now_ms + context.timing.demotion_ms;
    }

    fn get_hold_ms(&self, now_ms: u64) -> u64 {
        self.hold_end_ms.saturating_sub(now_ms) * HOLD_DECAY_PERCENT / 100
    }

    fn is_optimistic(&self, context: &Context, now_ms: u64, lane: usize) -> bool {
        self.get_hold_ms(now_ms) < context.timing.hold_limit_ms.start
            && now_ms >= self.demoted_until_ms[lane]
    }

    pub fn needs_reports(&self, context: &Context, now_ms: u64) -> bool {
        !(0..self.demoted_until_ms.len()).all(|lane| self.is_optimistic(context, now_ms, lane))
    }

    /// Iterates over the batches of `lane` that voters can be expected to hold: what the last quorum reports
    /// or, since some of those may lie, what has been ready for a while. If no quorum of *voters* holds a
    /// ready batch, a needed one is behind and would delay the round, so the batch waits until it is `urgent`.
    /// Each has its due time, and whether the last quorum reports it.
    fn iterate_orderable<'a>(
        &self,
        context: &Context,
        now_ms: u64,
        (lanes, peers, urgent): (&'a Lanes, &Peers, UrgentTimes),
        (lane, ordered_sequence): (usize, u64),
    ) -> impl Iterator<Item = (u64, bool, &'a Slot)> {
        let state = &lanes.lanes[lane];
        let reports = lanes.iterate_reports(context, peers, lane).enumerate();
        let by_last_quorum = reports.filter(|(member, _)| self.last_quorum >> member & 1 == 1);
        let reported_sequence = by_last_quorum.map(|(_, sequence)| sequence).min();
        let voter_sequence = lanes.find_quorum_sequence(context, peers, lane, |member| {
            peers.is_voter(&context.timing, member)
        });
        iterate_due_times(context, state)
            .skip_while(move |(sequence, _, _)| *sequence <= ordered_sequence)
            .take_while(move |(sequence, due_ms, slot)| {
                let is_due = |ready_ms: u64| match *sequence <= voter_sequence {
                    true => now_ms >= ready_ms + self.grace_ms,
                    false => {
                        ready_ms.max(*due_ms) < urgent.due_ms
                            || (*sequence == state.committed_sequence + 1
                                && state.find_stall_start_ms(ready_ms) < Some(urgent.stalled_ms))
                    }
                };
                // Voters receive a large batch at very different times.
                let is_small = slot.weight <= context.limits.own_batch_bytes * 5 / 2;
                let is_aged = now_ms >= slot.held_ms + self.get_hold_ms(now_ms);
                Some(*sequence) <= reported_sequence
                    || slot.ready_ms.is_some_and(is_due)
                    || (is_small && is_aged && self.is_optimistic(context, now_ms, lane))
                    || state.is_forked(now_ms)
            })
            .map(move |(sequence, due_ms, slot)| {
                (due_ms, Some(sequence) <= reported_sequence, slot)
            })
    }

    /// Returns whether the block after `parent` may have a batch of a throttled lane.
    fn try_take_forked_batch(&mut self, context: &Context, parent: &ChainPosition) -> bool {
        let period = Period::from_timestamp(parent.timestamp_ms);
        let offset_ms = parent.timestamp_ms % PERIOD_MS + context.timing.round_ms;
        context.timing.forked_batch_ms.contains(&offset_ms)
            && self.forked_batch_period.replace(period) != Some(period)
    }

    /// Chooses the batches of a block with `allowance` on top of `parent`. If it `is_urgent`, no vote
    /// should wait for one of them.
    pub fn select_batches(
        &mut self,
        context: &Context,
        now_ms: u64,
        (lanes, peers, urgent): (&Lanes, &Peers, UrgentTimes),
        parent: &ChainPosition,
        (allowance, is_urgent): (usize, bool),
    ) -> Vec<BatchReference> {
        let mut candidates = Vec::new();
        for lane in 0..context.get_member_count() {
            let ordered_sequence = parent.lane_sequences.get(&context.get_operator(lane));
            let position = (lane, ordered_sequence.copied().unwrap_or(0));
            let batches = self.iterate_orderable(context, now_ms, (lanes, peers, urgent), position);
            candidates.extend(
                batches.map(|(due_ms, is_reported, slot)| (due_ms, lane, is_reported, slot)),
            );
        }
        candidates.sort_by_key(|(due_ms, ..)| *due_ms);
        let (mut references, mut byte_count, mut has_forked_lane) = (Vec::new(), 0, false);
        self.unreported.used_bytes = 0;
        for (due_ms, lane, is_reported, slot) in candidates {
            if !is_reported && (is_urgent || self.unreported.is_reached()) {
                continue;
            }
            // The excess of a large batch must not delay the lanes that stay within their shares.
            let exceeds_share = due_ms > now_ms;
            let charged_bytes = byte_count + usize::from(exceeds_share) * self.excess_bytes;
            if charged_bytes >= allowance || references.len() == MAX_BLOCK_BATCHES {
                break;
            }
            // Even after its penalty, all the batches of a lane may be forks.
            let state = &lanes.lanes[lane];
            if state.was_forked_recently(now_ms) {
                if has_forked_lane
                    || (state.is_forked(now_ms) && !self.try_take_forked_batch(context, parent))
                {
                    continue;
                }
                has_forked_lane = true;
            }
            references.push(BatchReference {
                lane: context.get_operator(lane),
                digest: slot.batch.get_digest(),
            });
            byte_count += slot.weight;
            self.unreported.used_bytes += usize::from(!is_reported) * slot.weight;
        }
        self.excess_bytes = (self.excess_bytes + byte_count).saturating_sub(allowance);
        references
    }
}
