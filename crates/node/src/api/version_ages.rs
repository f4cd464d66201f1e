//! The time for which this operator has had the latest version of a receipt.

use axum::{extract::State, response::Response};
use vidalia_ledger::VersionHeight;
use vidalia_replica::ReadError;
use vidalia_types::{
    ReceiptId,
    api::ReceiptsRequest,
    signed_answer::{AgesResponse, MAX_AGE_RECEIPTS, VersionAge},
};

use super::{
    reads::build_unproved_response,
    state::{Api, ApiState},
};
use crate::http::{ApiResult, Body, check_count, reserve_call_memory};

/// Lookups that cost about as much as one proof.
const AGES_PER_PROOF: usize = 4;

pub async fn get_version_ages(State(api): State<Api>, body: Body) -> ApiResult<Response> {
    let ReceiptsRequest { receipts } = body.parse_json()?;
    drop(body);
    check_count("receipts", receipts.len(), MAX_AGE_RECEIPTS)?;
    reserve_call_memory(receipts.capacity() * size_of::<ReceiptId>())?;
    api.run_read(receipts.len() / AGES_PER_PROOF, move |api| {
        let ledger = api.get_ledger()?;
        let changes = (receipts.iter().map(|id| ledger.find_version_height(*id)))
            .collect::<Result<Vec<_>, _>>()
            .map_err(ReadError::from)?;
        // The client counts the time from this reading on as the delay of the response.
        let now_ms = api.core.clock.get_now().monotonic_ms;
        let get_age = |change| api.compute_version_age(change, now_ms);
        let ages = Vec::from_iter(changes.into_iter().map(|change| change.map(get_age)));
        Ok(build_unproved_response(AgesResponse { ages }))
    })
    .await
}

impl ApiState {
    fn compute_version_age(&self, change: VersionHeight, now_ms: u64) -> VersionAge {
        // The ledger runs ahead of the core, which has then released no share for that block.
        let execution = self.core.frontend.find_execution_time(change.height);
        VersionAge {
            version: change.version,
            // Both times are rounded down.
            age_ms: execution.map_or(0, |time| now_ms.saturating_sub(time.monotonic_ms + 1)),
            // An earlier process may have executed a block from before the start.
            is_exact: change.is_exact
                && execution.is_none_or(|time| {
                    time.height == change.height && time.timestamp_ms > self.started_at_ms
                }),
        }
    }
}
