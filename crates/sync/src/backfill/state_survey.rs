//! Asks for signed states within a gap whose highest block nobody provides.

use vidalia_storage::StorageResult;
use vidalia_types::Exclusions;

use super::{
    event::BlockEvent,
    lost_checkpoints::may_be_lost,
    page::Anchor,
    selection::Selection,
    survey::{Context, Survey},
};
use crate::{Item, SignedState};

/// One valid state suffices, so the survey waits for no quorum.
const SURVEY_TIMEOUT_MS: u64 = 3_000;

pub(super) struct StateSurvey {
    pub(super) states: Survey<SignedState>,
    selection: Selection,
    /// Selects each peer in turn, because a faulty one may withhold the blocks of a valid state.
    attempt_count: usize,
    deadline_ms: u64,
}

impl StateSurvey {
    pub(super) fn new(context: &Context, selection: Selection, attempt_count: usize) -> Self {
        let mut states = Survey::new(context, Item::SignedState(selection.anchor.height));
        states.add_former_source(context);
        Self {
            states,
            selection,
            attempt_count,
            deadline_ms: context.now_ms + SURVEY_TIMEOUT_MS,
        }
    }

    pub(super) fn is_finished(&self, context: &Context) -> bool {
        self.states.is_finished(context, SURVEY_TIMEOUT_MS) || context.now_ms >= self.deadline_ms
    }

    /// Returns the job that verifies one of the states.
    pub(super) fn into_verification(
        self,
        context: &Context,
        exclusions: &Exclusions,
    ) -> impl FnOnce() -> StorageResult<BlockEvent> + use<> {
        let (mut selection, verifier) = (self.selection, context.verifier.clone());
        let states = (self.states.iterate_responses()).filter_map(|(_, states)| states.first());
        let states = Vec::from_iter(states.filter(|state| {
            (selection.lowest..selection.anchor.height).contains(&state.summary.height)
                && !may_be_lost(exclusions, state.checkpoint.period)
        }));
        let state = self
            .attempt_count
            .checked_rem(states.len())
            .map(|index| *states[index]);
        move || {
            let Some(state) = state.filter(
                |SignedState {
                     checkpoint,
                     summary,
                 }| {
                    checkpoint.root == summary.compute_root()
                        && verifier.verify_checkpoint(checkpoint)
                },
            ) else {
                return Ok(BlockEvent::StateVerified(None));
            };
            selection.anchor = Anchor::from_summary(&state.summary);
            Ok(BlockEvent::StateVerified(Some(Box::new((
                selection, state,
            )))))
        }
    }
}
