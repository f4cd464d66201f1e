//! The steps that found a registry. No step reads another operator's secret.

use std::{path::Path, sync::Arc};

use anyhow::{Result, ensure};
use vidalia_ceremony::OperatorSecrets;
use vidalia_governance::{IdentityDocument, validate_genesis};
use vidalia_ledger::{LedgerContext, compute_genesis_summary};
use vidalia_node::{config::Config, directories::Directories, witness_file::WitnessFile};
use vidalia_storage::DiskFileSystem;
use vidalia_system::files::write_json;
use vidalia_types::{
    Genesis, OperatorIdentity, Parameters, ProtocolVersion, SiteDefinition, TestState,
};

use crate::failure::UsageError;

pub const CONFIG_FILE: &str = "config.toml";
pub const IDENTITY_FILE: &str = "identity.json";

/// How others name and reach a new operator.
#[derive(Clone, Debug, clap::Args)]
pub struct OperatorContact {
    /// Name of the operator
    #[arg(long)]
    pub name: String,
    /// Address at which other operators connect
    #[arg(long, value_name = "HOST:PORT")]
    pub peer_address: String,
    /// URL at which clients reach the HTTP API
    #[arg(long, value_name = "URL")]
    pub api_url: String,
}

/// Fails if `directory` has the configuration of an operator.
pub fn check_new_directory(directory: &Path) -> Result<()> {
    let config_file = directory.join(CONFIG_FILE);
    ensure!(
        !config_file.exists(),
        UsageError(format!("{} already exists", config_file.display()))
    );
    Ok(())
}

/// Creates an operator in `directory`: its secrets, its initial vote log, its witness,
/// `IDENTITY_FILE`, and `CONFIG_FILE` with the content `config`.
pub fn initialize_operator(
    directory: &Path,
    config: &Config,
    contact: OperatorContact,
) -> Result<OperatorIdentity> {
    check_new_directory(directory)?;
    let resolved = config.clone().resolve_paths(directory);
    resolved.check_values().map_err(UsageError)?;
    let directories = Directories::open_locked(&resolved)?;
    let secrets = DiskFileSystem::open_private(&resolved.secrets_directory)?;
    let OperatorContact {
        name,
        peer_address,
        api_url,
    } = contact;
    let identity = OperatorSecrets::create(
        &secrets,
        &mut rand::rng(),
        config.operator,
        name,
        peer_address,
        api_url,
    )
    .map_err(|error| UsageError(error.to_string()))?;
    vidalia_replica::initialize_log(directories.data.clone(), directories.bulk.clone())?;
    WitnessFile::create(&resolved, &identity)?;
    let document = IdentityDocument {
        identity,
        signature: Some(OperatorSecrets::load(&secrets)?.sign_identity()),
    };
    write_json(&directory.join(IDENTITY_FILE), &document)?;
    config.save_file(&directory.join(CONFIG_FILE))?;
    Ok(document.identity)
}

/// Returns a valid genesis, which does not depend on the order of `operators`.
pub fn build_genesis(
    name: String,
    parameters: Parameters,
    mut operators: Vec<OperatorIdentity>,
    sites: Vec<SiteDefinition>,
    test_state: Option<TestState>,
) -> Result<Genesis, UsageError> {
    operators.sort_by_key(|operator| operator.id);
    let genesis = Genesis {
        format_version: ProtocolVersion::NEWEST.0,
        name,
        parameters,
        operators,
        sites,
        test_state,
    };
    check_startable_genesis(&genesis)
        .map_err(|error| UsageError(format!("invalid genesis: {error}")))?;
    Ok(genesis)
}

/// Fails unless `genesis` is valid and the ledger accepts each of its sites.
pub fn check_startable_genesis(genesis: &Genesis) -> Result<()> {
    validate_genesis(genesis)?;
    if !genesis.sites.is_empty() {
        compute_genesis_summary(&Arc::new(genesis.clone()))?;
    }
    Ok(())
}

/// Returns a context that keeps the state and the terms of `genesis` in `directory`.
pub fn open_ledger_context(genesis: Arc<Genesis>, directory: &Path) -> Result<LedgerContext> {
    let data = Arc::new(DiskFileSystem::open(directory)?);
    Ok(LedgerContext {
        genesis,
        bulk: data.clone(),
        data,
    })
}
