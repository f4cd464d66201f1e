//! Checkpoints, proofs and acknowledgments, before verification.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BlockDigest, BlsSignature, Hash, Period, Receipt, RequestResult, StateRoot, StateSummary, Terms,
};

/// Hash-to-curve domain separation tag of checkpoint signatures.
pub const CHECKPOINT_DST: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";
/// Hash-to-curve domain separation tag of block signatures in acknowledgments.
pub const ACKNOWLEDGMENT_DST: &[u8] = b"VIDALIA_ACK_V1_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";

/// The group's signature on the state root of a period.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Checkpoint {
    pub period: Period,
    pub root: StateRoot,
    pub signature: BlsSignature,
}

/// Returns the message that the group signs under `CHECKPOINT_DST`.
pub fn build_checkpoint_message(period: Period, root: &StateRoot) -> Vec<u8> {
    [
        b"vidalia/checkpoint/v1".as_slice(),
        &period.0.to_be_bytes(),
        &root.0,
    ]
    .concat()
}

/// A self-contained proof of a receipt and its terms. Paths list siblings from the leaf upward.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct ReceiptProof {
    pub format_version: u8,
    pub checkpoint: Checkpoint,
    pub state: StateSummary,
    pub receipt: Receipt,
    #[cfg_attr(feature = "schema", schemars(with = "crate::schema::Path"))]
    pub receipt_path: Vec<Hash>,
    pub terms: Terms,
    #[cfg_attr(feature = "schema", schemars(with = "crate::schema::Path"))]
    pub terms_path: Vec<Hash>,
}

/// A self-contained proof of a request's outcome.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Acknowledgment {
    pub format_version: u8,
    pub result: RequestResult,
    /// Index of `result` in the block's results tree.
    pub index: u64,
    #[cfg_attr(feature = "schema", schemars(with = "crate::schema::Path"))]
    pub path: Vec<Hash>,
    pub block: BlockDigest,
    pub signature: BlsSignature,
}

/// Consecutive periods that share one state, because no block has a timestamp between their ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedPeriods {
    pub first: Period,
    pub last: Period,
    pub height: crate::Height,
    pub root: StateRoot,
}

impl SealedPeriods {
    /// Returns whether one of the periods is a multiple of `interval_periods`.
    pub fn is_snapshot_due(&self, interval_periods: u64) -> bool {
        self.first
            .0
            .checked_next_multiple_of(interval_periods)
            .is_some_and(|due| due <= self.last.0)
    }
}
