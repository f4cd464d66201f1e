//! The terms tree, whose leaves are on disk.

use std::ops::Range;

use vidalia_merkle::{Levels, LogTree, LogView, append_path, hash_leaves};
use vidalia_storage::{TermsChunk, TermsReader, ignore_corruption};
use vidalia_types::{Hash, Terms, decode};

use crate::{LedgerError, LedgerResult, shared_state::SharedState};

/// The lowest level of the terms tree that memory and snapshots hold.
pub(crate) const TERMS_GROUP_LEVEL: u32 = 6;
pub(crate) const TERMS_CHUNK_LEVEL: u32 = 11;
/// Number of terms under each of `Manifest::terms_roots`.
pub const TERMS_PER_CHUNK: u64 = 1 << TERMS_CHUNK_LEVEL;

/// The terms tree keeps all levels above this many of the newest terms: more than one harvest.
pub(crate) const RECENT_TERMS_COUNT: usize = 100_000_000;

/// Returns the indexes in the group of `index`, in a tree of `terms_count` leaves.
pub(crate) fn get_group_range(index: u64, terms_count: u64) -> Range<u64> {
    let start = index >> TERMS_GROUP_LEVEL << TERMS_GROUP_LEVEL;
    start..terms_count.min(start + (1 << TERMS_GROUP_LEVEL))
}

fn read_group(reader: &TermsReader, index: u64, terms_count: u64) -> LedgerResult<TermsChunk> {
    ignore_corruption(reader.read_chunk(get_group_range(index, terms_count)))?
        .ok_or(LedgerError::CorruptTerms { index })
}

/// Returns the tree of `terms_count` leaves with `levels`. Reads only an incomplete last group.
pub(crate) fn open_terms_tree(
    reader: &TermsReader,
    levels: Levels,
    terms_count: u64,
) -> LedgerResult<LogTree> {
    let stored_count = reader.get_count();
    let tail = read_group(reader, terms_count, terms_count)?;
    LogTree::new(
        levels,
        terms_count as usize,
        hash_leaves(tail.iterate_leaves()),
    )
    .filter(|_| stored_count >= terms_count)
    .map(|mut tree| {
        tree.release_old_nodes(RECENT_TERMS_COUNT);
        tree
    })
    .ok_or(LedgerError::CorruptTerms {
        index: stored_count.min(terms_count.saturating_sub(1)),
    })
}

/// The terms under one node of `TERMS_GROUP_LEVEL`, verified against that node.
pub(crate) struct TermsGroup {
    chunk: TermsChunk,
    /// The path of the terms that `read` was asked for.
    pub(crate) path: Vec<Hash>,
}

impl TermsGroup {
    /// Reads the group of the terms at `index` in `view`.
    pub(crate) fn read(shared: &SharedState, view: &LogView, index: u32) -> LedgerResult<Self> {
        let (expected_root, upper_path) =
            shared.tables.read().terms.prove_group(view, index as usize);
        let index = u64::from(index);
        let chunk = read_group(&shared.terms, index, view.get_size() as u64)?;
        let offset = (index - chunk.get_range().start) as usize;
        let mut path = Vec::with_capacity(32);
        let actual_root = append_path(hash_leaves(chunk.iterate_leaves()), offset, &mut path);
        if actual_root != expected_root {
            shared.terms.report_corruption(index);
            return Err(LedgerError::CorruptTerms { index });
        }
        path.extend(upper_path);
        Ok(Self { chunk, path })
    }

    /// Returns the terms at `index`, which is in this group.
    pub(crate) fn decode_terms(&self, index: u32) -> LedgerResult<Terms> {
        let index = u64::from(index);
        let leaf = self
            .chunk
            .iterate_leaves()
            .nth((index - self.chunk.get_range().start) as usize);
        (leaf.and_then(|leaf| decode(leaf).ok())).ok_or(LedgerError::CorruptTerms { index })
    }
}
