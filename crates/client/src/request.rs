//! Requests before and after they are signed.

use vidalia_crypto::{SigningKey, sign_request, verify_signature};
use vidalia_types::{
    Operation, PublicKey, REQUEST_NAMESPACE, RawRequest, RegistryId, RequestBody, RequestId,
    Signature, compute_request_id, decode, limits::FORMAT_VERSION,
};

use crate::SubmitError;

/// An encoded request. Submitting it any number of times has one outcome.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedRequest {
    pub id: RequestId,
    pub expires_at_ms: u64,
    pub bytes: Vec<u8>,
}

impl SignedRequest {
    /// Signs `body` with `key` for the registry `registry_id`.
    pub fn sign_body(registry_id: &RegistryId, key: &SigningKey, body: &RequestBody) -> Self {
        let (id, bytes) = sign_request(registry_id, key, body);
        Self {
            id,
            expires_at_ms: body.expires_at_ms,
            bytes,
        }
    }

    /// Returns the error that reports the outcome of this request as unknown.
    pub fn build_unknown_error(&self, last_error: String) -> SubmitError {
        SubmitError::Unknown {
            request_id: self.id,
            expires_at_ms: self.expires_at_ms,
            last_error,
        }
    }

    /// Returns whether `bytes` has the length, the version and the encoding that operators admit.
    pub(crate) fn is_well_formed(&self) -> bool {
        RawRequest::parse(&self.bytes).is_ok_and(|request| {
            decode(request.get_body())
                .is_ok_and(|body: RequestBody| body.format_version == FORMAT_VERSION)
        })
    }

    /// Returns whether the request applies only after another one.
    pub(crate) fn has_dependency(&self) -> bool {
        RawRequest::parse(&self.bytes).is_ok_and(|request| {
            decode(request.get_body()).is_ok_and(|body: RequestBody| {
                matches!(body.operations[..], [Operation::After(_), ..])
            })
        })
    }

    /// Also checks the signatures of the legs that the request carries.
    pub fn has_valid_signature(&self) -> bool {
        RawRequest::parse(&self.bytes).is_ok_and(|request| {
            (request.iterate_signatures(self.id)).all(|(key, id, signature)| {
                verify_signature(&key, REQUEST_NAMESPACE, &id.0, &signature)
            })
        })
    }
}

/// Returns the bytes that the signer of the request or leg `id` signs with plain Ed25519.
pub fn build_request_message(id: &RequestId) -> Vec<u8> {
    [&[REQUEST_NAMESPACE.len() as u8], REQUEST_NAMESPACE, &id.0].concat()
}

/// A request for an external signer, such as a key service.
#[derive(Clone, Debug)]
pub struct UnsignedRequest {
    pub(crate) id: RequestId,
    pub(crate) public_key: PublicKey,
    pub(crate) expires_at_ms: u64,
    pub(crate) body: Vec<u8>,
}

impl UnsignedRequest {
    /// Returns the public key and then the encoded body, so that another process can finish the request.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.public_key.0[..], &self.body].concat()
    }

    /// Reverses `to_bytes` for the registry `registry_id`, and also returns the decoded body.
    pub fn from_bytes(registry_id: &RegistryId, bytes: &[u8]) -> Option<(Self, RequestBody)> {
        let (key, encoded) = bytes.split_first_chunk()?;
        let body: RequestBody = decode(encoded).ok()?;
        let request = Self {
            id: compute_request_id(registry_id, &PublicKey(*key), encoded),
            public_key: PublicKey(*key),
            expires_at_ms: body.expires_at_ms,
            body: encoded.to_vec(),
        };
        (body.format_version == FORMAT_VERSION).then_some((request, body))
    }

    pub fn get_id(&self) -> RequestId {
        self.id
    }

    pub fn get_expiry_ms(&self) -> u64 {
        self.expires_at_ms
    }

    /// Returns the bytes to sign with plain Ed25519.
    pub fn build_message(&self) -> Vec<u8> {
        build_request_message(&self.id)
    }

    pub fn attach_signature(self, signature: Signature) -> SignedRequest {
        SignedRequest {
            id: self.id,
            expires_at_ms: self.expires_at_ms,
            bytes: [&self.public_key.0[..], &signature.0, &self.body].concat(),
        }
    }
}
