//! The public result of a set of verified dealings.
//!
//! Dealings are weighted by the Lagrange coefficients of their dealers. When resharing, this
//! interpolates the old shares to the old secret; in key generation any nonzero weights serve.

use vidalia_crypto::{
    Scalar,
    curve::{G2Affine, compute_lagrange_coefficients, evaluate_commitment},
};
use vidalia_types::{BlsPublicKey, PublicSharing, limits::MAX_OPERATORS};

use crate::{
    DealingContext, DealingError, encoding::G2Bytes, format::Dealing,
    verification::parse_commitment,
};

/// A dealing that passed [`verify_dealing`](crate::verify_dealing).
///
/// The order of a set of them has no effect. A reshare keeps the group key only if the set has at
/// least the old threshold of members; the caller ensures that.
#[derive(Clone, Copy, Debug)]
pub struct AcceptedDealing<'a> {
    /// The dealer's index in the dealing committee, which is the old one when resharing.
    pub dealer_index: usize,
    pub bytes: &'a [u8],
}

/// Returns the group key and public shares that `dealings` define.
pub fn combine_dealings(
    context: &DealingContext,
    dealings: &[AcceptedDealing],
) -> Result<PublicSharing, DealingError> {
    let weights = compute_dealer_weights(dealings)?;
    let mut commitments = Vec::with_capacity(dealings.len());
    for dealing in dealings {
        commitments.push(Dealing::parse(context, dealing.bytes)?.statement.commitment);
    }
    let combined = (0..context.threshold)
        .map(|degree| combine_points(commitments.iter().map(|points| &points[degree]), &weights))
        .collect::<Result<Vec<_>, _>>()?;
    let commitment: Vec<_> = parse_commitment(&combined)?
        .iter()
        .map(G2Affine::to_projective)
        .collect();
    let evaluate_share = |index| BlsPublicKey(evaluate_commitment(&commitment, index).compress());
    Ok(PublicSharing {
        group_key: BlsPublicKey(combined[0]),
        public_shares: (0..context.keys.len()).map(evaluate_share).collect(),
    })
}

pub(crate) fn compute_dealer_weights(
    dealings: &[AcceptedDealing],
) -> Result<Vec<Scalar>, DealingError> {
    let indices: Vec<_> = dealings
        .iter()
        .map(|dealing| dealing.dealer_index)
        .collect();
    let is_in_range = indices
        .iter()
        .max()
        .is_some_and(|index| *index < MAX_OPERATORS);
    let weights = is_in_range.then(|| compute_lagrange_coefficients(&indices));
    weights
        .flatten()
        .ok_or(DealingError::InvalidDealerIndices(indices))
}

/// Omits subgroup checks: verification made them on `points`, and callers repeat one on the sum.
fn combine_points<'a>(
    points: impl Iterator<Item = &'a G2Bytes>,
    weights: &[Scalar],
) -> Result<G2Bytes, DealingError> {
    let points: Option<Vec<_>> = points.map(G2Affine::decompress_unchecked).collect();
    Ok(G2Affine::sum_products(&points.ok_or(DealingError::InvalidG2Point)?, weights).compress())
}
