//! What a workflow needs from its caller.

use std::{future::pending, io, path::Path};

use futures_util::{FutureExt, future::BoxFuture};
use vidalia_client::{Client, ProofTarget, RequestSigner, SignedRequest, SubmitError};
use vidalia_types::{AccountId, AccountProof, Acknowledgment, DelegateState, Operation, Signer};

use crate::WorkflowError;

/// Receives the events of a long workflow. `()` ignores all of them.
pub trait Observer: Sync {
    /// `step` describes what is counted, such as `receipts issued`.
    fn report_progress(&self, _step: &str, _done_count: u64, _total_count: u64) {}

    /// The cache of receipt numbers was not written, which only makes the next workflow slower.
    fn report_cache_error(&self, _error: &WorkflowError) {}

    /// Called for each request that has an outcome, even if the workflow fails later.
    fn record_outcome(&self, _request: &SignedRequest, _acknowledgment: &Acknowledgment) {}

    /// Called before the first request is sent. Once the future completes, the outcome of each
    /// open request is reported as unknown.
    fn listen_for_interruption(&self) -> io::Result<BoxFuture<'static, ()>> {
        Ok(pending().boxed())
    }
}

impl Observer for () {}

/// The registry, and the account for which a workflow signs.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub client: &'a Client,
    pub account: AccountId,
    pub key: &'a dyn RequestSigner,
    /// Caches verified receipt numbers. It needs the same protection from writers as `key`.
    pub cache_file: &'a Path,
    pub observer: &'a dyn Observer,
}

impl Context<'_> {
    pub(crate) async fn sign_operations(
        &self,
        operations: Vec<Operation>,
    ) -> Result<SignedRequest, SubmitError> {
        let signer = Signer::Account(self.account);
        self.client
            .sign_operations(self.key, signer, operations)
            .await
    }

    /// Returns a proof of `account` if `key` is its key, and also the delegate if it is that of one.
    pub(crate) async fn prove_signer(
        &self,
        target: ProofTarget,
    ) -> Result<(AccountProof, Option<DelegateState>), WorkflowError> {
        let (client, account) = (self.client, self.account);
        let proof = client.fetch_account_proof(account, target).await?;
        let (expected, actual) = (proof.leaf.key, self.key.get_public_key());
        if expected == actual {
            return Ok((proof, None));
        }
        let target = ProofTarget::Period(proof.checkpoint.period);
        match client
            .fetch_authority(account, target)
            .await?
            .find_delegate(&actual)
        {
            Some(delegate) => Ok((proof, Some(delegate.clone()))),
            None => Err(WorkflowError::WrongKey {
                account,
                expected,
                actual,
            }),
        }
    }
}
