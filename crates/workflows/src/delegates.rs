//! The key files of delegates.

use std::path::Path;

use vidalia_client::{Client, ProofTarget};
use vidalia_types::{AccountId, PublicKey};

use crate::{
    WorkflowError,
    account_keys::{KeyReport, read_key_report},
    error::Result,
    key_file::StoredKey,
};

/// Records `account` in the key file at `path`, unless it names another one, and returns its key.
pub fn assign_key_file(path: &Path, account: AccountId) -> Result<PublicKey> {
    let mut stored = StoredKey::load_file(path)?;
    if let Some(other) = stored.account.filter(|other| *other != account) {
        return Err(WorkflowError::InvalidInput(format!(
            "{} belongs to account {other}; create a key with `vidalia keygen`",
            path.display()
        )));
    }
    stored.record_account(account)?;
    Ok(stored.public_key)
}

/// Records `account` in the key file at `path`, if a proof shows that its key is a delegate's.
pub async fn bind_delegate(client: &Client, path: &Path, account: AccountId) -> Result<KeyReport> {
    let key = StoredKey::load_file(path)?.public_key;
    let authority = client
        .fetch_authority(account, ProofTarget::Current)
        .await?;
    if authority.find_delegate(&key).is_none() {
        return Err(WorkflowError::NotDelegate { account, key });
    }
    assign_key_file(path, account)?;
    read_key_report(path)
}
