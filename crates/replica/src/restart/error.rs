//! Why a restart document is not drafted, endorsed or applied.

use vidalia_ceremony::CeremonyError;
use vidalia_ledger::LedgerError;
use vidalia_storage::StorageError;
use vidalia_types::{BlockHash, Epoch, Height, OperatorId, Period, RegistryId, RestartId};

const INCOMPLETE_DATA_REMEDY: &str = "run it beside the others until `status` shows that height and no rebuild. If none has the missing data, move data_directory and bulk_directory aside first";

/// Every variant but `Storage` and `Ledger` leaves the operator unchanged.
#[derive(Debug, thiserror::Error)]
pub enum RestartError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error(transparent)]
    Secrets(#[from] CeremonyError),
    #[error("expected registry_id {expected}, got {actual}")]
    OtherRegistry {
        expected: RegistryId,
        actual: RegistryId,
    },
    #[error(
        "committee.public names no committee; start the operator until it has fetched the state"
    )]
    UnknownCommittee,
    #[error(
        "expected a base block in epoch {expected}, the latest that is known, got epoch {actual}"
    )]
    OtherEpoch { expected: Epoch, actual: Epoch },
    #[error(
        "the base block is in epoch {epoch}, but this operator has only shares from epoch {share_epoch} on, so it could never sign; find a copy of the data from after that resharing"
    )]
    ErasedShare { epoch: Epoch, share_epoch: Epoch },
    #[error("an earlier release has drafted the document; draft a new one from new reports")]
    NoActivation,
    #[error("operator {0} is not a member of the committee")]
    NotMember(OperatorId),
    #[error("no report names a block; restore a backup of the data at one operator")]
    NoBlock,
    #[error(
        "this operator has already endorsed or reached {0}; draft a new document from new reports"
    )]
    Superseded(RestartId),
    #[error(
        "this operator holds or has signed a block at height {height} that the document neither keeps nor declares lost; draft a new document with its report"
    )]
    OmittedBlock { height: Height },
    #[error(
        "this operator may have signed the handover of the final block at height {height}, so it endorses only a document with that base; draft one with the report of an operator that holds that block, or apply a document that a quorum has endorsed"
    )]
    OmittedFinalBlock { height: Height },
    #[error(
        "this operator's log ends at height {height}, which does not lead to the base block; run it beside the operator that holds that block until it has caught up, or apply the document that this holder has applied"
    )]
    MissingBase { height: Height },
    #[error(
        "this operator's log ends at height {height}, but no snapshot loads with all its terms; {INCOMPLETE_DATA_REMEDY}"
    )]
    MissingState { height: Height },
    #[error(
        "this operator's log ends at height {height}, but lacks the block at height {missing_height}, which follows its newest intact snapshot; {INCOMPLETE_DATA_REMEDY}"
    )]
    MissingBlock {
        height: Height,
        missing_height: Height,
    },
    #[error("uncommitted_blocks must be certified, have their batches and end at base_hash")]
    InvalidBlocks,
    #[error("expected {field} in {minimum}..={maximum}, got {actual}")]
    OutOfRange {
        field: &'static str,
        minimum: u64,
        maximum: u64,
        actual: u64,
    },
    #[error(
        "the document resets block time from period {0}, but by this clock the log shows no jump to a time that is over 5 minutes ahead"
    )]
    NoTimeJump(Period),
    #[error(
        "block time is ahead, and no report allows a reset, because the jump is under 6 minutes, is under 5 minutes ahead or is pruned from the logs; a document would change nothing. Start the operators: the registry resumes by itself in {delay_seconds} s"
    )]
    NoTimeReset { delay_seconds: u64 },
    #[error("the endorsement of operator {operator} is not valid for document {document_hash}")]
    InvalidEndorsement {
        operator: OperatorId,
        document_hash: BlockHash,
    },
    #[error("expected the endorsements of {expected} members, got {actual}")]
    TooFewEndorsements { expected: usize, actual: usize },
    #[error(
        "the log or a snapshot has a block at height {height} that the restart abandons; move data_directory and bulk_directory aside, then apply the document again"
    )]
    AbandonedBlock { height: Height },
}

pub(super) type RestartResult<T> = Result<T, RestartError>;
