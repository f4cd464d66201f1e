//! `escrow`: the offline key that decrypts an operator's escrowed secrets, and their recovery.

use std::{
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use serde::{Deserialize, Serialize};
use serde_json::json;
use vidalia_ceremony::{EscrowKey, read_escrow_files, restore_from_escrow};
use vidalia_cli::{
    failure::{CommandResult, ExitStatus, UsageError},
    output::Output,
};
use vidalia_node::{config::Config, core_dumps::disable_core_dumps, directories::Directories};
use vidalia_storage::DiskFileSystem;
use vidalia_system::{
    files::{FileError, read_text, write_file},
    output_file::PRIVATE_MODE,
};
use vidalia_types::{EscrowPublicKey, FileVersion};
use zeroize::Zeroizing;

use super::node::ConfigArguments;

/// The file beside the configuration in which `init` stores the key that it generates.
pub const ESCROW_KEY_FILE: &str = "escrow.key";
/// Exceeds the length of a written file, so that no reallocation leaves a copy of the seed.
const KEY_FILE_CAPACITY: usize = 256;

#[derive(Debug, clap::Subcommand)]
pub enum EscrowCommand {
    /// Create an escrow key file, best on an offline machine, and print its public key
    Keygen {
        /// File to create
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// List the files of an escrow directory that a key decrypts
    Check {
        /// An operator's escrow_directory, or a copy of it
        #[arg(long, value_name = "DIR")]
        directory: PathBuf,
        /// The offline key file
        #[arg(long, value_name = "FILE")]
        escrow_key: PathBuf,
    },
    /// Write the escrowed secrets to the secrets_directory of a stopped operator
    Restore {
        #[command(flatten)]
        config: ConfigArguments,
        /// The offline key file
        #[arg(long, value_name = "FILE")]
        escrow_key: PathBuf,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EscrowKeyFile {
    format_version: FileVersion,
    pub public_key: EscrowPublicKey,
    /// The input of HPKE's `DeriveKeyPair`, in hex.
    escrow_seed: Zeroizing<String>,
}

impl EscrowKeyFile {
    pub fn generate_key() -> Self {
        let seed: Zeroizing<[u8; 32]> = Zeroizing::new(rand::rng().random());
        Self {
            format_version: FileVersion,
            public_key: EscrowKey::from_seed(&seed).public_key,
            escrow_seed: const_hex::encode(seed.as_slice()).into(),
        }
    }

    /// Creates the file at `path`, which must not exist, with mode 0600.
    pub fn save_file(&self, path: &Path) -> Result<(), FileError> {
        let mut bytes = Zeroizing::new(Vec::with_capacity(KEY_FILE_CAPACITY));
        serde_json::to_writer(&mut *bytes, self).map_err(|cause| FileError::new(path, cause))?;
        bytes.push(b'\n');
        let refuse_replacement =
            |_: &Path| Err(io::Error::other("the file exists, and may be a key"));
        write_file(path, &bytes, PRIVATE_MODE, &refuse_replacement)
    }
}

/// An error never quotes the content of the file.
fn load_escrow_key(path: &Path) -> Result<EscrowKey, FileError> {
    let text = Zeroizing::new(read_text(path)?);
    let parse_key = || {
        let (stored, mut seed): (EscrowKeyFile, _) =
            (serde_json::from_str(&text).ok()?, Zeroizing::new([0; 32]));
        const_hex::decode_to_slice(&*stored.escrow_seed, &mut *seed).ok()?;
        Some(EscrowKey::from_seed(&seed)).filter(|key| key.public_key == stored.public_key)
    };
    let expected = "expected a JSON object with format_version 1, public_key and its escrow_seed";
    parse_key().ok_or_else(|| FileError::new(path, expected))
}

fn open_escrow_directory(path: &Path) -> Result<DiskFileSystem> {
    ensure!(
        path.is_dir(),
        UsageError(format!("{} is not a directory", path.display()))
    );
    Ok(DiskFileSystem::open(path)?)
}

pub fn run_escrow(command: EscrowCommand, output: Output) -> CommandResult {
    disable_core_dumps()?;
    match command {
        EscrowCommand::Keygen { output: path } => {
            let file = EscrowKeyFile::generate_key();
            file.save_file(&path)?;
            let public_key = file.public_key;
            output.print_result(&json!({"escrow_public_key": public_key}), public_key);
            Ok(ExitStatus::Success)
        }
        EscrowCommand::Check {
            directory,
            escrow_key,
        } => list_escrow_files(&directory, &load_escrow_key(&escrow_key)?, output),
        EscrowCommand::Restore { config, escrow_key } => {
            let (config, key) = (config.load_config()?, load_escrow_key(&escrow_key)?);
            let path = (config.escrow_directory.as_deref())
                .ok_or_else(|| UsageError("the configuration has no escrow_directory".into()))?;
            let escrow = open_escrow_directory(path)?;
            let directories = Directories::open_locked(&config)?;
            let file_count =
                restore_from_escrow(&*directories.secrets, &escrow, config.operator, &key)
                    .map_err(|error| FileError::new(path, error))?;
            let text = format!(
                "restored the secrets of operator {}; start it, set a new escrow_public_key, and propose a refresh",
                config.operator
            );
            let json = json!({"operator": config.operator, "file_count": file_count});
            output.print_result(&json, text);
            Ok(ExitStatus::Success)
        }
    }
}

fn list_escrow_files(directory: &Path, key: &EscrowKey, output: Output) -> CommandResult {
    let files = read_escrow_files(&open_escrow_directory(directory)?, key)?;
    let (entries, mut lines): (Vec<_>, Vec<_>) = (files.iter())
        .map(|(name, secrets)| {
            let (operator, count) = (secrets.get_identity().id, secrets.count_secrets());
            (
                json!({"name": name, "operator": operator, "secret_count": count}),
                format!("{name}: operator {operator}, {count} shares and decryption keys"),
            )
        })
        .unzip();
    lines.push(format!("files that this key decrypts: {}", files.len()));
    output.print_result(&json!({"files": entries}), lines.join("\n"));
    Ok(match files.is_empty() {
        true => ExitStatus::Rejected,
        false => ExitStatus::Success,
    })
}

/// Returns why the escrow of `config` may not outlast its secrets, or may expose them. `key_file` is
/// where `init` stores a generated key.
pub fn list_escrow_warnings(config: &Config, key_file: &Path) -> Result<Vec<String>> {
    let Some(directory) = &config.escrow_directory else {
        return Ok(vec![
            "no escrow_directory: the group key is lost if over a third of the operators lose their secrets".to_owned(),
        ]);
    };
    let get_device = |path: &Path| {
        let metadata = path.ancestors().find_map(|path| path.metadata().ok());
        (metadata.map(|metadata| metadata.dev()))
            .with_context(|| format!("cannot read {}", path.display()))
    };
    let is_same_device = get_device(directory)? == get_device(&config.secrets_directory)?;
    let warnings = [
        is_same_device.then(|| {
            format!(
                "{} is on the volume of secrets_directory; mount storage of another machine there",
                directory.display()
            )
        }),
        (key_file.exists()).then(|| format!("move {} off this machine", key_file.display())),
    ];
    Ok(warnings.into_iter().flatten().collect())
}
