//! Generated scenarios in which the clerks of one site issue concurrently.

use vidalia_simulator::{Scenario, run_scenario, run_schedule};

#[test]
fn issue_each_ticket_once_in_seeds_with_clerks() {
    let scenarios =
        (700_000_000..700_000_012).map(|seed| run_scenario(&Scenario::generate(seed, None)));
    let schedules = (700_000_000..700_000_003).chain(1_700_000_000..1_700_000_003);
    let mut totals = [0; 3];
    for result in scenarios.chain(schedules.map(run_schedule)) {
        let report = result.unwrap_or_else(|error| panic!("{error}"));
        (totals.iter_mut().zip(report.ticket_counts)).for_each(|(total, count)| *total += count);
    }
    assert!(totals.iter().all(|total| *total >= 10), "{totals:?}");
}
