//! Reads of receipts that may be on disk.

use std::ops::Range;

use vidalia_merkle::{CHUNK_LENGTH, PAGE_LENGTH, SparseChunk, Subtree, hash_groups, hash_records};
use vidalia_types::Hash;

use super::files;
use crate::{
    LedgerError, LedgerReader, LedgerResult, records::ReceiptRecord, shared_state::SharedState,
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

    /// Returns all records of `chunk`, unverified, or `None` if its file is damaged or cannot be
    /// read now. It reports only the former.
    pub(super) fn try_restore_chunk(
        &self,
        chunk_index: usize,
        chunk: &SparseChunk<ReceiptRecord>,
    ) -> LedgerResult<Option<Vec<ReceiptRecord>>> {
        match files::restore_chunk(&*self.context.data, chunk_index, chunk) {
            Err(error) if error.is_recoverable() => {
                if error.is_corruption() {
                    self.report_damaged_file(chunk_index * CHUNK_LENGTH);
                }
                Ok(None)
            }
            result => Ok(Some(result?)),
        }
    }

    /// Returns the latest records in `range`, which is within one chunk and may pass the last receipt.
    /// A checksum does not show that a page belongs to this registry, so each is compared with its root.
    pub(crate) fn read_receipts(&self, range: Range<usize>) -> LedgerResult<Vec<ReceiptRecord>> {
        let tables = self.tables.read();
        let Some(chunk) = tables.receipts.find_sparse_chunk(range.start) else {
            let mut records = Vec::with_capacity(range.len());
            (tables.receipts).visit_records(range, |_, record| records.push(*record));
            return Ok(records);
        };
        if chunk.iterate_records(range.clone()).count() == range.len() {
            return Ok(Vec::from_iter(
                chunk.iterate_records(range).map(|(_, record)| *record),
            ));
        }
        let pages = range.start / PAGE_LENGTH..range.end.div_ceil(PAGE_LENGTH);
        let start = pages.start * PAGE_LENGTH;
        let held = chunk.iterate_records(start..pages.end * PAGE_LENGTH);
        let held = Vec::from_iter(held.map(|(index, record)| (index, *record)));
        let roots = tables.receipts.copy_page_roots(pages.clone());
        drop(tables);
        let hash_pages = |records| hash_groups(hash_records(start, records), PAGE_LENGTH.ilog2());
        match files::read_records(&*self.context.data, pages, held.into_iter()) {
            Ok(ref records) if hash_pages(records) == roots => {
                Ok(records[range.start - start..range.end - start].to_vec())
            }
            Err(error) if !error.is_corruption() => Err(error.into()),
            _ => Err(self.report_damaged_file(range.start)),
        }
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
}

impl LedgerReader {
    /// Returns the number of receipts that are on disk and not in memory.
    pub fn count_pruned_receipts(&self) -> u64 {
        self.shared.tables.read().receipts.count_pruned_records() as u64
    }
}
