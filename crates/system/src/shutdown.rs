//! The signals that stop a long-running command.

use std::io;

use tokio::signal::unix::{SignalKind, signal};

/// Installs handlers for SIGINT and SIGTERM, and returns a future that completes on either. Until
/// then SIGHUP is logged and ignored. The calling thread must be inside a tokio runtime.
pub fn listen_for_shutdown() -> io::Result<impl Future<Output = ()> + Send + use<>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;
    Ok(async move {
        loop {
            tokio::select! {
                _ = interrupt.recv() => return,
                _ = terminate.recv() => return,
                _ = hangup.recv() => tracing::warn!("ignored SIGHUP; a restart applies a changed configuration"),
            }
        }
    })
}
