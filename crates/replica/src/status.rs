//! The state of an operator as administrators and monitoring see it.

use serde::{Deserialize, Serialize};
use vidalia_ceremony::CeremonyStatus;
use vidalia_checkpoint::Statistics;
use vidalia_consensus::ConsensusStatus;
use vidalia_types::{Height, OperatorId, Period, StateRoot};

use crate::{Capability, ProtocolStatus, Restriction, ServingState};

/// What an operator is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Reading a snapshot from its disk.
    #[default]
    Loading,
    /// Fetching a snapshot from its peers.
    Syncing,
    /// Executing the blocks in its log.
    Replaying,
    /// Behind its peers, or without a recent commit.
    CatchingUp,
    Live,
}

impl From<&ServingState> for Phase {
    fn from(state: &ServingState) -> Self {
        match state.check_capability(Capability::Maintain) {
            Ok(()) => Self::Live,
            Err(Restriction::Loading) => Self::Loading,
            Err(Restriction::Syncing | Restriction::TermsIncomplete) => Self::Syncing,
            Err(Restriction::Replaying) => Self::Replaying,
            Err(_) => Self::CatchingUp,
        }
    }
}

/// A recent summary of an operator.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub operator: OperatorId,
    pub phase: Phase,
    /// The last executed block.
    pub height: Height,
    /// `None` while no state is loaded.
    pub state_root: Option<StateRoot>,
    pub block_timestamp_ms: u64,
    /// The number of times that the group key has been reshared.
    pub key_epoch: u32,
    /// Whether the operator votes and signs now, and periods are signed on time.
    pub signing: bool,
    /// Whether the operator does not count as faulty, and periods are signed on time.
    pub is_ready: bool,
    /// Why the operator does not vote, sign or answer; empty while it is healthy.
    pub restrictions: ServingState,
    /// The lead of the wall clock over the protocol time while a step of it is ignored, or over the
    /// members' time while it differs from that.
    pub clock_step_ms: Option<i64>,
    /// The last block for which this operator may have released a share.
    pub signed_height: Height,
    pub latest_period: Option<Period>,
    /// Requests with a result, since the process started.
    pub executed_request_count: u64,
    /// Times that the state was found diverged, corrupt or too old, since the process started.
    pub rebuild_count: u64,
    /// Whether the operator has all history that it is to keep and that a member may hold.
    pub is_history_complete: bool,
    /// `None` while no state is loaded.
    pub protocol: Option<ProtocolStatus>,
    pub consensus: Option<ConsensusStatus>,
    pub shares: Statistics,
    pub ceremony: CeremonyStatus,
    pub sync: Option<vidalia_sync::SyncProgress>,
}

impl Status {
    /// Sets the fields that follow from `state`.
    pub(crate) fn set_serving_state(&mut self, state: ServingState) {
        self.phase = Phase::from(&state);
        self.signing = state.check_signing().is_ok();
        self.is_ready = state.check_health().is_ok();
        self.restrictions = state;
    }
}
