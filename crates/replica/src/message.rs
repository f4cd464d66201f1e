//! The messages between replicas.

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_guard::WitnessAnswer;
use vidalia_sync::{ProbeMessage, catch_up};
use vidalia_types::{Channel, ComplaintCertificate, Epoch, QuorumCertificate};

use crate::{TimeMessage, VersionReport};

/// What an unconfirmed operator asks all peers.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct WitnessRequest {
    pub nonce: u128,
    pub epoch: Epoch,
    /// The time since the sender's process started.
    pub uptime_ms: u64,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct WitnessReply {
    pub request: WitnessRequest,
    pub answer: WitnessAnswer,
    /// The sender's protocol time.
    pub unix_ms: u64,
    pub view_certificate: ComplaintCertificate,
    pub highest: QuorumCertificate,
}

/// A message between operators.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Consensus(vidalia_consensus::Message),
    Signing(vidalia_checkpoint::Message),
    Sync(vidalia_sync::Message),
    CatchUp(catch_up::Message),
    /// A governance request of a future member, which has no lane yet.
    Forward(Vec<u8>),
    Versions(VersionReport),
    Time(TimeMessage),
    WitnessRequest(WitnessRequest),
    WitnessReply(Box<WitnessReply>),
    Ancestry(ProbeMessage),
}

impl Message {
    pub fn get_channel(&self) -> Channel {
        match self {
            Self::Consensus(message) if message.is_lane_traffic() => Channel::Lane,
            Self::Consensus(_)
            | Self::Signing(_)
            | Self::Versions(_)
            | Self::Forward(_)
            | Self::WitnessRequest(_)
            | Self::WitnessReply(_)
            | Self::Time(_) => Channel::Control,
            Self::CatchUp(message) => message.get_channel(),
            Self::Ancestry(message) => message.get_channel(),
            Self::Sync(_) => Channel::Bulk,
        }
    }

    /// Returns whether a round, a view change or a signature waits for this `Control` message.
    pub fn is_urgent(&self) -> bool {
        match self {
            Self::Signing(message) => message.is_urgent(),
            _ => matches!(self, Self::Consensus(_)),
        }
    }
}
