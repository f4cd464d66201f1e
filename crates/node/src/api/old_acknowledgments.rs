//! Acknowledgments of requests whose results have left the ledger's window. The result and its
//! path come from the log, and the current committee signs the block on request.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use vidalia_history::{HistoryError, read_acknowledgment};
use vidalia_replica::Input;
use vidalia_types::{Height, RequestId, api::RequestStatus, queries::RequestHistory};

use super::state::Api;
use crate::http::{ApiError, ApiResult};

const SIGNATURE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the height of the block with the result of `id`, or `None` if no indexed block has it
/// and the index starts at the first block.
pub async fn find_result_height(api: &Api, id: RequestId) -> ApiResult<Option<Height>> {
    let index = (api.history.get_index()).map_err(|_| HistoryError::Pruned(Height(1)))?;
    let find_height = move || match index.find_request(&id)? {
        RequestHistory {
            result: None,
            first_timestamp_ms: 1..,
            ..
        } => Err(HistoryError::Pruned(Height(1))),
        history => Ok(history.result.map(|result| result.height)),
    };
    api.history.run_query(find_height).await
}

/// Returns the acknowledgment of `request_id`, which executed at `height`, or `Pending` if that
/// block is not signed by `deadline`.
pub async fn wait_for_old_acknowledgment(
    api: &Api,
    request_id: RequestId,
    height: Height,
    deadline: Instant,
) -> ApiResult<RequestStatus> {
    let signature = loop {
        if let Some(signature) = api.core.frontend.get_block_signature(height) {
            break signature;
        }
        api.core
            .inputs
            .try_send_item(Input::RequestBlockSignature(height));
        if Instant::now() >= deadline {
            return Ok(RequestStatus::Pending { request_id });
        }
        sleep_until(deadline.min(Instant::now() + SIGNATURE_POLL_INTERVAL)).await;
    };
    let log = api.core.frontend.get_log();
    let read = move || read_acknowledgment(&log, height, &request_id, signature);
    let acknowledgment = api.history.run_query(read).await?.ok_or_else(|| {
        ApiError::from_internal(format!(
            "the block at height {height} has no result for request {request_id}"
        ))
    })?;
    Ok(RequestStatus::Acknowledged {
        acknowledgment: Box::new(acknowledgment),
    })
}
