//! The signature that ends an epoch (`docs/protocol/handover.md`).
//!
//! The commit of a final block stays valid if a restart abandons that block, so it ends nothing. A
//! handover is encoded as a vote in a reserved round. Those of a quorum are therefore an ordinary
//! certificate, which the log stores and catch-up serves with the final block.

use crate::{
    Block, BlockHash, Epoch, Height, QuorumCertificate, RestartId, Round, View, VoteData,
    restart::VIEW_BITS,
};

/// No proposal reaches this index, because each index above the openings follows a certified one.
const HANDOVER_INDEX: u64 = u64::MAX - 1;

/// The statement that the final block `hash` ends its epoch in the consensus epoch `id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Handover {
    pub id: RestartId,
    pub height: Height,
    pub hash: BlockHash,
}

impl Handover {
    /// Returns the vote that encodes the statement. Its round is the last one of `id`.
    pub fn build_vote(&self) -> VoteData {
        let view = View(u64::from(self.id.number) << VIEW_BITS | ((1 << VIEW_BITS) - 1));
        let index = HANDOVER_INDEX;
        VoteData::from_last_block(Round { view, index }, self.height, self.hash)
    }
}

impl VoteData {
    /// Returns the vote that commits the block `hash` without a child, and so names it twice.
    pub fn from_last_block(parent_round: Round, height: Height, hash: BlockHash) -> Self {
        Self {
            round: parent_round.get_next(),
            height,
            block_hash: hash,
            parent_round,
            parent_hash: hash,
        }
    }

    pub fn is_handover(&self) -> bool {
        self.parent_round.index == HANDOVER_INDEX
    }

    /// Returns the restart that precedes this vote of `epoch`.
    pub fn get_restart_id(&self, epoch: Epoch) -> RestartId {
        RestartId::from_view(epoch, self.round.view)
    }
}

impl QuorumCertificate {
    /// Returns whether this certificate commits a final block, but is not its handover.
    pub fn is_final_commit(&self) -> bool {
        self.get_committed_hash() == Some(self.data.block_hash)
            && self.data.parent_round.index > 0
            && !self.data.is_handover()
    }

    /// Returns whether this certificate, if it is valid, lets an operator execute `block`, whose hash
    /// is `hash`. Only the final blocks of protocol versions 1 to 3 lack `activates`.
    pub fn is_commit_of(&self, block: &Block, hash: BlockHash) -> bool {
        self.get_committed_hash() == Some(hash)
            && (!block.is_final || !block.activates || self.data.is_handover())
    }
}
