//! Finds out whether the members retain the history of an operator that was removed.
//!
//! A switch cannot wait for a holder without a deadline, because that holder may be faulty. The
//! holder itself needs none: it offers its history until `f + 1` members retain each part of it.

use std::{cmp::Reverse, ops::Range, sync::Arc};

use vidalia_storage::{FileSystem, LogReader, SignatureSlot, StorageResult};
use vidalia_types::{Exclusions, Height, OperatorId, Period};

use crate::{
    Item, Message, SignedState,
    action::{Event, HandoverCursor},
    backfill::{Context, Survey, decode_list, may_be_lost},
    signature_transfer::MAX_SLOT_COUNT,
};

/// Most blocks between a `SignedState` and the next gap that are left until the end.
const MAX_DEFERRED_BLOCKS: u64 = 4_096;
/// Time after which a survey without enough claims is repeated, and the history is offered.
const SURVEY_TIMEOUT_MS: u64 = 1_000;

/// The members retain everything from the bound of the item on. The block signatures of each range
/// of heights follow its confirmation, and the periods follow all heights.
#[derive(Default)]
pub(crate) enum HistoryHandover {
    #[default]
    NotStarted,
    /// A job selects the next item.
    Selecting,
    Surveying {
        item: Item,
        cursor: HandoverCursor,
        survey: Box<Survey<u64>>,
        deadline_ms: u64,
    },
    Finished,
}

/// Lowers `end` past a gap of `log`, unless damage has caused it: the fault may be transient.
fn find_heights_end(log: &LogReader, end: Height) -> StorageResult<Height> {
    let last = Height(end.0.saturating_sub(1));
    let Some(gap) = (log.list_gaps().into_iter()).find(|gap| gap.contains(&last)) else {
        return Ok(end);
    };
    if !log.has_damage_in(gap.start..end) {
        return Ok(gap.start);
    }
    log.get_maintenance().reload_manifests();
    log.recheck_gap(gap.start..end).map(|()| end)
}

/// Lowers `end` to the period after a checkpoint of `log` that no restart has excluded.
fn find_periods_end(
    log: &LogReader,
    exclusions: &Exclusions,
    mut end: Period,
) -> StorageResult<Option<Period>> {
    log.recheck_periods(Period(0)..end)?;
    while let Some(period) = log.list_signed_periods(Period(0)..end, 1)?.pop() {
        match (exclusions.0.iter()).find(|exclusion| exclusion.periods.contains(&period)) {
            Some(exclusion) => end = exclusion.periods.start,
            None => return Ok(Some(period.get_next())),
        }
    }
    Ok(None)
}

/// The history of the removed operator.
#[derive(Clone)]
pub(crate) struct OwnHistory {
    pub(crate) log: LogReader,
    pub(crate) bulk: Arc<dyn FileSystem>,
    pub(crate) exclusions: Exclusions,
    /// The period after that of the last block.
    pub(crate) periods_end: Period,
}

impl OwnHistory {
    /// Returns the request for the highest record that the bound of `confirmed` does not cover.
    fn select_request(
        &self,
        confirmed: Item,
        cursor: &mut HandoverCursor,
    ) -> StorageResult<Option<Message>> {
        let next = match confirmed {
            Item::RetainedSignatures(end) => {
                let heights = cursor.signatures_start..end;
                let slots = SignatureSlot::read_highest(&*self.bulk, heights, MAX_SLOT_COUNT)?;
                if !slots.is_empty() {
                    return Ok(Some(Message::StoreSignatures { end, slots }));
                }
                Item::RetainedHeights(cursor.signatures_start)
            }
            Item::RetainedHeights(bound) => match find_heights_end(&self.log, bound)? {
                Height(0 | 1) => Item::RetainedPeriods(self.periods_end),
                mut end => {
                    if end < bound || end > self.log.get_last_height() {
                        end = self.defer_unproved_blocks(end, cursor)?;
                    }
                    return Ok(Some(Message::Request(Item::RetainedHeights(end))));
                }
            },
            Item::RetainedPeriods(end) => {
                if let Some(end) = find_periods_end(&self.log, &self.exclusions, end)? {
                    return Ok(Some(Message::Request(Item::RetainedPeriods(end))));
                }
                let Some(end) = cursor.deferred_end.take() else {
                    return Ok(None);
                };
                cursor.is_last_pass = true;
                Item::RetainedHeights(end)
            }
            _ => unreachable!("a handover does not request {confirmed:?}"),
        };
        self.select_request(next, cursor)
    }

    /// Lowers `end`, whose block the log lacks, to the height after a `SignedState`. Members that
    /// lack that block too cannot verify the ones in between, which matter only if they have results.
    fn defer_unproved_blocks(
        &self,
        end: Height,
        cursor: &mut HandoverCursor,
    ) -> StorageResult<Height> {
        let heights = Height(end.0.saturating_sub(MAX_DEFERRED_BLOCKS))..end;
        let state = SignedState::find_highest(&*self.bulk, &self.log, heights)?
            .filter(|state| !may_be_lost(&self.exclusions, state.checkpoint.period));
        let start = state.map_or(end, |state| state.summary.height.get_next());
        if self.may_have_results(start..end) {
            if cursor.is_last_pass {
                return Ok(end);
            }
            cursor.deferred_end.get_or_insert(end);
        }
        Ok(start)
    }

    fn may_have_results(&self, heights: Range<Height>) -> bool {
        !(heights.start.0..heights.end.0).all(|height| {
            matches!(self.log.read_block(Height(height)), Ok(Some((block, _))) if block.batches.is_empty())
        })
    }
}

impl HistoryHandover {
    pub(crate) fn advance_step(&mut self, context: &mut Context, history: OwnHistory) {
        let (confirmed, mut cursor) = match self {
            Self::Selecting | Self::Finished => return,
            Self::NotStarted => (
                Item::RetainedHeights(history.log.get_last_height().get_next()),
                HandoverCursor::default(),
            ),
            Self::Surveying {
                item,
                cursor,
                survey,
                deadline_ms,
            } => {
                let start = (survey.responses)
                    .find_honest_bound(|starts| starts.first().copied().map(Reverse));
                let confirmed = match (*item, start.map_or(u64::MAX, |start| start.0)) {
                    (Item::RetainedHeights(end), start) if start < end.0 => {
                        cursor.signatures_start = Height(start);
                        Item::RetainedSignatures(end)
                    }
                    (Item::RetainedSignatures(end), start) if start < end.0 => {
                        Item::RetainedSignatures(Height(start))
                    }
                    (Item::RetainedPeriods(end), start) if start < end.0 => {
                        Item::RetainedPeriods(Period(start))
                    }
                    _ if context.now_ms < *deadline_ms => return survey.send_due_requests(context),
                    _ => {
                        context.worker.broadcast_message(&Message::OfferHistory);
                        *item
                    }
                };
                (confirmed, *cursor)
            }
        };
        *self = Self::Selecting;
        context.worker.run_job("select_handover_item", move || {
            let request = history.select_request(confirmed, &mut cursor)?;
            Ok(Event::HandoverItemSelected(request, cursor))
        });
    }

    /// Handles the result of the job, whose `request` is `None` if no record is left.
    pub(crate) fn start_survey(
        &mut self,
        context: &Context,
        request: Option<Message>,
        cursor: HandoverCursor,
    ) {
        *self = request.map_or(Self::Finished, |request| {
            let item = match request {
                Message::Request(item) => item,
                Message::StoreSignatures { end, .. } => Item::RetainedSignatures(end),
                _ => unreachable!("a handover does not send {request:?}"),
            };
            Self::Surveying {
                item,
                cursor,
                survey: Box::new(Survey::from_request(context, item, request)),
                deadline_ms: context.now_ms + SURVEY_TIMEOUT_MS,
            }
        });
    }

    pub(crate) fn handle_claim(&mut self, peer: OperatorId, item: Item, bytes: &[u8]) {
        if let Self::Surveying { survey, .. } = self {
            survey.record_response(peer, item, decode_list(bytes).unwrap_or_default());
        }
    }
}
