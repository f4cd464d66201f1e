//! The initial state of a test registry.

use anyhow::{Result, ensure};
use vidalia_cli::{failure::UsageError, output::Progress};
use vidalia_devnet_state::write_test_state;
use vidalia_ledger::{LedgerContext, SNAPSHOT_SUFFIX};

/// Writes the state of height 0, unless the directories already hold a state.
pub fn generate_genesis_state(context: &LedgerContext, progress: &Progress) -> Result<()> {
    let has_snapshot = context
        .data
        .list_files()?
        .iter()
        .any(|name| name.ends_with(SNAPSHOT_SUFFIX));
    ensure!(
        !has_snapshot,
        UsageError(format!(
            "{} already holds a state",
            context.data.get_location()
        ))
    );
    write_test_state(context, |done_count, total_count| {
        progress.report_step("records of the genesis state", done_count, total_count);
    })?;
    Ok(())
}
