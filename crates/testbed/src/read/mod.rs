//! `read`: open-loop load of checkpoint and proof reads. Each call goes to one server, with no
//! retry or failover, so every refusal and timeout is in the report.

mod reader;
mod report;

use std::{fs::File, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use clap::{Args, ValueEnum, value_parser};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::{task::JoinSet, time::sleep_until};
use vidalia_cli::{failure::UsageError, output::Output};
use vidalia_client::get_unix_ms;
use vidalia_system::files::{FileError, read_json};
use vidalia_types::{ReceiptId, api::MAX_PROOF_RECEIPTS};

use self::{
    reader::{BlockRule, Call, Reader},
    report::{ReadReport, Tally},
};
use crate::{load::clock::LoadClock, usage::CpuTimer, workload::generator::draw_hot_index};

/// A driver keeps 8 bytes for each call.
const MAX_READS: u64 = 1_000_000_000;

/// The distribution of receipt ids.
#[derive(Clone, Copy, ValueEnum)]
enum IdDistribution {
    /// Half of the ids follow Zipf's law, and the rest are uniform.
    Skewed,
    Uniform,
}

#[derive(Args, Clone)]
pub struct ReadArguments {
    /// The registry file, for the group key and the operators.
    #[arg(long, value_name = "FILE")]
    registry: PathBuf,
    /// Read from this mirror or operator instead of all operators. May be repeated.
    #[arg(long = "url", value_name = "URL")]
    urls: Vec<reqwest::Url>,
    /// Reads of the latest checkpoint per second, over all servers.
    #[arg(long, value_name = "N", default_value_t = 0)]
    checkpoint_rate: u32,
    /// Receipt proofs per second, over all servers.
    #[arg(long, value_name = "N", default_value_t = 0)]
    proof_rate: u32,
    /// Proofs per call: 1 for a GET in JSON, more for a binary POST.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u64).range(1..=MAX_PROOF_RECEIPTS as u64))]
    batch_size: u64,
    /// Distribution of receipt ids.
    #[arg(long, value_enum, default_value = "skewed")]
    distribution: IdDistribution,
    /// Duration of the load.
    #[arg(long, value_name = "S", value_parser = value_parser!(u64).range(1..=1_000_000))]
    seconds: u64,
    /// Seed of the receipt ids and servers. Give each driver its own.
    #[arg(long, value_name = "K", default_value_t = 0)]
    seed: u64,
    /// Ask for proofs that wait for the next checkpoint, as the clients do by default.
    #[arg(long)]
    live: bool,
    /// Ask for block proofs with this rule of freshness.
    #[arg(long, value_enum, value_name = "RULE", conflicts_with = "live")]
    block: Option<BlockRule>,
    /// Most connections to each server; each stands for one verifier.
    #[arg(long, value_name = "N", default_value_t = 2_048, value_parser = value_parser!(u16).range(1..))]
    connections: u16,
    /// Timeout of the wait for a connection, and of a call. The clients wait as long.
    #[arg(long, value_name = "MS", default_value_t = 7_000, value_parser = value_parser!(u64).range(1..=60_000))]
    timeout_ms: u64,
    /// Start no earlier than this Unix time, to align several drivers.
    #[arg(long, value_name = "MS")]
    start_unix_ms: Option<u64>,
    /// Write the report to this file.
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
}

/// Returns whether no answer was invalid.
pub async fn run_reads(arguments: ReadArguments, output: Output) -> Result<bool> {
    let total_rate = u64::from(arguments.checkpoint_rate) + u64::from(arguments.proof_rate);
    let read_count = total_rate * arguments.seconds;
    if !(1..=MAX_READS).contains(&read_count) {
        let message = format!(
            "expected (--checkpoint-rate + --proof-rate) * --seconds from 1 to {MAX_READS}, got {read_count}"
        );
        return Err(UsageError(message).into());
    }
    let reader = Reader::new(
        &read_json(&arguments.registry)?,
        &arguments.urls,
        arguments.connections.into(),
    )?;
    let file = File::create(&arguments.report);
    let file = file.map_err(|error| FileError::new(&arguments.report, error))?;
    let report = tokio::spawn(apply_load(Arc::new(reader), arguments)).await??;
    serde_json::to_writer_pretty(file, &report).context("cannot write the report")?;
    output.print_result(&report, &report);
    Ok(report.checkpoints.invalid_count + report.proofs.invalid_count == 0)
}

async fn apply_load(reader: Arc<Reader>, arguments: ReadArguments) -> Result<ReadReport> {
    let receipt_count = reader.fetch_receipt_count().await?;
    let start_unix_ms = get_unix_ms().max(arguments.start_unix_ms.unwrap_or(0));
    let schedule = Schedule {
        reader: &reader,
        clock: LoadClock::new(start_unix_ms),
        arguments: &arguments,
    };
    let draw_receipt = |rng: &mut ChaCha8Rng| match arguments.distribution {
        IdDistribution::Skewed if rng.random() => ReceiptId(draw_hot_index(rng, receipt_count)),
        _ => ReceiptId(rng.random_range(0..receipt_count)),
    };
    let draw_proofs = |rng: &mut ChaCha8Rng| {
        let ids = (0..arguments.batch_size)
            .map(|_| draw_receipt(rng))
            .collect();
        match arguments.block {
            Some(rule) => Call::BlockProof { ids, rule },
            None => Call::Proofs {
                ids,
                is_live: arguments.live,
            },
        }
    };
    let timer = CpuTimer::start();
    let (checkpoints, proofs) = tokio::join!(
        schedule.send_calls(arguments.checkpoint_rate, 1, |_| Call::Checkpoint),
        schedule.send_calls(arguments.proof_rate, arguments.batch_size, draw_proofs),
    );
    let duration_ms = u64::from(schedule.clock.get_elapsed_ms()).max(arguments.seconds * 1_000);
    Ok(ReadReport {
        format_version: crate::report::REPORT_FORMAT_VERSION,
        server_count: reader.get_server_count(),
        receipt_count,
        start_unix_ms,
        checkpoints: checkpoints.build_summary(duration_ms),
        proofs: proofs.build_summary(duration_ms),
        driver_cpu_seconds: timer.get_elapsed_seconds(),
    })
}

struct Schedule<'a> {
    reader: &'a Arc<Reader>,
    clock: LoadClock,
    arguments: &'a ReadArguments,
}

impl Schedule<'_> {
    /// Reads `rate` items per second in calls of `item_count` items, each from a random server.
    async fn send_calls(
        &self,
        rate: u32,
        item_count: u64,
        draw_call: impl Fn(&mut ChaCha8Rng) -> Call,
    ) -> Tally {
        let mut rng = ChaCha8Rng::seed_from_u64(self.arguments.seed);
        let timeout = Duration::from_millis(self.arguments.timeout_ms);
        let (rate, tally) = (u64::from(rate), Arc::new(Mutex::new(Tally::default())));
        let mut tasks = JoinSet::new();
        for index in 0..(rate * self.arguments.seconds).div_ceil(item_count) {
            let due = self.clock.get_instant(index * item_count * 1_000 / rate);
            if due.elapsed().is_zero() {
                sleep_until(due).await;
            }
            let server = rng.random_range(0..self.reader.get_server_count());
            let (call, reader, tally) = (draw_call(&mut rng), self.reader.clone(), tally.clone());
            tasks.spawn(async move {
                let result = reader.send_call(server, &call, timeout).await;
                tally.lock().record_call(result, item_count, due.elapsed());
            });
            while tasks.try_join_next().is_some() {}
        }
        tasks.join_all().await;
        std::mem::take(&mut *tally.lock())
    }
}
