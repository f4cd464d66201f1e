//! Fills the gaps among the log's blocks and execution records, from the top down, page by page.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use vidalia_peers::Verdict;
use vidalia_storage::{LogReader, Record, StorageResult};
use vidalia_types::{Hash, Height, OperatorId};

use super::{
    blocks_tree::add_missing_frontiers,
    event::{BackfillEvent, BlockEvent},
    page::{Anchor, Page, verify_page},
    source::{MAX_LIST_LENGTH, decode_list},
    survey::{Context, Survey},
};
use crate::{Item, action::Event};

/// Interval at which the log is checked for gaps.
const CHECK_INTERVAL_MS: u64 = 2_000;
/// Interval at which a gap that no member could fill is requested again.
const RETRY_INTERVAL_MS: u64 = 30_000;
/// Limits the backfill to 16 MB/s.
const MAX_BYTES_PER_MS: u64 = 16_000;
/// Size, and age of the first, at which accepted pages are written as a segment.
const SEGMENT_BYTES: usize = 32 << 20;
const FLUSH_TIMEOUT_MS: u64 = 10_000;
/// Time without a full page after which all members are asked whether they have the next block.
const SURVEY_DELAY_MS: u64 = 1_000;
/// Time for which a survey waits for the members beyond a quorum.
const SURVEY_WAIT_MS: u64 = 5_000;
/// Time that members get to send a block that a quorum lacks: one part for the longest pause that
/// the fetcher imposes on a peer, and one for each member that claims to have the block.
const CLAIM_TIMEOUT_MS: u64 = 40_000;
const CLAIM_TIMEOUT_PER_MEMBER_MS: u64 = 2_000;

enum Step {
    /// The next step is due at this time.
    Paused(u64),
    /// A job selects a gap or writes a segment.
    Working,
    Fetching {
        item: Item,
        requested_ms: u64,
    },
    /// The fetcher awaits the verdict on `page`, which `provider` sent for `item`.
    Confirming {
        provider: OperatorId,
        item: Item,
        page: Box<Page>,
        survey: Survey<Hash>,
    },
}

/// The gap that is being filled.
struct Gap {
    start: Height,
    anchor: Anchor,
    /// The time of the last full page, or else of the selection of this gap.
    progress_ms: u64,
    /// Asks who has the next block, while no full page arrives.
    holders: Option<Survey<Hash>>,
    /// The start of the first such survey since `progress_ms`. Short pages extend no timeout.
    first_survey_ms: Option<u64>,
}

impl Gap {
    fn get_next_heights(&self) -> Range<Height> {
        let lowest = Height(self.anchor.height.0.saturating_sub(MAX_LIST_LENGTH as u64));
        self.start.max(lowest)..self.anchor.height
    }
}

pub(crate) struct BlockBackfill {
    log: LogReader,
    /// Whether the gap below the oldest stored block is intended.
    is_pruning: bool,
    step: Step,
    gap: Option<Gap>,
    /// The time of the next attempt at each gap that the members could not fill, by lowest height.
    retry_times_ms: BTreeMap<Height, u64>,
    /// When each gap stops counting as missing, by lowest height. It is `u64::MAX` until a quorum
    /// has lacked the next block.
    deadlines_ms: BTreeMap<Height, u64>,
    /// Whether there are gaps, and all are past their deadlines.
    is_overdue: bool,
    is_complete: bool,
    /// Whether records of log format 1 may be waiting for their frontiers.
    should_add_frontiers: bool,
    /// Accepted records that are not yet written, by descending height.
    records: Vec<Record>,
    buffered_bytes: usize,
    flush_deadline_ms: u64,
}

impl BlockBackfill {
    pub(crate) fn new(log: LogReader, is_pruning: bool) -> Self {
        Self {
            log,
            is_pruning,
            step: Step::Paused(0),
            gap: None,
            retry_times_ms: BTreeMap::new(),
            deadlines_ms: BTreeMap::new(),
            is_overdue: false,
            is_complete: false,
            should_add_frontiers: !is_pruning,
            records: Vec::new(),
            buffered_bytes: 0,
            flush_deadline_ms: 0,
        }
    }

    /// Returns whether the last check found no gap that the members can fill, or only overdue ones.
    pub(crate) fn is_complete(&self) -> bool {
        self.is_complete || self.is_overdue
    }

    /// Returns whether `peer` may have the next page.
    pub(crate) fn is_source(&self, peer: OperatorId) -> bool {
        let holders = self.gap.as_ref().and_then(|gap| gap.holders.as_ref());
        holders.is_none_or(|holders| {
            (holders.responses.get_value(peer)).is_some_and(|hashes| !hashes.is_empty())
        })
    }

    pub(crate) fn advance_step(&mut self, context: &mut Context) {
        if matches!(self.step, Step::Paused(due_ms) if context.now_ms >= due_ms) {
            self.start_step(context);
        }
        match self.step {
            Step::Fetching { item, .. } => {
                if self.is_gap_unavailable(context) {
                    context.worker.fetcher.remove_item(&item);
                    self.skip_gap(context.now_ms);
                }
            }
            Step::Confirming { .. } => self.advance_confirmation(context),
            Step::Paused(_) | Step::Working => {}
        }
        let last_deadline_ms = self.deadlines_ms.values().max();
        self.is_overdue =
            last_deadline_ms.is_some_and(|&deadline_ms| context.now_ms >= deadline_ms);
    }

    fn start_step(&mut self, context: &mut Context) {
        let is_flush_due =
            self.buffered_bytes >= SEGMENT_BYTES || context.now_ms >= self.flush_deadline_ms;
        if !self.records.is_empty() && (is_flush_due || self.gap.is_none()) {
            let (archive, mut records) =
                (self.log.get_archive(), std::mem::take(&mut self.records));
            // New damage may have opened a higher gap.
            self.gap.take_if(|gap| gap.first_survey_ms.is_none());
            (self.buffered_bytes, self.should_add_frontiers) = (0, !self.is_pruning);
            self.run_job(context, "write_history", move || {
                records.reverse();
                archive.add_history(&records).map(|()| BlockEvent::Written)
            });
        } else if let Some(Range { start, end }) = self.gap.as_ref().map(Gap::get_next_heights) {
            let (item, requested_ms) = (Item::History { start, end }, context.now_ms);
            context.worker.fetcher.add_item(item);
            self.step = Step::Fetching { item, requested_ms };
        } else {
            self.select_gap(context);
        }
    }

    fn run_job(
        &mut self,
        context: &mut Context,
        name: &'static str,
        work: impl FnOnce() -> StorageResult<BlockEvent> + Send + 'static,
    ) {
        self.step = Step::Working;
        (context.worker).run_job(name, move || {
            Ok(Event::Backfill(BackfillEvent::Blocks(work()?)))
        });
    }

    fn select_gap(&mut self, context: &mut Context) {
        let (log, is_pruning, now_ms) = (self.log.clone(), self.is_pruning, context.now_ms);
        let (retry_times_ms, deadlines_ms) =
            (self.retry_times_ms.clone(), self.deadlines_ms.clone());
        let should_add_frontiers = self.should_add_frontiers;
        self.run_job(context, "find_history_gap", move || {
            if should_add_frontiers && add_missing_frontiers(&log)? {
                return Ok(BlockEvent::Written);
            }
            let mut gaps = log.list_gaps();
            gaps.retain(|gap| !is_pruning || gap.start > Height(1));
            let mut selected = None;
            let get_retry_ms = |gap: &Range<Height>| retry_times_ms.get(&gap.start).copied();
            let is_overdue = |start| {
                deadlines_ms
                    .get(&start)
                    .is_some_and(|&deadline_ms| deadline_ms <= now_ms)
            };
            gaps.sort_by_key(|gap| (get_retry_ms(gap), is_overdue(gap.start), Reverse(gap.start)));
            for gap in gaps.iter().filter(|gap| get_retry_ms(gap) <= Some(now_ms)) {
                selected = Anchor::read(&log, gap.end)?.map(|anchor| (gap.start, anchor));
                if selected.is_some() {
                    break;
                }
            }
            let starts = gaps.iter().map(|gap| gap.start).collect();
            Ok(BlockEvent::GapsListed { starts, selected })
        });
    }

    /// Advances the survey of holders. Returns whether a quorum lacks the next block, and the other
    /// members have had their time to send it.
    fn is_gap_unavailable(&mut self, context: &mut Context) -> bool {
        let Some(gap) = &mut self.gap else {
            return false;
        };
        let was_unavailable = self.retry_times_ms.contains_key(&gap.start);
        if !was_unavailable && context.now_ms < gap.progress_ms + SURVEY_DELAY_MS {
            return false;
        }
        let (start, end) = (Height(gap.anchor.height.0 - 1), gap.anchor.height);
        let holders = (gap.holders)
            .get_or_insert_with(|| Survey::new(context, Item::ExecutionHashes { start, end }));
        holders.send_due_requests(context);
        let first_survey_ms = *gap.first_survey_ms.get_or_insert(context.now_ms);
        let claims = holders
            .responses
            .count_matching(|hashes| !hashes.is_empty());
        let claim_timeout_ms =
            CLAIM_TIMEOUT_MS + claims.get_count() as u64 * CLAIM_TIMEOUT_PER_MEMBER_MS;
        if !holders.responses.count_matching(Vec::is_empty).has_quorum() {
            return false;
        }
        // The holders may all be faulty, so their pages never postpone this deadline.
        if let Some(deadline_ms) = self.deadlines_ms.get_mut(&gap.start) {
            let wait_ms = match context.committee.find_index(context.operator) {
                Some(_) => claim_timeout_ms,
                None => claim_timeout_ms.max(context.switch_deadline_ms),
            };
            *deadline_ms = context.now_ms.saturating_add(wait_ms).min(*deadline_ms);
        }
        let timeout_ms = if was_unavailable {
            SURVEY_WAIT_MS
        } else {
            claim_timeout_ms
        };
        (claims.get_count() == 0 && holders.is_finished(context, SURVEY_WAIT_MS))
            || context.now_ms >= first_survey_ms + timeout_ms
    }

    /// Leaves the current gap to a later attempt.
    fn skip_gap(&mut self, now_ms: u64) {
        let retry_ms = now_ms + RETRY_INTERVAL_MS;
        if let Some(Gap { start, anchor, .. }) = self.gap.take()
            && self.retry_times_ms.insert(start, retry_ms).is_none()
        {
            let end = anchor.height;
            tracing::warn!("no member provides the history from height {start} to before {end}");
        }
        self.step = Step::Paused(now_ms);
    }

    /// Handles the response `bytes` of `peer` for `Item::ExecutionHashes`.
    pub(crate) fn handle_hashes(&mut self, peer: OperatorId, item: Item, bytes: &[u8]) {
        let hashes = decode_list(bytes).unwrap_or_default();
        if let Step::Confirming { survey, .. } = &mut self.step {
            survey.record_response(peer, item, hashes.clone());
        }
        if let Some(holders) = self.gap.as_mut().and_then(|gap| gap.holders.as_mut()) {
            holders.record_response(peer, item, hashes);
        }
    }

    /// Verifies `bytes`, which the fetcher has accepted from `peer` for the page `item`.
    pub(crate) fn handle_page(
        &self,
        context: &mut Context,
        peer: OperatorId,
        item: Item,
        bytes: Vec<u8>,
    ) {
        let gap = self
            .gap
            .as_ref()
            .expect("a page is needed only for the current gap");
        let (heights, anchor) = (gap.get_next_heights(), gap.anchor.clone());
        context.worker.run_job("verify_history", move || {
            let page = verify_page(heights, anchor, &bytes).map(Box::new);
            Ok(Event::Backfill(BackfillEvent::Blocks(
                BlockEvent::Verified(peer, item, page),
            )))
        });
    }

    pub(crate) fn handle_event(&mut self, context: &mut Context, event: BlockEvent) {
        match event {
            BlockEvent::GapsListed { starts, selected } => {
                self.retry_times_ms
                    .retain(|start, _| starts.contains(start));
                self.is_complete = self.retry_times_ms.len() == starts.len();
                self.deadlines_ms.retain(|start, _| starts.contains(start));
                for start in starts {
                    self.deadlines_ms.entry(start).or_insert(u64::MAX);
                }
                self.should_add_frontiers = false;
                self.start_gap(context.now_ms, selected);
            }
            BlockEvent::Verified(peer, item, None) => {
                (context.worker.fetcher).record_verdict(
                    context.now_ms,
                    peer,
                    &item,
                    Verdict::Invalid,
                );
                tracing::warn!("operator {peer} sent invalid history");
            }
            BlockEvent::Verified(peer, item, Some(page)) => {
                self.handle_verified_page(context, peer, item, page)
            }
            BlockEvent::Written => self.step = Step::Paused(context.now_ms),
        }
    }

    fn start_gap(&mut self, now_ms: u64, selected: Option<(Height, Anchor)>) {
        let Some((start, anchor)) = selected else {
            self.step = Step::Paused(now_ms + CHECK_INTERVAL_MS);
            return;
        };
        if !self.retry_times_ms.contains_key(&start) {
            tracing::info!(
                "backfilling the history from height {start} to before {}",
                anchor.height
            );
        }
        self.gap = Some(Gap {
            start,
            anchor,
            progress_ms: now_ms,
            holders: None,
            first_survey_ms: None,
        });
        self.step = Step::Paused(now_ms);
    }

    fn handle_verified_page(
        &mut self,
        context: &mut Context,
        provider: OperatorId,
        item: Item,
        page: Box<Page>,
    ) {
        match (&self.step, item) {
            (
                &Step::Fetching {
                    item: needed,
                    requested_ms,
                },
                Item::History { end, .. },
            ) if needed == item => {
                if page.unproved.is_empty() {
                    return self.accept_page(context, (provider, item), *page, requested_ms);
                }
                let start = page.anchor.height;
                let survey = Survey::new(context, Item::ExecutionHashes { start, end });
                self.step = Step::Confirming {
                    provider,
                    item,
                    page,
                    survey,
                };
            }
            // Another page came first.
            _ => {
                _ = (context.worker.fetcher).record_verdict(
                    context.now_ms,
                    provider,
                    &item,
                    Verdict::Incomplete,
                )
            }
        }
    }

    /// Accepts the page that `f + 1` members confirm. Requests it again if as many agree on other
    /// records, or once the survey has finished.
    fn advance_confirmation(&mut self, context: &mut Context) {
        let Step::Confirming {
            provider,
            item,
            page,
            mut survey,
        } = std::mem::replace(&mut self.step, Step::Working)
        else {
            unreachable!("the step is a confirmation");
        };
        survey.send_due_requests(context);
        let is_confirmed = |index: usize, hash: &Hash| {
            (survey.responses)
                .count_matching(|hashes| hashes.get(index) == Some(hash))
                .has_honest_member()
        };
        let (now_ms, mut unproved) = (context.now_ms, page.unproved.iter());
        let Some(&(index, _)) = unproved.find(|(index, hash)| !is_confirmed(*index, hash)) else {
            return self.accept_page(context, (provider, item), *page, now_ms);
        };
        let is_refuted = (survey.responses.iterate_values()).any(|(_, hashes)| {
            hashes
                .get(index)
                .is_some_and(|hash| is_confirmed(index, hash))
        });
        if !is_refuted && !survey.is_finished(context, SURVEY_WAIT_MS) {
            self.step = Step::Confirming {
                provider,
                item,
                page,
                survey,
            };
            return;
        }
        (context.worker.fetcher).record_verdict(now_ms, provider, &item, Verdict::Incomplete);
        self.step = Step::Fetching {
            item,
            requested_ms: now_ms,
        };
        // A member whose records cannot be confirmed counts as one that lacks them.
        if let Some(holders) = self.gap.as_mut().and_then(|gap| gap.holders.as_mut()) {
            holders.responses.set_value(provider, Vec::new());
        }
    }

    fn accept_page(
        &mut self,
        context: &mut Context,
        (provider, item): (OperatorId, Item),
        page: Page,
        requested_ms: u64,
    ) {
        let (now_ms, fetcher) = (context.now_ms, &mut context.worker.fetcher);
        let verdict = if page.is_full {
            Verdict::Complete
        } else {
            Verdict::Incomplete
        };
        fetcher.record_verdict(now_ms, provider, &item, verdict);
        fetcher.remove_item(&item);
        if let Some(gap) = &mut self.gap {
            (gap.anchor, gap.holders) = (page.anchor, None);
            if page.is_full {
                self.is_complete = false;
                self.retry_times_ms.remove(&gap.start);
                (gap.progress_ms, gap.first_survey_ms) = (now_ms, None);
            }
        }
        // An overdue gap must not delay one that has no deadline yet. A flush after a short page
        // selects no new gap.
        let is_preempted = |start| {
            self.deadlines_ms[&start] <= now_ms
                && self
                    .deadlines_ms
                    .values()
                    .any(|&deadline_ms| deadline_ms == u64::MAX)
        };
        self.gap
            .take_if(|gap| gap.anchor.height == gap.start || is_preempted(gap.start));
        if self.records.is_empty() {
            self.flush_deadline_ms = now_ms + FLUSH_TIMEOUT_MS;
        }
        self.records.extend(page.records);
        self.buffered_bytes += page.byte_count;
        self.step = Step::Paused(requested_ms + page.byte_count as u64 / MAX_BYTES_PER_MS);
    }
}
