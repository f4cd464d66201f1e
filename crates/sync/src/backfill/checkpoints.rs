//! Fetches the checkpoints that the log lacks.
//!
//! Nothing proves that a period was never signed, and any peer may withhold a checkpoint. All
//! members are therefore asked for each gap, and a gap that remains is requested again for ever. The
//! holders of a gap in which a quorum has no checkpoint may all be faulty, so it has a deadline.

use std::{cmp::Reverse, collections::VecDeque, ops::Range};

use vidalia_peers::Verdict;
use vidalia_storage::{LogReader, Record, StorageResult};
use vidalia_types::{Checkpoint, Exclusions, OperatorId, Period};

use super::{
    checkpoint_survey::CheckpointSurvey,
    event::{BackfillEvent, CheckpointEvent},
    lost_checkpoints::is_checkpoint_lost,
    source::{MAX_LIST_LENGTH, decode_list},
    survey::Context,
};
use crate::{Item, action::Event, offers::CheckpointVerifier};

/// Interval at which the newest periods are scanned.
const CHECK_INTERVAL_MS: u64 = 5_000;
/// Most periods before the last executed block that are left to the signer, which obtains the
/// checkpoints of recent blocks.
const MAX_UNSCANNED_PERIODS: u64 = 10;
/// The pause between requests for remaining gaps grows until a pass over them takes this long.
const MAX_RETRY_PASS_MS: u64 = 600_000;
/// Most signed periods that one job scans.
const SCAN_PERIOD_COUNT: usize = 8_192;
/// Time after which all members are asked instead of one.
const FETCH_TIMEOUT_MS: u64 = 1_500;
/// Time for which a survey waits for the members beyond a quorum. It includes one repetition.
const SURVEY_WAIT_MS: u64 = 2_000;
/// Interval at which all members are asked for a page of a long gap, although one member answers.
const SURVEY_INTERVAL_MS: u64 = 30_000;
/// Number of checkpoints that are written as one segment.
const SEGMENT_CHECKPOINT_COUNT: usize = 16_384;
/// Most gaps that are requested again; the others are after a restart.
const MAX_REMAINING_GAPS: usize = 4_096;

enum Step {
    Idle,
    /// A job scans the log or writes a segment.
    Working,
    Fetching {
        periods: Range<Period>,
        deadline_ms: u64,
    },
    Surveying(Range<Period>, Box<CheckpointSurvey>),
    /// `provider` is the one member that was asked, or `None` after a survey.
    Verifying {
        periods: Range<Period>,
        provider: Option<OperatorId>,
    },
}

pub(crate) struct CheckpointBackfill {
    log: LogReader,
    step: Step,
    next_check_ms: u64,
    /// `LogReader::get_checkpoint_loss_count` at the start of the last scan of all periods.
    loss_count: Option<u64>,
    /// The period at which the next scan for new gaps starts.
    scanned_end: Period,
    /// A period below this one is a gap even if the log has no later checkpoint.
    required_end: Period,
    /// The end of each scan. The log has later checkpoints only if block time was reset.
    pub(crate) max_end: Period,
    /// Their periods are not stored, because the checkpoints of lost blocks stay valid.
    pub(crate) exclusions: Exclusions,
    unscanned: Option<Range<Period>>,
    /// The gaps for which the members have not been asked, each with its `gap_deadline_ms`.
    new_gaps: Vec<(Range<Period>, u64)>,
    /// The gaps that are past their deadline and still being filled. They delay nothing else.
    overdue_gaps: Vec<Range<Period>>,
    /// Of the gap that is being filled: 0 unless it is new, and `u64::MAX` until a quorum lacks it.
    gap_deadline_ms: u64,
    next_survey_ms: u64,
    /// The gaps whose checkpoints a member that has not answered may hold.
    inconclusive_gaps: VecDeque<Range<Period>>,
    next_inconclusive_ms: u64,
    /// Of the gap that is being filled: whether a survey of it has been conclusive.
    is_gap_conclusive: bool,
    /// The gaps for which no member has sent a checkpoint, the least recently requested first.
    remaining_gaps: VecDeque<Range<Period>>,
    next_retry_ms: u64,
    /// When the members were last asked for a new gap.
    last_new_gap_ms: u64,
    /// Verified checkpoints that are not yet written.
    records: Vec<Checkpoint>,
    /// Whether one of `records` arrived before the deadline of its gap.
    has_required_records: bool,
    has_required_history: bool,
    /// Whether a gap was overdue or inconclusive, or a record unwritten, when this step started.
    has_optional_work: bool,
}

fn build_item(&Range { start, end }: &Range<Period>) -> Item {
    Item::Checkpoints { start, end }
}

/// Returns the parts of `periods` between the descending `signed` periods.
fn list_gaps(
    mut periods: Range<Period>,
    signed: impl Iterator<Item = Period>,
) -> Vec<Range<Period>> {
    let mut gaps = Vec::from_iter(
        signed.map(|period| period.get_next()..std::mem::replace(&mut periods.end, period)),
    );
    gaps.push(periods);
    gaps.retain(|gap| !gap.is_empty());
    gaps
}

/// Scans the highest of `periods`. The last gap ends at the newest checkpoint or at `required_end`.
fn scan_periods(
    log: &LogReader,
    periods: Range<Period>,
    required_end: Period,
) -> StorageResult<CheckpointEvent> {
    let signed = log.list_signed_periods(periods.clone(), SCAN_PERIOD_COUNT)?;
    let end = signed
        .first()
        .map_or(periods.start, |period| period.get_next())
        .max(required_end.min(periods.end));
    let lowest = signed.get(SCAN_PERIOD_COUNT - 1).copied();
    Ok(CheckpointEvent::Scanned {
        end,
        gaps: list_gaps(lowest.unwrap_or(periods.start)..end, signed.into_iter()),
        unscanned: lowest
            .map(|lowest| periods.start..log.skip_signed_periods(periods.start..lowest).get_next()),
    })
}

/// Selects the valid checkpoints of the highest `periods` from `responses`.
fn verify_responses(
    verifier: &CheckpointVerifier,
    periods: &Range<Period>,
    mut responses: Vec<(OperatorId, Checkpoint)>,
) -> CheckpointEvent {
    responses.sort_by_key(|(_, checkpoint)| Reverse(checkpoint.period));
    let (mut checkpoints, mut invalid_peers) = (Vec::<Checkpoint>::new(), Vec::new());
    for (peer, checkpoint) in responses {
        let is_known = checkpoints
            .last()
            .is_some_and(|last| last.period == checkpoint.period);
        if is_known || checkpoints.len() == MAX_LIST_LENGTH || invalid_peers.contains(&peer) {
            continue;
        }
        if periods.contains(&checkpoint.period) && verifier.verify_checkpoint(&checkpoint) {
            checkpoints.push(checkpoint);
        } else {
            invalid_peers.push(peer);
        }
    }
    CheckpointEvent::Verified {
        checkpoints,
        invalid_peers,
    }
}

impl CheckpointBackfill {
    /// The signer knows only the periods after `snapshot_period`, that of the loaded snapshot.
    pub(crate) fn new(log: LogReader, snapshot_period: Period) -> Self {
        Self {
            log,
            step: Step::Idle,
            next_check_ms: 0,
            loss_count: None,
            scanned_end: Period(0),
            required_end: snapshot_period.get_next(),
            max_end: Period(u64::MAX),
            exclusions: Exclusions::default(),
            unscanned: None,
            new_gaps: Vec::new(),
            overdue_gaps: Vec::new(),
            gap_deadline_ms: u64::MAX,
            next_survey_ms: 0,
            inconclusive_gaps: VecDeque::new(),
            next_inconclusive_ms: 0,
            is_gap_conclusive: false,
            remaining_gaps: VecDeque::new(),
            next_retry_ms: 0,
            last_new_gap_ms: 0,
            records: Vec::new(),
            has_required_records: false,
            has_required_history: false,
            has_optional_work: false,
        }
    }

    /// Returns whether a quorum has answered for each known gap, and its checkpoints are stored.
    pub(crate) fn has_required_history(&self) -> bool {
        self.has_required_history && self.scanned_end >= self.required_end
    }

    /// Returns whether the log has every checkpoint that a member may hold.
    pub(crate) fn is_complete(&self) -> bool {
        self.has_required_history() && !self.has_optional_work
    }

    /// Records the `period` of the last executed block.
    pub(crate) fn record_block_period(&mut self, period: Period) {
        self.max_end = period.get_next();
        self.scanned_end = self.scanned_end.min(self.max_end);
        self.required_end = self.required_end.min(self.max_end);
        if period.0 > self.scanned_end.max(self.required_end).0 + MAX_UNSCANNED_PERIODS {
            self.required_end = period;
        }
    }

    pub(crate) fn advance_step(&mut self, context: &mut Context) {
        match &mut self.step {
            Step::Idle => self.start_step(context),
            Step::Fetching {
                periods,
                deadline_ms,
            } if context.now_ms >= *deadline_ms => {
                context.worker.fetcher.remove_item(&build_item(periods));
                self.step = start_survey(context, periods.clone(), self.gap_deadline_ms);
            }
            Step::Surveying(periods, survey) => {
                survey.send_due_requests(context);
                if survey.checkpoints.is_finished(context, SURVEY_WAIT_MS) {
                    self.is_gap_conclusive |= survey.is_conclusive(context);
                    let survey = &survey.checkpoints;
                    if survey.responses.count_matching(Vec::is_empty).has_quorum() {
                        let deadline_ms = context.now_ms + context.get_holder_timeout_ms();
                        self.gap_deadline_ms = self.gap_deadline_ms.min(deadline_ms);
                    }
                    let responses = (survey.iterate_responses()).flat_map(|(peer, checkpoints)| {
                        checkpoints
                            .iter()
                            .map(move |checkpoint| (peer, *checkpoint))
                    });
                    self.step = start_verification(
                        context,
                        &self.log,
                        periods.clone(),
                        None,
                        responses.collect(),
                    );
                }
            }
            Step::Working | Step::Fetching { .. } | Step::Verifying { .. } => {}
        }
    }

    fn start_step(&mut self, context: &mut Context) {
        self.is_gap_conclusive = false;
        self.has_optional_work = !(self.overdue_gaps.is_empty()
            && self.inconclusive_gaps.is_empty()
            && self.records.is_empty());
        let is_searching = !self.new_gaps.is_empty()
            || self.unscanned.is_some()
            || !(self.overdue_gaps.is_empty() || self.has_required_records);
        let min_record_count = if is_searching {
            SEGMENT_CHECKPOINT_COUNT
        } else {
            1
        };
        if self.records.len() >= min_record_count {
            let (log, exclusions) = (self.log.clone(), self.exclusions.clone());
            let fetched = std::mem::take(&mut self.records);
            (self.step, self.has_required_records) = (Step::Working, false);
            run_job(context, "write_checkpoints", move || {
                let mut records = Vec::new();
                for checkpoint in fetched {
                    if !is_checkpoint_lost(&log, &exclusions, &checkpoint)? {
                        records.push(Record::Checkpoint(checkpoint));
                    }
                }
                if !records.is_empty() {
                    log.get_maintenance().add_history(&records)?;
                }
                Ok(CheckpointEvent::Written)
            });
        } else if let Some((periods, deadline_ms)) = self.new_gaps.pop() {
            self.gap_deadline_ms = deadline_ms;
            self.step = if context.now_ms < self.next_survey_ms {
                start_fetch(context, periods)
            } else {
                self.next_survey_ms = context.now_ms + SURVEY_INTERVAL_MS;
                start_survey(context, periods, deadline_ms)
            };
            (self.has_required_history, self.last_new_gap_ms) = (false, context.now_ms);
        } else if let Some(periods) = self.unscanned.take() {
            let (log, required_end) = (self.log.clone(), self.required_end);
            self.step = Step::Working;
            run_job(context, "find_checkpoint_gaps", move || {
                scan_periods(&log, periods, required_end)
            });
        } else {
            self.has_required_history = self.loss_count.is_some();
            if context.now_ms >= self.next_check_ms || self.scanned_end < self.required_end {
                self.start_check(context);
            } else if let Some(periods) = self.overdue_gaps.pop() {
                (self.step, self.gap_deadline_ms) = (start_fetch(context, periods), 0);
            } else if context.now_ms >= self.next_inconclusive_ms
                && let Some(periods) = self.inconclusive_gaps.pop_front()
            {
                (self.step, self.gap_deadline_ms) = (start_survey(context, periods, 0), 0);
            }
        }
    }

    fn start_check(&mut self, context: &Context) {
        self.next_check_ms = context.now_ms + CHECK_INTERVAL_MS;
        let loss_count = self.log.get_checkpoint_loss_count();
        if self.loss_count.replace(loss_count) != Some(loss_count) {
            (self.scanned_end, self.has_required_history) = (Period(0), false);
            self.remaining_gaps.clear();
            self.overdue_gaps.clear();
            self.inconclusive_gaps.clear();
        }
        self.unscanned = Some(self.scanned_end..self.max_end);
        if (context.now_ms >= self.next_retry_ms || context.former_source.is_some())
            && let Some(periods) = self.remaining_gaps.pop_front()
        {
            let max_pause_ms = MAX_RETRY_PASS_MS / (self.remaining_gaps.len() as u64 + 1);
            self.next_retry_ms =
                context.now_ms + ((context.now_ms - self.last_new_gap_ms) / 2).min(max_pause_ms);
            self.is_gap_conclusive = true;
            (self.step, self.gap_deadline_ms) = (start_survey(context, periods, 0), 0);
        }
    }

    /// Handles the response `bytes` of `peer` for `item`. `is_fetched` says whether the fetcher has
    /// accepted it.
    pub(crate) fn handle_response(
        &mut self,
        context: &mut Context,
        (peer, item): (OperatorId, Item),
        bytes: &[u8],
        is_fetched: bool,
    ) {
        let checkpoints: Vec<Checkpoint> = decode_list(bytes).unwrap_or_default();
        match &mut self.step {
            Step::Fetching { periods, .. } if is_fetched => {
                context.worker.fetcher.remove_item(&item);
                let responses = checkpoints.into_iter().map(|checkpoint| (peer, checkpoint));
                self.step = start_verification(
                    context,
                    &self.log,
                    periods.clone(),
                    Some(peer),
                    responses.collect(),
                );
            }
            Step::Surveying(_, survey) => {
                (survey.checkpoints).record_response(peer, item, checkpoints)
            }
            _ => {}
        }
    }

    /// Handles the response `bytes` of `peer` for `Item::HistoryStart`.
    pub(crate) fn handle_claim(&mut self, peer: OperatorId, item: Item, bytes: &[u8]) {
        if let Step::Surveying(_, survey) = &mut self.step {
            survey.record_claim(peer, item, decode_list(bytes).unwrap_or_default());
        }
    }

    pub(crate) fn handle_event(&mut self, context: &mut Context, event: CheckpointEvent) {
        match (event, std::mem::replace(&mut self.step, Step::Idle)) {
            (
                CheckpointEvent::Scanned {
                    end,
                    gaps,
                    unscanned,
                },
                _,
            ) => {
                self.scanned_end = self.scanned_end.max(end);
                self.has_required_history &= gaps.is_empty() && unscanned.is_none();
                self.new_gaps = gaps.into_iter().map(|gap| (gap, u64::MAX)).collect();
                self.unscanned = unscanned;
            }
            (
                CheckpointEvent::Verified {
                    checkpoints,
                    invalid_peers,
                },
                Step::Verifying { periods, provider },
            ) => {
                for peer in invalid_peers {
                    tracing::warn!("operator {peer} sent an invalid checkpoint");
                    context.worker.fetcher.ban_peer(context.now_ms, peer);
                }
                self.accept_checkpoints(context, periods, provider, checkpoints);
            }
            (CheckpointEvent::Verified { .. }, _) => unreachable!("one job runs at a time"),
            (CheckpointEvent::Written, _) => {}
        }
    }

    /// Takes the descending `checkpoints` of the highest `periods`, unless one `provider` sent them
    /// and may have omitted some.
    fn accept_checkpoints(
        &mut self,
        context: &mut Context,
        periods: Range<Period>,
        provider: Option<OperatorId>,
        mut checkpoints: Vec<Checkpoint>,
    ) {
        let last_of_full_list = checkpoints.get(MAX_LIST_LENGTH - 1);
        let start = last_of_full_list.map_or(periods.start, |checkpoint| checkpoint.period);
        let gaps = list_gaps(
            start..periods.end,
            checkpoints.iter().map(|checkpoint| checkpoint.period),
        );
        if let Some(peer) = provider {
            let verdict = if gaps.is_empty() {
                Verdict::Complete
            } else {
                Verdict::Incomplete
            };
            (context.worker.fetcher).record_verdict(
                context.now_ms,
                peer,
                &build_item(&periods),
                verdict,
            );
            if verdict == Verdict::Incomplete {
                self.step = start_survey(context, periods, self.gap_deadline_ms);
                return;
            }
        }
        for exclusion in &self.exclusions.0 {
            checkpoints.retain(|checkpoint| !exclusion.periods.contains(&checkpoint.period));
        }
        let is_required = context.now_ms < self.gap_deadline_ms;
        self.has_required_records |= is_required && !checkpoints.is_empty();
        self.records.extend(checkpoints);
        match periods.start..start {
            rest if rest.is_empty() => {}
            rest if is_required => self.new_gaps.push((rest, self.gap_deadline_ms)),
            rest => self.overdue_gaps.push(rest),
        }
        let queue = if self.is_gap_conclusive || gaps.is_empty() {
            &mut self.remaining_gaps
        } else {
            self.next_inconclusive_ms = context.now_ms + CHECK_INTERVAL_MS;
            &mut self.inconclusive_gaps
        };
        queue.extend(gaps);
        (self.remaining_gaps).drain(..self.remaining_gaps.len().saturating_sub(MAX_REMAINING_GAPS));
    }
}

fn run_job(
    context: &mut Context,
    name: &'static str,
    work: impl FnOnce() -> StorageResult<CheckpointEvent> + Send + 'static,
) {
    (context.worker).run_job(name, move || {
        Ok(Event::Backfill(BackfillEvent::Checkpoints(work()?)))
    });
}

fn start_fetch(context: &mut Context, periods: Range<Period>) -> Step {
    context.worker.fetcher.add_item(build_item(&periods));
    let deadline_ms = context.now_ms + FETCH_TIMEOUT_MS;
    Step::Fetching {
        periods,
        deadline_ms,
    }
}

fn start_survey(context: &Context, periods: Range<Period>, gap_deadline_ms: u64) -> Step {
    let mut survey = CheckpointSurvey::new(context, build_item(&periods));
    if context.now_ms >= gap_deadline_ms {
        survey.checkpoints.add_former_source(context);
    }
    Step::Surveying(periods, Box::new(survey))
}

fn start_verification(
    context: &mut Context,
    log: &LogReader,
    periods: Range<Period>,
    provider: Option<OperatorId>,
    responses: Vec<(OperatorId, Checkpoint)>,
) -> Step {
    let (verifier, expected_periods) = (context.verifier.clone(), periods.clone());
    let log = log.clone();
    run_job(context, "verify_checkpoints", move || {
        // No member may hold what a transient fault has made a gap.
        if provider.is_none() {
            log.recheck_periods(expected_periods.clone())?;
        }
        Ok(verify_responses(&verifier, &expected_periods, responses))
    });
    Step::Verifying { periods, provider }
}
