//! The registrar: its appointment, its acts and their records (`docs/protocol/registrar.md`).

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, DAY_MS, Hash, Height, MAX_APPROVALS, PublicKey, ReceiptId, VersionedReceipt,
};

/// Most keys that an appointment names.
pub const MAX_REGISTRAR_KEYS: usize = 16;
/// Most holds and pending changes of keys together.
pub const MAX_REGISTRAR_RECORDS: usize = 16_384;
const DELAY_RANGE_MS: RangeInclusive<u64> = 1_000..=365 * DAY_MS;

/// The account that a quorum has made the registrar, and the conditions of its acts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct Appointment {
    pub account: AccountId,
    /// Ascending. One counts only while it is a delegate of `account` with the permission `order`.
    pub keys: Vec<PublicKey>,
    /// The number of `keys` that must sign each act.
    pub approvals: u8,
    /// The time from the notice of a transfer, a voiding or a change of keys to its effect.
    pub delay_ms: u64,
}

/// Why no quorum can make an appointment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AppointmentError {
    #[error("expected at most {MAX_REGISTRAR_KEYS} distinct keys in ascending order")]
    Keys,
    #[error("expected 2 to {MAX_APPROVALS} approvals, and at least as many keys")]
    Approvals,
    #[error("expected a delay of 1 second to 365 days")]
    Delay,
}

impl Appointment {
    /// Checks the rules that do not depend on the state.
    pub fn check_form(&self) -> Result<(), AppointmentError> {
        let (keys, approvals) = (&self.keys, usize::from(self.approvals));
        if keys.len() > MAX_REGISTRAR_KEYS || !keys.is_sorted_by(|left, right| left < right) {
            Err(AppointmentError::Keys)
        } else if !(2..=MAX_APPROVALS.min(keys.len())).contains(&approvals) {
            Err(AppointmentError::Approvals)
        } else if !DELAY_RANGE_MS.contains(&self.delay_ms) {
            Err(AppointmentError::Delay)
        } else {
            Ok(())
        }
    }
}

/// What the registrar does. Only a lift names a version, so the holder cannot evade a hold by a transfer.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum RegistrarAction {
    /// Holds the receipt until a further act, and cancels its pending transfer or voiding.
    Hold(ReceiptId),
    /// Returns a held receipt to its holder and its pledgee. The version is that of the receipt on
    /// hold, so a lift that was withheld cannot end a later hold.
    Lift(VersionedReceipt),
    /// Holds the receipt, and after the delay gives it to `to`, with its pledge.
    Transfer { receipt: ReceiptId, to: AccountId },
    /// Holds an unpledged receipt, and cancels it after the delay.
    Void(ReceiptId),
    /// Replaces both keys of `account` after the delay.
    Rekey {
        account: AccountId,
        key: PublicKey,
        recovery_key: Option<PublicKey>,
    },
    /// Cancels the pending change of the account's keys.
    CancelRekey(AccountId),
}

impl RegistrarAction {
    pub fn get_receipt(&self) -> Option<ReceiptId> {
        match *self {
            Self::Hold(id) | Self::Void(id) => Some(id),
            Self::Lift(receipt) => Some(receipt.id),
            Self::Transfer { receipt, .. } => Some(receipt),
            Self::Rekey { .. } | Self::CancelRekey(_) => None,
        }
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Act {
    /// The SHA-256 hash of the document that orders the act.
    pub order: Hash,
    pub action: RegistrarAction,
}

/// How a hold ends.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(rename_all = "snake_case")]
pub enum DisposalKind {
    Lift,
    Transfer,
    Void,
}

/// The pending end of a hold.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct Disposal {
    pub kind: DisposalKind,
    /// The holder after a transfer. Otherwise it is the holder before the hold.
    pub to: AccountId,
    pub due_ms: u64,
}

/// A receipt whose holder and pledgee are account 4294967294 while the registrar holds it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct Hold {
    pub receipt: ReceiptId,
    /// The order of the last act.
    pub order: Hash,
    /// The holder before the hold.
    pub holder: AccountId,
    /// The pledgee before the hold, and after it.
    pub pledgee: Option<AccountId>,
    pub disposal: Option<Disposal>,
}

/// A pending change of an account's keys.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct Rekey {
    pub account: AccountId,
    pub order: Hash,
    pub key: PublicKey,
    pub recovery_key: Option<PublicKey>,
    pub due_ms: u64,
}

/// What a derived request does for an order.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum OrderStep {
    Hold,
    TransferNotice,
    VoidNotice,
    RekeyNotice,
    Lift,
    OrderedTransfer,
    Void,
    RestoredPledge,
    Rekey,
    RekeyCancellation,
}

/// The header of a derived request that an order causes.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct OrderCause {
    pub step: OrderStep,
    pub order: Hash,
    /// The holder before the hold, or the account whose keys change.
    pub owner: AccountId,
    /// With the bytes of earlier inner requests in the block, it makes the request unique.
    pub height: Height,
    pub inner_bytes: u32,
    /// When the act that a notice announces takes effect.
    pub due_ms: Option<u64>,
}
