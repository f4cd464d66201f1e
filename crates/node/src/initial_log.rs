//! The vote log that `init` has left in the default data directory.
//!
//! It is the only evidence that a new operator has never voted. It must therefore follow a changed
//! `data_directory`, and no unused copy may outlive the first start.

use std::path::Path;

use vidalia_replica::{initialize_log, read_known_peers};
use vidalia_storage::{
    DiskFileSystem, FileSystem, LOG_PREFIX, SPAN_FILE_NAME, StorageResult, inspect_log,
};

use crate::{
    config::{Config, DEFAULT_DATA_DIRECTORY},
    directories::Directories,
    directory_lock::{DirectoryLock, LOCK_FILE},
};

/// Returns the directory beside the configuration file, if it is not `data` and has an unused log.
fn find_initial_log(config: &Config, data: &dyn FileSystem) -> Option<DiskFileSystem> {
    let path = Some(config.directory.join(DEFAULT_DATA_DIRECTORY)).filter(|path| path.is_dir())?;
    let directory = DiskFileSystem::open(path).ok()?;
    (directory.get_location() != data.get_location() && inspect_log(&directory).ok()?.is_unused)
        .then_some(directory)
}

/// Returns whether neither `data` nor `secrets` shows an earlier run.
fn is_first_start(data: &dyn FileSystem, secrets: &dyn FileSystem) -> StorageResult<bool> {
    Ok(data.list_files_with_prefix(LOG_PREFIX)?.is_empty() && read_known_peers(secrets)?.is_none())
}

/// Returns whether the operator knows no committee and will find no vote log.
pub fn is_initial_log_missing(
    config: &Config,
    data: &dyn FileSystem,
    secrets: &dyn FileSystem,
) -> StorageResult<bool> {
    let is_movable = |initial: DiskFileSystem| {
        rustix::fs::access(initial.get_location(), rustix::fs::Access::WRITE_OK).is_ok()
    };
    Ok(is_first_start(data, secrets)? && !find_initial_log(config, data).is_some_and(is_movable))
}

fn remove_log(directory: &dyn FileSystem) -> StorageResult<()> {
    (directory.list_files_with_prefix(LOG_PREFIX)?.iter())
        .try_for_each(|name| directory.remove_file(name))?;
    directory.remove_file(SPAN_FILE_NAME)?;
    directory.remove_file(LOCK_FILE)?;
    directory.sync_directory()
}

/// Removes an unused log outside the data directory, and at a first start creates it there. A failed
/// removal or a crash after it leaves no log, with which the operator abstains.
pub(crate) fn move_initial_log(config: &Config, directories: &Directories) -> StorageResult<()> {
    let Directories {
        data,
        bulk,
        secrets,
        ..
    } = directories;
    let Some(initial) = find_initial_log(config, &**data) else {
        return Ok(());
    };
    let location = initial.get_location();
    let lock = (location != bulk.get_location())
        .then(|| DirectoryLock::lock_directory(Path::new(&location)));
    if matches!(lock, Some(Err(_))) {
        return Ok(());
    }
    if let Err(error) = remove_log(&initial) {
        tracing::warn!(%error, "ignoring the vote log outside data_directory; remove it by hand");
    } else if is_first_start(&**data, &**secrets)? {
        tracing::info!(location, "moved the initial vote log to data_directory");
        initialize_log(data.clone(), bulk.clone())?;
    }
    Ok(())
}
