//! Fills the gaps among the log's blocks and execution records, from the top down, page by page.
//!
//! Gaps take turns. Each turn asks all members how far down their history reaches, fetches pages
//! from those that have the next block, and ends with a write of those pages.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use vidalia_peers::Verdict;
use vidalia_storage::{FileSystem, LogReader, StorageResult, ignore_unreadable};
use vidalia_types::{Block, Exclusions, Hash, Height, OperatorId, is_frontier_height};

use super::{
    ancestry::{ExpectedBlocks, Mismatch, compare_blocks},
    anchor_survey::AnchorSurvey,
    blocks_tree::{UnconfirmedLeaves, add_missing_frontiers},
    event::{BackfillEvent, BlockEvent},
    gap::{Gap, update_gaps},
    pacing::{PagePacer, PageTransfer},
    page::{Anchor, Page, verify_page},
    requirement::is_claim,
    selection::{Selection, find_due_gap},
    source::decode_list,
    survey::{Context, Survey},
    unwritten_records::UnwrittenRecords,
};
use crate::{Item, SignedState, action::Event};

/// Interval at which the log is checked for gaps.
const CHECK_INTERVAL_MS: u64 = 2_000;
/// Pause after a turn without a full page, if the gap is no longer required.
const RETRY_INTERVAL_MS: u64 = 5_000;
/// The same pause once every member has denied the next block.
const DENIED_RETRY_INTERVAL_MS: u64 = 30_000;
/// Time after a request in which turns on the pruned blocks start.
const PRUNED_REQUEST_MS: u64 = 10_000;
/// A turn ends with the page that reaches this total size or this duration.
const TURN_BYTES: usize = 32 << 20;
const TURN_MS: u64 = 10_000;
/// Time for which a confirmation waits for the members beyond a quorum.
const SURVEY_WAIT_MS: u64 = 5_000;
/// Each proved anchor splits a gap. This bounds the gaps whose turns a faulty holder can prolong.
const MAX_SPLIT_GAP_COUNT: usize = 4;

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
        survey: Box<Survey<Hash>>,
    },
    /// Nobody has sent the highest block of a gap.
    SurveyingAnchors(Box<AnchorSurvey>),
}

/// The work on the gap from `start` to before `anchor`. See `Selection`.
struct Turn {
    start: Height,
    lowest: Height,
    lower_block: Option<Block>,
    anchor: Anchor,
    holders: Survey<Height>,
    started_ms: u64,
    byte_count: usize,
    has_full_page: bool,
    /// Set while no stored record would prove the lower blocks to the next turn.
    needs_frontier: bool,
    /// Most heights of the next page.
    height_count: u64,
}

impl Turn {
    fn get_next_heights(&self) -> Range<Height> {
        let lowest = Height(self.anchor.height.0.saturating_sub(self.height_count));
        self.lowest.max(lowest)..self.anchor.height
    }
}

pub(crate) struct BlockBackfill {
    log: LogReader,
    bulk: Arc<dyn FileSystem>,
    pub(crate) exclusions: Exclusions,
    /// The state that proves the pages of this turn. It is stored with them.
    signed_state: Option<SignedState>,
    /// Whether the gap below the oldest stored block is intended.
    is_pruning: bool,
    /// Until when that gap is fetched nevertheless. It never makes the history incomplete.
    pruned_request_end_ms: u64,
    step: Step,
    /// By lowest height; `None` before the first listing.
    gaps: Option<BTreeMap<Height, Gap>>,
    turn: Option<Turn>,
    pacer: PagePacer,
    /// The end of the pause after the last page. It delays no write.
    next_request_ms: u64,
    has_required_history: bool,
    is_complete: bool,
    /// Set by `Mismatch::Abandoned`. That page is not stored, so the next process finds it again.
    pub(crate) has_conflict: bool,
    /// Set by `Mismatch::Altered`.
    pub(crate) altered_height: Option<Height>,
    pub(crate) expected_blocks: ExpectedBlocks,
    /// Whether records of log format 1 may be waiting for their frontiers.
    should_add_frontiers: bool,
    unconfirmed_leaves: UnconfirmedLeaves,
    records: UnwrittenRecords,
}

impl BlockBackfill {
    pub(crate) fn new(log: LogReader, bulk: Arc<dyn FileSystem>, is_pruning: bool) -> Self {
        Self {
            log,
            bulk,
            exclusions: Exclusions::default(),
            signed_state: None,
            is_pruning,
            pruned_request_end_ms: 0,
            step: Step::Paused(0),
            gaps: None,
            turn: None,
            pacer: PagePacer::new(),
            next_request_ms: 0,
            has_required_history: false,
            is_complete: false,
            has_conflict: false,
            altered_height: None,
            expected_blocks: ExpectedBlocks::new(),
            should_add_frontiers: !is_pruning,
            unconfirmed_leaves: UnconfirmedLeaves::default(),
            records: UnwrittenRecords::default(),
        }
    }

    pub(crate) fn request_pruned_blocks(&mut self, now_ms: u64) {
        self.pruned_request_end_ms = now_ms + PRUNED_REQUEST_MS;
    }

    /// Returns whether no gap has a pending `Requirement`.
    pub(crate) fn has_required_history(&self) -> bool {
        self.has_required_history
    }

    /// Returns whether every member has denied the next block of each gap, and the log has been
    /// compared with all `expected_blocks`.
    pub(crate) fn is_complete(&self) -> bool {
        self.is_complete && self.expected_blocks.is_empty()
    }

    /// Returns whether `peer` claims to have the next page.
    pub(crate) fn is_source(&self, peer: OperatorId) -> bool {
        self.turn.as_ref().is_some_and(|turn| {
            (turn.holders.iterate_responses())
                .any(|(holder, starts)| holder == peer && is_claim(starts, turn.anchor.height))
        })
    }

    pub(crate) fn get_page_limit(&self) -> Option<u32> {
        self.pacer.byte_limit
    }

    /// Ends the pause of each gap, because another source is available.
    pub(crate) fn schedule_all_turns(&mut self, now_ms: u64) {
        for gap in self.gaps.iter_mut().flat_map(BTreeMap::values_mut) {
            gap.next_turn_ms = gap.next_turn_ms.min(now_ms);
        }
    }

    fn edit_turn(&mut self) -> (&mut Turn, &mut Gap) {
        let turn = self
            .turn
            .as_mut()
            .expect("pages are fetched only in a turn");
        let gap = self
            .gaps
            .as_mut()
            .and_then(|gaps| gaps.get_mut(&turn.start));
        (turn, gap.expect("gaps are listed only between turns"))
    }

    pub(crate) fn advance_step(&mut self, context: &mut Context) {
        if matches!(self.step, Step::Paused(due_ms) if context.now_ms >= due_ms) {
            self.start_step(context);
        }
        match self.step {
            Step::Fetching { item, requested_ms } => {
                let (turn, gap) = self.edit_turn();
                turn.holders.send_due_requests(context);
                // A claim ends at its member's highest gap, so it denies nothing below a page.
                if turn.byte_count == 0 {
                    gap.record_denials(&turn.holders, turn.anchor.height);
                }
                if !(gap.requirement).record_claims(context, &turn.holders, turn.anchor.height)
                    || context.now_ms >= requested_ms + context.get_holder_timeout_ms()
                {
                    context.worker.fetcher.remove_item(&item);
                    self.step = self.select_step_after_missing_page(context);
                    self.end_turn(context);
                }
            }
            Step::Confirming { .. } => self.advance_confirmation(context),
            Step::SurveyingAnchors(ref mut survey) => {
                if survey.poll_requests(context)
                    && let Step::SurveyingAnchors(survey) =
                        std::mem::replace(&mut self.step, Step::Working)
                {
                    let work = survey.into_verification(context, &self.exclusions);
                    self.run_job(context, "verify_anchor", work);
                }
            }
            Step::Paused(_) | Step::Working => {}
        }
        let first_start = Height(if self.is_pruning { 2 } else { 1 });
        let gaps = self.gaps.as_ref().map(|gaps| gaps.range(first_start..));
        self.has_required_history = gaps.clone().is_some_and(|mut gaps| {
            !gaps.any(|(_, gap)| gap.requirement.is_pending(context.now_ms))
        });
        self.is_complete =
            gaps.is_some_and(|mut gaps| gaps.all(|(_, gap)| gap.is_denied_by_all(context)));
    }

    /// A peer may hold lower blocks of a gap that got no page in this turn and delays no switch.
    fn select_step_after_missing_page(&mut self, context: &Context) -> Step {
        let may_split =
            !self.is_pruning && self.gaps.iter().flatten().count() <= MAX_SPLIT_GAP_COUNT;
        let (turn, gap) = self.edit_turn();
        if !may_split
            || turn.byte_count > 0
            || turn.anchor.height < gap.requirement.stored_end
            || gap.requirement.is_pending(context.now_ms)
        {
            return Step::Paused(context.now_ms);
        }
        let selection = Selection {
            start: turn.start,
            lowest: turn.lowest,
            lower_block: turn.lower_block.take(),
            anchor: turn.anchor.clone(),
        };
        gap.anchor_survey_count += 1;
        Step::SurveyingAnchors(Box::new(AnchorSurvey::new(
            context,
            selection,
            gap.anchor_survey_count,
        )))
    }

    fn start_step(&mut self, context: &mut Context) {
        if self.turn.is_some() && context.now_ms < self.next_request_ms {
            self.step = Step::Paused(self.next_request_ms);
        } else if let Some(Range { start, end }) = self.turn.as_ref().map(Turn::get_next_heights) {
            let (item, requested_ms) = (Item::History { start, end }, context.now_ms);
            context.worker.fetcher.add_item(item);
            self.step = Step::Fetching { item, requested_ms };
        } else if self.records.is_empty() {
            self.select_gap(context);
        } else {
            let (log, bulk, signed_state) =
                (self.log.clone(), self.bulk.clone(), self.signed_state);
            let records = std::mem::take(&mut self.records);
            self.should_add_frontiers = !self.is_pruning;
            self.run_job(context, "write_history", move || {
                Ok(
                    match records.try_write_segment(&log, &*bulk, signed_state)? {
                        Ok(()) => BlockEvent::Written,
                        Err(records) => BlockEvent::WriteDeferred(records),
                    },
                )
            });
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
        let (log, bulk, now_ms) = (self.log.clone(), self.bulk.clone(), context.now_ms);
        let is_pruning = self.is_pruning && now_ms >= self.pruned_request_end_ms;
        let gaps = self.gaps.iter().flatten();
        let turn_times_ms =
            BTreeMap::from_iter(gaps.map(|(start, gap)| (*start, gap.next_turn_ms)));
        let should_add_frontiers = self.should_add_frontiers;
        let expected_blocks = self.expected_blocks.clone();
        self.run_job(context, "find_history_gap", move || {
            let compared_heights = match compare_blocks(&log, &expected_blocks)? {
                Ok(heights) => heights,
                Err(mismatch) => return Ok(BlockEvent::Mismatch(mismatch, None)),
            };
            let has_added_frontiers = match should_add_frontiers {
                true => ignore_unreadable(add_missing_frontiers(&log))?,
                false => Some(false),
            };
            if has_added_frontiers == Some(true) {
                return Ok(BlockEvent::Written);
            }
            let (gaps, selected) = find_due_gap(&log, &*bulk, is_pruning, &turn_times_ms, now_ms)?;
            Ok(BlockEvent::GapsListed {
                gaps,
                selected: selected.map(Box::new),
                compared_heights,
                should_add_frontiers: has_added_frontiers.is_none(),
            })
        });
    }

    fn end_turn(&mut self, context: &Context) {
        let (now_ms, (turn, gap)) = (context.now_ms, self.edit_turn());
        if gap.next_turn_ms == 0 && turn.byte_count == 0 {
            let (start, end) = (turn.start, turn.anchor.height);
            tracing::warn!("no member provides the history from height {start} to before {end}");
        }
        gap.has_former_provider &= turn.byte_count > 0;
        let is_due = turn.has_full_page
            || gap.requirement.is_pending(now_ms)
            || turn.holders.get_former_source() != context.former_source;
        gap.next_turn_ms = match (is_due, gap.is_denied_by_all(context)) {
            (true, _) => now_ms,
            (false, false) => now_ms + RETRY_INTERVAL_MS,
            (false, true) => now_ms + DENIED_RETRY_INTERVAL_MS,
        };
        if self.turn.take().is_some_and(|turn| turn.needs_frontier) {
            self.records = UnwrittenRecords::default();
        }
    }

    /// Handles the response `bytes` of `peer` for `Item::ExecutionHashes`.
    pub(crate) fn handle_hashes(&mut self, peer: OperatorId, item: Item, bytes: &[u8]) {
        if let Step::Confirming { survey, .. } = &mut self.step {
            survey.record_response(peer, item, decode_list(bytes).unwrap_or_default());
        }
    }

    /// Handles the response `bytes` of `peer` for an item of the `AnchorSurvey`.
    pub(crate) fn handle_anchor(&mut self, peer: OperatorId, item: Item, bytes: &[u8]) {
        if let Step::SurveyingAnchors(survey) = &mut self.step {
            survey.record_response(peer, item, bytes);
        }
    }

    /// Records that the former operator `peer` lacks the page `item`. It claims all later blocks too.
    pub(crate) fn withdraw_claim(&mut self, peer: OperatorId, item: Item) {
        if matches!(self.step, Step::Fetching { item: needed, .. } if needed == item) {
            self.edit_turn().0.holders.clear_response(peer);
        }
    }

    /// Handles the response `bytes` of `peer` for `Item::HistoryStart`.
    pub(crate) fn handle_claim(&mut self, now_ms: u64, peer: OperatorId, item: Item, bytes: &[u8]) {
        if let Some(turn) = &mut self.turn {
            if turn.holders.is_awaiting_response(peer, item) {
                (self.pacer).record_round_trip(peer, now_ms - turn.started_ms);
            }
            (turn.holders).record_response(peer, item, decode_list(bytes).unwrap_or_default());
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
        let turn = self
            .turn
            .as_ref()
            .expect("pages are fetched only in a turn");
        let (heights, anchor) = (turn.get_next_heights(), turn.anchor.clone());
        let (log, lower_block) = (self.log.clone(), turn.lower_block.clone());
        let leaves = self.unconfirmed_leaves.clone();
        context.worker.run_job("verify_history", move || {
            let find_frontier = |height| leaves.compute_frontier(&log, height);
            let page = verify_page(heights, anchor, &bytes, find_frontier);
            let mismatch =
                (page.as_ref()).and_then(|page| page.find_mismatch(&log, lower_block.as_ref()));
            let event = match mismatch {
                Some(mismatch) => BlockEvent::Mismatch(mismatch, Some(item)),
                None => BlockEvent::Verified(peer, item, page.map(Box::new)),
            };
            Ok(Event::Backfill(BackfillEvent::Blocks(event)))
        });
    }

    pub(crate) fn handle_event(&mut self, context: &mut Context, event: BlockEvent) {
        match event {
            BlockEvent::GapsListed {
                gaps,
                selected,
                compared_heights,
                should_add_frontiers,
            } => {
                (self.expected_blocks).retain(|height, _| !compared_heights.contains(height));
                self.should_add_frontiers = should_add_frontiers;
                self.gaps = Some(update_gaps(self.gaps.take().unwrap_or_default(), gaps));
                self.signed_state = None;
                self.start_turn(context, selected);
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
            BlockEvent::Mismatch(Mismatch::Abandoned, _) => self.has_conflict = true,
            BlockEvent::Mismatch(Mismatch::Altered(height), page_item) => {
                self.altered_height = Some(height);
                match (page_item, &self.step) {
                    (None, _) => {}
                    (Some(item), Step::Fetching { item: needed, .. }) if item == *needed => {
                        context.worker.fetcher.remove_item(&item);
                        self.end_turn(context);
                    }
                    // Another page came first.
                    (Some(_), _) => return,
                }
                self.step = Step::Paused(context.now_ms + CHECK_INTERVAL_MS);
            }
            BlockEvent::AnchorVerified(Some(verified)) => {
                self.signed_state = verified.1;
                self.start_turn(context, Some(Box::new(verified.0)));
                self.edit_turn().0.needs_frontier = self.signed_state.is_none();
            }
            BlockEvent::WriteDeferred(records) => {
                self.records = records;
                self.step = Step::Paused(context.now_ms + RETRY_INTERVAL_MS);
            }
            BlockEvent::AnchorVerified(None) | BlockEvent::Written => {
                self.step = Step::Paused(context.now_ms)
            }
        }
    }

    fn start_turn(&mut self, context: &Context, selected: Option<Box<Selection>>) {
        let Some(Selection {
            start,
            lowest,
            lower_block,
            anchor,
        }) = selected.map(|boxed| *boxed)
        else {
            self.step = Step::Paused(context.now_ms + CHECK_INTERVAL_MS);
            return;
        };
        let end = anchor.height;
        self.turn = Some(Turn {
            start,
            lowest,
            lower_block,
            anchor,
            holders: Survey::new(context, Item::HistoryStart(end)),
            started_ms: context.now_ms.max(self.next_request_ms),
            byte_count: 0,
            has_full_page: false,
            needs_frontier: false,
            height_count: self.pacer.get_height_count(),
        });
        let (turn, gap) = self.edit_turn();
        if !gap.requirement.is_pending(context.now_ms) {
            turn.holders.add_former_source(context);
        }
        if gap.next_turn_ms == 0 {
            tracing::info!("backfilling the history from height {start} to before {end}");
        }
        self.step = Step::Paused(context.now_ms);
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
                let survey = Box::new(Survey::new(context, Item::ExecutionHashes { start, end }));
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
        self.unconfirmed_leaves.add_records(&page.records);
        let (turn, gap) = self.edit_turn();
        turn.holders.clear_response(provider);
        gap.requirement.record_unconfirmed_page(provider);
    }

    fn accept_page(
        &mut self,
        context: &mut Context,
        (provider, item): (OperatorId, Item),
        page: Page,
        requested_ms: u64,
    ) {
        let (now_ms, fetcher) = (context.now_ms, &mut context.worker.fetcher);
        let is_full = page.is_full
            || (self.pacer.byte_limit).is_some_and(|limit| page.byte_count >= limit as usize);
        let verdict = if is_full {
            Verdict::Complete
        } else {
            Verdict::Incomplete
        };
        fetcher.record_verdict(now_ms, provider, &item, verdict);
        fetcher.remove_item(&item);
        let transfer = PageTransfer {
            provider,
            height_count: self.edit_turn().0.anchor.height.0 - page.anchor.height.0,
            byte_count: page.byte_count as u64,
            latency_ms: now_ms - requested_ms,
        };
        self.next_request_ms = self.pacer.record_page(now_ms, transfer);
        let height_count = self.pacer.get_height_count();
        let (turn, gap) = self.edit_turn();
        turn.height_count = height_count;
        (gap.requirement).record_page(context, turn.anchor.height);
        gap.deniers.clear();
        gap.has_former_provider |= context.former_source == Some(provider);
        turn.needs_frontier &= page.anchor.height != turn.lowest
            && !(page.anchor.height.0..turn.anchor.height.0)
                .map(Height)
                .any(is_frontier_height);
        turn.anchor = page.anchor;
        turn.byte_count += page.byte_count;
        turn.has_full_page |= is_full;
        if turn.anchor.height == turn.lowest
            || (!turn.needs_frontier
                && (turn.byte_count >= TURN_BYTES || now_ms >= turn.started_ms + TURN_MS))
        {
            self.end_turn(context);
        }
        self.records.add_page(page.records, page.byte_count);
        self.step = Step::Paused(now_ms);
    }
}
