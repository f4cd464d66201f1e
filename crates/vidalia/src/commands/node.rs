//! `node`.

use std::{env, os::unix::process::CommandExt, path::PathBuf, process::Command};

use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    logging::initialize_logging,
    output::Output,
};
use vidalia_node::{NodeError, config::Config, run_node};
use vidalia_replica::{FatalError, Replica};
use vidalia_system::files::FileError;

#[derive(Debug, clap::Args)]
pub struct ConfigArguments {
    /// The operator's configuration file
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
}

impl ConfigArguments {
    pub fn load_config(&self) -> Result<Config, FileError> {
        Config::load_file(&self.config)
    }
}

pub fn run_operator(arguments: &ConfigArguments, output: Output) -> CommandResult {
    let log_guard = initialize_logging(output);
    let config = arguments.load_config()?;
    let result = run_node(&config, Replica::open, |router| router);
    if let Err(
        error @ NodeError::Core(FatalError::StateDiscarded | FatalError::ReplayIncomplete(_)),
    ) = &result
    {
        tracing::warn!(%error, "restarting");
        drop(log_guard);
        // This returns only if the program is gone, and the service manager then starts the node.
        _ = env::current_exe()
            .map(|program| Command::new(program).args(env::args_os().skip(1)).exec());
    }
    result?;
    Ok(ExitStatus::Success)
}
