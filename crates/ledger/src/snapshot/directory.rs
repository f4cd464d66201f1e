//! The names and the retention of snapshot files.

use vidalia_storage::{FileSystem, StorageResult, parse_file_number};
use vidalia_types::Height;

use crate::{LedgerContext, LedgerResult};

const PREFIX: &str = "snapshot-";
/// Suffix of a complete snapshot, which directories may share by hard links.
pub const SNAPSHOT_SUFFIX: &str = ".complete";
/// Suffix of a snapshot that does not load any more, but whose chunks may be reused.
pub(super) const DISCARDED_SUFFIX: &str = ".discarded";
/// Suffix of a snapshot in assembly. Its number counts the assemblies and is not a height.
pub(super) const PARTIAL_SUFFIX: &str = ".partial";

pub(super) fn format_name(number: u64, suffix: &str) -> String {
    format!("{PREFIX}{number:020}{suffix}")
}

/// Returns the numbers of the snapshot files with `suffix`, highest first.
pub(super) fn list_numbers(data: &dyn FileSystem, suffix: &str) -> StorageResult<Vec<u64>> {
    let names = data.list_files_with_prefix(PREFIX)?;
    let names = names.iter().rev();
    Ok(names
        .filter_map(|name| parse_file_number(name, PREFIX, suffix))
        .collect())
}

/// Durably removes the snapshot files with `suffix` whose number `should_remove` accepts.
pub(super) fn remove_files(
    data: &dyn FileSystem,
    suffix: &str,
    should_remove: impl Fn(u64) -> bool,
) -> StorageResult<()> {
    let mut numbers = list_numbers(data, suffix)?;
    numbers.retain(|number| should_remove(*number));
    for number in &numbers {
        data.remove_file(&format_name(*number, suffix))?;
    }
    if numbers.is_empty() {
        Ok(())
    } else {
        data.sync_directory()
    }
}

/// Durably makes the synced file `name` the complete snapshot of `height`. A newer discarded one
/// stays, because its intact chunks may be the only copies.
pub(super) fn publish_snapshot(
    data: &dyn FileSystem,
    name: &str,
    height: Height,
) -> StorageResult<()> {
    data.rename_file(name, &format_name(height.0, SNAPSHOT_SUFFIX))?;
    data.sync_directory()?;
    remove_files(data, DISCARDED_SUFFIX, |other| other <= height.0)
}

/// Durably prevents the snapshot at `height` from loading.
pub fn discard_snapshot(data: &dyn FileSystem, height: u64) -> StorageResult<()> {
    let name = format_name(height, SNAPSHOT_SUFFIX);
    data.rename_file(&name, &format_name(height, DISCARDED_SUFFIX))?;
    data.sync_directory()
}

/// Durably prevents all snapshots from loading. State sync may still reuse their chunks.
pub fn discard_snapshots(context: &LedgerContext) -> LedgerResult<()> {
    for height in list_numbers(&*context.data, SNAPSHOT_SUFFIX)? {
        discard_snapshot(&*context.data, height)?;
    }
    Ok(())
}
