//! Derives statements, and the periods that lack a checkpoint, from the log.

use std::ops::Range;

use vidalia_checkpoint::{Statement, StoredStatement, Subject};
use vidalia_storage::{
    FileSystem, LogReader, StorageError, StorageResult, ignore_unreadable, read_block_signature,
};
use vidalia_types::{Exclusions, Height, Period};

/// Returns the statement about `subject`, or `None` if the log lacks it. A period has a statement
/// only if it has a checkpoint or a block. The signature of a block comes from `bulk`.
pub(crate) fn read_statement(
    log: &LogReader,
    bulk: &dyn FileSystem,
    exclusions: &Exclusions,
    subject: Subject,
) -> StorageResult<Option<StoredStatement>> {
    let height = match subject {
        Subject::Height(height) => Some(height),
        Subject::Period(period) => {
            if let Some(checkpoint) = ignore_unreadable(log.read_checkpoint(period))?.flatten() {
                let root = checkpoint.root;
                return Ok(Some(StoredStatement {
                    statement: Statement::Checkpoint { period, root },
                    signature: Some(checkpoint.signature),
                }));
            }
            ignore_unreadable(find_last_block(log, exclusions, period..period.get_next()))?
                .flatten()
                .map(|(height, _)| height)
        }
    };
    let Some(height) = height else {
        return Ok(None);
    };
    let Some(execution) = ignore_unreadable(log.read_execution(height))?.flatten() else {
        return Ok(None);
    };
    let (digest, root) = (execution.digest, execution.digest.state_root);
    let (statement, signature) = match subject {
        Subject::Height(_) => (
            Statement::Block(digest),
            read_block_signature(bulk, &digest),
        ),
        Subject::Period(period) => (Statement::Checkpoint { period, root }, None),
    };
    Ok(Some(StoredStatement {
        statement,
        signature,
    }))
}

/// Returns the height and the period of the last block in `periods`, if the log also holds the
/// next block, which proves that this period has ended. It needs the archive only for old periods.
pub(super) fn find_last_block(
    log: &LogReader,
    exclusions: &Exclusions,
    periods: Range<Period>,
) -> StorageResult<Option<(Height, Period)>> {
    let heights = log.get_history_range();
    let (mut low, mut high, mut last) = (heights.start.0, heights.end.0, Ok(None));
    while low < high {
        let height = Height(low.midpoint(high));
        let result = log.read_block(height);
        if let Err(error @ StorageError::Unavailable { .. }) = result {
            (low, last) = (height.0 + 1, Err(error));
            continue;
        }
        let (block, _) = result?.ok_or_else(|| {
            StorageError::from_corruption("the log", format_args!("it lacks height {height}"))
        })?;
        let period = Period::from_timestamp(exclusions.clamp_timestamp(height, block.timestamp_ms));
        if period < periods.end {
            (low, last) = (height.0 + 1, Ok(Some((height, period))));
        } else {
            high = height.0;
        }
    }
    Ok(last?.filter(|(_, period)| *period >= periods.start && high < heights.end.0))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use vidalia_storage::{BlockLog, MemoryArchive, MemoryFileSystem, Record};
    use vidalia_types::{
        Block, BlockDigest, BlockRecord, ExecutionRecord, OperatorId, ResultDetails,
    };

    use super::*;

    /// Returns the records of a chain with one block in each period.
    fn build_records(height: Height) -> [Record; 2] {
        let timestamp_ms = Period(height.0).get_end_ms() - 1;
        let block = Arc::new(Block {
            epoch: Default::default(),
            round: Default::default(),
            height,
            timestamp_ms,
            proposer: OperatorId(0),
            parent: Default::default(),
            is_final: false,
            activates: true,
            batches: Vec::new(),
        });
        let (block_hash, parent_state_root, results, registry_id, state_root) = Default::default();
        let record = BlockRecord {
            height,
            timestamp_ms,
            block_hash,
            parent_state_root,
            results,
        };
        [
            Record::Committed {
                block,
                batches: Vec::new(),
                certificate: None,
            },
            Record::Executed(ExecutionRecord {
                digest: BlockDigest {
                    registry_id,
                    record,
                    state_root,
                },
                outcomes: Vec::new(),
                details: ResultDetails::Listed(Vec::new()),
                frontier: None,
            }),
        ]
    }

    #[test]
    fn find_blocks_of_local_periods_while_archive_is_unavailable() -> StorageResult<()> {
        let (files, store) = (
            Arc::new(MemoryFileSystem::new()),
            Arc::new(MemoryArchive::default()),
        );
        let (mut log, _) = BlockLog::open(files.clone(), files, Default::default())?;
        log.set_segment_blocks(10);
        log.append(
            &Vec::from_iter((1..=100).map(Height).flat_map(build_records)),
            true,
        )?;
        log.get_maintenance().set_archive_store(store.clone());
        log.get_maintenance().move_below(Height(85))?;
        while log.get_maintenance().archive_oldest_segment()?.is_some() {}
        store.lock_state().is_unavailable = true;
        let find_block = |period| {
            find_last_block(
                &log.get_reader(),
                &Exclusions::default(),
                Period(period)..Period(period + 1),
            )
        };
        assert_eq!(find_block(81)?, Some((Height(81), Period(81))));
        assert!(matches!(
            find_block(40),
            Err(StorageError::Unavailable { .. })
        ));
        Ok(())
    }

    #[test]
    fn report_corrupt_block_instead_of_an_empty_range() -> StorageResult<()> {
        let files = Arc::new(MemoryFileSystem::new());
        let (mut log, _) = BlockLog::open(files.clone(), files.clone(), Default::default())?;
        let records = Vec::from_iter((1..=100).map(Height).flat_map(build_records));
        log.append(&records, true)?;
        let name = files.list_files()?.remove(0);
        (0..files.get_used_bytes())
            .step_by(512)
            .for_each(|offset| files.make_sector_unreadable(&name, offset));
        let periods = Period(1)..Period(50);
        let result = find_last_block(&log.get_reader(), &Exclusions::default(), periods);
        assert!(result.is_err_and(|error| error.is_corruption()));
        Ok(())
    }
}
