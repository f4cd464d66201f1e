//! A test's control over the delivery of each message.

use vidalia_replica::Message;
use vidalia_types::OperatorId;

/// One message on its way to one recipient.
pub struct Envelope<'a> {
    pub unix_ms: u64,
    pub from: OperatorId,
    pub to: OperatorId,
    pub message: &'a Message,
}

/// What the network does with an `Envelope`.
pub enum Delivery {
    Deliver,
    Drop,
    Delay { delay_ms: u64 },
    Replace(Box<Message>),
}

pub(super) type MessageFilter<'a> = Box<dyn FnMut(&Envelope) -> Delivery + 'a>;
