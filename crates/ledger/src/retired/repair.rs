//! Repairs the file of a pruned chunk page by page. Memory has the root of each page, and a retired
//! record never changes, so a page from any later state of any operator can be verified and used.

use std::sync::{Arc, Weak};

use vidalia_merkle::{CHUNK_LENGTH, PAGE_LENGTH, SparseChunk, compute_root, hash_records};
use vidalia_storage::StorageError;
use vidalia_types::Hash;

use super::files::{self, Pages};
use crate::{
    LedgerError, LedgerReader, LedgerResult, records::ReceiptRecord, shared_state::SharedState,
};

/// A copy of a pruned chunk, against which pages are verified.
struct PageVerifier {
    first_index: usize,
    chunk: SparseChunk<ReceiptRecord>,
    page_roots: Vec<Hash>,
}

impl PageVerifier {
    /// Returns `None` unless chunk `chunk_index` is pruned.
    fn new(shared: &SharedState, chunk_index: usize) -> Option<Self> {
        let first_index = chunk_index * CHUNK_LENGTH;
        let chunk = (shared.tables.read().receipts)
            .find_sparse_chunk(first_index)?
            .clone();
        Some(Self {
            first_index,
            page_roots: chunk.hash_pages(chunk_index),
            chunk,
        })
    }

    /// Returns the `pages` that match their roots once they have the held records.
    fn select_valid_pages(&self, pages: &Pages) -> Pages {
        let verify_page = |(page, records): (&usize, &Vec<ReceiptRecord>)| {
            let (start, mut records) = (self.first_index + page * PAGE_LENGTH, records.clone());
            for (index, record) in self.chunk.iterate_records(start..start + PAGE_LENGTH) {
                records[index - start] = *record;
            }
            (compute_root(hash_records(start, &records)) == self.page_roots[*page])
                .then_some((*page, records))
        };
        pages.iter().filter_map(verify_page).collect()
    }
}

impl SharedState {
    /// Reports the file of chunk `chunk_index` unless it matches the tree, and fails unless the
    /// chunk's summary matches the file. Returns false if that chunk is not pruned.
    pub(crate) fn scrub_file(&self, chunk_index: usize) -> LedgerResult<bool> {
        let Some(verifier) = PageVerifier::new(self, chunk_index) else {
            return Ok(false);
        };
        let Some(records) = self.try_restore_chunk(chunk_index, &verifier.chunk)? else {
            return Ok(true);
        };
        let index = verifier.first_index;
        if compute_root(hash_records(index, &records)) != compute_root(verifier.page_roots) {
            self.report_damaged_file(index);
            return Ok(true);
        }
        let tables = self.tables.read();
        let summary = tables.summaries[&chunk_index].clone();
        let terms_count = tables.site_index.count_earlier_terms(index);
        drop(tables);
        let (table, index) = ("summaries of retired receipts", index as u64);
        (summary
            .matches_records(&records, terms_count)
            .then_some(true))
        .ok_or(LedgerError::CorruptMemory { table, index })
    }
}

/// Serves pages of receipts to peers. It does not keep its ledger in memory.
#[derive(Clone, Default)]
pub struct PageSource(Weak<SharedState>);

impl PageSource {
    /// Returns the intact pages of chunk `chunk_index` for a peer's `repair_retired_file`, or `None`
    /// if that chunk is incomplete or the ledger has ended.
    pub fn read_pages(&self, chunk_index: u32) -> LedgerResult<Option<Vec<u8>>> {
        let (chunk_index, Some(shared)) = (chunk_index as usize, self.0.upgrade()) else {
            return Ok(None);
        };
        let range = chunk_index * CHUNK_LENGTH..(chunk_index + 1) * CHUNK_LENGTH;
        let pages = match PageVerifier::new(&shared, chunk_index) {
            Some(verifier) => {
                let stored = files::salvage_pages(&*shared.context.data, chunk_index)?;
                verifier.select_valid_pages(&stored)
            }
            None => match shared.read_receipts(range.clone())? {
                records if records.len() == CHUNK_LENGTH => files::split_pages(&records),
                _ => return Ok(None),
            },
        };
        if pages.len() < files::PAGE_COUNT {
            shared.report_damaged_file(range.start);
        }
        Ok(Some(files::encode_pages(chunk_index, &pages).1))
    }

    /// Starts the repair of the file of chunk `chunk_index` if that is damaged. Returns whether that
    /// chunk is pruned, and so has been read and hashed.
    pub fn scrub_file(&self, chunk_index: u32) -> LedgerResult<bool> {
        (self.0.upgrade()).map_or(Ok(false), |shared| shared.scrub_file(chunk_index as usize))
    }
}

impl LedgerReader {
    pub fn get_page_source(&self) -> PageSource {
        PageSource(Arc::downgrade(&self.shared))
    }

    /// Returns the number of files of retired receipts that await `repair_retired_file`.
    pub fn count_damaged_files(&self) -> usize {
        self.shared.retired.damaged.lock().len()
    }

    /// Returns up to `limit` chunks with damaged files, from `first_index` on and then from 0.
    pub fn list_damaged_chunks(&self, first_index: u32, limit: usize) -> Vec<u32> {
        let (damaged, first_index) = (self.shared.retired.damaged.lock(), first_index as usize);
        let indexes = (damaged.range(first_index..)).chain(damaged.range(..first_index));
        indexes.take(limit).map(|index| *index as u32).collect()
    }

    /// Stores the valid pages in the unverified `bytes` that the file of chunk `chunk_index` lacks.
    /// Returns whether the file is intact afterwards. A file that cannot be read now stays unchanged.
    pub fn repair_retired_file(&self, chunk_index: u32, bytes: &[u8]) -> LedgerResult<bool> {
        match self.merge_pages(chunk_index as usize, bytes) {
            Err(StorageError::Unavailable { .. }) => Ok(false),
            result => Ok(result?),
        }
    }

    fn merge_pages(&self, chunk_index: usize, bytes: &[u8]) -> Result<bool, StorageError> {
        let data = &*self.shared.context.data;
        let _lock = self.shared.retired.write_lock.lock();
        let Some(verifier) = PageVerifier::new(&self.shared, chunk_index) else {
            return Ok(false);
        };
        let mut stored = files::salvage_pages(data, chunk_index)?;
        let valid = verifier.select_valid_pages(&stored);
        let mut received = files::find_pages(chunk_index, bytes);
        received.retain(|page, _| !valid.contains_key(page));
        let received = verifier.select_valid_pages(&received);
        let is_intact = valid.len() + received.len() == files::PAGE_COUNT;
        if is_intact || !received.is_empty() {
            stored.extend(received);
            files::write_pages(data, chunk_index, &stored)?;
            data.sync_directory()?;
        }
        if is_intact {
            self.shared.retired.damaged.lock().remove(&chunk_index);
        }
        Ok(is_intact)
    }
}
