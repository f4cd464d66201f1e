//! Reads all terms and local history slowly and repeatedly, so that corruption is repaired before a
//! client or a peer needs the data. The readers check the checksums and report what fails.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_storage::{LogReader, TermsReader};

use crate::{action::Event, scrub_cursor::ScrubCursor, worker::Worker};

/// Time before the first step, which leaves the disk to an operator that has just recovered.
const START_DELAY_MS: u64 = 60_000;
const STEP_INTERVAL_MS: u64 = 1_000;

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
