//! What travels between the drivers of two operators.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize, de::EnumExt};
use vidalia_consensus::Body;
use vidalia_replica::{Frontend, Message};
use vidalia_types::{Channel, OperatorId, Recipient};

use crate::{
    packed_batch::{PackedBatch, UnpackingError},
    transport::PeerMessage,
};

/// The first byte of a packed batch. No variant of `Message` has it.
const PACKED_BATCH_TAG: u8 = u8::MAX;

#[allow(
    clippy::large_enum_variant,
    reason = "a box would cost an allocation for each message"
)]
pub enum WireMessage {
    Plain(Message),
    PackedBatch(PackedBatch),
}

impl WireMessage {
    /// Packs `message` if it is a batch for all peers, with the keys in the ledger of `frontend`.
    pub fn pack_message(frontend: &Frontend, to: Recipient, message: Message) -> Self {
        if let (Recipient::All, Message::Consensus(inner)) = (to, &message)
            && let Body::Batch(batch) = &inner.body
            && let Some(ledger) = frontend.get_ledger()
            && let Some(packed) =
                ledger.read_signing_keys(|keys| PackedBatch::pack_batch(batch, keys))
        {
            return Self::PackedBatch(packed);
        }
        Self::Plain(message)
    }

    /// Restores a packed batch of `sender` with the keys in the ledger of `frontend`.
    pub fn unpack_message(
        self,
        frontend: &Frontend,
        sender: OperatorId,
    ) -> Result<Message, UnpackingError> {
        match self {
            Self::Plain(message) => Ok(message),
            Self::PackedBatch(packed) => {
                let governance = frontend.get_governance().ok_or(UnpackingError::Behind)?;
                packed.check_sender(sender, governance.get_committee())?;
                let ledger = frontend.get_ledger().ok_or(UnpackingError::Behind)?;
                let batch = ledger.read_signing_keys(|keys| packed.unpack_batch(keys))?;
                Ok(Message::Consensus(vidalia_consensus::Message {
                    epoch: batch.header.epoch,
                    body: Body::Batch(batch),
                }))
            }
        }
    }
}

impl BorshSerialize for WireMessage {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Plain(message) => message.serialize(writer),
            Self::PackedBatch(packed) => (PACKED_BATCH_TAG, packed).serialize(writer),
        }
    }
}

impl BorshDeserialize for WireMessage {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            PACKED_BATCH_TAG => PackedBatch::deserialize_reader(reader).map(Self::PackedBatch),
            tag => Message::deserialize_variant(reader, tag).map(Self::Plain),
        }
    }
}

impl PeerMessage for WireMessage {
    fn get_channel(&self) -> Channel {
        match self {
            Self::Plain(message) => message.get_channel(),
            Self::PackedBatch(_) => Channel::Lane,
        }
    }

    fn is_urgent(&self) -> bool {
        matches!(self, Self::Plain(message) if message.is_urgent())
    }
}
