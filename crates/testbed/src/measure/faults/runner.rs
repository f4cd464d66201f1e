//! One load on a copy of a founded cluster, with a sample of its operators in each second.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use clap::value_parser;
use parking_lot::Mutex;
use rand::{SeedableRng, seq::IteratorRandom};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::sleep;
use vidalia_cli::output::Progress;
use vidalia_client::get_unix_ms;
use vidalia_devnet::{ClusterLayout, ClusterPlan, LocalCluster, REGISTRY_FILE, build_node_command};
use vidalia_system::files::{read_json, write_json};
use vidalia_types::{
    api::{RegistryFile, RegistryOperator},
    get_fault_limit,
    limits::MAX_OPERATORS,
};

use crate::{
    cluster::{disk::copy_directory, run::run_cluster},
    files::read_fault_plan,
    load::{DEFAULT_BATCH_INTERVAL_MS, LoadOptions, WorkloadSource, scheduler::SendOptions},
    report::Report,
    usage::read_memory_bytes,
    workload::generator::{GeneratorOptions, Partition},
};

pub const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
pub const MAX_LAG_MS: u64 = 3_000;

/// One line of the result.
#[derive(Serialize)]
pub struct Finding {
    pub text: String,
    pub is_met: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum FaultySet {
    Adjacent,
    Random,
}

#[derive(clap::Args)]
pub struct Runner {
    /// Directory for clusters, reports and logs; needs up to 65 GB.
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// Number of operators.
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = value_parser!(u16).range(4..=MAX_OPERATORS as i64))]
    operators: u16,
    /// Writes per second.
    #[arg(long, value_name = "N", default_value_t = 10_000, value_parser = value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Seed of the load and of the random set.
    #[arg(long, value_name = "K", default_value_t = 0)]
    seed: u64,
    /// First of the ports P to P + 4N.
    #[arg(long, value_name = "P", default_value_t = 20_000)]
    base_port: u16,
}

pub struct RunPlan<'a> {
    pub name: &'a str,
    pub founded: &'a ClusterLayout,
    pub faults: Vec<Value>,
    pub faulty_set: FaultySet,
    pub rate: u32,
    pub duration_ms: u64,
    pub timeout_ms: u64,
    /// Unknown writes are renewed, and do not fail the run.
    pub is_overload: bool,
}

pub struct Sample {
    pub unix_ms: u64,
    /// The mean resident memory of the operators.
    pub memory_mb: u64,
    pub probe_values: Vec<u64>,
}

pub struct RunResult {
    pub report: Report,
    pub samples: Vec<Sample>,
    /// What concerns the whole run.
    pub finding: Finding,
}

/// Returns a client that opens a connection for each call.
pub fn create_probe_client() -> reqwest::Result<reqwest::Client> {
    let builder = reqwest::Client::builder().no_proxy().tls_certs_only([]);
    builder
        .pool_max_idle_per_host(0)
        .timeout(PROBE_TIMEOUT)
        .build()
}

/// Fails unless all operators are running.
async fn take_sample<F: Future<Output = Result<Vec<u64>>>>(
    registry_file: PathBuf,
    probe: fn(Vec<RegistryOperator>) -> F,
) -> Result<Sample> {
    let operators = read_json::<RegistryFile>(&registry_file)?.operators;
    let sizes = operators
        .iter()
        .map(|operator| read_memory_bytes(operator.pid?));
    let memory_bytes: u64 = sizes
        .sum::<Option<_>>()
        .context("an operator is not running")?;
    Ok(Sample {
        memory_mb: memory_bytes / operators.len() as u64 / 1_000_000,
        probe_values: probe(operators).await?,
        unix_ms: get_unix_ms(),
    })
}

impl Runner {
    /// Returns the faulty and the honest operators.
    pub fn divide_operators(&self, set: FaultySet) -> (Vec<u16>, Vec<u16>) {
        let count = get_fault_limit(self.operators.into());
        let faulty = match set {
            FaultySet::Adjacent => Vec::from_iter(0..count as u16),
            FaultySet::Random => (0..self.operators).sample(
                &mut rand_chacha::ChaCha8Rng::seed_from_u64(self.seed),
                count,
            ),
        };
        (0..self.operators).partition(|operator| faulty.contains(operator))
    }

    fn build_operator_sets(&self, set: FaultySet) -> Value {
        let (faulty, honest) = self.divide_operators(set);
        let (even, odd): (Vec<_>, Vec<_>) =
            (0..self.operators).partition(|operator| operator % 2 == 0);
        json!({
            "all": Vec::from_iter(0..self.operators), "even": even, "odd": odd,
            "faulty": faulty, "one_faulty": faulty[..1], "other_faulty": faulty[1..],
            "honest": honest, "one_honest": honest[..1],
        })
    }

    /// Founds the cluster `name` unless it exists. One with `parameters` also prunes its history.
    pub async fn create_cluster(&self, name: &str, parameters: &[&str]) -> Result<ClusterLayout> {
        let plan = ClusterPlan {
            directory: self.directory.join(format!("founded-{name}")),
            operators: Some(self.operators),
            receipts: Some(1_000_000),
            accounts: Some(100_000),
            terms_bytes: Some(64),
            base_port: Some(self.base_port),
            parameters: (parameters
                .iter()
                .map(|text| text.parse().expect("the literal is valid")))
            .collect(),
            prune_history: !parameters.is_empty(),
            ..ClusterPlan::default()
        };
        let (command, progress) = (
            build_node_command(std::env::current_exe()?),
            Progress::start(),
        );
        let mut cluster = LocalCluster::open(&plan, command, &progress)?;
        if !cluster.get_registry_file().exists() {
            cluster.start_cluster(&progress).await?;
        }
        Ok(cluster.get_layout().clone())
    }

    pub fn get_log_file(&self, run_name: &str, operator: u16) -> PathBuf {
        self.directory
            .join(format!("{run_name}/operator-{operator}.log"))
    }

    pub async fn run_load<F>(
        &self,
        plan: RunPlan<'_>,
        probe: fn(Vec<RegistryOperator>) -> F,
    ) -> Result<RunResult>
    where
        F: Future<Output = Result<Vec<u64>>> + Send + 'static,
    {
        let (directory, output_directory) = (
            self.directory.join("cluster"),
            self.directory.join(plan.name),
        );
        if directory.exists() {
            fs::remove_dir_all(&directory)?;
        }
        copy_directory(plan.founded.get_directory(), &directory)?;
        // The witnesses of the previous run would show the copy to be a restore.
        ClusterLayout::open_directory(&directory)?.remove_witnesses()?;
        // Its process ids and addresses are those of an earlier run.
        fs::remove_file(directory.join(REGISTRY_FILE))?;
        fs::create_dir_all(&output_directory)?;
        let fault_file = output_directory.join("faults.json");
        let operator_sets = self.build_operator_sets(plan.faulty_set);
        write_json(
            &fault_file,
            &json!({"operator_sets": operator_sets, "faults": plan.faults}),
        )?;
        let options = LoadOptions {
            fault_plan: read_fault_plan(Some(&fault_file))?,
            ..self.build_load_options(&plan)
        };
        let samples = Arc::<Mutex<Vec<Sample>>>::default();
        let (registry_file, output) = (directory.join(REGISTRY_FILE), samples.clone());
        // A probe on the driver's runtime would measure the wait for its saturated threads.
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()?;
        let take_samples = async move {
            loop {
                sleep(Duration::from_millis(1_000 - get_unix_ms() % 1_000)).await;
                let sample = take_sample(registry_file.clone(), probe).await;
                output.lock().extend(sample);
            }
        };
        runtime.spawn(take_samples);
        let cluster = ClusterPlan {
            directory,
            ..ClusterPlan::default()
        };
        let result = run_cluster(&cluster, None, Some(fault_file), options).await;
        runtime.shutdown_background();
        let (report, _) = result?;
        write_json(&output_directory.join("report.json"), &report)?;
        let layout = ClusterLayout::open_directory(&cluster.directory)?;
        for operator in layout.list_operators()? {
            fs::rename(
                layout.get_log_file(operator),
                self.get_log_file(plan.name, operator.0),
            )?;
        }
        fs::remove_dir_all(&cluster.directory)?;
        let (report, samples) = (report.load, std::mem::take(&mut *samples.lock()));
        let is_met = report.is_success(plan.is_overload);
        let text = match is_met {
            true => format!(
                "{}: {:.0}/s committed",
                plan.name, report.committed_per_second
            ),
            false => format!("{}: {report}", plan.name),
        };
        Ok(RunResult {
            report,
            samples,
            finding: Finding { text, is_met },
        })
    }

    fn build_load_options(&self, plan: &RunPlan) -> LoadOptions {
        LoadOptions {
            source: WorkloadSource::Generated(GeneratorOptions {
                deal_percent: 0,
                rate: plan.rate,
                duration_ms: plan.duration_ms as u32,
                seed: self.seed,
                partition: Partition { index: 0, count: 1 },
            }),
            fault_plan: Default::default(),
            timeout_ms: plan.timeout_ms,
            sending: SendOptions {
                batch_interval: Duration::from_millis(DEFAULT_BATCH_INTERVAL_MS),
                renews_expired: plan.is_overload,
                cold_rate: 0,
            },
            min_start_unix_ms: 0,
        }
    }
}
