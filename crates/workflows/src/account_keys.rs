//! Creation of key files, their binding to an account, and the replacement of an account's keys.

use std::path::Path;

use serde::Serialize;
use vidalia_client::{Client, ProofTarget};
use vidalia_crypto::SigningKey;
use vidalia_types::{AccountId, INHERITED_LOCKS_KEY, Operation, PublicKey};
use vidalia_verify::check_account_keys;

use crate::{
    WorkflowError,
    error::Result,
    key_file::{load_key, save_key},
};

/// The public content of a key file.
#[derive(Debug, Serialize)]
pub struct KeyReport {
    pub public_key: PublicKey,
    pub account: Option<AccountId>,
    pub checksummed_account: Option<String>,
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
    let (account, key) = load_key(path)?;
    Ok(KeyReport {
        public_key: key.get_public_key(),
        account,
        checksummed_account: account.map(AccountId::to_checksummed),
    })
}

/// Writes a new key without an account to `path`, which must not exist.
pub fn generate_key(path: &Path) -> Result<KeyReport> {
    if path.symlink_metadata().is_ok() {
        return Err(WorkflowError::ExistingFile(path.to_owned()));
    }
    save_key(path, None, &SigningKey::generate(&mut rand::rng()))?;
    read_key_report(path)
}

/// Records `account` in the key file at `path`, if a proof shows that the account has exactly that
/// key and `other_key`.
pub async fn bind_key(
    client: &Client,
    path: &Path,
    account: AccountId,
    other_key: OtherKey,
) -> Result<KeyReport> {
    let (_, key) = load_key(path)?;
    let (signing_key, recovery_key) = match other_key {
        OtherKey::Recovery(recovery_key) => (key.get_public_key(), recovery_key),
        OtherKey::Signing(signing_key) => (signing_key, Some(key.get_public_key())),
    };
    let proof = (client.fetch_account_proof(account, ProofTarget::get_current())).await?;
    if proof.leaf.recovery_key == Some(INHERITED_LOCKS_KEY) {
        return Err(WorkflowError::InheritedLocks(account));
    }
    check_account_keys(&proof.leaf, signing_key, recovery_key)
        .map_err(|cause| WorkflowError::ForeignKeys { account, cause })?;
    save_key(path, Some(account), &key)?;
    read_key_report(path)
}

/// Returns the operation that makes the key at `new_key_path` the signing key of `account`. It first
/// records `account` in that file, so that an interruption of the request loses nothing.
pub async fn plan_key_replacement(
    client: &Client,
    account: AccountId,
    new_key_path: &Path,
    recovery_key_change: RecoveryKeyChange,
) -> Result<Operation> {
    let (bound_account, new_key) = load_key(new_key_path)?;
    if let Some(other) = bound_account.filter(|other| *other != account) {
        return Err(WorkflowError::BoundKey(other));
    }
    let proof = (client.fetch_account_proof(account, ProofTarget::get_current())).await?;
    let mut current_recovery_key = proof.leaf.recovery_key;
    if current_recovery_key == Some(INHERITED_LOCKS_KEY) {
        let target = ProofTarget::Period(proof.checkpoint.period);
        let locks = client
            .fetch_authority(account, target)
            .await?
            .inherited_locks;
        current_recovery_key = locks.and_then(|locks| locks.recovery_key);
    }
    save_key(new_key_path, Some(account), &new_key)?;
    Ok(Operation::RotateKey {
        key: new_key.get_public_key(),
        recovery_key: match recovery_key_change {
            RecoveryKeyChange::Keep => current_recovery_key,
            RecoveryKeyChange::Replace(key) => Some(key),
            RecoveryKeyChange::Remove => None,
        },
    })
}
