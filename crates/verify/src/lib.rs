//! Offline verification of checkpoints, proofs and acknowledgments under the group key.
//!
//! The rules are specified in `docs/protocol/verification.md` and `history.md`. The free functions
//! verify one signature per call; a [`Verifier`] caches valid signatures.
#![warn(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    clippy::float_arithmetic,
    clippy::unwrap_used
)]

mod batch;
mod block_proof;
mod changes;
mod error;
mod expectation;
mod group_key;
mod json;
mod leaf_proof;
mod limits;
mod merkle;
mod nonce;
mod page_paths;
mod portfolio;
mod request;
mod statement;
mod system_proof;
mod title;
mod tracker;
mod verifier;

pub use batch::*;
pub use block_proof::*;
pub use changes::*;
pub use error::*;
pub use expectation::*;
pub use group_key::*;
pub use json::*;
pub use leaf_proof::*;
pub use limits::*;
pub use merkle::*;
pub use nonce::*;
pub use page_paths::*;
pub use portfolio::*;
pub use request::*;
pub use title::*;
pub use tracker::*;
pub use verifier::*;
