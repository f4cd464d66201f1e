//! Second readings of a row, in which an unquoted field separator is part of a value.
//!
//! Such a row has no surplus cell if it also omits its trailing empty cells.

use std::ops::RangeInclusive;

use csv::StringRecord;

use crate::{
    DecimalSeparator::{self, Comma, Point},
    number::read_decimal,
    text::is_digits,
};

/// Most field separators in one value.
const MAX_SEPARATOR_COUNT: usize = 4;

/// These count in any case. In capitals, so do any three letters.
const CURRENCY_CODES: [&str; 14] = [
    "ARS", "AUD", "BRL", "CAD", "CHF", "CNY", "EUR", "GBP", "INR", "KSH", "RS", "UAH", "USD", "ZAR",
];

/// Other letters beside digits make a code, such as `INV-7731`.
fn is_currency(affix: &str) -> bool {
    let letters = affix.trim_matches(|character: char| !character.is_alphabetic());
    let code = affix.trim().as_bytes();
    affix.contains(|character| matches!(character, '$' | '¢'..='¥' | '\u{20a0}'..='\u{20cf}'))
        || (code.len() == 3 && code.iter().all(u8::is_ascii_uppercase))
        || CURRENCY_CODES.contains(&&*letters.to_uppercase())
}

/// Returns the bytes of a sign or currency before the digits of `cell`.
fn measure_currency_prefix(cell: &str) -> usize {
    let length = cell
        .find(|character: char| character.is_ascii_digit())
        .unwrap_or(0);
    let prefix = &cell[..length];
    if !prefix.contains(char::is_alphabetic) || is_currency(prefix) {
        length
    } else {
        0
    }
}

/// Returns the bytes of a currency after the digits of `cell`.
fn measure_currency_suffix(cell: &str) -> usize {
    cell.rsplit_once(|character: char| character.is_ascii_digit())
        .filter(|(_, suffix)| is_currency(suffix))
        .map_or(0, |(_, suffix)| suffix.len())
}

/// The numbers with a field separator that a column may have even if no row is short.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum NumberKind {
    Decimal,
    Integer,
}

/// A row in which the cells at `indexes` are the one value `text`.
pub(crate) struct JoinedRow {
    pub(crate) indexes: RangeInclusive<usize>,
    pub(crate) text: String,
    /// If so, `record` has only the digits before the first separator, which need no convention.
    pub(crate) is_number: bool,
    pub(crate) record: StringRecord,
}

/// Decides from all rows of a file which cells may be one value.
pub(crate) struct CellJoiner {
    delimiter: String,
    has_short_row: bool,
    keeps_empty_cells: bool,
    allows_decimal_comma: bool,
}

impl CellJoiner {
    pub(crate) fn new<'a>(
        mut records: impl Iterator<Item = &'a StringRecord> + Clone,
        column_count: usize,
        delimiter: u8,
        decimal_separator: Option<DecimalSeparator>,
    ) -> Self {
        let has_short_row = records.clone().any(|record| record.len() < column_count);
        let keeps_empty_cells =
            !has_short_row && records.any(|record| record.get(column_count - 1) == Some(""));
        Self {
            delimiter: char::from(delimiter).to_string(),
            has_short_row,
            keeps_empty_cells,
            allows_decimal_comma: decimal_separator
                .map_or(!keeps_empty_cells, |separator| separator == Comma),
        }
    }

    /// Returns the readings of `record` in which a value starts at cell `index` and has further cells.
    pub(crate) fn list_joined_rows(
        &self,
        record: &StringRecord,
        index: usize,
        number_kind: Option<NumberKind>,
    ) -> Vec<JoinedRow> {
        let mut rows = Vec::new();
        let may_be_decimal = number_kind == Some(NumberKind::Decimal);
        let may_be_integer = number_kind == Some(NumberKind::Integer) && !self.keeps_empty_cells;
        if !may_be_decimal && !may_be_integer && !self.has_short_row {
            return rows;
        }
        let cells = record.iter().skip(index).take(MAX_SEPARATOR_COUNT + 1);
        let parts = Vec::from_iter(cells.take_while(|cell| !cell.is_empty()));
        for count in 1..parts.len() {
            let text = parts[..=count].join(&self.delimiter);
            let end = text.len() - measure_currency_suffix(parts[count]);
            let digits = &text[measure_currency_prefix(parts[0])..end];
            let is_number = read_decimal(digits, Point).is_some()
                || (may_be_decimal
                    && self.allows_decimal_comma
                    && read_decimal(digits, Comma).is_some());
            let has_only_digits = parts[..=count].iter().all(|part| is_digits(part));
            // Otherwise no file could have two adjacent columns of text.
            if (is_number && (may_be_decimal || has_only_digits)) || self.has_short_row {
                let cells = (record.iter().take(index))
                    .chain([if is_number { parts[0] } else { &text }])
                    .chain(record.iter().skip(index + count + 1));
                rows.push(JoinedRow {
                    indexes: index..=index + count,
                    record: cells.collect(),
                    text,
                    is_number,
                });
            }
        }
        rows
    }
}
