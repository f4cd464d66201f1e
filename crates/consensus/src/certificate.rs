//! Verifies a certificate without a running `Consensus` of its epoch.

use vidalia_crypto::{SignatureScheme, VerifyingKey};
use vidalia_types::{Committee, QuorumCertificate, RegistryId};

use crate::{CONSENSUS_DST, Statement};

/// Returns whether a quorum of `committee` has signed `certificate`.
pub fn verify_certificate(
    scheme: &dyn SignatureScheme,
    committee: &Committee,
    registry_id: &RegistryId,
    certificate: &QuorumCertificate,
) -> bool {
    let signers = (committee.members.iter().enumerate()).filter_map(|(index, member)| {
        (certificate.votes.signers >> index & 1 == 1).then_some(member)
    });
    let keys: Result<Vec<_>, _> = (signers
        .clone()
        .map(|member| VerifyingKey::parse(&member.vote_key)))
    .collect();
    let message = Statement::Vote(certificate.data).build_message(registry_id, committee.epoch);
    committee
        .count_members(signers.map(|member| member.id))
        .has_quorum()
        && keys.is_ok_and(|keys| {
            scheme.verify(
                &Vec::from_iter(&keys),
                CONSENSUS_DST,
                &message,
                &certificate.votes.signature,
            )
        })
}
