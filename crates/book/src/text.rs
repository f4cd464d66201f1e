//! Text, keywords and ids in cells.

use std::str::FromStr;

use unicode_normalization::UnicodeNormalization;
use vidalia_types::{AccountId, CommodityId, TradeUnit};

use crate::ValueError;

/// Marks a cell as text for a spreadsheet.
const TEXT_MARKER: char = '\'';
/// A spreadsheet that does not split at commas ignores the quotes of a cell, and may split it here.
const CELL_SEPARATORS: [char; 4] = [';', '\t', '\n', '\r'];
/// A spreadsheet saves a longer integer with an exponent.
const MAX_UNCHANGED_DIGITS: usize = 11;
const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];

/// Returns `cell` in Unicode normal form C, with plain spaces, and without the markers of
/// `escape_text`.
pub fn parse_text(cell: &str) -> Result<String, ValueError> {
    let text = unescape_text(cell);
    let text = text.trim();
    if text.is_empty() {
        return Err(ValueError::Empty);
    }
    let is_blank = |character: char| character.is_whitespace() || is_invisible(character);
    if text.chars().all(is_blank) && !has_text_marker(cell) {
        return Err(ValueError::InvisibleText);
    }
    if text.contains(char::is_control) {
        return Err(ValueError::ControlCharacter);
    }
    if is_error_value(text) && !has_text_marker(cell) {
        return Err(ValueError::SpreadsheetError);
    }
    let replace_space = |character: char| {
        if character.is_whitespace() {
            ' '
        } else {
            character
        }
    };
    Ok(text.nfc().map(replace_space).collect())
}

/// Returns whether `character` has the Unicode property `Default_Ignorable_Code_Point`, or is the
/// blank Braille pattern.
pub(crate) fn is_invisible(character: char) -> bool {
    matches!(
        u32::from(character),
        0xad | 0x34f | 0x61c | 0x115f..=0x1160 | 0x17b4..=0x17b5 | 0x180b..=0x180f
            | 0x200b..=0x200f | 0x202a..=0x202e | 0x2060..=0x206f | 0x2800 | 0x3164
            | 0xfe00..=0xfe0f | 0xfeff | 0xffa0 | 0xfff0..=0xfff8 | 0x1bca0..=0x1bca3
            | 0x1d173..=0x1d17a | 0xe0000..=0xe0fff
    )
}

/// Returns whether `cell` starts with an apostrophe, which states that the rest is meant as written.
pub fn has_text_marker(cell: &str) -> bool {
    cell.starts_with(TEXT_MARKER)
}

/// Returns whether `text` has the form of a spreadsheet's error value in any language, such as
/// `#N/A`, `#DIV/0!` or `Err:502`, or of the `####` in a column that is too narrow.
fn is_error_value(text: &str) -> bool {
    (text.starts_with('#') && (!text.contains(char::is_numeric) || text.ends_with(['!', '?'])))
        || text.strip_prefix("Err:").is_some_and(is_digits)
}

/// Returns whether `segment` starts with a formula, after any spaces, quotes and markers.
fn is_formula(segment: &str) -> bool {
    (segment.trim_start_matches([' ', '"', TEXT_MARKER])).starts_with(['=', '+', '-', '@'])
}

/// Inverts `escape_text`.
pub(crate) fn unescape_text(cell: &str) -> String {
    if !has_text_marker(cell) {
        return cell.to_owned();
    }
    let segments = cell.split_inclusive(CELL_SEPARATORS).enumerate();
    String::from_iter(segments.map(|(index, segment)| {
        (segment.strip_prefix(TEXT_MARKER))
            .filter(|rest| index == 0 || is_formula(rest))
            .unwrap_or(segment)
    }))
}

/// Returns `text`, with a marker if a spreadsheet might read it as a formula, a date, a boolean, an
/// error value or a number that it saves differently. A formula after one of `CELL_SEPARATORS` gets
/// one too.
pub(crate) fn escape_text(text: &str) -> String {
    let keyword = normalize_keyword(text);
    let first_word = keyword
        .split(|character: char| !character.is_alphabetic())
        .next();
    let is_word = text.starts_with(char::is_alphabetic)
        && first_word.and_then(parse_month).is_none()
        && !is_error_value(text)
        && !matches!(keyword.as_str(), "true" | "false");
    let is_integer =
        text.len() <= MAX_UNCHANGED_DIGITS && !text.starts_with('0') && is_digits(text);
    let segments = text.split_inclusive(CELL_SEPARATORS);
    if (is_word || is_integer) && !segments.clone().any(is_formula) {
        return text.to_owned();
    }
    let mut cell = String::new();
    for (index, segment) in segments.enumerate() {
        cell.extend((index == 0 || is_formula(segment)).then_some(TEXT_MARKER));
        cell.push_str(segment);
    }
    cell
}

/// Returns `cell` in lowercase, with compatibility characters such as full-width digits and
/// no-break spaces replaced by plain ones. A superscript, a fraction or a circled number stays.
pub(crate) fn normalize_keyword(cell: &str) -> String {
    if cell.is_ascii() {
        return cell.to_ascii_lowercase();
    }
    let mut keyword = String::new();
    for segment in cell.split_inclusive(is_numeric_symbol) {
        let text = segment.trim_end_matches(is_numeric_symbol);
        keyword.extend(text.nfkc().flat_map(char::to_lowercase));
        keyword.push_str(&segment[text.len()..]);
    }
    keyword
}

/// Returns whether `character` is no ASCII or full-width digit, but has one in its compatibility
/// form, as the footnote mark `¹` does.
fn is_numeric_symbol(character: char) -> bool {
    !matches!(character, '0'..='9' | '０'..='９')
        && std::iter::once(character)
            .nfkc()
            .any(|part| part.is_ascii_digit())
}

/// Returns the words of a column name in lowercase, joined by underscores.
pub(crate) fn normalize_name(cell: &str) -> String {
    let keyword = normalize_keyword(cell);
    let words = keyword.split(|character: char| !character.is_alphanumeric());
    Vec::from_iter(words.filter(|word| !word.is_empty())).join("_")
}

/// Like `normalize_name`, with a number sign as a word, so that `Receipt #` is not `receipt`.
pub(crate) fn normalize_heading(cell: &str) -> String {
    normalize_name(&normalize_keyword(cell).replace('#', " number "))
}

/// Returns the text of a formula such as `="0017"`, with which programs protect leading zeros.
pub(crate) fn unwrap_text_formula(cell: &str) -> &str {
    (cell.strip_prefix("=\""))
        .and_then(|rest| rest.strip_suffix('"'))
        .filter(|text| !text.contains('"'))
        .map_or(cell, str::trim)
}

pub(crate) fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Returns the number of the English month that starts with the lowercase `word`.
pub(crate) fn parse_month(word: &str) -> Option<i8> {
    (1..)
        .zip(MONTHS)
        .find_map(|(number, name)| (word.len() >= 3 && name.starts_with(word)).then_some(number))
}

/// Returns the id in `cell` without a fraction of one or two zeros. Three zeros may be thousands.
pub(crate) fn normalize_id(cell: &str) -> String {
    let keyword = normalize_keyword(cell);
    let integer = [".0", ".00", ",0", ",00"]
        .iter()
        .find_map(|fraction| keyword.strip_suffix(fraction));
    integer.unwrap_or(&keyword).to_owned()
}

pub(crate) fn parse_account(cell: &str) -> Result<AccountId, ValueError> {
    Ok(normalize_id(cell).parse()?)
}

/// Refuses leading zeros, which the numbers of a warehouse have and ids do not.
pub(crate) fn parse_id<T: FromStr + ToString>(cell: &str) -> Result<T, ValueError> {
    let text = normalize_id(cell);
    (text.parse().ok())
        .filter(|id: &T| id.to_string() == text)
        .ok_or(ValueError::Id)
}

pub(crate) fn parse_commodity(cell: &str) -> Result<CommodityId, ValueError> {
    Ok(CommodityId::parse_name(
        normalize_keyword(cell).trim_end_matches('.'),
    )?)
}

pub(crate) fn parse_unit(cell: &str) -> Result<TradeUnit, ValueError> {
    Ok(normalize_keyword(cell).parse()?)
}
