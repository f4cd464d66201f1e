//! A mutable array of records under an incrementally updated tree.

mod commits;
mod journal;
mod past;
mod pruning;
mod recent;

use std::{convert::Infallible, ops::Range};

use prefetch_index::prefetch_index;
use vidalia_types::TreeHead;

pub use self::journal::RecordChange;
use self::{
    commits::{Commit, RecentCommits},
    journal::{Overwrite, iterate_net_overwrites},
};
use crate::{
    CHUNK_LENGTH, CHUNK_LEVEL, Levels, Record, SparseChunk, TreeView, compute_root, hash_groups,
    hash_records,
    hashing::hash_messages,
    large_array::LargeArray,
    levels::{SavedNodes, store_hashes},
    sparse::PAGE_LEVEL,
    subtree::Nodes,
    try_map_tasks,
    undo::{UndoLog, UndoValue},
};

/// Initial limit of the base level, which limits all levels to 1.6 GB.
/// See `journal/decisions/state-tree.md`.
const MAX_BASE_NODES: usize = 24 << 20;
const MAX_BASE_LEVEL: u32 = 4;
const CACHE_LINE_BYTES: usize = 64;
/// Number of records whose leaf hashes stay in the L2 cache.
const SLICE_LENGTH: usize = 1 << 11;

/// Returns the lowest level that a tree with `size` records in dense chunks stores.
fn choose_base_level(size: usize, max_base_nodes: usize) -> u32 {
    ((1..MAX_BASE_LEVEL).find(|level| size >> level <= max_base_nodes)).unwrap_or(MAX_BASE_LEVEL)
}

/// Writes the `nodes` of `level` above `records`, which are the chunk `chunk_index`.
fn hash_dense_chunk<R: Record>(
    chunk_index: usize,
    records: &[R],
    level: u32,
    nodes: &mut [[u8; 32]],
) {
    let slices = (records.chunks(SLICE_LENGTH)).zip(nodes.chunks_mut(SLICE_LENGTH >> level));
    let first_indexes = (chunk_index << CHUNK_LEVEL..).step_by(SLICE_LENGTH);
    for ((records, nodes), first_index) in slices.zip(first_indexes) {
        store_hashes(
            nodes,
            &hash_groups(hash_records(first_index, records), level),
        );
    }
}

/// A point within the uncommitted changes of a [`RecordTree`].
#[derive(Clone, Copy)]
pub struct Savepoint {
    journal_length: usize,
    record_count: usize,
}

/// At most `2^32` records and their tree. Changes are visible at once, and enter the tree at
/// `commit`. Views are created and read only while no change is uncommitted.
pub struct RecordTree<R, U = R> {
    /// The ranges of sparse chunks occupy no memory, here and in the levels below `PAGE_LEVEL`.
    records: LargeArray<R>,
    /// Ends with the last sparse chunk.
    sparse_chunks: Vec<Option<Box<SparseChunk<R>>>>,
    sparse_count: usize,
    levels: Levels,
    max_base_nodes: usize,
    committed_count: usize,
    /// Oldest first.
    journal: Vec<Overwrite<R>>,
    undo_log: UndoLog<U>,
    recent_commits: RecentCommits<U>,
    /// The allocation of the next view.
    view_buffer: Vec<[u8; 32]>,
}

impl<R: Record> RecordTree<R> {
    /// Returns the records, with uncommitted changes.
    ///
    /// # Panics
    /// If a chunk is sparse.
    #[inline]
    pub fn get_records(&self) -> &[R] {
        assert_eq!(self.sparse_count, 0, "sparse chunks");
        &self.records
    }
}

impl<R: Record, U: UndoValue<R>> RecordTree<R, U> {
    /// Builds a tree of `record_count` records, with address space for `max_record_count`.
    /// `fill_chunk(i, records)` writes the records from `i << chunk_level`, possibly in parallel.
    pub fn build<E: Send>(
        record_count: usize,
        max_record_count: usize,
        chunk_level: u32,
        fill_chunk: impl Fn(usize, &mut [R]) -> Result<(), E> + Sync,
    ) -> Result<Self, E> {
        let mut tree = Self::fill_records(record_count, max_record_count, chunk_level, fill_chunk)?;
        tree.commit();
        Ok(tree)
    }

    /// Like `build`, but all records are uncommitted, so nothing is hashed yet.
    pub fn fill_records<E: Send>(
        record_count: usize,
        max_record_count: usize,
        chunk_level: u32,
        fill_chunk: impl Fn(usize, &mut [R]) -> Result<(), E> + Sync,
    ) -> Result<Self, E> {
        let mut records = LargeArray::new(record_count, max_record_count);
        try_map_tasks(records.chunks_mut(1 << chunk_level), fill_chunk)?;
        Ok(Self::from_records(records, max_record_count))
    }

    fn from_records(records: LargeArray<R>, max_record_count: usize) -> Self {
        Self {
            records,
            sparse_chunks: Vec::new(),
            sparse_count: 0,
            levels: Levels::new(1, &[], max_record_count),
            max_base_nodes: MAX_BASE_NODES,
            committed_count: 0,
            journal: Vec::new(),
            undo_log: UndoLog::new(),
            recent_commits: RecentCommits::new(),
            view_buffer: Vec::new(),
        }
    }

    /// Returns the number of records, with uncommitted and pruned ones.
    #[inline]
    pub fn get_record_count(&self) -> usize {
        self.records.len()
    }

    /// Returns the record at `index`, unless it is pruned or does not exist.
    #[inline]
    pub fn get_record(&self, index: usize) -> Option<&R> {
        match self.find_sparse_chunk(index) {
            Some(chunk) => chunk.get_record(index),
            None => self.records.get(index),
        }
    }

    /// Returns the record at `index`, which has changed in the last commit or since a view.
    #[inline]
    pub fn get_changed_record(&self, index: usize) -> &R {
        (self.get_record(index)).expect("a changed record is not pruned")
    }

    #[inline]
    fn replace_record(&mut self, index: usize, record: R) -> R {
        let stored = match self.sparse_chunks.get_mut(index >> CHUNK_LEVEL) {
            Some(Some(chunk)) => chunk.get_record_mut(index),
            _ => self.records.get_mut(index),
        };
        std::mem::replace(stored.expect("the record is in memory"), record)
    }

    /// Returns the records in `range`, which lies within one dense chunk if any is sparse.
    fn get_dense_records(&self, range: Range<usize>) -> &[R] {
        assert!(
            self.find_sparse_chunk(range.start).is_none(),
            "{range:?} is sparse"
        );
        &self.records[range]
    }

    /// Calls `visit` with each record in `range` that is in memory, in ascending order.
    #[inline]
    pub fn visit_records(&self, range: Range<usize>, mut visit: impl FnMut(usize, &R)) {
        let (mut start, end) = (range.start, range.end.min(self.records.len()));
        while start < end {
            let part = start..end.min((start + 1).next_multiple_of(CHUNK_LENGTH));
            match self.find_sparse_chunk(start) {
                Some(chunk) => (chunk.iterate_records(part.clone()))
                    .for_each(|(index, record)| visit(index, record)),
                None => (part.clone().zip(&self.records[part.clone()]))
                    .for_each(|(index, record)| visit(index, record)),
            }
            start = part.end;
        }
    }

    /// Starts to load the record at `index` into the cache. Any `index` is allowed.
    #[inline]
    pub fn prefetch_record(&self, index: usize) {
        match self.find_sparse_chunk(index) {
            Some(chunk) => chunk.prefetch_page(index),
            None => prefetch_index(&*self.records, index),
        }
    }

    /// Continues `prefetch_record`, which loads only the position of a record in a sparse chunk.
    #[inline]
    pub fn prefetch_sparse_record(&self, index: usize) {
        if let Some(chunk) = self.find_sparse_chunk(index) {
            chunk.prefetch_record(index);
        }
    }

    /// Returns the head as of the last commit.
    pub fn get_head(&self) -> TreeHead {
        TreeHead {
            root: match self.committed_count {
                0 => compute_root(Vec::new()),
                _ => self.levels.get_root(),
            },
            size: self.committed_count as u64,
        }
    }

    /// Overwrites the record at `index`, which is in memory.
    #[inline]
    pub fn set_record(&mut self, index: usize, record: R) {
        let previous = self.replace_record(index, record);
        self.journal.push(Overwrite {
            index: index as u32,
            previous,
            current: record,
        });
    }

    pub fn push_record(&mut self, record: R) {
        assert!(u32::try_from(self.records.len()).is_ok(), "record count");
        self.records.push(record);
    }

    #[inline]
    pub fn create_savepoint(&self) -> Savepoint {
        Savepoint {
            journal_length: self.journal.len(),
            record_count: self.records.len(),
        }
    }

    /// Reverts the changes since `savepoint`, which is not older than the last commit.
    pub fn roll_back(&mut self, savepoint: Savepoint) {
        for position in (savepoint.journal_length..self.journal.len()).rev() {
            let Overwrite {
                index, previous, ..
            } = self.journal[position];
            self.replace_record(index as usize, previous);
        }
        self.journal.truncate(savepoint.journal_length);
        self.records.truncate(savepoint.record_count);
    }

    /// Frees what only `roll_back` needs, which invalidates all savepoints.
    pub fn release_savepoints(&mut self) {
        (self.journal).retain(|entry| (entry.index as usize) < self.committed_count);
    }

    /// Invalidates all savepoints, and makes each `iterate_changes` take linear time.
    pub fn sort_changes(&mut self) {
        let entries = iterate_net_overwrites(&self.journal);
        self.journal = Vec::from_iter(entries.map(|(first, last)| Overwrite {
            current: last.current,
            ..*first
        }));
    }

    /// Iterates over the index of each overwrite since the last `commit` or `release_savepoints`.
    pub fn iterate_overwrites(&self) -> impl Iterator<Item = u32> {
        self.journal.iter().map(|entry| entry.index)
    }

    /// Iterates over the changes since the last commit, in ascending order of index.
    pub fn iterate_changes(&self) -> impl Iterator<Item = RecordChange<'_, R>> {
        self.iterate_changes_since(Savepoint {
            journal_length: 0,
            record_count: self.committed_count,
        })
    }

    /// Like `iterate_changes`, for the changes since `savepoint`.
    pub fn iterate_changes_since(
        &self,
        savepoint: Savepoint,
    ) -> impl Iterator<Item = RecordChange<'_, R>> {
        let overwritten = iterate_net_overwrites(&self.journal[savepoint.journal_length..])
            .map(|(first, last)| RecordChange {
                index: first.index as usize,
                previous: Some(&first.previous),
                current: &last.current,
            })
            .take_while(move |change| change.index < savepoint.record_count);
        overwritten.chain(
            (savepoint.record_count..self.records.len()).map(|index| RecordChange {
                index,
                previous: None,
                current: &self.records[index],
            }),
        )
    }

    /// Rehashes the groups that changed since the last commit, and their ancestors.
    pub fn commit(&mut self) {
        if self.journal.is_empty() && self.committed_count == self.records.len() {
            return;
        }
        self.free_excess_levels();
        match self.committed_count {
            0 => self.hash_all_records(),
            _ => self.hash_changes(),
        }
        self.journal.clear();
        self.committed_count = self.records.len();
        TreeView::prefault_buffer(self.committed_count, &mut self.view_buffer);
    }

    fn hash_all_records(&mut self) {
        let base_level = self.levels.get_base_level();
        let node_count = self.records.len().div_ceil(1 << base_level);
        let base = self.levels.resize_base(node_count);
        let tasks =
            (self.records.chunks(CHUNK_LENGTH)).zip(base.chunks_mut(CHUNK_LENGTH >> base_level));
        let Ok(page_roots) = try_map_tasks(tasks, |chunk_index, (records, nodes)| {
            let chunk = (self.sparse_chunks.get(chunk_index)).and_then(Option::as_deref);
            if chunk.is_none() {
                hash_dense_chunk(chunk_index, records, base_level, nodes);
            }
            Ok::<_, Infallible>(chunk.map(|chunk| chunk.hash_pages(chunk_index)))
        });
        self.levels.hash_upper_levels(&page_roots);
        self.release_sparse_memory();
    }

    fn hash_changes(&mut self) {
        let base_level = self.levels.get_base_level();
        let mut run = Vec::with_capacity(self.journal.len());
        let (mut groups, mut pages) = (Vec::with_capacity(self.journal.len()), Vec::new());
        for RecordChange {
            index, previous, ..
        } in self.iterate_changes()
        {
            run.extend(previous.map(|previous| (index as u32, U::from_record(previous))));
            match self.find_sparse_chunk(index) {
                Some(_) => pages.push(index >> PAGE_LEVEL),
                None => groups.push(index >> base_level),
            }
        }
        groups.dedup();
        pages.dedup();
        let previous_head = self.get_head();
        if let Some(nodes) = self.rehash_groups(groups, &self.hash_sparse_pages(&pages)) {
            let records = run.clone();
            (self.recent_commits.commits).push_back(Commit {
                previous_head,
                records,
                nodes,
            });
            self.keep_recent_states(self.recent_commits.max_count);
        }
        self.undo_log.add_run(run);
    }

    /// Halves the memory that the levels may use. A tree above the new limit frees its lowest level,
    /// and then recomputes twice as many leaves for each change.
    /// At 80 million receipts this saves 0.64 GB, more than the holdings index takes.
    pub fn halve_level_limit(&mut self) {
        self.max_base_nodes /= 2;
        self.free_excess_levels();
    }

    fn free_excess_levels(&mut self) {
        let dense_count = self.records.len() - self.sparse_count * CHUNK_LENGTH;
        let base_level = choose_base_level(dense_count, self.max_base_nodes);
        for _ in self.levels.get_base_level()..base_level {
            self.levels.raise_base_level();
            self.recent_commits.clear();
        }
    }

    /// Returns the overwritten nodes if recent states are kept.
    fn rehash_groups(&mut self, groups: Vec<usize>, page_roots: &Nodes) -> Option<Vec<SavedNodes>> {
        let mut saved = (self.recent_commits.max_count > 0).then(Vec::new);
        let base_level = self.levels.get_base_level();
        let records = &*self.records;
        let get_range =
            |group: &usize| group << base_level..records.len().min((group + 1) << base_level);
        let records_per_line = (CACHE_LINE_BYTES / size_of::<R>()).max(1);
        let mut messages = Vec::new();
        self.levels.update(
            groups,
            page_roots,
            saved.as_mut(),
            |batch, following, output| {
                for range in following.iter().map(get_range) {
                    (range.step_by(records_per_line))
                        .for_each(|index| prefetch_index(records, index));
                }
                messages.clear();
                for range in batch.iter().map(get_range) {
                    messages.extend(range.map(|index| records[index].build_leaf_message(index)));
                }
                // Only the last group can be incomplete, so pairs never span two groups.
                *output = hash_groups(hash_messages(&messages).collect(), base_level);
            },
        );
        saved
    }

    fn assert_committed(&self) {
        let is_committed = self.journal.is_empty() && self.committed_count == self.records.len();
        assert!(
            is_committed,
            "views need a tree without uncommitted changes"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn store_fewer_levels_as_a_tree_grows() {
        let sizes = [0, 50_000_000, 80_000_000, 200_000_000, u32::MAX as usize];
        assert_eq!(
            sizes.map(|size| choose_base_level(size, MAX_BASE_NODES)),
            [1, 1, 2, 3, 4]
        );
    }

    impl Record for u8 {
        type Message = [u8; 2];

        fn build_leaf_message(&self, _: usize) -> [u8; 2] {
            [0, *self]
        }
    }

    #[test]
    fn keep_roots_and_views_when_the_base_level_rises() {
        let Ok(mut tree) = RecordTree::<u8>::build(101, 0, 6, |_, _| Ok::<_, Infallible>(()));
        let view = tree.create_view();
        tree.max_base_nodes = 60;
        for index in 0..3 {
            tree.halve_level_limit();
            assert_eq!(tree.levels.get_base_level(), 2 + index as u32);
            tree.set_record(30 * index, 1);
            tree.push_record(2);
            tree.commit();
            assert_eq!(
                tree.get_head(),
                crate::compute_head(hash_records(0, tree.get_records()))
            );
            let proof = tree.copy_page(&view, 30).unwrap().prove_record();
            assert_eq!(proof.unwrap().0, 0);
        }
    }
}
