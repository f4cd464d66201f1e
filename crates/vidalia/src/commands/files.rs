//! What the commands that read a CSV file share.

use std::{fs::File, io::Read, path::Path};

use vidalia_book::{DecimalSeparator, FileFormat, TableError, TextEncoding};
use vidalia_system::files::FileError;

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

/// Returns a line break, `label` and `items`, or nothing if there are no items.
pub fn describe_list(label: &str, items: &[impl ToString]) -> String {
    if items.is_empty() {
        return String::new();
    }
    let items = Vec::from_iter(items.iter().map(ToString::to_string));
    format!("\n{label} {}", items.join(", "))
}
