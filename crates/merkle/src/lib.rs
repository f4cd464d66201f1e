//! Array-backed RFC 9162 Merkle trees with SHA-256.
//!
//! Level 0 holds the leaf hashes. Node `i` of a level is the hash of nodes `2i` and `2i + 1` of the
//! level below, or node `2i` itself if that is the last one. This yields the root and the paths of
//! RFC 9162, section 2.1. A *group* is the run of leaves under one node. Trees store only the levels
//! from a *base level* upward and recompute lower nodes from the leaves.
#![warn(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    clippy::float_arithmetic,
    clippy::unwrap_used
)]

mod frontier;
mod hashing;
mod large_array;
mod levels;
mod log_tree;
mod packed_tree;
mod parallel;
mod persistent_tree;
mod record_tree;
#[cfg(target_arch = "x86_64")]
mod sha256;
mod sparse;
mod subtree;
mod undo;
mod view;

pub use frontier::Frontier;
pub use hashing::{
    Message, Record, append_path, compute_head, compute_root, hash_groups, hash_leaves,
    hash_records,
};
pub use levels::Levels;
pub use log_tree::{LogTree, LogView};
pub use packed_tree::PackedTree;
pub use parallel::{join_tasks, try_map_tasks, try_pipeline_tasks};
pub use persistent_tree::PersistentTree;
pub use record_tree::{RecordChange, RecordTree, Savepoint};
pub use sparse::{CHUNK_LENGTH, CHUNK_LEVEL, ChunkMask, PAGE_LENGTH, SparseChunk};
pub use subtree::Subtree;
pub use undo::UndoValue;
pub use view::{Page, TreeView};
