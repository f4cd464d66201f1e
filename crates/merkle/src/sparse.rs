//! A chunk of which memory holds only the records that can still change, and the hashes of the
//! largest subtrees without any. That suffices to update and to prove the held records.

use std::ops::Range;

use prefetch_index::prefetch_index;
use vidalia_types::Hash;

use crate::{
    Record, hash_groups, hash_records,
    subtree::{hash_indexed_records, hash_parent_nodes},
};

/// A chunk is the `2^CHUNK_LEVEL` records under one node. It is sparse or dense as a whole.
pub const CHUNK_LEVEL: u32 = 15;
pub const CHUNK_LENGTH: usize = 1 << CHUNK_LEVEL;
/// The lowest level that a tree stores above a sparse chunk. The records under one node are a page.
pub(crate) const PAGE_LEVEL: u32 = 7;
pub const PAGE_LENGTH: usize = 1 << PAGE_LEVEL;
const PAGE_COUNT: usize = CHUNK_LENGTH / PAGE_LENGTH;

/// For each level below `PAGE_LEVEL`, the first leaves of the nodes of the next level.
const NODE_BITS: [u128; PAGE_LEVEL as usize] = {
    let (mut bits, mut level) = ([1; PAGE_LEVEL as usize], 1);
    while level < PAGE_LEVEL as usize {
        bits[level - 1] = u128::MAX / ((1 << (1 << level)) - 1);
        level += 1;
    }
    bits
};

/// One bit for each record of a chunk that stays in memory.
#[derive(Clone)]
pub struct ChunkMask(pub [u128; PAGE_COUNT]);

/// Iterates over the levels of a page with `mask`. A bit of an item is the first leaf of a pruned
/// subtree whose sibling has a held record.
fn iterate_siblings(mut mask: u128) -> impl Iterator<Item = u128> {
    (0..PAGE_LEVEL).map(move |level| {
        let (width, parent_bits) = (1 << level, NODE_BITS[level as usize]);
        let (left, right) = (mask & parent_bits, mask >> width & parent_bits);
        mask = left | right;
        (right & !left) | (left & !right) << width
    })
}

fn iterate_bits(mut bits: u128) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (bits != 0).then(|| bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        bit
    })
}

fn count_bits_below(bits: u128, bit: usize) -> usize {
    (bits & ((1 << bit) - 1)).count_ones() as usize
}

/// A page without a held record stores its root.
fn count_nodes(mask: u128) -> usize {
    count_siblings(iterate_siblings(mask)) + usize::from(mask == 0)
}

/// The subtrees of all `levels` are disjoint, so their bits are too.
fn count_siblings(levels: impl Iterator<Item = u128>) -> usize {
    levels.fold(0, |all, bits| all | bits).count_ones() as usize
}

impl ChunkMask {
    pub fn from_offsets(offsets: impl Iterator<Item = usize>) -> Self {
        let mut pages = [0; PAGE_COUNT];
        offsets.for_each(|offset| pages[offset / PAGE_LENGTH] |= 1 << (offset % PAGE_LENGTH));
        Self(pages)
    }

    pub fn count_records(&self) -> usize {
        self.0.iter().map(|mask| mask.count_ones() as usize).sum()
    }

    /// Returns the number of hashes that a sparse chunk with this mask has.
    pub fn count_nodes(&self) -> usize {
        self.0.iter().copied().map(count_nodes).sum()
    }
}

#[derive(Clone)]
pub struct SparseChunk<R> {
    mask: ChunkMask,
    /// The position of each page's first item in `records` and in `nodes`.
    starts: [(u16, u16); PAGE_COUNT],
    records: Box<[R]>,
    /// For each page, by level and then by index.
    nodes: Box<[[u8; 32]]>,
}

impl<R: Record> SparseChunk<R> {
    /// Returns `None` unless the lengths of `records` and `nodes` are those of `mask`.
    pub fn from_parts(mask: ChunkMask, records: Vec<R>, nodes: Vec<[u8; 32]>) -> Option<Box<Self>> {
        let (mut record_count, mut node_count) = (0, 0);
        let starts = mask.0.map(|mask| {
            let starts = (record_count as u16, node_count as u16);
            record_count += mask.count_ones() as usize;
            node_count += count_nodes(mask);
            starts
        });
        ((record_count, node_count) == (records.len(), nodes.len())).then(|| {
            Box::new(Self {
                mask,
                starts,
                records: records.into(),
                nodes: nodes.into(),
            })
        })
    }

    pub fn get_parts(&self) -> (&ChunkMask, &[R], &[[u8; 32]]) {
        (&self.mask, &self.records, &self.nodes)
    }

    /// Prunes `records`, which are the chunk `chunk_index`, to `mask`. Also returns their root.
    pub fn from_records(chunk_index: usize, records: &[R], mask: ChunkMask) -> (Box<Self>, Hash) {
        assert_eq!(records.len(), CHUNK_LENGTH, "record count");
        let mut levels = vec![hash_records(chunk_index << CHUNK_LEVEL, records)];
        for level in 0..PAGE_LEVEL as usize {
            levels.push(hash_groups(levels[level].clone(), 1));
        }
        let (mut held, mut nodes) = (Vec::new(), Vec::with_capacity(mask.count_nodes()));
        for (page, bits) in mask.0.into_iter().enumerate() {
            let start = page * PAGE_LENGTH;
            held.extend(iterate_bits(bits).map(|bit| records[start + bit]));
            for (level, siblings) in iterate_siblings(bits)
                .chain([(bits == 0).into()])
                .enumerate()
            {
                nodes.extend(
                    iterate_bits(siblings).map(|bit| levels[level][(start + bit) >> level].0),
                );
            }
        }
        let root = crate::compute_root(levels.swap_remove(PAGE_LEVEL as usize));
        let chunk = Self::from_parts(mask, held, nodes);
        (chunk.expect("both lists follow the mask"), root)
    }

    #[inline]
    fn find_position(&self, index: usize) -> Option<usize> {
        let (page, bit) = (index / PAGE_LENGTH % PAGE_COUNT, index % PAGE_LENGTH);
        let mask = self.mask.0[page];
        (mask >> bit & 1 == 1)
            .then(|| usize::from(self.starts[page].0) + count_bits_below(mask, bit))
    }

    /// Starts to load what locates the record at `index` into the cache.
    #[inline]
    pub(crate) fn prefetch_page(&self, index: usize) {
        prefetch_index(&self.mask.0[..], index / PAGE_LENGTH % PAGE_COUNT);
        prefetch_index(&self.starts[..], index / PAGE_LENGTH % PAGE_COUNT);
    }

    /// Starts to load the record at `index` into the cache, which waits for `prefetch_page`.
    #[inline]
    pub(crate) fn prefetch_record(&self, index: usize) {
        if let Some(position) = self.find_position(index) {
            prefetch_index(&*self.records, position);
        }
    }

    /// Returns the record at `index`, in the chunk or in the tree, unless it is pruned.
    #[inline]
    pub fn get_record(&self, index: usize) -> Option<&R> {
        Some(&self.records[self.find_position(index)?])
    }

    #[inline]
    pub fn get_record_mut(&mut self, index: usize) -> Option<&mut R> {
        Some(&mut self.records[self.find_position(index)?])
    }

    /// Iterates over the held records in `range`, which lies within one chunk.
    pub fn iterate_records(&self, range: Range<usize>) -> impl Iterator<Item = (usize, &R)> {
        let pages = range.start / PAGE_LENGTH..range.end.div_ceil(PAGE_LENGTH);
        let records = pages.flat_map(move |page| {
            let (mask, start) = (
                self.mask.0[page % PAGE_COUNT],
                self.starts[page % PAGE_COUNT].0,
            );
            let indexes = iterate_bits(mask).map(move |bit| page * PAGE_LENGTH + bit);
            indexes.zip(&self.records[start.into()..])
        });
        records.filter(move |(index, _)| range.contains(index))
    }

    /// Returns node `index` of `level`, which is pruned while its sibling has a held record.
    pub(crate) fn get_sibling(&self, level: u32, index: usize) -> Hash {
        let (page, bit) = (
            (index << level) / PAGE_LENGTH % PAGE_COUNT,
            (index << level) % PAGE_LENGTH,
        );
        let mut levels = iterate_siblings(self.mask.0[page]);
        let lower_count = count_siblings(levels.by_ref().take(level as usize));
        let rank = count_bits_below(levels.next().unwrap_or_default(), bit);
        Hash(self.nodes[usize::from(self.starts[page].1) + lower_count + rank])
    }

    /// Returns the nodes of `PAGE_LEVEL`, if this is the chunk `chunk_index`.
    pub fn hash_pages(&self, chunk_index: usize) -> Vec<Hash> {
        // The levels read the nodes with a stride, which the processor does not prefetch.
        ((0..self.nodes.len()).step_by(2)).for_each(|index| prefetch_index(&*self.nodes, index));
        let start = chunk_index << CHUNK_LEVEL;
        let records = self.iterate_records(start..start + CHUNK_LENGTH);
        let records = Vec::from_iter(records.map(|(index, record)| (index, *record)));
        let mut nodes = hash_indexed_records(&records);
        // Each page's siblings are asked for in their stored order.
        let mut positions = self.starts.map(|starts| usize::from(starts.1));
        for level in 0..PAGE_LEVEL {
            nodes = hash_parent_nodes(&nodes, |index| {
                let position = &mut positions[(index << level) / PAGE_LENGTH % PAGE_COUNT];
                *position += 1;
                Some(Hash(self.nodes[*position - 1]))
            });
        }
        let mut nodes = nodes.into_iter();
        let get_root = |(mask, position): (&u128, usize)| match mask {
            0 => Some(Hash(self.nodes[position])),
            _ => nodes.next().map(|node| node.1),
        };
        self.mask
            .0
            .iter()
            .zip(positions)
            .filter_map(get_root)
            .collect()
    }

    /// Returns the root, if this is the chunk `chunk_index`.
    pub fn compute_root(&self, chunk_index: usize) -> Hash {
        crate::compute_root(self.hash_pages(chunk_index))
    }
}
