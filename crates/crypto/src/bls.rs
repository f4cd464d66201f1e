//! BLS12-381 signatures in G1 under keys in G2.

use std::sync::Arc;

use vidalia_types::{BlsPublicKey, BlsSignature, Committee, PublicSharing};

use crate::{
    KEY_OPERATION_STACK_BYTES, SignatureBatch,
    bls_keys::{BlsSecretKey, VerifyingKey},
    curve::{G1Affine, G2Affine, compute_lagrange_coefficients, hash_to_g1},
    run_and_zeroize_stack,
    share_proof::{ProvedShare, ShareProof, check_proofs, create_proof},
    share_search::{WeightedKey, compute_residual, compute_share_verdicts},
};

/// Hash-to-curve domain separation tag of proofs of possession.
const POSSESSION_DST: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// A signature scheme whose signatures are linear in the secret key. The product uses [`Bls`].
pub trait SignatureScheme: Send + Sync {
    fn sign(&self, key: &BlsSecretKey, dst: &[u8], message: &[u8]) -> BlsSignature;

    /// Verifies `signature` under the sum of `keys`. Several keys need proofs of possession.
    fn verify(
        &self,
        keys: &[&VerifyingKey],
        dst: &[u8],
        message: &[u8],
        signature: &BlsSignature,
    ) -> bool;

    /// Returns the verdict of `verify` for each of `shares`, under its own key.
    fn verify_shares(
        &self,
        shares: &[(&WeightedKey, BlsSignature)],
        dst: &[u8],
        message: &[u8],
    ) -> Vec<bool> {
        shares
            .iter()
            .map(|(key, share)| self.verify(&[key.get_key()], dst, message, share))
            .collect()
    }

    /// Returns the proof with which `screen_shares` accepts the result of `sign`.
    fn prove_share(&self, _key: &BlsSecretKey, _dst: &[u8], _message: &[u8]) -> ShareProof {
        ShareProof::default()
    }

    /// Returns whether each of `shares` is probably valid. It accepts every share of an honest
    /// sender, and is quicker than `verify_shares` if many are invalid.
    fn screen_shares(&self, shares: &[ProvedShare<'_>], dst: &[u8], message: &[u8]) -> Vec<bool> {
        (shares.iter())
            .map(|(key, share, _)| self.verify(&[key], dst, message, share))
            .collect()
    }

    /// Returns the unverified sum of `signatures`, or `None` if one is malformed.
    fn aggregate(&self, signatures: &[BlsSignature]) -> Option<BlsSignature>;

    /// Returns the unverified interpolation of `shares`, each with its member index, or `None` if
    /// a share is malformed or an index repeats.
    fn interpolate(&self, shares: &[(usize, BlsSignature)]) -> Option<BlsSignature>;

    /// Returns the interpolation of `shares` if it is a signature of `group_key` on `message`.
    fn recover_signature(
        &self,
        shares: &[(usize, BlsSignature)],
        group_key: &VerifyingKey,
        dst: &[u8],
        message: &[u8],
    ) -> Option<BlsSignature> {
        self.interpolate(shares)
            .filter(|signature| self.verify(&[group_key], dst, message, signature))
    }

    /// Returns the verdict of `SignatureBatch::verify` on the Ed25519 signatures of received batches.
    fn verify_batch(&self, signatures: SignatureBatch, secret_seed: [u8; 32]) -> bool {
        signatures.verify(secret_seed)
    }
}

/// BLS12-381 with minimal signature size.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bls;

/// Omits subgroup checks: `verify` checks the combined signature, which is all that is released.
fn decompress_signatures<'a>(
    signatures: impl Iterator<Item = &'a BlsSignature>,
) -> Option<Vec<G1Affine>> {
    signatures
        .map(|signature| G1Affine::decompress_unchecked(&signature.0))
        .collect()
}

impl SignatureScheme for Bls {
    fn sign(&self, key: &BlsSecretKey, dst: &[u8], message: &[u8]) -> BlsSignature {
        let hash = hash_to_g1(dst, message);
        run_and_zeroize_stack::<KEY_OPERATION_STACK_BYTES, _>(|| {
            BlsSignature((hash * key.get_scalar()).compress())
        })
    }

    fn verify(
        &self,
        keys: &[&VerifyingKey],
        dst: &[u8],
        message: &[u8],
        signature: &BlsSignature,
    ) -> bool {
        // The identity would verify under keys that sum to the identity.
        let point = G1Affine::decompress(&signature.0).filter(|point| !point.is_identity());
        point.is_some_and(|point| {
            let keys: Vec<_> = keys.iter().map(|key| *key.get_point()).collect();
            let key = G2Affine::sum_points(&keys).to_affine();
            compute_residual(
                hash_to_g1(dst, message).to_affine(),
                key,
                point.to_projective(),
            )
            .is_one()
        })
    }

    fn verify_shares(
        &self,
        shares: &[(&WeightedKey, BlsSignature)],
        dst: &[u8],
        message: &[u8],
    ) -> Vec<bool> {
        match shares {
            [(key, share)] => vec![self.verify(&[key.get_key()], dst, message, share)],
            _ => compute_share_verdicts(shares, hash_to_g1(dst, message).to_affine()),
        }
    }

    fn prove_share(&self, key: &BlsSecretKey, dst: &[u8], message: &[u8]) -> ShareProof {
        create_proof(key, hash_to_g1(dst, message))
    }

    fn screen_shares(&self, shares: &[ProvedShare<'_>], dst: &[u8], message: &[u8]) -> Vec<bool> {
        check_proofs(shares, hash_to_g1(dst, message))
    }

    fn aggregate(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        let points = decompress_signatures(signatures.iter())?;
        Some(BlsSignature(G1Affine::sum_points(&points).compress()))
    }

    fn interpolate(&self, shares: &[(usize, BlsSignature)]) -> Option<BlsSignature> {
        let points = decompress_signatures(shares.iter().map(|(_, share)| share))?;
        let indices: Vec<_> = shares.iter().map(|(index, _)| *index).collect();
        let coefficients = compute_lagrange_coefficients(&indices)?;
        Some(BlsSignature(
            G1Affine::sum_products(&points, &coefficients).compress(),
        ))
    }
}

/// Returns a proof that the owner of the public key of `key` knows `key`.
pub fn prove_possession(key: &BlsSecretKey) -> BlsSignature {
    Bls.sign(key, POSSESSION_DST, &key.get_public_key().0)
}

/// Returns whether `key` is valid and `proof` proves its possession, which rules out rogue keys.
#[must_use]
pub fn verify_possession(key: &BlsPublicKey, proof: &BlsSignature) -> bool {
    VerifyingKey::parse(key)
        .is_ok_and(|parsed| Bls.verify(&[&parsed], POSSESSION_DST, &key.0, proof))
}

/// One operator's threshold keys for one epoch.
#[derive(Clone, Debug)]
pub struct EpochKeys {
    pub committee: Arc<Committee>,
    pub sharing: PublicSharing,
    /// `None` outside the committee, or if the share is lost or not yet decrypted.
    pub share: Option<BlsSecretKey>,
}
