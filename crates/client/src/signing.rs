//! Signing of requests, and writes that find the version of their receipt.

use tokio::time::Instant;
use vidalia_types::{
    AccountId, Acknowledgment, Operation, Outcome, PublicKey, ReceiptId, RegistryId, RequestBody,
    Signer, SignerRole, VersionedReceipt, limits::FORMAT_VERSION,
};

use crate::{
    Client, ProvedWrite, ReadError, RequestLookup, RequestSigner, SigningError, SubmitError,
    prior_versions::UNPLEDGED_VERSION,
    request::{Purpose, SignedRequest, UnsignedRequest},
    submission::ProofRequest,
};

/// Returns whether `operation` ends a pledge. Its signer does not consent to becoming the pledgee, so
/// the receipt can be collateral of another loan at any time.
fn ends_pledge(operation: &Operation) -> bool {
    let rule = operation.get_definition().get_receipt_rule();
    rule.is_some_and(|rule| rule.role == SignerRole::Pledgee)
}

impl Client {
    /// Signs a request with a random nonce that expires after `ClientOptions::request_lifetime`, by
    /// the operators' clocks.
    pub async fn sign_operations(
        &self,
        key: &dyn RequestSigner,
        signer: Signer,
        operations: Vec<Operation>,
    ) -> Result<SignedRequest, SubmitError> {
        let request = self
            .prepare_request(key.get_public_key(), signer, operations)
            .await?;
        self.collect_signature(key, request).await
    }

    /// Fails if `key` takes the whole lifetime of `request`.
    async fn collect_signature(
        &self,
        key: &dyn RequestSigner,
        request: UnsignedRequest,
    ) -> Result<SignedRequest, SubmitError> {
        let (started_at, lifetime) = (Instant::now(), self.options.request_lifetime);
        let request = key.sign_request(request).await?;
        let duration = started_at.elapsed();
        if duration > lifetime {
            let cause =
                format!("it took {duration:.1?}, but the request expired after {lifetime:?}");
            return Err(SigningError::Failed(cause).into());
        }
        Ok(request)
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
        let now_ms = (self.fetch_signing_offset().await?).correct_time(self.get_device_ms());
        Ok(self.build_request(registry_id, (public_key, signer), operations, now_ms))
    }

    fn build_request(
        &self,
        registry_id: RegistryId,
        (public_key, signer): (PublicKey, Signer),
        operations: Vec<Operation>,
        now_ms: u64,
    ) -> UnsignedRequest {
        let body = RequestBody {
            format_version: FORMAT_VERSION,
            signer,
            expires_at_ms: now_ms + self.options.request_lifetime.as_millis() as u64,
            nonce: rand::random(),
            operations,
        };
        UnsignedRequest::new(registry_id, public_key, &body, Purpose::Request)
    }

    /// Applies the operations that `build_operation` returns for the current version of receipt
    /// `id`, and returns its acknowledgment, which may prove a rejection.
    ///
    /// It signs only for a version that existed when the call began, because a later one may be another
    /// holding or another pledge. Unless an operation ends a pledge, one operator's statement of that
    /// suffices, and after a proved version conflict it signs once more if the members state another.
    /// `build_operation` may be called for versions that are not signed.
    pub async fn write_receipt<T: Into<Vec<Operation>>>(
        &self,
        key: &dyn RequestSigner,
        account: AccountId,
        id: ReceiptId,
        build_operation: impl Fn(VersionedReceipt) -> T,
    ) -> Result<Acknowledgment, SubmitError> {
        self.write_observed_receipt(key, account, id, build_operation, |_| {})
            .await
    }

    /// Like [`Client::write_receipt`], and calls `record_request` before it sends each request.
    /// With the id and the expiry of the last one, [`Client::find_request`] resolves an interrupted
    /// write.
    pub async fn write_observed_receipt<T: Into<Vec<Operation>>>(
        &self,
        key: &dyn RequestSigner,
        account: AccountId,
        id: ReceiptId,
        build_operation: impl Fn(VersionedReceipt) -> T,
        record_request: impl FnMut(&SignedRequest),
    ) -> Result<Acknowledgment, SubmitError> {
        self.run_write((key, account), id, build_operation, record_request, None)
            .await
    }

    /// Like [`Client::write_observed_receipt`], and also returns a block proof of receipt `id`, which
    /// usually arrives with the acknowledgment.
    pub async fn write_proved_receipt<T: Into<Vec<Operation>>>(
        &self,
        key: &dyn RequestSigner,
        account: AccountId,
        id: ReceiptId,
        build_operation: impl Fn(VersionedReceipt) -> T,
        record_request: impl FnMut(&SignedRequest),
    ) -> Result<ProvedWrite, SubmitError> {
        let (ids, signer) = (&[id], (key, account));
        let mut proof = ProofRequest { ids, proof: None };
        let write = self.run_write(
            signer,
            id,
            build_operation,
            record_request,
            Some(&mut proof),
        );
        let acknowledgment = write.await?;
        Ok(self.complete_proved_write(acknowledgment, proof).await)
    }

    async fn run_write<T: Into<Vec<Operation>>>(
        &self,
        (key, account): (&dyn RequestSigner, AccountId),
        id: ReceiptId,
        build_operation: impl Fn(VersionedReceipt) -> T,
        mut record_request: impl FnMut(&SignedRequest),
        mut proof: Option<&mut ProofRequest<'_>>,
    ) -> Result<Acknowledgment, SubmitError> {
        let start = self.build_call_start(self.write_start.unwrap_or_else(Instant::now));
        let build_version = |version| build_operation(VersionedReceipt { id, version }).into();
        let sign_operation =
            |operations| self.sign_operations(key, Signer::Account(account), operations);
        let stated_version = match build_version(0).iter().any(ends_pledge) {
            true => None,
            false => self.fetch_stated_versions(&[id], start).await?[0],
        };
        let version = match stated_version {
            Some(version) => version,
            None => self.fetch_prior_versions(&[id], start).await?[0].unwrap_or(UNPLEDGED_VERSION),
        };
        let is_unmeasured = self.try_confirm_first_write().await;
        let request = match is_unmeasured {
            true => {
                self.sign_by_device_clock(key, account, build_version(version))
                    .await?
            }
            false => sign_operation(build_version(version)).await?,
        };
        record_request(&request);
        let mut result = (self.submit_proved_request(&request, proof.as_deref_mut())).await;
        if is_unmeasured && result.is_err() && self.has_expired_by_slow_clock(&request).await {
            let request = sign_operation(build_version(version)).await?;
            record_request(&request);
            result = (self.submit_proved_request(&request, proof.as_deref_mut())).await;
        }
        let acknowledgment = result?;
        if stated_version.is_none() || acknowledgment.result.outcome != Outcome::VersionConflict {
            return Ok(acknowledgment);
        }
        let prior = self.fetch_prior_versions(&[id], start).await;
        let prior = prior.ok().and_then(|versions| versions[0]);
        let Some(version) = prior.filter(|prior| *prior != version) else {
            return Ok(acknowledgment);
        };
        let request = sign_operation(build_version(version)).await?;
        record_request(&request);
        self.submit_proved_request(&request, proof).await
    }

    /// Returns whether the device's clock is slower than the lifetime of `request`, which never executed.
    /// The offset alone does not show that: it is inexact, and a block's timestamp may be late.
    async fn has_expired_by_slow_clock(&self, request: &SignedRequest) -> bool {
        let lookup = self.find_request(&request.id, Some(request.expires_at_ms));
        self.get_clock_offset().0 >= self.options.request_lifetime.as_millis() as i64
            && matches!(lookup.await, Ok(RequestLookup::Expired))
    }

    async fn sign_by_device_clock(
        &self,
        key: &dyn RequestSigner,
        account: AccountId,
        operations: Vec<Operation>,
    ) -> Result<SignedRequest, SubmitError> {
        let signer = (key.get_public_key(), Signer::Account(account));
        let registry_id = self.get_registry_id().await?;
        let request = self.build_request(registry_id, signer, operations, self.get_device_ms());
        self.collect_signature(key, request).await
    }
}
