//! Signed requests, and writes that find the version of their receipt.

use vidalia_crypto::{SigningKey, sign_request, verify_signature};
use vidalia_types::{
    AccountId, Acknowledgment, Operation, Outcome, PublicKey, REQUEST_NAMESPACE, RawRequest,
    Receipt, ReceiptId, RegistryId, RequestBody, RequestId, Signature, Signer, VersionedReceipt,
    compute_request_id, encode, limits::FORMAT_VERSION,
};

use crate::{Client, ProofTarget, ReadError, SubmitError};

/// Number of times that `write_receipt` signs again after a proved version conflict.
const MAX_CONFLICT_RETRIES: usize = 2;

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

    pub(crate) fn has_valid_signature(&self) -> bool {
        RawRequest::parse(&self.bytes).is_ok_and(|request| {
            let (key, signature) = (request.get_public_key(), request.get_signature());
            verify_signature(&key, REQUEST_NAMESPACE, &self.id.0, &signature)
        })
    }
}

/// A request for an external signer, such as a key service.
#[derive(Clone, Debug)]
pub struct UnsignedRequest {
    id: RequestId,
    public_key: PublicKey,
    expires_at_ms: u64,
    body: Vec<u8>,
}

impl UnsignedRequest {
    /// Returns the bytes to sign with plain Ed25519.
    pub fn build_message(&self) -> Vec<u8> {
        [
            &[REQUEST_NAMESPACE.len() as u8],
            REQUEST_NAMESPACE,
            &self.id.0,
        ]
        .concat()
    }

    pub fn attach_signature(self, signature: Signature) -> SignedRequest {
        SignedRequest {
            id: self.id,
            expires_at_ms: self.expires_at_ms,
            bytes: [&self.public_key.0[..], &signature.0, &self.body].concat(),
        }
    }
}

impl Client {
    /// Signs a request with a random nonce that expires after `ClientOptions::request_lifetime`, by
    /// the operators' clocks.
    pub async fn sign_operations(
        &self,
        key: &SigningKey,
        signer: Signer,
        operations: Vec<Operation>,
    ) -> Result<SignedRequest, ReadError> {
        let request = self
            .prepare_request(key.get_public_key(), signer, operations)
            .await?;
        let signature = key.sign(REQUEST_NAMESPACE, &request.id.0);
        Ok(request.attach_signature(signature))
    }

    /// Like [`Client::sign_operations`], for a key that this process does not hold.
    pub async fn prepare_request(
        &self,
        public_key: PublicKey,
        signer: Signer,
        operations: Vec<Operation>,
    ) -> Result<UnsignedRequest, ReadError> {
        let registry_id = self.get_registry_id().await?;
        // A faulty operator could keep a request that is dated too late and submit it then, so the
        // clock is checked before signing instead of signing again after a refusal.
        let now_ms = self.check_clock().await.correct_time(self.get_device_ms());
        let body = RequestBody {
            format_version: FORMAT_VERSION,
            signer,
            expires_at_ms: now_ms + self.options.request_lifetime.as_millis() as u64,
            nonce: rand::random(),
            operations,
        };
        let (expires_at_ms, body) = (body.expires_at_ms, encode(&body));
        Ok(UnsignedRequest {
            id: compute_request_id(&registry_id, &public_key, &body),
            public_key,
            expires_at_ms,
            body,
        })
    }

    /// Applies the operation that `build_operation` returns for the current version of receipt
    /// `id`, and returns its acknowledgment, which may prove a rejection.
    ///
    /// The version is first one operator's unproved statement. If the ledger proves a version
    /// conflict, the request can never apply, and a new one is signed with a proved version.
    pub async fn write_receipt(
        &self,
        key: &SigningKey,
        account: AccountId,
        id: ReceiptId,
        build_operation: impl Fn(VersionedReceipt) -> Operation,
    ) -> Result<Acknowledgment, SubmitError> {
        self.write_observed_receipt(key, account, id, build_operation, |_| {})
            .await
    }

    /// Like [`Client::write_receipt`], and calls `record_request` before it sends each request.
    /// With the id and the expiry of the last one, [`Client::find_request`] resolves an interrupted
    /// write.
    pub async fn write_observed_receipt(
        &self,
        key: &SigningKey,
        account: AccountId,
        id: ReceiptId,
        build_operation: impl Fn(VersionedReceipt) -> Operation,
        mut record_request: impl FnMut(&SignedRequest),
    ) -> Result<Acknowledgment, SubmitError> {
        let path = format!("/v1/receipts/{id}");
        let mut version = match self.fetch_unverified_json::<Receipt>(&path).await {
            Ok(receipt) => receipt.version,
            // The ledger proves that the receipt is unknown.
            Err(ReadError::Refused(_)) => 0,
            Err(error) => return Err(error.into()),
        };
        let mut retry_count = 0;
        loop {
            let operations = vec![build_operation(VersionedReceipt { id, version })];
            let signer = Signer::Account(account);
            let request = self.sign_operations(key, signer, operations).await?;
            record_request(&request);
            let acknowledgment = self.submit_request(&request).await?;
            let is_conflict = acknowledgment.result.outcome == Outcome::VersionConflict;
            if !is_conflict || retry_count == MAX_CONFLICT_RETRIES {
                return Ok(acknowledgment);
            }
            retry_count += 1;
            let target = ProofTarget::from_acknowledgment(&acknowledgment);
            version = self.fetch_proof(id, target).await?.receipt.version;
        }
    }
}
