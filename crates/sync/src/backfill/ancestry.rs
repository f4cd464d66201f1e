//! Checks that the stored blocks, archived ones included, are ancestors of the operator's state.
//!
//! A snapshot can take an operator past a restart that has abandoned the end of its log.

use std::collections::BTreeMap;

use vidalia_storage::{LogReader, StorageError, StorageResult};
use vidalia_types::{Block, BlockHash, Height, RegistryId};

/// The result of reading a block for a comparison.
pub(super) enum StoredBlock {
    Intact(Box<Block>),
    /// The backfill replaces a missing or corrupt block with a verified one.
    Missing,
    /// The archive does not answer.
    Unavailable,
}

impl StoredBlock {
    pub(super) fn read(log: &LogReader, height: Height) -> StorageResult<Self> {
        match log.read_block(height) {
            Ok(Some((block, _))) => Ok(Self::Intact(block.into())),
            Ok(None) | Err(StorageError::Corrupt { .. }) => Ok(Self::Missing),
            Err(StorageError::Unavailable { .. }) => Ok(Self::Unavailable),
            Err(error) => Err(error),
        }
    }
}

/// What the operator's state says about the block at one height.
#[derive(Clone, Copy)]
pub(crate) enum ExpectedBlock {
    Restart,
    Hash(RegistryId, BlockHash),
}

/// The expectations that have not been compared with the log.
pub(crate) type ExpectedBlocks = BTreeMap<Height, ExpectedBlock>;

/// Returns the heights of `expected` that need no further comparison, or `None` if `log` has
/// another block at one of them.
pub(super) fn compare_blocks(
    log: &LogReader,
    expected: &ExpectedBlocks,
) -> StorageResult<Option<Vec<Height>>> {
    let mut compared_heights = Vec::new();
    for (&height, expected) in expected {
        let is_expected = match (StoredBlock::read(log, height)?, expected) {
            (StoredBlock::Unavailable, _) => continue,
            (StoredBlock::Missing, _) => true,
            (StoredBlock::Intact(block), ExpectedBlock::Restart) => block.round.is_restart(),
            (StoredBlock::Intact(block), ExpectedBlock::Hash(registry_id, hash)) => {
                block.compute_hash(registry_id) == *hash
            }
        };
        if !is_expected {
            return Ok(None);
        }
        compared_heights.push(height);
    }
    Ok(Some(compared_heights))
}
