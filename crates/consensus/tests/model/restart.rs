//! Exhaustive search of the restart rules (`docs/protocol/restart.md`).
//!
//! Any number of disks is lost or restored at any time: an operator remembers no vote, and may hold
//! any committed chain. Only its signed block and its last document last. The Byzantine operator
//! drafts every document, so a quorum is again two honest operators. It may withhold its own
//! endorsement or a commit, so each operator learns of a committed chain at any time, or never.

mod recovery;

use std::collections::{BTreeMap, BTreeSet, HashSet};

use vidalia_types::{Exclusions, Height, Period, RestartDocument, limits::PERIOD_MS};

use crate::state::HONEST_COUNT;

const HONEST_QUORUM: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Block {
    period: u8,
    restart_number: u8,
    has_loss: bool,
    excluded_periods: (u8, u8),
}

/// A block and its ancestors, from height 0. It also stands for the state root after it.
type Chain = Vec<Block>;

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Operator {
    signed: Chain,
    recorded_number: u8,
    endorsed: BTreeSet<Chain>,
    /// Each is a share on the period of the chain's last block.
    shares: BTreeSet<Chain>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    committed: BTreeSet<Chain>,
    block_count: usize,
    operators: [Operator; HONEST_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    IgnoreSignedBlock,
    IgnoreExclusions,
    ExcludeOnlyDeclaredPeriods,
    SignAfterEndorsing,
    EndorseNumberTwice,
    ApplyTwice,
    /// Applying a document overwrites the record of a later endorsement.
    ForgetLaterEndorsement,
    /// The endorser of a later document refuses to apply an earlier one.
    RefuseEarlierDocument,
    /// Shares are released before any block after the restart block has committed.
    SignAtRestartBlock,
}

#[derive(Debug, PartialEq)]
enum Violation {
    TwoRoots,
    TwoRestarts,
    /// The honest administrators cannot resume without the Byzantine operator.
    Halt,
}

#[derive(Clone, Copy)]
enum DocumentKind {
    NoExclusion,
    Loss,
    /// Resets a chain that has jumped over period 1 to that period.
    Reset,
}

#[derive(Clone, Copy)]
struct Model {
    period_count: u8,
    block_count: usize,
    document_count: u8,
    document_kinds: &'static [DocumentKind],
    mutation: Option<Mutation>,
}

fn get_last_block(chain: &[Block]) -> Block {
    chain.last().copied().unwrap_or_default()
}

fn ends_with_restart(chain: &[Block]) -> bool {
    matches!(chain, [.., parent, block] if block.restart_number > parent.restart_number)
}

fn extend_chain(chain: &[Block], block: Block) -> Chain {
    [chain, &[block]].concat()
}

fn build_document(height: usize, block: Block) -> RestartDocument {
    let (start, end) = block.excluded_periods;
    RestartDocument {
        number: block.restart_number.into(),
        base_height: Height(height.saturating_sub(1) as u64),
        timestamp_ms: u64::from(block.period) * PERIOD_MS,
        lost_height: Height(if block.has_loss { u64::MAX } else { 0 }),
        excluded_periods: Period(start.into())..Period(end.into()),
        ..RestartDocument::default()
    }
}

fn collect_exclusions(chain: &[Block]) -> Exclusions {
    let blocks = (chain.iter().enumerate())
        .map(|(height, block)| build_document(height, *block).build_block());
    Exclusions(blocks.filter_map(|block| block.find_exclusion()).collect())
}

impl Model {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn may_sign(&self, operator: &Operator, chain: &[Block]) -> bool {
        chain.starts_with(&operator.signed)
            && (operator.recorded_number <= get_last_block(chain).restart_number
                || self.has_mutation(Mutation::SignAfterEndorsing))
    }

    /// A vote after a restart waits until the signed block records that restart.
    fn may_vote(&self, operator: &Operator, chain: &[Block]) -> bool {
        self.may_sign(operator, chain)
            && get_last_block(&operator.signed).restart_number
                == get_last_block(chain).restart_number
    }

    fn sign_chain(&self, operator: &mut Operator, chain: &[Block]) {
        let mut exclusions = collect_exclusions(chain);
        match self.mutation {
            Some(Mutation::IgnoreExclusions) => exclusions.0.clear(),
            Some(Mutation::ExcludeOnlyDeclaredPeriods) => exclusions
                .0
                .iter_mut()
                .for_each(|exclusion| exclusion.timestamp_ms = 0),
            _ => {}
        }
        operator.signed = chain.to_vec();
        if ends_with_restart(chain) && !self.has_mutation(Mutation::SignAtRestartBlock) {
            return;
        }
        for (height, pair) in chain.windows(2).enumerate() {
            if pair[0].period < pair[1].period
                && !exclusions.contains_period(Period(pair[0].period.into()))
            {
                operator.shares.insert(chain[..=height].to_vec());
            }
        }
    }

    fn list_restart_blocks(&self, base: &[Block]) -> Vec<Block> {
        let Block {
            period,
            restart_number,
            ..
        } = get_last_block(base);
        let first_future = (base.iter().rev())
            .take_while(|block| block.period > 0)
            .last()
            .filter(|first| first.period > 1);
        let mut variants = Vec::new();
        for kind in self.document_kinds {
            match kind {
                DocumentKind::NoExclusion => variants.push((period, false, (0, 0))),
                DocumentKind::Loss => variants.extend(
                    (period + 1..=self.period_count).map(|end| (period, true, (period, end))),
                ),
                DocumentKind::Reset => variants
                    .extend(first_future.map(|first| (1, false, (first.period, period + 1)))),
            }
        }
        let build_blocks = |restart_number| {
            variants
                .iter()
                .map(move |&(period, has_loss, excluded_periods)| Block {
                    period,
                    restart_number,
                    has_loss,
                    excluded_periods,
                })
        };
        (restart_number + 1..=self.document_count)
            .flat_map(build_blocks)
            .collect()
    }

    fn may_endorse(&self, operator: &Operator, base: &[Block], block: Block) -> bool {
        let [base_period, signed_period] =
            [base, &operator.signed].map(|chain| Period(get_last_block(chain).period.into()));
        let signed_height = Height(operator.signed.len().saturating_sub(1) as u64);
        let is_covered = base.starts_with(&operator.signed)
            || build_document(base.len(), block).covers_lost_block(
                base_period,
                signed_height,
                signed_period,
            );
        (is_covered || self.has_mutation(Mutation::IgnoreSignedBlock))
            && get_last_block(&operator.signed).restart_number
                <= get_last_block(base).restart_number
            && (operator.recorded_number < block.restart_number
                || self.has_mutation(Mutation::EndorseNumberTwice))
    }

    /// Returns `operator` after it has applied the document that ends `chain`, if it accepts that.
    fn apply_document(&self, operator: &Operator, chain: &[Block]) -> Option<Operator> {
        let (number, signed) = (
            get_last_block(chain).restart_number,
            get_last_block(&operator.signed),
        );
        let is_accepted = match self.mutation {
            Some(Mutation::ApplyTwice) => number >= signed.restart_number,
            Some(Mutation::RefuseEarlierDocument) if number < operator.recorded_number => false,
            _ => number > signed.restart_number,
        };
        (ends_with_restart(chain) && is_accepted).then(|| Operator {
            signed: chain.to_vec(),
            recorded_number: match self.mutation {
                Some(Mutation::ForgetLaterEndorsement) => number,
                _ => number.max(operator.recorded_number),
            },
            ..operator.clone()
        })
    }

    /// Returns the states of `operator` after each step that it can take while it holds `chain`.
    fn list_operator_steps(&self, operator: &Operator, chain: &Chain) -> Vec<Operator> {
        let mut results = Vec::new();
        if self.may_sign(operator, chain) {
            results.push(operator.clone());
            self.sign_chain(&mut results[0], chain);
        }
        results.extend(self.apply_document(operator, chain));
        for block in self.list_restart_blocks(chain) {
            if self.may_endorse(operator, chain, block) {
                let mut endorser = operator.clone();
                endorser.recorded_number = block.restart_number;
                endorser.endorsed.insert(extend_chain(chain, block));
                results.push(endorser);
            }
        }
        results.retain(|result| result != operator);
        results
    }

    fn list_successors(&self, state: &State) -> Vec<State> {
        let mut successors = Vec::new();
        for chain in &state.committed {
            let voters = state
                .operators
                .iter()
                .filter(|operator| self.may_vote(operator, chain));
            if state.block_count < self.block_count && voters.count() >= HONEST_QUORUM {
                let Block {
                    period,
                    restart_number,
                    ..
                } = get_last_block(chain);
                for period in period..self.period_count {
                    let (mut next, block) = (
                        state.clone(),
                        Block {
                            period,
                            restart_number,
                            ..Block::default()
                        },
                    );
                    next.block_count +=
                        usize::from(next.committed.insert(extend_chain(chain, block)));
                    successors.push(next);
                }
            }
            for (index, operator) in state.operators.iter().enumerate() {
                for result in self.list_operator_steps(operator, chain) {
                    let mut next = state.clone();
                    next.operators[index] = result;
                    next.operators.sort();
                    let documents = count_operators(&next, |operator| &operator.endorsed);
                    if documents.len() <= self.document_count.into() {
                        next.committed.extend(select_quorums(documents));
                        successors.push(next);
                    }
                }
            }
        }
        successors
    }

    /// Returns the number of reachable states. A safety violation takes precedence over a halt.
    fn search_states(&self) -> Result<usize, Violation> {
        let committed = BTreeSet::from([vec![Block::default()]]);
        let mut stack = vec![State {
            committed,
            block_count: 0,
            operators: Default::default(),
        }];
        let (mut visited, mut has_halt) = (HashSet::new(), false);
        while let Some(state) = stack.pop() {
            check_invariants(&state)?;
            has_halt = has_halt || !self.can_resume(&state);
            let successors = self.list_successors(&state).into_iter();
            stack.extend(successors.filter(|next| visited.insert(crate::search::hash_state(next))));
        }
        (!has_halt).then_some(visited.len()).ok_or(Violation::Halt)
    }
}

fn count_operators(
    state: &State,
    get_chains: fn(&Operator) -> &BTreeSet<Chain>,
) -> BTreeMap<Chain, usize> {
    let mut counts = BTreeMap::new();
    for chain in state.operators.iter().flat_map(get_chains) {
        *counts.entry(chain.clone()).or_default() += 1;
    }
    counts
}

fn select_quorums(counts: BTreeMap<Chain, usize>) -> impl Iterator<Item = Chain> {
    counts
        .into_iter()
        .filter_map(|(chain, count)| (count >= HONEST_QUORUM).then_some(chain))
}

fn check_invariants(state: &State) -> Result<(), Violation> {
    let has_duplicate = |get_chains, get_key: fn(Block) -> u8| {
        let mut keys = BTreeSet::new();
        select_quorums(count_operators(state, get_chains))
            .any(|chain| !keys.insert(get_key(get_last_block(&chain))))
    };
    if has_duplicate(|operator| &operator.shares, |block| block.period) {
        Err(Violation::TwoRoots)
    } else if has_duplicate(|operator| &operator.endorsed, |block| block.restart_number) {
        Err(Violation::TwoRestarts)
    } else {
        Ok(())
    }
}

fn check_model(model: Model, mutations: &[(Mutation, Violation)]) {
    println!("{} states", model.search_states().unwrap());
    for (mutation, expected) in mutations {
        let mutant = Model {
            mutation: Some(*mutation),
            ..model
        };
        assert_eq!(
            mutant.search_states().as_ref(),
            Err(expected),
            "{mutation:?}"
        );
    }
}

const LOSS_MODEL: Model = Model {
    period_count: 3,
    block_count: 3,
    document_count: 1,
    document_kinds: &[DocumentKind::NoExclusion, DocumentKind::Loss],
    mutation: None,
};

#[test]
fn check_restart_with_declared_loss() {
    use Mutation::*;
    let mutations = [
        IgnoreSignedBlock,
        IgnoreExclusions,
        SignAfterEndorsing,
        ApplyTwice,
    ];
    check_model(
        LOSS_MODEL,
        &mutations.map(|mutation| (mutation, Violation::TwoRoots)),
    );
}

#[test]
fn check_restart_with_declared_loss_of_four_blocks() {
    let model = Model {
        block_count: 4,
        ..LOSS_MODEL
    };
    let mutation = Mutation::ExcludeOnlyDeclaredPeriods;
    check_model(model, &[(mutation, Violation::TwoRoots)]);
}

#[test]
fn check_competing_restart_documents() {
    let model = Model {
        period_count: 2,
        block_count: 2,
        document_count: 2,
        document_kinds: &[DocumentKind::Loss],
        ..LOSS_MODEL
    };
    println!("{} states", model.search_states().unwrap());
    let mutation = Some(Mutation::EndorseNumberTwice);
    assert_eq!(
        Model {
            block_count: 0,
            mutation,
            ..model
        }
        .search_states(),
        Err(Violation::TwoRestarts)
    );
}

#[test]
fn check_restart_with_reset_of_block_time() {
    let model = Model {
        period_count: 4,
        block_count: 4,
        document_kinds: &[DocumentKind::Reset],
        ..LOSS_MODEL
    };
    let mutations = [(Mutation::IgnoreExclusions, Violation::TwoRoots)];
    check_model(model, &mutations);
}

/// Without exclusions, operators release shares after each of the documents.
const SUPERSEDING_MODEL: Model = Model {
    period_count: 2,
    block_count: 2,
    document_count: 2,
    document_kinds: &[DocumentKind::NoExclusion],
    ..LOSS_MODEL
};

#[test]
fn check_superseded_documents_with_withheld_endorsements() {
    let mutations = [
        (Mutation::ForgetLaterEndorsement, Violation::TwoRoots),
        (Mutation::RefuseEarlierDocument, Violation::Halt),
    ];
    check_model(SUPERSEDING_MODEL, &mutations);
}

#[test]
fn check_third_document_after_two_competing_ones() {
    check_model(
        Model {
            block_count: 1,
            document_count: 3,
            ..SUPERSEDING_MODEL
        },
        &[],
    );
}

/// Three documents alternate between two forks, and one operator signs after each. This needs more
/// blocks than the searches have.
fn alternate_between_forks(mutation: Option<Mutation>) -> Result<(), Violation> {
    let model = Model {
        document_count: 3,
        mutation,
        ..SUPERSEDING_MODEL
    };
    let mut forks = [&[0, 1][..], &[0, 0, 1]].map(|periods| {
        Chain::from_iter(periods.iter().map(|&period| Block {
            period,
            ..Block::default()
        }))
    });
    let mut operators: [Operator; HONEST_COUNT] = Default::default();
    model.sign_chain(&mut operators[1], &forks[0]);
    for (restart_number, endorsers, signer) in [(1, [0, 2], 1), (2, [0, 2], 0), (3, [1, 2], 2)] {
        let chain = &mut forks[usize::from(restart_number % 2)];
        let block = Block {
            restart_number,
            ..get_last_block(chain)
        };
        for index in endorsers {
            assert!(model.may_endorse(&operators[index], chain, block));
            operators[index].recorded_number = restart_number;
        }
        chain.push(block);
        operators[signer] = model.apply_document(&operators[signer], chain).unwrap();
        assert!(model.may_sign(&operators[signer], chain));
        model.sign_chain(&mut operators[signer], chain);
    }
    let state = State {
        committed: forks.into(),
        block_count: 3,
        operators,
    };
    check_invariants(&state)
}

#[test]
fn check_that_shares_of_superseded_restarts_give_no_second_root() {
    assert_eq!(alternate_between_forks(None), Ok(()));
    assert_eq!(
        alternate_between_forks(Some(Mutation::SignAtRestartBlock)),
        Err(Violation::TwoRoots)
    );
}
