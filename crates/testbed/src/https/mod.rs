//! `https`: cold jobs in each client through nginx, with delay, healthy and with a third frozen.

mod network;
mod nginx;
pub mod worker;

use std::{
    fmt,
    path::{Path, PathBuf},
    pin::Pin,
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use futures_util::{TryStreamExt, stream};
use serde::Serialize;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::Command,
    time::{Instant, sleep, sleep_until, timeout},
};
use vidalia_cli::{
    failure::UsageError,
    output::{Output, Progress},
};
use vidalia_client::Client;
use vidalia_crypto::derive_test_account_key;
use vidalia_devnet::{ClusterPlan, LocalCluster, build_node_command};
use vidalia_node::config::ApiConfig;
use vidalia_system::files::write_json;
use vidalia_types::{
    AccountId, ByteString, ReceiptId,
    api::{MAX_READ_RECEIPTS, RegistryFile, RegistryOperator},
    get_fault_limit,
    limits::MAX_OPERATORS,
};

use self::{
    network::Relays,
    nginx::{Nginx, create_certificate},
    worker::{JobOutcome, JobRequest, READY_LINE},
};
use crate::{
    report::{Distribution, REPORT_FORMAT_VERSION},
    usage::ThreadTimes,
};

/// The threads of an operator that serve clients.
const API_THREADS: [&str; 2] = ["http", "read"];
const IDLE_SAMPLE_DURATION: Duration = Duration::from_secs(4);
/// Exceeds the sum of a client's timeouts for the steps of a job.
const WORKER_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct HttpsArguments {
    #[command(flatten)]
    cluster: ClusterPlan,
    /// `rust`, `cli`, or the command of another worker; repeatable.
    #[arg(long = "client", value_name = "COMMAND", default_values = ["rust", "cli"])]
    clients: Vec<String>,
    /// Cold jobs per second.
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// Worker processes, which take the jobs in turn. A saturated one would delay its other clients.
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = value_parser!(u8).range(1..))]
    workers: u8,
    /// Jobs for each client, healthy and again with a third frozen.
    #[arg(long, value_name = "N", default_value_t = 500, value_parser = value_parser!(u64).range(1..=MAX_READ_RECEIPTS as u64))]
    jobs: u64,
    /// Operator URLs that clients see. They share the cluster's operators.
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = value_parser!(u16).range(1..=MAX_OPERATORS as i64))]
    addresses: u16,
    /// Round trip between a client and a proxy.
    #[arg(long, value_name = "MS", default_value_t = 80)]
    round_trip_ms: u16,
    /// Write the report to this file.
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
}

#[derive(Serialize)]
struct Measurement {
    client: String,
    frozen_count: usize,
    cold_job_ms: Distribution,
    /// TLS connections of all jobs, without those to frozen addresses.
    connection_count: usize,
    failed_count: usize,
    first_error: Option<String>,
    /// CPU time for one job, in all proxies.
    proxy_cpu_us: u128,
    /// The same in the `API_THREADS` of all operators, without what they use when idle.
    operator_cpu_us: u128,
}

impl fmt::Display for Measurement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}, {} frozen: {}; CPU time of a job: proxies {} us, operators {} us; {} connections, {} failed",
            self.client,
            self.frozen_count,
            self.cold_job_ms,
            self.proxy_cpu_us,
            self.operator_cpu_us,
            self.connection_count,
            self.failed_count
        )?;
        (self.first_error.iter()).try_for_each(|error| write!(formatter, " ({error})"))
    }
}

struct Deployment {
    proxies: Vec<Nginx>,
    cluster: LocalCluster,
    registry: RegistryFile,
    issuer_file: PathBuf,
}

impl Deployment {
    async fn start(plan: &ClusterPlan) -> Result<Self> {
        let (command, progress) = (
            build_node_command(std::env::current_exe()?),
            Progress::start(),
        );
        let mut cluster = LocalCluster::open(plan, command, &progress)?;
        let (layout, mut proxies) = (cluster.get_layout().clone(), Vec::new());
        let issuer_file = create_certificate(layout.get_directory())?;
        for operator in layout.list_operators()? {
            let mut config = layout.load_config(operator)?;
            let listen_address = config.api.listen_address;
            config.api = ApiConfig {
                listen_address,
                ..ApiConfig::default()
            };
            config.save_file(&layout.get_config_file(operator))?;
            let directory = layout.get_operator_directory(operator).join("nginx");
            proxies.push(Nginx::start(&directory, layout.get_directory(), listen_address).await?);
        }
        let registry = cluster.start_cluster(&progress).await?;
        Ok(Self {
            proxies,
            cluster,
            registry,
            issuer_file,
        })
    }

    /// Returns the CPU times of the proxies and of the operators' `API_THREADS`.
    fn read_cpu_times(&self) -> [ThreadTimes; 2] {
        let operators = self
            .registry
            .operators
            .iter()
            .filter_map(|operator| operator.pid);
        [
            ThreadTimes::read(self.proxies.iter().flat_map(Nginx::list_pids), |_| true),
            ThreadTimes::read(operators, |name| API_THREADS.contains(&name)),
        ]
    }

    /// Returns a transfer of each of the first `count` recent receipts, which are all active.
    async fn list_jobs(&self, count: u64) -> Result<Vec<JobRequest>> {
        let first_id = self
            .cluster
            .get_layout()
            .get_test_state()
            .get_first_recent_id();
        let ids = Vec::from_iter((first_id..first_id + count).map(ReceiptId));
        let receipts = Client::from_registry(&self.registry)?
            .fetch_unverified_receipts(&ids)
            .await?;
        let account_count = self.cluster.get_layout().get_test_state().account_count;
        let mut jobs = Vec::new();
        for (id, receipt) in receipts.into_iter().enumerate() {
            let receipt = receipt
                .ok_or_else(|| UsageError(format!("expected --jobs of at most {id} receipts")))?;
            jobs.push(JobRequest {
                id,
                account: receipt.holder,
                seed: ByteString(derive_test_account_key(receipt.holder).get_seed().to_vec()),
                receipt: receipt.id,
                to: AccountId((receipt.holder.0 + 1) % account_count),
            });
        }
        Ok(jobs)
    }

    /// `idle_time` is the operators' CPU time in `IDLE_SAMPLE_DURATION` without clients.
    async fn measure_client(
        &self,
        arguments: &HttpsArguments,
        client: &str,
        frozen_count: usize,
        idle_time: Duration,
    ) -> Result<Measurement> {
        let round_trip = Duration::from_millis(arguments.round_trip_ms.into());
        let (mut relays, mut operators) = (Relays::default(), Vec::new());
        for (index, proxy) in (0..arguments.addresses.into()).zip(self.proxies.iter().cycle()) {
            let server = (frozen_count <= index).then_some(proxy.address);
            let api_url = format!("https://{}", relays.add_relay(server, round_trip).await?);
            operators.push(RegistryOperator {
                api_url,
                ..RegistryOperator::default()
            });
        }
        let registry_file = self.issuer_file.with_file_name("https-registry.json");
        write_json(
            &registry_file,
            &RegistryFile {
                operators,
                ..self.registry.clone()
            },
        )?;
        let mut command = build_worker_command(client, &self.issuer_file)?;
        let jobs = self.list_jobs(arguments.jobs).await?;
        let (started_at, [proxies_before, operators_before]) =
            (Instant::now(), self.read_cpu_times());
        let (latencies_ms, errors) = relays
            .watch_listeners(run_jobs(command.arg(registry_file), &jobs, arguments))
            .await
            .with_context(|| format!("the worker {client:?} failed"))?;
        let [proxies, operators] = self.read_cpu_times();
        let idle_time =
            idle_time.mul_f64(started_at.elapsed().div_duration_f64(IDLE_SAMPLE_DURATION));
        let operator_time = operators
            .sum_increase(&operators_before)
            .saturating_sub(idle_time);
        Ok(Measurement {
            client: client.to_owned(),
            frozen_count,
            cold_job_ms: Distribution::from_samples(latencies_ms),
            connection_count: relays.count_connections(),
            failed_count: errors.len(),
            first_error: errors.into_iter().next(),
            proxy_cpu_us: proxies.sum_increase(&proxies_before).as_micros() / jobs.len() as u128,
            operator_cpu_us: operator_time.as_micros() / jobs.len() as u128,
        })
    }
}

fn build_worker_command(client: &str, issuer_file: &Path) -> Result<Command> {
    let testbed = std::env::current_exe()?;
    let mut command = Command::new(&testbed);
    match client {
        "rust" => command.arg("cold-jobs"),
        "cli" => command
            .args(["cold-jobs", "--vidalia"])
            .arg(testbed.with_file_name("vidalia")),
        _ => {
            let mut words = client.split_whitespace();
            command = Command::new(words.next().unwrap_or_default());
            command.args(words)
        }
    };
    command
        .envs(["SSL_CERT_FILE", "NODE_EXTRA_CA_CERTS"].map(|name| (name, issuer_file)))
        .env_remove("SSL_CERT_DIR")
        .envs(["NO_PROXY", "no_proxy"].map(|name| (name, "127.0.0.1")));
    Ok(command)
}

/// Returns the latency of each of `jobs` from its scheduled time, and the errors.
async fn run_jobs(
    command: &mut Command,
    jobs: &[JobRequest],
    arguments: &HttpsArguments,
) -> Result<(Vec<u64>, Vec<String>)> {
    command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .kill_on_drop(true);
    let workers = (0..arguments.workers).map(|_| command.spawn());
    let mut workers = workers.collect::<Result<Vec<_>, _>>()?;
    let mut lines = stream::select_all(workers.iter_mut().map(|worker| {
        let mut lines = BufReader::new(worker.stdout.take().expect("it is piped")).lines();
        stream::poll_fn(move |context| Pin::new(&mut lines).poll_next_line(context).map(Some))
    }));
    let mut read_line = async || {
        let line = timeout(WORKER_TIMEOUT, lines.try_next()).await??;
        line.flatten().context("its output ended")
    };
    for _ in &workers {
        let line = read_line().await?;
        ensure!(line == READY_LINE, "expected {READY_LINE:?}, got {line:?}");
    }
    let start = Instant::now();
    // A fixed interval would meet only a few phases of the period, and could miss the worst.
    let get_due_time = |id: usize| {
        let slot = id as f64 + (id as f64 * std::f64::consts::SQRT_2).fract();
        start + Duration::from_secs_f64(slot) / arguments.rate
    };
    let send_jobs = async {
        for job in jobs {
            sleep_until(get_due_time(job.id)).await;
            let input = workers[job.id % usize::from(arguments.workers)]
                .stdin
                .as_mut();
            let line = serde_json::to_string(job)? + "\n";
            input
                .expect("it is piped")
                .write_all(line.as_bytes())
                .await?;
        }
        anyhow::Ok(())
    };
    let collect_outcomes = async {
        let (mut latencies_ms, mut errors) = (Vec::new(), Vec::new());
        for _ in jobs {
            let JobOutcome { id, error } = serde_json::from_str(&read_line().await?)?;
            ensure!(
                id < jobs.len(),
                "expected an id below {}, got {id}",
                jobs.len()
            );
            latencies_ms.push(get_due_time(id).elapsed().as_millis() as u64);
            errors.extend(error);
        }
        Ok((latencies_ms, errors))
    };
    Ok(tokio::try_join!(send_jobs, collect_outcomes)?.1)
}

/// Returns whether every job succeeded.
pub async fn run_benchmark(arguments: HttpsArguments, output: Output) -> Result<bool> {
    let deployment = Deployment::start(&arguments.cluster).await?;
    let [_, before] = deployment.read_cpu_times();
    sleep(IDLE_SAMPLE_DURATION).await;
    let idle_time = deployment.read_cpu_times()[1].sum_increase(&before);
    let mut measurements = Vec::new();
    for client in &arguments.clients {
        for frozen_count in [0, get_fault_limit(arguments.addresses.into())] {
            eprintln!(
                "running {} jobs of {client}, {frozen_count} frozen",
                arguments.jobs
            );
            measurements.push(
                deployment
                    .measure_client(&arguments, client, frozen_count, idle_time)
                    .await?,
            );
        }
    }
    let report =
        serde_json::json!({"format_version": REPORT_FORMAT_VERSION, "measurements": measurements});
    let lines = Vec::from_iter(measurements.iter().map(ToString::to_string));
    output.print_result(&report, lines.join("\n"));
    write_json(&arguments.report, &report)?;
    Ok(measurements
        .iter()
        .all(|measurement| measurement.failed_count == 0))
}
