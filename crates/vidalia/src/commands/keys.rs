//! `keygen`, `link-key`, `passphrase`, `show-key`, `bind-key`, `rotate-key` and `recover-key`.

use std::path::{Path, PathBuf};

use serde_json::json;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    output::{Output, print_diagnostic},
    secrets::{read_new_key_secret, read_secret},
};
use vidalia_types::{AccountId, Outcome, PublicKey};
use vidalia_workflows::{
    WorkflowError,
    account_keys::{
        self, KeyReport, OtherKey, RecoveryKeyChange, TokenKeyOrigin, link_command_key,
        link_token_key, plan_key_replacement, read_key_report,
    },
    key_file::StoredKey,
    signers::{CommandKey, TokenKey},
};

use super::{
    files::describe_list,
    registry::{RegistryArguments, Session, SignerArguments},
    request_proof_file::RequestProofFile,
    writes::report_acknowledgment,
};

#[derive(Debug, clap::Args)]
pub struct GenerateArguments {
    /// Key file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Protect the key with a passphrase, from the terminal, VIDALIA_NEW_PASSPHRASE_FILE or
    /// VIDALIA_NEW_PASSPHRASE
    #[arg(long, conflicts_with = "pkcs11_module")]
    encrypt: bool,
    #[command(flatten)]
    token: TokenArguments,
}

#[derive(Debug, clap::Args)]
struct TokenArguments {
    /// Shared library of the token that holds the key. The PIN comes from the terminal,
    /// VIDALIA_PIN_FILE or VIDALIA_PIN
    #[arg(long, value_name = "FILE", requires_all = ["token_label", "key_label"])]
    pkcs11_module: Option<PathBuf>,
    /// Label of the token
    #[arg(long, value_name = "LABEL", requires = "pkcs11_module")]
    token_label: Option<String>,
    /// Label of the Ed25519 key pair on the token
    #[arg(long, value_name = "LABEL", requires = "pkcs11_module")]
    key_label: Option<String>,
}

impl TokenArguments {
    fn build_key(self) -> std::io::Result<Option<TokenKey>> {
        let module = self.pkcs11_module.map(std::path::absolute).transpose()?;
        let labels = self.token_label.zip(self.key_label);
        Ok(module
            .zip(labels)
            .map(|(module, (token_label, key_label))| TokenKey {
                module,
                token_label,
                key_label,
            }))
    }
}

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("source").required(true).args(["pkcs11_module", "command"]))]
pub struct LinkArguments {
    /// Key file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    token: TokenArguments,
    /// Public key for which the command signs
    #[arg(long, value_name = "HEX", conflicts_with = "pkcs11_module")]
    public_key: Option<PublicKey>,
    /// Time after which the command is killed
    #[arg(long, value_name = "S", default_value_t = 15, conflicts_with = "pkcs11_module",
        value_parser = clap::value_parser!(u8).range(1..))]
    signer_timeout_seconds: u8,
    /// Program and arguments, which always run in the current directory and without a shell
    #[arg(last = true, requires = "public_key")]
    command: Vec<String>,
}

#[derive(Debug, clap::Subcommand)]
pub enum PassphraseCommand {
    /// Add a passphrase to a key file, or change it
    Set(ShowArguments),
    /// Store the key without a passphrase
    Remove(ShowArguments),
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

pub async fn generate_key(arguments: GenerateArguments, output: Output) -> CommandResult {
    let path = &arguments.output;
    let report = match arguments.token.build_key()? {
        Some(key) => link_token_key(path, key, TokenKeyOrigin::Generated, &read_secret).await,
        None if arguments.encrypt => account_keys::generate_encrypted_key(path, &read_secret),
        None => account_keys::generate_key(path),
    };
    Ok(print_key(&report?, output))
}

pub async fn link_key(mut arguments: LinkArguments, output: Output) -> CommandResult {
    let path = &arguments.output;
    let report = match arguments.token.build_key()? {
        Some(key) => link_token_key(path, key, TokenKeyOrigin::Existing, &read_secret).await,
        None => {
            let command = CommandKey {
                program: arguments.command.remove(0),
                arguments: arguments.command,
                working_directory: std::env::current_dir()?,
                timeout_seconds: arguments.signer_timeout_seconds,
            };
            let public_key = arguments
                .public_key
                .expect("a command requires --public-key");
            link_command_key(path, command, public_key).await
        }
    };
    Ok(print_key(&report?, output))
}

pub fn change_passphrase(command: PassphraseCommand, output: Output) -> CommandResult {
    let report = match command {
        PassphraseCommand::Set(file) => account_keys::set_passphrase(&file.key, &read_secret),
        PassphraseCommand::Remove(file) => account_keys::remove_passphrase(&file.key, &read_secret),
    };
    Ok(print_key(&report?, output))
}

pub fn show_key(arguments: &ShowArguments, output: Output) -> CommandResult {
    Ok(print_key(&read_key_report(&arguments.key)?, output))
}

pub fn print_key(report: &KeyReport, output: Output) -> ExitStatus {
    let account = report.checksummed_account.as_deref().unwrap_or("none yet");
    output.print_result(
        &json!(report),
        format_args!(
            "public key  {}\naccount     {account}\nprotection  {}",
            report.public_key, report.protection
        ),
    );
    ExitStatus::Success
}

/// Returns the public key that `argument` is in hex, or else the key and the account of the file at
/// that path.
fn read_key_argument(argument: &Path) -> anyhow::Result<(PublicKey, Option<AccountId>)> {
    match argument.to_str().and_then(|text| text.parse().ok()) {
        Some(public_key) => Ok((public_key, None)),
        None => Ok(StoredKey::load_file(argument).map(|key| (key.public_key, key.account))?),
    }
}

pub fn read_public_key(argument: &Path) -> anyhow::Result<PublicKey> {
    Ok(read_key_argument(argument)?.0)
}

/// Like [`read_public_key`], but refuses the key file of another account than `account`, whose owner
/// would then control both.
pub fn read_new_public_key(argument: &Path, account: AccountId) -> anyhow::Result<PublicKey> {
    match read_key_argument(argument)? {
        (_, Some(other)) if other != account => Err(WorkflowError::BoundKey(other).into()),
        (public_key, _) => Ok(public_key),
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
    let [old, new] = [&arguments.signer.key, &arguments.keys.new_key].map(|path| {
        let stored = path.is_file().then(|| StoredKey::load_file(path).ok());
        stored.flatten().map(|stored| stored.is_protected())
    });
    if (old, new) == (Some(true), Some(false)) {
        print_diagnostic(format_args!(
            "warning: unlike --key, --new-key has no protection; run `vidalia passphrase set --key {}`",
            arguments.keys.new_key.display()
        ));
    }
    replace_keys(arguments.signer.open_session()?, arguments.keys, output).await
}

pub async fn recover_key(arguments: RecoverArguments, output: Output) -> CommandResult {
    let key = StoredKey::load_file(&arguments.recovery_key)?.open_signer(&read_secret)?;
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
    let (client, account) = (&session.client, session.account);
    let plan =
        plan_key_replacement(client, account, &keys.new_key, change, &read_new_key_secret).await?;
    // The replaced key can no longer sign.
    if plan.is_applied && !plan.current_keys.contains(&session.key.get_public_key()) {
        let text = format!("committed by an earlier request: account {account} has these keys");
        output.print_result(&json!({"outcome": Outcome::Committed}), text);
        return Ok(ExitStatus::Success);
    }
    let acknowledgment = session.submit_operations(vec![plan.operation]).await?;
    if acknowledgment.result.outcome == Outcome::Committed && !plan.delegate_keys.is_empty() {
        print_diagnostic(format_args!(
            "warning: the change of keys has deleted all delegates; restore those that you need with `vidalia delegate add`{}",
            describe_list("deleted:", &plan.delegate_keys)
        ));
    }
    Ok(report_acknowledgment(&acknowledgment, output))
}
