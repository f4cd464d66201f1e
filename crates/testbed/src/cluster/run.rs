//! `run`: a local cluster under load and faults.

use std::{
    collections::VecDeque,
    fmt,
    num::NonZero,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rustix::process::Signal;
use serde::Serialize;
use tokio::{sync::oneshot, task::JoinHandle};
use vidalia_cli::{failure::UsageError, output::Progress, probe::Probe};
use vidalia_devnet::{ClusterLayout, ClusterPlan, CommandBuilder, LocalCluster};
use vidalia_node::config::Config;
use vidalia_simulator::{Fault, FaultKind, FaultPlan};
use vidalia_system::files::write_json;
use vidalia_types::{OperatorId, api::RegistryFile};

use super::{
    injector::{Injector, Processes},
    replacement::{introduce_committee, replace_members},
    statistics::{ClusterStatistics, OperatorStatistics},
};
use crate::{
    affinity::reserve_cores,
    load::{LoadOptions, LoadStart, run_load},
    operator::build_operator_command,
    recording::History,
    report::Report,
};

const TICK_INTERVAL: Duration = Duration::from_millis(10);
const SAMPLE_INTERVAL_MS: u64 = 500;
/// Longest wait, after the schedule of the load, for faults to end and operators to recover.
const SETTLE_TIMEOUT_MS: u64 = 180_000;

/// The report of a load, with what only the owner of the processes knows.
#[derive(Serialize)]
pub struct RunReport {
    #[serde(flatten)]
    pub load: Report,
    operators: Vec<OperatorStatistics>,
    /// Duration of each completed replacement, until the new committee took over.
    replacement_ms: Vec<u64>,
}

impl fmt::Display for RunReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cpu_seconds: f64 = self
            .operators
            .iter()
            .map(|operator| operator.cpu_seconds)
            .sum();
        let memory_bytes = self
            .operators
            .iter()
            .map(|operator| operator.peak_memory_bytes)
            .max();
        let memory_mb = memory_bytes.unwrap_or(0) / 1_000_000;
        writeln!(
            formatter,
            "operators used {cpu_seconds:.1} s of CPU, and at most {memory_mb} MB each"
        )?;
        self.load.fmt(formatter)
    }
}

struct Replacement {
    /// Indexes in the registry, each with its new operator.
    slots: Vec<(usize, OperatorId)>,
    started_at: Instant,
    task: JoinHandle<Result<()>>,
}

struct Run {
    cluster: LocalCluster,
    registry: RegistryFile,
    /// The operator that now has each index of the fault file and the registry.
    members: Vec<OperatorId>,
    probe: Probe,
    statistics: ClusterStatistics,
    /// In order of time. One starts only when the previous one has ended.
    waiting_replacements: VecDeque<Fault>,
    replacement: Option<Replacement>,
    replacement_ms: Vec<u64>,
    faults_not_run: Vec<String>,
    failures: Vec<String>,
}

impl Processes for Run {
    fn load_config(&self, operator: OperatorId) -> Result<Config> {
        self.cluster
            .get_layout()
            .load_config(self.get_member(operator))
    }

    fn get_pid(&self, operator: OperatorId) -> Option<u32> {
        self.cluster.get_pid(self.get_member(operator))
    }

    fn start_operator(&mut self, operator: OperatorId) -> Result<()> {
        self.start_process(self.get_member(operator))?;
        self.write_registry()
    }

    fn signal_operator(&self, operator: OperatorId, signal: Signal) -> Result<()> {
        self.cluster
            .signal_operator(self.get_member(operator), signal)
    }

    fn kill_operators(&mut self, operators: &[OperatorId]) -> Result<()> {
        let members: Vec<_> = operators
            .iter()
            .map(|operator| self.get_member(*operator))
            .collect();
        members
            .iter()
            .for_each(|id| self.statistics.record_exit(*id, None));
        self.cluster.kill_operators(&members)
    }
}

impl Run {
    fn get_member(&self, operator: OperatorId) -> OperatorId {
        self.members[usize::from(operator.0)]
    }

    fn start_process(&mut self, id: OperatorId) -> Result<()> {
        if self.cluster.get_pid(id).is_none() {
            self.cluster.start_operator(id)?;
            let api_url = self.cluster.describe_operator(id)?.api_url;
            self.statistics
                .watch_recovery(id, self.probe.clone(), api_url);
        }
        Ok(())
    }

    fn write_registry(&mut self) -> Result<()> {
        let operators = self
            .members
            .iter()
            .map(|id| self.cluster.describe_operator(*id));
        self.registry.operators = operators.collect::<Result<_>>()?;
        Ok(write_json(
            &self.cluster.get_registry_file(),
            &self.registry,
        )?)
    }

    fn sample_processes(&mut self, is_load_running: bool) -> Result<()> {
        for (id, status) in self.cluster.reap_operators() {
            eprintln!(
                "operator {id} ended with {status}; {}",
                self.cluster.read_log_tail(id)
            );
            self.failures
                .push(format!("operator {id} ended by itself with {status}"));
            self.statistics.record_exit(id, Some(status.to_string()));
        }
        for id in self.cluster.get_layout().list_operators()? {
            if let Some(pid) = self.cluster.get_pid(id) {
                self.statistics.sample_usage(id, pid, is_load_running);
            }
        }
        Ok(())
    }

    /// Starts the successors of the operators of `fault`, which run until the switch.
    fn start_replacement(&mut self, fault: &Fault, start: &LoadStart) -> Result<()> {
        eprintln!(
            "at {} ms: replacing {} operators",
            fault.at_ms,
            fault.operators.len()
        );
        let layout = self.cluster.get_layout().clone();
        let mut id = *layout
            .list_operators()?
            .last()
            .context("the cluster has no operator")?;
        let (mut slots, mut added, mut removed) = (Vec::new(), Vec::new(), Vec::new());
        for operator in &fault.operators {
            id = id.get_next();
            added.push(layout.create_operator(id)?);
            removed.push(self.get_member(*operator));
            slots.push((usize::from(operator.0), id));
        }
        introduce_committee(&layout, &added, self.registry.group_public_key)?;
        slots
            .iter()
            .try_for_each(|(_, id)| self.start_process(*id))?;
        let future = replace_members(
            start.client.clone(),
            layout,
            self.members.clone(),
            added,
            removed,
        );
        self.replacement = Some(Replacement {
            slots,
            started_at: Instant::now(),
            task: tokio::spawn(future),
        });
        Ok(())
    }

    async fn advance_replacements(&mut self, elapsed_ms: u64, start: &LoadStart) -> Result<()> {
        if let Some(replacement) = self
            .replacement
            .take_if(|replacement| replacement.task.is_finished())
        {
            let mut obsolete: Vec<_> = replacement.slots.iter().map(|(_, id)| *id).collect();
            if let Err(error) = replacement.task.await? {
                self.faults_not_run.push(format!("replace: {error:#}"));
            } else {
                self.replacement_ms
                    .push(replacement.started_at.elapsed().as_millis() as u64);
                obsolete.clear();
                for (index, id) in replacement.slots {
                    obsolete.push(std::mem::replace(&mut self.members[index], id));
                    start
                        .client
                        .set_operator_url(index, &self.cluster.describe_operator(id)?.api_url)?;
                }
                self.write_registry()?;
            }
            obsolete
                .iter()
                .for_each(|id| self.statistics.record_exit(*id, None));
            self.cluster.kill_operators(&obsolete)?;
        }
        if self.replacement.is_none()
            && let Some(fault) = self
                .waiting_replacements
                .pop_front_if(|fault| fault.at_ms <= elapsed_ms)
        {
            self.start_replacement(&fault, start)?;
        }
        Ok(())
    }

    /// Injects the faults of `plan`, until the load is over and the cluster has recovered.
    async fn inject_faults(&mut self, plan: &FaultPlan, start: &LoadStart) -> Result<()> {
        let mut injector = Injector::new(plan, (0..self.members.len() as u16).map(OperatorId));
        let duration_ms = u64::from(start.duration_ms);
        tokio::time::sleep_until(start.clock.get_instant(0)).await;
        self.sample_processes(false)?;
        let mut sampled_ms = 0;
        loop {
            let elapsed_ms = u64::from(start.clock.get_elapsed_ms());
            injector.apply_due_actions(elapsed_ms, self)?;
            self.advance_replacements(elapsed_ms, start).await?;
            let is_load_running = sampled_ms < duration_ms;
            if elapsed_ms >= sampled_ms + SAMPLE_INTERVAL_MS
                || (is_load_running && elapsed_ms >= duration_ms)
            {
                self.sample_processes(is_load_running)?;
                sampled_ms = elapsed_ms;
            }
            let is_recovering = self.statistics.collect_recoveries().await;
            let is_replacing = self.replacement.is_some() || !self.waiting_replacements.is_empty();
            let is_settled = injector.is_finished() && !is_recovering && !is_replacing;
            if (is_settled && elapsed_ms >= duration_ms)
                || elapsed_ms >= duration_ms + SETTLE_TIMEOUT_MS
            {
                if is_recovering {
                    self.failures
                        .push("a restarted operator does not sign; see recovery_ms".to_owned());
                }
                if is_replacing {
                    self.faults_not_run
                        .push("replace: the committee has not changed".to_owned());
                }
                return Ok(());
            }
            tokio::time::sleep(TICK_INTERVAL).await;
        }
    }
}

fn check_operators(plan: &FaultPlan, operator_count: usize) -> Result<(), UsageError> {
    let mut operators = plan.faults.iter().flat_map(|fault| &fault.operators);
    operators
        .find(|id| usize::from(id.0) >= operator_count)
        .map_or(Ok(()), |id| {
            Err(UsageError(format!(
                "the fault file names operator {id}, expected one below {operator_count}"
            )))
        })
}

/// Returns `core_count` cores for each founder of the cluster `plan`.
fn assign_cores(plan: &ClusterPlan, core_count: Option<NonZero<u8>>) -> Result<Vec<Vec<usize>>> {
    let Some(core_count) = core_count.map(|count| usize::from(count.get())) else {
        return Ok(Vec::new());
    };
    let operator_count = match ClusterLayout::open_directory(&plan.directory) {
        Ok(layout) => layout.get_genesis().operators.len(),
        Err(_) => plan.get_operator_count().into(),
    };
    let cores = reserve_cores(core_count * operator_count)?;
    Ok(cores.chunks(core_count).map(Vec::from).collect())
}

/// Founds or resumes the cluster `cluster_plan`, runs the load and the faults, and stops it.
/// Must run on the main thread, whose end also ends the operators.
pub async fn run_cluster(
    cluster_plan: &ClusterPlan,
    cores_per_operator: Option<NonZero<u8>>,
    fault_file: Option<std::path::PathBuf>,
    options: LoadOptions,
) -> Result<(RunReport, History)> {
    let plan = options.fault_plan.clone();
    let load_start_ms = Arc::new(OnceLock::new());
    let (executable, shared_start_ms) = (std::env::current_exe()?, load_start_ms.clone());
    let core_lists = assign_cores(cluster_plan, cores_per_operator)?;
    let build_command: CommandBuilder = Box::new(move |operator, config_file| {
        let mut command = build_operator_command(
            &executable,
            config_file,
            fault_file.as_deref(),
            shared_start_ms.get().copied(),
        );
        let cores = core_lists
            .get(usize::from(operator.0))
            .into_iter()
            .flatten();
        command.args(cores.map(|core| format!("--core={core}")));
        command
    });
    let progress = Progress::start();
    let mut cluster = LocalCluster::open(cluster_plan, build_command, &progress)?;
    check_operators(&plan, cluster.get_layout().get_genesis().operators.len())?;
    let registry = cluster.start_cluster(&progress).await?;
    drop(progress);
    let is_replacement =
        |fault: &&Fault| fault.kind == FaultKind::Replace && !fault.operators.is_empty();
    let mut replacements: Vec<_> = plan.faults.iter().filter(is_replacement).cloned().collect();
    replacements.sort_by_key(|fault| fault.at_ms);
    let mut run = Run {
        cluster,
        members: registry
            .operators
            .iter()
            .filter_map(|operator| operator.id)
            .collect(),
        registry: registry.clone(),
        probe: Probe::new()?,
        statistics: ClusterStatistics::default(),
        waiting_replacements: replacements.into(),
        replacement: None,
        replacement_ms: Vec::new(),
        faults_not_run: Vec::new(),
        failures: Vec::new(),
    };

    // The load has its own task, because faults block this one.
    let (start_sender, start_receiver) = oneshot::channel();
    let (end_sender, end_receiver) = oneshot::channel::<()>();
    let load = tokio::spawn(run_load(registry, options, move |start| {
        start_sender.send(start).ok();
        async { end_receiver.await.unwrap_or_default() }
    }));
    if let Ok(start) = start_receiver.await {
        load_start_ms.get_or_init(|| start.clock.get_unix_ms(0));
        run.inject_faults(&plan, &start).await?;
    }
    drop(end_sender);
    let (mut load, history) = load.await??;
    run.sample_processes(false)?;
    load.faults_not_run.append(&mut run.faults_not_run);
    load.failures.append(&mut run.failures);
    let operators = run.statistics.into_operators();
    Ok((
        RunReport {
            load,
            operators,
            replacement_ms: run.replacement_ms,
        },
        history,
    ))
}
