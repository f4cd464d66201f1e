//! Public verification of a dealing.

use vidalia_crypto::curve::G2Affine;
use vidalia_types::{BlsPublicKey, OperatorId};

use crate::{
    DealingContext, DealingError,
    encoding::{G2Bytes, parse_g2_point},
    equations::Equations,
    format::Dealing,
};

/// Checks that every recipient can decrypt from `bytes` its share of the committed polynomial,
/// and that `dealer` made the dealing for `context`. The result is deterministic.
///
/// When resharing, `expected_constant_term` must be the dealer's old public share.
pub fn verify_dealing(
    context: &DealingContext,
    dealer: OperatorId,
    bytes: &[u8],
    expected_constant_term: Option<&BlsPublicKey>,
) -> Result<(), DealingError> {
    let Dealing {
        statement,
        sharing_proof,
        chunking_proof,
        ..
    } = Dealing::parse(context, bytes)?;
    let actual = BlsPublicKey(statement.commitment[0]);
    if let Some(&expected) = expected_constant_term.filter(|expected| **expected != actual) {
        let (expected, actual) = (Box::new(expected), Box::new(actual));
        return Err(DealingError::WrongConstantTerm { expected, actual });
    }
    let commitment = parse_commitment(&statement.commitment)?;
    let transcript = context.bind_statement(dealer, &statement);
    let challenge = transcript.append_message("proofs", &(&sharing_proof, &chunking_proof));
    let mut equations = Equations::new(context.keys.len(), challenge.derive_scalar());
    sharing_proof.add_equations(&transcript, &commitment, &mut equations)?;
    chunking_proof.add_equations(&transcript, &mut equations)?;
    equations.verify_sum(context, &statement)
}

/// Decodes a commitment to a polynomial with a nonzero secret and the full degree.
pub(crate) fn parse_commitment(commitment: &[G2Bytes]) -> Result<Vec<G2Affine>, DealingError> {
    let points = commitment
        .iter()
        .map(parse_g2_point)
        .collect::<Result<Vec<_>, _>>()?;
    if [points.first(), points.last()]
        .iter()
        .any(|point| point.is_none_or(G2Affine::is_identity))
    {
        return Err(DealingError::DegenerateCommitment);
    }
    Ok(points)
}
