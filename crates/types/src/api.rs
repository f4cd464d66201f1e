//! Bodies, query parameters and error codes of the HTTP API, and the registry file.
//!
//! | Route | Request | Response |
//! |---|---|---|
//! | `GET /v1/info` | | [`InfoResponse`] |
//! | `GET /v1/status` | | [`StatusResponse`] |
//! | `GET /v1/blocks/{height}` | | [`BlockResponse`] |
//! | `GET /v1/checkpoints/latest` | | `Checkpoint` |
//! | `GET /v1/checkpoints/{period}` | [`WaitQuery`] | `Checkpoint` |
//! | `GET /v1/receipts/{id}` | | `Receipt`, latest and unproved |
//! | `POST /v1/receipts` | [`ReceiptsRequest`] | [`ReceiptsResponse`] |
//! | `GET /v1/accounts/{id}` | | `Account`, latest and unproved |
//! | `GET /v1/receipts/{id}/proof` | [`ProofQuery`] | `ReceiptProof` |
//! | `POST /v1/proofs` | [`ProofQuery`], [`ReceiptsRequest`] | [`ProofsResponse`] |
//! | `POST /v1/requests` | [`WaitQuery`], [`SubmitRequest`] | [`RequestStatus`] |
//! | `POST /v1/requests/batch` | [`WaitQuery`], [`BatchRequest`] | [`BatchResponse`] |
//! | `GET /v1/requests/{id}` | [`WaitQuery`] | [`RequestStatus`] |
//!
//! [`crate::queries`] has the routes of listings and history.
//!
//! Every response with a status of 400 or more is an [`ErrorResponse`].

use std::{fmt, path::PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Acknowledgment, BlockDigest, BlsPublicKey, ByteString, FileVersion, Height, Nonce, OperatorId,
    Period, Receipt, ReceiptId, ReceiptProof, RegistryId, RequestId, StateRoot, TestState,
};

/// Content type that selects Borsh instead of JSON for the body and the successful response of
/// `POST /v1/receipts`, `/v1/proofs` and `/v1/requests/batch`. The binary body of a batch
/// submission is a batch payload (`append_request`).
pub const BINARY_CONTENT_TYPE: &str = "application/octet-stream";
/// Marks the refusal of an operator that is behind the others, so that a client prefers those.
pub const LAGGING_HEADER: &str = "vidalia-lagging";
/// Largest body of an HTTP request.
pub const MAX_BODY_BYTES: usize = 1024 * 1024;
/// Most requests in one batch submission.
pub const MAX_SUBMITTED_REQUESTS: usize = 1_024;
/// Most receipts in one `POST /v1/receipts`.
pub const MAX_READ_RECEIPTS: usize = 65_536;
/// Most receipts in one `POST /v1/proofs`.
pub const MAX_PROOF_RECEIPTS: usize = 256;
/// Default `wait_ms` of a submission and of a block proof. Every other route defaults to 0.
pub const DEFAULT_SUBMIT_WAIT_MS: u64 = 5_000;
/// A larger `wait_ms` is reduced to this value.
pub const MAX_WAIT_MS: u64 = 30_000;

/// Why an operator refused an HTTP request or a submitted request. Names and numbers are stable.
/// A refusal is one operator's unproved statement and never an outcome.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(rename_all = "snake_case")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum ErrorCode {
    /// The path, query or body does not parse.
    MalformedRequest = 0,
    /// The request's signature does not verify.
    InvalidSignature = 1,
    /// `expires_at_ms` has passed, or is more than `MAX_EXPIRY_MS` ahead.
    InvalidExpiry = 2,
    /// The body or one of its lists exceeds a limit.
    TooLarge = 3,
    /// The route, receipt, account, block or request is unknown to this operator.
    NotFound = 4,
    /// This operator has no checkpoint for the period yet.
    NotSigned = 5,
    /// The operator no longer keeps the state of the period, or the history at a cursor.
    PeriodExpired = 6,
    /// The operator's lane is full or closed.
    Overloaded = 7,
    /// The client address exceeded its rate limit.
    RateLimited = 8,
    /// The operator is starting, catching up or shutting down.
    NotReady = 9,
    /// The operator failed to process a valid call.
    Internal = 10,
    /// The route does not accept the HTTP method.
    MethodNotAllowed = 11,
    /// This operator does not keep the index that the route needs.
    Disabled = 12,
}

impl ErrorCode {
    pub fn get_http_status(self) -> u16 {
        match self {
            Self::MalformedRequest | Self::InvalidSignature | Self::InvalidExpiry => 400,
            Self::NotFound | Self::NotSigned => 404,
            Self::MethodNotAllowed => 405,
            Self::PeriodExpired => 410,
            Self::TooLarge => 413,
            Self::Overloaded | Self::RateLimited => 429,
            Self::Internal => 500,
            Self::Disabled => 501,
            Self::NotReady => 503,
        }
    }

    /// Returns whether the same request may succeed later. Such a response has `Retry-After`.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::Overloaded | Self::RateLimited | Self::NotReady)
    }
}

/// Returns the first `max_characters` of `message`, and an ellipsis if it has more.
pub fn truncate_message(message: impl fmt::Display, max_characters: usize) -> String {
    let mut message = message.to_string();
    if let Some((length, _)) = message.char_indices().nth(max_characters) {
        message.replace_range(length.., "...");
    }
    message
}

/// An error with a stable `code` and a `message` for people.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(
    feature = "schema",
    derive(schemars::JsonSchema),
    schemars(rename = "Error")
)]
pub struct ErrorResponse {
    pub code: ErrorCode,
    pub message: String,
}

impl ErrorResponse {
    pub fn new(code: ErrorCode, message: impl fmt::Display) -> Self {
        Self {
            code,
            message: message.to_string(),
        }
    }
}

impl fmt::Display for ErrorResponse {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.code, self.message)
    }
}

impl std::error::Error for ErrorResponse {}

/// The identity of a registry, as one operator states it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct InfoResponse {
    pub format_version: u8,
    pub name: String,
    pub registry_id: RegistryId,
    /// `None` until key generation has finished.
    pub group_public_key: Option<BlsPublicKey>,
    /// The generated genesis state of a test registry, with its receipt and account counts.
    pub test_state: Option<TestState>,
    /// That field of the genesis. Deployed clients refuse it inside `test_state`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub active_receipt_count: Option<u64>,
    /// The operators of the current committee.
    pub operators: Vec<RegistryOperator>,
}

impl InfoResponse {
    /// Returns `test_state` as the genesis has it.
    pub fn get_test_state(&self) -> Option<TestState> {
        self.test_state.map(|state| TestState {
            active_receipt_count: self.active_receipt_count,
            ..state
        })
    }
}

/// The fixed fields of an operator's status. The response has further, diagnostic fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct StatusResponse {
    pub height: Height,
    /// `None` while no state is loaded.
    pub state_root: Option<StateRoot>,
    pub key_epoch: u32,
    /// Whether the operator votes and signs now.
    pub signing: bool,
}

/// An executed block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct BlockResponse {
    pub height: Height,
    pub state_root: StateRoot,
    pub digest: BlockDigest,
}

/// The long-poll parameter: the operator answers as soon as it can, at the latest after `wait_ms`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct WaitQuery {
    /// Longest wait for the answer, at most 30000. The default is 5000 for a submission and 0
    /// otherwise.
    pub wait_ms: Option<u64>,
}

/// Selects the checkpoint of a proof: that of `period`, or else the latest one, which must not be
/// before `min_period`. The operator waits up to `wait_ms` for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct ProofQuery {
    /// One of the last 32 periods; excludes `min_period` and `max_age_ms`.
    pub period: Option<Period>,
    /// Least period of the newest checkpoint.
    pub min_period: Option<Period>,
    /// Raises `min_period` so that the proof includes every request that was acknowledged this long
    /// before the call arrived, by the operator's clock.
    pub max_age_ms: Option<u64>,
    pub wait_ms: Option<u64>,
}

/// Selects the block of a block proof. The operator waits up to `wait_ms`, by default 5000, for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct BlockProofQuery {
    /// Least height of the newest block with results.
    pub min_height: Option<Height>,
    /// Random bytes, on which a new block will depend; excludes `min_height`.
    pub nonce: Option<Nonce>,
    pub wait_ms: Option<u64>,
}

/// The parameter of `GET /v1/governance`.
#[derive(Clone, Copy, Debug, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct GovernanceQuery {
    /// A proposal whose content must not be omitted.
    pub proposal: Option<crate::Hash>,
}

/// Receipts to read, or to prove against one checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct ReceiptsRequest {
    pub receipts: Vec<ReceiptId>,
}

/// The latest, unproved state of each requested receipt, in order; `None` for an unknown one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct ReceiptsResponse {
    pub receipts: Vec<Option<Receipt>>,
}

/// One proof for each requested receipt, in order. An unknown receipt fails the whole request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct ProofsResponse {
    pub proofs: Vec<ReceiptProof>,
}

/// One encoded, signed request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct SubmitRequest {
    pub request: ByteString,
}

/// Encoded, signed requests. Each has its own outcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct BatchRequest {
    #[cfg_attr(feature = "schema", schemars(length(max = MAX_SUBMITTED_REQUESTS)))]
    pub requests: Vec<ByteString>,
}

/// What an operator knows about a request. In JSON, the field `status` names the variant.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum RequestStatus {
    /// The request has an outcome, which may be a rejection. HTTP status 200.
    Acknowledged { acknowledgment: Box<Acknowledgment> },
    /// The request was admitted or executed, but had no acknowledgment within `wait_ms`. HTTP
    /// status 202.
    Pending { request_id: RequestId },
    /// Only in a [`BatchResponse`]; the other routes answer with the error's HTTP status.
    Refused { error: ErrorResponse },
}

/// One entry for each submitted request, in order. If every request was refused with a transient
/// error, the response is that error instead.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct BatchResponse {
    pub results: Vec<RequestStatus>,
}

/// The file `registry.json`: what a client needs to reach and verify a registry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegistryFile {
    #[serde(default)]
    pub format_version: FileVersion,
    pub group_public_key: BlsPublicKey,
    /// If absent, a client reads it from a verified proof or from `GET /v1/info`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub registry_id: Option<RegistryId>,
    pub operators: Vec<RegistryOperator>,
    /// Untrusted caches, which clients prefer for checkpoints and proofs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub mirrors: Vec<RegistryMirror>,
}

/// A mirror in a [`RegistryFile`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegistryMirror {
    pub api_url: String,
}

/// An operator in a [`RegistryFile`]. Only a local cluster has the process and path fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct RegistryOperator {
    pub api_url: String,
    #[cfg_attr(feature = "schema", schemars(with = "OperatorId", !skip_serializing_if))]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<OperatorId>,
    #[cfg_attr(feature = "schema", schemars(skip))]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub admin_url: Option<String>,
    #[cfg_attr(feature = "schema", schemars(skip))]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pid: Option<u32>,
    #[cfg_attr(feature = "schema", schemars(skip))]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub config_file: Option<PathBuf>,
    #[cfg_attr(feature = "schema", schemars(skip))]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data_directory: Option<PathBuf>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub witness_file: Option<PathBuf>,
}
