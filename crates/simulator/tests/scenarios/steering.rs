//! The hand-over to a faulty leader.

use std::ops::RangeInclusive;

use vidalia_simulator::{
    FaultKind, LeaderMode, LoadFault, LoadReport, LoadTest, STEERING_WINDOW_MS, run_load_test,
};

const ONSET_MS: u64 = 7_000;
const SILENT_LEADER: FaultKind = FaultKind::SilentLeader(LeaderMode::NoProposal);

/// Runs a leader fault from `ONSET_MS` on, after `earlier_fault`, on 16 operators.
fn run_leader_fault(seed: u64, earlier_fault: Option<LoadFault>) -> LoadReport {
    // Unlike a silent leader, this one shows in `LoadReport::views`.
    let fault = LoadFault::Byzantine(FaultKind::SilentLeader(LeaderMode::CensorLanes));
    let test = LoadTest {
        seed,
        onset_ms: ONSET_MS,
        load_ms: ONSET_MS + 1_000,
        faults: earlier_fault.into_iter().chain([fault]).collect(),
        ..LoadTest::find_case("healthy", 16).unwrap()
    };
    run_load_test(&test).unwrap_or_else(|error| panic!("{error}"))
}

/// Asserts that a faulty leader opens its view in `expected_ms`, however many leaders precede it in
/// the schedule, and that it still leads 150 ms after `ONSET_MS`.
fn assert_single_view_change(expected_ms: RangeInclusive<u64>, earlier_fault: Option<LoadFault>) {
    let count_skipped_views = |seed| {
        let report = run_leader_fault(seed, earlier_fault.clone());
        let mut views = report
            .views
            .iter()
            .rev()
            .skip_while(|(_, sample)| sample.opened_ms > ONSET_MS + 150);
        let (view, sample) = views.next().unwrap();
        assert!(sample.is_leader_faulty, "seed {seed}: {:?}", report.views);
        assert!(
            expected_ms.contains(&sample.opened_ms),
            "seed {seed}: {:?}",
            report.views
        );
        view.0 - views.next().map_or(0, |(previous, _)| previous.0) - 1
    };
    // The schedule depends on the genesis, so further seeds run until one has skipped 3 views.
    let max_skipped_count = (0..8).map(count_skipped_views).max();
    assert!(max_skipped_count >= Some(3) || (8..64).any(|seed| count_skipped_views(seed) >= 3));
}

#[test]
fn hand_over_in_one_view_change_before_a_leader_fault() {
    assert_single_view_change(0..=ONSET_MS - STEERING_WINDOW_MS + 150, None);
}

#[test]
fn hand_over_in_one_view_change_between_adjacent_leader_faults() {
    let earlier_fault = LoadFault::Earlier {
        kind: SILENT_LEADER,
        at_ms: 2_500,
        until_ms: ONSET_MS,
    };
    assert_single_view_change(ONSET_MS..=ONSET_MS + 150, Some(earlier_fault));
}
