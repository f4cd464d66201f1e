//! Bounds on simulated time under open-loop load. `scripts/check-mutations` shows that each test
//! fails without the mechanism that it covers.

use std::ops::RangeInclusive;

use vidalia_simulator::{
    ApiForgery, FaultKind, Hardware, LoadFault, LoadReport, LoadTest, WithholdingMode,
    run_load_test,
};
use vidalia_types::limits::MAX_CHECKPOINT_LAG_MS;

const OPERATOR_COUNT: u16 = 16;
const ONSET_MS: u64 = 3_000;
const LOAD_MS: u64 = 10_000;
/// The limit of the submit-to-proof p99 under compound faults, and the same on degraded hardware.
const MAX_PROOF_MS: u64 = 4_000;
const MAX_DEGRADED_PROOF_MS: u64 = 5_000;

/// The runs of one case with three seeds.
struct Runs([LoadReport; 3]);

impl Runs {
    fn run_case(name: &str, adjust_test: impl Fn(&mut LoadTest)) -> Self {
        Self([0, 1, 2].map(|seed| {
            let mut test = LoadTest::find_case(name, OPERATOR_COUNT).unwrap();
            (test.seed, test.load_ms) = (seed, LOAD_MS);
            adjust_test(&mut test);
            let report = run_load_test(&test).unwrap_or_else(|error| panic!("{error}"));
            println!("{name}, seed {seed}: {report}");
            report
        }))
    }

    fn measure_runs(&self, measure: impl Fn(&LoadReport) -> u64) -> [u64; 3] {
        let mut values = self.0.each_ref().map(measure);
        values.sort_unstable();
        println!("{values:?}");
        values
    }

    fn compute_min(&self, measure: impl Fn(&LoadReport) -> u64) -> u64 {
        self.measure_runs(measure)[0]
    }

    fn compute_max(&self, measure: impl Fn(&LoadReport) -> u64) -> u64 {
        self.measure_runs(measure)[2]
    }

    /// Asserts that every period is on time, and that every request has an outcome.
    fn assert_proof_latency(&self, max_proof_ms: u64) {
        assert!(self.compute_max(|report| report.compute_proof_ms(.., 99)) <= max_proof_ms);
        assert!(self.compute_max(|report| report.compute_max_lag_ms(..)) <= MAX_CHECKPOINT_LAG_MS);
        assert!(
            self.0
                .iter()
                .all(|report| report.count_unknown_outcomes() == 0)
        );
    }

    fn count_replaced_honest_leaders(&self) -> usize {
        self.0
            .iter()
            .map(LoadReport::count_replaced_honest_leaders)
            .sum()
    }
}

#[test]
fn repeat_the_report_of_a_seed() {
    let format_report = |seed| {
        let test = LoadTest::find_case("degraded", 4).unwrap();
        format!(
            "{:?}",
            run_load_test(&LoadTest {
                seed,
                load_ms: 5_000,
                ..test
            })
            .unwrap()
        )
    };
    let reports = [0, 0, 1].map(format_report);
    assert!(reports[0] == reports[1] && reports[0] != reports[2]);
}

#[test]
fn acknowledge_within_600_ms_without_faults() {
    let runs = Runs::run_case("healthy", |test| test.load_ms = 6_000);
    assert!(runs.compute_max(|report| report.compute_acknowledgment_ms(1_000.., 99)) <= 600);
    assert_eq!(runs.compute_max(LoadReport::count_view_changes), 0);
    runs.assert_proof_latency(2_530);
}

#[test]
fn keep_rounds_short_under_packet_loss() {
    // A round has a sixth of the messages of 100 operators, so each must be lost more often.
    let runs = Runs::run_case("degraded", |test| test.hardware.loss_basis_points = 400);
    runs.assert_proof_latency(MAX_PROOF_MS);
    assert!(runs.compute_max(|report| report.compute_acknowledgment_ms(ONSET_MS.., 50)) <= 1_250);
}

#[test]
fn keep_votes_ahead_of_batches_on_the_links_of_hot_operators() {
    let runs = Runs::run_case("degraded-hot", |_| ());
    runs.assert_proof_latency(MAX_PROOF_MS);
    assert!(runs.compute_max(|report| report.compute_acknowledgment_ms(.., 99)) <= 2_400);
}

#[test]
fn keep_honest_successors_without_headroom() {
    let runs = Runs::run_case("saturated", |test| test.hardware.cpu_millicores = 700);
    assert_eq!(runs.count_replaced_honest_leaders(), 0);
    runs.assert_proof_latency(MAX_DEGRADED_PROOF_MS);
    let runs = Runs::run_case("saturated", |test| test.hardware.cpu_millicores = 600);
    assert!(runs.count_replaced_honest_leaders() <= 2);
}

#[test]
fn spend_little_on_copies_of_requests() {
    let runs = Runs::run_case("copies", |test| test.hardware.cpu_millicores = 1_000);
    runs.assert_proof_latency(MAX_PROOF_MS);
    assert!(runs.compute_max(|report| report.compute_acknowledgment_ms(.., 50)) <= 1_000);
}

#[test]
fn spend_little_on_a_flood_of_failing_requests() {
    let runs = Runs::run_case("flood", |_| ());
    runs.assert_proof_latency(MAX_PROOF_MS);
    // 30,000 are honest. The flood adds about 4,500 with one batch at a time, and 13,000 without a limit.
    let rate = runs.compute_max(|report| report.compute_committed_rate(6_000, LOAD_MS));
    assert!(rate <= 36_000, "{rate} results a second");
}

#[test]
fn replace_slow_leader_and_spend_little_on_slow_operators() {
    let runs = Runs::run_case("slow", |_| ());
    runs.assert_proof_latency(MAX_DEGRADED_PROOF_MS);
    let proofs_ms = runs.measure_runs(|report| report.compute_proof_ms(.., 99));
    assert!(proofs_ms[1] <= MAX_PROOF_MS);
    // The requests themselves take 33 Mbit/s.
    assert!(runs.compute_max(|report| report.sent_megabits_per_second) <= 50);
}

#[test]
#[should_panic(expected = "known issue: slow leaders in a row delay proofs")]
fn prove_on_time_in_every_seed_with_slow_operators() {
    // Any change of the order of events moves the late proofs to other seeds.
    for first_seed in (0..120).step_by(3) {
        let runs = Runs::run_case("slow", |test| test.seed += first_seed);
        let proof_ms = runs.compute_max(|report| report.compute_proof_ms(.., 99));
        assert!(
            proof_ms <= MAX_PROOF_MS,
            "known issue: slow leaders in a row delay proofs: {proof_ms} ms"
        );
    }
}

#[test]
fn sign_on_time_and_keep_the_rate_under_overload() {
    // A transfer takes 20 microseconds.
    let capacity = Hardware::SATURATED.cpu_millicores * 50;
    for name in ["overload", "overload-frozen"] {
        let runs = Runs::run_case(name, |test| test.requests_per_second = 2 * capacity);
        assert!(runs.compute_max(|report| report.compute_max_lag_ms(..)) <= MAX_CHECKPOINT_LAG_MS);
        let rate = runs.compute_min(|report| report.compute_committed_rate(5_000, 15_000));
        assert!(rate >= capacity * 90 / 100);
    }
}

#[test]
#[should_panic(expected = "known issue: a compound scenario on a lossy network is slow")]
fn prove_within_three_seconds_in_every_degraded_scenario() {
    for seed in [406, 403, 41_015] {
        let mut test = LoadTest::find_case("scenario", 25).unwrap();
        test.seed = seed;
        let report = run_load_test(&test).unwrap_or_else(|error| panic!("{error}"));
        let proof_ms = report.compute_block_proof_ms(.., 99);
        assert!(
            proof_ms <= 3_000,
            "known issue: a compound scenario on a lossy network is slow: {proof_ms} ms in seed {seed}"
        );
    }
}

/// Two members report but do not vote, and every quorum needs a member that manages 18,000 of the
/// offered 30,000 requests a second.
#[test]
fn keep_the_rate_and_refuse_the_excess_while_a_quorum_needs_slow_voters() {
    let runs = Runs::run_case("slow-voters", |test| {
        *test = LoadTest {
            seed: test.seed,
            load_ms: 18_000,
            faulty_leader_count: Some(0),
            ..LoadTest::find_case("slow-voters", 7).unwrap()
        }
    });
    assert!(runs.compute_max(|report| report.compute_batched_ms(99)) <= 3_500);
    assert!(runs.compute_min(|report| report.compute_committed_rate(6_000, 18_000)) >= 16_200);
    assert!(runs.compute_max(|report| report.compute_max_lag_ms(..)) <= 1_500);
    assert!(
        runs.0
            .iter()
            .all(|report| report.count_unknown_outcomes() == 0)
    );
}

/// Runs 7 operators, of which one executes 18,000 of the offered 30,000 requests a second.
fn run_slow_signer(load_ms: u64, faulty_leader_count: usize) -> Runs {
    Runs::run_case("slow-signer", |test| {
        *test = LoadTest {
            seed: test.seed,
            load_ms,
            faulty_leader_count: Some(faulty_leader_count),
            ..LoadTest::find_case("slow-signer", 7).unwrap()
        }
    })
}

#[test]
fn sign_on_time_with_a_slow_signer_while_faulty_voters_withhold_their_shares() {
    let (settled_ms, load_ms) = (ONSET_MS + 8_000, 50_000);
    let runs = run_slow_signer(load_ms, 0);
    let lag_ms = runs.compute_max(|report| report.compute_max_lag_ms(settled_ms..));
    assert!(lag_ms <= MAX_CHECKPOINT_LAG_MS, "{lag_ms} ms");
    assert!(runs.compute_max(LoadReport::compute_max_commit_gap_ms) <= 1_500);
    let rate = runs.compute_min(|report| report.compute_committed_rate(settled_ms, load_ms));
    assert!(rate >= 11_000);
}

#[test]
fn sign_on_time_with_a_slow_signer_while_the_leader_withholds_its_shares() {
    let runs = run_slow_signer(15_000, 1);
    let lag_ms = runs.compute_max(|report| report.compute_max_lag_ms(ONSET_MS + 8_000..));
    assert!(lag_ms <= MAX_CHECKPOINT_LAG_MS, "{lag_ms} ms");
}

/// Returns the least settled rate of 30,000 offered requests a second, and asserts that periods are on
/// time. The member with the slow disk executes them all, and only its shares are late.
fn measure_rate_with_slow_disk(fsync_delay_ms: u64) -> u64 {
    let (settled_ms, load_ms) = (ONSET_MS + 17_000, 32_000);
    let runs = Runs::run_case("slow-signer", |test| {
        *test = LoadTest {
            seed: test.seed,
            load_ms,
            faulty_leader_count: Some(0),
            faults: vec![
                LoadFault::Byzantine(FaultKind::WithheldShares(WithholdingMode::AllPeers)),
                LoadFault::SlowDisk { fsync_delay_ms },
            ],
            ..LoadTest::find_case("slow-signer", 7).unwrap()
        }
    });
    assert!(runs.compute_max(|report| report.compute_max_lag_ms(..)) <= MAX_CHECKPOINT_LAG_MS);
    runs.compute_min(|report| report.compute_committed_rate(settled_ms, load_ms))
}

#[test]
fn keep_the_rate_with_a_slow_disk_while_faulty_voters_withhold_their_shares() {
    let rate = measure_rate_with_slow_disk(900);
    assert!(rate >= 27_000, "{rate} requests a second");
}

#[test]
fn keep_the_rate_while_needed_shares_are_two_seconds_late() {
    let rate = measure_rate_with_slow_disk(1_100);
    assert!(rate >= 27_000, "{rate} requests a second");
}

/// The member that checkpoints need also executes only 18,000 of the offered 30,000 requests a second.
#[test]
#[should_panic(expected = "known issue: a slow disk hides the backlog of a slow signer")]
fn sign_on_time_with_a_slow_signer_that_has_a_slow_disk() {
    let mut test = LoadTest::find_case("slow-signer", 7).unwrap();
    (test.load_ms, test.faulty_leader_count) = (30_000, Some(0));
    test.faults.push(LoadFault::SlowDisk {
        fsync_delay_ms: 1_100,
    });
    let report = run_load_test(&test).unwrap_or_else(|error| panic!("{error}"));
    let lag_ms = report.compute_max_lag_ms(ONSET_MS + 17_000..);
    assert!(
        lag_ms <= MAX_CHECKPOINT_LAG_MS,
        "known issue: a slow disk hides the backlog of a slow signer: a lag of {lag_ms} ms"
    );
}

#[test]
fn drain_the_backlog_after_a_partition_while_lanes_equivocate() {
    let healed_ms = ONSET_MS + 12_000;
    let runs = Runs::run_case("partition", |test| test.load_ms = healed_ms + 13_000);
    assert!(
        runs.compute_max(|report| report.compute_max_lag_ms(healed_ms..)) <= MAX_CHECKPOINT_LAG_MS
    );
    let rate = runs
        .compute_min(|report| report.compute_committed_rate(healed_ms + 2_000, healed_ms + 8_000));
    assert!(rate >= 70_000);
    assert!(
        runs.compute_max(|report| report.compute_proof_ms(healed_ms + 11_000.., 99))
            <= MAX_PROOF_MS
    );
}

fn run_long_partition(seed: u64) -> LoadReport {
    let mut test = LoadTest::find_case("partition", OPERATOR_COUNT).unwrap();
    test.seed = seed;
    // Every write has 5 s left at the end of the partition, which suffices if the oldest go first.
    let partition = LoadFault::Partition {
        duration_ms: 15_000,
    };
    (test.faults, test.load_ms) = (vec![LoadFault::Equivocation, partition], ONSET_MS + 25_000);
    run_load_test(&test).unwrap()
}

#[test]
fn commit_every_write_that_outlives_a_partition_while_lanes_equivocate() {
    let report = run_long_partition(0);
    assert_eq!(report.count_unknown_outcomes(), 0, "{report}");
}

fn check_long_partitions(seeds: RangeInclusive<u64>) {
    for seed in seeds {
        let unknown_count = run_long_partition(seed).count_unknown_outcomes();
        assert_eq!(unknown_count, 0, "seed {seed}");
    }
}

#[test]
fn commit_every_write_after_a_partition_in_seeds_16_to_40() {
    check_long_partitions(16..=40);
}

#[test]
fn commit_every_write_after_a_partition_in_seeds_41_to_65() {
    check_long_partitions(41..=65);
}

#[test]
fn commit_every_write_after_a_partition_in_seeds_66_to_90() {
    check_long_partitions(66..=90);
}

#[test]
fn commit_every_write_after_a_partition_in_seeds_91_to_115() {
    check_long_partitions(91..=115);
}

#[test]
fn commit_every_write_after_a_partition_in_seed_3() {
    assert_eq!(run_long_partition(3).count_unknown_outcomes(), 0);
}

#[test]
fn use_every_honest_operator_although_copies_are_answered_out_of_order() {
    let runs = Runs::run_case("degraded-banned", |test| {
        (test.requests_per_second, test.load_ms) = (45_000, 15_000)
    });
    runs.assert_proof_latency(MAX_DEGRADED_PROOF_MS);
}

fn check_other_order_of_leaders(first_seeds: [u64; 5]) {
    for first_seed in first_seeds {
        let runs = Runs::run_case("degraded-banned", |test| {
            (test.requests_per_second, test.load_ms) = (45_000, 15_000);
            (test.seed, test.has_fixed_leaders) = (test.seed + first_seed, false);
        });
        assert!(
            runs.compute_max(|report| report.compute_proof_ms(.., 99)) <= MAX_DEGRADED_PROOF_MS
        );
    }
}

#[test]
fn prove_on_time_in_another_order_of_leaders_in_seeds_0_to_14() {
    check_other_order_of_leaders([0, 3, 6, 9, 12]);
}

#[test]
fn prove_on_time_in_another_order_of_leaders_in_seeds_15_to_29() {
    check_other_order_of_leaders([15, 18, 21, 24, 27]);
}

#[test]
fn prove_on_time_when_banned_operators_lead_and_inform_a_subset() {
    let runs = Runs::run_case("subset-after-ban", |test| {
        test.load_ms = test.onset_ms + 7_000
    });
    assert!(
        runs.compute_max(|report| report.compute_proof_ms(report.onset_ms.., 99)) <= MAX_PROOF_MS
    );
    assert!(
        runs.0
            .iter()
            .all(|report| report.views.values().any(|view| view.is_leader_faulty))
    );
}

#[test]
fn verify_block_proofs_within_a_second_although_a_third_serves_stale_blocks() {
    let runs = Runs::run_case("healthy", |test| {
        let lie = FaultKind::LyingToClients(ApiForgery::StaleBlock { age_ms: 0 });
        (test.load_ms, test.faults) = (6_000, vec![LoadFault::Byzantine(lie)]);
    });
    assert!(runs.compute_max(|report| report.compute_block_proof_ms(1_000.., 99)) <= 1_000);
    for report in &runs.0 {
        assert!(report.compute_block_proof_ms(.., 50) > report.compute_acknowledgment_ms(.., 50));
    }
}
