//! Requests before and after they are signed.

use vidalia_crypto::{SigningKey, sign_request, verify_signature};
use vidalia_types::{
    AccountId, Deal, Operation, PublicKey, REQUEST_NAMESPACE, RawRequest, RegistryId, RequestBody,
    RequestId, Signature, Signer, compute_request_id, decode, encode, limits::FORMAT_VERSION,
};

use crate::{SigningError, SubmitError};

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

    pub fn get_signature(&self) -> Signature {
        decode(&self.bytes[32..96]).expect("a request starts with its key and its signature")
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

/// Why a request is signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// It is submitted next.
    Request,
    /// It is a leg of this deal.
    DealLeg(Deal),
    /// It shows that the key can sign. No registry executes it.
    Probe,
}

/// A request for an external signer, such as a key service.
#[derive(Clone, Debug)]
pub struct UnsignedRequest {
    pub(crate) id: RequestId,
    registry_id: RegistryId,
    public_key: PublicKey,
    expires_at_ms: u64,
    body: Vec<u8>,
    purpose: Purpose,
}

impl UnsignedRequest {
    pub(crate) fn new(
        registry_id: RegistryId,
        public_key: PublicKey,
        body: &RequestBody,
        purpose: Purpose,
    ) -> Self {
        let (expires_at_ms, body) = (body.expires_at_ms, encode(body));
        Self {
            id: compute_request_id(&registry_id, &public_key, &body),
            registry_id,
            public_key,
            expires_at_ms,
            body,
            purpose,
        }
    }

    /// Returns the request of the leg at `leg_index` of `deal`. Panics if it has no such leg.
    pub fn build_leg(
        registry_id: RegistryId,
        public_key: PublicKey,
        deal: &Deal,
        leg_index: usize,
    ) -> Self {
        let body = deal.legs[leg_index].build_body(deal.compute_id(), leg_index);
        Self::new(
            registry_id,
            public_key,
            &body,
            Purpose::DealLeg(deal.clone()),
        )
    }

    /// Returns an expired request without operations, whose registry id is zero.
    pub fn build_probe(public_key: PublicKey) -> Self {
        let body = RequestBody {
            format_version: FORMAT_VERSION,
            signer: Signer::Account(AccountId(0)),
            expires_at_ms: 0,
            nonce: rand::random(),
            operations: Vec::new(),
        };
        Self::new(RegistryId([0; 32]), public_key, &body, Purpose::Probe)
    }

    pub fn get_registry_id(&self) -> RegistryId {
        self.registry_id
    }

    pub fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Returns the encoded `RequestBody`.
    pub fn get_body(&self) -> &[u8] {
        &self.body
    }

    pub fn get_purpose(&self) -> &Purpose {
        &self.purpose
    }

    /// Returns the public key and then the encoded body, so that another process can finish the request.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.public_key.0[..], &self.body].concat()
    }

    /// Reverses `to_bytes` for the registry `registry_id`, and also returns the decoded body.
    pub fn from_bytes(registry_id: &RegistryId, bytes: &[u8]) -> Option<(Self, RequestBody)> {
        let (key, encoded) = bytes.split_first_chunk()?;
        let body: RequestBody = decode(encoded).ok()?;
        let request = Self::new(*registry_id, PublicKey(*key), &body, Purpose::Request);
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

    /// Like [`UnsignedRequest::attach_signature`], and fails unless `signature` is valid.
    pub fn attach_verified_signature(
        self,
        signature: Signature,
    ) -> Result<SignedRequest, SigningError> {
        if !verify_signature(&self.public_key, REQUEST_NAMESPACE, &self.id.0, &signature) {
            return Err(SigningError::Failed(format!(
                "its signature is not valid for this request under the public key {}",
                self.public_key
            )));
        }
        Ok(self.attach_signature(signature))
    }

    pub fn attach_signature(self, signature: Signature) -> SignedRequest {
        SignedRequest {
            id: self.id,
            expires_at_ms: self.expires_at_ms,
            bytes: [&self.public_key.0[..], &signature.0, &self.body].concat(),
        }
    }
}
