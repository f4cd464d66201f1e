//! Changes to the directories that precede the opening of the log.

use std::sync::Arc;

use vidalia_ledger::{LedgerContext, LedgerResult, read_manifests};
use vidalia_storage::{LogMaintenance, StorageError, StorageResult, replace_file};

use crate::{
    archive::ObjectArchive,
    bulk_directory::{move_to_bulk_directory, write_markers},
    config::Config,
    disk_usage::MIN_FREE_BYTES,
};

/// Archiving frees space only after it has written a manifest file. On a full disk, removing this
/// file makes room for that.
const RESERVE_FILE: &str = "reserved-space";
const RESERVE_BYTES: usize = 1 << 20;
/// Room for one snapshot of 80 million receipts, and for the log until the next one.
const TARGET_FREE_BYTES: u64 = 4_000_000_000;
/// After this many, the operator tries to run with the space that it has.
const MAX_FAILED_UPLOADS: usize = 8;

pub(crate) fn prepare_directories(
    config: &Config,
    context: &LedgerContext,
    archive: Option<Arc<ObjectArchive>>,
) -> LedgerResult<()> {
    move_to_bulk_directory(context)?;
    if get_free_bytes(context)? < MIN_FREE_BYTES {
        free_disk_space(config, context, archive)?;
    }
    write_markers(context)?;
    if context.bulk.open_file(RESERVE_FILE)?.is_none() {
        // Random bytes take their space on a file system that compresses, too.
        let content = Vec::from_iter(rand::random_iter().take(RESERVE_BYTES));
        replace_file(&*context.bulk, RESERVE_FILE, |file| file.append(&content))?;
    }
    Ok(())
}

/// Also removes what an unfinished write of the reserve has left.
fn remove_reserve(context: &LedgerContext) -> StorageResult<()> {
    (context.bulk.list_files_with_prefix(RESERVE_FILE)?.iter())
        .try_for_each(|name| context.bulk.remove_file(name))
}

fn get_free_bytes(context: &LedgerContext) -> StorageResult<u64> {
    Ok(context
        .data
        .get_free_bytes()?
        .min(context.bulk.get_free_bytes()?))
}

/// Does at once what the running operator does after each snapshot, for which it needs free space.
fn free_disk_space(
    config: &Config,
    context: &LedgerContext,
    archive: Option<Arc<ObjectArchive>>,
) -> LedgerResult<()> {
    let Some(oldest_snapshot) = read_manifests(context)?.pop() else {
        return Ok(());
    };
    tracing::warn!("less than {MIN_FREE_BYTES} bytes of disk space are free");
    let height = oldest_snapshot.summary.height;
    let segments = LogMaintenance::open(context.data.clone(), context.bulk.clone(), height)?;
    if let Some(store) = archive {
        segments.set_archive_store(store.clone());
        let mut failure_count = 0;
        while get_free_bytes(context)? < TARGET_FREE_BYTES
            && store.get_outage().is_none()
            && failure_count < MAX_FAILED_UPLOADS
        {
            match segments.archive_oldest_segment() {
                Ok(Some(_)) => {}
                Ok(None) => break,
                Err(error) => {
                    tracing::warn!(%error, "cannot archive a log segment");
                    failure_count += 1;
                    // Only the manifest file is written locally, after the upload has succeeded.
                    if matches!(error, StorageError::Io { .. }) {
                        remove_reserve(context)?;
                    }
                }
            }
        }
    } else if config.prune_history {
        while get_free_bytes(context)? < TARGET_FREE_BYTES
            && segments.prune_oldest_segment(height)?
        {}
    } else {
        segments.move_below(height)?;
    }
    Ok(())
}
