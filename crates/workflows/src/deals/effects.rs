//! What a deal would do to proved receipts, and the rights that change hands in the end.

use std::collections::BTreeSet;

use serde::Serialize;
use vidalia_book::parse_terms;
use vidalia_types::{
    AccountId, CommodityId, Deal, DealLock, DealStep, Extension, Issuance, LOCK_VERSION_COUNT,
    Operation, Outcome, Receipt, ReceiptId, ReceiptStatus, SignerRole, SiteId, Unit,
    VersionedReceipt, limits::MAX_SPLIT_PARTS,
};
use vidalia_verify::Holding;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum Right {
    /// The grain itself.
    Title,
    /// A new pledge, from the holder to the pledgee.
    Pledge,
    /// The end of a pledge, from the pledgee to the holder.
    Release,
}

/// A right to one receipt that passes between two accounts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Effect {
    pub right: Right,
    pub from: AccountId,
    /// `None` if the receipt is cancelled.
    pub to: Option<AccountId>,
    /// The receipt, or the one that is split. `None` if the deal issues it.
    pub receipt: Option<ReceiptId>,
    /// The number of the part among the receipts that its leg creates, from 1.
    pub part: Option<usize>,
    pub quantity: u64,
    pub unit: Unit,
    pub commodity: CommodityId,
    pub site: SiteId,
    /// `None` if the deal issues the receipt.
    pub is_site_active: Option<bool>,
    pub receipt_number: Option<String>,
    pub terms: String,
    /// The pledgee after the deal.
    pub pledgee: Option<AccountId>,
}

/// Returns the receipt that `issuance` creates, without its id and the index of its terms.
pub(super) fn build_issued_receipt(issuance: &Issuance) -> Receipt {
    Receipt {
        id: ReceiptId(0),
        holder: issuance.holder,
        pledgee: issuance.pledgee,
        quantity: issuance.quantity,
        version: 0,
        terms_index: 0,
        site: issuance.site,
        commodity: issuance.commodity,
        unit: issuance.unit,
        status: ReceiptStatus::Active,
    }
}

fn check_parts(quantities: &[u64], whole_quantity: u64) -> Result<(), Outcome> {
    let sum: u128 = quantities.iter().copied().map(u128::from).sum();
    if !(2..=MAX_SPLIT_PARTS).contains(&quantities.len()) {
        Err(Outcome::InvalidOperation)
    } else if quantities.contains(&0) || sum != whole_quantity.into() {
        Err(Outcome::InvalidQuantity)
    } else {
        Ok(())
    }
}

/// A receipt during the deal.
#[derive(Clone)]
struct Tracked {
    /// `from` is the holder and `pledgee` the pledgee before the deal.
    origin: Effect,
    record: Receipt,
    warehouse: AccountId,
}

impl Tracked {
    fn new(record: Receipt, terms: &[u8], warehouse: AccountId) -> Self {
        let origin = Effect {
            right: Right::Title,
            from: record.holder,
            to: None,
            receipt: Some(record.id),
            part: None,
            quantity: record.quantity,
            unit: record.unit,
            commodity: record.commodity,
            site: record.site,
            is_site_active: None,
            receipt_number: parse_terms(terms)
                .and_then(|mut fields| fields.remove("receipt_number")),
            terms: String::from_utf8_lossy(terms).into_owned(),
            pledgee: record.pledgee,
        };
        Self {
            origin,
            record,
            warehouse,
        }
    }

    fn from_issuance(issuance: &Issuance, warehouse: AccountId) -> Self {
        let record = build_issued_receipt(issuance);
        let mut tracked = Self::new(record, &issuance.terms.0, warehouse);
        let origin = &mut tracked.origin;
        (origin.receipt, origin.from, origin.pledgee) = (None, warehouse, None);
        tracked
    }

    fn apply_operation(&mut self, signer: AccountId, operation: &Operation) -> Result<(), Outcome> {
        let definition = operation.get_definition();
        let (target, rule) = (definition.target.zip(definition.get_receipt_rule()))
            .ok_or(Outcome::InvalidOperation)?;
        if self.record.status != ReceiptStatus::Active {
            return Err(Outcome::ReceiptRetired);
        }
        rule.role.check_signer(&self.record, signer)?;
        if rule.role == SignerRole::HoldingWarehouse && signer != self.warehouse {
            return Err(Outcome::NotWarehouse);
        }
        if self.record.version != target.version {
            return Err(Outcome::VersionConflict);
        }
        let parties = rule.assign_parties(signer, definition.recipient);
        self.record = rule.apply_to_receipt(self.record, signer, parties);
        Ok(())
    }

    fn list_effects(&self) -> Vec<Effect> {
        let (origin, record) = (&self.origin, self.record);
        let build = |right, from, to| Effect {
            right,
            from,
            to,
            quantity: record.quantity,
            pledgee: record.pledgee,
            ..origin.clone()
        };
        let holder = (record.status == ReceiptStatus::Active).then_some(record.holder);
        let is_unchanged = (Some(origin.from), origin.pledgee) == (holder, record.pledgee)
            && origin.receipt.is_some();
        if is_unchanged || record.status == ReceiptStatus::Split {
            return Vec::new();
        }
        let release =
            (origin.pledgee).map(|pledgee| build(Right::Release, pledgee, Some(origin.from)));
        let title = (holder != Some(origin.from) || origin.receipt.is_none())
            .then(|| build(Right::Title, origin.from, holder));
        let pledge =
            (record.pledgee).map(|pledgee| build(Right::Pledge, record.holder, Some(pledgee)));
        Vec::from_iter([release, title, pledge].into_iter().flatten())
    }
}

/// The receipts that exist, and then those that the deal has created so far.
struct Trial {
    receipts: Vec<Tracked>,
    existing_count: usize,
    /// The index of the first receipt that the current leg has created.
    leg_start: usize,
}

impl Trial {
    fn find_receipt(&mut self, id: ReceiptId) -> Result<&mut Tracked, Outcome> {
        let mut existing = self.receipts[..self.existing_count].iter_mut();
        existing
            .find(|tracked| tracked.record.id == id)
            .ok_or(Outcome::UnknownReceipt)
    }

    fn add_receipt(&mut self, mut tracked: Tracked) {
        tracked.origin.part = Some(self.receipts.len() - self.leg_start + 1);
        self.receipts.push(tracked);
    }

    fn apply_step(&mut self, step: DealStep) -> Result<(), Outcome> {
        let Some(operation) = step.operation else {
            self.leg_start = self.receipts.len();
            return Ok(());
        };
        let definition = operation.get_definition();
        if let Some(issuance) = definition.issuance {
            self.add_receipt(Tracked::from_issuance(issuance, step.account));
        } else if let Some(target) = definition.target {
            let tracked = self.find_receipt(target.id)?;
            tracked.apply_operation(step.account, operation)?;
            let (whole, quantities) = (tracked.clone(), definition.part_quantities);
            if matches!(operation, Operation::Split { .. }) {
                check_parts(quantities, whole.record.quantity)?;
            }
            for &quantity in quantities {
                let record = whole.record.build_part(ReceiptId(0), quantity);
                self.add_receipt(Tracked {
                    record,
                    ..whole.clone()
                });
            }
        } else if let Some(extension) = Extension::from_operation(operation) {
            let receipt = VersionedReceipt {
                id: ReceiptId(0),
                version: 0,
            };
            let (index, operation) = match extension {
                Extension::TransferPart { index, to } => {
                    (index, Operation::Transfer { receipt, to })
                }
                Extension::PledgePart { index, to } => (index, Operation::Pledge { receipt, to }),
                _ => return Ok(()),
            };
            let part = self.receipts.get_mut(self.leg_start + usize::from(index));
            (part.ok_or(Outcome::UnknownReceipt)?).apply_operation(step.account, &operation)?;
        }
        Ok(())
    }
}

/// Returns the effects of `deal`, which has `locks`, on `holdings`, or else the index of the step
/// that they reject. It checks no signature, quota or consent.
pub(super) fn compute_effects<'a>(
    deal: &Deal,
    locks: &[DealLock],
    holdings: impl Iterator<Item = Holding<'a>>,
) -> Result<Vec<Effect>, (usize, Outcome)> {
    let receipts = Vec::from_iter(holdings.map(|holding| {
        let mut record = *holding.receipt;
        if locks
            .iter()
            .any(|lock| lock.held_receipts.contains(&record.id))
        {
            // The state before the lock.
            (record.pledgee, record.version) = (None, record.version.wrapping_sub(1));
        }
        let mut tracked = Tracked::new(record, &holding.terms.text.0, holding.site.warehouse);
        tracked.origin.is_site_active = Some(holding.site.limits.is_active);
        tracked
    }));
    let existing_count = receipts.len();
    let mut trial = Trial {
        receipts,
        existing_count,
        leg_start: existing_count,
    };
    let mut named = BTreeSet::new();
    for step in deal.iterate_steps() {
        let locate = |outcome| (step.index, outcome);
        if let Some(definition) = step.operation.map(Operation::get_definition)
            && let Some((target, rule)) = definition.target.zip(definition.get_receipt_rule())
            && named.insert(target.id)
            && deal.locking_accounts.contains(&step.account)
            && rule.role.is_holder()
        {
            let record = &mut trial.find_receipt(target.id).map_err(locate)?.record;
            record.version = record.version.wrapping_add(LOCK_VERSION_COUNT);
        }
        trial.apply_step(step).map_err(locate)?;
    }
    Ok(Vec::from_iter(
        trial.receipts.iter().flat_map(Tracked::list_effects),
    ))
}
