//! Proof that the ciphertexts hold the shares of the committed polynomial (paper, section 6.4).

use borsh::{BorshDeserialize, BorshSerialize};
use rand_core::CryptoRng;
use vidalia_crypto::{
    Scalar,
    curve::{G1, G1Affine, G2, G2Affine, get_evaluation_point},
};

use crate::{
    DealingError,
    chunks::{CHUNK_BASE, CHUNK_COUNT},
    encoding::{G1Bytes, G2Bytes, ScalarBytes, parse_g2_point, parse_scalar},
    equations::Equations,
    transcript::{Transcript, compute_inner_product, iterate_powers},
};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SharingProof {
    pub nonces: NoncePoints,
    /// `z_r`.
    pub randomness_response: ScalarBytes,
    /// `z_a`.
    pub share_response: ScalarBytes,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct NoncePoints {
    /// `F`.
    pub randomizer: G1Bytes,
    /// `A`.
    pub commitment: G2Bytes,
    /// `Y`.
    pub ciphertext: G1Bytes,
}

/// Returns `x^i` for each recipient `i`.
fn derive_recipient_weights(transcript: &Transcript, recipient_count: usize) -> Vec<Scalar> {
    iterate_powers(transcript.derive_scalar())
        .take(recipient_count)
        .collect()
}

/// Returns `x'`.
fn derive_challenge(transcript: &Transcript, nonces: &NoncePoints) -> Scalar {
    transcript
        .append_message("sharing nonces", nonces)
        .derive_scalar()
}

impl SharingProof {
    /// `randomness` is `r`, the sum of `r_j * B^j`.
    pub fn create(
        transcript: &Transcript,
        keys: &[G1Affine],
        shares: &[Scalar],
        randomness: &Scalar,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Self {
        let weights = derive_recipient_weights(transcript, keys.len());
        let (randomness_nonce, share_nonce) = (Scalar::generate(rng), Scalar::generate(rng));
        let ciphertext = G1Affine::sum_products(keys, &weights) * &randomness_nonce
            + G1::get_generator() * &share_nonce;
        let nonces = NoncePoints {
            randomizer: (G1::get_generator() * &randomness_nonce).compress(),
            commitment: (G2::get_generator() * &share_nonce).compress(),
            ciphertext: ciphertext.compress(),
        };
        let challenge = derive_challenge(transcript, &nonces);
        let weighted_share = compute_inner_product(shares, &weights);
        Self {
            nonces,
            randomness_response: *(randomness * &challenge + randomness_nonce).to_bytes(),
            share_response: *(weighted_share * &challenge + share_nonce).to_bytes(),
        }
    }

    /// Checks the G2 equation and adds the two G1 equations to `equations`.
    pub fn add_equations(
        &self,
        transcript: &Transcript,
        commitment: &[G2Affine],
        equations: &mut Equations,
    ) -> Result<(), DealingError> {
        let recipient_weights = derive_recipient_weights(transcript, equations.keys.len());
        let challenge = derive_challenge(transcript, &self.nonces);
        let randomness_response = parse_scalar(&self.randomness_response)?;
        let share_response = parse_scalar(&self.share_response)?;

        // x' * sum(x^i * public share i) + A = z_a * g2
        let left = sum_public_shares(commitment, &recipient_weights) * &challenge
            + parse_g2_point(&self.nonces.commitment)?.to_projective();
        if left != G2::get_generator() * &share_response {
            return Err(DealingError::InvalidCommitmentProof);
        }

        // x' * sum(B^j * R_j) + F = z_r * g1
        let weight = equations.start_equation(&self.nonces.randomizer);
        add_chunk_coefficients(&mut equations.randomizers, &weight * &challenge);
        equations.generator -= weight * &randomness_response;

        // x' * sum(x^i * B^j * C_ij) + Y = z_r * sum(x^i * y_i) + z_a * g1
        let weight = equations.start_equation(&self.nonces.ciphertext);
        for (index, recipient_weight) in recipient_weights.iter().enumerate() {
            let factor = &weight * recipient_weight;
            add_chunk_coefficients(&mut equations.ciphertexts[index], &factor * &challenge);
            equations.keys[index] -= factor * &randomness_response;
        }
        equations.generator -= weight * share_response;
        Ok(())
    }
}

/// Adds `factor * B^j` to `coefficients[j]`.
fn add_chunk_coefficients(coefficients: &mut [Scalar; CHUNK_COUNT], mut factor: Scalar) {
    let base = Scalar::from_u64(CHUNK_BASE as u64);
    for coefficient in coefficients {
        *coefficient += &factor;
        factor *= &base;
    }
}

/// Returns the sum of `weights[i]` times the public share of recipient index `i`.
fn sum_public_shares(commitment: &[G2Affine], weights: &[Scalar]) -> G2 {
    let mut coefficients = vec![Scalar::default(); commitment.len()];
    for (index, weight) in weights.iter().enumerate() {
        let (evaluation_point, mut term) = (get_evaluation_point(index), weight.clone());
        for coefficient in &mut coefficients {
            *coefficient += &term;
            term *= &evaluation_point;
        }
    }
    G2Affine::sum_products(commitment, &coefficients)
}
