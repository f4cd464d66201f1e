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

/// Why a stored block differs from the one of the operator's chain.
pub(crate) enum Mismatch {
    /// The block at this height is damaged despite its checksum, because its stored child or execution
    /// record has the right hash. The backfill replaces it once the height is marked as diverged.
    Altered(Height),
    /// A restart has abandoned the block.
    Abandoned,
}

/// Compares `stored` with the block of the operator's chain at its height, which has `hash`.
pub(super) fn find_mismatch(
    log: &LogReader,
    stored: &Block,
    (registry_id, hash): (&RegistryId, BlockHash),
) -> Option<Mismatch> {
    if stored.compute_hash(registry_id) == hash || log.is_height_diverged(stored.height) {
        return None;
    }
    let (child, execution) = (
        log.read_block(stored.height.get_next()),
        log.read_execution(stored.height),
    );
    let is_named = matches!(child, Ok(Some((child, _))) if child.parent.data.block_hash == hash)
        || matches!(execution, Ok(Some(execution)) if execution.digest.record.block_hash == hash);
    Some(match is_named {
        true => Mismatch::Altered(stored.height),
        false => Mismatch::Abandoned,
    })
}

/// Returns the heights of `expected` that need no further comparison, unless `log` has another
/// block at one of them.
pub(super) fn compare_blocks(
    log: &LogReader,
    expected: &ExpectedBlocks,
) -> StorageResult<Result<Vec<Height>, Mismatch>> {
    let mut compared_heights = Vec::new();
    for (&height, expected) in expected {
        let mismatch = match (StoredBlock::read(log, height)?, expected) {
            (StoredBlock::Unavailable, _) => continue,
            (StoredBlock::Missing, _) => None,
            (StoredBlock::Intact(block), ExpectedBlock::Restart) => {
                (!block.round.is_restart()).then_some(Mismatch::Abandoned)
            }
            (StoredBlock::Intact(block), ExpectedBlock::Hash(registry_id, hash)) => {
                find_mismatch(log, &block, (registry_id, *hash))
            }
        };
        if let Some(mismatch) = mismatch {
            return Ok(Err(mismatch));
        }
        compared_heights.push(height);
    }
    Ok(Ok(compared_heights))
}
