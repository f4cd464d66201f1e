//! The checks of an operator's files that both `node` and `doctor` run. They change nothing.

use std::{collections::BTreeSet, path::PathBuf, sync::Arc};

use rustix::process::{Resource, getrlimit};
use vidalia_ledger::{LedgerContext, LedgerError, read_served_manifests};
use vidalia_replica::read_known_peers;
use vidalia_storage::{
    FileSystem, LogInspection, MANIFEST_PREFIX, StorageError, inspect_log, sample_registry_ids,
};
use vidalia_system::files::FileError;
use vidalia_types::RegistryId;

use crate::{
    archive::{ArchiveSetupError, ObjectArchive},
    bulk_directory::{
        BULK_PATH_FILE, find_ambiguous_terms, find_missing_bulk_path, is_bulk_separate,
        read_registry_marker,
    },
    config::Config,
};

/// Peers and files keep up to 3,072 descriptors, and a failed open of the log ends the process.
const MIN_DESCRIPTOR_LIMIT: u64 = 4_096;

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
    /// A later start succeeds if the directory has been mounted.
    #[error(
        "the terms and the old history were in {path}, and the configured directory has none: \
         mount it, or set bulk_directory to their location; if they are lost, remove {} to fetch \
         them from the peers",
        marker_file.display()
    )]
    MissingBulk { path: String, marker_file: PathBuf },
    #[error(
        "expected a hard limit of at least {MIN_DESCRIPTOR_LIMIT} open files, got {0}; raise LimitNOFILE or `ulimit -Hn`"
    )]
    DescriptorLimit(u64),
}

impl PreflightError {
    /// Returns whether every restart fails until the configuration changes.
    pub fn is_configuration_error(&self) -> bool {
        matches!(
            self,
            Self::Archive(_) | Self::Mismatch(_) | Self::DescriptorLimit(_)
        )
    }
}

/// Checks the limit of open files that this process can raise itself to.
pub fn check_descriptor_limit() -> Result<(), PreflightError> {
    match getrlimit(Resource::Nofile).maximum {
        Some(limit) if limit < MIN_DESCRIPTOR_LIMIT => Err(PreflightError::DescriptorLimit(limit)),
        _ => Ok(()),
    }
}

/// Returns the registries of the history in `directory`, which has no marker that names one.
fn sample_history(
    config: &Config,
    directory: &Arc<dyn FileSystem>,
) -> Result<BTreeSet<RegistryId>, PreflightError> {
    // `open_archive` reports a URL that cannot be used.
    let archive = (config.archive_url.as_ref()).and_then(|url| ObjectArchive::open(url, true).ok());
    let archive = archive.map(|store| Arc::new(store) as _);
    Ok(sample_registry_ids(directory.clone(), archive)?)
}

/// Checks that the log, the snapshots, the bulk directory and the remembered committee are readable
/// and belong to the registry of `context`. Recovery would take those of another registry for
/// corrupt ones, or serve them.
pub fn check_stored_data(
    config: &Config,
    context: &LedgerContext,
    secrets: &dyn FileSystem,
) -> Result<LogInspection, PreflightError> {
    let log = inspect_log(&*context.data)?;
    let snapshots = read_served_manifests(context)?.into_iter();
    let mut data_ids = BTreeSet::from_iter(
        (snapshots.map(|manifest| manifest.summary.registry_id)).chain(log.registry_id),
    );
    if data_ids.is_empty() {
        data_ids = sample_history(config, &context.data)?;
    }
    let mut bulk_ids = BTreeSet::from_iter(read_registry_marker(&*context.bulk)?);
    if bulk_ids.is_empty() && is_bulk_separate(context) {
        bulk_ids = sample_history(config, &context.bulk)?;
        bulk_ids.extend(inspect_log(&*context.bulk)?.registry_id);
    }
    let secrets_ids = BTreeSet::from_iter(read_known_peers(secrets)?.map(|(id, _)| id));
    let expected = context.genesis.compute_registry_id();
    let directories = [
        (config.data_directory.as_path(), data_ids),
        (config.get_bulk_directory(), bulk_ids),
        (&config.secrets_directory, secrets_ids),
    ];
    let mut ids = (directories.into_iter())
        .flat_map(|(directory, ids)| ids.into_iter().map(move |id| (directory, id)));
    if let Some((directory, actual)) = ids.find(|(_, actual)| *actual != expected) {
        let message = format!(
            "it belongs to registry {actual}, but {} is the genesis of registry {expected}; \
             restore the original genesis file or correct the paths",
            config.genesis_file.display()
        );
        return Err(FileError::new(directory, message).into());
    }
    if let Some(name) = find_ambiguous_terms(context)? {
        let message = format!(
            "its file {name} differs from the one in {}, and neither continues the other; \
             correct bulk_directory, or move the files terms-* of one directory away",
            config.data_directory.display()
        );
        return Err(FileError::new(config.get_bulk_directory(), message).into());
    }
    if let Some(path) = find_missing_bulk_path(context)? {
        let marker_file = config.data_directory.join(BULK_PATH_FILE);
        return Err(PreflightError::MissingBulk { path, marker_file });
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
