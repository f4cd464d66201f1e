//! The routes whose answers verify under the group key: checkpoints and proofs. The health check
//! says whether they are current.

use std::time::Duration;

use axum::{
    Json, Router,
    body::Bytes,
    extract::State,
    response::{IntoResponse, Response},
    routing::{MethodRouter, get, post},
};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};
use vidalia_replica::{Capability, ServingState};
use vidalia_types::{
    AccountId, Checkpoint, Period, ReceiptId, RequestId, SiteId, SystemKey,
    api::{ErrorCode, MAX_PROOF_RECEIPTS, ProofQuery, ReceiptsRequest, WaitQuery},
    limits::PROOF_PERIOD_COUNT,
    queries::{IdCursor, SerialRange, TitleQuery},
};

use super::{
    ApiError, ApiResult, Body, CACHE_FOREVER, CheckpointFeed, Format, NO_STORE, Path, Query,
    charge_call, check_count, limit_wait,
};

/// About the time in which a full read queue drains.
const OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(100);

/// What a route proves.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ProofSubject {
    Receipt(ReceiptId),
    Account(AccountId),
    Site(SiteId),
    System(SystemKey),
    /// The answer is a `ProofsResponse`.
    Receipts(Vec<ReceiptId>),
    /// The answer is a `ProofsResponse`.
    Serials(SiteId, SerialRange),
    /// The answer is a `BatchProof`.
    Batch(Vec<ReceiptId>),
    /// The answer is a `PortfolioListing`.
    Portfolio(AccountId, IdCursor),
    Request(RequestId),
    Title(ReceiptId, TitleQuery),
}

impl ProofSubject {
    /// The other subjects come from the body of a `POST`, which a cache does not compare.
    fn is_named_by_url(&self) -> bool {
        !matches!(self, Self::Receipts(_) | Self::Batch(_) | Self::Serials(..))
    }

    pub fn get_proof_count(&self) -> usize {
        match self {
            Self::Receipt(_) | Self::Account(_) | Self::Site(_) | Self::System(_) => 1,
            Self::Portfolio(..) | Self::Request(_) | Self::Title(..) => 1,
            Self::Receipts(ids) | Self::Batch(ids) => ids.len(),
            Self::Serials(_, serials) => serials.count as usize,
        }
    }
}

/// Where checkpoints and proofs come from: an operator's own state, or a mirror's cache.
pub trait ProofSource: Clone + Send + Sync + 'static {
    fn get_feed(&self) -> &CheckpointFeed;

    /// Returns the current state. Afterwards the feed holds the checkpoint on which it is based.
    fn get_serving_state(&self) -> ServingState;

    /// Returns the Unix time in milliseconds.
    fn get_time_ms(&self) -> u64;

    /// Returns the checkpoint of `period`, which is before the newest one.
    fn read_checkpoint(&self, period: Period)
    -> impl Future<Output = ApiResult<Checkpoint>> + Send;

    /// Fails like `read_checkpoint` if `period`, which is before the newest one, has no checkpoint
    /// here. A source that relays proofs also relays that error.
    fn check_checkpoint(&self, _period: Period) -> impl Future<Output = ApiResult<()>> + Send {
        std::future::ready(Ok(()))
    }

    /// Returns the checkpoint of `period` if it is signed although the feed has not reached it.
    fn find_missed_checkpoint(
        &self,
        _period: Period,
    ) -> impl Future<Output = Option<Checkpoint>> + Send {
        std::future::ready(None)
    }

    /// Returns the encoded proof of `subject` against the checkpoint of `period`, which is not
    /// after the newest signed one.
    fn read_proof(
        &self,
        subject: ProofSubject,
        period: Period,
        format: Format,
    ) -> impl Future<Output = ApiResult<Bytes>> + Send;
}

pub fn build_proof_routes<S: ProofSource>() -> Router<S> {
    let get_latest = async |State(source): State<S>| {
        charge_call().await;
        get_checked_feed(&source)?.build_latest_response()
    };
    let get_stream = async |State(source): State<S>| {
        get_checked_feed(&source).map(CheckpointFeed::build_stream_response)
    };
    Router::new()
        .route("/readyz", get(check_readiness::<S>))
        .route("/v1/checkpoints/latest", get(get_latest))
        .route("/v1/checkpoints/stream", get(get_stream))
        .route("/v1/checkpoints/{period}", get(get_checkpoint::<S>))
        .route(
            "/v1/receipts/{id}/proof",
            build_get_route(ProofSubject::Receipt),
        )
        .route(
            "/v1/accounts/{id}/proof",
            build_get_route(ProofSubject::Account),
        )
        .route(
            "/v1/accounts/{id}/authority",
            build_get_route(|id| ProofSubject::System(SystemKey::Authority(id))),
        )
        .route(
            "/v1/deals/{id}/proof",
            build_get_route(|id| ProofSubject::System(SystemKey::Deal(id))),
        )
        .route(
            "/v1/registrar",
            get(|State(source): State<S>, Query(query)| {
                let subject = ProofSubject::System(SystemKey::Registrar {});
                serve_proof(source, subject, query, Format::Json)
            }),
        )
        .route(
            "/v1/accounts/{id}/rekey",
            build_get_route(|id| ProofSubject::System(SystemKey::Rekey(id))),
        )
        .route(
            "/v1/receipts/{id}/hold",
            build_get_route(|id| ProofSubject::System(SystemKey::Hold(id))),
        )
        .route("/v1/sites/{id}/proof", build_get_route(ProofSubject::Site))
        .route("/v1/accounts/{id}/portfolio", get(list_portfolio::<S>))
        .route(
            "/v1/requests/{id}/proof",
            build_get_route(ProofSubject::Request),
        )
        .route("/v1/receipts/{id}/title", get(prove_title::<S>))
        .route("/v1/proofs", build_post_route(ProofSubject::Receipts))
        .route("/v1/proofs/batch", build_post_route(ProofSubject::Batch))
        .route("/v1/sites/{id}/proofs", post(prove_serials::<S>))
}

async fn check_readiness<S: ProofSource>(State(source): State<S>) -> ApiResult<Response> {
    source.get_serving_state().check_health()?;
    Ok((NO_STORE, "ready\n").into_response())
}

/// Returns the feed of `source` if it may name the newest checkpoint.
fn get_checked_feed(source: &impl ProofSource) -> ApiResult<&CheckpointFeed> {
    source
        .get_serving_state()
        .check_capability(Capability::ReadLatestCheckpoint)?;
    Ok(source.get_feed())
}

/// Returns the newest checkpoint once it has reached `period`. A `source` that may be behind
/// cannot tell that `period` is unsigned.
async fn wait_for_named_period(
    source: &impl ProofSource,
    period: Period,
    timeout: Duration,
) -> ApiResult<Checkpoint> {
    tokio::select! {
        biased;
        Ok(latest) = source.get_feed().wait_for_period(period, timeout) => Ok(latest),
        Some(checkpoint) = source.find_missed_checkpoint(period) => Ok(checkpoint),
        else => {
            source.get_serving_state().check_capability(Capability::PassHealthCheck)?;
            get_checked_feed(source)?.wait_for_period(period, Duration::ZERO).await
        }
    }
}

async fn get_checkpoint<S: ProofSource>(
    State(source): State<S>,
    Path(period): Path<Period>,
    Query(query): Query<WaitQuery>,
) -> ApiResult<Response> {
    let mut checkpoint = wait_for_named_period(&source, period, limit_wait(query.wait_ms)).await?;
    if checkpoint.period != period {
        checkpoint = source.read_checkpoint(period).await?;
    }
    Ok((CACHE_FOREVER, Json(checkpoint)).into_response())
}

fn build_get_route<S: ProofSource, Id: DeserializeOwned + Send + 'static>(
    build_subject: fn(Id) -> ProofSubject,
) -> MethodRouter<S> {
    get(move |State(source): State<S>, Path(id), Query(query)| {
        serve_proof(source, build_subject(id), query, Format::Json)
    })
}

fn build_post_route<S: ProofSource>(
    build_subject: fn(Vec<ReceiptId>) -> ProofSubject,
) -> MethodRouter<S> {
    post(
        async move |State(source): State<S>, Query(query), body: Body| {
            let (format, ReceiptsRequest { receipts }) = (body.format, body.parse_value()?);
            drop(body);
            serve_proof(source, build_subject(receipts), query, format).await
        },
    )
}

async fn list_portfolio<S: ProofSource>(
    State(source): State<S>,
    Path(id): Path<AccountId>,
    Query(page): Query<IdCursor>,
    Query(query): Query<ProofQuery>,
) -> ApiResult<Response> {
    serve_proof(
        source,
        ProofSubject::Portfolio(id, page),
        query,
        Format::Json,
    )
    .await
}

async fn prove_title<S: ProofSource>(
    State(source): State<S>,
    Path(id): Path<ReceiptId>,
    Query(page): Query<TitleQuery>,
    Query(query): Query<ProofQuery>,
) -> ApiResult<Response> {
    serve_proof(source, ProofSubject::Title(id, page), query, Format::Json).await
}

async fn prove_serials<S: ProofSource>(
    State(source): State<S>,
    Path(site): Path<SiteId>,
    Query(query): Query<ProofQuery>,
    body: Body,
) -> ApiResult<Response> {
    let (format, serials) = (body.format, body.parse_value()?);
    drop(body);
    serve_proof(source, ProofSubject::Serials(site, serials), query, format).await
}

async fn serve_proof(
    source: impl ProofSource,
    subject: ProofSubject,
    query: ProofQuery,
    format: Format,
) -> ApiResult<Response> {
    check_count("receipts", subject.get_proof_count(), MAX_PROOF_RECEIPTS)?;
    let deadline = Instant::now() + limit_wait(query.wait_ms);
    let period = select_period(&source, query).await?;
    // A checkpoint wakes all of its waiters at once, and they may outnumber the queue.
    let bytes = loop {
        match source.read_proof(subject.clone(), period, format).await {
            Err(ApiError(error))
                if error.code == ErrorCode::Overloaded
                    && Instant::now() + OVERLOAD_RETRY_DELAY < deadline =>
            {
                sleep(OVERLOAD_RETRY_DELAY).await
            }
            result => break result?,
        }
    };
    let is_immutable = query.period.is_some() && subject.is_named_by_url();
    let cache_header = if is_immutable {
        CACHE_FOREVER
    } else {
        NO_STORE
    };
    Ok((cache_header, format.get_header(), bytes).into_response())
}

/// Waits for the checkpoint that `query` selects, and returns its period.
pub async fn select_period(source: &impl ProofSource, query: ProofQuery) -> ApiResult<Period> {
    if query.period.is_some() && (query.min_period.is_some() || query.max_age_ms.is_some()) {
        return Err(ApiError::from_malformed(
            "period excludes min_period and max_age_ms",
        ));
    }
    let timeout = limit_wait(query.wait_ms);
    let Some(period) = query.period else {
        let current = (query.max_age_ms).map(|age_ms| {
            Period::bound_committed_blocks(source.get_time_ms().saturating_sub(age_ms))
        });
        let min_period = query.min_period.max(current).unwrap_or_default();
        return wait_for_current_period(source, min_period, Instant::now() + timeout).await;
    };
    let latest = wait_for_named_period(source, period, timeout).await?;
    if latest.period.0 - period.0 >= PROOF_PERIOD_COUNT {
        let message = format!(
            "period {period} is not one of the last {PROOF_PERIOD_COUNT}, which end at {}",
            latest.period
        );
        return Err(ApiError::new(ErrorCode::PeriodExpired, message));
    }
    if period < latest.period {
        source.check_checkpoint(period).await?;
    }
    Ok(period)
}

/// Returns the newest period once it is at least `min_period` and no later one is overdue.
async fn wait_for_current_period(
    source: &impl ProofSource,
    mut min_period: Period,
    deadline: Instant,
) -> ApiResult<Period> {
    // A recovery can outlast any wait, and the client should ask another operator at once.
    source
        .get_serving_state()
        .check_capability(Capability::ReadGovernance)?;
    loop {
        let timeout = deadline.saturating_duration_since(Instant::now());
        let latest = source.get_feed().wait_for_period(min_period, timeout).await;
        match (
            source
                .get_serving_state()
                .check_capability(Capability::ProveLatest),
            latest,
        ) {
            (Ok(()), _) => {
                // The feed is read after the check, so that it is at least as new as what was checked.
                let latest = source
                    .get_feed()
                    .wait_for_period(min_period, Duration::ZERO);
                return Ok(latest.await?.period);
            }
            (Err(restriction), Err(_)) => return Err(restriction.into()),
            (Err(_), Ok(latest)) => min_period = latest.period.get_next(),
        }
    }
}

#[cfg(test)]
mod tests;
