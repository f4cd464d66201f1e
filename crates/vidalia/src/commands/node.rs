//! `node`.

use std::path::PathBuf;

use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    logging::initialize_logging,
    output::Output,
};
use vidalia_node::{config::Config, run_node};
use vidalia_replica::Replica;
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
    let _log_guard = initialize_logging(output);
    let config = arguments.load_config()?;
    run_node(&config, Replica::open, |router| router)?;
    Ok(ExitStatus::Success)
}
