//! The operator process: peer transport, job threads, HTTP API and metrics around a replica.
//!
//! | Thread | Work |
//! |---|---|
//! | the caller of [`run_node`] | the core, and the `Control` and `Lane` sockets |
//! | `bulk` | the `Bulk` sockets |
//! | `verify`, `log`, `execute`, `transfer`, `background` | the jobs of each `Queue` |
//! | `index`, `history` | the history index and its queries, at low priority |
//! | `read` | proofs and other reads of the state |
//! | `archiver`, `archive` | uploads to the archive and its I/O, at low priority |
//! | `http` | clients, metrics and peer handshakes (tokio) |
//!
//! This crate makes no protocol decision; it only schedules the core's actions.

pub mod admin;
mod api;
pub mod archive;
mod bulk_directory;
mod clock;
pub mod config;
pub mod core_dumps;
pub mod directories;
pub mod directory_lock;
mod directory_marker;
mod disk_preparation;
pub mod disk_usage;
mod driver;
mod error;
pub mod escrow_directory;
pub mod escrow_key;
mod fair_rate;
mod feed_backfill;
mod history_service;
pub mod http;
pub mod initial_log;
mod jobs;
mod key_preparation;
pub mod listener;
#[cfg(test)]
#[path = "../../storage/tests/common/mod.rs"]
mod log_fixtures;
mod metered_scheme;
mod metrics;
pub mod mirror_metrics;
mod node;
mod number_index;
mod packed_batch;
pub mod preflight;
mod rebuilding_peers;
pub mod resource_usage;
mod stage_trace;
pub mod transport;
mod upgrade;
mod wire_message;
pub mod witness_file;

pub use error::NodeError;
pub use node::{FINAL_OUTPUT_TIMEOUT, confirm_operator, load_secrets, prepare_storage, run_node};
