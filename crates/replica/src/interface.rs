//! The boundary between a replica and its driver.

use std::sync::Arc;

use vidalia_ceremony::CeremonyError;
use vidalia_consensus::ChainLimits;
use vidalia_crypto::{EntropySource, SignatureScheme};
use vidalia_ledger::{Ledger, LedgerError, LedgerResult};
use vidalia_storage::{ArchiveStore, FileSystem, StorageError, StorageResult};
use vidalia_sync::catch_up::CatchUpLimits;
use vidalia_types::{
    BlsPublicKey, Checkpoint, Genesis, Height, Job, Now, OperatorId, OperatorIdentity, Recipient,
    signed_history::CommitteeProof,
};

use crate::{
    Frontend, PeerDirectory, Submission, WitnessRecord, WitnessStore, message::Message,
    running::completion::RunningCompletion,
};

/// Limits on numbers of blocks, equal on all operators. A node always has the defaults; the
/// simulator draws small values, so that short runs reach them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProtocolLimits {
    pub chain: ChainLimits,
    pub catch_up: CatchUpLimits,
}

/// Settings in which operators may differ, except for `limits`.
#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// Lets an operator without state verify snapshots although it knows few current peers.
    pub pinned_group_key: Option<BlsPublicKey>,
    /// Peers besides the committee that this operator's state names, for a newcomer or an
    /// operator that has missed several epochs.
    pub extra_peers: Vec<OperatorIdentity>,
    /// Removes the blocks below the older of the two snapshots.
    pub should_prune_history: bool,
    /// The store to which the driver moves old segments of the log.
    pub archive: Option<Arc<dyn ArchiveStore>>,
    /// Rate at which this operator serves state and old history, over all peers. The default
    /// depends on the number of founders.
    pub sync_bytes_per_second: Option<u64>,
    pub escrow: Option<vidalia_ceremony::EscrowSettings>,
    pub limits: ProtocolLimits,
}

/// Everything that a replica takes from the outside world.
#[derive(Clone)]
pub struct Environment {
    pub genesis: Arc<Genesis>,
    pub operator: OperatorId,
    pub scheme: Arc<dyn SignatureScheme>,
    /// The log and snapshots.
    pub data: Arc<dyn FileSystem>,
    /// Terms and old history; may be the same directory as `data`.
    pub bulk: Arc<dyn FileSystem>,
    pub secrets: Arc<dyn FileSystem>,
    pub witness: Arc<dyn WitnessStore>,
    /// The time since the boot of the machine when the monotonic clock was 0.
    pub uptime_ms: u64,
    pub settings: Settings,
    pub entropy: EntropySource,
}

/// The result of a job, which the driver returns unchanged.
pub struct Completion(pub(crate) CompletionKind);

pub(crate) enum CompletionKind {
    Loaded(LedgerResult<Option<Box<Ledger>>>),
    Logged(StorageResult<Box<vidalia_storage::BlockLog>>),
    Served(StorageResult<crate::peer_server::Response>),
    Ceremony(vidalia_ceremony::Completion),
    SignaturesWritten(StorageResult<()>),
    WitnessRead(StorageResult<Box<WitnessRecord>>),
    CommitteeWritten(StorageResult<()>),
    UnreplayedBlockRead(Option<Height>),
    ConflictWritten(StorageResult<()>),
    AddressesWritten(StorageResult<()>),
    HandoverWritten(StorageResult<()>),
    SyncClient(vidalia_sync::Completion),
    Running(RunningCompletion),
}

/// An event for a `Core`.
pub enum Input {
    /// A message from the authenticated peer `from`.
    Message {
        from: OperatorId,
        message: Message,
    },
    /// What an unauthenticated sender has passed to `Action::SetIntroduction`, or any other proof.
    Introduction(Box<CommitteeProof>),
    Submit(Submission),
    Completion(Completion),
    /// A client waits for the signature of this block.
    RequestBlockSignature(Height),
    /// The administrator states that the wall clock is correct, although it has stepped.
    AdoptWallClock,
}

/// A request to the driver.
#[derive(Debug)]
pub enum Action {
    Send {
        to: Recipient,
        message: Message,
    },
    Run(Job<Completion>),
    /// Replaces the operators with which the driver communicates; may include this one.
    SetPeers(PeerDirectory),
    /// Sets the proof that the driver sends to each peer which refuses this operator's key.
    SetIntroduction(Box<CommitteeProof>),
    /// Stops reading `Channel::Lane` from `peer` for `duration_ms`.
    Throttle {
        peer: OperatorId,
        duration_ms: u64,
    },
    /// The frontend has this new checkpoint, which may be of an earlier period than its newest.
    PublishCheckpoint(Checkpoint),
    /// The frontend has a new checkpoint or block signature.
    Notify,
}

/// A local fault after which the process must end, because its disk may not hold what it wrote.
#[derive(Debug, thiserror::Error)]
pub enum FatalError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error(transparent)]
    Ceremony(#[from] CeremonyError),
}

/// An operator as its driver sees it.
pub trait Core {
    fn handle_input(&mut self, now: Now, input: Input) -> Result<(), FatalError>;

    /// Must be called after each burst of inputs, and at the deadline.
    fn poll_actions(&mut self, now: Now) -> Result<Vec<Action>, FatalError>;

    /// Returns the monotonic time of the next `poll_actions` if no input arrives before.
    fn get_deadline_ms(&self) -> u64;

    fn get_frontend(&self) -> Frontend;
}
