//! A tree whose leaves each pack several small values.

use std::sync::Arc;

use vidalia_types::TreeHead;
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned};

use crate::{
    Levels, Page, Record, Subtree, TreeView, hash_records, hashing::hash_messages, undo::UndoLog,
};

/// Leaves of type `L`, each an array of values of type `V`. Unlike a
/// [`RecordTree`](crate::RecordTree), it stores every level, and its views keep only the changed
/// values of a leaf.
pub struct PackedTree<L, V> {
    leaves: Vec<L>,
    levels: Levels,
    undo_log: UndoLog<V>,
}

fn unpack_values<L: Record, V: FromBytes + IntoBytes + Unaligned>(leaves: &mut [L]) -> &mut [V] {
    const { assert!(size_of::<L>().is_multiple_of(size_of::<V>())) };
    <[V]>::mut_from_bytes(leaves.as_mut_bytes())
        .unwrap_or_else(|_| unreachable!("a leaf consists of whole values"))
}

impl<L: Record, V: FromBytes + IntoBytes + Immutable + Unaligned + Copy> PackedTree<L, V> {
    /// Builds a tree of `leaf_count` leaves, whose zeroed values `fill_values` overwrites.
    pub fn build(leaf_count: usize, fill_values: impl FnOnce(&mut [V])) -> Self {
        let mut leaves = vec![L::new_zeroed(); leaf_count];
        fill_values(unpack_values(&mut leaves));
        Self {
            levels: Levels::new(0, &hash_records(0, &leaves), leaf_count),
            leaves,
            undo_log: UndoLog::new(),
        }
    }

    pub fn get_head(&self) -> TreeHead {
        TreeHead {
            root: self.levels.get_root(),
            size: self.leaves.len() as u64,
        }
    }

    /// Appends zeroed leaves up to `leaf_count`, applies each of `edits` to the value at its index,
    /// and updates the tree. The indexes ascend strictly.
    pub fn update_values(
        &mut self,
        leaf_count: usize,
        edits: impl Iterator<Item = (u32, impl FnOnce(&mut V))>,
    ) {
        let previous_count = self.leaves.len();
        self.leaves
            .resize(leaf_count.max(previous_count), L::new_zeroed());
        let values = unpack_values(&mut self.leaves);
        let mut run = Vec::new();
        for (index, edit_value) in edits {
            run.push((index, values[index as usize]));
            edit_value(&mut values[index as usize]);
        }
        let changed =
            (run.iter()).map(|(index, _)| *index as usize / (size_of::<L>() / size_of::<V>()));
        let overwritten = changed.take_while(|index| *index < previous_count);
        let mut indexes = Vec::from_iter(overwritten.chain(previous_count..leaf_count));
        indexes.dedup();
        let mut messages = Vec::new();
        self.levels.update(indexes, &[], None, |batch, _, output| {
            messages.clear();
            messages.extend(
                batch
                    .iter()
                    .map(|index| self.leaves[*index].build_leaf_message(*index)),
            );
            output.extend(hash_messages(&messages));
        });
        run.shrink_to_fit();
        self.undo_log.add_run(run);
    }

    /// Returns a view of the current state.
    pub fn create_view(&mut self) -> Arc<TreeView> {
        let size = self.leaves.len();
        (self.undo_log).create_view(size, || TreeView::new(size, &self.levels, Vec::new()))
    }

    /// Returns what the proof of leaf `index` in `view` needs, or `None` if it has no such leaf.
    pub fn copy_page<'a>(&self, view: &'a TreeView, index: usize) -> Option<Page<'a, L>> {
        let range = view.find_page(index)?;
        let mut records = self.leaves[range.clone()].to_vec();
        let values = unpack_values(&mut records);
        let first_value = range.start * (size_of::<L>() / size_of::<V>());
        let value_range = first_value..first_value + values.len();
        (self.undo_log).visit_changes(view, value_range, |index, previous| {
            values[index - first_value] = previous;
        });
        let subtree = Subtree {
            index,
            records: range.zip(records).collect(),
            pruned_page: None,
            siblings: vec![Vec::new(); view.page_level as usize],
            root: view.get_page_root(index),
        };
        Some(Page { view, subtree })
    }
}
