//! Fetches batches that peers report and this operator lacks, and serves such requests.
//!
//! This keeps a batch that its owner sent to only some operators off the voting path, and lets an
//! operator assume that the leader holds every batch that it has reported for long enough.

use std::collections::BTreeMap;

use vidalia_types::{Height, TokenBucket, limits::MAX_BLOCK_BATCHES};

use super::{InFlight, Lanes, Verifier, WINDOW_BATCHES, compute_quota};
use crate::{BatchQuery, Body, PeerSelector, chain::Chain, context::Context, peers::Peers};

/// Time between scans of the peers' reports. A gap must outlast one scan before it is fetched.
const SCAN_INTERVAL_MS: u64 = 75;
const REQUEST_TIMEOUT_MS: u64 = 220;
/// Reports older than this are ignored.
const MAX_REPORT_AGE_MS: u64 = 1_000;
/// Peers that have committed this many more blocks no longer hold what this operator lacks.
const MAX_HEIGHT_LEAD: u64 = 3;
const MAX_PEERS_PER_GAP: usize = 4;
const MAX_BATCHES_PER_LANE: u64 = 8;
/// How long a relayed batch is accepted after it was requested.
const SOLICITATION_MS: u64 = 2_000;
/// Most unanswered queries that are remembered for one peer and lane.
const MAX_UNANSWERED_QUERIES: u64 = 64;
/// Multiple of a lane's window that one peer may fetch per second.
const SERVED_WINDOWS_PER_SECOND: u64 = 2;
/// Charged for each query, so that misses are limited too.
const QUERY_COST_BYTES: usize = 256;

/// The first missing batch of a lane.
struct Gap {
    sequence: u64,
    asked: Vec<usize>,
    retry_ms: u64,
}

/// The queries to one peer for one lane.
#[derive(Default)]
struct Solicitation {
    until_ms: u64,
    unanswered_count: u64,
}

/// Returns the most batches of `lane` that one request names.
fn compute_query_limit(in_flight: InFlight<'_>, lane: usize) -> u64 {
    if Some(lane) == in_flight.context.own_member {
        // A restarted owner must learn all its earlier batches before its first cut.
        WINDOW_BATCHES
    } else if in_flight.has_idle_capacity(0) {
        MAX_BATCHES_PER_LANE
    } else {
        // Relayed batches beyond the quota are dropped.
        let batch_bytes = in_flight.lanes.lanes[lane].last_held_bytes.max(1);
        MAX_BATCHES_PER_LANE.min(compute_quota(in_flight.context).div_ceil(batch_bytes) as u64)
    }
}

pub(crate) struct Repair {
    gaps: BTreeMap<usize, Gap>,
    /// Keyed by `(sender, lane)`.
    solicitations: BTreeMap<(usize, usize), Solicitation>,
    selector: PeerSelector<usize>,
    served: Vec<TokenBucket>,
    next_scan_ms: u64,
}

impl Repair {
    pub fn new(lanes: &Lanes) -> Self {
        let rate = lanes.window_bytes as u64 * SERVED_WINDOWS_PER_SECOND;
        Self {
            gaps: BTreeMap::new(),
            solicitations: BTreeMap::new(),
            selector: PeerSelector::default(),
            served: vec![TokenBucket::new(rate, rate); lanes.lanes.len()],
            next_scan_ms: 0,
        }
    }

    pub fn is_solicited(&self, now_ms: u64, sender: usize, lane: usize) -> bool {
        self.solicitations
            .get(&(sender, lane))
            .is_some_and(|solicitation| now_ms < solicitation.until_ms)
    }

    /// Counts a batch of `lane` from `sender` as a reply, however late, if a query is unanswered.
    pub fn try_record_reply(&mut self, sender: usize, lane: usize) -> bool {
        let solicitation = self.solicitations.get_mut(&(sender, lane));
        solicitation
            .filter(|solicitation| solicitation.unanswered_count > 0)
            .map(|solicitation| solicitation.unanswered_count -= 1)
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
            let solicitation = self.solicitations.entry((peer, lane)).or_default();
            solicitation.until_ms = now_ms + SOLICITATION_MS;
            solicitation.unanswered_count =
                MAX_UNANSWERED_QUERIES.min(solicitation.unanswered_count + 1);
        }
        context.send_message(peer, Body::BatchRequest(queries));
    }

    /// Requests batches that were already missing at the previous scan.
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
            let sequence = lane.held_sequence + 1;
            let claims = || {
                reports
                    .iter()
                    .map(|(peer, progress)| (*peer, progress.held_sequences[index]))
                    .filter(|(_, held)| *held >= sequence)
            };
            let in_flight = InFlight {
                context,
                lanes,
                verifier,
            };
            if claims()
                .next()
                .is_none_or(|(holder, _)| !in_flight.may_verify(holder, index, sequence))
                || lane.is_forked(now_ms)
                || !lanes.has_room(index, sequence)
            {
                self.gaps.remove(&index);
                continue;
            }
            // Fetching what only waits for verification would add load to a busy operator. An
            // invalid batch delays the fetch once, because its sender is then ignored.
            let owner = context.get_operator(index);
            let is_pending = |sender, sequence| verifier.count_pending(sender, owner, sequence) > 0;
            let asked = self.gaps.get(&index).into_iter().flat_map(|gap| &gap.asked);
            if asked
                .chain([&index])
                .any(|sender| is_pending(*sender, sequence))
            {
                continue;
            }
            let max_batch_count = compute_query_limit(in_flight, index);
            for peer in self.select_holders(
                context,
                now_ms,
                (index, sequence),
                claims().map(|(peer, _)| peer),
            ) {
                // Deferred batches are requested too, because replies are verified only in sequence.
                let missing = (sequence..sequence + max_batch_count).filter(|sequence| {
                    lanes.has_room(index, *sequence) && !is_pending(index, *sequence)
                });
                let queries = missing.map(|sequence| BatchQuery {
                    lane: owner,
                    sequence,
                    digest: None,
                });
                requests.entry(peer).or_default().extend(queries);
            }
        }
        for (peer, queries) in requests {
            self.request_batches(context, now_ms, peer, queries);
        }
    }

    /// Returns the `holders` to ask now for `sequence` of `lane`: none when the gap is first seen,
    /// and twice as many after each timeout.
    fn select_holders(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        (lane, sequence): (usize, u64),
        holders: impl Iterator<Item = usize>,
    ) -> Vec<usize> {
        let Some(gap) = self
            .gaps
            .get_mut(&lane)
            .filter(|gap| gap.sequence == sequence)
        else {
            self.gaps.insert(
                lane,
                Gap {
                    sequence,
                    asked: Vec::new(),
                    retry_ms: now_ms,
                },
            );
            return Vec::new();
        };
        if now_ms < gap.retry_ms {
            return Vec::new();
        }
        gap.asked
            .iter()
            .for_each(|peer| self.selector.record_failure(now_ms, *peer));
        let peer_count = (gap.asked.len() * 2).clamp(1, MAX_PEERS_PER_GAP);
        gap.asked = self
            .selector
            .select_peers(now_ms, &mut context.rng, holders, peer_count);
        gap.retry_ms = now_ms
            + if gap.asked.is_empty() {
                0
            } else {
                REQUEST_TIMEOUT_MS
            };
        gap.asked.clone()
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
