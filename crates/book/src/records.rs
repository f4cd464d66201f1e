//! From the bytes of a file to its CSV records.

use std::{iter::successors, ops::RangeInclusive};

use csv::{ReaderBuilder, StringRecord, Trim};

use crate::{TableError, TextEncoding};

/// A value, and the line at which its row starts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row<T> {
    pub line: usize,
    pub value: T,
}

/// Returns the text of `bytes` with line feeds as its only line ends. A byte-order mark overrides
/// `encoding`.
pub(crate) fn decode_text(
    bytes: &[u8],
    encoding: Option<TextEncoding>,
) -> Result<String, TableError> {
    let (text, encoding, has_errors) = encoding
        .map_or(encoding_rs::UTF_8, |encoding| encoding.0)
        .decode(bytes);
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    if has_errors {
        let index = text
            .lines()
            .position(|line| line.contains(char::REPLACEMENT_CHARACTER));
        return Err(TableError::Encoding {
            line: index.unwrap_or(0) + 1,
            encoding: encoding.name(),
        });
    }
    Ok(text)
}

/// Returns `text` without the spaces before opening quotes. Refuses a quote that does not end its
/// cell, because the `csv` crate would merge the following rows into that cell.
pub(crate) fn check_quotes(
    text: &str,
    delimiter: u8,
    first_line: usize,
) -> Result<String, TableError> {
    let (mut checked, mut rest) = (String::with_capacity(text.len()), text);
    while !rest.is_empty() {
        let get_line = || first_line + checked.matches('\n').count();
        let (cell, following) = split_first_cell(rest.trim_start_matches(' '), delimiter)
            .ok_or_else(|| TableError::Quote(get_line()))?;
        if has_ditto_marks(cell, char::from(delimiter)) {
            return Err(TableError::DittoMark(get_line()));
        }
        checked.push_str(cell);
        rest = following;
    }
    Ok(checked)
}

/// Returns whether the quotes around `cell` may each be a whole cell of a different row.
fn has_ditto_marks(cell: &str, delimiter: char) -> bool {
    let content = cell
        .strip_prefix('"')
        .and_then(|rest| rest.rsplit_once('"'));
    content.is_some_and(|(content, _)| {
        let content = content.trim_matches(' ');
        content.contains('\n')
            && content.starts_with([delimiter, '\n'])
            && content.ends_with([delimiter, '\n'])
            && (content.starts_with(delimiter) || content.ends_with(delimiter))
    })
}

/// Splits `text` after the separator of its first cell, unless a quote does not end that cell.
fn split_first_cell(text: &str, delimiter: u8) -> Option<(&str, &str)> {
    let separators = [char::from(delimiter), '\n'];
    let mut quoted_length = 0;
    // A doubled quote ends one quoted run and starts the next.
    while let Some(content) = text[quoted_length..].strip_prefix('"') {
        quoted_length += content.find('"')? + 2;
    }
    let tail = &text[quoted_length..];
    let tail_length = tail.find(separators).map_or(tail.len(), |index| index + 1);
    let unquoted = tail[..tail_length].trim_end_matches(separators).trim();
    (quoted_length == 0 || unquoted.is_empty()).then(|| text.split_at(quoted_length + tail_length))
}

/// Returns whether a cell at `indexes` is quoted in `text`, from which `record` was read.
pub(crate) fn has_quoted_cell(
    text: &str,
    delimiter: u8,
    record: &StringRecord,
    indexes: &RangeInclusive<usize>,
) -> bool {
    let position = record.position().expect("a reader sets the position");
    let row = text[position.byte() as usize..].trim_start_matches('\n');
    successors(Some(row), |rest| Some(split_first_cell(rest, delimiter)?.1))
        .take(indexes.end() + 1)
        .skip(*indexes.start())
        .any(|rest| rest.starts_with('"'))
}

/// Iterates over the records of `text` that have any text.
pub(crate) fn read_records(
    text: &str,
    delimiter: u8,
    first_line: usize,
) -> impl Iterator<Item = Row<StringRecord>> {
    let reader = (ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .trim(Trim::All))
    .from_reader(text.as_bytes());
    let records = reader
        .into_records()
        .map(|record| record.expect("a flexible reader accepts any UTF-8 in memory"));
    records
        .filter(|record| record.iter().any(|cell| !cell.is_empty()))
        .map(move |value| {
            // The position of a record precedes the empty lines before it.
            let position = value.position().expect("a reader sets the position");
            let empty_lines = text.as_bytes()[position.byte() as usize..]
                .iter()
                .take_while(|byte| **byte == b'\n');
            Row {
                line: first_line + position.line() as usize - 1 + empty_lines.count(),
                value,
            }
        })
}
