//! The description of one simulation run.

use vidalia_replica::ProtocolLimits;
use vidalia_types::{OperatorId, ProtocolVersion};

use crate::{ApiForgery, Fault, FaultKind, FaultPlan, Hardware, OperatorSet};

/// The founding of a simulated registry. Runs with equal setups share their initial disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Setup {
    pub operator_count: u16,
    /// Selects the operators' keys, and with them the order of leaders.
    pub key_seed: u64,
    /// Uses BLS in place of `InsecureScheme`.
    pub has_real_signatures: bool,
    /// Reshares the key every few seconds.
    pub has_frequent_refresh: bool,
    /// The version at the founding. One below 4 lasts until `Cluster::upgrade_operators`.
    pub protocol_version: ProtocolVersion,
    /// Lets the first block activate version 4 instead.
    pub is_upgraded_at_founding: bool,
    /// Founds a registry for load tests, in which each request stands for this many. It has many
    /// receipts, and its key generation skips the curve arithmetic, so it cannot reshare.
    pub request_weight: Option<u64>,
    /// Founds a registry with almost a chunk of cancelled receipts, which the first issues complete,
    /// so that operators prune it.
    pub has_retired_receipts: bool,
}

impl Setup {
    pub fn new(operator_count: u16) -> Self {
        Self {
            operator_count,
            key_seed: 0,
            has_real_signatures: false,
            has_frequent_refresh: false,
            protocol_version: ProtocolVersion::NEWEST,
            is_upgraded_at_founding: false,
            request_weight: None,
            has_retired_receipts: false,
        }
    }

    /// Like `new`. The last tenth of each billion seeds has retired receipts.
    pub(crate) fn for_seed(seed: u64, operator_count: u16) -> Self {
        Self {
            has_retired_receipts: seed % 1_000_000_000 >= 900_000_000,
            ..Self::new(operator_count)
        }
    }

    /// Like `new`, with a registry id that does not change with `ProtocolVersion::NEWEST`. The order
    /// of leaders derives from that id, so it is an input of every test of deadlines.
    pub fn with_fixed_leaders(operator_count: u16) -> Self {
        Self {
            protocol_version: ProtocolVersion::V3,
            is_upgraded_at_founding: true,
            ..Self::new(operator_count)
        }
    }
}

/// The `until_ms` of a disturbance that lasts through the healthy phase.
pub const ENDLESS_MS: u64 = u64::MAX;

/// A fault that only the simulator can inject, during `at_ms..until_ms`.
#[derive(Clone, Debug, PartialEq)]
pub struct Disturbance {
    pub at_ms: u64,
    /// `ENDLESS_MS` for a Byzantine kind that never ends.
    pub until_ms: u64,
    pub operators: OperatorSet,
    pub kind: DisturbanceKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DisturbanceKind {
    /// Loses, duplicates and delays the messages that the operators send.
    LossyNetwork {
        loss_percent: u32,
        duplicate_percent: u32,
        max_delay_ms: u64,
    },
    /// Delays every job by up to `max_delay_ms`.
    SlowJobs { max_delay_ms: u64 },
    /// Ends the process, tears its unsynced writes and loses its witness; it restarts at `until_ms`.
    PowerLoss(PowerLossTrigger),
    /// Ends the process, and restarts it at `until_ms` with a log whose replay gives a wrong root.
    WrongRoot,
    /// Flips this many bits on the disks of the running process.
    BitRot { flipped_bit_count: u32 },
    /// Runs a second instance with a copy of the disks and keys. Each peer reaches one of the two.
    Twin,
    /// Never sends some kinds of message to some peers: this share of all such pairs.
    OmittedKinds { percent: u32 },
    /// Alters or replays this share of the messages that the operators send.
    MutatedMessages { percent: u32 },
}

/// The moment, from `at_ms` on, at which the power fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PowerLossTrigger {
    Immediate,
    /// Inside a job, after this many more write operations on one directory.
    AfterWrites(u64),
    /// Right after the next vote leaves.
    AfterVote,
    /// Right after the next checkpoint share leaves.
    AfterShare,
}

/// Everything that determines a run. Times count from the moment at which the operators start.
#[derive(Clone, Debug, PartialEq)]
pub struct Scenario {
    /// Seeds the network, the disks, the clients and the operators.
    pub seed: u64,
    pub setup: Setup,
    /// Starts from empty disks, not from images taken after key generation.
    pub includes_key_generation: bool,
    pub should_prune_history: bool,
    /// A power loss confirms an operator, as with `trust_disk_after_reboot`, and an old disk brings
    /// its witness along. Otherwise the administrators confirm only `f + 1` members.
    pub trusts_disks: bool,
    pub limits: ProtocolLimits,
    /// Without it, each job and message takes a short random time, whatever its size.
    pub hardware: Option<Hardware>,
    /// At most `f` operators. Only they lie, lose their disks or stay down.
    pub faulty: OperatorSet,
    /// What they tell readers of block proofs. Unlike a fault of `plan`, it exempts them from no check.
    pub block_lie: Option<ApiForgery>,
    pub plan: FaultPlan,
    pub disturbances: Vec<Disturbance>,
    /// Mean time between two client requests.
    pub request_interval_ms: u64,
    /// Clients submit requests until this time, and no fault starts later.
    pub load_ms: u64,
}

impl Scenario {
    /// Returns whether the clients also make deals, as in the ninth tenth of each billion seeds. The
    /// model lacks the delay of up to a period after an upgrade from version 1.
    pub(crate) fn has_deals(&self) -> bool {
        self.seed % 1_000_000_000 / 100_000_000 == 8
            && self.setup.protocol_version > ProtocolVersion::V1
    }

    /// Returns whether they also have delegates and a registrar, as in the upper half of those seeds.
    pub(crate) fn has_registrar(&self) -> bool {
        self.has_deals() && self.seed % 100_000_000 >= 50_000_000
    }

    /// Returns whether clerks also enter tickets, as in the eighth tenth of each billion seeds.
    pub(crate) fn has_clerks(&self) -> bool {
        self.seed % 1_000_000_000 / 100_000_000 == 7
            && self.setup.protocol_version > ProtocolVersion::V1
    }

    /// Returns a scenario without faults.
    pub fn new(seed: u64, setup: Setup) -> Self {
        Self {
            seed,
            setup,
            includes_key_generation: false,
            should_prune_history: false,
            trusts_disks: true,
            limits: ProtocolLimits::default(),
            hardware: None,
            faulty: OperatorSet::new(),
            block_lie: None,
            plan: FaultPlan::default(),
            disturbances: Vec::new(),
            request_interval_ms: 200,
            load_ms: 6_000,
        }
    }

    pub fn add_fault(
        &mut self,
        operators: &OperatorSet,
        at_ms: u64,
        until_ms: Option<u64>,
        kind: FaultKind,
    ) {
        self.plan.faults.push(Fault {
            at_ms,
            until_ms,
            operators: operators.clone(),
            kind,
        });
    }

    pub fn add_disturbance(
        &mut self,
        operators: &OperatorSet,
        at_ms: u64,
        until_ms: u64,
        kind: DisturbanceKind,
    ) {
        self.disturbances.push(Disturbance {
            at_ms,
            until_ms,
            operators: operators.clone(),
            kind,
        });
    }

    /// Returns the intervals in which an operator outside `faulty` is disturbed, so that promise 5
    /// does not apply. Key generation starts like an outage; a replacement disturbs nobody.
    pub(crate) fn list_unhealthy_intervals(&self) -> Vec<(u64, u64)> {
        let faults = self
            .plan
            .faults
            .iter()
            .filter(|fault| fault.kind != FaultKind::Replace);
        let faults = faults.map(|fault| {
            (
                &fault.operators,
                fault.at_ms,
                fault.until_ms.unwrap_or(u64::MAX),
            )
        });
        let disturbances =
            (self.disturbances.iter()).map(|entry| (&entry.operators, entry.at_ms, entry.until_ms));
        faults
            .chain(disturbances)
            .filter(|(operators, ..)| !operators.is_subset(&self.faulty))
            .map(|(_, at_ms, until_ms)| (at_ms, until_ms))
            .chain(self.includes_key_generation.then_some((0, 0)))
            .collect()
    }

    /// Returns whether the run includes key generation or resharing.
    pub fn has_ceremony(&self) -> bool {
        self.includes_key_generation
            || self.setup.has_frequent_refresh
            || self
                .plan
                .faults
                .iter()
                .any(|fault| fault.kind == FaultKind::Replace)
    }

    /// Returns the time at which the load has ended and the last fault has started or ended.
    pub(crate) fn get_last_change_ms(&self) -> u64 {
        let faults = self
            .plan
            .faults
            .iter()
            .map(|fault| fault.until_ms.unwrap_or(fault.at_ms));
        let disturbances = self.disturbances.iter().map(|entry| {
            if entry.until_ms == ENDLESS_MS {
                entry.at_ms
            } else {
                entry.until_ms
            }
        });
        faults.chain(disturbances).fold(self.load_ms, u64::max)
    }

    /// Returns the operators of the faults for which `is_selected` holds.
    pub(crate) fn list_operators(&self, is_selected: impl Fn(&Fault) -> bool) -> OperatorSet {
        let faults = self.plan.faults.iter().filter(|fault| is_selected(fault));
        faults.flat_map(|fault| &fault.operators).copied().collect()
    }

    /// Returns the operators of the disturbances for which `is_selected` holds.
    pub(crate) fn list_disturbed_operators(
        &self,
        is_selected: impl Fn(DisturbanceKind) -> bool,
    ) -> OperatorSet {
        let disturbances = self
            .disturbances
            .iter()
            .filter(|entry| is_selected(entry.kind));
        disturbances
            .flat_map(|entry| &entry.operators)
            .copied()
            .collect()
    }

    /// Returns the operators that may send anything.
    pub(crate) fn list_byzantine_operators(&self) -> OperatorSet {
        let is_byzantine = |kind| {
            matches!(
                kind,
                DisturbanceKind::Twin
                    | DisturbanceKind::OmittedKinds { .. }
                    | DisturbanceKind::MutatedMessages { .. }
            )
        };
        &self.list_operators(|fault| fault.kind.is_byzantine())
            | &self.list_disturbed_operators(is_byzantine)
    }

    /// Returns the founding members that are not replaced.
    pub(crate) fn list_lasting_operators(&self) -> OperatorSet {
        let founders: OperatorSet = (0..self.setup.operator_count).map(OperatorId).collect();
        &founders - &self.list_operators(|fault| fault.kind == FaultKind::Replace)
    }

    /// Returns the founding members that are neither faulty nor replaced.
    pub(crate) fn list_honest_operators(&self) -> OperatorSet {
        &self.list_lasting_operators() - &self.faulty
    }

    /// Returns the operators that need not sign at the end of a run.
    pub(crate) fn list_unrecovered_operators(&self) -> OperatorSet {
        let endless = self
            .list_operators(|fault| fault.until_ms.is_none() && fault.kind != FaultKind::Replace);
        &endless | &self.list_byzantine_operators()
    }
}
