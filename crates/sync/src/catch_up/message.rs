//! Catch-up messages. Servers keep no session, so any message may be lost or repeated.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{Batch, Block, Channel, Height, QuorumCertificate, RestartId};

/// A request for committed data.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Asks for the blocks from `first` to `last` or, without `last`, to a block that has a commit
    /// certificate. If they exceed one page, the response holds the highest ones.
    /// That block is a final one of the epoch of `min_id`, or is from `min_id` on.
    Blocks {
        first: Height,
        last: Option<Height>,
        min_id: RestartId,
    },
    /// Asks for the batches at `indices` of the block at `height`.
    Batches { height: Height, indices: Vec<u16> },
}

/// Consecutive committed blocks; none if the sender lacks one of those that were requested.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct BlockPage {
    pub blocks: Vec<Arc<Block>>,
    /// Commits the last of `blocks`.
    pub certificate: Option<QuorumCertificate>,
}

/// A catch-up message.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Request(Request),
    /// Answers the `Request::Blocks` with this `last`.
    Blocks {
        last: Option<Height>,
        page: Box<BlockPage>,
    },
    /// Those of the requested batches of the block at `height` that the sender holds.
    Batches {
        height: Height,
        batches: Vec<Batch>,
    },
    /// The sender's committed height, for a former operator, which gets no consensus messages.
    Committed(Height),
}

impl Message {
    pub fn get_channel(&self) -> Channel {
        match self {
            Self::Request(_) | Self::Committed(_) => Channel::Control,
            Self::Blocks { .. } => Channel::Lane,
            Self::Batches { .. } => Channel::Bulk,
        }
    }
}
