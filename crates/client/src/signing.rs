//! Signing of requests, and writes that find the version of their receipt.

use std::pin::pin;

use futures_util::future::{Either, select};
use tokio::time::{Instant, timeout};
use vidalia_crypto::SigningKey;
use vidalia_types::{
    AccountId, Acknowledgment, Operation, Outcome, Period, PublicKey, REQUEST_NAMESPACE, Receipt,
    ReceiptId, ReceiptProof, RequestBody, Signer, VersionedReceipt, compute_request_id, encode,
    limits::{FORMAT_VERSION, MAX_CLOCK_LEAD_MS},
    queries::TitleQuery,
};
use vidalia_verify::{TitleProof, TitleWalk};

use crate::{
    Client, ProofTarget, ReadError, SubmitError,
    freshness::MAX_LIVE_READ_DURATION,
    operator_time::compute_start_time,
    pledges::build_undated_error,
    request::{SignedRequest, UnsignedRequest},
};

/// Returns whether `operation` ends a pledge. Its signer does not consent to becoming the pledgee, so
/// the receipt can be collateral of another loan at any time.
fn ends_pledge(operation: &Operation) -> bool {
    matches!(
        operation,
        Operation::Release { .. } | Operation::Enforce { .. }
    )
}

/// Returns whether the requests on a receipt with the block times `times_ms`, newest first, precede a
/// call at `started_at_ms`. Unless `is_complete`, there are earlier ones of unknown time.
///
/// A leader may date a block ahead, so the newest request may be `max_lead_ms` later. One request cannot
/// both end the signer's holding and give it another.
fn precedes_call(
    times_ms: &[u64],
    is_complete: bool,
    started_at_ms: u64,
    max_lead_ms: u64,
) -> bool {
    match times_ms {
        [newest_ms, ..] if *newest_ms <= started_at_ms => true,
        [newest_ms, ..] if *newest_ms > started_at_ms + max_lead_ms => false,
        [_, previous_ms, ..] => *previous_ms <= started_at_ms,
        _ => is_complete,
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
    /// conflict, a second request is signed only for a version that provably existed when the call
    /// began. A later version may be another holding or another pledge. A release or an enforcement
    /// needs that proof for its first request too.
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
        let (started_at, path) = (Instant::now(), format!("/v1/receipts/{id}"));
        let version = match self.fetch_unverified_json::<Receipt>(&path).await {
            Ok(receipt) => receipt.version,
            // The ledger proves that the receipt is unknown.
            Err(ReadError::Refused(_)) => 0,
            Err(error) => return Err(error.into()),
        };
        let build_version = |version| build_operation(VersionedReceipt { id, version });
        let sign_operation =
            |operation| self.sign_operations(key, Signer::Account(account), vec![operation]);
        let (mut operation, mut pledge_range) = (build_version(version), None);
        if ends_pledge(&operation) {
            let range = pledge_range.insert(self.fetch_version_range(id, started_at).await);
            if range.version != version {
                operation = build_version(range.version);
            }
        }
        let request = sign_operation(operation).await?;
        record_request(&request);
        let acknowledgment = self.submit_request(&request).await?;
        if acknowledgment.result.outcome != Outcome::VersionConflict {
            return Ok(acknowledgment);
        }
        let search = async {
            match pledge_range {
                Some(range) => {
                    self.find_unchanged_pledge(id, started_at, &acknowledgment, range)
                        .await
                }
                None => {
                    self.find_unchanged_version(id, started_at, &acknowledgment)
                        .await
                }
            }
        };
        let search = timeout(self.options.read_timeout + MAX_LIVE_READ_DURATION, search);
        let version = match search.await {
            Ok(Ok(Some(version))) => version,
            // The first request may have named an earlier version, so its conflict proves no change.
            Ok(Err(_)) | Err(_) if pledge_range.is_some() => {
                return Err(build_undated_error().into());
            }
            _ => return Ok(acknowledgment),
        };
        let request = sign_operation(build_version(version)).await?;
        record_request(&request);
        self.submit_request(&request).await
    }

    /// Returns the version of receipt `id` after `conflict`, if a proof shows that the receipt already
    /// had it at `started_at`.
    async fn find_unchanged_version(
        &self,
        id: ReceiptId,
        started_at: Instant,
        conflict: &Acknowledgment,
    ) -> Result<Option<u32>, ReadError> {
        let elapsed_ms = started_at.elapsed().as_millis() as u64;
        let (operator_ms, current) = tokio::try_join!(
            self.fetch_operator_time(started_at, 0),
            self.fetch_proof(id, ProofTarget::from_acknowledgment(conflict)),
        )?;
        let started_at_ms =
            compute_start_time(operator_ms, conflict.block.record.timestamp_ms, elapsed_ms);
        let is_unchanged = self.is_unchanged_since(&current, started_at_ms, MAX_CLOCK_LEAD_MS);
        Ok(is_unchanged.await?.then_some(current.receipt.version))
    }

    /// Returns whether a proof shows that the version of `current` existed at block time `started_at_ms`.
    pub(crate) async fn is_unchanged_since(
        &self,
        current: &ReceiptProof,
        started_at_ms: u64,
        max_lead_ms: u64,
    ) -> Result<bool, ReadError> {
        let Receipt { id, version, .. } = current.receipt;
        // This proof needs no history, but misses a change in the period of `started_at_ms`.
        let earlier_period = Period(Period::from_timestamp(started_at_ms).0.saturating_sub(1));
        let earlier_target = ProofTarget::Period(earlier_period);
        let count_changes = async {
            let proof = self.fetch_proof(id, earlier_target).await.ok()?;
            version.checked_sub(proof.receipt.version)
        };
        let target = ProofTarget::Period(current.checkpoint.period);
        let fetch_title = self.fetch_title_page(id, TitleQuery::default(), target);
        // After one change, that proof dates the previous request, which may be pruned.
        let check_title = |(title, walk): &(TitleProof, TitleWalk), change_count| {
            let entries = title.requests.iter().rev();
            let times_ms = Vec::from_iter(entries.map(|entry| entry.request.block.timestamp_ms));
            let is_complete = walk.0.is_none() || (change_count == Some(1) && times_ms.len() == 1);
            precedes_call(&times_ms, is_complete, started_at_ms, max_lead_ms)
        };
        let (change_count, page) = match select(pin!(count_changes), pin!(fetch_title)).await {
            Either::Left((Some(0), _)) => return Ok(true),
            Either::Right((Ok(page), _)) if check_title(&page, None) => return Ok(true),
            Either::Left((change_count, fetch_title)) => (change_count, fetch_title.await),
            Either::Right((page, count_changes)) => (count_changes.await, page),
        };
        Ok(change_count == Some(0) || check_title(&page?, change_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn advance_start_time_only_by_a_proved_lead() {
        assert_eq!(compute_start_time(1_000, 1_550, 200), 1_350);
        assert_eq!(compute_start_time(1_000, 1_550, 5_000), 1_000);
    }

    #[test]
    fn allow_clock_lead_only_for_the_newest_request() {
        let check = |times_ms: &[u64]| {
            [true, false].map(|is_complete| precedes_call(times_ms, is_complete, 1_000, 500))
        };
        assert_eq!(check(&[1_000, 1_000]), [true; 2]);
        assert_eq!(check(&[1_500, 1_000]), [true; 2]);
        assert_eq!(check(&[1_501, 0]), [false; 2]);
        assert_eq!(check(&[1_002, 1_001, 0]), [false; 2]);
        assert_eq!(check(&[1_400]), [true, false]);
    }
}
