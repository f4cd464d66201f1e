//! Listings of receipts, and queries of the history.
//!
//! The answer to a query that names a period or a last height has the same bytes at every operator
//! that gives one, so that a client can require several of them to agree on its digest. Any other
//! answer includes every request that was acknowledged before the call, or for a later page of
//! receipts `MAX_RECORD_AGE_MS` before it.

use axum::{
    Router,
    extract::State,
    response::{IntoResponse, Response},
    routing::get,
};
use serde::Serialize;
use tokio::time::{Duration, Instant, sleep_until};
use vidalia_history::{HistoryError, HistoryResult, read_changes};
use vidalia_ledger::{LedgerReader, LedgerResult};
use vidalia_replica::{Capability, ReadError};
use vidalia_types::{
    AccountId, Checkpoint, Height, Period, Receipt, ReceiptId, RequestId, SiteId,
    api::{ErrorCode, MAX_PROOF_RECEIPTS, ProofQuery, ReceiptsRequest, WaitQuery},
    hash_parts,
    queries::{
        AnswerDigest, ChangeFilter, ChangePage, CursorPeriodQuery, DatedPage, DealInterval,
        DealValidity, DigestQuery, HeightRange, MAX_PAGE_RECEIPTS, PageQuery, ReceiptPage,
        SerialRange, get_cursor_height, get_first_cursor,
    },
    signed_history::{CommitteeQuery, HISTORY_NAMESPACE, SignedHistory, build_history_message},
};

use super::{
    errors::build_unready_error,
    reads::{GOVERNANCE_QUERY_COST, build_unproved_response, check_serials},
    state::{Api, MAX_RECORD_AGE_MS, RECORDS_PER_PROOF},
};
use crate::http::{
    ApiError, ApiResult, Format, NO_STORE, Path, Query, check_count, limit_wait, select_period,
};

/// A listing at a checkpoint scans the changes since, which costs about as much as this many proofs.
const CHANGE_SCAN_COST: usize = 16;
/// The interval at which a long poll looks for a change.
const CHANGE_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub fn build_query_routes() -> Router<Api> {
    Router::new()
        .route("/v1/accounts/{id}/receipts", get(list_holdings))
        .route("/v1/sites/{id}/receipts", get(list_site_receipts))
        .route("/v1/sites/{id}/serials", get(list_issued_receipts))
        .route("/v1/sites/suspended", get(list_suspended_sites))
        .route("/v1/deals/validity", get(get_deal_validity))
        .route("/v1/sites/{id}/quota", get(get_site_quota))
        .route("/v1/receipts/{id}/history", get(get_receipt_history))
        .route("/v1/requests/{id}/history", get(get_request_history))
        .route("/v1/committee/proof", get(get_committee_proof))
        .route("/v1/changes", get(list_changes))
}

/// The parameters of a listing of receipts.
type ListingQuery = (Query<PageQuery>, Query<ProofQuery>, Query<DigestQuery>);
/// The parameters of a listing of changes.
type ChangesQuery = (
    Query<PageQuery>,
    Query<CursorPeriodQuery>,
    Query<HeightRange>,
    Query<DigestQuery>,
    Query<WaitQuery>,
);

pub(super) fn build_answer(value: &impl Serialize, query: DigestQuery) -> Response {
    let body = serde_json::to_vec(value).expect("every answer has a JSON form");
    if query.digest {
        let digest = hash_parts(&[&body]);
        return build_unproved_response(AnswerDigest { digest });
    }
    (NO_STORE, Format::Json.get_header(), body).into_response()
}

/// Answers with the page that `list` returns for a checkpoint or the latest state, a first id and a
/// limit.
async fn read_receipt_page(
    api: &Api,
    (Query(page), Query(selector), Query(digest)): ListingQuery,
    list: impl FnOnce(
        &LedgerReader,
        Option<&Checkpoint>,
        ReceiptId,
        usize,
    ) -> LedgerResult<Vec<Receipt>>
    + Send
    + 'static,
) -> ApiResult<Response> {
    let (first, limit) = (
        ReceiptId(page.cursor.unwrap_or(0)),
        page.get_limit(MAX_PAGE_RECEIPTS),
    );
    let period =
        if selector.period.or(selector.min_period).is_some() || selector.max_age_ms.is_some() {
            Some(select_period(api, selector).await?)
        } else {
            // The first page has waited, and this operator's state only advances.
            let max_age_ms = if first.0 == 0 { 0 } else { MAX_RECORD_AGE_MS };
            api.wait_for_recent_block(max_age_ms).await?;
            None
        };
    let cost = limit.div_ceil(RECORDS_PER_PROOF) + period.map_or(0, |_| CHANGE_SCAN_COST);
    api.run_read(cost, move |api| {
        let receipts = match period {
            Some(_) => (api.core.frontend).read_proof(period, |ledger, checkpoint| {
                list(ledger, Some(checkpoint), first, limit)
            })?,
            None => list(&api.get_ledger()?, None, first, limit).map_err(ReadError::from)?,
        };
        let next_cursor = receipts.get(limit - 1).map(|last| last.id.get_next().0);
        Ok(build_answer(
            &ReceiptPage {
                receipts,
                next_cursor,
            },
            digest,
        ))
    })
    .await
}

async fn get_site_quota(
    State(api): State<Api>,
    Path(id): Path<SiteId>,
    Query(digest): Query<DigestQuery>,
) -> ApiResult<Response> {
    api.wait_for_recent_block(0).await?;
    api.run_read(CHANGE_SCAN_COST, move |api| {
        let quota = api.get_ledger()?.get_site_quota(id);
        Ok(build_answer(&quota.map_err(ReadError::from)?, digest))
    })
    .await
}

async fn list_suspended_sites(
    State(api): State<Api>,
    Query(selector): Query<ProofQuery>,
) -> ApiResult<Response> {
    let period = select_period(&api, selector).await?;
    api.run_read(CHANGE_SCAN_COST, move |api| {
        let sites =
            (api.core.frontend).read_proof(Some(period), LedgerReader::list_suspended_sites)?;
        Ok(build_unproved_response(sites))
    })
    .await
}

async fn get_deal_validity(
    State(api): State<Api>,
    Query(interval): Query<DealInterval>,
    Query(selector): Query<ProofQuery>,
) -> ApiResult<Response> {
    let period = select_period(&api, selector).await?;
    api.run_read(1, move |api| {
        let is_void = (api.core.frontend).read_proof(Some(period), |ledger, checkpoint| {
            ledger.is_deal_void(checkpoint, interval.valid_from_ms..interval.deadline_ms)
        })?;
        Ok(build_unproved_response(DealValidity { is_void }))
    })
    .await
}

async fn list_holdings(
    State(api): State<Api>,
    Path(id): Path<AccountId>,
    query: ListingQuery,
) -> ApiResult<Response> {
    api.holdings.wait_until_ready().await?;
    read_receipt_page(
        &api,
        query,
        move |ledger, checkpoint, first, limit| match checkpoint {
            Some(checkpoint) => ledger.list_holdings_at(checkpoint, id, first, limit),
            None => ledger.list_holdings(id, first, limit),
        },
    )
    .await
}

async fn list_site_receipts(
    State(api): State<Api>,
    Path(id): Path<SiteId>,
    query: ListingQuery,
) -> ApiResult<Response> {
    read_receipt_page(
        &api,
        query,
        move |ledger, checkpoint, first, limit| match checkpoint {
            Some(checkpoint) => ledger.list_site_receipts_at(checkpoint, id, first, limit),
            None => ledger.list_site_receipts(id, first, limit),
        },
    )
    .await
}

async fn list_issued_receipts(
    State(api): State<Api>,
    Path(site): Path<SiteId>,
    Query(serials): Query<SerialRange>,
    Query(selector): Query<ProofQuery>,
) -> ApiResult<Response> {
    let count = serials.count as usize;
    check_count("serials", count, MAX_PROOF_RECEIPTS)?;
    select_period(&api, selector).await?;
    let find_ids = || {
        api.run_read(count.div_ceil(RECORDS_PER_PROOF), move |api| {
            let ledger = (api.core.frontend.get_ledger()).ok_or_else(build_unready_error)?;
            let ids = ledger.find_issued_receipts(site, serials.first_serial, count);
            Ok(ids.map_err(ReadError::from)?)
        })
    };
    // The id of a serial never changes, so only its absence needs a recent state.
    let mut receipts = find_ids().await?;
    if receipts.len() < count {
        api.wait_for_recent_block(0).await?;
        receipts = find_ids().await?;
    }
    check_serials(&receipts, site, serials, None)?;
    Ok(build_unproved_response(ReceiptsRequest { receipts }))
}

/// Refuses a `cursor` that follows a lost state of `period`, because it would skip new changes. Without
/// a `period`, any cursor above the base of a restart may.
fn check_cursor(api: &Api, cursor: u64, period: Option<Period>) -> ApiResult<()> {
    let Some(governance) = api.core.frontend.get_governance() else {
        return Ok(());
    };
    let (exclusions, height) = (
        governance.get_exclusions(),
        get_cursor_height(cursor.saturating_sub(1)),
    );
    let restart = exclusions.0.iter().find(|restart| restart.height <= height);
    match (period, restart) {
        (Some(period), _) if exclusions.is_lost_state(height, period) => {
            let message = format!(
                "cursor {cursor} of period {period} follows blocks that a restart has declared lost; reload your records and take a new cursor"
            );
            // Not `MalformedRequest`, after which clients of release 0.2.0 omit the period.
            Err(ApiError::new(ErrorCode::NotFound, message))
        }
        (None, Some(restart)) => Err(ApiError::from_malformed(format!(
            "cursor {cursor} has no cursor_period, and the restart at height {} may have declared lost the blocks that it follows; reload your records, and store each new cursor with its cursor_period",
            restart.height
        ))),
        _ => Ok(()),
    }
}

/// Answers with the page that `read` returns for a cursor, a limit and a last height. Without a last
/// height, it waits up to `wait_ms` for a change.
async fn read_change_page(
    api: &Api,
    (
        Query(mut query),
        Query(CursorPeriodQuery { cursor_period }),
        Query(range),
        Query(digest),
        Query(wait),
    ): ChangesQuery,
    read: impl FnOnce(PageQuery, Option<Height>) -> HistoryResult<ChangePage> + Clone + Send + 'static,
) -> ApiResult<Response> {
    let (mut deadline, mut min_timestamp_ms) = (Instant::now(), 0);
    if range.last_height.is_none() {
        deadline += limit_wait(wait.wait_ms);
        min_timestamp_ms = api.compute_min_timestamp_ms(0);
        api.check_capability(Capability::ReadState)?;
    }
    let cursor = query.cursor.unwrap_or(0);
    check_cursor(api, cursor, cursor_period)?;
    query.cursor = query.cursor.or(range.from_height.map(get_first_cursor));
    loop {
        api.check_capability(Capability::ReadHistory)?;
        let ledger = api
            .core
            .frontend
            .get_ledger()
            .ok_or_else(build_unready_error)?;
        let (read, is_last_attempt) = (read.clone(), Instant::now() >= deadline);
        let is_current = api.core.frontend.get_executed_timestamp_ms() >= min_timestamp_ms;
        let executed_height = api.core.frontend.get_executed_height();
        let frontend = api.core.frontend.clone();
        let read_answer = move || {
            let mut page = read(query, range.last_height)?;
            // Only a page that reaches the end of the history claims to be current.
            if range.last_height.is_none() && !page.has_more {
                if !is_current {
                    return Ok((None, query.cursor));
                }
                // Execution runs ahead of the log.
                if get_cursor_height(page.next_cursor) <= executed_height {
                    return Err(HistoryError::Behind(executed_height));
                }
            }
            add_receipt_fields(&ledger, &mut page)?;
            if range.last_height.is_some() {
                // Where an operator's own history starts must not affect the digest.
                page.first_height = get_cursor_height(query.cursor.unwrap_or(0)).max(Height(1));
            }
            let is_final = is_last_attempt || page.has_more || !page.changes.is_empty();
            let period = Period::from_timestamp(frontend.get_executed_timestamp_ms());
            let (next_cursor, cursor_period) = (
                page.next_cursor,
                range.last_height.is_none().then_some(period),
            );
            let page = DatedPage {
                page,
                cursor_period,
            };
            Ok((
                is_final.then(|| build_answer(&page, digest)),
                Some(next_cursor),
            ))
        };
        let result = api.history.run_query(read_answer).await;
        // The query may have waited for the restart block.
        check_cursor(api, cursor, cursor_period)?;
        match result? {
            (Some(answer), _) => return Ok(answer),
            (None, next_cursor) => query.cursor = next_cursor,
        }
        if is_current {
            sleep_until(deadline.min(Instant::now() + CHANGE_POLL_INTERVAL)).await;
        } else {
            api.wait_for_block(min_timestamp_ms).await?;
        }
    }
}

fn add_receipt_fields(ledger: &LedgerReader, page: &mut ChangePage) -> HistoryResult<()> {
    for change in &mut page.changes {
        if let Some(id) = change.receipt {
            // A damaged file is being repaired, and another operator can answer meanwhile.
            let receipt = (ledger.get_receipt(id).ok().flatten())
                .ok_or(HistoryError::Behind(change.height))?;
            change.set_receipt_fields(&receipt);
        }
    }
    Ok(())
}

async fn get_receipt_history(
    State(api): State<Api>,
    Path(id): Path<ReceiptId>,
    query: ChangesQuery,
) -> ApiResult<Response> {
    let index = api.history.get_index()?;
    // A receipt exists for ever, so only its absence needs a recent state.
    let has_receipt = || {
        api.run_read(0, move |api| {
            let ledger = (api.core.frontend.get_ledger()).ok_or_else(build_unready_error)?;
            Ok(ledger.has_receipt(id))
        })
    };
    if !has_receipt().await? {
        api.wait_for_recent_block(0).await?;
        if !has_receipt().await? {
            return Err(ApiError::new(
                ErrorCode::NotFound,
                format!("receipt {id} does not exist"),
            ));
        }
    }
    let read = move |query, last_height| index.read_receipt_changes(id, query, last_height);
    read_change_page(&api, query, read).await
}

async fn get_request_history(
    State(api): State<Api>,
    Path(id): Path<RequestId>,
) -> ApiResult<Response> {
    let index = api.history.get_index()?;
    api.check_capability(Capability::ReadHistory)?;
    // The answer states the searched times, so it is also valid while nothing commits.
    api.core
        .frontend
        .get_ledger()
        .ok_or_else(build_unready_error)?;
    let (key, registry_id) = (api.identity_key.clone(), api.registry_id);
    let sign_history = move || {
        let history = index.find_request(&id)?;
        let message = build_history_message(&registry_id, &id, &history);
        Ok(build_unproved_response(SignedHistory {
            history,
            identity_key: key.get_public_key(),
            signature: key.sign(HISTORY_NAMESPACE, &message),
        }))
    };
    api.history.run_query(sign_history).await
}

/// Uses the latest checkpoint, whatever its age, so that requests can be looked up in a halt.
async fn get_committee_proof(
    State(api): State<Api>,
    Query(query): Query<CommitteeQuery>,
) -> ApiResult<Response> {
    api.check_capability(Capability::ReadHistory)?;
    let prove = match query.compact {
        Some(true) => LedgerReader::prove_members,
        _ => LedgerReader::prove_committee,
    };
    api.run_read(GOVERNANCE_QUERY_COST, move |api| {
        let proof = api.core.frontend.read_proof(None, prove)?;
        Ok(build_unproved_response(proof))
    })
    .await
}

async fn list_changes(
    State(api): State<Api>,
    Query(filter): Query<ChangeFilter>,
    query: ChangesQuery,
) -> ApiResult<Response> {
    // Each pledgee is one more lookup in the index.
    crate::http::charge_read(filter.released_by.len()).await?;
    let index = filter.account.and_then(|_| api.history.get_index().ok());
    let log = api.core.frontend.get_log();
    read_change_page(&api, query, move |query, last_height| match index {
        Some(index) => index.read_filtered_changes(filter, query, last_height),
        None => read_changes(&log, query, filter, last_height),
    })
    .await
}
