//! Why a workflow has no result.

use vidalia_client::ReadError;

#[derive(Debug, thiserror::Error)]
pub enum WorkflowError {
    #[error(transparent)]
    Read(#[from] ReadError),
    /// The parts of a split do not fit the proved receipt.
    #[error("{0}")]
    InvalidParts(String),
}
