//! Storage errors.

use std::io;

use rustix::io::Errno;

/// The result of a storage operation.
pub type StorageResult<T> = Result<T, StorageError>;

/// A failed storage operation. Only `Corrupt` is recoverable, by fetching the data from peers.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The operating system reported an error.
    #[error("cannot {operation} {name}: {cause}")]
    Io {
        operation: &'static str,
        name: String,
        cause: io::Error,
    },
    /// Stored bytes are missing or differ from those written.
    #[error("{name} is corrupt: {reason}")]
    Corrupt { name: String, reason: String },
    /// An intact file has a format version that this program does not read.
    #[error("{name} has format version {actual}, expected {expected}")]
    Version {
        name: String,
        expected: u32,
        actual: u32,
    },
    /// An earlier write failed, so the state of the file is unknown.
    #[error("{name} accepts no writes after a failed write")]
    Poisoned { name: &'static str },
}

impl StorageError {
    pub fn from_io(operation: &'static str, name: impl ToString, cause: io::Error) -> Self {
        Self::Io {
            operation,
            name: name.to_string(),
            cause,
        }
    }

    /// Returns the error for a failed read of `name`. An unreadable sector is corruption.
    pub fn from_read(name: impl ToString, cause: io::Error) -> Self {
        match Errno::from_io_error(&cause) {
            Some(Errno::IO | Errno::BADMSG) => Self::from_corruption(name, cause),
            _ => Self::from_io("read", name, cause),
        }
    }

    pub fn from_corruption(name: impl ToString, reason: impl ToString) -> Self {
        Self::Corrupt {
            name: name.to_string(),
            reason: reason.to_string(),
        }
    }

    pub fn is_corruption(&self) -> bool {
        matches!(self, Self::Corrupt { .. })
    }
}

/// Maps a `Corrupt` error in `result` to `None`, for data that can be fetched or rebuilt.
pub fn ignore_corruption<T>(result: StorageResult<T>) -> StorageResult<Option<T>> {
    match result {
        Err(error) if error.is_corruption() => Ok(None),
        result => result.map(Some),
    }
}
