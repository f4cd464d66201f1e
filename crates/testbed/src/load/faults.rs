//! What a fault plan means for a driver and its report.

use std::collections::BTreeSet;

use vidalia_simulator::{Fault, FaultKind, FaultPlan, STEERING_WINDOW_MS};
use vidalia_types::get_fault_limit;

/// Time in which promise 5 must hold again after its assumptions do.
const RECOVERY_MS: u64 = 10_000;
/// Time in which every operator learns when the load starts.
const ANNOUNCEMENT_MS: u64 = 500;

/// Returns the time between the announcement of a load and its start.
pub fn get_start_delay_ms(plan: &FaultPlan) -> u64 {
    let needs_leader = plan.faults.iter().any(|fault| fault.kind.needs_leader());
    ANNOUNCEMENT_MS + if needs_leader { STEERING_WINDOW_MS } else { 0 }
}

/// Returns the intervals in which promise 5 does not apply: those that `plan` lists, and those
/// with more faulty or partitioned operators than `operator_count` operators tolerate.
pub fn list_liveness_exemptions(plan: &FaultPlan, operator_count: usize) -> Vec<(u64, u64)> {
    let mut times_ms: Vec<u64> = (plan.faults.iter())
        .flat_map(|fault| [fault.at_ms, fault.until_ms.unwrap_or(u64::MAX)])
        .collect();
    times_ms.sort_unstable();
    times_ms.dedup();
    let mut intervals_ms = plan.latency_exempt_intervals_ms.clone();
    for window in times_ms.windows(2) {
        let active = || {
            plan.faults
                .iter()
                .filter(|fault| fault.is_active(window[0]))
        };
        let faulty: BTreeSet<_> = active()
            .filter(|fault| fault.kind != FaultKind::Replace)
            .flat_map(|fault| &fault.operators)
            .collect();
        if faulty.len() > get_fault_limit(operator_count) {
            intervals_ms.push((window[0], window[1].saturating_add(RECOVERY_MS)));
        }
    }
    intervals_ms
}

/// Returns the indexes of the operators that lie to clients at any time.
pub fn list_lying_operators(plan: &FaultPlan) -> Vec<usize> {
    let faults = plan
        .faults
        .iter()
        .filter(|fault| matches!(fault.kind, FaultKind::LyingToClients(_)));
    faults
        .flat_map(|fault| &fault.operators)
        .map(|operator| operator.0.into())
        .collect()
}

/// Returns whether a fault of `plan` names `operator`.
pub fn has_fault(plan: &FaultPlan, operator: usize) -> bool {
    let mut operators = plan.faults.iter().flat_map(|fault| &fault.operators);
    operators.any(|id| usize::from(id.0) == operator)
}

/// Returns the faults that are not implemented or start after `duration_ms`, and the leader faults
/// of which no operator is among `faulty_leaders`.
pub fn list_faults_not_run(
    plan: &FaultPlan,
    faulty_leaders: &BTreeSet<usize>,
    duration_ms: u64,
) -> Vec<String> {
    let late = (plan.faults.iter())
        .filter(|fault| fault.at_ms > duration_ms)
        .map(|fault| format!("the fault at {} ms starts after the load", fault.at_ms));
    let unexercised = plan.faults.iter().filter(|fault| {
        matches!(fault.kind, FaultKind::SilentLeader(_))
            && !fault
                .operators
                .iter()
                .any(|id| faulty_leaders.contains(&id.0.into()))
    });
    let describe = |fault: &Fault| {
        format!(
            "silent_leader at {} ms: no faulty operator led",
            fault.at_ms
        )
    };
    plan.faults_not_run
        .iter()
        .cloned()
        .chain(late)
        .chain(unexercised.map(describe))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exempt_only_intervals_beyond_the_fault_limit() {
        let plan = FaultPlan::parse(
            r#"{"operator_sets": {"a": [0], "b": [1]}, "faults": [
                {"at_ms": 1000, "until_ms": 5000, "kind": "kill", "operators": "a"},
                {"at_ms": 4000, "until_ms": 9000, "kind": "pause", "operators": "b"}]}"#,
        );
        let plan = plan.unwrap();
        assert_eq!(list_liveness_exemptions(&plan, 4), [(4_000, 15_000)]);
        assert_eq!(list_liveness_exemptions(&plan, 7), []);
    }
}
