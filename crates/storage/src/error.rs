//! Storage errors.

use std::io;

use rustix::io::Errno;

/// The result of a storage operation.
pub type StorageResult<T> = Result<T, StorageError>;

/// A failed storage operation. `Corrupt` data can be fetched from peers, and `Unavailable` data
/// can be read later. The other errors are fatal.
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
    /// The archive does not answer, or the process lacks the resources to read a file. That says
    /// nothing about the content.
    #[error("{name} is unavailable: {reason}")]
    Unavailable { name: String, reason: String },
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

    pub fn from_unavailability(reason: impl ToString) -> Self {
        Self::Unavailable {
            name: "the archive".to_owned(),
            reason: reason.to_string(),
        }
    }

    /// Makes an `Io` error recoverable, for a read of old data, on which no vote depends.
    pub fn into_recoverable(self) -> Self {
        let Self::Io { name, cause, .. } = self else {
            return self;
        };
        let reason = cause.to_string();
        match Errno::from_io_error(&cause) {
            Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM) => Self::Unavailable { name, reason },
            _ => Self::Corrupt { name, reason },
        }
    }

    pub fn is_recoverable(&self) -> bool {
        matches!(self, Self::Corrupt { .. } | Self::Unavailable { .. })
    }

    pub fn is_corruption(&self) -> bool {
        matches!(self, Self::Corrupt { .. })
    }
}

/// Maps a `Corrupt` error in `result` to `None`, for data that the caller may replace or remove.
pub fn ignore_corruption<T>(result: StorageResult<T>) -> StorageResult<Option<T>> {
    match result {
        Err(error) if error.is_corruption() => Ok(None),
        result => result.map(Some),
    }
}

/// Also maps an `Unavailable` error to `None`. The data may be intact, so the caller must neither
/// replace nor remove it, but read it later or elsewhere.
pub fn ignore_unreadable<T>(result: StorageResult<T>) -> StorageResult<Option<T>> {
    match result {
        Err(error) if error.is_recoverable() => Ok(None),
        result => result.map(Some),
    }
}
