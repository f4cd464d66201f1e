//! The block log: the write-ahead log of consensus and the history of the ledger.
//!
//! Records go to one active segment. Each segment starts with the state that recovery needs and
//! holds the batches of all its blocks, so recovery reads only the active segment, and a sealed
//! one can be moved or removed by itself. A segment's blocks have consecutive heights.

mod block_log;
mod block_records;
mod catalog;
mod coverage;
mod diverged_file;
mod frame;
mod index;
mod inspection;
mod maintenance;
mod manifest;
mod reader;
mod record;
mod recovery;
mod scan;
mod sealed;
mod segment;
mod shards;
mod span_file;

pub use block_log::*;
pub use block_records::{BlockLeaf, STORED_FRONTIER_INTERVAL};
pub use index::PREFIX as LOG_PREFIX;
pub use inspection::{open_log_reader, sample_registry_ids};
pub use maintenance::LogMaintenance;
pub use manifest::{MANIFEST_PREFIX, format_manifest_name};
pub use reader::LogReader;
pub use record::{MAX_OWN_BATCHES, Record, Recovered};
pub use recovery::{LogInspection, inspect_log};
pub use span_file::SPAN_FILE_NAME;
