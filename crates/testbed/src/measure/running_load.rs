//! A load that runs while its caller starts and kills operators.

use anyhow::{Result, bail, ensure};
use serde::Serialize;
use serde_json::Value;
use tokio::{sync::oneshot, task::JoinHandle, time::sleep_until};
use vidalia_cli::output::Output;
use vidalia_devnet::LocalCluster;
use vidalia_types::api::RegistryFile;

use crate::{
    files::Outputs,
    load::{LoadOptions, run_load},
    recording::History,
    report::Report,
};

const WARM_UP_MS: u64 = 1_500;

pub struct RunningLoad(JoinHandle<Result<(Report, History)>>);

#[derive(Serialize)]
struct MeasuredReport<'a> {
    #[serde(flatten)]
    load: &'a Report,
    measurements: &'a [Value],
}

impl RunningLoad {
    /// Returns once the load has run for `WARM_UP_MS`.
    pub async fn start(registry: RegistryFile, options: LoadOptions) -> Result<Self> {
        let (sender, receiver) = oneshot::channel();
        let task = tokio::spawn(run_load(registry, options, |start| {
            sender.send(start.clock).ok();
            async {}
        }));
        let Ok(clock) = receiver.await else {
            task.await??;
            bail!("the load did not start");
        };
        sleep_until(clock.get_instant(WARM_UP_MS)).await;
        Ok(Self(task))
    }

    pub fn check_running(&self) -> Result<()> {
        ensure!(!self.0.is_finished(), "the load has ended; raise --seconds");
        Ok(())
    }

    /// Waits for the load, reports it with `measurements`, and returns whether it succeeded.
    pub async fn finish_load(
        self,
        measurements: &[Value],
        outputs: Outputs,
        output: Output,
        allows_unknown: bool,
    ) -> Result<bool> {
        let (load, history) = self.0.await??;
        let report = MeasuredReport {
            load: &load,
            measurements,
        };
        outputs.write_results(&report, &history)?;
        let lines = measurements
            .iter()
            .map(Value::to_string)
            .chain([load.to_string()]);
        output.print_result(&report, Vec::from_iter(lines).join("\n"));
        Ok(load.is_success(allows_unknown))
    }
}

/// Fails if an operator has ended by itself.
pub fn check_operators(cluster: &mut LocalCluster) -> Result<()> {
    match cluster.reap_operators().first() {
        Some((id, status)) => bail!(
            "operator {id} ended with {status}; {}",
            cluster.read_log_tail(*id)
        ),
        None => Ok(()),
    }
}
