//! The tasks of warehouses, traders and lenders that take more than one call of the client.
//!
//! Each workflow returns a typed result or a [`WorkflowError`]. It parses no arguments, prints
//! nothing and handles no signals, so that a command and a server can both call it.
#![warn(clippy::print_stdout, clippy::print_stderr)]

pub mod bundle;
mod error;
pub mod key_file;

pub use error::WorkflowError;
