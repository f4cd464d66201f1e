//! The registrar's holds and pending acts, and drafts of new acts, which are deals.

use std::time::Duration;

use axum::Json;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use vidalia_types::{
    AccountId, Appointment, Hash, Hold, Period, PublicKey, ReceiptId, RegistrarAction, Rekey,
    SystemKey, limits::MAX_OPERATIONS,
};
use vidalia_workflows::{
    deals::DealOptions,
    registrar::{OrderSelection, draft_acts, fetch_registrar_report},
};

use crate::{
    context::Gateway,
    deals::{DraftedDeal, review_draft},
    endpoint::Body,
    error::{ApiError, ApiResult, check_length},
};

const PAGE_RECORD_COUNT: usize = 100;

#[derive(Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ActsInput {
    /// The SHA-256 hash of the document that orders the acts.
    order: Hash,
    /// Each has exactly one field.
    #[schemars(length(min = 1, max = MAX_OPERATIONS - 1))]
    actions: Vec<RegistrarAction>,
    /// The time within which the officers must sign and submit: 1 hour by default, and at most 7 days.
    valid_for_ms: Option<u64>,
}

pub async fn create_draft(
    gateway: Gateway,
    Body(input): Body<ActsInput>,
) -> ApiResult<Json<DraftedDeal>> {
    check_length("actions", input.actions.len(), MAX_OPERATIONS - 1)?;
    let lifetime =
        (input.valid_for_ms).map_or(DealOptions::default().lifetime, Duration::from_millis);
    let file = draft_acts(&gateway.client, input.order, &input.actions, lifetime).await?;
    review_draft(&gateway, &file).await
}

/// At most one field. Without any, it selects the first 100 records.
#[derive(Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct OrdersInput {
    /// Only the hold on this receipt.
    receipt: Option<ReceiptId>,
    /// Only the pending replacement of this account's keys.
    account: Option<AccountId>,
    /// The `next_key` of the previous page.
    first_key: Option<SystemKey>,
}

/// What the checkpoint of `period` proves.
#[derive(Debug, Serialize, JsonSchema)]
pub struct Orders {
    /// Absent if the registry has no registrar.
    #[serde(skip_serializing_if = "Option::is_none")]
    registrar: Option<Appointment>,
    /// The appointed keys that cannot sign.
    inactive_keys: Vec<PublicKey>,
    rekeys: Vec<Rekey>,
    /// Each has the holder and the pledgee from before the hold.
    holds: Vec<Hold>,
    /// Absent after the last page.
    #[serde(skip_serializing_if = "Option::is_none")]
    next_key: Option<SystemKey>,
    period: Period,
}

pub async fn show_orders(
    gateway: Gateway,
    Body(input): Body<OrdersInput>,
) -> ApiResult<Json<Orders>> {
    let selection = match (input.receipt, input.account, input.first_key) {
        (Some(id), None, None) => OrderSelection::Receipt(id),
        (None, Some(id), None) => OrderSelection::Account(id),
        (None, None, first_key @ (None | Some(SystemKey::Rekey(_) | SystemKey::Hold(_)))) => {
            OrderSelection::Page {
                first_key,
                limit: PAGE_RECORD_COUNT,
            }
        }
        _ => {
            return Err(ApiError::from_malformed(
                "expected at most one of `receipt`, `account`, and a `next_key` as `first_key`",
            ));
        }
    };
    let report = fetch_registrar_report(&gateway.client, selection).await?;
    Ok(Json(Orders {
        registrar: report.registrar,
        inactive_keys: report.inactive_keys,
        rekeys: report.orders.rekeys,
        holds: report.orders.holds,
        next_key: report.orders.next_key,
        period: report.period,
    }))
}
