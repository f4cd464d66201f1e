//! The one value that says whether an operator votes, signs and answers, and if not, why.
//!
//! A [`Restriction`] is a reason, and [`Restriction::is_blocking`] is the table of the
//! [`Capability`] values that it removes. No component keeps a readiness flag of its own.

#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};
use vidalia_types::{
    Period,
    limits::{MAX_CHECKPOINT_LAG_MS, PERIOD_MS},
};

/// Age of the last executed block above which the state is not current.
const MAX_BLOCK_AGE_MS: u64 = 5_000;
/// Time from the end of the newest signed period after which the next checkpoint is overdue.
const MAX_CHECKPOINT_AGE_MS: u64 = PERIOD_MS + MAX_CHECKPOINT_LAG_MS;
/// The same time after which clients are refused, because their results would stay unsigned.
const MAX_SIGNING_LAG_MS: u64 = 2 * MAX_CHECKPOINT_AGE_MS;

/// Something that an operator does only in a suitable state. Data that verifies under the group
/// key, and whose period or height the caller names, needs no capability.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Capability {
    /// Let consensus vote, propose and complain.
    Vote,
    /// Release shares of checkpoints and block signatures.
    Sign,
    /// Store the signed block. An operator without a share does so to confirm others.
    RecordBlock,
    /// Take part in key ceremonies, and repair terms and history.
    Maintain,
    /// Report readiness for the next committee.
    ReportReady,
    /// Admit requests that an account signed.
    AdmitClients,
    /// Admit requests that an operator signed.
    AdmitGovernance,
    /// Describe the committee and the proposals. Administrators need that during a halt too.
    ReadGovernance,
    /// Answer from the last executed block: records, listings, history and "not found".
    ReadState,
    /// Answer from the log, for heights that the caller names or that the answer states.
    ReadHistory,
    /// Name the newest checkpoint. Its period shows its age, so it stays available during a halt.
    ReadLatestCheckpoint,
    /// Choose the checkpoint of a proof whose period the caller did not name.
    ProveLatest,
    /// Count as caught up, with periods that are signed on time. `check_health` requires more.
    PassHealthCheck,
}

/// A reason for which an operator lacks some capabilities, the most fundamental first.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
pub enum Restriction {
    #[error(
        "the operator has halted: a quorum has committed blocks that conflict with its own, so over a third of the operators are faulty or were restored with their secrets"
    )]
    ConflictingChain,
    #[error("the operator is fetching the state from its peers")]
    Syncing,
    #[error("the operator is loading its state")]
    Loading,
    #[error("the operator is replaying its log")]
    Replaying,
    #[error("the operator abstains until it has fetched the old terms from its peers")]
    TermsIncomplete,
    #[error(
        "the operator waits for a restart document to take effect; if it has endorsed one, run `vidalia restart apply`"
    )]
    RestartPending,
    #[error(
        "the operator has signed a later block than its data holds, as after a restore from a backup; it waits for an operator that has that block"
    )]
    BehindSignedBlock,
    #[error("the operator is catching up with committed blocks")]
    CatchingUp,
    #[error("the operator has executed fewer blocks than its peers have committed")]
    BehindPeers,
    #[error(
        "the operator was removed, but may hold the only copy of the last blocks; keep it running until a quorum of the next committee has them"
    )]
    HandoverPending,
    #[error(
        "the operator was removed, but may hold the only copy of some history; keep it running until over a third of the members store that history and do not prune"
    )]
    HistoryHandoverPending,
    #[error("the operator is not a member of the current committee")]
    NotMember,
    #[error(
        "the operator is no member and follows no current chain, so a restart document may have declared its blocks lost; ask a member"
    )]
    BlocksUnconfirmed,
    #[error(
        "the operator has no witness, as after a reboot, so it abstains until over a third of the members confirm it and its clock; if too few can, no disk was rolled back and the clock is right, run `vidalia restart accept-secrets`"
    )]
    WitnessMissing,
    #[error(
        "the operator votes again after a reboot, and signs once over a third of the members have recorded a new block"
    )]
    WitnessPending,
    #[error("the operator abstains until its peers show that it has forgotten no vote")]
    VoteLogUnconfirmed,
    #[error("the operator has no key share")]
    NoShare,
    #[error(
        "the operator cannot decrypt its share of the running ceremony, so it counts as faulty until a later one; restore no other operator meanwhile"
    )]
    NoNextShare,
    #[error(
        "the operator releases no share, because a write of signed-block.public has not succeeded for {MAX_CHECKPOINT_LAG_MS} ms; check the disk of secrets_directory"
    )]
    SecretsStalled,
    #[error("a read for a client has timed out and has not returned; check the disks")]
    ReadsStalled,
    #[error("the operator fetches the history before it reports ready for a change of the members")]
    HistoryIncomplete,
    #[error("the operator has executed no current block since it loaded its state")]
    Recovering,
    #[error(
        "the last executed block is over {MAX_BLOCK_AGE_MS} ms old: the registry is halted, or the operator is disconnected or its clock is ahead"
    )]
    NoRecentBlock,
    #[error("no period is signed yet")]
    NoCheckpoint,
    #[error("no period has been signed since the operator caught up")]
    AwaitingCheckpoint,
    #[error("the newest signed period ended over {MAX_CHECKPOINT_AGE_MS} ms ago")]
    CheckpointOverdue,
    #[error("no period has been signed for {MAX_SIGNING_LAG_MS} ms")]
    SigningOutage,
    #[error("the newest signed period ends over {MAX_CHECKPOINT_AGE_MS} ms after the local time")]
    CheckpointInFuture,
}

impl Restriction {
    /// Returns whether this restriction removes `capability`.
    fn is_blocking(self, capability: Capability) -> bool {
        use Capability::*;
        match self {
            _ if capability == RecordBlock => self != Self::NoShare && self.is_blocking(Sign),
            Self::BlocksUnconfirmed => matches!(capability, ReadHistory | ReadLatestCheckpoint),
            _ if capability == ReadHistory => self == Self::ConflictingChain,
            Self::ConflictingChain
            | Self::Syncing
            | Self::Loading
            | Self::Replaying
            | Self::TermsIncomplete
            | Self::CatchingUp => true,
            // Consensus votes only for descendants of that block, which a power loss can uncommit.
            Self::BehindSignedBlock => {
                !matches!(capability, Vote | ReadGovernance | ReadLatestCheckpoint)
            }
            // A halted registry resumes only if operators without a current block vote.
            Self::BehindPeers | Self::Recovering => !matches!(capability, Vote | Sign),
            Self::NoRecentBlock => !matches!(
                capability,
                Vote | Sign | ReadGovernance | ReadLatestCheckpoint
            ),
            // Consensus reports these and abstains by itself, so it votes as soon as they end.
            Self::NotMember | Self::HandoverPending | Self::HistoryHandoverPending => {
                matches!(capability, Sign | AdmitClients | AdmitGovernance)
            }
            Self::WitnessMissing => {
                capability == Vote || Self::WitnessPending.is_blocking(capability)
            }
            Self::WitnessPending => matches!(
                capability,
                Sign | AdmitClients | AdmitGovernance | ReportReady | PassHealthCheck
            ),
            Self::VoteLogUnconfirmed => {
                matches!(
                    capability,
                    Sign | AdmitClients | AdmitGovernance | ReportReady
                )
            }
            Self::RestartPending => matches!(
                capability,
                Vote | Sign | AdmitClients | AdmitGovernance | ReportReady
            ),
            Self::HistoryIncomplete => capability == ReportReady,
            // The write is repeated only while the operator may sign.
            Self::SecretsStalled => capability == PassHealthCheck,
            Self::ReadsStalled => capability == PassHealthCheck,
            Self::NoShare => capability == Sign,
            // Its current share still signs.
            Self::NoNextShare => capability == ReportReady,
            Self::NoCheckpoint => {
                matches!(capability, AdmitClients | AdmitGovernance | PassHealthCheck)
            }
            Self::AwaitingCheckpoint => matches!(
                capability,
                ReadLatestCheckpoint | ProveLatest | PassHealthCheck
            ),
            Self::CheckpointOverdue => matches!(capability, ProveLatest | PassHealthCheck),
            Self::SigningOutage => capability == AdmitClients,
            // The local clock cannot measure the age of the state.
            Self::CheckpointInFuture => {
                matches!(capability, ReadState | ProveLatest | PassHealthCheck)
            }
        }
    }
}

/// The restrictions of an operator or a mirror at one instant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ServingState {
    restrictions: Vec<Restriction>,
}

impl Default for ServingState {
    fn default() -> Self {
        Self {
            restrictions: vec![Restriction::Loading],
        }
    }
}

impl ServingState {
    /// Returns the state at `unix_ms` of a mirror, whose newest checkpoint is of `latest_period`.
    pub fn from_latest_period(latest_period: Option<Period>, unix_ms: u64) -> Self {
        let restriction = match latest_period.map(Period::get_end_ms) {
            None => Some(Restriction::NoCheckpoint),
            Some(end_ms) if end_ms.abs_diff(unix_ms) <= MAX_CHECKPOINT_AGE_MS => None,
            Some(end_ms) if end_ms < unix_ms => Some(Restriction::CheckpointOverdue),
            Some(_) => Some(Restriction::CheckpointInFuture),
        };
        Self {
            restrictions: restriction.into_iter().collect(),
        }
    }

    pub fn add_restriction(&mut self, restriction: Restriction) {
        self.restrictions.push(restriction);
        self.restrictions.sort();
    }

    /// Returns the most fundamental restriction that removes `capability` as the error.
    pub fn check_capability(&self, capability: Capability) -> Result<(), Restriction> {
        let mut restrictions = self.restrictions.iter().copied();
        let blocking = restrictions.find(|restriction| restriction.is_blocking(capability));
        blocking.map_or(Ok(()), Err)
    }

    pub fn has_capability(&self, capability: Capability) -> bool {
        self.check_capability(capability).is_ok()
    }

    /// Checks that the operator does not count as faulty (`docs/guarantees.md`), and that periods are
    /// signed on time. `/readyz`, `status` and `doctor` all use this. Every restriction fails it,
    /// except those of a newcomer or a removed operator that has no fault.
    pub fn check_health(&self) -> Result<(), Restriction> {
        use Restriction::*;
        let is_member = !self.restrictions.contains(&NotMember);
        let is_fault = |restriction: &Restriction| match restriction {
            NotMember | HandoverPending | HistoryHandoverPending => false,
            NoShare => is_member,
            HistoryIncomplete => !is_member,
            _ => true,
        };
        let fault = self.restrictions.iter().copied().find(is_fault);
        fault.map_or(Ok(()), Err)
    }

    /// Checks that the operator votes and signs, and that periods are signed on time.
    pub fn check_signing(&self) -> Result<(), Restriction> {
        self.check_capability(Capability::Sign)?;
        self.check_capability(Capability::PassHealthCheck)
    }

    /// Returns the restrictions, the most fundamental first.
    pub fn get_restrictions(&self) -> &[Restriction] {
        &self.restrictions
    }
}

/// What the core has observed. Each reader evaluates it with its own clock reading, so a core
/// that is paused or blocked cannot leave a state that looks current.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ServingConditions {
    /// There is no usable state, for this reason.
    Unavailable(Restriction),
    Running {
        /// The restrictions that do not depend on the clock or on the newest checkpoint.
        restrictions: Vec<Restriction>,
        block_timestamp_ms: u64,
        /// The last period that ended before the operator caught up. Other operators may hold a
        /// newer checkpoint than any earlier one.
        min_period: Period,
    },
}

impl Default for ServingConditions {
    fn default() -> Self {
        Self::Unavailable(Restriction::Loading)
    }
}

impl ServingConditions {
    /// Returns the state at `unix_ms`, if the newest checkpoint is of `latest_period`.
    pub fn evaluate_state(&self, latest_period: Option<Period>, unix_ms: u64) -> ServingState {
        match self {
            Self::Unavailable(restriction) => ServingState {
                restrictions: vec![*restriction],
            },
            Self::Running {
                restrictions,
                block_timestamp_ms,
                min_period,
            } => {
                let mut state = ServingState::from_latest_period(latest_period, unix_ms);
                state.restrictions.extend(restrictions);
                if !is_block_recent(*block_timestamp_ms, unix_ms) {
                    state.restrictions.push(Restriction::NoRecentBlock);
                }
                if latest_period.is_some_and(|period| period < *min_period) {
                    state.restrictions.push(Restriction::AwaitingCheckpoint);
                }
                let lag_ms =
                    latest_period.map(|period| unix_ms.saturating_sub(period.get_end_ms()));
                if lag_ms > Some(MAX_SIGNING_LAG_MS) {
                    state.restrictions.push(Restriction::SigningOutage);
                }
                state.restrictions.sort();
                state
            }
        }
    }
}

pub fn is_block_recent(block_timestamp_ms: u64, unix_ms: u64) -> bool {
    unix_ms.saturating_sub(block_timestamp_ms) <= MAX_BLOCK_AGE_MS
}
