//! Signed states that prove the history below a gap which no operator can fill.
//!
//! No hash leads across such a gap. The summary of a signed state has the head of the blocks tree,
//! and so proves every block up to its height.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_storage::{
    FileSystem, LogReader, StorageResult, ignore_corruption, parse_file_number, read_atomic_file,
    write_atomic_file,
};
use vidalia_types::{Checkpoint, Height, StateSummary};

use crate::offers::CheckpointVerifier;

pub const SIGNED_STATE_PREFIX: &str = "signed-state-";
const FORMAT_VERSION: u32 = 1;

/// A checkpoint and the summary that has its root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedState {
    pub checkpoint: Checkpoint,
    pub summary: StateSummary,
}

fn format_file_name(height: Height) -> String {
    format!("{SIGNED_STATE_PREFIX}{:012}", height.0)
}

impl SignedState {
    pub(crate) fn verify_signature(&self, verifier: &CheckpointVerifier) -> bool {
        self.checkpoint.root == self.summary.compute_root()
            && verifier.verify_checkpoint(&self.checkpoint)
    }

    /// Durably stores this state in the bulk `directory`.
    pub fn write_file(&self, directory: &dyn FileSystem) -> StorageResult<()> {
        let name = format_file_name(self.summary.height);
        write_atomic_file(directory, &name, FORMAT_VERSION, self)
    }

    /// Returns the state at `height`, if `directory` has an intact one.
    pub(crate) fn read_file(
        directory: &dyn FileSystem,
        height: Height,
    ) -> StorageResult<Option<Self>> {
        let result = read_atomic_file(directory, &format_file_name(height), FORMAT_VERSION);
        Ok(ignore_corruption(result)?.flatten())
    }

    /// Returns the highest state of `directory` within `heights` whose block is in `log`.
    pub(crate) fn find_highest(
        directory: &dyn FileSystem,
        log: &LogReader,
        heights: Range<Height>,
    ) -> StorageResult<Option<Self>> {
        let (names, gaps) = (
            directory.list_files_with_prefix(SIGNED_STATE_PREFIX)?,
            log.list_gaps(),
        );
        (names.iter().rev())
            .filter_map(|name| parse_file_number(name, SIGNED_STATE_PREFIX, "").map(Height))
            .filter(|height| heights.contains(height) && *height <= log.get_executed_height())
            .filter(|height| !gaps.iter().any(|gap| gap.contains(height)))
            .find_map(|height| Self::read_file(directory, height).transpose())
            .transpose()
    }
}
