//! Finds the periods that have a block and no checkpoint, and has them signed, newest first.
//!
//! Each pass covers the periods since the previous one; the first covers the whole log. Passes run
//! only while new periods are signed, because no older one could be otherwise.

use std::ops::Range;

use vidalia_checkpoint::{MAX_MESSAGE_ITEMS, REQUEST_RETENTION_MS, Subject, ThresholdSigner};
use vidalia_storage::{LogReader, StorageResult, ignore_unreadable};
use vidalia_types::{
    Exclusions, Height, Job, Now, Parameters, Period, Queue,
    limits::{MAX_EXPIRY_MS, PERIOD_MS},
};

use super::reads::find_last_block;

/// Most checkpoints that one page covers.
const MAX_SIGNED_PER_PAGE: usize = 256;
/// Least time between two pages.
const PAGE_INTERVAL_MS: u64 = 100;
/// Time after which the unsigned periods of a page are skipped: too few operators hold their blocks.
const PAGE_TIMEOUT_MS: u64 = REQUEST_RETENTION_MS * 2 / 3;
/// Time after which skipped periods, and those below a gap of the log, are scanned again.
const RETRY_INTERVAL_MS: u64 = 120_000;
/// Longest time for which skipped periods stop pruning. No quorum may hold their blocks any more.
const MAX_SKIPPED_RETENTION_MS: u64 = 3_600_000;
/// Time after a start or an outage in which requests for unsigned statements stop pruning.
const MAX_RETENTION_EXTENSION_MS: u64 = 600_000;
/// Most snapshot intervals of blocks in a pruned log, unless an outage has delayed a snapshot.
const PRUNED_LOG_INTERVALS: u64 = 4;

/// The result of reading the end of a range of periods.
pub(crate) struct BacklogPage {
    unsigned: Vec<Period>,
    /// The first period that the page covers.
    first: Period,
    /// Whether periods were not examined, because of a gap in the log or an unavailable archive.
    has_gap: bool,
}

fn read_page(
    log: &LogReader,
    exclusions: &Exclusions,
    periods: Range<Period>,
) -> StorageResult<BacklogPage> {
    let mut has_gap = log.get_history_range().start > Height(1);
    let signed = log.list_signed_periods(periods.clone(), MAX_SIGNED_PER_PAGE)?;
    let first = signed
        .get(MAX_SIGNED_PER_PAGE - 1)
        .copied()
        .unwrap_or(periods.start);
    let (mut unsigned, mut end) = (Vec::new(), periods.end);
    while first < end && unsigned.len() < MAX_MESSAGE_ITEMS {
        let previous = signed.iter().copied().find(|period| *period < end);
        let hole = previous.map_or(first, Period::get_next)..end;
        let block = if hole.is_empty() {
            None
        } else {
            let block = ignore_unreadable(find_last_block(log, exclusions, hole))?;
            has_gap |= block.is_none();
            block.flatten()
        };
        let period = block.map(|(_, period)| period);
        unsigned.extend(period.filter(|period| !exclusions.contains_period(*period)));
        end = period.or(previous).unwrap_or(first);
    }
    Ok(BacklogPage {
        unsigned,
        first: log.skip_signed_periods(periods.start..end),
        has_gap,
    })
}

/// Returns the lowest height that an unsigned period needs, among the periods of the
/// `MAX_SKIPPED_RETENTION_MS` before the block time `end_ms`.
pub fn find_unsigned_height(log: &LogReader, end_ms: u64) -> StorageResult<Option<Height>> {
    // Only the blocks above the last gap can be signed.
    let first_height = log.get_first_height();
    let start = Period::from_timestamp(end_ms.saturating_sub(MAX_SKIPPED_RETENTION_MS));
    // No state is loaded, so a period that a restart has excluded counts as unsigned.
    let (mut end, mut oldest, exclusions) =
        (Period::from_timestamp(end_ms), None, Exclusions::default());
    while start < end {
        let mut page = read_page(log, &exclusions, start..end)?;
        (end, oldest) = (page.first, page.unsigned.pop().or(oldest));
    }
    let Some(oldest) = oldest else {
        return Ok(None);
    };
    let previous = ignore_unreadable(find_last_block(log, &exclusions, Period(0)..oldest))?;
    Ok(Some(
        previous
            .flatten()
            .map_or(first_height, |(height, _)| height.get_next()),
    ))
}

struct Pass {
    /// The periods that no page has covered yet.
    remaining: Range<Period>,
    end: Period,
    /// A height whose period is at most `end`.
    certified_height: Height,
    /// The periods of the last page that are still unsigned, and when that page was read.
    requested: Vec<Period>,
    page_ms: u64,
    /// Whether this pass covers all skipped periods, and has skipped none.
    clears_skipped: bool,
}

#[derive(Default)]
pub(crate) struct BacklogScan {
    pass: Option<Pass>,
    /// The first period of the next pass, and its earliest time.
    next_first: Period,
    next_pass_ms: u64,
    /// The first period to scan again, and when.
    retry: Option<(Period, u64)>,
    /// The first period that was skipped and may still be unsigned, and the end of its retention.
    skipped: Option<(Period, u64)>,
    scanned_height: Height,
    /// The time before which `scanned_height` does not advance.
    retain_until_ms: u64,
    /// The time from which `try_extend_retention` fails.
    extension_end_ms: u64,
    is_reading: bool,
}

impl BacklogScan {
    /// A log that is longer than pruning leaves it may hold the results of a recent outage.
    /// Its length includes the blocks up to `snapshot_height` that a state sync has skipped: the
    /// backfill fetches them only while an older block is stored.
    pub fn new(
        now: Now,
        log: &LogReader,
        snapshot_height: Height,
        parameters: &Parameters,
    ) -> Self {
        let pruned = log
            .list_gaps()
            .into_iter()
            .find(|gap| gap.start == Height(1));
        let block_count = log
            .get_last_height()
            .max(snapshot_height)
            .0
            .saturating_sub(pruned.map_or(0, |gap| gap.end.0));
        let usual_count = parameters
            .get_snapshot_interval_blocks()
            .saturating_mul(PRUNED_LOG_INTERVALS);
        let mut scan = Self {
            extension_end_ms: now.monotonic_ms + MAX_RETENTION_EXTENSION_MS,
            ..Self::default()
        };
        if block_count > usual_count.min(MAX_EXPIRY_MS / parameters.round_interval_ms) {
            scan.retain_results(now.monotonic_ms);
        }
        scan
    }

    /// Returns the height below which no unsigned period or result waits for its blocks.
    pub fn get_scanned_height(&self) -> Height {
        self.scanned_height
    }

    /// Keeps the blocks of a signing outage for one result window after `now_ms`. Their results are
    /// signed only at a client's request, which can succeed only after the outage.
    pub fn retain_results(&mut self, now_ms: u64) {
        self.retain_until_ms = now_ms + MAX_EXPIRY_MS;
        self.extension_end_ms = now_ms + MAX_RETENTION_EXTENSION_MS;
    }

    /// Stops pruning for one result window, because an unsigned statement was requested. Any member
    /// can cause that, so it fails once the start and the last outage are no longer recent.
    pub fn try_extend_retention(&mut self, now_ms: u64) -> bool {
        let is_allowed = now_ms < self.extension_end_ms;
        if is_allowed {
            (self.scanned_height, self.retain_until_ms) = (Height(0), now_ms + MAX_EXPIRY_MS);
        }
        is_allowed
    }

    /// Abandons the current pass, so that the next one starts with the periods of this outage.
    pub fn handle_outage(&mut self) {
        self.pass = None;
    }

    /// Returns the job that reads the next page, if one is due. `latest_period` is the newest
    /// signed period, and `certified_height` is not above the height of its state.
    pub fn try_start_read(
        &mut self,
        now_ms: u64,
        (log, exclusions): (&LogReader, &Exclusions),
        signer: &ThresholdSigner,
        (latest_period, certified_height): (Period, Height),
    ) -> Option<Job<StorageResult<BacklogPage>>> {
        if self.is_reading || now_ms < self.next_pass_ms {
            return None;
        }
        let pass = self.pass.get_or_insert_with(|| {
            if let Some((first, _)) = self.retry.take_if(|(_, due_ms)| now_ms >= *due_ms) {
                let first_skipped = self.skipped.map_or(first, |(period, _)| period);
                self.next_first = self.next_first.min(first).min(first_skipped);
            }
            Pass {
                remaining: self.next_first..latest_period,
                end: latest_period,
                certified_height,
                requested: Vec::new(),
                page_ms: 0,
                clears_skipped: self
                    .skipped
                    .is_some_and(|(first, _)| self.next_first <= first),
            }
        });
        pass.requested
            .retain(|period| signer.is_request_pending(Subject::Period(*period)));
        let delay_ms = if pass.requested.is_empty() {
            PAGE_INTERVAL_MS
        } else {
            PAGE_TIMEOUT_MS
        };
        if now_ms < pass.page_ms + delay_ms {
            return None;
        }
        if let Some(period) = std::mem::take(&mut pass.requested).pop() {
            tracing::warn!(%period, "too few operators sign an old period; retrying later");
            pass.clears_skipped = false;
            let retention_end_ms = now_ms + MAX_SKIPPED_RETENTION_MS;
            let (first, _) = self.skipped.get_or_insert((period, retention_end_ms));
            *first = period.min(*first);
            self.schedule_retry(now_ms, period);
            return None;
        }
        if pass.remaining.is_empty() {
            self.next_first = pass.end;
            self.skipped.take_if(|_| pass.clears_skipped);
            let skipped_end_ms = self.skipped.map_or(0, |(_, end_ms)| end_ms);
            if now_ms >= self.retain_until_ms.max(skipped_end_ms) {
                self.scanned_height = pass.certified_height;
            }
            (self.pass, self.next_pass_ms) = (None, now_ms + PERIOD_MS);
            return None;
        }
        self.is_reading = true;
        let (log, exclusions, periods) = (log.clone(), exclusions.clone(), pass.remaining.clone());
        Some(Job::new(
            Queue::Transfer,
            "find_unsigned_periods",
            move || read_page(&log, &exclusions, periods),
        ))
    }

    /// Requests the signatures that `page` lacks.
    pub fn handle_page(&mut self, now: Now, page: BacklogPage, signer: &mut ThresholdSigner) {
        self.is_reading = false;
        let Some(pass) = &mut self.pass else {
            return;
        };
        for period in &page.unsigned {
            signer.request_signature(now, Subject::Period(*period));
        }
        let first = pass.remaining.start;
        (pass.remaining.end, pass.requested, pass.page_ms) =
            (page.first, page.unsigned, now.monotonic_ms);
        if page.has_gap {
            self.schedule_retry(now.monotonic_ms, first);
        }
    }

    fn schedule_retry(&mut self, now_ms: u64, period: Period) {
        let (first, _) = self
            .retry
            .get_or_insert((period, now_ms + RETRY_INTERVAL_MS));
        *first = period.min(*first);
    }
}
