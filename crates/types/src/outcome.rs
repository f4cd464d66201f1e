//! The outcome of an executed request.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, ReceiptId, RequestId};

/// Whether a request applied, or why it was rejected. Names and numbers are stable.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Outcome {
    /// Every operation applied.
    Committed = 0,
    /// The number, kind or size of the operations is outside the limits.
    InvalidOperation = 1,
    /// The signer does not exist, or the request's public key is not the signer's.
    WrongKey = 2,
    /// A named receipt does not exist.
    UnknownReceipt = 3,
    /// A named account does not exist.
    UnknownAccount = 4,
    /// A named site does not exist.
    UnknownSite = 5,
    /// The receipt is cancelled or split.
    ReceiptRetired = 6,
    /// The signer is not the holder.
    NotHolder = 7,
    /// The receipt has a pledgee.
    Pledged = 8,
    /// The signer is not the pledgee.
    NotPledgee = 9,
    /// The receipt has another version, or the request that `after` names has not committed.
    VersionConflict = 10,
    /// The signer is not the warehouse of the site.
    NotWarehouse = 11,
    /// The site is suspended.
    SiteInactive = 12,
    /// `serial` is not the site's `next_serial`.
    WrongSerial = 13,
    /// The operation would exceed a limit on receipts, accounts, splits or versions.
    QuotaExceeded = 14,
    /// The site's outstanding quantity would exceed its capacity.
    CapacityExceeded = 15,
    /// A quantity is out of range, or the parts of a split do not sum to the receipt's quantity.
    InvalidQuantity = 16,
    /// A new key is not a curve point or has small order.
    InvalidKey = 17,
    /// The governance operation does not apply to the current state.
    GovernanceRefused = 18,
}

/// A leaf of a block's results tree. Its 54 bytes and the leaf prefix fit one SHA-256 block.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct RequestResult {
    pub request_id: RequestId,
    pub expires_at_ms: u64,
    pub outcome: Outcome,
    /// Index of the rejected operation; 0 if the request committed.
    pub operation_index: u8,
    /// First of the consecutive receipt ids that the request created; 0 if it created none.
    pub first_receipt: ReceiptId,
    /// First of the consecutive account ids that the request created; 0 if it created none.
    pub first_account: AccountId,
}
