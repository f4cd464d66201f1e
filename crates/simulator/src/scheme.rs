//! Signature schemes for simulation.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use parking_lot::Mutex;
use vidalia_crypto::{
    BatchItem, BlsSecretKey, ProvedShare, Scalar, ShareProof, SignatureBatch, SignatureScheme,
    VerifyingKey, WeightedKey,
    curve::{G2, G2Affine, compute_lagrange_coefficients},
};
use vidalia_types::{BlsPublicKey, BlsSignature, hash_parts};

/// A fast scheme over the real keys: a signature is `secret * hash(message)` in the scalar field.
/// It is linear like BLS, so aggregation and interpolation work. One signature reveals the secret.
#[derive(Default)]
pub struct InsecureScheme {
    /// Only a cache: verification has the same result without it.
    known_keys: Mutex<KnownKeys>,
    /// Also a cache, so that only the first receiver of a batch pays for the curve arithmetic.
    #[allow(clippy::disallowed_types, reason = "the set is never iterated")]
    valid_items: Mutex<std::collections::HashSet<BatchItem>>,
}

#[derive(Default)]
struct KnownKeys {
    secrets: BTreeMap<BlsPublicKey, Scalar>,
    encoded_secrets: BTreeSet<[u8; 32]>,
}

fn hash_to_scalar(dst: &[u8], message: &[u8]) -> Scalar {
    Scalar::reduce_bytes(&hash_parts(&[&[dst.len() as u8], dst, message]).0[..31])
}

fn encode_scalar(scalar: &Scalar) -> BlsSignature {
    let mut signature = BlsSignature::default();
    signature.0[16..].copy_from_slice(&*scalar.to_bytes());
    signature
}

fn decode_scalar(signature: &BlsSignature) -> Option<Scalar> {
    let (padding, bytes) = signature.0.split_last_chunk()?;
    Scalar::from_bytes(bytes).filter(|_| padding == [0; 16])
}

impl SignatureScheme for InsecureScheme {
    fn sign(&self, key: &BlsSecretKey, dst: &[u8], message: &[u8]) -> BlsSignature {
        let mut known = self.known_keys.lock();
        if known.encoded_secrets.insert(*key.to_bytes()) {
            known
                .secrets
                .insert(key.get_public_key(), key.get_scalar().clone());
        }
        encode_scalar(&(hash_to_scalar(dst, message) * key.get_scalar()))
    }

    fn verify(
        &self,
        keys: &[&VerifyingKey],
        dst: &[u8],
        message: &[u8],
        signature: &BlsSignature,
    ) -> bool {
        let Some(signature) = decode_scalar(signature).filter(|scalar| !scalar.is_zero()) else {
            return false;
        };
        let hash = hash_to_scalar(dst, message);
        let mut known = self.known_keys.lock();
        let secrets = keys
            .iter()
            .map(|key| known.secrets.get(key.get_encoding()).cloned());
        if let Some(secret) = secrets.sum::<Option<Scalar>>() {
            return secret * &hash == signature;
        }
        let secret = signature * &hash.compute_inverse().unwrap_or_default();
        let points: Vec<_> = keys.iter().map(|key| *key.get_point()).collect();
        let is_valid =
            (G2::get_generator() * &secret).compress() == G2Affine::sum_points(&points).compress();
        if let (true, [key]) = (is_valid, keys) {
            known.secrets.insert(*key.get_encoding(), secret);
        }
        is_valid
    }

    fn aggregate(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        Some(encode_scalar(
            &signatures.iter().map(decode_scalar).sum::<Option<_>>()?,
        ))
    }

    fn interpolate(&self, shares: &[(usize, BlsSignature)]) -> Option<BlsSignature> {
        let indices: Vec<_> = shares.iter().map(|(index, _)| *index).collect();
        let terms = compute_lagrange_coefficients(&indices)?
            .into_iter()
            .zip(shares)
            .map(|(coefficient, (_, share))| Some(coefficient * &decode_scalar(share)?));
        Some(encode_scalar(&terms.sum::<Option<_>>()?))
    }

    fn verify_batch(&self, mut signatures: SignatureBatch, secret_seed: [u8; 32]) -> bool {
        let mut valid_items = self.valid_items.lock();
        signatures.retain_items(|item| !valid_items.contains(item));
        let new_items = signatures.get_items().to_vec();
        let is_valid = signatures.verify(secret_seed);
        valid_items.extend(new_items.into_iter().filter(|_| is_valid));
        is_valid
    }
}

struct ObservedScheme<F> {
    inner: Arc<dyn SignatureScheme>,
    observe: F,
}

/// Returns `inner` with `observe` called on the key, DST and message of every signature.
pub fn observe_signing(
    inner: Arc<dyn SignatureScheme>,
    observe: impl Fn(&BlsSecretKey, &[u8], &[u8]) + Send + Sync + 'static,
) -> Arc<dyn SignatureScheme> {
    Arc::new(ObservedScheme { inner, observe })
}

#[deny(
    clippy::missing_trait_methods,
    reason = "a default method would bypass the wrapped scheme"
)]
impl<F: Fn(&BlsSecretKey, &[u8], &[u8]) + Send + Sync> SignatureScheme for ObservedScheme<F> {
    fn sign(&self, key: &BlsSecretKey, dst: &[u8], message: &[u8]) -> BlsSignature {
        (self.observe)(key, dst, message);
        self.inner.sign(key, dst, message)
    }

    fn verify(
        &self,
        keys: &[&VerifyingKey],
        dst: &[u8],
        message: &[u8],
        signature: &BlsSignature,
    ) -> bool {
        self.inner.verify(keys, dst, message, signature)
    }

    fn verify_batch(&self, signatures: SignatureBatch, secret_seed: [u8; 32]) -> bool {
        self.inner.verify_batch(signatures, secret_seed)
    }

    fn prove_share(&self, key: &BlsSecretKey, dst: &[u8], message: &[u8]) -> ShareProof {
        self.inner.prove_share(key, dst, message)
    }

    fn screen_shares(&self, shares: &[ProvedShare<'_>], dst: &[u8], message: &[u8]) -> Vec<bool> {
        self.inner.screen_shares(shares, dst, message)
    }

    fn aggregate(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        self.inner.aggregate(signatures)
    }

    fn interpolate(&self, shares: &[(usize, BlsSignature)]) -> Option<BlsSignature> {
        self.inner.interpolate(shares)
    }

    fn verify_shares(
        &self,
        shares: &[(&WeightedKey, BlsSignature)],
        dst: &[u8],
        message: &[u8],
    ) -> Vec<bool> {
        self.inner.verify_shares(shares, dst, message)
    }

    fn recover_signature(
        &self,
        shares: &[(usize, BlsSignature)],
        group_key: &VerifyingKey,
        dst: &[u8],
        message: &[u8],
    ) -> Option<BlsSignature> {
        self.inner
            .recover_signature(shares, group_key, dst, message)
    }
}
