//! The confirmation of an operator that has started without its witness (`docs/protocol/witness.md`).
//!
//! Such an operator cannot tell a power loss from a restore, so it may have forgotten votes, shares
//! and endorsements, which may still be in flight. Every quorum that can count one of them includes
//! one of any `f + 1` other members. Only confirmed members without a pending restart confirm.
//!
//! 1. It votes once `f + 1` members have confirmed, each after every proposal from before the start
//!    had expired there. It first adopts their view and certificate, and skips to the *fence*.
//! 2. It signs, endorses and confirms others once `f + 1` members have a signed block above the
//!    fence. They then endorse no document that it has forgotten.
//! 3. If they share its final signed block instead, it signs until the end of the epoch, and the
//!    next committee must confirm it again.

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{
    BlockHash, Committee, OperatorId, Round, SafetyState, Tally, VoteData,
    limits::MAX_CLOCK_OFFSET_MS,
};

use crate::{
    ChainGuard, Restriction, SignedBlock,
    witness_poll::{Confirmation, WitnessPoll},
};

/// The longest wait for further members after `f + 1` have answered. Each may know a later
/// certificate than a faulty confirmer reports.
const MAX_WAIT_MS: u64 = 5_000;

/// What a member tells an operator without a witness.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct WitnessAnswer {
    /// Whether the member may confirm others, and will vote for no proposal from before the start.
    pub is_confirming: bool,
    pub signed_block: SignedBlock,
}

/// Returns whether the last vote of `state` names a block, and so identifies a log.
fn has_voted_block(state: &SafetyState) -> bool {
    state.last_vote.block_hash != BlockHash::default()
}

/// Returns the vote state at a start, from the `logged` and the `witnessed` one. The witness is
/// written first, so it is behind the log only if another copy of the operator has run.
pub fn select_vote_state(
    logged: Option<SafetyState>,
    witnessed: Option<SafetyState>,
) -> Option<SafetyState> {
    let get_order = |state: &SafetyState| {
        let view = state.view_certificate.view;
        (state.epoch, view, state.last_vote.round)
    };
    let Some(mut state) = witnessed else {
        return logged;
    };
    match logged {
        Some(logged) if get_order(&logged) > get_order(&state) => return Some(logged),
        // A start without this log, as on an unmounted volume, has cast no vote and lost nothing.
        Some(logged) if logged.last_vote == state.last_vote => {
            state.is_vote_log_incomplete &=
                logged.is_vote_log_incomplete || has_voted_block(&state);
            return Some(state);
        }
        Some(logged)
            if logged.epoch == state.epoch
                && logged.last_vote.round >= state.last_vote.round
                && !has_voted_block(&state) =>
        {
            let locks = [state.lock, logged.lock];
            return Some(SafetyState {
                view_certificate: state.view_certificate,
                lock: locks[usize::from(logged.lock.data.round >= state.lock.data.round)],
                ..logged
            });
        }
        Some(_) => {}
        // A lost log also held the blocks and batches that the votes have promised.
        None => state.is_vote_log_incomplete |= state != SafetyState::default(),
    }
    // The log lacks the block of that vote, so only its round counts.
    state.last_vote = VoteData {
        round: state.last_vote.round,
        ..VoteData::default()
    };
    Some(state)
}

/// Returns the vote state of an operator that has neither a logged nor a witnessed one.
pub fn build_lost_vote_state() -> SafetyState {
    SafetyState {
        is_vote_log_incomplete: true,
        ..SafetyState::default()
    }
}

/// Returns whether `selected` is from a log that the `witnessed` state cannot tell from an older
/// copy, because it has no round or the log no vote. A confirmation of that witness does not cover such a log.
pub fn is_vote_log_unwitnessed(selected: &SafetyState, witnessed: &SafetyState) -> bool {
    witnessed.is_vote_log_incomplete
        && (witnessed.last_vote.round == Round::default() || !has_voted_block(selected))
        && !selected.is_vote_log_incomplete
}

/// Inputs.
impl ChainGuard {
    /// Records that the process has started without a confirmed witness.
    pub fn record_missing_witness(&mut self) {
        self.confirmation = Confirmation::Unconfirmed(None);
    }

    /// Records the administrator's statement that no disk was rolled back.
    pub fn accept_secrets(&mut self) {
        self.confirmation = Confirmation::Confirmed;
    }

    /// Records that consensus starts in the epoch of `committee`. The certificates of earlier answers
    /// have ended with its previous instance, but a fence of this epoch is in the vote state.
    pub fn start_witness_poll(&mut self, committee: &Committee) {
        if let Confirmation::Unconfirmed(poll) = &mut self.confirmation {
            let previous = poll.take_if(|poll| poll.answers.get_epoch() == committee.epoch);
            *poll = Some(WitnessPoll {
                answers: Tally::new(committee),
                threshold_ms: None,
                fence: previous.and_then(|poll| poll.fence),
            });
        }
    }

    /// Records an `answer` to a request of this process in the epoch of consensus, which has adopted
    /// its view and certificate. This operator's time is at least `clock_lead_ms` ahead of the member's.
    pub fn handle_witness_answer(
        &mut self,
        now_ms: u64,
        member: OperatorId,
        answer: WitnessAnswer,
        clock_lead_ms: u64,
    ) {
        let Confirmation::Unconfirmed(Some(poll)) = &mut self.confirmation else {
            return;
        };
        let is_confirming = answer.is_confirming && clock_lead_ms <= MAX_CLOCK_OFFSET_MS;
        let previous = poll.answers.get_value(member).copied().flatten();
        let block = is_confirming.then_some(answer.signed_block).or(previous);
        poll.answers.set_value(member, block);
        if poll.answers.count_members().has_honest_member() {
            poll.threshold_ms.get_or_insert(now_ms);
        }
        let epoch = poll.answers.get_epoch();
        if poll.fence.is_some_and(|fence| {
            poll.has_confirmers(|block| {
                block.epoch == epoch && block.round > fence && !block.is_final
            })
        }) {
            self.confirmation = Confirmation::Confirmed;
        }
    }

    /// Records that the vote state excludes every round up to `fence`, after `is_fence_due`.
    pub fn record_fence(&mut self, fence: Round) {
        if let Confirmation::Unconfirmed(Some(poll)) = &mut self.confirmation {
            poll.fence = poll.has_confirmers(|_| true).then_some(fence);
        }
    }
}

/// Decisions.
impl ChainGuard {
    /// Returns whether the signed block and the endorsement cover all that still counts.
    pub fn is_confirmed(&self) -> bool {
        self.confirmation == Confirmation::Confirmed
    }

    fn find_poll(&self) -> Option<&WitnessPoll> {
        match &self.confirmation {
            Confirmation::Confirmed => None,
            Confirmation::Unconfirmed(poll) => poll.as_ref(),
        }
    }

    /// Returns whether the operator may confirm others. One that has endorsed a restart must first
    /// apply or reach it, because its certificates may be of the abandoned chain.
    pub fn may_confirm_others(&self) -> bool {
        let reached_id = self.durable.get_restart_id().max(self.chain.restart_id);
        self.is_confirmed()
            && !self.is_halted()
            && self
                .endorsed
                .is_none_or(|endorsed| endorsed.id <= reached_id)
    }

    /// Returns whether the operator must now compute its fence. `reachable` are the other members
    /// that it hears. It waits while `votes` is incomplete: it cannot vote then, and the fence would
    /// put the witness above the last vote of an intact log on an unmounted volume.
    pub fn is_fence_due(
        &self,
        now_ms: u64,
        votes: &SafetyState,
        mut reachable: impl Iterator<Item = OperatorId>,
    ) -> bool {
        self.find_poll().is_some_and(|poll| {
            poll.fence.is_none()
                && !votes.is_vote_log_incomplete
                && poll.has_confirmers(|_| true)
                && poll.threshold_ms.is_some_and(|threshold_ms| {
                    now_ms >= threshold_ms + MAX_WAIT_MS
                        || reachable.all(|member| poll.answers.get_value(member).is_some())
                })
        })
    }

    pub fn find_witness_restriction(&self) -> Option<Restriction> {
        let is_own_final_block = |block: &SignedBlock| {
            // Their rounds differ if they have seen different certificates of it.
            let get_identity =
                |block: &SignedBlock| (block.is_final, block.hash, block.get_restart_id());
            block.is_final && get_identity(block) == get_identity(&self.durable)
        };
        match self.find_poll() {
            _ if self.is_confirmed() => None,
            Some(poll) if poll.fence.is_some() => {
                let is_epoch_ending = self.durable.epoch == poll.answers.get_epoch()
                    && poll.has_confirmers(is_own_final_block);
                (!is_epoch_ending).then_some(Restriction::WitnessPending)
            }
            _ => Some(Restriction::WitnessMissing),
        }
    }
}

#[cfg(test)]
mod tests {
    use vidalia_types::{Height, View};

    use super::*;

    fn build_state(index: u64) -> SafetyState {
        let mut state = SafetyState::default();
        state.last_vote.round.index = index;
        (state.last_vote.height, state.last_vote.block_hash) = (Height(index), BlockHash([1; 32]));
        state.lock.data.round.index = index - 1;
        state
    }

    #[test]
    fn select_later_vote_state_without_the_block_that_the_log_lacks() {
        let (new, old, later) = (SafetyState::default(), build_state(2), build_state(3));
        let mut restored = later;
        (restored.last_vote.height, restored.last_vote.block_hash) = Default::default();
        let incomplete = SafetyState {
            is_vote_log_incomplete: true,
            ..restored
        };
        for (logged, witnessed, expected) in [
            (None, None, None),
            (Some(old), None, Some(old)),
            (Some(later), Some(old), Some(later)),
            (Some(later), Some(later), Some(later)),
            (Some(old), Some(later), Some(restored)),
            (None, Some(later), Some(incomplete)),
            (None, Some(new), Some(new)),
        ] {
            assert_eq!(
                select_vote_state(logged, witnessed),
                expected,
                "{logged:?}, {witnessed:?}"
            );
        }
    }

    #[test]
    fn trust_initial_log_after_a_reboot_and_a_start_without_it() {
        let (logged, witnessed) = (SafetyState::default(), build_lost_vote_state());
        assert_eq!(
            select_vote_state(Some(logged), Some(witnessed)),
            Some(logged)
        );
        assert!(is_vote_log_unwitnessed(&logged, &witnessed));
    }

    #[test]
    fn end_confirmation_if_a_returning_log_has_only_the_round_of_its_last_vote() {
        let mut logged = SafetyState::default();
        logged.last_vote.round.index = 3;
        let witnessed = select_vote_state(None, Some(logged)).unwrap();
        assert_eq!(
            select_vote_state(Some(logged), Some(witnessed)),
            Some(logged)
        );
        assert!(is_vote_log_unwitnessed(&logged, &witnessed));
    }

    #[test]
    fn trust_log_again_after_a_start_without_it_only_if_it_has_the_last_vote() {
        let (old, last) = (build_state(2), build_state(3));
        let enter_view = |mut state: SafetyState| {
            state.view_certificate.view = View(1);
            state
        };
        let witnessed = select_vote_state(None, Some(last)).unwrap();
        let after_reboot = build_lost_vote_state();
        for (logged, witnessed, expected) in [
            (last, witnessed, last),
            (last, enter_view(witnessed), enter_view(last)),
            (last, enter_view(after_reboot), enter_view(last)),
            (old, witnessed, witnessed),
        ] {
            let actual = select_vote_state(Some(logged), Some(witnessed));
            assert_eq!(actual, Some(expected), "{logged:?}, {witnessed:?}");
        }
    }
}
