//! A mutable array of records under an incrementally updated tree.

use std::{convert::Infallible, ops::Range, sync::Arc};

use prefetch_index::prefetch_index;
use vidalia_types::{Hash, TreeHead};

use crate::{
    Levels, Page, PinnedRecord, Record, TreeView, hash_groups, hash_records,
    hashing::hash_messages,
    large_array::LargeArray,
    levels::store_hashes,
    try_map_tasks,
    undo::{UndoLog, UndoValue, sort_first_entries},
    view::REUSE_LEVEL,
};

/// Initial limit of the base level, which limits all levels to 1.6 GB. See `journal/state-tree.md`.
const MAX_BASE_NODES: usize = 24 << 20;
/// One task of the first commit hashes `2^TASK_LEVEL` records.
const TASK_LEVEL: u32 = 15;
const CACHE_LINE_BYTES: usize = 64;

/// Returns the lowest level that a tree of `size` records stores.
fn choose_base_level(size: usize, max_base_nodes: usize) -> u32 {
    ((1..REUSE_LEVEL).find(|level| size >> level <= max_base_nodes)).unwrap_or(REUSE_LEVEL)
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
    records: LargeArray<R>,
    levels: Levels,
    max_base_nodes: usize,
    committed_count: usize,
    /// The index and previous value of each uncommitted overwrite, in order.
    journal: Vec<(u32, R)>,
    undo_log: UndoLog<U>,
    /// The allocation of the next view.
    view_buffer: Vec<[u8; 32]>,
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
        Ok(Self {
            records,
            levels: Levels::new(1, &[], max_record_count),
            max_base_nodes: MAX_BASE_NODES,
            committed_count: 0,
            journal: Vec::new(),
            undo_log: UndoLog::new(),
            view_buffer: Vec::new(),
        })
    }

    /// Returns the records, with uncommitted changes.
    #[inline]
    pub fn get_records(&self) -> &[R] {
        &self.records
    }

    /// Starts to load the record at `index` into the cache. Any `index` is allowed.
    #[inline]
    pub fn prefetch_record(&self, index: usize) {
        prefetch_index(&*self.records, index);
    }

    /// Returns the head as of the last commit.
    pub fn get_head(&self) -> TreeHead {
        TreeHead {
            root: self.levels.get_root(),
            size: self.committed_count as u64,
        }
    }

    /// Overwrites the existing record at `index`.
    #[inline]
    pub fn set_record(&mut self, index: usize, record: R) {
        let previous = std::mem::replace(&mut self.records[index], record);
        self.journal.push((index as u32, previous));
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
        for (index, previous) in self.journal.drain(savepoint.journal_length..).rev() {
            self.records[index as usize] = previous;
        }
        self.records.truncate(savepoint.record_count);
    }

    /// Frees what only `roll_back` needs, which invalidates all savepoints.
    pub fn release_savepoints(&mut self) {
        (self.journal).retain(|(index, _)| (*index as usize) < self.committed_count);
    }

    /// Iterates over the index of each overwrite since the last `commit` or `release_savepoints`.
    pub fn iterate_overwrites(&self) -> impl Iterator<Item = u32> {
        self.journal.iter().map(|(index, _)| *index)
    }

    /// Iterates in ascending order over the indexes that changed since the last commit, each with
    /// its committed record; `None` for an appended one.
    pub fn iterate_changes(&self) -> impl Iterator<Item = (usize, Option<&R>)> {
        let overwritten = (sort_first_entries(&self.journal)
            .map(|position| &self.journal[position]))
        .map(|(index, previous)| (*index as usize, Some(previous)))
        .take_while(|(index, _)| *index < self.committed_count);
        overwritten.chain((self.committed_count..self.records.len()).map(|index| (index, None)))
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
        let mut base = self.levels.allocate_level(0, node_count);
        let tasks = (self.records.chunks(1 << TASK_LEVEL))
            .zip(base.chunks_mut(1 << (TASK_LEVEL - base_level)));
        let Ok(_) = try_map_tasks(tasks, |task, (records, nodes)| {
            let leaf_hashes = hash_records(task << TASK_LEVEL, records);
            store_hashes(nodes, &hash_groups(leaf_hashes, base_level));
            Ok::<_, Infallible>(())
        });
        self.levels.replace_base(base);
    }

    fn hash_changes(&mut self) {
        let base_level = self.levels.get_base_level();
        let mut run = Vec::with_capacity(self.journal.len());
        let mut groups = Vec::with_capacity(self.journal.len());
        for (index, previous) in self.iterate_changes() {
            run.extend(previous.map(|previous| (index as u32, U::from_record(previous))));
            groups.push(index >> base_level);
        }
        groups.dedup();
        self.rehash_groups(groups);
        self.undo_log.add_run(run);
    }

    /// Halves the memory that the levels may use. A tree above the new limit frees its lowest level,
    /// and then recomputes twice as many leaves for each change.
    pub fn halve_level_limit(&mut self) {
        self.max_base_nodes /= 2;
        self.free_excess_levels();
    }

    fn free_excess_levels(&mut self) {
        let base_level = choose_base_level(self.records.len(), self.max_base_nodes);
        (self.levels.get_base_level()..base_level).for_each(|_| self.levels.raise_base_level());
    }

    fn rehash_groups(&mut self, groups: Vec<usize>) {
        let base_level = self.levels.get_base_level();
        let records = &*self.records;
        let get_range =
            |group: &usize| group << base_level..records.len().min((group + 1) << base_level);
        let records_per_line = (CACHE_LINE_BYTES / size_of::<R>()).max(1);
        let mut messages = Vec::new();
        self.levels.update(groups, |batch, following, output| {
            for range in following.iter().map(get_range) {
                (range.step_by(records_per_line)).for_each(|index| prefetch_index(records, index));
            }
            messages.clear();
            for range in batch.iter().map(get_range) {
                messages.extend(range.map(|index| records[index].build_leaf_message(index)));
            }
            // Only the last group can be incomplete, so pairs never span two groups.
            *output = hash_groups(hash_messages(&messages).collect(), base_level);
        });
    }

    /// Returns a view of the current state.
    pub fn create_view(&mut self) -> Arc<TreeView> {
        self.assert_committed();
        self.undo_log.create_view(self.committed_count, || {
            let buffer = std::mem::take(&mut self.view_buffer);
            TreeView::new(self.committed_count, &self.levels, buffer)
        })
    }

    /// Returns the records in `range` as they were in `view`, which contains `range`.
    pub fn copy_records(&self, view: &TreeView, range: Range<usize>) -> Vec<R> {
        self.restore_records(view, range, |_| {})
    }

    /// Returns the records at the ascending `indexes` as they were in `view`, which contains them.
    pub fn gather_records(&self, view: &TreeView, indexes: &[usize]) -> Vec<R> {
        let mut records = Vec::from_iter(indexes.iter().map(|index| self.records[*index]));
        if let (Some(first), Some(last)) = (indexes.first(), indexes.last()) {
            self.visit_changes(view, *first..last + 1, |index, previous| {
                if let Ok(position) = indexes.binary_search(&index) {
                    records[position] = previous;
                }
            });
        }
        records
    }

    /// Calls `visit` with the index and the previous value of each change in `range` since `view`.
    pub fn visit_changes(
        &self,
        view: &TreeView,
        range: Range<usize>,
        mut visit: impl FnMut(usize, R),
    ) {
        self.assert_committed();
        self.undo_log.visit_changes(view, range, |index, previous| {
            visit(index, previous.restore_record(&self.records[index]))
        });
    }

    /// Returns the number of previous records that `view` keeps in memory.
    pub fn count_changes(&self, view: &TreeView) -> usize {
        self.undo_log.count_changes(view)
    }

    /// Returns what the proof of record `index` in `view` needs, or `None` if it has no such record.
    pub fn copy_page<'a>(&self, view: &'a TreeView, index: usize) -> Option<Page<'a, R>> {
        let Range {
            start: first_index,
            end: end_index,
        } = view.find_page(index)?;
        let first_group = first_index >> REUSE_LEVEL;
        let complete = &self.levels.get_nodes(REUSE_LEVEL)[first_group..end_index >> REUSE_LEVEL];
        let mut groups: Vec<_> = complete.iter().map(|node| Some(Hash(*node))).collect();
        // An incomplete last group may have grown since the view.
        groups.push(None);
        let records = self.restore_records(view, first_index..end_index, |changed_index| {
            groups[(changed_index >> REUSE_LEVEL) - first_group] = None;
        });
        Some(Page {
            view,
            index,
            first_index,
            records,
            groups,
        })
    }

    /// Copies what the proof of record `index` in the last commit needs, or returns `None` if there
    /// is no such record.
    pub fn pin_record(&self, index: usize) -> Option<PinnedRecord<R>> {
        self.assert_committed();
        self.records.get(index)?;
        let base_level = self.levels.get_base_level();
        let first_index = index >> base_level << base_level;
        let end_index = self.records.len().min(first_index + (1 << base_level));
        let mut upper_path = Vec::with_capacity(32);
        self.levels
            .append_path(index >> base_level, &mut upper_path);
        Some(PinnedRecord {
            index,
            first_index,
            records: self.records[first_index..end_index].to_vec(),
            upper_path,
        })
    }

    fn restore_records(
        &self,
        view: &TreeView,
        range: Range<usize>,
        mut report_change: impl FnMut(usize),
    ) -> Vec<R> {
        let mut records = self.records[..view.size][range.clone()].to_vec();
        self.visit_changes(view, range.clone(), |index, previous| {
            records[index - range.start] = previous;
            report_change(index);
        });
        records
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
