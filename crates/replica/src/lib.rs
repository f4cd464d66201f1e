//! One operator, without I/O: composes consensus, execution, threshold signing, key ceremonies
//! and recovery.
//!
//! A driver feeds [`Input`]s to a [`Core`], carries out its [`Action`]s, and serves clients from
//! its [`Frontend`]. The network may lose, duplicate or reorder messages.
#![warn(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    clippy::float_arithmetic,
    clippy::unwrap_used
)]

mod admission;
mod block_proofs;
mod block_reads;
mod executor;
mod finished_handover;
mod frontend;
mod host;
mod interface;
mod known_committee;
mod log_writer;
mod lost_addresses;
mod message;
mod old_statements;
mod peer_directory;
mod peer_server;
mod protocol_clock;
mod recorded_conflict;
mod replay_retry;
mod replica;
mod restart;
mod running;
mod share_poll;
mod signed_block;
mod status;
mod value_file;
mod versions;
mod witness;
mod witness_record;
mod write_retry;

pub use admission::{Refusal, Submission};
pub use block_proofs::{BlockRead, BlockReadProgress};
pub use block_reads::BlockSelector;
pub use frontend::{AcknowledgmentLookup, ExecutionTime, Frontend, ReadError};
pub use interface::*;
pub use known_committee::{KnownPeers, read_known_peers};
pub use log_writer::initialize_log;
pub use message::{Message, WitnessReply, WitnessRequest};
pub use old_statements::find_unsigned_height;
pub use peer_directory::PeerDirectory;
pub use protocol_clock::{MAX_STEP_MS, TimeMessage};
pub use replica::Replica;
pub use restart::*;
pub use signed_block::SignedBlockFile;
pub use status::{Phase, Status};
pub use versions::{ProtocolStatus, VersionReport, VersionSupport};
pub use vidalia_guard::{
    Capability, ChainReport, Restriction, ServingState, SignedBlock, WitnessAnswer,
};
pub use vidalia_sync::SIGNED_STATE_PREFIX;
pub use witness::accept_secrets;
pub use witness_record::{WitnessRecord, WitnessStore};
