//! The part of the model that transcribes `docs/protocol/registrar.md`. It writes each receipt
//! directly, and finds due acts by searching all records.

use std::collections::BTreeMap;

use vidalia_crypto::is_valid_account_key;
use vidalia_types::{Outcome::*, *};

use crate::model::{Tables, reject_first};

#[derive(Clone, Default)]
pub struct RegistrarTables {
    pub appointment: Option<Appointment>,
    pub holds: BTreeMap<ReceiptId, Hold>,
    pub rekeys: BTreeMap<AccountId, Rekey>,
}

impl RegistrarTables {
    pub fn iterate_records(&self) -> impl Iterator<Item = SystemRecord> {
        (self
            .appointment
            .iter()
            .cloned()
            .map(SystemRecord::Registrar))
        .chain(self.rekeys.values().copied().map(SystemRecord::Rekey))
        .chain(self.holds.values().copied().map(SystemRecord::Hold))
    }
}

impl Tables {
    pub fn replace_appointment(&mut self, appointment: Option<Appointment>) {
        for (account, rekey) in std::mem::take(&mut self.registrar.rekeys) {
            self.derive_rotation(OrderStep::RekeyCancellation, rekey.order, account, None);
        }
        for (id, hold) in self.registrar.holds.clone() {
            let lift = Disposal {
                kind: DisposalKind::Lift,
                to: hold.holder,
                due_ms: 0,
            };
            if appointment.is_none() {
                self.registrar.holds.get_mut(&id).unwrap().disposal = Some(lift);
            } else if hold.disposal.is_some_and(|disposal| disposal != lift) {
                self.hold_receipt(id, hold.order, None).unwrap();
            }
        }
        self.registrar.appointment = appointment;
    }

    pub fn apply_act(&mut self, Act { order, action }: Act) -> Result<(), Outcome> {
        let appointment = self.registrar.appointment.clone().unwrap();
        let due_ms = self.system.now_ms + appointment.delay_ms;
        let (id, kind, to) = match action {
            RegistrarAction::Hold(id) => (id, None, None),
            RegistrarAction::Lift(receipt) => (receipt.id, Some(DisposalKind::Lift), None),
            RegistrarAction::Void(id) => (id, Some(DisposalKind::Void), None),
            RegistrarAction::Transfer { receipt, to } => {
                reject_first([(self.is_unknown(to), UnknownAccount)])?;
                (receipt, Some(DisposalKind::Transfer), Some(to))
            }
            RegistrarAction::Rekey {
                account,
                key,
                recovery_key,
            } => {
                let is_warehouse = self.sites.iter().any(|site| site.warehouse == account);
                reject_first([
                    (self.is_unknown(account), UnknownAccount),
                    (
                        is_warehouse || account == appointment.account,
                        InvalidOperation,
                    ),
                    (
                        !recovery_key.iter().chain([&key]).all(is_valid_account_key),
                        InvalidKey,
                    ),
                ])?;
                let rekey = Rekey {
                    account,
                    order,
                    key,
                    recovery_key,
                    due_ms,
                };
                self.registrar.rekeys.insert(account, rekey);
                self.derive_rotation(OrderStep::RekeyNotice, order, account, Some(due_ms));
                return Ok(());
            }
            RegistrarAction::CancelRekey(account) => {
                self.registrar
                    .rekeys
                    .remove(&account)
                    .ok_or(VersionConflict)?;
                self.derive_rotation(OrderStep::RekeyCancellation, order, account, None);
                return Ok(());
            }
        };
        let status = self
            .receipts
            .get(id.0 as usize)
            .ok_or(UnknownReceipt)?
            .status;
        reject_first([(status != ReceiptStatus::Active, ReceiptRetired)])?;
        if let RegistrarAction::Lift(lifted) = action {
            let version = self.receipts[id.0 as usize].version;
            reject_first([
                (!self.registrar.holds.contains_key(&id), NotHolder),
                (lifted.version != version, VersionConflict),
            ])?;
            let hold = self.registrar.holds.remove(&id).unwrap();
            self.end_hold(Hold { order, ..hold }, DisposalKind::Lift, hold.holder);
            return Ok(());
        }
        self.hold_receipt(id, order, kind.map(|kind| (kind, to, due_ms)))
    }

    fn hold_receipt(
        &mut self,
        id: ReceiptId,
        order: Hash,
        notice: Option<(DisposalKind, Option<AccountId>, u64)>,
    ) -> Result<(), Outcome> {
        let locking_deal = self.system.iterate_locks().find_map(|(deal, lock)| {
            (lock.held_receipts.contains(&id) || lock.pledged_receipts.contains(&id))
                .then_some(deal)
        });
        locking_deal
            .into_iter()
            .for_each(|deal| self.end_deal(deal));
        let record = &mut self.receipts[id.0 as usize];
        let (holder, pledgee, version) = (record.holder, record.pledgee, record.version);
        let new = Hold {
            receipt: id,
            order,
            holder,
            pledgee,
            disposal: None,
        };
        let hold = self.registrar.holds.entry(id).or_insert(new);
        let (holder, kind) = (hold.holder, notice.map(|notice| notice.0));
        reject_first([(
            kind == Some(DisposalKind::Void) && hold.pledgee.is_some(),
            Pledged,
        )])?;
        hold.order = order;
        hold.disposal = notice.map(|(kind, to, due_ms)| Disposal {
            kind,
            to: to.unwrap_or(holder),
            due_ms,
        });
        (record.holder, record.pledgee) = (LEDGER_ACCOUNT, Some(LEDGER_ACCOUNT));
        record.version += 2;
        let name = |offset| VersionedReceipt {
            id,
            version: version + offset,
        };
        let operations = [
            Operation::Enforce { receipt: name(0) },
            Operation::Pledge {
                receipt: name(1),
                to: LEDGER_ACCOUNT,
            },
        ];
        let step = match kind {
            None => OrderStep::Hold,
            Some(DisposalKind::Void) => OrderStep::VoidNotice,
            Some(_) => OrderStep::TransferNotice,
        };
        let cause = self.build_cause(step, order, holder, notice.map(|notice| notice.2));
        self.system
            .derive_request(LEDGER_ACCOUNT, cause, &operations);
        Ok(())
    }

    fn end_hold(&mut self, hold: Hold, kind: DisposalKind, to: AccountId) {
        let (id, record) = (hold.receipt, &mut self.receipts[hold.receipt.0 as usize]);
        let (version, site) = (record.version, record.site);
        let name = |offset| VersionedReceipt {
            id,
            version: version + offset,
        };
        let transfer = Operation::Transfer {
            receipt: name(1),
            to,
        };
        let (step, last) = match kind {
            DisposalKind::Lift => (OrderStep::Lift, transfer),
            DisposalKind::Transfer => (OrderStep::OrderedTransfer, transfer),
            DisposalKind::Void => (OrderStep::Void, Operation::Cancel { receipt: name(1) }),
        };
        match kind {
            DisposalKind::Void => record.status = ReceiptStatus::Cancelled,
            _ => record.holder = to,
        }
        record.pledgee = hold.pledgee;
        record.version += 2 + u32::from(hold.pledgee.is_some());
        self.recompute_totals(site);
        let cause = self.build_cause(step, hold.order, hold.holder, None);
        let release = Operation::Release { receipt: name(0) };
        self.system
            .derive_request(LEDGER_ACCOUNT, cause, &[release, last]);
        if let Some(pledgee) = hold.pledgee {
            let cause = self.build_cause(OrderStep::RestoredPledge, hold.order, hold.holder, None);
            let pledge = Operation::Pledge {
                receipt: name(2),
                to: pledgee,
            };
            self.system.derive_request(to, cause, &[pledge]);
        }
    }

    pub fn execute_due_acts(&mut self) {
        let holds = (self.registrar.holds.values())
            .filter_map(|hold| Some((hold.disposal?.due_ms, SystemKey::Hold(hold.receipt))));
        let rekeys = (self.registrar.rekeys.values())
            .map(|rekey| (rekey.due_ms, SystemKey::Rekey(rekey.account)));
        let mut due = Vec::from_iter(
            holds
                .chain(rekeys)
                .filter(|(due_ms, _)| *due_ms <= self.system.now_ms),
        );
        due.sort();
        for (_, key) in due {
            if let SystemKey::Hold(id) = key {
                let hold = self.registrar.holds.remove(&id).unwrap();
                let Disposal { kind, to, .. } = hold.disposal.unwrap();
                self.end_hold(hold, kind, to);
            } else if let SystemKey::Rekey(id) = key {
                let Rekey {
                    order,
                    key,
                    recovery_key,
                    ..
                } = self.registrar.rekeys.remove(&id).unwrap();
                self.accounts[id.0 as usize] = Account {
                    id,
                    key,
                    recovery_key,
                };
                self.system.finish_key_change(id);
                self.derive_rotation(OrderStep::Rekey, order, id, None);
            }
        }
    }

    fn derive_rotation(
        &mut self,
        step: OrderStep,
        order: Hash,
        id: AccountId,
        due_ms: Option<u64>,
    ) {
        let Account {
            key, recovery_key, ..
        } = self.list_account_leaves()[id.0 as usize];
        let cause = self.build_cause(step, order, id, due_ms);
        self.system
            .derive_request(id, cause, &[Operation::RotateKey { key, recovery_key }]);
    }

    fn build_cause(
        &mut self,
        step: OrderStep,
        order: Hash,
        owner: AccountId,
        due_ms: Option<u64>,
    ) -> Cause {
        self.system.order_steps.push(step);
        Cause::Order(OrderCause {
            step,
            order,
            owner,
            height: self.system.height,
            inner_bytes: self.system.inner_bytes,
            due_ms,
        })
    }
}
