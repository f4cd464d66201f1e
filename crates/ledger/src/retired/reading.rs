//! Reads of receipts that may be on disk, and the repair of their files.

use std::ops::Range;

use vidalia_merkle::{CHUNK_LENGTH, Subtree, compute_root, hash_records};
use vidalia_storage::ignore_corruption;
use vidalia_types::Hash;

use super::files;
use crate::{
    ChunkId, LedgerError, LedgerReader, LedgerResult, read_manifests,
    records::ReceiptRecord,
    shared_state::SharedState,
    snapshot::{Section, decode_receipts},
};

impl SharedState {
    /// Asks for the repair of the file with receipt `index`, and returns the error of a read.
    pub(crate) fn report_damaged_file(&self, index: usize) -> LedgerError {
        if self.retired.damaged.lock().insert(index / CHUNK_LENGTH) {
            tracing::warn!(
                chunk = index / CHUNK_LENGTH,
                "a file of retired receipts is damaged"
            );
        }
        LedgerError::CorruptRetired {
            index: index as u64,
        }
    }

    /// Returns the latest records in `range`, which is within one chunk and may pass the last receipt.
    pub(crate) fn read_receipts(&self, range: Range<usize>) -> LedgerResult<Vec<ReceiptRecord>> {
        let tables = self.tables.read();
        let Some(chunk) = tables.receipts.find_sparse_chunk(range.start) else {
            let mut records = Vec::with_capacity(range.len());
            (tables.receipts).visit_records(range, |_, record| records.push(*record));
            return Ok(records);
        };
        let held = chunk.iterate_records(range.clone());
        let held = Vec::from_iter(held.map(|(index, record)| (index, *record)));
        drop(tables);
        if held.len() == range.len() {
            return Ok(held.into_iter().map(|(_, record)| record).collect());
        }
        let records = files::read_records(&*self.context.data, range.clone(), held.into_iter());
        ignore_corruption(records)?.ok_or_else(|| self.report_damaged_file(range.start))
    }

    /// Returns receipt `index` and its path in `subtree`, which is checked against the tree.
    pub(crate) fn prove_subtree(
        &self,
        subtree: &Subtree<ReceiptRecord>,
        index: u64,
    ) -> LedgerResult<(ReceiptRecord, Vec<Hash>)> {
        let Some(page) = subtree.get_pruned_page() else {
            let table = "receipts";
            return (subtree.prove_record()).ok_or(LedgerError::CorruptMemory { table, index });
        };
        let mut subtree = subtree.clone();
        subtree.add_pruned_page(&self.read_receipts(page)?);
        (subtree.prove_record()).ok_or_else(|| self.report_damaged_file(index as usize))
    }

    /// Reports the file of chunk `chunk_index`, if that is pruned, unless it matches the tree.
    pub(crate) fn scrub_file(&self, chunk_index: usize) -> LedgerResult<()> {
        let start = chunk_index * CHUNK_LENGTH;
        let chunk = self
            .tables
            .read()
            .receipts
            .find_sparse_chunk(start)
            .cloned();
        if let Some(chunk) = chunk {
            let records = ignore_corruption(files::restore_chunk(
                &*self.context.data,
                chunk_index,
                &chunk,
            ))?;
            let root = records.map(|records| compute_root(hash_records(start, &records)));
            if root != Some(chunk.compute_root(chunk_index)) {
                self.report_damaged_file(start);
            }
        }
        Ok(())
    }
}

impl LedgerReader {
    /// Returns the number of receipts that are on disk and not in memory.
    pub fn count_pruned_receipts(&self) -> u64 {
        self.shared.tables.read().receipts.count_pruned_records() as u64
    }

    /// Returns the number of files of retired receipts that await `repair_retired_file`.
    pub fn count_damaged_files(&self) -> usize {
        self.shared.retired.damaged.lock().len()
    }

    /// Returns up to `limit` chunks of the newest snapshot with which to call `repair_retired_file`.
    pub fn list_repair_chunks(&self, limit: usize) -> LedgerResult<Vec<ChunkId>> {
        let manifests = read_manifests(&self.shared.context)?;
        let chunks = (manifests.first()).map(|manifest| manifest.list_section(Section::Receipts));
        let (chunks, damaged) = (
            chunks.unwrap_or_default(),
            self.shared.retired.damaged.lock(),
        );
        let ids = damaged.iter().filter_map(|index| chunks.get(*index));
        Ok(ids.take(limit).copied().collect())
    }

    /// Replaces the file of a pruned chunk with `bytes`, which passed `verify_chunk` for `id`.
    /// Returns false and changes nothing if they precede the pruning.
    pub fn repair_retired_file(&self, id: &ChunkId, bytes: &[u8]) -> LedgerResult<bool> {
        let (data, chunk_index, range) = (
            &*self.shared.context.data,
            id.index as usize,
            id.get_range(),
        );
        let _lock = self.shared.retired.write_lock.lock();
        let chunk = (self
            .shared
            .tables
            .read()
            .receipts
            .find_sparse_chunk(range.start))
        .cloned();
        let records = decode_receipts(id, bytes).filter(|records| records.len() == CHUNK_LENGTH);
        let Some((chunk, mut records)) = chunk.zip(records) else {
            return Ok(false);
        };
        for (index, record) in chunk.iterate_records(range.clone()) {
            records[index - range.start] = *record;
        }
        if compute_root(hash_records(range.start, &records)) != chunk.compute_root(chunk_index) {
            return Ok(false);
        }
        files::write_chunk(data, chunk_index, &records)?;
        data.sync_directory()?;
        self.shared.retired.damaged.lock().remove(&chunk_index);
        Ok(true)
    }
}
