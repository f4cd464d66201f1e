//! Finds out whether peers hold a snapshot that is worth abandoning the own state for.
//!
//! A snapshot needs a checkpoint, and a checkpoint may need this operator's share. An operator that
//! stopped executing to wait for a future snapshot could therefore stop checkpoints for ever.

use std::collections::BTreeSet;

use vidalia_sync::Offer;
use vidalia_types::{Height, OperatorId};

/// Time for which answers count, and after which the peers may be asked again.
const SURVEY_INTERVAL_MS: u64 = 1_000;

#[derive(Default)]
pub(crate) struct SnapshotSurvey {
    end_ms: u64,
    /// Blocks by which a snapshot must be ahead of the own state.
    lead_blocks: u64,
    holders: BTreeSet<OperatorId>,
}

impl SnapshotSurvey {
    /// Starts a survey unless one is running. Returns whether the peers must be asked for offers.
    pub fn try_start(&mut self, now_ms: u64, lead_blocks: u64) -> bool {
        let is_due = now_ms >= self.end_ms;
        if is_due {
            (self.end_ms, self.lead_blocks) = (now_ms + SURVEY_INTERVAL_MS, lead_blocks);
            self.holders.clear();
        }
        self.lead_blocks = self.lead_blocks.min(lead_blocks);
        is_due
    }

    /// Records the `offers` of `peer`. Returns how many peers offer a snapshot that is far enough
    /// above `executed`, or 0 if `peer` does not or no survey is running.
    pub fn record_offers(
        &mut self,
        now_ms: u64,
        peer: OperatorId,
        offers: &[Offer],
        executed: Height,
    ) -> usize {
        let is_ahead =
            |offer: &Offer| offer.summary.height.0 > executed.0.saturating_add(self.lead_blocks);
        if now_ms >= self.end_ms || !offers.iter().any(is_ahead) {
            return 0;
        }
        self.holders.insert(peer);
        self.holders.len()
    }
}
