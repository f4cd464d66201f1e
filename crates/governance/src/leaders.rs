//! The leader schedule, derived from committed state alone.
//!
//! The seed is a checkpoint signature, which is unique and which no minority can predict. Its
//! period is fixed by the term, so the operator that submits it has no choice to make.

use vidalia_types::{Block, Checkpoint, OperatorId, Period, ProtocolVersion, View, hash_value};
use vidalia_verify::{GroupKey, verify_checkpoint};

use crate::{Governance, GovernanceError, governance::Expense};

impl Governance {
    /// Returns whether the checkpoint of `period` starts a term that has not seeded the schedule.
    pub fn is_reseed_period(&self, period: Period) -> bool {
        period
            .0
            .is_multiple_of(self.rules.parameters.leader_term_periods)
            && Some(period) > self.state.leaders.seed_period
    }

    /// Records the leaders of the views that ended before `block` as failed.
    pub(crate) fn record_view(&mut self, block: &Block) {
        let (last_view, view) = (self.state.leaders.view, block.round.view);
        if view <= last_view {
            return;
        }
        let state = self.edit_state();
        let first_view = last_view
            .0
            .max(view.0.saturating_sub(state.committee.members.len() as u64));
        for failed_view in (first_view..view.0).filter(|_| !block.round.is_restart()) {
            let leader = state.leaders.schedule.get_leader(View(failed_view));
            state.leaders.record_failure(&state.committee, leader);
        }
        state.leaders.view = view;
    }

    pub(crate) fn reseed_leaders(
        &mut self,
        block: &Block,
        signer: OperatorId,
        checkpoint: &Checkpoint,
    ) -> Result<(), GovernanceError> {
        self.require_member(signer)?;
        let current = Period::from_timestamp(block.timestamp_ms).0;
        let expected = Period(current - current % self.rules.parameters.leader_term_periods);
        // A term's first period is signed during its second, so terms of one period lag by one.
        let expected = expected.min(Period(current.saturating_sub(1)));
        if checkpoint.period != expected {
            return Err(GovernanceError::WrongPeriod {
                expected,
                actual: checkpoint.period,
            });
        }
        if !self.is_reseed_period(expected) {
            return Err(GovernanceError::Redundant);
        }
        self.charge_operator(block.timestamp_ms, signer, Expense::Reseed)?;
        self.get_group_key()
            .and_then(|key| GroupKey::parse(&key).ok())
            .filter(|key| verify_checkpoint(key, checkpoint).is_ok())
            .ok_or(GovernanceError::InvalidCheckpoint)?;
        self.record_view(block);
        // A faulty leader could otherwise wait for a term in which its successors are faulty too.
        let previous = &self.state.leaders;
        let keeps_order = self.rules.has_version(ProtocolVersion::V2)
            && previous.seed_period.is_some()
            && previous.view == previous.schedule.base_view;
        let state = self.edit_state();
        let leaders = &mut state.leaders;
        leaders.seed = hash_value("vidalia/leader-seed/v1", &checkpoint.signature);
        leaders.seed_period = Some(expected);
        if !keeps_order {
            leaders.shuffle_schedule(&state.committee, Some(block.proposer));
        }
        leaders.failures.retain_mut(|(_, remaining_terms)| {
            *remaining_terms -= 1;
            *remaining_terms > 0
        });
        Ok(())
    }
}
