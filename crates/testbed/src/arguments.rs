//! The command line.

use std::{num::NonZero, path::PathBuf};

use clap::{Args, Parser, Subcommand};
use vidalia_devnet::ClusterPlan;

use crate::{
    combine::CombineArguments,
    driver_arguments::DriverArguments,
    https::{HttpsArguments, worker::WorkerArguments},
    measure::Measurement,
    operator::NodeArguments,
    read::ReadArguments,
    scenario::ScenarioArguments,
};

/// Load generation, fault injection and history checking for Vidalia clusters.
#[derive(Parser)]
#[command(version)]
pub struct Arguments {
    #[command(subcommand)]
    pub command: Command,
    /// Print one JSON object on standard output.
    #[arg(long, global = true)]
    pub json: bool,
}

#[derive(Subcommand)]
pub enum Command {
    /// Drive a running cluster, and verify every acknowledgment and proof.
    Load(LoadArguments),
    /// Start a local cluster, apply load and faults, check the five promises and stop it.
    Run(RunArguments),
    /// Read checkpoints and proofs from a running cluster or its mirrors, and verify each.
    Read(ReadArguments),
    /// Measure cold jobs over HTTPS, on a local cluster behind nginx.
    Https(HttpsArguments),
    #[command(hide = true)]
    ColdJobs(WorkerArguments),
    /// Run a benchmark of faults on a local cluster.
    #[command(subcommand)]
    Measure(Measurement),
    /// Run one operator with the faults that name it.
    Node(NodeArguments),
    /// Write the workload file and the fault file of one compound scenario.
    Scenario(ScenarioArguments),
    /// Combine the reports of several drivers: total counts and rates, and the worst latencies.
    Combine(CombineArguments),
    /// Check the five promises against the histories of one registry.
    Check {
        #[arg(required = true, value_name = "HISTORY_FILE")]
        history_files: Vec<PathBuf>,
    },
}

#[derive(Args)]
pub struct LoadArguments {
    /// The registry.json of a test registry.
    #[arg(long, value_name = "FILE")]
    pub registry: PathBuf,
    #[command(flatten)]
    pub driver: DriverArguments,
}

#[derive(Args)]
pub struct RunArguments {
    #[command(flatten)]
    pub cluster: ClusterPlan,
    /// Give each founding operator this many cores of its own, and the driver the others.
    #[arg(long, value_name = "N")]
    pub cores_per_operator: Option<NonZero<u8>>,
    #[command(flatten)]
    pub driver: DriverArguments,
}
