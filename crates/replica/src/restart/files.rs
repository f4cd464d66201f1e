//! The JSON files that administrators exchange. An operator trusts no field that it has not checked.

use serde::{Deserialize, Serialize};
use vidalia_types::{
    Block, BlockHash, BlsSignature, ByteString, ChainPosition, Epoch, FileVersion, Height,
    OperatorId, Period, RegistryId, RestartDocument, RestartId, Round, View,
};

/// The `signed_height` of an unconfirmed operator, and the `lost_height` that covers it.
pub const UNKNOWN_HEIGHT: Height = Height(u64::MAX);

/// A block that an operator holds. The order is by epoch and round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BlockSummary {
    /// An executed final block counts as round 0.0 of the next epoch.
    pub epoch: Epoch,
    pub view: View,
    pub index: u64,
    /// 0 if neither the log nor a snapshot has a block.
    pub height: Height,
    pub hash: BlockHash,
    pub timestamp_ms: u64,
    /// Set for a final block that has a commit but is not executed. It has the round of that commit.
    #[serde(default)]
    pub awaits_handover: bool,
}

impl BlockSummary {
    pub(super) fn new(registry_id: &RegistryId, block: &Block) -> Self {
        let (epoch, Round { view, index }) = match block.is_final {
            true => (block.epoch.get_next(), Round::default()),
            false => (block.epoch, block.round),
        };
        Self {
            epoch,
            view,
            index,
            height: block.height,
            hash: block.compute_hash(registry_id),
            timestamp_ms: block.timestamp_ms,
            awaits_handover: false,
        }
    }

    pub(super) fn get_restart_id(&self) -> RestartId {
        RestartId::from_view(self.epoch, self.view)
    }

    pub(super) fn get_period(&self) -> Period {
        Period::from_timestamp(self.timestamp_ms)
    }
}

impl From<&ChainPosition> for BlockSummary {
    fn from(position: &ChainPosition) -> Self {
        Self {
            epoch: position.epoch,
            view: position.round.view,
            index: position.round.index,
            height: position.height,
            hash: position.block_hash,
            timestamp_ms: position.timestamp_ms,
            awaits_handover: false,
        }
    }
}

/// How a chain whose time has jumped ahead can return to the true time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimeReset {
    /// When every request from before the jump has expired.
    pub min_timestamp_ms: u64,
    /// The later of that and the time of the report.
    pub timestamp_ms: u64,
    /// The first period after the jump that can have been signed.
    pub first_period: Period,
}

/// What one operator holds and has signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorReport {
    pub format_version: FileVersion,
    pub registry_id: RegistryId,
    pub operator: OperatorId,
    /// The latest epoch that it has reached, and the last restart of it that it has endorsed or reached.
    pub epoch: Epoch,
    pub restart_number: u16,
    pub is_vote_log_incomplete: bool,
    pub signed_height: Height,
    pub signed_period: Period,
    /// The block in `signed-block.public`, which is committed even if `signed_height` is unknown.
    #[serde(default)]
    pub recorded_height: Height,
    #[serde(default)]
    pub recorded_hash: BlockHash,
    /// Set for a newcomer and for a removed operator.
    #[serde(default)]
    pub is_nonmember: bool,
    pub committed: BlockSummary,
    pub certified: BlockSummary,
    pub time_reset: Option<TimeReset>,
    /// The blocks after `committed` up to `certified`, with their batches and the last certificate.
    pub uncommitted_blocks: ByteString,
}

/// A document, and the certified blocks up to its base that some logs have not committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestartFile {
    pub format_version: FileVersion,
    pub document: RestartDocument,
    pub uncommitted_blocks: ByteString,
}

/// One member's signatures on a document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endorsement {
    pub format_version: FileVersion,
    pub operator: OperatorId,
    /// Commits the restart block.
    pub vote: BlsSignature,
    /// Admits to the view after it.
    pub complaint: BlsSignature,
}
