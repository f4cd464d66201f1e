//! Decimal numbers with either separator, thousands groups and exponents.

use std::collections::BTreeMap;

use crate::{
    DecimalSeparator::{self, Comma, Point},
    ValueError,
    text::{is_digits, normalize_keyword},
};

/// Reads the numbers of one column. They must agree on the decimal separator, which then decides
/// a value such as `1,234`.
pub(crate) struct NumberParser {
    stated: Option<DecimalSeparator>,
    /// The only convention that the column's unambiguous values use; if there are none, the point
    /// in a file with commas as delimiters. Programs with either convention write the others.
    inferred: Option<DecimalSeparator>,
    /// Whether an unambiguous value has thousands groups. Otherwise one stray decimal separator
    /// could multiply the other values by 1,000.
    has_groups: bool,
    /// The number of unambiguous values with each convention.
    counts: BTreeMap<DecimalSeparator, usize>,
}

impl NumberParser {
    pub(crate) fn new<'a>(
        cells: impl Iterator<Item = &'a str>,
        delimiter: u8,
        stated: Option<DecimalSeparator>,
    ) -> Self {
        let (mut counts, mut has_groups) = (BTreeMap::new(), false);
        let (mut ambiguous_count, mut has_clear_decimal) = (0, false);
        for text in cells.map(normalize_keyword) {
            let separator = match [Point, Comma].map(|separator| read_decimal(&text, separator)) {
                [Some(_), None] => Point,
                [None, Some(_)] => Comma,
                [point, comma] => {
                    ambiguous_count += usize::from(point != comma);
                    continue;
                }
            };
            *counts.entry(separator).or_default() += 1;
            has_groups |= text.contains(get_characters(separator).1);
            has_clear_decimal |= is_clear_decimal(&text, separator);
        }
        // A minority of unambiguous values may be typos, which must not rescale the others.
        let unambiguous_count: usize = counts.values().sum();
        let is_conclusive =
            unambiguous_count >= ambiguous_count || (unambiguous_count > 1 && has_clear_decimal);
        has_groups &= is_conclusive;
        let inferred = match (&Vec::from_iter(counts.keys().copied())[..], delimiter) {
            ([] | [Point], b',') => Some(Point),
            // One dropped digit, as in `25,40`, would divide every `25,401` by 1,000.
            ([Comma], b',') if !has_groups => None,
            ([separator], _) if is_conclusive => Some(*separator),
            _ => None,
        };
        Self {
            stated,
            inferred,
            has_groups,
            counts,
        }
    }

    /// Returns `separator` if more unambiguous values have it than `other`.
    fn check_majority(
        &self,
        separator: DecimalSeparator,
        other: DecimalSeparator,
    ) -> Result<DecimalSeparator, ValueError> {
        (self.counts.get(&separator) > self.counts.get(&other))
            .then_some(separator)
            .ok_or(ValueError::MixedSeparators)
    }

    /// Returns the number in `cell` as ASCII digits with an optional decimal point.
    pub(crate) fn parse_number(&self, cell: &str) -> Result<String, ValueError> {
        let text = normalize_keyword(cell);
        if let Some((significand, exponent)) = split_exponent(&text) {
            return apply_exponent(significand, exponent);
        }
        let readings = [Point, Comma].map(|separator| read_decimal(&text, separator));
        let separator = match (&readings, self.stated) {
            ([None, None], _) => return Err(ValueError::Number),
            (_, Some(stated)) => stated,
            ([Some(point), Some(comma)], None) if point != comma => (self.inferred)
                .filter(|separator| self.has_groups || text.contains(get_characters(*separator).0))
                .ok_or(ValueError::AmbiguousNumber)?,
            ([Some(_), Some(_)], None) => Point,
            ([Some(_), None], None) => self.check_majority(Point, Comma)?,
            ([None, _], None) => self.check_majority(Comma, Point)?,
        };
        read_decimal(&text, separator).ok_or(ValueError::WrongSeparator)
    }
}

/// Returns whether `text` has a form such as `25.4`, `0.125` or `1,200.25`, which one dropped digit
/// or one wrong separator does not produce in a column with the opposite of `separator`.
fn is_clear_decimal(text: &str, separator: DecimalSeparator) -> bool {
    let (decimal, thousands) = get_characters(separator);
    text.split_once(decimal).is_some_and(|(integer, fraction)| {
        fraction.len() == 1 || integer == "0" || integer.contains(thousands)
    })
}

/// Returns whether `text` has separators and is an integer with either convention, as `1.001` is.
pub(crate) fn is_formatted_integer(text: &str) -> bool {
    !is_digits(text)
        && [Point, Comma]
            .into_iter()
            .filter_map(|separator| read_decimal(text, separator))
            .any(|number| number.trim_end_matches('0').ends_with('.'))
}

/// Returns the decimal and the thousands separator.
fn get_characters(separator: DecimalSeparator) -> (char, char) {
    match separator {
        Point => ('.', ','),
        Comma => (',', '.'),
    }
}

/// Returns the value of `text` if it is well-formed with `separator`.
pub(crate) fn read_decimal(text: &str, separator: DecimalSeparator) -> Option<String> {
    let (decimal, thousands) = get_characters(separator);
    let (integer, fraction) = text.split_once(decimal).unwrap_or((text, "0"));
    let groups = Vec::from_iter(integer.split([thousands, ' ', '\'', '\u{2019}']));
    let is_valid = match groups.as_slice() {
        [only] => is_digits(only) || (only.is_empty() && !text.is_empty()),
        [first, rest @ ..] => {
            is_digits(first)
                && first.len() <= 3
                && !first.starts_with('0')
                && rest
                    .iter()
                    .all(|group| is_digits(group) && group.len() == 3)
        }
        [] => false,
    };
    (is_valid && is_digits(fraction)).then(|| format!("{}.{fraction}", groups.concat()))
}

/// Splits the lowercase `text` if it has the form `1.5e+3`, with either separator.
pub(crate) fn split_exponent(text: &str) -> Option<(&str, i8)> {
    let (significand, exponent) = text.split_once('e')?;
    let is_valid = match significand.split_once(['.', ',']) {
        Some((integer, fraction)) => is_digits(integer) && is_digits(fraction),
        None => is_digits(significand),
    };
    Some((significand, exponent.parse().ok().filter(|_| is_valid)?))
}

/// Refuses a result whose last digits `significand` does not state, as in `2.54e+04`.
fn apply_exponent(significand: &str, exponent: i8) -> Result<String, ValueError> {
    let (integer, fraction) = significand
        .split_once(['.', ','])
        .unwrap_or((significand, ""));
    let fraction_length = (fraction.len().checked_add_signed(-isize::from(exponent)))
        .ok_or(ValueError::RoundedNumber)?;
    let padding = "0".repeat(fraction_length.saturating_sub(integer.len() + fraction.len()));
    let mut digits = [&padding, integer, fraction].concat();
    digits.insert(digits.len() - fraction_length, '.');
    Ok(digits)
}
