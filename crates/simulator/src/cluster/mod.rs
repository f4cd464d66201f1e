//! One simulation run: warm-up, load with faults, and a healthy phase.

mod block_reads;
mod block_serving;
mod clerks;
mod client_state;
mod clients;
mod deals;
mod divergence;
mod driver;
mod events;
mod filter;
mod founding;
pub(crate) mod image;
mod injection;
mod load;
mod machine;
mod membership;
mod membership_change;
mod network;
mod reboots;
mod registrar;
mod resources;
mod restart;
mod run;
mod script;
mod settling;
mod verifiers;
mod writes;

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hasher},
    rc::Rc,
    sync::{Arc, OnceLock},
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_governance::Governance;
use vidalia_replica::{Frontend, Status};
use vidalia_types::{Genesis, OperatorId, Period, ProtocolVersion, View, limits::PERIOD_MS};

pub(crate) use self::image::TEST_STATE;
pub use self::{
    client_state::CallCounts,
    filter::{Delivery, Envelope},
    load::run_load_test,
    machine::Disks,
    network::get_delay_ms,
    run::{SimulationError, run_scenario},
};
use self::{
    client_state::{BlockReaders, Writes},
    events::{Event, EventQueue},
    filter::MessageFilter,
    image::Image,
    machine::Machine,
    membership_change::MembershipChange,
    resources::Resources,
};
use crate::{
    FaultPlan, Property, Scenario, Violation,
    checker::{Checker, Timeliness},
    cost::CostMeter,
};

const TICK_INTERVAL_MS: u64 = 100;
/// Longest time to found a registry, to restart it, or to settle after the last fault.
const SETTLE_TIMEOUT_MS: u64 = 30_000;

/// What a run that kept every promise did.
#[derive(Clone, Debug, Default)]
pub struct RunReport {
    /// A hash of the time of every event and the bytes of every message.
    pub trace_hash: u64,
    pub event_count: u64,
    pub duration_ms: u64,
    pub request_count: u64,
    pub acknowledgment_count: u64,
    pub proof_count: u64,
    /// Verified block proofs, and those among them by nonce and with an acknowledgment.
    pub block_proof_count: u64,
    pub nonce_proof_count: u64,
    pub combined_proof_count: u64,
    /// The locks, expired locks, withdrawals and commits of deals.
    pub deal_counts: [usize; 4],
    /// The legs that delegates have signed, the holds, their lifts, their other ends, and the rekeys.
    pub authority_counts: [usize; 5],
    /// Tickets that were issued without a condition, at its `first_serial`, and at a later serial.
    pub ticket_counts: [usize; 3],
    /// The longest time from a request's creation to its acknowledgment, outages included.
    pub max_acknowledgment_ms: u64,
    /// The longest lag of a period to which promise 5 applied, at the slowest honest operator.
    pub max_lag_ms: u64,
    /// Whether a faulty operator led during a leader fault.
    pub has_faulty_leader: bool,
    /// Whether a running operator ended in a committee with other members than the founders.
    pub has_changed_members: bool,
    pub start_unix_ms: u64,
    /// The leader at the start of the load, then its successors.
    pub initial_leaders: Vec<OperatorId>,
    /// For each period that was the latest one signed, when it was first seen after the start.
    pub checkpoint_times_ms: BTreeMap<Period, u64>,
    /// For each operator, the times after the start at which it executed committed blocks.
    pub execution_times_ms: BTreeMap<OperatorId, Vec<u64>>,
    /// The status of each running operator at the start of the load, and at the end of the run.
    pub initial_statuses: BTreeMap<OperatorId, Arc<Status>>,
    pub statuses: BTreeMap<OperatorId, Arc<Status>>,
}

/// Simulated operators, their network and their clients. A machine's index is its operator's id.
pub struct Cluster<'a> {
    scenario: &'a Scenario,
    plan: Arc<FaultPlan>,
    genesis: Arc<Genesis>,
    rng: ChaCha8Rng,
    queue: EventQueue,
    /// The start of the load, from which the scenario's times count.
    start_unix_ms: Arc<OnceLock<u64>>,
    /// The first instance of an operator is at the index of its id.
    machines: Vec<Machine>,
    /// Copies for `FaultKind::OldDisk`, by the indices of the fault and the machine.
    old_disks: BTreeMap<(usize, usize), Disks>,
    replayable: Vec<Rc<[u8]>>,
    membership_change: Option<MembershipChange>,
    filter: Option<MessageFilter<'a>>,
    /// Clients create requests until this time after the start.
    load_ms: u64,
    /// The largest forward step of a wall clock that was small enough for its operator to follow.
    followed_step_ms: u64,
    /// The time since which no running operator has had a clock error.
    clocks_corrected_at_ms: Option<u64>,
    /// A quorum has started with a future clock, and no restart has reset block time yet.
    expects_future_periods: bool,
    /// Whether processes set `Block::activates`, unlike those of release 0.2.0 and earlier.
    is_upgraded: bool,
    live_fetch: Option<client_state::LiveFetch>,
    writes: Writes,
    readers: BlockReaders,
    /// Cores are polled at multiples of this, which makes a run cheaper if it exceeds 1.
    poll_interval_ms: u64,
    /// Set if the scenario has `hardware`.
    resources: Option<Resources>,
    meter: Arc<CostMeter>,
    checker: Checker,
    trace: DefaultHasher,
    report: RunReport,
}

impl<'a> Cluster<'a> {
    /// Starts every operator from `image`, at a random phase of the period.
    fn start(scenario: &'a Scenario, image: &Image) -> Result<Self, Violation> {
        let machines = (0..)
            .zip(&image.disks)
            .map(|(id, disks)| Machine::new(OperatorId(id), disks.copy_files()));
        let meter = Arc::new(CostMeter::new(scenario.setup));
        let mut cluster = Self {
            checker: Checker::new(scenario, &image.genesis, meter.clone()),
            meter,
            resources: scenario
                .hardware
                .map(|hardware| Resources::new(hardware, image.disks.len())),
            writes: Writes::default(),
            readers: BlockReaders::new(scenario.seed),
            poll_interval_ms: 1,
            scenario,
            plan: Arc::new(scenario.plan.clone()),
            genesis: image.genesis.clone(),
            rng: ChaCha8Rng::seed_from_u64(scenario.seed),
            queue: EventQueue::default(),
            start_unix_ms: Arc::default(),
            machines: machines.collect(),
            old_disks: BTreeMap::new(),
            replayable: Vec::new(),
            membership_change: None,
            filter: None,
            load_ms: scenario.load_ms,
            followed_step_ms: 0,
            clocks_corrected_at_ms: None,
            expects_future_periods: false,
            is_upgraded: scenario.setup.is_upgraded_at_founding
                || scenario.setup.protocol_version >= ProtocolVersion::V4,
            live_fetch: None,
            trace: DefaultHasher::new(),
            report: RunReport::default(),
        };
        cluster.queue.now_ms = image.unix_ms + cluster.rng.random_range(0..PERIOD_MS);
        cluster.queue.schedule_event(0, Event::Tick);
        (0..cluster.machines.len()).try_for_each(|index| cluster.try_start_process(index))?;
        Ok(cluster)
    }

    pub(crate) fn get_elapsed_ms(&self) -> Option<u64> {
        self.start_unix_ms
            .get()
            .map(|start_ms| self.queue.now_ms - start_ms)
    }

    /// Returns the start of the load.
    fn begin_load(&mut self) -> Result<u64, Violation> {
        if !self.scenario.includes_key_generation {
            self.run_until_signing()?;
        }
        let start_ms = *self.start_unix_ms.get_or_init(|| self.queue.now_ms);
        (self.report.start_unix_ms, self.report.initial_statuses) =
            (start_ms, self.collect_statuses());
        self.report.initial_leaders = self.list_leaders().unwrap_or_default();
        self.schedule_faults();
        Ok(start_ms)
    }

    /// Runs clients and administrators for one tick.
    fn advance_users(&mut self) -> Result<(), Violation> {
        self.advance_clients(
            self.get_elapsed_ms()
                .is_some_and(|elapsed_ms| elapsed_ms < self.load_ms),
        )?;
        self.confirm_enough_members();
        self.send_introductions();
        self.advance_appointment()?;
        self.advance_membership()
    }

    fn run_phases(&mut self) -> Result<(), Violation> {
        let start_ms = self.begin_load()?;
        let mut timeliness = Timeliness::new(self.scenario, start_ms);
        let last_fault_ms = start_ms + self.scenario.get_last_change_ms();
        loop {
            self.run_until_tick()?;
            self.check_request_deadlines()?;
            self.advance_users()?;
            let now_ms = self.queue.now_ms;
            if (last_fault_ms..last_fault_ms + TICK_INTERVAL_MS).contains(&now_ms) {
                self.probe_every_lane()?;
            }
            if let Some(period) = self.checker.get_latest_period() {
                self.report
                    .checkpoint_times_ms
                    .entry(period)
                    .or_insert(now_ms - start_ms);
            }
            timeliness.check_periods(now_ms, |operator| self.get_frontend(operator))?;
            let unmet_condition = if now_ms < last_fault_ms {
                continue;
            } else if timeliness.is_steady_after(last_fault_ms) {
                self.find_unmet_condition()
            } else {
                Some("periods are late".to_owned())
            };
            match unmet_condition {
                None => {
                    self.report.max_lag_ms = timeliness.max_lag_ms;
                    return self.check_history();
                }
                Some(unmet_condition) => self.check_timeout(last_fault_ms, &unmet_condition)?,
            }
        }
    }

    /// Handles events up to the next tick, and shows every operator to the checker.
    fn run_until_tick(&mut self) -> Result<(), Violation> {
        loop {
            let event = self.queue.pop_event();
            self.trace.write_u64(self.queue.now_ms);
            // The checker verifies with the operators' scheme, which must cost them nothing.
            self.meter.take_total_ns();
            match event {
                Event::Machine {
                    index,
                    boot_count,
                    event,
                } => self.handle_machine_event(index, boot_count, event)?,
                Event::StartFault(index) => self.start_fault(index),
                Event::EndFault(index) => self.end_fault(index)?,
                Event::CopyDisks(index) => self.copy_disks(index),
                Event::StartDisturbance(index) => self.start_disturbance(index)?,
                Event::EndDisturbance(index) => self.end_disturbance(index)?,
                Event::Write(event) => self.handle_write_event(event)?,
                Event::Read(event) => self.handle_read_event(event)?,
                Event::Submit { index, bytes } => _ = self.submit_request(index, &bytes)?,
                Event::SnapshotPart(index) => self.charge_snapshot_part(index),
                Event::Freeze(index) => self.machines[index].pause_count += 1,
                Event::Resume(index) => {
                    self.resume_process(index);
                    self.serve_calls(index)?
                }
                Event::Tick => break,
            }
        }
        self.queue
            .schedule_event(self.queue.now_ms + TICK_INTERVAL_MS, Event::Tick);
        for machine in &self.machines {
            if let Some((frontend, process)) = machine.get_frontend().zip(machine.process.as_ref())
            {
                self.report.has_faulty_leader |= process.core.get_report().has_led();
                self.checker.observe_operator(machine.operator, &frontend)?;
            }
        }
        (0..self.machines.len()).try_for_each(|index| self.serve_calls(index))
    }

    /// Returns the current leader and its successors, as operator 0 knows them.
    fn list_leaders(&self) -> Option<Vec<OperatorId>> {
        let frontend = self.get_frontend(OperatorId(0))?;
        let (view, governance) = (
            frontend.get_status().consensus.as_ref()?.view,
            frontend.get_governance()?,
        );
        let schedule = governance.get_leader_schedule();
        Some(
            (view.0..)
                .take(schedule.order.len())
                .map(|view| schedule.get_leader(View(view)))
                .collect(),
        )
    }

    fn collect_statuses(&self) -> BTreeMap<OperatorId, Arc<Status>> {
        let frontends = self
            .machines
            .iter()
            .filter_map(|machine| Some((machine.operator, machine.get_frontend()?)));
        frontends
            .map(|(operator, frontend)| (operator, frontend.get_status()))
            .collect()
    }

    /// Runs without faults until every operator signs and has executed a block since the start.
    fn run_until_signing(&mut self) -> Result<(), Violation> {
        let boot_ms = self.queue.now_ms;
        loop {
            self.run_until_tick()?;
            if self
                .collect_statuses()
                .values()
                .all(|status| status.signing && status.block_timestamp_ms > boot_ms)
            {
                return Ok(());
            }
            self.check_timeout(boot_ms, "not every operator signs")?;
        }
    }

    fn check_timeout(&self, since_ms: u64, unmet_condition: &str) -> Result<(), Violation> {
        if self.queue.now_ms < since_ms + SETTLE_TIMEOUT_MS {
            return Ok(());
        }
        tracing::error!(statuses = ?self.collect_statuses(), "timeout");
        Err(Property::Recovery.build_violation(format!(
            "after {SETTLE_TIMEOUT_MS} ms of health, {unmet_condition}"
        )))
    }

    pub fn describe_operators(&self) -> String {
        let describe = |status: Arc<Status>| {
            format!(
                "{}: height {}, key epoch {}, {:?}",
                status.operator, status.height, status.key_epoch, status.restrictions
            )
        };
        Vec::from_iter(self.collect_statuses().into_values().map(describe)).join("; ")
    }

    /// Returns `None` while `operator` is stopped or paused.
    pub fn get_frontend(&self, operator: OperatorId) -> Option<Frontend> {
        self.machines[usize::from(operator.0)].get_frontend()
    }

    pub fn get_governance(&self, operator: OperatorId) -> Option<Arc<Governance>> {
        self.get_frontend(operator)?.get_governance()
    }

    fn has_changed_members(&self) -> bool {
        let founders = (0..self.scenario.setup.operator_count).map(OperatorId);
        (0..self.machines.len() as u16)
            .filter_map(|id| self.get_governance(OperatorId(id)))
            .any(|governance| {
                let members = governance.get_committee().members.iter();
                members.map(|member| member.id).ne(founders.clone())
            })
    }

    pub(crate) fn into_report(self) -> RunReport {
        RunReport {
            has_changed_members: self.has_changed_members(),
            trace_hash: self.trace.finish(),
            deal_counts: self.checker.count_deal_phases(),
            ticket_counts: self.checker.get_model().tickets.counts,
            authority_counts: self.checker.get_authorities().state.counts,
            event_count: self.queue.event_count,
            duration_ms: self.get_elapsed_ms().unwrap_or_default(),
            statuses: self.collect_statuses(),
            ..self.report
        }
    }
}
