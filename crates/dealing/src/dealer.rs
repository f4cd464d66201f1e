//! Creation of a dealing.

use std::{array, iter};

use rand_core::CryptoRng;
use vidalia_crypto::{
    BlsSecretKey, Scalar,
    curve::{G1, G1Affine, G2, evaluate_polynomial},
};
use vidalia_types::{OperatorId, encode};
use zeroize::Zeroizing;

use crate::{
    DealingContext,
    chunking_proof::{ChunkingProver, MaskSampling},
    chunks::{CHUNK_COUNT, Chunks, SmallMultiplier, join_digits, split_scalar},
    encoding::compress_points,
    format::{Dealing, FORMAT_VERSION},
    sharing_proof::SharingProof,
    statement::Statement,
};

/// Returns a dealing of `secret` (the dealer's old share, when resharing) or of a random secret.
pub fn create_dealing(
    context: &DealingContext,
    dealer: OperatorId,
    secret: Option<&BlsSecretKey>,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Vec<u8> {
    Witness::generate(context, secret, rng).encode_dealing(context, dealer, rng)
}

/// The secrets of one dealing; zeroized on drop. No list grows after its allocation.
pub(crate) struct Witness {
    /// `a_k`.
    pub coefficients: Vec<Scalar>,
    /// `s_i`.
    pub shares: Vec<Scalar>,
    /// `s_ij`.
    pub chunks: Zeroizing<Vec<Chunks>>,
    /// `r_j`.
    pub randomness: [Scalar; CHUNK_COUNT],
}

impl Witness {
    pub fn generate(
        context: &DealingContext,
        secret: Option<&BlsSecretKey>,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Self {
        let mut coefficients: Vec<_> = (0..context.threshold)
            .map(|_| Scalar::generate(rng))
            .collect();
        if let Some(secret) = secret {
            coefficients[0] = secret.get_scalar().clone();
        }
        Self::from_coefficients(context, coefficients, rng)
    }

    pub fn from_coefficients(
        context: &DealingContext,
        coefficients: Vec<Scalar>,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Self {
        let indices = 0..context.keys.len();
        let shares: Vec<_> = indices
            .map(|index| evaluate_polynomial(&coefficients, index))
            .collect();
        Self {
            chunks: Zeroizing::new(shares.iter().map(split_scalar).collect()),
            randomness: array::from_fn(|_| Scalar::generate(rng)),
            coefficients,
            shares,
        }
    }

    /// Returns the dealing with honestly made proofs.
    pub fn encode_dealing(
        &self,
        context: &DealingContext,
        dealer: OperatorId,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Vec<u8> {
        let sampling = MaskSampling::new(context.keys.len());
        let statement = self.create_statement(context);
        encode(&self.prove_statement(context, dealer, statement, &sampling, rng))
    }

    pub fn create_statement(&self, context: &DealingContext) -> Statement {
        let generator = SmallMultiplier::new(G1::get_generator());
        let encrypt_chunks = |(key, chunks): (&G1Affine, &Chunks)| {
            compress_points(&array::from_fn(|index| {
                key.to_projective() * &self.randomness[index]
                    + generator.multiply_base(chunks[index])
            }))
        };
        let commit_coefficient = |coefficient| (G2::get_generator() * coefficient).compress();
        let randomizers = self
            .randomness
            .each_ref()
            .map(|scalar| G1::get_generator() * scalar);
        Statement {
            commitment: self.coefficients.iter().map(commit_coefficient).collect(),
            randomizers: compress_points(&randomizers),
            ciphertexts: iter::zip(&context.keys, self.chunks.iter())
                .map(encrypt_chunks)
                .collect(),
        }
    }

    pub fn prove_statement(
        &self,
        context: &DealingContext,
        dealer: OperatorId,
        statement: Statement,
        sampling: &MaskSampling,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Dealing {
        let transcript = context.bind_statement(dealer, &statement);
        let randomness = join_digits(&self.randomness);
        let mask_key = G1::get_generator() * Scalar::generate(rng);
        let prover =
            ChunkingProver::mask_chunks(&transcript, mask_key, &self.chunks, sampling, rng);
        Dealing {
            version: FORMAT_VERSION,
            statement,
            sharing_proof: SharingProof::create(
                &transcript,
                &context.keys,
                &self.shares,
                &randomness,
                rng,
            ),
            chunking_proof: prover.finish_proof(&context.keys, &self.randomness, rng),
        }
    }
}
