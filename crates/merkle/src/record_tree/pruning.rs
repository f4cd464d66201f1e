//! Building a [`RecordTree`] with sparse chunks, and pruning its chunks.

use std::ops::Range;

use vidalia_types::Hash;

use super::{RecordTree, choose_base_level};
use crate::{
    CHUNK_LENGTH, CHUNK_LEVEL, Levels, PAGE_LENGTH, Record, SparseChunk, join_tasks,
    large_array::{AddressRange, LargeArray},
    levels::copy_hashes,
    sparse::PAGE_LEVEL,
    subtree::{Nodes, hash_indexed_records, hash_parent_nodes},
    try_pipeline_tasks,
    undo::UndoValue,
};

/// Fewest chunks that are read on several threads.
const MIN_PARALLEL_CHUNKS: usize = 64;

/// Lists the indexes, below `record_count`, of each run of chunks that `is_included` accepts.
fn list_chunk_ranges(
    record_count: usize,
    is_included: impl Fn(usize) -> bool,
) -> Vec<Range<usize>> {
    let mut ranges: Vec<Range<usize>> = Vec::new();
    let starts = (0..record_count).step_by(CHUNK_LENGTH);
    for start in starts.filter(|start| is_included(start >> CHUNK_LEVEL)) {
        let previous = ranges.pop_if(|previous| previous.end == start);
        ranges.push(
            previous.map_or(start, |range| range.start)..record_count.min(start + CHUNK_LENGTH),
        );
    }
    ranges
}

impl<R: Record, U: UndoValue<R>> RecordTree<R, U> {
    /// Like `fill_records`, with sparse chunks. `read_chunk(i, records)` may run in parallel, and
    /// either fills `records` or leaves them untouched. `finish_chunk` gets its results in order,
    /// and returns a sparse chunk in the second case. The tree starts after `halve_level_limit`.
    ///
    /// The memory of the chunks that `is_known_dense` accepts, and of the levels, becomes resident at
    /// once. A virtual machine returns the previous process's memory to its host within seconds, and
    /// a page fault then takes 30 times as long (`journal/decisions/restart.md`).
    pub fn fill_chunks<T: Send, E: Send>(
        (record_count, max_record_count): (usize, usize),
        is_known_dense: impl Fn(usize) -> bool,
        read_chunk: impl Fn(usize, &mut [R]) -> Result<T, E> + Sync,
        mut finish_chunk: impl FnMut(T) -> Result<Option<Box<SparseChunk<R>>>, E> + Send,
    ) -> Result<Self, E> {
        let dense_ranges = list_chunk_ranges(record_count, is_known_dense);
        let records = LargeArray::new(record_count, max_record_count);
        let mut tree = Self::from_records(records, max_record_count);
        tree.halve_level_limit();
        let dense_count = dense_ranges.iter().map(Range::len).sum();
        let level = choose_base_level(dense_count, tree.max_base_nodes);
        tree.levels = Levels::allocate(level, record_count.div_ceil(1 << level), max_record_count);
        let mut addresses = tree.levels.list_addresses(&dense_ranges);
        let dense_ranges = dense_ranges.into_iter().rev();
        addresses.extend(dense_ranges.filter_map(|range| tree.records.find_addresses(range)));

        let is_parallel = record_count >= MIN_PARALLEL_CHUNKS * CHUNK_LENGTH;
        let (records, sparse_chunks) = (&mut tree.records, &mut tree.sparse_chunks);
        let ((), result) = join_tasks(
            is_parallel,
            || addresses.iter().for_each(AddressRange::prefault_pages),
            || {
                try_pipeline_tasks(
                    is_parallel,
                    records.chunks_mut(CHUNK_LENGTH).enumerate(),
                    |(chunk_index, records)| read_chunk(chunk_index, records),
                    |result| finish_chunk(result).map(|chunk| sparse_chunks.push(chunk)),
                )
            },
        );
        result?;
        while sparse_chunks.pop_if(|chunk| chunk.is_none()).is_some() {}
        tree.sparse_count = tree.sparse_chunks.iter().flatten().count();
        Ok(tree)
    }

    /// Frees the dense memory of all sparse chunks. Call it from time to time: where a huge page has
    /// dense chunks too, the kernel slowly makes all of it resident again.
    pub fn release_sparse_memory(&mut self) {
        let end = self.sparse_chunks.len() * CHUNK_LENGTH;
        for range in list_chunk_ranges(end, |index| self.sparse_chunks[index].is_some()) {
            self.records.release_memory(range.clone());
            self.levels.release_nodes(0..PAGE_LEVEL, range);
        }
    }

    /// Returns the chunk of record `index` if that is sparse.
    #[inline]
    pub fn find_sparse_chunk(&self, index: usize) -> Option<&SparseChunk<R>> {
        self.sparse_chunks.get(index >> CHUNK_LEVEL)?.as_deref()
    }

    /// Returns the committed roots of `pages`, which are complete.
    pub fn copy_page_roots(&self, pages: Range<usize>) -> Vec<Hash> {
        self.assert_committed();
        copy_hashes(&self.levels.get_nodes(PAGE_LEVEL)[pages])
    }

    pub fn count_pruned_records(&self) -> usize {
        let chunks = self.sparse_chunks.iter().flatten();
        chunks
            .map(|chunk| CHUNK_LENGTH - chunk.get_parts().1.len())
            .sum()
    }

    /// Returns the indexes in chunk `chunk_index` that views need in memory, in any order.
    pub fn list_viewed_indexes(&self, chunk_index: usize) -> Vec<usize> {
        let start = chunk_index << CHUNK_LEVEL;
        self.undo_log
            .list_needed_indexes(start..start + CHUNK_LENGTH)
    }

    /// Frees the records of chunk `chunk_index` that `chunk` lacks. `chunk` may be of an earlier
    /// state. It holds each record that had changed by then and that `list_viewed_indexes` returns,
    /// and each that can change afterwards.
    ///
    /// # Panics
    /// If `chunk` holds a pruned record.
    pub fn prune_chunk(&mut self, chunk_index: usize, mut chunk: Box<SparseChunk<R>>) {
        self.assert_committed();
        let range = chunk_index << CHUNK_LEVEL..(chunk_index + 1) << CHUNK_LEVEL;
        assert!(
            range.end <= self.committed_count,
            "chunk {chunk_index} is incomplete"
        );
        for index in Vec::from_iter(chunk.iterate_records(range.clone()).map(|record| record.0)) {
            if let Some(record) = chunk.get_record_mut(index) {
                *record = *self.get_changed_record(index);
            }
        }
        self.recent_commits.clear();
        if chunk_index >= self.sparse_chunks.len() {
            self.sparse_chunks.resize_with(chunk_index + 1, || None);
        }
        if self.sparse_chunks[chunk_index].replace(chunk).is_none() {
            self.sparse_count += 1;
            self.records.release_memory(range.clone());
            self.levels.release_nodes(0..PAGE_LEVEL, range);
        }
    }

    /// Returns node `index` of `level`, whose sibling is above a record in memory. Below the lowest
    /// stored level, the node itself must be pruned.
    pub(super) fn get_sibling(&self, level: u32, index: usize) -> Hash {
        match self.find_sparse_chunk(index << level) {
            Some(chunk) if level < PAGE_LEVEL => chunk.get_sibling(level, index),
            _ => Hash(self.levels.get_nodes(level)[index]),
        }
    }

    /// Returns the current roots of the ascending `pages` of sparse chunks.
    pub(super) fn hash_sparse_pages(&self, pages: &[usize]) -> Nodes {
        let mut records = Vec::new();
        for start in pages.iter().map(|page| page * PAGE_LENGTH) {
            self.visit_records(start..start + PAGE_LENGTH, |index, record| {
                records.push((index, *record))
            });
        }
        (0..PAGE_LEVEL).fold(hash_indexed_records(&records), |nodes, level| {
            hash_parent_nodes(&nodes, |index| Some(self.get_sibling(level, index)))
        })
    }
}
