//! Tells a slow catch-up from one whose blocks the peers have pruned.

use std::collections::BTreeMap;

use vidalia_types::{Committee, Height, OperatorId};

use crate::{Item, backfill::decode_list, catch_up::HeightClaims};

const REQUEST_INTERVAL_MS: u64 = 2_000;
/// Time without an executed block after which no holder counts. One that has backfilled a final
/// block lacks its certificate, so only a snapshot may pass that block.
const PROGRESS_TIMEOUT_MS: u64 = 60_000;

/// The height from which each peer has last claimed to store all blocks.
#[derive(Default)]
pub struct BlockHolders {
    first_heights: BTreeMap<OperatorId, Height>,
    next_request_ms: u64,
    /// The executed height at the last poll, and the time of the first poll at that height.
    progress: Option<(Height, u64)>,
}

impl BlockHolders {
    /// The checkpoint backfill requests this item too.
    pub const ITEM: Item = Item::HistoryStart(Height(u64::MAX));

    /// Returns the peers to ask for `ITEM` now.
    pub fn poll_requests(
        &mut self,
        now_ms: u64,
        claims: &HeightClaims,
        executed: Height,
    ) -> Vec<OperatorId> {
        let peers = Vec::from_iter(claims.iterate_holders(now_ms, executed.get_next()));
        (self.progress).take_if(|(height, _)| *height != executed || peers.is_empty());
        self.progress.get_or_insert((executed, now_ms));
        if now_ms < self.next_request_ms {
            return Vec::new();
        }
        self.next_request_ms = now_ms + REQUEST_INTERVAL_MS;
        peers
    }

    /// Records the response `bytes` of `peer` for `ITEM`.
    pub fn record_response(&mut self, peer: OperatorId, bytes: &[u8]) {
        let first_height = decode_list(bytes).and_then(|mut heights| heights.pop());
        (self.first_heights).insert(peer, first_height.unwrap_or(Height(u64::MAX)));
    }

    /// Returns whether `f + 1` reachable members store all blocks after the last polled height.
    pub fn has_honest_holder(
        &self,
        now_ms: u64,
        claims: &HeightClaims,
        committee: &Committee,
    ) -> bool {
        self.progress.is_some_and(|(executed, since_ms)| {
            let next = executed.get_next();
            let holders = (claims.iterate_holders(now_ms, next))
                .filter(|peer| (self.first_heights.get(peer)).is_some_and(|first| *first <= next));
            now_ms < since_ms + PROGRESS_TIMEOUT_MS
                && committee.count_members(holders).has_honest_member()
        })
    }
}

#[cfg(test)]
mod tests {
    use vidalia_types::{Epoch, encode};

    use super::*;

    #[test]
    fn rely_on_holders_only_if_one_is_honest_and_blocks_are_executed() {
        let committee = Committee {
            epoch: Epoch(0),
            members: vidalia_governance::testing::derive_genesis(4).operators,
        };
        let (mut claims, mut holders) = (HeightClaims::new(&committee), BlockHolders::default());
        for (now_ms, executed, first_heights, expected) in [
            (0, 10, [1, 12, 12], false),
            (1, 10, [1, 11, 12], true),
            (PROGRESS_TIMEOUT_MS, 10, [1, 1, 1], false),
            (PROGRESS_TIMEOUT_MS, 11, [1, 1, 1], true),
        ] {
            for (peer, first_height) in (0..).map(OperatorId).zip(first_heights) {
                claims.record_claim(now_ms, peer, Height(100));
                holders.record_response(peer, &encode(&vec![Height(first_height)]));
            }
            holders.poll_requests(now_ms, &claims, Height(executed));
            assert_eq!(
                holders.has_honest_holder(now_ms, &claims, &committee),
                expected
            );
        }
    }
}
