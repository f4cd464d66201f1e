//! The state of the model and its invariants.

use vidalia_guard::{Capability, ChainGuard, EndorsedRestart, ServingConditions, SignedBlock};
use vidalia_types::*;

pub const OPERATOR_COUNT: usize = 4;
pub const QUORUM: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Violation {
    ConflictingCommits,
    /// A quorum has signed a block or a handover, and a quorum has endorsed a document that omits it.
    OmittedSignedBlock,
    /// No violation: it shows that the bounds include a confirmation by confirmed operators.
    ChainOfConfirmations,
}

/// Blocks are named by their index in `State::blocks`; 0 is the genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Block {
    pub epoch: Epoch,
    pub round: Round,
    pub parent: usize,
    pub is_final: bool,
}

/// The fields of a `SafetyState` that the voting rules read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Votes {
    pub epoch: Epoch,
    pub view: View,
    pub last_round: Round,
    pub lock_round: Round,
}

pub fn build_certificate(round: Round) -> QuorumCertificate {
    let mut certificate = QuorumCertificate::default();
    certificate.data.round = round;
    certificate
}

impl From<Votes> for SafetyState {
    fn from(votes: Votes) -> Self {
        let mut state = Self::default();
        (state.epoch, state.view_certificate.view) = (votes.epoch, votes.view);
        (state.last_vote.round, state.lock) =
            (votes.last_round, build_certificate(votes.lock_round));
        state
    }
}

impl From<SafetyState> for Votes {
    fn from(state: SafetyState) -> Self {
        Self {
            epoch: state.epoch,
            view: state.view_certificate.view,
            last_round: state.last_vote.round,
            lock_round: state.lock.data.round,
        }
    }
}

/// An operator's relation to the proposal whose votes are in flight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BallotState {
    pub has_voted: bool,
    /// The process has started after the proposal.
    pub is_older: bool,
    pub is_expired: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Operator {
    pub is_byzantine: bool,
    pub guard: ChainGuard,
    pub votes: Votes,
    /// What a late witness or an older copy of the log holds: the vote state before the last vote.
    pub previous_votes: Votes,
    /// The remaining fields record what has left the operator, which no restore takes back.
    pub share_bitmap: u8,
    pub has_endorsed: bool,
    pub ballot: BallotState,
    pub has_rebooted: bool,
}

pub fn build_committee(epoch: Epoch) -> Committee {
    let build_member = |id| OperatorIdentity {
        format_version: FileVersion,
        id: OperatorId(id),
        name: String::new(),
        peer_address: String::new(),
        api_url: String::new(),
        identity_key: PublicKey([0; _]),
        vote_key: BlsPublicKey([0; _]),
        vote_key_proof: BlsSignature([0; _]),
        encryption_key: EncryptionKey([0; _]),
    };
    let members = (0..OPERATOR_COUNT as u16).map(build_member).collect();
    Committee { epoch, members }
}

/// Returns the guard of a process whose chain has reached `signed`.
pub fn build_guard(signed: SignedBlock, has_endorsed: bool) -> ChainGuard {
    let endorsed = has_endorsed.then_some(EndorsedRestart {
        id: RestartId {
            epoch: Epoch(0),
            number: 1,
        },
        base_height: Height(0),
    });
    let mut guard = ChainGuard::new(signed, endorsed);
    guard.check_block(signed.height, signed.hash);
    guard
}

impl Operator {
    pub fn new(is_byzantine: bool) -> Self {
        Self {
            is_byzantine,
            guard: build_guard(SignedBlock::default(), false),
            votes: Votes::default(),
            previous_votes: Votes::default(),
            share_bitmap: 0,
            has_endorsed: false,
            ballot: BallotState::default(),
            has_rebooted: false,
        }
    }

    pub fn get_view_id(&self) -> RestartId {
        RestartId::from_view(self.votes.epoch, self.votes.view)
    }

    pub fn has_capability(&self, capability: Capability) -> bool {
        let conditions = ServingConditions::Running {
            restrictions: self.guard.list_restrictions(self.get_view_id()),
            block_timestamp_ms: 0,
            min_period: Period(0),
        };
        conditions
            .evaluate_state(None, 0)
            .has_capability(capability)
    }

    pub fn get_signed_index(&self) -> usize {
        self.guard.get_signed_block().hash.0[0].into()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub operators: [Operator; OPERATOR_COUNT],
    /// The certified blocks.
    pub blocks: Vec<Block>,
    /// A proposal that has some votes, and may get the others at any later time.
    pub ballot: Option<Block>,
    pub has_opened_ballot: bool,
    pub fault_count: u8,
    pub has_chain_of_confirmations: bool,
}

impl State {
    pub fn is_ancestor(&self, ancestor: usize, block: usize) -> bool {
        ancestor == block || (block > 0 && self.is_ancestor(ancestor, self.blocks[block].parent))
    }

    /// Returns the round of the certificate of `block` in `epoch`.
    pub fn get_round(&self, block: usize, epoch: Epoch) -> Round {
        let block = self.blocks[block];
        Some(block.round)
            .filter(|_| block.epoch == epoch)
            .unwrap_or_default()
    }

    /// Returns whether `block` follows the final block of its epoch, and so is never executed.
    pub fn is_after_final(&self, block: &Block) -> bool {
        let parent = &self.blocks[block.parent];
        parent.epoch == block.epoch
            && (parent.is_final || (block.parent > 0 && self.is_after_final(parent)))
    }

    pub fn iterate_committed(&self) -> impl Iterator<Item = usize> {
        (1..self.blocks.len()).filter(|block| {
            !self.is_after_final(&self.blocks[*block])
                && self.blocks.iter().any(|child| {
                    self.get_round(child.parent, child.epoch).get_next() == child.round
                        && self.is_ancestor(*block, child.parent)
                })
        })
    }

    pub fn build_signed_block(&self, index: usize) -> SignedBlock {
        let block = self.blocks[index];
        SignedBlock {
            height: Height(index as u64),
            hash: BlockHash([index as u8; 32]),
            period: Period(0),
            epoch: block.epoch,
            round: block.round,
            is_final: block.is_final,
        }
    }

    fn has_quorum(&self, is_match: impl Fn(&Operator) -> bool) -> bool {
        let operators = self.operators.iter();
        operators
            .filter(|operator| operator.is_byzantine || is_match(operator))
            .count()
            >= QUORUM
    }

    /// A share on a block includes those on its ancestors. That on a final block is a handover.
    pub fn is_group_signed(&self, block: usize) -> bool {
        self.has_quorum(|operator| {
            (block..self.blocks.len()).any(|later| {
                operator.share_bitmap >> later & 1 == 1 && self.is_ancestor(block, later)
            })
        })
    }

    pub fn find_violation(&self) -> Option<Violation> {
        let committed = Vec::from_iter(self.iterate_committed());
        if !committed
            .windows(2)
            .all(|pair| self.is_ancestor(pair[0], pair[1]))
        {
            Some(Violation::ConflictingCommits)
        } else if self.has_quorum(|operator| operator.has_endorsed)
            && committed.iter().any(|block| self.is_group_signed(*block))
        {
            Some(Violation::OmittedSignedBlock)
        } else {
            (self.has_chain_of_confirmations).then_some(Violation::ChainOfConfirmations)
        }
    }
}
