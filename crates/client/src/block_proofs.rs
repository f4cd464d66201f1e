//! Verified block proofs. They need no committee, and with a nonce no clock.

use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use vidalia_types::{
    Acknowledgment, BlockRecord, Height, Nonce, ReceiptId,
    api::{ErrorCode, ErrorResponse, MAX_PROOF_RECEIPTS},
    encode,
};
use vidalia_verify::{BlockFreshness, BlockProof, MAX_BLOCK_AGE_MS, VerifyError, check_block_list};

use crate::{
    Client, DownloadWindow, ReadError, SignedRequest, SubmitError,
    failover::{
        Plan, Traffic, WRITE_WAIT_MS,
        driver::{Exchange, Verdict},
    },
    submission::ProofRequest,
    transport::{Call, Reply, parse_binary},
};

/// Number of HTTP calls of one `prove_block_pages` that are in flight together. With a nonce, each
/// mostly waits for a block.
const MAX_CONCURRENT_PAGES: usize = 32;

/// The deadlines of a call allow for its response at this rate, which is about 20 Mbit/s.
const RECEIPTS_PER_MS: u64 = 2;
/// Interval of the reads by height beside a nonce that has replaced one.
const REPEAT_INTERVAL: Duration = Duration::from_millis(500);

/// What the state of a block proof must include.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockQuery {
    /// Every request that was acknowledged before the call. The client draws a nonce.
    Live,
    /// Every request that was acknowledged before the caller drew this nonce.
    Nonce(Nonce),
    /// This block, which an acknowledgment names. The proved block is at most 2 s old, and if none
    /// is, the client draws a nonce.
    After(BlockRecord),
    /// Like `After`, for a caller that knows only the height.
    MinHeight(Height),
}

/// A block proof that satisfied its query when it arrived.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedBlockProof {
    pub proof: BlockProof,
    /// The nonce that the proof answers, if the client has verified one.
    pub nonce: Option<Nonce>,
}

/// A verified acknowledgment, and the block proof that follows it or the reason for its absence.
pub type ProvedWrite = (Acknowledgment, Result<VerifiedBlockProof, ReadError>);

/// The calls for one nonce, or for one minimum height.
struct BlockExchange<'a> {
    client: &'a Client,
    ids: &'a [ReceiptId],
    query: BlockQuery,
    /// Holds `None` if no block is recent, so that the read needs a nonce.
    result: Option<Option<BlockProof>>,
}

impl BlockExchange<'_> {
    fn evaluate_reply(&self, reply: Reply) -> Result<Option<BlockProof>, Verdict> {
        let has_nonce = matches!(self.query, BlockQuery::Nonce(_));
        let body = match reply.content {
            Ok(body) => body,
            Err(error) if error.code.is_transient() => {
                return Err(Verdict::RetryLater(error.to_string()));
            }
            Err(error) if error.code != ErrorCode::NotSigned || has_nonce => {
                return Err(Verdict::Invalid(error.to_string()));
            }
            // Another operator can prove the known block while that is recent.
            Err(error) if self.is_known_block_recent() => {
                return Err(Verdict::Pending(error.to_string()));
            }
            Err(_) => return Ok(None),
        };
        let proof: Option<BlockProof> = parse_binary(&body).map_err(Verdict::Invalid)?;
        let proof = proof.ok_or_else(|| Verdict::Pending("still pending".to_owned()))?;
        match self.client.check_block_proof(&proof, self.ids, self.query) {
            Ok(()) => Ok(Some(proof)),
            Err(VerifyError::StaleBlock { .. } | VerifyError::FutureBlock { .. }) => Ok(None),
            Err(error) => Err(Verdict::Invalid(error.to_string())),
        }
    }

    fn is_known_block_recent(&self) -> bool {
        let now_ms = self.client.get_device_ms();
        matches!(self.query, BlockQuery::After(block) if block.timestamp_ms.abs_diff(now_ms) <= MAX_BLOCK_AGE_MS)
    }
}

impl Exchange for BlockExchange<'_> {
    fn build_call(&mut self, _operator: usize) -> Call {
        let query = match self.query {
            BlockQuery::Nonce(nonce) => format!("nonce={nonce}&wait_ms={WRITE_WAIT_MS}"),
            // A longer wait could only return a block that is too old.
            query => format!(
                "min_height={}&wait_ms={MAX_BLOCK_AGE_MS}",
                query.get_known_block().0
            ),
        };
        Call::build_post(format!("/v1/proofs/block?{query}"), encode(self.ids))
    }

    fn handle_reply(&mut self, operator: usize, reply: Reply) -> Verdict {
        let proof = match self.evaluate_reply(reply) {
            Ok(proof) => proof,
            Err(verdict) => return verdict,
        };
        if proof.is_none() {
            // It may be the only one without a recent block, so the next read goes elsewhere.
            (self.client.shared.driver).record_slow_call(operator, Traffic::Block);
        }
        self.result = Some(proof);
        Verdict::Accepted
    }

    fn is_complete(&self) -> bool {
        self.result.is_some()
    }
}

impl BlockQuery {
    /// Returns the least height and timestamp of the proved block.
    fn get_known_block(self) -> (Height, u64) {
        match self {
            Self::After(block) => (block.height, block.timestamp_ms),
            Self::MinHeight(height) => (height, 0),
            Self::Live | Self::Nonce(_) => (Height(0), 0),
        }
    }
}

impl VerifiedBlockProof {
    /// Returns `self` if all of `ids`, for which it was verified, exist.
    fn require_receipts(self, ids: &[ReceiptId]) -> Result<Self, ReadError> {
        let Some(id) = ids.iter().find(|id| id.0 >= self.proof.state.receipts.size) else {
            return Ok(self);
        };
        let height = self.proof.state.height;
        let message = format!("receipt {id} does not exist at height {height}");
        let error = ErrorResponse::new(ErrorCode::NotFound, message);
        Err(ReadError::Refused(error))
    }
}

impl Client {
    /// Returns a verified block proof of the receipts `ids`, at most `api::MAX_PROOF_RECEIPTS`. The
    /// refusal `ErrorCode::NotFound` is proved too.
    pub async fn prove_block(
        &self,
        ids: &[ReceiptId],
        query: BlockQuery,
    ) -> Result<VerifiedBlockProof, ReadError> {
        (self.prove_existing_receipts(ids, query).await?).require_receipts(ids)
    }

    /// Like [`Client::prove_block`], for any number of receipts. Each proof has the next
    /// `api::MAX_PROOF_RECEIPTS` of `ids`, and may be of another block. All of `ids` exist in each block.
    pub async fn prove_block_pages(
        &self,
        ids: &[ReceiptId],
        query: BlockQuery,
    ) -> Result<Vec<VerifiedBlockProof>, ReadError> {
        let window = DownloadWindow::new(MAX_CONCURRENT_PAGES);
        let reads = (ids.chunks(MAX_PROOF_RECEIPTS))
            .map(|page| window.run_page(self.prove_block(page, query)));
        let reads = stream::iter(Vec::from_iter(reads));
        let pages: Vec<_> = reads.buffered(MAX_CONCURRENT_PAGES).try_collect().await?;
        check_block_list(pages.iter().map(|page| &page.proof)).map_err(|error| {
            ReadError::Refused(ErrorResponse::new(ErrorCode::NotFound, error.to_string()))
        })?;
        Ok(pages)
    }

    /// Like [`Client::prove_block`], but the proof omits the receipts that do not exist.
    pub async fn prove_existing_receipts(
        &self,
        ids: &[ReceiptId],
        query: BlockQuery,
    ) -> Result<VerifiedBlockProof, ReadError> {
        check_receipt_count(ids)?;
        let deadline = tokio::time::Instant::now() + self.options.read_timeout;
        let has_height = matches!(query, BlockQuery::After(_) | BlockQuery::MinHeight(_));
        if has_height && let Some(proof) = self.exchange_block_read(ids, query, deadline).await? {
            return Ok(VerifiedBlockProof { proof, nonce: None });
        }
        let nonce = match query {
            BlockQuery::Nonce(nonce) => nonce,
            _ => Nonce(rand::random()),
        };
        let read = self.exchange_block_read(ids, BlockQuery::Nonce(nonce), deadline);
        // A nonce waits in a lane like a write, so under a backlog a recent block is signed sooner.
        let repeat_read = async {
            loop {
                tokio::time::sleep(REPEAT_INTERVAL).await;
                if let Ok(Some(proof)) = self.exchange_block_read(ids, query, deadline).await {
                    return VerifiedBlockProof { proof, nonce: None };
                }
            }
        };
        let proof = tokio::select! {
            biased;
            proof = read => proof?.expect("only a read by height has no proof"),
            verified = repeat_read, if has_height => return Ok(verified),
        };
        match query {
            BlockQuery::MinHeight(height) if proof.state.height < height => {
                let message = format!("expected height {height}, got {}", proof.state.height);
                let error = ErrorResponse::new(ErrorCode::NotSigned, message);
                Err(ReadError::Refused(error))
            }
            _ => Ok(VerifiedBlockProof {
                proof,
                nonce: Some(nonce),
            }),
        }
    }

    /// Submits `request`, and returns its acknowledgment with a block proof of the receipts `ids`, at
    /// most `api::MAX_PROOF_RECEIPTS`. Both usually arrive in one response.
    pub async fn submit_with_block_proof(
        &self,
        request: &SignedRequest,
        ids: &[ReceiptId],
    ) -> Result<ProvedWrite, SubmitError> {
        check_receipt_count(ids)?;
        let mut proof = ProofRequest { ids, proof: None };
        let acknowledgment = self
            .submit_proved_request(request, Some(&mut proof))
            .await?;
        Ok(self.complete_proved_write(acknowledgment, proof).await)
    }

    /// Uses the proof that came with `acknowledgment` if it is valid, and otherwise reads one.
    pub(crate) async fn complete_proved_write(
        &self,
        acknowledgment: Acknowledgment,
        ProofRequest { ids, proof }: ProofRequest<'_>,
    ) -> ProvedWrite {
        let query = BlockQuery::After(acknowledgment.block.record);
        let proof = match proof.filter(|proof| self.check_block_proof(proof, ids, query).is_ok()) {
            Some(proof) => VerifiedBlockProof { proof, nonce: None }.require_receipts(ids),
            None => self.prove_block(ids, query).await,
        };
        (acknowledgment, proof)
    }

    /// Checks that `proof` has those of `ids` that exist, by the nonce or the known block of `query`.
    fn check_block_proof(
        &self,
        proof: &BlockProof,
        ids: &[ReceiptId],
        query: BlockQuery,
    ) -> Result<(), VerifyError> {
        let (min_height, min_timestamp_ms) = query.get_known_block();
        let freshness = match query {
            BlockQuery::Nonce(nonce) => BlockFreshness::Nonce(nonce),
            _ => BlockFreshness::Recent {
                min_height,
                min_timestamp_ms,
                now_ms: self.get_device_ms(),
            },
        };
        match self
            .get_verifier()
            .verify_block_proof(proof, ids, freshness)
        {
            Err(VerifyError::UnknownReceipt(_)) => Ok(()),
            result => result,
        }
    }

    /// Returns `None` if `query` has no nonce and an operator shows no recent block.
    async fn exchange_block_read(
        &self,
        ids: &[ReceiptId],
        query: BlockQuery,
        deadline: tokio::time::Instant,
    ) -> Result<Option<BlockProof>, ReadError> {
        let driver = &self.shared.driver;
        let plan = Plan {
            traffic: match query {
                BlockQuery::Nonce(_) => Traffic::Nonce,
                _ => Traffic::Block,
            },
            needs_agreement: false,
            ready_at_ms: driver.get_now_ms() + ids.len() as u64 / RECEIPTS_PER_MS,
            period: None,
            first_operator: self.first_operator,
            prefers_mirrors: self.uses_mirrors,
        };
        let mut exchange = BlockExchange {
            client: self,
            ids,
            query,
            result: None,
        };
        let timeout = deadline - tokio::time::Instant::now();
        let last_error = (self.run_exchange(driver, &mut exchange, plan, timeout, || {})).await;
        exchange.result.ok_or(ReadError::Unavailable { last_error })
    }
}

fn check_receipt_count(ids: &[ReceiptId]) -> Result<(), ReadError> {
    if ids.len() <= MAX_PROOF_RECEIPTS {
        return Ok(());
    }
    let message = format!(
        "expected at most {MAX_PROOF_RECEIPTS} receipts, got {}",
        ids.len()
    );
    let error = ErrorResponse::new(ErrorCode::TooLarge, message);
    Err(ReadError::Refused(error))
}
