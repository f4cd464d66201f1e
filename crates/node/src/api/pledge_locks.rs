//! The pledges that an account had locked after a recent block.

use axum::{extract::State, response::Response};
use vidalia_types::{AccountId, PledgeLocksQuery, PledgeLocksResponse, api::ErrorCode};

use super::{
    reads::build_unproved_response,
    state::{Api, RECORDS_PER_PROOF},
};
use crate::http::{ApiError, ApiResult, Path, Query, charge_read};

pub async fn list_pledge_locks(
    State(api): State<Api>,
    Path(account): Path<AccountId>,
    Query(PledgeLocksQuery { height }): Query<PledgeLocksQuery>,
) -> ApiResult<Response> {
    api.wait_for_height(height).await?;
    let read = api.run_read(1, move |api| {
        (api.get_ledger()?.list_pledge_locks(account, height)).ok_or_else(|| {
            let message = format!("this operator does not keep the locks of height {height}");
            ApiError::new(ErrorCode::PeriodExpired, message)
        })
    });
    let locks = read.await?;
    let receipt_count: usize = locks.iter().map(|lock| lock.receipts.len()).sum();
    charge_read(receipt_count / RECORDS_PER_PROOF).await?;
    Ok(build_unproved_response(PledgeLocksResponse { locks }))
}
