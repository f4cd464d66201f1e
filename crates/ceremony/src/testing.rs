//! Support for simulations that skip the arithmetic of key generation.

use vidalia_crypto::BlsSecretKey;
use vidalia_governance::CeremonyId;
use vidalia_storage::{FileSystem, StorageResult};
use vidalia_types::OperatorIdentity;

use crate::key_files::KeyFile;

/// Adds `share` to the secrets of `identity`, as if it had been decrypted in `ceremony`.
pub fn install_share(
    directory: &dyn FileSystem,
    identity: &OperatorIdentity,
    ceremony: CeremonyId,
    share: &BlsSecretKey,
) -> StorageResult<()> {
    let mut file = KeyFile::read_newest(directory, identity)?;
    file.ring.add_share(ceremony, share);
    file.generation += 1;
    file.store_copies(directory).map(drop)
}
