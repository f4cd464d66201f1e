//! Sans-I/O threshold signing of checkpoints and block digests.
//!
//! 1. An operator sends its share of a checkpoint to all peers, and each peer combines.
//! 2. It sends its share of a block digest to that block's combiners, which broadcast the signature.
//! 3. While it lacks a checkpoint, or a block signature for which a client waits, it asks a few
//!    peers, and in its time slice all. A peer answers with the group signature, or else its share.
//! 4. A requested statement that has left the memory is read from the log again.
//!
//! Invariants: a share is released only for a statement that the caller passed in, and for one
//! root per subject. A signature is reported only after verification, and only if it matches the
//! local statement; a valid signature on another statement stops the signer permanently.
#![warn(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    clippy::float_arithmetic,
    clippy::unwrap_used
)]

mod load_queue;
mod message;
mod peers;
mod request_routing;
mod schedule;
mod signer;
mod slot;
mod statistics;
mod store;

pub use message::*;
pub use signer::{REQUEST_RETENTION_MS, ThresholdSigner};
pub use statistics::{OperatorStatistics, Statistics};
