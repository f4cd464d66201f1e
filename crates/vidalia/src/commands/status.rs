//! `status`: one screen about a running operator.

use std::{
    fmt::Display,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    path::PathBuf,
};

use anyhow::{Result, ensure};
use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    output::{Output, get_variant_name},
    probe::Probe,
};
use vidalia_client::get_unix_ms;
use vidalia_node::{
    admin::Diagnostics,
    config::{AdminConfig, Config},
};
use vidalia_replica::{ProtocolStatus, Status};
use vidalia_system::files::read_json;
use vidalia_types::{Genesis, ProtocolVersion};

use super::{escrow::list_key_file_warnings, faults::list_faults, governance::text::format_waits};

#[derive(Debug, clap::Args)]
pub struct StatusArguments {
    /// Configuration file of the operator
    #[arg(long, value_name = "FILE", conflicts_with = "admin_url")]
    config: Option<PathBuf>,
    /// URL of the operator's administrative port [default: http://127.0.0.1:7002]
    #[arg(long, value_name = "URL")]
    admin_url: Option<String>,
}

/// Returns the URL at which this machine reaches its own listener on `address`.
pub fn build_local_url(mut address: SocketAddr) -> String {
    if address.ip().is_unspecified() {
        address.set_ip(if address.is_ipv4() {
            Ipv4Addr::LOCALHOST.into()
        } else {
            Ipv6Addr::LOCALHOST.into()
        });
    }
    format!("http://{address}")
}

/// Checks that `diagnostics` are those of the operator of `config`.
pub fn check_operator(config: &Config, genesis: &Genesis, diagnostics: &Diagnostics) -> Result<()> {
    let (address, actual) = (config.admin.listen_address, diagnostics.status.operator);
    ensure!(
        actual == config.operator,
        "expected operator {} at {address}, got operator {actual}; each needs its own admin.listen_address",
        config.operator
    );
    let expected = genesis.compute_registry_id();
    let actual = diagnostics.registry_id;
    ensure!(
        actual == expected,
        "expected registry {expected} at {address}, got registry {actual}; each operator needs its own admin.listen_address"
    );
    Ok(())
}

pub async fn show_status(arguments: StatusArguments, output: Output) -> CommandResult {
    let config = arguments
        .config
        .as_deref()
        .map(Config::load_file)
        .transpose()?;
    let admin = (config.as_ref()).map_or_else(AdminConfig::default, |config| config.admin.clone());
    let url = arguments
        .admin_url
        .unwrap_or_else(|| build_local_url(admin.listen_address));
    let diagnostics: Diagnostics = Probe::new()?.fetch_json(&url, "/v1/diagnostics").await?;
    if let Some(config) = &config {
        check_operator(config, &read_json(&config.genesis_file)?, &diagnostics)?;
    }
    let mut rows = describe_progress(&diagnostics);
    rows.extend(describe_peers(&diagnostics));
    rows.extend(describe_recovery(&diagnostics.status));
    rows.extend(list_resource_warnings(&diagnostics).map(|text| ("warning", text)));
    let key_files = config.iter().flat_map(list_key_file_warnings);
    rows.extend(key_files.map(|text| ("warning", text)));
    let faults = list_faults(&diagnostics, config.as_ref());
    rows.extend((faults.iter()).map(|(subject, text)| ("FAULT", format!("{subject}: {text}"))));
    let lines: Vec<_> = rows
        .iter()
        .map(|(label, text)| format!("{label:<15}{text}"))
        .collect();
    let mut json = serde_json::to_value(&diagnostics)?;
    json["faults"] = faults.iter().cloned().collect();
    output.print_result(&json, lines.join("\n"));
    // A newcomer, a removed operator and one that backfills have no fault, but are not finished.
    let status = &diagnostics.status;
    Ok(
        if faults.is_empty() && status.signing && status.is_history_complete {
            ExitStatus::Success
        } else {
            ExitStatus::Rejected
        },
    )
}

/// A label and its text.
type Row = (&'static str, String);

/// Returns `items` separated by commas, or `none`.
pub fn join_items(items: impl IntoIterator<Item = impl Display>) -> String {
    let texts: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if texts.is_empty() {
        "none".to_owned()
    } else {
        texts.join(", ")
    }
}

fn list_resource_warnings(diagnostics: &Diagnostics) -> impl Iterator<Item = String> {
    let resources = (diagnostics.resources.iter())
        .filter(|(_, usage)| usage.needs_warning())
        .map(|(name, usage)| format!("{name} {usage}"));
    let disks = (diagnostics.disks.iter()).filter(|(_, usage)| usage.needs_warning());
    resources.chain(disks.map(|(name, usage)| {
        let forecast = (usage.days_until_full).map(|days| format!(", for {days:.1} days"));
        let free_gigabytes = usage.free_bytes as f64 / 1e9;
        format!(
            "{name} disk has {free_gigabytes:.1} GB free{}",
            forecast.unwrap_or_default()
        )
    }))
}

fn describe_age(unix_ms: u64) -> String {
    format!(
        "{:.1} s ago",
        get_unix_ms().saturating_sub(unix_ms) as f64 / 1e3
    )
}

fn describe_progress(diagnostics: &Diagnostics) -> Vec<Row> {
    let status = &diagnostics.status;
    let consensus = status.consensus.clone().unwrap_or_default();
    let signing = match status.restrictions.check_signing() {
        Ok(()) => "yes".to_owned(),
        Err(restriction) => format!("NO: {restriction}"),
    };
    let block_age = Some(status.block_timestamp_ms)
        .filter(|timestamp_ms| *timestamp_ms > 0)
        .map(describe_age);
    let unexecuted_count = consensus.committed_height.0.saturating_sub(status.height.0);
    let checkpoint = status.latest_period.map(|period| {
        format!(
            "period {period}, ended {}",
            describe_age(period.get_end_ms())
        )
    });
    let group_key = diagnostics.group_public_key.map(|key| {
        let count = status.key_epoch;
        format!("{key} (epoch {}; resharings: {count})", count + 1)
    });
    vec![
        (
            "operator",
            format!("{} (version {})", status.operator, diagnostics.version),
        ),
        ("signing", signing),
        (
            "block",
            format!(
                "{}, {}; {unexecuted_count} more are committed",
                status.height,
                block_age.unwrap_or("genesis".to_owned())
            ),
        ),
        ("checkpoint", join_items(checkpoint)),
        (
            "leader",
            join_items(status.consensus.as_ref().map(|consensus| {
                format!("operator {} in view {}", consensus.leader, consensus.view)
            })),
        ),
        ("group key", join_items(group_key)),
        (
            "protocol",
            join_items(status.protocol.as_ref().map(describe_protocol)),
        ),
    ]
}

/// Describes the active protocol version, and the progress toward the next one.
pub fn describe_protocol(status: &ProtocolStatus) -> String {
    let mut parts = vec![format!("version {}", status.version)];
    let next = ProtocolVersion(status.version.0.saturating_add(1));
    if next <= status.newest_version {
        parts.push(format!("version {next} is available"));
        let supporters = status.support.iter().filter(|group| group.version >= next);
        let count: usize = supporters.map(|group| group.operators.len()).sum();
        parts.push(format!("this operator and {count} others support it"));
    }
    let others = (status.support.iter()).filter(|group| group.version != status.newest_version);
    parts.extend(others.map(|group| {
        format!(
            "operators {} support up to version {}",
            join_items(&group.operators),
            group.version
        )
    }));
    parts.join("; ")
}

fn describe_peers(diagnostics: &Diagnostics) -> Vec<Row> {
    let Diagnostics { status, peers, .. } = diagnostics;
    let disconnected: Vec<_> = peers
        .iter()
        .filter(|(_, peer)| !peer.is_connected)
        .map(|(id, _)| id)
        .collect();
    let silent = status
        .consensus
        .iter()
        .flat_map(|consensus| &consensus.silent_operators);
    let faults = || status.shares.operators.iter();
    let join_counts = |counts: &mut dyn Iterator<Item = (_, u64)>| {
        join_items(
            counts
                .filter(|(_, count)| *count > 0)
                .map(|(id, count)| format!("{id} ({count})")),
        )
    };
    vec![
        (
            "peers",
            format!(
                "{} of {} connected",
                peers.len() - disconnected.len(),
                peers.len()
            ),
        ),
        ("disconnected", join_items(disconnected)),
        ("silent", join_items(silent)),
        (
            "invalid shares",
            join_counts(&mut faults().map(|(id, counts)| (id, counts.invalid_share_count))),
        ),
        (
            "missing shares",
            join_counts(&mut faults().map(|(id, counts)| (id, counts.missing_share_count))),
        ),
        (
            "invalid frames",
            join_counts(&mut peers.iter().map(|(id, peer)| (id, peer.violation_count))),
        ),
    ]
}

/// Describes repairs of the secrets, and any pending state sync, backfill and key ceremony.
fn describe_recovery(status: &Status) -> impl Iterator<Item = Row> {
    let ceremony = status.ceremony.running.as_ref().map(|ceremony| {
        format!(
            "{}, {}/{} dealings; missing: {}; invalid dealings: {}",
            get_variant_name(&ceremony.phase),
            ceremony.accepted_dealing_count,
            ceremony.required_dealing_count,
            join_items(&ceremony.missing_operators),
            join_items(&status.ceremony.invalid_dealers),
        )
    });
    let sync = status.sync.as_ref().map(|sync| {
        format!(
            "{}, {} MB fetched at {} MB/s, {} MB left{}",
            get_variant_name(&sync.phase),
            sync.fetched_bytes / 1_000_000,
            sync.bytes_per_second / 1_000_000,
            sync.remaining_bytes / 1_000_000,
            sync.remaining_seconds
                .map(|seconds| format!(" ({seconds} s)"))
                .unwrap_or_default(),
        )
    });
    let backfill = (!status.is_history_complete)
        .then(|| "incomplete; the backfill has not finished, or waits for a member that may hold the rest".to_owned());
    let key_files = &status.ceremony.key_files;
    let repairs = (key_files.repaired_copy_count > 0)
        .then(|| format!("{} damaged copies rewritten", key_files.repaired_copy_count));
    let foreign_files = (!key_files.foreign_files.is_empty()).then(|| {
        format!(
            "another operator's files: {}",
            join_items(&key_files.foreign_files)
        )
    });
    let waits = format_waits(
        status.ceremony.running.as_ref(),
        status.ceremony.recovery_due_ms,
    );
    [
        ("secrets", repairs),
        ("secrets", foreign_files),
        ("state sync", sync),
        ("history", backfill),
        ("key ceremony", ceremony),
    ]
    .into_iter()
    .filter_map(|(label, text)| Some((label, text?)))
    .chain(waits.map(|text| ("waiting", text)))
}
