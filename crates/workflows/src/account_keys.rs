//! Creation of key files, their binding to an account, and the replacement of an account's keys.

use std::path::Path;

use serde::Serialize;
use vidalia_client::{Client, ProofTarget, RequestSigner, SubmitError, UnsignedRequest};
use vidalia_crypto::SigningKey;
use vidalia_system::{
    files::FileError,
    output_file::{OutputFile, PRIVATE_MODE, list_temporary_files},
};
use vidalia_types::{AccountId, INHERITED_LOCKS_KEY, Operation, PublicKey};
use vidalia_verify::check_account_keys;

use crate::{
    WorkflowError,
    error::Result,
    key_file::{KeySource, StoredKey},
    signers::{
        CommandKey, CommandSigner, EncryptedSeed, SecretReader, SecretRequest, TokenKey,
        TokenSession,
    },
};

/// The public content of a key file.
#[derive(Debug, Serialize)]
pub struct KeyReport {
    pub public_key: PublicKey,
    pub account: Option<AccountId>,
    pub checksummed_account: Option<String>,
    /// See [`StoredKey::get_protection`].
    pub protection: &'static str,
}

/// The account's key other than the one that is bound.
#[derive(Clone, Copy, Debug)]
pub enum OtherKey {
    /// The bound key signs, and the account has this recovery key.
    Recovery(Option<PublicKey>),
    /// The bound key is the recovery key.
    Signing(PublicKey),
}

/// The recovery key of an account after the replacement of its signing key.
#[derive(Clone, Copy, Debug)]
pub enum RecoveryKeyChange {
    Keep,
    Replace(PublicKey),
    Remove,
}

pub fn read_key_report(path: &Path) -> Result<KeyReport> {
    let stored = StoredKey::load_file(path)?;
    Ok(KeyReport {
        public_key: stored.public_key,
        account: stored.account,
        checksummed_account: stored.account.map(AccountId::to_checksummed),
        protection: stored.get_protection(),
    })
}

/// Fails if `path` exists or cannot be created, and changes nothing.
fn check_new_path(path: &Path) -> Result<()> {
    if path.symlink_metadata().is_ok() {
        return Err(WorkflowError::ExistingFile(path.to_owned()));
    }
    OutputFile::create_file(path, PRIVATE_MODE, &|_| Ok(()))
        .map_err(|cause| FileError::new(path, cause))?;
    Ok(())
}

async fn probe_signer(signer: &dyn RequestSigner) -> Result<(), SubmitError> {
    let probe = UnsignedRequest::build_probe(signer.get_public_key());
    signer.sign_request(probe).await?;
    Ok(())
}

fn encrypt_key(
    path: &Path,
    key: &SigningKey,
    read_secret: SecretReader,
) -> Result<KeySource, FileError> {
    read_secret(SecretRequest::NewPassphrase(path))
        .and_then(|passphrase| EncryptedSeed::encrypt_key(key, &passphrase))
        .map(KeySource::EncryptedSeed)
        .map_err(|cause| FileError::new(path, cause))
}

/// Writes a new key without an account to `path`, which must not exist.
pub fn generate_key(path: &Path) -> Result<KeyReport> {
    check_new_path(path)?;
    let key = Box::new(SigningKey::generate(&mut rand::rng()));
    StoredKey::new(path, key.get_public_key(), KeySource::Seed(key)).save_file()?;
    read_key_report(path)
}

/// Like [`generate_key`], with a passphrase.
pub fn generate_encrypted_key(path: &Path, read_secret: SecretReader) -> Result<KeyReport> {
    check_new_path(path)?;
    let key = SigningKey::generate(&mut rand::rng());
    StoredKey::new(
        path,
        key.get_public_key(),
        encrypt_key(path, &key, read_secret)?,
    )
    .save_file()?;
    read_key_report(path)
}

/// Whether [`link_token_key`] creates the key on the token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TokenKeyOrigin {
    Generated,
    Existing,
}

/// Writes a new file at `path` that refers to `key`, after that key has signed a probe.
pub async fn link_token_key(
    path: &Path,
    key: TokenKey,
    origin: TokenKeyOrigin,
    read_secret: SecretReader<'_>,
) -> Result<KeyReport> {
    check_new_path(path)?;
    let is_generated = origin == TokenKeyOrigin::Generated;
    let signer = TokenSession::log_in(&key, is_generated, read_secret).and_then(|session| {
        if is_generated {
            session.generate_key()?;
        }
        let public_key = session.read_public_key()?;
        session.create_signer(public_key)
    });
    let signer = signer.map_err(WorkflowError::InvalidInput)?;
    probe_signer(&signer).await?;
    StoredKey::new(path, signer.get_public_key(), KeySource::Pkcs11(key)).save_file()?;
    read_key_report(path)
}

/// Writes a new file at `path` that refers to `command`, after it has signed a probe for `public_key`.
pub async fn link_command_key(
    path: &Path,
    command: CommandKey,
    public_key: PublicKey,
) -> Result<KeyReport> {
    check_new_path(path)?;
    let stored = StoredKey::new(path, public_key, KeySource::Command(command.clone()));
    probe_signer(&CommandSigner {
        command,
        public_key,
    })
    .await?;
    stored.save_file()?;
    read_key_report(path)
}

fn replace_key_source(
    path: &Path,
    read_secret: SecretReader,
    build_source: impl FnOnce(SigningKey) -> Result<KeySource, FileError>,
) -> Result<KeyReport> {
    let mut stored = StoredKey::load_file(path)?;
    if !path.is_file() {
        return Err(stored.build_error("expected a regular file").into());
    }
    stored.source = build_source(stored.read_secret_key(read_secret)?)?;
    stored.save_file()?;
    read_key_report(path)
}

/// Sets or changes the passphrase of the file at `path`. After a crash, it has the old or the new one.
pub fn set_passphrase(path: &Path, read_secret: SecretReader) -> Result<KeyReport> {
    let report = replace_key_source(path, read_secret, |key| {
        encrypt_key(path, &key, read_secret)
    })?;
    // A killed command may have left the seed there, without this passphrase.
    for copy in list_temporary_files(path).map_err(|cause| FileError::new(path, cause))? {
        if StoredKey::load_file(&copy).is_ok_and(|key| key.public_key == report.public_key) {
            std::fs::remove_file(&copy).map_err(|cause| FileError::new(&copy, cause))?;
        }
    }
    Ok(report)
}

pub fn remove_passphrase(path: &Path, read_secret: SecretReader) -> Result<KeyReport> {
    replace_key_source(path, read_secret, |key| Ok(KeySource::Seed(Box::new(key))))
}

/// Records `account` in the key file at `path`, if a proof shows that the account has exactly that
/// key and `other_key`.
pub async fn bind_key(
    client: &Client,
    path: &Path,
    account: AccountId,
    other_key: OtherKey,
) -> Result<KeyReport> {
    let mut stored = StoredKey::load_file(path)?;
    let (signing_key, recovery_key) = match other_key {
        OtherKey::Recovery(recovery_key) => (stored.public_key, recovery_key),
        OtherKey::Signing(signing_key) => (signing_key, Some(stored.public_key)),
    };
    let proof = (client.fetch_account_proof(account, ProofTarget::get_current())).await?;
    if proof.leaf.recovery_key == Some(INHERITED_LOCKS_KEY) {
        return Err(WorkflowError::InheritedLocks(account));
    }
    check_account_keys(&proof.leaf, signing_key, recovery_key)
        .map_err(|cause| WorkflowError::ForeignKeys { account, cause })?;
    stored.record_account(account)?;
    read_key_report(path)
}

/// A replacement of the keys of an account, and the proved state that it would change.
#[derive(Debug)]
pub struct KeyReplacement {
    pub operation: Operation,
    /// The account's signing key, and its recovery key if it has one.
    pub current_keys: Vec<PublicKey>,
    /// Whether those are already the keys of `operation`.
    pub is_applied: bool,
    /// The delegates that `operation` deletes.
    pub delegate_keys: Vec<PublicKey>,
}

/// Plans the operation that makes the key at `new_key_path` the signing key of `account`. It first
/// checks that the key can sign and records `account` in that file, so that an
/// interruption of the request loses nothing.
pub async fn plan_key_replacement(
    client: &Client,
    account: AccountId,
    new_key_path: &Path,
    recovery_key_change: RecoveryKeyChange,
    read_secret: SecretReader<'_>,
) -> Result<KeyReplacement> {
    let mut new_key = StoredKey::load_file(new_key_path)?;
    if let Some(other) = new_key.account.filter(|other| *other != account) {
        return Err(WorkflowError::BoundKey(other));
    }
    probe_signer(&new_key.open_signer(read_secret)?).await?;
    let proof = (client.fetch_account_proof(account, ProofTarget::get_current())).await?;
    let target = ProofTarget::Period(proof.checkpoint.period);
    let authority = client.fetch_authority(account, target).await?;
    let current_recovery_key = match proof.leaf.recovery_key {
        Some(INHERITED_LOCKS_KEY) => {
            (authority.inherited_locks).and_then(|locks| locks.recovery_key)
        }
        recovery_key => recovery_key,
    };
    new_key.record_account(account)?;
    let key = new_key.public_key;
    let recovery_key = match recovery_key_change {
        RecoveryKeyChange::Keep => current_recovery_key,
        RecoveryKeyChange::Replace(key) => Some(key),
        RecoveryKeyChange::Remove => None,
    };
    Ok(KeyReplacement {
        operation: Operation::RotateKey { key, recovery_key },
        current_keys: Vec::from_iter([proof.leaf.key].into_iter().chain(current_recovery_key)),
        is_applied: (proof.leaf.key, current_recovery_key) == (key, recovery_key),
        delegate_keys: Vec::from_iter(authority.delegates.iter().map(|state| state.delegate.key)),
    })
}
