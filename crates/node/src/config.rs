//! The TOML configuration of an operator (`docs/operations.md`).

use std::{
    net::{Ipv4Addr, SocketAddr, SocketAddrV4},
    num::NonZero,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use vidalia_governance::IdentityDocument;
use vidalia_system::files::{FileError, read_json, read_text, write_text};
use vidalia_types::{BlsPublicKey, EscrowPublicKey, FileVersion, OperatorId, OperatorIdentity};

pub const DEFAULT_API_PORT: u16 = 7000;
pub const DEFAULT_PEER_PORT: u16 = 7001;
pub const DEFAULT_ADMIN_PORT: u16 = 7002;
/// `init` creates the vote log there.
pub(crate) const DEFAULT_DATA_DIRECTORY: &str = "data";
const MAX_ADMIN_CONNECTIONS: NonZero<u32> = NonZero::new(64).unwrap();
/// Longest `coalescing_interval_ms`; a commit takes about ten intervals.
const MAX_COALESCING_INTERVAL_MS: u64 = 20;

/// The content of a configuration file. Relative paths start at the file's directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    #[serde(default)]
    pub format_version: FileVersion,
    pub operator: OperatorId,
    pub genesis_file: PathBuf,
    /// The log and the snapshots.
    pub data_directory: PathBuf,
    /// The directory of the configuration file.
    #[serde(skip)]
    pub directory: PathBuf,
    /// The configuration file, if it was loaded from one.
    #[serde(skip)]
    pub file: Option<PathBuf>,
    pub secrets_directory: PathBuf,
    /// Where the secrets are stored, encrypted to `escrow_public_key`; best on another machine.
    pub escrow_directory: Option<PathBuf>,
    pub escrow_public_key: Option<EscrowPublicKey>,
    /// By default a file in `/dev/shm/vidalia-UID`, which `WitnessFile` names.
    pub witness_file: Option<PathBuf>,
    /// Confirms the operator at each start without a witness, so that a registry resumes unattended
    /// after a reboot of all. Off, because operators that are then restored from backups can fork the
    /// registry. Turn it on if the disks are never rolled back and the clock is right at each boot
    /// (`journal/decisions/witness.md`).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trust_disk_after_reboot: bool,
    /// Terms and old history; by default `data_directory`.
    pub bulk_directory: Option<PathBuf>,
    /// The `file://` or `s3://` URL to which old history moves.
    pub archive_url: Option<String>,
    /// The group key against which an operator with an empty disk verifies the state it fetches.
    pub group_public_key: Option<BlsPublicKey>,
    /// Whether to delete blocks that precede both snapshots.
    #[serde(default)]
    pub prune_history: bool,
    /// The number of cores for which thread pools are sized; by default all.
    pub cpu_count: Option<NonZero<u16>>,
    #[serde(default)]
    pub peers: PeersConfig,
    #[serde(default)]
    pub api: ApiConfig,
    #[serde(default)]
    pub admin: AdminConfig,
    #[serde(default)]
    pub queries: QueriesConfig,
}

/// The `[peers]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct PeersConfig {
    pub listen_address: SocketAddr,
    /// Identity files of current operators that the genesis file does not list.
    pub identity_files: Vec<PathBuf>,
    /// Rate at which this operator serves state to peers that rebuild.
    pub sync_bytes_per_second: Option<NonZero<u64>>,
    /// See `TransportSettings::coalescing_interval`.
    pub coalescing_interval_ms: u64,
}

impl PeersConfig {
    /// Skips a missing file: it is only a hint for the first connection, and no part of a backup.
    pub fn read_identities(&self) -> Result<Vec<OperatorIdentity>, FileError> {
        let is_present = |path: &&PathBuf| {
            let is_missing = matches!(path.try_exists(), Ok(false));
            if is_missing {
                tracing::warn!(path = %path.display(), "a file of peers.identity_files is missing; export it again if no known operator is reachable");
            }
            !is_missing
        };
        self.identity_files
            .iter()
            .filter(is_present)
            .map(|path| read_json(path).map(|document: IdentityDocument| document.identity))
            .collect()
    }
}

impl Default for PeersConfig {
    fn default() -> Self {
        Self {
            listen_address: SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, DEFAULT_PEER_PORT).into(),
            identity_files: Vec::new(),
            sync_bytes_per_second: None,
            coalescing_interval_ms: 1,
        }
    }
}

/// The `[api]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ApiConfig {
    pub listen_address: SocketAddr,
    /// A further client replaces the oldest idle connection, or else waits in the listen backlog.
    pub max_connections: NonZero<u32>,
    /// HTTP requests per second and client address, also the burst size. An address also gets at
    /// most a quarter of `max_connections`. 0 turns both limits off.
    pub requests_per_second_per_address: u32,
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self {
            listen_address: SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, DEFAULT_API_PORT).into(),
            max_connections: NonZero::new(16_384).expect("the literal is not 0"),
            requests_per_second_per_address: 5_000,
        }
    }
}

/// The `[admin]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct AdminConfig {
    pub listen_address: SocketAddr,
}

impl AdminConfig {
    pub(crate) fn build_server_config(&self) -> ApiConfig {
        ApiConfig {
            listen_address: self.listen_address,
            max_connections: MAX_ADMIN_CONNECTIONS,
            requests_per_second_per_address: 0,
        }
    }
}

impl Default for AdminConfig {
    fn default() -> Self {
        Self {
            listen_address: SocketAddrV4::new(Ipv4Addr::LOCALHOST, DEFAULT_ADMIN_PORT).into(),
        }
    }
}

/// The `[queries]` table: indexes that the main job does not need
/// (`journal/decisions/history-index.md`).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct QueriesConfig {
    /// Whether to list an account's receipts, from an index in memory.
    pub holdings: bool,
    /// Size of the index of receipts and requests in the log; 0 for no index, and by default no limit.
    pub history_index_mib: Option<u64>,
    /// Starts each index only at the first query that needs it, which saves up to 2 us of CPU time
    /// and 32 bytes of disk for each transfer until then. Off, because that query waits for the
    /// whole index. Turn it on where many operators share a machine.
    pub index_on_demand: bool,
}

impl Default for QueriesConfig {
    fn default() -> Self {
        Self {
            holdings: true,
            history_index_mib: None,
            index_on_demand: false,
        }
    }
}

impl Config {
    /// Returns the defaults, with every file beside the configuration file.
    pub fn new(operator: OperatorId) -> Self {
        Self {
            format_version: FileVersion,
            operator,
            genesis_file: "genesis.json".into(),
            data_directory: DEFAULT_DATA_DIRECTORY.into(),
            directory: PathBuf::new(),
            file: None,
            secrets_directory: "secrets".into(),
            escrow_directory: None,
            escrow_public_key: None,
            witness_file: None,
            trust_disk_after_reboot: false,
            bulk_directory: None,
            archive_url: None,
            group_public_key: None,
            prune_history: false,
            cpu_count: None,
            peers: PeersConfig::default(),
            api: ApiConfig::default(),
            admin: AdminConfig::default(),
            queries: QueriesConfig::default(),
        }
    }

    /// Reads and validates the file at `path`, and makes its paths absolute.
    pub fn load_file(path: &Path) -> Result<Self, FileError> {
        let text = read_text(path)?;
        let config: Self = toml::from_str(&text).map_err(|cause| FileError::new(path, cause))?;
        let absolute_path =
            std::path::absolute(path).map_err(|cause| FileError::new(path, cause))?;
        let mut config = config.resolve_paths(absolute_path.parent().unwrap_or(&absolute_path));
        config.file = Some(absolute_path);
        config
            .check_values()
            .map_err(|cause| FileError::new(path, cause))?;
        Ok(config)
    }

    pub fn save_file(&self, path: &Path) -> Result<(), FileError> {
        let text = toml::to_string(self).map_err(|cause| FileError::new(path, cause))?;
        write_text(path, &text)
    }

    pub fn get_bulk_directory(&self) -> &Path {
        self.bulk_directory.as_ref().unwrap_or(&self.data_directory)
    }

    /// Returns the API, peer and administrative address.
    pub fn get_listen_addresses(&self) -> [SocketAddr; 3] {
        [
            self.api.listen_address,
            self.peers.listen_address,
            self.admin.listen_address,
        ]
    }

    pub fn get_cpu_count(&self) -> usize {
        let configured = self.cpu_count.map(NonZero::<usize>::from);
        configured
            .or(std::thread::available_parallelism().ok())
            .map_or(1, NonZero::get)
    }

    /// Returns the configuration with each relative path joined to `base_directory`.
    #[must_use]
    pub fn resolve_paths(mut self, base_directory: &Path) -> Self {
        let paths = [
            &mut self.genesis_file,
            &mut self.data_directory,
            &mut self.secrets_directory,
        ];
        for path in paths
            .into_iter()
            .chain(&mut self.bulk_directory)
            .chain(&mut self.witness_file)
            .chain(&mut self.escrow_directory)
            .chain(&mut self.peers.identity_files)
        {
            *path = base_directory.join(&*path);
        }
        self.directory = base_directory.to_owned();
        self
    }

    pub fn check_values(&self) -> Result<(), String> {
        for directory in [&self.data_directory, self.get_bulk_directory()] {
            if self.secrets_directory.starts_with(directory) {
                return Err(format!(
                    "secrets_directory must be outside {}, so that a data backup holds no secret",
                    directory.display()
                ));
            }
        }
        if self.escrow_directory.is_some() != self.escrow_public_key.is_some() {
            return Err("set both escrow_directory and escrow_public_key, or neither".to_owned());
        }
        let local_directories = [
            &self.secrets_directory,
            &self.data_directory,
            self.get_bulk_directory(),
        ];
        if let Some(escrow) = &self.escrow_directory
            && let Some(directory) =
                (local_directories.iter()).find(|path| escrow.starts_with(path))
        {
            return Err(format!(
                "escrow_directory must be outside {}",
                directory.display()
            ));
        }
        for directory in [
            &self.data_directory,
            self.get_bulk_directory(),
            &self.secrets_directory,
        ] {
            if (self.witness_file.as_ref()).is_some_and(|path| path.starts_with(directory)) {
                return Err(format!(
                    "witness_file must be outside {}, so that no restore replaces it",
                    directory.display()
                ));
            }
        }
        if self.prune_history && self.archive_url.is_some() {
            return Err("set either prune_history or archive_url, not both".to_owned());
        }
        let interval_ms = self.peers.coalescing_interval_ms;
        if interval_ms > MAX_COALESCING_INTERVAL_MS {
            return Err(format!(
                "coalescing_interval_ms must be at most {MAX_COALESCING_INTERVAL_MS}, got {interval_ms}"
            ));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINIMAL: &str = "operator = 3\ngenesis_file = '/etc/genesis.json'\n\
                           data_directory = 'data'\nsecrets_directory = 'secrets'\n";

    fn load_text(text: &str) -> (PathBuf, Result<Config, FileError>) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("config.toml");
        write_text(&path, text).unwrap();
        (directory.path().to_owned(), Config::load_file(&path))
    }

    #[test]
    fn resolve_relative_paths_and_default_to_loopback_admin_port() {
        let (directory, config) = load_text(MINIMAL);
        let config = config.unwrap();
        assert_eq!(config.get_bulk_directory(), directory.join("data"));
        assert_eq!(config.genesis_file, Path::new("/etc/genesis.json"));
        assert!(config.admin.listen_address.ip().is_loopback());
        let (directory, copy) = load_text(&toml::to_string(&config).unwrap());
        let expected = Config {
            file: Some(directory.join("config.toml")),
            directory,
            ..config
        };
        assert_eq!(copy.unwrap(), expected);
    }

    #[test]
    fn name_invalid_field_in_error() {
        for (addition, expected) in [
            ("prune_histroy = true", "unknown field `prune_histroy`"),
            ("format_version = 2", "expected format_version 1, got 2"),
            (
                "prune_history = true\narchive_url = 'file:///a'",
                "not both",
            ),
            ("escrow_directory = 'escrow'", "set both"),
            (
                &format!(
                    "escrow_directory = 'data/e'\nescrow_public_key = '{:064}'",
                    9
                ),
                "escrow_directory must be outside",
            ),
            ("witness_file = 'secrets/w'", "witness_file must be outside"),
            ("cpu_count = 0", "line 5"),
            ("group_public_key = 'ab'", "expected 192 hex digits"),
            ("bulk_directory = '.'", "secrets_directory must be outside"),
            (
                "[api]\nlisten_address = 'localhost'",
                "invalid socket address",
            ),
            ("[peers]\ncoalescing_interval_ms = 99", "at most 20, got 99"),
        ] {
            let message = load_text(&format!("{MINIMAL}{addition}"))
                .1
                .unwrap_err()
                .to_string();
            assert!(
                message.contains(expected) && message.contains("config.toml"),
                "{message}"
            );
        }
        let message = load_text("operator = 1").1.unwrap_err().to_string();
        assert!(
            message.contains("missing field `genesis_file`"),
            "{message}"
        );
    }
}
