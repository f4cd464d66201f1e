//! The requests for certified descendants of a final block, and their results.

use std::collections::BTreeMap;

use vidalia_peers::RateLimiter;
use vidalia_types::{BlockHash, Height, OperatorId};

const REQUESTS_PER_SECOND: u64 = 1;

pub(super) struct TakeoverCheck {
    pub requests: RateLimiter<OperatorId>,
    /// The `last` of each peer's unanswered request. This bounds the signature checks.
    pub requested_heights: BTreeMap<OperatorId, Height>,
    /// The block of which each peer has last sent a certified descendant.
    pub confirmed_hashes: BTreeMap<OperatorId, BlockHash>,
}

impl TakeoverCheck {
    pub fn new() -> Self {
        Self {
            requests: RateLimiter::new(REQUESTS_PER_SECOND, 1),
            requested_heights: BTreeMap::new(),
            confirmed_hashes: BTreeMap::new(),
        }
    }

    /// Returns whether the page of `peer` with this `last` answers a request for descendants.
    pub fn accept_response(&mut self, peer: OperatorId, last: Option<Height>) -> bool {
        self.requested_heights.get(&peer).copied() == last
            && self.requested_heights.remove(&peer).is_some()
    }
}
