//! Faults of an operator's secrets.

use std::sync::Arc;

use vidalia_dealing::DealingError;
use vidalia_governance::IdentityError;
use vidalia_storage::StorageError;
use vidalia_types::OperatorId;

/// A fault that the operator cannot continue after. No variant contains a secret.
#[derive(Debug, thiserror::Error)]
pub enum CeremonyError {
    #[error(
        "{0} holds no operator secrets; mount their volume or restore them; `vidalia init` is only for a new operator"
    )]
    MissingSecrets(String),
    #[error("{0} already holds operator secrets")]
    ExistingSecrets(String),
    #[error("{0} holds an invalid secret key")]
    InvalidSecret(String),
    #[error("expected the secrets of operator {expected}, got those of operator {actual}")]
    WrongOperator {
        expected: OperatorId,
        actual: OperatorId,
    },
    #[error("the secrets of operator {0} do not match its keys in the registry")]
    WrongKeys(OperatorId),
    #[error(
        "the registry gives the id {0} to keys that this operator did not create; compare the fingerprints of `vidalia governance list` and `sign-identity`, and if a proposer replaced a key, tell the other administrators"
    )]
    ForeignEntry(OperatorId),
    #[error("{0} holds no intact file of operator {1} that this escrow key decrypts")]
    MissingEscrow(String, OperatorId),
    #[error(
        "{0} holds files of several operators with the id {1}; restore identity.secret first, or move the others' files away"
    )]
    AmbiguousEscrow(String, OperatorId),
    #[error(transparent)]
    Identity(#[from] IdentityError),
    #[error("the ceremony on the ledger has invalid recipients: {0}")]
    Recipients(#[from] Arc<DealingError>),
    #[error(transparent)]
    Storage(#[from] StorageError),
}
