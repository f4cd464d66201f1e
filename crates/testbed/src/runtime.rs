//! The runtime of asynchronous commands.

use anyhow::Result;

/// More threads only add wakeups on a machine that the driver shares with operators.
const MAX_WORKER_THREADS: usize = 8;

pub(crate) fn create_runtime() -> Result<tokio::runtime::Runtime> {
    let thread_count = std::thread::available_parallelism()?
        .get()
        .min(MAX_WORKER_THREADS);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    Ok(builder.worker_threads(thread_count).enable_all().build()?)
}
