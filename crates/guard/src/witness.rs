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
    Committee, OperatorId, RestartId, Round, SafetyState, Tally, limits::MAX_CLOCK_OFFSET_MS,
};

use crate::{ChainGuard, Restriction, SignedBlock};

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

/// The answers of one committee.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct WitnessPoll {
    /// For each member that has answered, the signed block of its last confirmation.
    answers: Tally<Option<SignedBlock>>,
    /// The monotonic time at which `f + 1` members had answered.
    threshold_ms: Option<u64>,
    /// No forgotten vote of a later round is part of a certificate. Set once the operator may vote.
    fence: Option<Round>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Confirmation {
    #[default]
    Confirmed,
    /// Without a poll until consensus has started.
    Unconfirmed(Option<WitnessPoll>),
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
        Some(logged) if logged.last_vote == state.last_vote => return Some(state),
        Some(_) => {}
        // A lost log also held the blocks and batches that the votes have promised.
        None => state.is_vote_log_incomplete |= state != SafetyState::default(),
    }
    // The log lacks the block of that vote, so the vote must not be sent again.
    state.last_vote.block_hash = Default::default();
    Some(state)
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

impl WitnessPoll {
    /// Returns whether `f + 1` members have confirmed with a signed block that satisfies `is_match`.
    fn has_confirmers(&self, is_match: impl Fn(&SignedBlock) -> bool) -> bool {
        let count = (self.answers).count_matching(|block| block.as_ref().is_some_and(&is_match));
        count.has_honest_member()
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

    /// Returns whether the operator may confirm others while consensus is in a view of `view_id`.
    pub fn may_confirm_others(&self, view_id: RestartId) -> bool {
        // An applied document with a final base stays pending until the end of the epoch.
        let is_pending = self.is_restart_pending(view_id) && self.find_handover().is_none();
        self.is_confirmed() && !self.is_halted() && !is_pending
    }

    /// Returns whether the operator must now compute its fence. `reachable` are the other members
    /// that it hears.
    pub fn is_fence_due(
        &self,
        now_ms: u64,
        mut reachable: impl Iterator<Item = OperatorId>,
    ) -> bool {
        self.find_poll().is_some_and(|poll| {
            poll.fence.is_none()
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
