//! Merges what testbed operators report about leaders.

use std::collections::{BTreeMap, BTreeSet};

use vidalia_simulator::FaultPlan;
use vidalia_types::{Epoch, View};

use crate::operator::{api::FaultStatus, view_log::EndedView};

/// A leader that is replaced within this time after its fault has ended still counts as faulty.
const FAULT_EFFECT_MS: u64 = 2_000;

#[derive(Default)]
pub struct LeaderReports {
    /// Indexes of the operators that led during their leader fault.
    pub faulty_leaders: BTreeSet<usize>,
    /// The earliest report of each view's end; `None` until an operator has answered.
    ended_views: Option<BTreeMap<(Epoch, View), EndedView>>,
    yielded_views: BTreeSet<(Epoch, View)>,
}

impl LeaderReports {
    pub fn record_status(&mut self, operator: usize, status: FaultStatus) {
        self.faulty_leaders
            .extend(status.has_led.then_some(operator));
        self.yielded_views.extend(status.yielded_views);
        let ended_views = self.ended_views.get_or_insert_default();
        for ended in status.ended_views {
            let earliest = ended_views
                .entry((ended.epoch, ended.view))
                .or_insert(ended);
            if ended.end_unix_ms < earliest.end_unix_ms {
                *earliest = ended;
            }
        }
    }

    /// Counts the view changes since `start_unix_ms`, other than hand-overs, that replaced a leader
    /// without a fault in `plan`. Returns `None` if no operator has answered.
    pub fn count_replaced_honest_leaders(
        &self,
        plan: &FaultPlan,
        start_unix_ms: u64,
    ) -> Option<usize> {
        let is_honest = |leader, elapsed_ms: u64| {
            !plan.faults.iter().any(|fault| {
                let end_ms = fault
                    .until_ms
                    .unwrap_or(u64::MAX)
                    .saturating_add(FAULT_EFFECT_MS);
                fault.operators.contains(&leader) && (fault.at_ms..end_ms).contains(&elapsed_ms)
            })
        };
        let replaced = self.ended_views.as_ref()?.iter().filter(|(key, ended)| {
            let elapsed_ms = ended.end_unix_ms.checked_sub(start_unix_ms);
            !self.yielded_views.contains(key)
                && elapsed_ms.is_some_and(|ms| is_honest(ended.leader, ms))
        });
        Some(replaced.count())
    }
}

#[cfg(test)]
mod tests {
    use vidalia_types::OperatorId;

    use super::*;

    #[test]
    fn count_each_replaced_honest_leader_once_without_hand_overs() {
        let plan = r#"{"operator_sets": {"a": [1]}, "faults": [
            {"at_ms": 1000, "until_ms": 2000, "kind": "pause", "operators": "a"}]}"#;
        let plan = FaultPlan::parse(plan).unwrap();
        let mut reports = LeaderReports::default();
        assert_eq!(reports.count_replaced_honest_leaders(&plan, 10_000), None);
        for (view, leader, end_unix_ms, is_hand_over, expected_count) in [
            (0, 0, 9_999, false, 0),
            (1, 1, 10_999, false, 1),
            (1, 1, 11_500, false, 1),
            (2, 1, 11_000, false, 1),
            (3, 1, 13_999, false, 1),
            (4, 1, 14_000, false, 2),
            (5, 2, 15_000, false, 3),
            (5, 2, 15_001, true, 2),
        ] {
            let (epoch, view, leader) = (Epoch(0), View(view), OperatorId(leader));
            let status = FaultStatus {
                ended_views: vec![EndedView {
                    epoch,
                    view,
                    leader,
                    end_unix_ms,
                }],
                yielded_views: Vec::from_iter(is_hand_over.then_some((epoch, view))),
                ..FaultStatus::default()
            };
            reports.record_status(0, status);
            let count = reports.count_replaced_honest_leaders(&plan, 10_000);
            assert_eq!(count, Some(expected_count), "end_unix_ms {end_unix_ms}");
        }
    }
}
