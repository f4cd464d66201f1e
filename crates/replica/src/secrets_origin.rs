//! Detects a secrets directory whose files were copied or restored since the last share.
//!
//! The content of a restored `signed-block.public` is as valid as it was at the backup. But no
//! program can set the creation time or the change time of a file, so `origin.public` records them.
//! A snapshot of the volume or of the machine restores those times too.

use vidalia_ceremony::IDENTITY_FILE;
use vidalia_storage::{
    FileSystem, FileTimes, StorageResult, ignore_corruption, read_atomic_file, write_atomic_file,
};

const FILE_NAME: &str = "origin.public";
const FORMAT_VERSION: u32 = 1;

/// The creation time of the guard file, which shows a replacement, and the change time of
/// `IDENTITY_FILE`, which shows a copy over the existing files. `None` stands for a missing file.
type Origin = (Option<u128>, Option<u128>);

fn observe_origin(directory: &dyn FileSystem, guard_name: &str) -> StorageResult<Origin> {
    let read_times = |name| -> StorageResult<Option<FileTimes>> {
        let file = directory.open_file(name)?;
        file.map(|file| file.get_times()).transpose()
    };
    Ok((
        read_times(guard_name)?.map(|times| times.created_ns),
        read_times(IDENTITY_FILE)?.map(|times| times.changed_ns),
    ))
}

/// Returns whether `origin.public` exists, and is corrupt or describes other files.
pub(crate) fn is_copied(directory: &dyn FileSystem, guard_name: &str) -> StorageResult<bool> {
    match ignore_corruption(read_atomic_file::<Origin>(
        directory,
        FILE_NAME,
        FORMAT_VERSION,
    ))? {
        Some(Some(recorded)) => Ok(recorded != observe_origin(directory, guard_name)?),
        Some(None) => Ok(false),
        None => Ok(true),
    }
}

/// Makes `origin.public` describe the current files, unless it does.
pub(crate) fn record_origin(directory: &dyn FileSystem, guard_name: &str) -> StorageResult<()> {
    let origin = observe_origin(directory, guard_name)?;
    let recorded = ignore_corruption(read_atomic_file(directory, FILE_NAME, FORMAT_VERSION))?;
    if recorded.flatten() == Some(origin) {
        return Ok(());
    }
    write_atomic_file(directory, FILE_NAME, FORMAT_VERSION, &origin)
}

#[cfg(test)]
mod tests {
    use vidalia_storage::MemoryFileSystem;

    use super::*;

    #[test]
    fn write_and_read_file_of_format_version_1() -> StorageResult<()> {
        let expected = include_bytes!("../../vidalia/tests/fixtures/origin.public");
        let directory = MemoryFileSystem::new();
        directory.create_file("guard")?;
        record_origin(&directory, "guard")?;
        let file = directory.open_file(FILE_NAME)?.expect("the file exists");
        assert!(file.read_all()? == expected, "the format has changed");
        assert!(!is_copied(&directory, "guard")?);
        assert!(directory.flip_bit(FILE_NAME, 200) && is_copied(&directory, "guard")?);
        Ok(())
    }
}
