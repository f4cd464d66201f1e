//! Faulty lanes.

use vidalia_simulator::{FaultKind, LaneMode, WithholdingMode};

use crate::*;

#[test]
fn keep_leader_when_lanes_reach_a_subset_and_votes_are_withheld() {
    assert_leader_stays(|scenario| {
        add_endless_fault(scenario, FaultKind::FaultyLane(LaneMode::SendToSubset));
        add_endless_fault(
            scenario,
            FaultKind::WithheldVotes(WithholdingMode::AllPeers),
        );
    });
}

#[test]
fn keep_leader_when_lanes_carry_invalid_signatures() {
    assert_leader_stays(|scenario| {
        add_endless_fault(scenario, FaultKind::FaultyLane(LaneMode::InvalidSignatures))
    });
}

#[test]
fn serve_honest_lanes_during_a_flood() {
    // The ordering rate carries four of the largest requests during a run.
    for (mode, min_count) in LaneMode::FLOODS.into_iter().zip([200, 4, 200]) {
        let add_flood =
            |scenario: &mut Scenario| add_endless_fault(scenario, FaultKind::FaultyLane(mode));
        for (scenario, report) in run_seeds(FirstLeader::Honest, add_flood) {
            let (first_view, last_view, leader) = get_views(&scenario, &report);
            assert_eq!(first_view, last_view);
            let [first, last] = [&report.initial_statuses, &report.statuses]
                .map(|statuses| statuses[&leader].executed_request_count);
            let flood_count = last - first - report.request_count;
            assert!(
                flood_count > min_count,
                "{mode:?}: {flood_count} requests were ordered"
            );
            assert!(report.max_lag_ms < 1_000, "lag {} ms", report.max_lag_ms);
        }
    }
}

#[test]
fn agree_when_lanes_proposals_votes_and_shares_fork() {
    let add_equivocation = |scenario: &mut Scenario| {
        let recipients = [0, 1].map(|parity| {
            list_operators()
                .into_iter()
                .filter(|id| id.0 % 2 == parity)
                .collect()
        });
        add_endless_fault(scenario, FaultKind::Equivocation { recipients });
    };
    for (_, report) in run_seeds(FirstLeader::Honest, add_equivocation) {
        assert!(report.has_faulty_leader);
    }
}
