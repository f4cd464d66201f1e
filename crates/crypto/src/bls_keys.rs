//! BLS12-381 secret keys, and validated public keys in G2.

use std::sync::Arc;

use rand_core::CryptoRng;
use vidalia_types::BlsPublicKey;
use zeroize::Zeroizing;

use crate::curve::{G2, G2Affine, Scalar};

/// A vote key or a share of the group key; zeroized when its last clone is dropped.
///
/// The scalar is behind a pointer because a move leaves a copy, also in the unused bytes of an
/// enumeration that is moved to the heap afterwards.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlsSecretKey(Arc<Scalar>);

impl BlsSecretKey {
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        Self::from_scalar(Scalar::generate(rng))
    }

    pub fn from_scalar(scalar: Scalar) -> Self {
        Self(Arc::new(scalar))
    }

    pub fn get_scalar(&self) -> &Scalar {
        &self.0
    }

    /// Decodes the little-endian integer `bytes`; `None` if it is 0 or not below the group order.
    pub fn from_bytes(bytes: &[u8; 32]) -> Option<Self> {
        Scalar::from_bytes(bytes)
            .filter(|scalar| !scalar.is_zero())
            .map(Self::from_scalar)
    }

    pub fn to_bytes(&self) -> Zeroizing<[u8; 32]> {
        self.0.to_bytes()
    }

    pub fn get_public_key(&self) -> BlsPublicKey {
        BlsPublicKey((G2::get_generator() * self.get_scalar()).compress())
    }
}

/// A public key that is malformed, outside the subgroup or the identity.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected a compressed G2 subgroup point other than the identity, got {0}")]
pub struct InvalidKeyError(pub BlsPublicKey);

/// A public key that is in the subgroup and is not the identity.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifyingKey {
    encoding: BlsPublicKey,
    point: G2Affine,
}

impl VerifyingKey {
    pub fn parse(key: &BlsPublicKey) -> Result<Self, InvalidKeyError> {
        let point = G2Affine::decompress(&key.0).filter(|point| !point.is_identity());
        Ok(Self {
            encoding: *key,
            point: point.ok_or(InvalidKeyError(*key))?,
        })
    }

    pub fn get_encoding(&self) -> &BlsPublicKey {
        &self.encoding
    }

    pub fn get_point(&self) -> &G2Affine {
        &self.point
    }
}
