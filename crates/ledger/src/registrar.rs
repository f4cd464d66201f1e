//! The registrar's acts, and their effects once they are due (`docs/protocol/registrar.md`).
//!
//! Verifiers of release 0.2.0 know no hold, so each step is a derived request of existing operations.

use vidalia_types::{
    AccountId, Act, Appointment, Cause, Disposal, DisposalKind, Hash, Hold, LEDGER_ACCOUNT,
    MAX_REGISTRAR_RECORDS, Operation, OrderCause, OrderStep, Outcome, ProtocolVersion, PublicKey,
    ReceiptId, RegistrarAction, Rekey, SystemKey, SystemRecord, VersionedReceipt,
};

use crate::{
    error::require, extensions::Rejection, operations::MAX_TRADED_VERSION, records::ReceiptRecord,
    tables::Tables,
};

/// Most due records that one block executes.
const MAX_DUE_RECORDS: usize = 512;
/// The versions that a hold and its end use before the restored pledge.
const HOLD_VERSION_COUNT: u32 = 4;

/// The order behind a derived request, and the account that it concerns.
type Subject = (Hash, AccountId);

impl Tables {
    /// Checks that enough appointed `keys` of `account` may sign the acts `operations`.
    pub(crate) fn authorize_acts(
        &mut self,
        account: AccountId,
        keys: &[PublicKey],
        operations: &[Operation],
    ) -> Result<PublicKey, Rejection> {
        let appointment = (self.extensions.table.find_appointment())
            .filter(|appointment| appointment.account == account)
            .ok_or((0, Outcome::WrongKey))?;
        let is_appointed = |key: &&PublicKey| appointment.keys.contains(key);
        let keys = Vec::from_iter(keys.iter().filter(is_appointed).copied());
        self.authorize_delegates(account, &keys, appointment.approvals, operations)
    }

    /// Applies `act`, which `authorize_acts` has accepted.
    pub(crate) fn apply_act(&mut self, Act { order, action }: Act) -> Result<(), Outcome> {
        let table = &self.extensions.table;
        let appointment = table.find_appointment().ok_or(Outcome::WrongKey)?;
        let due_ms = (self.extensions.timestamp_ms).saturating_add(appointment.delay_ms);
        match action {
            RegistrarAction::Hold(id) => self.hold_receipt(order, id, None),
            RegistrarAction::Void(id) => self.hold_receipt(order, id, Some((None, due_ms))),
            RegistrarAction::Transfer { receipt, to } => {
                self.check_account(to)?;
                self.hold_receipt(order, receipt, Some((Some(to), due_ms)))
            }
            RegistrarAction::Lift(VersionedReceipt { id, version }) => {
                let receipt = self.get_active_receipt(id)?;
                let hold = *table.find_hold(id).ok_or(Outcome::NotHolder)?;
                require(receipt.version == version, Outcome::VersionConflict)?;
                self.end_hold(Hold { order, ..hold }, DisposalKind::Lift, hold.holder)
            }
            RegistrarAction::Rekey {
                account,
                key,
                recovery_key,
            } => {
                self.check_account(account)?;
                // A site's keys are the quorum's to replace, and so are the registrar's powers.
                require(
                    account != appointment.account
                        && self.sites.find_warehouse_site(account).is_none(),
                    Outcome::InvalidOperation,
                )?;
                self.announce_rekey(Rekey {
                    account,
                    order,
                    key,
                    recovery_key,
                    due_ms,
                })
            }
            RegistrarAction::CancelRekey(account) => {
                table.find_rekey(account).ok_or(Outcome::VersionConflict)?;
                self.cancel_rekey((order, account));
                Ok(())
            }
        }
    }

    /// `notice` has the recipient of a transfer, or none for a voiding, and the time of the effect.
    fn hold_receipt(
        &mut self,
        order: Hash,
        id: ReceiptId,
        notice: Option<(Option<AccountId>, u64)>,
    ) -> Result<(), Outcome> {
        // A lock assumes that its receipts stay unchanged.
        if let Some(deal) = self.extensions.table.find_locking_deal(id) {
            self.end_deal(deal);
        }
        let mut receipt = self.get_active_receipt(id)?;
        let (holder, pledgee) = (self.extensions.table.find_hold(id))
            .map_or((receipt.holder, receipt.pledgee), |hold| {
                (hold.holder, hold.pledgee)
            });
        let (step, disposal) = match notice {
            None => (OrderStep::Hold, None),
            Some((Some(to), due_ms)) => (
                OrderStep::TransferNotice,
                Some((DisposalKind::Transfer, to, due_ms)),
            ),
            Some((None, _)) if pledgee.is_some() => return Err(Outcome::Pledged),
            Some((None, due_ms)) => (
                OrderStep::VoidNotice,
                Some((DisposalKind::Void, holder, due_ms)),
            ),
        };
        require(
            receipt.version <= MAX_TRADED_VERSION - HOLD_VERSION_COUNT,
            Outcome::QuotaExceeded,
        )?;
        self.store_order_record(SystemRecord::Hold(Hold {
            receipt: id,
            order,
            holder,
            pledgee,
            disposal: disposal.map(|(kind, to, due_ms)| Disposal { kind, to, due_ms }),
        }))?;
        // The enforcement needs this pledgee, which no state shows.
        receipt.pledgee = Some(LEDGER_ACCOUNT);
        (self.receipts).set_record(id.0 as usize, ReceiptRecord::from_receipt(&receipt));
        let operations = vec![
            self.change_held_receipt(LEDGER_ACCOUNT, id, |receipt| Operation::Enforce { receipt })?,
            self.pledge_held_receipt(LEDGER_ACCOUNT, id, LEDGER_ACCOUNT)?,
        ];
        let due_ms = notice.map(|(_, due_ms)| due_ms);
        self.derive_order_request(LEDGER_ACCOUNT, (step, due_ms), (order, holder), operations);
        Ok(())
    }

    /// Removes the record of `hold`, and gives its receipt to `to` unless `kind` cancels it.
    fn end_hold(&mut self, hold: Hold, kind: DisposalKind, to: AccountId) -> Result<(), Outcome> {
        let (id, subject) = (hold.receipt, (hold.order, hold.holder));
        self.extensions.table.remove_record(SystemKey::Hold(id));
        let release =
            self.change_held_receipt(LEDGER_ACCOUNT, id, |receipt| Operation::Release { receipt })?;
        let transfer = |receipt| Operation::Transfer { receipt, to };
        let (step, last) = match kind {
            DisposalKind::Void => (OrderStep::Void, self.void_receipt(id)?),
            DisposalKind::Lift => (
                OrderStep::Lift,
                self.change_held_receipt(LEDGER_ACCOUNT, id, transfer)?,
            ),
            DisposalKind::Transfer => (
                OrderStep::OrderedTransfer,
                self.change_held_receipt(LEDGER_ACCOUNT, id, transfer)?,
            ),
        };
        self.derive_order_request(LEDGER_ACCOUNT, (step, None), subject, vec![release, last]);
        if let Some(pledgee) = hold.pledgee {
            let pledge = self.pledge_held_receipt(to, id, pledgee)?;
            self.derive_order_request(to, (OrderStep::RestoredPledge, None), subject, vec![pledge]);
        }
        Ok(())
    }

    /// Applies the operation that `build` returns for the current version of receipt `id`.
    fn change_held_receipt(
        &mut self,
        signer: AccountId,
        id: ReceiptId,
        build: impl FnOnce(VersionedReceipt) -> Operation,
    ) -> Result<Operation, Outcome> {
        let version = self.get_active_receipt(id)?.version;
        let operation = build(VersionedReceipt { id, version });
        self.change_receipt::<true>(signer, &operation)?;
        Ok(operation)
    }

    fn pledge_held_receipt(
        &mut self,
        signer: AccountId,
        id: ReceiptId,
        to: AccountId,
    ) -> Result<Operation, Outcome> {
        self.change_held_receipt(signer, id, |receipt| Operation::Pledge { receipt, to })
    }

    fn void_receipt(&mut self, id: ReceiptId) -> Result<Operation, Outcome> {
        let cancellation = |receipt| Operation::Cancel { receipt };
        let receipt = self.get_active_receipt(id)?;
        self.remove_outstanding(&receipt)?;
        self.change_held_receipt(LEDGER_ACCOUNT, id, cancellation)
    }

    fn announce_rekey(&mut self, rekey: Rekey) -> Result<(), Outcome> {
        self.check_keys(rekey.account, rekey.key, rekey.recovery_key)?;
        self.store_order_record(SystemRecord::Rekey(rekey))?;
        self.hide_recovery_key(rekey.account);
        let step = (OrderStep::RekeyNotice, Some(rekey.due_ms));
        self.derive_rotation(step, (rekey.order, rekey.account));
        Ok(())
    }

    fn cancel_rekey(&mut self, subject @ (_, account): Subject) {
        (self.extensions.table).remove_record(SystemKey::Rekey(account));
        self.restore_recovery_key(account);
        self.derive_rotation((OrderStep::RekeyCancellation, None), subject);
    }

    fn execute_rekey(&mut self, rekey: Rekey) {
        let account = rekey.account;
        (self.extensions.table).remove_record(SystemKey::Rekey(account));
        self.set_keys(account, rekey.key, rekey.recovery_key);
        self.finish_key_change(account);
        self.derive_rotation((OrderStep::Rekey, None), (rekey.order, account));
    }

    /// Derives a rotation to the keys that the account's leaf now has.
    fn derive_rotation(&mut self, step: (OrderStep, Option<u64>), subject: Subject) {
        if let Some(account) = self.get_account(subject.1) {
            let (key, recovery_key) = (account.key, account.recovery_key);
            let rotation = Operation::RotateKey { key, recovery_key };
            self.derive_order_request(account.id, step, subject, vec![rotation]);
        }
    }

    fn derive_order_request(
        &mut self,
        signer: AccountId,
        (step, due_ms): (OrderStep, Option<u64>),
        (order, owner): Subject,
        operations: Vec<Operation>,
    ) {
        let cause = Cause::Order(OrderCause {
            step,
            order,
            owner,
            height: self.extensions.height,
            inner_bytes: self.extensions.get_inner_bytes() as u32,
            due_ms,
        });
        (self.extensions).push_derived_result(signer, cause, operations);
    }

    fn store_order_record(&mut self, record: SystemRecord) -> Result<(), Outcome> {
        let table = &mut self.extensions.table;
        table.store_record(record);
        require(
            table.count_order_records() <= MAX_REGISTRAR_RECORDS,
            Outcome::QuotaExceeded,
        )
    }

    /// Replaces the appointment, which cancels all pending acts. Without one, all holds end too.
    pub(crate) fn replace_appointment(
        &mut self,
        appointment: Option<&Appointment>,
    ) -> Result<(), Outcome> {
        require(self.extensions.is_active, Outcome::InvalidOperation)?;
        match appointment {
            Some(appointment) => {
                self.check_account(appointment.account)?;
                (self.extensions.table).store_record(SystemRecord::Registrar(appointment.clone()));
            }
            None => (self.extensions.table).remove_record(SystemKey::Registrar {}),
        }
        self.cancel_pending_acts();
        Ok(())
    }

    /// Cancels each pending transfer, voiding and change of keys. Without an appointment, it makes
    /// the lift of each hold due. From protocol version 5, feeds get a derived request for each
    /// cancellation that fits the block.
    pub(crate) fn cancel_pending_acts(&mut self) {
        let is_dismissed = self.extensions.table.find_appointment().is_none();
        for record in self.extensions.table.list_order_records() {
            let should_derive =
                self.rules.has_version(ProtocolVersion::V5) && self.extensions.has_inner_capacity();
            if let SystemRecord::Rekey(Rekey { account, order, .. }) = record {
                self.extensions.table.remove_record(record.get_key());
                self.restore_recovery_key(account);
                if should_derive {
                    self.derive_rotation((OrderStep::RekeyCancellation, None), (order, account));
                }
            } else if let SystemRecord::Hold(hold) = record {
                let is_lifted = |disposal: Disposal| disposal.kind == DisposalKind::Lift;
                let disposal =
                    (is_dismissed || hold.disposal.is_some_and(is_lifted)).then_some(Disposal {
                        kind: DisposalKind::Lift,
                        to: hold.holder,
                        due_ms: 0,
                    });
                if disposal != hold.disposal {
                    let record = SystemRecord::Hold(Hold { disposal, ..hold });
                    self.extensions.table.store_record(record);
                    if should_derive && disposal.is_none() {
                        // It fails, without a change, only if the receipt has too few versions left.
                        _ = self.hold_receipt(hold.order, hold.receipt, None);
                    }
                }
            }
        }
    }

    /// Executes the acts whose time the block in execution has reached, earliest first.
    pub(crate) fn execute_due_acts(&mut self) {
        for _ in 0..MAX_DUE_RECORDS {
            match (self.extensions.table).find_due_record(self.extensions.timestamp_ms) {
                Some(&SystemRecord::Rekey(rekey)) => self.execute_rekey(rekey),
                Some(&SystemRecord::Hold(
                    hold @ Hold {
                        disposal: Some(Disposal { kind, to, .. }),
                        ..
                    },
                )) => {
                    // Only an unverified snapshot, which the root then refutes, can make it fail.
                    _ = self.end_hold(hold, kind, to);
                }
                _ => return,
            }
        }
    }
}
