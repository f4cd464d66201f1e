//! Adversarial schedules: random committee changes, outages and message policies, each drawn when
//! the previous one ends. The faulty operators then stop for good, and the honest ones must continue.

mod events;
mod interruption;
mod policy;
mod recovery;
mod restart;
mod substitution;

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, sync::Arc};

use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use vidalia_governance::Governance;
use vidalia_types::{OperatorId, ProtocolVersion, get_fault_limit};

use self::{interruption::Interruption, policy::Policy};
use crate::{
    ApiForgery, CatchUpForgery, Cluster, Disks, FaultKind, LaneMode, OperatorSet, RunReport,
    Scenario, Setup, SimulationError, Violation,
    generator::{choose_item, draw_limits},
};

/// From this seed on, every schedule proposes a change of members.
pub const FIRST_MEMBERSHIP_SEED: u64 = 1_000_000_000;
/// Bounds the ids of a run: the founders and the newcomers of all its changes.
const MAX_OPERATOR_ID: u16 = 24;
/// Longest wait for the trigger of a policy.
const TRIGGER_TIMEOUT_MS: u64 = 6_000;

/// Runs the adversarial schedule of `seed`.
pub fn run_schedule(seed: u64) -> Result<RunReport, SimulationError> {
    let build_error = |time_ms, violation| SimulationError {
        seed,
        time_ms,
        violation,
    };
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let scenario =
        draw_scenario(seed, &mut rng).map_err(|violation| build_error(None, violation))?;
    tracing::warn!(setup = ?scenario.setup, limits = ?scenario.limits, scenario.should_prune_history, "schedule starts");
    let cluster = Cluster::open(&scenario).map_err(|violation| build_error(None, violation))?;
    let governance = cluster
        .get_governance(OperatorId(0))
        .expect("every operator signs");
    let mut schedule = Schedule {
        faulty: scenario.faulty.clone(),
        operators: list_members(&governance),
        stopped: OperatorSet::new(),
        wiped: OperatorSet::new(),
        next_members: None,
        backups: BTreeMap::new(),
        remaining_ceremony_count: choose_item(&mut rng, &[0, 0, 1, 1, 1, 2]),
        governance,
        cluster,
        rng,
        reboot_rng: ChaCha8Rng::seed_from_u64(!seed),
    };
    match schedule
        .run_steps(seed >= FIRST_MEMBERSHIP_SEED)
        .and_then(|()| match seed % 5 {
            // Unless an event has upgraded the operators, a restart block activates version 4.
            3 => Ok(()),
            _ => schedule.upgrade_after_switch(),
        })
        .and_then(|()| schedule.check_recovery())
        .and_then(|()| match seed % 5 {
            3 => schedule.check_restarts(),
            _ => schedule.try_restore_many_backups(),
        }) {
        Ok(()) => Ok(schedule.cluster.into_report()),
        Err(violation) => Err(build_error(schedule.cluster.get_elapsed_ms(), violation)),
    }
}

/// Returns a scenario whose faulty operators include ids that only newcomers will have.
fn draw_scenario(seed: u64, rng: &mut ChaCha8Rng) -> Result<Scenario, Violation> {
    let founder_count = choose_item(rng, &[4, 4, 4, 4, 4, 5, 7]);
    let setup = Setup {
        key_seed: rng.random_range(0..5),
        protocol_version: if founder_count == 4 && rng.random_ratio(1, 4) {
            ProtocolVersion::V1
        } else if seed / 32 % 3 == 1 {
            [ProtocolVersion::V2, ProtocolVersion::V3][seed as usize % 2]
        } else {
            ProtocolVersion::NEWEST
        },
        ..Setup::for_seed(seed, founder_count)
    };
    let mut scenario = Scenario {
        should_prune_history: rng.random_ratio(1, 4),
        limits: draw_limits(rng),
        request_interval_ms: choose_item(rng, &[100, 300]),
        load_ms: u64::MAX,
        trusts_disks: false,
        block_lie: ApiForgery::draw_block_lie(seed),
        ..Scenario::new(seed, setup)
    };
    let leaders = Cluster::open(&scenario)?.into_report().initial_leaders;
    let faulty_count = get_fault_limit(founder_count.into()) - usize::from(rng.random_ratio(1, 8));
    let first_index =
        rng.random_range(0..=leaders.len() - faulty_count) * usize::from(rng.random::<bool>());
    scenario
        .faulty
        .extend(&leaders[first_index..][..faulty_count]);
    let newcomers = (founder_count..MAX_OPERATOR_ID).map(OperatorId);
    scenario
        .faulty
        .extend(newcomers.filter(|_| rng.random_ratio(1, 4)));
    for kind in [
        FaultKind::FaultyLane(LaneMode::SendToSubset),
        FaultKind::LyingToPeers(CatchUpForgery::FalseHeight),
        FaultKind::LyingToPeers(CatchUpForgery::CorruptOrStalledStateChunks),
    ] {
        if rng.random_ratio(1, 4) {
            scenario.add_fault(&scenario.faulty.clone(), 0, None, kind);
        }
    }
    Ok(scenario)
}

fn list_members(governance: &Governance) -> OperatorSet {
    (governance.get_committee().members.iter())
        .map(|member| member.id)
        .collect()
}

struct Schedule<'a> {
    cluster: Cluster<'a>,
    rng: ChaCha8Rng,
    /// Decides which stops are reboots.
    reboot_rng: ChaCha8Rng,
    /// The state of the newest epoch that one of its honest members has reached.
    governance: Arc<Governance>,
    /// Every operator that exists.
    operators: OperatorSet,
    /// Together with `wiped`, at most `f` of each committee while it is the newest or the next.
    faulty: OperatorSet,
    /// Honest operators whose data was wiped or restored from a backup.
    wiped: OperatorSet,
    stopped: OperatorSet,
    /// The members after the proposed change, until it is complete.
    next_members: Option<OperatorSet>,
    /// An earlier copy of the disks of some operators.
    backups: BTreeMap<OperatorId, Disks>,
    /// A ceremony costs as much as ten runs without one.
    remaining_ceremony_count: u32,
}

impl Schedule<'_> {
    fn run_steps(&mut self, must_change_members: bool) -> Result<(), Violation> {
        self.create_backups();
        let ends_in_broadcast = self.rng.random::<bool>();
        let mut step_count = self.rng.random_range(1..=6) - u32::from(ends_in_broadcast);
        let change_index = must_change_members.then(|| {
            step_count = step_count.max(1);
            self.remaining_ceremony_count = self.remaining_ceremony_count.saturating_sub(1);
            self.rng.random_range(0..step_count)
        });
        for index in 0..step_count {
            if change_index == Some(index) && self.next_members.is_none() {
                self.propose_change();
            }
            let expects_switch = self.apply_event()? || self.next_members.is_some();
            let victim = self.choose_honest_member();
            let policy = Policy::draw(&mut self.rng, self.faulty.clone(), victim, expects_switch);
            tracing::warn!(parameters = ?policy.parameters, faulty = ?(&self.faulty & &self.operators), "policy starts");
            let policy = Rc::new(RefCell::new(policy));
            let filter = policy.clone();
            self.cluster
                .set_filter(move |envelope| filter.borrow_mut().filter_message(envelope));
            let deadline_ms = self.cluster.get_unix_ms() + TRIGGER_TIMEOUT_MS;
            self.cluster.run_until(u64::MAX, |cluster| {
                !expects_switch
                    || !policy.borrow().is_waiting()
                    || cluster.get_unix_ms() > deadline_ms
            })?;
            self.cluster.run_for(choose_item(
                &mut self.rng,
                &[400, 1_000, 1_000, 3_000, 8_000],
            ))?;
            self.follow_committee();
        }
        if ends_in_broadcast {
            self.interrupt_broadcast()?;
        }
        Ok(())
    }

    fn interrupt_broadcast(&mut self) -> Result<(), Violation> {
        self.end_outages()?;
        let expects_switch = self.try_start_ceremony()? || self.next_members.is_some();
        let victim = self.choose_honest_member();
        let interruption =
            Interruption::draw(&mut self.rng, self.faulty.clone(), victim, expects_switch);
        tracing::warn!(?interruption, "interruption is armed");
        let interruption = Rc::new(RefCell::new(interruption));
        let filter = interruption.clone();
        self.cluster
            .set_filter(move |envelope| filter.borrow_mut().filter_message(envelope));
        let deadline_ms = self.cluster.get_unix_ms()
            + if expects_switch {
                TRIGGER_TIMEOUT_MS
            } else {
                1_500
            };
        self.cluster.run_until(u64::MAX, |cluster| {
            interruption.borrow().has_stopped() || cluster.get_unix_ms() > deadline_ms
        })
    }

    fn list_honest_members(&self) -> OperatorSet {
        &list_members(&self.governance) - &self.faulty
    }

    fn choose_honest_member(&mut self) -> OperatorId {
        let members = self.list_honest_members().into_iter();
        members
            .choose(&mut self.rng)
            .expect("most members are honest")
    }

    fn stop_operator(&mut self, operator: OperatorId) {
        if self.stopped.insert(operator) {
            tracing::warn!(%operator, "operator stops");
            self.cluster.stop_operator(operator);
        }
    }

    fn end_outages(&mut self) -> Result<(), Violation> {
        for operator in &self.stopped - &self.faulty {
            tracing::warn!(%operator, "operator starts");
            self.stopped.remove(&operator);
            self.cluster.start_operator(operator)?;
        }
        Ok(())
    }

    /// Moves to the newest epoch that one of its honest members has reached. Former members are then
    /// outside every bound, and half of them turn faulty, unless a member needs their replies to fetch
    /// a final block without a handover.
    fn follow_committee(&mut self) {
        for operator in &self.operators - &self.faulty {
            if let Some(governance) = self.cluster.get_governance(operator)
                && governance.get_committee().epoch > self.governance.get_committee().epoch
                && let members = list_members(&governance)
                && members.contains(&operator)
            {
                let former = (&list_members(&self.governance) - &members).into_iter();
                let may_leave = self.cluster.is_upgraded() || !self.is_switch_pending();
                self.faulty
                    .extend(former.filter(|_| self.rng.random() && may_leave));
                self.next_members.take_if(|next| *next == members);
                self.governance = governance;
            }
        }
        self.cluster
            .release_requests_outside(&self.list_honest_members());
    }
}
