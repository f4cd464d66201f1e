//! Keeps two processes from running one operator, which would make it equivocate.

use std::{
    fs::{File, TryLockError},
    io,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

/// A killed process holds its locks until the kernel has freed its memory.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const LOCK_FILE: &str = "lock";
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// A directory that could not be locked.
#[derive(Debug, thiserror::Error)]
pub enum LockError {
    #[error("directory {0} is in use by another process")]
    Busy(PathBuf),
    #[error("cannot lock directory {0}: {1}")]
    Io(PathBuf, io::Error),
}

/// An exclusive `flock` on a directory or its lock file, held until it is dropped or the process ends.
#[derive(Debug)]
pub struct DirectoryLock {
    _file: File,
}

impl DirectoryLock {
    pub fn lock_directory(path: &Path) -> Result<Self, LockError> {
        Self::lock_file(path, File::open(path))
    }

    /// Locks a file in the directory `path`. NFS shares only such locks between hosts, and needs the
    /// file open for writing.
    pub fn lock_across_hosts(path: &Path) -> Result<Self, LockError> {
        let file = (File::options().append(true).create(true)).open(path.join(LOCK_FILE));
        Self::lock_file(path, file)
    }

    fn lock_file(path: &Path, file: io::Result<File>) -> Result<Self, LockError> {
        let build_error = |cause| LockError::Io(path.to_owned(), cause);
        let file = file.map_err(build_error)?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        loop {
            match file.try_lock() {
                Ok(()) => {
                    return Ok(Self { _file: file });
                }
                Err(TryLockError::Error(cause)) => return Err(build_error(cause)),
                Err(_) if Instant::now() > deadline => {
                    return Err(LockError::Busy(path.to_owned()));
                }
                Err(TryLockError::WouldBlock) => thread::sleep(RETRY_DELAY),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{config::Config, directories::Directories};

    /// The lock that is held here is the only one that an NFS client on another host would see.
    #[test]
    fn refuse_directory_whose_lock_file_another_host_holds() {
        let directory = tempfile::tempdir().unwrap();
        let config = Config::new(vidalia_types::OperatorId(0)).resolve_paths(directory.path());
        drop(Directories::open_locked(&config).unwrap());
        let _lock = DirectoryLock::lock_across_hosts(&config.data_directory).unwrap();
        let error = Directories::open_locked(&config).err().unwrap();
        assert!(error.to_string().contains("in use by another process"));
    }
}
