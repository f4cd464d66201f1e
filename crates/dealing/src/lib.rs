//! Publicly verifiable, encrypted dealings for key generation and resharing.
//!
//! The scheme is that of Groth, "Non-interactive distributed key generation and key resharing"
//! (ePrint 2021/339), with binary chunking challenges and without forward-secure encryption.
//! `docs/protocol/dealings.md` specifies it and defines the symbols that the comments use.
//! This code has had no outside audit.
//!
//! 1. Each recipient publishes the encryption key of a [`DecryptionKey`].
//! 2. Each dealer calls [`create_dealing`] for the agreed [`DealingContext`].
//! 3. Anyone calls [`verify_dealing`]. Every recipient can decrypt a dealing that passes.
//! 4. Given one agreed set of verified dealings, anyone calls [`combine_dealings`], and each
//!    recipient calls [`decrypt_share`].
#![warn(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    clippy::float_arithmetic,
    clippy::unwrap_used
)]

#[cfg(any(test, feature = "testing"))]
pub mod byzantine;
mod chunking_proof;
mod chunks;
mod combination;
mod context;
mod dealer;
mod decryption;
mod discrete_log;
mod encoding;
mod equations;
mod error;
mod format;
mod keys;
mod sharing_proof;
mod statement;
#[cfg(test)]
mod tests;
mod transcript;
mod verification;

pub use combination::{AcceptedDealing, combine_dealings};
pub use context::DealingContext;
pub use dealer::create_dealing;
pub use decryption::decrypt_share;
pub use error::DealingError;
pub use format::{get_dealing_length, read_constant_term};
pub use keys::{DecryptionKey, verify_encryption_key};
pub use verification::verify_dealing;
