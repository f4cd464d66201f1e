//! The leader schedule, derived from committed state alone.
//!
//! The seed is a checkpoint signature, which is unique and which no minority can predict. Its
//! period is fixed by the term, so the operator that submits it has no choice to make.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{
    Block, Checkpoint, Committee, Hash, LeaderSchedule, OperatorId, Period, ProtocolVersion,
    RegistryId, View, hash_value,
};
use vidalia_verify::{GroupKey, verify_checkpoint};

use crate::{CeremonyState, Governance, GovernanceError, governance::Expense};

/// Number of reseeds for which a failed leader stays at the end of the schedule.
pub(crate) const FAILURE_MEMORY_TERMS: u8 = 3;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Leaders {
    pub schedule: LeaderSchedule,
    seed: Hash,
    /// The period of the last checkpoint that seeded the schedule.
    seed_period: Option<Period>,
    /// The view of the last block of this epoch.
    view: View,
    /// Failed leaders, most recent last, each with its remaining number of reseeds.
    failures: Vec<(OperatorId, u8)>,
}

impl Leaders {
    pub fn new(registry_id: &RegistryId, committee: &Committee) -> Self {
        let mut leaders = Self {
            schedule: LeaderSchedule {
                base_view: View(0),
                order: Vec::new(),
            },
            seed: Hash(registry_id.0),
            seed_period: None,
            view: View(0),
            failures: Vec::new(),
        };
        leaders.shuffle_schedule(committee, None);
        leaders
    }

    /// Starts the schedule of the committee that `ceremony` created. The last leader is known to
    /// be live, and a recipient that has not reported is treated as a failed leader.
    pub fn start_epoch(&mut self, ceremony: &CeremonyState, last_leader: OperatorId) {
        let committee = &ceremony.committee;
        self.failures
            .retain(|&(operator, _)| committee.find_index(operator).is_some());
        let unready: BTreeSet<_> = ceremony.iterate_unready().collect();
        for &operator in &unready {
            self.record_failure(committee, operator);
        }
        self.view = View(0);
        self.shuffle_schedule(
            committee,
            Some(last_leader).filter(|leader| !unready.contains(leader)),
        );
    }

    /// Lets the terms after `period` seed the schedule, although a later one has.
    pub fn limit_seed_period(&mut self, period: Period) {
        self.seed_period = self.seed_period.min(Some(period));
    }

    /// Remembers at most `f` failures, so that an outage does not fix the order of everyone.
    fn record_failure(&mut self, committee: &Committee, leader: OperatorId) {
        self.failures.retain(|&(operator, _)| operator != leader);
        self.failures.push((leader, FAILURE_MEMORY_TERMS));
        self.failures.drain(
            ..self
                .failures
                .len()
                .saturating_sub(committee.get_fault_limit()),
        );
    }

    /// Orders `committee` from `self.view` on: `first`, the others by a hash, failed leaders last.
    fn shuffle_schedule(&mut self, committee: &Committee, first: Option<OperatorId>) {
        let mut order: Vec<_> = committee.members.iter().map(|member| member.id).collect();
        order.sort_by_cached_key(|&operator| {
            let failure_index = self
                .failures
                .iter()
                .position(|&(failed, _)| failed == operator);
            let rank = hash_value("vidalia/leader/v1", &(self.seed, committee.epoch, operator));
            (Some(operator) != first, failure_index, rank)
        });
        self.schedule = LeaderSchedule {
            base_view: self.view,
            order,
        };
    }
}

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
