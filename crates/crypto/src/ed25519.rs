//! Ed25519 signatures under the ZIP-215 rules, by which batch and single verification accept the
//! same signatures on every CPU.
//!
//! The signed bytes are the length of the namespace (one byte), the namespace and the message.
//! A namespace has fewer than 128 bytes.

use std::fmt;

use commonware_codec::{Copying, DecodeExt, Write};
use commonware_cryptography_curve25519::signing;
use curve25519_dalek::edwards::CompressedEdwardsY;
use rand_core::CryptoRng;
use vidalia_types::{
    AccountId, PublicKey, REQUEST_NAMESPACE, RegistryId, RequestBody, RequestId, Signature,
    compute_request_id, encode, hash_value,
};
use zeroize::Zeroizing;

/// Converts `bytes` to a key or signature of the library, which defers all validation.
pub(crate) fn import_bytes<T: DecodeExt<()>>(bytes: &[u8]) -> T {
    T::decode(Copying(bytes)).expect("every byte string of the type's length decodes")
}

fn export_bytes<const LENGTH: usize>(value: &impl Write) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    value.write(&mut bytes.as_mut_slice());
    bytes
}

/// The secret key of an account or an operator; zeroized on drop.
#[derive(Clone)]
pub struct SigningKey(signing::SigningKey);

impl SigningKey {
    /// Expands the RFC 8032 secret key `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(import_bytes(seed))
    }

    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        let mut seed = Zeroizing::new([0; 32]);
        rng.fill_bytes(seed.as_mut());
        Self::from_seed(&seed)
    }

    pub fn get_seed(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(export_bytes(&self.0))
    }

    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(export_bytes(&self.0.verifying_key()))
    }

    pub fn sign(&self, namespace: &[u8], message: &[u8]) -> Signature {
        Signature(export_bytes(&self.0.sign(namespace, message)))
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SigningKey({})", self.get_public_key())
    }
}

/// One signature of a `SignatureBatch`.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct BatchItem {
    pub(crate) key: PublicKey,
    pub namespace: &'static [u8],
    pub(crate) message: [u8; 32],
    pub(crate) signature: Signature,
}

/// Returns whether `signature` is a signature by `key` on `message` in `namespace`.
#[must_use]
pub fn verify_signature(
    key: &PublicKey,
    namespace: &[u8],
    message: &[u8],
    signature: &Signature,
) -> bool {
    let key: signing::VerifyingKey = import_bytes(&key.0);
    key.verify(namespace, message, &import_bytes(&signature.0))
}

/// Returns whether `key` is a curve point that does not have small order. Anyone can sign for a
/// key of small order.
pub fn is_valid_account_key(key: &PublicKey) -> bool {
    let point = CompressedEdwardsY(key.0).decompress();
    point.is_some_and(|point| !point.is_small_order())
}

/// Signs `body` for the registry `registry_id`. Returns the request's id and its encoding.
pub fn sign_request(
    registry_id: &RegistryId,
    key: &SigningKey,
    body: &RequestBody,
) -> (RequestId, Vec<u8>) {
    sign_encoded_request(registry_id, key, &encode(body))
}

/// Like `sign_request`, for an encoded `body`.
pub fn sign_encoded_request(
    registry_id: &RegistryId,
    key: &SigningKey,
    body: &[u8],
) -> (RequestId, Vec<u8>) {
    let public_key = key.get_public_key();
    let id = compute_request_id(registry_id, &public_key, body);
    let signature = key.sign(REQUEST_NAMESPACE, &id.0);
    (id, [&public_key.0[..], &signature.0, body].concat())
}

/// Returns the key of `account` in a test registry. Anyone can derive it.
pub fn derive_test_account_key(account: AccountId) -> SigningKey {
    SigningKey::from_seed(&hash_value("vidalia/test-account/v1", &account).0)
}
