//! Peer messages and actions.

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_crypto::ShareProof;
use vidalia_types::{
    ACKNOWLEDGMENT_DST, BlockDigest, BlsSignature, CHECKPOINT_DST, Checkpoint, Epoch, Height,
    Period, Recipient, StateRoot, build_checkpoint_message,
};

/// Most items in one message; a receiver ignores a longer message.
pub const MAX_MESSAGE_ITEMS: usize = 32;

/// What a statement is about. The group signs at most one statement per subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    Period(Period),
    Height(Height),
}

impl Subject {
    /// Every operator combines the shares of a period, but only one those of a height.
    pub(crate) fn needs_proof(self) -> bool {
        matches!(self, Self::Period(_))
    }
}

/// The subjects for which the caller allows shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SigningLimit {
    pub last_height: Height,
    /// The first period that may not be signed.
    pub open_period: Period,
}

impl SigningLimit {
    pub(crate) fn contains_subject(self, subject: Subject) -> bool {
        match subject {
            Subject::Period(period) => period < self.open_period,
            Subject::Height(height) => height <= self.last_height,
        }
    }
}

/// What the group signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Statement {
    Checkpoint { period: Period, root: StateRoot },
    Block(BlockDigest),
}

impl Statement {
    pub fn get_subject(&self) -> Subject {
        match self {
            Self::Checkpoint { period, .. } => Subject::Period(*period),
            Self::Block(digest) => Subject::Height(digest.record.height),
        }
    }

    /// Returns the state root, which also commits to the rest of a block digest.
    pub fn get_root(&self) -> StateRoot {
        match self {
            Self::Checkpoint { root, .. } => *root,
            Self::Block(digest) => digest.state_root,
        }
    }

    /// Returns the hash-to-curve domain separation tag.
    pub fn get_dst(&self) -> &'static [u8] {
        match self {
            Self::Checkpoint { .. } => CHECKPOINT_DST,
            Self::Block(_) => ACKNOWLEDGMENT_DST,
        }
    }

    pub fn build_message(&self) -> Vec<u8> {
        match self {
            Self::Checkpoint { period, root } => build_checkpoint_message(*period, root),
            Self::Block(digest) => digest.build_message(),
        }
    }
}

/// The sender's signature share, under the sharing of `epoch`, on its statement about `subject`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Share {
    pub epoch: Epoch,
    pub subject: Subject,
    /// Lets a receiver with another root set the share aside without suspecting its sender.
    pub root: StateRoot,
    pub signature: BlsSignature,
    /// Required for a period, and ignored for a height.
    pub proof: Option<ShareProof>,
}

/// A statement and its signature under the group key, which is the same in every epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupSignature {
    pub statement: Statement,
    pub signature: BlsSignature,
}

/// An old statement from the local log, with its group signature if the log has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredStatement {
    pub statement: Statement,
    pub signature: Option<BlsSignature>,
}

/// Asks for the group signature on `subject`, or else for the receiver's share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignatureRequest {
    pub epoch: Epoch,
    pub subject: Subject,
    /// Bitmap of the members of `epoch` whose share the sender already holds or does not need.
    pub held_shares: u128,
}

/// A message between the signers of two operators. The transport authenticates the sender.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Shares(Vec<Share>),
    Signatures(Vec<GroupSignature>),
    Requests(Vec<SignatureRequest>),
}

impl Message {
    /// Returns whether a signature waits for this message. Signatures and requests are redundant:
    /// a block has several combiners, and another collector follows within 100 ms.
    pub fn is_urgent(&self) -> bool {
        matches!(self, Self::Shares(_))
    }

    pub(crate) fn get_item_count(&self) -> usize {
        match self {
            Self::Shares(shares) => shares.len(),
            Self::Signatures(signatures) => signatures.len(),
            Self::Requests(requests) => requests.len(),
        }
    }
}

/// An output of the signer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Send {
        to: Recipient,
        message: Message,
    },
    /// A verified checkpoint of a locally sealed period. Periods may complete in any order.
    Checkpoint(Checkpoint),
    /// A verified signature on the local `digest`.
    BlockSignature {
        digest: BlockDigest,
        signature: BlsSignature,
    },
    /// The group signed another state for `height`. The signer ignores all further input; the
    /// caller rebuilds the state and creates a new one.
    Diverged {
        height: Height,
        local: StateRoot,
        certified: StateRoot,
    },
}
