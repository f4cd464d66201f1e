//! Named scenarios. Every run checks all five promises; each test adds what its hazard demands.

mod checkpoints;
mod clerks;
mod consensus;
mod deals;
mod framing;
mod lanes;
mod recovery;
mod seeds;
mod steering;

use vidalia_simulator::{FaultKind, OperatorSet, RunReport, Scenario, Setup, run_scenario};
use vidalia_types::{OperatorId, View};

/// With 2 of 7 faulty, every quorum needs all honest operators.
const OPERATOR_COUNT: u16 = 7;
/// Leaves time to hand the lead to a faulty operator.
const ONSET_MS: u64 = 2_500;
const SEED_COUNT: u64 = 3;

/// Whether the operator that leads at the start is one of the faulty ones.
#[derive(Clone, Copy, PartialEq)]
enum FirstLeader {
    Faulty,
    Honest,
}

fn list_operators() -> OperatorSet {
    (0..OPERATOR_COUNT).map(OperatorId).collect()
}

fn list_honest(scenario: &Scenario) -> OperatorSet {
    &list_operators() - &scenario.faulty
}

/// Returns a set with one honest operator.
fn choose_honest(scenario: &Scenario) -> OperatorSet {
    list_honest(scenario).into_iter().take(1).collect()
}

/// Gives all faulty operators a fault of `kind` from `ONSET_MS` on.
fn add_endless_fault(scenario: &mut Scenario, kind: FaultKind) {
    scenario.add_fault(&scenario.faulty.clone(), ONSET_MS, None, kind);
}

/// Runs a scenario with two faulty operators for each seed; `add_faults` completes it.
fn run_seeds(
    first_leader: FirstLeader,
    add_faults: impl Fn(&mut Scenario),
) -> Vec<(Scenario, RunReport)> {
    if let Ok(filter) = tracing_subscriber::EnvFilter::try_from_default_env() {
        _ = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .without_time()
            .with_ansi(false)
            .with_test_writer()
            .try_init();
    }
    let run =
        |scenario: &Scenario| run_scenario(scenario).unwrap_or_else(|error| panic!("{error}"));
    let run_seed = |seed| {
        let mut scenario = Scenario::new(seed, Setup::new(OPERATOR_COUNT));
        let rehearsal = run(&Scenario {
            load_ms: 0,
            ..scenario.clone()
        });
        let leader = rehearsal.initial_leaders[0];
        let first_id = leader.0 + u16::from(first_leader == FirstLeader::Honest);
        scenario.faulty = [first_id, first_id + 1]
            .map(|id| OperatorId(id % OPERATOR_COUNT))
            .into();
        scenario.load_ms = 8_000;
        add_faults(&mut scenario);
        let report = run(&scenario);
        assert!(report.acknowledgment_count > 0 && report.proof_count > 0);
        (scenario, report)
    };
    (0..SEED_COUNT).map(run_seed).collect()
}

/// Returns the view at the start, and the view and leader at the end, of an honest operator.
fn get_views(scenario: &Scenario, report: &RunReport) -> (View, View, OperatorId) {
    let operator = list_honest(scenario).pop_last().unwrap();
    let [first, last] = [&report.initial_statuses, &report.statuses]
        .map(|statuses| statuses[&operator].consensus.clone().unwrap());
    (first.view, last.view, last.leader)
}

/// Asserts that the faults cannot depose an honest leader, or delay an acknowledgment by more than
/// a client's retries through faulty operators.
fn assert_leader_stays(add_faults: impl Fn(&mut Scenario)) {
    for (scenario, report) in run_seeds(FirstLeader::Honest, add_faults) {
        let (first_view, last_view, _) = get_views(&scenario, &report);
        assert_eq!(first_view, last_view, "seed {}", scenario.seed);
        assert!(report.max_lag_ms < 1_000, "lag {} ms", report.max_lag_ms);
    }
}

/// Asserts that a faulty leader with a fault of `kind` is replaced by an honest one.
fn assert_leader_replaced(kind: FaultKind) {
    for (scenario, report) in run_seeds(FirstLeader::Faulty, |scenario| {
        add_endless_fault(scenario, kind.clone())
    }) {
        let (_, _, leader) = get_views(&scenario, &report);
        assert!(!scenario.faulty.contains(&leader), "seed {}", scenario.seed);
        assert_eq!(report.has_faulty_leader, kind.needs_leader());
    }
}
