//! The process faults of one operator, as a list of timed actions.

use vidalia_simulator::{FaultKind, FaultPlan};
use vidalia_types::OperatorId;

use super::throttle::MEASUREMENT_MS;

/// Actions at the same time run in this order, so that one fault ends before the next begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProcessAction {
    EndThrottle,
    Resume,
    Start,
    SaveDisk {
        snapshot_at_ms: u64,
    },
    Pause,
    /// Starts the measurement that precedes a CPU limit.
    StartThrottle {
        cpu_permille: u32,
    },
    /// Kills the process and changes its disk.
    Kill {
        disk_fault: Option<DiskFault>,
        should_restart: bool,
    },
    RemoveSavedDisk {
        snapshot_at_ms: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskFault {
    Wipe,
    Restore { snapshot_at_ms: u64 },
    FlipBits { bit_count: u32 },
}

/// Returns the actions of `plan` on `operator` with their times, in order.
pub fn list_process_actions(plan: &FaultPlan, operator: OperatorId) -> Vec<(u64, ProcessAction)> {
    let mut actions = Vec::new();
    let mut last_restores_ms = std::collections::BTreeMap::new();
    for fault in plan
        .faults
        .iter()
        .filter(|fault| fault.operators.contains(&operator))
    {
        let end_ms = fault.until_ms.filter(|until_ms| *until_ms > fault.at_ms);
        let disk_fault = match fault.kind {
            FaultKind::Pause if end_ms == fault.until_ms => {
                actions.push((fault.at_ms, ProcessAction::Pause));
                actions.extend(end_ms.map(|end_ms| (end_ms, ProcessAction::Resume)));
                continue;
            }
            FaultKind::Slow { cpu_fraction, .. }
                if cpu_fraction < 1.0 && end_ms == fault.until_ms =>
            {
                // The measurement must not overlap an earlier fault of the process.
                let earlier = actions
                    .iter()
                    .map(|(at_ms, _)| *at_ms)
                    .filter(|at_ms| *at_ms <= fault.at_ms);
                let previous_end_ms = earlier.max().unwrap_or(0);
                let action = ProcessAction::StartThrottle {
                    cpu_permille: (cpu_fraction * 1e3) as u32,
                };
                actions.push((
                    fault
                        .at_ms
                        .saturating_sub(MEASUREMENT_MS)
                        .max(previous_end_ms),
                    action,
                ));
                actions.extend(end_ms.map(|end_ms| (end_ms, ProcessAction::EndThrottle)));
                continue;
            }
            FaultKind::Kill => None,
            FaultKind::Wipe => Some(DiskFault::Wipe),
            FaultKind::CorruptDisk { flipped_bit_count } => Some(DiskFault::FlipBits {
                bit_count: flipped_bit_count,
            }),
            FaultKind::OldDisk { snapshot_at_ms } => {
                let snapshot_at_ms = snapshot_at_ms.min(fault.at_ms);
                let last_ms = last_restores_ms.entry(snapshot_at_ms).or_default();
                *last_ms = fault.at_ms.max(*last_ms);
                Some(DiskFault::Restore { snapshot_at_ms })
            }
            _ => continue,
        };
        // Without an end, a killed operator stays down, and one with a disk fault restarts at once.
        let should_restart = end_ms.is_none() && (disk_fault.is_some() || fault.until_ms.is_some());
        actions.push((
            fault.at_ms,
            ProcessAction::Kill {
                disk_fault,
                should_restart,
            },
        ));
        actions.extend(end_ms.map(|end_ms| (end_ms, ProcessAction::Start)));
    }
    for (snapshot_at_ms, last_ms) in last_restores_ms {
        actions.push((snapshot_at_ms, ProcessAction::SaveDisk { snapshot_at_ms }));
        actions.push((last_ms, ProcessAction::RemoveSavedDisk { snapshot_at_ms }));
    }
    actions.sort();
    actions
}

#[cfg(test)]
mod tests {
    use super::{ProcessAction::*, *};

    #[test]
    fn order_the_actions_of_one_operator() {
        let plan = FaultPlan::parse(
            r#"{"operator_sets": {"a": [0], "b": [1]}, "faults": [
                {"at_ms": 9, "kind": "kill", "operators": "a"},
                {"at_ms": 1, "until_ms": 2, "kind": "kill", "operators": "a"},
                {"at_ms": 2, "until_ms": 3, "kind": "pause", "operators": "a"},
                {"at_ms": 5, "kind": "old_disk", "snapshot_at_ms": 4, "operators": "a"},
                {"at_ms": 6, "kind": "withheld_votes", "operators": "a"},
                {"at_ms": 7, "kind": "wipe", "operators": "b"}]}"#,
        );
        let kill = Kill {
            disk_fault: None,
            should_restart: false,
        };
        let disk_fault = Some(DiskFault::Restore { snapshot_at_ms: 4 });
        let expected = [
            (1, kill),
            (2, Start),
            (2, Pause),
            (3, Resume),
            (4, SaveDisk { snapshot_at_ms: 4 }),
            (
                5,
                Kill {
                    disk_fault,
                    should_restart: true,
                },
            ),
            (5, RemoveSavedDisk { snapshot_at_ms: 4 }),
            (9, kill),
        ];
        assert_eq!(
            list_process_actions(&plan.unwrap(), OperatorId(0)),
            expected
        );
    }
}
