//! Applies the process and disk faults of a plan when they are due.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Context, Result};
use rayon::prelude::*;
use rustix::process::Signal;
use vidalia_node::config::Config;
use vidalia_simulator::FaultPlan;
use vidalia_types::OperatorId;

use super::{
    disk::Disk,
    throttle::Throttle,
    timeline::{DiskFault, ProcessAction, list_process_actions},
};
use crate::usage::read_cpu_time;

/// The processes of one or more operators, named as in the fault file. An action that does not
/// apply, such as a signal to an operator that is down, does nothing.
pub trait Processes {
    fn load_config(&self, operator: OperatorId) -> Result<Config>;
    fn get_pid(&self, operator: OperatorId) -> Option<u32>;
    fn start_operator(&mut self, operator: OperatorId) -> Result<()>;
    fn signal_operator(&self, operator: OperatorId, signal: Signal) -> Result<()>;
    /// Sends SIGKILL and waits until the processes have ended.
    fn kill_operators(&mut self, operators: &[OperatorId]) -> Result<()>;
}

pub struct Injector {
    /// Each action with its time and its operators, in order.
    actions: VecDeque<(u64, ProcessAction, Vec<OperatorId>)>,
    paused: Vec<OperatorId>,
    throttles: BTreeMap<OperatorId, Throttle>,
}

impl Injector {
    pub fn new(plan: &FaultPlan, operators: impl IntoIterator<Item = OperatorId>) -> Self {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for operator in operators {
            for timed_action in list_process_actions(plan, operator) {
                groups.entry(timed_action).or_default().push(operator);
            }
        }
        let actions = groups
            .into_iter()
            .map(|((at_ms, action), operators)| (at_ms, action, operators));
        Self {
            actions: actions.collect(),
            paused: Vec::new(),
            throttles: BTreeMap::new(),
        }
    }

    pub fn is_finished(&self) -> bool {
        self.actions.is_empty()
    }

    /// Applies the actions that are due `elapsed_ms` after the start of the load.
    pub fn apply_due_actions(
        &mut self,
        elapsed_ms: u64,
        processes: &mut impl Processes,
    ) -> Result<()> {
        while let Some((at_ms, action, operators)) = self
            .actions
            .pop_front_if(|(at_ms, ..)| *at_ms <= elapsed_ms)
        {
            eprintln!(
                "at {at_ms} ms: {action:?} for {} operators",
                operators.len()
            );
            self.apply_action(action, &operators, processes)
                .with_context(|| format!("cannot apply {action:?} at {at_ms} ms"))?;
        }
        for (operator, throttle) in &mut self.throttles {
            if let Some(cpu_time) = processes.get_pid(*operator).and_then(read_cpu_time) {
                let may_run =
                    throttle.record_sample(elapsed_ms, cpu_time) && !self.paused.contains(operator);
                processes.signal_operator(
                    *operator,
                    if may_run { Signal::CONT } else { Signal::STOP },
                )?;
            }
        }
        Ok(())
    }

    fn resume_unpaused(&self, processes: &impl Processes, operators: &[OperatorId]) -> Result<()> {
        let mut running = operators.to_vec();
        running.retain(|operator| !self.paused.contains(operator));
        signal_operators(processes, &running, Signal::CONT)
    }

    fn apply_action(
        &mut self,
        action: ProcessAction,
        operators: &[OperatorId],
        processes: &mut impl Processes,
    ) -> Result<()> {
        match action {
            ProcessAction::Pause => {
                self.paused.extend(operators);
                signal_operators(processes, operators, Signal::STOP)
            }
            ProcessAction::StartThrottle { cpu_permille } => {
                let create_throttle = |operator: &OperatorId| {
                    (*operator, Throttle::new(f64::from(cpu_permille) / 1e3))
                };
                self.throttles.extend(operators.iter().map(create_throttle));
                Ok(())
            }
            ProcessAction::EndThrottle => {
                self.throttles
                    .retain(|operator, _| !operators.contains(operator));
                self.resume_unpaused(processes, operators)
            }
            ProcessAction::Resume => {
                self.paused.retain(|operator| !operators.contains(operator));
                signal_operators(processes, operators, Signal::CONT)
            }
            ProcessAction::Start => start_operators(processes, operators),
            ProcessAction::SaveDisk { snapshot_at_ms } => {
                // The copy of a stopped process is what a crash at this moment would leave.
                signal_operators(processes, operators, Signal::STOP)?;
                change_disks(processes, operators, |disk, _| {
                    disk.save_copy(snapshot_at_ms)
                })?;
                self.resume_unpaused(processes, operators)
            }
            ProcessAction::RemoveSavedDisk { snapshot_at_ms } => {
                change_disks(processes, operators, |disk, _| {
                    disk.remove_copy(snapshot_at_ms)
                })
            }
            ProcessAction::Kill {
                disk_fault,
                should_restart,
            } => {
                processes.kill_operators(operators)?;
                if let Some(fault) = disk_fault {
                    change_disks(processes, operators, |disk, operator| {
                        damage_disk(disk, operator, fault)
                    })?;
                }
                start_operators(processes, if should_restart { operators } else { &[] })
            }
        }
    }
}

fn signal_operators(
    processes: &impl Processes,
    operators: &[OperatorId],
    signal: Signal,
) -> Result<()> {
    (operators.iter()).try_for_each(|operator| processes.signal_operator(*operator, signal))
}

fn start_operators(processes: &mut impl Processes, operators: &[OperatorId]) -> Result<()> {
    (operators.iter()).try_for_each(|operator| processes.start_operator(*operator))
}

fn change_disks(
    processes: &impl Processes,
    operators: &[OperatorId],
    change_disk: impl Fn(&Disk, OperatorId) -> std::io::Result<()> + Sync,
) -> Result<()> {
    let configs = operators
        .iter()
        .map(|operator| processes.load_config(*operator));
    let configs = configs.collect::<Result<Vec<_>>>()?;
    Ok((configs.par_iter())
        .try_for_each(|config| change_disk(&Disk::from_config(config), config.operator))?)
}

fn damage_disk(disk: &Disk, operator: OperatorId, fault: DiskFault) -> std::io::Result<()> {
    match fault {
        DiskFault::Wipe => disk.wipe_data(),
        DiskFault::Restore { snapshot_at_ms } => disk.restore_copy(snapshot_at_ms),
        DiskFault::FlipBits { bit_count } => {
            let paths = disk.flip_bits(bit_count, operator.0.into())?;
            let names: Vec<_> = paths.iter().filter_map(|path| path.file_name()).collect();
            eprintln!("operator {operator} has flipped bits in {names:?}");
            Ok(())
        }
    }
}
