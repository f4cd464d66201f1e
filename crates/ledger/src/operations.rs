//! The rules of the operations that accounts sign. The order of the checks is part of the
//! protocol, because it decides the outcome. A failed operation may leave changes, which the
//! caller rolls back.

use vidalia_types::{
    Account, AccountId, Issuance, Operation, Outcome, ProtocolVersion, PublicKey, Receipt,
    ReceiptStatus, Terms, VersionedReceipt,
    limits::{MAX_QUANTITY, MAX_SPLIT_PARTS, MAX_TERMS_BYTES},
};

use crate::{
    error::require,
    keys::check_account_keys,
    records::{AccountRecord, ReceiptRecord},
    sites::{add_outstanding, subtract_outstanding},
    splits::check_split_limits,
    tables::Tables,
};

/// From protocol version 2, the last receipt version that a transfer or pledge consumes. The later
/// ones suffice to end a pledge and then to split or cancel the receipt, so no version wraps.
const MAX_TRADED_VERSION: u32 = u32::MAX - 3;

/// What the signer of an operation must be to its receipt.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    Holder,
    /// The holder, and also the warehouse of the receipt's site.
    HoldingWarehouse,
    Pledgee,
}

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
            Operation::Transfer { receipt, to } => {
                let mut receipt = self.authorize_trade(receipt, id)?;
                receipt.holder = self.check_account(*to)?;
                self.update_receipt(receipt);
            }
            Operation::Pledge { receipt, to } => {
                let mut receipt = self.authorize_trade(receipt, id)?;
                receipt.pledgee = Some(self.check_account(*to)?);
                self.update_receipt(receipt);
            }
            Operation::Release { receipt } => {
                let mut receipt = self.authorize_receipt(receipt, id, Role::Pledgee)?;
                receipt.pledgee = None;
                self.update_receipt(receipt);
            }
            Operation::Enforce { receipt } => {
                let mut receipt = self.authorize_receipt(receipt, id, Role::Pledgee)?;
                (receipt.holder, receipt.pledgee) = (id, None);
                self.update_receipt(receipt);
            }
            Operation::Cancel { receipt } => {
                let mut receipt = self.authorize_receipt(receipt, id, Role::HoldingWarehouse)?;
                subtract_outstanding(self.sites.edit_site(receipt.site)?, &receipt)?;
                (self.active.edit_counts(receipt.site))
                    .retire_receipt(self.splits.is_part(&receipt));
                receipt.status = ReceiptStatus::Cancelled;
                self.update_receipt(receipt);
            }
            Operation::Split {
                receipt,
                quantities,
            } => {
                let receipt = self.authorize_receipt(receipt, id, Role::Holder)?;
                self.split_receipt(receipt, quantities)?;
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
                check_account_keys(&self.genesis, id, *new_key, *recovery_key)?;
                let record = AccountRecord::new(*new_key, *recovery_key);
                self.accounts.set_record(id.0 as usize, record);
            }
            Operation::Governance(_) | Operation::After(_) => {
                return Err(Outcome::InvalidOperation);
            }
        }
        Ok(())
    }

    /// Returns the receipt that `target` names, if `signer` may change it in `role`.
    #[inline]
    fn authorize_receipt(
        &self,
        target: &VersionedReceipt,
        signer: AccountId,
        role: Role,
    ) -> Result<Receipt, Outcome> {
        let receipt = self.get_receipt(target.id).ok_or(Outcome::UnknownReceipt)?;
        require(
            receipt.status == ReceiptStatus::Active,
            Outcome::ReceiptRetired,
        )?;
        if role == Role::Pledgee {
            require(receipt.pledgee == Some(signer), Outcome::NotPledgee)?;
        } else {
            require(receipt.holder == signer, Outcome::NotHolder)?;
            require(receipt.pledgee.is_none(), Outcome::Pledged)?;
        }
        if role == Role::HoldingWarehouse {
            let warehouse = self.sites.get_site(receipt.site)?.warehouse;
            require(warehouse == signer, Outcome::NotWarehouse)?;
        }
        require(receipt.version == target.version, Outcome::VersionConflict)?;
        Ok(receipt)
    }

    /// Like `authorize_receipt`, for a transfer or a pledge.
    #[inline]
    fn authorize_trade(
        &self,
        target: &VersionedReceipt,
        signer: AccountId,
    ) -> Result<Receipt, Outcome> {
        let receipt = self.authorize_receipt(target, signer, Role::Holder)?;
        require(
            receipt.version <= MAX_TRADED_VERSION || !self.rules.has_version(ProtocolVersion::V2),
            Outcome::QuotaExceeded,
        )?;
        Ok(receipt)
    }

    #[inline]
    fn check_account(&self, id: AccountId) -> Result<AccountId, Outcome> {
        require(id < self.get_next_account_id(), Outcome::UnknownAccount).map(|()| id)
    }

    /// Stores `receipt` with the next version. Only a version that a trade under protocol
    /// version 1 has taken beyond `MAX_TRADED_VERSION` can wrap.
    #[inline]
    fn update_receipt(&mut self, mut receipt: Receipt) {
        receipt.version = receipt.version.wrapping_add(1);
        let record = ReceiptRecord::from_receipt(&receipt);
        self.receipts.set_record(receipt.id.0 as usize, record);
    }

    fn split_receipt(&mut self, mut receipt: Receipt, quantities: &[u64]) -> Result<(), Outcome> {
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
        self.check_receipt_limits(receipt.site, true)?;
        let issue = self.splits.add_parts(&receipt, quantities.len());
        if self.rules.has_version(ProtocolVersion::V2) {
            let min_quantity = quantities.iter().copied().fold(u64::MAX, u64::min);
            check_split_limits(
                self.sites.get_site(receipt.site)?,
                issue,
                min_quantity,
                receipt.unit,
            )?;
        }
        for &quantity in quantities {
            let part = Receipt {
                quantity,
                version: 0,
                ..receipt
            };
            self.receipts
                .push_record(ReceiptRecord::from_receipt(&part));
        }
        receipt.status = ReceiptStatus::Split;
        self.update_receipt(receipt);
        Ok(())
    }

    fn issue_receipt(&mut self, signer: AccountId, issuance: &Issuance) -> Result<(), Outcome> {
        let site = self.sites.get_site(issuance.site)?;
        require(site.warehouse == signer, Outcome::NotWarehouse)?;
        require(site.limits.is_active, Outcome::SiteInactive)?;
        require(issuance.serial == site.next_serial, Outcome::WrongSerial)?;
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
        self.check_receipt_limits(issuance.site, false)?;
        let site = self.sites.edit_site(issuance.site)?;
        add_outstanding(site, &receipt)?;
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
