//! Listings of receipts, and queries of the history.

use axum::{Router, extract::State, response::Response, routing::get};
use vidalia_history::read_changes;
use vidalia_ledger::{LedgerReader, LedgerResult};
use vidalia_replica::ReadError;
use vidalia_types::{
    AccountId, Receipt, ReceiptId, RequestId, SiteId,
    api::ErrorCode,
    queries::{ChangeFilter, MAX_PAGE_RECEIPTS, PageQuery, ReceiptPage},
};

use super::{Api, RECORDS_PER_PROOF, reads::build_unproved_response};
use crate::http::{ApiError, ApiResult, Path, Query};

pub fn build_query_routes() -> Router<Api> {
    Router::new()
        .route("/v1/accounts/{id}/receipts", get(list_holdings))
        .route("/v1/sites/{id}/receipts", get(list_site_receipts))
        .route("/v1/receipts/{id}/history", get(get_receipt_history))
        .route("/v1/requests/{id}/history", get(get_request_history))
        .route("/v1/changes", get(list_changes))
}

/// Answers with the page that `list` returns for a first id and a limit.
async fn read_page(
    api: &Api,
    query: PageQuery,
    list: impl FnOnce(&LedgerReader, ReceiptId, usize) -> LedgerResult<Vec<Receipt>> + Send + 'static,
) -> ApiResult<Response> {
    let limit = query.get_limit(MAX_PAGE_RECEIPTS);
    api.run_read(limit.div_ceil(RECORDS_PER_PROOF), move |api| {
        let receipts = list(
            &api.get_ledger()?,
            ReceiptId(query.cursor.unwrap_or(0)),
            limit,
        )
        .map_err(ReadError::from)?;
        let next_cursor = receipts.get(limit - 1).map(|last| last.id.get_next().0);
        Ok(build_unproved_response(ReceiptPage {
            receipts,
            next_cursor,
        }))
    })
    .await
}

async fn list_holdings(
    State(api): State<Api>,
    Path(id): Path<AccountId>,
    Query(query): Query<PageQuery>,
) -> ApiResult<Response> {
    api.holdings.wait_until_ready().await?;
    read_page(&api, query, move |ledger, first, limit| {
        ledger.list_holdings(id, first, limit)
    })
    .await
}

async fn list_site_receipts(
    State(api): State<Api>,
    Path(id): Path<SiteId>,
    Query(query): Query<PageQuery>,
) -> ApiResult<Response> {
    read_page(&api, query, move |ledger, first, limit| {
        ledger.list_site_receipts(id, first, limit)
    })
    .await
}

async fn get_receipt_history(
    State(api): State<Api>,
    Path(id): Path<ReceiptId>,
    Query(query): Query<PageQuery>,
) -> ApiResult<Response> {
    let index = api.history.get_index()?;
    let receipt = api
        .run_read(0, move |api| Ok(api.get_ledger()?.get_receipt(id)))
        .await?;
    receipt.ok_or_else(|| {
        ApiError::new(ErrorCode::NotFound, format!("receipt {id} does not exist"))
    })?;
    api.history
        .run_query(move || {
            index
                .read_receipt_changes(id, query, None)
                .map(build_unproved_response)
        })
        .await
}

async fn get_request_history(
    State(api): State<Api>,
    Path(id): Path<RequestId>,
) -> ApiResult<Response> {
    let index = api.history.get_index()?;
    api.get_ledger()?;
    api.history
        .run_query(move || index.find_request(&id).map(build_unproved_response))
        .await
}

async fn list_changes(
    State(api): State<Api>,
    Query(query): Query<PageQuery>,
    Query(filter): Query<ChangeFilter>,
) -> ApiResult<Response> {
    api.get_ledger()?;
    if let Some(account) = filter.account
        && let Ok(index) = api.history.get_index()
    {
        let read = move || {
            index
                .read_account_changes(account, query, None)
                .map(build_unproved_response)
        };
        return api.history.run_query(read).await;
    }
    let log = api.core.frontend.get_log();
    api.history
        .run_query(move || read_changes(&log, query, filter, None).map(build_unproved_response))
        .await
}
