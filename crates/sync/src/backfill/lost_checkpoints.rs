//! Recognizes the checkpoints of lost blocks that fork below the base of a restart.
//!
//! Their periods precede the excluded ones, and their signatures stay valid.

use vidalia_storage::{LogReader, StorageError, StorageResult};
use vidalia_types::{
    Checkpoint, Exclusions, Height, Period, StateRoot, limits::MAX_BACKLOG_PERIODS,
};

fn is_near_base(exclusions: &Exclusions, period: Period) -> bool {
    exclusions.0.iter().any(|exclusion| {
        let end = Period::from_timestamp(exclusion.timestamp_ms);
        (Period(end.0.saturating_sub(MAX_BACKLOG_PERIODS))..end).contains(&period)
    })
}

/// Returns whether a valid checkpoint of `period` can be one of lost blocks.
pub(crate) fn may_be_lost(exclusions: &Exclusions, period: Period) -> bool {
    is_near_base(exclusions, period)
        || (exclusions.0.iter()).any(|exclusion| exclusion.periods.contains(&period))
}

/// Returns whether `log` has another root for the period of `checkpoint`. Only the last periods
/// before an exclusion are compared: the group has signed no block of the log above the fork.
pub(super) fn is_checkpoint_lost(
    log: &LogReader,
    exclusions: &Exclusions,
    checkpoint: &Checkpoint,
) -> StorageResult<bool> {
    if !is_near_base(exclusions, checkpoint.period) {
        return Ok(false);
    }
    match find_period_root(log, exclusions, checkpoint.period) {
        Err(StorageError::Corrupt { .. } | StorageError::Unavailable { .. }) => Ok(false),
        result => Ok(result?.is_some_and(|root| root != checkpoint.root)),
    }
}

/// Returns the root at the end of `period`, if `log` has the blocks on both sides of that time.
fn find_period_root(
    log: &LogReader,
    exclusions: &Exclusions,
    period: Period,
) -> StorageResult<Option<StateRoot>> {
    let history = log.get_history_range();
    let (mut heights, mut root) = (history.start.0..history.end.0, None);
    while !heights.is_empty() {
        let height = Height(heights.start.midpoint(heights.end));
        let Some(execution) = log.read_execution(height)? else {
            return Ok(None);
        };
        if exclusions.clamp_timestamp(height, execution.digest.record.timestamp_ms)
            < period.get_end_ms()
        {
            (heights.start, root) = (height.0 + 1, Some(execution.digest.state_root));
        } else {
            heights.end = height.0;
        }
    }
    Ok(root.filter(|_| heights.end < history.end.0))
}
