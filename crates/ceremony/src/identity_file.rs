//! The file that holds an operator's identity key and vote key.

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_crypto::Scalar;
use vidalia_storage::{FileSystem, StorageError, StorageResult, read_atomic_file};
use vidalia_types::OperatorIdentity;

use crate::{
    CeremonyError,
    key_files::{FOREIGN_PREFIX, evict_cached_pages, rename_with_prefix, replace_secret_file},
    key_ring::Secret,
};

pub const IDENTITY_FILE: &str = "identity.secret";
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct IdentityFile {
    pub identity: OperatorIdentity,
    pub identity_seed: Secret,
    pub vote_key: Secret,
}

impl IdentityFile {
    pub fn find_file(directory: &dyn FileSystem) -> StorageResult<Option<Self>> {
        read_atomic_file(directory, IDENTITY_FILE, FORMAT_VERSION)
    }

    pub fn read_from(directory: &dyn FileSystem) -> Result<Self, CeremonyError> {
        Self::find_file(directory)?
            .ok_or_else(|| CeremonyError::MissingSecrets(directory.get_location()))
    }

    /// Makes the file durably equal to `self`. It keeps another operator's file under a new name.
    pub fn store_file(&self, directory: &dyn FileSystem) -> StorageResult<()> {
        evict_cached_pages(directory, IDENTITY_FILE);
        match Self::find_file(directory) {
            Ok(Some(stored)) if stored == *self => return Ok(()),
            Ok(Some(stored)) if stored.identity != self.identity => {
                rename_with_prefix(directory, IDENTITY_FILE, FOREIGN_PREFIX)?;
            }
            Ok(_) => {}
            Err(error @ StorageError::Version { .. }) => return Err(error),
            Err(error) => tracing::warn!(%error, "rewriting the identity secrets"),
        }
        replace_secret_file(directory, IDENTITY_FILE, FORMAT_VERSION, self)
    }

    /// Replaces the vote key with a public constant, so that the disk of an operator that has left
    /// cannot certify blocks of its past epochs. Returns whether that changed it.
    pub fn erase_vote_key(&mut self) -> bool {
        std::mem::replace(&mut self.vote_key, create_erased_key()) != create_erased_key()
    }

    pub fn is_vote_key_erased(&self) -> bool {
        self.vote_key == create_erased_key()
    }
}

fn create_erased_key() -> Secret {
    Secret::new(&Scalar::from_u64(1).to_bytes())
}
