//! The proof of one block record in a later blocks tree.

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_history::{BlocksTree, HistoryError, hash_block_record};
use vidalia_merkle::Frontier;
use vidalia_storage::{LogReader, StorageResult};
use vidalia_types::{BlockRecord, Hash, Height, TreeHead, encode};
use vidalia_verify::verify_inclusion;

/// A leaf of the blocks tree and its path. A block hash covers all ancestors, so this is a
/// consistency proof between the trees of that block and of the tree's last one.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RecordProof {
    pub(crate) record: BlockRecord,
    pub(crate) path: Vec<Hash>,
}

impl RecordProof {
    pub(crate) fn verify_path(&self, height: Height, tree: &TreeHead) -> bool {
        let leaf = hash_block_record(&self.record);
        self.record.height == height
            && verify_inclusion(leaf, height.0.wrapping_sub(1), tree, &self.path)
    }

    /// Returns the tree before the record: the left siblings of its valid path in a tree of `size`.
    pub(crate) fn find_frontier(&self, size: u64) -> Option<Frontier> {
        let index = self.record.height.0 - 1;
        let sibling_starts = (0..u64::BITS)
            .map(|level| ((index >> level) ^ 1) << level)
            .filter(|start| *start < size);
        let siblings = sibling_starts.zip(&self.path);
        let mut roots =
            Vec::from_iter(siblings.filter_map(|(start, hash)| (start < index).then_some(*hash)));
        roots.reverse();
        Frontier::from_roots(index, roots)
    }
}

/// Returns the response for `Item::RecordProof`.
pub(crate) fn read_record_proof(
    log: &LogReader,
    height: Height,
    last: Height,
) -> StorageResult<Option<Vec<u8>>> {
    if !(Height(1)..=last).contains(&height) || last > log.get_executed_height() {
        return Ok(None);
    }
    let Some(record) = log.read_block_leaf(height)?.map(|leaf| leaf.record) else {
        return Ok(None);
    };
    match BlocksTree::new(log, last).read_path(height) {
        Ok(path) => Ok(Some(encode(&vec![RecordProof { record, path }]))),
        Err(HistoryError::Storage(error)) => Err(error),
        Err(_) => Ok(None),
    }
}
