//! The leaves of the blocks tree whose log segments are pruned. They prove ancestry, and stay for ever.
//!
//! A group of `STORED_FRONTIER_INTERVAL` heights has the frontier before its first height, and then
//! one slot for each record. An empty, torn or corrupt part reads as absent.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{BlockRecord, ExecutionRecord, Hash, Height, encode};

use crate::{
    CHECKSUM_BYTES, File, FileFormat, FileSystem, HEADER_BYTES, StorageResult, append_checksum,
    ignore_corruption, slot_file::SlotFiles, strip_checksum,
};

/// Distance between the pruned heights that keep their frontier.
pub const STORED_FRONTIER_INTERVAL: u64 = 64;
const HEIGHTS_PER_FILE: u64 = 1 << 20;
/// An encoded `BlockRecord` and its checksum.
const RECORD_BYTES: usize = 120 + CHECKSUM_BYTES;
/// Holds 42 hashes, and so the frontier of any height below 2^48.
const FRONTIER_BYTES: usize = 11 * RECORD_BYTES;
const GROUP_BYTES: u64 = FRONTIER_BYTES as u64 + STORED_FRONTIER_INTERVAL * RECORD_BYTES as u64;

pub(super) const RECORD_FILES: SlotFiles = SlotFiles {
    prefix: "block-records-",
    format: FileFormat {
        magic: *b"VDLBKREC",
        version: 1,
    },
    slot_bytes: RECORD_BYTES,
};

/// A leaf of the blocks tree.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockLeaf {
    pub record: BlockRecord,
    /// See `ExecutionRecord::frontier`.
    pub frontier: Option<Vec<Hash>>,
}

impl From<ExecutionRecord> for BlockLeaf {
    fn from(execution: ExecutionRecord) -> Self {
        Self {
            record: execution.digest.record,
            frontier: execution.frontier,
        }
    }
}

/// Where the parts of one height are stored.
struct Location {
    file_number: u64,
    record_offset: u64,
    frontier_offset: Option<u64>,
}

impl Location {
    fn find(height: Height) -> Option<Self> {
        let index = height.0.checked_sub(1)?;
        let group = index % HEIGHTS_PER_FILE / STORED_FRONTIER_INTERVAL;
        let (group_offset, slot) = (
            HEADER_BYTES as u64 + group * GROUP_BYTES,
            index % STORED_FRONTIER_INTERVAL,
        );
        Some(Self {
            file_number: index / HEIGHTS_PER_FILE,
            record_offset: group_offset + FRONTIER_BYTES as u64 + slot * RECORD_BYTES as u64,
            frontier_offset: (slot == 0).then_some(group_offset),
        })
    }
}

fn encode_slot(value: &impl BorshSerialize, slot_bytes: usize) -> Vec<u8> {
    let mut bytes = encode(value);
    bytes.resize(slot_bytes - CHECKSUM_BYTES, 0);
    append_checksum(&mut bytes, 0);
    bytes
}

fn read_slot<T: BorshDeserialize>(
    file: &dyn File,
    offset: u64,
    slot_bytes: usize,
) -> StorageResult<Option<T>> {
    let bytes = ignore_corruption(file.read_bytes(offset, slot_bytes))?;
    Ok(bytes.and_then(|bytes| T::deserialize(&mut strip_checksum(&bytes)?).ok()))
}

/// Durably stores `leaves` in `directory`.
pub(super) fn write_leaves(directory: &dyn FileSystem, leaves: &[BlockLeaf]) -> StorageResult<()> {
    let mut files: BTreeMap<u64, Vec<_>> = BTreeMap::new();
    for BlockLeaf { record, frontier } in leaves {
        let Some(location) = Location::find(record.height) else {
            continue;
        };
        let slots = files.entry(location.file_number).or_default();
        if let Some((offset, frontier)) = location.frontier_offset.zip(frontier.as_ref()) {
            slots.push((offset, encode_slot(frontier, FRONTIER_BYTES)));
        }
        slots.push((location.record_offset, encode_slot(record, RECORD_BYTES)));
    }
    (files.iter())
        .try_for_each(|(number, slots)| RECORD_FILES.write_slots(directory, *number, slots))
}

/// Returns the leaf of `height`, if `directory` has an intact one.
pub(super) fn read_leaf(
    directory: &dyn FileSystem,
    height: Height,
) -> StorageResult<Option<BlockLeaf>> {
    let Some(location) = Location::find(height) else {
        return Ok(None);
    };
    let Some(file) = RECORD_FILES.open_file(directory, location.file_number)? else {
        return Ok(None);
    };
    let frontier = match location.frontier_offset {
        Some(offset) => read_slot(&*file, offset, FRONTIER_BYTES)?,
        None => None,
    };
    let record: Option<BlockRecord> = read_slot(&*file, location.record_offset, RECORD_BYTES)?;
    Ok((record.filter(|record| record.height == height))
        .map(|record| BlockLeaf { record, frontier }))
}
