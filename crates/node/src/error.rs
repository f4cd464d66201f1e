//! The errors that end an operator process.

use std::io;

use vidalia_replica::FatalError;
use vidalia_system::files::FileError;

use crate::{directories::DirectoryError, listener::ListenError, preflight::PreflightError};

/// Why an operator did not start, or stopped without a signal.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// The configuration names a file that is missing, invalid or another operator's.
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Directory(#[from] DirectoryError),
    #[error(transparent)]
    Preflight(#[from] PreflightError),
    #[error(transparent)]
    Listen(#[from] ListenError),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Core(#[from] FatalError),
}
