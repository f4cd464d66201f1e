//! The files of four operators of release 0.1.0 that got SIGKILL together, under load.

use std::{collections::BTreeMap, fs::OpenOptions, path::PathBuf};

use serde::Deserialize;
use serde_json::Value;
use vidalia_node::files::read_json;
use vidalia_types::{
    AccountId, BlockHash, BlsPublicKey, Checkpoint, Height, OperatorId, ReceiptId, StateRoot,
    VoteData,
};

use crate::{
    formats::{copy_fixture, get_fixture_path},
    harness::Workspace,
};

#[derive(Debug, PartialEq, Deserialize)]
pub struct RecordedVote {
    pub round: String,
    pub height: Height,
    pub block_hash: BlockHash,
}

impl From<VoteData> for RecordedVote {
    fn from(data: VoteData) -> Self {
        Self {
            round: data.round.to_string(),
            height: data.height,
            block_hash: data.block_hash,
        }
    }
}

/// The synced part of an operator's log. It lacks the commit of the block of `lock`, although that
/// block's transfers were acknowledged.
#[derive(Deserialize)]
pub struct RecordedLog {
    pub log_file: String,
    pub synced_bytes: u64,
    pub committed_height: Height,
    pub last_vote: RecordedVote,
    pub lock: RecordedVote,
}

/// What release 0.1.0 answered and stored.
#[derive(Deserialize)]
pub struct Expected {
    pub group_public_key: BlsPublicKey,
    pub operators: BTreeMap<OperatorId, RecordedLog>,
    /// Transferred to `recipient` in the last second.
    pub acknowledged_receipts: Vec<ReceiptId>,
    pub recipient: AccountId,
    pub checkpoints: Vec<Checkpoint>,
    pub changes: Vec<Value>,
    /// From height 1.
    pub state_roots: Vec<StateRoot>,
}

/// A copy of the registry in the directory `net` of `workspace`.
pub struct ReleasedRegistry {
    pub workspace: Workspace,
    pub expected: Expected,
}

impl ReleasedRegistry {
    pub fn copy_files() -> Self {
        Self {
            workspace: copy_fixture("release-0.1.0/net"),
            expected: read_json(&get_fixture_path("release-0.1.0/expected.json")).unwrap(),
        }
    }

    pub fn get_data_directory(&self, operator: OperatorId) -> PathBuf {
        (self.workspace).get_path(format!("net/operator-{operator}/data"))
    }

    /// Removes the unsynced end of each log.
    pub fn inject_power_loss(&self) {
        for (operator, log) in &self.expected.operators {
            let path = self.get_data_directory(*operator).join(&log.log_file);
            let file = OpenOptions::new().write(true).open(path).unwrap();
            file.set_len(log.synced_bytes).unwrap();
        }
    }
}
