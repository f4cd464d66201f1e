//! The rules of the operations that accounts sign. The order of the checks is part of the
//! protocol, because it decides the outcome. A failed operation may leave changes, which the
//! caller rolls back.

use vidalia_types::{
    Account, AccountId, Issuance, Operation, Outcome, ProtocolVersion, PublicKey, Receipt,
    ReceiptStatus, SignerRole, Terms, VersionedReceipt,
    limits::{MAX_QUANTITY, MAX_SPLIT_PARTS, MAX_TERMS_BYTES},
};

use crate::{error::require, records::ReceiptRecord, splits::check_split_limits, tables::Tables};

/// From protocol version 2, the last receipt version that an operation with a recipient consumes. The later
/// ones suffice to end a pledge and then to split or cancel the receipt, so no version wraps.
pub(crate) const MAX_TRADED_VERSION: u32 = u32::MAX - 3;

impl Tables {
    /// Applies `operation` of a request by `signer`, as it was before the request, under `key`.
    #[inline]
    pub(crate) fn apply_operation(
        &mut self,
        signer: &Account,
        key: &PublicKey,
        operation: &Operation,
    ) -> Result<(), Outcome> {
        let is_rotation = matches!(operation, Operation::RotateKey { .. });
        require(*key == signer.key || is_rotation, Outcome::WrongKey)?;
        let id = signer.id;
        match operation {
            Operation::Transfer { .. }
            | Operation::Pledge { .. }
            | Operation::Release { .. }
            | Operation::Enforce { .. } => _ = self.change_receipt::<false>(id, operation)?,
            Operation::Cancel { .. } => {
                let receipt = self.change_receipt::<false>(id, operation)?;
                self.remove_outstanding(&receipt)?;
            }
            Operation::Split { quantities, .. } => {
                let receipt = self.change_receipt::<false>(id, operation)?;
                self.create_parts(receipt, quantities)?;
            }
            Operation::Issue(issuance) => self.issue_receipt(id, issuance)?,
            Operation::OpenAccount { key, recovery_key } => {
                self.open_account(id, *key, *recovery_key)?;
            }
            Operation::RotateKey {
                key: new_key,
                recovery_key,
            } => {
                let may_change_recovery = signer.recovery_key.is_none_or(|current| current == *key);
                require(
                    may_change_recovery || *recovery_key == signer.recovery_key,
                    Outcome::WrongKey,
                )?;
                self.check_keys(id, *new_key, *recovery_key)?;
                self.set_keys(id, *new_key, *recovery_key);
            }
            Operation::Governance(_) | Operation::After(_) => {
                return Err(Outcome::InvalidOperation);
            }
        }
        Ok(())
    }

    /// Removes a cancelled `receipt` from the totals and the counts of its site.
    pub(crate) fn remove_outstanding(&mut self, receipt: &Receipt) -> Result<(), Outcome> {
        (self.sites.edit_site(receipt.site)?).subtract_outstanding(receipt)?;
        (self.active.edit_counts(receipt.site)).retire_receipt(self.splits.is_part(receipt));
        Ok(())
    }

    /// Applies the `ReceiptRule` of `operation`, and returns the changed receipt. Only a derived
    /// operation can name a recipient that is no account, or cancel without the warehouse.
    #[inline(always)]
    pub(crate) fn change_receipt<const IS_DERIVED: bool>(
        &mut self,
        signer: AccountId,
        operation: &Operation,
    ) -> Result<Receipt, Outcome> {
        let definition = operation.get_definition();
        let (target, rule) = (definition.target.zip(definition.get_receipt_rule()))
            .ok_or(Outcome::InvalidOperation)?;
        let role = match IS_DERIVED && rule.role.is_holder() {
            true => SignerRole::Holder,
            false => rule.role,
        };
        let receipt = self.authorize_receipt(&target, signer, role)?;
        if let Some(recipient) = definition.recipient {
            require(
                receipt.version <= MAX_TRADED_VERSION
                    || !self.rules.has_version(ProtocolVersion::V2),
                Outcome::QuotaExceeded,
            )?;
            if !IS_DERIVED {
                self.check_account(recipient)?;
            }
        }
        let parties = rule.assign_parties(signer, definition.recipient);
        let receipt = rule.apply_to_receipt(receipt, signer, parties);
        let record = ReceiptRecord::from_receipt(&receipt);
        self.receipts.set_record(receipt.id.0 as usize, record);
        Ok(receipt)
    }

    /// Returns the receipt that `target` names, if `signer` may change it in `role`.
    #[inline(always)]
    pub(crate) fn authorize_receipt(
        &self,
        target: &VersionedReceipt,
        signer: AccountId,
        role: SignerRole,
    ) -> Result<Receipt, Outcome> {
        let receipt = self.get_active_receipt(target.id)?;
        role.check_signer(&receipt, signer)?;
        require(
            role.is_holder() || !self.extensions.table.is_locked(receipt.id),
            Outcome::Pledged,
        )?;
        if role == SignerRole::HoldingWarehouse {
            let warehouse = self.sites.get_site(receipt.site)?.warehouse;
            require(warehouse == signer, Outcome::NotWarehouse)?;
        }
        require(receipt.version == target.version, Outcome::VersionConflict)?;
        Ok(receipt)
    }

    #[inline]
    pub(crate) fn check_account(&self, id: AccountId) -> Result<AccountId, Outcome> {
        require(id < self.get_next_account_id(), Outcome::UnknownAccount).map(|()| id)
    }

    fn create_parts(&mut self, receipt: Receipt, quantities: &[u64]) -> Result<(), Outcome> {
        require(
            (2..=MAX_SPLIT_PARTS).contains(&quantities.len()),
            Outcome::InvalidOperation,
        )?;
        let sum: u128 = quantities.iter().copied().map(u128::from).sum();
        require(
            !quantities.contains(&0) && sum == receipt.quantity.into(),
            Outcome::InvalidQuantity,
        )?;
        self.sites
            .add_receipts(receipt.site, quantities.len() as u64)?;
        let active = self.active.edit_counts(receipt.site);
        active.retire_receipt(self.splits.is_part(&receipt));
        active.part_count += quantities.len() as u64;
        let issue = self.splits.add_parts(&receipt, quantities.len());
        let min_quantity = quantities.iter().copied().fold(u64::MAX, u64::min);
        let site = self.sites.get_site(receipt.site)?;
        let part_divisor =
            check_split_limits(&self.rules, site, issue, (min_quantity, receipt.unit))?;
        self.check_receipt_limits(receipt.site, part_divisor)?;
        for &quantity in quantities {
            let part = receipt.build_part(self.get_next_receipt_id(), quantity);
            self.receipts
                .push_record(ReceiptRecord::from_receipt(&part));
        }
        Ok(())
    }

    fn issue_receipt(&mut self, signer: AccountId, issuance: &Issuance) -> Result<(), Outcome> {
        (self.sites.get_site(issuance.site)?).check_issuer(signer, issuance.serial)?;
        require(
            issuance.terms.0.len() <= MAX_TERMS_BYTES,
            Outcome::InvalidOperation,
        )?;
        require(
            (1..=MAX_QUANTITY).contains(&issuance.quantity),
            Outcome::InvalidQuantity,
        )?;
        let receipt = Receipt {
            id: self.get_next_receipt_id(),
            holder: self.check_account(issuance.holder)?,
            pledgee: (issuance.pledgee.map(|id| self.check_account(id))).transpose()?,
            quantity: issuance.quantity,
            version: 0,
            terms_index: (self.terms.get_size() + self.new_terms.len()) as u32,
            site: issuance.site,
            commodity: issuance.commodity,
            unit: issuance.unit,
            status: ReceiptStatus::Active,
        };
        self.sites.add_receipts(issuance.site, 1)?;
        self.active.edit_counts(issuance.site).issued_count += 1;
        self.check_receipt_limits(issuance.site, 1)?;
        let site = self.sites.edit_site(issuance.site)?;
        site.add_outstanding(&receipt)?;
        site.next_serial += 1;
        self.receipts
            .push_record(ReceiptRecord::from_receipt(&receipt));
        self.new_terms.push(Terms {
            index: receipt.terms_index,
            site: issuance.site,
            serial: issuance.serial,
            text: issuance.terms.clone(),
        });
        Ok(())
    }

    fn open_account(
        &mut self,
        signer: AccountId,
        key: PublicKey,
        recovery_key: Option<PublicKey>,
    ) -> Result<(), Outcome> {
        let site = (self.sites.find_warehouse_site(signer)).ok_or(Outcome::NotWarehouse)?;
        let site = self.sites.edit_site(site)?;
        require(site.limits.is_active, Outcome::SiteInactive)?;
        require(
            site.account_count < site.limits.account_quota,
            Outcome::QuotaExceeded,
        )?;
        site.account_count += 1;
        self.add_account(key, recovery_key).map(drop)
    }
}
