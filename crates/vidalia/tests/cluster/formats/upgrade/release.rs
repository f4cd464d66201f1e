//! The files of four operators of a release that got SIGKILL together, under load.

use std::{
    collections::BTreeMap,
    fs::{self, OpenOptions},
    ops::Range,
    path::PathBuf,
};

use serde::Deserialize;
use serde_json::Value;
use vidalia_storage::append_checksum;
use vidalia_system::files::read_json;
use vidalia_types::{
    AccountId, BlockHash, BlsPublicKey, Checkpoint, Height, OperatorId, ReceiptId, StateRoot,
    VoteData, decode,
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

/// What the release answered and stored.
#[derive(Deserialize)]
pub struct Expected {
    pub group_public_key: BlsPublicKey,
    /// Recorded only for release 0.1.0.
    #[serde(default)]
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
        Self::copy_release("release-0.1.0")
    }

    pub fn copy_release(fixture: &str) -> Self {
        Self {
            workspace: copy_fixture(&format!("{fixture}/net")),
            expected: read_json(&get_fixture_path(&format!("{fixture}/expected.json"))).unwrap(),
        }
    }

    pub fn get_data_directory(&self, operator: OperatorId) -> PathBuf {
        (self.workspace).get_path(format!("net/operator-{operator}/data"))
    }

    /// Flips one bit of the block at `height` in every log, and corrects the frame's checksum. The
    /// replay then gives other roots, as a build with a changed rule would. A second call undoes it.
    pub fn flip_block_bit(&self, height: Height) {
        const FRAMES_OFFSET: usize = 24;
        const BLOCK_TAG: u8 = 1;
        const HEIGHT_RANGE: Range<usize> = 21..29;
        const PARENT_SIGNATURE_OFFSET: usize = 200;
        for operator in self.expected.operators.keys() {
            let entries = fs::read_dir(self.get_data_directory(*operator)).unwrap();
            let mut paths = entries.map(|entry| entry.unwrap().path());
            let path =
                (paths.find(|path| path.to_string_lossy().contains("log-00000001"))).unwrap();
            let (mut bytes, mut offset) = (fs::read(&path).unwrap(), FRAMES_OFFSET);
            loop {
                let (header, rest) = bytes[offset..].split_at_mut(8);
                let body = &mut rest[..decode::<u32>(&header[..4]).unwrap() as usize];
                if body[0] == BLOCK_TAG && body[HEIGHT_RANGE] == height.0.to_le_bytes() {
                    body[PARENT_SIGNATURE_OFFSET] ^= 1;
                    let mut checked = [&(offset as u32).to_le_bytes(), &*body].concat();
                    append_checksum(&mut checked, 0);
                    header[4..].copy_from_slice(&checked[4 + body.len()..]);
                    break;
                }
                offset += header.len() + body.len();
            }
            fs::write(path, bytes).unwrap();
        }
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
