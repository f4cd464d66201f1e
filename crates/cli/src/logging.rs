//! Log output of long-running commands.

use std::io::{IsTerminal, stderr};

use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

use crate::output::Output;

/// Most lines that wait for a blocked standard error. Later ones are dropped.
const MAX_QUEUED_LINES: usize = 16_384;

/// Sends log events to standard error, filtered by the variable `VIDALIA_LOG` (default `info`).
/// Dropping the result flushes them.
pub fn initialize_logging(output: Output) -> WorkerGuard {
    let queue = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINES);
    let (writer, guard) = queue.thread_name("stderr").finish(stderr());
    let filter = EnvFilter::try_from_env("VIDALIA_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(writer);
    match output {
        Output::Json => builder.json().init(),
        Output::Text => builder.with_ansi(stderr().is_terminal()).init(),
    }
    guard
}
