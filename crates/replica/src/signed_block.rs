//! The last committed block on which this operator's shares rest, kept beside the key share.
//!
//! A backup restores the log but not this file. It is durable before any share leaves, so of any
//! quorum of restored operators, one still knows a descendant of every block that the group signed.

use std::sync::Arc;

use vidalia_guard::SignedBlock;
use vidalia_storage::{
    CHECKSUM_BYTES, File, FileFormat, FileSystem, HEADER_BYTES, StorageError, StorageResult,
    append_checksum, ignore_corruption, replace_file, strip_checksum,
};
use vidalia_types::{Job, Queue, RegistryId, decode, encode};

use crate::{WitnessStore, write_retry::WriteRetry};

const FILE_NAME: &str = "signed-block.public";
const FORMAT: FileFormat = FileFormat {
    magic: *b"VDLSGBLK",
    version: 2,
};
/// A slot of this format ends before `is_final`.
const FORMAT_1: FileFormat = FileFormat {
    version: 1,
    ..FORMAT
};
/// Writes alternate between two pages, so that each needs one sync and a torn one loses nothing.
const SLOT_OFFSETS: [u64; 2] = [0, 4_096];

/// The reader and writer of `signed-block.public`.
pub struct SignedBlockFile {
    directory: Arc<dyn FileSystem>,
    registry_id: RegistryId,
    /// The block of the last write that has started; of height 0 before the first.
    block: SignedBlock,
    slot_index: usize,
    /// The block before the running write.
    replaced_block: Option<SignedBlock>,
    /// Whether the file exists without a valid slot, so that `block` is unknown.
    is_corrupt: bool,
    /// Whether a slot has the current format, for which earlier releases refuse the directory.
    has_current_format: bool,
    /// Gets each block once it is durable.
    pub(crate) witness: Option<Arc<dyn WitnessStore>>,
    /// When the running write, or the first of the failed ones before it, started.
    pub(crate) pending_since_ms: Option<u64>,
    pub(crate) retry: WriteRetry,
}

fn encode_slot(registry_id: RegistryId, block: SignedBlock) -> Vec<u8> {
    let mut bytes = [FORMAT.encode_header(), encode(&(registry_id, block))].concat();
    append_checksum(&mut bytes, HEADER_BYTES);
    bytes
}

fn read_slot(file: &dyn File, offset: u64) -> StorageResult<Option<(RegistryId, SignedBlock)>> {
    let header = file.read_bytes(offset, HEADER_BYTES)?;
    let missing_bytes = match FORMAT_1.check_header(FILE_NAME, &header) {
        Ok(()) => encode(&false),
        Err(_) => FORMAT
            .check_header(FILE_NAME, &header)
            .map(|()| Vec::new())?,
    };
    let content_bytes = encode(&<(RegistryId, SignedBlock)>::default()).len() - missing_bytes.len();
    let bytes = file.read_bytes(offset + HEADER_BYTES as u64, content_bytes + CHECKSUM_BYTES)?;
    Ok(strip_checksum(&bytes).and_then(|content| decode(&[content, &missing_bytes].concat()).ok()))
}

/// Syncs `bytes` to the slot at `offset`. With `should_replace`, the file gets no other slot.
fn write_slot(
    directory: &dyn FileSystem,
    offset: u64,
    bytes: &[u8],
    should_replace: bool,
) -> StorageResult<()> {
    match directory.open_writable_file(FILE_NAME)? {
        Some(file) if !should_replace => file.write_at(offset, bytes).and_then(|()| file.sync()),
        _ => replace_file(directory, FILE_NAME, |file| file.write_at(offset, bytes)),
    }
}

fn record_block(witness: Option<&dyn WitnessStore>, block: SignedBlock) -> StorageResult<()> {
    let update =
        |witness: &dyn WitnessStore| witness.update_record(&|record| record.signed_block = block);
    witness.map(update).transpose().map(drop)
}

impl SignedBlockFile {
    /// Reads the file in `directory`. One invalid slot is a torn write, and a slot of another
    /// registry counts as empty. The caller must handle the result of `check_integrity`.
    pub fn open(directory: Arc<dyn FileSystem>, registry_id: RegistryId) -> StorageResult<Self> {
        let (mut block, mut slot_index) = (SignedBlock::default(), 0);
        let file = directory.open_file(FILE_NAME)?;
        let (mut is_corrupt, mut has_current_format) = (file.is_some(), false);
        if let Some(file) = &file {
            // A killed process may only have written its slot. After a failed sync, Linux keeps
            // pages in its cache that the disk lacks, and a second sync does not write them.
            file.sync()?;
            file.evict_cached_pages();
        }
        for (index, offset) in SLOT_OFFSETS.into_iter().enumerate() {
            if let Some(file) = &file
                && let Some((id, stored)) = ignore_corruption(read_slot(&**file, offset))?.flatten()
            {
                is_corrupt = false;
                let header = file.read_bytes(offset, HEADER_BYTES)?;
                has_current_format |= header == FORMAT.encode_header();
                if id == registry_id && stored.height > block.height {
                    (block, slot_index) = (stored, index);
                }
            }
        }
        Ok(Self {
            has_current_format,
            witness: None,
            directory,
            registry_id,
            block,
            slot_index,
            replaced_block: None,
            is_corrupt,
            pending_since_ms: None,
            retry: WriteRetry::default(),
        })
    }

    /// Fails if the file has no valid slot, which no interrupted write can cause.
    pub fn check_integrity(&self) -> StorageResult<()> {
        let reason = "no slot is valid; the operator rewrites it from its witness, or once over a third of the members have confirmed it";
        match self.is_corrupt {
            true => Err(StorageError::from_corruption(FILE_NAME, reason)),
            false => Ok(()),
        }
    }

    /// Writes the file in the current format. After a failure, the next block does that.
    pub(crate) fn upgrade_format(&mut self) {
        if !self.has_current_format
            && !self.is_corrupt
            && let Err(error) = self.replace_block(self.block)
        {
            tracing::warn!(%error, "cannot convert {FILE_NAME}");
        }
    }

    pub fn get_block(&self) -> SignedBlock {
        self.block
    }

    /// Durably replaces both slots with `block`, which may be lower than they are after a restart.
    pub(crate) fn replace_block(&mut self, block: SignedBlock) -> StorageResult<()> {
        let bytes = encode_slot(self.registry_id, block);
        replace_file(&*self.directory, FILE_NAME, |file| {
            (SLOT_OFFSETS.into_iter()).try_for_each(|offset| file.write_at(offset, &bytes))
        })?;
        (self.block, self.is_corrupt, self.has_current_format) = (block, false, true);
        record_block(self.witness.as_deref(), block)
    }

    pub(crate) fn can_start_write(&self, now_ms: u64) -> bool {
        self.replaced_block.is_none() && self.retry.is_write_allowed(now_ms)
    }

    /// Returns the job that stores `block`. The previous job must have ended. Only a block after a
    /// restart may be no higher than the stored one; it replaces both slots, of which the higher counts.
    pub fn start_write(&mut self, block: SignedBlock) -> Job<StorageResult<()>> {
        let is_higher = block.height > self.block.height;
        let is_after_restart = block.get_restart_id() > self.block.get_restart_id();
        assert!(is_higher || is_after_restart, "height {}", block.height);
        let should_replace = self.is_corrupt || !is_higher;
        let witness = self.witness.clone();
        self.replaced_block = Some(std::mem::replace(&mut self.block, block));
        self.slot_index = 1 - self.slot_index;
        let (directory, offset) = (self.directory.clone(), SLOT_OFFSETS[self.slot_index]);
        let bytes = encode_slot(self.registry_id, block);
        Job::new(Queue::SignedBlock, "sync_signed_block", move || {
            write_slot(&*directory, offset, &bytes, should_replace)?;
            record_block(witness.as_deref(), block)
        })
    }

    /// Takes the `result` of the job, and returns the durable block. After a failure, the next
    /// write goes to the same slot.
    pub(crate) fn finish_write(&mut self, now_ms: u64, result: StorageResult<()>) -> SignedBlock {
        let replaced_block = self.replaced_block.take().expect("a write has started");
        self.pending_since_ms.take_if(|_| result.is_ok());
        match self.retry.record_result(now_ms, result) {
            Some(()) => self.is_corrupt = false,
            None => (self.block, self.slot_index) = (replaced_block, 1 - self.slot_index),
        }
        self.block
    }
}

#[cfg(test)]
mod tests {
    use vidalia_storage::MemoryFileSystem;
    use vidalia_types::{BlockHash, Epoch, Height, Period, Round, View};

    use super::*;

    fn build_fixture_block(height: u64, is_final: bool) -> SignedBlock {
        SignedBlock {
            height: Height(height),
            hash: BlockHash([3; 32]),
            period: Period(4),
            epoch: Epoch(5),
            round: Round {
                view: View(6),
                index: 8,
            },
            is_final,
        }
    }

    #[test]
    fn read_file_of_format_version_1() -> StorageResult<()> {
        let directory = Arc::new(MemoryFileSystem::new());
        let bytes = include_bytes!("../../vidalia/tests/fixtures/signed-block.public");
        directory.create_file(FILE_NAME)?.append(bytes)?;
        let file = SignedBlockFile::open(directory, RegistryId([7; 32]))?;
        assert_eq!(file.get_block(), build_fixture_block(2, false));
        Ok(())
    }

    #[test]
    fn write_and_read_file_of_format_version_2() -> StorageResult<()> {
        let expected = include_bytes!("../../vidalia/tests/fixtures/signed-block-2.public");
        let directory = Arc::new(MemoryFileSystem::new());
        let open_file = || SignedBlockFile::open(directory.clone(), RegistryId([7; 32]));
        for height in [1, 2] {
            let block = build_fixture_block(height, height == 2);
            open_file()?.start_write(block).run()?;
        }
        let file = directory.open_file(FILE_NAME)?.expect("the file exists");
        assert!(file.read_all()? == expected, "the format has changed");
        assert_eq!(open_file()?.get_block(), build_fixture_block(2, true));
        Ok(())
    }

    #[test]
    fn keep_previous_block_if_the_last_write_is_torn() -> StorageResult<()> {
        let directory = Arc::new(MemoryFileSystem::new());
        let open_file = || SignedBlockFile::open(directory.clone(), RegistryId::default());
        for height in (1..=3).map(Height) {
            open_file()?
                .start_write(SignedBlock {
                    height,
                    ..SignedBlock::default()
                })
                .run()?;
            assert_eq!(open_file()?.get_block().height, height);
        }
        let file = directory
            .open_writable_file(FILE_NAME)?
            .expect("the file exists");
        file.write_at(SLOT_OFFSETS[open_file()?.slot_index] + 40, &[0xff])?;
        assert_eq!(open_file()?.get_block().height, Height(2));
        let other = SignedBlockFile::open(directory.clone(), RegistryId([1; 32]))?;
        assert_eq!(other.get_block().height, Height(0));
        Ok(())
    }
}
