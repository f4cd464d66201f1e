//! The simulated driver: starts processes, feeds their cores and carries out their actions.

use std::{collections::BTreeMap, sync::Arc};

use rand::RngExt;
use vidalia_checkpoint::Subject;
use vidalia_consensus::Body;
use vidalia_replica::{
    Action, Completion, Core, Environment, FatalError, Input, Message, Settings,
};
use vidalia_types::{Channel, Job, OperatorId, Queue, decode};

use super::{
    Cluster,
    events::{Event, MachineEvent},
    machine::Process,
};
use crate::{ByzantineCore, DisturbanceKind, OperatorSet, PowerLossTrigger, Property, Violation};

/// Returns whether sending `message` is the moment for `trigger`.
fn is_triggered(trigger: PowerLossTrigger, message: &Message) -> bool {
    match (trigger, message) {
        (PowerLossTrigger::AfterVote, Message::Consensus(message)) => {
            matches!(message.body, Body::Vote { .. })
        }
        (
            PowerLossTrigger::AfterShare,
            Message::Signing(vidalia_checkpoint::Message::Shares(shares)),
        ) => shares
            .iter()
            .any(|share| matches!(share.subject, Subject::Period(_))),
        _ => false,
    }
}

impl Cluster<'_> {
    pub(super) fn schedule_machine_event(
        &mut self,
        index: usize,
        delay_ms: u64,
        event: MachineEvent,
    ) {
        let boot_count = self.machines[index].boot_count;
        self.queue.schedule_event(
            self.queue.now_ms + delay_ms,
            Event::Machine {
                index,
                boot_count,
                event,
            },
        );
    }

    /// Starts the process at `index` unless it runs or a fault keeps it down.
    pub(super) fn try_start_process(&mut self, index: usize) -> Result<(), Violation> {
        let machine = &mut self.machines[index];
        if machine.process.is_some() || machine.stop_count > 0 {
            return Ok(());
        }
        let mut limits = self.scenario.limits;
        limits.chain.activates = self.is_upgraded;
        let environment = Environment {
            genesis: self.genesis.clone(),
            operator: machine.operator,
            scheme: self.checker.scheme.clone(),
            data: machine.disks.get_data(),
            bulk: machine.disks.get_bulk(),
            secrets: Arc::new(machine.disks.secrets.clone()),
            witness: machine.disks.witness.clone(),
            // All machines count their uptime in true time.
            uptime_ms: self.queue.now_ms,
            settings: Settings {
                should_prune_history: self.scenario.should_prune_history
                    || machine.settings.should_prune_history,
                limits,
                ..machine.settings.clone()
            },
            entropy: vidalia_crypto::EntropySource::Seeded(self.rng.random()),
        };
        let clock_error_ms = std::mem::take(&mut machine.start_clock_error_ms);
        let now = vidalia_types::Now {
            monotonic_ms: 0,
            unix_ms: self.queue.now_ms.saturating_add_signed(clock_error_ms),
        };
        match ByzantineCore::open(
            environment,
            now,
            self.plan.clone(),
            self.start_unix_ms.clone(),
        ) {
            Ok(core) => {
                machine.boot_count += 1;
                machine.process = Some(Process {
                    core: Box::new(core),
                    boot_unix_ms: self.queue.now_ms,
                    clock_error_ms,
                    peers: OperatorSet::new(),
                    former_peers: OperatorSet::new(),
                    introduction: None,
                    next_poll_ms: u64::MAX,
                    busy_until_ms: BTreeMap::new(),
                    throttled_until_ms: BTreeMap::new(),
                    backlog: Vec::new(),
                });
                self.checker.record_start(machine.operator);
                if let Some(resources) = &mut self.resources {
                    resources.reset_host(index);
                }
                self.schedule_poll(index, self.queue.now_ms);
                Ok(())
            }
            Err(error) => self.handle_fatal_error(index, &error),
        }
    }

    /// Only a write that a power loss interrupts may end a process.
    pub(super) fn handle_fatal_error(
        &mut self,
        index: usize,
        error: &FatalError,
    ) -> Result<(), Violation> {
        let machine = &mut self.machines[index];
        if let Some(PowerLossTrigger::AfterWrites(_)) = machine.trigger {
            return self.fire_trigger(index);
        }
        Err(Property::Operation
            .build_violation(format!("operator {} ended with: {error}", machine.operator)))
    }

    pub(super) fn schedule_poll(&mut self, index: usize, at_ms: u64) {
        let at_ms = at_ms
            .checked_next_multiple_of(self.poll_interval_ms)
            .unwrap_or(at_ms);
        if let Some(process) = self.machines[index]
            .process
            .as_mut()
            .filter(|process| at_ms < process.next_poll_ms)
        {
            process.next_poll_ms = at_ms;
            self.schedule_machine_event(index, at_ms - self.queue.now_ms, MachineEvent::Poll);
        }
    }

    pub(super) fn handle_machine_event(
        &mut self,
        index: usize,
        boot_count: u64,
        event: MachineEvent,
    ) -> Result<(), Violation> {
        let (machine, now_ms) = (&mut self.machines[index], self.queue.now_ms);
        let Some(process) = machine
            .process
            .as_mut()
            .filter(|_| machine.boot_count == boot_count)
        else {
            return Ok(());
        };
        if machine.pause_count > 0 {
            process.backlog.push(event);
            return Ok(());
        }
        let time_ms = self.start_unix_ms.get().map(|start_ms| now_ms - start_ms);
        let _span = tracing::error_span!("at", time_ms, operator = machine.operator.0).entered();
        match event {
            MachineEvent::Message { from, bytes } => match decode::<Message>(&bytes) {
                Ok(message)
                    if let Some(delay_ms) =
                        self.find_throttle_ms(index, from, message.get_channel()) =>
                {
                    self.schedule_machine_event(
                        index,
                        delay_ms,
                        MachineEvent::Message { from, bytes },
                    );
                    Ok(())
                }
                Ok(message) => self.deliver_input(index, Input::Message { from, message }),
                Err(_) => Ok(()),
            },
            MachineEvent::RunJob(job) => {
                if job.name == "execute_blocks" {
                    let times_ms = self.report.execution_times_ms.entry(machine.operator);
                    times_ms.or_default().extend(time_ms);
                }
                self.deliver_input(index, Input::Completion(job.run()))
            }
            MachineEvent::Completion(completion) => {
                self.deliver_input(index, Input::Completion(*completion))
            }
            MachineEvent::Poll if now_ms < process.next_poll_ms => Ok(()),
            MachineEvent::Poll if self.resources.is_some() => self.try_start_turn(index),
            MachineEvent::Poll => self.poll_core(index),
            MachineEvent::TaskEnd => self.finish_tasks(index),
            MachineEvent::Readable(key) => {
                self.record_readable_link(index, key);
                Ok(())
            }
            MachineEvent::Writable(key) => {
                self.flush_link(key);
                Ok(())
            }
        }
    }

    /// Returns for how long the process at `index` still leaves `channel` from `peer` unread.
    pub(super) fn find_throttle_ms(
        &self,
        index: usize,
        peer: OperatorId,
        channel: Channel,
    ) -> Option<u64> {
        let until_ms = *self.machines[index]
            .process
            .as_ref()?
            .throttled_until_ms
            .get(&peer)?;
        (channel == Channel::Lane && until_ms > self.queue.now_ms)
            .then(|| until_ms - self.queue.now_ms)
    }

    /// Passes `input` to the core, which is polled after all inputs of this millisecond.
    pub fn deliver_input(&mut self, index: usize, input: Input) -> Result<(), Violation> {
        let now_ms = self.queue.now_ms;
        let Some(process) = &mut self.machines[index].process else {
            return Ok(());
        };
        if let Some(resources) = &mut self.resources {
            resources.queue_input(index, input);
            self.schedule_poll(index, now_ms);
            return Ok(());
        }
        let result = process
            .core
            .handle_input(process.read_clocks(now_ms), input);
        self.schedule_poll(index, now_ms);
        result.or_else(|error| self.handle_fatal_error(index, &error))
    }

    fn poll_core(&mut self, index: usize) -> Result<(), Violation> {
        let process = self.machines[index].get_process();
        process.next_poll_ms = u64::MAX;
        match process
            .core
            .poll_actions(process.read_clocks(self.queue.now_ms))
        {
            Ok(actions) => self.perform_actions(index, actions),
            Err(error) => self.handle_fatal_error(index, &error),
        }
    }

    /// Carries out the result of one poll, and schedules the next.
    pub(super) fn perform_actions(
        &mut self,
        index: usize,
        actions: Vec<Action>,
    ) -> Result<(), Violation> {
        let (process, now_ms) = (self.machines[index].get_process(), self.queue.now_ms);
        let deadline_ms = process
            .boot_unix_ms
            .saturating_add(process.core.get_deadline_ms());
        self.schedule_poll(index, deadline_ms.max(now_ms + 1));
        for action in actions {
            match action {
                Action::Send { to, message } => {
                    self.send_message(index, to, &message)?;
                    if self.machines[index]
                        .trigger
                        .is_some_and(|trigger| is_triggered(trigger, &message))
                    {
                        return self.fire_trigger(index);
                    }
                }
                Action::Run(job) if self.is_skipped(&job) => {}
                Action::Run(job) if self.resources.is_some() => self.submit_job(index, job),
                Action::Run(job) => self.schedule_job(index, job),
                Action::SetPeers(peers) => {
                    let process = self.machines[index].get_process();
                    process.peers = peers.current.iter().map(|peer| peer.id).collect();
                    process.former_peers = peers.former.iter().map(|peer| peer.id).collect();
                }
                Action::SetIntroduction(proof) => {
                    let message = vidalia_replica::Message::Ancestry(
                        vidalia_sync::ProbeMessage::Committee(proof),
                    );
                    self.machines[index].get_process().introduction = Some(message);
                }
                Action::Throttle { peer, duration_ms } => {
                    let until_ms = self.machines[index]
                        .get_process()
                        .throttled_until_ms
                        .entry(peer)
                        .or_default();
                    *until_ms = (now_ms + duration_ms).max(*until_ms);
                }
                Action::PublishCheckpoint(checkpoint) => {
                    (self.checker).observe_publication(self.machines[index].operator, checkpoint)?
                }
                Action::Notify => self.notify_clients(index)?,
            }
        }
        Ok(())
    }

    fn notify_clients(&mut self, index: usize) -> Result<(), Violation> {
        let machine = &mut self.machines[index];
        if let Some(checkpoint) = machine
            .get_process()
            .core
            .get_frontend()
            .get_latest_checkpoint()
        {
            machine
                .checkpoint_times_ms
                .entry(checkpoint.period)
                .or_insert(self.queue.now_ms);
        }
        self.serve_calls(index)
    }

    /// A job takes effect all at once, at its end.
    fn schedule_job(&mut self, index: usize, job: Job<Completion>) {
        let mut max_duration_ms = match job.queue {
            Queue::Verify | Queue::Execute => 3,
            Queue::Log
            | Queue::SignedBlock
            | Queue::Secrets
            | Queue::Transfer
            | Queue::Archive
            | Queue::Escrow => 6,
            Queue::Background => 150,
        };
        for kind in self.list_disturbances(self.machines[index].operator) {
            if let DisturbanceKind::SlowJobs { max_delay_ms } = kind {
                max_duration_ms += max_delay_ms;
            }
        }
        let (now_ms, mut delay_ms) = (
            self.queue.now_ms,
            self.rng.random_range(0..=max_duration_ms),
        );
        if let (Queue::Log | Queue::Execute, Some(process)) =
            (job.queue, &mut self.machines[index].process)
        {
            let busy_until_ms = process.busy_until_ms.entry(job.queue).or_default();
            delay_ms += busy_until_ms.saturating_sub(now_ms);
            *busy_until_ms = now_ms + delay_ms;
        }
        self.schedule_machine_event(index, delay_ms, MachineEvent::RunJob(job));
    }
}
