//! Exhaustive search of restores and reboots at four operators, on the production `ChainGuard`.
//!
//! No two commits may conflict, and no complete restart document may omit a block that a quorum has
//! signed. Shares and endorsements stay in flight for ever.
//! `journal/measurements/model-check-searches.md` has the bounds.

mod state;
mod steps;

use state::{Block, Operator, State, Violation, build_guard};
use vidalia_model_check::{Counterexample, search_graph};
use vidalia_types::Epoch;

/// A deliberate error in the rules or the assumptions, which the search must refute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mutation {
    /// The witness has the signed block, but not the vote state.
    WitnessWithoutVotes,
    /// A vote leaves before the witness has it.
    LateWitnessWrite,
    /// `f` members confirm.
    FewerConfirmers,
    NoLock,
    NoAdoptedView,
    /// The operator votes again in the rounds up to its fence.
    NoSkippedRounds,
    /// A member confirms, and then votes for a proposal from before the asker's start.
    NoProposalExpiry,
    /// The confirmers need not have recorded a block above the fence.
    AnySignedBlock,
    SignWhilePending,
    /// An operator records blocks and confirms others as soon as it votes.
    ConfirmWhilePending,
    /// A confirmation by a final block lasts into the next epoch.
    ConfirmByFinalBlock,
    /// A confirmation from a start without the data volume covers any later log.
    ConfirmUnwitnessedLog,
    /// It covers a log that has the witnessed round, although that names no block.
    ConfirmLogWithoutBlock,
    /// Operators are restored beside a Byzantine member.
    ExceedFaultLimit,
    /// No error: the search ends at `Violation::ChainOfConfirmations`.
    FindChainOfConfirmations,
}

/// The bounds of a search.
#[derive(Clone, Copy, Debug)]
struct Model {
    certificate_count: usize,
    view_count: u64,
    /// Most restores and reboots. Beside a Byzantine member, a reboot keeps the disks.
    fault_count: u8,
    has_byzantine_member: bool,
    has_votes_in_flight: bool,
    has_signatures: bool,
    has_document: bool,
    has_final_blocks: bool,
    /// Each fault is a start without the data volume, and one with it or with an older copy.
    has_missing_volumes: bool,
    /// Starts in epoch 1, with 2 certificates. A restore returns to epoch 0.
    starts_after_handover: bool,
    mutation: Option<Mutation>,
}

const VOTES: Model = Model {
    certificate_count: 4,
    view_count: 2,
    fault_count: 2,
    has_byzantine_member: false,
    has_votes_in_flight: true,
    has_signatures: false,
    has_document: false,
    has_final_blocks: false,
    has_missing_volumes: false,
    starts_after_handover: false,
    mutation: None,
};
const VOLUMES: Model = Model {
    has_votes_in_flight: false,
    has_missing_volumes: true,
    ..VOTES
};
const CHAINS: Model = Model {
    certificate_count: 5,
    fault_count: 3,
    has_votes_in_flight: false,
    has_signatures: true,
    ..VOTES
};
const DOCUMENTS: Model = Model {
    certificate_count: 2,
    has_document: true,
    ..CHAINS
};
const FINAL_BLOCKS: Model = Model {
    fault_count: 2,
    has_final_blocks: true,
    ..DOCUMENTS
};
const NEXT_EPOCH: Model = Model {
    certificate_count: 6,
    fault_count: 2,
    starts_after_handover: true,
    ..CHAINS
};
const BYZANTINE: Model = Model {
    certificate_count: 4,
    fault_count: 1,
    has_byzantine_member: true,
    ..DOCUMENTS
};

fn build_initial_state(model: Model) -> State {
    let mut state = State {
        operators: [false, false, false, model.has_byzantine_member].map(Operator::new),
        blocks: vec![Block::default()],
        ballot: None,
        has_opened_ballot: false,
        fault_count: 0,
        has_chain_of_confirmations: false,
    };
    if model.starts_after_handover {
        for parent in 0..2 {
            let mut block = Block {
                parent,
                is_final: parent == 0,
                ..Block::default()
            };
            block.round.index = 4 + parent as u64;
            state.blocks.push(block);
        }
        let guard = build_guard(state.build_signed_block(1), false);
        for operator in &mut state.operators {
            (operator.guard, operator.share_bitmap) = (guard.clone(), 1 << 1);
            operator.votes.epoch = Epoch(1);
        }
    }
    state
}

fn search_states(model: Model) -> Result<usize, Counterexample<Violation>> {
    let list_successors = |state: &State| model.list_successors(state);
    search_graph(
        build_initial_state(model),
        list_successors,
        State::find_violation,
    )
}

fn check_model(model: Model) {
    let state_count = search_states(model).unwrap_or_else(|failure| panic!("{failure:#?}"));
    println!("{state_count} states");
}

fn refute_mutations(model: Model, expected: Violation, mutations: &[Mutation]) {
    for &mutation in mutations {
        let result = search_states(Model {
            mutation: Some(mutation),
            ..model
        });
        let failure = result.expect_err(&format!("{mutation:?} is not refuted"));
        assert_eq!(failure.violation, expected, "{mutation:?}");
        println!("{mutation:?}: {:#?}", failure.steps);
    }
}

#[test]
fn check_restores_with_votes_in_flight() {
    check_model(VOTES);
}

#[test]
fn check_starts_without_the_data_volume() {
    check_model(VOLUMES);
    refute_mutations(
        VOLUMES,
        Violation::ConflictingCommits,
        &[
            Mutation::ConfirmUnwitnessedLog,
            Mutation::ConfirmLogWithoutBlock,
        ],
    );
}

#[test]
fn check_chains_of_confirmations() {
    check_model(CHAINS);
    refute_mutations(
        CHAINS,
        Violation::ChainOfConfirmations,
        &[Mutation::FindChainOfConfirmations],
    );
}

#[test]
fn check_forgotten_shares_and_endorsements() {
    check_model(DOCUMENTS);
    check_model(FINAL_BLOCKS);
}

#[test]
fn check_restores_to_the_previous_epoch() {
    check_model(NEXT_EPOCH);
}

#[test]
fn check_reboots_beside_a_byzantine_member() {
    check_model(BYZANTINE);
    refute_mutations(
        BYZANTINE,
        Violation::ConflictingCommits,
        &[Mutation::ExceedFaultLimit],
    );
}

#[test]
fn refute_each_mutation_of_the_rules_for_votes() {
    use Mutation::*;
    let atomic_votes = Model {
        has_votes_in_flight: false,
        view_count: 3,
        certificate_count: 5,
        ..VOTES
    };
    let mutations = [
        WitnessWithoutVotes,
        LateWitnessWrite,
        FewerConfirmers,
        NoLock,
        NoAdoptedView,
        NoSkippedRounds,
    ];
    let expected = Violation::ConflictingCommits;
    refute_mutations(atomic_votes, expected, &mutations);
    refute_mutations(VOTES, expected, &[NoProposalExpiry]);
    refute_mutations(NEXT_EPOCH, expected, &[ConfirmByFinalBlock]);
}

#[test]
fn refute_each_mutation_of_the_rules_for_shares() {
    use Mutation::*;
    let mutations = [AnySignedBlock, SignWhilePending, ConfirmWhilePending];
    refute_mutations(DOCUMENTS, Violation::OmittedSignedBlock, &mutations);
}
