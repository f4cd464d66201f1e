//! Outgoing messages, and access to their consensus bodies.

use vidalia_consensus::Body;
use vidalia_replica::Message;
use vidalia_types::OperatorId;

/// A message on its way out.
#[derive(Clone)]
pub(super) struct Outgoing {
    /// In ascending order.
    pub recipients: Vec<OperatorId>,
    pub message: Message,
    pub delay_ms: u64,
}

pub(super) fn get_body(message: &Message) -> Option<&Body> {
    match message {
        Message::Consensus(message) => Some(&message.body),
        _ => None,
    }
}

pub(super) fn get_body_mut(message: &mut Message) -> Option<&mut Body> {
    match message {
        Message::Consensus(message) => Some(&mut message.body),
        _ => None,
    }
}
