//! A second record of the last signed block, which shows that `signed-block.public` was overwritten
//! in place with an earlier one. The file times of such a restore equal those of a write.
//!
//! The record is written after that block is durable, so it can only be missing or behind. It names the
//! creation time of its own file, which shows that it was overwritten too. It is synced only for a write
//! that the block's period does not explain.

use vidalia_storage::{
    File, FileFormat, FileSystem, FileTimes, HEADER_BYTES, StorageResult, append_checksum,
    ignore_corruption, replace_file, strip_checksum,
};
use vidalia_types::{
    Epoch, Height, Period, RegistryId, decode, encode, limits::MAX_CHECKPOINT_LAG_MS,
};

pub(crate) const FILE_NAME: &str = "last-write.public";
const FORMAT: FileFormat = FileFormat {
    magic: *b"VDLLSTWR",
    version: 1,
};
pub(crate) const NANOSECONDS_PER_MS: u128 = 1_000_000;

/// The epoch, restart number and height of a block. Each write of the signed block raises it.
pub(crate) type Position = (Epoch, u16, Height);

/// Returns whether a write that started at `write_ns` does not explain the change at `changed_ns`.
pub(crate) fn is_late_change(changed_ns: u128, write_ns: u128) -> bool {
    changed_ns.saturating_sub(write_ns) > u128::from(MAX_CHECKPOINT_LAG_MS) * NANOSECONDS_PER_MS
}

/// Returns whether a block of `period` does not explain the last change of the file with `times`.
fn is_late_write(times: FileTimes, period: Period) -> bool {
    is_late_change(
        times.changed_ns,
        u128::from(period.get_end_ms()) * NANOSECONDS_PER_MS,
    )
}

fn write_record(file: &dyn File, registry_id: RegistryId, block: Position) -> StorageResult<()> {
    let content = (registry_id, block, file.get_times()?.created_ns);
    let mut bytes = [FORMAT.encode_header(), encode(&content)].concat();
    append_checksum(&mut bytes, HEADER_BYTES);
    file.write_at(0, &bytes)
}

/// Sets the modification time of an intact record. That time explains an interrupted write of a block
/// of `period`.
pub(crate) fn record_write_start(
    directory: &dyn FileSystem,
    registry_id: RegistryId,
    period: Period,
) -> StorageResult<()> {
    let is_intact = matches!(read_record(directory, registry_id), Ok(Some(_)));
    let file = match directory.open_writable_file(FILE_NAME)? {
        Some(file) if is_intact => file.write_at(0, &FORMAT.magic).map(|()| file)?,
        _ => {
            let file = directory.create_file(FILE_NAME)?;
            write_record(&*file, registry_id, Position::default()).map(|()| file)?
        }
    };
    if is_late_write(file.get_times()?, period) {
        file.sync()?;
        directory.sync_directory()?;
    }
    Ok(())
}

/// Records the durable `block` in a new file. With `should_sync`, no power loss leaves that file empty,
/// unless the volume has no space for a second one.
pub(crate) fn record_write(
    directory: &dyn FileSystem,
    registry_id: RegistryId,
    block: Position,
    should_sync: bool,
) -> StorageResult<()> {
    let write_content = |file: &dyn File| write_record(file, registry_id, block);
    if should_sync && replace_file(directory, FILE_NAME, write_content).is_ok() {
        return Ok(());
    }
    write_content(&*directory.create_file(FILE_NAME)?)
}

/// Returns whether an intact record is of a later block than `block`, or is from another file.
pub(crate) fn detect_rollback(
    directory: &dyn FileSystem,
    registry_id: RegistryId,
    block: Position,
) -> StorageResult<bool> {
    Ok(read_record(directory, registry_id)?
        .is_some_and(|(position, is_original)| position > block || !is_original))
}

/// Returns the position in an intact record, and whether that was written to this very file.
pub(crate) fn read_record(
    directory: &dyn FileSystem,
    registry_id: RegistryId,
) -> StorageResult<Option<(Position, bool)>> {
    let Some(file) = directory.open_file(FILE_NAME)? else {
        return Ok(None);
    };
    let bytes = ignore_corruption(file.read_all())?.unwrap_or_default();
    let content = (bytes.strip_prefix(&FORMAT.encode_header()[..]))
        .and_then(strip_checksum)
        .and_then(|content| decode::<(RegistryId, Position, u128)>(content).ok());
    let actual_ns = file.get_times()?.created_ns;
    Ok((content.filter(|(id, ..)| *id == registry_id))
        .map(|(_, position, created_ns)| (position, created_ns == actual_ns)))
}

#[cfg(test)]
mod tests {
    use vidalia_storage::MemoryFileSystem;

    use super::*;

    #[test]
    fn write_and_read_file_of_format_version_1() -> StorageResult<()> {
        let expected = include_bytes!("../../vidalia/tests/fixtures/last-write.public");
        let (directory, registry_id) = (MemoryFileSystem::new(), RegistryId([7; 32]));
        let build_block = |height| (Epoch(2), 0, Height(height));
        let check_height = |height| detect_rollback(&directory, registry_id, build_block(height));
        record_write(&directory, registry_id, build_block(5), false)?;
        let file = (directory.open_writable_file(FILE_NAME)?).expect("the file exists");
        assert!(file.read_all()? == expected, "the format has changed");
        assert!(check_height(4)? && !check_height(5)? && !check_height(6)?);
        for length in [40, 0] {
            file.truncate(length)?;
            assert!(!check_height(4)?, "a torn record is no evidence");
        }
        Ok(())
    }
}
