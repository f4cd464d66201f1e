//! The group signatures of blocks, kept beside the history so that no quorum must sign them again.
//!
//! Each height has a fixed slot. Its checksum also covers the block's digest, so an empty, torn or
//! corrupt slot and one of a replaced block all read as absent, and the block is signed on request.

use std::{ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{BlockDigest, BlsSignature, Height, Job, Queue, decode, encode};

use crate::{
    CHECKSUM_BYTES, FileFormat, FileSystem, HEADER_BYTES, StorageResult, append_checksum,
    ignore_corruption, parse_file_number, slot_file::SlotFiles,
};

const FILES: SlotFiles = SlotFiles {
    prefix: "block-signatures-",
    format: FileFormat {
        magic: *b"VDLBKSIG",
        version: 1,
    },
    slot_bytes: SLOT_BYTES,
};
const HEIGHTS_PER_FILE: u64 = 1 << 20;
const SIGNATURE_BYTES: usize = size_of::<BlsSignature>();
const SLOT_BYTES: usize = SIGNATURE_BYTES + CHECKSUM_BYTES;
/// Least time between two writes, each of which ends with a sync.
const WRITE_INTERVAL_MS: u64 = 500;

pub type SignedDigest = (BlockDigest, BlsSignature);

fn get_file_number(height: Height) -> u64 {
    height.0 / HEIGHTS_PER_FILE
}

fn get_slot_offset(height: Height) -> u64 {
    HEADER_BYTES as u64 + height.0 % HEIGHTS_PER_FILE * SLOT_BYTES as u64
}

fn encode_slot(signed: &SignedDigest) -> Vec<u8> {
    let mut bytes = encode(signed);
    append_checksum(&mut bytes, 0);
    bytes.split_off(bytes.len() - SLOT_BYTES)
}

/// Returns the signature on `digest` if `directory` has an intact one that can be read.
pub fn read_block_signature(
    directory: &dyn FileSystem,
    digest: &BlockDigest,
) -> Option<BlsSignature> {
    SignatureSlot::read_height(directory, digest.record.height)
        .inspect_err(|error| tracing::warn!(%error, "cannot read a block signature"))
        .ok()??
        .find_signature(digest)
}

/// The stored bytes for one height. Those of an intact slot are equal at all operators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignatureSlot {
    pub height: Height,
    pub bytes: [u8; SLOT_BYTES],
}

impl SignatureSlot {
    /// Returns the slot of `height`, unless it is empty or unreadable.
    pub fn read_height(directory: &dyn FileSystem, height: Height) -> StorageResult<Option<Self>> {
        let heights = height..Height(height.0.saturating_add(1));
        Ok(Self::read_highest(directory, heights, 1)?.pop())
    }

    /// Returns the `max_count` highest of `heights` that are neither empty nor unreadable, descending.
    pub fn read_highest(
        directory: &dyn FileSystem,
        mut heights: Range<Height>,
        max_count: usize,
    ) -> StorageResult<Vec<Self>> {
        let mut slots = Vec::new();
        while !heights.is_empty() && slots.len() < max_count {
            let first = Height((heights.end.0 - 1) / HEIGHTS_PER_FILE * HEIGHTS_PER_FILE);
            if let Some(file) = FILES.open_file(directory, get_file_number(first))? {
                let end = (heights.end.0).min(first.0 + file.get_length()? / SLOT_BYTES as u64);
                for height in (heights.start.max(first).0..end).rev().map(Height) {
                    let mut bytes = [0; SLOT_BYTES];
                    let result =
                        ignore_corruption(file.read_at(get_slot_offset(height), &mut bytes))?;
                    slots.extend(
                        result
                            .filter(|()| bytes != [0; SLOT_BYTES])
                            .map(|()| Self { height, bytes }),
                    );
                    if slots.len() == max_count {
                        break;
                    }
                }
            }
            heights.end = first;
        }
        Ok(slots)
    }

    /// Returns the signature, if this slot is intact and was written for `digest`.
    pub fn find_signature(&self, digest: &BlockDigest) -> Option<BlsSignature> {
        let signature = decode(&self.bytes[..SIGNATURE_BYTES]).ok()?;
        (encode_slot(&(*digest, signature)) == self.bytes).then_some(signature)
    }
}

/// Durably stores `signatures`.
pub fn write_signatures(
    directory: &dyn FileSystem,
    signatures: &[SignedDigest],
) -> StorageResult<()> {
    let get_number = |(digest, _): &SignedDigest| get_file_number(digest.record.height);
    for signatures in signatures.chunk_by(|left, right| get_number(left) == get_number(right)) {
        let slots = (signatures.iter())
            .map(|signed| (get_slot_offset(signed.0.record.height), encode_slot(signed)));
        FILES.write_slots(
            directory,
            get_number(&signatures[0]),
            &Vec::from_iter(slots),
        )?;
    }
    Ok(())
}

/// Removes the files that have no slot from `height` on.
pub fn prune_block_signatures(directory: &dyn FileSystem, height: Height) -> StorageResult<()> {
    for name in directory.list_files_with_prefix(FILES.prefix)? {
        let number = parse_file_number(&name, FILES.prefix, "");
        if number.is_some_and(|number| number < height.0 / HEIGHTS_PER_FILE) {
            directory.remove_file(&name)?;
        }
    }
    Ok(())
}

/// Collects new signatures, and writes them with one job at a time.
pub struct SignatureWriter {
    directory: Arc<dyn FileSystem>,
    pending: Vec<SignedDigest>,
    /// `None` while a job runs.
    next_write_ms: Option<u64>,
}

impl SignatureWriter {
    /// Writes to `bulk`, and moves there the files from before it was separate from `data`.
    pub fn open(data: &dyn FileSystem, bulk: Arc<dyn FileSystem>) -> StorageResult<Self> {
        FILES.move_files(data, &*bulk)?;
        Ok(Self {
            directory: bulk,
            pending: Vec::new(),
            next_write_ms: Some(0),
        })
    }

    pub fn add_signature(&mut self, signed: SignedDigest) {
        self.pending.push(signed);
    }

    pub fn try_start_write(&mut self, now_ms: u64) -> Option<Job<StorageResult<()>>> {
        (self.next_write_ms).take_if(|due_ms| now_ms >= *due_ms && !self.pending.is_empty())?;
        let (directory, signatures) = (self.directory.clone(), std::mem::take(&mut self.pending));
        Some(Job::new(Queue::Transfer, "write_signatures", move || {
            write_signatures(&*directory, &signatures)
        }))
    }

    /// A failure loses only what a quorum can sign again.
    pub fn finish_write(&mut self, now_ms: u64, result: StorageResult<()>) {
        self.next_write_ms = Some(now_ms + WRITE_INTERVAL_MS);
        if let Err(error) = result {
            tracing::warn!(%error, "cannot store block signatures");
        }
    }
}

#[cfg(test)]
mod tests {
    use vidalia_types::{BlockRecord, RegistryId};

    use super::*;
    use crate::MemoryFileSystem;

    fn build_signed_digest(height: u64) -> SignedDigest {
        let (block_hash, parent_state_root, results, state_root) = Default::default();
        let record = BlockRecord {
            height: Height(height),
            timestamp_ms: 5,
            block_hash,
            parent_state_root,
            results,
        };
        let digest = BlockDigest {
            registry_id: RegistryId([7; 32]),
            record,
            state_root,
        };
        (digest, BlsSignature([3; _]))
    }

    #[test]
    fn write_and_read_file_of_format_version_1() -> StorageResult<()> {
        let expected = include_bytes!("../../vidalia/tests/fixtures/block-signatures-000000");
        let (directory, signed) = (MemoryFileSystem::new(), build_signed_digest(2));
        write_signatures(&directory, &[signed])?;
        let name = FILES.format_name(0);
        let file = directory.open_file(&name)?.expect("the file exists");
        assert!(file.read_all()? == expected, "the format has changed");
        assert_eq!(read_block_signature(&directory, &signed.0), Some(signed.1));
        let mut replaced = signed.0;
        replaced.record.timestamp_ms += 1;
        for digest in [replaced, build_signed_digest(1).0, build_signed_digest(3).0] {
            assert_eq!(read_block_signature(&directory, &digest), None);
        }
        assert!(directory.flip_bit(&name, 8 * get_slot_offset(Height(2))));
        assert_eq!(read_block_signature(&directory, &signed.0), None);
        Ok(())
    }

    #[test]
    fn keep_signatures_of_both_copies_after_a_restore_of_the_data_directory() -> StorageResult<()> {
        let (data, bulk) = (MemoryFileSystem::new(), Arc::new(MemoryFileSystem::new()));
        let signatures = [2, 9, 4, 5].map(build_signed_digest);
        write_signatures(&data, &signatures[..3])?;
        write_signatures(&*bulk, &signatures[2..])?;
        SignatureWriter::open(&data, bulk.clone())?;
        for (digest, signature) in signatures {
            assert_eq!(read_block_signature(&*bulk, &digest), Some(signature));
        }
        assert!(data.list_files()?.is_empty());
        Ok(())
    }

    #[test]
    fn move_files_to_bulk_directory_and_prune_whole_ones() -> StorageResult<()> {
        let (data, bulk) = (MemoryFileSystem::new(), Arc::new(MemoryFileSystem::new()));
        let signatures = [2, HEIGHTS_PER_FILE + 2].map(build_signed_digest);
        write_signatures(&data, &signatures)?;
        SignatureWriter::open(&data, bulk.clone())?;
        for (height, expected) in [(3, [true, true]), (HEIGHTS_PER_FILE + 3, [false, true])] {
            prune_block_signatures(&*bulk, Height(height))?;
            let is_stored = |(digest, _)| read_block_signature(&*bulk, &digest).is_some();
            assert_eq!(signatures.map(is_stored), expected);
        }
        Ok(())
    }
}
