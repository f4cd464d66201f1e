//! An append-only tree whose leaves are stored elsewhere.

use std::ops::Range;

use vidalia_types::{Hash, TreeHead};

use crate::{Levels, compute_root, hash_groups, levels::copy_hashes};

/// Number of levels above the base level that `release_old_nodes` frees.
const RELEASED_LEVEL_COUNT: u32 = 4;

/// Keeps the levels from `base_level` upward, and the leaf hashes of an incomplete last group.
pub struct LogTree {
    levels: Levels,
    size: usize,
    tail: Vec<Hash>,
    /// The leaves before this index lack the levels that `release_old_nodes` frees.
    released_count: usize,
}

/// A past state of a [`LogTree`]. Only the last node of each level can have changed since.
#[derive(Clone)]
pub struct LogView {
    size: usize,
    /// From the base level to the root.
    last_nodes: Vec<Hash>,
}

impl LogView {
    pub fn get_size(&self) -> usize {
        self.size
    }
}

impl LogTree {
    /// Returns the tree of `size` leaves with `levels`, or `None` unless `tail` holds the leaf
    /// hashes after the last complete group.
    pub fn new(levels: Levels, size: usize, tail: Vec<Hash>) -> Option<Self> {
        let group_length = 1 << levels.get_base_level();
        let groups = levels.get_nodes(levels.get_base_level());
        let is_consistent = groups.len() == size.div_ceil(group_length)
            && tail.len() == size % group_length
            && (tail.is_empty() || groups.last() == Some(&compute_root(tail.clone()).0));
        is_consistent.then_some(Self {
            levels,
            size,
            tail,
            released_count: 0,
        })
    }

    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn get_head(&self) -> TreeHead {
        TreeHead {
            root: self.levels.get_root(),
            size: self.size as u64,
        }
    }

    pub fn append(&mut self, leaf_hashes: &[Hash]) {
        if leaf_hashes.is_empty() {
            return;
        }
        let base_level = self.levels.get_base_level();
        let first_group = self.size >> base_level;
        self.size += leaf_hashes.len();
        self.tail.extend_from_slice(leaf_hashes);
        let groups = hash_groups(self.tail.clone(), base_level);
        self.tail
            .drain(..self.tail.len() >> base_level << base_level);
        let indexes = (first_group..first_group + groups.len()).collect();
        self.levels.update(indexes, &[], None, |batch, _, output| {
            output.extend(batch.iter().map(|index| groups[index - first_group]));
        });
    }

    /// Frees almost half of the memory of all but the last `kept_count` leaves. Their proofs then
    /// take 26 more hashes.
    pub fn release_old_nodes(&mut self, kept_count: usize) {
        let levels = self.get_released_levels();
        let count = self.size.saturating_sub(kept_count) >> levels.end << levels.end;
        self.released_count = self.released_count.max(count);
        self.levels.release_nodes(levels, 0..self.released_count);
    }

    fn get_released_levels(&self) -> Range<u32> {
        let first = self.levels.get_base_level() + 1;
        first..first + RELEASED_LEVEL_COUNT
    }

    pub fn create_view(&self) -> LogView {
        LogView {
            size: self.size,
            last_nodes: self.levels.copy_last_nodes(),
        }
    }

    /// Returns the nodes in `range` of `level` in `view`. The range may pass the level's end.
    pub fn copy_nodes(&self, view: &LogView, level: u32, range: Range<usize>) -> Vec<Hash> {
        let node_count = view.size.div_ceil(1 << level);
        let range = range.start.min(node_count)..range.end.min(node_count);
        let mut nodes = copy_hashes(&self.levels.get_nodes(level)[range.clone()]);
        if self.get_released_levels().contains(&level) {
            let base_level = self.levels.get_base_level();
            let children = self
                .levels
                .get_nodes(base_level)
                .chunks(1 << (level - base_level));
            let released = children
                .take(self.released_count >> level)
                .skip(range.start);
            for (node, children) in nodes.iter_mut().zip(released) {
                *node = compute_root(copy_hashes(children));
            }
        }
        if let Some(last) = nodes.last_mut().filter(|_| range.end == node_count) {
            let depth = (level - self.levels.get_base_level()) as usize;
            *last = view.last_nodes[depth.min(view.last_nodes.len() - 1)];
        }
        nodes
    }

    /// Returns the base node above leaf `index` in `view`, and the siblings from it to the root.
    ///
    /// # Panics
    /// If `view` has no leaf `index`.
    pub fn prove_group(&self, view: &LogView, index: usize) -> (Hash, Vec<Hash>) {
        let base_level = self.levels.get_base_level();
        let get_node = |level, index| self.copy_nodes(view, level, index..index + 1).pop();
        let path = (base_level..base_level + view.last_nodes.len() as u32)
            .filter_map(|level| get_node(level, (index >> level) ^ 1))
            .collect();
        let group = get_node(base_level, index >> base_level);
        (group.expect("the view contains leaf `index`"), path)
    }
}
