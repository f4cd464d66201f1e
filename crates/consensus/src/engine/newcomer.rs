//! The fence of an operator outside the committee. Any committed block above it shows that the epoch
//! had not ended when the process started, even the final block or that of a snapshot.

use vidalia_types::{Epoch, Round};

use super::Consensus;
use crate::safety;

impl Consensus {
    /// Returns the fence that this operator has yet to pass, unless it is a member.
    pub fn get_newcomer_fence(&self) -> Option<(Epoch, Round)> {
        let fence = self.probe.as_ref()?.fence?;
        (self.context.own_member.is_none()).then_some((self.safety.epoch, fence))
    }

    pub(super) fn restore_newcomer_fence(&mut self, fence: Option<(Epoch, Round)>) {
        if let Some(((epoch, round), probe)) = fence.zip(self.probe.as_mut())
            && epoch == self.safety.epoch
            && self.context.own_member.is_none()
        {
            probe.fence = Some(round);
            self.try_pass_newcomer_fence(self.chain.committed.round);
        }
    }

    pub(super) fn try_pass_newcomer_fence(&mut self, committed_round: Round) {
        if let Some((_, fence)) = self.get_newcomer_fence()
            && safety::try_pass_newcomer_fence(&mut self.safety, fence, committed_round)
        {
            tracing::info!(epoch = %self.safety.epoch, "the vote log is complete");
            self.probe = None;
            self.context.persist_state(&self.safety, None, None);
        }
    }
}
