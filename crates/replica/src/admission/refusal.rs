//! The reasons for which a request is not admitted.

use vidalia_consensus::LaneClosure;
use vidalia_types::{
    DecodeError, RequestId, RequestLengthError,
    api::ErrorCode,
    limits::{FORMAT_VERSION, MAX_EXPIRY_MS},
};

use crate::Restriction;

/// Why this operator does not pass a request on. A refusal is not an outcome.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error(transparent)]
    Length(#[from] RequestLengthError),
    #[error("the request body has a {0}")]
    Malformed(#[from] DecodeError),
    #[error("format_version is {0}, expected {FORMAT_VERSION}")]
    Version(u8),
    #[error("the signature is not valid for this request, key and registry")]
    InvalidSignature,
    #[error(
        "expires_at_ms is {expires_at_ms}, expected at most {MAX_EXPIRY_MS} ms after the operator's time {now_ms}"
    )]
    InvalidExpiry { expires_at_ms: u64, now_ms: u64 },
    #[error(
        "the request has expired: expires_at_ms is {expires_at_ms}, and the operator's time is {now_ms}; if it was submitted before, GET /v1/requests/{id} gives its outcome"
    )]
    Expired {
        id: RequestId,
        expires_at_ms: u64,
        now_ms: u64,
    },
    #[error("the operator's lane is full")]
    Overloaded,
    #[error("the operator's lane is closed: {0}")]
    LaneClosed(LaneClosure),
    #[error(
        "the key is not a current key of the signer, and such requests exceed their rate limit"
    )]
    UnknownKeyRate,
    #[error(
        "the operator's lane is nearly full, and the rest is for signers that have used it less"
    )]
    SignerRate,
    #[error(
        "the signer has sent {byte_count} bytes of rejected requests through this operator, expected fewer than {max_bytes}"
    )]
    RejectedRequests { byte_count: u64, max_bytes: u64 },
    #[error(
        "the account's committed requests exceed {bytes_per_second} bytes a second by over {burst_bytes} bytes"
    )]
    AccountVolume {
        bytes_per_second: u64,
        burst_bytes: u64,
    },
    #[error(
        "the registry has no room for further locks, withdrawals or delegates of this account until others end"
    )]
    SystemTableFull,
    #[error(transparent)]
    NotReady(#[from] Restriction),
}

impl Refusal {
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::Length(RequestLengthError(length))
                if *length > vidalia_types::limits::MAX_REQUEST_BYTES =>
            {
                ErrorCode::TooLarge
            }
            Self::Length(_) | Self::Malformed(_) | Self::Version(_) => ErrorCode::MalformedRequest,
            Self::InvalidSignature => ErrorCode::InvalidSignature,
            Self::InvalidExpiry { .. } | Self::Expired { .. } => ErrorCode::InvalidExpiry,
            Self::Overloaded
            | Self::LaneClosed(_)
            | Self::UnknownKeyRate
            | Self::SignerRate
            | Self::SystemTableFull
            | Self::AccountVolume { .. }
            | Self::RejectedRequests { .. } => ErrorCode::Overloaded,
            Self::NotReady(_) => ErrorCode::NotReady,
        }
    }
}
