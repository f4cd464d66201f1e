//! Decimal numbers with either separator, thousands groups and exponents.

use std::str::FromStr;

use vidalia_types::TradeUnit;

use self::DecimalSeparator::{Comma, Point};
use crate::{
    ValueError,
    text::{is_digits, normalize_keyword},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecimalSeparator {
    Point,
    Comma,
}

impl FromStr for DecimalSeparator {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "point" | "." => Ok(Self::Point),
            "comma" | "," => Ok(Self::Comma),
            _ => Err("expected point or comma"),
        }
    }
}

/// Reads the quantities of one file. Other cells can cause a refusal, but never select a reading.
pub(crate) struct NumberParser {
    stated: Option<DecimalSeparator>,
    /// Whether the delimiter is a comma and no cell has a decimal comma.
    allows_default_point: bool,
    /// The first line whose quantity is valid only with a decimal point.
    point_line: Option<usize>,
    /// The first line whose quantity is valid only with a decimal comma.
    comma_line: Option<usize>,
}

impl NumberParser {
    /// `quantities` has the line and the cell of each quantity, and `cells` every cell of the file.
    pub(crate) fn new<'a>(
        quantities: impl Iterator<Item = (usize, &'a str)> + Clone,
        mut cells: impl Iterator<Item = &'a str>,
        delimiter: u8,
        stated: Option<DecimalSeparator>,
    ) -> Self {
        let find_line = |separator| {
            (quantities.clone())
                .find(|(_, cell)| find_required_separator(cell) == Some(separator))
                .map(|(line, _)| line)
        };
        // A currency, a unit or a percent sign may surround the number.
        let has_decimal_comma = |cell: &str| {
            let number = cell.trim_matches(|character: char| !character.is_numeric());
            number.contains([',', '.']) && find_required_separator(number) == Some(Comma)
        };
        Self {
            stated,
            allows_default_point: delimiter == b',' && !cells.any(has_decimal_comma),
            point_line: find_line(Point),
            comma_line: find_line(Comma),
        }
    }

    /// Returns the number in `cell` as ASCII digits with an optional decimal point. `unit` is that
    /// of its row, and `is_confirmed` returns whether the row states a number a second time.
    pub(crate) fn parse_number(
        &self,
        cell: &str,
        unit: Option<TradeUnit>,
        is_confirmed: impl Fn(&str) -> bool,
    ) -> Result<String, ValueError> {
        let text = normalize_keyword(cell);
        if let Some((significand, exponent)) = split_exponent(&text) {
            return apply_exponent(significand, exponent);
        }
        let check_column = |number, other_line: Option<usize>| {
            other_line.map_or(Ok(number), |line| Err(ValueError::MixedSeparators(line)))
        };
        match (list_readings(&text), self.stated) {
            ([None, None], _) => Err(ValueError::Number),
            (_, Some(stated)) => read_decimal(&text, stated).ok_or(ValueError::WrongSeparator),
            ([Some(point), None], None) => check_column(point, self.comma_line),
            ([None, Some(comma)], None) => check_column(comma, self.point_line),
            ([Some(point), Some(comma)], None) => {
                let is_default = self.allows_default_point
                    && text.contains('.')
                    && !unit.is_some_and(is_grouped_unit);
                if point == comma || is_default {
                    return Ok(point);
                }
                let mut readings = [point, comma].into_iter();
                (readings.find(|number| is_confirmed(number))).ok_or(ValueError::AmbiguousNumber)
            }
        }
    }
}

/// Returns whether an ordinary load in `unit` can have one thousands separator.
pub(crate) fn is_grouped_unit(unit: TradeUnit) -> bool {
    unit != TradeUnit::Tonne
}

/// Returns the values of `text` with a decimal point and with a decimal comma.
fn list_readings(text: &str) -> [Option<String>; 2] {
    [Point, Comma].map(|separator| read_decimal(text, separator))
}

/// Returns the decimal separator with which `cell` is a number, unless that holds for both or none.
fn find_required_separator(cell: &str) -> Option<DecimalSeparator> {
    match list_readings(&normalize_keyword(cell)) {
        [Some(_), None] => Some(Point),
        [None, Some(_)] => Some(Comma),
        _ => None,
    }
}

/// Returns whether the value of `text` depends on the decimal separator, as that of `37.421` does.
pub(crate) fn has_two_readings(text: &str) -> bool {
    matches!(list_readings(text), [Some(point), Some(comma)] if point != comma)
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
    // A number has one kind of thousands separator, so `1 234,567` has one reading.
    let group_separator = [' ', '\'', '\u{2019}']
        .into_iter()
        .find(|other| integer.contains(*other));
    let groups = Vec::from_iter(integer.split(group_separator.unwrap_or(thousands)));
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
