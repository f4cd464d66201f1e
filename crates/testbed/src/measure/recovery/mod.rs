//! `measure recovery`: the time in which the last operator of a loaded cluster signs again.
//!
//! The genesis state stays in the cluster's directory, which may be in memory, and the operators
//! share it. A wiped operator has all of its files in `--disk-directory`.

mod hardware;

use std::{
    fs,
    os::unix::{fs::symlink, process::CommandExt},
    path::PathBuf,
    process::Command,
    str::FromStr,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::sleep;
use vidalia_cli::{
    failure::UsageError,
    output::{Output, Progress, get_variant_name},
    probe::Probe,
};
use vidalia_client::get_unix_ms;
use vidalia_devnet::{ClusterLayout, ClusterPlan, LocalCluster};
use vidalia_replica::Status;
use vidalia_types::{OperatorId, limits::PERIOD_MS};

use self::hardware::{Link, measure_disk_rate};
use super::running_load::{RunningLoad, check_operators};
use crate::{
    cluster::disk::copy_directory,
    driver_arguments::DriverArguments,
    operator::build_operator_command,
    programs::wait_until,
    usage::{read_cpu_time, read_peak_memory_bytes},
};

const MIN_FREE_BYTES: u64 = 4 << 30;
const RECEIPT_BYTES_WITHOUT_TERMS: u64 = 58;

#[derive(Clone, Copy, PartialEq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
enum ScenarioKind {
    Restart,
    Wipe,
    WipeKill,
    OldDisk,
}

#[derive(Clone, Copy, Serialize)]
struct Scenario {
    kind: ScenarioKind,
    megabit_rate: Option<u32>,
}

impl Scenario {
    fn is_wipe(&self) -> bool {
        matches!(self.kind, ScenarioKind::Wipe | ScenarioKind::WipeKill)
    }
}

impl FromStr for Scenario {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, rate) = text.split_once('@').unzip();
        Ok(Self {
            kind: ScenarioKind::from_str(name.unwrap_or(text), false).map_err(UsageError)?,
            megabit_rate: rate.map(str::parse).transpose()?,
        })
    }
}

#[derive(clap::Args)]
pub struct RecoveryArguments {
    /// `restart` (just before a snapshot is due), `wipe`, `wipe-kill` (killed again after half of the
    /// terms) or `old-disk`. With `@MBIT`, which needs root, all peers share a link of that rate.
    #[arg(required = true, value_name = "SCENARIO")]
    scenarios: Vec<Scenario>,
    /// A new directory for logs, snapshots and rebuilt state.
    #[arg(long, value_name = "DIR")]
    disk_directory: PathBuf,
    /// Keep the other operators' logs and snapshots in --directory.
    #[arg(long)]
    exclusive_disk: bool,
    /// The age of the disk in `old-disk`.
    #[arg(long, value_name = "S", default_value_t = 600)]
    old_disk_seconds: u32,
    /// Rate at which each operator serves state.
    #[arg(long, value_name = "N", default_value = "10000000000")]
    sync_bytes_per_second: std::num::NonZero<u64>,
    #[arg(long, hide = true)]
    in_network_namespace: bool,
    #[command(flatten)]
    cluster: ClusterPlan,
    #[command(flatten)]
    driver: DriverArguments,
}

struct Run<'a> {
    arguments: &'a RecoveryArguments,
    cluster: LocalCluster,
    target: OperatorId,
    load: RunningLoad,
}

impl Run<'_> {
    fn check_resources(&mut self) -> Result<()> {
        let usage = rustix::fs::statvfs(&self.arguments.disk_directory)?;
        ensure!(
            usage.f_bavail * usage.f_frsize >= MIN_FREE_BYTES,
            "less than {MIN_FREE_BYTES} bytes are free"
        );
        check_operators(&mut self.cluster)?;
        self.load.check_running()
    }

    async fn wait_for_time(&mut self, unix_ms: u64) -> Result<()> {
        while get_unix_ms() < unix_ms {
            self.check_resources()?;
            sleep(Duration::from_millis(50)).await;
        }
        Ok(())
    }

    /// Starts the target, and describes its recovery until `should_stop`.
    async fn start_target(&mut self, should_stop: impl Fn(&Status) -> bool) -> Result<Value> {
        let (probe, url) = (
            Probe::new()?,
            self.cluster.describe_operator(self.target)?.api_url,
        );
        let (start, mut phases, mut progress) = (Instant::now(), Vec::new(), None);
        self.cluster.start_operator(self.target)?;
        wait_until("the operator has recovered", async || {
            self.check_resources()?;
            let Ok(status) = probe.fetch_json::<Status>(&url, "/v1/status").await else {
                return Ok(false);
            };
            let phase = (status.sync.as_ref()).map_or(get_variant_name(&status.phase), |sync| {
                get_variant_name(&sync.phase)
            });
            if phases.last().is_none_or(|(last, _)| *last != phase) {
                phases.push((phase, start.elapsed().as_millis()));
            }
            progress = status.sync.clone().or(progress.take());
            Ok(should_stop(&status))
        })
        .await?;
        let pid = self.cluster.get_pid(self.target);
        Ok(json!({
            "duration_ms": start.elapsed().as_millis(),
            "phase_starts_ms": phases,
            "peak_memory_bytes": pid.and_then(read_peak_memory_bytes),
            "cpu_seconds": pid.and_then(read_cpu_time).map(|time| time.as_secs_f64()),
            "last_progress": progress,
        }))
    }

    async fn run_scenarios(&mut self, link: Option<Link>) -> Result<Vec<Value>> {
        let mut measurements = Vec::new();
        for scenario in &self.arguments.scenarios {
            let limit = link.as_ref().zip(scenario.megabit_rate);
            let link_rate = limit
                .map(|(link, rate)| link.limit_rate(rate))
                .transpose()?;
            let starts = self.run_scenario(*scenario).await?;
            limit.iter().try_for_each(|(link, _)| link.remove_limit())?;
            let measurement = json!({"scenario": scenario, "link_bytes_per_second": link_rate.map(f64::round), "starts": starts});
            eprintln!("{measurement}");
            measurements.push(measurement);
        }
        Ok(measurements)
    }

    /// Returns the description of each start of the target.
    async fn run_scenario(&mut self, scenario: Scenario) -> Result<Vec<Value>> {
        let layout = self.cluster.get_layout().clone();
        let mut config = layout.load_config(self.target)?;
        let (data, old_data) = (
            &config.data_directory,
            config.data_directory.with_extension("old"),
        );
        if scenario.kind == ScenarioKind::Restart {
            let interval_ms = layout.get_genesis().parameters.snapshot_interval_periods * PERIOD_MS;
            let snapshot_ms = (get_unix_ms() + interval_ms / 2).next_multiple_of(interval_ms);
            self.wait_for_time(snapshot_ms - PERIOD_MS).await?;
        } else if scenario.kind == ScenarioKind::OldDisk {
            copy_directory(data, &old_data)?;
            self.wait_for_time(get_unix_ms() + 1_000 * u64::from(self.arguments.old_disk_seconds))
                .await?;
        }
        self.cluster.kill_operators(&[self.target])?;
        if scenario.kind != ScenarioKind::Restart {
            fs::remove_dir_all(data)?;
        }
        if scenario.kind == ScenarioKind::OldDisk {
            fs::rename(old_data, data)?;
        }
        if scenario.is_wipe() {
            config.bulk_directory = None;
            config.save_file(&layout.get_config_file(self.target))?;
        }
        let mut starts = Vec::new();
        if scenario.kind == ScenarioKind::WipeKill {
            let state = layout.get_test_state();
            let half_bytes = state.receipt_count * u64::from(state.terms_bytes) / 2;
            let has_half = |status: &Status| {
                status.signing
                    || (status.sync.as_ref()).is_some_and(|sync| sync.fetched_bytes > half_bytes)
            };
            starts.push(self.start_target(has_half).await?);
            self.cluster.kill_operators(&[self.target])?;
        }
        starts.push(self.start_target(|status| status.signing).await?);
        Ok(starts)
    }
}

/// Moves the data of `operator` to the disk if `is_on_disk`; its terms and genesis snapshot stay.
/// Returns its peer port.
fn configure_operator(
    arguments: &RecoveryArguments,
    layout: &ClusterLayout,
    operator: OperatorId,
    is_on_disk: bool,
) -> Result<u16> {
    let mut config = layout.load_config(operator)?;
    if is_on_disk {
        let data = std::path::absolute(arguments.disk_directory.join(format!("data-{operator}")))?;
        fs::create_dir_all(&data)?;
        for entry in fs::read_dir(&config.data_directory)? {
            let entry = entry?;
            let (name, moved) = (entry.file_name(), data.join(entry.file_name()));
            match name.to_string_lossy().split('-').next() {
                Some("snapshot") => symlink(entry.path(), moved)?,
                // The directories may be on different file systems.
                Some("log") => {
                    fs::copy(entry.path(), moved).and_then(|_| fs::remove_file(entry.path()))?
                }
                _ => {}
            }
        }
        config.bulk_directory = Some(std::mem::replace(&mut config.data_directory, data));
    }
    // A local cluster divides the cores among its operators; the default is all of them.
    config.cpu_count = None;
    config.peers.sync_bytes_per_second = Some(arguments.sync_bytes_per_second);
    config.save_file(&layout.get_config_file(operator))?;
    Ok(config.peers.listen_address.port())
}

pub async fn measure_recovery(arguments: &RecoveryArguments, output: Output) -> Result<bool> {
    let has_link = (arguments.scenarios.iter()).any(|scenario| scenario.megabit_rate.is_some());
    if has_link && !arguments.in_network_namespace {
        let mut command = Command::new("unshare");
        command
            .arg("--net")
            .args(std::env::args_os())
            .arg("--in-network-namespace");
        return Err(command.exec()).context("cannot start unshare");
    }
    let are_new = !arguments.cluster.directory.exists() && !arguments.disk_directory.exists();
    ensure!(
        are_new,
        UsageError("expected a new --directory and --disk-directory".to_owned())
    );
    let options = arguments.driver.build_options()?;
    let (executable, fault_file) = (std::env::current_exe()?, arguments.driver.faults.clone());
    let build_command = move |_, config_file: &_| {
        build_operator_command(&executable, config_file, fault_file.as_deref(), None)
    };
    let progress = Progress::start();
    let mut cluster = LocalCluster::open(&arguments.cluster, Box::new(build_command), &progress)?;
    let (layout, outputs) = (
        cluster.get_layout().clone(),
        arguments.driver.create_outputs()?,
    );
    let target = OperatorId(arguments.cluster.get_operator_count() - 1);
    let configure = |id| {
        configure_operator(
            arguments,
            &layout,
            id,
            id == target || !arguments.exclusive_disk,
        )
    };
    let peer_ports = layout
        .list_operators()?
        .into_iter()
        .map(configure)
        .collect::<Result<_>>()?;
    let link = has_link.then(|| Link::new(peer_ports)).transpose()?;
    let registry = cluster.start_cluster(&progress).await?;
    drop(progress);
    let mut measurements = Vec::new();
    if arguments.scenarios.iter().any(Scenario::is_wipe) {
        let state = layout.get_test_state();
        let byte_count =
            state.receipt_count * (u64::from(state.terms_bytes) + RECEIPT_BYTES_WITHOUT_TERMS);
        let rate = measure_disk_rate(&arguments.disk_directory, byte_count)?;
        measurements.push(json!({"disk_bytes_per_second": rate.round()}));
    }
    let load = RunningLoad::start(registry, options).await?;
    let mut run = Run {
        arguments,
        cluster,
        target,
        load,
    };
    measurements.extend(run.run_scenarios(link).await?);
    run.load
        .finish_load(
            &measurements,
            outputs,
            output,
            arguments.driver.allow_unknown,
        )
        .await
}
