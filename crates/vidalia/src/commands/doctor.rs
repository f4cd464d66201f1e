//! `doctor`: checks of an operator's files, machine and network. The operator need not run.

use std::{
    collections::BTreeMap,
    fs,
    io::Write,
    net::TcpListener,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
    sync::{Arc, mpsc::RecvTimeoutError},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tempfile::TempDir;
use vidalia_ceremony::{KEY_FILES, list_foreign_files, list_key_file_faults};
use vidalia_cli::{
    failure::{CommandResult, ExitStatus, format_error},
    founding::check_startable_genesis,
    output::Output,
    probe::Probe,
};
use vidalia_client::get_unix_ms;
use vidalia_crypto::BatchBackend;
use vidalia_governance::GovernanceSummary;
use vidalia_ledger::LedgerContext;
use vidalia_node::{
    admin::Diagnostics,
    config::Config,
    disk_usage::{DiskUsage, MIN_FREE_BYTES},
    initial_log::is_initial_log_missing,
    load_secrets,
    preflight::{check_descriptor_limit, check_stored_data, open_archive},
    resource_usage::ResourceUsage,
    witness_file::WitnessFile,
};
use vidalia_replica::{
    KnownPeers, SignedBlockFile, WitnessStore, read_known_peers, read_restart_record,
};
use vidalia_storage::{DiskFileSystem, FileSystem};
use vidalia_system::files::read_json;
use vidalia_types::{
    Genesis, OperatorIdentity, RegistryId, api::StatusResponse, limits::MAX_CLOCK_OFFSET_MS,
};

use super::{
    capacity::CpuCosts,
    disk_timeout::{DISK_TIMEOUT, run_with_timeout},
    escrow::list_escrow_warnings,
    faults::{Fault, describe_wrong_group_key, list_faults},
    node::ConfigArguments,
    status::{build_local_url, check_operator, join_items},
};

/// The growth of the log and its index in one day at 30,000 requests per second.
const PEAK_BYTES_PER_DAY: u64 = 432_000_000_000;
/// Every vote waits for two calls of `fsync`, and a round takes 100 ms.
const WARNING_SYNC_DURATION: Duration = Duration::from_millis(20);
/// See statfs(2).
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
const SYNC_SAMPLE_COUNT: usize = 9;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Level {
    Ok,
    Warning,
    Failure,
}

/// A check that did not fail: its level and its description.
type Finding = (Level, String);

fn warn_if(should_warn: bool, description: String) -> Result<Finding> {
    Ok((
        if should_warn {
            Level::Warning
        } else {
            Level::Ok
        },
        description,
    ))
}

#[derive(Serialize)]
struct Check {
    name: &'static str,
    level: Level,
    description: String,
}

pub async fn run_checks(arguments: ConfigArguments, output: Output) -> CommandResult {
    let (config, probe) = (arguments.load_config()?, Probe::new()?);
    let genesis: Genesis = read_json(&config.genesis_file)?;
    let diagnostics = probe
        .fetch_json::<Diagnostics>(
            &build_local_url(config.admin.listen_address),
            "/v1/diagnostics",
        )
        .await;
    let diagnostics = match &diagnostics {
        Ok(value) if check_operator(&config, &genesis, value).is_ok() => Some(value),
        _ => None,
    };
    let is_running = diagnostics.is_some();
    let operators = list_operators(&config, &genesis, &probe).await?.into_iter();
    let (own, peers): (Vec<_>, Vec<_>) = operators.partition(|peer| peer.id == config.operator);
    let get_usage = |name| Some(*diagnostics?.disks.get(name)?);
    let check_directory = |directory: &Path, name| {
        let (directory, usage) = (directory.to_owned(), get_usage(name));
        run_with_timeout(DISK_TIMEOUT, move || check_disk(&directory, usage))
    };
    let data_disk = check_directory(&config.data_directory, "data");
    let bulk_disk = check_directory(config.get_bulk_directory(), "bulk");
    let secrets = run_with_timeout(DISK_TIMEOUT, {
        let (config, genesis) = (config.clone(), genesis.clone());
        move || check_secrets(&config, &genesis)
    });
    let is_timeout = |result: &Result<Finding>| {
        (result.as_ref()).is_err_and(|error| error.is::<RecvTimeoutError>())
    };
    let mut has_timeout = [&data_disk, &bulk_disk, &secrets]
        .into_iter()
        .any(is_timeout);
    let data = require_disks(has_timeout).and_then(|()| {
        let (config, genesis) = (config.clone(), genesis.clone());
        run_with_timeout(DISK_TIMEOUT, move || {
            check_data(&config, &genesis, is_running)
        })
    });
    has_timeout |= is_timeout(&data);
    let later_finding = match diagnostics.is_none() && !has_timeout {
        true => check_later_peers(&config, &probe).await,
        false => None,
    };
    let peer_finding = later_finding.unwrap_or(check_peers(&peers, diagnostics).await);
    let archive =
        require_disks(has_timeout).and_then(|()| check_archive(&config, &genesis, diagnostics));
    let api = check_api(&config, own.first(), &probe, is_running).await;
    let results = [
        ("genesis", check_genesis(&genesis)),
        ("secrets", secrets),
        ("escrow", check_escrow(&config)),
        ("witness", check_witness(&config, &genesis, has_timeout)),
        ("data disk", data_disk),
        ("bulk disk", bulk_disk),
        ("data", data),
        ("archive", archive),
        ("ports", check_ports(&config, is_running)),
        ("api", api),
        ("peers", peer_finding),
        ("clock", check_clock(&peers, &probe).await),
        ("signing", check_signing(diagnostics)),
        ("limits", check_resources(diagnostics)),
        ("tcp", check_congestion_control()),
        ("cpu", check_cpu(&config, &genesis, diagnostics)),
    ];
    let faults = diagnostics.map(|running| list_faults(running, Some(&config)));
    report_checks(results, faults.unwrap_or_default(), output)
}

fn check_resources(diagnostics: Option<&Diagnostics>) -> Result<Finding> {
    let Some(Diagnostics { resources, .. }) = diagnostics else {
        check_descriptor_limit()?;
        let description = "this shell allows enough open files; the rest needs a running operator";
        return warn_if(false, description.to_owned());
    };
    let texts = Vec::from_iter(
        resources
            .iter()
            .map(|(name, usage)| format!("{name} {usage}")),
    );
    warn_if(
        resources.values().any(ResourceUsage::needs_warning),
        texts.join("; "),
    )
}

fn check_escrow(config: &Config) -> Result<Finding> {
    let config = config.clone();
    let warnings = run_with_timeout(DISK_TIMEOUT, move || list_escrow_warnings(&config))?;
    match warnings.is_empty() {
        true => warn_if(false, "on another volume than the secrets".to_owned()),
        false => warn_if(true, warnings.join("; ")),
    }
}

fn check_witness(config: &Config, genesis: &Genesis, has_timeout: bool) -> Result<Finding> {
    require_disks(has_timeout)?;
    let owner_id = fs::metadata(&config.secrets_directory)?.uid();
    if owner_id != rustix::process::geteuid().as_raw() {
        return warn_if(
            true,
            format!("not checked; run this command as user {owner_id}"),
        );
    }
    let secrets = load_secrets(
        config,
        genesis,
        &*open_existing_directory(&config.secrets_directory)?,
    )?;
    let file = WitnessFile::new(config, &secrets.identity)?;
    let path = file.get_path();
    if !path.exists() || !file.update_record(&|_| ())?.is_confirmed {
        let remedy = "over a third of the members, or `vidalia restart accept-secrets`, must confirm the operator";
        return warn_if(
            !config.trust_disk_after_reboot,
            format!("{} is unconfirmed; {remedy}", path.display()),
        );
    }
    let is_in_memory = rustix::fs::statfs(path)?.f_type == TMPFS_MAGIC;
    let remark = if is_in_memory {
        ""
    } else {
        ", but not on tmpfs, so a restore of that volume goes unnoticed"
    };
    warn_if(
        !is_in_memory,
        format!("{} is confirmed{remark}", path.display()),
    )
}

fn require_disks(has_timeout: bool) -> Result<()> {
    ensure!(!has_timeout, "not checked, because a disk does not answer");
    Ok(())
}

/// Each of `faults` replaces the result of the check with its name, or follows the others.
fn report_checks<const COUNT: usize>(
    results: [(&'static str, Result<Finding>); COUNT],
    faults: Vec<Fault>,
    output: Output,
) -> CommandResult {
    let checks = results.map(|(name, result)| {
        let (level, description) =
            result.unwrap_or_else(|error| (Level::Failure, format_error(&error)));
        Check {
            name,
            level,
            description,
        }
    });
    let mut checks = Vec::from(checks);
    for (name, description) in faults {
        let failure = Check {
            name,
            level: Level::Failure,
            description,
        };
        match checks.iter_mut().find(|check| check.name == name) {
            Some(check) => *check = failure,
            None => checks.push(failure),
        }
    }
    let lines = checks.iter().map(|check| {
        format!(
            "{:<9}{:<11}{}",
            format!("{:?}", check.level),
            check.name,
            check.description
        )
    });
    output.print_result(&json!({"checks": checks}), Vec::from_iter(lines).join("\n"));
    let has_failure = checks.iter().any(|check| check.level == Level::Failure);
    Ok(if has_failure {
        ExitStatus::Rejected
    } else {
        ExitStatus::Success
    })
}

/// Returns the operators: as the running node knows them, or else as it does at its next start.
async fn list_operators(
    config: &Config,
    genesis: &Genesis,
    probe: &Probe,
) -> Result<Vec<OperatorIdentity>> {
    let summary = probe
        .fetch_json::<GovernanceSummary>(
            &build_local_url(config.api.listen_address),
            "/v1/governance",
        )
        .await;
    if let Ok(summary) = summary {
        return Ok(summary.members);
    }
    let known = find_known_peers(config);
    let mut configured = config.peers.read_identities()?;
    let mut operators = match known {
        Some((_, peers)) => {
            configured.retain(|operator| peers.former.iter().all(|peer| peer.id != operator.id));
            let operators = peers.current.into_iter().chain(configured);
            Vec::from_iter(operators.filter(|operator| !peers.incoming.contains(&operator.id)))
        }
        None => [configured, genesis.operators.clone()].concat(),
    };
    operators.sort_by_key(|operator| operator.id);
    operators.dedup_by_key(|operator| operator.id);
    Ok(operators)
}

fn find_known_peers(config: &Config) -> Option<(RegistryId, KnownPeers)> {
    let directory = config.secrets_directory.clone();
    let read_peers = move || Ok(read_known_peers(&*open_existing_directory(&directory)?)?);
    run_with_timeout(DISK_TIMEOUT, read_peers).unwrap_or_default()
}

/// Checks this operator's peers in a committee after the stored one, if `f + 1` of the operators that
/// it knows report that committee.
async fn check_later_peers(config: &Config, probe: &Probe) -> Option<Result<Finding>> {
    let (registry_id, known) = find_known_peers(config)?;
    let (committee, configured) = (known.committee?, config.peers.read_identities().ok()?);
    let urls = BTreeMap::from_iter(
        (known.current.iter().chain(&configured)).map(|peer| (peer.id, &peer.api_url)),
    );
    let requests =
        (urls.values()).map(|url| probe.fetch_json::<GovernanceSummary>(url, "/v1/governance"));
    let reports: Vec<_> = (join_all(requests).await.into_iter().flatten())
        .filter(|summary| summary.registry_id == registry_id && summary.epoch > committee.epoch)
        .map(|summary| summary.members)
        .collect();
    let mut members = (reports.iter())
        .find(|members| {
            **members != committee.members
                && reports.iter().filter(|other| other == members).count()
                    > committee.get_fault_limit()
        })?
        .clone();
    members.remove((members.iter()).position(|member| member.id == config.operator)?);
    let finding = check_peers(&members, None).await;
    Some(finding.and_then(|(_, text)| warn_if(true, format!("the members have changed; {text}"))))
}

fn open_existing_directory(path: &Path) -> Result<Arc<DiskFileSystem>> {
    ensure!(path.is_dir(), "{} is not a directory", path.display());
    Ok(Arc::new(DiskFileSystem::open(path)?))
}

/// Returns the directory in which the first start creates a missing `path`, or else `path`.
fn find_existing_ancestor(path: &Path) -> &Path {
    let is_present = |path: &&Path| path.symlink_metadata().is_ok();
    (path.ancestors().find(is_present)).unwrap_or(Path::new("."))
}

/// The second value is the empty directory that stands for a missing `bulk_directory`.
fn open_context(config: &Config, genesis: &Genesis) -> Result<(LedgerContext, Option<TempDir>)> {
    let data = open_existing_directory(&config.data_directory)?;
    let bulk_path = config.get_bulk_directory();
    let ancestor = find_existing_ancestor(bulk_path);
    let substitute =
        ((ancestor != bulk_path).then(|| tempfile::tempdir_in(ancestor))).transpose()?;
    let context = LedgerContext {
        genesis: Arc::new(genesis.clone()),
        data,
        bulk: open_existing_directory(substitute.as_ref().map_or(bulk_path, TempDir::path))?,
    };
    Ok((context, substitute))
}

fn check_data(config: &Config, genesis: &Genesis, is_running: bool) -> Result<Finding> {
    let secrets = open_existing_directory(&config.secrets_directory)?;
    let (context, _substitute) = open_context(config, genesis)?;
    let log = check_stored_data(config, &context, &*secrets)?;
    if let Some((_, known)) = read_known_peers(&*secrets)?
        && let Some(alert) = describe_wrong_group_key(config, known.group_key)
    {
        return Ok((Level::Failure, alert));
    }
    if is_initial_log_missing(config, &*context.data, &*secrets)? {
        let description = "the vote log that `init` wrote is not in data_directory; the operator \
                           abstains until a quorum of others runs, so a founder must move it there";
        return warn_if(true, description.to_owned());
    }
    if log.is_damaged && !is_running {
        return warn_if(
            true,
            "the log is damaged; the operator repairs it from its peers".to_owned(),
        );
    }
    warn_if(
        false,
        "the log and the snapshots are those of this registry".to_owned(),
    )
}

/// An archive that fails is only a warning while it holds no history.
fn check_archive(
    config: &Config,
    genesis: &Genesis,
    diagnostics: Option<&Diagnostics>,
) -> Result<Finding> {
    // Only the running operator may have the credentials.
    let error = match diagnostics {
        Some(running) => running.archive.as_ref().map(|status| status.error.clone()),
        None => match open_archive(config, &open_context(config, genesis)?.0)? {
            Some(store) if store.is_in_use() => Some(store.check_marker().map(|()| None)?),
            store => store.map(|store| store.check_marker().err().map(|error| error.to_string())),
        },
    };
    match error {
        None => warn_if(false, "none is configured".to_owned()),
        Some(error) => warn_if(
            error.is_some(),
            error.unwrap_or("it is available".to_owned()),
        ),
    }
}

/// Reads the status from the API's listener, and from the URL that clients use.
async fn check_api(
    config: &Config,
    identity: Option<&OperatorIdentity>,
    probe: &Probe,
    is_running: bool,
) -> Result<Finding> {
    if !is_running {
        return warn_if(false, "the operator is not running".to_owned());
    }
    let fetch_status =
        async |url: &str| probe.fetch_json::<StatusResponse>(url, "/v1/status").await;
    (fetch_status(&build_local_url(config.api.listen_address)).await)
        .context("the API does not answer")?;
    let Some(OperatorIdentity { api_url, .. }) = identity else {
        return warn_if(false, "it answers; its URL is not yet published".to_owned());
    };
    let url = reqwest::Url::parse(api_url)?;
    let (host, port) = url
        .host_str()
        .zip(url.port_or_known_default())
        .context("the URL has no host")?;
    // Many networks do not route a machine's own public address back to it.
    if let Err(error) = connect_socket(&format!("{host}:{port}")).await {
        return warn_if(
            true,
            format!("this machine cannot reach {api_url}: {error}"),
        );
    }
    fetch_status(api_url).await?;
    warn_if(false, format!("{api_url} answers"))
}

async fn connect_socket(address: &str) -> std::io::Result<()> {
    let attempt = tokio::time::timeout(CONNECT_TIMEOUT, tokio::net::TcpStream::connect(address));
    attempt.await?.map(drop)
}

fn check_congestion_control() -> Result<Finding> {
    match vidalia_node::transport::select_bbr(&tokio::net::TcpSocket::new_v4()?) {
        Ok(()) => warn_if(false, "peer connections use BBR".to_owned()),
        Err(error) => warn_if(
            true,
            format!(
                "cannot select BBR ({error}), so packet loss slows the lanes; run `modprobe tcp_bbr`"
            ),
        ),
    }
}

/// Warns if this machine cannot carry the rate at which the registry orders requests.
fn check_cpu(
    config: &Config,
    genesis: &Genesis,
    diagnostics: Option<&Diagnostics>,
) -> Result<Finding> {
    let protocol = diagnostics.and_then(|running| running.status.protocol.as_ref());
    let parameters = protocol.map_or(genesis.parameters, |protocol| protocol.parameters);
    let (costs, limit) = (
        CpuCosts::measure_locally(),
        parameters.max_requests_per_second,
    );
    let cpu_count = (config.get_cpu_count()).min(std::thread::available_parallelism()?.get());
    let rate = costs.estimate_rate(cpu_count);
    let remark = match (rate < limit, BatchBackend::select_for_cpu()) {
        (false, _) => "",
        (true, BatchBackend::Commonware) => {
            "; add cores, or this operator falls behind at that rate"
        }
        (true, BatchBackend::Zebra | BatchBackend::Avx2) => {
            "; add cores, or use a processor with AVX-512 IFMA"
        }
    };
    let description = format!(
        "about {rate} transfers/s with cpu_count {cpu_count} ({:.1} us a signature, {:.0} ns a tree \
         node), and max_requests_per_second is {limit}{remark}",
        costs.signature_us,
        costs.node_us * 1e3,
    );
    warn_if(rate < limit, description)
}

fn check_genesis(genesis: &Genesis) -> Result<Finding> {
    check_startable_genesis(genesis)?;
    let is_test = genesis.test_state.is_some();
    let remark = if is_test {
        "; a test registry, whose account keys are public"
    } else {
        ""
    };
    warn_if(
        is_test,
        format!("registry {}{remark}", genesis.compute_registry_id()),
    )
}

fn check_secrets(config: &Config, genesis: &Genesis) -> Result<Finding> {
    let directory = &config.secrets_directory;
    let entries =
        fs::read_dir(directory).with_context(|| format!("cannot read {}", directory.display()))?;
    for path in entries
        .flatten()
        .map(|entry| entry.path())
        .chain([directory.clone()])
    {
        let mode = match fs::metadata(&path) {
            // A running operator replaces files.
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => continue,
            metadata => metadata?.permissions().mode() & 0o777,
        };
        ensure!(
            mode & 0o077 == 0,
            "{} has mode {mode:o}, expected no access for group and others",
            path.display()
        );
    }
    measure_sync_duration(directory)?;
    let directory = open_existing_directory(directory)?;
    let secrets = load_secrets(config, genesis, &*directory)?;
    let registry_id = genesis.compute_registry_id();
    SignedBlockFile::open(directory.clone(), registry_id)?.check_integrity()?;
    read_restart_record(&*directory, registry_id)?;
    let mut faults = list_key_file_faults(&*directory, &secrets.identity)?;
    ensure!(
        faults.len() < KEY_FILES.len(),
        "{}; delete nothing, and do not stop a running node, which rewrites both copies",
        faults.join("; ")
    );
    let foreign_files = list_foreign_files(&*directory)?;
    faults.extend(
        foreign_files
            .iter()
            .map(|name| format!("return {name} to its operator")),
    );
    if !faults.is_empty() {
        return Ok((Level::Warning, faults.join("; ")));
    }
    Ok((
        Level::Ok,
        format!(
            "the keys of operator {} are intact and private",
            config.operator
        ),
    ))
}

/// Returns the median duration of a synced write to a temporary file in `directory`.
fn measure_sync_duration(directory: &Path) -> Result<Duration> {
    let describe_error = || format!("cannot write to {}", directory.display());
    let mut file = tempfile::tempfile_in(directory).with_context(describe_error)?;
    let mut durations = [Duration::ZERO; SYNC_SAMPLE_COUNT];
    for duration in &mut durations {
        let start = Instant::now();
        file.write_all(&[0; 4_096])
            .and_then(|()| file.sync_data())
            .with_context(describe_error)?;
        *duration = start.elapsed();
    }
    durations.sort_unstable();
    Ok(durations[SYNC_SAMPLE_COUNT / 2])
}

fn check_disk(directory: &Path, usage: Option<DiskUsage>) -> Result<Finding> {
    let directory = find_existing_ancestor(directory);
    let median = measure_sync_duration(directory)?;
    let free_bytes = DiskFileSystem::open(directory)?.get_free_bytes()?;
    let days_until_full = usage.and_then(|usage| usage.days_until_full);
    let forecast = match days_until_full {
        Some(days) => format!("{days:.1} days at the recent rate"),
        None => format!(
            "{:.1} days of unarchived history at 30,000 transfers/s",
            free_bytes as f64 / PEAK_BYTES_PER_DAY as f64
        ),
    };
    let description = format!(
        "{:.1} GB free in {}, full after {forecast}; fsync takes {median:.1?}",
        free_bytes as f64 / 1e9,
        directory.display()
    );
    ensure!(free_bytes >= MIN_FREE_BYTES, description);
    let usage = DiskUsage {
        free_bytes,
        days_until_full,
    };
    warn_if(
        usage.needs_warning() || median > WARNING_SYNC_DURATION,
        description,
    )
}

fn check_ports(config: &Config, is_running: bool) -> Result<Finding> {
    if !is_running {
        // All listeners stay open together, which also finds an address that is configured twice.
        let bind_address = |address| {
            TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))
        };
        config
            .get_listen_addresses()
            .map(bind_address)
            .into_iter()
            .collect::<Result<Vec<_>>>()?;
    }
    let state = if is_running {
        "the operator is running"
    } else {
        "the operator is stopped and its ports are free"
    };
    let is_exposed = !config.admin.listen_address.ip().is_loopback();
    let remark = if is_exposed {
        "; the administrative port is not on loopback"
    } else {
        ""
    };
    warn_if(is_exposed, format!("{state}{remark}"))
}

fn check_signing(diagnostics: Option<&Diagnostics>) -> Result<Finding> {
    let Some(diagnostics) = diagnostics else {
        return Ok((Level::Ok, "the operator is not running".to_owned()));
    };
    Ok(match diagnostics.status.restrictions.check_signing() {
        Ok(()) => (Level::Ok, "periods are signed on time".to_owned()),
        Err(restriction) => (Level::Warning, restriction.to_string()),
    })
}

async fn check_peers(
    peers: &[OperatorIdentity],
    diagnostics: Option<&Diagnostics>,
) -> Result<Finding> {
    let find_problem = async |peer: &OperatorIdentity| {
        let problem = match diagnostics.and_then(|diagnostics| diagnostics.peers.get(&peer.id)) {
            Some(status) if status.is_connected => return None,
            Some(status) => status.last_error.clone().unwrap_or("connecting".to_owned()),
            None => connect_socket(&peer.peer_address).await.err()?.to_string(),
        };
        Some(format!("{} at {} ({problem})", peer.id, peer.peer_address))
    };
    let problems: Vec<_> = join_all(peers.iter().map(find_problem))
        .await
        .into_iter()
        .flatten()
        .collect();
    let description = format!(
        "{} of {} reachable; unreachable: {}",
        peers.len() - problems.len(),
        peers.len(),
        join_items(&problems)
    );
    ensure!(
        problems.len() <= vidalia_types::get_fault_limit(peers.len() + 1),
        "no quorum: {description}"
    );
    warn_if(!problems.is_empty(), description)
}

/// Compares the clock with the median of the peers' clocks.
async fn check_clock(peers: &[OperatorIdentity], probe: &Probe) -> Result<Finding> {
    #[derive(Deserialize)]
    struct PeerClock {
        unix_ms: i64,
    }
    let measure_offset = async |peer: &OperatorIdentity| {
        // The first request opens the connection, so that the second takes one round trip.
        probe
            .fetch_json::<PeerClock>(&peer.api_url, "/v1/status")
            .await
            .ok()?;
        let sent_ms = get_unix_ms();
        let clock: PeerClock = probe.fetch_json(&peer.api_url, "/v1/status").await.ok()?;
        Some((sent_ms.midpoint(get_unix_ms()) as i64).saturating_sub(clock.unix_ms))
    };
    let mut offsets_ms: Vec<_> = join_all(peers.iter().map(measure_offset))
        .await
        .into_iter()
        .flatten()
        .collect();
    offsets_ms.sort_unstable();
    let Some(offset_ms) = offsets_ms.get(offsets_ms.len() / 2) else {
        return Ok((
            Level::Warning,
            "no peer's API answers, so the clock is not checked".to_owned(),
        ));
    };
    let description = format!(
        "{offset_ms:+} ms from the median of {} peers",
        offsets_ms.len()
    );
    ensure!(
        offset_ms.unsigned_abs() <= MAX_CLOCK_OFFSET_MS,
        "{description}, expected at most {MAX_CLOCK_OFFSET_MS} ms"
    );
    Ok((Level::Ok, description))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fail_check_that_outlasts_its_timeout() {
        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        let result = run_with_timeout(Duration::from_millis(10), move || {
            _ = receiver.recv_timeout(DISK_TIMEOUT);
            Ok((Level::Ok, String::new()))
        });
        assert!(result.unwrap_err().is::<RecvTimeoutError>());
    }
}
