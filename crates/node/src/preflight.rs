//! The checks of an operator's files that both `node` and `doctor` run. They change nothing.

use std::sync::Arc;

use vidalia_ledger::{LedgerContext, LedgerError, read_served_manifests};
use vidalia_replica::read_known_peers;
use vidalia_storage::{FileSystem, LogInspection, MANIFEST_PREFIX, StorageError, inspect_log};

use crate::{
    archive::{ArchiveSetupError, ObjectArchive},
    config::Config,
    files::FileError,
};

/// Why an operator must not start on its files.
#[derive(Debug, thiserror::Error)]
pub enum PreflightError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Snapshot(#[from] LedgerError),
    #[error(transparent)]
    Archive(#[from] ArchiveSetupError),
    /// The files are intact, but contradict the configuration.
    #[error(transparent)]
    Mismatch(#[from] FileError),
}

impl PreflightError {
    /// Returns whether every restart fails until the configuration changes.
    pub fn is_configuration_error(&self) -> bool {
        matches!(self, Self::Archive(_) | Self::Mismatch(_))
    }
}

/// Checks that the log, the snapshots and the remembered committee are readable and belong to the
/// registry of `context`. Recovery would take those of another registry for corrupt ones.
pub fn check_stored_data(
    config: &Config,
    context: &LedgerContext,
    secrets: &dyn FileSystem,
) -> Result<LogInspection, PreflightError> {
    let log = inspect_log(&*context.data)?;
    let snapshots = read_served_manifests(context)?.into_iter();
    let data_ids = snapshots
        .map(|manifest| manifest.summary.registry_id)
        .chain(log.registry_id);
    let secrets_id = read_known_peers(secrets)?.map(|(id, _)| (&config.secrets_directory, id));
    let expected = context.genesis.compute_registry_id();
    let mut ids = data_ids
        .map(|id| (&config.data_directory, id))
        .chain(secrets_id);
    if let Some((directory, actual)) = ids.find(|(_, actual)| *actual != expected) {
        let message = format!(
            "it belongs to registry {actual}, but {} is the genesis of registry {expected}; \
             restore the original genesis file or correct the paths",
            config.genesis_file.display()
        );
        return Err(FileError::new(directory, message).into());
    }
    Ok(log)
}

/// Returns the configured archive, which must be configured if segments have moved to one.
pub fn open_archive(
    config: &Config,
    context: &LedgerContext,
) -> Result<Option<Arc<ObjectArchive>>, PreflightError> {
    let has_manifest = |directory: &dyn FileSystem| {
        directory
            .list_files_with_prefix(MANIFEST_PREFIX)
            .map(|names| !names.is_empty())
    };
    let is_in_use = has_manifest(&*context.bulk)?
        || (config.bulk_directory.is_some() && has_manifest(&*context.data)?);
    match &config.archive_url {
        Some(url) => Ok(Some(Arc::new(ObjectArchive::open(url, is_in_use)?))),
        None if is_in_use => {
            let message = format!(
                "its history is in an archive; set archive_url, or move the files {MANIFEST_PREFIX}* away to do without it"
            );
            Err(FileError::new(config.get_bulk_directory(), message).into())
        }
        None => Ok(None),
    }
}
