//! Running other programs, and waiting for their effects.

use std::{process::Command, time::Duration};

use anyhow::{Context, Result, ensure};
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Exceeds a rebuild of 40 GB over a link of 1 Gbit/s.
const WAIT_TIMEOUT: Duration = Duration::from_secs(900);

/// Runs `command` to its end. The error of a failure has its output.
pub fn run_program(command: &mut Command) -> Result<()> {
    let output = command
        .output()
        .with_context(|| format!("cannot start {command:?}"))?;
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    ensure!(
        output.status.success(),
        "{command:?} ended with {}: {stdout}{stderr}",
        output.status
    );
    Ok(())
}

pub async fn wait_until(
    description: &str,
    mut is_done: impl AsyncFnMut() -> Result<bool>,
) -> Result<()> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !is_done()
        .await
        .with_context(|| format!("while waiting until {description}"))?
    {
        ensure!(
            Instant::now() < deadline,
            "waited {WAIT_TIMEOUT:?} until {description}"
        );
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
