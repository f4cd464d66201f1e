//! The payload of `Operation::Governance`.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vidalia_types::{
    ByteString, Checkpoint, EncryptionKey, Epoch, Hash, Operation, OperatorId, OperatorIdentity,
    ProtocolVersion, PublicSharing, RegistryId, RequestBody, Signature, Signer, SiteDefinition,
    SiteId, SiteLimits, encode, hash_leaf, limits::FORMAT_VERSION,
};

/// One attempt to create the sharing of `epoch`. Later attempts compare greater.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct CeremonyId {
    pub epoch: Epoch,
    pub attempt: u32,
}

/// What a proposal changes once a quorum approves it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// Adds and removes operators in one resharing.
    Membership {
        added: Vec<OperatorIdentity>,
        removed: Vec<OperatorId>,
    },
    Address {
        operator: OperatorId,
        peer_address: String,
        api_url: String,
    },
    AddSite(SiteDefinition),
    SiteLimits {
        site: SiteId,
        limits: SiteLimits,
    },
    /// Reshares the group key among the same operators, or restarts the running ceremony.
    Refresh,
    /// Activates the next protocol version, from the block after the last approval.
    ProtocolVersion(ProtocolVersion),
}

impl Change {
    /// Returns the protocol version that introduced the change.
    pub fn get_first_version(&self) -> ProtocolVersion {
        match self {
            Self::Membership { .. }
            | Self::Address { .. }
            | Self::AddSite(_)
            | Self::SiteLimits { .. }
            | Self::Refresh => ProtocolVersion::V1,
            Self::ProtocolVersion(_) => ProtocolVersion::V2,
        }
    }
}

/// Ed25519 namespace of an identity key's signature on an `ActivationStatement`.
pub const ACTIVATION_NAMESPACE: &[u8] = b"vidalia/activation/v1";

/// What a member signs to approve the step from version 1, which has no proposal for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ActivationStatement {
    pub registry_id: RegistryId,
    pub epoch: Epoch,
    pub version: ProtocolVersion,
}

impl ActivationStatement {
    pub fn build_message(&self) -> Vec<u8> {
        encode(self)
    }
}

/// The signatures of exactly a quorum on the current `ActivationStatement`, sorted by signer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Activation {
    pub signatures: Vec<(OperatorId, Signature)>,
}

/// A change that needs the approval of a quorum before `expires_at_ms`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Proposal {
    pub change: Change,
    pub expires_at_ms: u64,
}

impl Proposal {
    /// Returns the hash that identifies the proposal, so that an approval covers its content.
    pub fn compute_id(&self) -> Hash {
        hash_leaf(&encode(self))
    }
}

/// An operator's request to the governance state machine.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum GovernanceOperation {
    /// Opens a proposal and approves it. If it is open already, only approves it.
    Propose(Proposal),
    /// Approves the open proposal with this id.
    Approve(Hash),
    /// Replaces the signer's key `previous`, to which later ceremonies would encrypt, with `key`.
    RegisterKey {
        epoch: Epoch,
        previous: EncryptionKey,
        key: EncryptionKey,
    },
    /// States that the signer cannot recover its share of `epoch`.
    RequestReshare { epoch: Epoch },
    Deal {
        ceremony: CeremonyId,
        dealing: Vec<u8>,
    },
    /// States that the signer verified these dealings, each named by its dealer and leaf hash.
    ApproveDealings {
        ceremony: CeremonyId,
        dealings: Vec<(OperatorId, Hash)>,
    },
    /// States that the signer is caught up, computed `sharing` and durably holds its share.
    ReportReady {
        ceremony: CeremonyId,
        sharing: PublicSharing,
    },
    /// Reshuffles the leader schedule with the first checkpoint of the current term.
    ReseedLeaders(Checkpoint),
    /// Activates protocol version 2 from the next block.
    Activate(Activation),
}

impl GovernanceOperation {
    /// Returns the first protocol version that executes the operation. Under an earlier one,
    /// execution treats it as a payload that does not decode.
    pub fn get_first_version(&self) -> ProtocolVersion {
        match self {
            Self::Propose(proposal) => proposal.change.get_first_version(),
            Self::Approve(_)
            | Self::RegisterKey { .. }
            | Self::RequestReshare { .. }
            | Self::Deal { .. }
            | Self::ApproveDealings { .. }
            | Self::ReportReady { .. }
            | Self::ReseedLeaders(_)
            | Self::Activate(_) => ProtocolVersion::V1,
        }
    }

    /// Returns the ledger operation that carries this one.
    pub fn to_operation(&self) -> Operation {
        Operation::Governance(ByteString(encode(self)))
    }

    /// Returns the body of the request with which `signer` submits this operation.
    pub fn build_request_body(&self, signer: OperatorId, expires_at_ms: u64) -> RequestBody {
        RequestBody {
            format_version: FORMAT_VERSION,
            signer: Signer::Operator(signer),
            expires_at_ms,
            nonce: 0,
            operations: vec![self.to_operation()],
        }
    }
}
