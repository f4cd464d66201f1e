//! The last document that this operator has endorsed or applied, kept beside the key share.

use vidalia_storage::{
    FileSystem, StorageResult, ignore_corruption, read_atomic_file, write_atomic_file,
};
use vidalia_types::{RegistryId, RestartDocument};

const FILE_NAME: &str = "restart.public";
const FORMAT_VERSION: u32 = 1;

/// A file that is corrupt or of another registry counts as absent.
pub(crate) fn read_restart_record(
    secrets: &dyn FileSystem,
    registry_id: RegistryId,
) -> StorageResult<Option<RestartDocument>> {
    let document = ignore_corruption(read_atomic_file(secrets, FILE_NAME, FORMAT_VERSION))?;
    Ok((document.flatten())
        .filter(|document: &RestartDocument| document.registry_id == registry_id))
}

pub(super) fn write_restart_record(
    secrets: &dyn FileSystem,
    document: &RestartDocument,
) -> StorageResult<()> {
    write_atomic_file(secrets, FILE_NAME, FORMAT_VERSION, document)
}
