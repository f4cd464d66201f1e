//! Past states of a [`RecordTree`](crate::RecordTree).

use std::ops::Range;

use vidalia_types::Hash;

use crate::{
    Levels, Record, Subtree,
    levels::{append_siblings, copy_hashes},
    sparse::PAGE_LEVEL,
};

/// A view with pages of up to `2^USUAL_PAGE_LEVEL` records has at most `2^USUAL_PAGE_COUNT_LOG`.
const USUAL_PAGE_LEVEL: u32 = 10;
const USUAL_PAGE_COUNT_LOG: u32 = 13;
/// No view has more than `2^MAX_PAGE_COUNT_LOG` pages, which limits it to 8 MiB.
const MAX_PAGE_COUNT_LOG: u32 = 17;
/// Number of nodes (512 KiB) that one call of `prefault_buffer` makes resident.
const PREFAULT_NODE_COUNT: usize = 1 << 14;

fn choose_page_level(size: usize) -> u32 {
    // Any chunk of a view can become complete and then sparse. It then lacks the lower levels.
    let size_log = size.next_power_of_two().ilog2();
    (size_log.saturating_sub(USUAL_PAGE_COUNT_LOG))
        .clamp(PAGE_LEVEL, USUAL_PAGE_LEVEL)
        .max(size_log.saturating_sub(MAX_PAGE_COUNT_LOG))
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

    /// Returns the node above the page of leaf `index`.
    pub(crate) fn get_page_root(&self, index: usize) -> Hash {
        Hash(self.nodes[index >> self.page_level])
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

    /// Returns the nodes of `level`, which is at least that of the pages.
    pub fn copy_nodes(&self, level: u32) -> Vec<Hash> {
        let nodes = self
            .iterate_levels()
            .nth((level - self.page_level) as usize);
        copy_hashes(nodes.expect("the iterator is infinite"))
    }
}

/// What the proof of one record in `view` needs of its page. It needs no access to the tree, so its
/// hashing holds no lock.
pub struct Page<'a, R> {
    pub(crate) view: &'a TreeView,
    pub subtree: Subtree<R>,
}

impl<R: Record> Page<'_, R> {
    /// Returns the record and its path, or `None` if the page does not hash to the view's node.
    pub fn prove_record(&self) -> Option<(R, Vec<Hash>)> {
        let (record, mut path) = self.subtree.prove_record()?;
        self.append_upper_path(&mut path);
        Some((record, path))
    }

    /// Appends the siblings from the page up to the root.
    pub fn append_upper_path(&self, path: &mut Vec<Hash>) {
        let levels = self
            .view
            .iterate_levels()
            .take_while(|level| level.len() > 1);
        append_siblings(levels, self.subtree.index >> self.view.page_level, path);
    }
}
