//! Signing of periods and blocks that have left the signer's memory.
//!
//! The log is the durable record of everything unsigned: it has each block's digest, and the root
//! of a period follows from the last block in it. So an outage of any length loses nothing.

mod backlog;
mod missing;
mod reads;

pub use backlog::find_unsigned_height;
pub(crate) use backlog::{BacklogPage, BacklogScan};
pub(crate) use missing::MissingSubjects;
pub(crate) use reads::read_statement;
