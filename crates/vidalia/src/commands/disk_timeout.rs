//! Bounds the time for which a hung disk blocks a check.

use std::{sync::mpsc, time::Duration};

use anyhow::{Context, Result};

pub const DISK_TIMEOUT: Duration = Duration::from_secs(20);

/// Runs `check` on another thread, which a hung disk can block for ever.
pub fn run_with_timeout<T: Send + 'static>(
    timeout: Duration,
    check: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || sender.send(check()));
    (receiver.recv_timeout(timeout))
        .with_context(|| format!("the disk has not answered within {timeout:?}"))?
}
