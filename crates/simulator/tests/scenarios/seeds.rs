//! Generated scenarios.

use vidalia_simulator::{Property, Scenario, Setup, run_scenario, run_schedule};

#[test]
fn keep_every_promise_in_the_fixed_seeds() {
    // In seed 26860, a faulty leader inherits an increased timeout.
    // In seed 42015, honest operators have different timeouts when three faulty ones lead in a row.
    // In seed 1077, the backfill finds an altered block that no replay has executed.
    // In seeds 20010204 and 20014415, execution appends to terms that have become corrupt.
    // In seed 50015352, a write goes to three faulty operators in a row.
    // In seed 60008126, one restored disk forks two sequences of its lane.
    for seed in (0..60).chain([
        1_077, 26_860, 42_015, 20_010_204, 20_014_415, 50_015_352, 60_008_126,
    ]) {
        run_scenario(&Scenario::generate(seed, None)).unwrap_or_else(|error| panic!("{error}"));
    }
}

/// Any change of the order of events can move this case, of about 1 schedule in 6,000, to another seed.
#[test]
#[should_panic(expected = "known issue: a newcomer catches up too slowly")]
fn complete_a_change_of_members_on_time_with_a_newcomer_from_an_old_snapshot() {
    if let Err(error) = run_schedule(4_043_000_180) {
        assert_eq!(error.violation.property, Property::Recovery, "{error}");
        panic!("known issue: a newcomer catches up too slowly: {error}");
    }
}

#[test]
fn continue_without_the_faulty_operators_in_the_fixed_schedules() {
    // In seed 2102994, an operator is removed while it is offline, and all its peers stop.
    // In seed 2104233, a removed operator holds blocks that a restart declares lost.
    // In seed 2104522, a newcomer without a vote log replaces its state during the switch.
    // In seed 2108800, a request executes in a final block, which the next committee prunes.
    // In seed 20024113, all members restore backups just after some have signed a handover.
    // In seed 30008425, a needed member installs a snapshot of an epoch whose members have left.
    for seed in (0..30).chain([
        2_102_994, 2_104_233, 2_104_522, 2_108_800, 20_024_113, 30_008_425,
    ]) {
        run_schedule(seed).unwrap_or_else(|error| panic!("{error}"));
    }
}

#[test]
fn keep_every_promise_in_seeds_with_retired_receipts() {
    for seed in 900_000_000..900_000_012 {
        run_scenario(&Scenario::generate(seed, None)).unwrap_or_else(|error| panic!("{error}"));
    }
    for seed in (900_000_000..900_000_003).chain(1_900_000_000..1_900_000_003) {
        run_schedule(seed).unwrap_or_else(|error| panic!("{error}"));
    }
}

#[test]
fn repeat_the_trace_of_a_schedule() {
    let traces = [100, 100, 101].map(|seed| run_schedule(seed).unwrap().trace_hash);
    assert!(
        traces[0] == traces[1] && traces[0] != traces[2],
        "{traces:?}"
    );
}

#[test]
fn repeat_the_trace_of_a_seed() {
    let compute_trace = |seed| {
        run_scenario(&Scenario::generate(seed, Some(4)))
            .unwrap()
            .trace_hash
    };
    let traces: Vec<_> = (100..110).map(compute_trace).collect();
    assert_eq!(traces, (100..110).map(compute_trace).collect::<Vec<_>>());
    assert!(traces.windows(2).all(|pair| pair[0] != pair[1]));
}

#[test]
fn verify_acknowledgments_and_proofs_with_real_signatures() {
    let setup = Setup {
        has_real_signatures: true,
        ..Setup::new(4)
    };
    let report = run_scenario(&Scenario {
        load_ms: 2_000,
        ..Scenario::new(0, setup)
    })
    .unwrap();
    assert!(report.acknowledgment_count > 0 && report.proof_count > 0);
}
