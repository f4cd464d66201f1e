//! Errors of history queries.

use vidalia_storage::StorageError;
use vidalia_types::Height;

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("this operator has no history at height {0}")]
    Pruned(Height),
    #[error("this operator has not yet executed or indexed height {0}")]
    Behind(Height),
    #[error("this operator is repairing its history: {0}")]
    Damaged(StorageError),
    #[error("this operator has no history at height {0} until it has repaired its log")]
    Repairing(Height),
    #[error("the log does not determine the results of the block at height {0}")]
    Ambiguous(Height),
    #[error(
        "this operator has no index of height {0} and scans no further; use a lower last_height"
    )]
    Unindexed(Height),
    #[error(transparent)]
    Unavailable(StorageError),
    #[error(transparent)]
    Storage(StorageError),
}

impl From<StorageError> for HistoryError {
    fn from(error: StorageError) -> Self {
        match error {
            StorageError::Corrupt { .. } => Self::Damaged(error),
            StorageError::Unavailable { .. } => Self::Unavailable(error),
            _ => Self::Storage(error),
        }
    }
}

pub type HistoryResult<T> = Result<T, HistoryError>;
