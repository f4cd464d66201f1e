//! The voting rules, on which safety alone depends. They are pure functions, which the model
//! check calls as well.
//!
//! 1. An operator votes at most once per round, in ascending rounds, and only in its view.
//! 2. It votes only for a block whose parent certificate is at least as recent as its lock, and
//!    then locks on that certificate.
//! 3. A certificate whose round directly follows its parent's round commits the parent.
//! 4. A round directly follows its parent's round, or opens a view that a quorum has entered.
//!
//! Rules 1 to 3 are those of HotStuff-2. Rule 4 bounds the rounds in which an operator can have
//! voted by what its peers know, which `compute_fence` relies on.

use vidalia_types::{Block, BlockHash, QuorumCertificate, Round, SafetyState, View, VoteData};

/// Greatest index of a round that need not directly follow its parent's round.
pub const MAX_OPENING_INDEX: u64 = 4;

/// Why an operator must not vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VoteRefusal {
    #[error("the vote log may be incomplete")]
    IncompleteVoteLog,
    #[error("round {round} is not in the current view {view}")]
    OtherView { round: Round, view: View },
    #[error("round {round} is not after the last vote in round {last_round}")]
    AlreadyVoted { round: Round, last_round: Round },
    #[error("round {round} neither follows its parent's round {parent_round} nor opens the view")]
    UnjustifiedRound { round: Round, parent_round: Round },
    #[error("the parent's round {parent_round} is before the lock's round {lock_round}")]
    Locked {
        parent_round: Round,
        lock_round: Round,
    },
}

/// Returns what a vote for `block`, whose hash is `block_hash`, asserts.
///
/// A descendant of a final block has no content, so its vote names the final block again. Any
/// certificate that commits the end of an epoch therefore names the final block itself.
pub fn build_vote_data(block: &Block, block_hash: BlockHash, is_parent_final: bool) -> VoteData {
    let parent = &block.parent.data;
    let (height, block_hash) = if is_parent_final {
        (parent.height, parent.block_hash)
    } else {
        (block.height, block_hash)
    };
    VoteData {
        round: block.round,
        height,
        block_hash,
        parent_round: parent.round,
        parent_hash: parent.block_hash,
    }
}

/// Checks a vote in `round` on a parent certified in `parent_round`. `has_opening` tells whether
/// a quorum has signed `NewView` for the view of `round`.
pub fn check_vote(
    state: &SafetyState,
    round: Round,
    parent_round: Round,
    has_opening: bool,
) -> Result<(), VoteRefusal> {
    let is_opening =
        has_opening && (1..=MAX_OPENING_INDEX).contains(&round.index) && parent_round < round;
    let (view, last_round, lock_round) = (
        state.view_certificate.view,
        state.last_vote.round,
        state.lock.data.round,
    );
    if state.is_vote_log_incomplete {
        Err(VoteRefusal::IncompleteVoteLog)
    } else if round.view != state.view_certificate.view {
        Err(VoteRefusal::OtherView { round, view })
    } else if round <= state.last_vote.round {
        Err(VoteRefusal::AlreadyVoted { round, last_round })
    } else if !is_opening && parent_round.get_next() != round {
        Err(VoteRefusal::UnjustifiedRound {
            round,
            parent_round,
        })
    } else if parent_round < state.lock.data.round {
        Err(VoteRefusal::Locked {
            parent_round,
            lock_round,
        })
    } else {
        Ok(())
    }
}

/// Records a vote that passed `check_vote`. `state` must be durable before the vote is sent.
pub fn record_vote(state: &mut SafetyState, vote: VoteData, parent: QuorumCertificate) {
    state.last_vote = vote;
    state.lock = parent;
}

/// Locks on the valid `certificate` if it is more recent than the lock. That only forbids votes.
pub fn try_raise_lock(state: &mut SafetyState, certificate: QuorumCertificate) -> bool {
    let is_more_recent = certificate.data.round > state.lock.data.round;
    if is_more_recent {
        state.lock = certificate;
    }
    is_more_recent
}

/// Locks on `commit`, which commits a final block, so that the log keeps it for a restart document.
/// The lock may decrease within its restart: every certificate from that round on names the block.
pub fn try_lock_final_commit(state: &mut SafetyState, commit: QuorumCertificate) -> bool {
    let is_due = state.lock != commit
        && state.lock.data.get_restart_id(state.epoch) <= commit.data.get_restart_id(state.epoch);
    if is_due {
        state.lock = commit;
    }
    is_due
}

/// Returns an upper bound of the rounds in which this operator has voted, given the highest
/// `view` and the highest `certified_round` that a quorum of other operators reports.
///
/// A vote in round `r` needs a certificate of `r - 1` or an opening. In the first case an honest
/// member of that quorum voted in `r - 1`, so it holds a certificate of `r - 2` or `r - 1` was an
/// opening. For an opening, an honest member of that quorum has entered the view.
pub fn compute_fence(view: View, certified_round: Round) -> Round {
    certified_round.get_next().get_next().max(Round {
        view,
        index: MAX_OPENING_INDEX + 1,
    })
}

/// Makes `state` cover every forgotten vote that is part of a certificate, given the view and the
/// `highest` certificate of `f + 1` members that complete no such certificate any more. One of them
/// has cast the same vote. Returns the last round that the operator skips.
pub fn skip_forgotten_rounds(state: &mut SafetyState, highest: QuorumCertificate) -> Round {
    let fence = compute_fence(state.view_certificate.view, highest.data.round);
    try_raise_lock(state, highest);
    if fence > state.last_vote.round {
        state.last_vote = VoteData {
            round: fence,
            ..VoteData::default()
        };
    }
    fence
}

/// Ends abstention if `committed_round`, the round of a committed block, is above `fence`.
/// `highest` is a certificate of at least `committed_round`.
pub fn try_pass_fence(
    state: &mut SafetyState,
    fence: Round,
    committed_round: Round,
    highest: QuorumCertificate,
) -> bool {
    if committed_round <= fence || highest.data.round < committed_round {
        return false;
    }
    state.last_vote = VoteData {
        round: fence.max(state.last_vote.round),
        ..VoteData::default()
    };
    state.lock = highest;
    state.is_vote_log_incomplete = false;
    true
}

/// Like `try_pass_fence`, for an operator outside the committee. It needs no lock, because it never
/// votes in this epoch.
pub fn try_pass_newcomer_fence(
    state: &mut SafetyState,
    fence: Round,
    committed_round: Round,
) -> bool {
    let has_passed = committed_round > fence;
    state.is_vote_log_incomplete &= !has_passed;
    has_passed
}

/// Returns whether a certificate of `certified_round` is that of the committed block of
/// `signed_round`, or of a descendant.
pub fn covers_signed_block(certified_round: Round, signed_round: Round) -> bool {
    certified_round >= signed_round
}
