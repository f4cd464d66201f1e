//! The two files that tie a separate bulk directory to its registry and to the data directory.

use vidalia_ledger::LedgerContext;
use vidalia_storage::{
    FileSystem, MANIFEST_PREFIX, StorageResult, TERMS_PREFIX, ignore_corruption, read_atomic_file,
    salvage_file, write_atomic_file,
};
use vidalia_types::RegistryId;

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

fn read_bulk_path(data: &dyn FileSystem) -> StorageResult<Option<String>> {
    Ok(ignore_corruption(read_atomic_file(data, BULK_PATH_FILE, FORMAT_VERSION))?.flatten())
}

/// Returns the path of the separate bulk directory that the data directory was used with, if the
/// configured one has none of its files.
pub(crate) fn find_missing_bulk_path(context: &LedgerContext) -> StorageResult<Option<String>> {
    for prefix in [REGISTRY_FILE, TERMS_PREFIX, MANIFEST_PREFIX] {
        if !context.bulk.list_files_with_prefix(prefix)?.is_empty() {
            return Ok(None);
        }
    }
    read_bulk_path(&*context.data)
}

/// Returns the name of a terms file that both directories have, with different content.
pub(crate) fn find_ambiguous_terms(context: &LedgerContext) -> StorageResult<Option<String>> {
    for name in context.data.list_files_with_prefix(TERMS_PREFIX)? {
        let files = (context.data.open_file(&name)?).zip(context.bulk.open_file(&name)?);
        if let Some((own, other)) = files
            && salvage_file(&*own)? != salvage_file(&*other)?
        {
            return Ok(Some(name));
        }
    }
    Ok(None)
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
    if read_bulk_path(data)? != Some(bulk.get_location()) {
        write_atomic_file(data, BULK_PATH_FILE, FORMAT_VERSION, &bulk.get_location())?;
    }
    Ok(())
}
