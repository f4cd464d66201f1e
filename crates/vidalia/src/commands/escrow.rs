//! `escrow`: the offline key that decrypts an operator's escrowed secrets, and their recovery.

use std::{
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tempfile::TempDir;
use vidalia_ceremony::{EscrowKey, OperatorSecrets, read_escrow_files, restore_from_escrow};
use vidalia_cli::{
    failure::{CommandResult, ExitStatus, UsageError},
    output::Output,
};
use vidalia_node::{
    config::Config,
    core_dumps::disable_core_dumps,
    directories::Directories,
    escrow_directory::EscrowDirectory,
    escrow_key::{ESCROW_KEY_FILE, EscrowKeyFile, build_secured_key_path, load_escrow_key},
};
use vidalia_storage::{DiskFileSystem, FileSystem};
use vidalia_system::files::FileError;

use super::node::ConfigArguments;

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
                "restored the secrets of operator {}; set a new escrow_public_key and start it; once `status` exits with 0, destroy the old key and propose a refresh",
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

/// Returns a warning for each copy of the escrow's key that is not offline.
pub fn list_key_file_warnings(config: &Config) -> Vec<String> {
    let secured = (config.escrow_public_key).map(|key| build_secured_key_path(config, key));
    (secured.into_iter())
        .chain([config.directory.join(ESCROW_KEY_FILE)])
        .filter(|path| path.exists())
        .map(|path| {
            format!(
                "move {} off this machine, or the escrow is lost with it",
                path.display()
            )
        })
        .collect()
}

/// Fails if the operator of `config` cannot use its escrow, or if the key beside the configuration
/// does not decrypt it. Returns why the escrow may not outlast the secrets, or may expose them.
pub fn list_escrow_warnings(config: &Config) -> Result<Vec<String>> {
    let Some((directory, public_key)) = config
        .escrow_directory
        .as_ref()
        .zip(config.escrow_public_key)
    else {
        return Ok(vec![
            "no escrow_directory: the group key is lost if over a third of the operators lose their secrets".to_owned(),
        ]);
    };
    let key_file = config.directory.join(ESCROW_KEY_FILE);
    ensure!(
        !key_file.exists() || load_escrow_key(&key_file)?.public_key == public_key,
        "{} is not the key of escrow_public_key {public_key}; move it away, and set a new key unless you hold that one",
        key_file.display()
    );
    if config.secrets_directory.is_dir() {
        // The node creates a missing directory, which an empty one therefore stands for.
        let substitute = (!directory.is_dir()).then(tempfile::tempdir).transpose()?;
        let secrets: &dyn FileSystem = &DiskFileSystem::open(&config.secrets_directory)?;
        let escrow = EscrowDirectory {
            directory: &DiskFileSystem::open(
                substitute.as_ref().map_or(&**directory, TempDir::path),
            )?,
            secrets,
            identity: &OperatorSecrets::load(secrets)?.identity,
        };
        (escrow.check_target(public_key)).with_context(|| directory.display().to_string())?;
    }
    let get_device = |path: &Path| {
        let metadata = path.ancestors().find_map(|path| path.metadata().ok());
        (metadata.map(|metadata| metadata.dev()))
            .with_context(|| format!("cannot read {}", path.display()))
    };
    let mut warnings = list_key_file_warnings(config);
    if get_device(directory)? == get_device(&config.secrets_directory)? {
        warnings.push(format!(
            "{} is on the volume of secrets_directory; mount storage of another machine there",
            directory.display()
        ));
    }
    Ok(warnings)
}
