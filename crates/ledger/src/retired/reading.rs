//! Reads of receipts that may be on disk.

use std::ops::Range;

use vidalia_merkle::{CHUNK_LENGTH, Subtree};
use vidalia_storage::ignore_corruption;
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
}

impl LedgerReader {
    /// Returns the number of receipts that are on disk and not in memory.
    pub fn count_pruned_receipts(&self) -> u64 {
        self.shared.tables.read().receipts.count_pruned_records() as u64
    }
}
