//! The fence of an operator outside the committee. Any committed block above it shows that the epoch
//! had not ended when the process started, even the final block or that of a snapshot.

use vidalia_types::{Epoch, Round};

use super::Consensus;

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

    /// Unlike a member, a newcomer needs no lock, because it never votes in this epoch.
    pub(super) fn try_pass_newcomer_fence(&mut self, committed_round: Round) {
        if (self.get_newcomer_fence()).is_some_and(|(_, fence)| committed_round > fence) {
            tracing::info!(epoch = %self.safety.epoch, "the vote log is complete");
            (self.probe, self.safety.is_vote_log_incomplete) = (None, false);
            self.context.persist_state(&self.safety, None, None);
        }
    }
}
