//! Detects a secrets directory whose files were copied or restored since the last share.
//!
//! The content of a restored `signed-block.public` is as valid as it was at the backup. But no
//! program can set the creation time or the change time of a file, so `origin.public` records them.
//! A snapshot of the volume or of the machine restores those times too.

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_ceremony::IDENTITY_FILE;
use vidalia_storage::{
    FileSystem, FileTimes, StorageResult, ignore_corruption, read_atomic_file, write_atomic_file,
};
use vidalia_types::{
    Period,
    limits::{MAX_CHECKPOINT_LAG_MS, PERIOD_MS},
};

const FILE_NAME: &str = "origin.public";
const FORMAT_VERSION: u32 = 1;
/// `Origin::write_lag_ms` varies by less than this while periods are signed on time.
const LAG_TOLERANCE_MS: u128 = MAX_CHECKPOINT_LAG_MS as u128;

/// What a copy of the directory changes. `None` stands for a missing file or an unknown time.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Origin {
    /// The creation time of the guard file, which shows a replacement.
    guard_created_ns: Option<u128>,
    /// The change time of `IDENTITY_FILE`, which shows a copy over all files.
    identity_changed_ns: Option<u128>,
    /// The change time of the guard file if it has kept an earlier modification time, which shows a
    /// restore in place. A write sets both, so no kill or power loss separates them.
    guard_restored_ns: Option<u128>,
    /// The time from the end of the signed block's period to the last change of the guard file. It
    /// is not recorded, because neither that time nor the record is synced with the block.
    #[borsh(skip)]
    write_lag_ms: Option<i128>,
    /// Whether `IDENTITY_FILE` has changed or the guard file was created since that period, or that
    /// file has kept an earlier modification time. A late write of a node does none of these.
    #[borsh(skip)]
    has_restore_evidence: bool,
    /// The period of the last change of those two files or of their records. A restore of any of
    /// them ends the lost blocks.
    #[borsh(skip)]
    pub changed_period: Period,
    /// Whether the guard file was created after the last write of this release, and before the period
    /// of its block. An earlier release has then written that block; a restore follows its block.
    #[borsh(skip)]
    should_ignore_creation_time: bool,
    /// The same for the change of `IDENTITY_FILE`.
    #[borsh(skip)]
    should_ignore_identity_time: bool,
}

impl Origin {
    /// Reads the times in `directory`, whose file `guard_name` has a block of `period`.
    pub fn observe_files(
        directory: &dyn FileSystem,
        guard_name: &str,
        period: Period,
    ) -> StorageResult<Self> {
        let read_times = |name| -> StorageResult<Option<FileTimes>> {
            let file = directory.open_file(name)?;
            file.map(|file| file.get_times()).transpose()
        };
        let guard = read_times(guard_name)?;
        let last_write = read_times(crate::last_write::FILE_NAME)?;
        let changed_ms = guard.map(|times| (times.changed_ns / 1_000_000) as i128);
        let identity_changed_ns = read_times(IDENTITY_FILE)?.map(|times| times.changed_ns);
        let is_later = |left_ns: u128, right_ns| left_ns > right_ns + LAG_TOLERANCE_MS * 1_000_000;
        let period_end_ns = u128::from(period.get_end_ms()) * 1_000_000;
        let restored = guard.filter(|times| is_later(times.changed_ns, times.modified_ns));
        let period_start_ns = period_end_ns - u128::from(PERIOD_MS) * 1_000_000;
        let precedes_unrecorded_write = |time_ns: u128| {
            last_write
                .is_some_and(|record| record.modified_ns < time_ns && time_ns < period_start_ns)
        };
        let is_created_late = guard.is_some_and(|times| is_later(times.created_ns, period_end_ns));
        let changes_ns = [guard, read_times(FILE_NAME)?, last_write]
            .map(|times| times.map(|times| times.changed_ns));
        let last_change_ns = changes_ns
            .into_iter()
            .fold(identity_changed_ns, Option::max);
        Ok(Self {
            changed_period: Period::from_timestamp(
                (last_change_ns.unwrap_or(0) / 1_000_000) as u64,
            ),
            guard_restored_ns: restored.map(|times| times.changed_ns),
            has_restore_evidence: identity_changed_ns.is_some_and(|ns| is_later(ns, period_end_ns))
                || is_created_late
                || restored.is_some(),
            guard_created_ns: guard.map(|times| times.created_ns),
            should_ignore_creation_time: guard
                .is_some_and(|times| precedes_unrecorded_write(times.created_ns)),
            should_ignore_identity_time: identity_changed_ns.is_some_and(precedes_unrecorded_write),
            identity_changed_ns,
            write_lag_ms: (changed_ms.filter(|ms| *ms > 0))
                .map(|ms| ms - i128::from(period.get_end_ms())),
        })
    }

    fn matches_record(self, other: Self) -> bool {
        self.guard_created_ns == other.guard_created_ns
            && self.identity_changed_ns == other.identity_changed_ns
            && (self.guard_restored_ns).is_none_or(|ns| other.guard_restored_ns == Some(ns))
    }

    /// Returns whether only a node has changed the files since `recorded`. The default matches no files.
    fn follows_record(self, mut recorded: Self) -> bool {
        let has_no_share =
            recorded.guard_created_ns.is_none() && recorded.identity_changed_ns.is_some();
        if self.should_ignore_creation_time || has_no_share {
            recorded.guard_created_ns = self.guard_created_ns;
        }
        if self.should_ignore_identity_time {
            recorded.identity_changed_ns = self.identity_changed_ns;
        }
        self.matches_record(recorded)
    }

    /// Returns whether `origin.public` is corrupt or describes other files. Earlier releases have no
    /// such file, and wrote the guard late only in a halt.
    pub fn is_copied(self, directory: &dyn FileSystem) -> StorageResult<bool> {
        if directory.open_file(FILE_NAME)?.is_none() {
            return Ok(
                self.has_restore_evidence && self.write_lag_ms > Some(LAG_TOLERANCE_MS as i128)
            );
        }
        Ok(!Self::read_record(directory)?.is_some_and(|recorded| self.follows_record(recorded)))
    }

    fn read_record(directory: &dyn FileSystem) -> StorageResult<Option<Self>> {
        Ok(ignore_corruption(read_atomic_file(directory, FILE_NAME, FORMAT_VERSION))?.flatten())
    }

    /// Durably removes `origin.public` before the guard file is replaced, which is then no copy.
    pub fn remove_file(directory: &dyn FileSystem) -> StorageResult<()> {
        directory.remove_file(FILE_NAME)?;
        directory.sync_directory()
    }

    /// Returns whether neither the guard file nor `origin.public` exists.
    pub fn is_unguarded(self, directory: &dyn FileSystem) -> StorageResult<bool> {
        Ok(self.guard_created_ns.is_none() && directory.open_file(FILE_NAME)?.is_none())
    }

    /// Makes `origin.public` describe these files, unless it does.
    pub fn store_file(self, directory: &dyn FileSystem) -> StorageResult<()> {
        if Self::read_record(directory)?.is_some_and(|recorded| self.matches_record(recorded)) {
            return Ok(());
        }
        write_atomic_file(directory, FILE_NAME, FORMAT_VERSION, &self)
    }
}

#[cfg(test)]
mod tests {
    use vidalia_storage::MemoryFileSystem;

    use super::*;

    fn build_origin(write_lag_ms: i128) -> Origin {
        Origin {
            should_ignore_creation_time: false,
            should_ignore_identity_time: false,
            guard_created_ns: Some(1),
            identity_changed_ns: Some(2),
            guard_restored_ns: None,
            write_lag_ms: Some(write_lag_ms),
            has_restore_evidence: true,
            changed_period: Period(0),
        }
    }

    #[test]
    fn accept_late_write_of_an_earlier_release() -> StorageResult<()> {
        let origin = Origin {
            has_restore_evidence: false,
            ..build_origin(60_000)
        };
        assert!(!origin.is_copied(&MemoryFileSystem::new())?);
        Ok(())
    }

    #[test]
    fn write_and_read_file_of_format_version_1() -> StorageResult<()> {
        let expected = include_bytes!("../../vidalia/tests/fixtures/origin.public");
        let (directory, origin) = (MemoryFileSystem::new(), build_origin(-3));
        origin.store_file(&directory)?;
        let file = directory.open_file(FILE_NAME)?.expect("the file exists");
        assert!(file.read_all()? == expected, "the format has changed");
        assert!(!origin.is_copied(&directory)?);
        assert!(directory.flip_bit(FILE_NAME, 200) && origin.is_copied(&directory)?);
        Ok(())
    }

    #[test]
    fn detect_late_change_of_the_guard_with_and_without_a_record() -> StorageResult<()> {
        let directory = MemoryFileSystem::new();
        let check_lags = |lags_ms: [i128; 2]| {
            lags_ms.map(|lag_ms| build_origin(lag_ms).is_copied(&directory).ok())
        };
        assert_eq!(check_lags([-2_000, 4_000]), [Some(false), Some(true)]);
        build_origin(60_000).store_file(&directory)?;
        // A power loss lowers the lag, and a kill before the record's write raises it.
        assert_eq!(check_lags([30_000, 90_000]), [Some(false); 2]);
        let restored = Origin {
            guard_restored_ns: Some(3),
            ..build_origin(60_000)
        };
        assert!(restored.is_copied(&directory)?);
        directory.create_file(FILE_NAME)?;
        assert_eq!(check_lags([0, 64_000]), [Some(true); 2]);
        Ok(())
    }
}
