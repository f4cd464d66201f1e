//! HTTP infrastructure that an operator and a mirror share.

mod block_proofs;
mod cache;
mod compression;
mod description;
mod error;
mod extract;
mod fair_semaphore;
mod feed;
mod limits;
mod memory;
mod proved;
mod read_budget;
mod server;
#[cfg(test)]
pub(crate) mod test_operator;

use axum::{
    Router,
    http::{HeaderValue, Method, StatusCode, Uri, header},
    middleware::map_request,
    response::{IntoResponse, Response},
};
use vidalia_types::api::ErrorCode;

pub use self::{
    block_proofs::{BlockProofSource, build_block_proof_routes},
    cache::{CACHE_BRIEFLY, CACHE_FOREVER, CacheHeader, NO_PROXY_BUFFERING, NO_STORE},
    compression::*,
    description::OPENAPI,
    error::*,
    extract::*,
    fair_semaphore::FairSemaphore,
    feed::*,
    limits::AddressBudget,
    memory::Reservation,
    proved::*,
    read_budget::*,
    server::serve_http,
};

/// Adds CORS preflights, and JSON errors for unknown paths, methods and query parameters.
pub fn finish_router(router: Router) -> Router {
    let handle_unknown_path =
        async |uri: Uri| ApiError::new(ErrorCode::NotFound, format!("no route for {}", uri.path()));
    router
        .layer(map_request(description::check_parameters))
        .fallback(handle_unknown_path)
        .method_not_allowed_fallback(handle_unknown_method)
}

async fn handle_unknown_method(method: Method) -> Response {
    if method != Method::OPTIONS {
        let message = format!("the route does not accept {method}");
        return ApiError::new(ErrorCode::MethodNotAllowed, message).into_response();
    }
    let headers = [
        (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, POST"),
        (header::ACCESS_CONTROL_ALLOW_HEADERS, "content-type"),
        (header::ACCESS_CONTROL_MAX_AGE, "86400"),
    ];
    (StatusCode::NO_CONTENT, headers).into_response()
}

/// Lets any web page read `response`: the API is public and uses no credentials.
fn add_cors_headers(mut response: Response) -> Response {
    let headers = response.headers_mut();
    headers.insert(
        header::ACCESS_CONTROL_ALLOW_ORIGIN,
        HeaderValue::from_static("*"),
    );
    headers.insert(
        header::ACCESS_CONTROL_EXPOSE_HEADERS,
        HeaderValue::from_static("date, retry-after, vidalia-lagging"),
    );
    response
}
