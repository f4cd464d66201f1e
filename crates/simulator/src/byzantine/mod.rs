//! Byzantine behavior: a `Core` that runs an unmodified `Replica` and tampers with its clock and
//! its messages, using the operator's own secrets.
//!
//! Every operator of a run uses the wrapper. One that no fault names only takes part in the hand-over
//! before a leader fault. Faulty operators collude without messages: they derive the same choices
//! from the plan and the time.

mod adversary;
mod catch_up;
mod dealings;
mod framing;
mod lanes;
mod leader;
mod messages;
mod signatures;
mod stale_block;
mod steering;
mod tactic_state;

pub use stale_block::forge_stale_block_proof;
pub use steering::STEERING_WINDOW_MS;

use std::{
    collections::VecDeque,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use vidalia_consensus::CONSENSUS_DST;
use vidalia_replica::{Action, Core, Environment, FatalError, Frontend, Input, Replica};
use vidalia_types::{Epoch, Now, OperatorId, Recipient, View};

use self::{adversary::Adversary, messages::Outgoing, steering::Steering};
use crate::{Direction, Fault, FaultKind, FaultPlan, LeaderMode, scheme::observe_signing};

/// What an operator's faults have achieved; readable from any thread.
#[derive(Clone, Debug, Default)]
pub struct FaultReport {
    has_led: Arc<AtomicBool>,
    yielded_views: Arc<Mutex<Vec<(Epoch, View)>>>,
}

impl FaultReport {
    /// Returns whether the operator was the leader during one of its leader faults.
    pub fn has_led(&self) -> bool {
        self.has_led.load(Relaxed)
    }

    /// Returns the views that this wrapper ended to make a faulty operator the leader.
    pub fn list_yielded_views(&self) -> Vec<(Epoch, View)> {
        self.yielded_views.lock().clone()
    }
}

/// An operator that runs the peer-protocol faults of a plan that name it.
pub struct ByzantineCore {
    replica: Replica,
    plan: Arc<FaultPlan>,
    start_unix_ms: Arc<OnceLock<u64>>,
    adversary: Adversary,
    steering: Steering,
    /// Whether the replica has adopted a false time.
    is_clock_skewed: bool,
    /// Messages that are held back, with their monotonic release times in ascending order.
    delayed: VecDeque<(u64, Outgoing)>,
    report: FaultReport,
}

impl ByzantineCore {
    /// Opens a replica. The times of `plan` count from `start_unix_ms`; no fault runs until it is set.
    pub fn open(
        environment: Environment,
        now: Now,
        plan: Arc<FaultPlan>,
        start_unix_ms: Arc<OnceLock<u64>>,
    ) -> Result<Self, FatalError> {
        let share = Arc::new(Mutex::new(None));
        let recorded_share = share.clone();
        let scheme = observe_signing(environment.scheme.clone(), move |key, dst, _| {
            if dst != CONSENSUS_DST {
                *recorded_share.lock() = Some(key.clone());
            }
        });
        let replica = Replica::open(
            Environment {
                scheme,
                ..environment.clone()
            },
            now,
        )?;
        Ok(Self {
            adversary: Adversary::new(&environment, share, replica.get_frontend())?,
            replica,
            plan,
            start_unix_ms,
            steering: Steering::default(),
            is_clock_skewed: false,
            delayed: VecDeque::new(),
            report: FaultReport::default(),
        })
    }

    pub fn get_report(&self) -> FaultReport {
        self.report.clone()
    }

    /// Returns the faults of `plan` that this operator runs at `now`.
    fn list_active_faults<'a>(&self, plan: &'a FaultPlan, now: Now) -> Vec<&'a Fault> {
        let elapsed_ms = self
            .start_unix_ms
            .get()
            .and_then(|start_ms| now.unix_ms.checked_sub(*start_ms));
        let is_active = |fault: &&Fault| {
            elapsed_ms.is_some_and(|elapsed_ms| fault.is_active(elapsed_ms))
                && fault.operators.contains(&self.adversary.id)
        };
        plan.faults.iter().filter(is_active).collect()
    }

    /// Returns the time that the replica sees, and makes the replica adopt it.
    fn skew_clock(&mut self, faults: &[&Fault], reading: Now) -> Result<Now, FatalError> {
        let mut now = reading;
        for fault in faults {
            match fault.kind {
                FaultKind::ClockSkew { offset_ms } => {
                    now.unix_ms = now.unix_ms.saturating_add_signed(offset_ms)
                }
                FaultKind::SilentLeader(LeaderMode::StaleTime | LeaderMode::Stall(_)) => {
                    now.unix_ms = self.adversary.get_stale_time_ms(now.unix_ms)
                }
                _ => {}
            }
        }
        if std::mem::replace(&mut self.is_clock_skewed, now != reading) || now != reading {
            self.replica.handle_input(now, Input::AdoptWallClock)?;
        }
        Ok(now)
    }

    /// Returns whether `fault` keeps `input` from the replica.
    fn is_dropped(&self, fault: &Fault, input: &Input) -> bool {
        match (&fault.kind, input) {
            (
                FaultKind::Partition {
                    peers,
                    direction: Direction::Both,
                },
                Input::Message { from, .. },
            ) => peers.contains(from),
            (FaultKind::SilentLeader(LeaderMode::CensorLanes), Input::Message { message, .. }) => {
                self.adversary.is_censored(fault, message)
            }
            // The flood owns the lane's sequence numbers.
            (FaultKind::FaultyLane(mode), Input::Submit(_)) => mode.is_flood(),
            _ => false,
        }
    }

    /// Applies `faults` to a message of the replica, and appends what is sent now to `actions`.
    fn route_message(
        &mut self,
        faults: &[&Fault],
        now: Now,
        outgoing: Outgoing,
        actions: &mut Vec<Action>,
    ) {
        let mut messages = vec![outgoing];
        for fault in faults {
            let tamper = |outgoing| self.adversary.tamper_message(fault, now, outgoing);
            messages = messages.into_iter().flat_map(tamper).collect();
        }
        for outgoing in messages {
            if outgoing.delay_ms == 0 {
                self.emit_message(outgoing, actions);
            } else {
                self.delayed
                    .push_back((now.monotonic_ms + outgoing.delay_ms, outgoing));
            }
        }
    }

    fn emit_message(
        &self,
        Outgoing {
            recipients,
            message,
            ..
        }: Outgoing,
        actions: &mut Vec<Action>,
    ) {
        if recipients == self.adversary.peers {
            return actions.push(Action::Send {
                to: Recipient::All,
                message,
            });
        }
        let build_action = |peer: OperatorId| Action::Send {
            to: Recipient::Operator(peer),
            message: message.clone(),
        };
        actions.extend(recipients.into_iter().map(build_action));
    }
}

impl Core for ByzantineCore {
    fn handle_input(&mut self, now: Now, input: Input) -> Result<(), FatalError> {
        let plan = self.plan.clone();
        let faults = self.list_active_faults(&plan, now);
        if faults.iter().any(|fault| self.is_dropped(fault, &input)) {
            return Ok(());
        }
        if let Input::Message { from, message } = &input {
            if self.steering.intercept_message(now, *from, message) {
                return Ok(());
            }
            self.adversary.observe_message(now, *from, message);
            for fault in &faults {
                self.adversary.answer_message(fault, now, *from, message);
            }
        }
        let skewed_now = self.skew_clock(&faults, now)?;
        self.replica.handle_input(skewed_now, input)
    }

    fn poll_actions(&mut self, now: Now) -> Result<Vec<Action>, FatalError> {
        let plan = self.plan.clone();
        let faults = self.list_active_faults(&plan, now);
        let skewed_now = self.skew_clock(&faults, now)?;
        for fault in &faults {
            self.adversary.run_timers(fault, now);
        }
        if let Some(start_ms) = self.start_unix_ms.get()
            && let Some(view) =
                self.steering
                    .advance_hand_over(&plan, *start_ms, now, &mut self.adversary)
        {
            self.report
                .yielded_views
                .lock()
                .push((self.adversary.epoch, view));
        }
        for input in std::mem::take(&mut self.adversary.own_inputs) {
            self.replica.handle_input(skewed_now, input)?;
        }
        let mut actions = Vec::new();
        for outgoing in std::mem::take(&mut self.adversary.own_messages) {
            self.emit_message(outgoing, &mut actions);
        }
        while let Some((_, outgoing)) = self
            .delayed
            .pop_front_if(|(release_ms, _)| *release_ms <= now.monotonic_ms)
        {
            self.emit_message(outgoing, &mut actions);
        }
        for mut action in self.replica.poll_actions(skewed_now)? {
            match &mut action {
                Action::SetPeers(peers) => self.adversary.set_peers(&peers.current),
                Action::Send { message, .. } => {
                    self.adversary
                        .observe_message(now, self.adversary.id, message);
                    self.steering
                        .observe_own_message(now, &self.adversary, message);
                }
                Action::Run(_)
                | Action::SetIntroduction(_)
                | Action::Throttle { .. }
                | Action::PublishCheckpoint(_)
                | Action::Notify => {}
            }
            match action {
                Action::Send { to, message } if !faults.is_empty() => {
                    let outgoing = self.adversary.address_message(to, message);
                    self.route_message(&faults, now, outgoing, &mut actions);
                }
                action => actions.push(action),
            }
        }
        if self.adversary.is_leading() && faults.iter().any(|fault| fault.kind.needs_leader()) {
            self.report.has_led.store(true, Relaxed);
        }
        Ok(actions)
    }

    fn get_deadline_ms(&self) -> u64 {
        let release_ms = self
            .delayed
            .front()
            .map_or(u64::MAX, |(release_ms, _)| *release_ms);
        self.replica.get_deadline_ms().min(release_ms)
    }

    fn get_frontend(&self) -> Frontend {
        self.replica.get_frontend()
    }
}
