//! The faults that the simulator and the testbed inject.

use std::collections::BTreeSet;

use serde::Deserialize;
use vidalia_types::{OperatorId, hash_value};

/// A set of operators.
pub type OperatorSet = BTreeSet<OperatorId>;

/// A schedule of faults. Times count from the start of the load.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct FaultPlan {
    pub faults: Vec<Fault>,
    /// Intervals `[start, end]` that latency figures leave out.
    pub latency_exempt_intervals_ms: Vec<(u64, u64)>,
    /// `kind` or `kind/mode` of each fault in the file that is not implemented.
    pub faults_not_run: Vec<String>,
}

/// One fault of `operators` during `at_ms..until_ms`.
#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    pub at_ms: u64,
    /// `None` if the fault has no stated end.
    pub until_ms: Option<u64>,
    pub operators: OperatorSet,
    pub kind: FaultKind,
}

impl Fault {
    pub fn is_active(&self, elapsed_ms: u64) -> bool {
        self.at_ms <= elapsed_ms && self.until_ms.is_none_or(|until_ms| elapsed_ms < until_ms)
    }
}

/// What the faulty operators do.
#[derive(Clone, Debug, PartialEq)]
pub enum FaultKind {
    /// Ends the process, and restarts it at `until_ms`.
    Kill,
    /// Suspends the process, with its connections open.
    Pause,
    /// Limits an honest process to this share of the CPU time that it needs, and delays its syncs.
    /// The simulator runs it only with `Hardware`.
    Slow {
        cpu_fraction: f64,
        fsync_delay_ms: u64,
    },
    /// Drops messages to `peers` and, for `Direction::Both`, from them.
    Partition {
        peers: OperatorSet,
        direction: Direction,
    },
    /// Deletes the data directory, then restarts.
    Wipe,
    /// Restores the data and secrets directories as they were at `snapshot_at_ms`, then restarts.
    OldDisk {
        snapshot_at_ms: u64,
    },
    /// Flips bits in the data directory, then restarts.
    CorruptDisk {
        flipped_bit_count: u32,
    },
    /// Replaces the operators by new identities with empty disks.
    Replace,
    ClockSkew {
        offset_ms: i64,
    },
    /// Sends invalid checkpoint shares or dealings.
    InvalidShares(Forgery),
    WithheldShares(WithholdingMode),
    /// Sends invalid consensus votes and acknowledgment shares.
    InvalidVotes(Forgery),
    WithheldVotes(WithholdingMode),
    SilentLeader(LeaderMode),
    FaultyLane(LaneMode),
    /// Sends conflicting batches, proposals, votes and shares to the two sets.
    Equivocation {
        recipients: [OperatorSet; 2],
    },
    LyingToClients(ApiForgery),
    LyingToPeers(CatchUpForgery),
}

impl FaultKind {
    /// Returns whether the fault makes operators send what the protocol does not allow.
    pub fn is_byzantine(&self) -> bool {
        matches!(
            self,
            Self::InvalidShares(_)
                | Self::WithheldShares(_)
                | Self::InvalidVotes(_)
                | Self::WithheldVotes(_)
                | Self::SilentLeader(_)
                | Self::FaultyLane(_)
                | Self::Equivocation { .. }
                | Self::LyingToClients(_)
                | Self::LyingToPeers(_)
        )
    }

    /// Returns whether the fault has its full effect only while a faulty operator leads.
    pub fn needs_leader(&self) -> bool {
        matches!(self, Self::SilentLeader(_) | Self::Equivocation { .. })
    }
}

/// The messages that a partition drops, seen from the faulty operators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    #[default]
    Both,
    Outbound,
}

/// How and when signatures are made invalid.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Forgery {
    pub mode: ForgeryMode,
    /// Sends the invalid share before any honest operator can send a valid one.
    pub send_early: bool,
    /// Chance that the colluding operators forge in a period; in the others they are honest.
    pub probability_per_period: f64,
}

/// The content of an invalid signature.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ForgeryMode {
    /// A signature on another root or block.
    #[default]
    WrongRoot,
    /// The sender's previous signature.
    PreviousPeriod,
    /// Bytes that are not a curve point.
    MalformedEncoding,
    /// An arbitrary point of the signature group.
    RandomValidEncoding,
    /// Dealings that fail verification.
    ResharingDealings,
    /// Dealings that verify, but force the honest recipient with the highest id to search for
    /// its chunks.
    OutOfRangeDealings,
}

impl ForgeryMode {
    pub const ALL: [Self; 6] = [
        Self::WrongRoot,
        Self::PreviousPeriod,
        Self::MalformedEncoding,
        Self::RandomValidEncoding,
        Self::ResharingDealings,
        Self::OutOfRangeDealings,
    ];

    /// Returns whether the mode forges dealings instead of signatures.
    pub fn is_dealing(self) -> bool {
        matches!(self, Self::ResharingDealings | Self::OutOfRangeDealings)
    }
}

/// The peers from which shares or votes are withheld.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WithholdingMode {
    #[default]
    AllPeers,
    /// Peers with an odd id.
    OddPeers,
}

/// What a faulty operator does while it leads.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LeaderMode {
    NoProposal,
    /// Delays proposals by `timeout_fraction` of the leader timeout.
    DelayProposal {
        timeout_fraction: f64,
    },
    /// Informs only the faulty operators and `honest_recipient_count` others; by default, just
    /// enough for a quorum.
    SendToSubset {
        honest_recipient_count: Option<usize>,
    },
    /// Orders no batch of an honest lane.
    CensorLanes,
    /// Proposes timestamps in the past.
    StaleTime,
    /// The leader at the onset proposes timestamps in the past. Each faulty successor opens its
    /// view on time and commits nothing. No faulty operator votes under an honest leader.
    Stall(StallMode),
}

/// What a stalling successor leaves for the next honest leader to repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StallMode {
    /// Nothing: every operator receives the opening.
    PublicOpening,
    /// A certified opening that the next honest leader and `f - 1` others have not received.
    HiddenOpening,
    /// The same, and only one honest operator knows the certificate and is locked on it.
    HiddenLock,
}

impl StallMode {
    pub const ALL: [Self; 3] = [Self::PublicOpening, Self::HiddenOpening, Self::HiddenLock];
}

/// What a faulty operator does on its lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LaneMode {
    /// Sends batches to just a quorum and refuses fetches.
    #[default]
    SendToSubset,
    /// Sends requests with invalid signatures.
    InvalidSignatures,
    /// Keeps every peer's window supplied with copies and the smallest validly signed requests.
    Flood,
    /// The same with the largest requests, each of which exceeds a lane's quota.
    FloodLargeRequests,
    /// Like `Flood`, and sends each batch again with every progress report.
    FloodRepeatedBatches,
    #[serde(untagged)]
    Framing(FramingMode),
}

/// How faulty owners try to make honest operators complain about an honest leader. They also
/// refuse fetches and complain themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FramingMode {
    /// Floods every operator except the leader.
    FloodVoters,
    /// The same, and sends the leader the next batch just often enough that it need not fetch.
    ThrottleLeader,
    /// The same, and sends the leader every second batch.
    GapsAtLeader,
    /// Sends batches to the leader alone, so that voters must fetch them before they vote.
    SendToLeader,
    /// Each owner sends to its own half of `f + 1` honest voters, whose complaints would add up.
    SplitVoters,
    /// Sends batches to `f + 1` honest voters, and reports batches to everyone but the leader.
    HideReports,
    /// Shows a fork of the lane only to the next leader.
    ForkAtSuccessor,
    /// Asks the leader for every batch of each proposal, so that it distrusts all lanes.
    FetchEveryLane,
}

impl FramingMode {
    pub const ALL: [Self; 8] = [
        Self::FloodVoters,
        Self::ThrottleLeader,
        Self::GapsAtLeader,
        Self::SendToLeader,
        Self::SplitVoters,
        Self::HideReports,
        Self::ForkAtSuccessor,
        Self::FetchEveryLane,
    ];
}

impl LaneMode {
    /// Returns whether the adversary, and not its replica, creates the lane's batches.
    pub fn is_flood(self) -> bool {
        use FramingMode::*;
        Self::FLOODS.contains(&self)
            || matches!(
                self,
                Self::Framing(FloodVoters | ThrottleLeader | GapsAtLeader)
            )
    }

    pub const FLOODS: [Self; 3] = [
        Self::Flood,
        Self::FloodLargeRequests,
        Self::FloodRepeatedBatches,
    ];
}

/// What a faulty operator tells clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ApiForgery {
    AcknowledgeAndDrop,
    FalseRejection,
    /// Serves checkpoints, their proofs and block proofs of this age.
    StaleProof {
        age_ms: u64,
    },
    AlteredHolder,
    OtherReceipt,
    NoResponse,
    /// Serves only block proofs of this age.
    StaleBlock {
        age_ms: u64,
    },
    /// Accepts a read by nonce, and never orders the nonce.
    DroppedNonce,
    /// Orders another nonce, and proves its block.
    OtherNonce,
}

impl ApiForgery {
    /// The lies that concern only block proofs.
    pub const BLOCK_LIES: [Self; 3] = [
        Self::StaleBlock { age_ms: 0 },
        Self::DroppedNonce,
        Self::OtherNonce,
    ];

    /// Returns one of `BLOCK_LIES` for three seeds of five.
    pub(crate) fn draw_block_lie(seed: u64) -> Option<Self> {
        let index = hash_value("block lie", &seed).0[0] % 5;
        Self::BLOCK_LIES.get(usize::from(index)).copied()
    }
}

/// What a faulty operator tells peers that catch up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CatchUpForgery {
    #[default]
    CorruptOrStalledStateChunks,
    FalseHeight,
}
