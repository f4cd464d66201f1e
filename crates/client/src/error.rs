//! Errors of the client.

use vidalia_types::{OperatorId, RequestId, api::ErrorResponse, limits::MAX_OPERATORS};

use crate::ClockOffset;

/// Most characters of a server's text that an error message quotes.
const MAX_QUOTED_CHARACTERS: usize = 500;

/// Returns the start of `text`, which a server may have written, without characters that control a
/// terminal.
pub fn escape_server_text(text: impl ToString) -> String {
    let mut escaped = String::new();
    for character in text.to_string().chars().take(MAX_QUOTED_CHARACTERS) {
        match character {
            ' '..='~' => escaped.push(character),
            _ => escaped.extend(character.escape_debug()),
        }
    }
    escaped
}

/// A registry description from which no client can be built.
#[derive(Debug, thiserror::Error)]
pub enum ConfigurationError {
    #[error("expected 1 to {MAX_OPERATORS} operators, got {0}")]
    OperatorCount(usize),
    #[error("api_url {0:?} is not an http:// or https:// URL")]
    InvalidUrl(String),
    #[error("api_url {0:?} is listed twice")]
    DuplicateUrl(String),
    #[error("operator {0} is listed twice")]
    DuplicateOperator(OperatorId),
    #[error("invalid group key: {0}")]
    GroupKey(#[from] vidalia_verify::VerifyError),
    #[error("cannot create the HTTP client: {0}")]
    Http(#[from] reqwest::Error),
    #[error("cannot configure TLS: {0}")]
    Tls(#[from] rustls::Error),
}

/// A read that returned no trustworthy answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// More members than can be faulty have signed this error code, or the client has confirmed it.
    #[error("{}", escape_server_text(.0))]
    Refused(ErrorResponse),
    #[error("no valid answer; last error: {}", escape_server_text(.last_error))]
    Unavailable { last_error: String },
    /// A live read waits for the current period of the device, whose clock is fast.
    #[error("{offset}; set it correctly; last error: {}", escape_server_text(.last_error))]
    WrongClock {
        offset: ClockOffset,
        last_error: String,
    },
    /// An answer on which more operators agree than can be faulty contradicts a proof or itself.
    #[error("the operators' answer is inconsistent: {0}")]
    Inconsistent(String),
}

impl ReadError {
    pub(crate) fn require(
        is_consistent: bool,
        describe: impl FnOnce() -> String,
    ) -> Result<(), Self> {
        is_consistent
            .then_some(())
            .ok_or_else(|| Self::Inconsistent(describe()))
    }
}

/// A submission without a verified acknowledgment. A rejection by the ledger is not an error: it
/// is an acknowledgment whose outcome is not `Committed`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// The request can never apply: the client's own check confirms that it is malformed or that its
    /// signature is invalid.
    #[error("the request was refused: {}", escape_server_text(.0))]
    Refused(ErrorResponse),
    /// The request may have applied, or may still apply until `expires_at_ms`.
    #[error(
        "the outcome of request {request_id}, which expires at Unix time {expires_at_ms} ms, \
         is unknown; last error: {}", escape_server_text(.last_error)
    )]
    Unknown {
        request_id: RequestId,
        expires_at_ms: u64,
        last_error: String,
    },
    /// A read that precedes signing failed. No request of the call can apply.
    #[error("cannot prepare the request: {0}")]
    Preparation(#[from] ReadError),
    /// The key gave no valid signature. No request of the call can apply.
    #[error(transparent)]
    Signing(#[from] SigningError),
}

/// Why a key outside this process gave no valid signature. The request was not sent.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SigningError {
    #[error("the signer refused, and the request was not sent: {0}")]
    Refused(String),
    #[error("the signer failed, and the request was not sent: {0}")]
    Failed(String),
}
