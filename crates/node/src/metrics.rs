//! The metrics that are computed on each scrape, from the status and the transport's counters.

use std::{fmt, sync::Arc};

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{
        MetricType::{self, Counter, Gauge},
        counter::ConstCounter,
        gauge::ConstGauge,
    },
};
use serde_json::json;
use vidalia_replica::{Frontend, Status};
use vidalia_types::{Channel, Period, ProtocolVersion};

use crate::{
    archive::{ArchiveStatus, Archiver},
    clock::CoreClock,
    disk_usage::DiskMonitor,
    resource_usage::{list_resources, read_memory_usage},
    transport::{ChannelCounters, TransportStatistics},
};

#[derive(Clone)]
pub struct NodeCollector {
    pub frontend: Frontend,
    pub clock: CoreClock,
    pub transport: Arc<TransportStatistics>,
    pub disks: DiskMonitor,
    pub archiver: Option<Arc<Archiver>>,
}

impl NodeCollector {
    pub fn get_status(&self) -> Arc<Status> {
        self.frontend.compute_current_status(self.clock.get_now())
    }

    pub fn get_archive_status(&self) -> Option<ArchiveStatus> {
        self.archiver.as_ref().map(|archiver| archiver.get_status())
    }
}

impl fmt::Debug for NodeCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("NodeCollector")
    }
}

impl Collector for NodeCollector {
    fn encode(&self, encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let (mut writer, status) = (MetricWriter(encoder), self.get_status());
        write_status(&mut writer, &status)?;
        write_recovery(&mut writer, &status)?;
        write_governance(&mut writer, &self.frontend)?;
        write_resources(&mut writer, self)?;
        write_process(&mut writer)?;
        write_operator_faults(&mut writer, &status)?;
        write_transport(&mut writer, &self.transport)
    }
}

/// The type, name and help text of a metric.
type Descriptor<'a> = (MetricType, &'a str, &'a str);

pub struct MetricWriter<'a>(pub DescriptorEncoder<'a>);

impl MetricWriter<'_> {
    pub fn write_value(&mut self, (kind, name, help): Descriptor<'_>, value: u64) -> fmt::Result {
        build_metric(kind, value).encode(self.0.encode_descriptor(name, help, None, kind)?)
    }

    /// Writes one sample for each value of the label `label`.
    fn write_family<L: fmt::Display>(
        &mut self,
        (kind, name, help): Descriptor<'_>,
        label: &str,
        samples: impl IntoIterator<Item = (L, u64)>,
    ) -> fmt::Result {
        let mut encoder = self.0.encode_descriptor(name, help, None, kind)?;
        samples.into_iter().try_for_each(|(label_value, value)| {
            let labels = [(label, label_value.to_string())];
            build_metric(kind, value).encode(encoder.encode_family(&labels)?)
        })
    }
}

fn build_metric(kind: MetricType, value: u64) -> Box<dyn EncodeMetric> {
    match kind {
        Counter => Box::new(ConstCounter::new(value)),
        _ => Box::new(ConstGauge::new(value)),
    }
}

fn write_status(writer: &mut MetricWriter<'_>, status: &Status) -> fmt::Result {
    let consensus = status.consensus.clone().unwrap_or_default();
    let period_end_ms = status.latest_period.map_or(0, Period::get_end_ms);
    let (shares, ceremony) = (&status.shares, &status.ceremony);
    #[rustfmt::skip]
    let gauges = [
        ("signing", "Whether the operator votes and signs", status.signing.into()),
        ("ready", "Whether it has no fault and periods are on time", status.is_ready.into()),
        ("clock_stepped", "Whether a step of the system clock is ignored", status.clock_step_ms.is_some().into()),
        ("history_complete", "Whether the backfill has finished", status.is_history_complete.into()),
        ("height", "Last executed block", status.height.0),
        ("committed_height", "Last committed block", consensus.committed_height.0),
        ("block_timestamp_seconds", "Time of the last block", status.block_timestamp_ms / 1_000),
        ("checkpoint_timestamp_seconds", "End of the latest signed period", period_end_ms / 1_000),
        ("unsigned_periods", "Sealed, unsigned periods", shares.unsigned_period_count as u64),
        ("view", "Leader changes in the current epoch", consensus.view.0),
        ("leader", "Id of the leader", consensus.leader.0.into()),
        ("silent_operators", "Members that send nothing", consensus.silent_operators.len() as u64),
        ("key_epoch", "Resharings of the group key", status.key_epoch.into()),
        ("has_share", "Whether the operator holds a key share", ceremony.has_share.into()),
        ("secret_copies_repaired", "Damaged copies of the epoch secrets since the start", ceremony.key_files.repaired_copy_count as u64),
        ("secrets_unwritable", "Whether a copy of the epoch secrets cannot be repaired", ceremony.key_files.repair_error.is_some().into()),
        ("escrow_failing", "Whether the encrypted copy of the secrets cannot be stored", ceremony.key_files.escrow_error.is_some().into()),
        ("ceremony_running", "Whether a key ceremony runs", ceremony.running.is_some().into()),
    ];
    for (name, help, value) in gauges {
        writer.write_value((Gauge, name, help), value)?;
    }
    let descriptor = (Counter, "executed_requests", "Requests with an outcome");
    writer.write_value(descriptor, status.executed_request_count)?;
    let descriptor = (Counter, "rebuilds", "Diverged, corrupt or outdated states");
    writer.write_value(descriptor, status.rebuild_count)
}

/// Writes the phase, the restrictions and the progress of state sync, which is 0 while none runs.
fn write_recovery(writer: &mut MetricWriter<'_>, status: &Status) -> fmt::Result {
    let phase = (status.sync.as_ref()).map_or(json!(status.phase), |sync| json!(sync.phase));
    let descriptor = (
        Gauge,
        "phase",
        "1 for the phase of the operator or of its state sync",
    );
    writer.write_family(descriptor, "phase", phase.as_str().map(|phase| (phase, 1)))?;
    let descriptor = (
        Gauge,
        "restriction",
        "1 for each reason why the operator does not vote, sign or answer",
    );
    let restrictions = json!(status.restrictions);
    let reasons = restrictions.as_array().into_iter().flatten();
    let samples = reasons.filter_map(|reason| Some((reason.as_str()?, 1)));
    writer.write_family(descriptor, "reason", samples)?;
    let sync = status.sync.clone().unwrap_or_default();
    #[rustfmt::skip]
    let gauges = [
        ("sync_fetched_bytes", "State received from peers", sync.fetched_bytes),
        ("sync_reused_bytes", "Local terms that matched", sync.reused_terms_bytes),
        ("sync_remaining_bytes", "Estimate of the state left", sync.remaining_bytes),
        ("sync_bytes_per_second", "Recent rate of state sync", sync.bytes_per_second),
        ("sync_remaining_seconds", "Estimate of the time left", sync.remaining_seconds.unwrap_or(0)),
    ];
    (gauges.into_iter())
        .try_for_each(|(name, help, value)| writer.write_value((Gauge, name, help), value))
}

fn write_governance(writer: &mut MetricWriter<'_>, frontend: &Frontend) -> fmt::Result {
    let (version, proposal_count) = frontend.get_governance().map_or((0, 0), |governance| {
        (
            governance.get_rules().version.0,
            governance.count_open_proposals(),
        )
    });
    #[rustfmt::skip]
    let gauges = [
        ("protocol_version", "Active protocol version, or 0 without a state", version.into()),
        ("newest_protocol_version", "Newest protocol version of this program", ProtocolVersion::NEWEST.0.into()),
        ("open_proposals", "Proposals that await approvals", proposal_count as u64),
    ];
    (gauges.into_iter())
        .try_for_each(|(name, help, value)| writer.write_value((Gauge, name, help), value))
}

pub fn write_process(writer: &mut MetricWriter<'_>) -> fmt::Result {
    let descriptor = (Gauge, "release", "1 for the release of this program");
    writer.write_family(descriptor, "version", [(env!("CARGO_PKG_VERSION"), 1)])?;
    let descriptor = (
        Gauge,
        "resident_memory_bytes",
        "Resident memory of the process",
    );
    writer.write_value(
        descriptor,
        read_memory_usage().map_or(0, |usage| usage.used),
    )
}

fn write_resources(writer: &mut MetricWriter<'_>, node: &NodeCollector) -> fmt::Result {
    let (disks, archive) = (
        node.disks.get_usage(),
        node.get_archive_status().unwrap_or_default(),
    );
    let help = "Use of the memory, and of each limit by the site that is nearest to it";
    let resources = list_resources(node.frontend.get_ledger());
    let samples = (resources.iter()).map(|(name, usage)| (name, usage.compute_percent()));
    writer.write_family((Gauge, "resource_used_percent", help), "resource", samples)?;
    let descriptor = (Gauge, "disk_free_bytes", "Free space of a directory");
    writer.write_family(
        descriptor,
        "directory",
        disks.iter().map(|(name, disk)| (name, disk.free_bytes)),
    )?;
    let descriptor = (
        Gauge,
        "disk_full_days",
        "Whole days until a disk is full; absent unless it is filling",
    );
    let samples = disks
        .iter()
        .filter_map(|(name, disk)| Some((name, disk.days_until_full? as u64)));
    writer.write_family(descriptor, "directory", samples)?;
    let descriptor = (
        Gauge,
        "archive_failing",
        "Whether the archive is unavailable or refuses uploads",
    );
    writer.write_value(descriptor, archive.error.is_some().into())?;
    writer.write_value(
        (Counter, "archived_bytes", "History moved to the archive"),
        archive.uploaded_bytes,
    )
}

fn write_operator_faults(writer: &mut MetricWriter<'_>, status: &Status) -> fmt::Result {
    let faults = || status.shares.operators.iter();
    let descriptor = (
        Counter,
        "invalid_shares",
        "Signature shares that failed verification",
    );
    writer.write_family(
        descriptor,
        "operator",
        faults().map(|(id, counts)| (id, counts.invalid_share_count)),
    )?;
    let descriptor = (
        Counter,
        "missing_shares",
        "Periods for which no share arrived",
    );
    writer.write_family(
        descriptor,
        "operator",
        faults().map(|(id, counts)| (id, counts.missing_share_count)),
    )?;
    let descriptor = (
        Counter,
        "invalid_signatures",
        "Group signatures that failed verification",
    );
    writer.write_family(
        descriptor,
        "operator",
        faults().map(|(id, counts)| (id, counts.invalid_signature_count)),
    )
}

fn write_transport(writer: &mut MetricWriter<'_>, transport: &TransportStatistics) -> fmt::Result {
    let peers = transport.get_peers();
    let descriptor = (
        Gauge,
        "peer_connected",
        "Whether the Control connection is open",
    );
    writer.write_family(
        descriptor,
        "operator",
        peers
            .iter()
            .map(|(id, peer)| (id, peer.is_connected.into())),
    )?;
    let descriptor = (Counter, "peer_violations", "Oversized or malformed frames");
    writer.write_family(
        descriptor,
        "operator",
        peers.iter().map(|(id, peer)| (id, peer.violation_count)),
    )?;

    let mut write_channels = |name, help, get_value: fn(&ChannelCounters) -> u64| {
        let samples = Channel::ALL.map(|channel| {
            (
                format!("{channel:?}").to_lowercase(),
                get_value(transport.get_counters(channel)),
            )
        });
        writer.write_family((Counter, name, help), "channel", samples)
    };
    write_channels("sent_messages", "Messages queued for peers", |counters| {
        counters.sent_messages.get()
    })?;
    write_channels("sent_bytes", "Bytes queued for peers", |counters| {
        counters.sent_bytes.get()
    })?;
    write_channels("received_messages", "Messages from peers", |counters| {
        counters.received_messages.get()
    })?;
    write_channels(
        "received_bytes",
        "Bytes of messages from peers",
        |counters| counters.received_bytes.get(),
    )?;
    write_channels(
        "dropped_messages",
        "Messages dropped at a full queue or without a connection",
        |counters| counters.dropped_messages.get(),
    )?;
    write_channels("connections", "Established peer connections", |counters| {
        counters.established_connections.get()
    })
}
