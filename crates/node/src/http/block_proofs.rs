//! The routes of block proofs, which an operator and a mirror share.

use std::convert::Infallible;

use axum::{
    Extension, Json, Router,
    extract::State,
    response::{IntoResponse, Response},
    routing::{get, post},
};
use futures_util::FutureExt;
use tokio::time::Instant;
use vidalia_replica::BlockSelector;
use vidalia_types::{
    ReceiptId,
    api::{
        BlockProofQuery, DEFAULT_SUBMIT_WAIT_MS, ErrorCode, MAX_PROOF_RECEIPTS, ReceiptsRequest,
    },
};
use vidalia_verify::BlockProof;

use super::{
    ApiError, ApiResult, Body, DeferredBody, NO_PROXY_BUFFERING, NO_STORE, Path, Query,
    check_count, limit_wait,
};

/// Where block proofs come from: an operator's own state, or the operators behind a mirror.
pub trait BlockProofSource: Clone + Send + Sync + 'static {
    /// Admits a read of `ids`, and returns the wait for its proof, which ends by `deadline`.
    fn start_block_read(
        self,
        ids: Vec<ReceiptId>,
        selector: BlockSelector,
        deadline: Instant,
    ) -> impl Future<
        Output = ApiResult<impl Future<Output = ApiResult<BlockProof>> + Send + 'static>,
    > + Send;
}

pub fn build_block_proof_routes<S: BlockProofSource>() -> Router<S> {
    Router::new()
        .route("/v1/receipts/{id}/block-proof", get(prove_receipt::<S>))
        .route("/v1/proofs/block", post(prove_receipts::<S>))
}

fn parse_query(query: BlockProofQuery) -> ApiResult<(BlockSelector, Instant)> {
    let selector = match (query.nonce, query.min_height) {
        (Some(_), Some(_)) => return Err(ApiError::from_malformed("nonce excludes min_height")),
        (Some(nonce), None) => BlockSelector::Nonce(nonce),
        (None, height) => BlockSelector::MinHeight(height.unwrap_or_default()),
    };
    let timeout = limit_wait(query.wait_ms.or(Some(DEFAULT_SUBMIT_WAIT_MS)));
    Ok((selector, Instant::now() + timeout))
}

async fn prove_receipt<S: BlockProofSource>(
    State(source): State<S>,
    Path(id): Path<ReceiptId>,
    Query(query): Query<BlockProofQuery>,
) -> ApiResult<Response> {
    let (selector, deadline) = parse_query(query)?;
    let read = source.start_block_read(vec![id], selector, deadline);
    let proof = read.await?.await?;
    if proof.pages.is_empty() {
        let message = format!("receipt {id} does not exist");
        return Err(ApiError::new(ErrorCode::NotFound, message));
    }
    Ok((NO_STORE, Json(proof)).into_response())
}

async fn prove_receipts<S: BlockProofSource>(
    State(source): State<S>,
    Query(query): Query<BlockProofQuery>,
    body: Body,
) -> ApiResult<Response> {
    let (format, ReceiptsRequest { receipts }) = (body.format, body.parse_value()?);
    drop(body);
    check_count("receipts", receipts.len(), MAX_PROOF_RECEIPTS)?;
    let (selector, deadline) = parse_query(query)?;
    let wait = (source.start_block_read(receipts, selector, deadline)).await?;
    if query.nonce.is_none() {
        return Ok((NO_STORE, format.build_response(&Some(wait.await?))).into_response());
    }
    // A nonce takes as long as a write, so the head leaves at once: it shows that this server is alive.
    let build_body = wait.map(move |proof| Ok::<_, Infallible>(format.encode_value(&proof.ok())));
    let body = axum::body::Body::from_stream(build_body.into_stream());
    let headers = (NO_STORE, format.get_header(), NO_PROXY_BUFFERING);
    Ok((headers, Extension(DeferredBody), body).into_response())
}
