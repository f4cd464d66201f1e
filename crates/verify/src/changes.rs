//! The changes that a committed request made, and their effect on a receipt.

use vidalia_types::{
    AccountId, BlockRecord, Operation, Receipt, ReceiptId, ReceiptStatus, RequestBody, RequestId,
    Signer, VersionedReceipt,
    queries::{Change, ChangeKind, get_first_cursor},
};

/// Iterates over the changes of `body`, which committed in the block of `record` and created the
/// ids from `first_receipt` and `first_account` on. Each has the first cursor of the block and no
/// `request_id`.
pub fn iterate_changes<'a>(
    body: &'a RequestBody,
    record: &'a BlockRecord,
    first_receipt: ReceiptId,
    first_account: AccountId,
) -> impl Iterator<Item = Change> + 'a {
    let mut builder = ChangeBuilder {
        record,
        next_receipt: first_receipt,
        next_account: first_account,
    };
    (body.operations.iter()).filter_map(move |operation| match body.signer {
        Signer::Account(signer) => builder.build_change(signer, operation),
        Signer::Operator(_) => None,
    })
}

/// Iterates over the records after `change`: that of its receipt, and those of its parts. `previous`
/// supplies the immutable fields, and the holder after a release.
pub(crate) fn iterate_changed_receipts(
    previous: Receipt,
    change: &Change,
) -> impl Iterator<Item = Receipt> {
    let changed = Receipt {
        id: change.receipt.unwrap_or(previous.id),
        holder: change.holder.unwrap_or(match change.kind {
            ChangeKind::Release => previous.holder,
            _ => change.signer,
        }),
        pledgee: change.pledgee,
        version: change.version.unwrap_or_default(),
        status: match change.kind {
            ChangeKind::Split => ReceiptStatus::Split,
            ChangeKind::Cancel => ReceiptStatus::Cancelled,
            _ => ReceiptStatus::Active,
        },
        ..previous
    };
    let parts = change.parts.iter().zip(&change.part_quantities);
    std::iter::once(changed).chain(parts.map(move |(&id, &quantity)| Receipt {
        id,
        quantity,
        version: 0,
        status: ReceiptStatus::Active,
        ..changed
    }))
}

/// Builds the changes of one request, whose new receipts and accounts have consecutive ids.
struct ChangeBuilder<'a> {
    record: &'a BlockRecord,
    next_receipt: ReceiptId,
    next_account: AccountId,
}

impl ChangeBuilder<'_> {
    fn take_receipt_id(&mut self) -> ReceiptId {
        let id = self.next_receipt;
        self.next_receipt = id.get_next();
        id
    }

    fn build_change(&mut self, signer: AccountId, operation: &Operation) -> Option<Change> {
        let record = self.record;
        let build = |kind, target: Option<&VersionedReceipt>| Change {
            cursor: get_first_cursor(record.height),
            height: record.height,
            timestamp_ms: record.timestamp_ms,
            request_id: RequestId::default(),
            signer,
            kind,
            receipt: target.map(|target| target.id),
            version: target.map(|target| target.version.wrapping_add(1)),
            holder: None,
            pledgee: None,
            parts: Vec::new(),
            account: None,
            site: None,
            commodity: None,
            quantity: None,
            unit: None,
            terms_index: None,
            part_quantities: Vec::new(),
        };
        Some(match operation {
            Operation::Transfer { receipt, to } => Change {
                holder: Some(*to),
                ..build(ChangeKind::Transfer, Some(receipt))
            },
            Operation::Pledge { receipt, to } => Change {
                pledgee: Some(*to),
                ..build(ChangeKind::Pledge, Some(receipt))
            },
            Operation::Release { receipt } => build(ChangeKind::Release, Some(receipt)),
            Operation::Enforce { receipt } => Change {
                holder: Some(signer),
                ..build(ChangeKind::Enforce, Some(receipt))
            },
            Operation::Cancel { receipt } => build(ChangeKind::Cancel, Some(receipt)),
            Operation::Split {
                receipt,
                quantities,
            } => Change {
                parts: quantities.iter().map(|_| self.take_receipt_id()).collect(),
                part_quantities: quantities.clone(),
                ..build(ChangeKind::Split, Some(receipt))
            },
            Operation::Issue(issuance) => Change {
                receipt: Some(self.take_receipt_id()),
                version: Some(0),
                holder: Some(issuance.holder),
                pledgee: issuance.pledgee,
                site: Some(issuance.site),
                commodity: Some(issuance.commodity),
                quantity: Some(issuance.quantity),
                unit: Some(issuance.unit),
                ..build(ChangeKind::Issue, None)
            },
            Operation::OpenAccount { .. } => {
                let account = self.next_account;
                self.next_account = account.get_next();
                Change {
                    account: Some(account),
                    ..build(ChangeKind::OpenAccount, None)
                }
            }
            Operation::RotateKey { .. } => build(ChangeKind::RotateKey, None),
            Operation::Governance(_) | Operation::After(_) => return None,
        })
    }
}
