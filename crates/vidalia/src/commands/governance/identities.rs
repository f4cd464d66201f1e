//! Signed identity files, and `governance sign-identity`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::json;
use vidalia_ceremony::OperatorSecrets;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus, UsageError},
    output::Output,
};
use vidalia_governance::{
    GovernanceSummary, IdentityDocument, compute_fingerprint, validate_identity,
};
use vidalia_node::{config::Config, core_dumps::disable_core_dumps};
use vidalia_storage::DiskFileSystem;
use vidalia_system::files::{FileError, read_json};
use vidalia_types::{Genesis, OperatorIdentity, Signature};

use super::{addresses::check_public_addresses, text::format_identity};
use crate::commands::documents::files::write_document;

#[derive(Debug, clap::Args)]
pub struct SignIdentityArguments {
    /// The configuration file of your operator
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// File to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Name of the operator [default: as given to `init`]
    #[arg(long)]
    name: Option<String>,
    /// Address at which other operators connect [default: as given to `init`]
    #[arg(long, value_name = "HOST:PORT")]
    peer_address: Option<String>,
    /// URL at which clients reach the HTTP API [default: as given to `init`]
    #[arg(long, value_name = "URL")]
    api_url: Option<String>,
}

pub fn load_operator_secrets(config: &Config) -> Result<OperatorSecrets> {
    disable_core_dumps()?;
    let directory = DiskFileSystem::open_private(&config.secrets_directory)?;
    Ok(OperatorSecrets::load(&directory)?)
}

/// Returns the secrets of `config`, whose operator must be a member of the registry of `summary`.
pub fn load_member_secrets(
    config: &Config,
    summary: &GovernanceSummary,
) -> Result<OperatorSecrets> {
    let (operator, expected) = (
        config.operator,
        read_json::<Genesis>(&config.genesis_file)?.compute_registry_id(),
    );
    ensure!(
        summary.registry_id == expected,
        UsageError(format!(
            "expected a node of registry {expected}, got one of {}",
            summary.registry_id
        ))
    );
    let member = summary.members.iter().find(|member| member.id == operator);
    let member = member.ok_or_else(|| {
        UsageError(format!(
            "operator {operator} is not a member of the committee"
        ))
    })?;
    let secrets = load_operator_secrets(config)?;
    secrets.check_identity(member)?;
    Ok(secrets)
}

/// Returns the identities in the files at `paths`, and their verified signatures.
pub fn read_signed_identities(
    paths: &[PathBuf],
) -> Result<(Vec<OperatorIdentity>, Vec<Signature>), FileError> {
    let read_identity = |path: &PathBuf| {
        let document: IdentityDocument = read_json(path)?;
        let signature = document
            .verify_signature()
            .map_err(|error| FileError::new(path, error))?;
        Ok((document.identity, signature))
    };
    paths.iter().map(read_identity).collect()
}

/// Takes every key from the operator's own secrets, so that it never signs one that another chose.
pub fn write_signed_identity(arguments: SignIdentityArguments, output: Output) -> CommandResult {
    let mut secrets = load_operator_secrets(&Config::load_file(&arguments.config)?)?;
    let identity = &mut secrets.identity;
    for (field, value) in [
        (&mut identity.name, arguments.name),
        (&mut identity.peer_address, arguments.peer_address),
        (&mut identity.api_url, arguments.api_url),
    ] {
        if let Some(value) = value {
            *field = value;
        }
    }
    check_public_addresses(&identity.peer_address, &identity.api_url)?;
    validate_identity(identity).map_err(|error| UsageError(error.to_string()))?;
    let document = IdentityDocument {
        signature: Some(secrets.sign_identity()),
        identity: secrets.identity,
    };
    write_document(&arguments.output, &document, "an identity file")?;
    let json = json!({"fingerprint": compute_fingerprint(&document.identity), "identity_file": arguments.output});
    output.print_result(&json, format_identity(&document.identity));
    Ok(ExitStatus::Success)
}
