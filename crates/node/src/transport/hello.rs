//! The first message in each direction of a connection, and the choice of its peer version.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{Channel, RegistryId};

/// The versions of the framing and the peer messages that this release speaks. It overlaps that of
/// the previous release (`docs/protocol/versions.md`).
pub const PEER_VERSIONS: RangeInclusive<u16> = 2..=3;
/// Length of an encoded `Hello`.
pub const HELLO_BYTES: usize = 46;
/// The hello of release 0.1.0 has this version, and ends after `channel`.
pub const SHORT_HELLO_VERSION: u16 = 1;
pub const SHORT_HELLO_BYTES: usize = 35;

/// Its format is the same in every version from 2.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    pub newest_version: u16,
    pub registry_id: RegistryId,
    pub channel: Channel,
    pub oldest_version: u16,
    /// Drawn at random when the sender starts.
    pub process_id: u64,
    /// Whether two processes have recently connected to the sender with the recipient's identity.
    pub reports_duplicate: bool,
}

/// A hello that does not fit this operator.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum HelloError {
    #[error("expected one of the peer versions {0:?}, got {1:?}")]
    Version(RangeInclusive<u16>, RangeInclusive<u16>),
    #[error("expected registry {expected}, got {actual}")]
    Registry {
        expected: RegistryId,
        actual: RegistryId,
    },
}

impl Hello {
    fn get_versions(&self) -> RangeInclusive<u16> {
        self.oldest_version..=self.newest_version
    }

    /// Returns the newest version that the senders of this hello and of `received` both speak.
    pub fn negotiate_version(&self, received: &Self) -> Result<u16, HelloError> {
        let version = self.newest_version.min(received.newest_version);
        if version < self.oldest_version.max(received.oldest_version) {
            return Err(HelloError::Version(
                self.get_versions(),
                received.get_versions(),
            ));
        }
        let (expected, actual) = (self.registry_id, received.registry_id);
        (expected == actual)
            .then_some(version)
            .ok_or(HelloError::Registry { expected, actual })
    }
}

#[cfg(test)]
mod tests {
    use vidalia_types::{decode, encode};

    use super::*;

    fn build_hello(versions: RangeInclusive<u16>) -> Hello {
        Hello {
            newest_version: *versions.end(),
            registry_id: RegistryId([7; 32]),
            channel: Channel::Control,
            oldest_version: *versions.start(),
            process_id: 5,
            reports_duplicate: true,
        }
    }

    #[test]
    fn keep_encoding_of_hello() {
        let expected = [&[3, 0][..], &[7; 32], &[0, 2, 0, 5, 0, 0, 0, 0, 0, 0, 0, 1]].concat();
        assert_eq!(
            (encode(&build_hello(2..=3)), HELLO_BYTES),
            (expected.clone(), expected.len())
        );
    }

    #[test]
    fn choose_newest_common_version_on_both_sides() {
        let iterate_ranges = || (1..5).flat_map(|start| (1..5).map(move |end| start..=end));
        for (own, other) in
            iterate_ranges().flat_map(|own| iterate_ranges().map(move |other| (own.clone(), other)))
        {
            let expected = own.clone().rfind(|version| other.contains(version));
            assert_eq!(
                build_hello(own).negotiate_version(&build_hello(other)).ok(),
                expected
            );
        }
    }

    #[test]
    fn refuse_every_bit_flip_of_registry_id_and_every_unknown_channel() {
        let own = build_hello(2..=2);
        for (index, bit) in
            (2..SHORT_HELLO_BYTES).flat_map(|index| (0..8).map(move |bit| (index, bit)))
        {
            let mut mutated = encode(&own);
            mutated[index] ^= 1 << bit;
            match (
                index,
                bit,
                decode(&mutated).map(|hello| own.negotiate_version(&hello)),
            ) {
                (2..34, _, Ok(Err(HelloError::Registry { .. })))
                | (34, 0..2, Ok(Ok(2)))
                | (34, 2.., Err(_)) => {}
                actual => panic!("unexpected index, bit and result {actual:?}"),
            }
        }
    }
}
