//! The interface between stored formats and a disk.

use std::{io, ops::Range, sync::Arc};

use crate::{StorageError, StorageResult, ignore_corruption};

/// Suffix of a file that is still being written and has no meaning after a restart.
pub const TEMPORARY_SUFFIX: &str = ".tmp";

/// Largest buffer of `copy_range`.
const COPY_BUFFER_BYTES: u64 = 1024 * 1024;

/// The unit in which a disk writes, or fails to read.
pub(crate) const SECTOR_BYTES: usize = 512;
/// Most unreadable sectors that `salvage_bytes` replaces. More indicate a failed or detached device,
/// whose files must be left as they are.
const MAX_UNREADABLE_SECTORS: usize = 256;

/// One directory. A creation, rename or removal is durable after `sync_directory`.
///
/// A file can be renamed to `subdirectory/name`. Only a listing whose prefix starts with
/// `subdirectory/` must include it.
pub trait FileSystem: Send + Sync {
    /// Creates the empty file `name`. An existing one is unlinked, never overwritten.
    fn create_file(&self, name: &str) -> StorageResult<Arc<dyn File>>;

    /// Opens `name` for reading, or returns `None` if it does not exist.
    fn open_file(&self, name: &str) -> StorageResult<Option<Arc<dyn File>>>;

    /// Opens `name` for reading and writing. A file with other hard links is copied first.
    fn open_writable_file(&self, name: &str) -> StorageResult<Option<Arc<dyn File>>>;

    /// Returns the names of all files in ascending order.
    fn list_files(&self) -> StorageResult<Vec<String>>;

    /// Returns those of `list_files` that start with `prefix`.
    fn list_files_with_prefix(&self, prefix: &str) -> StorageResult<Vec<String>> {
        let mut names = self.list_files()?;
        names.retain(|name| name.starts_with(prefix));
        Ok(names)
    }

    /// Returns the number of bytes that can still be written.
    fn get_free_bytes(&self) -> StorageResult<u64> {
        Ok(u64::MAX)
    }

    /// Atomically renames `from` to `to`, replacing `to`.
    fn rename_file(&self, from: &str, to: &str) -> StorageResult<()>;

    /// Removes `name` if it exists. Open handles stay readable.
    fn remove_file(&self, name: &str) -> StorageResult<()>;

    fn sync_directory(&self) -> StorageResult<()>;

    /// Returns a string that is equal for two instances exactly if they are the same directory.
    fn get_location(&self) -> String;
}

/// An open file with at most one writer. Writes are durable after `sync`.
pub trait File: Send + Sync {
    /// Appends the concatenation of `parts`.
    fn append_parts(&self, parts: &[&[u8]]) -> StorageResult<()>;

    /// Writes `bytes` at `offset`. A gap after the previous end reads as zeros.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> StorageResult<()>;

    /// Fills `buffer` from `offset`. Reading past the end is a `Corrupt` error.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> StorageResult<()>;

    fn get_length(&self) -> StorageResult<u64>;

    fn truncate(&self, length: u64) -> StorageResult<()>;

    fn sync(&self) -> StorageResult<()>;

    /// Advises the operating system that the synced content will not be read soon.
    fn evict_cached_pages(&self) {}

    /// Returns whether `open_writable_file` would copy the file.
    fn has_other_links(&self) -> bool {
        false
    }

    /// Returns the name under which the file was opened, for error messages.
    fn get_name(&self) -> &str;

    fn append(&self, bytes: &[u8]) -> StorageResult<()> {
        self.append_parts(&[bytes])
    }

    /// Returns `length` bytes from `offset`. The caller limits `length`.
    fn read_bytes(&self, offset: u64, length: usize) -> StorageResult<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.read_at(offset, &mut bytes)?;
        Ok(bytes)
    }

    /// Returns the whole content.
    fn read_all(&self) -> StorageResult<Vec<u8>> {
        self.read_bytes(0, self.get_length()? as usize)
    }
}

/// Durably replaces `name` with the file that `write_content` fills. After a crash, `name` has
/// either its previous content or all of the new content.
pub fn replace_file(
    directory: &dyn FileSystem,
    name: &str,
    write_content: impl FnOnce(&dyn File) -> StorageResult<()>,
) -> StorageResult<()> {
    let temporary_name = format!("{name}{TEMPORARY_SUFFIX}");
    let file = directory.create_file(&temporary_name)?;
    write_content(&*file)?;
    file.sync()?;
    directory.rename_file(&temporary_name, name)?;
    directory.sync_directory()
}

/// Moves the file `name`, if it exists, to another directory. It is removed from `source` only
/// after it is durable in `destination`.
pub fn move_file(
    source: &dyn FileSystem,
    destination: &dyn FileSystem,
    name: &str,
) -> StorageResult<()> {
    if let Some(file) = source.open_file(name)? {
        replace_file(destination, name, |copy| {
            copy_range(&*file, 0..file.get_length()?, copy)
        })?;
    }
    source.remove_file(name)
}

/// Like `move_file` for a file that fits in memory and may have no other copy. If a sector is
/// unreadable, which can be transient, it fails with a `Corrupt` error and changes nothing.
pub fn move_intact_file(
    source: &dyn FileSystem,
    destination: &dyn FileSystem,
    name: &str,
) -> StorageResult<()> {
    if let Some(file) = source.open_file(name)? {
        let bytes = file.read_all()?;
        replace_file(destination, name, |copy| copy.append(&bytes))?;
    }
    source.remove_file(name)
}

/// Returns the bytes `range` of `file` with zeros for each unreadable sector, which the checksums of
/// the format then detect, and the end of the last such sector or 0.
pub(crate) fn salvage_bytes(file: &dyn File, range: Range<u64>) -> StorageResult<(Vec<u8>, u64)> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    let error = match file.read_at(range.start, &mut bytes) {
        Err(error) if error.is_corruption() && range.end <= file.get_length()? => error,
        result => return result.map(|()| (bytes, 0)),
    };
    let (mut unreadable_count, mut unreadable_end) = (0, 0);
    for (sector, offset) in (bytes.chunks_mut(SECTOR_BYTES)).zip(range.step_by(SECTOR_BYTES)) {
        if ignore_corruption(file.read_at(offset, sector))?.is_none() {
            sector.fill(0);
            (unreadable_count, unreadable_end) =
                (unreadable_count + 1, offset + sector.len() as u64);
        }
        if unreadable_count > MAX_UNREADABLE_SECTORS {
            return Err(StorageError::from_io(
                "read",
                file.get_name(),
                io::Error::other(error),
            ));
        }
    }
    tracing::warn!(
        file = file.get_name(),
        unreadable_count,
        "skipped unreadable sectors"
    );
    Ok((bytes, unreadable_end))
}

/// Returns the whole content of `file`, with zeros for each unreadable sector.
pub fn salvage_file(file: &dyn File) -> StorageResult<Vec<u8>> {
    Ok(salvage_bytes(file, 0..file.get_length()?)?.0)
}

/// Appends the bytes `range` of `source`, as `salvage_bytes` returns them, to `destination`.
pub(crate) fn copy_range(
    source: &dyn File,
    range: Range<u64>,
    destination: &dyn File,
) -> StorageResult<()> {
    for offset in range.clone().step_by(COPY_BUFFER_BYTES as usize) {
        let length = COPY_BUFFER_BYTES.min(range.end - offset);
        destination.append(&salvage_bytes(source, offset..offset + length)?.0)?;
    }
    Ok(())
}

/// Returns the error for a read of `length` bytes at `offset` that passes the end of `name`.
pub(crate) fn build_short_read_error(name: &str, offset: u64, length: usize) -> StorageError {
    StorageError::from_corruption(
        name,
        format_args!("the file ends within the {length} bytes at offset {offset}"),
    )
}

/// Returns the number in `name`, if `name` is `prefix`, a decimal number and `suffix`.
pub fn parse_file_number(name: &str, prefix: &str, suffix: &str) -> Option<u64> {
    name.strip_prefix(prefix)?
        .strip_suffix(suffix)?
        .parse()
        .ok()
}

/// Opens the file `name`, whose content peers can supply. Returns `None` if it is missing, or if it
/// cannot be opened for another reason than a lack of resources.
pub fn open_replaceable_file(
    directory: &dyn FileSystem,
    name: &str,
) -> StorageResult<Option<Arc<dyn File>>> {
    let file = (directory.open_file(name))
        .inspect_err(|error| tracing::warn!(%error, "cannot open a file"))
        .map_err(StorageError::into_recoverable);
    Ok(ignore_corruption(file)?.flatten())
}
