//! Blocks, certificates and the durable consensus state.

use std::{collections::BTreeMap, fmt};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BatchDigest, BlockHash, BlsSignature, Epoch, Height, OperatorId, RegistryId, View, hash_value,
};

/// A voting round, ordered by `view` and then by `index`. Proposals start at index 1.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Round {
    pub view: View,
    pub index: u64,
}

impl Round {
    /// Returns the following round of the same view.
    #[must_use]
    pub fn get_next(self) -> Self {
        Self {
            view: self.view,
            index: self.index.saturating_add(1),
        }
    }
}

impl fmt::Display for Round {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.view, self.index)
    }
}

/// A BLS multisignature. Bit `i` of `signers` is the committee member at index `i`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Multisignature {
    pub signers: u128,
    pub signature: BlsSignature,
}

/// What a vote asserts: a block and its parent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteData {
    pub round: Round,
    pub height: Height,
    pub block_hash: BlockHash,
    pub parent_round: Round,
    pub parent_hash: BlockHash,
}

/// Votes of a quorum for one block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QuorumCertificate {
    pub data: VoteData,
    pub votes: Multisignature,
}

impl QuorumCertificate {
    /// Returns the block that this certificate commits: the parent, if the rounds are consecutive.
    pub fn get_committed_hash(&self) -> Option<BlockHash> {
        (self.data.parent_round.get_next() == self.data.round).then_some(self.data.parent_hash)
    }
}

/// Complaints of a quorum about the leader of the view before `view`, which admit to `view`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ComplaintCertificate {
    pub view: View,
    pub complaints: Multisignature,
}

/// A batch in a block. Its sequence number is the next one of `lane`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchReference {
    pub lane: OperatorId,
    pub digest: BatchDigest,
}

/// A block: an ordered list of batches.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub epoch: Epoch,
    pub round: Round,
    pub height: Height,
    /// Unix time; strictly greater than the parent's.
    pub timestamp_ms: u64,
    pub proposer: OperatorId,
    /// Certificate of the parent. For the first block of an epoch it has round 0.0 and no votes.
    pub parent: QuorumCertificate,
    /// Marks the last block of the epoch. Its descendants are empty and never executed.
    pub is_final: bool,
    pub batches: Vec<BatchReference>,
}

impl Block {
    pub fn compute_hash(&self, registry_id: &RegistryId) -> BlockHash {
        BlockHash(hash_value("vidalia/proposal/v1", &(registry_id, self)).0)
    }
}

/// The last executed block, from which consensus continues. It is part of the ledger state.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainPosition {
    /// The epoch of the next block.
    pub epoch: Epoch,
    pub height: Height,
    /// At height 0, the registry id.
    pub block_hash: BlockHash,
    /// Round 0.0 at the start of an epoch.
    pub round: Round,
    pub timestamp_ms: u64,
    /// Number of batches of each lane that this epoch has ordered; an absent lane has 0.
    pub lane_sequences: BTreeMap<OperatorId, u64>,
}

impl ChainPosition {
    /// Moves to `block`, a child of the current block, whose hash is `block_hash`.
    pub fn advance_to(&mut self, block: &Block, block_hash: BlockHash) {
        self.height = block.height;
        self.block_hash = block_hash;
        self.timestamp_ms = block.timestamp_ms;
        self.round = block.round;
        for reference in &block.batches {
            *self.lane_sequences.entry(reference.lane).or_default() += 1;
        }
        if block.is_final {
            self.epoch = self.epoch.get_next();
            self.round = Round::default();
            self.lane_sequences.clear();
        }
    }
}

/// What an operator must remember across restarts so that it never contradicts its own votes.
/// The default is the state of an operator that has never voted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SafetyState {
    pub epoch: Epoch,
    /// Admission to the current view; the default admits to view 0.
    pub view_certificate: ComplaintCertificate,
    /// The last vote. The operator votes only in later rounds.
    pub last_vote: VoteData,
    /// The operator votes only for a block whose parent certificate is at least as recent.
    pub lock: QuorumCertificate,
    /// Set while the operator may have sent votes that this state does not record.
    pub is_vote_log_incomplete: bool,
}
