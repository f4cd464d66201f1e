//! One operator's secrets, and its part in key generation and resharing. Sans-I/O.
//!
//! `Ceremony` compares the replicated `Governance` state with the secrets on disk and does what
//! is still missing. It persists no protocol progress, so a restart in any phase, a lost request
//! and a long absence all take the same path as normal operation.
#![warn(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    clippy::float_arithmetic,
    clippy::unwrap_used
)]

mod attempt;
mod ceremony;
mod error;
mod escrow_file;
mod escrow_writer;
mod identity_file;
mod jobs;
mod key_files;
mod key_ring;
mod key_store;
mod operator_secrets;
mod outbox;
mod own_entry;
mod pass;
mod rotation;
mod salvage;
mod shares;
#[cfg(feature = "testing")]
pub mod testing;
#[cfg(test)]
mod tests;

pub use ceremony::{Action, Ceremony, CeremonyStatus};
pub use error::CeremonyError;
pub use escrow_file::{
    EscrowKey, EscrowedSecrets, format_escrow_stem, has_escrow_file, read_escrow_files,
    restore_from_escrow,
};
pub use escrow_writer::{EscrowSettings, EscrowTarget};
pub use identity_file::IDENTITY_FILE;
pub use jobs::{Completion, build_dealing_context};
pub use key_files::{KEY_FILES, list_foreign_files, list_key_file_faults};
pub use key_store::KeyFileStatus;
pub use operator_secrets::OperatorSecrets;
pub use outbox::MAX_RECIPIENT_REQUEST_BYTES;
