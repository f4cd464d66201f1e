//! The check of a directory of release 0.2.0 before its upgrade (`docs/protocol/versions.md`).
//!
//! That release ends an epoch by a commit alone, and keeps the next committee in `successor.public`,
//! so that no restart document abandons a final block from which that committee signs. This release
//! has no such rule, so it must not take over a pending change of members.

use std::collections::BTreeSet;

use borsh::BorshDeserialize;
use vidalia_replica::read_known_peers;
use vidalia_storage::{
    FileFormat, FileSystem, HEADER_BYTES, StorageError, StorageResult, ignore_corruption,
    read_atomic_file, strip_checksum,
};
use vidalia_types::{Committee, Epoch, OperatorId, RegistryId};

const FILE_NAME: &str = "successor.public";
const FORMAT: FileFormat = FileFormat {
    magic: *b"VDLSUCCR",
    version: 2,
};

/// Why this release does not use a `secrets_directory`.
#[derive(Debug, thiserror::Error)]
pub(crate) enum UpgradeError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(
        "{FILE_NAME} names a pending change of members to epoch {0}. Run the earlier release until that change is complete or cancelled. Only if the other members already run this release, delete the file"
    )]
    PendingChange(Epoch),
}

/// Returns the epoch that the recorded change of members starts, unless it was cancelled. No vote
/// rests on a torn record.
fn read_next_epoch(secrets: &dyn FileSystem) -> StorageResult<Option<(RegistryId, Epoch)>> {
    let Some(file) = secrets.open_file(FILE_NAME)? else {
        return Ok(None);
    };
    let bytes = file.read_all()?;
    if !bytes.starts_with(&FORMAT.magic) {
        let content: Option<(_, Option<Committee>)> = read_atomic_file(secrets, FILE_NAME, 1)?;
        return Ok(content.and_then(|(id, committee)| Some((id, committee?.epoch))));
    }
    FORMAT.check_header(FILE_NAME, &bytes)?;
    let content: Option<(_, _, BTreeSet<OperatorId>)> = strip_checksum(&bytes[HEADER_BYTES..])
        .and_then(|mut content| BorshDeserialize::deserialize(&mut content).ok());
    Ok(content.and_then(|(id, epoch, members)| (!members.is_empty()).then_some((id, epoch))))
}

/// Checks that `secrets` record no change of members to an epoch that the operator has not reached.
/// It writes nothing.
pub(crate) fn check_pending_change(
    secrets: &dyn FileSystem,
    registry_id: RegistryId,
) -> Result<(), UpgradeError> {
    let record = ignore_corruption(read_next_epoch(secrets))?.flatten();
    let Some((_, next_epoch)) = record.filter(|(id, _)| *id == registry_id) else {
        return Ok(());
    };
    let known = read_known_peers(secrets)?.filter(|(id, _)| *id == registry_id);
    match known.and_then(|(_, peers)| peers.committee) {
        Some(committee) if committee.epoch >= next_epoch => Ok(()),
        _ => Err(UpgradeError::PendingChange(next_epoch)),
    }
}

/// Removes a record that has passed `check_pending_change`, which would otherwise look pending
/// after a loss of `committee.public`.
pub(crate) fn remove_finished_change(secrets: &dyn FileSystem) -> StorageResult<()> {
    match secrets.open_file(FILE_NAME)? {
        Some(_) => secrets.remove_file(FILE_NAME),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use vidalia_storage::{MemoryFileSystem, replace_file};

    use super::*;

    #[test]
    fn refuse_only_intact_record_of_the_own_registry_in_both_format_versions() {
        for bytes in [
            &include_bytes!("../../vidalia/tests/fixtures/successor.public")[..],
            include_bytes!("../../vidalia/tests/fixtures/successor-2.public"),
        ] {
            let secrets = MemoryFileSystem::new();
            replace_file(&secrets, FILE_NAME, |file| file.append(bytes)).unwrap();
            let check_registry = |byte| check_pending_change(&secrets, RegistryId([byte; 32]));
            let result = check_registry(7);
            assert!(matches!(result, Err(UpgradeError::PendingChange(Epoch(2)))));
            check_registry(8).unwrap();
            assert!(secrets.flip_bit(FILE_NAME, 400));
            check_registry(7).unwrap();
        }
    }
}
