//! The processes of a local cluster.

use std::{
    collections::BTreeMap,
    fs::{self, OpenOptions},
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use futures_util::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use vidalia_cli::{
    output::{Progress, get_variant_name},
    probe::Probe,
};
use vidalia_governance::GovernanceSummary;
use vidalia_node::{confirm_operator, directory_lock::DirectoryLock};
use vidalia_system::files::write_json;
use vidalia_types::{
    Checkpoint, FileVersion, OperatorId, Period,
    api::{RegistryFile, RegistryOperator, StatusResponse},
};

use crate::{ClusterLayout, ClusterPlan, REGISTRY_FILE, ports::check_port};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Time from SIGTERM to SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const QUOTED_LOG_LINES: usize = 8;

/// Returns the command that runs an operator with a configuration file.
pub type CommandBuilder = Box<dyn Fn(OperatorId, &Path) -> Command + Send + Sync>;

/// Returns the builder of `executable node --config FILE`.
pub fn build_node_command(executable: PathBuf) -> CommandBuilder {
    Box::new(move |_, config_file| {
        let mut command = Command::new(&executable);
        for name in vidalia_system::secret_variables::SECRET_VARIABLES {
            command.env_remove(name);
        }
        command.args(["node", "--config"]).arg(config_file);
        command
    })
}

/// A cluster and its child processes. Dropping it stops them.
pub struct LocalCluster {
    layout: ClusterLayout,
    build_command: CommandBuilder,
    children: BTreeMap<OperatorId, Child>,
    _lock: DirectoryLock,
}

impl LocalCluster {
    /// Locks `plan.directory` and founds or opens the cluster in it. No process starts yet.
    pub fn open(
        plan: &ClusterPlan,
        build_command: CommandBuilder,
        progress: &Progress,
    ) -> Result<Self> {
        fs::create_dir_all(&plan.directory)
            .with_context(|| format!("cannot create {}", plan.directory.display()))?;
        let lock = DirectoryLock::lock_directory(&plan.directory)?;
        Ok(Self {
            layout: ClusterLayout::open_or_create(plan, progress)?,
            build_command,
            children: BTreeMap::new(),
            _lock: lock,
        })
    }

    pub fn get_layout(&self) -> &ClusterLayout {
        &self.layout
    }

    pub fn get_registry_file(&self) -> PathBuf {
        self.layout.get_directory().join(REGISTRY_FILE)
    }

    /// Returns the process id of `operator`, unless it has not started or has been reaped.
    pub fn get_pid(&self, operator: OperatorId) -> Option<u32> {
        self.children.get(&operator).map(Child::id)
    }

    /// Confirms and starts every operator, waits until the committee signs, and writes the registry file.
    pub async fn start_cluster(&mut self, progress: &Progress) -> Result<RegistryFile> {
        let operators = self.layout.list_operators()?;
        for operator in &operators {
            let config = self.layout.load_config(*operator)?;
            config
                .get_listen_addresses()
                .into_iter()
                .try_for_each(check_port)?;
            // A directory that cannot be confirmed is left to the node and the other members.
            _ = confirm_operator(&config, self.layout.get_genesis());
        }
        // Its process ids are stale, and its existence tells others that the cluster is ready.
        if self.get_registry_file().exists() {
            fs::remove_file(self.get_registry_file())?;
        }
        operators
            .into_iter()
            .try_for_each(|operator| self.start_operator(operator))?;
        let registry = self.wait_until_signing(progress).await?;
        write_json(&self.get_registry_file(), &registry)?;
        Ok(registry)
    }

    /// Starts the process of `operator`, which appends its output to its log file.
    pub fn start_operator(&mut self, operator: OperatorId) -> Result<()> {
        anyhow::ensure!(
            !self.children.contains_key(&operator),
            "operator {operator} is already running"
        );
        let log = OpenOptions::new()
            .create(true)
            .append(true)
            .open(self.layout.get_log_file(operator))?;
        let mut command = (self.build_command)(operator, &self.layout.get_config_file(operator));
        let child = command
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn();
        self.children.insert(
            operator,
            child.with_context(|| format!("cannot start {command:?}"))?,
        );
        Ok(())
    }

    /// Sends `signal` to `operator`, if it runs.
    pub fn signal_operator(&self, operator: OperatorId, signal: Signal) -> Result<()> {
        let pid = self.children.get(&operator).map(Pid::from_child);
        Ok(pid.map_or(Ok(()), |pid| kill_process(pid, signal))?)
    }

    /// Sends SIGKILL to all of `operators`, and then waits for their end.
    pub fn kill_operators(&mut self, operators: &[OperatorId]) -> Result<()> {
        for operator in operators {
            self.signal_operator(*operator, Signal::KILL)?;
        }
        for mut child in operators
            .iter()
            .filter_map(|operator| self.children.remove(operator))
        {
            child.wait()?;
        }
        Ok(())
    }

    /// Returns the operators that have ended since the last call.
    pub fn reap_operators(&mut self) -> Vec<(OperatorId, ExitStatus)> {
        let mut ended = Vec::new();
        self.children.retain(|operator, child| {
            let status = child.try_wait().ok().flatten();
            ended.extend(status.map(|status| (*operator, status)));
            status.is_none()
        });
        ended
    }

    /// Stops every operator, a paused one too, and returns the exit statuses of those that
    /// stopped on SIGTERM.
    pub fn stop_cluster(&mut self) -> Result<Vec<(OperatorId, ExitStatus)>> {
        let operators: Vec<_> = self.children.keys().copied().collect();
        for operator in &operators {
            self.signal_operator(*operator, Signal::TERM)?;
            self.signal_operator(*operator, Signal::CONT)?;
        }
        let (deadline, mut ended) = (Instant::now() + STOP_TIMEOUT, Vec::new());
        while !self.children.is_empty() && Instant::now() < deadline {
            thread::sleep(POLL_INTERVAL / 10);
            ended.extend(self.reap_operators());
        }
        self.kill_operators(&operators)?;
        Ok(ended)
    }

    /// Waits until every member of the committee signs and serves a checkpoint of a period that
    /// ended after this call. Fails if a process ends.
    pub async fn wait_until_signing(&mut self, progress: &Progress) -> Result<RegistryFile> {
        let probe = Probe::new()?;
        let min_period = Period::from_timestamp(vidalia_client::get_unix_ms());
        let mut unready = BTreeMap::new();
        for operator in self.children.keys() {
            unready.insert(*operator, self.describe_operator(*operator)?.api_url);
        }
        let mut leading_url = unready
            .values()
            .next()
            .context("no operator is running")?
            .clone();
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if let Some((operator, status)) = self.reap_operators().first() {
                bail!(
                    "operator {operator} ended with {status}\n{}",
                    self.read_log_tail(*operator)
                );
            }
            let checks = unready
                .iter()
                .map(async |(id, url)| is_ready(&probe, url, min_period).await.then_some(*id));
            for operator in join_all(checks).await.into_iter().flatten() {
                leading_url = unready
                    .remove(&operator)
                    .expect("only unready operators are checked");
            }
            let Ok(summary) = probe
                .fetch_json::<GovernanceSummary>(&leading_url, "/v1/governance")
                .await
            else {
                progress.report_step(
                    "operators are signing; loading the state",
                    0,
                    unready.len() as u64,
                );
                continue;
            };
            let members = || summary.members.iter().map(|member| member.id);
            let ready_count = members()
                .filter(|id| self.children.contains_key(id) && !unready.contains_key(id))
                .count();
            progress.report_step(
                &describe_phase(&summary),
                ready_count as u64,
                summary.members.len() as u64,
            );
            if let Some(group_public_key) = summary
                .group_key
                .filter(|_| ready_count == summary.members.len())
            {
                return Ok(RegistryFile {
                    format_version: FileVersion,
                    group_public_key,
                    registry_id: Some(summary.registry_id),
                    operators: members()
                        .map(|id| self.describe_operator(id))
                        .collect::<Result<_>>()?,
                    mirrors: Vec::new(),
                });
            }
        }
    }

    /// Returns the entry of `operator` in the registry file.
    pub fn describe_operator(&self, operator: OperatorId) -> Result<RegistryOperator> {
        let config = self.layout.load_config(operator)?;
        Ok(RegistryOperator {
            api_url: format!("http://{}", config.api.listen_address),
            id: Some(operator),
            admin_url: Some(format!("http://{}", config.admin.listen_address)),
            pid: self.get_pid(operator),
            config_file: Some(self.layout.get_config_file(operator)),
            witness_file: Some(self.layout.find_witness_file(operator)?),
            data_directory: Some(config.data_directory),
        })
    }

    /// Returns the name and the last lines of the log of `operator`.
    pub fn read_log_tail(&self, operator: OperatorId) -> String {
        let path = self.layout.get_log_file(operator);
        let log = fs::read_to_string(&path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        format!(
            "end of {}:\n{}",
            path.display(),
            lines[lines.len().saturating_sub(QUOTED_LOG_LINES)..].join("\n")
        )
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if let Err(error) = self.stop_cluster() {
            eprintln!("error: cannot stop the cluster: {error:#}");
        }
    }
}

async fn is_ready(probe: &Probe, api_url: &str, min_period: Period) -> bool {
    let status = probe
        .fetch_json::<StatusResponse>(api_url, "/v1/status")
        .await;
    let fetch_checkpoint = probe.fetch_json::<Checkpoint>(api_url, "/v1/checkpoints/latest");
    status.is_ok_and(|status| status.signing)
        && fetch_checkpoint
            .await
            .is_ok_and(|latest| latest.period >= min_period)
}

fn describe_phase(summary: &GovernanceSummary) -> String {
    let phase = summary.ceremony.as_ref().map(|ceremony| {
        format!(
            "; key ceremony: {}, {}/{} dealings, {} operators missing",
            get_variant_name(&ceremony.phase),
            ceremony.accepted_dealing_count,
            ceremony.required_dealing_count,
            ceremony.missing_operators.len()
        )
    });
    format!("operators are signing{}", phase.unwrap_or_default())
}
