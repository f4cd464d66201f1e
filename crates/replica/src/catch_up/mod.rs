//! Catch-up: fetching and serving committed blocks and their batches, across epochs.

pub(crate) mod assembler;
mod follower;
mod server;
mod survey;

use std::sync::Arc;

pub(crate) use assembler::{Assembler, FetchedBatches};
use borsh::{BorshDeserialize, BorshSerialize};
pub(crate) use follower::Follower;
pub(crate) use server::{Request, build_reply};
pub(crate) use survey::SnapshotSurvey;
use vidalia_types::{Batch, Block, Channel, Height, QuorumCertificate};

/// A catch-up message.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Asks for the committed blocks from `first` on.
    BlocksRequest {
        first: Height,
    },
    /// Consecutive blocks of one epoch, the last of which `certificate` commits.
    Blocks {
        blocks: Vec<Arc<Block>>,
        certificate: QuorumCertificate,
    },
    /// The sender has committed the block at `height`, but does not keep it.
    Pruned {
        height: Height,
    },
    /// Asks for the batches at `indices` of the committed block at `height`.
    BatchesRequest {
        height: Height,
        indices: Vec<u16>,
    },
    Batches {
        height: Height,
        batches: Vec<Batch>,
    },
}

impl Message {
    pub(crate) fn get_channel(&self) -> Channel {
        match self {
            Self::BlocksRequest { .. } | Self::Pruned { .. } | Self::BatchesRequest { .. } => {
                Channel::Control
            }
            Self::Blocks { .. } => Channel::Lane,
            Self::Batches { .. } => Channel::Bulk,
        }
    }
}
