//! Cold jobs: a new client, with no connection and no memory of failures, reads a receipt's version,
//! transfers it, and verifies the acknowledgment and a proof of the result.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use vidalia_client::{
    Client, ClientOptions, ConfigurationError, ProofTarget, ReadError, SignedRequest, SubmitResult,
};
use vidalia_crypto::derive_test_account_key;
use vidalia_types::{AccountId, Operation, ReceiptId, ReceiptProof, api::RegistryFile};

#[derive(Clone)]
pub struct ColdClientSettings {
    registry: Arc<RegistryFile>,
    pub options: ClientOptions,
}

pub struct ColdJobResult {
    /// The last request, unless the job failed before it signed one.
    pub request: Option<SignedRequest>,
    pub acknowledgment: SubmitResult,
    pub acknowledged_at: Instant,
    /// `None` without an acknowledgment.
    pub proof: Option<Result<ReceiptProof, ReadError>>,
}

impl ColdClientSettings {
    /// `timeout_ms` is the lifetime of a request and the timeout of a read.
    pub fn new(registry: &RegistryFile, timeout_ms: u64) -> Self {
        let timeout = Duration::from_millis(timeout_ms);
        Self {
            registry: Arc::new(registry.clone()),
            options: ClientOptions {
                request_lifetime: timeout,
                read_timeout: timeout,
                ..ClientOptions::default()
            },
        }
    }

    /// Transfers receipt `id` from `account` to `to`.
    pub async fn run_job(
        &self,
        account: AccountId,
        id: ReceiptId,
        to: AccountId,
    ) -> Result<ColdJobResult, ConfigurationError> {
        let client = Client::from_registry(&self.registry)?.with_options(self.options);
        let (key, mut request) = (derive_test_account_key(account), None);
        let build_operation = |receipt| Operation::Transfer { receipt, to };
        let record_request = |signed: &SignedRequest| request = Some(signed.clone());
        let acknowledgment = client
            .write_observed_receipt(&key, account, id, build_operation, record_request)
            .await;
        let acknowledged_at = Instant::now();
        let proof = match acknowledgment
            .as_ref()
            .map(ProofTarget::from_acknowledgment)
        {
            Ok(target) => Some(client.fetch_proof(id, target).await),
            Err(_) => None,
        };
        Ok(ColdJobResult {
            request,
            acknowledgment,
            acknowledged_at,
            proof,
        })
    }
}
