//! Blocks, certificates and the durable consensus state.

use std::{collections::BTreeMap, fmt, io};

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

/// A block: an ordered list of batches. Its encoding has one byte for `is_final` and `activates`.
#[derive(Clone, Debug, PartialEq, Eq)]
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
    /// Raises a lower protocol version to 4, before the block's first request. Only blocks of
    /// release 0.2.0 and earlier lack it (`docs/protocol/versions.md`).
    pub activates: bool,
    pub batches: Vec<BatchReference>,
}

const FINAL_FLAG: u8 = 1;
const ACTIVATION_FLAG: u8 = 2;

impl BorshSerialize for Block {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags =
            u8::from(self.is_final) * FINAL_FLAG + u8::from(self.activates) * ACTIVATION_FLAG;
        (self.epoch, self.round, self.height, self.timestamp_ms).serialize(writer)?;
        (self.proposer, &self.parent, flags, &self.batches).serialize(writer)
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (epoch, round, height, timestamp_ms, proposer, parent, flags): (_, _, _, _, _, _, u8) =
            BorshDeserialize::deserialize_reader(reader)?;
        if flags & !(FINAL_FLAG | ACTIVATION_FLAG) != 0 {
            let message = format!("expected block flags of at most 3, got {flags}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(Self {
            epoch,
            round,
            height,
            timestamp_ms,
            proposer,
            parent,
            is_final: flags & FINAL_FLAG != 0,
            activates: flags & ACTIVATION_FLAG != 0,
            batches: Vec::deserialize_reader(reader)?,
        })
    }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{RestartDocument, decode, encode};

    #[test]
    fn encode_both_flags_in_one_byte_and_refuse_its_other_values() {
        let mut bytes = encode(&RestartDocument::default().build_block());
        // Only the length of `batches` follows.
        let index = bytes.len() - size_of::<u32>() - 1;
        for flags in 0..=u8::MAX {
            bytes[index] = flags;
            let block = decode::<Block>(&bytes).ok();
            let actual = block.map(|block| (block.is_final, block.activates, encode(&block)));
            let expected = (flags < 4).then(|| (flags % 2 == 1, flags >= 2, bytes.clone()));
            assert_eq!(actual, expected, "flags {flags}");
        }
    }
}
