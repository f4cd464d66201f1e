//! The files of a local cluster.
//!
//! ```text
//! genesis.json
//! registry.json       while the cluster runs, and after it has stopped
//! operator-ID/        config.toml, identity.json, node.log, data/, secrets/
//! ```

use std::{
    fs::{self, File},
    net::SocketAddr,
    num::NonZero,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use vidalia_cli::{
    failure::UsageError,
    founding::{
        CONFIG_FILE, OperatorContact, build_genesis, initialize_operator, open_ledger_context,
    },
    output::Progress,
};
use vidalia_node::{config::Config, witness_file::WitnessFile};
use vidalia_system::files::{read_json, write_json};
use vidalia_types::{Genesis, OperatorId, OperatorIdentity, TestState};

use crate::{
    ClusterPlan, generate_genesis_state, plan::get_machine_cpu_count, ports::get_addresses,
};

/// Number of operators from which their combined background work needs limits.
const LARGE_CLUSTER_OPERATORS: usize = 16;
/// The rate at which a large cluster serves state. All operators share one disk, on which faster
/// rebuilds would delay every vote.
const SYNC_BYTES_PER_SECOND: u64 = 250_000_000;
pub const REGISTRY_FILE: &str = "registry.json";
const GENESIS_FILE: &str = "genesis.json";
const OPERATOR_PREFIX: &str = "operator-";
/// Exists until founding is complete, and holds the one generated copy of the genesis state.
const FOUNDING_DIRECTORY: &str = "founding.tmp";
/// While all copies of the genesis state fit in this size, each operator gets its own, so that
/// damage to one operator's file does not reach the others. Larger states are hard-linked.
const MAX_COPIED_BYTES: u64 = 2 << 30;

/// A founded cluster on disk.
#[derive(Clone, Debug)]
pub struct ClusterLayout {
    directory: PathBuf,
    genesis: Arc<Genesis>,
    test_state: TestState,
    base_port: u16,
}

impl ClusterLayout {
    /// Opens the cluster in `plan.directory`, and founds it first if there is none.
    pub fn open_or_create(plan: &ClusterPlan, progress: &Progress) -> Result<Self> {
        let directory = &plan.directory;
        if directory.join(FOUNDING_DIRECTORY).exists() {
            remove_incomplete_cluster(directory)?;
        }
        if !directory.join(GENESIS_FILE).exists() {
            create_cluster(plan, progress)?;
        }
        let layout = Self::open_directory(directory)?;
        plan.check_compatibility(
            layout.get_genesis(),
            layout.get_test_state(),
            layout.get_base_port(),
        )?;
        Ok(layout)
    }

    pub fn open_directory(directory: &Path) -> Result<Self> {
        let genesis: Genesis = read_json(&directory.join(GENESIS_FILE))?;
        let build_error = || {
            UsageError(format!(
                "{} does not hold a local test cluster",
                directory.display()
            ))
        };
        let first_url = genesis.operators.first().map(|operator| &operator.api_url);
        let first_address =
            first_url.and_then(|url| url.strip_prefix("http://")?.parse::<SocketAddr>().ok());
        Ok(Self {
            directory: directory.canonicalize()?,
            test_state: genesis.test_state.ok_or_else(build_error)?,
            base_port: first_address.ok_or_else(build_error)?.port(),
            genesis: Arc::new(genesis),
        })
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    pub fn get_test_state(&self) -> TestState {
        self.test_state
    }

    pub fn get_base_port(&self) -> u16 {
        self.base_port
    }

    pub fn get_operator_directory(&self, operator: OperatorId) -> PathBuf {
        join_operator(&self.directory, operator)
    }

    pub fn get_config_file(&self, operator: OperatorId) -> PathBuf {
        self.get_operator_directory(operator).join(CONFIG_FILE)
    }

    pub fn get_log_file(&self, operator: OperatorId) -> PathBuf {
        self.get_operator_directory(operator).join("node.log")
    }

    pub fn load_config(&self, operator: OperatorId) -> Result<Config> {
        Ok(Config::load_file(&self.get_config_file(operator))?)
    }

    /// Returns the file whose removal has the effect of a reboot on the stopped `operator`.
    pub fn find_witness_file(&self, operator: OperatorId) -> Result<PathBuf> {
        let path = self
            .get_operator_directory(operator)
            .join(vidalia_cli::founding::IDENTITY_FILE);
        let identity = read_json::<vidalia_governance::IdentityDocument>(&path)?.identity;
        Ok(WitnessFile::new(&self.load_config(operator)?, &identity)?
            .get_path()
            .to_owned())
    }

    /// Does to the stopped cluster what a reboot does.
    pub fn remove_witnesses(&self) -> Result<()> {
        for operator in self.list_operators()? {
            let path = self.find_witness_file(operator)?;
            if path.exists() {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    /// Returns the operators that have a directory, members or not, in ascending order.
    pub fn list_operators(&self) -> Result<Vec<OperatorId>> {
        list_operators(&self.directory)
    }

    /// Creates `operator` with new keys and an empty disk. It joins when a quorum approves the
    /// returned identity. Every operator of the cluster is in its initial peer list.
    pub fn create_operator(&self, operator: OperatorId) -> Result<OperatorIdentity> {
        let mut config = build_config(operator, self.base_port, self.genesis.operators.len())?;
        let others = self.list_operators()?;
        if let Some(other) = others.first() {
            config.prune_history = self.load_config(*other)?.prune_history;
        }
        let later_operators = others
            .into_iter()
            .filter(|other| usize::from(other.0) >= self.genesis.operators.len());
        let get_identity_file = |other| {
            self.get_operator_directory(other)
                .join(vidalia_cli::founding::IDENTITY_FILE)
        };
        config.peers.identity_files = later_operators.map(get_identity_file).collect();
        create_operator(&self.directory, &config)
    }
}

fn join_operator(directory: &Path, operator: OperatorId) -> PathBuf {
    directory.join(format!("{OPERATOR_PREFIX}{operator}"))
}

fn list_operators(directory: &Path) -> Result<Vec<OperatorId>> {
    let mut operators = Vec::new();
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name().into_string().unwrap_or_default();
        operators.extend(
            name.strip_prefix(OPERATOR_PREFIX)
                .and_then(|id| id.parse::<OperatorId>().ok()),
        );
    }
    operators.sort_unstable();
    Ok(operators)
}

fn build_config(operator: OperatorId, base_port: u16, operator_count: usize) -> Result<Config> {
    let mut config = Config::new(operator);
    config.genesis_file = Path::new("..").join(GENESIS_FILE);
    [
        config.api.listen_address,
        config.peers.listen_address,
        config.admin.listen_address,
    ] = get_addresses(base_port, operator)?;
    // The indexes of this many operators would together take half a core at peak load.
    config.queries.index_on_demand = operator_count >= LARGE_CLUSTER_OPERATORS;
    if operator_count >= LARGE_CLUSTER_OPERATORS {
        config.peers.sync_bytes_per_second =
            NonZero::new(SYNC_BYTES_PER_SECOND / operator_count as u64);
    }
    // Every client has the same address.
    config.api.requests_per_second_per_address = 0;
    config.cpu_count = NonZero::new((get_machine_cpu_count() / operator_count).max(2) as u16);
    Ok(config)
}

fn create_operator(directory: &Path, config: &Config) -> Result<OperatorIdentity> {
    let contact = OperatorContact {
        name: format!("{OPERATOR_PREFIX}{}", config.operator),
        peer_address: config.peers.listen_address.to_string(),
        api_url: format!("http://{}", config.api.listen_address),
    };
    initialize_operator(&join_operator(directory, config.operator), config, contact)
}

/// Runs the steps of `vidalia init`, `genesis` and `genesis-state`.
fn create_cluster(plan: &ClusterPlan, progress: &Progress) -> Result<()> {
    let (directory, operator_count, base_port) = (
        &plan.directory,
        plan.get_operator_count(),
        plan.get_base_port()?,
    );
    fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let error = UsageError(format!(
        "{} has operators but no {GENESIS_FILE}",
        directory.display()
    ));
    anyhow::ensure!(list_operators(directory)?.is_empty(), error);
    let state_directory = directory.join(FOUNDING_DIRECTORY);
    fs::create_dir(&state_directory)?;

    let (mut identities, mut data_directories) = (Vec::new(), Vec::new());
    for operator in (0..operator_count).map(OperatorId) {
        progress.report_step(
            "operators have keys",
            operator.0.into(),
            operator_count.into(),
        );
        let mut config = build_config(operator, base_port, operator_count.into())?;
        config.prune_history = plan.prune_history;
        identities.push(create_operator(directory, &config)?);
        data_directories.push(join_operator(directory, operator).join(config.data_directory));
    }
    let (parameters, test_state) = (plan.build_parameters()?, Some(plan.build_test_state()));
    let genesis = Arc::new(build_genesis(
        "devnet".to_owned(),
        parameters,
        identities,
        Vec::new(),
        test_state,
    )?);
    generate_genesis_state(
        &open_ledger_context(genesis.clone(), &state_directory)?,
        progress,
    )?;
    distribute_files(&state_directory, &data_directories, progress)?;
    write_json(&directory.join(GENESIS_FILE), &genesis)?;
    // One rename completes the founding; an interrupted removal could not.
    let obsolete_directory = tempfile::tempdir_in(directory)?;
    fs::rename(state_directory, obsolete_directory.path())?;
    Ok(File::open(directory)?.sync_all()?)
}

/// Puts every file of `source` into each of `targets`.
fn distribute_files(source: &Path, targets: &[PathBuf], progress: &Progress) -> Result<()> {
    let entries = fs::read_dir(source)?.collect::<Result<Vec<_>, _>>()?;
    let (directories, files): (Vec<_>, Vec<_>) =
        entries.into_iter().partition(|entry| entry.path().is_dir());
    for directory in directories {
        let targets = Vec::from_iter(
            targets
                .iter()
                .map(|target| target.join(directory.file_name())),
        );
        targets.iter().try_for_each(fs::create_dir)?;
        distribute_files(&directory.path(), &targets, progress)?;
    }
    let state_bytes = files
        .iter()
        .map(|file| Ok(file.metadata()?.len()))
        .sum::<Result<u64>>()?;
    let should_copy = state_bytes * targets.len() as u64 <= MAX_COPIED_BYTES;
    for (index, target) in targets.iter().enumerate() {
        progress.report_step(
            "operators have the genesis state",
            index as u64,
            targets.len() as u64,
        );
        for file in &files {
            let path = target.join(file.file_name());
            if should_copy {
                fs::copy(file.path(), &path)?;
                File::open(&path)?.sync_all()?;
            } else {
                fs::hard_link(file.path(), &path)?;
            }
        }
        File::open(target)?.sync_all()?;
    }
    Ok(())
}

/// Removes what an interrupted `create_cluster` left. None of it has ever been used.
fn remove_incomplete_cluster(directory: &Path) -> Result<()> {
    for operator in list_operators(directory)? {
        fs::remove_dir_all(join_operator(directory, operator))?;
    }
    if directory.join(GENESIS_FILE).exists() {
        fs::remove_file(directory.join(GENESIS_FILE))?;
    }
    Ok(fs::remove_dir_all(directory.join(FOUNDING_DIRECTORY))?)
}
