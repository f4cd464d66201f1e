//! Detects a secrets directory whose files were copied or restored since the last share.
//!
//! The content of a restored `signed-block.public` is as valid as it was at the backup. But no
//! program can set the creation time or the change time of a file. A directory is a copy unless a
//! write of a node explains each of those times: one that this release has recorded, or one in the
//! period of the signed block. A snapshot of the volume or of the machine restores those times too.

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_ceremony::IDENTITY_FILE;
use vidalia_storage::{
    FileSystem, FileTimes, StorageResult, ignore_corruption, read_atomic_file, replace_file,
    write_value,
};
use vidalia_types::{Period, limits::PERIOD_MS};

use crate::last_write::{NANOSECONDS_PER_MS, is_late_change};

const FILE_NAME: &str = "origin.public";
const FORMAT_VERSION: u32 = 1;

/// The content of `origin.public`. `None` stands for a missing file, so the default matches none.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Record {
    /// The times of `origin.public` itself, which a node never overwrites.
    own_created_ns: Option<u128>,
    own_modified_ns: u128,
    guard_created_ns: Option<u128>,
    identity_changed_ns: Option<u128>,
    /// See `Origin::get_first_start_ms`.
    first_start_ms: u64,
}

/// The times of the files in a secrets directory. `None` stands for a missing file.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    guard: Option<FileTimes>,
    identity: Option<FileTimes>,
    last_write: Option<FileTimes>,
    record_file: Option<FileTimes>,
    /// Also `None` if the record is corrupt, or if no node has written it to that file.
    record: Option<Record>,
    period_end_ns: u128,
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
        let record_file = read_times(FILE_NAME)?;
        let is_original = |record: &Record| {
            record_file.is_some_and(|times| {
                record.own_created_ns == Some(times.created_ns)
                    && !is_late_change(times.modified_ns, record.own_modified_ns)
            })
        };
        let record = ignore_corruption(read_atomic_file(directory, FILE_NAME, FORMAT_VERSION))?;
        Ok(Self {
            guard: read_times(guard_name)?,
            identity: read_times(IDENTITY_FILE)?,
            last_write: read_times(crate::last_write::FILE_NAME)?,
            record: record.flatten().filter(is_original),
            record_file,
            period_end_ns: u128::from(period.get_end_ms()) * NANOSECONDS_PER_MS,
        })
    }

    fn get_guard_created_ns(&self) -> Option<u128> {
        self.guard.map(|times| times.created_ns)
    }

    fn get_identity_changed_ns(&self) -> Option<u128> {
        self.identity.map(|times| times.changed_ns)
    }

    /// Returns the period of the last change of any of the files. A restore ends the lost blocks.
    pub fn get_changed_period(&self) -> Period {
        let files = [self.guard, self.identity, self.last_write, self.record_file];
        let changes_ns = files.into_iter().flatten().map(|times| times.changed_ns);
        Period::from_timestamp((changes_ns.max().unwrap_or(0) / NANOSECONDS_PER_MS) as u64)
    }

    /// Returns the Unix time from which a directory without a guard file has signed nothing.
    pub fn get_first_start_ms(&self) -> Option<u64> {
        (self.record.filter(|_| self.guard.is_none())).map(|record| record.first_start_ms)
    }

    /// Returns whether another program than a node can have written or removed the guard file.
    /// `is_block_recorded` tells whether `last-write.public` names the signed block. It is `None`
    /// without an intact record, and a restore may then have set the times of that file.
    pub fn is_copied(&self, is_block_recorded: Option<bool>) -> bool {
        let recorded_ns =
            (is_block_recorded.and(self.last_write)).map_or(0, |times| times.modified_ns);
        let has_invalid_record = self.record_file.is_some() && self.record.is_none();
        has_invalid_record
            || self.contradicts_record(is_block_recorded == Some(true))
            || self.has_late_change(recorded_ns)
    }

    /// A record without a guard file describes no other file: there was no block to restore.
    fn contradicts_record(&self, is_block_recorded: bool) -> bool {
        let Some(record) = (self.record).filter(|record| record.guard_created_ns.is_some()) else {
            return false;
        };
        // An earlier release records nothing, but a restore precedes no block that it restores.
        let period_start_ns = self.period_end_ns - u128::from(PERIOD_MS) * NANOSECONDS_PER_MS;
        let precedes_unrecorded_write = |time_ns| time_ns < period_start_ns && !is_block_recorded;
        let is_explained = |actual: Option<u128>, expected| {
            actual == expected || actual.is_some_and(precedes_unrecorded_write)
        };
        !is_explained(self.get_guard_created_ns(), record.guard_created_ns)
            || !is_explained(self.get_identity_changed_ns(), record.identity_changed_ns)
    }

    /// Returns whether neither the signed block's period nor a write at `recorded_ns` explains a change.
    pub fn has_late_change(&self, recorded_ns: u128) -> bool {
        self.guard.is_some_and(|guard| {
            let changed_ns = (guard.changed_ns).max(self.get_identity_changed_ns().unwrap_or(0));
            is_late_change(changed_ns, recorded_ns.max(self.period_end_ns))
        })
    }

    /// Durably removes `origin.public` before the guard file is replaced, which is then no copy.
    pub fn remove_file(directory: &dyn FileSystem) -> StorageResult<()> {
        directory.remove_file(FILE_NAME)?;
        directory.sync_directory()
    }

    /// Durably makes `directory` a copy, whatever happens to its guard file.
    pub fn invalidate_file(directory: &dyn FileSystem) -> StorageResult<()> {
        replace_file(directory, FILE_NAME, |file| {
            write_value(file, FORMAT_VERSION, &Record::default())
        })
    }

    /// Returns whether neither the guard file nor `origin.public` exists.
    pub fn is_unguarded(&self) -> bool {
        self.guard.is_none() && self.record_file.is_none()
    }

    /// Makes `origin.public` describe these files, unless it does.
    pub fn store_file(&self, directory: &dyn FileSystem, first_start_ms: u64) -> StorageResult<()> {
        let (guard_created_ns, identity_changed_ns) =
            (self.get_guard_created_ns(), self.get_identity_changed_ns());
        if self.record.is_some_and(|record| {
            record.guard_created_ns == guard_created_ns
                && record.identity_changed_ns == identity_changed_ns
                && record.first_start_ms == first_start_ms
        }) {
            return Ok(());
        }
        replace_file(directory, FILE_NAME, |file| {
            let times = file.get_times()?;
            let record = Record {
                own_created_ns: Some(times.created_ns),
                own_modified_ns: times.modified_ns,
                guard_created_ns,
                identity_changed_ns,
                first_start_ms,
            };
            write_value(file, FORMAT_VERSION, &record)
        })
    }
}

#[cfg(test)]
mod tests {
    use vidalia_storage::MemoryFileSystem;

    use super::*;

    #[test]
    fn write_and_read_file_of_format_version_1() -> StorageResult<()> {
        let expected = include_bytes!("../../vidalia/tests/fixtures/origin.public");
        let directory = MemoryFileSystem::new();
        let observe_files = || Origin::observe_files(&directory, "guard", Period(0));
        directory.create_file(IDENTITY_FILE)?;
        observe_files()?.store_file(&directory, 5)?;
        let file = directory.open_file(FILE_NAME)?.expect("the file exists");
        assert!(file.read_all()? == expected, "the format has changed");
        assert_eq!(observe_files()?.get_first_start_ms(), Some(5));
        assert!(!observe_files()?.is_copied(None));
        assert!(directory.flip_bit(FILE_NAME, 200) && observe_files()?.is_copied(None));
        directory.create_file(FILE_NAME)?;
        assert!(observe_files()?.is_copied(None), "the file is empty");
        Ok(())
    }
}
