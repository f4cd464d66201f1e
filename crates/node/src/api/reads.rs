//! Reads of the operator's state, with and without proofs.

use std::sync::Arc;

use axum::{
    Json,
    body::Bytes,
    extract::State,
    response::{IntoResponse, Response},
};
use serde::Serialize;
use vidalia_governance::{Governance, ProposalCheck};
use vidalia_ledger::{LedgerReader, LedgerResult};
use vidalia_replica::{Capability, Frontend, ReadError, ServingState, Status};
use vidalia_storage::StorageResult;
use vidalia_types::{
    AccountId, BlockDigest, Checkpoint, Height, OperatorIdentity, Period, ReceiptId, SiteId,
    api::{
        BlockResponse, ErrorCode, GovernanceQuery, InfoResponse, MAX_READ_RECEIPTS, ProofsResponse,
        ReceiptsRequest, ReceiptsResponse, RegistryOperator,
    },
    limits::FORMAT_VERSION,
    queries::SerialRange,
};

use super::{
    documents::{list_portfolio, prove_batch, prove_request, prove_title},
    errors::build_unready_error,
    state::{Api, ApiState, MAX_RECORD_AGE_MS, RECORDS_PER_PROOF},
};
use crate::http::{
    ApiError, ApiResult, Body, CheckpointFeed, Format, NO_STORE, Path, ProofSource, ProofSubject,
    Query, build_unsigned_error, charge_call, charge_proof_read, charge_read, check_count,
    encode_json, reserve_call_memory,
};

/// A governance query costs about as much as this many proofs; a check may verify signatures.
pub const GOVERNANCE_QUERY_COST: usize = 64;
/// The same for an old block, whose record on the disk holds the outcome of every request.
const OLD_BLOCK_COST: usize = 4;

impl From<ReadError> for ApiError {
    fn from(error: ReadError) -> Self {
        match error.get_code() {
            ErrorCode::Internal => Self::from_internal(error),
            code => Self::new(code, error),
        }
    }
}

/// Runs `read` on the threads of proofs, or on those of history if it has to wait for the archive.
/// A record that `may_exist` is not reported as absent while a repair or a backfill may store it.
async fn read_log<T: Send + 'static>(
    api: &Api,
    cost: usize,
    is_archived: bool,
    may_exist: bool,
    read: impl FnOnce(&Frontend) -> StorageResult<Option<T>> + Clone + Send + 'static,
) -> ApiResult<Option<T>> {
    api.check_capability(Capability::ReadHistory)?;
    let frontend = api.core.frontend.clone();
    let read = move || {
        // A repair can end between the two calls.
        let was_repairing = may_exist && frontend.is_repairing_history();
        Ok((read(&frontend)?, was_repairing))
    };
    let result = match is_archived {
        true => api.history.run_query(read).await?,
        false => api.run_read(cost, |_| Ok(read()?)).await?,
    };
    match result {
        (None, true) => Err(ApiError::new(
            ErrorCode::NotReady,
            "this operator is still fetching or repairing its history",
        )),
        (record, _) => Ok(record),
    }
}

impl ProofSource for Api {
    fn get_feed(&self) -> &CheckpointFeed {
        &self.core.feed
    }

    fn get_serving_state(&self) -> ServingState {
        let (frontend, feed) = (&self.core.frontend, &self.core.feed);
        let state = frontend.get_serving_state(self.core.clock.get_now());
        // The driver updates the feed only after the core's poll has ended.
        if let Some(checkpoint) = frontend.get_latest_checkpoint()
            && feed.get_latest() != Some(checkpoint)
        {
            feed.publish_checkpoint(checkpoint);
        }
        state
    }

    fn get_time_ms(&self) -> u64 {
        self.core.clock.get_now().unix_ms
    }

    async fn read_checkpoint(&self, period: Period) -> ApiResult<Checkpoint> {
        if let Some(checkpoint) = self.core.frontend.get_recent_checkpoint(period) {
            return Ok(checkpoint);
        }
        let is_archived = self.core.frontend.get_log().is_period_archived(period);
        let read = read_log(self, 1, is_archived, true, move |frontend| {
            frontend.get_checkpoint(period)
        });
        if let Some(checkpoint) = read.await? {
            return Ok(checkpoint);
        }
        self.check_capability(Capability::ReadLatestCheckpoint)?;
        self.core.frontend.check_tracking(period)?;
        let first_height = self.core.frontend.get_log().get_first_height();
        if first_height > Height(1) {
            let first = read_block_digest(self, first_height).await?;
            let timestamp_ms = first.ok_or_else(build_unready_error)?.record.timestamp_ms;
            if period < Period::from_timestamp(timestamp_ms) {
                return Err(build_pruned_error());
            }
        }
        Err(build_unsigned_error(period))
    }

    async fn check_checkpoint(&self, period: Period) -> ApiResult<()> {
        self.read_checkpoint(period).await.map(drop)
    }

    async fn read_proof(
        &self,
        subject: ProofSubject,
        period: Period,
        format: Format,
    ) -> ApiResult<Bytes> {
        if matches!(
            subject,
            ProofSubject::Receipt(_) | ProofSubject::Receipts(_) | ProofSubject::Batch(_)
        ) {
            self.core.frontend.check_lag()?;
        }
        let follows_write = claim_writer_proof(self, &subject);
        charge_proof_read(subject.get_proof_count(), follows_write).await?;
        match subject {
            ProofSubject::Receipt(id) => {
                self.encode_proof(period, format, move |ledger, checkpoint| {
                    ledger.prove_receipt(checkpoint, id)
                })
                .await
            }
            ProofSubject::Account(id) => {
                self.encode_proof(period, format, move |ledger, checkpoint| {
                    ledger.prove_account(checkpoint, id)
                })
                .await
            }
            ProofSubject::System(key) => {
                self.encode_proof(period, format, move |ledger, checkpoint| {
                    ledger.prove_system_record(checkpoint, key)
                })
                .await
            }
            ProofSubject::Site(id) => {
                self.encode_proof(period, format, move |ledger, checkpoint| {
                    ledger.prove_site(checkpoint, id)
                })
                .await
            }
            ProofSubject::Receipts(ids) => {
                self.encode_proof(period, format, move |ledger, checkpoint| {
                    prove_receipts(ledger, checkpoint, &ids)
                })
                .await
            }
            ProofSubject::Serials(site, serials) => {
                let ids = self.run_read(0, move |api| {
                    find_issued_receipts(api, site, serials, period)
                });
                let ids = ids.await?;
                self.encode_proof(period, format, move |ledger, checkpoint| {
                    prove_receipts(ledger, checkpoint, &ids)
                })
                .await
            }
            ProofSubject::Batch(ids) => {
                self.encode_proof(period, format, move |ledger, checkpoint| {
                    prove_batch(ledger, checkpoint, &ids)
                })
                .await
            }
            ProofSubject::Portfolio(id, page) => list_portfolio(self, id, page, period)
                .await
                .map(encode_json),
            ProofSubject::Request(id) => prove_request(self, id, period).await.map(encode_json),
            ProofSubject::Title(id, query) => {
                prove_title(self, id, query, period).await.map(encode_json)
            }
        }
    }
}

impl ApiState {
    /// Encodes what `prove` returns for the checkpoint of `period`.
    async fn encode_proof<T: Serialize + borsh::BorshSerialize>(
        self: &Api,
        period: Period,
        format: Format,
        prove: impl FnOnce(&LedgerReader, &Checkpoint) -> LedgerResult<T> + Send + 'static,
    ) -> ApiResult<Bytes> {
        self.run_read(0, move |api| {
            Ok(format.encode_value(&api.core.frontend.read_proof(Some(period), prove)?))
        })
        .await
    }
}

fn prove_receipts(
    ledger: &LedgerReader,
    checkpoint: &Checkpoint,
    ids: &[ReceiptId],
) -> LedgerResult<ProofsResponse> {
    let proofs = ids.iter().map(|id| ledger.prove_receipt(checkpoint, *id));
    Ok(ProofsResponse {
        proofs: proofs.collect::<Result<_, _>>()?,
    })
}

/// Applies `RecentWrites::claim_proof` to the first receipt of `subject`.
async fn claim_writer_proof(api: &Api, subject: &ProofSubject) -> bool {
    match subject {
        ProofSubject::Receipt(id) => api.claim_writer_proof(*id).await,
        ProofSubject::Receipts(ids) if !ids.is_empty() => api.claim_writer_proof(ids[0]).await,
        _ => false,
    }
}

/// Returns the ids of `serials` in the state of `period`.
fn find_issued_receipts(
    api: &ApiState,
    site: SiteId,
    serials: SerialRange,
    period: Period,
) -> ApiResult<Vec<ReceiptId>> {
    let ids = (api.core.frontend).read_proof(Some(period), |ledger, checkpoint| {
        let receipt_count = ledger.find_summary(checkpoint)?.receipts.size;
        let count = serials.count as usize;
        let mut ids = ledger.find_issued_receipts(site, serials.first_serial, count)?;
        ids.retain(|id| id.0 < receipt_count);
        Ok(ids)
    })?;
    check_serials(&ids, site, serials, Some(period))?;
    Ok(ids)
}

/// Fails unless `ids`, which are those of `period` or else of the latest state, cover all `serials`.
pub fn check_serials(
    ids: &[ReceiptId],
    site: SiteId,
    serials: SerialRange,
    period: Option<Period>,
) -> ApiResult<()> {
    if ids.len() < serials.count as usize {
        let serial = serials.first_serial + ids.len() as u64;
        let bound = period.map_or(String::new(), |period| format!(" up to period {period}"));
        let message = format!("site {site} has not issued serial {serial}{bound}");
        return Err(ApiError::new(ErrorCode::NotFound, message));
    }
    Ok(())
}

pub fn build_unproved_response(value: impl Serialize) -> Response {
    (NO_STORE, Json(value)).into_response()
}

/// Answers with the latest record that `read` finds, or with an error that names it `description`.
async fn read_record<T: Serialize + Send + 'static>(
    api: &Api,
    description: String,
    read: impl FnOnce(&LedgerReader) -> LedgerResult<Option<T>> + Send + 'static,
) -> ApiResult<Response> {
    api.wait_for_recent_block(MAX_RECORD_AGE_MS).await?;
    let record = api
        .run_read(0, |api| {
            Ok(read(&api.get_ledger()?).map_err(ReadError::from)?)
        })
        .await?;
    record
        .map(build_unproved_response)
        .ok_or_else(|| ApiError::new(ErrorCode::NotFound, format!("{description} does not exist")))
}

pub async fn get_receipt(State(api): State<Api>, Path(id): Path<ReceiptId>) -> ApiResult<Response> {
    api.wait_for_recent_block(MAX_RECORD_AGE_MS).await?;
    charge_read(0).await?;
    // Every write begins with this read, which costs less than waking a thread of the pool.
    if let Some(receipt) = api.get_ledger()?.try_get_receipt(id) {
        return Ok(build_unproved_response(receipt));
    }
    read_record(&api, format!("receipt {id}"), move |ledger| {
        ledger.get_receipt(id)
    })
    .await
}

pub async fn get_account(State(api): State<Api>, Path(id): Path<AccountId>) -> ApiResult<Response> {
    read_record(&api, format!("account {id}"), move |ledger| {
        Ok(ledger.get_account(id))
    })
    .await
}

pub async fn get_site(State(api): State<Api>, Path(id): Path<SiteId>) -> ApiResult<Response> {
    read_record(&api, format!("site {id}"), move |ledger| {
        Ok(ledger.get_site(id))
    })
    .await
}

pub async fn get_receipts(State(api): State<Api>, body: Body) -> ApiResult<Response> {
    let (format, ReceiptsRequest { receipts }) = (body.format, body.parse_value()?);
    drop(body);
    check_count("receipts", receipts.len(), MAX_READ_RECEIPTS)?;
    reserve_call_memory(receipts.capacity() * size_of::<ReceiptId>())?;
    api.wait_for_recent_block(MAX_RECORD_AGE_MS).await?;
    api.run_read(receipts.len() / RECORDS_PER_PROOF, move |api| {
        let receipts = (api.get_ledger()?.get_receipts(&receipts)).map_err(ReadError::from)?;
        Ok(format.build_response(&ReceiptsResponse { receipts }))
    })
    .await
}

fn build_pruned_error() -> ApiError {
    let message = "this operator does not keep that part of the history";
    ApiError::new(ErrorCode::PeriodExpired, message)
}

async fn read_block_digest(api: &Api, height: Height) -> ApiResult<Option<BlockDigest>> {
    let recent = api.core.frontend.get_recent_block_digest(height);
    let is_archived = recent.is_none() && api.core.frontend.get_log().is_height_archived(height);
    let cost = recent.map_or(OLD_BLOCK_COST, |_| 0);
    let may_exist = (Height(1)..=api.core.frontend.get_status().height).contains(&height);
    read_log(api, cost, is_archived, may_exist, move |frontend| {
        frontend.get_block_digest(height)
    })
    .await
}

pub async fn get_block(State(api): State<Api>, Path(height): Path<Height>) -> ApiResult<Response> {
    // An operator can catch up during the read.
    let freshness = (api.check_capability(Capability::ReadLatestCheckpoint))
        .and(api.check_capability(Capability::ReadState));
    let Some(digest) = read_block_digest(&api, height).await? else {
        freshness?;
        let first_height = api.core.frontend.get_log().get_first_height();
        if (Height(1)..first_height).contains(&height) {
            return Err(build_pruned_error());
        }
        let message = format!("this operator has no block at height {height}");
        return Err(ApiError::new(ErrorCode::NotFound, message));
    };
    Ok(build_unproved_response(BlockResponse {
        height,
        state_root: digest.state_root,
        digest,
    }))
}

pub fn read_governance(api: &ApiState) -> ApiResult<Arc<Governance>> {
    let governance = api.core.frontend.get_governance();
    let governance = governance.ok_or_else(build_unready_error)?;
    // Founders inspect the genesis state while they wait for a quorum.
    if governance.get_group_key().is_some() {
        api.check_capability(Capability::ReadGovernance)?;
    }
    Ok(governance)
}

pub async fn get_info(State(api): State<Api>) -> ApiResult<Response> {
    let governance = read_governance(&api)?;
    let describe_member = |member: &OperatorIdentity| RegistryOperator {
        api_url: member.api_url.clone(),
        id: Some(member.id),
        ..RegistryOperator::default()
    };
    let mut test_state = api.genesis.test_state;
    let active_receipt_count =
        (test_state.as_mut()).and_then(|state| state.active_receipt_count.take());
    Ok(build_unproved_response(InfoResponse {
        format_version: FORMAT_VERSION,
        name: api.genesis.name.clone(),
        registry_id: api.registry_id,
        group_public_key: governance.get_group_key(),
        test_state,
        active_receipt_count,
        operators: governance
            .get_committee()
            .members
            .iter()
            .map(describe_member)
            .collect(),
    }))
}

pub async fn get_governance(
    State(api): State<Api>,
    Query(query): Query<GovernanceQuery>,
) -> ApiResult<Response> {
    api.run_read(GOVERNANCE_QUERY_COST, move |api| {
        Ok(build_unproved_response(
            read_governance(api)?.build_summary_with(query.proposal),
        ))
    })
    .await
}

pub async fn check_proposal(State(api): State<Api>, body: Body) -> ApiResult<Response> {
    api.run_read(GOVERNANCE_QUERY_COST, move |api| {
        let now_ms = api.core.clock.get_now().unix_ms;
        let result = read_governance(api)?.check_proposal(now_ms, &body.parse_json()?);
        let refusal = result.err().map(|error| error.to_string());
        Ok(build_unproved_response(ProposalCheck { refusal }))
    })
    .await
}

pub async fn get_status(State(api): State<Api>) -> Response {
    charge_call().await;
    let now = api.core.clock.get_now();
    let (status, unix_ms) = (api.core.frontend.compute_current_status(now), now.unix_ms);
    build_unproved_response(TimedStatus { status, unix_ms })
}

/// The response of `GET /v1/status`.
#[derive(Debug, Serialize)]
struct TimedStatus {
    #[serde(flatten)]
    status: Arc<Status>,
    /// The operator's clock.
    unix_ms: u64,
}
