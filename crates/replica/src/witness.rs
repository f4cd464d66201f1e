//! The witness: a copy of what the operator has voted, signed and endorsed, which outlasts a restore
//! of its disks but no reboot (`docs/protocol/witness.md`).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_guard::SignedBlock;
use vidalia_storage::{FileSystem, StorageResult};
use vidalia_types::{RegistryId, RestartDocument, SafetyState};

use crate::{
    SignedBlockFile,
    restart::{read_restart_record, write_restart_record},
};

/// The content of a witness. The default stands for a missing one.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WitnessRecord {
    /// Unknown between `init` and the first use.
    pub registry_id: Option<RegistryId>,
    /// Whether the other fields, or else the disks, cover all that the operator has released.
    pub is_confirmed: bool,
    /// The Unix time at which the witness was found missing. No forgotten share is later.
    pub missing_since_ms: Option<u64>,
    pub signed_block: SignedBlock,
    pub restart_document: Option<RestartDocument>,
    pub vote_state: Option<SafetyState>,
    /// The confirmed protocol time minus the machine's uptime, modulo 2^64.
    pub clock_origin_ms: Option<u64>,
}

impl WitnessRecord {
    /// Returns the record of an operator whose keys have just been created.
    pub fn for_new_operator() -> Self {
        Self {
            is_confirmed: true,
            vote_state: Some(SafetyState::default()),
            ..Self::default()
        }
    }

    /// Takes over `block` and `document` where they are later, for the operator in `registry_id`.
    fn merge_files(
        &mut self,
        registry_id: RegistryId,
        block: SignedBlock,
        document: &Option<RestartDocument>,
    ) {
        if self.registry_id.is_some_and(|id| id != registry_id) {
            *self = Self::default();
        }
        self.registry_id = Some(registry_id);
        let get_order = |block: &SignedBlock| (block.get_restart_id(), block.height);
        self.signed_block = std::cmp::max_by_key(self.signed_block, block, get_order);
        let get_id =
            |document: &Option<RestartDocument>| document.as_ref().map(RestartDocument::get_id);
        if get_id(document) > get_id(&self.restart_document) {
            self.restart_document.clone_from(document);
        }
    }
}

/// The storage of a witness. The node and the administrator's commands use it at the same time.
pub trait WitnessStore: Send + Sync {
    /// Applies `edit` atomically, and returns the result.
    fn update_record(&self, edit: &dyn Fn(&mut WitnessRecord)) -> StorageResult<WitnessRecord>;
}

/// A witness in memory.
impl WitnessStore for parking_lot::Mutex<WitnessRecord> {
    fn update_record(&self, edit: &dyn Fn(&mut WitnessRecord)) -> StorageResult<WitnessRecord> {
        let mut record = self.lock();
        edit(&mut record);
        Ok(record.clone())
    }
}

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

/// Opens `signed-block.public` at Unix time `now_ms`. That file, `restart.public` and the returned
/// record then all have the later of what the witness and the files had.
pub(crate) fn reconcile_witness(
    secrets: &Arc<dyn FileSystem>,
    witness: &Arc<dyn WitnessStore>,
    registry_id: RegistryId,
    now_ms: u64,
) -> StorageResult<(SignedBlockFile, WitnessRecord)> {
    let mut file = SignedBlockFile::open(secrets.clone(), registry_id)?;
    let document = read_restart_record(&**secrets, registry_id)?;
    let record = witness.update_record(&|record| {
        record.merge_files(registry_id, file.get_block(), &document);
        // An earlier clock may have been ahead.
        let since_ms = record.missing_since_ms.unwrap_or(now_ms).min(now_ms);
        record.missing_since_ms = (!record.is_confirmed).then_some(since_ms);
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
