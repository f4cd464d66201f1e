//! The conditions under which catch-up commits a restart block.
//!
//! Reports are current, and the Byzantine operator reports whatever lets an operator follow.

use super::{
    Block, HONEST_QUORUM, Model, Mutation, Operator, State, Violation, ends_with_restart,
    get_last_block,
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum FollowingMutation {
    IgnoreOwnEndorsement,
    SkipViewQuorum,
    /// The endorser of a later document reports the view of the document that it has applied.
    ReportAppliedView,
}

fn get_restart_number(chain: &[Block]) -> u8 {
    get_last_block(chain).restart_number
}

/// Returns whether the operator at `index` and the peers that satisfy `is_match` form a quorum.
fn has_quorum(operators: &[Operator], index: usize, is_match: impl Fn(&Operator) -> bool) -> bool {
    let members = (0..operators.len()).filter(|peer| *peer == index || is_match(&operators[*peer]));
    members.count() >= HONEST_QUORUM
}

impl Model {
    /// Restates `Running::may_follow_restart` for the operator at `index` and document `number`.
    fn may_follow_restart(&self, operators: &[Operator], index: usize, number: u8) -> bool {
        use FollowingMutation::*;
        let has_mutation = |mutation| self.has_mutation(Mutation::Following(mutation));
        // An absent operator may enter the view without committing the restart block.
        let is_supporter = |peer: &Operator| {
            get_restart_number(&peer.signed) <= number
                && (peer.recorded_number <= number || has_mutation(ReportAppliedView))
        };
        (operators[index].recorded_number <= number || has_mutation(IgnoreOwnEndorsement))
            && (operators.iter()).any(|peer| get_restart_number(&peer.signed) == number)
            && (has_quorum(operators, index, is_supporter) || has_mutation(SkipViewQuorum))
    }

    /// Checks that no operator may follow a restart block that a complete later document abandons.
    pub(super) fn check_following(&self, state: &State) -> Result<(), Violation> {
        for chain in (state.committed.iter()).filter(|chain| ends_with_restart(chain)) {
            let number = get_restart_number(chain);
            let is_superseded = (state.committed.iter())
                .any(|other| get_restart_number(other) > number && !other.starts_with(chain));
            let may_follow = |(index, operator): (usize, &Operator)| {
                get_restart_number(&operator.signed) < number
                    && self.may_follow_restart(&state.operators, index, number)
            };
            if is_superseded && state.operators.iter().enumerate().any(may_follow) {
                return Err(Violation::SupersededRestartFollowed);
            }
        }
        Ok(())
    }
}
