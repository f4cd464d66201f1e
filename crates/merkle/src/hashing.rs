//! Batched hashing of leaves and nodes. With AVX-512, 16 messages of equal length hash at once.

use commonware_cryptography::{Hasher, Sha256, sha256::Digest};
use commonware_parallel::Sequential;
use vidalia_types::{Hash, TreeHead, hash_parts};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// Number of messages per library call: a multiple of the SIMD width that stays in the L1 cache.
pub(crate) const BATCH_LENGTH: usize = 32;

/// A leaf that is stored in a fixed number of bytes.
pub trait Record: FromBytes + IntoBytes + Immutable + Copy + Send + Sync {
    /// At most 128 bytes.
    type Message: AsRef<[u8]>;

    /// Returns the byte 0 followed by the leaf that this record represents at `index`.
    fn build_leaf_message(&self, index: usize) -> Self::Message;
}

/// Two SHA-256 blocks, which hold a message and its padding.
const SLOT_BYTES: usize = 128;
const NODE_MESSAGE_BYTES: usize = 65;

/// Up to `BATCH_LENGTH` short messages, laid out so that the library pads them without a copy.
#[repr(C, align(64))]
pub(crate) struct MessageBatch {
    slots: [[u8; SLOT_BYTES]; BATCH_LENGTH],
    digests: [Digest; BATCH_LENGTH],
    lengths: [u8; BATCH_LENGTH],
    message_count: usize,
}

impl MessageBatch {
    pub(crate) fn new() -> Self {
        Self {
            slots: [[0; SLOT_BYTES]; BATCH_LENGTH],
            digests: [Digest([0; 32]); BATCH_LENGTH],
            lengths: [0; BATCH_LENGTH],
            message_count: 0,
        }
    }

    /// Returns the `length` bytes of the next message, which the caller writes.
    #[inline]
    fn allocate_message(&mut self, length: usize) -> &mut [u8] {
        self.lengths[self.message_count] = length as u8;
        self.message_count += 1;
        &mut self.slots[self.message_count - 1][..length]
    }

    /// Adds the message of the parent of `left` and `right`.
    #[inline]
    pub(crate) fn push_node(&mut self, left: &[u8; 32], right: &[u8; 32]) {
        let message = self.allocate_message(NODE_MESSAGE_BYTES);
        message[0] = 1;
        message[1..33].copy_from_slice(left);
        message[33..].copy_from_slice(right);
    }

    /// Removes all messages and returns their hashes.
    #[inline]
    pub(crate) fn take_hashes(&mut self) -> impl Iterator<Item = Hash> {
        let mut start = 0;
        for run in self.lengths[..std::mem::take(&mut self.message_count)].chunk_by(u8::eq) {
            let range = start..start + run.len();
            let slots = self.slots[range.clone()].as_flattened_mut();
            start = range.end;
            Sha256::hash_strided(slots, SLOT_BYTES, run[0].into(), &mut self.digests[range]);
        }
        self.digests[..start].iter().map(|digest| Hash(digest.0))
    }

    /// Appends to `hashes` the leaf hash of each of `records`, which come with their indexes.
    #[inline]
    pub(crate) fn hash_records<'a, R: Record + 'a>(
        &mut self,
        records: impl Iterator<Item = (usize, &'a R)>,
        hashes: &mut Vec<Hash>,
    ) {
        records.for_each(|(index, record)| {
            let message = record.build_leaf_message(index);
            self.allocate_message(message.as_ref().len())
                .copy_from_slice(message.as_ref());
            if self.message_count == BATCH_LENGTH {
                hashes.extend(self.take_hashes());
            }
        });
        hashes.extend(self.take_hashes());
    }

    /// Replaces `nodes` with the level above them.
    pub(crate) fn hash_parents(&mut self, nodes: &mut Vec<Hash>) {
        let pair_count = nodes.len() / 2;
        for start in (0..pair_count).step_by(BATCH_LENGTH) {
            let pairs = nodes[2 * start..].as_chunks().0.iter().take(BATCH_LENGTH);
            pairs.for_each(|[left, right]| self.push_node(&left.0, &right.0));
            (nodes[start..].iter_mut().zip(self.take_hashes()))
                .for_each(|(node, hash)| *node = hash);
        }
        nodes.drain(pair_count..2 * pair_count);
    }
}

/// Returns the leaf hashes of `records`, the first of which is at `first_index`.
pub fn hash_records<R: Record>(first_index: usize, records: &[R]) -> Vec<Hash> {
    let mut hashes = Vec::with_capacity(records.len());
    MessageBatch::new().hash_records((first_index..).zip(records), &mut hashes);
    hashes
}

/// Returns the leaf hashes of `leaves`, which may have any lengths.
pub fn hash_leaves<L: AsRef<[u8]>>(leaves: impl IntoIterator<Item = L>) -> Vec<Hash> {
    let mut leaves = leaves.into_iter().peekable();
    let mut hashes = Vec::new();
    let mut bytes = Vec::new();
    while leaves.peek().is_some() {
        let mut spans = Vec::with_capacity(BATCH_LENGTH);
        bytes.clear();
        for leaf in leaves.by_ref().take(BATCH_LENGTH) {
            let start = bytes.len();
            bytes.push(0);
            bytes.extend_from_slice(leaf.as_ref());
            spans.push(start..bytes.len());
        }
        let messages: Vec<&[u8]> = spans.into_iter().map(|span| &bytes[span]).collect();
        let digests = Sha256::hash_many(&messages, &Sequential);
        hashes.extend(digests.into_iter().map(|digest| Hash(digest.0)));
    }
    hashes
}

/// Returns the nodes `level_count` levels above `nodes`.
pub fn hash_groups(mut nodes: Vec<Hash>, level_count: u32) -> Vec<Hash> {
    let mut batch = MessageBatch::new();
    (0..level_count).for_each(|_| batch.hash_parents(&mut nodes));
    nodes.shrink_to_fit();
    nodes
}

/// Returns the root above `nodes`, a whole level. An empty tree has the hash of the empty string.
pub fn compute_root(mut nodes: Vec<Hash>) -> Hash {
    let mut batch = MessageBatch::new();
    while nodes.len() > 1 {
        batch.hash_parents(&mut nodes);
    }
    nodes.pop().unwrap_or_else(|| hash_parts(&[]))
}

/// Returns the head of the tree with `leaf_hashes`.
pub fn compute_head(leaf_hashes: Vec<Hash>) -> TreeHead {
    TreeHead {
        size: leaf_hashes.len() as u64,
        root: compute_root(leaf_hashes),
    }
}

/// Appends to `path` the siblings from `nodes[index]` up to the root above `nodes`, and returns
/// that root.
pub fn append_path(mut nodes: Vec<Hash>, mut index: usize, path: &mut Vec<Hash>) -> Hash {
    let mut batch = MessageBatch::new();
    while nodes.len() > 1 {
        path.extend(nodes.get(index ^ 1));
        batch.hash_parents(&mut nodes);
        index /= 2;
    }
    compute_root(nodes)
}
