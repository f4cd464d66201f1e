//! How long a gap in the blocks delays a committee switch.
//!
//! Blocks that an honest member may hold are required without a deadline. Those that a quorum lacks
//! may have only faulty holders, so they are required until a deadline that those cannot postpone.

use std::collections::BTreeSet;

use vidalia_types::{Height, OperatorId};

use super::survey::{Context, Survey};

/// Time for which the members beyond a quorum are awaited before a gap counts as held by nobody.
const HOLDER_WAIT_MS: u64 = 5_000;

#[derive(Clone)]
pub(super) struct Requirement {
    /// The end of the gap in the log, at its last listing.
    pub(super) stored_end: Height,
    /// The highest height below which a quorum has lacked a block.
    required_start: Height,
    /// Until when the blocks below `required_start` are required; `None` before the first survey.
    deadline_ms: Option<u64>,
    /// The members whose next page `f + 1` members did not confirm. They count as lacking it.
    unconfirmed_providers: BTreeSet<OperatorId>,
}

impl Requirement {
    pub(super) fn new(stored_end: Height) -> Self {
        Self {
            stored_end,
            required_start: Height(0),
            deadline_ms: None,
            unconfirmed_providers: BTreeSet::new(),
        }
    }

    pub(super) fn is_pending(&self, now_ms: u64) -> bool {
        self.stored_end > self.required_start
            || self
                .deadline_ms
                .is_none_or(|deadline_ms| now_ms < deadline_ms)
    }

    /// Takes the claims in `holders` while the gap ends at `end`. Returns false if no member has
    /// the next block.
    pub(super) fn record_claims(
        &mut self,
        context: &Context,
        holders: &Survey<Height>,
        end: Height,
    ) -> bool {
        let starts = (holders.responses.iterate_values()).map(|(member, starts)| {
            let start = (starts.first()).filter(|_| !self.unconfirmed_providers.contains(&member));
            (member, start.map_or(end, |&start| start.min(end)))
        });
        let bound =
            (context.committee.tally_values(starts)).find_quorum_bound(|start| Some(*start));
        self.required_start = self.required_start.max(bound.unwrap_or_default());
        let deadline_ms =
            (self.deadline_ms).get_or_insert(context.now_ms + context.get_holder_timeout_ms());
        let is_available = !holders.is_finished(context, HOLDER_WAIT_MS)
            || (holders.iterate_responses()).any(|(_, starts)| is_claim(starts, end));
        if !is_available && holders.has_all_responses(context) {
            *deadline_ms = context.now_ms;
        }
        is_available
    }

    pub(super) fn record_unconfirmed_page(&mut self, provider: OperatorId) {
        self.unconfirmed_providers.insert(provider);
    }

    /// Records an accepted page whose highest block is the one before `end`.
    pub(super) fn record_page(&mut self, context: &Context, end: Height) {
        self.unconfirmed_providers.clear();
        if end > self.required_start {
            self.deadline_ms = Some(context.now_ms + context.get_holder_timeout_ms());
        }
    }
}

/// Returns whether the response `starts` for `Item::HistoryStart` claims the block before `end`.
pub(super) fn is_claim(starts: &[Height], end: Height) -> bool {
    starts.first().is_some_and(|&start| start < end)
}
