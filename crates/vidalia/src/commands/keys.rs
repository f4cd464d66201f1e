//! `keygen`, `show-key`, `bind-key`, `rotate-key` and `recover-key`.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use serde_json::json;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus, RejectedError, UsageError},
    output::Output,
};
use vidalia_client::ProofTarget;
use vidalia_crypto::SigningKey;
use vidalia_types::{AccountId, Operation, PublicKey};

use super::{
    registry::{RegistryArguments, Session, SignerArguments},
    writes::report_acknowledgment,
};
use crate::key_file::{load_key, save_key};

#[derive(Debug, clap::Args)]
pub struct GenerateArguments {
    /// Key file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(Debug, clap::Args)]
pub struct ShowArguments {
    /// The key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
}

#[derive(Debug, clap::Args)]
pub struct BindArguments {
    #[command(flatten)]
    registry: RegistryArguments,
    /// The key file, which is updated
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The account that has this key, or has it as its recovery key
    #[arg(long, value_name = "ACCOUNT")]
    account: AccountId,
}

#[derive(Debug, clap::Args)]
pub struct RotateArguments {
    #[command(flatten)]
    signer: SignerArguments,
    #[command(flatten)]
    keys: NewKeys,
}

#[derive(Debug, clap::Args)]
pub struct RecoverArguments {
    #[command(flatten)]
    registry: RegistryArguments,
    /// Key file of the account's recovery key
    #[arg(long, value_name = "FILE")]
    recovery_key: PathBuf,
    /// The account to recover
    #[arg(long, value_name = "ACCOUNT")]
    account: AccountId,
    #[command(flatten)]
    keys: NewKeys,
}

#[derive(Debug, clap::Args)]
struct NewKeys {
    /// Key file, made by `keygen`, that signs for the account from now on
    #[arg(long, value_name = "FILE")]
    new_key: PathBuf,
    /// Public key of a new recovery key. Once there is one, only it can replace itself
    #[arg(long, value_name = "HEX")]
    new_recovery_key: Option<PublicKey>,
    /// Leave the account without a recovery key
    #[arg(long, conflicts_with = "new_recovery_key")]
    remove_recovery_key: bool,
}

pub fn generate_key(arguments: &GenerateArguments, output: Output) -> CommandResult {
    let path = &arguments.output;
    ensure!(
        path.symlink_metadata().is_err(),
        UsageError(format!("{} exists; choose another name", path.display()))
    );
    save_key(path, None, &SigningKey::generate(&mut rand::rng()))?;
    print_key(path, output)
}

pub fn show_key(arguments: &ShowArguments, output: Output) -> CommandResult {
    print_key(&arguments.key, output)
}

fn print_key(path: &Path, output: Output) -> CommandResult {
    let (account, key) = load_key(path)?;
    let (public_key, checksummed) = (key.get_public_key(), account.map(AccountId::to_checksummed));
    let json =
        json!({"public_key": public_key, "account": account, "checksummed_account": checksummed});
    let account = checksummed.unwrap_or_else(|| "none yet".to_owned());
    output.print_result(
        &json,
        format_args!("public key  {public_key}\naccount     {account}"),
    );
    Ok(ExitStatus::Success)
}

pub async fn bind_key(arguments: BindArguments, output: Output) -> CommandResult {
    let (_, key) = load_key(&arguments.key)?;
    let client = arguments.registry.create_client()?;
    let account = client
        .fetch_account_proof(arguments.account, ProofTarget::get_current())
        .await?
        .leaf;
    ensure!(
        [Some(account.key), account.recovery_key].contains(&Some(key.get_public_key())),
        RejectedError(format!(
            "account {} has the key {}, not {}",
            account.id,
            account.key,
            key.get_public_key()
        ))
    );
    save_key(&arguments.key, Some(account.id), &key)?;
    print_key(&arguments.key, output)
}

pub async fn rotate_key(arguments: RotateArguments, output: Output) -> CommandResult {
    replace_keys(arguments.signer.open_session()?, arguments.keys, output).await
}

pub async fn recover_key(arguments: RecoverArguments, output: Output) -> CommandResult {
    let (_, key) = load_key(&arguments.recovery_key)?;
    let session = Session {
        client: arguments.registry.create_client()?,
        account: arguments.account,
        key,
    };
    replace_keys(session, arguments.keys, output).await
}

async fn replace_keys(session: Session, keys: NewKeys, output: Output) -> CommandResult {
    let (bound_account, new_key) = load_key(&keys.new_key)?;
    if let Some(other) = bound_account.filter(|account| *account != session.account) {
        return Err(UsageError(format!(
            "--new-key belongs to account {other}; create one with `vidalia keygen`"
        ))
        .into());
    }
    let current = session
        .client
        .fetch_account_proof(session.account, ProofTarget::get_current())
        .await?
        .leaf;
    let recovery_key = (keys.new_recovery_key)
        .or(current.recovery_key)
        .filter(|_| !keys.remove_recovery_key);
    // The file is usable before the request can apply, so an interruption loses nothing.
    save_key(&keys.new_key, Some(session.account), &new_key)?;
    let operation = Operation::RotateKey {
        key: new_key.get_public_key(),
        recovery_key,
    };
    Ok(report_acknowledgment(
        &session.submit_operations(vec![operation]).await?,
        output,
    ))
}
