//! The heights that peers claim to have committed.
//!
//! One claim, of any peer, makes that peer a source, because a leader may show a certificate to a
//! single operator. A decision needs the claims of `f + 1` members.

use std::collections::BTreeMap;

use vidalia_types::{Committee, Height, OperatorId, Tally};

/// Claims older than this are ignored.
const MAX_CLAIM_AGE_MS: u64 = 2_000;

#[derive(Clone, Copy)]
struct Claim {
    height: Height,
    received_ms: u64,
}

impl Claim {
    fn get_height(&self, now_ms: u64) -> Option<Height> {
        (now_ms <= self.received_ms + MAX_CLAIM_AGE_MS).then_some(self.height)
    }
}

/// The latest claim of each peer.
pub struct HeightClaims {
    peers: BTreeMap<OperatorId, Claim>,
    members: Tally<Claim>,
}

impl HeightClaims {
    pub(crate) fn new(committee: &Committee) -> Self {
        Self {
            peers: BTreeMap::new(),
            members: Tally::new(committee),
        }
    }

    pub(super) fn set_committee(&mut self, committee: &Committee) {
        self.members = committee.tally_values(self.peers.clone());
    }

    pub(crate) fn record_claim(&mut self, now_ms: u64, peer: OperatorId, height: Height) {
        let claim = Claim {
            height,
            received_ms: now_ms,
        };
        self.peers.insert(peer, claim);
        self.members.set_value(peer, claim);
    }

    /// Returns the height that `peer` claims, or 0.
    pub fn get_height(&self, now_ms: u64, peer: OperatorId) -> Height {
        let claim = self.peers.get(&peer);
        (claim.and_then(|claim| claim.get_height(now_ms))).unwrap_or_default()
    }

    /// Returns the highest height that an honest member is known to have committed, or 0.
    pub fn find_honest_height(&self, now_ms: u64) -> Height {
        let height = (self.members).find_honest_bound(|claim| claim.get_height(now_ms));
        height.unwrap_or_default()
    }

    /// Returns the peers that claim to have committed `height`.
    pub fn iterate_holders(&self, now_ms: u64, height: Height) -> impl Iterator<Item = OperatorId> {
        let claims = self.peers.iter();
        claims
            .filter_map(move |(peer, claim)| (claim.get_height(now_ms)? >= height).then_some(*peer))
    }
}
