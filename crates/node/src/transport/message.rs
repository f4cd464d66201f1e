//! What the transport needs to know about a message.

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::Channel;

/// A message that a `Transport` carries. Its encoding is never empty.
pub trait PeerMessage: BorshSerialize + BorshDeserialize + Send + Sync + 'static {
    /// Never returns `Channel::ControlCopy`.
    fn get_channel(&self) -> Channel;

    /// Returns whether a round, a view change or a signature waits for this `Control` message.
    fn is_urgent(&self) -> bool {
        false
    }
}
