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
use vidalia_types::{
    Epoch, Job, Period, Queue, RegistryId, decode, encode, limits::MAX_CLOCK_LEAD_MS,
};

use crate::{
    last_write::{Position, detect_rollback, read_record, record_write, record_write_start},
    secrets_origin::Origin,
    write_retry::WriteRetry,
};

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

fn get_position(block: SignedBlock) -> Position {
    (block.epoch, block.get_restart_id().number, block.height)
}

/// The result of writing a slot; after a success, the error of recording the origin, if any.
pub(crate) type SlotWriteResult = StorageResult<Option<StorageError>>;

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
    /// Whether the directory was copied or restored, so that `block` may be an earlier one.
    is_copied: bool,
    /// Until the file exists, the Unix time before which another copy of the directory can have run.
    first_start_ms: u64,
    /// When the running write, or the first of the failed ones before it, started.
    pub(crate) pending_since_ms: Option<u64>,
    pub(crate) retry: WriteRetry,
    /// An outdated origin only makes the next start wait for peers, so its failure withholds no share.
    pub(crate) origin_retry: WriteRetry,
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

fn observe_origin(directory: &dyn FileSystem, block: SignedBlock) -> StorageResult<Origin> {
    Origin::observe_files(directory, FILE_NAME, block.period)
}

/// Records the file times, and then the durable `block` in a new file.
fn record_origin(
    directory: &dyn FileSystem,
    registry_id: RegistryId,
    block: SignedBlock,
) -> StorageResult<()> {
    let origin = observe_origin(directory, block)?;
    let (result, should_sync) = (origin.store_file(directory, 0), origin.has_late_change(0));
    result.and(record_write(
        directory,
        registry_id,
        get_position(block),
        should_sync,
    ))
}

impl SignedBlockFile {
    /// Reads the file in `directory`. One invalid slot is a torn write, and a slot of another
    /// registry counts as empty. The caller must handle the result of `check_integrity`.
    pub fn open(directory: Arc<dyn FileSystem>, registry_id: RegistryId) -> StorageResult<Self> {
        let (mut block, mut slot_index) = (SignedBlock::default(), 0);
        let file = directory.open_file(FILE_NAME)?;
        let mut is_corrupt = file.is_some();
        for (index, offset) in SLOT_OFFSETS.into_iter().enumerate() {
            if let Some(file) = &file
                && let Some((id, stored)) = ignore_corruption(read_slot(&**file, offset))?.flatten()
            {
                is_corrupt = false;
                if id == registry_id && stored.height > block.height {
                    (block, slot_index) = (stored, index);
                }
            }
        }
        let is_rolled_back =
            !is_corrupt && detect_rollback(&*directory, registry_id, get_position(block))?;
        let origin = observe_origin(&*directory, block)?;
        let is_block_recorded = read_record(&*directory, registry_id)?
            .map(|(position, _)| position == get_position(block));
        Ok(Self {
            is_copied: origin.is_copied(is_block_recorded) || is_rolled_back,
            first_start_ms: origin.get_first_start_ms().unwrap_or(0),
            directory,
            registry_id,
            block,
            slot_index,
            replaced_block: None,
            is_corrupt,
            pending_since_ms: None,
            retry: WriteRetry::default(),
            origin_retry: WriteRetry::default(),
        })
    }

    /// Fails if the file has no valid slot, which no interrupted write can cause.
    pub fn check_integrity(&self) -> StorageResult<()> {
        let reason = "no slot is valid; the operator rewrites it once a quorum of the others has committed a block without its vote";
        match self.is_corrupt {
            true => Err(StorageError::from_corruption(FILE_NAME, reason)),
            false => Ok(()),
        }
    }

    /// Syncs the slot of `get_block`, which a killed process may only have written. Another write
    /// would change the file's times.
    pub(crate) fn sync_block(&self) -> StorageResult<()> {
        let file = self.directory.open_file(FILE_NAME)?;
        file.map_or(Ok(()), |file| file.sync())
    }

    fn observe_origin(&self) -> StorageResult<Origin> {
        observe_origin(&*self.directory, self.block)
    }

    /// Classifies a directory that has neither this file nor its origin. If `are_files_expected`, it is
    /// a partial restore.
    pub(crate) fn check_missing_files(&mut self, are_files_expected: bool) -> StorageResult<()> {
        self.is_copied |= are_files_expected && self.observe_origin()?.is_unguarded();
        Ok(())
    }

    /// Gives a directory that has neither this file nor an origin one of Unix time `first_start_ms`.
    pub(crate) fn record_first_start(&mut self, first_start_ms: u64) -> StorageResult<()> {
        let origin = self.observe_origin()?;
        if origin.is_unguarded() && !self.is_copied {
            self.first_start_ms = first_start_ms;
            let result = origin.store_file(&*self.directory, first_start_ms);
            self.origin_retry.record_result(0, result);
        }
        Ok(())
    }

    /// Returns whether a member of `epoch` can have signed descendants of its block of `timestamp_ms`
    /// before this directory was first started. Epoch 0 has no group key.
    pub(crate) fn may_lack_shares(&self, epoch: Epoch, timestamp_ms: u64) -> bool {
        epoch > Epoch(0) && timestamp_ms < self.first_start_ms.saturating_sub(MAX_CLOCK_LEAD_MS)
    }

    /// Records the present files as the original ones, on an administrator's word. Fails if they show a later block.
    pub fn accept_copy(&self) -> StorageResult<()> {
        if let Some((position, _)) = read_record(&*self.directory, self.registry_id)?
            && position > get_position(self.block)
        {
            let reason = format!(
                "it has height {}, but last-write.public shows a later block at height {}; put back the newest file, start intact operators, or restart the registry",
                self.block.height, position.2
            );
            return Err(StorageError::from_corruption(FILE_NAME, reason));
        }
        record_origin(&*self.directory, self.registry_id, self.block)?;
        self.directory.sync_directory()
    }

    /// Returns the last period that the files which a copy has replaced can have signed.
    pub(crate) fn find_copy_period(&self, may_lack_shares: bool) -> StorageResult<Option<Period>> {
        let period = (self.observe_origin()?.get_changed_period())
            .max(Period::from_timestamp(self.first_start_ms));
        Ok((self.is_copied || may_lack_shares).then_some(period.max(self.block.period)))
    }

    pub(crate) fn is_copied(&self) -> bool {
        self.is_copied
    }

    pub fn get_block(&self) -> SignedBlock {
        self.block
    }

    /// Durably replaces both slots with the restart `block`, which may be lower than they are.
    /// With `should_remain_copy`, the origin then matches no files.
    pub(crate) fn replace_block(
        self,
        block: SignedBlock,
        should_remain_copy: bool,
    ) -> StorageResult<()> {
        let bytes = encode_slot(self.registry_id, block);
        match should_remain_copy || self.is_copied {
            true => Origin::invalidate_file(&*self.directory)?,
            false => Origin::remove_file(&*self.directory)?,
        }
        replace_file(&*self.directory, FILE_NAME, |file| {
            (SLOT_OFFSETS.into_iter()).try_for_each(|offset| file.write_at(offset, &bytes))?;
            // The record explains the time of the rename, which no slow sync may delay.
            file.sync()?;
            record_write_start(&*self.directory, self.registry_id, block.period)
        })?;
        match should_remain_copy {
            true => Ok(()),
            false => record_origin(&*self.directory, self.registry_id, block),
        }
    }

    pub(crate) fn can_start_write(&self, now_ms: u64) -> bool {
        self.replaced_block.is_none() && self.retry.is_write_allowed(now_ms)
    }

    /// Returns the job that stores `block`. The previous job must have ended. Only a block after a
    /// restart may be no higher than the stored one; it replaces both slots, of which the higher counts.
    pub fn start_write(&mut self, block: SignedBlock) -> Job<SlotWriteResult> {
        let is_higher = block.height > self.block.height;
        let is_after_restart = block.get_restart_id() > self.block.get_restart_id();
        assert!(is_higher || is_after_restart, "height {}", block.height);
        let should_replace = self.is_corrupt || !is_higher;
        let registry_id = self.registry_id;
        let is_copied = self.is_copied;
        self.replaced_block = Some(std::mem::replace(&mut self.block, block));
        self.slot_index = 1 - self.slot_index;
        let (directory, offset) = (self.directory.clone(), SLOT_OFFSETS[self.slot_index]);
        let bytes = encode_slot(self.registry_id, block);
        Job::new(Queue::SignedBlock, "sync_signed_block", move || {
            if should_replace {
                Origin::remove_file(&*directory)?;
            }
            let result = match is_copied {
                true => Ok(()),
                false => record_write_start(&*directory, registry_id, block.period),
            };
            write_slot(&*directory, offset, &bytes, should_replace)?;
            let origin_result = record_origin(&*directory, registry_id, block);
            Ok(origin_result.and(result).err())
        })
    }

    /// Takes the `result` of the job, and returns the durable block. After a failure, the next
    /// write goes to the same slot.
    pub(crate) fn finish_write(&mut self, now_ms: u64, result: SlotWriteResult) -> SignedBlock {
        let replaced_block = self.replaced_block.take().expect("a write has started");
        self.pending_since_ms.take_if(|_| result.is_ok());
        match self.retry.record_result(now_ms, result) {
            Some(origin_error) => {
                (self.is_corrupt, self.is_copied, self.first_start_ms) = (false, false, 0);
                (self.origin_retry).record_result(now_ms, origin_error.map_or(Ok(()), Err));
            }
            None => (self.block, self.slot_index) = (replaced_block, 1 - self.slot_index),
        }
        self.block
    }
}

#[cfg(test)]
mod life_cycle_tests;
#[cfg(test)]
mod timed_file_system;

#[cfg(test)]
mod tests {
    use vidalia_storage::{DiskFileSystem, MemoryFileSystem};
    use vidalia_types::{BlockHash, Height, Round, View};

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

    /// Stores a block, and then replaces the file without its records, as an earlier release or a
    /// restore does. The new block follows a restart, and is `offset_ms` later than the replacement.
    fn replace_guard_after_restart(
        directory: &Arc<DiskFileSystem>,
        offset_ms: i64,
    ) -> StorageResult<SignedBlockFile> {
        let open_file = || SignedBlockFile::open(directory.clone(), RegistryId::default());
        let mut block = SignedBlock {
            height: Height(1),
            ..SignedBlock::default()
        };
        open_file()?.start_write(block).run()?;
        let file = directory.open_file(FILE_NAME)?.expect("the file exists");
        let now_ms = (file.get_times()?.changed_ns / 1_000_000) as u64;
        block.period = Period::from_timestamp(now_ms.saturating_add_signed(offset_ms));
        block.round.view = View(1 << 48);
        // File times have the resolution of a timer tick.
        std::thread::sleep(std::time::Duration::from_millis(50));
        let bytes = encode_slot(RegistryId::default(), block);
        write_slot(&**directory, 0, &bytes, true)?;
        open_file()
    }

    #[test]
    fn accept_file_that_an_earlier_release_has_replaced_at_a_restart() -> StorageResult<()> {
        let root = tempfile::tempdir().unwrap();
        let directory = Arc::new(DiskFileSystem::open(root.path())?);
        let has_creation_times = root.path().metadata().unwrap().created().is_ok();
        let file = replace_guard_after_restart(&directory, 600_000)?;
        assert_eq!(file.is_copied(), !has_creation_times);
        let guard = directory.open_file(FILE_NAME)?.expect("the file exists");
        let now_ms = (guard.get_times()?.changed_ns / 1_000_000) as u64;
        let mut block = file.get_block();
        block.period = Period::from_timestamp(now_ms).get_next();
        write_slot(
            &*directory,
            0,
            &encode_slot(RegistryId::default(), block),
            false,
        )?;
        assert_eq!(open_guard(&directory)?.is_copied(), !has_creation_times);
        std::thread::sleep(std::time::Duration::from_millis(2_100));
        directory.create_file(vidalia_ceremony::IDENTITY_FILE)?;
        let file = SignedBlockFile::open(directory, RegistryId::default())?;
        assert!(file.is_copied(), "the identity file has changed");
        Ok(())
    }

    #[test]
    fn detect_restore_after_a_restart_under_an_earlier_release() -> StorageResult<()> {
        let root = tempfile::tempdir().unwrap();
        let directory = Arc::new(DiskFileSystem::open(root.path())?);
        assert!(replace_guard_after_restart(&directory, -1)?.is_copied());
        Ok(())
    }

    /// Returns a directory with an identity file, in which this release has stored a block.
    fn create_signed_directory(root: &tempfile::TempDir) -> StorageResult<Arc<DiskFileSystem>> {
        let directory = Arc::new(DiskFileSystem::open(root.path())?);
        directory.create_file(vidalia_ceremony::IDENTITY_FILE)?;
        let block = SignedBlock {
            height: Height(1),
            ..SignedBlock::default()
        };
        open_guard(&directory)?.start_write(block).run()?;
        std::thread::sleep(std::time::Duration::from_millis(50));
        Ok(directory)
    }

    fn open_guard(directory: &Arc<DiskFileSystem>) -> StorageResult<SignedBlockFile> {
        SignedBlockFile::open(directory.clone(), RegistryId::default())
    }

    #[test]
    fn detect_restore_of_a_restart_block_that_an_earlier_release_has_applied() {
        let root = tempfile::tempdir().unwrap();
        let directory = create_signed_directory(&root).unwrap();
        let mut block = open_guard(&directory).unwrap().get_block();
        block.round.view = View(1 << 48);
        // The application of the document, a later share, and the restore.
        for (height, is_replaced) in [(2, true), (9, false), (2, true)] {
            block.height = Height(height);
            if is_replaced {
                directory.create_file("restart.public").unwrap();
            }
            let slot = encode_slot(RegistryId::default(), block);
            write_slot(&*directory, 0, &slot, is_replaced).unwrap();
        }
        assert!(open_guard(&directory).unwrap().is_copied());
    }

    #[test]
    fn accept_changed_identity_file_after_which_an_earlier_release_has_signed() -> StorageResult<()>
    {
        let root = tempfile::tempdir().unwrap();
        let directory = create_signed_directory(&root)?;
        let times = directory
            .create_file(vidalia_ceremony::IDENTITY_FILE)?
            .get_times()?;
        // A recursive `chown` also changes the record.
        let path = root.path().join(crate::last_write::FILE_NAME);
        std::fs::set_permissions(&path, path.metadata().unwrap().permissions()).unwrap();
        assert!(open_guard(&directory)?.is_copied());
        let block = SignedBlock {
            height: Height(2),
            period: Period::from_timestamp((times.changed_ns / 1_000_000) as u64).get_next(),
            ..SignedBlock::default()
        };
        write_slot(
            &*directory,
            0,
            &encode_slot(RegistryId::default(), block),
            false,
        )?;
        assert!(!open_guard(&directory)?.is_copied());
        Ok(())
    }

    #[test]
    fn detect_copy_of_a_directory_from_before_the_first_share() -> StorageResult<()> {
        let roots = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let directory = Arc::new(DiskFileSystem::open(roots[0].path())?);
        directory.create_file(vidalia_ceremony::IDENTITY_FILE)?;
        open_guard(&directory)?.record_first_start(0)?;
        std::thread::sleep(std::time::Duration::from_millis(50));
        for name in directory.list_files()? {
            std::fs::copy(roots[0].path().join(&name), roots[1].path().join(&name)).unwrap();
        }
        assert!(open_guard(&Arc::new(DiskFileSystem::open(roots[1].path())?))?.is_copied());
        // A kill between the first write and its record leaves no copy.
        record_write_start(&*directory, RegistryId::default(), Period(0))?;
        write_slot(
            &*directory,
            0,
            &encode_slot(RegistryId::default(), SignedBlock::default()),
            false,
        )?;
        assert!(!open_guard(&directory)?.is_copied());
        Ok(())
    }

    #[test]
    fn detect_backup_of_an_earlier_release_that_is_restored_in_place() {
        let root = tempfile::tempdir().unwrap();
        let directory = Arc::new(DiskFileSystem::open(root.path()).unwrap());
        let file = directory.create_file(FILE_NAME).unwrap();
        let now_ms = (file.get_times().unwrap().changed_ns / 1_000_000) as u64;
        let block = SignedBlock {
            height: Height(1),
            period: Period::from_timestamp(now_ms),
            ..SignedBlock::default()
        };
        std::thread::sleep(std::time::Duration::from_millis(5_500));
        for offset in SLOT_OFFSETS {
            file.write_at(offset, &encode_slot(RegistryId::default(), block))
                .unwrap();
        }
        assert!(
            open_guard(&directory).unwrap().is_copied(),
            "a restore in place without records looks like a late write"
        );
    }

    #[test]
    fn accept_restart_block_whose_origin_was_not_written() {
        let root = tempfile::tempdir().unwrap();
        let directory = record_first_start(&root);
        let path = root.path().join("origin.public.tmp");
        std::fs::create_dir(&path).unwrap();
        let file = open_guard(&directory).unwrap();
        assert!(file.replace_block(SignedBlock::default(), false).is_err());
        std::fs::remove_dir(path).unwrap();
        assert!(
            !open_guard(&directory).unwrap().is_copied(),
            "an interrupted apply looks like a restore"
        );
    }

    fn record_first_start(root: &tempfile::TempDir) -> Arc<DiskFileSystem> {
        let directory = Arc::new(DiskFileSystem::open(root).unwrap());
        (directory.create_file(vidalia_ceremony::IDENTITY_FILE)).unwrap();
        (open_guard(&directory).unwrap().record_first_start(0)).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(50));
        directory
    }

    #[test]
    fn detect_restore_from_before_the_first_share_that_skips_the_identity() {
        let root = tempfile::tempdir().unwrap();
        let (directory, path) = (record_first_start(&root), root.path().join("origin.public"));
        let backup = std::fs::read(&path).unwrap();
        let block = SignedBlock {
            height: Height(1),
            ..SignedBlock::default()
        };
        (open_guard(&directory).unwrap().start_write(block).run()).unwrap();
        for name in [FILE_NAME, crate::last_write::FILE_NAME, "origin.public"] {
            directory.remove_file(name).unwrap();
        }
        std::fs::write(path, backup).unwrap();
        let mut file = open_guard(&directory).unwrap();
        file.record_first_start(0).unwrap();
        assert!(
            file.is_copied(),
            "the origin from before the first share still matches"
        );
    }

    #[test]
    fn accept_change_of_owner_before_the_first_share() {
        use std::os::unix::fs::{MetadataExt, chown};
        let root = tempfile::tempdir().unwrap();
        let directory = record_first_start(&root);
        let path = root.path().join(vidalia_ceremony::IDENTITY_FILE);
        chown(&path, Some(path.metadata().unwrap().uid()), None).unwrap();
        assert!(
            !open_guard(&directory).unwrap().is_copied(),
            "a chown before the first share counts as a copy"
        );
    }

    #[test]
    fn detect_replaced_guard_without_records() -> StorageResult<()> {
        let root = tempfile::tempdir().unwrap();
        let directory = Arc::new(DiskFileSystem::open(root.path())?);
        let has_creation_times = root.path().metadata().unwrap().created().is_ok();
        // A restore may create `restart.public` first. A restart block has index 0.
        for (index, has_record, expected) in [
            (0, false, has_creation_times),
            (0, true, has_creation_times),
            (1, true, has_creation_times),
        ] {
            if has_record {
                directory.create_file("restart.public")?;
            }
            let view = View(1 << 48);
            let block = SignedBlock {
                height: Height(1),
                round: Round { view, index },
                ..SignedBlock::default()
            };
            let bytes = encode_slot(RegistryId::default(), block);
            write_slot(&*directory, 0, &bytes, true)?;
            write_slot(&*directory, SLOT_OFFSETS[1], &bytes, false)?;
            let file = SignedBlockFile::open(directory.clone(), RegistryId::default())?;
            assert_eq!(file.is_copied(), expected, "index {index}");
        }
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
        assert!(open_file()?.is_copied(), "the damaged slot was durable");
        let other = SignedBlockFile::open(directory.clone(), RegistryId([1; 32]))?;
        assert_eq!(other.get_block().height, Height(0));
        Ok(())
    }
}
