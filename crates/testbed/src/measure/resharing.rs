//! `measure resharing`: key generation, and then resharing under load.

use std::{ops::Range, time::Instant};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use vidalia_cli::{
    failure::UsageError,
    output::{Output, Progress},
    probe::Probe,
};
use vidalia_client::{Client, get_unix_ms};
use vidalia_devnet::{ClusterPlan, LocalCluster};
use vidalia_governance::{CeremonyPhase, Change, GovernanceSummary};
use vidalia_system::files::write_json;
use vidalia_types::{
    OperatorId, Period,
    api::{RegistryFile, StatusResponse},
    get_fault_limit,
};

use super::running_load::{RunningLoad, check_operators};
use crate::{
    cluster::replacement::approve_change, driver_arguments::DriverArguments,
    files::read_fault_plan, load::LoadOptions, operator::build_operator_command,
    programs::wait_until,
};

/// In order; `None` follows the switch.
const PHASES: [Option<CeremonyPhase>; 5] = [
    Some(CeremonyPhase::Dealing),
    Some(CeremonyPhase::Reporting),
    Some(CeremonyPhase::AwaitingDeadline),
    Some(CeremonyPhase::Switching),
    None,
];
const MIN_OPERATORS: u16 = 4;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Scenario {
    /// f dealers send invalid dealings.
    Invalid,
    /// f dealers never start.
    Absent,
    /// f dealers send out-of-range chunks to the last operator, which misses the resharing.
    Targeted,
    /// All operators, and then f - 1, are killed in each phase; one never starts.
    Kills,
}

#[derive(clap::Args)]
pub struct ResharingArguments {
    #[arg(conflicts_with = "faults")]
    scenario: Scenario,
    #[command(flatten)]
    cluster: ClusterPlan,
    #[command(flatten)]
    driver: DriverArguments,
}

struct Run {
    cluster: LocalCluster,
    probe: Probe,
    api_urls: Vec<String>,
    operator_count: u16,
    /// The faulty operators have the lowest ids.
    faulty_count: u16,
    load: Option<RunningLoad>,
    measurements: Vec<Value>,
}

impl Run {
    fn start_operators(&mut self, ids: Range<u16>) -> Result<()> {
        ids.map(OperatorId)
            .try_for_each(|id| self.cluster.start_operator(id))
    }

    fn kill_operators(&mut self, ids: Range<u16>) -> Result<()> {
        self.cluster
            .kill_operators(&Vec::from_iter(ids.map(OperatorId)))
    }

    fn list_running(&self) -> Vec<OperatorId> {
        let ids = (0..self.operator_count).map(OperatorId);
        ids.filter(|id| self.cluster.get_pid(*id).is_some())
            .collect()
    }

    /// Returns the URL of an operator that is neither faulty nor targeted.
    fn get_observer_url(&self) -> &str {
        &self.api_urls[self.api_urls.len() - 2]
    }

    fn check_processes(&mut self) -> Result<()> {
        check_operators(&mut self.cluster)?;
        self.load.iter().try_for_each(RunningLoad::check_running)
    }

    async fn wait_until_signing(&mut self, key_epoch: u32) -> Result<()> {
        for id in self.list_running() {
            wait_until(
                &format!("operator {id} signs in key epoch {key_epoch}"),
                async || {
                    self.check_processes()?;
                    let status = self.probe.fetch_json::<StatusResponse>(
                        &self.api_urls[usize::from(id.0)],
                        "/v1/status",
                    );
                    Ok(status
                        .await
                        .is_ok_and(|status| status.signing && status.key_epoch >= key_epoch))
                },
            )
            .await?;
        }
        Ok(())
    }

    fn record_duration(&mut self, step: &str, start: Instant) -> Result<()> {
        let (duration_ms, mut verdict_count) = (start.elapsed().as_millis(), 0);
        for id in self.list_running() {
            let log = std::fs::read_to_string(self.cluster.get_layout().get_log_file(id))?;
            verdict_count += log.matches("invalid dealing").count();
        }
        let measurement = json!({"step": step, "duration_ms": duration_ms, "failed_verification_count": verdict_count});
        eprintln!("{measurement}");
        self.measurements.push(measurement);
        Ok(())
    }

    async fn start_load(&mut self, options: LoadOptions) -> Result<Client> {
        let registry: RegistryFile = self
            .probe
            .fetch_json(self.get_observer_url(), "/v1/info")
            .await?;
        let client = Client::from_registry(&registry)?;
        self.load = Some(RunningLoad::start(registry, options).await?);
        Ok(client)
    }

    async fn approve_refresh(&self, client: &Client) -> Result<()> {
        let running = self.list_running();
        let approvers =
            &running[running.len() - usize::from(self.operator_count - self.faulty_count)..];
        approve_change(
            client,
            self.cluster.get_layout(),
            approvers,
            Change::Refresh,
        )
        .await
    }

    /// Restarts `ids` once the ceremony for `key_epoch` has reached `PHASES[phase_index]`.
    async fn restart_in_phase(
        &mut self,
        ids: Range<u16>,
        phase_index: usize,
        key_epoch: u32,
    ) -> Result<()> {
        let mut phase = None;
        wait_until(&format!("phase {:?}", PHASES[phase_index]), async || {
            self.check_processes()?;
            let summary = self
                .probe
                .fetch_json::<GovernanceSummary>(self.get_observer_url(), "/v1/governance");
            Ok(summary.await.is_ok_and(|summary| {
                phase = summary.ceremony.map(|ceremony| ceremony.phase);
                summary.epoch.0 > key_epoch
                    || (phase.is_some() && PHASES[phase_index..].contains(&phase))
            }))
        })
        .await?;
        self.kill_operators(ids.clone())?;
        let start = Instant::now();
        self.start_operators(ids.clone())?;
        self.wait_until_signing(key_epoch.saturating_sub(1)).await?;
        let phase = phase.map_or("Switched".to_owned(), |phase| format!("{phase:?}"));
        self.record_duration(&format!("restart of {} in phase {phase}", ids.len()), start)?;
        self.wait_until_signing(key_epoch).await
    }

    async fn run_kills(&mut self, options: LoadOptions) -> Result<()> {
        let running = 0..self.operator_count - 1;
        self.start_operators(running.clone())?;
        self.restart_in_phase(running.clone(), 1, 0).await?;
        let (client, mut key_epoch) = (self.start_load(options).await?, 0);
        for killed in [running, 1..self.faulty_count] {
            for phase_index in 0..PHASES.len() {
                key_epoch += 1;
                self.approve_refresh(&client).await?;
                self.restart_in_phase(killed.clone(), phase_index, key_epoch)
                    .await?;
            }
        }
        Ok(())
    }

    async fn run_faulty_dealers(&mut self, scenario: Scenario, options: LoadOptions) -> Result<()> {
        let first = if scenario == Scenario::Absent {
            self.faulty_count
        } else {
            0
        };
        let targeted =
            self.operator_count - u16::from(scenario == Scenario::Targeted)..self.operator_count;
        let start = Instant::now();
        self.start_operators(first..self.operator_count)?;
        self.wait_until_signing(0).await?;
        self.record_duration("key generation", start)?;
        let (client, start) = (self.start_load(options).await?, Instant::now());
        self.kill_operators(targeted.clone())?;
        self.approve_refresh(&client).await?;
        self.wait_until_signing(1).await?;
        self.record_duration("resharing", start)?;
        if !targeted.is_empty() {
            let start = Instant::now();
            self.start_operators(targeted)?;
            self.wait_until_signing(1).await?;
            self.record_duration("restart of the targeted operator", start)?;
        }
        // Without the faulty dealers, a checkpoint needs every other share.
        self.kill_operators(0..self.faulty_count)?;
        client
            .fetch_checkpoint(Period::from_timestamp(get_unix_ms()).get_next())
            .await?;
        self.check_processes()
    }
}

fn build_fault_file(scenario: Scenario, faulty_count: u16) -> Value {
    let mode = match scenario {
        Scenario::Invalid => "resharing_dealings",
        Scenario::Targeted => "out_of_range_dealings",
        Scenario::Absent => return json!({"faults": []}),
        Scenario::Kills => {
            return json!({"faults": [], "latency_exempt_intervals_ms": [[0, u32::MAX]]});
        }
    };
    json!({
        "operator_sets": {"faulty": Vec::from_iter(0..faulty_count)},
        "faults": [{"at_ms": 0, "kind": "invalid_shares", "mode": mode, "operators": "faulty"}],
    })
}

pub async fn measure_resharing(arguments: &ResharingArguments, output: Output) -> Result<bool> {
    let (plan, operator_count) = (&arguments.cluster, arguments.cluster.get_operator_count());
    let message = format!("expected a new --directory and at least {MIN_OPERATORS} operators");
    ensure!(
        !plan.directory.exists() && operator_count >= MIN_OPERATORS,
        UsageError(message)
    );
    let faulty_count = get_fault_limit(operator_count.into()) as u16;
    let (executable, fault_file) = (std::env::current_exe()?, plan.directory.join("faults.json"));
    let path = fault_file.clone();
    // The faults start at Unix time 0, and so before key generation.
    let build_command = move |_, config_file: &_| {
        build_operator_command(&executable, config_file, Some(&path), Some(0))
    };
    let cluster = LocalCluster::open(plan, Box::new(build_command), &Progress::start())?;
    write_json(
        &fault_file,
        &build_fault_file(arguments.scenario, faulty_count),
    )?;
    let options = arguments
        .driver
        .build_options_with(read_fault_plan(Some(&fault_file))?)?;
    let outputs = arguments.driver.create_outputs()?;
    let get_url = |id| Ok(cluster.describe_operator(OperatorId(id))?.api_url);
    let mut run = Run {
        api_urls: (0..operator_count).map(get_url).collect::<Result<_>>()?,
        cluster,
        probe: Probe::new()?,
        operator_count,
        faulty_count,
        load: None,
        measurements: Vec::new(),
    };
    match arguments.scenario {
        Scenario::Kills => run.run_kills(options).await?,
        scenario => run.run_faulty_dealers(scenario, options).await?,
    }
    let load = run.load.context("the scenario started no load")?;
    load.finish_load(
        &run.measurements,
        outputs,
        output,
        arguments.driver.allow_unknown,
    )
    .await
}
