//! `scenario`: the workload file and the fault file of one compound scenario.

mod traffic;

use std::{fs::File, io::BufWriter, path::PathBuf};

use anyhow::{Result, ensure};
use clap::value_parser;
use vidalia_cli::{failure::UsageError, output::Output};
use vidalia_system::files::{FileError, write_json};
use vidalia_types::limits::MAX_OPERATORS;

use crate::workload::generator::{GeneratorOptions, Partition, RegistrySize, build_test_state};

#[derive(clap::Args)]
pub struct ScenarioArguments {
    #[arg(long, value_name = "K")]
    seed: u64,
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(4..=MAX_OPERATORS as i64))]
    operators: u32,
    /// The receipts of the registry, which must be in their genesis state.
    #[arg(long, value_name = "R")]
    receipts: u64,
    /// The option with which the registry was founded, if any.
    #[arg(long, value_name = "N")]
    active_receipts: Option<u64>,
    #[arg(long, value_name = "A", value_parser = value_parser!(u32).range(2..))]
    accounts: u32,
    /// Writes per second outside bursts, over all partitions.
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=1_000_000))]
    rate: u32,
    #[arg(long, value_name = "S", default_value_t = 60, value_parser = value_parser!(u32).range(12..=600))]
    seconds: u32,
    /// Write the share of one of COUNT drivers. The fault file is the same for all.
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    partition: Partition,
    /// Percentage of the writes that are swaps or locked sales.
    #[arg(long, value_name = "P", default_value_t = 0, value_parser = value_parser!(u32).range(..=100))]
    deal_percent: u32,
    /// For links of 200 Mbit/s: concentrate only a burst's excess, and send copies after 500 ms.
    #[arg(long)]
    degraded: bool,
    #[arg(long, value_name = "FILE")]
    workload: PathBuf,
    #[arg(long, value_name = "FILE")]
    faults: PathBuf,
}

pub fn write_scenario(arguments: &ScenarioArguments, output: Output) -> Result<()> {
    let &ScenarioArguments {
        seed, partition, ..
    } = arguments;
    let size = RegistrySize {
        state: build_test_state(
            arguments.receipts,
            arguments.accounts,
            arguments.active_receipts,
        ),
        operator_count: arguments.operators,
    };
    ensure!(
        partition.count <= arguments.rate.into() && size.count_recent_receipts(partition) > 0,
        UsageError(format!(
            "expected --rate of at least {}, and an active receipt for each partition",
            partition.count
        ))
    );
    let duration_ms = arguments.seconds * 1_000;
    let options = GeneratorOptions {
        rate: arguments.rate / partition.count as u32,
        duration_ms,
        seed,
        partition,
        deal_percent: arguments.deal_percent,
    };
    let faults = vidalia_simulator::draw_fault_file(seed, arguments.operators, duration_ms.into());
    write_json(&arguments.faults, &faults)?;
    File::create(&arguments.workload)
        .and_then(|file| {
            traffic::write_workload(options, size, arguments.degraded, BufWriter::new(file))
        })
        .map_err(|error| FileError::new(&arguments.workload, error))?;
    let lines = faults["faults"].as_array().into_iter().flatten();
    output.print_result(
        &faults,
        Vec::from_iter(lines.map(ToString::to_string)).join("\n"),
    );
    Ok(())
}
