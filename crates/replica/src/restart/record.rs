//! The last document that this operator has endorsed or applied, kept beside the key share.

use vidalia_storage::{
    FileSystem, StorageError, StorageResult, read_atomic_file, write_atomic_file,
};
use vidalia_types::{RegistryId, RestartDocument};

use crate::WitnessStore;

const FILE_NAME: &str = "restart.public";
const FORMAT_VERSION: u32 = 2;

/// A file of another registry counts as absent. A corrupt one is an error, because an operator that
/// forgets an endorsement can sign the abandoned chain.
pub fn read_restart_record(
    secrets: &dyn FileSystem,
    registry_id: RegistryId,
) -> StorageResult<Option<RestartDocument>> {
    let add_remedy = |error| match error {
        StorageError::Corrupt { name, reason } => StorageError::from_corruption(
            name,
            format_args!(
                "{reason}; replace it with the {FILE_NAME} of an operator that has endorsed or applied the latest restart document"
            ),
        ),
        error => error,
    };
    let document = match read_atomic_file(secrets, FILE_NAME, FORMAT_VERSION) {
        Err(StorageError::Version { actual: 1, .. }) => read_version_1(secrets),
        result => result,
    };
    let document = document.map_err(add_remedy)?;
    Ok(document.filter(|document: &RestartDocument| document.registry_id == registry_id))
}

fn read_version_1(secrets: &dyn FileSystem) -> StorageResult<Option<RestartDocument>> {
    let fields = read_atomic_file(secrets, FILE_NAME, 1)?;
    Ok(fields.map(|fields| {
        let mut document = RestartDocument::default();
        (
            document.registry_id,
            document.epoch,
            document.number,
            document.base_height,
            document.base_hash,
            document.timestamp_ms,
            document.lost_height,
            document.excluded_periods,
        ) = fields;
        document
    }))
}

pub(crate) fn write_restart_record(
    secrets: &dyn FileSystem,
    witness: &dyn WitnessStore,
    document: &RestartDocument,
) -> StorageResult<()> {
    write_atomic_file(secrets, FILE_NAME, FORMAT_VERSION, document)?;
    witness.update_record(&|record| record.restart_document = Some(document.clone()))?;
    Ok(())
}
