//! Past states of a [`RecordTree`](crate::RecordTree).

use std::ops::Range;

use vidalia_types::Hash;

use crate::{
    Levels, Record, append_path, compute_root, hash_records,
    levels::{append_siblings, copy_hashes},
};

/// The level at which a proof reuses the current nodes of unchanged groups.
pub(crate) const REUSE_LEVEL: u32 = 4;
/// Highest base level of a view, which limits a page to 1,024 records.
const MAX_PAGE_LEVEL: u32 = 10;
/// Below `MAX_PAGE_LEVEL`, a view has at most `2^MAX_PAGE_COUNT_LOG` pages.
const MAX_PAGE_COUNT_LOG: u32 = 13;
/// Number of nodes (512 KiB) that one call of `prefault_buffer` makes resident.
const PREFAULT_NODE_COUNT: usize = 1 << 14;

fn choose_page_level(size: usize) -> u32 {
    (size.next_power_of_two().ilog2())
        .saturating_sub(MAX_PAGE_COUNT_LOG)
        .clamp(REUSE_LEVEL, MAX_PAGE_LEVEL)
}

/// A copy of a tree's upper levels. The records under one of its base nodes are a *page*. While a
/// view is referenced, its tree keeps the previous value of every record that changes.
pub struct TreeView {
    pub(crate) size: usize,
    pub(crate) page_level: u32,
    /// The concatenated levels from `page_level` to the root.
    nodes: Vec<[u8; 32]>,
}

impl TreeView {
    /// Makes a further part of `buffer` resident for the next view of a tree with `size` records,
    /// so that page faults do not delay the checkpoint that waits for that view.
    pub(crate) fn prefault_buffer(size: usize, buffer: &mut Vec<[u8; 32]>) {
        let page_count = size >> choose_page_level(size);
        // The margin covers unpaired nodes and growth before the view is created.
        let node_count = 2 * page_count + page_count / 64;
        if buffer.is_empty() {
            buffer.reserve_exact(node_count);
        }
        let length = buffer.capacity().min(buffer.len() + PREFAULT_NODE_COUNT);
        buffer.resize(length, [u8::MAX; 32]);
    }

    /// Copies the upper `levels` into the allocation of `nodes`.
    pub(crate) fn new(size: usize, levels: &Levels, mut nodes: Vec<[u8; 32]>) -> Self {
        let page_level = choose_page_level(size);
        nodes.clear();
        nodes.reserve_exact(
            levels
                .iterate_upper_levels(page_level)
                .map(<[_]>::len)
                .sum(),
        );
        (levels.iterate_upper_levels(page_level)).for_each(|level| nodes.extend_from_slice(level));
        Self {
            size,
            page_level,
            nodes,
        }
    }

    /// Returns the indexes in the page of leaf `index`, or `None` if there is no such leaf.
    pub(crate) fn find_page(&self, index: usize) -> Option<Range<usize>> {
        let start = index >> self.page_level << self.page_level;
        (index < self.size).then(|| start..self.size.min(start + (1 << self.page_level)))
    }

    /// Iterates over the levels from `page_level` upward. Above the root, it repeats the root.
    fn iterate_levels(&self) -> impl Iterator<Item = &[[u8; 32]]> {
        let mut range = 0..self.size.div_ceil(1 << self.page_level);
        std::iter::repeat_with(move || {
            let level = &self.nodes[range.clone()];
            if level.len() > 1 {
                range = range.end..range.end + level.len().div_ceil(2);
            }
            level
        })
    }

    /// Returns the nodes of `level`, which is at least 10.
    pub fn copy_nodes(&self, level: u32) -> Vec<Hash> {
        let nodes = self
            .iterate_levels()
            .nth((level - self.page_level) as usize);
        copy_hashes(nodes.expect("the iterator is infinite"))
    }
}

/// A copy of the page around record `index` in `view`. It needs no access to the tree, so its
/// hashing holds no lock.
pub struct Page<'a, R> {
    pub(crate) view: &'a TreeView,
    pub(crate) index: usize,
    pub(crate) first_index: usize,
    pub(crate) records: Vec<R>,
    /// The nodes of `REUSE_LEVEL`; `None` for a group that has changed since `view`.
    pub(crate) groups: Vec<Option<Hash>>,
}

impl<R: Record> Page<'_, R> {
    /// Returns the record and its path, or `None` if the page does not hash to the view's node,
    /// which indicates corrupt memory.
    pub fn prove_record(&self) -> Option<(R, Vec<Hash>)> {
        let offset = self.index - self.first_index;
        let group_length = 1 << REUSE_LEVEL;
        let mut path = Vec::with_capacity(32);
        let mut nodes = Vec::with_capacity(self.groups.len());
        for (group, records) in self.records.chunks(group_length).enumerate() {
            let hash_group = || hash_records(self.first_index + group * group_length, records);
            nodes.push(if group == offset / group_length {
                append_path(hash_group(), offset % group_length, &mut path)
            } else {
                self.groups[group].unwrap_or_else(|| compute_root(hash_group()))
            });
        }
        let page_root = append_path(nodes, offset / group_length, &mut path);
        let page_index = self.index >> self.view.page_level;
        let levels = self
            .view
            .iterate_levels()
            .take_while(|level| level.len() > 1);
        append_siblings(levels, page_index, &mut path);
        (self.view.nodes[page_index] == page_root.0).then_some((self.records[offset], path))
    }
}
