//! The operations of one authorized request or leg, in order.

use vidalia_types::{
    Account, AccountId, Cause, Consent, DealId, Extension, MAX_REFERENCE_BYTES, Operation, Outcome,
    PublicKey, ReceiptId, RequestId, VersionedReceipt,
};

use crate::{
    delegates::Consenting,
    error::require,
    extensions::{FirstIds, Rejection},
    tables::Tables,
};

/// What the operations of a list have in common.
#[derive(Clone, Copy)]
pub(crate) struct ListContext<'a> {
    /// The signer as it was before the request.
    pub(crate) signer: &'a Account,
    /// One of its two keys; the signing key if delegates sign.
    pub(crate) key: &'a PublicKey,
    pub(crate) consenting: Consenting<'a>,
    pub(crate) has_committed: &'a dyn Fn(&RequestId) -> bool,
}

/// The operations of the derived request that follows a list, each with its index in the list.
#[derive(Default)]
pub(crate) struct PartOperations(Vec<(usize, Operation)>);

impl Tables {
    #[inline]
    pub(crate) fn get_next_ids(&self) -> FirstIds {
        (self.get_next_receipt_id(), self.get_next_account_id())
    }

    /// Returns the ids of a result whose request began at `next_ids`.
    #[inline]
    pub(crate) fn select_created_ids(&self, (receipt, account): FirstIds) -> FirstIds {
        let (next_receipt, next_account) = self.get_next_ids();
        (
            if next_receipt > receipt {
                receipt
            } else {
                ReceiptId(0)
            },
            if next_account > account {
                account
            } else {
                AccountId(0)
            },
        )
    }

    /// Applies `operations`, except those on their own parts, which `apply_part_operations` takes.
    pub(crate) fn apply_operation_list(
        &mut self,
        context: ListContext,
        operations: &[Operation],
    ) -> Result<PartOperations, Rejection> {
        let (first_receipt, mut parts) = (self.get_next_receipt_id(), PartOperations::default());
        // No operation depends on its signer's consent, so only the last value is stored.
        let mut consent = None;
        for (index, operation) in operations.iter().enumerate() {
            let is_owner = *context.key == context.signer.key;
            let result = if let (Operation::After(id), 0, true) = (operation, index, is_owner) {
                require((context.has_committed)(id), Outcome::VersionConflict)
            } else if is_owner && let Some(extension) = self.extensions.decode_operation(operation)
            {
                (self.apply_extension(context.signer, extension, first_receipt, &mut consent))
                    .map(|deferred| parts.0.extend(deferred.map(|operation| (index, operation))))
            } else {
                (self.apply_operation(context.signer, context.key, operation)).and_then(|()| {
                    self.check_consent(context.signer.id, operation, context.consenting)
                })
            };
            result.map_err(|outcome| (index, outcome))?;
        }
        if let Some(consent) = consent {
            (self.extensions.table)
                .edit_authority(context.signer.id, |record| record.consent = consent);
        }
        Ok(parts)
    }

    /// Returns the operation, if any, that `extension` adds to the derived request.
    fn apply_extension(
        &mut self,
        signer: &Account,
        extension: Extension,
        first_receipt: ReceiptId,
        consent: &mut Option<Consent>,
    ) -> Result<Option<Operation>, Outcome> {
        let next_receipt = self.get_next_receipt_id();
        let name_part = |index: u16| {
            let (id, version) = (ReceiptId(first_receipt.0 + u64::from(index)), 0);
            require(id < next_receipt, Outcome::UnknownReceipt)
                .map(|()| VersionedReceipt { id, version })
        };
        match extension {
            Extension::AddDelegate(delegate) => self.add_delegate(signer, delegate)?,
            Extension::RemoveDelegate(key) => self.remove_delegate(signer.id, key)?,
            Extension::SetConsent(new) => *consent = Some(new),
            Extension::Reference(ref text) => {
                require(text.len() <= MAX_REFERENCE_BYTES, Outcome::InvalidOperation)?;
                return Ok(Some(extension.to_operation()));
            }
            Extension::TransferPart { index, to } => {
                return name_part(index).map(|receipt| Some(Operation::Transfer { receipt, to }));
            }
            Extension::PledgePart { index, to } => {
                return name_part(index).map(|receipt| Some(Operation::Pledge { receipt, to }));
            }
            Extension::SubmitDeal(_)
            | Extension::LockDeal(..)
            | Extension::WithdrawDeal(_)
            | Extension::Leg(_)
            | Extension::Act(_)
            | Extension::NewNumber(_)
            | Extension::Derived(..) => return Err(Outcome::InvalidOperation),
        }
        Ok(None)
    }

    /// Applies `parts` as a derived request, unless they are only references.
    pub(crate) fn apply_part_operations(
        &mut self,
        context: ListContext,
        deal: Option<DealId>,
        PartOperations(parts): PartOperations,
    ) -> Result<(), Rejection> {
        let signer = context.signer;
        let has_target =
            |(_, operation): &&(_, Operation)| operation.get_definition().target.is_some();
        for (index, operation) in parts.iter().filter(has_target) {
            (self.apply_operation(signer, &signer.key, operation))
                .and_then(|()| self.check_consent(signer.id, operation, context.consenting))
                .map_err(|outcome| (*index, outcome))?;
        }
        if parts.iter().any(|part| has_target(&part)) {
            let operations = Vec::from_iter(parts.into_iter().map(|(_, operation)| operation));
            (self.extensions).push_derived_result(signer.id, Cause::Parts(deal), operations);
        }
        Ok(())
    }
}
