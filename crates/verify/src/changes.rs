//! The changes that a committed request made, and their effect on a receipt.

use vidalia_types::{
    AccountId, BlockRecord, Cause, DERIVED_KEY, DealId, Extension, Operation, OrderCause, Parties,
    PublicKey, Receipt, ReceiptId, ReceiptStatus, RequestBody, RequestId, Signer,
    queries::{Change, ChangeCause, get_first_cursor},
};

/// Iterates over the changes of `body`, which committed under `key` in the block of `record` and
/// created the ids from `first_receipt` and `first_account` on. Each has the first cursor of the
/// block and no `request_id`.
pub fn iterate_changes<'a>(
    (key, body): (PublicKey, &'a RequestBody),
    record: &'a BlockRecord,
    first_receipt: ReceiptId,
    first_account: AccountId,
) -> impl Iterator<Item = Change> + 'a {
    let mut builder = ChangeBuilder {
        record,
        next_receipt: first_receipt,
        next_account: first_account,
        key: Some(key).filter(|key| *key != DERIVED_KEY),
        order: None,
        deal: None,
        cause: None,
        reference: None,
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
    let parties = Parties {
        holder: change.holder,
        pledgee: change.pledgee,
    };
    let changed = match change.kind.get_receipt_rule() {
        Some(rule) => rule.apply_to_receipt(previous, change.signer, parties),
        None => Receipt {
            holder: parties.holder.unwrap_or(change.signer),
            pledgee: parties.pledgee,
            status: ReceiptStatus::Active,
            ..previous
        },
    };
    let changed = Receipt {
        id: change.receipt.unwrap_or(previous.id),
        version: change.version.unwrap_or_default(),
        ..changed
    };
    let parts = change.parts.iter().zip(&change.part_quantities);
    std::iter::once(changed)
        .chain(parts.map(move |(&id, &quantity)| changed.build_part(id, quantity)))
}

/// Builds the changes of one request, whose new receipts and accounts have consecutive ids.
struct ChangeBuilder<'a> {
    record: &'a BlockRecord,
    next_receipt: ReceiptId,
    next_account: AccountId,
    key: Option<PublicKey>,
    order: Option<OrderCause>,
    deal: Option<DealId>,
    cause: Option<ChangeCause>,
    reference: Option<String>,
}

impl ChangeBuilder<'_> {
    fn take_receipt_id(&mut self) -> ReceiptId {
        let id = self.next_receipt;
        self.next_receipt = id.get_next();
        id
    }

    fn take_account_id(&mut self) -> AccountId {
        let id = self.next_account;
        self.next_account = id.get_next();
        id
    }

    /// Takes in what `extension` says about the following changes. The ledger commits a header only
    /// at the start of a leg or a derived request.
    fn apply_extension(&mut self, extension: Extension) {
        (self.deal, self.cause) = match extension {
            Extension::Leg(deal) => (Some(deal), None),
            Extension::Derived(Cause::Parts(deal)) => (deal, None),
            Extension::Derived(Cause::Lock(deal)) => (Some(deal), Some(ChangeCause::Lock)),
            Extension::Derived(Cause::Unlock(deal)) => (Some(deal), Some(ChangeCause::Unlock)),
            Extension::Derived(Cause::SiteKeys(..)) => (None, Some(ChangeCause::SiteKeys)),
            Extension::Derived(Cause::Order(cause)) => {
                self.order = Some(cause);
                (None, Some(cause.step.into()))
            }
            Extension::Reference(text) => {
                return self.reference = Some(text).filter(|text| !text.is_empty());
            }
            _ => return,
        };
    }

    fn build_change(&mut self, signer: AccountId, operation: &Operation) -> Option<Change> {
        if let Some(extension) = Extension::from_operation(operation) {
            self.apply_extension(extension);
        }
        let definition = operation.get_definition();
        let (kind, target, issuance) = (definition.kind?, definition.target, definition.issuance);
        let parties = match (kind.get_receipt_rule(), issuance) {
            (Some(rule), _) => rule.assign_parties(signer, definition.recipient),
            (None, issuance) => Parties {
                holder: issuance.map(|issuance| issuance.holder),
                pledgee: issuance.and_then(|issuance| issuance.pledgee),
            },
        };
        let changed = target.map(|target| (target.id, target.version.wrapping_add(1)));
        let (receipt, version) =
            (issuance.map(|_| (self.take_receipt_id(), 0)).or(changed)).unzip();
        let quantities = definition.part_quantities;
        Some(Change {
            cursor: get_first_cursor(self.record.height),
            height: self.record.height,
            timestamp_ms: self.record.timestamp_ms,
            request_id: RequestId::default(),
            signer,
            kind,
            receipt,
            version,
            holder: parties.holder,
            pledgee: parties.pledgee,
            parts: quantities.iter().map(|_| self.take_receipt_id()).collect(),
            account: (definition.new_account_count > 0).then(|| self.take_account_id()),
            site: issuance.map(|issuance| issuance.site),
            commodity: issuance.map(|issuance| issuance.commodity),
            quantity: issuance.map(|issuance| issuance.quantity),
            unit: issuance.map(|issuance| issuance.unit),
            terms_index: None,
            part_quantities: quantities.to_vec(),
            deal: self.deal,
            cause: self.cause,
            reference: parties.pledgee.and_then(|_| self.reference.clone()),
            key: self.key,
            cosigners: Vec::new(),
            order: self.order.map(|cause| cause.order),
            owner: self.order.map(|cause| cause.owner),
            due_ms: self.order.and_then(|cause| cause.due_ms),
        })
    }
}
