//! Exhaustive search of the cancellation of a ready switch, across views and one restart document.
//!
//! Votes follow `vidalia_consensus::safety`, and `Governance` executes each chain. A voter has executed
//! any committed ancestor of its block. The document has any certified or earlier base, with or without
//! a loss: a commit is not yet a signed block. `vidalia-guard` covers abandoned final blocks.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use vidalia_consensus::safety::{MAX_OPENING_INDEX, VoteRefusal, check_vote};
use vidalia_governance::{
    Change, GovernanceOperation, compute_max_final_height,
    testing::{TestChain, build_fake_ceremony, derive_genesis, derive_identity},
};
use vidalia_types::{Height, OperatorId, Period, RestartDocument};

use crate::{
    Counterexample, Violation,
    search::search_graph,
    state::{HONEST_COUNT, Operator, Round},
};

/// The height of the first block. The next one can cancel the switch.
const FIRST_HEIGHT: Height = Height(255);
const VIEW_COUNT: u8 = 2;
const ROUNDS_PER_VIEW: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum BlockKind {
    Empty,
    /// A quorum approves a refresh, which cancels the switch.
    Approval,
    /// A quorum reports again. With Byzantine reports, it can hide `f` erased shares.
    Reports,
    Final,
    Restart {
        has_loss: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Block {
    round: Round,
    parent: Round,
    kind: BlockKind,
}

#[derive(Clone, Default, Hash)]
struct State {
    /// The chain up to the restart block, or none before the document.
    base: Vec<BlockKind>,
    /// Whether the recipients have executed a cancellation that the document abandons.
    has_abandoned_cancellation: bool,
    /// Sorted. Each has its last vote, while that block has no certificate.
    operators: [(Option<Block>, Operator); HONEST_COUNT],
    certified: BTreeMap<Round, Block>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    NoHeightLimit,
    NoLock,
    /// A voter takes the readiness from any certified block, which a view change can abandon.
    ExecuteCertifiedBlocks,
    /// An operator votes after a document before it has executed the restart block.
    VoteBeforeRestartBlock,
    /// The child of this kind of restart block cancels nothing, as under protocol version 3.
    KeepCeremony {
        has_loss: bool,
    },
}

impl State {
    fn build_chain(&self, tip: Round) -> Vec<BlockKind> {
        (self.certified.get(&tip)).map_or_else(
            || self.base.clone(),
            |block| [self.build_chain(block.parent), vec![block.kind]].concat(),
        )
    }

    fn iterate_tips(&self) -> impl Iterator<Item = Round> {
        self.certified.keys().copied().chain([Round::default()])
    }

    fn list_committed_chains(&self) -> Vec<Vec<BlockKind>> {
        (self.certified.values())
            .filter(|block| block.parent.add_rounds(1) == block.round)
            .map(|block| self.build_chain(block.parent))
            .chain([self.base.clone()])
            .collect()
    }
}

fn create_ready_chain() -> TestChain {
    let mut chain = TestChain::new(&derive_genesis(4));
    chain.complete_fake_ceremony();
    let (added, removed) = (vec![derive_identity(OperatorId(4))], Vec::new());
    (chain.approve_change(Change::Membership { added, removed })).unwrap();
    while chain.governance.get_running_ceremony().is_none() {
        chain.advance_block(1_000);
    }
    chain.finish_key_registration();
    for (signer, operation) in build_fake_ceremony(&chain.governance) {
        chain.apply_operation(signer, &operation).unwrap();
    }
    chain.advance_block(1_000);
    assert!(chain.governance.is_switch_ready());
    chain.block.height = FIRST_HEIGHT;
    chain
}

struct Model {
    mutation: Option<Mutation>,
    /// The cache of `execute_chain`.
    executed: RefCell<BTreeMap<Vec<BlockKind>, Rc<TestChain>>>,
}

impl Model {
    /// Returns the state after `chain`, or before its final block.
    fn execute_chain(&self, chain: &[BlockKind]) -> Rc<TestChain> {
        let chain = chain
            .split(|kind| *kind == BlockKind::Final)
            .next()
            .unwrap();
        if let Some(state) = self.executed.borrow().get(chain) {
            return state.clone();
        }
        let state = Rc::new(match chain.split_last() {
            None => create_ready_chain(),
            Some((kind, parent)) => self.execute_block(parent, *kind),
        });
        (self.executed.borrow_mut()).insert(chain.to_vec(), state.clone());
        state
    }

    fn execute_block(&self, parent: &[BlockKind], kind: BlockKind) -> TestChain {
        let mut state = TestChain::clone(&self.execute_chain(parent));
        if let Some(&BlockKind::Restart { has_loss }) = parent.last()
            && self.mutation != Some(Mutation::KeepCeremony { has_loss })
        {
            state.begin_child_of_restart();
        }
        match kind {
            BlockKind::Approval => state.approve_change(Change::Refresh).unwrap(),
            BlockKind::Reports
                if state.governance.get_running_ceremony().unwrap().id.attempt == 0 =>
            {
                for (signer, operation) in build_fake_ceremony(&state.governance) {
                    if matches!(operation, GovernanceOperation::ReportReady { .. }) {
                        state.apply_operation(signer, &operation).unwrap();
                    }
                }
            }
            BlockKind::Restart { has_loss } => {
                let period = Period::from_timestamp(state.block.timestamp_ms);
                let document = RestartDocument {
                    epoch: state.block.epoch,
                    number: 1,
                    base_height: Height(state.block.height.0 - 1),
                    timestamp_ms: state.block.timestamp_ms,
                    excluded_periods: period..Period(period.0 + u64::from(has_loss)),
                    activates: true,
                    ..RestartDocument::default()
                };
                state.block = document.build_block();
            }
            _ => {}
        }
        state.advance_block(100);
        state
    }

    fn has_cancellation(&self, chain: &[BlockKind]) -> bool {
        let state = self.execute_chain(chain);
        state.governance.get_running_ceremony().unwrap().id.attempt > 0
    }

    fn list_block_kinds(&self, state: &State, chain: &[BlockKind]) -> Vec<BlockKind> {
        let is_ready = self.execute_chain(chain).governance.is_switch_ready();
        let has_shares = !self.has_cancellation(chain);
        let kinds = [
            (!chain.contains(&BlockKind::Approval)).then_some(BlockKind::Approval),
            (has_shares && !is_ready).then_some(BlockKind::Reports),
            self.accepts_final_block(state, chain)
                .then_some(BlockKind::Final),
        ];
        (kinds.into_iter().flatten())
            .filter(|_| !chain.contains(&BlockKind::Final))
            .chain([BlockKind::Empty])
            .collect()
    }

    /// Restates `Running::report_executed_state` for any voter on a final child of `chain`.
    fn accepts_final_block(&self, state: &State, chain: &[BlockKind]) -> bool {
        let is_accepted = |executed: &[BlockKind]| {
            let voter = self.execute_chain(executed);
            let max_height = compute_max_final_height(Height(voter.block.height.0 - 1));
            voter.governance.is_switch_ready()
                && (self.execute_chain(chain).block.height <= max_height
                    || self.mutation == Some(Mutation::NoHeightLimit))
        };
        let min_length = match self.mutation {
            Some(Mutation::ExecuteCertifiedBlocks) => {
                return (state.iterate_tips()).any(|tip| is_accepted(&state.build_chain(tip)));
            }
            Some(Mutation::VoteBeforeRestartBlock) => 0,
            _ => state.base.len(),
        };
        let committed = state.list_committed_chains();
        (min_length..=chain.len())
            .map(|length| &chain[..length])
            .filter(|executed| committed.iter().any(|chain| chain.starts_with(executed)))
            .any(is_accepted)
    }

    /// Returns `state` after the vote of the operator at `index`, if it votes. Every view is open, and
    /// one block at a time has a vote and no certificate.
    fn apply_vote(&self, state: &State, index: usize, block: Block) -> Option<State> {
        let view = Round {
            index: 0,
            ..block.round
        };
        let safety = Operator {
            view,
            ..state.operators[index].1
        }
        .to_safety_state();
        match check_vote(&safety, block.round.into(), block.parent.into(), true) {
            Err(VoteRefusal::Locked { .. }) if self.mutation == Some(Mutation::NoLock) => {}
            result => result.ok()?,
        }
        let mut next = state.clone();
        let (vote, operator) = &mut next.operators[index];
        (*vote, operator.last_vote, operator.lock) = (None, block.round, block.parent);
        match next.operators.iter_mut().find_map(|(vote, _)| vote.take()) {
            Some(other) if other == block => drop(next.certified.insert(block.round, block)),
            _ => next.operators[index].0 = Some(block),
        }
        (next.operators).sort_by_key(|(vote, operator)| (*vote, operator.last_vote, operator.lock));
        Some(next)
    }

    fn list_successors(&self, state: &State) -> Vec<(Block, State)> {
        let mut successors = Vec::new();
        let is_cancelled = self.is_cancellation_committed(state);
        let first_index = MAX_OPENING_INDEX as u8;
        for parent in state.iterate_tips() {
            let chain = state.build_chain(parent);
            let openings = (0..VIEW_COUNT).map(|view| Round {
                epoch: 0,
                view,
                index: first_index,
            });
            let next_round = Some(parent.add_rounds(1)).filter(|round| {
                (first_index..first_index + ROUNDS_PER_VIEW).contains(&round.index)
            });
            for kind in self.list_block_kinds(state, &chain) {
                for round in openings.clone().chain(next_round) {
                    let block = Block {
                        round,
                        parent,
                        kind,
                    };
                    let results =
                        (0..HONEST_COUNT).filter_map(|index| self.apply_vote(state, index, block));
                    successors.extend(results.map(|next| (block, next)));
                }
            }
            if state.base.is_empty() && !chain.contains(&BlockKind::Final) {
                successors.extend([false, true].map(|has_loss| {
                    let (round, kind) = (Round::default(), BlockKind::Restart { has_loss });
                    let next = State {
                        base: [&chain[..], &[kind]].concat(),
                        has_abandoned_cancellation: is_cancelled && !self.has_cancellation(&chain),
                        ..State::default()
                    };
                    (
                        Block {
                            round,
                            parent,
                            kind,
                        },
                        next,
                    )
                }));
            }
        }
        successors
    }

    fn is_cancellation_committed(&self, state: &State) -> bool {
        state.has_abandoned_cancellation
            || (state.list_committed_chains().iter()).any(|chain| self.has_cancellation(chain))
    }

    fn find_violation(&self, state: &State) -> Option<Violation> {
        let is_final = |chain: &Vec<BlockKind>| chain.contains(&BlockKind::Final);
        let mut certified = state
            .iterate_tips()
            .map(|tip| state.build_chain(tip))
            .filter(is_final);
        if certified.any(|chain| !self.execute_chain(&chain).governance.is_switch_ready()) {
            return Some(Violation::InvalidFinalBlock);
        }
        (state.list_committed_chains().iter().any(is_final)
            && self.is_cancellation_committed(state))
        .then_some(Violation::SwitchToErasedShares)
    }
}

fn search_states(mutation: Option<Mutation>) -> Result<usize, Counterexample> {
    let model = Model {
        mutation,
        executed: RefCell::default(),
    };
    search_graph(
        State::default(),
        |state| model.list_successors(state),
        |state| model.find_violation(state),
    )
}

#[test]
fn check_cancellation_across_views_and_a_restart() {
    let state_count = search_states(None).unwrap_or_else(|failure| panic!("{failure:#?}"));
    println!("{state_count} states");
}

#[test]
fn refute_weaker_rules_of_the_cancellation() {
    use {Mutation::*, Violation::*};
    for (mutation, expected) in [
        (NoHeightLimit, InvalidFinalBlock),
        (NoLock, SwitchToErasedShares),
        (ExecuteCertifiedBlocks, InvalidFinalBlock),
        (VoteBeforeRestartBlock, InvalidFinalBlock),
        (KeepCeremony { has_loss: false }, SwitchToErasedShares),
        (KeepCeremony { has_loss: true }, SwitchToErasedShares),
    ] {
        let failure =
            search_states(Some(mutation)).expect_err(&format!("{mutation:?} is not refuted"));
        assert_eq!(failure.violation, expected, "{mutation:?}: {failure:#?}");
    }
}
