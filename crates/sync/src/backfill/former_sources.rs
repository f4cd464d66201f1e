//! Selects the former operator from which the backfill may fetch.
//!
//! Former operators are outside the fault limit. One at a time can use no more time and memory
//! than a faulty member.

use std::collections::BTreeMap;

use vidalia_types::OperatorId;

/// Time after its last offer for which an operator remains a candidate.
const OFFER_LIFETIME_MS: u64 = 30_000;
/// Time after which the next candidate replaces the selected one.
const SELECTION_MS: u64 = 60_000;

#[derive(Default)]
pub(crate) struct FormerSources {
    offer_times_ms: BTreeMap<OperatorId, u64>,
    /// The selected operator, and the time of its selection.
    selection: Option<(OperatorId, u64)>,
}

impl FormerSources {
    pub(crate) fn record_offer(&mut self, now_ms: u64, peer: OperatorId) {
        self.offer_times_ms.insert(peer, now_ms);
    }

    pub(crate) fn select_source(&mut self, now_ms: u64) -> Option<OperatorId> {
        (self.offer_times_ms).retain(|_, offer_ms| now_ms < *offer_ms + OFFER_LIFETIME_MS);
        let previous = self.selection.map(|(peer, _)| peer);
        if self.selection.is_some_and(|(peer, since_ms)| {
            now_ms < since_ms + SELECTION_MS && self.offer_times_ms.contains_key(&peer)
        }) {
            return previous;
        }
        let candidates = self.offer_times_ms.keys().copied();
        let next = candidates.min_by_key(|&peer| (Some(peer) <= previous, peer));
        self.selection = next.map(|peer| (peer, now_ms));
        next
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn select_each_offering_operator_in_turn_until_its_offer_expires() {
        let (mut sources, mut selected) = (FormerSources::default(), Vec::new());
        for now_ms in (0..5 * SELECTION_MS).step_by(1_000) {
            for peer in [7, 3, 5].into_iter().filter(|_| now_ms <= 3 * SELECTION_MS) {
                sources.record_offer(now_ms, OperatorId(peer));
            }
            selected.push(sources.select_source(now_ms).map(|peer| peer.0));
        }
        selected.dedup();
        assert_eq!(selected, [Some(3), Some(5), Some(7), Some(3), None]);
    }
}
