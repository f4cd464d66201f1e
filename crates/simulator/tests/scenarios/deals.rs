//! Generated scenarios whose clients make deals.

use vidalia_simulator::{Scenario, run_scenario, run_schedule};

#[test]
fn keep_every_promise_in_seeds_with_deals() {
    let scenarios =
        (800_000_000..800_000_020).map(|seed| run_scenario(&Scenario::generate(seed, None)));
    let schedules = (800_000_000..800_000_004).chain(1_800_000_000..1_800_000_004);
    let mut totals = [0; 4];
    for result in scenarios.chain(schedules.map(run_schedule)) {
        let report = result.unwrap_or_else(|error| panic!("{error}"));
        (totals.iter_mut().zip(report.deal_counts)).for_each(|(total, count)| *total += count);
    }
    assert!(totals.iter().all(|total| *total >= 3), "{totals:?}");
}

#[test]
fn keep_every_promise_in_seeds_with_delegates_and_a_registrar() {
    let scenarios =
        (850_000_000..850_000_016).map(|seed| run_scenario(&Scenario::generate(seed, None)));
    let schedules = (850_000_000..850_000_003).chain(1_850_000_000..1_850_000_003);
    let mut totals = [0; 5];
    for result in scenarios.chain(schedules.map(run_schedule)) {
        let report = result.unwrap_or_else(|error| panic!("{error}"));
        (totals.iter_mut().zip(report.authority_counts)).for_each(|(total, count)| *total += count);
    }
    assert!(totals.iter().all(|total| *total >= 3), "{totals:?}");
}
