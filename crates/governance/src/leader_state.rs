//! The stored leader schedule, with its seed and the failed leaders.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{
    Committee, Hash, LeaderSchedule, OperatorId, Period, RegistryId, View, hash_value,
};

use crate::CeremonyState;

/// Number of reseeds for which a failed leader stays at the end of the schedule.
pub(crate) const FAILURE_MEMORY_TERMS: u8 = 3;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Leaders {
    pub schedule: LeaderSchedule,
    pub seed: Hash,
    /// The period of the last checkpoint that seeded the schedule.
    pub seed_period: Option<Period>,
    /// The view of the last block of this epoch.
    pub view: View,
    /// Failed leaders, most recent last, each with its remaining number of reseeds.
    pub failures: Vec<(OperatorId, u8)>,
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
    pub(crate) fn record_failure(&mut self, committee: &Committee, leader: OperatorId) {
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
    pub(crate) fn shuffle_schedule(&mut self, committee: &Committee, first: Option<OperatorId>) {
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
