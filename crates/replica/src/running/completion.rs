//! The results of a running operator's jobs.

use vidalia_checkpoint::{StoredStatement, Subject};
use vidalia_consensus::VerifiedBatches;
use vidalia_ledger::{LedgerResult, SnapshotWriter};
use vidalia_storage::{SignedDigest, StorageResult};
use vidalia_sync::catch_up::FetchedBatches;

use crate::{executor::Execution, old_statements::BacklogPage};

pub(crate) struct LoadedStatements {
    pub start_ms: u64,
    /// The least of the data and the bulk directory.
    pub free_bytes: u64,
    pub statements: Vec<(Subject, Option<StoredStatement>)>,
}

pub(crate) enum RunningCompletion {
    Verified(VerifiedBatches),
    Executed(LedgerResult<Execution>),
    Fetched(FetchedBatches),
    SnapshotStep(LedgerResult<Option<Box<SnapshotWriter>>>),
    Repair(vidalia_sync::Completion),
    Download(vidalia_sync::Completion),
    SignedBlock(StorageResult<()>),
    BacklogPage(StorageResult<BacklogPage>),
    StoredSignatures(Vec<SignedDigest>),
    Statements(StorageResult<LoadedStatements>),
}
