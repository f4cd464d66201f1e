//! The content of verified proofs and acknowledgments, in the JSON forms of the command line.

use std::borrow::Cow;

use serde::Serialize;
use vidalia_book::Totals;
use vidalia_types::{
    AccountId, Acknowledgment, CommodityId, Height, Mass, Nonce, Outcome, Period, PledgeLock,
    PledgeLocks, Receipt, ReceiptId, RequestId, Site, SiteId, SiteLimits, Terms, Unit,
};
use vidalia_verify::{BlockProof, Holding};

/// The outcome of a request.
#[derive(Debug, Serialize)]
pub struct WriteReport<'a> {
    pub outcome: Outcome,
    pub request_id: RequestId,
    pub height: Height,
    pub period: Period,
    pub acknowledgment: &'a Acknowledgment,
    /// The index of the operation that was rejected.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub operation_index: Option<u8>,
    /// The parts that the request created.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub receipts: Vec<ReceiptId>,
    /// The first account that the request opened.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub account: Option<AccountId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub checksummed_account: Option<String>,
    /// The block of the proof that came with the write, which may follow that of the write.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub block_proof: Option<BlockTime>,
}

impl<'a> WriteReport<'a> {
    /// `part_count` is the number of receipts that the splits of the request create if it commits.
    pub fn new(acknowledgment: &'a Acknowledgment, part_count: usize) -> Self {
        let (result, record) = (acknowledgment.result, acknowledgment.block.record);
        let is_committed = result.outcome == Outcome::Committed;
        let part_count = if is_committed { part_count } else { 0 };
        // Account 0 exists from genesis.
        let account = Some(result.first_account).filter(|account| *account != AccountId(0));
        Self {
            outcome: result.outcome,
            request_id: result.request_id,
            height: record.height,
            period: Period::from_timestamp(record.timestamp_ms),
            acknowledgment,
            operation_index: (!is_committed).then_some(result.operation_index),
            receipts: (result.first_receipt.0..)
                .take(part_count)
                .map(ReceiptId)
                .collect(),
            account,
            checksummed_account: account.map(AccountId::to_checksummed),
            block_proof: None,
        }
    }
}

/// When block proofs held. They say nothing about a later time.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct BlockTime {
    /// Of the earliest block.
    pub height: Height,
    pub timestamp_ms: u64,
    /// Set if the proofs are of several blocks.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub last_height: Option<Height>,
    /// The verified nonce, after whose creation each block was proposed.
    pub nonce: Option<Nonce>,
}

impl BlockTime {
    /// # Panics
    /// If `proofs` is empty.
    pub fn new(proofs: &[BlockProof], nonce: Option<Nonce>) -> Self {
        let records = proofs.iter().map(|proof| &proof.block.record);
        let first = (records.clone().min_by_key(|record| record.height)).expect("a block proof");
        let last_height = records.map(|record| record.height).max();
        Self {
            height: first.height,
            timestamp_ms: first.timestamp_ms,
            last_height: last_height.filter(|height| *height != first.height),
            nonce,
        }
    }
}

/// One receipt.
#[derive(Debug, Serialize)]
pub struct ReceiptReport<'a> {
    /// Always true, because only a verified receipt has a report.
    valid: bool,
    pub holder: AccountId,
    pub pledgee: Option<AccountId>,
    pub receipt: &'a Receipt,
    pub terms: Cow<'a, str>,
}

impl<'a> ReceiptReport<'a> {
    pub fn new(receipt: &'a Receipt, terms: &'a Terms) -> Self {
        Self {
            valid: true,
            holder: receipt.holder,
            pledgee: receipt.pledgee,
            receipt,
            terms: String::from_utf8_lossy(&terms.text.0),
        }
    }
}

/// A receipt in a list.
#[derive(Debug, Serialize)]
pub struct ListedReceipt<'a> {
    #[serde(flatten)]
    pub receipt: &'a Receipt,
    pub terms: Cow<'a, str>,
    #[serde(skip)]
    pub raw_terms: &'a [u8],
    /// Set if the proof includes the site.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub is_site_active: Option<bool>,
    /// Set if the list is checked for a pledgee.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub is_collateral: Option<bool>,
    /// Set if that pledgee has locked the receipt.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lock: Option<PledgeLock>,
}

impl<'a> ListedReceipt<'a> {
    pub fn new(receipt: &'a Receipt, terms: &'a Terms) -> Self {
        Self {
            receipt,
            terms: String::from_utf8_lossy(&terms.text.0),
            raw_terms: &terms.text.0,
            is_site_active: None,
            is_collateral: None,
            lock: None,
        }
    }
}

/// The receipts of a batch proof.
#[derive(Debug, Serialize)]
pub struct BatchReport<'a> {
    pub receipts: Vec<ListedReceipt<'a>>,
    /// Set if the receipts are checked for a pledgee.
    #[serde(flatten)]
    pub collateral: Option<Collateral>,
}

/// The receipts of a list that are collateral for one pledgee.
#[derive(Debug, Default, Serialize)]
pub struct Collateral {
    #[serde(skip)]
    pub pledgee: AccountId,
    #[serde(rename = "collateral_count")]
    pub receipt_count: usize,
    #[serde(rename = "collateral_totals")]
    pub totals: Totals,
}

fn add_quantity(totals: &mut Totals, commodity: CommodityId, quantity: u64, unit: Unit) {
    totals.add_mass(
        commodity,
        unit.get_trade_unit(),
        Mass::from_quantity(quantity, unit),
    );
}

impl<'a> ListedReceipt<'a> {
    /// `locks` are those of `pledgee`.
    pub fn from_holding(
        holding: Holding<'a>,
        pledgee: Option<AccountId>,
        locks: &PledgeLocks,
    ) -> Self {
        Self {
            is_site_active: Some(holding.site.limits.is_active),
            is_collateral: pledgee
                .map(|pledgee| holding.check_unlocked_collateral(pledgee, locks).is_ok()),
            lock: locks.find_lock(holding.receipt.id),
            ..Self::new(holding.receipt, holding.terms)
        }
    }
}

impl Collateral {
    pub fn new(pledgee: AccountId) -> Self {
        Self {
            pledgee,
            ..Self::default()
        }
    }

    /// Adds those of `receipts` that are collateral.
    pub fn add_receipts(&mut self, receipts: &[ListedReceipt]) {
        for ListedReceipt { receipt, .. } in receipts
            .iter()
            .filter(|listed| listed.is_collateral == Some(true))
        {
            self.receipt_count += 1;
            add_quantity(
                &mut self.totals,
                receipt.commodity,
                receipt.quantity,
                receipt.unit,
            );
        }
    }
}

impl<'a> BatchReport<'a> {
    pub fn new(
        holdings: impl Iterator<Item = Holding<'a>>,
        pledgee: Option<AccountId>,
        locks: &PledgeLocks,
    ) -> Self {
        let receipts =
            Vec::from_iter(holdings.map(|item| ListedReceipt::from_holding(item, pledgee, locks)));
        let mut collateral = pledgee.map(Collateral::new);
        (collateral.iter_mut()).for_each(|collateral| collateral.add_receipts(&receipts));
        Self {
            receipts,
            collateral,
        }
    }
}

/// Why a receipt is not collateral.
#[derive(Debug, Serialize)]
pub struct CollateralProblem {
    pub receipt: ReceiptId,
    pub code: &'static str,
    pub error: String,
}

/// The verdict on receipts that a lender expects as collateral.
#[derive(Debug, Serialize)]
pub struct CollateralReport<T> {
    #[serde(flatten)]
    pub receipts: T,
    pub is_collateral: bool,
    pub problems: Vec<CollateralProblem>,
}

impl<T> CollateralReport<T> {
    /// `receipts` is the report of `holdings`.
    pub fn new<'a>(
        receipts: T,
        holdings: impl Iterator<Item = Holding<'a>>,
        pledgee: AccountId,
        locks: &PledgeLocks,
    ) -> Self {
        let problems = Vec::from_iter(holdings.filter_map(|holding| {
            let error = holding.check_unlocked_collateral(pledgee, locks).err()?;
            Some(CollateralProblem {
                receipt: holding.receipt.id,
                code: error.get_code(),
                error: error.to_string(),
            })
        }));
        Self {
            receipts,
            is_collateral: problems.is_empty(),
            problems,
        }
    }
}

/// A site and its outstanding grain.
#[derive(Debug, Serialize)]
pub struct SiteReport<'a> {
    pub site: SiteId,
    pub name: &'a str,
    pub warehouse: AccountId,
    pub limits: SiteLimits,
    pub issued_count: u64,
    pub totals: Totals,
}

impl<'a> SiteReport<'a> {
    pub fn new(site: &'a Site) -> Self {
        let mut totals = Totals::default();
        for total in &site.totals {
            add_quantity(&mut totals, total.commodity, total.quantity, total.unit);
        }
        Self {
            site: site.id,
            name: &site.name,
            warehouse: site.warehouse,
            limits: site.limits,
            issued_count: site.next_serial,
            totals,
        }
    }
}
