//! Fetches batches that peers report and this operator lacks, and serves such requests.
//!
//! This keeps a batch that its owner sent to only some operators off the voting path, and lets an
//! operator assume that the leader holds every batch that it has reported for long enough.

use std::collections::{BTreeMap, VecDeque};

use rand::RngExt;
use vidalia_peers::{FetchLimits, Fetcher, Verdict};
use vidalia_types::{
    Height, OperatorId, Tally,
    limits::{MAX_BLOCK_BATCHES, MAX_OPERATORS},
};

use super::{Lanes, Scheduler, neighbors::Neighbors, serving::ServingLimits};
use crate::{
    BatchQuery, Body, Progress, chain::Chain, context::Context, latency::Latency,
    limits::MAX_LANE_BATCHES, peers::Peers,
};

/// A batch is *overdue* once an honest peer has reported it for this many scans. It is then fetched
/// although its lane advances, or an owner could delay the leader alone and so frame it.
const OVERDUE_SCANS: usize = 4;
/// Peers that have committed this many more blocks no longer hold what this operator lacks.
const MAX_HEIGHT_LEAD: u64 = 3;
/// Most batches of a lane that are requested before any is overdue.
const MAX_EARLY_QUERIES: u64 = 8;
/// The batches after the held ones of a lane that a neighbor's report can cause to be requested.
const MAX_REPORTED_QUERIES: u64 = 3;
/// Packet loss explains this many missing batches, or one for each fourth lane.
const MIN_LOSS_GAPS: usize = 4;
/// Most unanswered queries that are remembered for one peer and lane.
const MAX_UNANSWERED_QUERIES: u64 = 2 * MAX_LANE_BATCHES;

/// A request for batches of one lane.
struct LaneRequest {
    /// The sequence up to which the peer must deliver.
    owed_sequence: u64,
    deadline_ms: u64,
    /// Whether a batch has arrived, and whether the fetcher has accepted that as the response.
    has_reply: bool,
    is_accepted: bool,
}

/// What is requested for one lane in this scan.
struct Plan {
    queries: Vec<BatchQuery>,
    owed_sequence: u64,
    /// The sequence up to which each peer that is ahead reports to hold the lane.
    claims: Tally<u64>,
}

/// A lane of which peers report more than this operator holds.
#[derive(Default)]
struct Gap {
    /// The first missing sequence.
    sequence: u64,
    /// For each recent scan, the highest sequence that an honest peer reported; oldest first.
    honest_sequences: VecDeque<u64>,
    /// The latest request to each member, until the lane has the batches that one of them owes.
    requests: BTreeMap<usize, LaneRequest>,
}

impl Gap {
    /// Records the `claims` of this scan, and returns the highest overdue sequence.
    fn record_claims(&mut self, claims: &Tally<u64>) -> u64 {
        let honest_sequence = claims.find_honest_bound(|held| Some(*held)).unwrap_or(0);
        self.honest_sequences.push_back(honest_sequence);
        if self.honest_sequences.len() <= OVERDUE_SCANS {
            return 0;
        }
        self.honest_sequences.pop_front().unwrap_or(0)
    }

    /// Returns whether a request has timed out, and none to `owner` is within its deadline.
    fn needs_retry(&self, now_ms: u64, owner: usize) -> bool {
        let is_expired = |request: &LaneRequest| now_ms >= request.deadline_ms;
        self.requests.values().any(is_expired) && self.requests.get(&owner).is_none_or(is_expired)
    }
}

/// The queries to one peer for one lane.
#[derive(Default)]
struct PendingRequest {
    until_ms: u64,
    unanswered_count: u64,
}

pub(crate) struct Repair {
    gaps: BTreeMap<usize, Gap>,
    /// Keyed by `(sender, lane)`.
    pending_requests: BTreeMap<(usize, usize), PendingRequest>,
    /// Its items are lanes.
    fetcher: Fetcher<usize>,
    pub neighbors: Neighbors,
    pub serving: ServingLimits,
    next_scan_ms: u64,
}

impl Repair {
    pub fn new(context: &mut Context) -> Self {
        // The timeout is fixed, because the deadline of the leader depends on it. One peer may be
        // the only holder for every lane.
        let limits = FetchLimits {
            min_timeout_ms: context.timing.repair_timeout_ms,
            max_timeout_ms: context.timing.repair_timeout_ms,
            max_pause_ms: context.timing.max_repair_pause_ms,
            min_window: MAX_OPERATORS,
            max_window: MAX_OPERATORS,
            max_fanout: 6,
        };
        Self {
            gaps: BTreeMap::new(),
            pending_requests: BTreeMap::new(),
            fetcher: Fetcher::new(
                limits,
                &context.committee,
                context.local.id,
                context.rng.random(),
            ),
            neighbors: Neighbors::new(context.get_member_count()),
            serving: ServingLimits::new(context),
            next_scan_ms: 0,
        }
    }

    pub fn is_requested(&self, now_ms: u64, sender: usize, lane: usize) -> bool {
        self.pending_requests
            .get(&(sender, lane))
            .is_some_and(|pending_request| now_ms < pending_request.until_ms)
    }

    /// Counts a batch of `lane` from `sender` as a reply, however late, if a query is unanswered.
    pub fn try_record_reply(&mut self, now_ms: u64, sender: usize, lane: usize) -> bool {
        self.neighbors.record_reply(now_ms, sender);
        if let Some(request) =
            (self.gaps.get_mut(&lane)).and_then(|gap| gap.requests.get_mut(&sender))
        {
            request.has_reply = true;
        }
        let pending_request = self.pending_requests.get_mut(&(sender, lane));
        pending_request
            .filter(|pending_request| pending_request.unanswered_count > 0)
            .map(|pending_request| pending_request.unanswered_count -= 1)
            .is_some()
    }

    /// Asks `peer` for `queries`.
    pub fn request_batches(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        peer: usize,
        queries: Vec<BatchQuery>,
    ) {
        for lane in queries
            .iter()
            .filter_map(|query| context.committee.find_index(query.lane))
        {
            let pending_request = self.pending_requests.entry((peer, lane)).or_default();
            pending_request.until_ms = now_ms + context.timing.relay_window_ms;
            pending_request.unanswered_count =
                MAX_UNANSWERED_QUERIES.min(pending_request.unanswered_count + 1);
        }
        context.send_message(peer, Body::BatchRequest(queries));
    }

    /// Asks two neighbors for each of `queries`, the batches of a proposal that have not arrived.
    pub fn request_proposed_batches(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        leader: usize,
        queries: &[(usize, BatchQuery)],
    ) {
        let sources = (2, |member| member != leader);
        self.request_from_neighbors(context, now_ms, queries, sources);
    }

    /// Asks `peer`, if it is a neighbor, for the next batches that its `progress` reports.
    pub fn request_reported_batches(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        (lanes, scheduler): (&Lanes, &Scheduler),
        (peer, progress): (usize, &Progress),
    ) {
        if !self.neighbors.contains_member(peer) {
            return;
        }
        let mut queries = Vec::new();
        for (index, (lane, reported)) in
            lanes.lanes.iter().zip(&progress.held_sequences).enumerate()
        {
            let quota_bytes = context.limits.quota_bytes;
            if *reported <= lane.held_sequence
                || lanes.compute_room(context, now_ms, index, quota_bytes, (0, 0)) == 0
            {
                continue;
            }
            let last = (lane.held_sequence + MAX_REPORTED_QUERIES).min(*reported);
            let missing = (lane.held_sequence + 1..=last)
                .filter(|sequence| scheduler.is_missing(lanes, index, *sequence));
            queries.extend(missing.map(|sequence| {
                let (lane, digest) = (context.get_operator(index), None);
                (
                    index,
                    BatchQuery {
                        lane,
                        sequence,
                        digest,
                    },
                )
            }));
        }
        self.request_from_neighbors(context, now_ms, &queries, (1, |member| member == peer));
    }

    /// Packet loss leaves few gaps. Many show that this operator or its link is behind, and
    /// second copies would delay it further.
    fn request_from_neighbors(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        queries: &[(usize, BatchQuery)],
        sources: (usize, impl Fn(usize) -> bool),
    ) {
        if queries.len() > MIN_LOSS_GAPS.max(context.get_member_count() / 4) {
            return;
        }
        for (peer, queries) in (self.neighbors).assign_queries(context, now_ms, queries, sources) {
            self.request_batches(context, now_ms, peer, queries);
        }
    }

    /// Requests batches that are overdue, or for which a lane has waited since the previous scan.
    pub fn scan_lanes(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        (lanes, scheduler): (&Lanes, &Scheduler),
        (peers, latency): (&Peers, &Latency),
        committed_height: Height,
    ) {
        if now_ms < self.next_scan_ms {
            return;
        }
        self.next_scan_ms = now_ms + context.timing.repair_scan_ms;
        self.neighbors
            .update_links(context, now_ms, |context, member| {
                (latency.find_link_round_trip_ms(context, now_ms, member))
                    .filter(|_| !scheduler.is_banned(context, now_ms, member))
            });
        let reports: Vec<_> = peers
            .iterate_live(now_ms, context.timing.max_report_age_ms)
            .filter(|(peer, _)| !scheduler.is_banned(context, now_ms, *peer))
            .filter(|(_, progress)| {
                progress.committed_height.0 <= committed_height.0 + MAX_HEIGHT_LEAD
            })
            .collect();
        let mut plans = BTreeMap::new();
        for (index, lane) in lanes.lanes.iter().enumerate() {
            let mut claims = (reports.iter())
                .map(|(peer, progress)| (*peer, progress.held_sequences[index]))
                .filter(|(_, held)| *held > lane.held_sequence)
                .peekable();
            self.judge_requests(context, now_ms, (lanes, scheduler), index);
            let room = match claims.peek() {
                // An owner that has lost its log must learn all its earlier batches before its first cut.
                Some(_) if Some(index) == context.own_member => usize::MAX,
                Some(_) => scheduler.compute_room(
                    context,
                    now_ms,
                    lanes,
                    index,
                    context.limits.quota_bytes,
                ),
                None => 0,
            };
            if room == 0 || !lane.is_vacant(lane.held_sequence + 1) {
                self.gaps.remove(&index);
                self.fetcher.remove_item(&index);
                continue;
            }
            let claims = claims.map(|(peer, held)| (context.get_operator(peer), held));
            let claims = context.committee.tally_values(claims);
            if let Some(plan) = self.plan_request(context, (lanes, scheduler), index, room, claims)
            {
                self.fetcher.add_item(index);
                plans.insert(index, plan);
            }
        }
        for (peer, queries) in self.assign_requests(context, now_ms, &plans) {
            self.request_batches(context, now_ms, peer, queries);
        }
    }

    /// Tells the fetcher which peers have delivered what they owe of `lane`, and which only a part.
    fn judge_requests(
        &mut self,
        context: &Context,
        now_ms: u64,
        (lanes, scheduler): (&Lanes, &Scheduler),
        lane: usize,
    ) {
        let Some(gap) = self.gaps.get_mut(&lane) else {
            return;
        };
        let held_sequence = lanes.lanes[lane].held_sequence;
        let is_met = |request: &LaneRequest| request.owed_sequence <= held_sequence;
        for (member, request) in &mut gap.requests {
            let peer = context.get_operator(*member);
            let is_pending = (scheduler.iterate_versions(lane, held_sequence + 1))
                .any(|received| received.sender == *member);
            if request.has_reply || is_pending {
                request.is_accepted |= self.fetcher.accept_response(now_ms, peer, &lane);
            }
            if now_ms >= request.deadline_ms
                && scheduler
                    .iterate_versions(lane, held_sequence + 1)
                    .next()
                    .is_none()
                && !is_met(request)
                && std::mem::take(&mut request.is_accepted)
            {
                self.fetcher
                    .record_verdict(now_ms, peer, &lane, Verdict::Incomplete);
            }
        }
        if gap.requests.values().any(is_met) {
            self.fetcher.remove_item(&lane);
            for (member, request) in std::mem::take(&mut gap.requests) {
                if request.is_accepted && is_met(&request) {
                    self.fetcher.record_verdict(
                        now_ms,
                        context.get_operator(member),
                        &lane,
                        Verdict::Complete,
                    );
                }
            }
        }
    }

    /// Updates the gap of `lane` with `claims`, and returns what to request within `room` bytes:
    /// nothing while the lane advances and no batch is overdue.
    fn plan_request(
        &mut self,
        context: &Context,
        (lanes, scheduler): (&Lanes, &Scheduler),
        lane: usize,
        room: usize,
        claims: Tally<u64>,
    ) -> Option<Plan> {
        let (owner, first) = (
            context.get_operator(lane),
            lanes.lanes[lane].held_sequence + 1,
        );
        let gap = self.gaps.entry(lane).or_default();
        let last_overdue = gap.record_claims(&claims);
        // Fetching what only waits for verification would add load to a busy operator. An
        // invalid batch delays the fetch once, because its sender is then ignored.
        let is_missing = |sequence: &u64| scheduler.is_missing(lanes, lane, *sequence);
        let compute_last = |is_overdue: bool| {
            let is_unlimited = is_overdue || Some(lane) == context.own_member;
            let max_count = if is_unlimited {
                MAX_LANE_BATCHES
            } else {
                MAX_EARLY_QUERIES
            };
            first - 1
                + max_count.min(room.div_ceil(lanes.lanes[lane].last_held_bytes.max(1)) as u64)
        };
        let (last, owed_sequence) =
            match (first..=last_overdue.min(compute_last(true))).rfind(is_missing) {
                Some(last) => (last, last),
                None if !is_missing(&first) => return None,
                None if gap.sequence == first => (compute_last(false), first),
                None => {
                    gap.sequence = first;
                    return None;
                }
            };
        let queries = (first..=last)
            .filter(is_missing)
            .map(|sequence| BatchQuery {
                lane: owner,
                sequence,
                digest: None,
            });
        Some(Plan {
            queries: queries.collect(),
            owed_sequence,
            claims,
        })
    }

    /// Returns the queries of `plans` that are due for each member.
    fn assign_requests(
        &mut self,
        context: &Context,
        now_ms: u64,
        plans: &BTreeMap<usize, Plan>,
    ) -> BTreeMap<usize, Vec<BatchQuery>> {
        let find_owed_sequence = |peer: OperatorId, lane: &usize| {
            let plan = plans.get(lane)?;
            Some(plan.owed_sequence.min(*plan.claims.get_value(peer)?))
        };
        // Byzantine peers can be most of the full holders, so a retry also asks partial ones.
        let is_source = |peer, lane: &usize| {
            find_owed_sequence(peer, lane).is_some_and(|sequence| {
                sequence == plans[lane].owed_sequence || !self.gaps[lane].requests.is_empty()
            })
        };
        let mut assigned_lanes = BTreeMap::<usize, Vec<usize>>::new();
        for (peer, lane) in self.fetcher.poll_requests(now_ms, usize::MAX, is_source) {
            let source = context
                .committee
                .find_index(peer)
                .zip(find_owed_sequence(peer, &lane));
            let (member, owed_sequence) = source.expect("a source is a member with a claim");
            let request = LaneRequest {
                owed_sequence,
                deadline_ms: now_ms + context.timing.repair_timeout_ms,
                has_reply: false,
                is_accepted: false,
            };
            self.gaps
                .entry(lane)
                .or_default()
                .requests
                .insert(member, request);
            assigned_lanes.entry(member).or_default().push(lane);
        }
        // An owner may be the only holder of its lane. That lane comes first, or large batches of
        // other lanes could use up the owner's serving rate in every request.
        let requests = assigned_lanes.into_iter().map(|(member, mut lanes)| {
            if !lanes.contains(&member)
                && find_owed_sequence(context.get_operator(member), &member).is_some()
                && self.gaps[&member].needs_retry(now_ms, member)
            {
                lanes.push(member);
            }
            lanes.sort_by_key(|lane| *lane != member);
            let queries = lanes.iter().flat_map(|lane| &plans[lane].queries);
            (member, queries.copied().collect())
        });
        requests.collect()
    }

    /// Sends `peer` the batches of `queries` that this operator holds, within the rate limit.
    /// `is_vote_awaited` says that a round waits for them.
    pub fn serve_batches(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        (lanes, chain): (&Lanes, &Chain),
        peer: usize,
        queries: &[BatchQuery],
        is_vote_awaited: bool,
    ) {
        for query in queries.iter().take(MAX_BLOCK_BATCHES) {
            let lane = context.committee.find_index(query.lane);
            let Some(lane) = lane.filter(|_| {
                self.serving
                    .try_charge_query(context, now_ms, peer, is_vote_awaited)
            }) else {
                return;
            };
            let batch = match &query.digest {
                Some(digest) => lanes.find_batch(lane, query.sequence, digest).or_else(|| {
                    chain
                        .iterate_voted_batches()
                        .find(|batch| batch.get_digest() == *digest)
                }),
                None => lanes.lanes[lane]
                    .get_slot(query.sequence)
                    .map(|slot| &slot.batch),
            };
            if let Some(batch) = batch {
                let byte_count = batch.get_batch().payload.len();
                (self.serving).charge_batch(context, now_ms, peer, is_vote_awaited, byte_count);
                context.send_message(peer, Body::Batch(batch.get_batch().clone()));
            }
        }
    }
}
