//! Finds an anchor within a gap whose highest block nobody provides.
//!
//! No parent hash leads across those blocks. The record above a holder's last block proves that
//! block all the same, and so does a signed state where release 0.2.0 has pruned the records.

use vidalia_storage::StorageResult;
use vidalia_types::{Exclusions, Height, OperatorId};

use super::{
    event::BlockEvent,
    lost_checkpoints::may_be_lost,
    page::Anchor,
    selection::Selection,
    source::decode_list,
    survey::{Context, Survey},
};
use crate::{Item, SignedState, record_proof::RecordProof};

/// Time for which each question waits for the members.
const SURVEY_TIMEOUT_MS: u64 = 3_000;

pub(super) struct AnchorSurvey {
    ends: Survey<Height>,
    states: Survey<SignedState>,
    /// The selected one of `ends`, and the proofs of its record.
    proofs: Option<(Height, Survey<RecordProof>)>,
    selection: Selection,
    /// Selects each answer in turn, because a faulty peer may withhold the blocks that it claims.
    attempt_count: usize,
    deadline_ms: u64,
}

fn create_survey<T>(context: &Context, item: Item) -> Survey<T> {
    let mut survey = Survey::new(context, item);
    survey.add_former_source(context);
    survey
}

impl AnchorSurvey {
    pub(super) fn new(context: &Context, selection: Selection, attempt_count: usize) -> Self {
        Self {
            ends: create_survey(context, Item::HistoryEnd(selection.anchor.height)),
            states: create_survey(context, Item::SignedState(selection.anchor.height)),
            proofs: None,
            selection,
            attempt_count,
            deadline_ms: context.now_ms + SURVEY_TIMEOUT_MS,
        }
    }

    pub(super) fn record_response(&mut self, peer: OperatorId, item: Item, bytes: &[u8]) {
        match (item, &mut self.proofs) {
            (Item::HistoryEnd(_), None) => {
                (self.ends).record_response(peer, item, decode_list(bytes).unwrap_or_default())
            }
            (Item::SignedState(_), None) => {
                (self.states).record_response(peer, item, decode_list(bytes).unwrap_or_default())
            }
            (_, Some((_, proofs))) => {
                proofs.record_response(peer, item, decode_list(bytes).unwrap_or_default())
            }
            _ => {}
        }
    }

    fn select_value<T: Copy>(
        &self,
        survey: &Survey<T>,
        is_usable: impl Fn(&T) -> bool,
    ) -> Option<T> {
        let values = survey
            .iterate_responses()
            .filter_map(|(_, values)| values.first());
        let values = Vec::from_iter(values.filter(|value| is_usable(value)));
        Some(*values[self.attempt_count.checked_rem(values.len())?])
    }

    /// Sends the due requests, and returns whether the survey has finished.
    pub(super) fn poll_requests(&mut self, context: &mut Context) -> bool {
        let is_late = context.now_ms >= self.deadline_ms;
        if let Some((_, proofs)) = &mut self.proofs {
            proofs.send_due_requests(context);
            return is_late || proofs.is_finished(context, SURVEY_TIMEOUT_MS);
        }
        let has_answers = self.ends.is_finished(context, SURVEY_TIMEOUT_MS)
            && self.states.is_finished(context, SURVEY_TIMEOUT_MS);
        if !is_late && !has_answers {
            self.ends.send_due_requests(context);
            self.states.send_due_requests(context);
            return false;
        }
        let Selection { lowest, anchor, .. } = &self.selection;
        let end = self.select_value(&self.ends, |end| lowest < end && *end < anchor.height);
        self.proofs = end.zip(anchor.get_blocks_head()).map(|(height, head)| {
            let last = Height(head.size);
            (
                height,
                create_survey(context, Item::RecordProof { height, last }),
            )
        });
        self.deadline_ms = context.now_ms + SURVEY_TIMEOUT_MS;
        self.proofs.is_none()
    }

    /// Returns the job that verifies a record or else a state.
    pub(super) fn into_verification(
        self,
        context: &Context,
        exclusions: &Exclusions,
    ) -> impl FnOnce() -> StorageResult<BlockEvent> + use<> {
        let heights = self.selection.lowest..self.selection.anchor.height;
        let state = self.select_value(&self.states, |state| {
            heights.contains(&state.summary.height)
                && !may_be_lost(exclusions, state.checkpoint.period)
        });
        let (mut selection, proofs) = (self.selection, self.proofs);
        let verifier = context.verifier.clone();
        move || {
            let proved = proofs.and_then(|(height, proofs)| {
                (proofs.iterate_responses()).find_map(|(_, proofs)| {
                    selection.anchor.lower_to_record(height, proofs.first()?)
                })
            });
            let state = state.filter(|state| proved.is_none() && state.verify_signature(&verifier));
            let anchor = proved.or(state.map(|state| Anchor::from_summary(&state.summary)));
            Ok(BlockEvent::AnchorVerified(anchor.map(|anchor| {
                selection.anchor = anchor;
                Box::new((selection, state))
            })))
        }
    }
}
