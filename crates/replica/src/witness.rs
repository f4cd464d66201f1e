//! Brings the witness and the files beside the key share into agreement.

use std::sync::Arc;

use vidalia_guard::SignedBlock;
use vidalia_storage::{FileSystem, StorageResult};
use vidalia_types::RegistryId;

use crate::{
    SignedBlockFile, WitnessRecord, WitnessStore,
    restart::{read_restart_record, write_restart_record},
};

/// Confirms the operator of `secrets` on its administrator's word that no disk was rolled back. It
/// may be running. Returns its signed block, and whether it was unconfirmed.
pub fn accept_secrets(
    secrets: &Arc<dyn FileSystem>,
    witness: &dyn WitnessStore,
    registry_id: RegistryId,
) -> StorageResult<(SignedBlock, bool)> {
    let file = SignedBlockFile::open(secrets.clone(), registry_id)?;
    let document = read_restart_record(&**secrets, registry_id)?;
    let record = witness
        .update_record(&|record| record.merge_files(registry_id, file.get_block(), &document))?;
    if !record.is_confirmed {
        file.check_integrity()?;
        witness.update_record(&|record| record.is_confirmed = true)?;
    }
    Ok((record.signed_block, !record.is_confirmed))
}

/// Opens `signed-block.public`. That file, `restart.public` and the returned
/// record then all have the later of what the witness and the files had.
pub(crate) fn reconcile_witness(
    secrets: &Arc<dyn FileSystem>,
    witness: &Arc<dyn WitnessStore>,
    registry_id: RegistryId,
) -> StorageResult<(SignedBlockFile, WitnessRecord)> {
    let mut file = SignedBlockFile::open(secrets.clone(), registry_id)?;
    let document = read_restart_record(&**secrets, registry_id)?;
    let record = witness.update_record(&|record| {
        record.merge_files(registry_id, file.get_block(), &document);
    })?;
    file.witness = Some(witness.clone());
    if record.signed_block != file.get_block()
        || (record.is_confirmed && file.check_integrity().is_err())
    {
        tracing::warn!(height = %record.signed_block.height, "restoring signed-block.public from the witness");
        file.replace_block(record.signed_block)?;
    }
    if let Some(later) =
        (record.restart_document.as_ref()).filter(|later| Some(*later) != document.as_ref())
    {
        write_restart_record(&**secrets, &**witness, later)?;
    }
    Ok((file, record))
}
