//! One receipt of a warehouse's book, and its terms (`docs/protocol/conventions.md`).

use std::collections::BTreeMap;

use jiff::civil::Date;
use serde_json::Value;
use vidalia_types::{
    AccountId, ByteString, CommodityId, Issuance, Mass, Receipt, SiteId, TradeUnit,
    limits::MAX_TERMS_BYTES,
};

use crate::{
    ValueError,
    number::split_exponent,
    text::{is_digits, normalize_id, normalize_keyword, parse_text, unwrap_text_formula},
};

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

/// Refuses a number that a spreadsheet has rounded, such as `1.2E+11`.
pub fn parse_receipt_number(cell: &str) -> Result<String, ValueError> {
    if cell.contains('+') && split_exponent(&normalize_keyword(cell)).is_some() {
        return Err(ValueError::RoundedNumber);
    }
    parse_text(cell)
}

/// Returns the form in which a receipt number is unique. It ignores what a spreadsheet or a typist
/// may change: letter case, white space, invisible characters, the kind of dash, a text formula,
/// and an integer's leading zeros and zero fraction.
pub fn build_number_key(receipt_number: &str) -> String {
    let text = normalize_keyword(unwrap_text_formula(receipt_number));
    let key = String::from_iter(text.chars().filter_map(|character| match character {
        '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}' => None,
        '\u{2010}'..='\u{2015}' | '\u{2212}' => Some('-'),
        _ => Some(character).filter(|character| !character.is_whitespace()),
    }));
    let integer = normalize_id(&key);
    if is_digits(&integer) {
        integer.trim_start_matches('0').to_owned()
    } else {
        key
    }
}
