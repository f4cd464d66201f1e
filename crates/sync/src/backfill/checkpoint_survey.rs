//! Asks every member for checkpoints, and decides whether a silent member may hold further ones.

use vidalia_types::{Checkpoint, Height, OperatorId};

use super::survey::{Context, Survey};
use crate::Item;

pub(super) struct CheckpointSurvey {
    pub(super) checkpoints: Survey<Checkpoint>,
    /// The lowest height of each member's history. Only a member with height 1 has pruned nothing.
    starts: Survey<Height>,
}

impl CheckpointSurvey {
    pub(super) fn new(context: &Context, item: Item) -> Self {
        Self {
            checkpoints: Survey::new(context, item),
            starts: Survey::new(context, Item::HistoryStart(Height(u64::MAX))),
        }
    }

    pub(super) fn send_due_requests(&mut self, context: &mut Context) {
        self.checkpoints.send_due_requests(context);
        self.starts.send_due_requests(context);
    }

    pub(super) fn record_claim(&mut self, peer: OperatorId, item: Item, starts: Vec<Height>) {
        self.starts.record_response(peer, item, starts);
    }

    /// Returns whether all members have sent their checkpoints, or an honest member that keeps the
    /// whole history has.
    pub(super) fn is_conclusive(&self, context: &Context) -> bool {
        let has_whole_history = |member: &OperatorId| {
            (self.starts.responses.get_value(*member)).is_some_and(|starts| starts == &[Height(1)])
        };
        let responders = (self.checkpoints.responses.iterate_values()).map(|(member, _)| member);
        self.checkpoints.has_all_responses(context)
            || (context.committee)
                .count_members(responders.filter(has_whole_history))
                .has_honest_member()
    }
}
