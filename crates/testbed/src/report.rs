//! The report of a load.

use std::{collections::HashMap, fmt};

use serde::Serialize;
use vidalia_client::Statistics;
use vidalia_types::Outcome;

use crate::{
    check::Violation,
    load::scheduler::{StepRecord, StepResult},
    recording::{Change, History, has_overlap},
    workload::{Action, Expectation, StepIndex, Workload},
};

pub const REPORT_FORMAT_VERSION: u8 = 1;
const MAX_LISTED_OUTCOMES: usize = 20;
/// One period and the longest promised lag.
const EXEMPTION_WINDOW_MS: u64 = 5_000;

/// Nearest-rank percentiles in milliseconds; all 0 without samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Distribution {
    pub p50: u64,
    pub p90: u64,
    pub p99: u64,
    pub p999: u64,
    pub max: u64,
    pub sample_count: usize,
}

impl Distribution {
    pub fn from_samples(mut samples: Vec<u64>) -> Self {
        samples.sort_unstable();
        let get_percentile = |per_mille: usize| {
            let rank = (samples.len() * per_mille).div_ceil(1_000);
            rank.checked_sub(1).map_or(0, |index| samples[index])
        };
        Self {
            p50: get_percentile(500),
            p90: get_percentile(900),
            p99: get_percentile(990),
            p999: get_percentile(999),
            max: get_percentile(1_000),
            sample_count: samples.len(),
        }
    }
}

impl fmt::Display for Distribution {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "p50 {} ms, p99 {} ms, max {} ms",
            self.p50, self.p99, self.max
        )
    }
}

/// One second of the load. Latencies belong to the second in which they start, and include
/// exempt intervals.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Second {
    pub second: usize,
    pub submitted_count: u64,
    /// Commits that were acknowledged in this second.
    pub committed_count: u64,
    pub unknown_count: u64,
    pub acknowledgment_ms: Distribution,
    pub submit_to_proof_ms: Distribution,
    /// Of the period that ends in this second.
    pub checkpoint_lag_ms: Option<u64>,
}

/// The latencies that overlap one fault, including those in flight at its onset and exempt ones.
#[derive(Clone, Debug, Serialize)]
pub struct FaultWindow {
    pub at_ms: u64,
    pub until_ms: Option<u64>,
    pub acknowledgment_ms: Distribution,
    pub submit_to_proof_ms: Distribution,
    pub cold_job_ms: Distribution,
    pub checkpoint_lag_ms: Distribution,
}

/// `submitted_count` is the sum of the committed, rejected, unknown and duplicate counts.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub format_version: u8,
    pub submitted_count: u64,
    pub committed_count: u64,
    pub rejected_count: u64,
    pub unknown_count: u64,
    /// Repeated submissions that got a final outcome.
    pub duplicate_count: u64,
    /// The part of `unknown_count` that was never sent, because a dependency is unknown.
    pub blocked_count: u64,
    pub failed_proof_count: u64,
    /// Receipts whose final state was proved after the load.
    pub audited_receipt_count: usize,
    pub committed_per_second: f64,
    pub acknowledgment_ms: Distribution,
    pub submit_to_proof_ms: Distribution,
    /// Of every proof, from its own start.
    pub proof_ms: Distribution,
    /// From the start of a cold job until its proof is verified. No other latency includes these jobs.
    pub cold_job_ms: Distribution,
    pub checkpoint_lag_ms: Distribution,
    /// The part of `acknowledgment_ms` before a write was sent: batching, earlier writes on its
    /// receipt, and a driver that cannot keep up.
    pub send_delay_ms: Distribution,
    pub unexpected_outcome_count: u64,
    /// The first unexpected outcomes.
    pub unexpected_outcomes: Vec<String>,
    pub violations: Vec<Violation>,
    /// A failed audit, and operators that ended by themselves or did not recover.
    pub failures: Vec<String>,
    pub faults_not_run: Vec<String>,
    /// Indexes of the operators that led consensus during their leader fault.
    pub faulty_leaders: std::collections::BTreeSet<usize>,
    /// View changes that replaced a leader without a fault, other than hand-overs before leader
    /// faults. `None` if no operator is a `vidalia-testbed node`.
    pub replaced_honest_leader_count: Option<usize>,
    pub client: Statistics,
    /// CPU time of the driver during the timed run.
    pub driver_cpu_seconds: f64,
    pub start_unix_ms: u64,
    pub seconds: Vec<Second>,
    /// One for each fault of the fault file.
    pub faults: Vec<FaultWindow>,
}

impl Report {
    /// With `allows_unknown`, a write or a proof may have ended without a verified answer.
    pub fn is_success(&self, allows_unknown: bool) -> bool {
        self.violations.is_empty()
            && self.unexpected_outcome_count == 0
            && self.failures.is_empty()
            && self.faults_not_run.is_empty()
            && (allows_unknown || self.unknown_count + self.failed_proof_count == 0)
    }

    fn get_second(&mut self, time_ms: u64) -> &mut Second {
        let index = (time_ms / 1_000) as usize;
        for second in self.seconds.len()..=index {
            self.seconds.push(Second {
                second,
                ..Second::default()
            });
        }
        &mut self.seconds[index]
    }

    fn add_unexpected_outcome(&mut self, description: impl FnOnce() -> String) {
        self.unexpected_outcome_count += 1;
        if self.unexpected_outcomes.len() < MAX_LISTED_OUTCOMES {
            self.unexpected_outcomes.push(description());
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "submitted {}, committed {} ({:.0}/s), rejected {}, unknown {}, failed proofs {}",
            self.submitted_count,
            self.committed_count,
            self.committed_per_second,
            self.rejected_count,
            self.unknown_count,
            self.failed_proof_count
        )?;
        writeln!(formatter, "acknowledgment   {}", self.acknowledgment_ms)?;
        writeln!(formatter, "submit to proof  {}", self.submit_to_proof_ms)?;
        if self.cold_job_ms.sample_count > 0 {
            writeln!(formatter, "cold job         {}", self.cold_job_ms)?;
        }
        writeln!(formatter, "checkpoint lag   {}", self.checkpoint_lag_ms)?;
        if let Some(count) = self.replaced_honest_leader_count {
            writeln!(formatter, "replaced honest leaders: {count}")?;
        }
        for description in &self.unexpected_outcomes {
            writeln!(formatter, "unexpected outcome: {description}")?;
        }
        for violation in &self.violations {
            writeln!(formatter, "{violation}")?;
        }
        for failure in &self.failures {
            writeln!(formatter, "failure: {failure}")?;
        }
        for name in &self.faults_not_run {
            writeln!(formatter, "fault not run: {name}")?;
        }
        let (unexpected_count, violation_count) =
            (self.unexpected_outcome_count, self.violations.len());
        write!(
            formatter,
            "{unexpected_count} unexpected outcomes, {violation_count} violations"
        )
    }
}

/// A latency and its start, in milliseconds since the start of the load.
#[derive(Clone, Copy)]
struct Sample {
    start_ms: u64,
    latency_ms: u64,
}

/// Everything from which a report is computed.
pub struct RunRecords<'a> {
    pub workload: &'a Workload,
    pub records: &'a [StepRecord],
    pub history: &'a History,
    pub exempt_intervals_ms: &'a [(u64, u64)],
    /// `at_ms` and `until_ms` of each fault.
    pub fault_intervals_ms: Vec<(u64, Option<u64>)>,
    /// The least latency of a miss.
    pub timeout_ms: u64,
}

impl RunRecords<'_> {
    /// Computes the counts, the latencies and the time series.
    pub fn build_report(&self) -> Report {
        let mut report = Report {
            format_version: REPORT_FORMAT_VERSION,
            start_unix_ms: self.history.header.start_ms,
            ..Report::default()
        };
        self.count_writes(&mut report);
        self.check_expectations(&mut report);
        self.add_latencies(&mut report);
        report
    }

    fn iterate_records(&self, is_write: bool) -> impl Iterator<Item = (StepIndex, &StepRecord)> {
        (0..)
            .zip(self.records)
            .filter(move |(index, _)| self.workload.find_write(*index).is_some() == is_write)
    }

    fn count_writes(&self, report: &mut Report) {
        let (mut first_commit_ms, mut last_commit_ms) = (u32::MAX, 0);
        for (index, record) in self.iterate_records(true) {
            report.submitted_count += 1;
            report.get_second(record.start_ms.into()).submitted_count += 1;
            if record.result.is_miss() {
                report.unknown_count += 1;
                report.blocked_count += u64::from(record.result == StepResult::Blocked);
                report.get_second(record.start_ms.into()).unknown_count += 1;
            } else if let Action::Duplicate(_) = self.workload.steps[index as usize].action {
                report.duplicate_count += 1;
            } else if get_outcome(record) == Some(Outcome::Committed) {
                report.committed_count += 1;
                report.get_second(record.finished_ms.into()).committed_count += 1;
                first_commit_ms = first_commit_ms.min(record.finished_ms);
                last_commit_ms = last_commit_ms.max(record.finished_ms);
            } else {
                report.rejected_count += 1;
            }
        }
        // A backlog that drains after the schedule has ended lowers the rate.
        let duration_ms = last_commit_ms
            .saturating_sub(first_commit_ms)
            .max(self.workload.duration_ms);
        report.committed_per_second =
            (report.committed_count as f64 * 1e4 / f64::from(duration_ms.max(1))).round() / 10.0;
        let failed_proofs = self
            .iterate_records(false)
            .filter(|(_, record)| record.result.is_miss());
        let failed_cold_proofs = (self.records.iter())
            .filter(|record| matches!(record.cold_proof, Some((StepResult::Unknown, _))));
        report.failed_proof_count = (failed_proofs.count() + failed_cold_proofs.count()) as u64;
    }

    fn check_expectations(&self, report: &mut Report) {
        // By race: the number of commits, and whether a write is unknown.
        let mut races: HashMap<StepIndex, (u32, bool)> = HashMap::new();
        for (index, record) in self.iterate_records(true) {
            let action = self.workload.steps[index as usize].action;
            let is_expected = match action {
                Action::Write(write) => match write.expected {
                    Expectation::Outcome(outcome) => {
                        get_outcome(record) == Some(outcome)
                            || (record.is_renewed
                                && get_outcome(record)
                                    == Some(get_repetition_outcome(write.change)))
                    }
                    Expectation::InvalidSignature => record.result == StepResult::Refused,
                    Expectation::Race(start) => {
                        let (commit_count, has_miss) = races.entry(start).or_default();
                        *commit_count += u32::from(get_outcome(record) == Some(Outcome::Committed));
                        *has_miss |= record.result.is_miss();
                        true
                    }
                },
                Action::Duplicate(original) => {
                    let first = self.records[original as usize].result;
                    first.is_miss() || first == record.result
                }
                Action::Prove { .. } => true,
            };
            if !is_expected && !record.result.is_miss() {
                report.add_unexpected_outcome(|| {
                    format!("step {index}: {action:?} ended as {:?}", record.result)
                });
            }
        }
        for (start, (commit_count, has_miss)) in races {
            if commit_count > 1 || (commit_count == 0 && !has_miss) {
                report.add_unexpected_outcome(|| {
                    format!("the race of step {start} has {commit_count} commits")
                });
            }
        }
    }

    fn create_sample(&self, start_ms: u32, record: &StepRecord) -> Sample {
        let (result, finished_ms) = record
            .cold_proof
            .unwrap_or((record.result, record.finished_ms));
        let min_ms = if result.is_miss() { self.timeout_ms } else { 0 };
        let latency_ms = u64::from(finished_ms.saturating_sub(start_ms)).max(min_ms);
        Sample {
            start_ms: start_ms.into(),
            latency_ms,
        }
    }

    /// Leaves out a sample if an exempt interval overlaps its first `EXEMPTION_WINDOW_MS`; one that was
    /// already later than that when the interval began still counts.
    fn summarize_samples(&self, samples: &[Sample]) -> Distribution {
        let is_counted = |sample: &&Sample| {
            let end_ms = sample.start_ms + sample.latency_ms.min(EXEMPTION_WINDOW_MS);
            !has_overlap(self.exempt_intervals_ms, sample.start_ms, end_ms)
        };
        Distribution::from_samples(
            samples
                .iter()
                .filter(is_counted)
                .map(|sample| sample.latency_ms)
                .collect(),
        )
    }

    fn add_latencies(&self, report: &mut Report) {
        let list_samples = |is_write,
                            get_start_ms: fn(&StepRecord) -> Option<u32>|
         -> Vec<Sample> {
            (self.iterate_records(is_write))
                .filter_map(|(_, record)| Some(self.create_sample(get_start_ms(record)?, record)))
                .collect()
        };
        let acknowledgments = list_samples(true, |record| {
            record.cold_proof.is_none().then_some(record.start_ms)
        });
        let cold_jobs = list_samples(true, |record| record.cold_proof.map(|_| record.start_ms));
        report.cold_job_ms = self.summarize_samples(&cold_jobs);
        let proved_writes = list_samples(false, |record| record.write_start_ms);
        report.acknowledgment_ms = self.summarize_samples(&acknowledgments);
        report.submit_to_proof_ms = self.summarize_samples(&proved_writes);
        report.proof_ms =
            self.summarize_samples(&list_samples(false, |record| Some(record.start_ms)));
        for (start_ms, distribution) in summarize_seconds(&acknowledgments) {
            report.get_second(start_ms).acknowledgment_ms = distribution;
        }
        for (start_ms, distribution) in summarize_seconds(&proved_writes) {
            report.get_second(start_ms).submit_to_proof_ms = distribution;
        }
        let delays = self.iterate_records(true).map(|(_, record)| Sample {
            start_ms: record.start_ms.into(),
            latency_ms: record.sent_ms.saturating_sub(record.start_ms).into(),
        });
        report.send_delay_ms = self.summarize_samples(&delays.collect::<Vec<_>>());
        let mut lags = Vec::new();
        for (period, lag_ms) in self.history.iterate_lags() {
            let start_ms = period.get_end_ms() - self.history.header.start_ms;
            let latency_ms = lag_ms.unwrap_or(self.timeout_ms);
            report.get_second(start_ms).checkpoint_lag_ms = Some(latency_ms);
            lags.push(Sample {
                start_ms,
                latency_ms,
            });
        }
        report.checkpoint_lag_ms = self.summarize_samples(&lags);
        for &(at_ms, until_ms) in &self.fault_intervals_ms {
            let interval_ms = [(at_ms, until_ms.unwrap_or(u64::MAX))];
            let summarize_window = |samples: &[Sample]| {
                let overlapping = samples.iter().filter(|sample| {
                    has_overlap(
                        &interval_ms,
                        sample.start_ms,
                        sample.start_ms + sample.latency_ms,
                    )
                });
                Distribution::from_samples(overlapping.map(|sample| sample.latency_ms).collect())
            };
            report.faults.push(FaultWindow {
                at_ms,
                until_ms,
                acknowledgment_ms: summarize_window(&acknowledgments),
                submit_to_proof_ms: summarize_window(&proved_writes),
                cold_job_ms: summarize_window(&cold_jobs),
                checkpoint_lag_ms: summarize_window(&lags),
            });
        }
    }
}

/// Returns the outcome of `change` on a receipt to which it has just been applied.
fn get_repetition_outcome(change: Change) -> Outcome {
    match change {
        Change::Transfer(_) => Outcome::NotHolder,
        Change::Pledge(_) => Outcome::Pledged,
        Change::Release => Outcome::NotPledgee,
    }
}

fn get_outcome(record: &StepRecord) -> Option<Outcome> {
    record
        .result
        .get_execution()
        .map(|execution| execution.outcome)
}

/// Returns a start time in each second that has `samples`, and their distribution.
fn summarize_seconds(samples: &[Sample]) -> impl Iterator<Item = (u64, Distribution)> {
    let mut seconds: HashMap<u64, Vec<u64>> = HashMap::new();
    for sample in samples {
        seconds
            .entry(sample.start_ms / 1_000)
            .or_default()
            .push(sample.latency_ms);
    }
    (seconds.into_iter())
        .map(|(second, latencies)| (second * 1_000, Distribution::from_samples(latencies)))
}

#[cfg(test)]
mod tests {
    use vidalia_types::Height;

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
            parse_workload(include_bytes!("../tests/data/workload.jsonl").as_slice()).unwrap();
        let create_record = |index: StepIndex| {
            let mut record = StepRecord::default();
            (record.start_ms, record.finished_ms) = (1_000 * index, 1_001 * index + 100);
            record.write_start_ms = (index == 11).then_some(9_000);
            record.result = match workload.find_write(index).map(|(_, write)| write.expected) {
                Some(Expectation::Outcome(outcome)) => create_result(outcome),
                Some(Expectation::InvalidSignature) => StepResult::Refused,
                Some(Expectation::Race(start)) if start == index => {
                    create_result(Outcome::Committed)
                }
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
}
