//! `init`, `genesis` and `genesis-state`.

use std::{fs, net::SocketAddr, path::PathBuf, sync::Arc};

use serde_json::json;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    founding::{
        CONFIG_FILE, IDENTITY_FILE, OperatorContact, build_genesis, check_new_directory,
        initialize_operator,
    },
    output::{Output, Progress},
};
use vidalia_devnet::generate_genesis_state;
use vidalia_governance::{IdentityDocument, compute_fingerprint};
use vidalia_ledger::LedgerContext;
use vidalia_node::{
    NodeError,
    config::Config,
    core_dumps::disable_core_dumps,
    directories::Directories,
    escrow_key::{ESCROW_KEY_FILE, EscrowKeyFile},
    preflight::check_stored_data,
};
use vidalia_system::files::{FileError, read_json, write_checked_json};
use vidalia_types::{
    EscrowPublicKey, Genesis, OperatorId, ParameterOverride, Parameters, TestState,
};

use super::{
    documents::files::parse_replaced_file,
    governance::{
        addresses::{check_public_addresses, check_unique_url, derive_listen_address},
        identities::read_signed_identities,
    },
    node::ConfigArguments,
};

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
    /// Address of the peer listener [default: 0.0.0.0 or [::], and the port of --peer-address]
    #[arg(long, value_name = "IP:PORT")]
    peer_listen_address: Option<SocketAddr>,
    /// Address of the HTTP API [default: 0.0.0.0 or [::], and the port of an http:// --api-url, or 7000]
    #[arg(long, value_name = "IP:PORT")]
    api_listen_address: Option<SocketAddr>,
    /// Address of the metrics and diagnostics [default: 127.0.0.1:7002]
    #[arg(long, value_name = "IP:PORT")]
    admin_listen_address: Option<SocketAddr>,
    /// A file on tmpfs that shows a restore of the disks [default: in /dev/shm/vidalia-UID]
    #[arg(long, value_name = "FILE")]
    witness_file: Option<PathBuf>,
    /// Where the node stores its encrypted secrets, best a mount of another machine [default: DIR/escrow]
    #[arg(long, value_name = "DIR")]
    escrow_directory: Option<PathBuf>,
    /// The result of `vidalia escrow keygen` [default: that of a new DIR/escrow.key]
    #[arg(long, value_name = "HEX")]
    escrow_public_key: Option<EscrowPublicKey>,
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
    /// Keep this many generated receipts active, nine tenths of them the newest; cancel the others
    #[arg(long, value_name = "N", requires = "test_receipts")]
    test_active_receipts: Option<u64>,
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

pub fn create_operator(arguments: InitArguments, output: Output) -> CommandResult {
    let (mut config, contact, directory) = (
        Config::new(arguments.id),
        arguments.contact,
        arguments.directory,
    );
    check_public_addresses(&contact.peer_address, &contact.api_url)?;
    let peer_url = format!("http://{}", contact.peer_address);
    for (address, explicit, public_url) in [
        (
            &mut config.peers.listen_address,
            arguments.peer_listen_address,
            &peer_url,
        ),
        (
            &mut config.api.listen_address,
            arguments.api_listen_address,
            &contact.api_url,
        ),
    ] {
        *address = explicit.unwrap_or(derive_listen_address(*address, public_url));
    }
    config.admin.listen_address = arguments
        .admin_listen_address
        .unwrap_or(config.admin.listen_address);
    config.witness_file = arguments
        .witness_file
        .map(std::path::absolute)
        .transpose()?;
    disable_core_dumps()?;
    let escrow_directory = arguments.escrow_directory.map(std::path::absolute);
    config.escrow_directory = Some(escrow_directory.unwrap_or(Ok("escrow".into()))?);
    let key_file = directory.join(ESCROW_KEY_FILE);
    let generated_key = EscrowKeyFile::generate_key();
    config.escrow_public_key = arguments
        .escrow_public_key
        .or(Some(generated_key.public_key));
    let mut escrow_step = String::new();
    if arguments.escrow_public_key.is_none() {
        // The configuration is written last, so it never names a key that was not saved.
        check_new_directory(&directory)?;
        fs::create_dir_all(&directory).map_err(|cause| FileError::new(&directory, cause))?;
        generated_key.save_file(&key_file)?;
        escrow_step = format!(
            "move {}, which decrypts the escrowed secrets, to offline storage before the first start\n",
            key_file.display()
        );
    }
    let identity = initialize_operator(&directory, &config, contact).inspect_err(|_| {
        if arguments.escrow_public_key.is_none() && !directory.join(CONFIG_FILE).exists() {
            _ = fs::remove_file(&key_file);
        }
    })?;
    let text = format!(
        "created operator {} with fingerprint {}\n{escrow_step}send {} to the other operators, put the genesis file at {}, and run\n  vidalia node --config {}",
        identity.id,
        compute_fingerprint(&identity),
        directory.join(IDENTITY_FILE).display(),
        directory.join(&config.genesis_file).display(),
        directory.join(CONFIG_FILE).display(),
    );
    let document: IdentityDocument = read_json(&directory.join(IDENTITY_FILE))?;
    output.print_result(&document, text);
    Ok(ExitStatus::Success)
}

pub fn write_genesis(arguments: GenesisArguments, output: Output) -> CommandResult {
    let (operators, _) = read_signed_identities(&arguments.identity_files)?;
    for operator in &operators {
        check_unique_url(operator.id, &operator.api_url, &operators)?;
    }
    let sites = arguments
        .sites
        .as_deref()
        .map(read_json)
        .transpose()?
        .unwrap_or_default();
    let parameters = Parameters::default().apply_overrides(&arguments.parameters)?;
    let test_state = arguments.test_receipts.map(|receipt_count| TestState {
        receipt_count,
        account_count: arguments.test_accounts,
        terms_bytes: arguments.terms_bytes,
        has_incompressible_terms: arguments.incompressible_terms,
        active_receipt_count: arguments.test_active_receipts,
    });
    let genesis = build_genesis(arguments.name, parameters, operators, sites, test_state)?;
    write_checked_json(&arguments.output, &genesis, &|path| {
        parse_replaced_file(path, "this genesis", |bytes| {
            (serde_json::from_slice::<Genesis>(bytes).ok()? == genesis).then_some(())
        })
    })?;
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
    check_stored_data(&config, &context, &*directories.secrets).map_err(NodeError::from)?;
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
