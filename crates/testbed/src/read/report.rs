//! The report of a read load.

use std::{fmt, time::Duration};

use serde::Serialize;

use super::reader::CallError;
use crate::report::Distribution;

/// The reads of one kind. Counts are of checkpoints or proofs, and latencies are of calls.
#[derive(Default, Serialize)]
pub struct ReadSummary {
    /// The sum of the other counts.
    requested_count: u64,
    verified_count: u64,
    /// HTTP status 429.
    refused_count: u64,
    timeout_count: u64,
    /// Every connection to the server was busy until the timeout.
    unsent_count: u64,
    /// A connection error or another HTTP error.
    failed_count: u64,
    /// A malformed, forged or stale answer.
    pub invalid_count: u64,
    verified_per_second: u64,
    /// From the scheduled time until the answer is verified or the call times out.
    latency_ms: Distribution,
    refusal_ms: Distribution,
    /// Of a failed or invalid call.
    first_error: Option<String>,
}

#[derive(Default)]
pub struct Tally {
    summary: ReadSummary,
    latencies_ms: Vec<u64>,
    refusals_ms: Vec<u64>,
}

impl Tally {
    pub fn record_call(
        &mut self,
        result: Result<(), CallError>,
        item_count: u64,
        latency: Duration,
    ) {
        let summary = &mut self.summary;
        summary.requested_count += item_count;
        let (count, samples) = match &result {
            Ok(()) => (&mut summary.verified_count, Some(&mut self.latencies_ms)),
            Err(CallError::Timeout) => (&mut summary.timeout_count, Some(&mut self.latencies_ms)),
            Err(CallError::Unsent) => (&mut summary.unsent_count, Some(&mut self.latencies_ms)),
            Err(CallError::Refused) => (&mut summary.refused_count, Some(&mut self.refusals_ms)),
            Err(CallError::Failed(_)) => (&mut summary.failed_count, None),
            Err(CallError::Invalid(_)) => (&mut summary.invalid_count, None),
        };
        *count += item_count;
        if let Some(samples) = samples {
            samples.push(latency.as_micros().div_ceil(1_000) as u64);
        } else if summary.first_error.is_none() {
            summary.first_error = result.err().map(|error| error.to_string());
        }
    }

    pub fn build_summary(self, duration_ms: u64) -> ReadSummary {
        ReadSummary {
            verified_per_second: self.summary.verified_count * 1_000 / duration_ms,
            latency_ms: Distribution::from_samples(self.latencies_ms),
            refusal_ms: Distribution::from_samples(self.refusals_ms),
            ..self.summary
        }
    }
}

impl fmt::Display for ReadSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}/s verified, {}; of {}: {} refused, {} timed out, {} unsent, {} failed, {} invalid",
            self.verified_per_second,
            self.latency_ms,
            self.requested_count,
            self.refused_count,
            self.timeout_count,
            self.unsent_count,
            self.failed_count,
            self.invalid_count
        )?;
        (self.first_error.iter()).try_for_each(|error| write!(formatter, " ({error})"))
    }
}

#[derive(Serialize)]
pub struct ReadReport {
    pub format_version: u8,
    pub server_count: usize,
    pub receipt_count: u64,
    pub start_unix_ms: u64,
    pub checkpoints: ReadSummary,
    pub proofs: ReadSummary,
    pub driver_cpu_seconds: f64,
}

impl fmt::Display for ReadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "checkpoints: {}", self.checkpoints)?;
        writeln!(formatter, "proofs: {}", self.proofs)?;
        write!(
            formatter,
            "driver CPU time: {:.1} s",
            self.driver_cpu_seconds
        )
    }
}
