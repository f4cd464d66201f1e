//! Why a governance operation does not apply.

use vidalia_types::{
    BlsPublicKey, Epoch, Hash, OperatorId, Outcome, ParameterError, Period, ProtocolVersion,
    limits::MAX_OPERATORS,
};

use crate::{CeremonyId, IdentityError};

/// A governance operation that is rejected.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum GovernanceError {
    #[error("the payload is not an encoded governance operation")]
    Malformed,
    #[error("the request's key is not the identity key of a current or incoming operator {0}")]
    WrongKey(OperatorId),
    #[error("operator {0} is not a member of the committee that this operation requires")]
    NotMember(OperatorId),
    #[error("the signer's next operation of this cost is accepted at {next_ms} ms")]
    RateLimited { next_ms: u64 },
    #[error("the state already records this operation")]
    Redundant,
    #[error("expected epoch {expected}, got {actual}")]
    WrongEpoch { expected: Epoch, actual: Epoch },
    #[error("{0:?} is not running, or is in another phase")]
    WrongCeremony(CeremonyId),
    #[error("expected {expected} {subject}, got {actual}")]
    WrongLength {
        subject: &'static str,
        expected: usize,
        actual: usize,
    },
    #[error("the reported group key differs from {0}")]
    WrongGroupKey(Box<BlsPublicKey>),
    #[error("previous is not the signer's registered encryption key")]
    StaleRegistration,
    #[error("expected the checkpoint of period {expected}, got {actual}")]
    WrongPeriod { expected: Period, actual: Period },
    #[error("the checkpoint does not verify under the group key")]
    InvalidCheckpoint,
    #[error("no open proposal has id {0}")]
    UnknownProposal(Hash),
    #[error("expires_at_ms must be in {earliest_ms}..={latest_ms}, got {actual_ms}")]
    InvalidExpiry {
        earliest_ms: u64,
        latest_ms: u64,
        actual_ms: u64,
    },
    #[error("the change adds and removes no operator")]
    EmptyChange,
    #[error("a committee has 1 to {MAX_OPERATORS} operators, got {0}")]
    CommitteeSize(usize),
    #[error("a change that shrinks the roster must leave at least 4 operators, got {0}")]
    TooFewOperators(usize),
    #[error("the proposal does not name the current roster, {0}")]
    WrongRoster(Hash),
    #[error("operator {0} is removed from the roster, so it cannot open a proposal")]
    Removed(OperatorId),
    #[error("operator {0} is not in the approved roster, or is removed twice")]
    UnknownOperator(OperatorId),
    #[error("the id or a key of operator {0} is or was in use")]
    Reused(OperatorId),
    #[error("operators {0} and {1} would have the same API URL")]
    RepeatedUrl(OperatorId, OperatorId),
    #[error("the change needs protocol version {0}, which is not active")]
    InactiveVersion(ProtocolVersion),
    #[error("expected the protocol version after {current}, got {actual}")]
    WrongProtocolVersion {
        current: ProtocolVersion,
        actual: ProtocolVersion,
    },
    #[error(transparent)]
    Appointment(#[from] vidalia_types::AppointmentError),
    #[error(transparent)]
    Parameter(#[from] ParameterError),
    #[error(transparent)]
    Identity(#[from] IdentityError),
}

impl GovernanceError {
    /// Returns the outcome that the ledger records for the rejected request.
    pub fn get_outcome(&self) -> Outcome {
        match self {
            Self::Malformed => Outcome::InvalidOperation,
            Self::WrongKey(_) => Outcome::WrongKey,
            _ => Outcome::GovernanceRefused,
        }
    }
}

pub(crate) fn check_length(
    subject: &'static str,
    expected: usize,
    actual: usize,
) -> Result<(), GovernanceError> {
    (expected == actual)
        .then_some(())
        .ok_or(GovernanceError::WrongLength {
            subject,
            expected,
            actual,
        })
}
