//! Proof that every encrypted chunk is small enough to decrypt (paper, section 6.5).
//!
//! The prover reveals 128 masked sums of pseudorandom subsets of the chunks, each in `0..Z`. If a
//! chunk's magnitude is `Z` or more, a sum cannot be in range both with and without it, so each
//! repetition passes with probability 1/2 at most. This is the paper's proof with `E = 2`, for
//! which its multiplier `Delta` is always 1.
//!
//! Lists of `n + 1` entries start with the entry for the mask key `y_0`.

use std::{array, iter, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use rand::distr::{Distribution, Uniform};
use rand_core::CryptoRng;
use vidalia_crypto::{
    Scalar,
    curve::{G1, G1Affine},
};
use zeroize::Zeroizing;

use crate::{
    DealingError,
    chunks::{CHUNK_BASE, CHUNK_COUNT, Chunks, SmallMultiplier},
    encoding::{G1Bytes, ScalarBytes, compress_points, parse_scalar},
    equations::Equations,
    transcript::{Transcript, compute_inner_product, iterate_powers},
};

/// `l`. Bit `k` of a chunk's `u128` challenge selects the chunk in repetition `k`.
pub(crate) const REPETITION_COUNT: usize = u128::BITS as usize;

/// Returns `S`, the largest sum of honest chunks.
fn get_honest_sum_bound(recipient_count: usize) -> i64 {
    (recipient_count * CHUNK_COUNT) as i64 * (CHUNK_BASE - 1)
}

/// Returns `Z`. Masked sums and the magnitudes of verified chunks are below it.
pub(crate) fn get_chunk_bound(recipient_count: usize) -> i64 {
    2 * REPETITION_COUNT as i64 * get_honest_sum_bound(recipient_count)
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ChunkingProof {
    pub masks: EncryptedMasks,
    pub sums: MaskedSums,
    /// `z_beta`, then each `z_i`.
    pub responses: Vec<ScalarBytes>,
}

/// The prover's first message.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct EncryptedMasks {
    /// `y_0`.
    pub key: G1Bytes,
    /// `U_k`.
    pub randomizers: [G1Bytes; REPETITION_COUNT],
    /// `V_k`.
    pub ciphertexts: [G1Bytes; REPETITION_COUNT],
}

/// The prover's second message.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct MaskedSums {
    /// `w_k`.
    pub values: [u64; REPETITION_COUNT],
    /// `D_0`, then each `D_i`.
    pub nonce_points: Vec<G1Bytes>,
    /// `W`.
    pub nonce_ciphertext: G1Bytes,
}

/// The parameters of the prover's rejection sampling.
pub(crate) struct MaskSampling {
    pub masks: Range<i64>,
    pub accepted_sums: Range<i64>,
}

impl MaskSampling {
    /// Returns the ranges with which accepted sums are uniform, whatever the honest chunks are.
    /// An attempt succeeds with probability 0.61.
    pub fn new(recipient_count: usize) -> Self {
        let bound = get_chunk_bound(recipient_count);
        Self {
            masks: -get_honest_sum_bound(recipient_count)..bound,
            accepted_sums: 0..bound,
        }
    }

    /// Returns an exactly uniform element of `masks`. `random_range` has a bias, which the masked
    /// sums would shift by the secret chunks.
    pub fn draw_mask(&self, rng: &mut (impl CryptoRng + ?Sized)) -> i64 {
        let distribution = Uniform::try_from(self.masks.clone());
        distribution.expect("masks is not empty").sample(rng)
    }
}

/// The challenges `e_ij`, and the transcript that they are derived from.
struct Subsets {
    transcript: Transcript,
    bits: Vec<u128>,
}

impl Subsets {
    fn derive(transcript: &Transcript, masks: &EncryptedMasks, recipient_count: usize) -> Self {
        let transcript = transcript.append_message("chunking masks", masks);
        let derive_bits = |index| {
            let block = transcript.derive_block(index as u32);
            u128::from_le_bytes(array::from_fn(|position| block[position]))
        };
        let bits = (0..recipient_count * CHUNK_COUNT)
            .map(derive_bits)
            .collect();
        Self { transcript, bits }
    }

    /// Returns the sum of the `chunks` that `repetition` selects, without branching on them.
    fn sum_chunks(&self, chunks: &[Chunks], repetition: usize) -> i64 {
        let terms = iter::zip(chunks.as_flattened(), &self.bits);
        terms
            .map(|(chunk, bits)| chunk * ((bits >> repetition) & 1) as i64)
            .sum()
    }

    /// Returns `u^k` for each repetition, and `c_ij`, the sum of those that select chunk `ij`.
    fn derive_weights(&self, sums: &MaskedSums) -> (Vec<Scalar>, Vec<Scalar>) {
        let challenge = self
            .transcript
            .append_message("chunking sums", sums)
            .derive_scalar();
        let powers: Vec<_> = iterate_powers(challenge).take(REPETITION_COUNT).collect();
        let sum_selected_powers = |&(mut bits): &u128| {
            let mut sum = Scalar::default();
            while bits != 0 {
                sum += &powers[bits.trailing_zeros() as usize];
                bits &= bits - 1;
            }
            sum
        };
        let chunk_weights = self.bits.iter().map(sum_selected_powers).collect();
        (powers, chunk_weights)
    }
}

/// The prover's state after the subsets are fixed.
pub(crate) struct ChunkingProver {
    mask_key: G1,
    masks: EncryptedMasks,
    subsets: Subsets,
    /// `beta_k`.
    pub mask_randomness: [Scalar; REPETITION_COUNT],
    pub masked_sums: [u64; REPETITION_COUNT],
}

impl ChunkingProver {
    /// Encrypts new masks under `mask_key`, a random point, until all masked sums are accepted.
    pub fn mask_chunks(
        transcript: &Transcript,
        mask_key: G1,
        chunks: &[Chunks],
        sampling: &MaskSampling,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Self {
        // Rejected attempts are never published, so all attempts can share `beta_k`.
        let mask_randomness = array::from_fn(|_| Scalar::generate(rng));
        let multiply_point = |point: G1| mask_randomness.each_ref().map(|beta| point * beta);
        let randomizers = compress_points(&multiply_point(G1::get_generator()));
        let shared_secrets = multiply_point(mask_key);
        let generator = SmallMultiplier::new(G1::get_generator());
        loop {
            let mut values = Zeroizing::new([0; REPETITION_COUNT]);
            values.fill_with(|| sampling.draw_mask(rng));
            let encrypt_mask =
                |index| shared_secrets[index] + generator.multiply_base(values[index]);
            let masks = EncryptedMasks {
                key: mask_key.compress(),
                randomizers,
                ciphertexts: compress_points(&array::from_fn(encrypt_mask)),
            };
            let subsets = Subsets::derive(transcript, &masks, chunks.len());
            for (repetition, value) in values.iter_mut().enumerate() {
                *value += subsets.sum_chunks(chunks, repetition);
            }
            if values
                .iter()
                .all(|sum| sampling.accepted_sums.contains(sum))
            {
                let masked_sums = values.map(i64::cast_unsigned);
                return Self {
                    mask_key,
                    masks,
                    subsets,
                    mask_randomness,
                    masked_sums,
                };
            }
        }
    }

    /// Proves that the masked sums are those of the ciphertexts, whose `r_j` are `randomness`.
    pub fn finish_proof(
        self,
        keys: &[G1Affine],
        randomness: &[Scalar],
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> ChunkingProof {
        let nonces: Vec<_> = (0..=keys.len()).map(|_| Scalar::generate(rng)).collect();
        let keys = iter::once(self.mask_key).chain(keys.iter().map(G1Affine::to_projective));
        let nonce_ciphertext: G1 = keys.zip(&nonces).map(|(key, nonce)| key * nonce).sum();
        let sums = MaskedSums {
            values: self.masked_sums,
            nonce_points: nonces
                .iter()
                .map(|nonce| (G1::get_generator() * nonce).compress())
                .collect(),
            nonce_ciphertext: nonce_ciphertext.compress(),
        };
        let (powers, chunk_weights) = self.subsets.derive_weights(&sums);
        let rows = chunk_weights.chunks(CHUNK_COUNT);
        let responses = iter::once(compute_inner_product(&powers, &self.mask_randomness))
            .chain(rows.map(|weights| compute_inner_product(weights, randomness)))
            .zip(&nonces)
            .map(|(secret, nonce)| *(secret + nonce).to_bytes())
            .collect();
        ChunkingProof {
            masks: self.masks,
            sums,
            responses,
        }
    }
}

impl ChunkingProof {
    /// Checks the range of the masked sums and adds the `n + 2` equations to `equations`.
    pub fn add_equations(
        &self,
        transcript: &Transcript,
        equations: &mut Equations,
    ) -> Result<(), DealingError> {
        let Self {
            masks,
            sums,
            responses,
        } = self;
        let recipient_count = equations.keys.len();
        let bound = get_chunk_bound(recipient_count) as u64;
        if let Some(&actual) = sums.values.iter().find(|sum| **sum >= bound) {
            return Err(DealingError::MaskedSumOutOfRange { bound, actual });
        }
        let responses = responses
            .iter()
            .map(parse_scalar)
            .collect::<Result<Vec<_>, _>>()?;
        let (powers, chunk_weights) =
            Subsets::derive(transcript, masks, recipient_count).derive_weights(sums);
        let weigh_masks = |points: [G1Bytes; REPETITION_COUNT], weight: Scalar| {
            iter::zip(points, powers.iter().map(move |power| power * &weight))
        };

        // sum(u^k * U_k) + D_0 = z_beta * g1
        let weight = equations.start_equation(&sums.nonce_points[0]);
        equations.generator -= &weight * &responses[0];
        equations
            .proof_terms
            .extend(weigh_masks(masks.randomizers, weight));

        // For each recipient: sum(c_ij * R_j) + D_i = z_i * g1
        for (index, row) in chunk_weights.chunks(CHUNK_COUNT).enumerate() {
            let weight = equations.start_equation(&sums.nonce_points[index + 1]);
            add_multiples(&mut equations.randomizers, row, &weight);
            equations.generator -= weight * &responses[index + 1];
        }

        // sum(c_ij * C_ij) + sum(u^k * V_k) + W = z_beta * y_0 + sum(z_i * y_i) + sum(u^k * w_k) * g1
        let weight = equations.start_equation(&sums.nonce_ciphertext);
        add_multiples(
            equations.ciphertexts.as_flattened_mut(),
            &chunk_weights,
            &weight,
        );
        equations
            .proof_terms
            .extend(weigh_masks(masks.ciphertexts, weight.clone()));
        let weight = -weight;
        equations
            .proof_terms
            .push((masks.key, &weight * &responses[0]));
        add_multiples(&mut equations.keys, &responses[1..], &weight);
        equations.generator +=
            weight * compute_inner_product(&powers, &sums.values.map(Scalar::from_u64));
        Ok(())
    }
}

/// Adds `terms[i] * factor` to `coefficients[i]`.
fn add_multiples(coefficients: &mut [Scalar], terms: &[Scalar], factor: &Scalar) {
    assert_eq!(
        coefficients.len(),
        terms.len(),
        "coefficient count and term count"
    );
    for (coefficient, term) in iter::zip(coefficients, terms) {
        *coefficient += term * factor;
    }
}
