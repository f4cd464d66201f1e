//! Sends the clients of a lagging operator to the others (`docs/http-api.md`, "Overload").

use axum::{
    extract::{MatchedPath, Request, State},
    http::{HeaderValue, Method},
    middleware::Next,
    response::{IntoResponse, Response},
};
use vidalia_replica::Capability;
use vidalia_types::api::LAGGING_HEADER;

use super::state::Api;
use crate::http::{ApiError, discard_body};

/// Any one operator answers these. A read that needs a quorum of answers must not be among them.
const SHED_ROUTES: [&str; 8] = [
    "/v1/requests",
    "/v1/requests/batch",
    "/v1/requests/block-proof",
    "/v1/proofs",
    "/v1/proofs/batch",
    "/v1/proofs/block",
    "/v1/receipts/{id}/proof",
    "/v1/receipts/{id}/block-proof",
];

/// Returns the refusal of `request` if the operator lags. A restriction has its own error.
fn find_refusal(api: &Api, request: &Request) -> Option<ApiError> {
    let error = api.core.frontend.check_lag().err()?;
    let route = request.extensions().get::<MatchedPath>()?;
    let state = (api.core.frontend).get_serving_state(api.core.clock.get_now());
    (SHED_ROUTES.contains(&route.as_str())
        && request.method() != Method::OPTIONS
        && state.check_capability(Capability::AdmitClients).is_ok())
    .then(|| error.into())
}

/// Refuses a call before its body is parsed, and before it waits for a checkpoint.
pub async fn shed_call(State(api): State<Api>, request: Request, next: Next) -> Response {
    let Some(error) = find_refusal(&api, &request) else {
        return next.run(request).await;
    };
    discard_body(request.into_body().into_data_stream());
    let header = [(LAGGING_HEADER, HeaderValue::from_static("1"))];
    (header, error).into_response()
}

#[cfg(test)]
mod tests {
    use axum::http::StatusCode;
    use futures_util::FutureExt;

    use super::*;
    use crate::http::test_operator::Operator;

    #[tokio::test(start_paused = true)]
    async fn refuse_calls_of_a_lagging_operator_without_parsing_them() {
        let mut operator = Operator::start(24, None);
        let paths = SHED_ROUTES.map(|route| route.replace("{id}", "1"));
        for path in &paths {
            let response = operator.post_body(path, vec![0xff]).await;
            assert_ne!(response.status(), StatusCode::TOO_MANY_REQUESTS, "{path}");
        }
        operator.withhold_batch();
        for path in &paths {
            let response = operator.post_body(path, vec![0xff]).now_or_never().unwrap();
            assert_eq!(response.status(), StatusCode::TOO_MANY_REQUESTS, "{path}");
            assert_eq!(response.headers()[LAGGING_HEADER], "1");
            assert_eq!(response.headers()["retry-after"], "1");
        }
        operator.fetch_body("/v1/status").await;
    }
}
