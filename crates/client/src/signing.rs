//! Signing of requests, and writes that find the version of their receipt.

use vidalia_crypto::SigningKey;
use vidalia_types::{
    AccountId, Acknowledgment, Operation, Outcome, PublicKey, REQUEST_NAMESPACE, Receipt,
    ReceiptId, RequestBody, Signer, VersionedReceipt, compute_request_id, encode,
    limits::FORMAT_VERSION,
};

use crate::{
    Client, ProofTarget, ReadError, SubmitError,
    request::{SignedRequest, UnsignedRequest},
};

/// Number of times that `write_receipt` signs again after a proved version conflict.
const MAX_CONFLICT_RETRIES: usize = 2;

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
