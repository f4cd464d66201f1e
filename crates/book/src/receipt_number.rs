//! The numbers that a warehouse gives its receipts, and when two of them are the same.

use vidalia_types::hash_parts;

use crate::{
    ValueError,
    number::split_exponent,
    text::{
        is_digits, is_invisible, normalize_id, normalize_keyword, parse_text, unwrap_text_formula,
    },
};

const THOUSANDS_SEPARATORS: [char; 4] = [',', '.', '\'', '\u{2019}'];
/// Words that may precede a number without being a part of it. `№` is normalized to `no`.
const NUMBER_WORDS: [&str; 4] = ["no", "nr", "num", "number"];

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

/// Returns the key of `receipt_number` without thousands separators. Two numbers that share it, such
/// as `1,001` and `1001`, may be two receipts or one that a spreadsheet has reformatted.
fn build_ungrouped_key(receipt_number: &str) -> String {
    let key = build_number_key(receipt_number);
    let is_thousands_separator = |index: usize, character: char| {
        let following = key[index + character.len_utf8()..].bytes();
        THOUSANDS_SEPARATORS.contains(&character)
            && key[..index].ends_with(|previous: char| previous.is_ascii_digit())
            && following.take_while(u8::is_ascii_digit).count() == 3
    };
    let ungrouped = String::from_iter(key.char_indices().filter_map(|(index, character)| {
        (!is_thousands_separator(index, character)).then_some(character)
    }));
    if ungrouped == key {
        key
    } else {
        build_number_key(&ungrouped)
    }
}

/// Returns the value under which operators index `receipt_number`. Numbers with one key, or that
/// differ only in thousands separators, share it. It has 53 bits, which every JSON parser reads.
pub fn compute_number_fingerprint(receipt_number: &str) -> u64 {
    let hash = hash_parts(&[build_ungrouped_key(receipt_number).as_bytes()]);
    u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes")) >> 11
}

/// Returns the letters and the digit groups of `receipt_number`, without leading zeros, punctuation
/// and a first word such as `No.`. Two numbers that share it, such as `1001` and `#1001`, or `A-0017`
/// and `A17`, may be two receipts or two spellings of one.
pub fn build_similarity_key(receipt_number: &str) -> String {
    let visible_text = receipt_number.replace(is_invisible, "");
    let characters = Vec::from_iter(build_ungrouped_key(&visible_text).chars());
    let classify = |character: &char| (character.is_ascii_digit(), character.is_alphanumeric());
    let runs = characters.chunk_by(|left, right| classify(left) == classify(right));
    let runs = runs.filter(|run| classify(&run[0]) != (false, false));
    let tokens = Vec::from_iter(runs.map(String::from_iter));
    let has_number_word = tokens.len() > 1 && NUMBER_WORDS.contains(&tokens[0].as_str());
    // Each digit group is delimited, so `1-11` differs from `11-1`.
    String::from_iter(
        tokens
            .into_iter()
            .skip(has_number_word.into())
            .map(|token| match is_digits(&token) {
                true => format!("({})", token.trim_start_matches('0')),
                false => token,
            }),
    )
}

/// Returns the fingerprint of `receipt_number`, and then that of the standard spelling of all numbers
/// that resemble it, such as `a-17` for `A0017`, if that differs.
pub fn list_spelling_fingerprints(receipt_number: &str) -> Vec<u64> {
    let key = build_similarity_key(receipt_number);
    let tokens = Vec::from_iter(key.split(['(', ')']).filter(|token| !token.is_empty()));
    let spellings = [receipt_number, &tokens.join("-")];
    let mut fingerprints = Vec::from(spellings.map(compute_number_fingerprint));
    fingerprints.dedup();
    fingerprints
}

/// Returns the value under which operators index the numbers that resemble `receipt_number`.
pub fn compute_similarity_hash(receipt_number: &str) -> u32 {
    let hash = hash_parts(&[build_similarity_key(receipt_number).as_bytes()]);
    u32::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
}
