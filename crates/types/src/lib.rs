//! Identifiers, canonical encodings and limits shared by every Vidalia crate.
//!
//! The binary encoding is Borsh. JSON writes byte strings as lowercase hex.
#![warn(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    clippy::float_arithmetic,
    clippy::unwrap_used
)]

mod account_code;
pub mod api;
mod authority;
mod batch;
mod block;
mod byte_strings;
mod committee;
mod commodity;
mod deal;
mod encoding;
mod executed_requests;
mod extension;
mod file_version;
mod genesis;
mod handover;
mod identifiers;
pub mod limits;
mod operation;
mod outcome;
mod pledge_locks;
mod portfolio_counts;
mod proof;
mod quantity;
pub mod queries;
mod registrar;
mod request;
mod restart;
mod rules;
mod runtime;
#[cfg(feature = "schema")]
pub mod schema;
pub mod signed_answer;
pub mod signed_history;
mod site;
mod state;
mod system_table;
mod tally;
mod token_bucket;

pub use account_code::*;
pub use authority::*;
pub use batch::*;
pub use block::*;
pub use byte_strings::*;
pub use committee::*;
pub use commodity::*;
pub use deal::*;
pub use encoding::*;
pub use extension::*;
pub use file_version::*;
pub use genesis::*;
pub use handover::*;
pub use identifiers::*;
pub use operation::*;
pub use outcome::*;
pub use pledge_locks::*;
pub use portfolio_counts::*;
pub use proof::*;
pub use quantity::*;
pub use registrar::*;
pub use request::*;
pub use restart::*;
pub use rules::*;
pub use runtime::*;
pub use site::*;
pub use state::*;
pub use system_table::*;
pub use tally::*;
pub use token_bucket::*;
