//! The portfolio of an account, and its changes by polling or by webhook.

use std::borrow::Cow;

use axum::{Json, extract::Path};
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::{
    Deserialize, Serialize, Serializer,
    ser::{Error, SerializeSeq},
};
use tokio::task::block_in_place;
use vidalia_book::Totals;
use vidalia_client::ProofTarget;
use vidalia_types::{Account, AccountId, Height, Period, PledgeLocks};
use vidalia_verify::iterate_holdings;
use vidalia_workflows::{
    account_changes::{AccountCursor, AccountPage},
    portfolio::{PageSpool, SpooledPortfolio},
    reports::{Collateral, ListedReceipt},
};

use crate::{
    context::Gateway,
    cursor::{format_cursor, parse_cursor},
    endpoint::{Body, Id, Streamed},
    error::ApiResult,
    receipts::{ReceiptRecord, TotalsSchema},
    webhooks::{Destination, WebhookName, WebhookStatus},
};

/// The keys of an account at a checkpoint that follows every request that was acknowledged before the call.
#[derive(Debug, Serialize, JsonSchema)]
pub struct AccountRecord {
    #[serde(flatten)]
    account: Account,
    /// The id with check digits, for people.
    checksummed_account: String,
    period: Period,
}

pub async fn get_account(
    gateway: Gateway,
    (Path(id), ()): Id<AccountId>,
) -> ApiResult<Json<AccountRecord>> {
    let proof = gateway
        .client
        .fetch_account_proof(id, ProofTarget::Current)
        .await?;
    Ok(Json(AccountRecord {
        account: proof.leaf,
        checksummed_account: id.to_checksummed(),
        period: proof.checkpoint.period,
    }))
}

/// Serializes as the records of its pages.
struct SpooledRecords(PageSpool, PledgeLocks);

impl Serialize for SpooledRecords {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(None)?;
        for page in self.0.iterate_pages() {
            for holding in iterate_holdings(&[page.map_err(S::Error::custom)?]) {
                list.serialize_element(&ReceiptRecord::new(holding, &self.1))?;
            }
        }
        list.end()
    }
}

/// Every active receipt that the account holds or has in pledge at the end of `period`.
#[derive(Serialize, JsonSchema)]
pub struct Portfolio {
    account: AccountId,
    period: Period,
    height: Height,
    /// The position of the first change after this portfolio.
    cursor: String,
    receipt_count: usize,
    /// The receipts that are pledged to the account and not locked, at sites that are not suspended.
    collateral_count: usize,
    #[schemars(with = "TotalsSchema")]
    collateral_totals: Totals,
    /// By ascending id.
    #[schemars(with = "Vec<ReceiptRecord>")]
    receipts: SpooledRecords,
}

async fn fetch_portfolio(
    gateway: &Gateway,
    account: AccountId,
) -> ApiResult<Streamed<SpooledPortfolio>> {
    let permit = gateway.portfolio_limit.try_acquire_permit()?;
    let proof =
        SpooledPortfolio::fetch_proof(&gateway.client, account, ProofTarget::Current).await?;
    Ok(Streamed(proof, permit))
}

pub async fn get_portfolio(
    gateway: Gateway,
    (Path(account), ()): Id<AccountId>,
) -> ApiResult<Streamed<Portfolio>> {
    let Streamed(proof, permit) = fetch_portfolio(&gateway, account).await?;
    let locks = (gateway
        .client
        .fetch_pledge_locks(account, &proof.receipts.state))
    .await?;
    let (mut collateral, mut receipt_count) = (Collateral::new(account), 0);
    let cursor = block_in_place(|| {
        for page in proof.receipts.pages.iterate_pages() {
            let pages = [page?];
            let receipts = iterate_holdings(&pages)
                .map(|holding| ListedReceipt::from_holding(holding, Some(account), &locks));
            collateral.add_receipts(&Vec::from_iter(receipts));
            receipt_count += pages[0].receipts.len();
        }
        AccountCursor::from_portfolio(&proof)
    })?;
    let portfolio = Portfolio {
        account,
        period: proof.receipts.checkpoint.period,
        height: proof.receipts.state.height,
        cursor: format_cursor(&gateway.client.get_registry_id().await?, &cursor),
        receipt_count,
        collateral_count: collateral.receipt_count,
        collateral_totals: collateral.totals,
        receipts: SpooledRecords(proof.receipts.pages, locks),
    };
    Ok(Streamed(portfolio, permit))
}

#[derive(Serialize)]
pub struct PortfolioFile(SpooledPortfolio);

impl JsonSchema for PortfolioFile {
    fn schema_name() -> Cow<'static, str> {
        "PortfolioFile".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        schemars::json_schema!({"type": "object", "description": "A file for `vidalia verify`. Store its bytes: it may have integers above 2^53."})
    }
}

pub async fn get_portfolio_proof(
    gateway: Gateway,
    (Path(account), ()): Id<AccountId>,
) -> ApiResult<Streamed<PortfolioFile>> {
    let Streamed(proof, permit) = fetch_portfolio(&gateway, account).await?;
    Ok(Streamed(PortfolioFile(proof), permit))
}

#[derive(Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ChangesInput {
    /// That of a portfolio, or of the previous page.
    cursor: String,
    /// First waits up to 5 s for a change.
    wait: Option<bool>,
}

#[derive(Debug, Serialize, JsonSchema)]
pub struct ChangesPage {
    #[serde(flatten)]
    page: AccountPage,
    /// The position after this page.
    cursor: String,
}

pub async fn list_changes(
    gateway: Gateway,
    (Path(account), Body(input)): (Path<AccountId>, Body<ChangesInput>),
) -> ApiResult<Json<ChangesPage>> {
    let registry_id = gateway.client.get_registry_id().await?;
    let cursor = parse_cursor(&registry_id, account, &input.cursor)?;
    if input.wait == Some(true) {
        cursor.wait_for_change(&gateway.client).await;
    }
    let (page, cursor) = cursor.fetch_page(&gateway.client).await?;
    Ok(Json(ChangesPage {
        page,
        cursor: format_cursor(&registry_id, &cursor),
    }))
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct WebhookInput {
    account: AccountId,
    /// Its origin must be a `--webhook-origin` of the gateway.
    url: String,
    /// `whsec_` and the base64 of 24 to 64 random bytes.
    secret: String,
    /// Where a new webhook starts; by default after the current portfolio. An existing one keeps its position.
    cursor: Option<String>,
}

pub async fn put_webhook(
    gateway: Gateway,
    (Path(name), Body(input)): (Path<WebhookName>, Body<WebhookInput>),
) -> ApiResult<Json<WebhookStatus>> {
    let (webhooks, account) = (gateway.get_webhooks()?, input.account);
    let destination = Destination {
        url: input.url,
        secret: input.secret,
    };
    if let Some(status) = webhooks.try_update_webhook(&name, account, &destination)? {
        return Ok(Json(status));
    }
    let registry_id = gateway.client.get_registry_id().await?;
    let cursor = match input.cursor {
        Some(text) => parse_cursor(&registry_id, account, &text)?,
        None => {
            let Streamed(proof, _permit) = fetch_portfolio(&gateway, account).await?;
            block_in_place(|| AccountCursor::from_portfolio(&proof))?
        }
    };
    webhooks
        .create_webhook(
            &name,
            account,
            &destination,
            format_cursor(&registry_id, &cursor),
        )
        .map(Json)
}

#[derive(Serialize, JsonSchema)]
pub struct WebhookList {
    webhooks: Vec<WebhookStatus>,
}

pub async fn list_webhooks(gateway: Gateway, (): ()) -> ApiResult<Json<WebhookList>> {
    Ok(Json(WebhookList {
        webhooks: gateway.get_webhooks()?.list_statuses(),
    }))
}

pub async fn get_webhook(
    gateway: Gateway,
    (Path(name), ()): Id<WebhookName>,
) -> ApiResult<Json<WebhookStatus>> {
    gateway.get_webhooks()?.get_status(&name).map(Json)
}

pub async fn delete_webhook(
    gateway: Gateway,
    (Path(name), ()): Id<WebhookName>,
) -> ApiResult<Json<WebhookStatus>> {
    gateway.get_webhooks()?.delete_webhook(&name).map(Json)
}
