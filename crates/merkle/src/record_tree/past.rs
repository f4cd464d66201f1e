//! Reading and proving past and current records of a [`RecordTree`].

use std::{ops::Range, sync::Arc};

use vidalia_types::Hash;

use super::RecordTree;
use crate::{
    CHUNK_LENGTH, CHUNK_LEVEL, PAGE_LENGTH, Page, Record, SparseChunk, Subtree, TreeView,
    sparse::PAGE_LEVEL, undo::UndoValue,
};

impl<R: Record, U: UndoValue<R>> RecordTree<R, U> {
    /// Returns a view of the current state.
    pub fn create_view(&mut self) -> Arc<TreeView> {
        self.assert_committed();
        self.undo_log.create_view(self.committed_count, || {
            let buffer = std::mem::take(&mut self.view_buffer);
            TreeView::new(self.committed_count, &self.levels, buffer)
        })
    }

    /// Returns the records in `range` as they were in `view`, which contains `range`.
    ///
    /// # Panics
    /// If `range` overlaps a sparse chunk.
    pub fn copy_records(&self, view: &TreeView, range: Range<usize>) -> Vec<R> {
        assert!(range.end <= view.size, "range {range:?}");
        let mut records = self.get_dense_records(range.clone()).to_vec();
        self.visit_changes(view, range.clone(), |index, previous| {
            records[index - range.start] = previous;
        });
        records
    }

    /// Returns chunk `chunk_index` as it was in `view`, which contains it, unless it is dense.
    pub fn copy_sparse_chunk(
        &self,
        view: &TreeView,
        chunk_index: usize,
    ) -> Option<Box<SparseChunk<R>>> {
        let start = chunk_index << CHUNK_LEVEL;
        let mut chunk = Box::new(self.find_sparse_chunk(start)?.clone());
        self.visit_changes(view, start..start + CHUNK_LENGTH, |index, previous| {
            *chunk
                .get_record_mut(index)
                .expect("a changed record is not pruned") = previous;
        });
        Some(chunk)
    }

    /// Replaces each of the ascending `records` that has changed since `view` with its value there.
    pub fn restore_records(&self, view: &TreeView, records: &mut [(usize, R)]) {
        if let Some(((first, _), (last, _))) = records.first().zip(records.last()) {
            self.visit_changes(view, *first..last + 1, |index, previous| {
                if let Ok(position) = records.binary_search_by_key(&index, |record| record.0) {
                    records[position].1 = previous;
                }
            });
        }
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
            visit(
                index,
                previous.restore_record(self.get_changed_record(index)),
            )
        });
    }

    /// Returns the number of previous records that `view` keeps in memory.
    pub fn count_changes(&self, view: &TreeView) -> usize {
        self.undo_log.count_changes(view)
    }

    /// Returns what the proof of record `index` in `view` needs, or `None` if it has no such record.
    pub fn copy_page<'a>(&self, view: &'a TreeView, index: usize) -> Option<Page<'a, R>> {
        let range = view.find_page(index)?;
        // The last nodes of the view may have grown since.
        let last_index = (range.end == view.size).then(|| view.size - 1);
        let mut indexes = Vec::from_iter(last_index.into_iter().chain([index]));
        self.visit_changes(view, range, |changed_index, _| indexes.push(changed_index));
        let root = view.get_page_root(index);
        let mut subtree = self.copy_subtree(index, indexes, (view.page_level, root), view.size);
        self.restore_records(view, &mut subtree.records);
        Some(Page { view, subtree })
    }

    /// Returns the lowest stored level above record `index`.
    pub(super) fn get_lowest_level(&self, index: usize) -> u32 {
        (self.find_sparse_chunk(index)).map_or(self.levels.get_base_level(), |_| PAGE_LEVEL)
    }

    /// Copies the subtree for the proof of `index` under the node `root` of `level`. It has the
    /// current records that share a lowest stored node with any of `indexes`, which are in one chunk.
    pub(super) fn copy_subtree(
        &self,
        index: usize,
        mut indexes: Vec<usize>,
        (level, root): (u32, Hash),
        size: usize,
    ) -> Subtree<R> {
        let group_level = self.get_lowest_level(index);
        indexes
            .iter_mut()
            .for_each(|index| *index &= usize::MAX << group_level);
        indexes.sort_unstable();
        indexes.dedup();
        let mut records = Vec::new();
        for start in indexes {
            let range = start..size.min(start + (1 << group_level));
            self.visit_records(range, |index, record| records.push((index, *record)));
        }
        let page_start = index / PAGE_LENGTH * PAGE_LENGTH;
        let pruned_page = page_start..size.min(page_start + PAGE_LENGTH);
        let subtree = Subtree {
            index,
            records,
            pruned_page: self.get_record(index).is_none().then_some(pruned_page),
            siblings: Vec::with_capacity(level as usize),
            root,
        };
        subtree.copy_siblings(level, size, |level, index| self.get_sibling(level, index))
    }
}
