//! Tracks the heights that peers claim, and asks for committed blocks that consensus has missed.
//!
//! Commits therefore spread without the leader. One claim suffices for a request, because a
//! leader may show a certificate to a single operator; decisions need more than `f` claims.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use vidalia_consensus::PeerSelector;
use vidalia_types::{Height, OperatorId};

use super::server::BLOCKS_PER_RESPONSE;

/// Time for a commit that a peer reports to arrive from the leader, and between requests.
const REQUEST_INTERVAL_MS: u64 = 100;
const REQUEST_TIMEOUT_MS: u64 = 400;
/// Claims older than this are ignored.
const MAX_CLAIM_AGE_MS: u64 = 2_000;

#[derive(Default)]
pub(crate) struct Follower {
    /// Each peer's committed height and when it was reported.
    claims: BTreeMap<OperatorId, (Height, u64)>,
    /// Peers that were asked for blocks, with the timeout and the height that each must deliver.
    asked: BTreeMap<OperatorId, (u64, Height)>,
    /// The own height at the last check, if a peer was ahead then.
    stalled_height: Option<Height>,
    next_request_ms: u64,
    /// The first height that this operator needs, and the peers that no longer keep it.
    pruned: (Height, BTreeSet<OperatorId>),
    pub selector: PeerSelector<OperatorId>,
}

impl Follower {
    pub fn record_claim(&mut self, now_ms: u64, peer: OperatorId, height: Height) {
        self.claims.insert(peer, (height, now_ms));
    }

    fn iterate_claims(&self, now_ms: u64) -> impl Iterator<Item = (OperatorId, Height)> {
        let recent = self
            .claims
            .iter()
            .filter(move |(_, (_, claimed_ms))| now_ms <= claimed_ms + MAX_CLAIM_AGE_MS);
        recent.map(|(peer, (height, _))| (*peer, *height))
    }

    /// Returns the number of peers that claim to have committed `height`.
    pub fn count_holders(&self, now_ms: u64, height: Height) -> usize {
        self.iterate_claims(now_ms)
            .filter(|(_, claimed)| *claimed >= height)
            .count()
    }

    /// Returns up to `count` peers that claim to have committed `height`.
    pub fn select_holders(
        &self,
        now_ms: u64,
        rng: &mut impl Rng,
        height: Height,
        count: usize,
    ) -> Vec<OperatorId> {
        let holders = self
            .iterate_claims(now_ms)
            .filter(|(_, claimed)| *claimed >= height)
            .map(|(peer, _)| peer);
        self.selector.select_peers(now_ms, rng, holders, count)
    }

    /// Returns the peers to ask now for the blocks after `committed`.
    pub fn plan_requests(
        &mut self,
        now_ms: u64,
        rng: &mut impl Rng,
        committed: Height,
    ) -> Vec<OperatorId> {
        if now_ms < self.next_request_ms {
            return Vec::new();
        }
        self.next_request_ms = now_ms + REQUEST_INTERVAL_MS;
        for (peer, _) in self
            .asked
            .extract_if(.., |_, (timeout_ms, _)| now_ms >= *timeout_ms)
        {
            self.selector.record_failure(now_ms, peer);
        }
        let is_peer_ahead = self.count_holders(now_ms, committed.get_next()) > 0;
        let was_stalled = self.stalled_height == Some(committed);
        self.stalled_height = is_peer_ahead.then_some(committed);
        if !is_peer_ahead || !was_stalled {
            return Vec::new();
        }
        let mut peers = self.select_holders(
            now_ms,
            rng,
            committed.get_next(),
            self.asked.len().min(2) + 1,
        );
        peers.retain(|peer| !self.asked.contains_key(peer));
        for peer in &peers {
            let expected = self.claims[peer]
                .0
                .min(Height(committed.0 + BLOCKS_PER_RESPONSE as u64));
            self.asked
                .insert(*peer, (now_ms + REQUEST_TIMEOUT_MS, expected));
        }
        peers
    }

    /// Returns whether blocks from `peer` are awaited.
    pub fn is_awaited(&self, peer: OperatorId) -> bool {
        self.asked.contains_key(&peer)
    }

    /// Records the response of `peer`, which is a failure unless `committed` is now as high as its
    /// claim allowed. With `has_advanced`, the next request does not wait.
    pub fn record_response(
        &mut self,
        now_ms: u64,
        peer: OperatorId,
        committed: Height,
        has_advanced: bool,
    ) {
        match self.asked.remove(&peer) {
            Some((_, expected)) if committed < expected => {
                self.selector.record_failure(now_ms, peer)
            }
            _ if has_advanced => self.selector.record_success(peer),
            _ => {}
        }
        if has_advanced {
            (self.stalled_height, self.next_request_ms) = (Some(committed), now_ms);
        }
    }

    /// Records that `peer` no longer keeps `height`, the first one that this operator lacks.
    /// Returns how many peers have said so.
    pub fn record_pruned(&mut self, now_ms: u64, peer: OperatorId, height: Height) -> usize {
        self.asked.remove(&peer);
        self.selector.record_failure(now_ms, peer);
        if self.pruned.0 != height {
            self.pruned = (height, BTreeSet::new());
        }
        self.pruned.1.insert(peer);
        self.pruned.1.len()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn prefer_honest_peer_to_one_that_sends_fewer_blocks_than_it_claims() {
        let (faulty, honest) = (OperatorId(1), OperatorId(2));
        for faulty_block_count in [0, 1] {
            let (mut follower, mut rng) = (Follower::default(), ChaCha8Rng::seed_from_u64(0));
            let mut committed = Height(0);
            follower.selector.record_failure(0, honest);
            for now_ms in (0..1_000).step_by(100) {
                follower.record_claim(now_ms, faulty, Height(10_000));
                follower.record_claim(now_ms, honest, Height(10_000));
                for peer in follower.plan_requests(now_ms, &mut rng, committed) {
                    let block_count = if peer == faulty {
                        faulty_block_count
                    } else {
                        BLOCKS_PER_RESPONSE as u64
                    };
                    committed.0 += block_count;
                    follower.record_response(now_ms, peer, committed, block_count > 0);
                }
            }
            assert!(committed.0 >= 7 * BLOCKS_PER_RESPONSE as u64, "{committed}");
        }
    }
}
