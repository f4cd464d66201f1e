//! What the cores ask of their driver.

use std::{fmt, sync::Arc};

use vidalia_ledger::{ChunkId, LedgerResult, Manifest, PagedManifest, SnapshotAssembler};
use vidalia_storage::TermsChunk;
use vidalia_types::{Hash, Height, Job, OperatorId, OperatorIdentity, Recipient};

use crate::{Item, Message, backfill::BackfillEvent, scrub_cursor::ScrubCursor};

/// An output of a core.
#[derive(Debug)]
pub enum Action {
    Send {
        to: Recipient,
        message: Message,
    },
    Run(Job<Completion>),
    /// Operators to connect to: those of a verified state, or unknown ones that `f + 1` members report.
    AddPeers(Vec<OperatorIdentity>),
    /// The state is durable except for missing terms segments below `first_terms_segment`, which
    /// the client goes on to fetch. `Ledger::restore_state` succeeds.
    SnapshotStored {
        first_terms_segment: u64,
    },
    /// The state is durable and `Ledger::load` succeeds. The client has no running job.
    Finished,
}

impl Action {
    pub(crate) fn send_to(peer: OperatorId, message: Message) -> Self {
        let to = Recipient::Operator(peer);
        Self::Send { to, message }
    }
}

/// The result of a job. It goes to the core that issued the job.
pub struct Completion(pub(crate) LedgerResult<JobResult>);

impl fmt::Debug for Completion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Completion")
    }
}

pub(crate) enum JobResult {
    Local(Event),
    /// The check of the response of `peer` for `item`; `event` is `None` for invalid data.
    Verification {
        peer: OperatorId,
        item: Item,
        event: Option<Event>,
    },
}

/// What a client learns from one of its jobs.
pub(crate) enum Event {
    /// A response of this peer failed verification. Its item is requested again.
    Invalid(OperatorId),
    PagedManifestVerified(Box<PagedManifest>),
    TermsRootsVerified(u32, Vec<Hash>),
    ManifestVerified(Arc<Manifest>),
    /// No local manifest covers the segment to repair.
    ManifestMissing,
    GovernanceVerified(ChunkId, Vec<u8>),
    Terms(TermsEvent),
    AssemblerOpened(Arc<SnapshotAssembler>),
    /// The assembler has copied the local chunks, except for these damaged ones.
    ChunksReused(Vec<ChunkId>),
    ChunkStored(ChunkId),
    SnapshotStored,
    /// The file of retired receipts has those pages of `peer` that it lacked.
    RetiredPagesStored {
        peer: OperatorId,
        chunk_index: u32,
        is_intact: bool,
    },
    Backfill(BackfillEvent),
    Scrubbed(ScrubCursor),
    HandoverItemSelected(Option<Message>, HandoverCursor),
}

/// The result of a job of a `TermsTransfer`.
pub(crate) enum TermsEvent {
    /// The local file of `segment` matches the manifest.
    Intact {
        segment: u64,
        byte_count: u64,
    },
    /// Each chunk of `segment` is either complete and verified, or an unverified prefix.
    Salvaged {
        segment: u64,
        chunks: Vec<TermsChunk>,
    },
    /// A complete chunk, of which `reused_bytes` were local.
    Verified {
        chunk: TermsChunk,
        reused_bytes: u64,
    },
    /// A local prefix and a peer's suffix did not verify together, so either may be wrong.
    Mismatched {
        chunk_index: u64,
    },
    Written {
        segment: u64,
    },
    /// These full segments of the manifest have no sealed file.
    Listed(Vec<u64>),
}

/// What a handover has yet to confirm, beside the records below the bound of its item.
#[derive(Clone, Copy, Default)]
pub(crate) struct HandoverCursor {
    /// The lowest height of the confirmed blocks whose signatures are being sent.
    pub(crate) signatures_start: Height,
    /// The end of the highest blocks with results that were passed without a confirmation.
    pub(crate) deferred_end: Option<Height>,
    /// Set after the periods, when the deferred blocks are due.
    pub(crate) is_last_pass: bool,
}
