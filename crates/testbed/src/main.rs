//! Load generation, fault injection and history checking for Vidalia clusters.

mod affinity;
mod arguments;
mod check;
mod cluster;
mod combine;
mod driver_arguments;
mod files;
mod https;
mod load;
mod measure;
mod operator;
mod programs;
mod read;
mod recording;
mod report;
mod runtime;
mod scenario;
mod usage;
mod workload;

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Result, bail};
use serde_json::json;
use vidalia_cli::{
    arguments::parse_arguments,
    failure::{ExitStatus, report_failure},
    output::Output,
};
use vidalia_system::{files::read_json, shutdown::listen_for_shutdown};

use crate::{
    arguments::{Arguments, Command, LoadArguments, RunArguments},
    runtime::create_runtime,
};

fn main() -> ExitCode {
    let Arguments { command, json } = parse_arguments();
    let output = if json { Output::Json } else { Output::Text };
    let status = match run_command(command, output) {
        Ok(true) => ExitStatus::Success,
        Ok(false) => ExitStatus::Rejected,
        Err(error) => report_failure(&error, output),
    };
    status.into()
}

/// Returns whether every promise and expectation held.
fn run_command(command: Command, output: Output) -> Result<bool> {
    // Each call in flight holds a socket.
    vidalia_node::listener::raise_descriptor_limit();
    match command {
        Command::Load(arguments) => run_until_shutdown(drive_cluster(&arguments, output)),
        Command::Run(arguments) => run_until_shutdown(run_cluster(&arguments, output)),
        Command::Read(arguments) => run_until_shutdown(read::run_reads(arguments, output)),
        Command::Https(arguments) => run_until_shutdown(https::run_benchmark(arguments, output)),
        Command::ColdJobs(arguments) => {
            create_runtime()?.block_on(https::worker::run_worker(arguments))
        }
        Command::Measure(measurement) => {
            run_until_shutdown(measure::run_measurement(measurement, output))
        }
        Command::Node(arguments) => operator::run_operator(&arguments, output).map(|()| true),
        Command::Scenario(arguments) => scenario::write_scenario(&arguments, output).map(|()| true),
        Command::Combine(arguments) => combine::combine_reports(&arguments, output).map(|()| true),
        Command::Check { history_files } => check_files(&history_files, output),
    }
}

/// Runs `future` on this thread. SIGINT and SIGTERM drop it, which stops its processes.
fn run_until_shutdown(future: impl Future<Output = Result<bool>>) -> Result<bool> {
    let runtime = create_runtime()?;
    let result = runtime.block_on(async {
        tokio::select! {
            biased;
            () = listen_for_shutdown()? => bail!("interrupted by a signal"),
            result = future => result,
        }
    });
    runtime.shutdown_background();
    result
}

async fn drive_cluster(arguments: &LoadArguments, output: Output) -> Result<bool> {
    let registry = read_json(&arguments.registry)?;
    let options = arguments.driver.build_options()?;
    let outputs = arguments.driver.create_outputs()?;
    let (report, history) = tokio::spawn(load::run_load(registry, options, |_| async {})).await??;
    outputs.write_results(&report, &history)?;
    output.print_result(&report, &report);
    Ok(report.is_success(arguments.driver.allow_unknown))
}

async fn run_cluster(arguments: &RunArguments, output: Output) -> Result<bool> {
    let options = arguments.driver.build_options()?;
    // The report may be inside the directory of the cluster.
    std::fs::create_dir_all(&arguments.cluster.directory)?;
    let outputs = arguments.driver.create_outputs()?;
    let fault_file = arguments.driver.faults.clone();
    let (report, history) = cluster::run::run_cluster(
        &arguments.cluster,
        arguments.cores_per_operator,
        fault_file,
        options,
    )
    .await?;
    outputs.write_results(&report, &history)?;
    output.print_result(&report, &report);
    Ok(report.load.is_success(arguments.driver.allow_unknown))
}

fn check_files(paths: &[PathBuf], output: Output) -> Result<bool> {
    let read_history = |path: &PathBuf| files::read_input(path, recording::History::read_lines);
    let histories = paths.iter().map(read_history).collect::<Result<Vec<_>>>()?;
    let violations = check::check_histories(&histories);
    let write_count: usize = histories.iter().map(|history| history.writes.len()).sum();
    let proof_count: usize = histories.iter().map(|history| history.proofs.len()).sum();
    let mut lines: Vec<_> = violations.iter().map(ToString::to_string).collect();
    lines.push(format!(
        "{write_count} writes, {proof_count} proofs, {} violations",
        violations.len()
    ));
    let json =
        json!({"write_count": write_count, "proof_count": proof_count, "violations": violations});
    output.print_result(&json, lines.join("\n"));
    Ok(violations.is_empty())
}
