//! The stored levels of a tree.

use std::{convert::Infallible, ops::Range};

use prefetch_index::prefetch_index;
use vidalia_types::{Hash, hash_parts};

use crate::{
    CHUNK_LENGTH, hash_groups,
    hashing::{BATCH_LENGTH, NODE_MESSAGE, append_hashes},
    large_array::{AddressRange, LargeArray},
    sparse::PAGE_LEVEL,
    try_map_tasks,
};

/// Number of parents that one task computes when a level is built.
const TASK_NODES: usize = 1 << 14;

/// Number of parents that an update hashes while it prefetches as many more.
const PARENT_BATCH_LENGTH: usize = 32;

type Level = LargeArray<[u8; 32]>;

/// The previous values of nodes of one level, in ascending order of index.
pub(crate) type SavedNodes = Vec<(u32, Hash)>;

/// The levels of a tree from `base_level` to the root.
pub struct Levels {
    base_level: u32,
    max_leaf_count: usize,
    /// Never empty; the last has at most one node.
    levels: Vec<Level>,
}

/// Copies `hashes` into `nodes`, which has the same length.
pub(crate) fn store_hashes(nodes: &mut [[u8; 32]], hashes: &[Hash]) {
    assert_eq!(nodes.len(), hashes.len(), "node count");
    (nodes.iter_mut().zip(hashes)).for_each(|(node, hash)| *node = hash.0);
}

pub(crate) fn copy_hashes(nodes: &[[u8; 32]]) -> Vec<Hash> {
    nodes.iter().copied().map(Hash).collect()
}

/// Appends to `path` the siblings of node `index` of the first of `levels` and of its ancestors.
pub(crate) fn append_siblings<'a>(
    levels: impl Iterator<Item = &'a [[u8; 32]]>,
    index: usize,
    path: &mut Vec<Hash>,
) {
    let siblings =
        (levels.enumerate()).filter_map(|(depth, level)| level.get((index >> depth) ^ 1));
    path.extend(siblings.copied().map(Hash));
}

impl Levels {
    /// Builds the levels above `base_nodes`, with room for a tree of `max_leaf_count` leaves.
    pub fn new(base_level: u32, base_nodes: &[Hash], max_leaf_count: usize) -> Self {
        let Ok(tree) = Self::build(base_level, base_nodes.len(), max_leaf_count, |nodes| {
            store_hashes(nodes, base_nodes);
            Ok::<_, Infallible>(())
        });
        tree
    }

    /// Like `new`, for `node_count` base nodes that `fill_nodes` writes in place.
    pub fn build<E>(
        base_level: u32,
        node_count: usize,
        max_leaf_count: usize,
        fill_nodes: impl FnOnce(&mut [[u8; 32]]) -> Result<(), E>,
    ) -> Result<Self, E> {
        let mut tree = Self::allocate(base_level, node_count, max_leaf_count);
        fill_nodes(tree.resize_base(node_count))?;
        tree.hash_upper_levels(&[]);
        Ok(tree)
    }

    /// Returns zeroed levels above `node_count` base nodes.
    pub(crate) fn allocate(base_level: u32, node_count: usize, max_leaf_count: usize) -> Self {
        let mut tree = Self {
            base_level,
            max_leaf_count,
            levels: Vec::new(),
        };
        tree.resize_base(node_count);
        tree
    }

    /// Sets the lengths of all levels for `node_count` base nodes, and returns those. All nodes have
    /// arbitrary values until they are written and `hash_upper_levels` is called.
    pub(crate) fn resize_base(&mut self, node_count: usize) -> &mut [[u8; 32]] {
        let level_count = node_count.next_power_of_two().ilog2() as usize + 1;
        self.levels.truncate(level_count);
        for depth in 0..level_count {
            let length = node_count.div_ceil(1 << depth);
            match self.levels.get_mut(depth) {
                Some(level) => level.resize(length),
                None => self.levels.push(self.allocate_level(depth, length)),
            }
        }
        &mut self.levels[0]
    }

    /// Lists the memory of the nodes that a tree stores if it has the dense ranges `leaves`.
    pub(crate) fn list_addresses(&self, leaves: &[Range<usize>]) -> Vec<AddressRange> {
        let mut addresses = Vec::new();
        for (nodes, level) in self.levels.iter().zip(self.base_level..) {
            match level {
                ..PAGE_LEVEL => addresses.extend(leaves.iter().filter_map(|leaves| {
                    nodes.find_addresses(leaves.start >> level..leaves.end >> level)
                })),
                _ => addresses.extend(nodes.find_addresses(0..nodes.len())),
            }
        }
        addresses
    }

    /// Computes the levels above the base level. `page_roots` has the nodes of `PAGE_LEVEL` for each
    /// sparse chunk, which has no lower ones.
    pub(crate) fn hash_upper_levels(&mut self, page_roots: &[Option<Vec<Hash>>]) {
        for depth in 1..self.levels.len() {
            let level = self.base_level + depth as u32;
            let (lower, upper) = self.levels.split_at_mut(depth);
            let (children, parents) = (&lower[depth - 1], &mut upper[0]);
            let (task_nodes, page_roots) = match level {
                ..=PAGE_LEVEL => (CHUNK_LENGTH >> level, page_roots),
                _ => (TASK_NODES, &[][..]),
            };
            let tasks = (parents.chunks_mut(task_nodes)).zip(children.chunks(2 * task_nodes));
            let Ok(_) = try_map_tasks(tasks, |task, (parents, children)| {
                match page_roots.get(task) {
                    Some(Some(roots)) if level == PAGE_LEVEL => store_hashes(parents, roots),
                    Some(Some(_)) => {}
                    _ => store_hashes(parents, &hash_groups(copy_hashes(children), 1)),
                }
                Ok::<_, Infallible>(())
            });
        }
    }

    /// Frees the nodes of `levels` above `leaves`, which are whole subtrees of the level after them.
    pub(crate) fn release_nodes(&mut self, levels: Range<u32>, leaves: Range<usize>) {
        for (nodes, level) in self.levels.iter_mut().zip(self.base_level..) {
            if levels.contains(&level) {
                nodes.release_memory(leaves.start >> level..leaves.end >> level);
            }
        }
    }

    /// Returns `length` zeroed nodes for the level that is `depth` above the base level.
    fn allocate_level(&self, depth: usize, length: usize) -> Level {
        let level = self.base_level as usize + depth;
        Level::new(length, (self.max_leaf_count >> level) + 1)
    }

    pub(crate) fn get_base_level(&self) -> u32 {
        self.base_level
    }

    /// Returns the nodes of `level`, which is at least the base level. Above the root, every level
    /// consists of the root.
    pub(crate) fn get_nodes(&self, level: u32) -> &[[u8; 32]] {
        &self.levels[self.get_depth(level)]
    }

    fn get_depth(&self, level: u32) -> usize {
        ((level - self.base_level) as usize).min(self.levels.len() - 1)
    }

    pub fn get_root(&self) -> Hash {
        let root = self.get_nodes(u32::MAX).first();
        root.map_or_else(|| hash_parts(&[]), |root| Hash(*root))
    }

    /// Appends to `path` the siblings from node `index` of the base level up to the root.
    pub fn append_path(&self, index: usize, path: &mut Vec<Hash>) {
        self.append_upper_path(self.base_level, index, path);
    }

    /// Appends to `path` the siblings from node `index` of `level` up to the root.
    pub(crate) fn append_upper_path(&self, level: u32, index: usize, path: &mut Vec<Hash>) {
        append_siblings(self.iterate_upper_levels(level), index, path);
    }

    /// Returns the last node of each level, from the base level upward.
    pub(crate) fn copy_last_nodes(&self) -> Vec<Hash> {
        let last_nodes = self.levels.iter().filter_map(|level| level.last());
        last_nodes.copied().map(Hash).collect()
    }

    /// Iterates over the levels from `level` to the root.
    pub(crate) fn iterate_upper_levels(&self, level: u32) -> impl Iterator<Item = &[[u8; 32]]> {
        self.levels[self.get_depth(level)..]
            .iter()
            .map(|level| &**level)
    }

    /// Frees the base level, so that the next one becomes the base.
    pub(crate) fn raise_base_level(&mut self) {
        if self.levels.len() > 1 {
            self.levels.remove(0);
        }
        self.base_level += 1;
    }

    /// Replaces or appends the base nodes at the ascending `indexes`, and updates their ancestors.
    /// `hash_base_nodes(batch, following, output)` appends the nodes at the indexes `batch` to
    /// `output`, and may prefetch for the indexes `following`. The ascending `page_roots` replace
    /// nodes of `PAGE_LEVEL`. `saved` receives the overwritten nodes of each level.
    pub(crate) fn update(
        &mut self,
        mut indexes: Vec<usize>,
        page_roots: &[(usize, Hash)],
        mut saved: Option<&mut Vec<SavedNodes>>,
        mut hash_base_nodes: impl FnMut(&[usize], &[usize], &mut Vec<Hash>),
    ) {
        for depth in 0.. {
            if depth == self.levels.len() {
                self.levels.push(self.allocate_level(depth, 0));
            }
            let (lower, upper) = self.levels.split_at_mut(depth);
            let mut writer = LevelWriter {
                level: &mut upper[0],
                saved: (saved.as_mut())
                    .map(|saved| saved.push_mut(Vec::with_capacity(indexes.len()))),
            };
            match lower.last() {
                None => writer.update_base_nodes(&indexes, &mut hash_base_nodes),
                Some(children) => writer.update_parents(children, &indexes),
            }
            if self.base_level as usize + depth == PAGE_LEVEL as usize && !page_roots.is_empty() {
                writer.store_nodes(page_roots.iter().copied());
                indexes.extend(page_roots.iter().map(|(index, _)| index));
                // The stable sort merges the two runs.
                indexes.sort();
                (writer.saved.iter_mut()).for_each(|saved| saved.sort_by_key(|node| node.0));
            }
            if writer.level.len() <= 1 {
                break;
            }
            indexes.iter_mut().for_each(|index| *index /= 2);
            indexes.dedup();
        }
    }
}

/// Updates one level. It saves a node when it overwrites it, which costs no further cache miss.
struct LevelWriter<'a> {
    level: &'a mut Level,
    saved: Option<&'a mut SavedNodes>,
}

impl LevelWriter<'_> {
    /// Replaces or appends the ascending `nodes`.
    #[inline]
    fn store_nodes(&mut self, mut nodes: impl Iterator<Item = (usize, Hash)>) {
        let level = &mut **self.level;
        while let Some((index, hash)) = nodes.next() {
            let Some(node) = level.get_mut(index) else {
                self.level.push(hash.0);
                return nodes.for_each(|(_, hash)| self.level.push(hash.0));
            };
            if let Some(saved) = &mut self.saved {
                saved.push((index as u32, Hash(*node)));
            }
            *node = hash.0;
        }
    }

    /// Recomputes the nodes at the ascending `indexes` from `children`.
    fn update_parents(&mut self, children: &[[u8; 32]], indexes: &[usize]) {
        let (pairs, unpaired) = children.as_chunks::<2>();
        let paired_indexes = indexes.strip_suffix(&[pairs.len()]).unwrap_or(indexes);
        let mut messages = [NODE_MESSAGE; PARENT_BATCH_LENGTH];
        let mut hashes = Vec::with_capacity(PARENT_BATCH_LENGTH);
        for (batch_index, batch) in paired_indexes.chunks(PARENT_BATCH_LENGTH).enumerate() {
            let following = &indexes[batch_index * PARENT_BATCH_LENGTH + batch.len()..];
            let parents = &**self.level;
            for (position, (index, message)) in batch.iter().zip(&mut messages).enumerate() {
                message[1..].copy_from_slice(pairs[*index].as_flattened());
                let next_index = *following.get(position).unwrap_or(index);
                prefetch_index(pairs, next_index);
                prefetch_index(parents, next_index);
            }
            append_hashes(&messages[..batch.len()], &mut hashes);
            self.store_nodes(batch.iter().copied().zip(hashes.drain(..)));
        }
        let unpaired_index = indexes[paired_indexes.len()..].iter().copied();
        self.store_nodes(unpaired_index.zip(unpaired.iter().copied().map(Hash)));
    }

    fn update_base_nodes(
        &mut self,
        mut indexes: &[usize],
        mut hash_nodes: impl FnMut(&[usize], &[usize], &mut Vec<Hash>),
    ) {
        let mut hashes = Vec::with_capacity(BATCH_LENGTH);
        while !indexes.is_empty() {
            let batch;
            (batch, indexes) = indexes.split_at(indexes.len().min(BATCH_LENGTH));
            // The destinations arrive in the cache while the batch is hashed.
            (batch.iter()).for_each(|index| prefetch_index(&**self.level, *index));
            hash_nodes(
                batch,
                &indexes[..indexes.len().min(BATCH_LENGTH)],
                &mut hashes,
            );
            self.store_nodes(batch.iter().copied().zip(hashes.drain(..)));
        }
    }
}
