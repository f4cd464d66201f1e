//! The secrets that an operator keeps for its whole life.

use rand_core::CryptoRng;
use vidalia_crypto::{BlsSecretKey, SigningKey, prove_possession};
use vidalia_dealing::DecryptionKey;
use vidalia_governance::{sign_identity, validate_identity};
use vidalia_storage::FileSystem;
use vidalia_types::{Epoch, FileVersion, OperatorId, OperatorIdentity, Signature};

use crate::{
    CeremonyError,
    identity_file::{IDENTITY_FILE, IdentityFile},
    key_files::{KEY_FILES, KeyFile},
    key_ring::{KeyRing, Secret},
};

/// An operator's identity and vote keys. They never change, so they can be backed up once.
pub struct OperatorSecrets {
    /// As created; the ledger has the current addresses and encryption key.
    pub identity: OperatorIdentity,
    pub identity_key: SigningKey,
    pub vote_key: BlsSecretKey,
}

impl OperatorSecrets {
    /// Generates an operator's secrets in `directory`, which must hold none, and returns the
    /// public identity.
    pub fn create(
        directory: &dyn FileSystem,
        rng: &mut impl CryptoRng,
        id: OperatorId,
        name: impl Into<String>,
        peer_address: impl Into<String>,
        api_url: impl Into<String>,
    ) -> Result<OperatorIdentity, CeremonyError> {
        for name in [IDENTITY_FILE].into_iter().chain(KEY_FILES) {
            if directory.open_file(name)?.is_some() {
                return Err(CeremonyError::ExistingSecrets(directory.get_location()));
            }
        }
        let identity_key = SigningKey::generate(rng);
        let vote_key = BlsSecretKey::generate(rng);
        let mut key_ring = KeyRing::default();
        let identity = OperatorIdentity {
            format_version: FileVersion,
            id,
            name: name.into(),
            peer_address: peer_address.into(),
            api_url: api_url.into(),
            identity_key: identity_key.get_public_key(),
            vote_key: vote_key.get_public_key(),
            vote_key_proof: prove_possession(&vote_key),
            encryption_key: key_ring.add_decryption_key(
                id,
                Epoch(0),
                &DecryptionKey::generate(rng),
            ),
        };
        validate_identity(&identity)?;
        KeyFile::new(&identity, key_ring).store_copies(directory)?;
        let file = IdentityFile {
            identity,
            identity_seed: Secret::new(&identity_key.get_seed()),
            vote_key: Secret::new(&vote_key.to_bytes()),
        };
        file.store_file(directory)?;
        Ok(file.identity)
    }

    pub fn load(directory: &dyn FileSystem) -> Result<Self, CeremonyError> {
        let file = IdentityFile::read_from(directory)?;
        Ok(Self {
            identity: file.identity,
            identity_key: SigningKey::from_seed(file.identity_seed.get_bytes()),
            vote_key: BlsSecretKey::from_bytes(file.vote_key.get_bytes())
                .ok_or_else(|| CeremonyError::InvalidSecret(directory.get_location()))?,
        })
    }

    /// Returns the epoch of each key share in `directory`.
    pub fn list_share_epochs(
        &self,
        directory: &dyn FileSystem,
    ) -> Result<Vec<Epoch>, CeremonyError> {
        let ring = KeyFile::read_newest(directory, &self.identity)?.ring;
        let (_, ceremonies) = ring.list_public_names();
        Ok(ceremonies.iter().map(|id| id.epoch).collect())
    }

    pub fn sign_identity(&self) -> Signature {
        sign_identity(&self.identity, &self.identity_key)
    }

    /// Checks that these secrets belong to `registered`, an identity in the genesis or the ledger.
    pub fn check_identity(&self, registered: &OperatorIdentity) -> Result<(), CeremonyError> {
        let is_equal = self.identity.identity_key == registered.identity_key
            && self.identity.vote_key == registered.vote_key;
        is_equal
            .then_some(())
            .ok_or(CeremonyError::WrongKeys(registered.id))
    }
}
