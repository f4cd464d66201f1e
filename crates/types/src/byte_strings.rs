//! Hashes, keys and signatures as unvalidated byte strings.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Text that is not the lowercase hex encoding of the expected number of bytes.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum HexError {
    #[error("expected {expected} hex digits, got {actual} characters")]
    Length { expected: usize, actual: usize },
    #[error("expected an even number of lowercase hex digits")]
    Digits,
}

fn check_hex_digits(text: &str) -> Result<(), HexError> {
    let is_lowercase_hex = text.bytes().fold(true, |valid, digit| {
        valid & matches!(digit, b'0'..=b'9' | b'a'..=b'f')
    });
    is_lowercase_hex.then_some(()).ok_or(HexError::Digits)
}

macro_rules! implement_hex_text {
    ($name:ident) => {
        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&const_hex::encode(&self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_str(&const_hex::encode(&self.0))
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <String as Deserialize>::deserialize(deserializer)?
                    .parse()
                    .map_err(serde::de::Error::custom)
            }
        }
    };
}

macro_rules! define_byte_arrays {
    ($($(#[$doc:meta])* $name:ident[$length:literal];)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
        pub struct $name(pub [u8; $length]);

        impl Default for $name {
            fn default() -> Self {
                Self([0; $length])
            }
        }

        impl FromStr for $name {
            type Err = HexError;

            fn from_str(text: &str) -> Result<Self, HexError> {
                if text.len() != 2 * $length {
                    return Err(HexError::Length { expected: 2 * $length, actual: text.len() });
                }
                check_hex_digits(text)?;
                const_hex::decode_to_array(text).map(Self).map_err(|_| HexError::Digits)
            }
        }

        implement_hex_text!($name);
        #[cfg(feature = "schema")]
        crate::schema::implement_hex_schema!($name, Some($length));
    )*};
}

define_byte_arrays! {
    /// A SHA-256 hash.
    Hash[32];
    /// The hash of a registry's genesis.
    RegistryId[32];
    /// The hash of a request without its signature.
    RequestId[32];
    /// Random bytes of a reader, on which the block of its proof depends.
    Nonce[32];
    /// The hash of a `Deal`.
    DealId[32];
    /// The hash of a `StateSummary`.
    StateRoot[32];
    /// The hash of a `Block`.
    BlockHash[32];
    /// The hash of a `BatchHeader`.
    BatchDigest[32];
    /// An Ed25519 public key of an account or an operator.
    PublicKey[32];
    /// An Ed25519 signature.
    Signature[64];
    /// A compressed BLS12-381 G2 point: a vote key, a public share or the group key.
    BlsPublicKey[96];
    /// A compressed BLS12-381 G1 point: a signature, a signature share or an aggregate.
    BlsSignature[48];
    /// A G1 key (48 bytes) to which dealings are encrypted, and its proof of possession.
    EncryptionKey[128];
    /// An X25519 public key to which an operator encrypts a copy of its secrets.
    EscrowPublicKey[32];
}

/// A byte string of variable length.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ByteString(pub Vec<u8>);

impl FromStr for ByteString {
    type Err = HexError;

    fn from_str(text: &str) -> Result<Self, HexError> {
        check_hex_digits(text)?;
        const_hex::decode(text)
            .map(Self)
            .map_err(|_| HexError::Digits)
    }
}

implement_hex_text!(ByteString);
#[cfg(feature = "schema")]
crate::schema::implement_hex_schema!(ByteString, None);
