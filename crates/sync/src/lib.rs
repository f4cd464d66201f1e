//! Catch-up and state sync: an operator's missing blocks and state, from its peers.
//! `docs/protocol/sync.md` specifies the messages and rules.
//!
//! The cores are sans-I/O. A driver passes them messages and job results, and calls `poll_actions`
//! after each burst of inputs and at least every 25 ms.
#![warn(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    clippy::float_arithmetic,
    clippy::unwrap_used
)]

mod action;
mod ancestry;
mod backfill;
mod block_holders;
pub mod catch_up;
mod client;
mod discovery;
mod handover;
mod message;
mod offers;
mod probe;
mod progress;
mod record_proof;
mod repair;
mod retired;
mod scrub;
mod scrub_cursor;
mod served_snapshots;
mod server;
mod serving_queue;
mod signature_transfer;
mod signed_states;
mod survey;
mod terms;
mod worker;

pub use action::{Action, Completion};
pub use block_holders::BlockHolders;
pub use client::SyncClient;
pub use message::{Item, Message, Offer};
pub use probe::{AncestryProbe, ProbeAction, ProbeMessage, ProbeNonce};
pub use progress::{SyncPhase, SyncProgress};
pub use repair::RepairClient;
pub use server::SyncServer;
pub use serving_queue::ServingQueue;
pub use signed_states::{SIGNED_STATE_PREFIX, SignedState};
pub use survey::SnapshotSurvey;
