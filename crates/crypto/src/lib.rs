//! Request signatures (Ed25519), multisignatures and threshold signatures (BLS12-381).
#![warn(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    clippy::float_arithmetic,
    clippy::unwrap_used
)]

#[cfg(target_arch = "x86_64")]
mod avx2;
mod bls;
mod bls_keys;
pub mod curve;
mod ed25519;
mod entropy;
mod share_proof;
mod share_search;
mod share_set;
mod signature_batch;
mod signers;
mod stack;

pub use bls::*;
pub use bls_keys::*;
pub use curve::Scalar;
pub use ed25519::*;
pub use entropy::*;
pub use share_proof::{ProvedShare, ShareProof};
pub use share_search::WeightedKey;
pub use share_set::*;
pub use signature_batch::*;
pub use signers::*;
pub use stack::*;
