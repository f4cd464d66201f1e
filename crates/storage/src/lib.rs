//! Durable storage of an operator. `docs/protocol/storage.md` specifies the file formats.
//!
//! Everything is written against [`FileSystem`], so the same code runs on a disk and on a
//! simulated one that loses power, fills up and flips bits.
#![warn(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    clippy::float_arithmetic,
    clippy::unwrap_used
)]

mod access_monitor;
mod archive;
mod atomic_file;
mod block_signatures;
mod cache;
mod disk;
mod error;
mod file_system;
mod header;
mod log;
#[cfg(feature = "testing")]
mod memory;
mod slot_file;
mod terms;

pub use access_monitor::AccessMonitor;
pub use archive::ArchiveStore;
pub use atomic_file::*;
pub use block_signatures::*;
pub use disk::*;
pub use error::*;
pub use file_system::*;
pub use header::*;
pub use log::*;
#[cfg(feature = "testing")]
pub use memory::*;
pub use terms::*;
