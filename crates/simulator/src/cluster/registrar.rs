//! The clients' delegates, and the appointment and the acts of the registrar.

use rand::{RngExt, seq::IndexedRandom};
use vidalia_client::sign_legs;
use vidalia_crypto::{SigningKey, derive_test_account_key};
use vidalia_governance::{Change, GovernanceOperation, Proposal, ProposalStatus};
use vidalia_types::{
    AccountId, Act, Appointment, DAY_MS, Deal, Delegate, Extension, Hash, Height, Leg, Operation,
    Permission, ReceiptId, RegistrarAction, SignedDeal, VersionedReceipt,
};

use super::{Cluster, image::TEST_STATE};
use crate::{
    OperatorSet, Violation,
    checker::{REGISTRAR, REGISTRAR_DELAY_MS},
};

/// Longer than the least interval between the proposals of one operator.
const PROPOSAL_INTERVAL_MS: u64 = 3_000;

/// Returns the keys that any account may add as delegates, in ascending order. Both are appointed.
pub(super) fn list_delegate_keys() -> [SigningKey; 2] {
    let mut keys = [100, 101].map(|id| derive_test_account_key(AccountId(id)));
    keys.sort_by_key(SigningKey::get_public_key);
    keys
}

impl Cluster<'_> {
    /// Has each member propose the appointment until its state lists that as closed, or an act has
    /// committed. A second appointment would cancel pending acts, which the model does not know.
    pub(super) fn advance_appointment(&mut self) -> Result<(), Violation> {
        if !self.scenario.has_registrar()
            || self.queue.now_ms < self.writes.next_appointment_ms
            || self.checker.get_authorities().state.is_appointed
        {
            return Ok(());
        }
        self.writes.next_appointment_ms = self.queue.now_ms + PROPOSAL_INTERVAL_MS;
        let change = Change::Registrar(Some(Appointment {
            account: REGISTRAR,
            keys: Vec::from_iter(list_delegate_keys().iter().map(SigningKey::get_public_key)),
            approvals: 2,
            delay_ms: REGISTRAR_DELAY_MS,
        }));
        for operator in OperatorSet::from_iter(self.machines.iter().map(|machine| machine.operator))
        {
            let Some(governance) = self.get_governance(operator) else {
                continue;
            };
            let is_applied = (governance.build_summary().proposals.iter()).any(|summary| {
                summary.proposal.change == change && summary.status == ProposalStatus::Applied
            });
            if !is_applied && governance.get_committee().find_index(operator).is_some() {
                let (expires_at_ms, roster_id) = (
                    self.report.start_unix_ms + DAY_MS,
                    governance.compute_roster_id(),
                );
                let proposal = Proposal::new(change.clone(), expires_at_ms, roster_id, Vec::new());
                self.submit_governance(
                    operator,
                    operator,
                    &GovernanceOperation::Propose(proposal),
                )?;
            }
        }
        Ok(())
    }

    fn choose_action(&mut self, receipt: ReceiptId, account: AccountId) -> RegistrarAction {
        let held = self.checker.get_authorities().list_held_receipts();
        match self.rng.random_range(0..16) {
            0..3 => RegistrarAction::Hold(receipt),
            3..7 => {
                let id = *held.choose(&mut self.rng).unwrap_or(&receipt);
                let holding = self.checker.get_model().get_holding(id, Height(u64::MAX));
                let version = holding.map_or(0, |holding| holding.version);
                RegistrarAction::Lift(VersionedReceipt { id, version })
            }
            7..11 => RegistrarAction::Transfer {
                receipt,
                to: account,
            },
            11 => RegistrarAction::Void(receipt),
            12 => RegistrarAction::CancelRekey(account),
            _ => RegistrarAction::Rekey {
                account,
                key: derive_test_account_key(account).get_public_key(),
                recovery_key: None,
            },
        }
    }

    /// Returns the submission of a new act or, sometimes, of an earlier one. A few lack a signature.
    fn choose_act(&mut self, receipt: ReceiptId, account: AccountId) -> Extension {
        let act = Act {
            order: Hash(self.rng.random()),
            action: self.choose_action(receipt, account),
        };
        self.writes.acts.push(Deal {
            valid_from_ms: self.queue.now_ms - 1_000,
            deadline_ms: self.queue.now_ms + 60_000,
            legs: vec![Leg {
                account: REGISTRAR,
                operations: vec![Extension::Act(act).to_operation()],
            }],
            ..Deal::default()
        });
        let acts = &self.writes.acts;
        let index = match self.rng.random_ratio(1, 5) {
            true => self.rng.random_range(0..acts.len()),
            false => acts.len() - 1,
        };
        let (deal, keys) = (acts[index].clone(), list_delegate_keys());
        let signatures = (keys[usize::from(self.rng.random_ratio(1, 10))..].iter())
            .flat_map(|key| sign_legs(&self.checker.registry_id, &deal, REGISTRAR, key))
            .collect();
        Extension::SubmitDeal(SignedDeal { signatures, deal })
    }

    /// Returns a change of delegates or an act, and a receipt to prove, in half of the calls of a
    /// scenario with a registrar.
    pub(super) fn choose_authority_operation(
        &mut self,
    ) -> Option<((AccountId, Operation), ReceiptId)> {
        if !self.scenario.has_registrar() || self.rng.random() {
            return None;
        }
        let locked = (self.writes.deals.last())
            .and_then(|deal| deal.legs[0].operations[0].get_definition().target);
        let any = ReceiptId(
            self.rng
                .random_range(0..self.checker.get_model().get_receipt_count()),
        );
        let receipt =
            (locked.filter(|_| self.rng.random_ratio(1, 3))).map_or(any, |target| target.id);
        let keys = list_delegate_keys().map(|key| key.get_public_key());
        let authorities = self.checker.get_authorities();
        let missing = keys
            .into_iter()
            .find(|key| !authorities.is_delegate(REGISTRAR, *key));
        let account = AccountId(self.rng.random_range(0..TEST_STATE.account_count));
        let build_addition = |key| {
            Extension::AddDelegate(Delegate {
                key,
                operations: vec![Permission::Transfer, Permission::Confirm, Permission::Order],
                approvals: 1,
                max_daily_grams: None,
                expires_at_ms: None,
            })
        };
        let (signer, extension) = match (missing, self.rng.random_range(0..12)) {
            (Some(key), 0..9) => (REGISTRAR, build_addition(key)),
            (_, 0..3) => (account, build_addition(keys[0])),
            (_, 3) => (account, Extension::RemoveDelegate(keys[0])),
            _ => (account, self.choose_act(receipt, account)),
        };
        Some(((signer, extension.to_operation()), receipt))
    }
}
