//! Faults of processes and disks. `ByzantineCore` runs the faults of the peer protocol.

use rand::{RngExt, seq::IteratorRandom};
use vidalia_types::OperatorId;

use super::{Cluster, divergence::alter_log, events::Event, machine::Machine};
use crate::{ApiForgery, DisturbanceKind, FaultKind, OperatorSet, PowerLossTrigger, Violation};

impl Cluster<'_> {
    /// Schedules every fault of the scenario, counting from now.
    pub(super) fn schedule_faults(&mut self) {
        let start_ms = self.queue.now_ms;
        for (index, fault) in self.scenario.plan.faults.iter().enumerate() {
            if let FaultKind::OldDisk { snapshot_at_ms } = fault.kind {
                self.queue
                    .schedule_event(start_ms + snapshot_at_ms, Event::CopyDisks(index));
            }
            self.queue
                .schedule_event(start_ms + fault.at_ms, Event::StartFault(index));
            if let Some(until_ms) = fault.until_ms {
                self.queue
                    .schedule_event(start_ms + until_ms, Event::EndFault(index));
            }
        }
        for (index, disturbance) in self.scenario.disturbances.iter().enumerate() {
            self.queue
                .schedule_event(start_ms + disturbance.at_ms, Event::StartDisturbance(index));
            self.queue.schedule_event(
                start_ms.saturating_add(disturbance.until_ms),
                Event::EndDisturbance(index),
            );
        }
    }

    /// Returns the disturbances that apply to `operator` now.
    pub(super) fn list_disturbances(&self, operator: OperatorId) -> Vec<DisturbanceKind> {
        let Some(elapsed_ms) = self.get_elapsed_ms() else {
            return Vec::new();
        };
        let active = self.scenario.disturbances.iter().filter(|disturbance| {
            (disturbance.at_ms..disturbance.until_ms).contains(&elapsed_ms)
                && disturbance.operators.contains(&operator)
        });
        active.map(|disturbance| disturbance.kind).collect()
    }

    /// Returns the indices of the first instances of `operators`, which are their ids.
    fn list_machines(operators: &OperatorSet) -> impl Iterator<Item = usize> {
        operators.iter().map(|operator| operator.0.into())
    }

    pub(super) fn copy_disks(&mut self, fault_index: usize) {
        for index in Self::list_machines(&self.scenario.plan.faults[fault_index].operators) {
            self.old_disks.insert(
                (fault_index, index),
                self.machines[index].disks.copy_files(),
            );
        }
    }

    pub(super) fn start_fault(&mut self, fault_index: usize) {
        let fault = &self.scenario.plan.faults[fault_index];
        tracing::warn!(?fault, "fault starts");
        if matches!(fault.kind, FaultKind::LyingToClients(lie) if !ApiForgery::BLOCK_LIES.contains(&lie))
        {
            // Whatever the other lie, the client gets no acknowledgment from such an operator.
            let operators = fault.operators.iter().filter(|_| self.resources.is_some());
            self.writes.dropping_operators.extend(operators);
        }
        if fault.kind.is_byzantine() {
            return;
        }
        if fault.kind == FaultKind::Replace {
            let added = fault
                .operators
                .iter()
                .map(|_| self.create_newcomer())
                .collect();
            return self.propose_membership(&added, &fault.operators);
        }
        for index in Self::list_machines(&fault.operators) {
            let machine = &mut self.machines[index];
            match fault.kind {
                FaultKind::Pause => machine.pause_count += 1,
                FaultKind::Slow {
                    cpu_fraction,
                    fsync_delay_ms,
                } if let Some(resources) = &mut self.resources => {
                    let used_millicores = resources.get_usage(index).0 / fault.at_ms.max(1) / 1_000;
                    #[expect(clippy::float_arithmetic, reason = "one product is deterministic")]
                    let millicores = (used_millicores as f64 * cpu_fraction) as u64;
                    resources.throttle_host(index, millicores, fsync_delay_ms);
                }
                FaultKind::Kill
                | FaultKind::Wipe
                | FaultKind::OldDisk { .. }
                | FaultKind::CorruptDisk { .. } => {
                    machine.stop_process();
                }
                _ => {}
            }
        }
    }

    pub(super) fn end_fault(&mut self, fault_index: usize) -> Result<(), Violation> {
        let fault = &self.scenario.plan.faults[fault_index];
        tracing::warn!(?fault, "fault ends");
        for index in Self::list_machines(&fault.operators) {
            let disks = &mut self.machines[index].disks;
            match fault.kind {
                FaultKind::Kill => {}
                FaultKind::Wipe => disks.wipe_data(),
                FaultKind::OldDisk { .. } => {
                    let backup = (self.old_disks.remove(&(fault_index, index)))
                        .expect("snapshot_at_ms is not after until_ms");
                    // The old witness, as in a snapshot of the memory; the current one; or none.
                    match (
                        self.scenario.trusts_disks,
                        (self.scenario.seed + index as u64) % 2,
                    ) {
                        (true, _) => *disks = backup,
                        (false, 0) => disks.restore_files(backup),
                        (false, _) => {
                            disks.restore_files(backup);
                            disks.lose_witness();
                        }
                    }
                }
                FaultKind::CorruptDisk { flipped_bit_count } => {
                    self.flip_bits(index, flipped_bit_count)
                }
                FaultKind::Slow { .. } if let Some(resources) = &mut self.resources => {
                    resources.throttle_host(index, resources.hardware.cpu_millicores, 0);
                    continue;
                }
                FaultKind::LyingToClients(_) => {
                    (self.writes.dropping_operators).remove(&self.machines[index].operator);
                    continue;
                }
                FaultKind::Pause => {
                    self.resume_process(index);
                    continue;
                }
                _ => continue,
            }
            self.machines[index].stop_count -= 1;
            self.try_start_process(index)?;
        }
        Ok(())
    }

    fn flip_bits(&mut self, index: usize, bit_count: u32) {
        for _ in 0..bit_count {
            let directory = self.machines[index]
                .disks
                .iterate_public()
                .choose(&mut self.rng);
            directory
                .expect("there is a data directory")
                .flip_random_bits(self.rng.random(), 1);
        }
    }

    pub(super) fn resume_process(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        machine.pause_count -= 1;
        let backlog = machine
            .process
            .as_mut()
            .map(|process| std::mem::take(&mut process.backlog));
        for event in backlog.unwrap_or_default() {
            self.schedule_machine_event(index, 0, event);
        }
    }

    pub(super) fn start_disturbance(&mut self, disturbance_index: usize) -> Result<(), Violation> {
        let disturbance = &self.scenario.disturbances[disturbance_index];
        tracing::warn!(?disturbance, "disturbance starts");
        for index in Self::list_machines(&disturbance.operators) {
            match disturbance.kind {
                DisturbanceKind::PowerLoss(trigger) => self.arm_trigger(index, trigger)?,
                DisturbanceKind::BitRot { flipped_bit_count } => {
                    self.flip_bits(index, flipped_bit_count)
                }
                DisturbanceKind::WrongRoot => self.machines[index].stop_process(),
                DisturbanceKind::Twin => {
                    let original = &self.machines[index];
                    self.machines.push(Machine {
                        is_twin: true,
                        ..Machine::new(original.operator, original.disks.copy_files())
                    });
                    self.try_start_process(self.machines.len() - 1)?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    pub(super) fn end_disturbance(&mut self, disturbance_index: usize) -> Result<(), Violation> {
        let disturbance = &self.scenario.disturbances[disturbance_index];
        tracing::warn!(?disturbance, "disturbance ends");
        match disturbance.kind {
            DisturbanceKind::PowerLoss(_) | DisturbanceKind::WrongRoot => {
                for index in Self::list_machines(&disturbance.operators) {
                    self.fire_trigger(index)?;
                    if disturbance.kind == DisturbanceKind::WrongRoot {
                        alter_log(&self.machines[index].disks, self.checker.registry_id)
                            .expect("no write fault is armed");
                    }
                    self.machines[index].stop_count -= 1;
                    self.try_start_process(index)?;
                }
            }
            DisturbanceKind::Twin => {
                let twins = self.machines.iter_mut().filter(|machine| machine.is_twin);
                twins.for_each(|machine| machine.process = None);
            }
            _ => {}
        }
        Ok(())
    }

    /// The process runs on until `trigger` fires, and does not restart before the disturbance ends.
    fn arm_trigger(&mut self, index: usize, trigger: PowerLossTrigger) -> Result<(), Violation> {
        self.fire_trigger(index)?;
        let machine = &mut self.machines[index];
        (machine.trigger, machine.stop_count) = (Some(trigger), machine.stop_count + 1);
        match trigger {
            PowerLossTrigger::Immediate => return self.fire_trigger(index),
            PowerLossTrigger::AfterWrites(count) => {
                let directories = machine.disks.iterate_all();
                directories.for_each(|directory| {
                    directory.fail_after(Some(self.rng.random_range(0..=count)))
                });
            }
            PowerLossTrigger::AfterVote | PowerLossTrigger::AfterShare => {}
        }
        Ok(())
    }

    /// Cuts the power of the machine at `index` if a trigger is armed.
    pub(super) fn fire_trigger(&mut self, index: usize) -> Result<(), Violation> {
        let machine = &mut self.machines[index];
        if machine.trigger.take().is_none() {
            return Ok(());
        }
        tracing::warn!(operator = machine.operator.0, "power loss");
        machine.process = None;
        machine
            .disks
            .iterate_all()
            .for_each(|directory| directory.lose_power(self.rng.random()));
        machine.disks.lose_witness();
        self.checker
            .check_durability(machine.operator, &machine.disks)?;
        if self.scenario.trusts_disks {
            (self.accept_secrets(self.machines[index].operator))
                .expect("no fault damages the secrets");
        }
        Ok(())
    }
}
