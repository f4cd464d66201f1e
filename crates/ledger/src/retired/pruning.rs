//! Prunes the chunks of a running ledger, in the state of the snapshot that is being written.

use std::sync::Arc;

use vidalia_merkle::{CHUNK_LENGTH, ChunkMask, SparseChunk};

use super::{ChunkSummary, files, summary::ActiveIssues};
use crate::{
    ChunkId, LedgerError, LedgerResult,
    records::{ReceiptRecord, ReceiptTree},
    shared_state::SharedState,
    views::StateView,
};

/// A dense chunk is pruned if this many records and hashes remain, which is 40% of its memory.
const MAX_SPARSE_ITEMS: usize = CHUNK_LENGTH / 2;
/// A sparse chunk is pruned again once a quarter of its records, and at least this many, can go.
const MIN_PRUNED_RECORDS: usize = 32;
const SAMPLE_COUNT: usize = 32;
/// Entries of the split index that are examined under one lock.
const SWEEP_LENGTH: usize = 4_096;

/// Selects the active `records` of a chunk and the `viewed` ones, all by their indexes.
pub(super) fn select_records<'a>(
    records: impl Iterator<Item = (usize, &'a ReceiptRecord)>,
    viewed: impl IntoIterator<Item = usize>,
) -> ChunkMask {
    let active = records.filter_map(|(index, record)| record.is_active().then_some(index));
    ChunkMask::from_offsets(active.chain(viewed).map(|index| index % CHUNK_LENGTH))
}

/// `held_count` is the number of records in memory if the chunk is sparse.
pub(super) fn is_worth_pruning(mask: &ChunkMask, held_count: Option<usize>) -> bool {
    let record_count = mask.count_records();
    match held_count {
        None => record_count + mask.count_nodes() <= MAX_SPARSE_ITEMS,
        Some(count) => record_count + MIN_PRUNED_RECORDS.max(count / 4) <= count,
    }
}

/// Estimates from a sample, which `seed` selects, whether the complete chunk `chunk_index` can be
/// pruned.
pub(crate) fn is_pruning_likely(tree: &ReceiptTree, chunk_index: usize, seed: usize) -> bool {
    let start = chunk_index * CHUNK_LENGTH;
    let positions = (0..SAMPLE_COUNT).map(|sample| seed + 40_507 * sample);
    match tree
        .find_sparse_chunk(start)
        .map(|chunk| chunk.get_parts().1)
    {
        Some(records) if records.len() < MIN_PRUNED_RECORDS => false,
        Some(records) => {
            let retired =
                positions.filter(|position| !records[position % records.len()].is_active());
            4 * retired.count() >= SAMPLE_COUNT
        }
        None => {
            let records =
                positions.filter_map(|position| tree.get_record(start + position % CHUNK_LENGTH));
            2 * records.filter(|record| !record.is_active()).count() >= SAMPLE_COUNT
        }
    }
}

/// The pruning of one snapshot.
#[derive(Default)]
pub(crate) struct Pruner {
    /// Present once a chunk with a split has been pruned.
    issues: Option<ActiveIssues>,
}

impl Pruner {
    /// Prunes the complete chunk `id` of `view` if that is worthwhile, and returns whether it was.
    pub(crate) fn try_prune_chunk(
        &mut self,
        shared: &SharedState,
        view: &StateView,
        id: &ChunkId,
    ) -> LedgerResult<bool> {
        let (data, chunk_index) = (&*shared.context.data, id.index as usize);
        let _lock = shared.retired.write_lock.lock();
        let Some((records, mask)) = copy_prunable_chunk(shared, view, id)? else {
            return Ok(false);
        };
        let (chunk, root) = SparseChunk::from_records(chunk_index, &records, mask);
        if root != id.hash {
            return report_mismatch(shared, id).map(|()| false);
        }
        let terms_count =
            (shared.tables.read().site_index).count_earlier_terms(id.get_range().start);
        let mut summary = ChunkSummary::new(&records, terms_count);
        if !summary.splits.is_empty() {
            summary.retain_splits(
                self.issues
                    .get_or_insert_with(|| sweep_splits(shared, view)),
            );
        }
        files::write_pages(data, chunk_index, &files::split_pages(&records))?;
        data.sync_directory()?;
        let mut tables = shared.tables.write();
        tables.receipts.prune_chunk(chunk_index, chunk);
        tables.summaries.insert(chunk_index, Arc::new(summary));
        Ok(true)
    }
}

/// Blames the file of chunk `id` for records that lack its hash, or else the memory.
fn report_mismatch(shared: &SharedState, id: &ChunkId) -> LedgerResult<()> {
    let index = id.get_range().start;
    if (shared.tables.read().receipts.find_sparse_chunk(index)).is_none() {
        let (table, index) = ("receipts", index as u64);
        return Err(LedgerError::CorruptMemory { table, index });
    }
    shared.report_damaged_file(index);
    Ok(())
}

/// Returns all records of chunk `id` in `view` and those to keep, if pruning it is worthwhile.
fn copy_prunable_chunk(
    shared: &SharedState,
    view: &StateView,
    id: &ChunkId,
) -> LedgerResult<Option<(Vec<ReceiptRecord>, ChunkMask)>> {
    let (chunk_index, tables) = (id.index as usize, shared.tables.read());
    let viewed = tables.receipts.list_viewed_indexes(chunk_index);
    let Some(chunk) = tables
        .receipts
        .copy_sparse_chunk(&view.receipts, chunk_index)
    else {
        let records = tables.receipts.copy_records(&view.receipts, id.get_range());
        drop(tables);
        let mask = select_records(records.iter().enumerate(), viewed);
        return Ok(is_worth_pruning(&mask, None).then_some((records, mask)));
    };
    drop(tables);
    let mask = select_records(chunk.iterate_records(id.get_range()), viewed);
    if !is_worth_pruning(&mask, Some(chunk.get_parts().1.len())) {
        return Ok(None);
    }
    let records = shared.try_restore_chunk(chunk_index, &chunk)?;
    Ok(records.map(|records| (records, mask)))
}

/// Returns the issues that are active in `view`, and removes its others from the split index.
fn sweep_splits(shared: &SharedState, view: &StateView) -> ActiveIssues {
    let (mut issues, size) = (ActiveIssues::default(), view.summary.receipts.size as usize);
    for start in (0..size).step_by(CHUNK_LENGTH) {
        let (range, tables) = (start..size.min(start + CHUNK_LENGTH), shared.tables.read());
        (tables.receipts).visit_records(range.clone(), |_, record| issues.add_record(record));
        (tables.receipts).visit_changes(&view.receipts, range, |_, record| {
            issues.add_record(&record)
        });
    }
    let mut remaining = 0..view.summary.terms.size as u32;
    while !remaining.is_empty() {
        let splits = &mut shared.tables.write().splits;
        remaining.start = splits.retain_issues(remaining.clone(), SWEEP_LENGTH, |index| {
            issues.contains(index)
        });
    }
    issues
}
