//! Batched hashing of leaves and nodes. With AVX-512, 16 messages of equal length hash at once, and
//! with only the SHA extensions 4.

use commonware_cryptography::{Hasher, Sha256};
use commonware_parallel::Sequential;
use prefetch_index::prefetch_index;
use vidalia_types::{Hash, TreeHead, hash_parts};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// Number of messages per library call: a multiple of the SIMD width that stays in the L1 cache.
pub(crate) const BATCH_LENGTH: usize = 64;

/// A leaf that is stored in a fixed number of bytes.
pub trait Record: FromBytes + IntoBytes + Immutable + Copy + Send + Sync {
    type Message: Message;

    /// Returns the byte 0 followed by the leaf that this record represents at `index`.
    fn build_leaf_message(&self, index: usize) -> Self::Message;
}

/// An input of SHA-256.
pub trait Message: AsRef<[u8]> + Sync + Sized {
    /// Appends the hash of each of `messages` to `hashes` and returns true, if this type has a
    /// quicker way than the library.
    fn try_hash_batch(_messages: &[Self], _hashes: &mut Vec<Hash>) -> bool {
        false
    }
}

impl Message for Vec<u8> {}

impl Message for &[u8] {}

impl<const LENGTH: usize> Message for [u8; LENGTH] {
    #[cfg(target_arch = "x86_64")]
    fn try_hash_batch(messages: &[Self], hashes: &mut Vec<Hash>) -> bool {
        crate::sha256::try_hash_messages(messages, hashes)
    }
}

/// Appends the SHA-256 hash of each of `messages` to `hashes`.
pub(crate) fn append_hashes<M: Message>(messages: &[M], hashes: &mut Vec<Hash>) {
    if !M::try_hash_batch(messages, hashes) {
        let digests = Sha256::hash_many(messages, &Sequential);
        hashes.extend(digests.into_iter().map(|digest| Hash(digest.0)));
    }
}

/// Returns the SHA-256 hash of each of `messages`.
pub(crate) fn hash_messages<M: Message>(messages: &[M]) -> impl Iterator<Item = Hash> {
    let mut hashes = Vec::with_capacity(messages.len());
    append_hashes(messages, &mut hashes);
    hashes.into_iter()
}

/// The message whose hash is a parent, before its children replace all but the first byte.
pub(crate) const NODE_MESSAGE: [u8; 65] = [1; 65];

/// Returns the leaf hashes of `records`, the first of which is at `first_index`.
pub fn hash_records<R: Record>(first_index: usize, records: &[R]) -> Vec<Hash> {
    let mut hashes = Vec::with_capacity(records.len());
    let mut messages = Vec::with_capacity(BATCH_LENGTH.min(records.len()));
    for batch in records.chunks(BATCH_LENGTH) {
        messages.clear();
        messages.extend((batch.iter().zip(hashes.len()..)).map(|(record, offset)| {
            prefetch_index(records, offset + BATCH_LENGTH);
            record.build_leaf_message(first_index + offset)
        }));
        append_hashes(&messages, &mut hashes);
    }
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
        append_hashes(&messages, &mut hashes);
    }
    hashes
}

/// Returns the level above `nodes`.
fn hash_parents(nodes: &[Hash]) -> Vec<Hash> {
    let (pairs, unpaired) = nodes.as_chunks::<2>();
    let mut parents = Vec::with_capacity(nodes.len().div_ceil(2));
    let mut messages = vec![NODE_MESSAGE; BATCH_LENGTH.min(pairs.len())];
    for batch in pairs.chunks(BATCH_LENGTH) {
        for ([left, right], message) in batch.iter().zip(&mut messages) {
            message[1..33].copy_from_slice(&left.0);
            message[33..].copy_from_slice(&right.0);
        }
        append_hashes(&messages[..batch.len()], &mut parents);
    }
    parents.extend_from_slice(unpaired);
    parents
}

/// Returns the nodes `level_count` levels above `nodes`.
pub fn hash_groups(nodes: Vec<Hash>, level_count: u32) -> Vec<Hash> {
    (0..level_count).fold(nodes, |nodes, _| hash_parents(&nodes))
}

/// Returns the root above `nodes`, a whole level. An empty tree has the hash of the empty string.
pub fn compute_root(mut nodes: Vec<Hash>) -> Hash {
    while nodes.len() > 1 {
        nodes = hash_parents(&nodes);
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
    while nodes.len() > 1 {
        path.extend(nodes.get(index ^ 1));
        nodes = hash_parents(&nodes);
        index /= 2;
    }
    compute_root(nodes)
}
