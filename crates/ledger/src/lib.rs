//! The replicated state of a registry: execution, proofs and snapshots.
//!
//! `docs/protocol/state.md` specifies the operations, trees and snapshot format. The state after a
//! block is a pure function of the genesis and the committed blocks.
#![warn(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    clippy::float_arithmetic,
    clippy::unwrap_used
)]

mod account_keys;
mod admission;
mod block_proofs;
mod changes;
mod counts;
mod deals;
mod delegates;
mod error;
mod execution;
mod extensions;
mod genesis;
mod keys;
mod ledger;
mod locks;
mod numbered_issues;
mod operation_lists;
mod operations;
mod packing;
mod queries;
mod quota_sums;
mod quotas;
mod reader;
mod recent_states;
mod records;
mod registrar;
mod requests;
mod retired;
mod seen_ids;
mod shared_state;
mod signer_keys;
mod signing_keys;
mod site_changes;
mod sites;
mod snapshot;
mod splits;
mod state;
mod system_proofs;
mod system_table;
mod table_usage;
mod tables;
mod terms;
mod views;
mod window;

pub use block_proofs::PinnedReceipts;
pub use error::{LedgerError, LedgerResult};
pub use genesis::{
    GenesisRecords, compute_genesis_summary, write_generated_state, write_genesis_state,
};
pub use ledger::Ledger;
pub use queries::{MAX_LISTING_LENGTH, SiteUsage, VersionHeight};
pub use quotas::get_receipt_capacity;
pub use reader::LedgerReader;
pub use recent_states::BlockPreference;
pub use retired::PageSource;
pub use shared_state::LedgerContext;
pub use signer_keys::KeyRole;
pub use signing_keys::{KEY_HISTORY_BLOCKS, SigningKeys};
pub use snapshot::{
    ChunkId, ChunkSource, Manifest, PagedManifest, SNAPSHOT_SUFFIX, Section, SnapshotAssembler,
    SnapshotWriter, TermsRootsPage, decode_governance, discard_snapshot, discard_snapshots,
    estimate_snapshot_bytes, read_manifests, read_served_manifests, verify_chunk,
};
pub use tables::get_account_capacity;
pub use terms::TERMS_PER_CHUNK;
