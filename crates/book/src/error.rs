//! Errors of a whole file, of a row and of a value.

use std::fmt;

use serde::Serialize;
use vidalia_types::{
    AccountIdError, QuantityError, UnknownCommodityError, limits::MAX_TERMS_BYTES,
};

/// Most characters of a value that an error quotes.
const MAX_QUOTED_CHARACTERS: usize = 60;

/// A file whose rows cannot be identified.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TableError {
    #[error(
        "line {line}: the text is not valid {encoding}; save the file as \"CSV UTF-8\", or name \
         its encoding, as in --encoding windows-1252"
    )]
    Encoding { line: usize, encoding: &'static str },
    #[error(
        "line {0}: a quoted value does not end at a separator; close the quote, and double each quote within it"
    )]
    Quote(usize),
    #[error(
        "line {0}: a ditto mark (\") would merge the following rows into one cell; write the value instead"
    )]
    DittoMark(usize),
    #[error("no header row; expected a CSV file with the columns {0}")]
    NoHeader(String),
    #[error(
        "line {line}: a data row precedes the header in line {header_line}; move the header above \
         all rows, or delete line {line} if it is a title"
    )]
    RowAboveHeader { line: usize, header_line: usize },
    #[error("line {line}: the header has no column {names}; add or rename it")]
    MissingColumns { line: usize, names: String },
    #[error("line {line}: more than one column means {name}; rename all but one")]
    DuplicateColumn { line: usize, name: String },
    #[error(
        "line {line}: this command does not read the columns {}, which may void, pledge or qualify \
         their rows; rename or apply them, or else pass --ignore-column {}",
        headings.iter().map(|heading| format!("{heading:?}")).collect::<Vec<_>>().join(", "),
        names.join(" --ignore-column ")
    )]
    UnknownColumns {
        line: usize,
        headings: Vec<String>,
        names: Vec<String>,
    },
    #[error(
        "a receipt number is ambiguous: for the numbers of a warehouse, pass --site ID or add a \
         column site; for the ids of the registry, name the column receipt_id"
    )]
    NumberWithoutSite,
    #[error(
        "the column receipt is ambiguous; name it receipt_number for the numbers of \
         the warehouse, or receipt_id for the ids of the registry"
    )]
    AmbiguousReceiptColumn,
    #[error("{0:?} is a standard column and cannot be included again")]
    StandardColumn(String),
}

/// Why a value is invalid, and how to fix it.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ValueError {
    #[error("expected a value")]
    Empty,
    #[error("expected a value, got only invisible characters")]
    InvisibleText,
    #[error("the text has a control character or a line break; remove it")]
    ControlCharacter,
    #[error(
        "this is a spreadsheet error value; restore the original, or put an apostrophe before it if it is the real text"
    )]
    SpreadsheetError,
    #[error("expected a positive number, such as 25401.2")]
    Number,
    #[error(
        "the separator may mark decimals or thousands; pass --decimal-separator point or comma"
    )]
    AmbiguousNumber,
    #[error(
        "the quantity in line {0} has the other decimal separator; correct one of them, or pass --decimal-separator point or comma to list the wrong ones"
    )]
    MixedSeparators(usize),
    #[error("the number does not fit --decimal-separator; correct it")]
    WrongSeparator,
    #[error("the exponent hides digits that a spreadsheet may have rounded; write all digits")]
    RoundedNumber,
    #[error("expected an id of the registry, which is an integer without leading zeros")]
    Id,
    #[error("0 may mean no pledgee or account 0; leave the cell empty, or write ACC-0-98")]
    AmbiguousPledgee,
    #[error(
        "expected the terms of an export; for other text, pass --ignore-column terms or --include-column terms"
    )]
    Terms,
    #[error("expected COMMODITY=POUNDS with 1 to 255 pounds, such as oats=34")]
    BushelWeight,
    #[error("expected a date from 1900 to 2199, such as 2026-10-14")]
    Date,
    #[error(
        "the order of day, month and year is ambiguous; write YYYY-MM-DD, or pass --date-order dmy, mdy or ymd"
    )]
    AmbiguousDate,
    #[error("this may be a spreadsheet's serial number of a day; format the column as a date")]
    SerialDate,
    #[error("the terms would have {0} bytes; shorten them to {MAX_TERMS_BYTES}")]
    TermsLength(usize),
    #[error("{0} is a standard field of the terms; give the further field another name")]
    ReservedField(&'static str),
    #[error("expected COMMODITY=AMOUNT, such as corn=25401.2kg")]
    ExpectedTotal,
    #[error(transparent)]
    Account(#[from] AccountIdError),
    #[error(transparent)]
    Commodity(#[from] UnknownCommodityError),
    #[error(transparent)]
    Quantity(#[from] QuantityError),
}

/// A bad value in the row that starts at `line`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct RowError {
    pub line: usize,
    pub column: String,
    pub value: String,
    pub message: String,
}

impl RowError {
    pub fn new(
        line: usize,
        column: &str,
        value: impl fmt::Display,
        message: impl fmt::Display,
    ) -> Self {
        Self {
            line,
            column: column.to_owned(),
            value: value
                .to_string()
                .chars()
                .take(MAX_QUOTED_CHARACTERS)
                .collect(),
            message: message.to_string(),
        }
    }
}

impl fmt::Display for RowError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            line,
            column,
            value,
            message,
        } = self;
        write!(formatter, "line {line}: {column} {value:?}: {message}")
    }
}
