//! ElGamal keys with Schnorr proofs of possession.

use std::sync::Arc;

use rand_core::CryptoRng;
use vidalia_crypto::{
    Scalar,
    curve::{G1, G1Affine},
};
use vidalia_types::{EncryptionKey, OperatorId, decode, encode, hash_parts};
use zeroize::Zeroizing;

use crate::{
    DealingError,
    encoding::{G1Bytes, ScalarBytes},
    transcript::Transcript,
};

/// The secret that decrypts one recipient's shares; zeroized when its last clone is dropped.
/// A move or a clone copies only the pointer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DecryptionKey(pub(crate) Arc<Scalar>);

impl DecryptionKey {
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        Self(Arc::new(Scalar::generate(rng)))
    }

    /// Decodes the little-endian integer `bytes`.
    pub fn from_bytes(bytes: &[u8; 32]) -> Result<Self, DealingError> {
        let scalar = Scalar::from_bytes(bytes).filter(|scalar| !scalar.is_zero());
        scalar
            .map(Arc::new)
            .map(Self)
            .ok_or(DealingError::InvalidDecryptionKey)
    }

    pub fn to_bytes(&self) -> Zeroizing<[u8; 32]> {
        self.0.to_bytes()
    }

    /// Returns the public key with a deterministic proof of possession that is bound to `operator`.
    pub fn get_encryption_key(&self, operator: OperatorId) -> EncryptionKey {
        let point = (G1::get_generator() * &*self.0).compress();
        let nonce = self.derive_nonce(operator);
        let nonce_point = (G1::get_generator() * &nonce).compress();
        let response = derive_challenge(operator, &point, &nonce_point) * &*self.0 + nonce;
        let bytes = encode(&(point, nonce_point, *response.to_bytes()));
        EncryptionKey(
            bytes
                .try_into()
                .expect("two points and a scalar take 128 bytes"),
        )
    }

    fn derive_nonce(&self, operator: OperatorId) -> Scalar {
        let secret = self.to_bytes();
        let blocks = Zeroizing::new([0, 1].map(|index| {
            let domain = b"vidalia/dealing/v1/nonce";
            hash_parts(&[domain, secret.as_ref(), &encode(&operator), &[index]]).0
        }));
        Scalar::reduce_bytes(blocks.as_flattened())
    }
}

/// Checks that `key` is a subgroup point other than the identity whose secret `operator` knows.
///
/// All recipients share the encryption randomness, so without the proof a recipient could derive
/// its key from another's and decrypt that one's share.
pub fn verify_encryption_key(
    operator: OperatorId,
    key: &EncryptionKey,
) -> Result<(), DealingError> {
    parse_encryption_key(operator, key).map(drop)
}

/// Returns the point of `key` after the checks of [`verify_encryption_key`].
pub(crate) fn parse_encryption_key(
    operator: OperatorId,
    key: &EncryptionKey,
) -> Result<G1Affine, DealingError> {
    let parse_key = || {
        let (point, nonce_point, response): (G1Bytes, G1Bytes, ScalarBytes) =
            decode(&key.0).ok()?;
        let challenge = derive_challenge(operator, &point, &nonce_point);
        let point = G1Affine::decompress(&point).filter(|point| !point.is_identity())?;
        let expected = G1::get_generator() * Scalar::from_bytes(&response)?
            - point.to_projective() * challenge;
        (expected.compress() == nonce_point).then_some(point)
    };
    parse_key().ok_or(DealingError::InvalidEncryptionKey(operator))
}

pub(crate) fn derive_challenge(
    operator: OperatorId,
    point: &G1Bytes,
    nonce_point: &G1Bytes,
) -> Scalar {
    Transcript::default()
        .append_message("possession", &(operator, point, nonce_point))
        .derive_scalar()
}
