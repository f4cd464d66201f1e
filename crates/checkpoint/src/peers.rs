//! Per-sender buffers and rate limits.

use std::collections::{BTreeMap, VecDeque};

use vidalia_peers::{PeerScore, RateLimiter};
use vidalia_types::{Committee, OperatorId, limits::MAX_OPERATORS};

use crate::Share;

/// Most senders outside the committee that have state. Further ones are ignored in this epoch.
const MAX_NON_MEMBERS: usize = 2 * MAX_OPERATORS;
/// Most shares of one sender that wait for their statement or epoch; the oldest is dropped first.
const MAX_EARLY_SHARES: usize = 64;
/// Units of requests answered for one sender per second. An item costs one unit.
const REQUEST_UNITS_PER_SECOND: u64 = 160;
/// Units that a message costs in addition to its items.
const REQUEST_MESSAGE_COST: usize = 4;

pub(crate) struct Peers {
    early_shares: BTreeMap<OperatorId, VecDeque<Share>>,
    request_limiter: RateLimiter<OperatorId>,
    /// Group signatures from the sender of an invalid one are not verified during its ban.
    pub(crate) score: PeerScore,
}

impl Default for Peers {
    fn default() -> Self {
        Self {
            early_shares: BTreeMap::new(),
            request_limiter: RateLimiter::new(REQUEST_UNITS_PER_SECOND, REQUEST_UNITS_PER_SECOND),
            score: PeerScore::default(),
        }
    }
}

impl Peers {
    /// Returns whether messages of `sender` are processed.
    pub(crate) fn is_admitted(&self, sender: OperatorId, is_member: bool) -> bool {
        is_member
            || self.early_shares.contains_key(&sender)
            || self.early_shares.len() < MAX_OPERATORS + MAX_NON_MEMBERS
    }

    pub(crate) fn buffer_share(&mut self, sender: OperatorId, share: Share) {
        let shares = self.early_shares.entry(sender).or_default();
        if shares.len() == MAX_EARLY_SHARES {
            shares.pop_front();
        }
        shares.push_back(share);
    }

    /// Charges a message with `item_count` requests, and returns whether it is within the budget.
    pub(crate) fn try_charge_requests(
        &mut self,
        now_ms: u64,
        sender: OperatorId,
        item_count: usize,
    ) -> bool {
        self.request_limiter
            .try_take(now_ms, sender, REQUEST_MESSAGE_COST + item_count)
    }

    pub(crate) fn retain_members(&mut self, committee: &Committee) {
        self.early_shares
            .retain(|sender, _| committee.find_index(*sender).is_some());
    }

    /// Removes and returns the buffered shares for which `is_ready` holds, with their senders.
    pub(crate) fn take_shares(
        &mut self,
        is_ready: impl Fn(&Share) -> bool,
    ) -> Vec<(OperatorId, Share)> {
        let mut taken = Vec::new();
        for (sender, shares) in &mut self.early_shares {
            let ready = shares.iter().filter(|share| is_ready(share));
            taken.extend(ready.map(|share| (*sender, *share)));
            shares.retain(|share| !is_ready(share));
        }
        taken
    }

    pub(crate) fn count_buffered_shares(&self) -> usize {
        self.early_shares.values().map(VecDeque::len).sum()
    }
}
