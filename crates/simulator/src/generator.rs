//! Random scenarios. Each seed enables only a few kinds of fault, so that none masks the others.

use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;
use vidalia_consensus::ChainLimits;
use vidalia_replica::ProtocolLimits;
use vidalia_sync::catch_up::CatchUpLimits;
use vidalia_types::{OperatorId, get_fault_limit};

use crate::{
    ApiForgery, CatchUpForgery, Direction, DisturbanceKind, ENDLESS_MS, FaultKind, Forgery,
    ForgeryMode, FramingMode, LaneMode, LeaderMode, OperatorSet, PowerLossTrigger, Scenario, Setup,
    StallMode, WithholdingMode,
};

/// Committee sizes, repeated by weight. With 4, 7 and 10, every honest operator is needed.
const OPERATOR_COUNTS: [u16; 16] = [4, 4, 4, 4, 4, 4, 4, 4, 4, 5, 6, 7, 7, 7, 8, 10];
const KEY_SEED_COUNT: u64 = 4;
/// Long enough for history to be pruned and for timeouts to grow.
const MAX_OUTAGE_MS: u64 = 25_000;

impl Scenario {
    /// Returns the scenario of `seed`, with 4 to 10 operators unless `operator_count` is set.
    pub fn generate(seed: u64, operator_count: Option<u16>) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut setup = Setup::for_seed(seed, choose_item(&mut rng, &OPERATOR_COUNTS));
        setup.key_seed = rng.random_range(0..KEY_SEED_COUNT);
        setup.has_real_signatures = setup.operator_count == 4 && rng.random_ratio(1, 250);
        setup.has_frequent_refresh = setup.operator_count == 4 && rng.random_ratio(1, 50);
        let mut scenario = Self::new(seed, operator_count.map_or(setup, Setup::new));
        scenario.includes_key_generation =
            scenario.setup.operator_count <= 7 && rng.random_ratio(1, 100);
        scenario.block_lie = ApiForgery::draw_block_lie(seed);
        scenario.should_prune_history = rng.random_ratio(1, 3);
        scenario.request_interval_ms = choose_item(&mut rng, &[100, 300, 300, 1_000]);
        scenario.load_ms = choose_item(&mut rng, &[3_000, 5_000, 5_000, 8_000, 16_000]);
        let mut generator = Generator { rng, scenario };
        generator.add_faults();
        generator.scenario.limits = draw_limits(&mut generator.rng);
        generator.scenario.trusts_disks = generator.rng.random_ratio(1, 3);
        generator.scenario
    }
}

pub(crate) fn choose_item<T: Clone>(rng: &mut ChaCha8Rng, items: &[T]) -> T {
    items.choose(rng).expect("items is not empty").clone()
}

/// Returns limits of a few blocks, or in one draw of four those of the product.
pub(crate) fn draw_limits(rng: &mut ChaCha8Rng) -> ProtocolLimits {
    if rng.random_ratio(1, 4) {
        return ProtocolLimits::default();
    }
    let [page_blocks, fetch_window_blocks, max_uncommitted_blocks] =
        [(); 3].map(|()| choose_item(rng, &[3, 4, 8]));
    ProtocolLimits {
        chain: ChainLimits {
            max_uncommitted_blocks,
            max_unvoted_blocks: max_uncommitted_blocks as usize * rng.random_range(1..=2),
            ..ChainLimits::default()
        },
        catch_up: CatchUpLimits {
            min_page_blocks: page_blocks,
            max_page_blocks: page_blocks + rng.random_range(0..=1),
            fetch_window_blocks,
        },
    }
}

struct Generator {
    rng: ChaCha8Rng,
    scenario: Scenario,
}

impl Generator {
    fn add_faults(&mut self) {
        let operator_count = self.scenario.setup.operator_count.into();
        self.scenario.faulty = self.choose_operators(get_fault_limit(operator_count));
        // A ceremony costs as much as ten other runs, so it is rare and always gets faults.
        let has_replacement = operator_count <= 7 && self.rng.random_ratio(1, 50);
        let min_count = u32::from(has_replacement || self.scenario.has_ceremony());
        for _ in 0..min_count + choose_item(&mut self.rng, &[0, 1, 1, 1, 2, 3, 5]) {
            if self.rng.random_ratio(2, 5) {
                self.add_local_fault()
            } else {
                self.add_byzantine_fault()
            }
        }
        for _ in 0..min_count + choose_item(&mut self.rng, &[0, 0, 1, 1, 2, 3, 5, 10]) {
            self.add_outage();
        }
        if has_replacement {
            let at_ms = self.choose_interval().0 / 2;
            let count = self.rng.random_range(1..=self.scenario.faulty.len());
            let operators = self.choose_operators(count);
            self.scenario
                .add_fault(&operators, at_ms, None, FaultKind::Replace);
        }
    }

    fn choose_operators(&mut self, count: usize) -> OperatorSet {
        let operators = (0..self.scenario.setup.operator_count).map(OperatorId);
        operators.sample(&mut self.rng, count).into_iter().collect()
    }

    /// Returns one operator, all of them or any number.
    fn choose_any_operators(&mut self) -> OperatorSet {
        let all_count = self.scenario.setup.operator_count.into();
        let counts = [1, all_count, self.rng.random_range(1..=all_count)];
        let count = choose_item(&mut self.rng, &counts);
        self.choose_operators(count)
    }

    /// Returns a random set of operators and its complement.
    fn choose_sides(&mut self) -> [OperatorSet; 2] {
        let operator_count = self.scenario.setup.operator_count;
        let count = self.rng.random_range(1..operator_count);
        let first = self.choose_operators(count.into());
        let others = (0..operator_count)
            .map(OperatorId)
            .filter(|id| !first.contains(id));
        [others.collect(), first]
    }

    fn choose_interval(&mut self) -> (u64, u64) {
        let at_ms = self.rng.random_range(0..self.scenario.load_ms);
        let mut max_length_ms =
            choose_item(&mut self.rng, &[100, 1_000, 3_000, self.scenario.load_ms]);
        if self.rng.random_ratio(1, 12) {
            max_length_ms = MAX_OUTAGE_MS;
        }
        (at_ms, at_ms + self.rng.random_range(1..=max_length_ms))
    }

    /// Returns the faulty operators or some of them.
    fn choose_faulty_operators(&mut self) -> OperatorSet {
        let faulty = self.scenario.faulty.iter().copied();
        let is_subset = self.rng.random_ratio(1, 4);
        let count = if is_subset {
            self.rng.random_range(1..=faulty.len())
        } else {
            faulty.len()
        };
        faulty.sample(&mut self.rng, count).into_iter().collect()
    }

    /// Adds a fault of the faulty operators' processes, disks or clocks.
    fn add_local_fault(&mut self) {
        let faulty = self.choose_faulty_operators();
        let (at_ms, until_ms) = self.choose_interval();
        let open_end = self.rng.random::<bool>().then_some(until_ms);
        let flipped_bit_count = choose_item(&mut self.rng, &[1, 3, 30]);
        let (end, kind) = match self.rng.random_range(0..11) {
            0 => (open_end, FaultKind::Kill),
            1 => (open_end, FaultKind::Pause),
            2 => (open_end, self.choose_clock_skew(&[300, 2_000, 100_000])),
            3 | 4 => (Some(until_ms), FaultKind::Wipe),
            5 | 6 => {
                let snapshot_at_ms = self.rng.random_range(0..=at_ms);
                (Some(until_ms), FaultKind::OldDisk { snapshot_at_ms })
            }
            7 | 8 => (Some(until_ms), FaultKind::CorruptDisk { flipped_bit_count }),
            _ => {
                let kinds = [
                    DisturbanceKind::WrongRoot,
                    DisturbanceKind::BitRot { flipped_bit_count },
                ];
                let kind = choose_item(&mut self.rng, &kinds);
                return self
                    .scenario
                    .add_disturbance(&faulty, at_ms, until_ms, kind);
            }
        };
        self.scenario.add_fault(&faulty, at_ms, end, kind);
    }

    /// Adds Byzantine behavior of the faulty operators. Most of it lasts to the end of the run.
    fn add_byzantine_fault(&mut self) {
        let faulty = self.choose_faulty_operators();
        let (at_ms, until_ms) = self.choose_interval();
        let end = self.rng.random_ratio(1, 3).then_some(until_ms);
        let kind = match self.rng.random_range(0..16) {
            0 | 1 => DisturbanceKind::Twin,
            2 => DisturbanceKind::MutatedMessages {
                percent: choose_item(&mut self.rng, &[3, 30]),
            },
            3..6 => DisturbanceKind::OmittedKinds {
                percent: choose_item(&mut self.rng, &[20, 50, 70]),
            },
            _ => {
                let kind = self.choose_byzantine_kind();
                return self.scenario.add_fault(&faulty, at_ms, end, kind);
            }
        };
        self.scenario
            .add_disturbance(&faulty, at_ms / 2, end.unwrap_or(ENDLESS_MS), kind);
    }

    fn choose_clock_skew(&mut self, limits_ms: &[i64]) -> FaultKind {
        let limit_ms = choose_item(&mut self.rng, limits_ms);
        FaultKind::ClockSkew {
            offset_ms: self.rng.random_range(-limit_ms..=limit_ms),
        }
    }

    fn choose_byzantine_kind(&mut self) -> FaultKind {
        let recipients = self.choose_sides();
        let rng = &mut self.rng;
        let forgery = Forgery {
            mode: choose_item(rng, &ForgeryMode::ALL),
            send_early: rng.random(),
            probability_per_period: choose_item(rng, &[0.5, 1.0]),
        };
        let withholding = choose_item(rng, &[WithholdingMode::AllPeers, WithholdingMode::OddPeers]);
        let leader_modes = [
            LeaderMode::NoProposal,
            LeaderMode::DelayProposal {
                timeout_fraction: choose_item(rng, &[0.15, 0.25, 0.5, 0.9]),
            },
            LeaderMode::SendToSubset {
                honest_recipient_count: None,
            },
            LeaderMode::CensorLanes,
            LeaderMode::StaleTime,
            LeaderMode::Stall(choose_item(rng, &StallMode::ALL)),
        ];
        let lane_modes = [LaneMode::SendToSubset, LaneMode::InvalidSignatures];
        match rng.random_range(0..40) {
            0..4 => FaultKind::InvalidShares(forgery),
            4..6 => FaultKind::WithheldShares(withholding),
            6..10 => FaultKind::InvalidVotes(forgery),
            10..13 => FaultKind::WithheldVotes(withholding),
            13..25 => FaultKind::SilentLeader(choose_item(rng, &leader_modes)),
            25..27 => FaultKind::FaultyLane(LaneMode::Framing(choose_item(rng, &FramingMode::ALL))),
            27..29 => FaultKind::FaultyLane(choose_item(rng, &lane_modes)),
            29 => FaultKind::FaultyLane(choose_item(rng, &LaneMode::FLOODS)),
            30..36 => FaultKind::Equivocation { recipients },
            36..38 => FaultKind::LyingToPeers(CatchUpForgery::FalseHeight),
            _ => FaultKind::LyingToPeers(CatchUpForgery::CorruptOrStalledStateChunks),
        }
    }

    /// Adds a fault of any operators, which may cost time but never a promise about safety.
    fn add_outage(&mut self) {
        let mut operators = self.choose_any_operators();
        let (at_ms, until_ms) = self.choose_interval();
        let kind = match self.rng.random_range(0..12) {
            0 => FaultKind::Kill,
            1 => FaultKind::Pause,
            2 => self.choose_clock_skew(&[300, 2_000]),
            3..6 => {
                let peers;
                [operators, peers] = self.choose_sides();
                let direction = choose_item(&mut self.rng, &[Direction::Both, Direction::Outbound]);
                FaultKind::Partition { peers, direction }
            }
            _ => {
                let kind = self.choose_disturbance_kind();
                return self
                    .scenario
                    .add_disturbance(&operators, at_ms, until_ms, kind);
            }
        };
        self.scenario
            .add_fault(&operators, at_ms, Some(until_ms), kind);
    }

    fn choose_disturbance_kind(&mut self) -> DisturbanceKind {
        let rng = &mut self.rng;
        match rng.random_range(0..8) {
            0..3 => DisturbanceKind::LossyNetwork {
                loss_percent: choose_item(rng, &[0, 5, 30]),
                duplicate_percent: choose_item(rng, &[0, 20]),
                max_delay_ms: choose_item(rng, &[20, 300, 1_500]),
            },
            3 => DisturbanceKind::SlowJobs {
                max_delay_ms: choose_item(rng, &[50, 300, 1_000]),
            },
            _ => {
                let triggers = [
                    PowerLossTrigger::Immediate,
                    PowerLossTrigger::AfterWrites(rng.random_range(0..12)),
                    PowerLossTrigger::AfterVote,
                    PowerLossTrigger::AfterShare,
                ];
                DisturbanceKind::PowerLoss(choose_item(rng, &triggers))
            }
        }
    }
}
