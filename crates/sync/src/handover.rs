//! Finds out whether the members retain the history of an operator that was removed.
//!
//! A switch cannot wait for a holder without a deadline, because that holder may be faulty. The
//! holder itself needs none: it offers its history until `f + 1` members retain each part of it.

use vidalia_storage::{LogReader, StorageResult};
use vidalia_types::{Exclusions, Height, OperatorId, Period};

use crate::{
    Item, Message,
    action::Event,
    backfill::{Context, Survey, decode_list},
};

/// Time after which a survey without enough claims is repeated, and the history is offered.
const SURVEY_TIMEOUT_MS: u64 = 1_000;

/// Each item is `Item::RetainedHeights` or `Item::RetainedPeriods`. The members retain everything
/// from its bound on, and the heights are confirmed before the periods.
#[derive(Default)]
pub(crate) enum HistoryHandover {
    #[default]
    NotStarted,
    /// A job selects the next item.
    Selecting,
    Surveying {
        item: Item,
        survey: Survey<u64>,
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
    pub(crate) exclusions: Exclusions,
    /// The period after that of the last block.
    pub(crate) periods_end: Period,
}

impl OwnHistory {
    /// Returns the item for the highest record that the bound of `confirmed` does not cover.
    fn select_item(&self, confirmed: Item) -> StorageResult<Option<Item>> {
        let periods_end = match confirmed {
            Item::RetainedHeights(end) => match find_heights_end(&self.log, end)? {
                Height(0 | 1) => self.periods_end,
                end => return Ok(Some(Item::RetainedHeights(end))),
            },
            Item::RetainedPeriods(end) => end,
            _ => unreachable!("a handover does not request {confirmed:?}"),
        };
        Ok(find_periods_end(&self.log, &self.exclusions, periods_end)?.map(Item::RetainedPeriods))
    }
}

impl HistoryHandover {
    pub(crate) fn advance_step(&mut self, context: &mut Context, history: OwnHistory) {
        let confirmed = match self {
            Self::Selecting | Self::Finished => return,
            Self::NotStarted => Item::RetainedHeights(history.log.get_last_height().get_next()),
            Self::Surveying {
                item,
                survey,
                deadline_ms,
            } => {
                let start = (survey.responses)
                    .find_honest_bound(|starts| starts.first().copied().map(std::cmp::Reverse));
                let start = start.map_or(u64::MAX, |start| start.0);
                let claimed = match item {
                    Item::RetainedHeights(_) => Item::RetainedHeights(Height(start)),
                    _ => Item::RetainedPeriods(Period(start)),
                };
                if claimed >= *item {
                    if context.now_ms < *deadline_ms {
                        return survey.send_due_requests(context);
                    }
                    context.worker.broadcast_message(&Message::OfferHistory);
                }
                claimed.min(*item)
            }
        };
        *self = Self::Selecting;
        context.worker.run_job("select_handover_item", move || {
            Ok(Event::HandoverItemSelected(history.select_item(confirmed)?))
        });
    }

    /// Handles the result of the job, which is `None` if no record is left.
    pub(crate) fn start_survey(&mut self, context: &Context, item: Option<Item>) {
        *self = item.map_or(Self::Finished, |item| Self::Surveying {
            item,
            survey: Survey::new(context, item),
            deadline_ms: context.now_ms + SURVEY_TIMEOUT_MS,
        });
    }

    pub(crate) fn handle_claim(&mut self, peer: OperatorId, item: Item, bytes: &[u8]) {
        if let Self::Surveying { survey, .. } = self {
            survey.record_response(peer, item, decode_list(bytes).unwrap_or_default());
        }
    }
}
