//! The payload of `Operation::Governance`.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vidalia_crypto::{SigningKey, verify_signature};
use vidalia_types::{
    Appointment, ByteString, Checkpoint, EncryptionKey, Epoch, Hash, Operation, OperatorId,
    OperatorIdentity, ParameterOverride, ProtocolVersion, PublicKey, PublicSharing, RegistryId,
    RequestBody, Signature, Signer, SiteDefinition, SiteId, SiteLimits, encode, hash_leaf,
    limits::FORMAT_VERSION,
};

use crate::identity::{IdentityError, verify_identity_signature};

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
    /// Sets a parameter from the next epoch, and starts a resharing unless one is running.
    Parameter(ParameterOverride),
    /// Replaces both keys of a site's warehouse, which deletes its delegates.
    SiteKeys {
        site: SiteId,
        key: PublicKey,
        recovery_key: Option<PublicKey>,
    },
    /// Appoints the registrar, or dismisses it and ends its holds. Either cancels its pending acts.
    Registrar(Option<Appointment>),
}

impl Change {
    pub fn get_added_operators(&self) -> &[OperatorIdentity] {
        match self {
            Self::Membership { added, .. } => added,
            _ => &[],
        }
    }

    /// Returns whether approvals of this change are void after `applied`. Otherwise faulty members
    /// could withhold theirs, and later use them to revert `applied`.
    pub(crate) fn is_superseded_by(&self, applied: &Self) -> bool {
        match (self, applied) {
            (_, Self::Membership { .. }) | (Self::Registrar(_), Self::Registrar(_)) => true,
            (Self::Address { operator: left, .. }, Self::Address { operator, .. }) => {
                left == operator
            }
            (Self::SiteLimits { site: left, .. }, Self::SiteLimits { site, .. })
            | (Self::SiteKeys { site: left, .. }, Self::SiteKeys { site, .. }) => left == site,
            (Self::Parameter(left), Self::Parameter(right)) => left.name == right.name,
            _ => self == applied,
        }
    }

    /// Returns the protocol version that introduced the change.
    pub fn get_first_version(&self) -> ProtocolVersion {
        match self {
            Self::AddSite(SiteDefinition {
                recovery_key: Some(_),
                ..
            })
            | Self::SiteKeys { .. }
            | Self::Registrar(_) => ProtocolVersion::V4,
            Self::Membership { .. }
            | Self::Address { .. }
            | Self::AddSite(_)
            | Self::SiteLimits { .. }
            | Self::Refresh => ProtocolVersion::V1,
            Self::ProtocolVersion(_) | Self::Parameter(_) => ProtocolVersion::V2,
        }
    }
}

/// Ed25519 namespace of an identity key's signature on an `ActivationStatement`.
const ACTIVATION_NAMESPACE: &[u8] = b"vidalia/activation/v1";

/// What a member signs to approve the step from version 1, which has no proposal for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ActivationStatement {
    pub registry_id: RegistryId,
    pub epoch: Epoch,
    pub version: ProtocolVersion,
}

impl ActivationStatement {
    pub fn sign_with(&self, identity_key: &SigningKey) -> Signature {
        identity_key.sign(ACTIVATION_NAMESPACE, &encode(self))
    }

    pub(crate) fn is_signed_by(&self, member: &OperatorIdentity, signature: &Signature) -> bool {
        verify_signature(
            &member.identity_key,
            ACTIVATION_NAMESPACE,
            &encode(self),
            signature,
        )
    }
}

/// The signatures of exactly a quorum on the current `ActivationStatement`, sorted by signer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Activation {
    pub signatures: Vec<(OperatorId, Signature)>,
}

/// What a proposal states besides its change, from protocol version 2.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ProposalBinding {
    /// The roster to which the approvals apply.
    pub roster_id: Hash,
    /// For each added operator, in order, its signature on its identity.
    pub identity_signatures: Vec<Signature>,
}

/// A change that needs the approval of a quorum before `expires_at_ms`.
///
/// Its encoding must end the input: `binding` is present exactly if bytes follow `expires_at_ms`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct Proposal {
    #[cfg_attr(feature = "schema", schemars(with = "serde_json::Value"))]
    pub change: Change,
    pub expires_at_ms: u64,
    /// `None` exactly under protocol version 1.
    #[borsh(serialize_with = "write_binding", deserialize_with = "read_binding")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "schema", schemars(with = "serde_json::Value"))]
    pub binding: Option<ProposalBinding>,
}

fn write_binding(binding: &Option<ProposalBinding>, writer: &mut impl io::Write) -> io::Result<()> {
    binding
        .iter()
        .try_for_each(|binding| BorshSerialize::serialize(binding, writer))
}

fn read_binding(reader: &mut impl Read) -> io::Result<Option<ProposalBinding>> {
    let mut first_byte = [0];
    (reader.read(&mut first_byte)? > 0)
        .then(|| ProposalBinding::deserialize_reader(&mut first_byte.as_slice().chain(reader)))
        .transpose()
}

impl Proposal {
    /// `roster_id` is the result of `Governance::compute_roster_id`. Without one, the proposal has
    /// the form of protocol version 1, which carries no `identity_signatures`.
    pub fn new(
        change: Change,
        expires_at_ms: u64,
        roster_id: Option<Hash>,
        identity_signatures: Vec<Signature>,
    ) -> Self {
        let binding = roster_id.map(|roster_id| ProposalBinding {
            roster_id,
            identity_signatures,
        });
        Self {
            change,
            expires_at_ms,
            binding,
        }
    }

    /// Checks that the proposal carries a valid signature for each identity that it adds.
    pub fn verify_identity_signatures(&self) -> Result<(), IdentityError> {
        let mut signatures = self
            .binding
            .iter()
            .flat_map(|binding| &binding.identity_signatures);
        self.change
            .get_added_operators()
            .iter()
            .try_for_each(|identity| {
                let signature = signatures
                    .next()
                    .ok_or(IdentityError::Unsigned(identity.id))?;
                verify_identity_signature(identity, signature)
            })
    }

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
    /// Withdraws the signer's approval of the open proposal with this id.
    Withdraw(Hash),
    /// States that the signer has lost the share that it has reported, and cannot decrypt it again.
    WithdrawReport(CeremonyId),
}

impl GovernanceOperation {
    /// Returns the first protocol version that executes the operation. Under an earlier one,
    /// execution treats it as a payload that does not decode.
    pub fn get_first_version(&self) -> ProtocolVersion {
        match self {
            Self::Propose(Proposal {
                change,
                binding: None,
                ..
            }) => change.get_first_version(),
            Self::Propose(proposal) => proposal.change.get_first_version().max(ProtocolVersion::V2),
            Self::Withdraw(_) => ProtocolVersion::V2,
            Self::WithdrawReport(_) => ProtocolVersion::V5,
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
