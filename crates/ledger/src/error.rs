//! Ledger errors.

use vidalia_governance::GenesisError;
use vidalia_storage::StorageError;
use vidalia_types::{
    AccountId, Height, Outcome, Period, ReceiptId, RegistryId, SiteId, UnsupportedVersion,
};

/// The result of a ledger operation.
pub type LedgerResult<T> = Result<T, LedgerError>;

/// A failed ledger operation. A rejected request is an `Outcome`, not an error.
#[derive(Debug, thiserror::Error)]
pub enum LedgerError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error(
        "cannot execute block {height}: {cause}; the data is intact, so install a newer release \
         and start the operator again"
    )]
    UnsupportedVersion {
        height: Height,
        cause: UnsupportedVersion,
    },
    #[error("genesis site {index} is refused with the outcome {outcome:?}")]
    GenesisSite { index: usize, outcome: Outcome },
    #[error("the genesis names generated records, which `vidalia genesis-state` writes")]
    GeneratedRecords,
    #[error("cannot read a snapshot: {0}; install a newer release and start the operator again")]
    UnsupportedSnapshot(UnsupportedVersion),
    #[error("the snapshot belongs to registry {actual}, expected {expected}")]
    ForeignSnapshot {
        expected: RegistryId,
        actual: RegistryId,
    },
    #[error("{part} of the snapshot does not match its state root")]
    InvalidSnapshot { part: &'static str },
    #[error("the logged block {height} is missing or does not apply to the snapshot")]
    InvalidLog { height: Height },
    #[error("the snapshot lacks {missing_count} chunks")]
    IncompleteSnapshot { missing_count: usize },
    /// The checkpoint is too old, or this operator has not executed up to it.
    #[error("no view has the state root of the checkpoint of period {0}")]
    ViewUnavailable(Period),
    #[error("the checkpoint of period {0} has no portfolio counts, which protocol version 2 adds")]
    CountsNotActive(Period),
    #[error("receipt {0} does not exist")]
    UnknownReceipt(ReceiptId),
    #[error("account {0} does not exist")]
    UnknownAccount(AccountId),
    #[error("site {0} does not exist")]
    UnknownSite(SiteId),
    /// State sync repairs this.
    #[error("the stored terms near index {index} are missing or do not match the state root")]
    CorruptTerms { index: u64 },
    /// Peers repair this.
    #[error(
        "the stored retired receipts near index {index} are missing or do not match the state root"
    )]
    CorruptRetired { index: u64 },
    #[error("the {table} near index {index} in memory do not match the state root")]
    CorruptMemory { table: &'static str, index: u64 },
}

impl LedgerError {
    /// Returns whether local data differs from what was written, so that peers can replace it.
    pub fn is_corruption(&self) -> bool {
        match self {
            Self::Storage(error) => error.is_corruption(),
            Self::InvalidSnapshot { .. }
            | Self::InvalidLog { .. }
            | Self::CorruptTerms { .. }
            | Self::CorruptRetired { .. }
            | Self::CorruptMemory { .. } => true,
            _ => false,
        }
    }
}

/// Returns `Err(error)` unless `condition` holds.
#[inline]
pub(crate) fn require<E>(condition: bool, error: E) -> Result<(), E> {
    if condition { Ok(()) } else { Err(error) }
}

/// Returns an `InvalidSnapshot` error for `part` unless `is_valid`.
pub(crate) fn check_snapshot_part(part: &'static str, is_valid: bool) -> LedgerResult<()> {
    require(is_valid, LedgerError::InvalidSnapshot { part })
}
