//! Fills the gaps of the local history, from the top down, one page at a time.

use std::{collections::BTreeMap, ops::Range};

use vidalia_storage::{LogReader, Record, ignore_corruption};
use vidalia_types::{Hash, Height, OperatorId, RegistryId, decode};

use crate::{
    Item, Message,
    action::Event,
    backfill_page::{Anchor, MAX_PAGE_BLOCKS, Page, verify_page},
    offers::CheckpointVerifier,
    worker::Worker,
};

/// Interval at which the log is checked for a gap.
const CHECK_INTERVAL_MS: u64 = 2_000;
/// Pause between pages, which limits the backfill to 16 MB/s.
const PAGE_INTERVAL_MS: u64 = 250;
/// Time after which a page that peers have not confirmed is fetched again.
const CONFIRMATION_TIMEOUT_MS: u64 = 3_000;
/// Size at which confirmed pages are written as a segment.
const SEGMENT_BYTES: usize = 32 << 20;

/// Time without a further page after which confirmed pages are written anyway.
const FLUSH_TIMEOUT_MS: u64 = 10_000;

/// The result of a job of a `Backfill`.
pub(crate) enum BackfillEvent {
    /// The lowest height of the highest gap and the block above it, if there is a gap.
    Gap(Option<(Height, Anchor)>),
    Verified(OperatorId, Page),
    Written,
}

enum Step {
    /// The next check for a gap or request for a page is due at this time.
    Paused(u64),
    /// A request or a job is outstanding.
    Busy,
    Confirming {
        provider: OperatorId,
        page: Page,
        hashes: BTreeMap<OperatorId, Hash>,
        deadline_ms: u64,
    },
}

pub(crate) struct Backfill {
    registry_id: RegistryId,
    log: LogReader,
    step: Step,
    /// The lowest height of the gap, and the lowest trusted block above it.
    gap: Option<(Height, Anchor)>,
    /// Confirmed records that are not yet written, by descending height.
    records: Vec<Record>,
    buffered_bytes: usize,
    /// When `records` must be written; `None` if there are none.
    flush_deadline_ms: Option<u64>,
    is_writing: bool,
}

impl Backfill {
    pub(crate) fn new(registry_id: RegistryId, log: LogReader) -> Self {
        Self {
            registry_id,
            log,
            step: Step::Paused(0),
            gap: None,
            records: Vec::new(),
            buffered_bytes: 0,
            flush_deadline_ms: None,
            is_writing: false,
        }
    }

    /// Returns the heights of the next page, and their anchor.
    fn get_next_page(&self) -> Option<(Range<Height>, Anchor)> {
        self.gap.clone().map(|(start, anchor)| {
            let lowest = Height(anchor.height.0.saturating_sub(MAX_PAGE_BLOCKS));
            (start.max(lowest)..anchor.height, anchor)
        })
    }

    pub(crate) fn advance_step(&mut self, now_ms: u64, worker: &mut Worker) {
        if self
            .flush_deadline_ms
            .take_if(|deadline_ms| now_ms >= *deadline_ms && !self.is_writing)
            .is_some()
        {
            self.write_segment(worker);
        }
        let (Step::Paused(deadline_ms) | Step::Confirming { deadline_ms, .. }) = self.step else {
            return;
        };
        if now_ms < deadline_ms || self.is_writing {
            return;
        }
        if let Step::Confirming { provider, .. } = std::mem::replace(&mut self.step, Step::Busy) {
            worker.fetcher.record_failure(now_ms, provider);
        }
        if let Some((Range { start, end }, _)) = self.get_next_page() {
            return worker.fetcher.add_item(Item::History { start, end });
        }
        let log = self.log.clone();
        worker.run_job("find_history_gap", move || {
            let Some(gap) = log.find_last_gap() else {
                return Ok(Event::Backfill(BackfillEvent::Gap(None)));
            };
            let child = ignore_corruption(log.read_block(gap.end))?.flatten();
            let gap = child.map(|(child, _)| (gap.start, Anchor::from_block(&child)));
            Ok(Event::Backfill(BackfillEvent::Gap(gap)))
        });
    }

    /// Verifies `bytes`, which `peer` sent for `item`, the requested page.
    pub(crate) fn verify_response(
        &self,
        worker: &mut Worker,
        verifier: CheckpointVerifier,
        (peer, item): (OperatorId, Item),
        bytes: Vec<u8>,
    ) {
        let (registry_id, expected) = (self.registry_id, self.get_next_page());
        worker.run_verification("verify_history", peer, item, move || {
            let page = expected
                .and_then(|expected| verify_page(&registry_id, &verifier, expected, &bytes));
            Ok(page.map(|page| Event::Backfill(BackfillEvent::Verified(peer, page))))
        });
    }

    pub(crate) fn handle_event(&mut self, now_ms: u64, worker: &mut Worker, event: BackfillEvent) {
        self.step = match event {
            BackfillEvent::Gap(None) => Step::Paused(now_ms + CHECK_INTERVAL_MS),
            BackfillEvent::Gap(Some((start, anchor))) => {
                tracing::info!(
                    "backfilling the history from height {start} to before {}",
                    anchor.height
                );
                self.gap = Some((start, anchor));
                Step::Paused(now_ms)
            }
            BackfillEvent::Verified(provider, page) => {
                let Range { start, end } = page.heights;
                worker.broadcast_message(&Message::Request(Item::ExecutionsHash { start, end }));
                Step::Confirming {
                    provider,
                    page,
                    hashes: BTreeMap::new(),
                    deadline_ms: now_ms + CONFIRMATION_TIMEOUT_MS,
                }
            }
            BackfillEvent::Written => {
                self.is_writing = false;
                return;
            }
        };
    }

    /// Counts the encoded hash `bytes` that `peer` has for the execution records of `heights`.
    /// More than `fault_limit` equal hashes confirm or refute the page.
    pub(crate) fn add_confirmation(
        &mut self,
        now_ms: u64,
        worker: &mut Worker,
        fault_limit: usize,
        (peer, heights): (OperatorId, Range<Height>),
        bytes: &[u8],
    ) {
        let (Step::Confirming { page, hashes, .. }, Ok(hash)) = (&mut self.step, decode(bytes))
        else {
            return;
        };
        if heights != page.heights {
            return;
        }
        hashes.insert(peer, hash);
        if hashes.values().filter(|other| **other == hash).count() > fault_limit
            && let Step::Confirming { provider, page, .. } =
                std::mem::replace(&mut self.step, Step::Paused(now_ms + PAGE_INTERVAL_MS))
        {
            if hash == page.executions_hash {
                self.accept_page(now_ms, page);
            } else {
                worker.fetcher.ban_peer(now_ms, provider);
            }
        }
    }

    fn accept_page(&mut self, now_ms: u64, page: Page) {
        let gap = self
            .gap
            .take()
            .filter(|(start, _)| *start < page.heights.start);
        self.gap = gap.map(|(start, _)| (start, page.anchor));
        self.records.extend(page.records);
        self.buffered_bytes += page.byte_count;
        let is_complete = self.gap.is_none() || self.buffered_bytes >= SEGMENT_BYTES;
        self.flush_deadline_ms = Some(now_ms + if is_complete { 0 } else { FLUSH_TIMEOUT_MS });
    }

    fn write_segment(&mut self, worker: &mut Worker) {
        let (archive, mut records) = (self.log.get_archive(), std::mem::take(&mut self.records));
        (self.is_writing, self.buffered_bytes) = (true, 0);
        worker.run_job("write_history", move || {
            records.reverse();
            archive.add_history(&records)?;
            Ok(Event::Backfill(BackfillEvent::Written))
        });
    }
}
