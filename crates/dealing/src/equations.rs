//! Checks all G1 equations of a dealing with one multi-scalar multiplication.
//!
//! Each equation is moved to the form `sum of terms = 0` and multiplied by its own power of a
//! challenge that depends on the whole dealing. The total is multiplied by the cofactor, which
//! replaces a subgroup check per point: the equations then hold for the subgroup components, and
//! decryption uses only those.

use vidalia_crypto::{
    Scalar,
    curve::{CurvePoint, G1},
};

use crate::{
    DealingContext, DealingError,
    chunks::CHUNK_COUNT,
    encoding::{G1Bytes, parse_curve_point},
    statement::Statement,
};

/// The coefficient of each point in the weighted sum of the equations added so far.
pub(crate) struct Equations {
    pub generator: Scalar,
    pub keys: Vec<Scalar>,
    pub randomizers: [Scalar; CHUNK_COUNT],
    pub ciphertexts: Vec<[Scalar; CHUNK_COUNT]>,
    /// Points of the proofs, each of which occurs in one equation.
    pub proof_terms: Vec<(G1Bytes, Scalar)>,
    challenge: Scalar,
    last_weight: Scalar,
}

impl Equations {
    pub fn new(recipient_count: usize, challenge: Scalar) -> Self {
        Self {
            generator: Scalar::default(),
            keys: vec![Scalar::default(); recipient_count],
            randomizers: Default::default(),
            ciphertexts: vec![Default::default(); recipient_count],
            proof_terms: Vec::new(),
            challenge,
            last_weight: Scalar::from_u64(1),
        }
    }

    /// Starts an equation with the term `nonce_point`, and returns the weight of its other terms.
    pub fn start_equation(&mut self, nonce_point: &G1Bytes) -> Scalar {
        self.last_weight *= &self.challenge;
        self.proof_terms
            .push((*nonce_point, self.last_weight.clone()));
        self.last_weight.clone()
    }

    pub fn verify_sum(
        self,
        context: &DealingContext,
        statement: &Statement,
    ) -> Result<(), DealingError> {
        let mut points = vec![CurvePoint::from(G1::get_generator().to_affine())];
        points.extend(context.keys.iter().copied().map(CurvePoint::from));
        let mut scalars = vec![self.generator];
        scalars.extend(self.keys);

        let ciphertexts = statement.ciphertexts.iter().flatten().copied();
        let encoded_terms = (statement.randomizers.into_iter().zip(self.randomizers))
            .chain(ciphertexts.zip(self.ciphertexts.into_iter().flatten()))
            .chain(self.proof_terms);
        for (bytes, scalar) in encoded_terms {
            points.push(parse_curve_point(&bytes)?);
            scalars.push(scalar);
        }
        let is_valid = CurvePoint::sum_products(&points, &scalars).is_identity();
        is_valid
            .then_some(())
            .ok_or(DealingError::InvalidEncryptionProof)
    }
}
