//! Merges what testbed operators report about leaders and about their schedule of faults.

use std::collections::{BTreeMap, BTreeSet};

use vidalia_simulator::FaultPlan;
use vidalia_types::{Epoch, View};

use super::faults::{has_fault, list_faults_not_run};
use crate::operator::{api::FaultStatus, view_log::EndedView};

/// A leader that is replaced within this time after its fault has ended still counts as faulty.
const FAULT_EFFECT_MS: u64 = 2_000;

/// The drivers of one load announce start times that differ by less than this.
const MAX_START_DIFFERENCE_MS: u64 = 1_000;

#[derive(Default)]
pub struct LeaderReports {
    /// Indexes of the operators that led during their leader fault.
    pub faulty_leaders: BTreeSet<usize>,
    /// The earliest report of each view's end; `None` until an operator has answered.
    ended_views: Option<BTreeMap<(Epoch, View), EndedView>>,
    yielded_views: BTreeSet<(Epoch, View)>,
    /// The time from which each operator counts its faults. It keeps the first that it is told.
    load_starts_unix_ms: BTreeMap<usize, u64>,
}

impl LeaderReports {
    pub fn record_status(&mut self, operator: usize, status: FaultStatus) {
        self.faulty_leaders
            .extend(status.has_led.then_some(operator));
        self.yielded_views.extend(status.yielded_views);
        self.load_starts_unix_ms
            .extend(status.load_start_unix_ms.map(|ms| (operator, ms)));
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

    /// Describes the faults of `plan` that had no effect on the load from `start_unix_ms`.
    pub fn list_faults_not_run(
        &self,
        plan: &FaultPlan,
        start_unix_ms: u64,
        duration_ms: u64,
    ) -> Vec<String> {
        let mut faults = list_faults_not_run(plan, &self.faulty_leaders, duration_ms);
        faults.extend(self.describe_other_starts(plan, start_unix_ms));
        faults
    }

    /// Names the operators with a fault in `plan` that counted it from another time than `start_unix_ms`.
    fn describe_other_starts(&self, plan: &FaultPlan, start_unix_ms: u64) -> Option<String> {
        let starts = (self.load_starts_unix_ms.iter()).filter(|(operator, ms)| {
            has_fault(plan, **operator) && ms.abs_diff(start_unix_ms) >= MAX_START_DIFFERENCE_MS
        });
        let operators = Vec::from_iter(starts.map(|(operator, _)| operator));
        (!operators.is_empty()).then(|| {
            format!("operators {operators:?} timed their faults by another load; restart them")
        })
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
    fn report_faulty_operators_that_follow_another_load() {
        let plan = r#"{"faults": [{"at_ms": 0, "kind": "pause", "operators": [1, 2, 3]}]}"#;
        let plan = FaultPlan::parse(plan).unwrap();
        let mut reports = LeaderReports::default();
        for (operator, start_ms, expected) in [
            (0, 1_000, None),
            (1, 10_999, None),
            (2, 9_000, Some("operators [2]")),
            (3, 11_000, Some("operators [2, 3]")),
        ] {
            let status = FaultStatus {
                load_start_unix_ms: Some(start_ms),
                ..FaultStatus::default()
            };
            reports.record_status(operator, status);
            let description = reports.describe_other_starts(&plan, 10_000);
            let names = description
                .as_ref()
                .and_then(|text| text.split(" timed").next());
            assert_eq!(names, expected);
        }
    }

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
