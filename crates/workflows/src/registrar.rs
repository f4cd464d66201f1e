//! The registrar: drafts of its acts, and what is on hold or pending.

use std::{path::Path, time::Duration};

use serde::Serialize;
use vidalia_client::{Client, FIRST_ORDER_KEY, OrderPage, ProofTarget};
use vidalia_system::files::FileError;
use vidalia_types::{
    AccountId, Act, Appointment, Extension, Hash, Leg, Period, Permission, PublicKey, Receipt,
    ReceiptId, RegistrarAction, SystemKey, SystemRecord, VersionedReceipt, hash_parts,
};

use crate::{
    WorkflowError,
    deals::{DealFile, DealOptions, build_file},
    error::Result,
};

/// Returns the SHA-256 hash of the document at `path`, by which acts name it as their order.
pub fn hash_order(path: &Path) -> Result<Hash, FileError> {
    let bytes = std::fs::read(path).map_err(|cause| FileError::new(path, cause))?;
    Ok(hash_parts(&[&bytes]))
}

/// Returns the acts that end the current holds on the receipts `ids`, and no later ones.
pub async fn build_lifts(client: &Client, ids: &[ReceiptId]) -> Result<Vec<RegistrarAction>> {
    let proof = client.fetch_batch_proof(ids, ProofTarget::Current).await?;
    Ok(Vec::from_iter(proof.iterate_holdings().map(|holding| {
        let Receipt { id, version, .. } = *holding.receipt;
        RegistrarAction::Lift(VersionedReceipt { id, version })
    })))
}

/// Returns the unsigned deal in which the registrar's officers approve `actions` under `order`.
pub async fn draft_acts(
    client: &Client,
    order: Hash,
    actions: &[RegistrarAction],
    lifetime: Duration,
) -> Result<DealFile> {
    let appointment = client.fetch_appointment(ProofTarget::Current).await?;
    let operations = (actions.iter()).map(|&action| Extension::Act(Act { order, action }));
    let leg = Leg {
        account: appointment.ok_or(WorkflowError::NoRegistrar)?.account,
        operations: Vec::from_iter(operations.map(|extension| extension.to_operation())),
    };
    let options = DealOptions {
        lifetime,
        ..DealOptions::default()
    };
    build_file(client, vec![leg], &options).await
}

/// The records that a [`RegistrarReport`] lists.
#[derive(Clone, Copy, Debug)]
pub enum OrderSelection {
    Receipt(ReceiptId),
    Account(AccountId),
    /// Up to `limit`, from `first_key` or else from the first.
    Page {
        first_key: Option<SystemKey>,
        limit: usize,
    },
}

#[derive(Debug, Serialize)]
pub struct RegistrarReport {
    pub registrar: Option<Appointment>,
    /// The appointed keys that cannot sign, because they are no delegates with the permission `order`.
    pub inactive_keys: Vec<PublicKey>,
    #[serde(flatten)]
    pub orders: OrderPage,
    /// The period of all proofs.
    pub period: Period,
}

pub async fn fetch_registrar_report(
    client: &Client,
    selection: OrderSelection,
) -> Result<RegistrarReport> {
    let key = SystemKey::Registrar {};
    let proof = client.fetch_system_proof(key, ProofTarget::Current).await?;
    let registrar = proof
        .find_record(key)
        .and_then(SystemRecord::as_appointment);
    let (period, mut inactive_keys) = (proof.checkpoint.period, Vec::new());
    let target = ProofTarget::Period(period);
    if let Some(appointment) = registrar {
        let authority = client.fetch_authority(appointment.account, target).await?;
        inactive_keys.extend(appointment.keys.iter().filter(|key| {
            authority.find_delegate(key).is_none_or(|state| {
                state.is_expired(proof.state.timestamp_ms)
                    || !state.delegate.operations.contains(&Permission::Order)
            })
        }));
    }
    let mut orders = OrderPage::default();
    match selection {
        OrderSelection::Receipt(id) => orders.holds.extend(client.fetch_hold(id, target).await?),
        OrderSelection::Account(id) => orders.rekeys.extend(client.fetch_rekey(id, target).await?),
        OrderSelection::Page { first_key, limit } => {
            let first_key = first_key.unwrap_or(FIRST_ORDER_KEY);
            orders = client.list_orders(first_key, limit, period).await?;
        }
    }
    Ok(RegistrarReport {
        registrar: registrar.cloned(),
        inactive_keys,
        orders,
        period,
    })
}
