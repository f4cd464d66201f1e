//! The reasons for which verification fails.

use vidalia_types::{
    AccountId, Height, Period, PledgeLock, PublicKey, ReceiptId, ReceiptStatus, RequestId, SiteId,
    StateRoot,
    limits::{FORMAT_VERSION, MAX_CLOCK_LEAD_MS},
};

use crate::{MAX_BLOCK_AGE_MS, MAX_CHECKPOINT_AGE_MS, MAX_CLOCK_SKEW_MS};

/// A key, checkpoint, proof or acknowledgment that must not be relied on.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    #[error("malformed document: {0}")]
    Malformed(String),
    #[error("the group key is not a compressed G2 subgroup point other than the identity")]
    InvalidGroupKey,
    #[error("the signature is not valid under the group key")]
    InvalidSignature,
    #[error("expected format_version {FORMAT_VERSION}, got {actual}")]
    FormatVersion { actual: u8 },
    #[error("expected the state to hash to the signed root {expected}, got {actual}")]
    StateRoot {
        expected: StateRoot,
        actual: StateRoot,
    },
    #[error("the Merkle path does not prove leaf {index} of the {tree} tree")]
    InvalidPath { tree: &'static str, index: u64 },
    #[error("expected terms with index {expected}, got {actual}")]
    TermsIndex { expected: u32, actual: u32 },
    #[error("expected receipt {expected}, got {actual}")]
    WrongReceipt {
        expected: ReceiptId,
        actual: ReceiptId,
    },
    #[error("receipt {0} is either expected and missing, or present and not expected")]
    WrongReceiptSet(ReceiptId),
    #[error("expected request {expected}, got {actual}")]
    WrongRequest {
        expected: RequestId,
        actual: RequestId,
    },
    #[error("expected holder {expected}, got {actual}")]
    WrongHolder {
        expected: AccountId,
        actual: AccountId,
    },
    #[error("expected pledgee {expected}, got {}", describe_option(.actual))]
    WrongPledgee {
        expected: AccountId,
        actual: Option<AccountId>,
    },
    #[error("expected no pledgee, got {actual}")]
    Encumbered { actual: AccountId },
    #[error(
        "the pledgee has locked it for deal {}, and can neither release nor enforce it until the Unix time {} ms",
        .0.deal,
        .0.deadline_ms
    )]
    LockedPledge(PledgeLock),
    #[error("expected the signing key {expected}, got {actual}")]
    WrongKey {
        expected: PublicKey,
        actual: PublicKey,
    },
    #[error(
        "expected the recovery key {}, got {}; a recovery key can take over the account",
        describe_option(.expected),
        describe_option(.actual)
    )]
    WrongRecoveryKey {
        expected: Option<PublicKey>,
        actual: Option<PublicKey>,
    },
    #[error("expected an active receipt, got status {actual:?}")]
    RetiredReceipt { actual: ReceiptStatus },
    #[error("expected period {expected}, got {actual}")]
    WrongPeriod { expected: Period, actual: Period },
    #[error(
        "stale checkpoint: period {period} ended {age_ms} ms ago by this device's clock, \
         limit {MAX_CHECKPOINT_AGE_MS} ms"
    )]
    StaleCheckpoint { period: Period, age_ms: u64 },
    #[error(
        "future checkpoint: period {period} ends in {lead_ms} ms, limit {MAX_CLOCK_SKEW_MS} ms; \
         this device's clock is at least {lead_ms} ms behind the signers' clocks"
    )]
    FutureCheckpoint { period: Period, lead_ms: u64 },
    #[error("the proof does not answer the caller's nonce")]
    WrongNonce,
    #[error("expected the block at height {expected}, got {actual}")]
    WrongHeight { expected: Height, actual: Height },
    #[error(
        "expected a block from height {min_height} and timestamp_ms {min_timestamp_ms} on, got \
         height {height} and timestamp_ms {timestamp_ms}"
    )]
    EarlyBlock {
        height: Height,
        timestamp_ms: u64,
        min_height: Height,
        min_timestamp_ms: u64,
    },
    #[error(
        "stale block: height {height} is {age_ms} ms old by this device's clock, \
         limit {MAX_BLOCK_AGE_MS} ms"
    )]
    StaleBlock { height: Height, age_ms: u64 },
    #[error(
        "future block: height {height} is dated {lead_ms} ms ahead of this device's clock, \
         limit {MAX_CLOCK_LEAD_MS} ms"
    )]
    FutureBlock { height: Height, lead_ms: u64 },
    #[error("receipt {0} does not exist in the proved state")]
    UnknownReceipt(ReceiptId),
    #[error("incomplete proof: {0}")]
    Incomplete(String),
    #[error("expected the portfolio of account {expected}, got that of {actual}")]
    WrongAccount {
        expected: AccountId,
        actual: AccountId,
    },
    #[error("receipt {receipt} is not an active receipt of account {account}")]
    ForeignReceipt {
        receipt: ReceiptId,
        account: AccountId,
    },
    #[error("site {0} is suspended")]
    SiteInactive(SiteId),
    #[error(
        "the proof covers the Unix times from the creation of the receipt, {start_ms} ms, until \
         {end_ms} ms, got {time_ms} ms"
    )]
    TimeNotCovered {
        time_ms: u64,
        start_ms: u64,
        end_ms: u64,
    },
}

fn describe_option(value: &Option<impl ToString>) -> String {
    value.as_ref().map_or("none".into(), ToString::to_string)
}

impl VerifyError {
    /// Returns the stable name of the error, which the JavaScript and Python packages share.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Malformed(_) => "malformed",
            Self::InvalidGroupKey => "invalid_group_key",
            Self::InvalidSignature => "invalid_signature",
            Self::FormatVersion { .. } => "format_version",
            Self::StateRoot { .. } => "state_root",
            Self::InvalidPath { .. } => "invalid_path",
            Self::TermsIndex { .. } => "terms_index",
            Self::WrongReceipt { .. } | Self::WrongReceiptSet(_) => "wrong_receipt",
            Self::WrongRequest { .. } => "wrong_request",
            Self::WrongHolder { .. } => "wrong_holder",
            Self::WrongPledgee { .. } => "wrong_pledgee",
            Self::Encumbered { .. } | Self::LockedPledge(_) => "encumbered",
            Self::WrongKey { .. } => "wrong_key",
            Self::WrongRecoveryKey { .. } => "wrong_recovery_key",
            Self::RetiredReceipt { .. } => "retired_receipt",
            Self::WrongPeriod { .. } => "wrong_period",
            Self::StaleCheckpoint { .. } => "stale_checkpoint",
            Self::FutureCheckpoint { .. } => "future_checkpoint",
            Self::WrongNonce => "wrong_nonce",
            Self::WrongHeight { .. } | Self::EarlyBlock { .. } => "wrong_height",
            Self::StaleBlock { .. } => "stale_block",
            Self::FutureBlock { .. } => "future_block",
            Self::UnknownReceipt(_) => "unknown_receipt",
            Self::Incomplete(_) => "incomplete",
            Self::WrongAccount { .. } | Self::ForeignReceipt { .. } => "wrong_account",
            Self::SiteInactive(_) => "site_inactive",
            Self::TimeNotCovered { .. } => "time_not_covered",
        }
    }
}
