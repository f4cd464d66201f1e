//! Error responses with stable codes.

use std::fmt::Display;

use axum::{
    Json,
    extract::rejection::{PathRejection, QueryRejection},
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use vidalia_replica::Restriction;
use vidalia_types::api::{ErrorCode, ErrorResponse, truncate_message};

/// Longest message, which may repeat a part of the request.
const MAX_MESSAGE_CHARACTERS: usize = 400;

/// An `ErrorResponse` that a handler returns.
#[derive(Clone, Debug)]
pub struct ApiError(pub ErrorResponse);

pub type ApiResult<T> = Result<T, ApiError>;

impl ApiError {
    pub fn new(code: ErrorCode, message: impl Display) -> Self {
        let message = truncate_message(message, MAX_MESSAGE_CHARACTERS);
        Self(ErrorResponse { code, message })
    }

    pub fn from_malformed(cause: impl Display) -> Self {
        Self::new(ErrorCode::MalformedRequest, cause)
    }

    /// Logs `cause`, which may name local paths, and keeps it from the client.
    pub fn from_internal(cause: impl Display) -> Self {
        tracing::error!(%cause, "cannot answer an HTTP request");
        Self::new(
            ErrorCode::Internal,
            "internal error; see the operator's log",
        )
    }
}

impl From<Restriction> for ApiError {
    fn from(restriction: Restriction) -> Self {
        Self::new(ErrorCode::NotReady, restriction)
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> Self {
        Self::from_malformed(rejection.body_text())
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        Self::from_malformed(rejection.body_text())
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let code = self.0.code;
        let status = StatusCode::from_u16(code.get_http_status()).expect("the status has 3 digits");
        let mut response = (status, super::NO_STORE, Json(self.0)).into_response();
        if code.is_transient() {
            response
                .headers_mut()
                .insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        }
        response
    }
}
