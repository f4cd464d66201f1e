//! The committed block on which an operator's shares rest.

use std::cmp::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{Block, BlockHash, Epoch, Height, Period, RestartId, Round, View};

/// A committed block. It covers the blocks up to `height`, and the periods before `period`.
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
pub struct SignedBlock {
    pub height: Height,
    pub hash: BlockHash,
    pub period: Period,
    pub epoch: Epoch,
    pub round: Round,
    /// Whether the block ends its epoch.
    pub is_final: bool,
}

impl SignedBlock {
    pub fn new(block: &Block, hash: BlockHash) -> Self {
        Self {
            height: block.height,
            hash,
            period: Period::from_timestamp(block.timestamp_ms),
            epoch: block.epoch,
            round: block.round,
            is_final: block.is_final,
        }
    }

    pub fn get_restart_id(&self) -> RestartId {
        RestartId::from_view(self.epoch, self.round.view)
    }

    /// Returns the lowest round of `epoch` whose certificates all extend this block.
    pub fn get_min_parent_round(&self, epoch: Epoch) -> Round {
        match epoch.cmp(&self.epoch) {
            Ordering::Less => Round {
                view: View(u64::MAX),
                index: u64::MAX,
            },
            Ordering::Equal => self.round,
            Ordering::Greater => Round::default(),
        }
    }
}
