//! `keygen`, `show-key`, `bind-key`, `rotate-key` and `recover-key`.

use std::path::{Path, PathBuf};

use serde_json::json;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    output::Output,
};
use vidalia_types::{AccountId, PublicKey};
use vidalia_workflows::{
    account_keys::{
        self, KeyReport, OtherKey, RecoveryKeyChange, plan_key_replacement, read_key_report,
    },
    key_file::load_key,
};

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
    Ok(print_key(
        &account_keys::generate_key(&arguments.output)?,
        output,
    ))
}

pub fn show_key(arguments: &ShowArguments, output: Output) -> CommandResult {
    Ok(print_key(&read_key_report(&arguments.key)?, output))
}

pub fn print_key(report: &KeyReport, output: Output) -> ExitStatus {
    let account = report.checksummed_account.as_deref().unwrap_or("none yet");
    output.print_result(
        &json!(report),
        format_args!("public key  {}\naccount     {account}", report.public_key),
    );
    ExitStatus::Success
}

/// Returns the public key that `argument` is in hex, or else that of the key file at that path.
pub fn read_public_key(argument: &Path) -> anyhow::Result<PublicKey> {
    match argument.to_str().and_then(|text| text.parse().ok()) {
        Some(public_key) => Ok(public_key),
        None => Ok(load_key(argument)?.1.get_public_key()),
    }
}

pub async fn bind_key(arguments: BindArguments, output: Output) -> CommandResult {
    let read_option =
        |argument: &Option<PathBuf>| argument.as_deref().map(read_public_key).transpose();
    let other_key = match read_option(&arguments.signing_key)? {
        Some(signing_key) => OtherKey::Signing(signing_key),
        None => OtherKey::Recovery(read_option(&arguments.recovery_key)?),
    };
    let client = arguments.registry.create_client()?;
    let report =
        account_keys::bind_key(&client, &arguments.key, arguments.account, other_key).await?;
    Ok(print_key(&report, output))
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
    let change = match (keys.new_recovery_key, keys.remove_recovery_key) {
        (Some(key), _) => RecoveryKeyChange::Replace(key),
        (None, true) => RecoveryKeyChange::Remove,
        (None, false) => RecoveryKeyChange::Keep,
    };
    let operation =
        plan_key_replacement(&session.client, session.account, &keys.new_key, change).await?;
    Ok(report_acknowledgment(
        &session.submit_operations(vec![operation]).await?,
        output,
    ))
}
