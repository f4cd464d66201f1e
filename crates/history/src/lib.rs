//! The change feed, chains of title and past results, read from an operator's log.
//!
//! The whole feed needs only the log. The other queries use a [`HistoryIndex`] from receipt, account
//! and request ids to heights. The index is derived data: it is built behind execution, holds no
//! answer itself, and is built again when it is lost or corrupt.
//! See `journal/decisions/history-index.md`.
//!
//! A query returns all that its heights hold, or fails.
#![warn(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    clippy::float_arithmetic,
    clippy::unwrap_used
)]

mod acknowledgment;
mod block;
mod blocks_tree;
mod entry;
mod error;
mod feed;
mod index;
mod lookup;
mod merge;
mod proofs;
mod reconstruction;
mod requests;
mod results;
mod run;
mod signers;

pub use acknowledgment::read_acknowledgment;
pub use blocks_tree::{BlocksTree, hash_block_record, hash_record, parse_frontier, read_frontier};
pub use error::{HistoryError, HistoryResult};
pub use feed::read_changes;
pub use index::{HistoryIndex, IndexSettings};
pub use results::{read_results, rebuild_results};
pub use run::INDEX_PREFIX;
