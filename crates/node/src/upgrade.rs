//! The check of a directory of release 0.2.0 before its upgrade (`docs/protocol/versions.md`).
//!
//! That release ends an epoch by a commit alone, and keeps the next committee in `successor.public`,
//! so that no restart document abandons a final block from which that committee signs. This release
//! has no such rule, so it must not take over a pending change of members. A change is pending from
//! its approval until the next committee has signed: a member that has missed such a final block
//! fetches it only from a quorum of the previous committee.

use std::{collections::BTreeSet, sync::Arc};

use borsh::BorshDeserialize;
use vidalia_replica::{SignedBlockFile, read_known_peers};
use vidalia_storage::{
    FileFormat, FileSystem, HEADER_BYTES, StorageError, StorageResult, ignore_corruption,
    read_atomic_file, strip_checksum,
};
use vidalia_types::{Committee, Epoch, OperatorId, RegistryId};

const FILE_NAME: &str = "successor.public";
/// Only release 0.2.0 writes this file, and the first start of a later one removes it.
pub(crate) const ORIGIN_FILE: &str = "origin.public";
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
    #[error(
        "committee.public names a pending change of members to epoch {0}. Run the earlier release until this operator signs in that epoch, or the change is cancelled. Only if the other members already run this release, or the registry has halted, delete {ORIGIN_FILE}"
    )]
    UnfinishedChange(Epoch),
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

/// Checks that a directory of release 0.2.0 has no approved newcomer, and that `operator` has signed
/// in the epoch that it has reached. It writes nothing.
pub(crate) fn check_unfinished_change(
    secrets: Arc<dyn FileSystem>,
    registry_id: RegistryId,
    operator: OperatorId,
) -> Result<(), UpgradeError> {
    if secrets.open_file(ORIGIN_FILE)?.is_none() {
        return Ok(());
    }
    let known = read_known_peers(&*secrets)?.filter(|(id, _)| *id == registry_id);
    let Some((committee, incoming)) =
        known.and_then(|(_, peers)| Some((peers.committee?, peers.incoming)))
    else {
        return Ok(());
    };
    if !incoming.is_empty() {
        return Err(UpgradeError::UnfinishedChange(committee.epoch.get_next()));
    }
    let signed = SignedBlockFile::open(secrets, registry_id)?;
    let has_signed =
        signed.check_integrity().is_err() || signed.get_block().epoch >= committee.epoch;
    match has_signed || committee.find_index(operator).is_none() {
        true => Ok(()),
        false => Err(UpgradeError::UnfinishedChange(committee.epoch)),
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
    use vidalia_storage::{MemoryFileSystem, replace_file, write_atomic_file};
    use vidalia_types::{BlockHash, BlsPublicKey, Height};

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

    #[test]
    fn refuse_release_0_2_0_with_a_newcomer_or_before_the_first_signature_of_an_epoch() {
        let genesis = vidalia_governance::testing::derive_genesis(5);
        let registry_id = genesis.compute_registry_id();
        let committee = Committee {
            epoch: Epoch(2),
            members: genesis.operators[..4].to_vec(),
        };
        for (peer_count, signed_epoch, expected) in [(4, 2, None), (5, 2, Some(3)), (4, 1, Some(2))]
        {
            let secrets = Arc::new(MemoryFileSystem::new());
            let peers = (&genesis.operators[..peer_count], &genesis.operators[..0]);
            let epoch = Some((&committee, Height(1), BlockHash::default()));
            let content = (registry_id, 0_u64, BlsPublicKey::default(), peers, epoch);
            write_atomic_file(&*secrets, "committee.public", 2, &content).unwrap();
            let mut file = SignedBlockFile::open(secrets.clone(), registry_id).unwrap();
            let mut block = file.get_block();
            (block.height, block.epoch) = (Height(1), Epoch(signed_epoch));
            file.start_write(block).run().unwrap();
            let check_directory =
                || check_unfinished_change(secrets.clone(), registry_id, OperatorId(0));
            check_directory().unwrap();
            secrets.create_file(ORIGIN_FILE).unwrap();
            let actual = check_directory().err().map(|error| error.to_string());
            let expected =
                expected.map(|epoch| UpgradeError::UnfinishedChange(Epoch(epoch)).to_string());
            assert_eq!(actual, expected);
        }
    }
}
