//! What the transport needs to know about a message.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::Channel;

use super::hello::PEER_VERSIONS;

/// A message that a `Transport` carries. Its encoding is never empty.
pub trait PeerMessage: BorshSerialize + BorshDeserialize + Send + Sync + 'static {
    /// Never returns `Channel::ControlCopy`.
    fn get_channel(&self) -> Channel;

    /// Returns the peer versions that have this message. It is sent on no other connection.
    fn get_peer_versions(&self) -> RangeInclusive<u16> {
        PEER_VERSIONS
    }

    /// Returns whether a round, a view change or a signature waits for this `Control` message.
    fn is_urgent(&self) -> bool {
        false
    }
}
