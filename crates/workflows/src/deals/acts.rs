//! What the registrar's acts in a deal would do, from proofs.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::try_join_all;
use serde::Serialize;
use vidalia_client::{Client, ProofTarget};
use vidalia_crypto::is_valid_account_key;
use vidalia_types::{
    AccountId, Act, Appointment, Hash, LEDGER_ACCOUNT, Leg, Operation, Outcome, Receipt, ReceiptId,
    ReceiptStatus, RegistrarAction, StateSummary,
};
use vidalia_verify::Holding;

use crate::error::Result;

/// The `operation_index` of the only leg of a deal with acts.
const LEG_STEP_INDEX: usize = 1;

/// An act, and the receipt that it names.
#[derive(Clone, Debug, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct ActReview {
    pub order: Hash,
    pub action: RegistrarAction,
    /// With the holder and the pledgee from before any hold.
    pub receipt: Option<Receipt>,
    /// Whether the registrar already holds `receipt`.
    pub is_held: bool,
    /// The time from the commit to the effect, unless that is immediate.
    pub delay_ms: Option<u64>,
}

/// The state that the acts of a deal read.
struct Trial<'a> {
    appointment: &'a Appointment,
    account_count: u64,
    /// Each with whether the registrar holds it.
    receipts: BTreeMap<ReceiptId, (Receipt, bool)>,
    /// Whether each named account has a pending change of keys.
    rekeys: BTreeMap<AccountId, bool>,
    /// Those of the accounts to rekey that are warehouses.
    warehouses: BTreeSet<AccountId>,
}

impl Trial<'_> {
    fn check_account(&self, id: AccountId) -> Result<(), Outcome> {
        (u64::from(id.0) < self.account_count)
            .then_some(())
            .ok_or(Outcome::UnknownAccount)
    }

    /// It checks no quota, and does not refuse the published keys of test registries.
    fn apply_act(&mut self, Act { order, action }: Act) -> Result<ActReview, Outcome> {
        let mut review = ActReview {
            order,
            action,
            receipt: None,
            is_held: false,
            delay_ms: None,
        };
        let delay_ms = Some(self.appointment.delay_ms);
        if let Some(id) = action.get_receipt() {
            let (receipt, is_held) = self.receipts.get_mut(&id).ok_or(Outcome::UnknownReceipt)?;
            if receipt.status != ReceiptStatus::Active {
                return Err(Outcome::ReceiptRetired);
            }
            (review.receipt, review.is_held) = (Some(*receipt), *is_held);
            *is_held = !matches!(action, RegistrarAction::Lift(_));
            // The end of a lock and a restored pledge each use one more version.
            let lock = receipt.pledgee.take_if(|id| *id == LEDGER_ACCOUNT);
            let has_third_version = lock.is_some() || (!*is_held && receipt.pledgee.is_some());
            receipt.version = (receipt.version).saturating_add(2 + u32::from(has_third_version));
        }
        let pledgee = review.receipt.and_then(|receipt| receipt.pledgee);
        match action {
            RegistrarAction::Lift(_) if !review.is_held => return Err(Outcome::NotHolder),
            RegistrarAction::Lift(lifted)
                if review
                    .receipt
                    .is_some_and(|receipt| receipt.version != lifted.version) =>
            {
                return Err(Outcome::VersionConflict);
            }
            RegistrarAction::Hold(_) | RegistrarAction::Lift(_) => {}
            RegistrarAction::Void(_) if pledgee.is_some_and(|id| id != LEDGER_ACCOUNT) => {
                return Err(Outcome::Pledged);
            }
            RegistrarAction::Void(_) => review.delay_ms = delay_ms,
            RegistrarAction::Transfer { to, .. } => {
                self.check_account(to)?;
                review.delay_ms = delay_ms;
            }
            RegistrarAction::Rekey { account, .. }
                if account == self.appointment.account || self.warehouses.contains(&account) =>
            {
                return Err(Outcome::InvalidOperation);
            }
            RegistrarAction::Rekey {
                account,
                key,
                recovery_key,
            } => {
                self.check_account(account)?;
                if !recovery_key.iter().chain([&key]).all(is_valid_account_key) {
                    return Err(Outcome::InvalidKey);
                }
                self.rekeys.insert(account, true);
                review.delay_ms = delay_ms;
            }
            RegistrarAction::CancelRekey(account) => {
                if self.rekeys.insert(account, false) != Some(true) {
                    return Err(Outcome::VersionConflict);
                }
            }
        }
        Ok(review)
    }
}

/// Returns the acts of `leg`, or else the index of the step that the state would reject. `holdings`
/// has the receipts that they name.
pub(super) async fn review_acts(
    client: &Client,
    (leg, appointment): (&Leg, Option<&Appointment>),
    holdings: Vec<Holding<'_>>,
    (state, target): (&StateSummary, ProofTarget),
) -> Result<Result<Vec<ActReview>, (usize, Outcome)>> {
    let Some(appointment) = appointment else {
        return Ok(Err((LEG_STEP_INDEX, Outcome::WrongKey)));
    };
    let acts = Vec::from_iter(leg.operations.iter().filter_map(Operation::decode_act));
    let receipts = try_join_all(holdings.iter().map(async |holding| {
        let mut receipt = *holding.receipt;
        let is_held = receipt.holder == LEDGER_ACCOUNT;
        if is_held && let Some(hold) = client.fetch_hold(receipt.id, target).await? {
            (receipt.holder, receipt.pledgee) = (hold.holder, hold.pledgee);
        }
        Result::<_>::Ok((receipt.id, (receipt, is_held)))
    }));
    let rekeys = try_join_all(acts.iter().map(async |act| match act.action {
        RegistrarAction::CancelRekey(id) => client.fetch_rekey(id, target).await,
        _ => Ok(None),
    }));
    let warehouses = try_join_all(acts.iter().map(async |act| match act.action {
        RegistrarAction::Rekey { account, .. } if u64::from(account.0) < state.accounts.size => {
            let proof = client.fetch_account_proof(account, target).await?;
            client.find_warehouse_site(&proof).await
        }
        _ => Ok(None),
    }));
    let mut trial = Trial {
        warehouses: (warehouses.await?.into_iter().flatten())
            .map(|site| site.leaf.warehouse)
            .collect(),
        appointment,
        account_count: state.accounts.size,
        receipts: BTreeMap::from_iter(receipts.await?),
        rekeys: (rekeys.await?.into_iter().flatten())
            .map(|rekey| (rekey.account, true))
            .collect(),
    };
    Ok((acts.into_iter().zip(LEG_STEP_INDEX + 1..))
        .map(|(act, index)| trial.apply_act(act).map_err(|outcome| (index, outcome)))
        .collect())
}
