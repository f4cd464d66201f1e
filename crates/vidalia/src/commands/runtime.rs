//! The runtime of asynchronous commands.

use vidalia_cli::failure::CommandResult;

/// Runs `command` on a runtime without worker threads.
pub(super) fn block_on(command: impl Future<Output = CommandResult>) -> CommandResult {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    runtime.block_on(command)
}
