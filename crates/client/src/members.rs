//! The members' identity keys, proved under the group key. One operator can list several URLs of its
//! own in a registry file, but cannot sign for other members.

use std::collections::BTreeSet;

use tokio::time::Instant;
use vidalia_types::{
    Hash, Period, PublicKey, encode, get_quorum, hash_parts,
    signed_answer::{ANSWER_NAMESPACE, build_answer_message},
    signed_history::{CommitteeProof, MemberContact},
};
use vidalia_verify::{GroupKey, verify_committee_proof};

use crate::{
    failover::driver::{Driver, Verdict},
    transport::{Statement, Transport, normalize_url, parse_json},
};

/// The members under a verified checkpoint.
pub(crate) struct ProvedCommittee {
    pub proof: CommitteeProof,
    /// The hash of the members, which a later proof of the same ones shares.
    pub id: Hash,
    members: Vec<MemberContact>,
}

impl ProvedCommittee {
    pub fn verify_body(group_key: &GroupKey, body: &[u8]) -> Result<Self, Verdict> {
        let proof = parse_json(body).map_err(Verdict::Invalid)?;
        let members = verify_committee_proof(group_key, &proof)?;
        let id = hash_parts(&[&encode(&members)]);
        Ok(Self { proof, id, members })
    }

    pub fn get_period(&self) -> Period {
        self.proof.governance.checkpoint.period
    }

    pub fn get_member_count(&self) -> usize {
        self.members.len()
    }

    pub fn list_identity_keys(&self) -> Vec<PublicKey> {
        Vec::from_iter((self.members.iter()).map(|member| member.identity_key))
    }

    /// Returns the index of the member that has signed `statement`.
    pub fn verify_statement(&self, statement: Option<&Statement>) -> Result<usize, Verdict> {
        let build_error = |text: &str| Verdict::Invalid(text.to_owned());
        let statement = statement.ok_or_else(|| build_error("the answer has no signature"))?;
        let (key, signature) = (statement.signer.identity_key, statement.signer.signature);
        let index = (self.members.iter())
            .position(|member| member.identity_key == key)
            .ok_or_else(|| build_error("the answer's identity key belongs to no member"))?;
        let message = build_answer_message(
            &self.proof.governance.state.registry_id,
            &statement.call_hash,
            statement.status,
            &statement.body_hash,
        );
        vidalia_crypto::verify_signature(&key, ANSWER_NAMESPACE, &message, &signature)
            .then_some(index)
            .ok_or_else(|| build_error("the answer's signature is invalid"))
    }

    /// Returns a driver of the members' own URLs if `listed` has too few URLs to reach a quorum.
    pub fn create_member_driver(&self, listed: &Driver) -> Option<Driver> {
        if listed.transport.get_operator_count() >= get_quorum(self.get_member_count()) {
            return None;
        }
        let urls = (self.members.iter()).filter_map(|member| normalize_url(&member.api_url).ok());
        Some(listed.create_sibling(Transport::new(BTreeSet::from_iter(urls), &[]).ok()?))
    }
}

/// The current committee, and where calls with a nonce go.
pub(crate) struct Members {
    pub committee: ProvedCommittee,
    /// Replaces the driver of the registry file.
    pub driver: Option<Driver>,
    pub confirmed_at: Instant,
}
