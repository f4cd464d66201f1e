//! `measure`: benchmarks that steer a local cluster through a sequence of faults.

mod faults;
mod recovery;
mod resharing;
mod running_load;

use anyhow::Result;
use vidalia_cli::output::Output;

#[derive(clap::Subcommand)]
pub enum Measurement {
    /// Run each fault with a third of the operators faulty, and compare latencies with their limits.
    Faults(faults::MatrixArguments),
    /// Time one operator's restart with an intact, old or empty disk.
    Recovery(recovery::RecoveryArguments),
    /// Time key generation and resharing with faulty dealers or kills.
    Resharing(resharing::ResharingArguments),
}

/// Returns whether every promise and limit held.
pub async fn run_measurement(measurement: Measurement, output: Output) -> Result<bool> {
    match measurement {
        Measurement::Faults(arguments) => faults::run_matrix(&arguments, output).await,
        Measurement::Recovery(arguments) => recovery::measure_recovery(&arguments, output).await,
        Measurement::Resharing(arguments) => resharing::measure_resharing(&arguments, output).await,
    }
}
