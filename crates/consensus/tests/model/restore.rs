//! Exhaustive search of an outage in which any of four honest operators restore backups of their data.
//!
//! No block may then commit that conflicts with one which the group had signed. Leaders propose
//! anything, and the votes of a certificate are one step. The operators keep their signed blocks, but
//! have no witness of their forgotten votes, as after a reboot and a false confirmation.

use vidalia_consensus::safety::{check_vote, covers_signed_block};

use crate::{
    Counterexample, Violation,
    search::search_graph,
    state::{self, Round},
};

const OPERATOR_COUNT: usize = 4;
const QUORUM: usize = 3;
const VIEW_COUNT: u8 = 2;
const INDICES: std::ops::RangeInclusive<u8> = 4..=6;
const MAX_CERTIFICATES_BEFORE_OUTAGE: usize = 2;
const MAX_CERTIFICATES: usize = 5;

/// A deliberate error in the rules, which the search must refute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mutation {
    /// Voters ignore their signed block.
    VoteBelowSignedBlock,
}

/// A certified block. Blocks are named by their index in `State::blocks`; 0 is the genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Block {
    round: Round,
    parent: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Operator {
    last_vote: usize,
    lock: usize,
    signed_block: usize,
    /// Bitmap of the certificates that contain its vote.
    vote_bitmap: u8,
    is_restored: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Outage {
    group_signed_block: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// Sorted, because operators are symmetric.
    operators: [Operator; OPERATOR_COUNT],
    blocks: Vec<Block>,
    outage: Option<Outage>,
    has_resumed: bool,
}

/// The fields appear only in counterexamples.
#[expect(dead_code)]
#[derive(Debug)]
enum Step {
    Certify(Block),
    Sign(Operator),
    Stop,
    Restore(Operator),
}

impl State {
    fn is_ancestor(&self, ancestor: usize, block: usize) -> bool {
        ancestor == block || (block > 0 && self.is_ancestor(ancestor, self.blocks[block].parent))
    }

    fn get_round(&self, block: usize) -> vidalia_types::Round {
        self.blocks[block].round.into()
    }

    fn iterate_committed(&self) -> impl Iterator<Item = usize> {
        (0..self.blocks.len()).filter(|block| {
            self.blocks.iter().any(|child| {
                self.blocks[child.parent].round.add_rounds(1) == child.round
                    && self.is_ancestor(*block, child.parent)
            })
        })
    }

    fn find_violation(&self) -> Option<Violation> {
        let signed = self.outage?.group_signed_block;
        (self.iterate_committed())
            .any(|block| !self.is_ancestor(block, signed) && !self.is_ancestor(signed, block))
            .then_some(Violation::ConflictingCommits)
    }

    fn replace_operator(&self, index: usize, operator: Operator) -> Self {
        let mut next = self.clone();
        next.operators[index] = operator;
        next
    }

    fn list_signatures(&self, index: usize, successors: &mut Vec<(Step, State)>) {
        let mut operator = self.operators[index];
        let previous = operator.signed_block;
        for block in self.iterate_committed().filter(|block| *block > previous) {
            operator.signed_block = block;
            successors.push((Step::Sign(operator), self.replace_operator(index, operator)));
        }
    }

    /// Committed blocks are on one chain before the outage, so their indices order them.
    fn start_outage(&self) -> Option<(Step, State)> {
        let mut signed_blocks = self.operators.map(|operator| operator.signed_block);
        signed_blocks.sort_unstable();
        let group_signed_block = signed_blocks[OPERATOR_COUNT - QUORUM];
        let mut next = self.clone();
        next.outage = Some(Outage { group_signed_block });
        (group_signed_block > 0).then_some((Step::Stop, next))
    }

    fn list_restores(&self, index: usize, successors: &mut Vec<(Step, State)>) {
        let operator = self.operators[index];
        let has_voted = |block: &usize| *block == 0 || operator.vote_bitmap >> block & 1 == 1;
        for last_vote in (0..self.blocks.len()).filter(has_voted) {
            let restored = Operator {
                last_vote,
                lock: self.blocks[last_vote].parent,
                is_restored: true,
                ..operator
            };
            successors.push((
                Step::Restore(restored),
                self.replace_operator(index, restored),
            ));
        }
    }
}

struct Model {
    mutation: Option<Mutation>,
}

impl Model {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn can_vote(&self, state: &State, operator: &Operator, block: Block) -> bool {
        let voter = state::Operator {
            view: block.round,
            last_vote: state.blocks[operator.last_vote].round,
            lock: state.blocks[operator.lock].round,
            ..state::Operator::default()
        };
        let parent_round = state.get_round(block.parent);
        check_vote(
            &voter.to_safety_state(),
            block.round.into(),
            parent_round,
            true,
        )
        .is_ok()
            && (covers_signed_block(parent_round, state.get_round(operator.signed_block))
                || self.has_mutation(Mutation::VoteBelowSignedBlock))
    }

    /// Returns the state after all operators but the one at `absent_index` have voted for `block`.
    fn certify_block(&self, state: &State, block: Block, absent_index: usize) -> Option<State> {
        let voters = (0..OPERATOR_COUNT).filter(|index| *index != absent_index);
        if !(voters.clone()).all(|index| self.can_vote(state, &state.operators[index], block)) {
            return None;
        }
        let mut next = state.clone();
        for index in voters {
            let operator = &mut next.operators[index];
            (operator.last_vote, operator.lock) = (state.blocks.len(), block.parent);
            // A backup is from before the outage.
            operator.vote_bitmap |= u8::from(state.outage.is_none()) << state.blocks.len();
        }
        next.blocks.push(block);
        next.has_resumed = state.outage.is_some();
        Some(next)
    }

    fn list_certificates(&self, state: &State, index: usize, successors: &mut Vec<(Step, State)>) {
        for parent in 0..state.blocks.len() {
            for view in 0..VIEW_COUNT {
                for round in INDICES.map(|index| Round {
                    epoch: 0,
                    view,
                    index,
                }) {
                    let block = Block { round, parent };
                    let next = self.certify_block(state, block, index);
                    successors.extend(next.map(|next| (Step::Certify(block), next)));
                }
            }
        }
    }

    fn list_successors(&self, state: &State) -> Vec<(Step, State)> {
        let mut successors = Vec::new();
        let max_count = state
            .outage
            .map_or(MAX_CERTIFICATES_BEFORE_OUTAGE, |_| MAX_CERTIFICATES);
        for (index, operator) in state.operators.iter().enumerate() {
            if state.blocks.len() <= max_count {
                self.list_certificates(state, index, &mut successors);
            }
            if state.outage.is_none() {
                state.list_signatures(index, &mut successors);
            } else if !state.has_resumed && !operator.is_restored {
                state.list_restores(index, &mut successors);
            }
        }
        if state.outage.is_none() {
            successors.extend(state.start_outage());
        }
        for (_, next) in &mut successors {
            next.operators.sort_unstable();
        }
        successors
    }
}

fn search_restores(mutation: Option<Mutation>) -> Result<usize, Counterexample> {
    let initial = State {
        operators: Default::default(),
        blocks: vec![Block::default()],
        outage: None,
        has_resumed: false,
    };
    let model = Model { mutation };
    search_graph(
        initial,
        |state| model.list_successors(state),
        State::find_violation,
    )
}

#[test]
fn check_that_restored_operators_keep_every_signed_block() {
    let state_count = search_restores(None).unwrap_or_else(|failure| panic!("{failure:#?}"));
    println!("{state_count} states");
}

#[test]
fn refute_votes_below_the_signed_block() {
    let failure = search_restores(Some(Mutation::VoteBelowSignedBlock)).unwrap_err();
    println!("{} steps", failure.steps.len());
}
