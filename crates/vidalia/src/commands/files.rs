//! What the commands that read a CSV file share.

use std::{fs::File, io::Read, path::Path};

use serde_json::{Value, json};
use vidalia_book::{RowError, TableError};
use vidalia_cli::failure::ExitStatus;
use vidalia_node::files::FileError;

/// About three million rows of a book.
const MAX_FILE_BYTES: u64 = 256 * 1024 * 1024;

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
        eprintln!("{lines}error: {summary}");
        json["error"] = json!(summary);
        ExitStatus::Rejected
    }
}

/// Returns a line break and the names of `columns`, or nothing if there are none.
pub fn describe_ignored_columns(columns: &[String]) -> String {
    if columns.is_empty() {
        String::new()
    } else {
        format!("\nignored columns: {}", columns.join(", "))
    }
}
