//! One receipt of a warehouse's book, and its terms (`docs/protocol/conventions.md`).

use std::collections::BTreeMap;

use jiff::civil::Date;
use serde_json::Value;
use vidalia_types::{
    AccountId, ByteString, CommodityId, Issuance, Mass, Receipt, SiteId, TradeUnit, Unit,
    format_quantity, limits::MAX_TERMS_BYTES,
};

use crate::{ValueError, text::parse_unit};

/// The keys of the terms that `Entry::build_issuance` writes itself.
pub(crate) const STANDARD_FIELDS: [&str; 8] = [
    "receipt_number",
    "commodity",
    "grade",
    "quantity",
    "unit",
    "issue_date",
    "issued_to",
    "pledged_to",
];

/// The members of a terms object, with each value as text.
pub type TermsFields = BTreeMap<String, String>;

/// A receipt to issue.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub receipt_number: String,
    /// Whether an apostrophe or the terms of an export show that `receipt_number` is meant as
    /// written, even if it resembles another number or a label.
    pub is_number_confirmed: bool,
    pub holder: AccountId,
    pub pledgee: Option<AccountId>,
    pub commodity: CommodityId,
    pub grade: String,
    pub mass: Mass,
    pub unit: TradeUnit,
    pub issue_date: Date,
    pub further_fields: TermsFields,
}

impl Entry {
    /// Returns the issuance with `site` and `serial`. Equal entries have equal terms, and the
    /// terms determine every other field.
    pub fn build_issuance(&self, site: SiteId, serial: u64) -> Result<Issuance, ValueError> {
        let (amount, unit) = self.mass.format_amount(&[self.unit], self.commodity);
        let values = [
            Some(self.receipt_number.clone()),
            Some(self.commodity.get_name()),
            Some(self.grade.clone()),
            Some(amount),
            Some(unit.to_string()),
            Some(self.issue_date.to_string()),
            Some(self.holder.to_string()),
            self.pledgee.map(|pledgee| pledgee.to_string()),
        ];
        let mut fields = self.further_fields.clone();
        for (key, value) in STANDARD_FIELDS.into_iter().zip(values) {
            if fields.contains_key(key) {
                return Err(ValueError::ReservedField(key));
            }
            fields.extend(value.map(|value| (key.to_owned(), value)));
        }
        let terms = serde_json::to_vec(&fields).expect("a map of strings has a JSON form");
        if terms.len() > MAX_TERMS_BYTES {
            return Err(ValueError::TermsLength(terms.len()));
        }
        let unit = self.unit.get_stored_unit();
        Ok(Issuance {
            site,
            serial,
            holder: self.holder,
            pledgee: self.pledgee,
            commodity: self.commodity,
            quantity: self.mass.to_quantity(unit)?,
            unit,
            terms: ByteString(terms),
        })
    }
}

/// Returns the fields of `terms`, or `None` if they are not a JSON object.
pub fn parse_terms(terms: &[u8]) -> Option<TermsFields> {
    let object: BTreeMap<String, Value> = serde_json::from_slice(terms).ok()?;
    let to_text = |value| match value {
        Value::String(text) => text,
        other => other.to_string(),
    };
    Some(
        object
            .into_iter()
            .map(|(key, value)| (key, to_text(value)))
            .collect(),
    )
}

/// Returns the unit in which `fields`, the terms of `receipt`, state its quantity at issue.
pub fn get_issue_unit(receipt: &Receipt, fields: &TermsFields) -> Option<TradeUnit> {
    (fields.get("unit")?.parse::<TradeUnit>().ok())
        .filter(|unit| unit.get_stored_unit() == receipt.unit)
}

/// Returns the quantity at issue that `fields`, the terms of a receipt of `commodity`, state.
pub(crate) fn parse_issued_mass(fields: &TermsFields, commodity: CommodityId) -> Option<Mass> {
    let unit = parse_unit(fields.get("unit")?).ok()?;
    Mass::parse(fields.get("quantity")?, unit, commodity).ok()
}

/// Returns a receipt's quantity in kilograms or pounds. If its `terms` state bushels or hundredweights
/// and the amount in those is exact, it comes first, as in `1000 bu = 56000 lb`.
pub fn format_traded_quantity(
    (quantity, unit): (u64, Unit),
    commodity: CommodityId,
    terms: &[u8],
) -> String {
    let stored = format_quantity(quantity, unit);
    let traded = || {
        let trade_unit: TradeUnit = parse_terms(terms)?.get("unit")?.parse().ok()?;
        trade_unit
            .get_assumed_pounds(commodity)
            .filter(|_| trade_unit.get_stored_unit() == unit)?;
        let amount = Mass::from_quantity(quantity, unit).format_exactly(trade_unit, commodity)?;
        Some(format!("{amount} {trade_unit} = {stored}"))
    };
    traded().unwrap_or(stored)
}
