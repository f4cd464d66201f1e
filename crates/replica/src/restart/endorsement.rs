//! An endorsement is a vote and a complaint. Those of a quorum are ordinary certificates, which
//! consensus, catch-up and replay verify as they do any other.

use std::collections::BTreeMap;

use vidalia_ceremony::OperatorSecrets;
use vidalia_consensus::{CONSENSUS_DST, Statement};
use vidalia_crypto::{SignatureScheme, VerifyingKey};
use vidalia_types::{
    BlsSignature, Committee, ComplaintCertificate, FileVersion, Multisignature, QuorumCertificate,
    RestartDocument,
};

use super::{
    error::{RestartError, RestartResult},
    files::Endorsement,
};

fn build_messages(document: &RestartDocument) -> [Vec<u8>; 2] {
    let vote = document.build_vote();
    [Statement::Vote(vote), Statement::Complaint(vote.round.view)]
        .map(|statement| statement.build_message(&document.registry_id, document.epoch))
}

pub(super) fn sign_endorsement(
    scheme: &dyn SignatureScheme,
    secrets: &OperatorSecrets,
    document: &RestartDocument,
) -> Endorsement {
    let [vote, complaint] = build_messages(document)
        .map(|message| scheme.sign(&secrets.vote_key, CONSENSUS_DST, &message));
    Endorsement {
        format_version: FileVersion,
        operator: secrets.identity.id,
        vote,
        complaint,
    }
}

/// Verifies `endorsements`, and returns their certificates if they are a quorum of `committee`.
pub(super) fn combine_endorsements(
    scheme: &dyn SignatureScheme,
    committee: &Committee,
    document: &RestartDocument,
    endorsements: &[Endorsement],
) -> RestartResult<(QuorumCertificate, ComplaintCertificate)> {
    let (data, messages) = (document.build_vote(), build_messages(document));
    let mut verified = BTreeMap::new();
    for endorsement @ &Endorsement {
        operator,
        vote,
        complaint,
        ..
    } in endorsements
    {
        let index = (committee.find_index(operator)).ok_or(RestartError::NotMember(operator))?;
        let is_valid = VerifyingKey::parse(&committee.members[index].vote_key).is_ok_and(|key| {
            (messages.iter().zip([vote, complaint])).all(|(message, signature)| {
                scheme.verify(&[&key], CONSENSUS_DST, message, &signature)
            })
        });
        if !is_valid {
            return Err(RestartError::InvalidEndorsement {
                operator,
                document_hash: document.compute_hash(),
            });
        }
        verified.insert(index, endorsement);
    }
    if !committee
        .count_members(verified.values().map(|endorsement| endorsement.operator))
        .has_quorum()
    {
        let (expected, actual) = (committee.get_quorum(), verified.len());
        return Err(RestartError::TooFewEndorsements { expected, actual });
    }
    let aggregate_signatures = |get_signature: fn(&Endorsement) -> BlsSignature| Multisignature {
        signers: verified.keys().map(|index| 1 << index).sum(),
        signature: (scheme.aggregate(&Vec::from_iter(
            verified.values().copied().map(get_signature),
        )))
        .expect("verified signatures are well-formed"),
    };
    let votes = aggregate_signatures(|endorsement| endorsement.vote);
    let complaints = aggregate_signatures(|endorsement| endorsement.complaint);
    let view = data.round.view.get_next();
    Ok((
        QuorumCertificate { data, votes },
        ComplaintCertificate { view, complaints },
    ))
}
