//! State sync: rebuilds an operator's state from its peers. `docs/protocol/sync.md` specifies the
//! messages and rules.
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
mod backfill;
mod backfill_page;
mod client;
mod message;
mod offers;
mod progress;
mod repair;
mod scrub;
mod server;
mod serving_queue;
mod terms;
mod worker;

pub use action::{Action, Completion};
pub use client::SyncClient;
pub use message::{Item, Message, Offer};
pub use progress::{SyncPhase, SyncProgress};
pub use repair::RepairClient;
pub use server::SyncServer;
pub use serving_queue::ServingQueue;
