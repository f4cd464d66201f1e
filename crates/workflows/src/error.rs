//! Why a workflow has no result.

use std::{io, path::PathBuf};

use vidalia_book::ValueError;
use vidalia_client::{ReadError, SubmitError};
use vidalia_storage::StorageError;
use vidalia_system::files::FileError;
use vidalia_types::{AccountId, Period, PublicKey, ReceiptId, SiteId};
use vidalia_verify::VerifyError;

pub(crate) type Result<T, E = WorkflowError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum WorkflowError {
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Submit(#[from] SubmitError),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    File(#[from] FileError),
    #[error("{} exists; choose another name", .0.display())]
    ExistingFile(PathBuf),
    #[error(
        "account {account}: {cause}. Use the account only if all its keys are yours; name the other one with --recovery-key or --signing-key"
    )]
    ForeignKeys {
        account: AccountId,
        cause: VerifyError,
    },
    #[error("--new-key belongs to account {0}; create one with `vidalia keygen`")]
    BoundKey(AccountId),
    /// An entry that has no valid issuance.
    #[error(transparent)]
    InvalidEntry(#[from] ValueError),
    /// The parts of a split do not fit the proved receipt.
    #[error("{0}")]
    InvalidParts(String),
    #[error("account {account} has the key {expected}, but the key file has {actual}")]
    WrongKey {
        account: AccountId,
        expected: PublicKey,
        actual: PublicKey,
    },
    #[error("key {key} is not a delegate of account {account}")]
    NotDelegate { account: AccountId, key: PublicKey },
    #[error(
        "account {0} has locked deals, or many withdrawals, from before its last change of keys, or the registrar is about to replace its keys; bind the key once those have ended"
    )]
    InheritedLocks(AccountId),
    /// Arguments that no state of the registry makes valid.
    #[error("{0}")]
    InvalidInput(String),
    #[error("the registry has no registrar; only a quorum can appoint one")]
    NoRegistrar,
    #[error("not signed: {0}")]
    RefusedDeal(String),
    #[error("account {0} is not the warehouse of a site")]
    NotWarehouse(AccountId),
    #[error(
        "the receipt with the number {0:?} is cancelled, and a number is issued once; use a new one"
    )]
    CancelledNumber(String),
    /// The reasons for which a single entry was not issued.
    #[error("{}", .0.join("; "))]
    RefusedEntry(Vec<String>),
    #[error("period {0} has no date")]
    PeriodOutOfRange(Period),
    #[error("the proof of receipt {0} differs from its acknowledgment")]
    ChangedReceipt(ReceiptId),
    #[error("the listed receipts of site {0} do not add up to its proved totals")]
    IncompleteExport(SiteId),
    #[error("an operator listed receipt {receipt} of site {site}")]
    ForeignReceipt { receipt: ReceiptId, site: SiteId },
    #[error(
        "period {period} expired after {done_count} of {total_count} receipts, and nothing was written; use a faster connection, or pass --allow-mixed-periods"
    )]
    ExportExpired {
        period: Period,
        done_count: usize,
        total_count: usize,
    },
    /// A file was applied in part. A repetition skips its `done_count` `items`.
    #[error("stopped after {done_count} {items}; run the same command again to continue")]
    Stopped {
        done_count: usize,
        items: &'static str,
        #[source]
        cause: Box<Self>,
    },
}

impl WorkflowError {
    /// Returns the error of a request that was sent, which may have applied.
    pub fn find_submit_error(&self) -> Option<&SubmitError> {
        match self {
            Self::Submit(error) => Some(error),
            Self::Stopped { cause, .. } => cause.find_submit_error(),
            _ => None,
        }
    }
}
