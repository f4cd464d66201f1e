//! Reads all terms and local history slowly and repeatedly, so that corruption is repaired before a
//! client or a peer needs the data. The readers check the checksums and report what fails.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_ledger::TERMS_PER_CHUNK;
use vidalia_storage::{LogReader, StorageResult, TermsReader, ignore_corruption};
use vidalia_types::{Height, Period};

use crate::{action::Event, worker::Worker};

/// Time before the first step, which leaves the disk to an operator that has just recovered.
const START_DELAY_MS: u64 = 60_000;
const STEP_INTERVAL_MS: u64 = 1_000;
/// A step reads one chunk of terms, and blocks up to either of these limits.
const STEP_HISTORY_BYTES: usize = 1 << 20;
const STEP_BLOCK_COUNT: u64 = 64;
const STEP_CHECKPOINT_COUNT: usize = 64;

/// The next chunk of terms and the next block, each modulo their number.
pub(crate) struct ScrubCursor {
    chunk_index: u64,
    block_index: u64,
    /// Checkpoints are read downward from this period, at first from that of `block_index`.
    period_end: Option<Period>,
}

pub(crate) struct Scrubber {
    terms: TermsReader,
    log: LogReader,
    /// Absent while a job owns it.
    cursor: Option<ScrubCursor>,
    next_step_ms: Option<u64>,
}

impl Scrubber {
    /// Starts at a random position, so that frequent restarts leave no part unread.
    pub(crate) fn new(terms: TermsReader, log: LogReader, seed: [u8; 32]) -> Self {
        let [chunk_index, block_index] = ChaCha8Rng::from_seed(seed).random();
        Self {
            terms,
            log,
            cursor: Some(ScrubCursor {
                chunk_index,
                block_index,
                period_end: None,
            }),
            next_step_ms: None,
        }
    }

    pub(crate) fn start_due_step(&mut self, now_ms: u64, worker: &mut Worker) {
        let due_ms = *self.next_step_ms.get_or_insert(now_ms + START_DELAY_MS);
        let Some(mut cursor) = self.cursor.take_if(|_| now_ms >= due_ms) else {
            return;
        };
        let (terms, log) = (self.terms.clone(), self.log.clone());
        worker.run_job("scrub", move || {
            cursor.read_terms(&terms)?;
            cursor.read_history(&log)?;
            cursor.read_checkpoints(&log)?;
            Ok(Event::Scrubbed(cursor))
        });
    }

    pub(crate) fn finish_step(&mut self, now_ms: u64, cursor: ScrubCursor) {
        (self.cursor, self.next_step_ms) = (Some(cursor), Some(now_ms + STEP_INTERVAL_MS));
    }
}

impl ScrubCursor {
    fn read_terms(&mut self, terms: &TermsReader) -> StorageResult<()> {
        let terms_count = terms.get_count();
        let index = advance_index(&mut self.chunk_index, terms_count.div_ceil(TERMS_PER_CHUNK));
        let start = index * TERMS_PER_CHUNK;
        ignore_corruption(terms.read_chunk(start..terms_count.min(start + TERMS_PER_CHUNK)))
            .map(drop)
    }

    fn read_history(&mut self, log: &LogReader) -> StorageResult<()> {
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

    fn read_checkpoints(&mut self, log: &LogReader) -> StorageResult<()> {
        let end = match self.period_end {
            Some(end) => end,
            None if log.is_height_archived(Height(self.block_index)) => Period(u64::MAX),
            None => {
                let execution = ignore_corruption(log.read_execution(Height(self.block_index)))?;
                let record = execution.flatten().map(|execution| execution.digest.record);
                Period::from_timestamp(record.map_or(0, |record| record.timestamp_ms))
            }
        };
        let periods = log.list_signed_periods(Period(0)..end, STEP_CHECKPOINT_COUNT)?;
        self.period_end = Some(periods.last().copied().unwrap_or(Period(u64::MAX)));
        (periods.into_iter())
            .filter(|period| !log.is_period_archived(*period))
            .try_for_each(|period| ignore_corruption(log.read_checkpoint(period)).map(drop))
    }
}

/// Returns `index` modulo `count`, and sets `index` to the following one.
fn advance_index(index: &mut u64, count: u64) -> u64 {
    let current = *index % count.max(1);
    *index = current + 1;
    current
}
