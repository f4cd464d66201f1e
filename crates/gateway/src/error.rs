//! Error responses with stable codes.

use std::fmt::Display;

use axum::{
    Json,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use schemars::JsonSchema;
use serde::Serialize;
use vidalia_client::{ReadError, SubmitError};
use vidalia_types::api::{ErrorCode as OperatorCode, truncate_message};
use vidalia_workflows::{WorkflowError, account_changes::AccountFeedError};

/// Longest message, which may repeat a part of the call.
const MAX_MESSAGE_CHARACTERS: usize = 800;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// 400: the path or the body is invalid.
    MalformedRequest,
    /// 400: a signature does not verify. Nothing was sent.
    InvalidSignature,
    /// 401: the bearer token is absent or wrong.
    Unauthorized,
    /// 403: the gateway's options do not allow this webhook.
    Forbidden,
    /// 404: the receipt, account, request or webhook does not exist.
    NotFound,
    /// 404: the gateway has no such path.
    UnknownRoute,
    /// 405: the path does not accept the method.
    MethodNotAllowed,
    /// 410: the operators no longer have the state or the history that the call needs.
    HistoryExpired,
    /// 410: the cursor is of pruned or lost blocks. Load a portfolio for a new one.
    CursorLost,
    /// 413: the body or one of its lists exceeds a limit.
    TooLarge,
    /// 422: the current state does not allow the call.
    Refused,
    /// 429: too many calls are in progress. Repeat the call.
    Overloaded,
    /// 500: the gateway failed, for example to write a file.
    Internal,
    /// 503: the body or a verified answer did not arrive. Repeat the call.
    Unavailable,
    /// 503: the request may have applied, or may still apply. Repeat the call; do not prepare another.
    OutcomeUnknown,
}

impl ErrorCode {
    fn get_status(self) -> StatusCode {
        match self {
            Self::MalformedRequest | Self::InvalidSignature => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::Forbidden => StatusCode::FORBIDDEN,
            Self::NotFound | Self::UnknownRoute => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::HistoryExpired | Self::CursorLost => StatusCode::GONE,
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::Refused => StatusCode::UNPROCESSABLE_ENTITY,
            Self::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Self::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            Self::Unavailable | Self::OutcomeUnknown => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

#[derive(Clone, Debug, Serialize, JsonSchema)]
pub struct ApiError {
    pub code: ErrorCode,
    pub message: String,
}

pub type ApiResult<T> = Result<T, ApiError>;

impl ApiError {
    pub fn new(code: ErrorCode, message: impl Display) -> Self {
        let message = truncate_message(message, MAX_MESSAGE_CHARACTERS);
        Self { code, message }
    }

    pub fn from_malformed(cause: impl Display) -> Self {
        Self::new(ErrorCode::MalformedRequest, cause)
    }

    pub fn from_internal(cause: impl Display) -> Self {
        tracing::error!(%cause, "cannot answer a call");
        Self::new(ErrorCode::Internal, cause)
    }
}

/// Checks that the list `name` has 1 to `maximum` items.
pub fn check_length(name: &str, length: usize, maximum: usize) -> ApiResult<()> {
    let code = match length {
        0 => ErrorCode::MalformedRequest,
        _ if length > maximum => ErrorCode::TooLarge,
        _ => return Ok(()),
    };
    Err(ApiError::new(
        code,
        format!("expected 1 to {maximum} {name}, got {length}"),
    ))
}

impl From<ReadError> for ApiError {
    fn from(error: ReadError) -> Self {
        let code = match &error {
            ReadError::Refused(refusal) => match refusal.code {
                OperatorCode::NotFound => ErrorCode::NotFound,
                OperatorCode::PeriodExpired | OperatorCode::Disabled => ErrorCode::HistoryExpired,
                OperatorCode::TooLarge => ErrorCode::TooLarge,
                OperatorCode::MalformedRequest => ErrorCode::MalformedRequest,
                _ => ErrorCode::Unavailable,
            },
            _ => ErrorCode::Unavailable,
        };
        Self::new(code, error)
    }
}

impl From<SubmitError> for ApiError {
    fn from(error: SubmitError) -> Self {
        match error {
            SubmitError::Refused(_) => Self::from_malformed(error),
            SubmitError::Unknown { .. } => Self::new(ErrorCode::OutcomeUnknown, error),
            SubmitError::Preparation(error) => error.into(),
            SubmitError::Signing(_) => Self::from_internal(error),
        }
    }
}

impl From<WorkflowError> for ApiError {
    fn from(error: WorkflowError) -> Self {
        match error {
            WorkflowError::Read(error) => error.into(),
            WorkflowError::InvalidInput(_) | WorkflowError::InvalidParts(_) => {
                Self::from_malformed(error)
            }
            WorkflowError::RefusedDeal(_) | WorkflowError::NoRegistrar => {
                Self::new(ErrorCode::Refused, error)
            }
            error => Self::from_internal(error),
        }
    }
}

impl From<AccountFeedError> for ApiError {
    fn from(error: AccountFeedError) -> Self {
        match error {
            AccountFeedError::Read(error) => error.into(),
            AccountFeedError::LostCursor(_) => Self::new(ErrorCode::CursorLost, error),
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = self.code.get_status();
        let mut response = (status, Json(self)).into_response();
        let (name, value) = match status {
            StatusCode::UNAUTHORIZED => (header::WWW_AUTHENTICATE, "Bearer"),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                (header::RETRY_AFTER, "1")
            }
            _ => return response,
        };
        response
            .headers_mut()
            .insert(name, HeaderValue::from_static(value));
        response
    }
}
