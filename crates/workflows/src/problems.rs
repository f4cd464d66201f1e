//! Why a file, or a part of it, was not applied.

use serde::Serialize;
use vidalia_book::RowError;

/// Number of rows whose proofs, or requests, are in flight together.
pub(crate) const CHUNK_ROWS: usize = 16_384;

#[derive(Default)]
pub(crate) struct Problems {
    pub rows: Vec<RowError>,
    /// Problems of the file as a whole.
    pub file: Vec<String>,
}

/// The problems of a file, as a part of its report.
#[derive(Debug, Default, Serialize)]
pub struct ProblemReport {
    /// In the order of their lines.
    pub errors: Vec<RowError>,
    /// The problems of the whole file and the number of bad rows, unless there is no problem.
    #[serde(rename = "error", skip_serializing_if = "Option::is_none")]
    pub summary: Option<String>,
}

impl Problems {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.file.is_empty()
    }

    pub fn build_report(mut self) -> ProblemReport {
        self.rows.sort_by_key(|error| error.line);
        let bad_row_count = (self.rows.chunk_by(|left, right| left.line == right.line)).count();
        (self.file).extend((bad_row_count > 0).then(|| format!("bad rows: {bad_row_count}")));
        ProblemReport {
            summary: (!self.is_empty()).then(|| self.file.join("; ")),
            errors: self.rows,
        }
    }
}

/// Returns the JSON name of the unit variant `value`, such as `not_holder`.
pub fn get_variant_name(value: &impl Serialize) -> String {
    let json = serde_json::to_value(value).unwrap_or_default();
    json.as_str().unwrap_or_default().to_owned()
}
