//! Fetches batches that peers report and this operator lacks, and serves such requests.
//!
//! This keeps a batch that its owner sent to only some operators off the voting path, and lets an
//! operator assume that the leader holds every batch that it has reported for long enough.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use vidalia_types::{Height, TokenBucket, limits::MAX_BLOCK_BATCHES};

use super::{InFlight, Lanes, Verifier, WINDOW_BATCHES, compute_quota};
use crate::{BatchQuery, Body, PeerSelector, chain::Chain, context::Context, peers::Peers};

/// Time between scans of the peers' reports. A gap must outlast one scan before it is fetched.
const SCAN_INTERVAL_MS: u64 = 75;
/// A batch is *overdue* once an honest peer has reported it for this many scans. It is then fetched
/// although its lane advances, or an owner could delay the leader alone and so frame it.
const OVERDUE_SCANS: usize = 4;
const REQUEST_TIMEOUT_MS: u64 = 220;
/// Reports older than this are ignored.
const MAX_REPORT_AGE_MS: u64 = 1_000;
/// Peers that have committed this many more blocks no longer hold what this operator lacks.
const MAX_HEIGHT_LEAD: u64 = 3;
/// Most peers that are asked for all overdue batches; half as many may be asked for a part.
const MAX_FULL_HOLDERS: usize = 4;
const MAX_BATCHES_PER_LANE: u64 = 8;
/// How long a relayed batch is accepted after it was requested.
const PENDING_REQUEST_MS: u64 = 2_000;
/// Most unanswered queries that are remembered for one peer and lane.
const MAX_UNANSWERED_QUERIES: u64 = 2 * WINDOW_BATCHES;
/// Multiple of a lane's window that one peer may fetch per second.
const SERVED_WINDOWS_PER_SECOND: u64 = 2;
/// Charged for each query, so that misses are limited too.
const QUERY_COST_BYTES: usize = 256;

/// A peer, and the sequence up to which it reports to hold a lane.
type Claim = (usize, u64);

/// A lane of which peers report more than this operator holds.
#[derive(Default)]
struct Gap {
    /// The first missing sequence.
    sequence: u64,
    /// For each recent scan, the highest sequence that an honest peer reported; oldest first.
    honest_sequences: VecDeque<u64>,
    /// The peers of the last request, each with the sequence up to which it must deliver.
    asked: Vec<Claim>,
    retry_ms: u64,
}

impl Gap {
    /// Records the `claims` of this scan, and returns the highest overdue sequence.
    fn record_claims(&mut self, claims: &[Claim], fault_limit: usize) -> u64 {
        let mut sequences: Vec<_> = claims.iter().map(|(_, held)| *held).collect();
        let index = sequences.len().checked_sub(fault_limit + 1);
        let honest_sequence = index.map_or(0, |index| *sequences.select_nth_unstable(index).1);
        self.honest_sequences.push_back(honest_sequence);
        if self.honest_sequences.len() <= OVERDUE_SCANS {
            return 0;
        }
        self.honest_sequences.pop_front().unwrap_or(0)
    }
}

/// The queries to one peer for one lane.
#[derive(Default)]
struct PendingRequest {
    until_ms: u64,
    unanswered_count: u64,
}

/// Returns the most batches of `lane` that one request names.
fn compute_query_limit(in_flight: InFlight<'_>, lane: usize, is_overdue: bool) -> u64 {
    // Without idle capacity, relayed batches beyond the quota are dropped.
    let batch_bytes = in_flight.lanes.lanes[lane].last_held_bytes.max(1);
    let quota_count = compute_quota(in_flight.context).div_ceil(batch_bytes) as u64;
    if Some(lane) == in_flight.context.own_member {
        // A restarted owner must learn all its earlier batches before its first cut.
        WINDOW_BATCHES
    } else if is_overdue {
        WINDOW_BATCHES.min(quota_count)
    } else if in_flight.has_idle_capacity(0) {
        MAX_BATCHES_PER_LANE
    } else {
        MAX_BATCHES_PER_LANE.min(quota_count)
    }
}

pub(crate) struct Repair {
    gaps: BTreeMap<usize, Gap>,
    /// Keyed by `(sender, lane)`.
    pending_requests: BTreeMap<(usize, usize), PendingRequest>,
    selector: PeerSelector<usize>,
    served: Vec<TokenBucket>,
    next_scan_ms: u64,
}

impl Repair {
    pub fn new(lanes: &Lanes) -> Self {
        let rate = lanes.window_bytes as u64 * SERVED_WINDOWS_PER_SECOND;
        Self {
            gaps: BTreeMap::new(),
            pending_requests: BTreeMap::new(),
            selector: PeerSelector::default(),
            served: vec![TokenBucket::new(rate, rate); lanes.lanes.len()],
            next_scan_ms: 0,
        }
    }

    pub fn is_requested(&self, now_ms: u64, sender: usize, lane: usize) -> bool {
        self.pending_requests
            .get(&(sender, lane))
            .is_some_and(|pending_request| now_ms < pending_request.until_ms)
    }

    /// Counts a batch of `lane` from `sender` as a reply, however late, if a query is unanswered.
    pub fn try_record_reply(&mut self, sender: usize, lane: usize) -> bool {
        let pending_request = self.pending_requests.get_mut(&(sender, lane));
        pending_request
            .filter(|pending_request| pending_request.unanswered_count > 0)
            .map(|pending_request| pending_request.unanswered_count -= 1)
            .is_some()
    }

    /// Records that `sender` relayed a valid batch.
    pub fn record_delivery(&mut self, sender: usize) {
        self.selector.record_success(sender);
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
            pending_request.until_ms = now_ms + PENDING_REQUEST_MS;
            pending_request.unanswered_count =
                MAX_UNANSWERED_QUERIES.min(pending_request.unanswered_count + 1);
        }
        context.send_message(peer, Body::BatchRequest(queries));
    }

    /// Requests batches that are overdue, or for which a lane has waited since the previous scan.
    pub fn scan_lanes(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        (lanes, verifier): (&Lanes, &Verifier),
        peers: &Peers,
        committed_height: Height,
    ) {
        if now_ms < self.next_scan_ms {
            return;
        }
        self.next_scan_ms = now_ms + SCAN_INTERVAL_MS;
        let reports: Vec<_> = peers
            .iterate_live(now_ms, MAX_REPORT_AGE_MS)
            .filter(|(_, progress)| {
                progress.committed_height.0 <= committed_height.0 + MAX_HEIGHT_LEAD
            })
            .collect();
        let mut requests = BTreeMap::<usize, Vec<BatchQuery>>::new();
        for (index, lane) in lanes.lanes.iter().enumerate() {
            let claims: Vec<Claim> = (reports.iter())
                .map(|(peer, progress)| (*peer, progress.held_sequences[index]))
                .filter(|(_, held)| *held > lane.held_sequence)
                .collect();
            let in_flight = InFlight {
                context,
                lanes,
                verifier,
            };
            let sequence = lane.held_sequence + 1;
            if (claims.first())
                .is_none_or(|(holder, _)| !in_flight.may_verify(*holder, index, sequence))
                || lane.is_forked(now_ms)
                || !lanes.has_room(index, sequence)
            {
                self.gaps.remove(&index);
                continue;
            }
            let Some((queries, owed_sequence)) = self.plan_request(in_flight, index, &claims)
            else {
                continue;
            };
            for peer in self.select_holders(context, now_ms, (index, owed_sequence), &claims) {
                requests.entry(peer).or_default().extend(&queries);
            }
        }
        for (peer, queries) in requests {
            self.request_batches(context, now_ms, peer, queries);
        }
    }

    /// Updates the gap of `lane` with `claims`, and returns the queries and the highest sequence
    /// that a peer must deliver. There are none while the lane advances and no batch is overdue.
    fn plan_request(
        &mut self,
        in_flight: InFlight<'_>,
        lane: usize,
        claims: &[Claim],
    ) -> Option<(Vec<BatchQuery>, u64)> {
        let InFlight {
            context,
            lanes,
            verifier,
        } = in_flight;
        let (owner, first) = (
            context.get_operator(lane),
            lanes.lanes[lane].held_sequence + 1,
        );
        let gap = self.gaps.entry(lane).or_default();
        gap.asked
            .retain(|(_, owed_sequence)| first <= *owed_sequence);
        let last_overdue = gap.record_claims(claims, context.committee.get_fault_limit());
        // Fetching what only waits for verification would add load to a busy operator. An
        // invalid batch delays the fetch once, because its sender is then ignored.
        let is_pending = |sender, sequence| verifier.count_pending(sender, owner, sequence) > 0;
        if gap.asked.iter().any(|(peer, _)| is_pending(*peer, first)) {
            return None;
        }
        // Deferred batches are requested too, because replies are verified only in sequence.
        let is_missing =
            |sequence: &u64| lanes.has_room(lane, *sequence) && !is_pending(lane, *sequence);
        let compute_last =
            |is_overdue| first - 1 + compute_query_limit(in_flight, lane, is_overdue);
        let (last, owed_sequence) =
            match (first..=last_overdue.min(compute_last(true))).rfind(is_missing) {
                Some(last) => (last, last),
                None if !is_missing(&first) => return None,
                None if gap.sequence == first => (compute_last(false), first),
                None => {
                    gap.sequence = first;
                    gap.asked.clear();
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
        Some((queries.collect(), owed_sequence))
    }

    /// Returns the peers to ask now for `lane` up to `owed_sequence`: more after each timeout.
    fn select_holders(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        (lane, owed_sequence): (usize, u64),
        claims: &[Claim],
    ) -> Vec<usize> {
        let gap = self.gaps.entry(lane).or_default();
        if !gap.asked.is_empty() && now_ms < gap.retry_ms {
            return Vec::new();
        }
        for (peer, _) in &gap.asked {
            self.selector.record_failure(now_ms, *peer);
        }
        let peer_count = (gap.asked.len() * 2).clamp(1, MAX_FULL_HOLDERS);
        let mut select_peers = |range: Range<u64>, count| {
            let holders = (claims.iter()).filter_map(|(peer, held)| {
                range.contains(&owed_sequence.min(*held)).then_some(*peer)
            });
            self.selector
                .select_peers(now_ms, &mut context.rng, holders, count)
        };
        // Byzantine peers can be most of the full holders or most of the partial ones, so a retry asks both.
        let mut peers = select_peers(owed_sequence..u64::MAX, peer_count);
        peers.extend(select_peers(
            0..owed_sequence,
            (peer_count / 2).max(peer_count - peers.len()),
        ));
        gap.asked = claims
            .iter()
            .filter(|(peer, _)| peers.contains(peer))
            .map(|(peer, held)| (*peer, owed_sequence.min(*held)))
            .collect();
        gap.retry_ms = now_ms + REQUEST_TIMEOUT_MS;
        peers
    }

    /// Sends `peer` the batches of `queries` that this operator holds, within the rate limit.
    pub fn serve_batches(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        (lanes, chain): (&Lanes, &Chain),
        peer: usize,
        queries: &[BatchQuery],
    ) {
        for query in queries.iter().take(MAX_BLOCK_BATCHES) {
            let Some(lane) = context
                .committee
                .find_index(query.lane)
                .filter(|_| self.served[peer].try_take(now_ms, QUERY_COST_BYTES))
            else {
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
                self.served[peer].charge(batch.get_batch().payload.len());
                context.send_message(peer, Body::Batch(batch.get_batch().clone()));
            }
        }
    }
}
