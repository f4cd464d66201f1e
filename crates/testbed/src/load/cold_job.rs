//! Cold jobs: a new client, with no connection and no memory of failures, reads a receipt's version,
//! transfers it, and verifies the acknowledgment and a block proof of the result.

use std::{sync::Arc, time::Duration};

use vidalia_client::{
    Client, ClientOptions, ConfigurationError, ReadError, SignedRequest, SubmitResult,
    VerifiedBlockProof,
};
use vidalia_crypto::derive_test_account_key;
use vidalia_types::{AccountId, Operation, ReceiptId, api::RegistryFile};

#[derive(Clone)]
pub struct ColdClientSettings {
    registry: Arc<RegistryFile>,
    pub options: ClientOptions,
}

pub struct ColdJobResult {
    /// The last request, unless the job failed before it signed one.
    pub request: Option<SignedRequest>,
    pub acknowledgment: SubmitResult,
    /// `None` without an acknowledgment.
    pub proof: Option<Result<VerifiedBlockProof, ReadError>>,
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
        let write = client.write_proved_receipt(&key, account, id, build_operation, record_request);
        let (acknowledgment, proof) = match write.await {
            Ok((acknowledgment, proof)) => (Ok(acknowledgment), Some(proof)),
            Err(error) => (Err(error), None),
        };
        Ok(ColdJobResult {
            request,
            acknowledgment,
            proof,
        })
    }
}
