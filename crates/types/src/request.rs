//! Signed requests.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Operation, OperatorId, PublicKey, RegistryId, RequestId, Signature,
    deal::iterate_leg_signatures, hash_parts, limits::MAX_REQUEST_BYTES,
};

/// A request signature covers the length of this namespace (one byte), the namespace and the
/// request id. With 14 bytes, the Ed25519 challenge fits one SHA-512 block.
pub const REQUEST_NAMESPACE: &[u8] = b"vidalia/req/v1";

const BODY_OFFSET: usize = 32 + 64;

/// The party whose key signs a request.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(rename_all = "snake_case")]
pub enum Signer {
    Account(AccountId),
    Operator(OperatorId),
}

/// The signed content of a request. Its operations apply all or nothing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct RequestBody {
    pub format_version: u8,
    pub signer: Signer,
    /// The request executes only in a block with an earlier timestamp.
    pub expires_at_ms: u64,
    /// Distinguishes requests that are otherwise equal.
    pub nonce: u32,
    pub operations: Vec<Operation>,
}

/// An encoded request whose length is outside the limits.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a request has {BODY_OFFSET} to {MAX_REQUEST_BYTES} bytes, got {0}")]
pub struct RequestLengthError(pub usize);

/// An encoded request: public key (32 bytes), signature (64 bytes), encoded `RequestBody`.
///
/// Lanes check only the length and the signatures, so that the validity of a batch depends on
/// neither the state nor the decoding of the body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RawRequest<'a> {
    key: &'a [u8; 32],
    signature: &'a [u8; 64],
    body: &'a [u8],
}

impl<'a> RawRequest<'a> {
    /// Splits `bytes` into key, signature and body.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, RequestLengthError> {
        let error = || RequestLengthError(bytes.len());
        let (key, rest) = bytes.split_first_chunk().ok_or_else(error)?;
        let (signature, body) = rest.split_first_chunk().ok_or_else(error)?;
        if bytes.len() > MAX_REQUEST_BYTES {
            return Err(error());
        }
        Ok(Self {
            key,
            signature,
            body,
        })
    }

    /// Returns a leg or a derived request, which has no signature of its own in the log.
    pub fn from_unsigned(key: &'a PublicKey, body: &'a [u8]) -> Self {
        Self {
            key: &key.0,
            signature: &[0; 64],
            body,
        }
    }

    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(*self.key)
    }

    pub fn get_signature(&self) -> Signature {
        Signature(*self.signature)
    }

    /// Returns the encoded `RequestBody`, which may be malformed.
    pub fn get_body(&self) -> &'a [u8] {
        self.body
    }

    /// Iterates over the key, the signed request id and the signature of the request, whose id is
    /// `id`, and of each leg that it carries.
    #[inline]
    pub fn iterate_signatures(
        &self,
        id: RequestId,
    ) -> impl Iterator<Item = (PublicKey, RequestId, Signature)> + use<'a> {
        let legs = iterate_leg_signatures(self.body);
        std::iter::once((self.get_public_key(), id, self.get_signature()))
            .chain(legs.map(|leg| (leg.key, leg.request_id, leg.signature)))
    }

    pub fn compute_id(&self, registry_id: &RegistryId) -> RequestId {
        compute_request_id(registry_id, &self.get_public_key(), self.body)
    }
}

/// Returns the id of the request with `key` and the encoded `body` in the registry `registry_id`.
pub fn compute_request_id(registry_id: &RegistryId, key: &PublicKey, body: &[u8]) -> RequestId {
    RequestId(hash_parts(&[REQUEST_NAMESPACE, &registry_id.0, &key.0, body]).0)
}
