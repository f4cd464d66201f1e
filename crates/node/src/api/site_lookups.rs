//! The reads of a site's book whose cost does not grow with its retired receipts.

use axum::{extract::State, response::Response};
use tokio::time::{Duration, Instant, sleep};
use vidalia_types::{
    ReceiptId, SiteId,
    api::{ErrorCode, ProofQuery},
    queries::{DigestQuery, IdCursor, IdPage, MAX_PAGE_IDS, NumberQuery},
};

use super::{queries::build_answer, reads::build_unproved_response, state::Api};
use crate::{
    http::{ApiError, ApiResult, Path, Query, reserve_call_memory, select_period},
    number_index::IndexError,
};

/// Scanned receipts, and entries of the number index, that cost about as much as one proof.
const RECEIPTS_PER_PROOF: usize = 16_384;
const ENTRIES_PER_PROOF: usize = 4_096;
/// The cost of the start of a lookup, in proofs.
const LOOKUP_COST: usize = 16;
/// How long, and at what interval, a lookup waits for terms that another operator has proved.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);
const CATCH_UP_INTERVAL: Duration = Duration::from_millis(10);

impl From<IndexError> for ApiError {
    fn from(error: IndexError) -> Self {
        match error {
            IndexError::Building => Self::new(ErrorCode::Disabled, error),
            IndexError::Behind(_) | IndexError::Ledger(_) | IndexError::Storage(_) => {
                Self::new(ErrorCode::NotReady, error)
            }
        }
    }
}

pub(super) async fn list_active_receipts(
    State(api): State<Api>,
    Path(site): Path<SiteId>,
    Query(IdCursor { cursor }): Query<IdCursor>,
    Query(selector): Query<ProofQuery>,
    Query(digest): Query<DigestQuery>,
) -> ApiResult<Response> {
    let period = select_period(&api, selector).await?;
    let (mut ids, mut next, mut cost) = (Vec::new(), Some(cursor.unwrap_or(ReceiptId(0))), 1);
    while let Some(first) = next.filter(|_| ids.len() < MAX_PAGE_IDS) {
        let missing_count = MAX_PAGE_IDS - ids.len();
        let scan = api.run_read(cost, move |api| {
            Ok(
                (api.core.frontend).read_proof(Some(period), |ledger, checkpoint| {
                    ledger.scan_active_receipts(checkpoint, site, first, missing_count)
                })?,
            )
        });
        let scan = scan.await?;
        reserve_call_memory(scan.ids.len() * size_of::<ReceiptId>())?;
        (next, cost) = (scan.next, scan.record_count.div_ceil(RECEIPTS_PER_PROOF));
        ids.extend(scan.ids);
    }
    let cost = cost + ids.len() / ENTRIES_PER_PROOF;
    (api.run_read(cost, move |_| Ok(build_answer(&IdPage::new(ids), digest)))).await
}

pub(super) async fn look_up_number(
    State(api): State<Api>,
    Path(site): Path<SiteId>,
    Query(query): Query<NumberQuery>,
) -> ApiResult<Response> {
    let deadline = Instant::now() + CATCH_UP_TIMEOUT;
    while api.get_ledger()?.get_terms_count() < query.terms_count && Instant::now() < deadline {
        sleep(CATCH_UP_INTERVAL).await;
    }
    let start = api.run_read(LOOKUP_COST, move |api| {
        Ok(api.numbers.start_lookup(&api.get_ledger()?, site, query)?)
    });
    let (mut lookup, mut entry_count) = (start.await?, 0_usize);
    loop {
        if let Some(matches) = lookup.get_matches() {
            return Ok(build_unproved_response(matches));
        }
        let step = api.run_read(entry_count.div_ceil(ENTRIES_PER_PROOF), move |api| {
            let entry_count = api.numbers.continue_lookup(&mut lookup)?;
            Ok((lookup, entry_count))
        });
        (lookup, entry_count) = step.await?;
    }
}
