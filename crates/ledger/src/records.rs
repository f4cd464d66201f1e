//! Leaves in the fixed-size form in which memory and snapshots hold them.

use vidalia_merkle::{Record, RecordTree, UndoValue};
use vidalia_types::{
    Account, AccountId, CommodityId, NO_PLEDGEE, PublicKey, Receipt, ReceiptId, ReceiptStatus,
    RequestId, RequestResult, ResultDetail, SiteId, Unit, decode, encode,
};
use zerocopy::{
    FromBytes, Immutable, IntoBytes,
    little_endian::{U16, U32, U64},
};

/// An encoded `Receipt` without its id.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct ReceiptRecord {
    holder: U32,
    pledgee: U32,
    quantity: U64,
    version: U32,
    terms_index: U32,
    site: U32,
    commodity: U16,
    unit: u8,
    status: u8,
}

impl ReceiptRecord {
    #[inline]
    pub(crate) fn is_active(&self) -> bool {
        self.status == ReceiptStatus::Active as u8
    }

    #[inline]
    pub(crate) fn from_receipt(receipt: &Receipt) -> Self {
        Self {
            holder: receipt.holder.0.into(),
            pledgee: receipt.pledgee.unwrap_or(NO_PLEDGEE).0.into(),
            quantity: receipt.quantity.into(),
            version: receipt.version.into(),
            terms_index: receipt.terms_index.into(),
            site: receipt.site.0.into(),
            commodity: receipt.commodity.0.into(),
            unit: receipt.unit as u8,
            status: receipt.status as u8,
        }
    }

    #[inline]
    pub(crate) fn to_receipt(self, id: ReceiptId) -> Receipt {
        Receipt {
            id,
            holder: AccountId(self.holder.get()),
            pledgee: Some(AccountId(self.pledgee.get())).filter(|id| *id != NO_PLEDGEE),
            quantity: self.quantity.get(),
            version: self.version.get(),
            terms_index: self.terms_index.get(),
            site: SiteId(self.site.get()),
            commodity: CommodityId(self.commodity.get()),
            unit: match self.unit {
                0 => Unit::Gram,
                _ => Unit::Centipound,
            },
            // Only damaged memory holds another byte, and a retired receipt permits no operation.
            status: decode(&[self.status]).unwrap_or(ReceiptStatus::Cancelled),
        }
    }
}

impl Record for ReceiptRecord {
    type Message = [u8; 41];

    #[inline]
    fn build_leaf_message(&self, index: usize) -> Self::Message {
        let mut message = [0; 41];
        message[1..9].copy_from_slice(&(index as u64).to_le_bytes());
        message[9..].copy_from_slice(self.as_bytes());
        message
    }
}

/// The fields that an operation changes in a `ReceiptRecord`, which was therefore active.
#[derive(Clone, Copy)]
pub(crate) struct PreviousReceipt {
    holder: U32,
    pledgee: U32,
    version: U32,
}

pub(crate) type ReceiptTree = RecordTree<ReceiptRecord, PreviousReceipt>;

impl UndoValue<ReceiptRecord> for PreviousReceipt {
    fn from_record(previous: &ReceiptRecord) -> Self {
        assert_eq!(previous.status, ReceiptStatus::Active as u8, "status");
        Self {
            holder: previous.holder,
            pledgee: previous.pledgee,
            version: previous.version,
        }
    }

    fn restore_record(self, later: &ReceiptRecord) -> ReceiptRecord {
        ReceiptRecord {
            holder: self.holder,
            pledgee: self.pledgee,
            version: self.version,
            status: ReceiptStatus::Active as u8,
            ..*later
        }
    }
}

/// The keys of an `Account`, in one cache line.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct AccountRecord {
    key: [u8; 32],
    /// Zeros for none. They encode a point of small order, which is never a valid key.
    recovery_key: [u8; 32],
}

impl AccountRecord {
    pub(crate) fn new(key: PublicKey, recovery_key: Option<PublicKey>) -> Self {
        Self {
            key: key.0,
            recovery_key: recovery_key.unwrap_or_default().0,
        }
    }

    #[inline]
    pub(crate) fn to_account(self, id: AccountId) -> Account {
        Account {
            id,
            key: PublicKey(self.key),
            recovery_key: (self.recovery_key != [0; 32]).then_some(PublicKey(self.recovery_key)),
        }
    }
}

impl Record for AccountRecord {
    type Message = Vec<u8>;

    fn build_leaf_message(&self, index: usize) -> Self::Message {
        encode(&(0u8, self.to_account(AccountId(index as u32))))
    }
}

/// An encoded `RequestResult`.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct ResultRecord {
    request_id: [u8; 32],
    expires_at_ms: U64,
    outcome: u8,
    operation_index: u8,
    first_receipt: U64,
    first_account: U32,
}

impl ResultRecord {
    #[inline]
    pub(crate) fn from_result(result: &RequestResult) -> Self {
        Self {
            request_id: result.request_id.0,
            expires_at_ms: result.expires_at_ms.into(),
            outcome: result.outcome as u8,
            operation_index: result.operation_index,
            first_receipt: result.first_receipt.0.into(),
            first_account: result.first_account.0.into(),
        }
    }

    /// Returns `None` if the record has no valid outcome.
    pub(crate) fn to_result(self) -> Option<RequestResult> {
        decode(self.as_bytes()).ok()
    }

    /// Returns the detail of this result, which is at `result_index`, unless that is empty.
    #[inline]
    pub(crate) fn get_detail(&self, result_index: u32) -> Option<ResultDetail> {
        let detail = ResultDetail {
            result_index,
            operation_index: self.operation_index,
            first_receipt: ReceiptId(self.first_receipt.get()),
            first_account: AccountId(self.first_account.get()),
        };
        (!detail.is_empty()).then_some(detail)
    }

    #[inline]
    pub(crate) fn get_request_id(&self) -> RequestId {
        RequestId(self.request_id)
    }

    #[inline]
    pub(crate) fn get_expiry_ms(&self) -> u64 {
        self.expires_at_ms.get()
    }
}

impl Record for ResultRecord {
    type Message = [u8; 55];

    #[inline]
    fn build_leaf_message(&self, _: usize) -> Self::Message {
        let mut message = [0; 55];
        message[1..].copy_from_slice(self.as_bytes());
        message
    }
}
