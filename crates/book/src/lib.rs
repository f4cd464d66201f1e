//! CSV files of receipts and transfers, as spreadsheets save them (`docs/clerk.md`).
//!
//! A value is read only if it has one possible meaning, given its row and the [`FileFormat`]. Other
//! rows never select a meaning. Any other value is a [`RowError`] that names the line, the value
//! and the fix.
#![warn(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    clippy::float_arithmetic,
    clippy::unwrap_used
)]

mod amount;
mod book;
mod date;
mod entry;
mod error;
mod export;
mod format;
mod number;
mod receipt_number;
mod records;
mod shifts;
mod table;
mod text;
mod total_rows;
mod totals;
mod transfers;

pub use amount::Amount;
pub use book::{Book, parse_book, parse_pledgee};
pub use date::parse_issue_date;
pub use entry::{Entry, TermsFields, format_traded_quantity, get_issue_unit, parse_terms};
pub use error::{RowError, TableError, ValueError};
pub use export::{ExportWriter, is_export};
pub use format::{BushelWeight, DateOrder, ExpectedTotal, FileFormat, TextEncoding};
pub use number::DecimalSeparator;
pub use receipt_number::{
    build_number_key, build_similarity_key, compute_number_fingerprint, compute_similarity_hash,
    list_spelling_fingerprints, parse_receipt_number,
};
pub use records::Row;
pub use table::ParsedFile;
pub use text::{has_text_marker, parse_text};
pub use totals::{CommodityTotal, Totals, UnitWeight};
pub use transfers::{Transfer, parse_transfers};
