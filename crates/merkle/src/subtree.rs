//! Hashing of some leaves of a tree, given the hashes of the subtrees beside them.

use std::ops::Range;

use vidalia_types::Hash;

use crate::{
    Record,
    hashing::{BATCH_LENGTH, NODE_MESSAGE, hash_messages},
};

/// Nodes of one level and their indexes, in ascending order.
pub(crate) type Nodes = Vec<(usize, Hash)>;

pub(crate) fn hash_indexed_records<R: Record>(records: &[(usize, R)]) -> Nodes {
    let mut nodes = Vec::with_capacity(records.len());
    let mut messages = Vec::with_capacity(BATCH_LENGTH.min(records.len()));
    for batch in records.chunks(BATCH_LENGTH) {
        messages.clear();
        messages.extend((batch.iter()).map(|(index, record)| record.build_leaf_message(*index)));
        nodes.extend((batch.iter().map(|(index, _)| *index)).zip(hash_messages(&messages)));
    }
    nodes
}

/// Returns the parents of `nodes`. `get_sibling` is called in ascending order with the index of
/// each sibling that `nodes` lacks, and returns `None` past the end of the level.
pub(crate) fn hash_parent_nodes(
    nodes: &Nodes,
    mut get_sibling: impl FnMut(usize) -> Option<Hash>,
) -> Nodes {
    let mut parents = Vec::with_capacity(nodes.len());
    let mut messages = vec![NODE_MESSAGE; nodes.len()];
    let (mut remaining, mut message_count) = (nodes.iter().peekable(), 0);
    while let Some((index, node)) = remaining.next() {
        let sibling = (remaining.next_if(|next| next.0 == index ^ 1))
            .map_or_else(|| get_sibling(index ^ 1), |right| Some(right.1));
        if let Some(sibling) = sibling {
            // A branch on the side would be mispredicted half of the time.
            let (children, _) = messages[message_count][1..].as_chunks_mut();
            (children[index % 2], children[1 - index % 2]) = (node.0, sibling.0);
            message_count += 1;
        }
        // Only the last node can lack a sibling, and it is its own parent.
        parents.push((index / 2, *node));
    }
    let hashes = hash_messages(&messages[..message_count]);
    (parents.iter_mut().zip(hashes)).for_each(|(parent, hash)| parent.1 = hash);
    parents
}

/// A copy of what the proof of one record needs below a node. Its hashing holds no lock.
#[derive(Clone)]
pub struct Subtree<R> {
    pub(crate) index: usize,
    /// Ascending. They include the record at `index` unless `pruned_page` is set.
    pub(crate) records: Vec<(usize, R)>,
    /// The page of `index`, if the tree has pruned that record.
    pub(crate) pruned_page: Option<Range<usize>>,
    /// For each level below `root`, the siblings that `hash_parent_nodes` asks for.
    pub(crate) siblings: Vec<Vec<Hash>>,
    pub(crate) root: Hash,
}

impl<R: Record> Subtree<R> {
    /// Copies the siblings of `records` and of `pruned_page` below `level` with `get_node`, which
    /// takes a level and an index, from a tree of `size` leaves.
    pub(crate) fn copy_siblings(
        mut self,
        level: u32,
        size: usize,
        get_node: impl Fn(u32, usize) -> Hash,
    ) -> Self {
        let pruned = self.pruned_page.clone().unwrap_or_default();
        let mut indexes = Vec::from_iter(self.records.iter().map(|record| record.0).chain(pruned));
        indexes.sort();
        for level in 0..level {
            indexes.dedup();
            let unpaired = (indexes.chunk_by(|left, right| left / 2 == right / 2))
                .filter_map(|children| (children.len() == 1).then_some(children[0] ^ 1))
                .filter(|index| index << level < size);
            (self.siblings).push(unpaired.map(|index| get_node(level, index)).collect());
            indexes.iter_mut().for_each(|index| *index /= 2);
        }
        self
    }

    /// Returns the indexes of the records that `add_pruned_page` needs, if any.
    pub fn get_pruned_page(&self) -> Option<Range<usize>> {
        self.pruned_page.clone()
    }

    /// Takes the pruned records from `stored`, which has the records of `get_pruned_page`.
    pub fn add_pruned_page(&mut self, stored: &[R]) {
        let page = self.pruned_page.take().unwrap_or_default();
        self.records.extend(page.zip(stored.iter().copied()));
        // The sort is stable, so a record from memory stays.
        self.records.sort_by_key(|record| record.0);
        self.records.dedup_by_key(|record| record.0);
    }

    /// Returns the record and its path, or `None` if the records do not hash to the copied node.
    /// That indicates a wrong pruned page or corrupt memory.
    pub fn prove_record(&self) -> Option<(R, Vec<Hash>)> {
        let position = (self
            .records
            .binary_search_by_key(&self.index, |record| record.0))
        .ok()?;
        let (mut nodes, mut path) = (hash_indexed_records(&self.records), Vec::with_capacity(32));
        for (level, siblings) in self.siblings.iter().enumerate() {
            let (path_index, mut siblings) = ((self.index >> level) ^ 1, siblings.iter().copied());
            let known = nodes.binary_search_by_key(&path_index, |node| node.0);
            path.extend(known.ok().map(|position| nodes[position].1));
            nodes = hash_parent_nodes(&nodes, |index| {
                let sibling = siblings.next();
                path.extend(sibling.filter(|_| index == path_index));
                sibling
            });
        }
        (nodes[0].1 == self.root).then_some((self.records[position].1, path))
    }
}
