//! What the commands that read a CSV file share.

use std::{fs::File, io::Read, path::Path};

use serde_json::{Value, json};
use vidalia_book::{DecimalSeparator, FileFormat, RowError, TableError, TextEncoding};
use vidalia_cli::{failure::ExitStatus, output::print_diagnostic};
use vidalia_system::files::FileError;

/// Number of rows whose proofs, or requests, are in flight together.
pub const CHUNK_ROWS: usize = 16_384;
/// About three million rows of a book.
const MAX_FILE_BYTES: u64 = 256 * 1024 * 1024;

#[derive(Debug, clap::Args)]
pub struct FormatArguments {
    /// Do not read this column; repeatable. Any other unknown column stops the command
    #[arg(long, value_name = "NAME")]
    ignore_column: Vec<String>,
    /// Encoding of a file without a byte-order mark [default: utf-8]
    #[arg(long, value_name = "NAME")]
    encoding: Option<TextEncoding>,
    /// point or comma; needed for a quantity with two readings, such as 37.420 kg
    #[arg(long, value_name = "SEPARATOR")]
    decimal_separator: Option<DecimalSeparator>,
}

impl From<FormatArguments> for FileFormat {
    fn from(arguments: FormatArguments) -> Self {
        Self {
            encoding: arguments.encoding,
            decimal_separator: arguments.decimal_separator,
            ignored_columns: arguments.ignore_column,
            ..Self::default()
        }
    }
}

/// Returns what `parse` makes of the content of `path`.
pub fn read_table<T>(
    path: &Path,
    parse: impl FnOnce(&[u8]) -> Result<T, TableError>,
) -> Result<T, FileError> {
    let mut bytes = Vec::new();
    let result =
        File::open(path).and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes));
    if result.map_err(|cause| FileError::new(path, cause))? as u64 > MAX_FILE_BYTES {
        return Err(FileError::new(
            path,
            format!("expected at most {MAX_FILE_BYTES} bytes; split the file"),
        ));
    }
    parse(&bytes).map_err(|cause| FileError::new(path, cause))
}

/// Why a file, or a part of it, was not applied.
#[derive(Default)]
pub struct Problems {
    pub rows: Vec<RowError>,
    /// Problems of the file as a whole.
    pub file: Vec<String>,
}

impl Problems {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.file.is_empty()
    }

    /// Prints each problem to standard error, adds them to `json`, and returns the exit status.
    pub fn report_all(mut self, json: &mut Value) -> ExitStatus {
        self.rows.sort_by_key(|error| error.line);
        json["errors"] = json!(self.rows);
        if self.is_empty() {
            return ExitStatus::Success;
        }
        let bad_row_count = self
            .rows
            .chunk_by(|left, right| left.line == right.line)
            .count();
        self.file
            .extend((bad_row_count > 0).then(|| format!("bad rows: {bad_row_count}")));
        let summary = self.file.join("; ");
        let lines: String = self.rows.iter().map(|error| format!("{error}\n")).collect();
        print_diagnostic(format_args!("{lines}error: {summary}"));
        json["error"] = json!(summary);
        ExitStatus::Rejected
    }
}

/// Returns a line break, `label` and `items`, or nothing if there are no items.
pub fn describe_list(label: &str, items: &[impl ToString]) -> String {
    if items.is_empty() {
        return String::new();
    }
    let items = Vec::from_iter(items.iter().map(ToString::to_string));
    format!("\n{label} {}", items.join(", "))
}
