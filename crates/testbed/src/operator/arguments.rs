//! The command line of `node`.

use std::{
    path::{Path, PathBuf},
    process::Command,
};

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The operator's configuration file.
    #[arg(long, value_name = "FILE")]
    pub(crate) config: PathBuf,
    /// The fault file; every operator of the cluster needs the same one.
    #[arg(long, value_name = "FILE")]
    pub(crate) faults: Option<PathBuf>,
    /// The Unix time from which faults count [default: the start of the first load].
    #[arg(long, value_name = "MS")]
    pub(crate) load_start_unix_ms: Option<u64>,
    /// The parent process injects the process and disk faults.
    #[arg(long, hide = true)]
    pub(crate) supervised: bool,
    /// Use only these cores, and size the thread pools for them.
    #[arg(long = "core", hide = true)]
    pub(crate) cores: Vec<usize>,
}

/// Returns the command for an operator whose process and disk faults the caller injects.
pub fn build_operator_command(
    executable: &Path,
    config_file: &Path,
    fault_file: Option<&Path>,
    load_start_unix_ms: Option<u64>,
) -> Command {
    let mut command = Command::new(executable);
    command
        .args(["node", "--supervised", "--config"])
        .arg(config_file);
    if let Some(path) = fault_file {
        command.arg("--faults").arg(path);
    }
    if let Some(start_ms) = load_start_unix_ms {
        command.arg(format!("--load-start-unix-ms={start_ms}"));
    }
    command
}
