//! A member's signed statement about a request, and the proof of the members
//! (`docs/protocol/clients.md`).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    ByteString, Committee, Hash, LeafProof, PublicKey, RegistryId, RequestId, Signature, TreeHead,
    encode, queries::RequestHistory,
};

/// The namespace in which an identity key signs [`build_history_message`].
pub const HISTORY_NAMESPACE: &[u8] = b"vidalia/his/v1";
/// The index of the governance tree's head in `StateSummary::system`.
pub const GOVERNANCE_LEAF_INDEX: u64 = 2;
/// Bytes of the format and the revision, which precede the committee in the first governance leaf.
const COMMITTEE_OFFSET: usize = 1 + 8;

/// The response of `GET /v1/requests/{id}/history`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct SignedHistory {
    #[serde(flatten)]
    pub history: RequestHistory,
    pub identity_key: PublicKey,
    pub signature: Signature,
}

/// Returns the message by which a member states the `history` of request `id`.
pub fn build_history_message(
    registry_id: &RegistryId,
    id: &RequestId,
    history: &RequestHistory,
) -> Vec<u8> {
    encode(&(registry_id, id, history))
}

/// The response of `GET /v1/committee/proof`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct CommitteeProof {
    /// The head of the governance tree, in `state.system`.
    #[cfg_attr(
        feature = "schema",
        schemars(schema_with = "crate::schema::build_inline::<LeafProof<TreeHead>>")
    )]
    pub governance: LeafProof<TreeHead>,
    /// The first leaf of that tree, or else the second one, which starts with the hash of the first.
    pub leaf: ByteString,
    #[cfg_attr(feature = "schema", schemars(with = "crate::schema::Path"))]
    pub path: Vec<Hash>,
}

/// The query of `GET /v1/committee/proof`.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct CommitteeQuery {
    /// Asks for the second leaf, which has only the members' identity keys and URLs. It exists from
    /// protocol version 4.
    pub compact: Option<bool>,
}

/// What a client needs of a member.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberContact {
    pub identity_key: PublicKey,
    pub api_url: String,
}

impl MemberContact {
    pub fn list_members(committee: &Committee) -> Vec<Self> {
        Vec::from_iter(committee.members.iter().map(|member| Self {
            identity_key: member.identity_key,
            api_url: member.api_url.clone(),
        }))
    }
}

impl CommitteeProof {
    /// Returns the index of `leaf`. Before version 4 a dealer chooses the second leaf, but the first
    /// has its hash, so it cannot start with the hash of the first.
    pub fn get_leaf_index(&self) -> u64 {
        (self.path.first())
            .is_some_and(|hash| self.leaf.0.starts_with(&hash.0))
            .into()
    }

    /// Returns the members in either leaf, unverified.
    pub fn decode_members(&self) -> Option<Vec<MemberContact>> {
        match self.get_leaf_index() {
            0 => Some(MemberContact::list_members(&self.decode_committee()?)),
            _ => crate::decode(&self.leaf.0[size_of::<Hash>()..]).ok(),
        }
    }

    /// Returns the committee in the first leaf, unverified.
    pub fn decode_committee(&self) -> Option<Committee> {
        BorshDeserialize::deserialize(&mut self.leaf.0.get(COMMITTEE_OFFSET..)?).ok()
    }
}
