use vidalia_types::{AccountId, Height, ReceiptId, VersionedReceipt};

use super::*;
use crate::{recording::Execution, workload::file::parse_workload};

fn create_result(outcome: Outcome) -> StepResult {
    StepResult::Executed(Execution {
        height: Height(1),
        index: 0,
        outcome,
    })
}

/// Reports the example workload after `mutate` has changed a run with the expected outcomes,
/// in which step `i` starts at `1000 i` ms and takes `100 + i` ms.
fn build_report(
    exempt_intervals_ms: &[(u64, u64)],
    mutate: impl FnOnce(&mut [StepRecord]),
) -> Report {
    let workload =
        parse_workload(include_bytes!("../../tests/data/workload.jsonl").as_slice()).unwrap();
    let create_record = |index: StepIndex| {
        let mut record = StepRecord::default();
        (record.start_ms, record.finished_ms) = (1_000 * index, 1_001 * index + 100);
        record.write_start_ms = (index == 11).then_some(9_000);
        record.result = match workload.find_write(index).map(|(_, write)| write.expected) {
            Some(Expectation::Outcome(outcome)) => create_result(outcome),
            Some(Expectation::InvalidSignature) => StepResult::Refused,
            Some(Expectation::Race(start)) if start == index => create_result(Outcome::Committed),
            Some(Expectation::Race(_)) => create_result(Outcome::NotHolder),
            None => StepResult::Proved,
        };
        record
    };
    let mut records: Vec<_> = (0..14).map(create_record).collect();
    mutate(&mut records);
    let (workload, records, history) = (&workload, &records, &History::default());
    RunRecords {
        workload,
        records,
        block_reads: &[],
        history,
        exempt_intervals_ms,
        fault_intervals_ms: vec![(4_050, Some(5_500)), (10_000, None)],
        timeout_ms: 20_000,
    }
    .build_report()
}

#[test]
fn compute_nearest_rank_percentiles() {
    let actual = Distribution::from_samples((1..=2_001).rev().collect());
    assert_eq!(
        [actual.p50, actual.p90, actual.p99, actual.p999, actual.max],
        [1_001, 1_801, 1_981, 1_999, 2_001]
    );
}

#[test]
fn count_outcomes_and_measure_proofs_from_their_write() {
    let report = build_report(&[], |_| {});
    let counts = [
        report.submitted_count,
        report.committed_count,
        report.rejected_count,
        report.duplicate_count,
    ];
    assert_eq!(counts, [11, 5, 5, 1]);
    assert!(report.is_success(false));
    assert_eq!(
        (report.acknowledgment_ms.p50, report.acknowledgment_ms.p99),
        (105, 110)
    );
    assert_eq!(report.submit_to_proof_ms.max, 2_111);
    assert_eq!(report.seconds[4].committed_count, 1);
}

#[test]
fn end_cold_job_with_its_proof_without_lowering_the_committed_rate() {
    let build_cold_report = |result| {
        build_report(&[], |records| {
            records[4].cold_proof = Some((result, 19_000))
        })
    };
    let report = build_cold_report(StepResult::Proved);
    assert_eq!(report.cold_job_ms.max, 15_000);
    assert_eq!(
        report.committed_per_second,
        build_report(&[], |_| {}).committed_per_second
    );
    let report = build_cold_report(StepResult::Unknown);
    assert_eq!(
        (report.cold_job_ms.max, report.failed_proof_count),
        (20_000, 1)
    );
}

#[test]
fn count_failed_and_blocked_block_reads_as_timeouts() {
    use BlockReadKind::*;
    let reads = [
        (AfterWrite, 1_000, Some(1_400), true),
        (AfterWrite, 3_000, None, false),
        (ByNonce, 1_500, Some(1_800), true),
        (ByNonce, 3_500, Some(3_600), false),
    ];
    let report = RunRecords {
        workload: &Workload::default(),
        records: &[],
        block_reads: &reads.map(|(kind, start_ms, finished_ms, is_proved)| BlockRead {
            kind,
            start_ms,
            finished_ms,
            is_proved,
        }),
        history: &History::default(),
        exempt_intervals_ms: &[],
        fault_intervals_ms: vec![(0, Some(1_200))],
        timeout_ms: 20_000,
    }
    .build_report();
    let latencies = [report.submit_to_block_proof_ms, report.nonce_read_ms];
    assert_eq!(
        latencies.map(|latency| (latency.p50, latency.max)),
        [(400, 20_000), (300, 20_000)]
    );
    let (second, window) = (&report.seconds[1], &report.faults[0]);
    assert_eq!(
        [
            second.submit_to_block_proof_ms.max,
            second.nonce_read_ms.max
        ],
        [400, 300]
    );
    assert_eq!(
        [
            window.submit_to_block_proof_ms.max,
            window.nonce_read_ms.max
        ],
        [400, 0]
    );
    assert_eq!(report.failed_proof_count, 1);
}

#[test]
fn include_requests_in_flight_at_the_onset_of_a_fault() {
    let faults = build_report(&[], |_| {}).faults;
    let acknowledgments = faults[0].acknowledgment_ms;
    assert_eq!(
        (
            acknowledgments.sample_count,
            acknowledgments.p50,
            acknowledgments.max
        ),
        (2, 104, 105)
    );
    assert_eq!(
        [0, 1].map(|index| faults[index].submit_to_proof_ms.max),
        [0, 2_111]
    );
}

#[test]
fn detect_each_unexpected_outcome() {
    for (index, outcome) in [
        (1, Outcome::VersionConflict),
        (2, Outcome::Pledged),
        (3, Outcome::Committed),
        (4, Outcome::NotHolder),
        (8, Outcome::NotHolder),
        (9, Outcome::Committed),
    ] {
        let report = build_report(&[], |records| {
            records[index].result = create_result(outcome)
        });
        assert_eq!(report.unexpected_outcome_count, 1, "step {index}");
    }
}

#[test]
fn count_a_miss_as_a_timeout_unless_exempt() {
    let get_max_ms = |intervals_ms| {
        let report = build_report(intervals_ms, |records| {
            records[4].result = StepResult::Unknown
        });
        assert_eq!(
            (report.unknown_count, report.unexpected_outcome_count),
            (1, 0)
        );
        report.acknowledgment_ms.max
    };
    assert_eq!(get_max_ms(&[]), 20_000);
    assert_eq!(get_max_ms(&[(4_500, 4_600)]), 110);
    assert_eq!(get_max_ms(&[(9_500, 9_600)]), 20_000);
}

#[test]
fn expect_version_conflict_for_a_repeated_swap_within_one_account() {
    let other = VersionedReceipt {
        id: ReceiptId(9),
        version: 0,
    };
    for (to, expected) in [(2, Outcome::VersionConflict), (3, Outcome::NotHolder)] {
        let to = AccountId(to);
        let write = Write {
            signer: AccountId(2),
            version: 0,
            change: Change::Swap { to, other },
            expected: Expectation::Outcome(Outcome::Committed),
        };
        assert_eq!(get_repetition_outcome(write), expected);
    }
}
