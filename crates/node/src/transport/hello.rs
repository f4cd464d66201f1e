//! The first message in each direction of a connection.

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{Channel, RegistryId};

/// The version of the framing and the peer messages. Operators connect only if it is equal
/// (`docs/protocol/versions.md`).
pub const PEER_VERSION: u16 = 4;
/// Length of an encoded `Hello`.
pub const HELLO_BYTES: usize = 46;

/// Its format is independent of the peer version, so that both sides can report a mismatch.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    pub version: u16,
    pub registry_id: RegistryId,
    pub channel: Channel,
    /// Equals `version`.
    pub repeated_version: u16,
    /// Drawn at random when the sender starts.
    pub process_id: u64,
    /// Whether two processes have recently connected to the sender with the recipient's identity.
    pub reports_duplicate: bool,
}

/// A hello that does not fit this operator.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum HelloError {
    #[error("expected peer version {expected}, got {actual}")]
    Version { expected: u16, actual: u16 },
    #[error("expected registry {expected}, got {actual}")]
    Registry {
        expected: RegistryId,
        actual: RegistryId,
    },
}

impl Hello {
    /// Checks that `received` has the peer version and the registry of this hello.
    pub fn check_peer(&self, received: &Self) -> Result<(), HelloError> {
        let (expected, actual) = (self.version, received.version);
        if actual != expected {
            return Err(HelloError::Version { expected, actual });
        }
        let (expected, actual) = (self.registry_id, received.registry_id);
        (expected == actual)
            .then_some(())
            .ok_or(HelloError::Registry { expected, actual })
    }
}

#[cfg(test)]
mod tests {
    use vidalia_types::{decode, encode};

    use super::*;

    const HELLO: Hello = Hello {
        version: 4,
        registry_id: RegistryId([7; 32]),
        channel: Channel::Control,
        repeated_version: 4,
        process_id: 5,
        reports_duplicate: true,
    };

    #[test]
    fn keep_encoding_of_hello() {
        let expected = [&[4, 0][..], &[7; 32], &[0, 4, 0, 5, 0, 0, 0, 0, 0, 0, 0, 1]].concat();
        assert_eq!(HELLO_BYTES, expected.len());
        assert_eq!(encode(&HELLO), expected);
    }

    #[test]
    fn refuse_every_bit_flip_of_version_and_registry_id_and_every_unknown_channel() {
        for (index, bit) in (0..35).flat_map(|index| (0..8).map(move |bit| (index, bit))) {
            let mut mutated = encode(&HELLO);
            mutated[index] ^= 1 << bit;
            match (
                index,
                bit,
                decode(&mutated).map(|hello| HELLO.check_peer(&hello)),
            ) {
                (0..2, _, Ok(Err(HelloError::Version { .. })))
                | (2..34, _, Ok(Err(HelloError::Registry { .. })))
                | (34, 0..2, Ok(Ok(())))
                | (34, 2.., Err(_)) => {}
                actual => panic!("unexpected index, bit and result {actual:?}"),
            }
        }
    }
}
