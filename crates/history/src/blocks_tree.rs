//! The blocks tree at any size, from the frontiers in the log's execution records and pruned leaves.
//!
//! The frontier before a leaf has its left siblings. A right sibling is the root of the last leaf
//! under it and of the last roots of the frontier before that leaf. A path therefore reads at most
//! `STORED_FRONTIER_INTERVAL` records for each level, and none from long before its block.

use std::collections::{BTreeMap, btree_map::Entry};

use vidalia_merkle::Frontier;
use vidalia_storage::{BlockLeaf, LogReader, STORED_FRONTIER_INTERVAL, StorageResult};
use vidalia_types::{BlockRecord, ExecutionRecord, Hash, Height, encode, hash_leaf, hash_node};

use crate::{HistoryError, HistoryResult};

/// Returns the leaf of `record` in the blocks tree.
pub fn hash_block_record(record: &BlockRecord) -> Hash {
    hash_leaf(&encode(record))
}

/// Returns the leaf of `execution` in the blocks tree.
pub fn hash_record(execution: &ExecutionRecord) -> Hash {
    hash_block_record(&execution.digest.record)
}

/// Returns the blocks tree before `execution`, if the record has it.
pub fn parse_frontier(execution: &ExecutionRecord) -> Option<Frontier> {
    let size = execution.digest.record.height.0.checked_sub(1)?;
    Frontier::from_roots(size, execution.frontier.clone()?)
}

/// Returns the blocks tree before `height`, if `log` has the records from the previous frontier on.
pub fn read_frontier(log: &LogReader, height: Height) -> StorageResult<Option<Frontier>> {
    let mut leaves = Vec::new();
    for earlier_height in (1..=height.0).rev().take(STORED_FRONTIER_INTERVAL as usize) {
        let Some(BlockLeaf { record, frontier }) = log.read_block_leaf(Height(earlier_height))?
        else {
            break;
        };
        leaves.push(hash_block_record(&record));
        let empty_tree = (earlier_height == 1).then(Frontier::default);
        let frontier = frontier.and_then(|roots| Frontier::from_roots(earlier_height - 1, roots));
        if let Some(mut frontier) = frontier.or(empty_tree) {
            (leaves[1..].iter().rev()).for_each(|leaf| frontier.push(*leaf));
            return Ok(Some(frontier));
        }
    }
    Ok(None)
}

/// The tree of the blocks up to `last_height`.
pub struct BlocksTree<'a> {
    log: &'a LogReader,
    last_height: Height,
    /// The right siblings of earlier paths, by the indexes of their first and last leaf.
    nodes: BTreeMap<(u64, u64), Hash>,
}

impl<'a> BlocksTree<'a> {
    pub fn new(log: &'a LogReader, last_height: Height) -> Self {
        Self {
            log,
            last_height,
            nodes: BTreeMap::new(),
        }
    }

    /// Returns the path of the block at `height`, which is from 1 to `last_height`.
    pub fn read_path(&mut self, height: Height) -> HistoryResult<Vec<Hash>> {
        let (index, size) = (height.0 - 1, self.last_height.0);
        let mut left_siblings = read_frontier_roots(self.log, height)?;
        let mut path = Vec::new();
        for level in 0..size.next_power_of_two().ilog2() {
            let first = ((index >> level) ^ 1) << level;
            if first < index {
                path.extend(left_siblings.pop());
            } else if first < size {
                let last = size.min(first + (1 << level)) - 1;
                path.push(match self.nodes.entry((first, last)) {
                    Entry::Occupied(entry) => *entry.get(),
                    Entry::Vacant(entry) => *entry.insert(read_node(self.log, first, last)?),
                });
            }
        }
        Ok(path)
    }
}

/// Returns the node above the leaves with the indexes from `first` to `last`.
fn read_node(log: &LogReader, first: u64, last: u64) -> HistoryResult<Hash> {
    let height = Height(last + 1);
    if height > log.get_executed_height() {
        return Err(HistoryError::Behind(height));
    }
    let leaf = log.read_block_leaf(height)?;
    let leaf = hash_block_record(&leaf.ok_or(HistoryError::Pruned(height))?.record);
    let roots = read_frontier_roots(log, height)?.into_iter().rev();
    let roots = roots.take((last - first).count_ones() as usize);
    Ok(roots.fold(leaf, |right, left| hash_node(&left, &right)))
}

fn read_frontier_roots(log: &LogReader, height: Height) -> HistoryResult<Vec<Hash>> {
    match read_frontier(log, height)? {
        Some(frontier) => Ok(frontier.get_roots().to_vec()),
        // The operator is still adding the frontiers to the records of log format 1.
        None if log.get_first_height() == Height(1) => Err(HistoryError::Behind(height)),
        None => Err(HistoryError::Pruned(height)),
    }
}
