//! Log output of long-running commands.

use std::io::{IsTerminal, stderr};

use tracing_subscriber::EnvFilter;

use crate::output::Output;

/// Sends log events to standard error, filtered by the variable `VIDALIA_LOG` (default `info`).
pub fn initialize_logging(output: Output) {
    let filter = EnvFilter::try_from_env("VIDALIA_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        // The report of a failed write goes to standard error too, and panics if that fails.
        .log_internal_errors(false)
        .with_writer(stderr);
    match output {
        Output::Json => builder.json().init(),
        Output::Text => builder.with_ansi(stderr().is_terminal()).init(),
    }
}
