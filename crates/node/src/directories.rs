//! The open and locked directories of an operator.

use std::{collections::BTreeSet, sync::Arc};

use vidalia_storage::{DiskFileSystem, FileSystem, StorageError};

use crate::{
    config::Config,
    directory_lock::{DirectoryLock, LockError},
};

/// A directory that could not be opened or locked.
#[derive(Debug, thiserror::Error)]
pub enum DirectoryError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Lock(#[from] LockError),
}

/// No other process can open these directories while this value exists.
pub struct Directories {
    pub data: Arc<dyn FileSystem>,
    pub bulk: Arc<dyn FileSystem>,
    pub secrets: Arc<dyn FileSystem>,
    _locks: Vec<DirectoryLock>,
}

impl Directories {
    /// Opens and locks the directories of `config`, and creates those that are missing.
    pub fn open_locked(config: &Config) -> Result<Self, DirectoryError> {
        let data = Arc::new(DiskFileSystem::open(&config.data_directory)?);
        let bulk = Arc::new(DiskFileSystem::open(config.get_bulk_directory())?);
        let secrets = Arc::new(DiskFileSystem::open_private(&config.secrets_directory)?);
        let paths =
            BTreeSet::from([&data, &bulk, &secrets].map(|directory| directory.get_location()));
        let locks = paths
            .iter()
            .map(|path| DirectoryLock::lock_directory(path.as_ref()))
            .chain(std::iter::once_with(|| {
                DirectoryLock::lock_across_hosts(&config.data_directory)
            }));
        Ok(Self {
            data,
            bulk,
            secrets,
            _locks: locks.collect::<Result<_, _>>()?,
        })
    }
}
