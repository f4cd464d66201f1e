//! The cores, disks and network interfaces of all machines.

use vidalia_replica::{Action, Completion, Input};
use vidalia_types::{Channel, Height};

use super::{cpu::Cpu, link::Link};
use crate::{Hardware, cluster::events::LinkKey};

/// When each queue of a network interface is empty.
#[derive(Clone, Default)]
pub struct Interface {
    pub(crate) egress_end_ns: u64,
    pub(crate) control_egress_end_ns: u64,
    pub(crate) ingress_end_ns: u64,
}

pub(super) enum TaskResult {
    Turn(Vec<Action>),
    /// The completion follows after `disk_ms`.
    Job {
        completion: Box<Completion>,
        disk_ms: u64,
    },
}

/// The resources of one process.
pub(super) struct Host {
    pub cpu: Cpu<TaskResult>,
    pub cost_percent: u64,
    /// See `Hardware::execution_ns`.
    pub execution_ns: u64,
    /// When the last part of a snapshot is on the disk.
    pub disk_busy_until_ms: u64,
    /// What a `FaultKind::Slow` adds to each `fsync`.
    pub sync_delay_ms: u64,
    pub uncharged_packet_ns: u64,
    /// The time of the earliest pending `MachineEvent::TaskEnd`.
    pub next_task_end_ms: u64,
    pub is_turn_running: bool,
    pub inputs: Vec<Input>,
    pub readable_links: Vec<LinkKey>,
    /// By sender and channel.
    pub inbound_links: Vec<[Option<Link>; Channel::ALL.len()]>,
    pub interface: Interface,
    /// The sizes of the transmitted frames for which the core has not paid yet.
    pub uncharged_frames: Vec<usize>,
    /// Bytes of received batches, which the next write to the log includes.
    pub unlogged_bytes: u64,
    /// The last block whose execution has been charged.
    pub charged_height: Option<Height>,
    pub sent_bytes: u64,
}

impl Host {
    fn new(hardware: Hardware, index: usize, machine_count: usize) -> Self {
        let (min_percent, max_percent) = hardware.cost_percents;
        let [rank, max_rank] = [index + 1, machine_count].map(|rank| (rank as u64).pow(3));
        Self {
            cost_percent: min_percent + (max_percent - min_percent) * rank / max_rank,
            execution_ns: hardware.execution_ns,
            uncharged_packet_ns: 0,
            cpu: Cpu::new(hardware.cpu_millicores, hardware.worker_weight_percent),
            disk_busy_until_ms: 0,
            sync_delay_ms: 0,
            next_task_end_ms: u64::MAX,
            is_turn_running: false,
            inputs: Vec::new(),
            readable_links: Vec::new(),
            inbound_links: (0..machine_count).map(|_| Default::default()).collect(),
            interface: Interface::default(),
            uncharged_frames: Vec::new(),
            unlogged_bytes: 0,
            charged_height: None,
            sent_bytes: 0,
        }
    }
}

/// The hosts of the founding members, by machine index.
pub(crate) struct Resources {
    pub hardware: Hardware,
    pub(super) hosts: Vec<Host>,
}

impl Resources {
    pub fn new(hardware: Hardware, machine_count: usize) -> Self {
        let hosts = (0..machine_count)
            .map(|index| Host::new(hardware, index, machine_count))
            .collect();
        Self { hardware, hosts }
    }

    /// Discards the tasks and the inbound connections of the previous process at `index`.
    pub fn reset_host(&mut self, index: usize) {
        self.hosts[index] = Host::new(self.hardware, index, self.hosts.len());
    }

    pub fn queue_input(&mut self, index: usize, input: Input) {
        self.hosts[index].inputs.push(input);
    }

    pub fn set_competing_threads(&mut self, index: usize, thread_count: u64) {
        self.hosts[index].cpu.competing_thread_count = thread_count;
    }

    pub fn set_cpu_millicores(&mut self, index: usize, millicores: u64) {
        self.hosts[index].cpu.millicores = millicores;
    }

    pub fn set_execution_cost(&mut self, index: usize, execution_ns: u64) {
        self.hosts[index].execution_ns = execution_ns;
    }

    pub fn set_sync_delay(&mut self, index: usize, sync_delay_ms: u64) {
        self.hosts[index].sync_delay_ms = sync_delay_ms;
    }

    /// Limits the process at `index` to `millicores`, and delays each of its syncs.
    pub fn throttle_host(&mut self, index: usize, millicores: u64, sync_delay_ms: u64) {
        let host = &mut self.hosts[index];
        (host.cpu.millicores, host.sync_delay_ms) = (millicores, sync_delay_ms);
    }

    pub fn reset_usage(&mut self) {
        self.hosts
            .iter_mut()
            .for_each(|host| (host.cpu.used_ns, host.sent_bytes) = (0, 0));
    }

    /// Returns the CPU time that the process at `index` has used, and the bytes that it has sent.
    pub fn get_usage(&self, index: usize) -> (u64, u64) {
        (self.hosts[index].cpu.used_ns, self.hosts[index].sent_bytes)
    }
}
