//! The entry point that runs a scenario.

use super::{Cluster, RunReport, founding::load_image};
use crate::{Scenario, Violation};

/// A run that broke a promise.
#[derive(Debug, thiserror::Error)]
#[error("seed {seed}, {}: {violation}", .time_ms.map_or("before the load".into(), |time_ms| format!("at {time_ms} ms")))]
pub struct SimulationError {
    pub seed: u64,
    pub time_ms: Option<u64>,
    pub violation: Violation,
}

/// Runs `scenario` and checks every promise.
pub fn run_scenario(scenario: &Scenario) -> Result<RunReport, SimulationError> {
    let build_error = |time_ms, violation| SimulationError {
        seed: scenario.seed,
        time_ms,
        violation,
    };
    let image = load_image(scenario.setup, !scenario.includes_key_generation);
    let cluster = image.and_then(|image| Cluster::start(scenario, &image));
    let mut cluster = cluster.map_err(|violation| build_error(None, violation))?;
    cluster
        .run_phases()
        .map_err(|violation| build_error(cluster.get_elapsed_ms(), violation))?;
    Ok(cluster.into_report())
}
