//! Records, checks and proofs of receipts.

use axum::{Json, extract::Path};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use vidalia_book::Totals;
use vidalia_client::ProofTarget;
use vidalia_types::{
    AccountId, Height, Nonce, Period, PledgeLock, PledgeLocks, Receipt, ReceiptId, queries::Change,
};
use vidalia_verify::{BlockProof, Holding, VerifyError};
use vidalia_workflows::{
    block_proofs::{LiveProofs, prove_live_receipts},
    reports::{BatchReport, BlockTime},
};

use crate::{
    block_reads::Recency,
    context::Gateway,
    endpoint::{Body, Id, Verdict, format_file},
    error::{ApiResult, check_length},
};

const MAX_LISTED_RECEIPTS: usize = 4_096;

/// A verified receipt.
#[derive(Debug, Serialize, JsonSchema)]
pub struct ReceiptRecord {
    #[serde(flatten)]
    receipt: Receipt,
    /// The warehouse's own text. Display it as text only.
    terms: String,
    /// False while the site is suspended.
    is_site_active: bool,
    /// In a portfolio and a check of collateral, set if that pledgee has locked the receipt for a deal.
    #[serde(skip_serializing_if = "Option::is_none")]
    lock: Option<PledgeLock>,
}

impl ReceiptRecord {
    pub fn new(holding: Holding, locks: &PledgeLocks) -> Self {
        Self {
            receipt: *holding.receipt,
            terms: String::from_utf8_lossy(&holding.terms.text.0).into_owned(),
            is_site_active: holding.site.limits.is_active,
            lock: locks.find_lock(holding.receipt.id),
        }
    }
}

/// A receipt after a block that follows every request that was acknowledged before the call.
#[derive(Debug, Serialize, JsonSchema)]
pub struct LiveReceipt {
    #[serde(flatten)]
    record: ReceiptRecord,
    height: Height,
    timestamp_ms: u64,
}

/// Verified receipts after a block.
#[derive(Debug, Serialize, JsonSchema)]
pub struct ProvedReceipts {
    /// Over 256 receipts may be proved in several blocks, of which this is the earliest.
    height: Height,
    timestamp_ms: u64,
    /// The proof verifies with this nonce, or else with `height`.
    #[serde(skip_serializing_if = "Option::is_none")]
    nonce: Option<Nonce>,
    /// By ascending id.
    receipts: Vec<ReceiptRecord>,
    /// The text of a file for `vidalia verify`.
    proof: String,
}

impl ProvedReceipts {
    pub fn new(proofs: &[BlockProof], nonce: Option<Nonce>) -> Self {
        Self::with_locks(proofs, nonce, PledgeLocks::NONE)
    }

    fn with_locks(proofs: &[BlockProof], nonce: Option<Nonce>, locks: &PledgeLocks) -> Self {
        let (time, holdings) = (
            BlockTime::new(proofs, nonce),
            proofs.iter().flat_map(BlockProof::iterate_holdings),
        );
        Self {
            height: time.height,
            timestamp_ms: time.timestamp_ms,
            nonce,
            receipts: Vec::from_iter(holdings.map(|holding| ReceiptRecord::new(holding, locks))),
            proof: match proofs {
                [proof] => format_file(proof),
                _ => format_file(&proofs),
            },
        }
    }
}

/// The schema of `Totals`. Amounts are exact decimals.
#[derive(JsonSchema)]
#[expect(dead_code)]
pub struct CommodityTotal {
    quantity: String,
    unit: String,
    kg: String,
    /// The sum of the amounts that were written in each unit.
    by_unit: std::collections::BTreeMap<String, String>,
}

pub type TotalsSchema = std::collections::BTreeMap<String, CommodityTotal>;

pub async fn get_receipt(
    gateway: Gateway,
    (Path(id), ()): Id<ReceiptId>,
) -> ApiResult<Json<LiveReceipt>> {
    let proof = gateway.reader.read_receipts(&[id], Recency::Live).await?;
    Ok(Json(LiveReceipt {
        record: ReceiptRecord::new(
            proof.find_holding(id).expect("the proof has the receipt"),
            PledgeLocks::NONE,
        ),
        height: proof.block.record.height,
        timestamp_ms: proof.block.record.timestamp_ms,
    }))
}

#[derive(Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ProofInput {
    #[schemars(length(min = 1, max = MAX_LISTED_RECEIPTS))]
    receipts: Vec<ReceiptId>,
    /// The nonce of the party that will verify the proof. The state is then only known to be newer
    /// than that nonce. By default the gateway draws one.
    nonce: Option<Nonce>,
}

async fn prove_listed_receipts(
    gateway: &Gateway,
    ids: &[ReceiptId],
    nonce: Option<Nonce>,
) -> ApiResult<LiveProofs> {
    check_length("receipts", ids.len(), MAX_LISTED_RECEIPTS)?;
    let live = prove_live_receipts(&gateway.client, ids, nonce).await?;
    (live.proofs.iter()).for_each(|proof| gateway.reader.record_block(proof.block.record));
    Ok(live)
}

pub async fn prove_receipts(
    gateway: Gateway,
    Body(input): Body<ProofInput>,
) -> ApiResult<Json<ProvedReceipts>> {
    let live = prove_listed_receipts(&gateway, &input.receipts, input.nonce).await?;
    Ok(Json(ProvedReceipts::new(&live.proofs, Some(live.nonce))))
}

#[derive(Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CollateralInput {
    #[schemars(length(min = 1, max = MAX_LISTED_RECEIPTS))]
    receipts: Vec<ReceiptId>,
    pledgee: AccountId,
}

#[derive(Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct UnencumberedInput {
    #[schemars(length(min = 1, max = MAX_LISTED_RECEIPTS))]
    receipts: Vec<ReceiptId>,
    holder: AccountId,
}

/// Why a receipt fails a check.
#[derive(Debug, Serialize, JsonSchema)]
pub struct Problem {
    receipt: ReceiptId,
    /// `retired_receipt`, `wrong_holder`, `wrong_pledgee`, `encumbered` or `site_inactive`.
    code: &'static str,
    message: String,
}

#[derive(Debug, Serialize, JsonSchema)]
pub struct CheckResult {
    /// Whether every receipt passes.
    is_passed: bool,
    problems: Vec<Problem>,
    /// In a check of collateral, the sum of the receipts that pass, by commodity.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<TotalsSchema>")]
    collateral_totals: Option<Totals>,
    #[serde(flatten)]
    state: ProvedReceipts,
}

fn check_holdings(
    live: &LiveProofs,
    locks: &PledgeLocks,
    check_holding: impl Fn(Holding) -> Result<(), VerifyError>,
) -> Verdict<CheckResult> {
    let holdings = live.proofs.iter().flat_map(BlockProof::iterate_holdings);
    let problems = Vec::from_iter(holdings.filter_map(|holding| {
        let error = check_holding(holding).err()?;
        Some(Problem {
            receipt: holding.receipt.id,
            code: error.get_code(),
            message: error.to_string(),
        })
    }));
    let is_passed = problems.is_empty();
    let state = ProvedReceipts::with_locks(&live.proofs, Some(live.nonce), locks);
    Verdict {
        is_success: is_passed,
        body: CheckResult {
            is_passed,
            problems,
            collateral_totals: None,
            state,
        },
    }
}

pub async fn check_collateral(
    gateway: Gateway,
    Body(input): Body<CollateralInput>,
) -> ApiResult<Verdict<CheckResult>> {
    let live = prove_listed_receipts(&gateway, &input.receipts, None).await?;
    let locks = (gateway
        .client
        .fetch_block_locks(input.pledgee, &live.proofs))
    .await?;
    let mut verdict = check_holdings(&live, &locks, |holding| {
        holding.check_unlocked_collateral(input.pledgee, &locks)
    });
    let holdings = live.proofs.iter().flat_map(BlockProof::iterate_holdings);
    let collateral = BatchReport::new(holdings, Some(input.pledgee), &locks).collateral;
    verdict.body.collateral_totals = collateral.map(|collateral| collateral.totals);
    Ok(verdict)
}

pub async fn check_unencumbered(
    gateway: Gateway,
    Body(input): Body<UnencumberedInput>,
) -> ApiResult<Verdict<CheckResult>> {
    let live = prove_listed_receipts(&gateway, &input.receipts, None).await?;
    Ok(check_holdings(&live, PledgeLocks::NONE, |holding| {
        holding.check_unencumbered(input.holder)
    }))
}

/// A proof under a checkpoint that follows every request that was acknowledged before the call.
#[derive(Debug, Serialize, JsonSchema)]
pub struct CheckpointProof {
    /// The proof verifies with this period.
    period: Period,
    receipt: Receipt,
    /// In a title, the changes since the issue. Their `cursor` is the first one of their block.
    #[serde(skip_serializing_if = "Option::is_none")]
    changes: Option<Vec<Change>>,
    /// The text of a file for `vidalia verify`.
    proof: String,
}

pub async fn get_checkpoint_proof(
    gateway: Gateway,
    (Path(id), ()): Id<ReceiptId>,
) -> ApiResult<Json<CheckpointProof>> {
    let proof = gateway.client.fetch_proof(id, ProofTarget::Current).await?;
    Ok(Json(CheckpointProof {
        period: proof.checkpoint.period,
        receipt: proof.receipt,
        changes: None,
        proof: format_file(&proof),
    }))
}

pub async fn get_title(
    gateway: Gateway,
    (Path(id), ()): Id<ReceiptId>,
) -> ApiResult<Json<CheckpointProof>> {
    let title = gateway.client.fetch_title(id, ProofTarget::Current).await?;
    Ok(Json(CheckpointProof {
        period: title.proof.current.checkpoint.period,
        receipt: title.proof.current.receipt,
        changes: Some(title.changes),
        proof: format_file(&title.proof),
    }))
}
