//! The tasks of warehouses, traders and lenders that take more than one call of the client.
//!
//! Each workflow returns a typed result or a [`WorkflowError`]. It parses no arguments, prints
//! nothing and handles no signals, so that a command and a server can both call it.
#![warn(clippy::print_stdout, clippy::print_stderr)]

pub mod account_changes;
pub mod account_keys;
mod authorities;
mod batches;
pub mod block_proofs;
pub mod bundle;
mod cancellations;
pub mod claim;
mod context;
pub mod deals;
pub mod delegates;
pub mod document_reports;
mod error;
pub mod export;
pub mod import;
mod issued_numbers;
mod issuer;
pub mod key_file;
pub mod listings;
mod numbered_issue;
pub mod portfolio;
mod problems;
pub mod registrar;
pub mod reports;
pub mod requests;
pub mod signers;
pub mod transfer_file;
mod transfer_plan;
pub mod verification;

pub use batches::build_interruption_error;
pub use context::{Context, Observer};
pub use error::WorkflowError;
pub use problems::{ProblemReport, get_variant_name};
