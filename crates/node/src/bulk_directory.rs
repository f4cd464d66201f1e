//! The adoption of a separate bulk directory: the files that move there, and the two that tie it
//! to its registry and to the data directory.

use std::cmp::Ordering;

use vidalia_history::INDEX_PREFIX;
use vidalia_ledger::LedgerContext;
use vidalia_replica::SIGNED_STATE_PREFIX;
use vidalia_storage::{
    FileSystem, MANIFEST_PREFIX, StorageResult, TEMPORARY_SUFFIX, TERMS_PREFIX,
    format_manifest_name, ignore_corruption, move_file, move_intact_file, parse_file_number,
    read_atomic_file, salvage_file, write_atomic_file,
};
use vidalia_types::RegistryId;

use crate::directory_marker::PathRecord;

/// In a separate bulk directory: the id of its registry.
const REGISTRY_FILE: &str = "registry-id";
/// In the data directory: the last path of the separate bulk directory.
pub(crate) const BULK_PATH_FILE: &str = "bulk-directory";
const FORMAT_VERSION: u32 = 1;

pub(crate) fn is_bulk_separate(context: &LedgerContext) -> bool {
    context.data.get_location() != context.bulk.get_location()
}

/// Returns the registry of `directory`, unless its marker is missing or corrupt.
pub(crate) fn read_registry_marker(
    directory: &dyn FileSystem,
) -> StorageResult<Option<RegistryId>> {
    Ok(ignore_corruption(read_atomic_file(directory, REGISTRY_FILE, FORMAT_VERSION))?.flatten())
}

fn get_path_record(context: &LedgerContext) -> PathRecord<'_> {
    PathRecord {
        directory: &*context.data,
        name: BULK_PATH_FILE,
    }
}

/// Returns the path of the separate bulk directory that the data directory was used with, if the
/// configured one has none of its files.
pub(crate) fn find_missing_bulk_path(context: &LedgerContext) -> StorageResult<Option<String>> {
    let marker_prefixes = [REGISTRY_FILE, TERMS_PREFIX, MANIFEST_PREFIX];
    get_path_record(context).find_missing_path(&*context.bulk, &marker_prefixes)
}

/// Compares the content of the files `name` in the data and the bulk directory. Returns
/// `None` unless one is a prefix of the other.
fn compare_copies(context: &LedgerContext, name: &str) -> StorageResult<Option<Ordering>> {
    let [own, other] = [&context.data, &context.bulk].map(|directory| {
        (directory.open_file(name)?).map_or(Ok(Vec::new()), |file| salvage_file(&*file))
    });
    let (own, other) = (own?, other?);
    Ok((own.starts_with(&other) || other.starts_with(&own)).then(|| own.len().cmp(&other.len())))
}

/// Returns the names that start with `prefix` in a separate data directory, except temporary ones.
fn list_misplaced_files(context: &LedgerContext, prefix: &str) -> StorageResult<Vec<String>> {
    let mut names = context.data.list_files_with_prefix(prefix)?;
    names.retain(|name| is_bulk_separate(context) && !name.ends_with(TEMPORARY_SUFFIX));
    Ok(names)
}

/// Returns the name of a terms file of which the two directories have conflicting copies.
pub(crate) fn find_ambiguous_terms(context: &LedgerContext) -> StorageResult<Option<String>> {
    for name in list_misplaced_files(context, TERMS_PREFIX)? {
        if context.bulk.open_file(&name)?.is_some() && compare_copies(context, &name)?.is_none() {
            return Ok(Some(name));
        }
    }
    Ok(None)
}

/// Gives the manifest file `name` of the data directory a number that neither directory uses.
fn renumber_manifest(context: &LedgerContext, name: &str) -> StorageResult<String> {
    let mut names = context.data.list_files_with_prefix(MANIFEST_PREFIX)?;
    names.extend(context.bulk.list_files_with_prefix(MANIFEST_PREFIX)?);
    let numbers = (names.iter()).filter_map(|name| parse_file_number(name, MANIFEST_PREFIX, ""));
    let new_name = format_manifest_name(numbers.max().unwrap_or(0) + 1);
    context.data.rename_file(name, &new_name)?;
    Ok(new_name)
}

/// An unreadable file stays. The log then reports its history as damaged, and repeats the move.
fn move_manifest(context: &LedgerContext, name: &str) -> StorageResult<()> {
    let result = move_intact_file(&*context.data, &*context.bulk, name);
    ignore_corruption(
        result.inspect_err(|error| tracing::warn!(%error, "cannot move a manifest file")),
    )
    .map(drop)
}

/// Moves the files that were written before `bulk_directory` was set. Either directory may have
/// the older of two copies, so the longer terms file and both manifest files are kept.
/// `find_ambiguous_terms` must have found nothing.
pub(crate) fn move_to_bulk_directory(context: &LedgerContext) -> StorageResult<()> {
    let (data, bulk) = (&*context.data, &*context.bulk);
    for prefix in [
        TERMS_PREFIX,
        MANIFEST_PREFIX,
        INDEX_PREFIX,
        SIGNED_STATE_PREFIX,
    ] {
        (data.list_files_with_prefix(prefix)?.iter())
            .filter(|name| is_bulk_separate(context) && name.ends_with(TEMPORARY_SUFFIX))
            .try_for_each(|name| data.remove_file(name))?;
        for name in list_misplaced_files(context, prefix)? {
            tracing::info!(name, "moving a file to bulk_directory");
            let order = match bulk.open_file(&name)? {
                None => Some(Ordering::Greater),
                Some(_) if [INDEX_PREFIX, SIGNED_STATE_PREFIX].contains(&prefix) => {
                    Some(Ordering::Equal)
                }
                Some(_) => compare_copies(context, &name)?,
            };
            match order {
                Some(Ordering::Greater) if prefix == MANIFEST_PREFIX => {
                    move_manifest(context, &name)?
                }
                Some(Ordering::Greater) => move_file(data, bulk, &name)?,
                Some(_) => bulk
                    .sync_directory()
                    .and_then(|()| data.remove_file(&name))?,
                None => move_manifest(context, &renumber_manifest(context, &name)?)?,
            }
        }
    }
    Ok(())
}

/// Writes both files if the bulk directory is separate, and otherwise removes the path.
pub(crate) fn write_markers(context: &LedgerContext) -> StorageResult<()> {
    let (data, bulk) = (&*context.data, &*context.bulk);
    if !is_bulk_separate(context) {
        return data.remove_file(BULK_PATH_FILE);
    }
    if read_registry_marker(bulk)?.is_none() {
        let registry_id = context.genesis.compute_registry_id();
        write_atomic_file(bulk, REGISTRY_FILE, FORMAT_VERSION, &registry_id)?;
    }
    get_path_record(context).store_path(bulk)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::log_fixtures::Disks;

    fn build_context(disks: &Disks) -> LedgerContext {
        LedgerContext {
            genesis: Arc::new(vidalia_governance::testing::derive_genesis(4)),
            data: Arc::new(disks.data.clone()),
            bulk: Arc::new(disks.bulk.clone()),
        }
    }

    #[test]
    fn remove_unfinished_files_that_predate_the_bulk_directory() {
        let disks = Disks::default();
        for prefix in [INDEX_PREFIX, TERMS_PREFIX] {
            disks
                .data
                .create_file(&format!("{prefix}0{TEMPORARY_SUFFIX}"))
                .unwrap();
        }
        let mut context = build_context(&disks);
        context.bulk = context.data.clone();
        for (context, expected_count) in [(context, 2), (build_context(&disks), 0)] {
            move_to_bulk_directory(&context).unwrap();
            assert_eq!(disks.data.list_files().unwrap().len(), expected_count);
        }
    }

    #[test]
    fn start_with_a_new_bulk_directory_despite_an_unreadable_manifest() {
        let (disks, name) = (Disks::default(), format_manifest_name(0));
        let context = build_context(&disks);
        let file = disks.data.create_file(&name).unwrap();
        file.append(&[1; 1_024]).unwrap();
        disks.data.make_sector_unreadable(&name, 0);
        let result = move_to_bulk_directory(&context);
        file.write_at(0, &[1; 1_024]).unwrap();
        move_to_bulk_directory(&context).unwrap();
        let moved = disks.bulk.open_file(&name).unwrap().unwrap();
        assert_eq!(moved.read_all().unwrap(), [1; 1_024]);
        result.unwrap();
    }
}
