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
use vidalia_verify::check_account_keys;
use vidalia_workflows::key_file::{load_key, save_key};

use super::{
    registry::{RegistryArguments, Session, SignerArguments},
    request_proof_file::RequestProofFile,
    writes::report_acknowledgment,
};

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
    /// Your recovery key, as a public key or a key file [default: the account must have none]
    #[arg(long, value_name = "HEX|FILE")]
    recovery_key: Option<PathBuf>,
    /// If --key is the recovery key: your signing key, as a public key or a key file
    #[arg(long, value_name = "HEX|FILE", conflicts_with = "recovery_key")]
    signing_key: Option<PathBuf>,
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
    proof_file: RequestProofFile,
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

/// Returns the public key that `argument` is in hex, or else that of the key file at that path.
fn read_public_key(argument: &Path) -> anyhow::Result<PublicKey> {
    match argument.to_str().and_then(|text| text.parse().ok()) {
        Some(public_key) => Ok(public_key),
        None => Ok(load_key(argument)?.1.get_public_key()),
    }
}

pub async fn bind_key(arguments: BindArguments, output: Output) -> CommandResult {
    let (_, key) = load_key(&arguments.key)?;
    let read_option =
        |argument: &Option<PathBuf>| argument.as_deref().map(read_public_key).transpose();
    let (signing_key, recovery_key) = match read_option(&arguments.signing_key)? {
        Some(signing_key) => (signing_key, Some(key.get_public_key())),
        None => (key.get_public_key(), read_option(&arguments.recovery_key)?),
    };
    let client = arguments.registry.create_client()?;
    let account = client
        .fetch_account_proof(arguments.account, ProofTarget::get_current())
        .await?
        .leaf;
    check_account_keys(&account, signing_key, recovery_key).map_err(|error| {
        RejectedError(format!(
            "account {}: {error}. Use the account only if all its keys are yours; name the other \
             one with --recovery-key or --signing-key",
            account.id
        ))
    })?;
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
        proof_file: arguments.proof_file,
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
