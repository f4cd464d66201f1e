//! The options of every command that talks to a registry.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use vidalia_cli::secrets::read_secret;
use vidalia_client::{Client, ClientOptions, RequestSigner};
use vidalia_system::files::read_json;
use vidalia_types::{AccountId, Acknowledgment, Operation, Signer, api::RegistryFile};
use vidalia_workflows::key_file::StoredKey;

use super::{interruption::run_interruptible_write, request_proof_file::RequestProofFile};

#[derive(Debug, clap::Args)]
pub struct RegistryArguments {
    /// Registry file with the group key and the operators' URLs
    #[arg(long, value_name = "FILE")]
    registry: PathBuf,
    /// Time after which a request expires and a read gives up [default: 20, and up to 64 more for a
    /// response that is arriving and completes by then]
    #[arg(long, value_name = "S", value_parser = clap::value_parser!(u64).range(1..=55))]
    timeout_seconds: Option<u64>,
}

impl RegistryArguments {
    pub fn create_client(&self) -> Result<Client> {
        self.create_client_of(&self.read_file()?)
    }

    pub fn read_file(&self) -> Result<RegistryFile> {
        Ok(read_json(&self.registry)?)
    }

    /// Returns a client of `registry` with these options.
    pub fn create_client_of(&self, registry: &RegistryFile) -> Result<Client> {
        let mut options = ClientOptions::default();
        if let Some(timeout) = self.timeout_seconds.map(Duration::from_secs) {
            (options.request_lifetime, options.read_timeout) = (timeout, timeout);
        } else {
            // Enough for 16 MB at 2 Mbit/s.
            options.max_timeout_extension = Duration::from_secs(64);
        }
        Ok(Client::from_registry(registry)?.with_options(options))
    }
}

#[derive(Debug, clap::Args)]
pub struct SignerArguments {
    #[command(flatten)]
    registry: RegistryArguments,
    /// Key file of the account that signs
    #[arg(long, value_name = "FILE")]
    pub key: PathBuf,
    #[command(flatten)]
    pub proof_file: RequestProofFile,
}

impl SignerArguments {
    pub fn open_session(&self) -> Result<Session> {
        let (account, key) = open_key(&self.key)?;
        Ok(Session {
            client: self.registry.create_client()?,
            account,
            key,
            proof_file: self.proof_file.clone(),
        })
    }
}

/// Returns the account and the signer of the key file at `path`, of any kind.
pub fn open_key(path: &Path) -> Result<(AccountId, Arc<dyn RequestSigner>)> {
    let stored = StoredKey::load_file(path)?;
    Ok((stored.require_account()?, stored.open_signer(&read_secret)?))
}

/// A client, and the account for which it signs.
pub struct Session {
    pub client: Client,
    pub account: AccountId,
    pub proof_file: RequestProofFile,
    pub key: Arc<dyn RequestSigner>,
}

impl Session {
    pub async fn submit_operations(&self, operations: Vec<Operation>) -> Result<Acknowledgment> {
        let signer = Signer::Account(self.account);
        let request = (self.client.sign_operations(&self.key, signer, operations)).await?;
        run_interruptible_write(&self.proof_file, async |record_request| {
            record_request(&request);
            self.client.submit_request(&request).await
        })
        .await
    }
}
