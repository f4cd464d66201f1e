//! `init`, `genesis` and `genesis-state`.

use std::{net::SocketAddr, path::PathBuf, sync::Arc};

use serde_json::json;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    founding::{
        CONFIG_FILE, IDENTITY_FILE, OperatorContact, ParameterOverride, apply_overrides,
        build_genesis, generate_genesis_state, initialize_operator,
    },
    output::{Output, Progress},
};
use vidalia_ledger::LedgerContext;
use vidalia_node::{
    config::Config,
    directories::Directories,
    files::{read_json, write_json},
};
use vidalia_types::{Genesis, OperatorId, Parameters, TestState};

use super::node::ConfigArguments;

#[derive(Debug, clap::Args)]
pub struct InitArguments {
    /// Directory for the configuration, identity file, secrets and data
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// Id of the operator, which no other operator of the registry has ever had
    #[arg(long)]
    id: OperatorId,
    #[command(flatten)]
    contact: OperatorContact,
    /// Address of the peer listener [default: 0.0.0.0 and the port of --peer-address]
    #[arg(long, value_name = "IP:PORT")]
    peer_listen_address: Option<SocketAddr>,
    /// Address of the HTTP API [default: 0.0.0.0 and the port of an http:// --api-url, or 7000]
    #[arg(long, value_name = "IP:PORT")]
    api_listen_address: Option<SocketAddr>,
    /// Address of the metrics and diagnostics [default: 127.0.0.1:7002]
    #[arg(long, value_name = "IP:PORT")]
    admin_listen_address: Option<SocketAddr>,
}

#[derive(Debug, clap::Args)]
pub struct GenesisArguments {
    /// The identity files, in any order
    #[arg(value_name = "IDENTITY_FILE", required = true)]
    identity_files: Vec<PathBuf>,
    /// Name of the registry
    #[arg(long)]
    name: String,
    /// File to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// JSON array of the initial warehouse sites
    #[arg(long, value_name = "FILE", conflicts_with = "test_receipts")]
    sites: Option<PathBuf>,
    /// Set a parameter, such as round_interval_ms=50; repeatable
    #[arg(long = "parameter", value_name = "NAME=VALUE")]
    parameters: Vec<ParameterOverride>,
    /// Found a test registry with this many generated receipts, whose account keys are public
    #[arg(long, value_name = "R")]
    test_receipts: Option<u64>,
    /// Number of generated accounts
    #[arg(
        long,
        value_name = "A",
        requires = "test_receipts",
        default_value_t = 1_000
    )]
    test_accounts: u32,
    /// Length of each generated receipt's terms
    #[arg(
        long,
        value_name = "B",
        requires = "test_receipts",
        default_value_t = 470
    )]
    terms_bytes: u32,
    /// Generate random terms instead of realistic text
    #[arg(long, requires = "test_receipts")]
    incompressible_terms: bool,
}

/// Sets `address` to `explicit`, or else its port to the one at the end of `public_address`.
fn select_listen_address(
    address: &mut SocketAddr,
    explicit: Option<SocketAddr>,
    public_address: Option<&str>,
) {
    let port =
        public_address.and_then(|text| text.trim_end_matches('/').rsplit_once(':')?.1.parse().ok());
    *address = explicit.unwrap_or(SocketAddr::new(
        address.ip(),
        port.unwrap_or(address.port()),
    ));
}

pub fn create_operator(arguments: InitArguments, output: Output) -> CommandResult {
    let (mut config, contact, directory) = (
        Config::new(arguments.id),
        arguments.contact,
        arguments.directory,
    );
    select_listen_address(
        &mut config.peers.listen_address,
        arguments.peer_listen_address,
        Some(&contact.peer_address),
    );
    select_listen_address(
        &mut config.api.listen_address,
        arguments.api_listen_address,
        contact.api_url.strip_prefix("http://"),
    );
    select_listen_address(
        &mut config.admin.listen_address,
        arguments.admin_listen_address,
        None,
    );
    let identity = initialize_operator(&directory, &config, contact)?;
    let text = format!(
        "created operator {}\nsend {} to the other operators, put the genesis file at {}, and run\n  vidalia node --config {}",
        identity.id,
        directory.join(IDENTITY_FILE).display(),
        directory.join(&config.genesis_file).display(),
        directory.join(CONFIG_FILE).display(),
    );
    output.print_result(&identity, text);
    Ok(ExitStatus::Success)
}

pub fn write_genesis(arguments: GenesisArguments, output: Output) -> CommandResult {
    let operators = arguments
        .identity_files
        .iter()
        .map(|path| read_json(path))
        .collect::<Result<_, _>>()?;
    let sites = arguments
        .sites
        .as_deref()
        .map(read_json)
        .transpose()?
        .unwrap_or_default();
    let parameters = apply_overrides(Parameters::default(), &arguments.parameters)?;
    let test_state = arguments.test_receipts.map(|receipt_count| TestState {
        receipt_count,
        account_count: arguments.test_accounts,
        terms_bytes: arguments.terms_bytes,
        has_incompressible_terms: arguments.incompressible_terms,
    });
    let genesis = build_genesis(arguments.name, parameters, operators, sites, test_state)?;
    write_json(&arguments.output, &genesis)?;
    report_registry_id(&genesis, output)
}

pub fn write_state(arguments: &ConfigArguments, output: Output) -> CommandResult {
    let config = arguments.load_config()?;
    let genesis = Arc::new(read_json(&config.genesis_file)?);
    let directories = Directories::open_locked(&config)?;
    let context = LedgerContext {
        genesis,
        data: directories.data.clone(),
        bulk: directories.bulk.clone(),
    };
    generate_genesis_state(&context, &Progress::start())?;
    report_registry_id(&context.genesis, output)
}

fn report_registry_id(genesis: &Genesis, output: Output) -> CommandResult {
    let (registry_id, operator_count) = (genesis.compute_registry_id(), genesis.operators.len());
    let json = json!({"registry_id": registry_id, "operator_count": operator_count});
    output.print_result(
        &json,
        format_args!("registry id {registry_id}, {operator_count} operators"),
    );
    Ok(ExitStatus::Success)
}
