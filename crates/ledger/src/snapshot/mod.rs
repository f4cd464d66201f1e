//! Snapshots: a manifest that the state root commits to, and chunks that the manifest commits to.
//!
//! A chunk is named by its content, so any file that holds it can serve it, and an assembly can
//! reuse it from an older, partial or discarded snapshot.

mod assembler;
mod chunk;
mod directory;
mod file;
mod indexed;
mod loader;
mod manifest;
mod paged_manifest;
mod payload;
mod pieces;
mod plan;
mod redo;
mod source;
mod writer;

pub use assembler::SnapshotAssembler;
pub use chunk::{ChunkId, Section, decode_governance, estimate_snapshot_bytes, verify_chunk};
pub use directory::{SNAPSHOT_SUFFIX, discard_snapshot, discard_snapshots};
pub use manifest::Manifest;
pub use paged_manifest::{PagedManifest, TermsRootsPage};
pub use source::{ChunkSource, read_manifests, read_served_manifests};
pub use writer::SnapshotWriter;
