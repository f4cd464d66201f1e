//! An operator's secrets, encrypted to its administrator's offline key (`docs/consortium.md#escrow`).
//!
//! The cipher is HPKE (RFC 9180) in base mode with X25519, HKDF-SHA256 and ChaCha20-Poly1305. A
//! file's name derives from the public names of its secrets, so a write never replaces another ring.

use borsh::{BorshDeserialize, BorshSerialize};
use hpke::{
    Deserializable, HpkeError, Kem, OpModeR, OpModeS, Serializable,
    aead::{AeadTag, ChaCha20Poly1305},
    kdf::HkdfSha256,
    kem::X25519HkdfSha256,
};
use rand_core::CryptoRng;
use vidalia_storage::{
    FileSystem, StorageError, StorageResult, ignore_corruption, read_atomic_file, write_atomic_file,
};
use vidalia_types::{EscrowPublicKey, OperatorId, OperatorIdentity, decode, hash_value};
use zeroize::Zeroizing;

use crate::{
    CeremonyError,
    identity_file::IdentityFile,
    key_files::{KeyFile, evict_cached_pages},
    key_ring::KeyRing,
};

const FORMAT_VERSION: u32 = 1;
const DOMAIN: &str = "vidalia/escrow/v1";
const SUFFIX: &str = ".escrow";
/// Number of hex digits of each of the two identifiers in a file's name.
const NAME_DIGIT_COUNT: usize = 16;

type PrivateKey = <X25519HkdfSha256 as Kem>::PrivateKey;

/// The offline key that decrypts escrow files.
pub struct EscrowKey {
    private_key: PrivateKey,
    pub public_key: EscrowPublicKey,
}

impl EscrowKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let (private_key, public_key) = X25519HkdfSha256::derive_keypair(seed);
        Self {
            private_key,
            public_key: EscrowPublicKey(public_key.to_bytes().into()),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Ciphertext {
    recipient: EscrowPublicKey,
    encapsulated_key: [u8; 32],
    tag: [u8; 16],
    bytes: Vec<u8>,
}

/// The plaintext of an escrow file.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct EscrowedSecrets {
    pub(crate) identity_file: IdentityFile,
    pub(crate) ring: KeyRing,
}

/// Returns the start of the names of all files of `identity`. Operators can share a directory.
pub fn format_escrow_stem(identity: &OperatorIdentity) -> String {
    let key = identity.identity_key.to_string();
    format!("operator-{}-{key:.NAME_DIGIT_COUNT$}", identity.id)
}

/// Returns the start of the names of the encrypted files of `identity`.
pub(crate) fn format_prefix(identity: &OperatorIdentity) -> String {
    format!("{}-", format_escrow_stem(identity))
}

impl EscrowedSecrets {
    pub fn get_identity(&self) -> &OperatorIdentity {
        &self.identity_file.identity
    }

    /// Returns the number of key shares and decryption keys.
    pub fn count_secrets(&self) -> usize {
        self.ring.count_secrets()
    }

    /// Makes `directory` hold a file of these secrets for `recipient`, and returns its name.
    pub(crate) fn store_file(
        &self,
        directory: &dyn FileSystem,
        recipient: EscrowPublicKey,
        rng: &mut impl CryptoRng,
    ) -> StorageResult<String> {
        let id = hash_value(DOMAIN, &(recipient, self.ring.list_public_names())).to_string();
        let prefix = format_prefix(self.get_identity());
        let name = format!("{prefix}{id:.NAME_DIGIT_COUNT$}{SUFFIX}");
        evict_cached_pages(directory, &name);
        match read_ciphertext(directory, &name)? {
            // A killed process may have renamed the file without making the rename durable.
            Some(_) => directory.sync_directory()?,
            None => {
                let ciphertext = (self.encrypt_secrets(recipient, rng)).map_err(|error| {
                    let cause =
                        std::io::Error::other(format!("invalid escrow_public_key: {error}"));
                    StorageError::from_io("encrypt", &name, cause)
                })?;
                write_atomic_file(directory, &name, FORMAT_VERSION, &ciphertext)?
            }
        }
        Ok(name)
    }

    fn encrypt_secrets(
        &self,
        recipient: EscrowPublicKey,
        rng: &mut impl CryptoRng,
    ) -> Result<Ciphertext, HpkeError> {
        // The exact capacity prevents a reallocation, which would leave a copy in freed memory.
        let length = borsh::object_length(self).expect("the length fits a usize");
        let mut bytes = Zeroizing::new(Vec::with_capacity(length));
        (self.serialize(&mut *bytes)).expect("a write to a Vec succeeds");
        let (encapsulated_key, tag) = hpke::single_shot_seal_inout_detached_with_rng::<
            ChaCha20Poly1305,
            HkdfSha256,
            X25519HkdfSha256,
        >(
            &OpModeS::Base,
            &Deserializable::from_bytes(&recipient.0)?,
            DOMAIN.as_bytes(),
            bytes.as_mut_slice().into(),
            &[],
            rng,
        )?;
        Ok(Ciphertext {
            recipient,
            encapsulated_key: encapsulated_key.to_bytes().into(),
            tag: tag.to_bytes().into(),
            bytes: bytes.to_vec(),
        })
    }
}

/// Returns `None` if `name` is missing or corrupt.
fn read_ciphertext(directory: &dyn FileSystem, name: &str) -> StorageResult<Option<Ciphertext>> {
    Ok(ignore_corruption(read_atomic_file(directory, name, FORMAT_VERSION))?.flatten())
}

fn decrypt_secrets(ciphertext: Ciphertext, key: &EscrowKey) -> Option<EscrowedSecrets> {
    let mut bytes = Zeroizing::new(ciphertext.bytes);
    hpke::single_shot_open_inout_detached::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
        &OpModeR::Base,
        &key.private_key,
        &Deserializable::from_bytes(&ciphertext.encapsulated_key).ok()?,
        DOMAIN.as_bytes(),
        bytes.as_mut_slice().into(),
        &[],
        &AeadTag::from_bytes(&ciphertext.tag).ok()?,
    )
    .ok()?;
    decode(&bytes).ok()
}

/// Returns whether `directory` has a file of `identity` that is encrypted to `recipient`.
pub fn has_escrow_file(
    directory: &dyn FileSystem,
    identity: &OperatorIdentity,
    recipient: EscrowPublicKey,
) -> StorageResult<bool> {
    for name in directory.list_files_with_prefix(&format_prefix(identity))? {
        if name.ends_with(SUFFIX)
            && read_ciphertext(directory, &name)?.is_some_and(|file| file.recipient == recipient)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the name and the content of each file in `directory` that `key` decrypts.
pub fn read_escrow_files(
    directory: &dyn FileSystem,
    key: &EscrowKey,
) -> StorageResult<Vec<(String, EscrowedSecrets)>> {
    decrypt_files(directory, directory.list_files()?, key)
}

fn decrypt_files(
    directory: &dyn FileSystem,
    names: Vec<String>,
    key: &EscrowKey,
) -> StorageResult<Vec<(String, EscrowedSecrets)>> {
    let mut files = Vec::new();
    for name in names {
        if name.ends_with(SUFFIX)
            && let Some(ciphertext) = read_ciphertext(directory, &name)?
            && ciphertext.recipient == key.public_key
            && let Some(secrets) = decrypt_secrets(ciphertext, key)
        {
            files.push((name, secrets));
        }
    }
    Ok(files)
}

/// Adds the secrets of `operator` in the files of `escrow` to the directory `secrets`, whose own
/// secrets stay. Returns the number of files that it has used. The operator must be stopped.
pub fn restore_from_escrow(
    secrets: &dyn FileSystem,
    escrow: &dyn FileSystem,
    operator: OperatorId,
    key: &EscrowKey,
) -> Result<usize, CeremonyError> {
    let own = ignore_corruption(IdentityFile::find_file(secrets))?.flatten();
    // Another operator's file in a shared directory may be unreadable.
    let names = escrow.list_files_with_prefix(&format!("operator-{operator}-"))?;
    let mut files = decrypt_files(escrow, names, key)?;
    files.retain(|(_, file)| {
        file.get_identity().id == operator
            && (own.as_ref()).is_none_or(|own| own.identity == *file.get_identity())
    });
    let location = escrow.get_location();
    let Some((_, first)) = files.first() else {
        return Err(CeremonyError::MissingEscrow(location, operator));
    };
    if (files.iter()).any(|(_, file)| file.get_identity() != first.get_identity()) {
        return Err(CeremonyError::AmbiguousEscrow(location, operator));
    }
    let mut key_file = KeyFile::read_newest(secrets, first.get_identity())?;
    key_file.store_copies(secrets)?;
    for (_, file) in &files {
        key_file.ring.add_secrets(file.ring.clone());
    }
    key_file.generation += 1;
    key_file.store_copies(secrets)?;
    (own.as_ref().unwrap_or(&first.identity_file)).store_file(secrets)?;
    Ok(files.len())
}
