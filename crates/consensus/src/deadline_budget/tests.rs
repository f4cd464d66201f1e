//! Properties of the deadlines, over seeded random committees and measurements.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;
use vidalia_types::{Parameters, get_fault_limit, get_quorum};

use super::*;

const CASE_COUNT: u64 = 20_000;
/// The time from a deadline until every operator has entered the next view.
const MAX_VIEW_CHANGE_MS: u64 = 45;

/// Returns the fault limit of a committee, and the measurements while only its honest members answer.
fn draw_measurements(rng: &mut ChaCha12Rng, max_ms: (u64, u64)) -> (usize, Measurements) {
    let (member_count, max_round_trip_ms) = (rng.random_range(4..=128), max_ms.0);
    let quorum = get_quorum(member_count);
    let draw_link = |_| {
        let median_ms = rng.random_range(0..=max_round_trip_ms);
        (median_ms, median_ms + rng.random_range(0..500))
    };
    let measured = Measurements {
        round_trips_ms: (0..quorum).map(draw_link).collect(),
        quorum,
        write_ms: rng.random_range(0..=max_ms.1),
    };
    (get_fault_limit(member_count), measured)
}

fn add_false_reports(rng: &mut ChaCha12Rng, measured: &mut Measurements, fault_limit: usize) {
    for _ in 0..rng.random_range(1..=fault_limit) {
        let mut draw_ms = || [0, rng.random_range(0..1_000), 2_000][rng.random_range(0..3)];
        measured.round_trips_ms.push((draw_ms(), draw_ms()));
    }
}

fn build_budget(slow_view_count: u64, measured: &Measurements) -> DeadlineBudget {
    let timing = Timing::new(&Parameters::default());
    DeadlineBudget::new(&timing, timing.timeout_ms, slow_view_count, measured)
}

/// Returns when an honest leader has closed a period, after a leader and `successor_count` successors
/// that have used all their time. False reports change between the views.
fn compute_worst_lag_ms(
    rng: &mut ChaCha12Rng,
    (fault_limit, honest): &(usize, Measurements),
    (slow_view_count, successor_count): (u64, u64),
) -> Option<u64> {
    let mut start_lag_ms = -rng.random_range(0..10_000);
    for failed_view_count in 0..=successor_count {
        let mut measured = honest.clone();
        add_false_reports(rng, &mut measured, *fault_limit);
        let lag_ms = build_budget(slow_view_count, &measured)
            .find_closing_lag_ms(start_lag_ms, failed_view_count)?;
        start_lag_ms = (lag_ms + MAX_VIEW_CHANGE_MS) as i64;
    }
    Some(start_lag_ms as u64 + build_budget(0, honest).compute_term_ms())
}

#[test]
fn close_period_on_time_after_six_faulty_leaders_whatever_the_packet_loss() {
    for seed in 0..CASE_COUNT {
        let rng = &mut ChaCha12Rng::seed_from_u64(seed);
        let honest = draw_measurements(rng, (120, 60));
        let lag_ms = compute_worst_lag_ms(rng, &honest, (seed % 5, 5 - seed % 5));
        assert!(
            lag_ms.is_some_and(|lag_ms| lag_ms <= MAX_CHECKPOINT_LAG_MS),
            "seed {seed}: {lag_ms:?}"
        );
    }
}

#[test]
fn close_period_on_time_after_one_faulty_successor_on_any_network() {
    for seed in 0..CASE_COUNT {
        let rng = &mut ChaCha12Rng::seed_from_u64(seed);
        let honest = draw_measurements(rng, (2_000, 60));
        let lag_ms = compute_worst_lag_ms(rng, &honest, (0, 1));
        assert!(
            lag_ms.is_some_and(|lag_ms| lag_ms <= MAX_CHECKPOINT_LAG_MS),
            "seed {seed}: {lag_ms:?}"
        );
    }
}

#[test]
fn give_every_successor_a_whole_term_and_replace_none_too_late() {
    for seed in 0..CASE_COUNT {
        let rng = &mut ChaCha12Rng::seed_from_u64(seed);
        let budget = build_budget(seed % 5, &draw_measurements(rng, (400, 300)).1);
        let (start_lag_ms, term_ms) = (rng.random_range(0..3_000), budget.compute_term_ms());
        if let Some(lag_ms) = budget.find_closing_lag_ms(start_lag_ms, rng.random_range(0..10)) {
            let bounds_ms = start_lag_ms as u64 + term_ms..=MAX_CHECKPOINT_LAG_MS - term_ms;
            assert!(bounds_ms.contains(&lag_ms), "seed {seed}: {lag_ms} ms");
        }
    }
}

#[test]
fn raise_no_deadline_by_false_reports() {
    let list_durations_ms = |budget: DeadlineBudget| {
        [
            budget.compute_takeover_ms(1),
            budget.compute_silence_ms(),
            budget.compute_opening_ms(100),
            budget.compute_commit_ms(false),
            budget.compute_commits_ms(6),
            budget.compute_max_block_age_ms(),
            budget.compute_switch_ms(),
            budget.compute_omission_grace_ms(),
            budget.compute_term_ms(),
            budget.compute_backoff_lag_ms(-10_000),
        ]
    };
    for seed in 0..CASE_COUNT {
        let rng = &mut ChaCha12Rng::seed_from_u64(seed);
        let max_ms = (rng.random_range(0..400), 100);
        let (fault_limit, mut measured) = draw_measurements(rng, max_ms);
        let honest = build_budget(0, &measured);
        add_false_reports(rng, &mut measured, fault_limit);
        let actual = build_budget(0, &measured);
        let pairs = list_durations_ms(actual)
            .into_iter()
            .zip(list_durations_ms(honest));
        for (index, (actual_ms, honest_ms)) in pairs.enumerate() {
            assert!(actual_ms <= honest_ms, "seed {seed}, duration {index}");
        }
        // Shorter terms leave a leader more spare time, but none that the successors need.
        let lag_ms = actual.find_closing_lag_ms(-10_000, 0).unwrap();
        let spare_ms = MAX_CHECKPOINT_LAG_MS.saturating_sub(6 * actual.compute_term_interval_ms());
        let honest_ms = honest.find_closing_lag_ms(-10_000, 0).unwrap();
        assert!(lag_ms <= honest_ms.max(spare_ms), "seed {seed}");
    }
}
