//! One verified read from one server.

use std::time::Duration;

use anyhow::{Result, anyhow};
use reqwest::{RequestBuilder, StatusCode, Url, header};
use tokio::{sync::Semaphore, time::timeout};
use vidalia_client::get_unix_ms;
use vidalia_types::{
    Checkpoint, Height, Nonce, ReceiptId, ReceiptProof,
    api::{BINARY_CONTENT_TYPE, ProofsResponse, ReceiptsRequest, RegistryFile},
    decode, encode,
};
use vidalia_verify::{BlockFreshness, BlockProof, Expectation, Freshness, GroupKey, Verifier};

const LIVE_PROOF_QUERY: &str = "?max_age_ms=0&wait_ms=5000";
const SETUP_TIMEOUT: Duration = Duration::from_secs(5);

/// The freshness that a block proof must have.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum BlockRule {
    /// A new nonce for each call.
    Nonce,
    /// The newest block, at most 2 s old. The registry must take writes meanwhile.
    Recent,
}

pub enum Call {
    Checkpoint,
    Proofs {
        ids: Vec<ReceiptId>,
        is_live: bool,
    },
    BlockProof {
        ids: Vec<ReceiptId>,
        rule: BlockRule,
    },
}

#[derive(Debug, thiserror::Error)]
pub enum CallError {
    #[error("refused with HTTP status 429")]
    Refused,
    #[error("no answer within the timeout")]
    Timeout,
    #[error("no free connection within the timeout")]
    Unsent,
    #[error("{0}")]
    Failed(String),
    #[error("invalid answer: {0}")]
    Invalid(String),
}

impl CallError {
    fn from_invalid(cause: impl ToString) -> Self {
        Self::Invalid(cause.to_string())
    }
}

impl From<reqwest::Error> for CallError {
    fn from(error: reqwest::Error) -> Self {
        Self::Failed(format!("{:#}", anyhow!(error)))
    }
}

struct Server {
    url: String,
    connections: Semaphore,
}

pub struct Reader {
    http: reqwest::Client,
    servers: Vec<Server>,
    verifier: Verifier,
}

impl Reader {
    /// Returns a reader of `urls`, or of the operators of `registry` if `urls` is empty. It has
    /// at most `connection_count` calls in flight to each.
    pub fn new(registry: &RegistryFile, urls: &[Url], connection_count: usize) -> Result<Self> {
        let mut urls: Vec<_> = urls.iter().map(Url::as_str).collect();
        if urls.is_empty() {
            urls.extend(registry.operators.iter().map(|operator| &*operator.api_url));
        }
        let mut builder = reqwest::Client::builder().no_proxy();
        if urls.iter().all(|url| url.starts_with("http:")) {
            builder = builder.tls_certs_only([]);
        }
        let create_server = |url: &str| Server {
            url: url.trim_end_matches('/').to_owned(),
            connections: Semaphore::new(connection_count),
        };
        Ok(Self {
            http: builder.build()?,
            servers: urls.into_iter().map(create_server).collect(),
            verifier: Verifier::new(GroupKey::parse(&registry.group_public_key)?),
        })
    }

    pub fn get_server_count(&self) -> usize {
        self.servers.len()
    }

    /// Returns the proved number of receipts, from the first server that proves receipt 0.
    pub async fn fetch_receipt_count(&self) -> Result<u64> {
        let mut last_error = CallError::Failed("the registry file has no operator".to_owned());
        for server in &self.servers {
            let result = timeout(
                SETUP_TIMEOUT,
                self.fetch_proofs(server, &[ReceiptId(0)], false),
            )
            .await;
            match result.unwrap_or(Err(CallError::Timeout)) {
                Ok(proofs) => return Ok(proofs[0].state.receipts.size),
                Err(error) => last_error = error,
            }
        }
        Err(anyhow!(last_error).context("no server proves receipt 0"))
    }

    /// Waits up to `duration` for a connection, and as long for the answer. A call that times out
    /// closes its connection.
    pub async fn send_call(
        &self,
        server_index: usize,
        call: &Call,
        duration: Duration,
    ) -> Result<(), CallError> {
        let server = &self.servers[server_index];
        let permit = timeout(duration, server.connections.acquire()).await;
        let _permit = permit.map_err(|_| CallError::Unsent)?;
        let fetch_answer = async {
            match call {
                Call::BlockProof { ids, rule } => self.fetch_block_proof(server, ids, *rule).await,
                Call::Checkpoint => self.fetch_checkpoint(server).await,
                Call::Proofs { ids, is_live } => {
                    self.fetch_proofs(server, ids, *is_live).await.map(drop)
                }
            }
        };
        timeout(duration, fetch_answer)
            .await
            .unwrap_or(Err(CallError::Timeout))
    }

    async fn fetch_checkpoint(&self, server: &Server) -> Result<(), CallError> {
        let url = format!("{}/v1/checkpoints/latest", server.url);
        let body = fetch_body(self.http.get(url)).await?;
        let checkpoint: Checkpoint =
            serde_json::from_slice(&body).map_err(CallError::from_invalid)?;
        (self.verifier.verify_checkpoint(&checkpoint))
            .and(get_freshness().check_period(checkpoint.period))
            .map_err(CallError::from_invalid)
    }

    async fn fetch_proofs(
        &self,
        server: &Server,
        ids: &[ReceiptId],
        is_live: bool,
    ) -> Result<Vec<ReceiptProof>, CallError> {
        let query = if is_live { LIVE_PROOF_QUERY } else { "" };
        let proofs: Vec<ReceiptProof> = if let [id] = ids {
            let url = format!("{}/v1/receipts/{id}/proof{query}", server.url);
            let body = fetch_body(self.http.get(url)).await?;
            vec![serde_json::from_slice(&body).map_err(CallError::from_invalid)?]
        } else {
            let request = self.build_post(format!("{}/v1/proofs{query}", server.url), ids);
            let response = decode::<ProofsResponse>(&fetch_body(request).await?);
            response.map_err(CallError::from_invalid)?.proofs
        };
        if proofs.len() != ids.len() {
            let message = format!("expected {} proofs, got {}", ids.len(), proofs.len());
            return Err(CallError::Invalid(message));
        }
        for (id, proof) in ids.iter().zip(&proofs) {
            let expectation = Expectation::new(*id, get_freshness());
            let result = self.verifier.verify_receipt_proof(proof, &expectation);
            result.map_err(CallError::from_invalid)?;
        }
        Ok(proofs)
    }

    fn build_post(&self, url: String, ids: &[ReceiptId]) -> RequestBuilder {
        let receipts = ids.to_vec();
        (self.http.post(url))
            .header(header::CONTENT_TYPE, BINARY_CONTENT_TYPE)
            .body(encode(&ReceiptsRequest { receipts }))
    }

    async fn fetch_block_proof(
        &self,
        server: &Server,
        ids: &[ReceiptId],
        rule: BlockRule,
    ) -> Result<(), CallError> {
        let nonce = matches!(rule, BlockRule::Nonce).then(|| Nonce(rand::random()));
        let query = nonce.map_or(String::new(), |nonce| format!("?nonce={nonce}"));
        let proof: BlockProof = if let [id] = ids {
            let url = format!("{}/v1/receipts/{id}/block-proof{query}", server.url);
            let body = fetch_body(self.http.get(url)).await?;
            serde_json::from_slice(&body).map_err(CallError::from_invalid)?
        } else {
            let request = self.build_post(format!("{}/v1/proofs/block{query}", server.url), ids);
            let proof = decode::<Option<BlockProof>>(&fetch_body(request).await?);
            (proof.map_err(CallError::from_invalid)?)
                .ok_or_else(|| CallError::Failed("the answer has no proof".to_owned()))?
        };
        let recent = BlockFreshness::Recent {
            min_height: Height(0),
            min_timestamp_ms: 0,
            now_ms: get_unix_ms(),
        };
        let freshness = nonce.map_or(recent, BlockFreshness::Nonce);
        (self.verifier.verify_block_proof(&proof, ids, freshness)).map_err(CallError::from_invalid)
    }
}

fn get_freshness() -> Freshness {
    let now_ms = get_unix_ms();
    Freshness::Current { now_ms }
}

async fn fetch_body(request: RequestBuilder) -> Result<Vec<u8>, CallError> {
    let response = request.send().await?;
    match (response.status(), response.bytes().await?) {
        (StatusCode::OK, body) => Ok(body.into()),
        (StatusCode::TOO_MANY_REQUESTS, _) => Err(CallError::Refused),
        (status, body) => Err(CallError::Failed(format!(
            "HTTP status {status}: {}",
            String::from_utf8_lossy(&body)
        ))),
    }
}
