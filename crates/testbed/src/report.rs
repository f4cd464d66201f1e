//! The report of a load.

use std::{collections::HashMap, fmt};

use serde::Serialize;
use vidalia_client::Statistics;
use vidalia_types::Outcome;

use crate::{
    check::Violation,
    load::{
        block_reads::{BlockRead, BlockReadKind},
        scheduler::{StepRecord, StepResult},
    },
    recording::{Change, History, has_overlap},
    workload::{Action, Expectation, StepIndex, Workload, Write},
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
    pub submit_to_block_proof_ms: Distribution,
    pub nonce_read_ms: Distribution,
    /// Of the period that ends in this second.
    pub checkpoint_lag_ms: Option<u64>,
}

/// The latencies that overlap one fault, including those in flight at its onset and exempt ones.
#[derive(Clone, Debug, Default, Serialize)]
pub struct FaultWindow {
    pub at_ms: u64,
    pub until_ms: Option<u64>,
    pub acknowledgment_ms: Distribution,
    pub submit_to_proof_ms: Distribution,
    pub submit_to_block_proof_ms: Distribution,
    pub nonce_read_ms: Distribution,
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
    /// Distinct validly signed requests that were sent, and of which no copy got an acknowledgment.
    pub unacknowledged_request_count: usize,
    /// Those that a proof from after their expiry shows never to have applied.
    pub unapplied_request_count: usize,
    pub failed_proof_count: u64,
    /// Receipts whose final state was proved after the load.
    pub audited_receipt_count: usize,
    pub committed_per_second: f64,
    pub acknowledgment_ms: Distribution,
    pub submit_to_proof_ms: Distribution,
    pub submit_to_block_proof_ms: Distribution,
    pub nonce_read_ms: Distribution,
    /// The samples of `acknowledgment_ms` that are of deals, and the others.
    pub deal_acknowledgment_ms: Distribution,
    pub plain_acknowledgment_ms: Distribution,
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
        if self.unacknowledged_request_count > 0 {
            let (count, total) = (
                self.unapplied_request_count,
                self.unacknowledged_request_count,
            );
            writeln!(
                formatter,
                "{count} of {total} unacknowledged requests provably never applied"
            )?;
        }
        writeln!(formatter, "acknowledgment   {}", self.acknowledgment_ms)?;
        writeln!(formatter, "submit to proof  {}", self.submit_to_proof_ms)?;
        writeln!(
            formatter,
            "  to block proof {}",
            self.submit_to_block_proof_ms
        )?;
        for (name, distribution) in [
            ("read by nonce", self.nonce_read_ms),
            ("cold job", self.cold_job_ms),
            ("deal", self.deal_acknowledgment_ms),
        ] {
            if distribution.sample_count > 0 {
                writeln!(formatter, "{name:16} {distribution}")?;
            }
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
    pub block_reads: &'a [BlockRead],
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
        self.add_block_latencies(&mut report);
        report.deal_acknowledgment_ms = self.summarize_writes(true);
        report.plain_acknowledgment_ms = self.summarize_writes(false);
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
        let failed_block_reads =
            (self.block_reads.iter()).filter(|read| read.finished_ms.is_some() && !read.is_proved);
        report.failed_proof_count = (failed_proofs.count()
            + failed_cold_proofs.count()
            + failed_block_reads.count()) as u64;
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
                                && get_outcome(record) == Some(get_repetition_outcome(write)))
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

    fn summarize_writes(&self, is_deal: bool) -> Distribution {
        let records = self.iterate_records(true).filter(|(index, record)| {
            let party =
                (self.workload.find_write(*index)).and_then(|(_, write)| write.change.get_party());
            party.is_some() == is_deal && record.cold_proof.is_none()
        });
        let samples = records.map(|(_, record)| self.create_sample(record.start_ms, record));
        self.summarize_samples(&Vec::from_iter(samples))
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
            let summarize_window = |samples| summarize_overlapping(samples, at_ms, until_ms);
            report.faults.push(FaultWindow {
                at_ms,
                until_ms,
                acknowledgment_ms: summarize_window(&acknowledgments),
                submit_to_proof_ms: summarize_window(&proved_writes),
                cold_job_ms: summarize_window(&cold_jobs),
                checkpoint_lag_ms: summarize_window(&lags),
                ..FaultWindow::default()
            });
        }
    }

    fn list_block_samples(&self, kind: BlockReadKind) -> Vec<Sample> {
        let create_sample = |read: &BlockRead| {
            let latency_ms = read.finished_ms.unwrap_or(0).saturating_sub(read.start_ms);
            Sample {
                start_ms: read.start_ms.into(),
                latency_ms: u64::from(latency_ms).max(u64::from(!read.is_proved) * self.timeout_ms),
            }
        };
        let reads = self.block_reads.iter().filter(|read| read.kind == kind);
        reads.map(create_sample).collect()
    }

    fn add_block_latencies(&self, report: &mut Report) {
        let proved_writes = self.list_block_samples(BlockReadKind::AfterWrite);
        let nonce_reads = self.list_block_samples(BlockReadKind::ByNonce);
        report.submit_to_block_proof_ms = self.summarize_samples(&proved_writes);
        report.nonce_read_ms = self.summarize_samples(&nonce_reads);
        for (start_ms, distribution) in summarize_seconds(&proved_writes) {
            report.get_second(start_ms).submit_to_block_proof_ms = distribution;
        }
        for (start_ms, distribution) in summarize_seconds(&nonce_reads) {
            report.get_second(start_ms).nonce_read_ms = distribution;
        }
        for window in &mut report.faults {
            [window.submit_to_block_proof_ms, window.nonce_read_ms] =
                [&proved_writes, &nonce_reads]
                    .map(|samples| summarize_overlapping(samples, window.at_ms, window.until_ms));
        }
    }
}

fn summarize_overlapping(samples: &[Sample], at_ms: u64, until_ms: Option<u64>) -> Distribution {
    let interval_ms = [(at_ms, until_ms.unwrap_or(u64::MAX))];
    let overlapping = (samples.iter()).filter(|sample| {
        has_overlap(
            &interval_ms,
            sample.start_ms,
            sample.start_ms + sample.latency_ms,
        )
    });
    Distribution::from_samples(overlapping.map(|sample| sample.latency_ms).collect())
}

/// Returns the outcome of `write` on a receipt to which it has just been applied.
fn get_repetition_outcome(write: Write) -> Outcome {
    match write.change {
        Change::Transfer(to) | Change::Swap { to, .. } if to == write.signer => {
            Outcome::VersionConflict
        }
        Change::Transfer(_) | Change::Swap { .. } | Change::Settle(_) => Outcome::NotHolder,
        Change::Pledge(_) | Change::Lock(_) => Outcome::Pledged,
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
mod tests;
