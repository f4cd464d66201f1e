//! Changes to the directories that precede the opening of the log.

use std::sync::Arc;

use vidalia_ledger::{LedgerContext, LedgerResult, read_manifests};
use vidalia_replica::find_unsigned_height;
use vidalia_storage::{LogMaintenance, StorageError, StorageResult, open_log_reader, replace_file};
use vidalia_types::StateSummary;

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
        prune_signed_segments(context, &segments, &oldest_snapshot.summary)?;
    } else {
        segments.move_below(height)?;
    }
    Ok(())
}

/// Prunes below the snapshot with `summary`, and keeps the blocks that must still be signed.
fn prune_signed_segments(
    context: &LedgerContext,
    segments: &LogMaintenance,
    summary: &StateSummary,
) -> StorageResult<()> {
    let log = open_log_reader(
        context.data.clone(),
        context.bulk.clone(),
        summary.registry_id,
    )?;
    let unsigned_height = find_unsigned_height(&log, summary.timestamp_ms)?;
    // A removed segment keeps its disk space while it is open.
    drop(log);
    if let Some(height) = unsigned_height {
        tracing::warn!(%height, "pruning stops at a period that has no checkpoint yet");
    }
    while get_free_bytes(context)? < TARGET_FREE_BYTES
        && segments.prune_oldest_segment(
            unsigned_height
                .unwrap_or(summary.height)
                .min(summary.height),
        )?
    {}
    Ok(())
}

#[cfg(test)]
mod tests {
    use vidalia_storage::Record;
    use vidalia_types::{Height, Period};

    use super::*;
    use crate::log_fixtures::*;

    /// Prunes `disks` for a snapshot at the height 150, in period 7.
    fn prune_full_disk(disks: &Disks) {
        let context = LedgerContext {
            genesis: Arc::new(vidalia_governance::testing::derive_genesis(4)),
            data: Arc::new(disks.data.clone()),
            bulk: Arc::new(disks.bulk.clone()),
        };
        let summary = StateSummary {
            registry_id: REGISTRY_ID,
            height: Height(150),
            timestamp_ms: Period(7).get_end_ms() - 1,
            ..vidalia_ledger::compute_genesis_summary(&context.genesis).unwrap()
        };
        disks.data.set_capacity(Some(disks.data.get_used_bytes()));
        let segments =
            LogMaintenance::open(context.data.clone(), context.bulk.clone(), summary.height);
        prune_signed_segments(&context, &segments.unwrap(), &summary).unwrap();
    }

    #[test]
    fn prune_full_disk_during_a_backfill() {
        let disks = Disks::default();
        // An operator that prunes backfills no checkpoints, so the heights from 100 on have none.
        let mut records = Vec::from_iter((1..=60).flat_map(build_round));
        records.retain(|record| !matches!(record, Record::Checkpoint(_)));
        records.extend((0..3).map(build_checkpoint).map(Record::Checkpoint));
        let (mut log, _) = disks.open_log().unwrap();
        log.append(&records, true).unwrap();
        let backfilled = (100..=200).flat_map(|height| {
            [
                build_commit(height),
                Record::Executed(build_execution(height)),
            ]
        });
        (log.get_maintenance()
            .add_history(&Vec::from_iter(backfilled)))
        .unwrap();
        drop(log);
        let segment_count = list_segments(&disks, ".sealed").len();
        prune_full_disk(&disks);
        assert!(list_segments(&disks, ".sealed").len() < segment_count);
        assert_eq!(
            disks.open_log().unwrap().0.get_reader().get_first_height(),
            Height(100)
        );
    }

    #[test]
    fn keep_blocks_of_an_unsigned_period_when_pruning_a_full_disk() {
        // Period `p` has the heights from `20 * p` to `20 * p + 19`.
        for (unsigned_period, expected_heights) in [(3, 50..=60), (9, 140..=150)] {
            let disks = Disks::default();
            let mut records = Vec::from_iter((1..=200).flat_map(build_round));
            records.retain(|record| !matches!(record, Record::Checkpoint(_)));
            let periods = (0..10).filter(|period| *period != unsigned_period);
            records.extend(periods.map(build_checkpoint).map(Record::Checkpoint));
            disks.open_log().unwrap().0.append(&records, true).unwrap();
            prune_full_disk(&disks);
            let first_height = disks.open_log().unwrap().0.get_reader().get_first_height();
            assert!(
                expected_heights.contains(&first_height.0),
                "first_height {first_height}"
            );
        }
    }
}
