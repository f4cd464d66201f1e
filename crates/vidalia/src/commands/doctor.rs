//! `doctor`: checks of an operator's files, machine and network. The operator need not run.

use std::{
    fs,
    io::Write,
    net::TcpListener,
    os::unix::fs::PermissionsExt,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::json;
use vidalia_ceremony::{KEY_FILES, list_foreign_files, list_key_file_faults};
use vidalia_cli::{
    failure::{CommandResult, ExitStatus, format_error},
    output::Output,
    probe::Probe,
};
use vidalia_client::get_unix_ms;
use vidalia_governance::{GovernanceSummary, validate_genesis};
use vidalia_node::{admin::Diagnostics, config::Config, files::read_json, load_secrets};
use vidalia_replica::Capability;
use vidalia_storage::DiskFileSystem;
use vidalia_types::{Genesis, OperatorIdentity};

use super::{
    node::ConfigArguments,
    status::{build_local_url, join_items},
};

/// One hour of history at 30,000 requests per second.
const WARNING_FREE_BYTES: u64 = 16_000_000_000;
const MIN_FREE_BYTES: u64 = 1_000_000_000;
/// Every vote waits for one `fsync`, and a round takes 100 ms.
const WARNING_SYNC_DURATION: Duration = Duration::from_millis(20);
const SYNC_SAMPLE_COUNT: usize = 9;
const MAX_CLOCK_OFFSET_MS: i64 = 250;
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
    let diagnostics = diagnostics
        .ok()
        .filter(|diagnostics| diagnostics.status.operator == config.operator);
    let peers = list_peers(&config, &genesis, &probe).await?;
    let results = [
        ("genesis", check_genesis(&genesis)),
        ("secrets", check_secrets(&config, &genesis)),
        ("data disk", check_disk(&config.data_directory)),
        ("bulk disk", check_disk(config.get_bulk_directory())),
        ("ports", check_ports(&config, diagnostics.is_some())),
        ("peers", check_peers(&peers, diagnostics.as_ref()).await),
        (
            "clock",
            check_clock(&peers, &probe, diagnostics.as_ref()).await,
        ),
        ("signing", check_signing(diagnostics.as_ref())),
        ("tcp", check_congestion_control()),
    ];
    let checks = results.map(|(name, result)| {
        let (level, description) =
            result.unwrap_or_else(|error| (Level::Failure, format_error(&error)));
        Check {
            name,
            level,
            description,
        }
    });
    let lines = checks.each_ref().map(|check| {
        format!(
            "{:<9}{:<11}{}",
            format!("{:?}", check.level),
            check.name,
            check.description
        )
    });
    output.print_result(&json!({"checks": checks}), lines.join("\n"));
    let has_failure = checks.iter().any(|check| check.level == Level::Failure);
    Ok(if has_failure {
        ExitStatus::Rejected
    } else {
        ExitStatus::Success
    })
}

/// Returns the other members: as the running operator knows them, or else as configured.
async fn list_peers(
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
    let mut peers = match summary {
        Ok(summary) => summary.members,
        Err(_) => [genesis.operators.clone(), config.peers.read_identities()?].concat(),
    };
    peers.retain(|peer| peer.id != config.operator);
    Ok(peers)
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

fn check_genesis(genesis: &Genesis) -> Result<Finding> {
    validate_genesis(genesis)?;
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
        let mode = fs::metadata(&path)?.permissions().mode() & 0o777;
        ensure!(
            mode & 0o077 == 0,
            "{} has mode {mode:o}, expected no access for group and others",
            path.display()
        );
    }
    let directory = DiskFileSystem::open(directory)?;
    let secrets = load_secrets(config, genesis, &directory)?;
    let mut faults = list_key_file_faults(&directory, &secrets.identity)?;
    ensure!(
        faults.len() < KEY_FILES.len(),
        "{}; delete nothing, and do not stop a running node, which rewrites both copies",
        faults.join("; ")
    );
    let foreign_files = list_foreign_files(&directory)?;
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

fn check_disk(directory: &Path) -> Result<Finding> {
    let mut file = tempfile::tempfile_in(directory)
        .with_context(|| format!("cannot write to {}", directory.display()))?;
    let statistics = rustix::fs::fstatvfs(&file)?;
    let free_bytes = statistics.f_bavail * statistics.f_frsize;
    let mut durations = [Duration::ZERO; SYNC_SAMPLE_COUNT];
    for duration in &mut durations {
        let start = Instant::now();
        file.write_all(&[0; 4_096])?;
        file.sync_data()?;
        *duration = start.elapsed();
    }
    durations.sort_unstable();
    let median = durations[SYNC_SAMPLE_COUNT / 2];
    let description = format!(
        "{:.1} GB free in {}, fsync takes {median:.1?}",
        free_bytes as f64 / 1e9,
        directory.display()
    );
    ensure!(free_bytes >= MIN_FREE_BYTES, description);
    warn_if(
        free_bytes < WARNING_FREE_BYTES || median > WARNING_SYNC_DURATION,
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

/// Fails if the operator runs and does not pass its health check.
fn check_signing(diagnostics: Option<&Diagnostics>) -> Result<Finding> {
    let Some(diagnostics) = diagnostics else {
        return Ok((Level::Ok, "the operator is not running".to_owned()));
    };
    let state = &diagnostics.status.restrictions;
    state.check_capability(Capability::PassHealthCheck)?;
    Ok(match state.check_signing() {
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
            None => {
                let attempt = tokio::time::timeout(
                    CONNECT_TIMEOUT,
                    tokio::net::TcpStream::connect(&peer.peer_address),
                );
                attempt
                    .await
                    .map_err(std::io::Error::from)
                    .flatten()
                    .err()?
                    .to_string()
            }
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
async fn check_clock(
    peers: &[OperatorIdentity],
    probe: &Probe,
    diagnostics: Option<&Diagnostics>,
) -> Result<Finding> {
    #[derive(Deserialize)]
    struct PeerClock {
        unix_ms: i64,
    }
    if let Some(alert) =
        diagnostics.and_then(|running| super::status::describe_clock_step(&running.status))
    {
        return Ok((Level::Failure, alert));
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
        offset_ms.saturating_abs() <= MAX_CLOCK_OFFSET_MS,
        "{description}, expected at most {MAX_CLOCK_OFFSET_MS} ms"
    );
    Ok((Level::Ok, description))
}
