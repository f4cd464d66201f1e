//! The approval of protocol version 2, which version 1 cannot record on the ledger.

use axum::{extract::State, response::Response};
use vidalia_replica::{Input, VersionApproval};
use vidalia_types::api::ErrorCode;

use super::{
    reads::{GOVERNANCE_QUERY_COST, build_unproved_response, read_governance},
    state::Api,
};
use crate::http::{ApiError, ApiResult, Body};

/// Verifies a member's approval and passes it to the core. `/v1/status` then lists it.
pub async fn submit_approval(State(api): State<Api>, body: Body) -> ApiResult<Response> {
    api.run_read(GOVERNANCE_QUERY_COST, move |api| {
        let approval: VersionApproval = body.parse_json()?;
        let VersionApproval { operator, signature } = approval;
        if !read_governance(api)?.verify_version_approval(operator, &signature) {
            let message = format!(
                "signature is not an approval of protocol version 2 by member {operator} in this epoch"
            );
            return Err(ApiError::new(ErrorCode::InvalidSignature, message));
        }
        (api.core.inputs.try_send_item(Input::VersionApproval(approval)))
            .then(|| build_unproved_response(approval))
            .ok_or_else(|| ApiError::new(ErrorCode::Overloaded, "the operator's input queue is full"))
    })
    .await
}
