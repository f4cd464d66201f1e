//! Faulty lanes that try to have an honest leader replaced.

use vidalia_simulator::{FaultKind, FaultPlan, FramingMode, LaneMode, WithholdingMode};

use crate::*;

#[test]
fn keep_honest_leader_under_every_framing_attack() {
    for mode in FramingMode::ALL {
        println!("{mode:?}");
        assert_leader_stays(|scenario| {
            add_endless_fault(scenario, FaultKind::FaultyLane(LaneMode::Framing(mode)));
            add_endless_fault(
                scenario,
                FaultKind::WithheldVotes(WithholdingMode::AllPeers),
            );
        });
    }
}

#[test]
fn parse_framing_mode_of_a_faulty_lane() {
    let file = r#"{"faults": [{"kind": "faulty_lane", "mode": "split_voters", "operators": [0]}]}"#;
    let expected = FaultKind::FaultyLane(LaneMode::Framing(FramingMode::SplitVoters));
    assert_eq!(FaultPlan::parse(file).unwrap().faults[0].kind, expected);
}
