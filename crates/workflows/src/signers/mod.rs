//! Where the secret key of a key file can be (`docs/keys.md`).

mod command;
mod description;
mod encrypted_seed;
mod process_tree;
mod token;

use std::path::Path;

pub use command::CommandKey;
pub(crate) use command::CommandSigner;
pub(crate) use encrypted_seed::EncryptedSeed;
pub use token::TokenKey;
pub(crate) use token::TokenSession;
use zeroize::Zeroizing;

/// A secret that a workflow needs from its user.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SecretRequest<'a> {
    /// The passphrase of the key file at this path.
    Passphrase(&'a Path),
    /// The passphrase that the key file at this path will have.
    NewPassphrase(&'a Path),
    /// The user PIN of the token with this label.
    Pin(&'a str),
}

/// Returns the requested secret, or a message that says how to supply it.
pub type SecretReader<'a> = &'a (dyn Fn(SecretRequest) -> Result<Zeroizing<String>, String> + Sync);
