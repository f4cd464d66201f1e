//! Retired receipts on disk.
//!
//! A chunk of receipts in which most have retired is *pruned*: all of its records go to a file, and
//! memory and snapshots keep only the active ones and the hashes beside them. Execution needs nothing
//! else, so it never reads the disk, and no outcome depends on which chunks an operator has pruned.
//!
//! A retired record never changes. Any version of the file that is at least as new as the pruning is
//! therefore right, for every snapshot and every view. See `journal/decisions/ten-harvests.md`.

mod files;
mod loading;
mod pruning;
mod reading;
mod repair;
mod summary;

pub(crate) use files::{RetiredFiles, restore_chunk};
pub(crate) use loading::{LoadedChunk, Receipts, load_receipts, place_chunk};
pub(crate) use pruning::{Pruner, is_pruning_likely};
pub use repair::PageSource;
pub(crate) use summary::{ChunkSummary, SITE_PAGE_LENGTH, Summaries};
