//! The machines and links of a run in which work and bytes take time.

/// Operators of the reference cluster. A smaller committee pays for each message as if it had as many.
pub(crate) const REFERENCE_OPERATOR_COUNT: u64 = 100;

/// What each operator has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hardware {
    /// CPU time that the operator's threads share; 1,000 is one core.
    pub cpu_millicores: u64,
    /// The time that work takes on the fastest and the slowest machine. Most are near the first.
    pub cost_percents: (u64, u64),
    /// The machines that their host freezes for 45% of the time, 30 to 500 ms at a time. For each of
    /// them, a sixteenth of all machines freezes, the others less often.
    pub starved_machine_count: usize,
    /// The CPU share of a verification thread, relative to that of the core.
    pub worker_weight_percent: u64,
    /// CPU time of the execution of one request, which grows with the state.
    pub execution_ns: u64,
    /// Whether packets take the CPU time of a further core.
    pub has_network_core: bool,
    /// CPU time for each packet that a machine sends or receives, outside the operator's process.
    pub packet_ns: u64,
    pub packet_payload_bytes: usize,
    /// The rate of the network interface in each direction.
    pub megabits_per_second: u64,
    /// Longest time for which other connections' packets delay a control message at its sender.
    pub max_queueing_ms: u64,
    /// Packets that are lost, of each 10,000.
    pub loss_basis_points: u32,
    /// Largest random addition to a one-way delay.
    pub jitter_ms: u64,
    /// Mean duration of a write with `fsync`, without its payload.
    pub sync_ms: u64,
    pub disk_megabytes_per_second: u64,
    /// The size of the one snapshot that each operator writes during the load, or 0.
    pub snapshot_megabytes: u64,
    /// The part of it that one `fsync` writes. The log's writes wait behind it.
    pub snapshot_sync_megabytes: u64,
}

impl Hardware {
    /// Two cores, and a network without loss.
    pub const REFERENCE: Self = Self {
        cpu_millicores: 2_000,
        cost_percents: (100, 100),
        starved_machine_count: 0,
        worker_weight_percent: 100,
        execution_ns: 3_500,
        has_network_core: false,
        packet_ns: 0,
        packet_payload_bytes: 1_448,
        megabits_per_second: 1_000,
        max_queueing_ms: 10,
        loss_basis_points: 0,
        jitter_ms: 2,
        sync_ms: 2,
        disk_megabytes_per_second: 500,
        snapshot_megabytes: 0,
        snapshot_sync_megabytes: 4,
    };
    /// Virtual machines with steal time, whose network is a tunnel that runs on the same two cores.
    pub const TUNNELED: Self = Self {
        cost_percents: (95, 135),
        packet_ns: 80_000,
        packet_payload_bytes: 60_000,
        max_queueing_ms: 250,
        ..Self::REFERENCE
    };
    /// `REFERENCE` with the thread priorities of a node.
    pub const PRIORITIZED: Self = Self {
        worker_weight_percent: Self::STANDARD.worker_weight_percent,
        ..Self::REFERENCE
    };
    /// Just enough CPU time for 30,000 requests a second.
    pub const SATURATED: Self = Self {
        cpu_millicores: 800,
        ..Self::REFERENCE
    };
    /// 1% packet loss, slow links and a slow disk.
    pub const DEGRADED: Self = Self {
        megabits_per_second: 200,
        max_queueing_ms: 250,
        loss_basis_points: 100,
        jitter_ms: 10,
        sync_ms: 4,
        disk_megabytes_per_second: 125,
        ..Self::REFERENCE
    };
    /// The standard cluster with 80 million receipts: two cores that the host shares with others, and
    /// a third one for packets of 1,500 bytes.
    pub const STANDARD: Self = Self {
        cost_percents: (90, 150),
        starved_machine_count: 2,
        worker_weight_percent: 41,
        execution_ns: 6_000,
        has_network_core: true,
        packet_ns: 35_000,
        max_queueing_ms: 250,
        snapshot_megabytes: 1_000,
        ..Self::REFERENCE
    };
    /// The same with the network and the disk of `DEGRADED`.
    pub const STANDARD_DEGRADED: Self = Self {
        megabits_per_second: Self::DEGRADED.megabits_per_second,
        loss_basis_points: Self::DEGRADED.loss_basis_points,
        jitter_ms: Self::DEGRADED.jitter_ms,
        sync_ms: Self::DEGRADED.sync_ms,
        disk_megabytes_per_second: Self::DEGRADED.disk_megabytes_per_second,
        ..Self::STANDARD
    };
}
