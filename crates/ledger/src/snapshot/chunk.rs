//! The names, encodings and verification of chunks.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_governance::{Governance, LeavesError};
use vidalia_merkle::{CHUNK_LENGTH, CHUNK_LEVEL, Record, compute_root, hash_leaves, hash_records};
use vidalia_types::{Genesis, Hash, StateSummary, decode};
use zerocopy::FromBytes;

use crate::{
    LedgerError, LedgerResult,
    packing::{pack_records, unpack_records},
    records::{AccountRecord, ReceiptRecord, ResultRecord},
};

const PACKED_RECEIPT_BYTES: u64 = 9;

/// Returns about the bytes of the receipts and accounts that a download of the state `summary` fetches.
pub fn estimate_snapshot_bytes(summary: &StateSummary) -> u64 {
    summary.receipts.size * PACKED_RECEIPT_BYTES
        + summary.accounts.size * size_of::<AccountRecord>() as u64
}

/// The kind of the items in a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Section {
    Governance,
    Sites,
    Accounts,
    /// The lowest stored level of the terms tree.
    TermsHashes,
    Receipts,
    /// One chunk holds all results of the block whose height is its index.
    Results,
    SystemTable,
}

impl Section {
    /// Returns the base-2 logarithm of the most items in a chunk.
    pub(crate) const fn get_chunk_level(self) -> u32 {
        match self {
            Self::Governance => 4,
            Self::Sites | Self::SystemTable => 7,
            Self::Accounts => 14,
            Self::TermsHashes => 15,
            Self::Receipts => CHUNK_LEVEL,
            Self::Results => 0,
        }
    }
}

/// Names a chunk by its position and its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ChunkId {
    pub section: Section,
    pub index: u64,
    pub item_count: u32,
    /// The Merkle root of the items.
    pub hash: Hash,
}

impl ChunkId {
    /// Returns about the encoded length of the chunk.
    pub fn estimate_bytes(&self) -> u64 {
        match self.section == Section::Receipts {
            true => u64::from(self.item_count) * PACKED_RECEIPT_BYTES,
            false => self.estimate_memory_bytes(),
        }
    }

    /// Returns the length of the chunk if its items had the size of a receipt in memory.
    pub(crate) fn estimate_memory_bytes(&self) -> u64 {
        u64::from(self.item_count) * size_of::<ReceiptRecord>() as u64
    }

    /// Returns the indexes of the items within their section, which is not `Results`.
    pub(crate) fn get_range(&self) -> Range<usize> {
        let start = (self.index as u32 as usize) << self.section.get_chunk_level();
        start..start + self.item_count as usize
    }
}

/// Decodes a chunk of the `Governance`, `Sites` or `SystemTable` section.
pub(crate) fn decode_leaves(bytes: &[u8]) -> Option<Vec<Vec<u8>>> {
    decode(bytes).ok()
}

/// Like `decode_leaves`, and decodes each leaf.
pub(crate) fn decode_values<T: BorshDeserialize>(bytes: &[u8]) -> Option<Vec<T>> {
    (decode_leaves(bytes)?.iter().map(|leaf| decode(leaf).ok())).collect()
}

/// Decodes `chunks`, which are all chunks of the `Governance` section in order.
pub fn decode_governance(
    genesis: &Genesis,
    chunks: &[impl AsRef<[u8]>],
) -> LedgerResult<Governance> {
    let leaves: Option<Vec<_>> = chunks
        .iter()
        .map(|bytes| decode_leaves(bytes.as_ref()))
        .collect();
    match leaves.map(|leaves| Governance::from_leaves(genesis, &leaves.concat())) {
        Some(Ok(governance)) => Ok(governance),
        Some(Err(LeavesError::Version(cause))) => Err(LedgerError::UnsupportedSnapshot(cause)),
        _ => Err(LedgerError::InvalidSnapshot {
            part: "the governance state",
        }),
    }
}

/// Decodes a chunk of the `TermsHashes` section.
pub(crate) fn decode_hashes(bytes: &[u8]) -> Option<Vec<Hash>> {
    let hashes = <[[u8; 32]]>::ref_from_bytes(bytes).ok()?;
    Some(hashes.iter().copied().map(Hash).collect())
}

pub(crate) fn encode_receipts(records: &[ReceiptRecord]) -> Vec<u8> {
    let mut bytes = Vec::new();
    pack_records(records, &mut bytes);
    bytes
}

/// Decodes chunk `id` of the `Receipts` section, which has only one valid encoding.
pub(crate) fn decode_receipts(id: &ChunkId, bytes: &[u8]) -> Option<Vec<ReceiptRecord>> {
    unpack_records(&mut &bytes[..], CHUNK_LENGTH).filter(|records| {
        records.len() == id.item_count as usize && encode_receipts(records) == bytes
    })
}

fn hash_chunk_records<R: Record>(id: &ChunkId, bytes: &[u8]) -> Option<Vec<Hash>> {
    let records = <[R]>::ref_from_bytes_with_elems(bytes, id.item_count as usize).ok()?;
    Some(hash_records(id.get_range().start, records))
}

/// Returns whether `bytes` are the chunk `id`.
pub fn verify_chunk(id: &ChunkId, bytes: &[u8]) -> bool {
    // The count is checked first, because many empty leaves decode to far more than their bytes.
    let has_item_count = bytes.starts_with(&id.item_count.to_le_bytes());
    let nodes = match id.section {
        Section::Governance | Section::Sites | Section::SystemTable if !has_item_count => None,
        Section::Governance | Section::Sites | Section::SystemTable => {
            decode_leaves(bytes).map(hash_leaves)
        }
        Section::Accounts => hash_chunk_records::<AccountRecord>(id, bytes),
        Section::TermsHashes => decode_hashes(bytes),
        Section::Receipts => {
            decode_receipts(id, bytes).map(|records| hash_records(id.get_range().start, &records))
        }
        Section::Results => hash_chunk_records::<ResultRecord>(id, bytes),
    };
    nodes.is_some_and(|nodes| {
        nodes.len() == id.item_count as usize && compute_root(nodes) == id.hash
    })
}
