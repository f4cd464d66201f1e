//! Key sharings from a test-only dealer, and a scheme that counts its operations.
#![allow(dead_code, reason = "each test binary uses a subset")]

use std::sync::atomic::{AtomicUsize, Ordering};

use rand::{RngExt, rngs::StdRng};
use vidalia_crypto::{
    Bls, BlsSecretKey, ProvedShare, Scalar, ShareProof, SignatureScheme, VerifyingKey, WeightedKey,
    curve::{G1Affine, evaluate_polynomial},
};
use vidalia_types::{BlsSignature, PublicSharing, get_quorum};

/// Returns a sharing of `secret` among `member_count` members, and their shares.
pub fn deal_shares(
    secret: &BlsSecretKey,
    member_count: usize,
    rng: &mut StdRng,
) -> (PublicSharing, Vec<BlsSecretKey>) {
    let mut coefficients = vec![secret.get_scalar().clone()];
    coefficients.resize_with(get_quorum(member_count), || Scalar::generate(rng));
    let shares: Vec<_> = (0..member_count)
        .map(|index| BlsSecretKey::from_scalar(evaluate_polynomial(&coefficients, index)))
        .collect();
    let sharing = PublicSharing {
        group_key: secret.get_public_key(),
        public_shares: shares.iter().map(BlsSecretKey::get_public_key).collect(),
    };
    (sharing, shares)
}

/// Returns a point on the curve but outside G1.
pub fn generate_off_subgroup_point(rng: &mut StdRng) -> G1Affine {
    loop {
        let mut bytes: [u8; 48] = rng.random();
        bytes[0] = 0x80 | (bytes[0] & 0x0f);
        if let Some(point) = G1Affine::decompress_unchecked(&bytes) {
            assert_eq!(G1Affine::decompress(&bytes), None);
            return point;
        }
    }
}

/// `Bls` with counters of its expensive operations.
#[derive(Default)]
pub struct CountingScheme {
    verification_count: AtomicUsize,
    interpolation_count: AtomicUsize,
    proof_count: AtomicUsize,
}

impl CountingScheme {
    /// Returns and resets the number of verified signatures and shares.
    pub fn take_verification_count(&self) -> usize {
        self.verification_count.swap(0, Ordering::Relaxed)
    }

    /// Returns and resets the number of checked proofs.
    pub fn take_proof_count(&self) -> usize {
        self.proof_count.swap(0, Ordering::Relaxed)
    }

    /// Returns and resets the number of interpolations.
    pub fn take_interpolation_count(&self) -> usize {
        self.interpolation_count.swap(0, Ordering::Relaxed)
    }
}

impl SignatureScheme for CountingScheme {
    fn sign(&self, key: &BlsSecretKey, dst: &[u8], message: &[u8]) -> BlsSignature {
        Bls.sign(key, dst, message)
    }

    fn verify(
        &self,
        keys: &[&VerifyingKey],
        dst: &[u8],
        message: &[u8],
        signature: &BlsSignature,
    ) -> bool {
        self.verification_count.fetch_add(1, Ordering::Relaxed);
        Bls.verify(keys, dst, message, signature)
    }

    fn verify_shares(
        &self,
        shares: &[(&WeightedKey, BlsSignature)],
        dst: &[u8],
        message: &[u8],
    ) -> Vec<bool> {
        self.verification_count
            .fetch_add(shares.len(), Ordering::Relaxed);
        Bls.verify_shares(shares, dst, message)
    }

    fn prove_share(&self, key: &BlsSecretKey, dst: &[u8], message: &[u8]) -> ShareProof {
        Bls.prove_share(key, dst, message)
    }

    fn screen_shares(&self, shares: &[ProvedShare<'_>], dst: &[u8], message: &[u8]) -> Vec<bool> {
        self.proof_count.fetch_add(shares.len(), Ordering::Relaxed);
        Bls.screen_shares(shares, dst, message)
    }

    fn aggregate(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        Bls.aggregate(signatures)
    }

    fn interpolate(&self, shares: &[(usize, BlsSignature)]) -> Option<BlsSignature> {
        self.interpolation_count.fetch_add(1, Ordering::Relaxed);
        Bls.interpolate(shares)
    }
}
