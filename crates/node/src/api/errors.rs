//! The errors of reads from an operator's state.

use vidalia_types::api::ErrorCode;

use crate::http::ApiError;

pub(super) fn build_unready_error() -> ApiError {
    ApiError::new(
        ErrorCode::NotReady,
        "the operator is loading its state or catching up",
    )
}
