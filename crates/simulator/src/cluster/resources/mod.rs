//! The driver of a scenario with `Hardware`, in which work and bytes take time.
//!
//! Work runs when it is submitted, which reveals its cost. Its actions or its completion are held
//! back until the simulated CPU has served that cost.

mod cpu;
mod host;
mod link;
mod sockets;

use rand::RngExt;
use vidalia_replica::{Action, Completion, Core};
use vidalia_types::{Job, Queue};

use self::{
    cpu::ThreadPool,
    host::{Host, TaskResult},
};
use super::{Cluster, events::MachineEvent};
use crate::{
    Violation,
    cost::{BASE_NS, LOG_BYTE_NS, MILLISECOND_NS, SNAPSHOT_BYTE_NS},
};

pub(super) use self::host::Resources;
pub(super) use super::events::LinkKey;

impl Cluster<'_> {
    pub(super) fn get_resources(&mut self) -> &mut Resources {
        self.resources.as_mut().expect("the scenario has hardware")
    }

    fn get_host(&mut self, index: usize) -> &mut Host {
        &mut self.get_resources().hosts[index]
    }

    /// Submits a task that costs `cost_ns` more than the meter shows.
    fn submit_task(
        &mut self,
        index: usize,
        pool: ThreadPool,
        cost_ns: u64,
        result: Option<TaskResult>,
    ) {
        let (now_ns, cost_ns) = (
            self.queue.now_ms * MILLISECOND_NS,
            cost_ns + self.meter.take_total_ns(),
        );
        let host = self.get_host(index);
        host.cpu
            .submit_task(now_ns, pool, cost_ns * host.cost_percent / 100, result);
        self.schedule_task_end(index);
    }

    fn schedule_task_end(&mut self, index: usize) {
        let now_ms = self.queue.now_ms;
        let host = self.get_host(index);
        if let Some(end_ns) = host.cpu.find_next_end_ns()
            && let end_ms = end_ns.div_ceil(MILLISECOND_NS).max(now_ms + 1)
            && end_ms < host.next_task_end_ms
        {
            host.next_task_end_ms = end_ms;
            self.schedule_machine_event(index, end_ms - now_ms, MachineEvent::TaskEnd);
        }
    }

    pub(super) fn finish_tasks(&mut self, index: usize) -> Result<(), Violation> {
        let now_ms = self.queue.now_ms;
        let host = self.get_host(index);
        if now_ms < host.next_task_end_ms {
            return Ok(());
        }
        host.next_task_end_ms = u64::MAX;
        for result in host.cpu.take_results(now_ms * MILLISECOND_NS) {
            match result {
                TaskResult::Turn(actions) => self.finish_turn(index, actions)?,
                TaskResult::Job {
                    completion,
                    disk_ms,
                } => self.schedule_machine_event(
                    index,
                    disk_ms,
                    MachineEvent::Completion(completion),
                ),
            }
        }
        self.schedule_task_end(index);
        Ok(())
    }

    pub(super) fn record_readable_link(&mut self, index: usize, key: LinkKey) {
        self.get_host(index).readable_links.push(key);
        self.schedule_poll(index, self.queue.now_ms);
    }

    /// Passes all waiting inputs to the core and polls it, unless its previous turn still runs.
    pub(super) fn try_start_turn(&mut self, index: usize) -> Result<(), Violation> {
        self.machines[index].get_process().next_poll_ms = u64::MAX;
        let host = self.get_host(index);
        if std::mem::replace(&mut host.is_turn_running, true) {
            return Ok(());
        }
        let mut inputs = std::mem::take(&mut host.inputs);
        let mut keys = std::mem::take(&mut host.readable_links);
        keys.sort_unstable();
        keys.dedup();
        keys.into_iter()
            .for_each(|key| self.read_link(key, &mut inputs));
        let process = self.machines[index].get_process();
        let now = process.read_clocks(self.queue.now_ms);
        let result = inputs
            .into_iter()
            .try_for_each(|input| process.core.handle_input(now, input));
        match result.and_then(|()| process.core.poll_actions(now)) {
            Ok(actions) => self.submit_task(
                index,
                ThreadPool::Core,
                BASE_NS,
                Some(TaskResult::Turn(actions)),
            ),
            Err(error) => self.handle_fatal_error(index, &error)?,
        }
        Ok(())
    }

    fn finish_turn(&mut self, index: usize, actions: Vec<Action>) -> Result<(), Violation> {
        let host = self.get_host(index);
        host.is_turn_running = false;
        if !host.inputs.is_empty() || !host.readable_links.is_empty() {
            self.schedule_poll(index, self.queue.now_ms);
        }
        self.perform_actions(index, actions)?;
        let byte_counts = std::mem::take(&mut self.get_host(index).uncharged_frames);
        if !byte_counts.is_empty() {
            byte_counts
                .into_iter()
                .for_each(|byte_count| self.meter.charge_message(byte_count));
            self.submit_task(index, ThreadPool::Core, 0, None);
        }
        if let cost_ns @ 1.. = std::mem::take(&mut self.get_host(index).uncharged_packet_ns) {
            self.submit_task(index, ThreadPool::Network, cost_ns, None);
        }
        Ok(())
    }

    pub(super) fn submit_job(&mut self, index: usize, job: Job<Completion>) {
        let (queue, hardware) = (job.queue, self.get_resources().hardware);
        let completion = Box::new(job.run());
        let (mut cost_ns, mut disk_ms) = (BASE_NS, 0);
        if matches!(queue, Queue::Log | Queue::SignedBlock) {
            disk_ms = self
                .rng
                .random_range(hardware.sync_ms / 2..=hardware.sync_ms * 3 / 2);
            let (now_ms, host) = (self.queue.now_ms, self.get_host(index));
            disk_ms += host.sync_delay_ms + host.disk_busy_until_ms.saturating_sub(now_ms);
        }
        if queue == Queue::Log {
            let byte_count = std::mem::take(&mut self.get_host(index).unlogged_bytes);
            cost_ns += byte_count * LOG_BYTE_NS;
            disk_ms += byte_count / (hardware.disk_megabytes_per_second * 1_000);
        } else if queue == Queue::Execute {
            self.charge_executed_blocks(index);
        }
        self.submit_task(
            index,
            ThreadPool::Jobs(queue),
            cost_ns,
            Some(TaskResult::Job {
                completion,
                disk_ms,
            }),
        );
    }

    fn charge_executed_blocks(&mut self, index: usize) {
        let ledger = self.machines[index]
            .get_process()
            .core
            .get_frontend()
            .get_ledger();
        let digests = ledger.map_or(Vec::new(), |ledger| ledger.get_recent_digests());
        let height = digests.last().map(|digest| digest.record.height);
        let charged_height =
            std::mem::replace(&mut self.get_host(index).charged_height, height).or(height);
        let request_ns = self.get_host(index).execution_ns;
        let records = digests.iter().rev().map(|digest| digest.record);
        for record in records.take_while(|record| Some(record.height) > charged_height) {
            self.meter.charge_execution(record.results.size, request_ns);
        }
    }

    /// Charges the machine at `index` for the part of a snapshot that one `fsync` writes.
    pub(super) fn charge_snapshot_part(&mut self, index: usize) {
        let (now_ms, hardware) = (self.queue.now_ms, self.get_resources().hardware);
        let megabytes = hardware.snapshot_sync_megabytes;
        let busy_until_ms = &mut self.get_host(index).disk_busy_until_ms;
        *busy_until_ms =
            now_ms.max(*busy_until_ms) + megabytes * 1_000 / hardware.disk_megabytes_per_second;
        let cost_ns = megabytes * 1_000_000 * SNAPSHOT_BYTE_NS;
        self.submit_task(index, ThreadPool::Jobs(Queue::Background), cost_ns, None);
    }

    /// Charges the HTTP thread at `index` for one client's call.
    pub(super) fn charge_call(&mut self, index: usize, is_admitted: bool) {
        if let Some(resources) = &self.resources {
            self.meter.take_total_ns();
            let hardware = resources.hardware;
            let packet_ns = u64::from(!hardware.has_network_core) * hardware.packet_ns;
            self.meter.charge_call(is_admitted, packet_ns);
            self.submit_task(index, ThreadPool::Http, 0, None);
        }
    }
}
