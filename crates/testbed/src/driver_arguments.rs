//! The options of a load driver.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use clap::{Args, value_parser};
use vidalia_cli::failure::UsageError;
use vidalia_simulator::FaultPlan;

use crate::{
    files::{Outputs, read_fault_plan, read_input},
    load::{
        DEFAULT_BATCH_INTERVAL_MS, DEFAULT_TIMEOUT_MS, LoadOptions, MAX_LIFETIME_MS,
        WorkloadSource, scheduler::SendOptions,
    },
    workload::{
        file::parse_workload,
        generator::{GeneratorOptions, Partition},
    },
};

const MAX_DEFAULT_COLD_RATE: u32 = 10;
/// A driver keeps about 500 bytes for each write.
const MAX_GENERATED_WRITES: u64 = 200_000_000;

#[derive(Args)]
pub struct DriverArguments {
    /// Writes per second of generated load.
    #[arg(long, value_name = "N", required_unless_present = "workload", value_parser = value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Duration of generated load.
    #[arg(long, value_name = "S", required_unless_present = "workload", value_parser = value_parser!(u32).range(1..=1_000_000))]
    seconds: Option<u32>,
    /// Seed of generated load.
    #[arg(long, value_name = "K", default_value_t = 0)]
    seed: u64,
    /// Write only receipts whose id modulo COUNT is INDEX, so that COUNT drivers can run together.
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    partition: Partition,
    /// Percentage of generated writes that are swaps or locked sales.
    #[arg(long, value_name = "P", default_value_t = 0, conflicts_with = "workload", value_parser = value_parser!(u32).range(..=100))]
    deal_percent: u32,
    /// Run this workload file instead of generated load.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["rate", "seconds", "seed", "partition"])]
    workload: Option<PathBuf>,
    /// The fault file. `load` injects nothing, and reads only what the faults exempt.
    #[arg(long, value_name = "FILE")]
    pub faults: Option<PathBuf>,
    /// Write the report to this file.
    #[arg(long, value_name = "FILE")]
    pub report: PathBuf,
    /// Write the history, for `check`, to this file.
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Lifetime of a request and timeout of a proof [default: 20000; 50000 with exempt intervals].
    #[arg(long, value_name = "MS", value_parser = value_parser!(u64).range(1_000..=MAX_LIFETIME_MS))]
    timeout_ms: Option<u64>,
    /// Interval at which due writes are sent, in one batch for each operator.
    #[arg(long, value_name = "MS", default_value_t = DEFAULT_BATCH_INTERVAL_MS, value_parser = value_parser!(u64).range(1..=1_000))]
    batch_interval_ms: u64,
    /// Transfers per second that run as cold jobs, each in a new client [default: 1% of --rate, at
    /// most 10; 0 with --workload].
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(..=1_000))]
    cold_rate: Option<u32>,
    /// Sign and send a write again after an unknown outcome, so that an overload lasts.
    #[arg(long, conflicts_with = "workload")]
    renew_expired: bool,
    /// Exit with 0 although writes or proofs ended without a verified answer.
    #[arg(long)]
    pub allow_unknown: bool,
    /// Start no earlier than this Unix time, to align several drivers.
    #[arg(
        long,
        value_name = "MS",
        default_value_t = 0,
        hide_default_value = true
    )]
    start_unix_ms: u64,
}

impl DriverArguments {
    /// Reads the workload file and the fault file, if there are any.
    pub fn build_options(&self) -> Result<LoadOptions> {
        self.build_options_with(read_fault_plan(self.faults.as_deref())?)
    }

    pub fn create_outputs(&self) -> Result<Outputs> {
        Outputs::create(&self.report, self.history.as_deref())
    }

    pub fn build_options_with(&self, fault_plan: FaultPlan) -> Result<LoadOptions> {
        let source = match &self.workload {
            Some(path) => WorkloadSource::File(read_input(path, parse_workload)?),
            None => WorkloadSource::Generated(self.build_generator_options()?),
        };
        // Requests that meet an exempt outage should outlive it.
        let has_outage = !fault_plan.latency_exempt_intervals_ms.is_empty();
        let default_timeout_ms = if has_outage {
            MAX_LIFETIME_MS
        } else {
            DEFAULT_TIMEOUT_MS
        };
        Ok(LoadOptions {
            source,
            fault_plan,
            timeout_ms: self.timeout_ms.unwrap_or(default_timeout_ms),
            sending: SendOptions {
                batch_interval: Duration::from_millis(self.batch_interval_ms),
                renews_expired: self.renew_expired,
                cold_rate: self
                    .cold_rate
                    .unwrap_or((self.rate.unwrap_or(0) / 100).min(MAX_DEFAULT_COLD_RATE)),
            },
            min_start_unix_ms: self.start_unix_ms,
        })
    }

    fn build_generator_options(&self) -> Result<GeneratorOptions, UsageError> {
        let (rate, seconds) = self.rate.zip(self.seconds).expect("clap requires both");
        let write_count = u64::from(rate) * u64::from(seconds);
        if write_count > MAX_GENERATED_WRITES {
            return Err(UsageError(format!(
                "expected --rate times --seconds of at most {MAX_GENERATED_WRITES}, got {write_count}"
            )));
        }
        let (seed, partition) = (self.seed, self.partition);
        Ok(GeneratorOptions {
            rate,
            duration_ms: seconds * 1_000,
            seed,
            partition,
            deal_percent: self.deal_percent,
        })
    }
}
