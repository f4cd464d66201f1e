//! Exhaustive search of one restart document that abandons the final block of a change of the members.
//!
//! The committees are disjoint, and each has three honest operators and a Byzantine one. The switch
//! is ready at first. Each operator learns of the final commit or the document at any time, or never.
//! The restarted chain does not switch, so no report names its final block.

use std::collections::HashSet;

use super::HONEST_QUORUM;
use crate::state::HONEST_COUNT;

const CURRENT_COMMITTEE: usize = 0;
const NEXT_COMMITTEE: usize = 1;

/// The last block that an operator has committed.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Position {
    #[default]
    Base,
    Restart,
    Final,
}

/// The state of `successor.public`.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum SuccessorFile {
    /// The file does not name the next committee.
    #[default]
    Missing,
    Unsynced,
    Durable,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Operator {
    position: Position,
    successor_file: SuccessorFile,
    has_final_vote: bool,
    has_endorsed: bool,
    has_vote_after_restart: bool,
    /// At its last start, no quorum could report progress without the restart. No operator leaves
    /// the restart, so later or delayed reports cannot form one either.
    lacks_unrestarted_quorum: bool,
    has_started_after_resumption: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    /// The document declares the block lost that made the switch ready.
    is_ready_block_lost: bool,
    committees: [[Operator; HONEST_COUNT]; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    /// Members vote after the restart without any report of the next committee.
    SkipConfirmation,
    /// The reports of `f + 1` operators of the next committee confirm the restart.
    ConfirmWithoutQuorum,
    IgnoreSuccessorFile,
    VoteBeforeSync,
    /// A cancelled switch in restored data replaces the record; its committee confirms any restart.
    RecordCancelledSwitch,
    /// The same, but only at the restart block, whose restart number exceeds that of the record.
    RecordAtRestartBlock,
    /// A valid commit of the final block suffices.
    FollowWithoutReports,
    /// The votes of `f + 1` operators of the next committee confirm the final block.
    FollowUncertifiedDescendant,
}

#[derive(Debug, PartialEq)]
enum Violation {
    TwoSigningCommittees,
    /// An operator follows the final block although the registry had resumed before its start.
    AbandonedBlockFollowed,
}

impl State {
    fn count_operators(&self, committee: usize, is_match: fn(&&Operator) -> bool) -> usize {
        self.committees[committee].iter().filter(is_match).count()
    }

    fn has_quorum(&self, committee: usize, is_match: fn(&&Operator) -> bool) -> bool {
        self.count_operators(committee, is_match) >= HONEST_QUORUM
    }

    /// Returns whether a block follows the restart block, which every share after a restart needs.
    fn has_resumed(&self) -> bool {
        self.has_quorum(CURRENT_COMMITTEE, |member| member.has_vote_after_restart)
    }

    fn check_invariants(&self) -> Result<(), Violation> {
        let is_in_next_epoch: fn(&&Operator) -> bool = |peer| peer.position == Position::Final;
        let mut followers = self.committees.iter().flatten().filter(is_in_next_epoch);
        if self.has_resumed() && self.has_quorum(NEXT_COMMITTEE, is_in_next_epoch) {
            Err(Violation::TwoSigningCommittees)
        } else if followers.any(|operator| operator.has_started_after_resumption) {
            Err(Violation::AbandonedBlockFollowed)
        } else {
            Ok(())
        }
    }

    /// Restates `Running::is_restart_unconfirmed` for a `member` whose last block is the restart block.
    fn is_restart_unconfirmed(&self, member: &Operator, mutation: Option<Mutation>) -> bool {
        let is_recorded = member.successor_file == SuccessorFile::Durable
            && mutation != Some(Mutation::IgnoreSuccessorFile);
        let min_count = match mutation {
            Some(Mutation::SkipConfirmation) => 0,
            Some(Mutation::ConfirmWithoutQuorum) => 1,
            _ => HONEST_QUORUM,
        };
        (is_recorded || !self.is_ready_block_lost)
            && self.count_operators(NEXT_COMMITTEE, |peer| peer.position == Position::Restart)
                < min_count
    }

    /// Returns the states of `operator`, a member of `committee`, after each step that it can take.
    fn list_operator_steps(
        &self,
        committee: usize,
        operator: Operator,
        mutation: Option<Mutation>,
    ) -> Vec<Operator> {
        let mut results = Vec::new();
        let mut add_step = |is_enabled: bool, edit_operator: &dyn Fn(&mut Operator)| {
            let mut next = operator;
            edit_operator(&mut next);
            results.extend(is_enabled.then_some(next));
        };
        let is_at_base = operator.position == Position::Base;
        if committee == CURRENT_COMMITTEE && is_at_base && !operator.has_endorsed {
            add_step(true, &|next| {
                next.successor_file = match next.successor_file {
                    SuccessorFile::Missing => SuccessorFile::Unsynced,
                    _ => SuccessorFile::Durable,
                }
            });
            let min_file = match mutation {
                Some(Mutation::VoteBeforeSync) => SuccessorFile::Unsynced,
                _ => SuccessorFile::Durable,
            };
            add_step(operator.successor_file >= min_file, &|next| {
                next.has_final_vote = true
            });
            add_step(true, &|next| next.has_endorsed = true);
        }
        // Restates `Running::try_record_successor` for the switch of another attempt.
        let may_replace_record = match mutation {
            Some(Mutation::RecordCancelledSwitch) => is_at_base,
            Some(Mutation::RecordAtRestartBlock) => operator.position == Position::Restart,
            _ => operator.position == Position::Restart && self.has_resumed(),
        };
        add_step(self.is_ready_block_lost && may_replace_record, &|next| {
            next.successor_file = SuccessorFile::Missing
        });
        let may_vote = committee == CURRENT_COMMITTEE
            && operator.position == Position::Restart
            && !self.is_restart_unconfirmed(&operator, mutation);
        add_step(may_vote, &|next| next.has_vote_after_restart = true);
        if is_at_base {
            let has_document = self.has_quorum(CURRENT_COMMITTEE, |member| member.has_endorsed);
            add_step(has_document, &|next| next.position = Position::Restart);
            // Restates `Running::may_follow_final_block`.
            let min_vote_count = match mutation {
                Some(Mutation::FollowUncertifiedDescendant) => 1,
                _ => HONEST_QUORUM,
            };
            let may_follow = !operator.lacks_unrestarted_quorum
                || self.count_operators(NEXT_COMMITTEE, |peer| peer.position == Position::Final)
                    >= min_vote_count
                || mutation == Some(Mutation::FollowWithoutReports);
            let has_commit = self.has_quorum(CURRENT_COMMITTEE, |member| member.has_final_vote);
            add_step(has_commit && may_follow, &|next| {
                next.position = Position::Final
            });
            // A start of the process discards all reports.
            add_step(true, &|next| {
                next.has_started_after_resumption = self.has_resumed();
                next.lacks_unrestarted_quorum = ![CURRENT_COMMITTEE, NEXT_COMMITTEE]
                    .into_iter()
                    .any(|index| self.has_quorum(index, |peer| peer.position != Position::Restart));
            });
        }
        results
    }
}

fn collect_reachable_states(mutation: Option<Mutation>) -> HashSet<State> {
    let mut stack = Vec::from([false, true].map(|is_ready_block_lost| State {
        is_ready_block_lost,
        ..State::default()
    }));
    let mut visited = HashSet::from_iter(stack.iter().copied());
    while let Some(state) = stack.pop() {
        for (committee, operators) in state.committees.iter().enumerate() {
            for (index, operator) in operators.iter().enumerate() {
                for result in state.list_operator_steps(committee, *operator, mutation) {
                    let mut next = state;
                    next.committees[committee][index] = result;
                    next.committees[committee].sort();
                    stack.extend(visited.insert(next).then_some(next));
                }
            }
        }
    }
    visited
}

#[track_caller]
fn assert_violation(mutation: Mutation, expected: Violation) {
    let (states, expected) = (collect_reachable_states(Some(mutation)), Err(expected));
    let is_reachable = (states.iter()).any(|state| state.check_invariants() == expected);
    assert!(is_reachable, "{mutation:?} does not reach {expected:?}");
}

#[test]
fn check_restart_beside_the_next_committee() {
    let states = collect_reachable_states(None);
    println!("{} states", states.len());
    assert_eq!(states.iter().try_for_each(State::check_invariants), Ok(()));
    let has_abandoned_commit = |state: &State| {
        state.has_resumed() && state.has_quorum(CURRENT_COMMITTEE, |member| member.has_final_vote)
    };
    assert!(states.iter().any(has_abandoned_commit));
}

#[test]
fn refute_weaker_confirmations_by_the_next_committee() {
    use Mutation::*;
    for mutation in [
        SkipConfirmation,
        ConfirmWithoutQuorum,
        IgnoreSuccessorFile,
        VoteBeforeSync,
        RecordCancelledSwitch,
        RecordAtRestartBlock,
    ] {
        assert_violation(mutation, Violation::TwoSigningCommittees);
    }
}

#[test]
fn refute_following_a_final_block_without_reports() {
    assert_violation(
        Mutation::FollowWithoutReports,
        Violation::AbandonedBlockFollowed,
    );
}

#[test]
fn refute_following_a_final_block_without_a_certified_descendant() {
    assert_violation(
        Mutation::FollowUncertifiedDescendant,
        Violation::AbandonedBlockFollowed,
    );
}
