//! The signing state of one local statement.

use vidalia_crypto::ShareSet;
use vidalia_types::{BlsSignature, Height};

use crate::{GroupSignature, Share, Statement};

/// What an operator has collected for one statement under the sharing of the current epoch.
#[derive(Default)]
pub(crate) struct Collection {
    pub(crate) shares: ShareSet,
    /// Bitmap of the members that sent a share, also after the signature was complete.
    pub(crate) senders: u128,
    /// Bitmap of the members whose first share named another root.
    pub(crate) conflicting_senders: u128,
    pub(crate) own_share: Option<Share>,
    /// Whether the own share of a checkpoint has gone to all peers.
    pub(crate) is_broadcast: bool,
    /// Whether this operator requested the shares as the collector, and broadcasts their result.
    pub(crate) is_collector: bool,
    /// Whether a sample of peers was asked after a later height had been signed.
    pub(crate) is_gap_sampled: bool,
}

/// A statement that local execution produced.
pub(crate) struct Slot {
    pub(crate) statement: Statement,
    /// The height whose state the statement covers; unknown, and 0, if `is_loaded`.
    pub(crate) height: Height,
    /// False if execution produced two statements about the subject: the first may be signed.
    pub(crate) is_signable: bool,
    /// Whether the statement was read from the log. If it is wrong, the current state need not be.
    pub(crate) is_loaded: bool,
    /// The slot is kept until this time, even outside the retention window.
    pub(crate) retained_until_ms: u64,
    /// When the signature is late; `None` if members sign the statement only on request.
    pub(crate) late_from_ms: Option<u64>,
    /// Whether this operator is one of the first combiners of the height, and broadcasts its signature.
    pub(crate) is_combiner: bool,
    /// The verified group signature.
    pub(crate) signature: Option<BlsSignature>,
    pub(crate) collection: Collection,
}

impl Slot {
    pub(crate) fn new(statement: Statement, height: Height, is_signable: bool) -> Self {
        Self {
            statement,
            height,
            is_signable,
            is_loaded: false,
            retained_until_ms: 0,
            late_from_ms: None,
            is_combiner: false,
            signature: None,
            collection: Collection::default(),
        }
    }

    pub(crate) fn is_late(&self, now_ms: u64) -> bool {
        self.signature.is_none() && self.late_from_ms.is_some_and(|from_ms| now_ms >= from_ms)
    }

    pub(crate) fn get_group_signature(&self) -> Option<GroupSignature> {
        let statement = self.statement;
        self.signature.map(|signature| GroupSignature {
            statement,
            signature,
        })
    }
}
