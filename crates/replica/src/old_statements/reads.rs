//! Derives statements, and the periods that lack a checkpoint, from the log.

use std::ops::Range;

use vidalia_checkpoint::{Statement, StoredStatement, Subject};
use vidalia_storage::{LogReader, StorageResult, ignore_corruption};
use vidalia_types::{Height, Period};

/// Returns the statement about `subject`, or `None` if the log lacks it. A period has a statement
/// only if it has a checkpoint or a block.
pub(crate) fn read_statement(
    log: &LogReader,
    subject: Subject,
) -> StorageResult<Option<StoredStatement>> {
    let height = match subject {
        Subject::Height(height) => Some(height),
        Subject::Period(period) => {
            if let Some(checkpoint) = ignore_corruption(log.read_checkpoint(period))?.flatten() {
                let root = checkpoint.root;
                return Ok(Some(StoredStatement {
                    statement: Statement::Checkpoint { period, root },
                    signature: Some(checkpoint.signature),
                }));
            }
            find_last_block(log, period..period.get_next())?.map(|(height, _)| height)
        }
    };
    let Some(height) = height else {
        return Ok(None);
    };
    let execution = ignore_corruption(log.read_execution(height))?.flatten();
    Ok(execution.map(|execution| {
        let root = execution.digest.state_root;
        let statement = match subject {
            Subject::Height(_) => Statement::Block(execution.digest),
            Subject::Period(period) => Statement::Checkpoint { period, root },
        };
        StoredStatement {
            statement,
            signature: None,
        }
    }))
}

/// Returns the height and the period of the last block in `periods`, if the log also holds the
/// next block, which proves that this period has ended.
pub(super) fn find_last_block(
    log: &LogReader,
    periods: Range<Period>,
) -> StorageResult<Option<(Height, Period)>> {
    let heights = log.get_history_range();
    let (mut low, mut high, mut last) = (heights.start.0, heights.end.0, None);
    while low < high {
        let height = Height(low.midpoint(high));
        let Some((block, _)) = ignore_corruption(log.read_block(height))?.flatten() else {
            return Ok(None);
        };
        let period = Period::from_timestamp(block.timestamp_ms);
        if period < periods.end {
            (low, last) = (height.0 + 1, Some((height, period)));
        } else {
            high = height.0;
        }
    }
    Ok(last.filter(|(_, period)| *period >= periods.start && high < heights.end.0))
}
