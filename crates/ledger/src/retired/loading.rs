//! Builds the receipts from chunks without ever holding all retired ones in memory.

use std::{collections::BTreeSet, sync::Arc};

use vidalia_merkle::{CHUNK_LENGTH, SparseChunk};
use vidalia_storage::FileSystem;
use vidalia_types::{Hash, ReceiptId};

use super::{
    ChunkSummary, Summaries, files,
    pruning::{is_worth_pruning, select_records},
    summary::ActiveIssues,
};
use crate::{
    LedgerResult,
    error::check_snapshot_part,
    records::{ReceiptRecord, ReceiptTree},
};

pub(crate) enum LoadedChunk {
    /// The records are in the tree. This many receipts have been issued up to the last of them.
    Dense {
        terms_count: u32,
    },
    Sparse(Box<SparseChunk<ReceiptRecord>>, ChunkSummary),
    /// The file has just been written from these records.
    Pruned(Box<SparseChunk<ReceiptRecord>>, Vec<ReceiptRecord>),
}

impl LoadedChunk {
    pub(crate) fn from_dense_records(records: &[ReceiptRecord]) -> Self {
        let indexes = (records.iter()).map(|record| record.to_receipt(ReceiptId(0)).terms_index);
        let terms_count = indexes.max().map_or(0, |index| index.saturating_add(1));
        Self::Dense { terms_count }
    }
}

/// Uncommitted receipts, and what belongs to their pruned chunks.
pub(crate) struct Receipts {
    pub(crate) tree: ReceiptTree,
    pub(crate) summaries: Summaries,
    /// The pruned chunks without a file.
    pub(crate) missing_chunks: BTreeSet<usize>,
}

/// Prunes `records`, which are chunk `chunk_index`, or else copies them to `destination`. Only
/// records that have `expected_root`, if one is given, replace a file.
pub(crate) fn place_chunk(
    data: &dyn FileSystem,
    (chunk_index, expected_root): (usize, Option<Hash>),
    records: Vec<ReceiptRecord>,
    destination: &mut [ReceiptRecord],
) -> LedgerResult<LoadedChunk> {
    let mask = select_records(records.iter().enumerate(), []);
    if records.len() < CHUNK_LENGTH || !is_worth_pruning(&mask, None) {
        destination.copy_from_slice(&records);
        return Ok(LoadedChunk::from_dense_records(&records));
    }
    let (chunk, root) = SparseChunk::from_records(chunk_index, &records, mask);
    check_snapshot_part(
        "a chunk",
        expected_root.is_none_or(|expected| expected == root),
    )?;
    files::write_pages(data, chunk_index, &files::split_pages(&records))?;
    Ok(LoadedChunk::Pruned(chunk, records))
}

/// Returns `receipt_count` receipts with address space for `capacity`. `read_chunk` takes the index
/// of a chunk and its memory, and runs on several threads. `is_known_dense` takes such an index too.
pub(crate) fn load_receipts(
    data: &dyn FileSystem,
    (receipt_count, capacity): (usize, usize),
    is_known_dense: impl Fn(usize) -> bool,
    read_chunk: impl Fn(usize, &mut [ReceiptRecord]) -> LedgerResult<LoadedChunk> + Sync,
) -> LedgerResult<Receipts> {
    let (mut summaries, mut issued_count, mut has_new_files) = (Vec::new(), 0u32, false);
    let tree = ReceiptTree::fill_chunks(
        (receipt_count, capacity),
        is_known_dense,
        read_chunk,
        |loaded| {
            let (chunk, summary) = match loaded {
                LoadedChunk::Dense { terms_count } => {
                    issued_count = issued_count.max(terms_count);
                    summaries.push(None);
                    return Ok(None);
                }
                LoadedChunk::Sparse(chunk, summary) => (chunk, summary),
                LoadedChunk::Pruned(chunk, records) => {
                    has_new_files = true;
                    (chunk, ChunkSummary::new(&records, issued_count))
                }
            };
            issued_count = issued_count.saturating_add(summary.count_issued_receipts());
            summaries.push(Some(summary));
            LedgerResult::Ok(Some(chunk))
        },
    )?;
    if has_new_files {
        data.sync_directory()?;
    }
    if (summaries.iter().flatten()).any(|summary| !summary.splits.is_empty()) {
        let mut issues = ActiveIssues::default();
        tree.visit_records(0..receipt_count, |_, record| issues.add_record(record));
        (summaries.iter_mut().flatten()).for_each(|summary| summary.retain_splits(&issues));
    }
    let summaries: Summaries = (summaries.into_iter().enumerate())
        .filter_map(|(index, summary)| Some((index, Arc::new(summary?))))
        .collect();
    let mut missing_chunks = BTreeSet::from_iter(summaries.keys().copied());
    if !missing_chunks.is_empty() {
        missing_chunks = &missing_chunks - &files::list_chunks(data)?;
    }
    Ok(Receipts {
        tree,
        summaries,
        missing_chunks,
    })
}
