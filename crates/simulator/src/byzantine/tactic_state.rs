//! What each tactic keeps between messages.

use std::collections::{BTreeMap, VecDeque};

use vidalia_replica::Message;
use vidalia_types::{Batch, BatchHeader, BlsSignature, Epoch, Height, OperatorId};

#[derive(Default)]
pub(super) struct FramingState {
    /// The batches that the leader has not been sent yet.
    pub throttled_batches: VecDeque<Message>,
    pub next_batch_ms: u64,
    /// The latest batch of each lane.
    pub headers: BTreeMap<OperatorId, BatchHeader>,
}

impl FramingState {
    pub fn record_batch(&mut self, header: BatchHeader) {
        self.headers.insert(header.lane, header);
    }
}

#[derive(Default)]
pub(super) struct LaneState {
    pub next_filler_ms: u64,
    pub nonce: u32,
    /// Flood batches that the replica does not yet report, so that a repetition is no fork.
    pub flood_batches: BTreeMap<(Epoch, u64), Batch>,
}

/// The signatures that a fault affects.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Target {
    Checkpoints,
    /// Consensus statements and acknowledgments.
    Votes,
}

#[derive(Default)]
pub(super) struct SignatureState {
    /// The last valid signature that was replaced.
    pub previous: BTreeMap<Target, BlsSignature>,
    /// The last executed block that `send_early_shares` has looked at.
    pub scanned_height: Height,
}
