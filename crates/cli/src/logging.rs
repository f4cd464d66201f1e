//! Log output of long-running commands.

use std::{
    io::{IsTerminal, stderr},
    process, thread,
};

use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use vidalia_node::FINAL_OUTPUT_TIMEOUT;

use crate::{failure::ExitStatus, output::Output};

/// Most lines that wait for a blocked standard error. Later ones are dropped.
const MAX_QUEUED_LINES: usize = 16_384;

/// Dropping it flushes the log, and limits the rest of the process to `FINAL_OUTPUT_TIMEOUT`.
#[must_use]
pub struct LogGuard {
    _worker: WorkerGuard,
}

impl Drop for LogGuard {
    fn drop(&mut self) {
        _ = thread::Builder::new().spawn(|| {
            thread::sleep(FINAL_OUTPUT_TIMEOUT);
            process::exit(ExitStatus::Failed as i32)
        });
    }
}

/// Sends log events to standard error, filtered by the variable `VIDALIA_LOG` (default `info`).
pub fn initialize_logging(output: Output) -> LogGuard {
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
    LogGuard { _worker: guard }
}
