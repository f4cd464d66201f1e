//! The description of a run under open-loop load.

use std::ops::{Range, RangeInclusive};

use crate::{
    FaultKind, Forgery, ForgeryMode, Hardware, LaneMode, LeaderMode, StallMode, WithholdingMode,
    compound_faults,
};

/// What happens at the onset. Each applies to the same `f` operators, except for `Partition`,
/// `SlowExecution`, `SlowProcessors` and `SlowDisk`. Beside a Byzantine fault, `Slow` takes half of them.
#[derive(Clone, Debug, PartialEq)]
pub enum LoadFault {
    /// Suspends the processes for good, with their connections open.
    Frozen,
    /// Starts this many busy threads on each machine.
    Slow {
        competing_thread_count: u64,
    },
    /// Makes one honest operator need this much CPU time for the execution of a request.
    SlowExecution {
        execution_ns: u64,
    },
    /// Leaves this much CPU time to the two honest operators that lead last. A faulty leader that counts
    /// its own vote then needs one of them too.
    SlowProcessors {
        cpu_millicores: u64,
    },
    /// Delays each sync of one honest operator.
    SlowDisk {
        fsync_delay_ms: u64,
    },
    /// Accepts clients' requests and does not submit them.
    DroppedRequests,
    /// Withholds votes, and asks the leader for the batches of the latest blocks in every tick.
    RequestFlood,
    /// Withholds votes, and sends the leader unrequested responses as fast as the links carry them.
    ResponseFlood,
    /// Sends conflicting messages to the two halves of the committee.
    Equivocation,
    Byzantine(FaultKind),
    /// A Byzantine fault that ends before the onset.
    Earlier {
        kind: FaultKind,
        at_ms: u64,
        until_ms: u64,
    },
    /// Splits the committee in halves.
    Partition {
        duration_ms: u64,
    },
    /// The faults, the times and the operators of `vidalia-testbed scenario` with the seed of the test.
    Scenario,
}

/// Everything that determines a run of `run_load_test`. Rates count real requests.
#[derive(Clone, Debug, PartialEq)]
pub struct LoadTest {
    pub seed: u64,
    pub operator_count: u16,
    /// The real requests for which each simulated one stands, in CPU time, bytes and ordering rate.
    pub request_weight: u64,
    pub hardware: Hardware,
    pub requests_per_second: u64,
    /// Further operators to which a client sends each request at once.
    pub copy_counts: RangeInclusive<usize>,
    /// Makes each copy a write of the same client, this long after the original, as in the testbed.
    pub copy_delay_ms: Option<u64>,
    /// Whether half of the requests choose their first operator by Zipf's law.
    pub has_hot_operators: bool,
    /// In this interval of every 20 s, the rate is 1.5 times as high.
    pub burst_ms: Range<u64>,
    /// The part of a burst's requests that is concentrated, and the part of the operators that gets it.
    pub burst_percents: (u32, usize),
    pub faults: Vec<LoadFault>,
    /// Makes the first this many leaders faulty, and the following ones honest. By default the
    /// faulty operators are random.
    pub faulty_leader_count: Option<usize>,
    /// Whether the order of leaders is that of `Setup::with_fixed_leaders`, or of `Setup::new`.
    pub has_fixed_leaders: bool,
    pub onset_ms: u64,
    pub load_ms: u64,
}

const INVALID_VOTES: FaultKind = FaultKind::InvalidVotes(Forgery {
    mode: ForgeryMode::RandomValidEncoding,
    send_early: true,
    probability_per_period: 1.0,
});

const INVALID_LANE: FaultKind = FaultKind::FaultyLane(LaneMode::InvalidSignatures);

/// The honest member executes 18,000 requests a second.
const SLOW_SIGNER: [LoadFault; 2] = [
    LoadFault::Byzantine(FaultKind::WithheldShares(WithholdingMode::AllPeers)),
    LoadFault::SlowExecution {
        execution_ns: 55_000,
    },
];

/// The two honest members verify and execute about 18,000 requests a second.
const SLOW_VOTERS: [LoadFault; 3] = [
    LoadFault::Byzantine(FaultKind::WithheldVotes(WithholdingMode::AllPeers)),
    LoadFault::Byzantine(FaultKind::WithheldShares(WithholdingMode::AllPeers)),
    LoadFault::SlowProcessors {
        cpu_millicores: 350,
    },
];

fn find_conditions(name: &str) -> Option<(Hardware, Vec<LoadFault>)> {
    use LoadFault::*;
    let slow = Slow {
        competing_thread_count: 16,
    };
    let [stale, subset, stall] = [
        LeaderMode::StaleTime,
        LeaderMode::SendToSubset {
            honest_recipient_count: None,
        },
        LeaderMode::Stall(StallMode::PublicOpening),
    ]
    .map(|mode| Byzantine(FaultKind::SilentLeader(mode)));
    let partition = Partition {
        duration_ms: 12_000,
    };
    Some(match name {
        "healthy" => (Hardware::REFERENCE, vec![]),
        "frozen" => (Hardware::REFERENCE, vec![Frozen]),
        "degraded-compound" => (Hardware::DEGRADED, vec![slow, Equivocation]),
        "degraded-stall" => (Hardware::DEGRADED, vec![stall]),
        "degraded" | "degraded-hot" => (Hardware::DEGRADED, vec![Frozen]),
        "saturated" | "overload-frozen" => (Hardware::SATURATED, vec![Frozen]),
        "slow" => (Hardware::REFERENCE, vec![slow]),
        "slow-saturated" => (Hardware::SATURATED, vec![slow]),
        "copies" => (Hardware::REFERENCE, vec![DroppedRequests, subset]),
        "overload" => (Hardware::SATURATED, vec![]),
        "partition" => (Hardware::REFERENCE, vec![Equivocation, partition]),
        "flood" => (
            Hardware::REFERENCE,
            vec![Byzantine(FaultKind::FaultyLane(LaneMode::Flood))],
        ),
        "request-flood" => (Hardware::DEGRADED, vec![RequestFlood]),
        "response-flood" => (Hardware::DEGRADED, vec![ResponseFlood]),
        "stall" => (Hardware::REFERENCE, vec![stall]),
        "withheld-votes" => (
            Hardware::REFERENCE,
            vec![Byzantine(FaultKind::WithheldVotes(
                WithholdingMode::AllPeers,
            ))],
        ),
        "slow-voters" => (Hardware::PRIORITIZED, SLOW_VOTERS.to_vec()),
        "slow-signer" => (Hardware::REFERENCE, SLOW_SIGNER.to_vec()),
        "subset-after-ban" => (
            Hardware::REFERENCE,
            vec![
                Earlier {
                    kind: INVALID_LANE,
                    at_ms: 1_000,
                    until_ms: 8_000,
                },
                subset,
            ],
        ),
        "tunneled" | "tunneled-burst" => (Hardware::TUNNELED, vec![]),
        "tunneled-frozen" => (Hardware::TUNNELED, vec![Frozen]),
        "tunneled-compound" => (
            Hardware::TUNNELED,
            vec![Byzantine(INVALID_VOTES), stale, DroppedRequests],
        ),
        "degraded-banned" => (
            Hardware::DEGRADED,
            vec![Byzantine(INVALID_LANE), Equivocation],
        ),
        "standard" => (Hardware::STANDARD, vec![]),
        "standard-loss" => (Hardware::STANDARD_DEGRADED, vec![]),
        "standard-frozen" => (Hardware::STANDARD_DEGRADED, vec![Frozen]),
        "scenario" => (Hardware::STANDARD_DEGRADED, vec![Scenario]),
        _ => return None,
    })
}

impl LoadTest {
    pub const CASE_NAMES: [&str; 30] = [
        "healthy",
        "frozen",
        "degraded",
        "degraded-hot",
        "degraded-compound",
        "degraded-stall",
        "degraded-banned",
        "saturated",
        "slow",
        "slow-saturated",
        "copies",
        "overload",
        "overload-frozen",
        "partition",
        "flood",
        "request-flood",
        "response-flood",
        "stall",
        "withheld-votes",
        "slow-signer",
        "slow-voters",
        "subset-after-ban",
        "tunneled",
        "tunneled-frozen",
        "tunneled-burst",
        "tunneled-compound",
        "standard",
        "standard-loss",
        "standard-frozen",
        "scenario",
    ];

    /// Returns the case with `name`, one of `CASE_NAMES`.
    pub fn find_case(name: &str, operator_count: u16) -> Option<Self> {
        let (hardware, faults) = find_conditions(name)?;
        let (onset_ms, load_ms) = match name {
            "partition" => (3_000, 35_000),
            "subset-after-ban" => (11_300, 20_000),
            "scenario" => (compound_faults::ONSET_MS, 60_000),
            _ => (3_000, 15_000),
        };
        Some(Self {
            seed: 0,
            has_fixed_leaders: true,
            operator_count,
            // Each lane then carries about one request in a round.
            request_weight: 3_000 / u64::from(operator_count),
            hardware,
            requests_per_second: if name.starts_with("overload") {
                80_000
            } else {
                30_000
            },
            copy_counts: match name {
                "copies" => 2..=2,
                "tunneled-burst" | "tunneled-compound" | "degraded-banned" => 1..=1,
                "scenario" => 0..=2,
                _ => 0..=0,
            },
            copy_delay_ms: matches!(name, "degraded-banned" | "scenario").then_some(500),
            burst_ms: match name {
                "tunneled-burst" | "tunneled-compound" => 6_000..11_000,
                "scenario" => 15_000..20_000,
                _ => 0..0,
            },
            burst_percents: if name == "scenario" {
                (33, 30)
            } else {
                (100, 8)
            },
            has_hot_operators: matches!(
                name,
                "degraded-banned" | "degraded-hot" | "degraded-compound" | "scenario"
            ),
            faults,
            faulty_leader_count: None,
            onset_ms,
            load_ms,
        })
    }
}
