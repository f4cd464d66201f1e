//! The global state of the model and its invariants.

use vidalia_types::{SafetyState, View};

use crate::{Model, Mutation};

/// The honest members of one epoch.
pub const HONEST_COUNT: usize = 3;
pub const NEWCOMER_INDEX: usize = HONEST_COUNT;

/// A round and its epoch. Index 0 stands for the block from which the epoch starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Round {
    pub epoch: u8,
    pub view: u8,
    pub index: u8,
}

impl Round {
    pub fn get_epoch_start(epoch: u8) -> Self {
        Self {
            epoch,
            view: 0,
            index: 0,
        }
    }

    pub fn add_rounds(self, count: u8) -> Self {
        Self {
            index: self.index + count,
            ..self
        }
    }
}

impl From<Round> for vidalia_types::Round {
    fn from(round: Round) -> Self {
        Self {
            view: View(round.view.into()),
            index: round.index.into(),
        }
    }
}

/// A block. `parent` names one block, because two certificates in a round are a violation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Block {
    pub round: Round,
    pub parent: Round,
    pub is_final: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Memory {
    #[default]
    Intact,
    /// The disk was lost, and the operator has not yet asked its peers.
    Lost,
    /// The operator abstains; `last_vote` is its fence.
    Fenced,
}

/// The durable state of an honest operator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Operator {
    /// The current epoch and view, with index 0.
    pub view: Round,
    pub last_vote: Round,
    pub lock: Round,
    pub memory: Memory,
}

impl Operator {
    pub fn to_safety_state(self) -> SafetyState {
        let mut safety = SafetyState::default();
        safety.view_certificate.view = View(self.view.view.into());
        safety.last_vote.round = self.last_vote.into();
        safety.lock.data.round = self.lock.into();
        safety.is_vote_log_incomplete = self.memory != Memory::Intact;
        safety
    }
}

/// A broken invariant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    /// An operator sent a vote that is not after its previous one, or whose parent is older.
    ContradictoryVote,
    TwoCertificatesInRound,
    /// Two executed blocks are not on one chain.
    ConflictingCommits,
    /// A certified final block follows a state in which no switch is ready.
    InvalidFinalBlock,
    /// A final block commits although a cancellation has made the recipients erase their shares.
    SwitchToErasedShares,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub operators: [Operator; HONEST_COUNT + 1],
    /// Round and parent round of the last vote that each operator really sent.
    pub sent_votes: [(Round, Round); HONEST_COUNT + 1],
    /// Sorted.
    pub certified: Vec<Block>,
    /// Blocks with one honest vote, and the voter; sorted.
    pub uncertified: Vec<(Block, u8)>,
    /// Views and, as a bitmap, the operators that sent `NewView` for them; sorted.
    pub new_views: Vec<(Round, u8)>,
    /// The last fence of the newcomer, under `Mutation::FenceOutlastsProcess`.
    pub stored_fence: Option<Round>,
    pub restart_count: u8,
    pub wipe_count: u8,
    pub violation: Option<Violation>,
}

impl State {
    pub fn new(model: &Model) -> Self {
        let mut state = Self::default();
        if model.has_newcomer {
            state.operators[NEWCOMER_INDEX].memory = Memory::Lost;
        }
        state
    }

    /// Returns the certified blocks of one epoch from its start to `tip`.
    fn get_chain(&self, tip: Round) -> Vec<Block> {
        let find_block = |round| self.certified.iter().find(|block| block.round == round);
        let ancestors = std::iter::successors(find_block(tip), |block| find_block(block.parent));
        let mut chain: Vec<Block> = ancestors.copied().collect();
        chain.reverse();
        chain
    }

    /// Returns, for each commit in `epoch`, the blocks that it causes to be executed.
    pub fn get_executed_chains(&self, model: &Model, epoch: u8) -> Vec<Vec<Block>> {
        let is_commit = |block: &&Block| {
            block.round.epoch == epoch
                && (block.parent.add_rounds(1) == block.round
                    || model.has_mutation(Mutation::NonConsecutiveCommit))
        };
        let build_chain = |block: &Block| {
            let mut chain = self.get_chain(block.parent);
            if let Some(index) = chain.iter().position(|block| block.is_final)
                && !model.has_mutation(Mutation::DescendantsExecuted)
            {
                chain.truncate(index + 1);
            }
            chain
        };
        self.certified
            .iter()
            .filter(is_commit)
            .map(build_chain)
            .collect()
    }

    /// Returns whether all executed chains, joined across epochs, are prefixes of one chain.
    pub fn has_agreement(&self, model: &Model) -> bool {
        let mut chains: Vec<Vec<Block>> = Vec::new();
        let mut prefix = Vec::new();
        for epoch in 0..model.epoch_count {
            let executed = self.get_executed_chains(model, epoch);
            chains.extend(executed.iter().map(|chain| [&prefix[..], chain].concat()));
            prefix.extend(
                executed
                    .iter()
                    .find_map(|chain| {
                        let index = chain.iter().position(|block| block.is_final)?;
                        Some(&chain[..=index])
                    })
                    .unwrap_or_default(),
            );
        }
        chains.sort_by_key(Vec::len);
        chains.windows(2).all(|pair| pair[1].starts_with(&pair[0]))
    }
}

impl Model {
    pub(crate) fn is_member(&self, index: usize, epoch: u8) -> bool {
        let has_joined = self.has_newcomer && epoch > 0;
        index != if has_joined { 0 } else { NEWCOMER_INDEX }
    }

    pub(crate) fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// Returns the number of honest operators that make a quorum with the Byzantine one.
    pub(crate) fn get_honest_quorum(&self) -> u32 {
        if self.has_mutation(Mutation::SmallerQuorum) {
            1
        } else {
            2
        }
    }
}
