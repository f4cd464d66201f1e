//! The position of the scrubber, and the reads of one step.

use vidalia_ledger::TERMS_PER_CHUNK;
use vidalia_storage::{LogReader, StorageResult, TermsReader, ignore_unreadable};
use vidalia_types::{Height, Period};

/// A step reads one chunk of terms, and blocks up to either of these limits.
const STEP_HISTORY_BYTES: usize = 1 << 20;

const STEP_BLOCK_COUNT: u64 = 64;

const STEP_CHECKPOINT_COUNT: usize = 64;

/// The next chunk of terms and the next block, each modulo their number.
pub(crate) struct ScrubCursor {
    pub chunk_index: u64,
    pub block_index: u64,
    /// Checkpoints are read downward from this period, at first from that of `block_index`.
    pub period_end: Option<Period>,
}

impl ScrubCursor {
    pub(crate) fn read_terms(&mut self, terms: &TermsReader) -> StorageResult<()> {
        let terms_count = terms.get_count();
        let index = advance_index(&mut self.chunk_index, terms_count.div_ceil(TERMS_PER_CHUNK));
        let start = index * TERMS_PER_CHUNK;
        ignore_unreadable(terms.read_chunk(start..terms_count.min(start + TERMS_PER_CHUNK)))
            .map(drop)
    }

    pub(crate) fn read_history(&mut self, log: &LogReader) -> StorageResult<()> {
        let (block_count, mut byte_count) = (log.get_last_height().0, 0);
        for _ in 0..block_count.min(STEP_BLOCK_COUNT) {
            let height = Height(advance_index(&mut self.block_index, block_count) + 1);
            if !log.is_height_archived(height) {
                byte_count += log.check_height(height)?;
            }
            if byte_count >= STEP_HISTORY_BYTES {
                break;
            }
        }
        Ok(())
    }

    pub(crate) fn read_checkpoints(&mut self, log: &LogReader) -> StorageResult<()> {
        let end = match self.period_end {
            Some(end) => end,
            None if log.is_height_archived(Height(self.block_index)) => Period(u64::MAX),
            None => {
                let execution = ignore_unreadable(log.read_execution(Height(self.block_index)))?;
                let record = execution.flatten().map(|execution| execution.digest.record);
                Period::from_timestamp(record.map_or(0, |record| record.timestamp_ms))
            }
        };
        let periods = log.list_signed_periods(Period(0)..end, STEP_CHECKPOINT_COUNT)?;
        self.period_end = Some(periods.last().copied().unwrap_or(Period(u64::MAX)));
        (periods.into_iter())
            .filter(|period| !log.is_period_archived(*period))
            .try_for_each(|period| ignore_unreadable(log.read_checkpoint(period)).map(drop))
    }
}

/// Returns `index` modulo `count`, and sets `index` to the following one.
fn advance_index(index: &mut u64, count: u64) -> u64 {
    let current = *index % count.max(1);
    *index = current + 1;
    current
}
