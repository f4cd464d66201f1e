//! The error type.

use vidalia_types::{BlsPublicKey, DecodeError, OperatorId, limits::MAX_OPERATORS};

/// An invalid key, context, dealing or set of dealings.
#[derive(Debug, thiserror::Error)]
pub enum DealingError {
    #[error("expected a decryption key between 1 and the group order minus 1")]
    InvalidDecryptionKey,
    #[error("encryption key of operator {0} is malformed or lacks a valid proof of possession")]
    InvalidEncryptionKey(OperatorId),
    #[error(
        "expected 1 <= threshold <= recipient count <= {MAX_OPERATORS}, \
         got threshold {threshold} and recipient count {recipient_count}"
    )]
    InvalidThreshold {
        threshold: usize,
        recipient_count: usize,
    },
    #[error("expected dealing format version {expected}, got {actual}")]
    UnsupportedVersion { expected: u8, actual: u8 },
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("expected {expected} {field}, got {actual}")]
    WrongCount {
        field: &'static str,
        expected: usize,
        actual: usize,
    },
    #[error("expected a compressed point of the G1 curve")]
    InvalidG1Point,
    #[error("expected a compressed point of the G2 subgroup")]
    InvalidG2Point,
    #[error("expected a scalar below the group order")]
    InvalidScalar,
    #[error("expected a commitment whose first and last coefficients are not the identity")]
    DegenerateCommitment,
    #[error("expected constant term {expected}, got {actual}")]
    WrongConstantTerm {
        expected: Box<BlsPublicKey>,
        actual: Box<BlsPublicKey>,
    },
    #[error("expected a masked chunk sum below {bound}, got {actual}")]
    MaskedSumOutOfRange { bound: u64, actual: u64 },
    #[error("the G2 equation of the sharing proof does not hold")]
    InvalidCommitmentProof,
    #[error("a G1 equation of the sharing proof or the chunking proof does not hold")]
    InvalidEncryptionProof,
    #[error("expected one or more distinct dealer indices below {MAX_OPERATORS}, got {0:?}")]
    InvalidDealerIndices(Vec<usize>),
    #[error("expected a recipient index below {recipient_count}, got {index}")]
    InvalidRecipientIndex {
        index: usize,
        recipient_count: usize,
    },
    #[error("the decryption key does not match the encryption key of recipient index {0}")]
    WrongDecryptionKey(usize),
    #[error("a chunk has a magnitude of {bound} or more, so its dealing is not a verified one")]
    UndecryptableChunk { bound: u64 },
    #[error("the decrypted share does not match the public share of recipient index {0}")]
    ShareMismatch(usize),
    #[error("the share of recipient {0} is 0, so a dealer knows its decryption key")]
    ZeroShare(usize),
}
