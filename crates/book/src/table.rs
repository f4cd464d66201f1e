//! From the bytes of a file to its header and rows.

use csv::StringRecord;

use crate::{
    DecimalSeparator, FileFormat, Row, RowError, TableError, ValueError, build_number_key,
    number::{NumberParser, is_formatted_integer},
    records::{check_quotes, decode_text, has_quoted_cell, read_records},
    shifts::{CellJoiner, NumberKind},
    text::{is_digits, normalize_heading, normalize_keyword, parse_account, unwrap_text_formula},
};

const DELIMITERS: [u8; 3] = [b',', b';', b'\t'];
/// Most lines above and including the header.
const MAX_HEADER_LINES: usize = 50;
/// Most unknown columns that an error names.
const MAX_NAMED_COLUMNS: usize = 100;
/// A row with a quantity that lacks this many required cells gets one error, as a possible total.
const MIN_MISSING_CELLS_OF_TOTAL: usize = 3;
/// The columns whose values have no thousands groups. Any other column may have them.
const UNGROUPED_COLUMNS: [&str; 5] = ["commodity", "grade", "unit", "issue_date", "status"];

/// A column that a kind of file has.
pub(crate) struct Column<'a> {
    /// Normalized; the first is the standard one.
    pub(crate) names: &'a [&'a str],
    pub(crate) is_required: bool,
}

pub(crate) const fn define_column<'a>(names: &'a [&'a str], is_required: bool) -> Column<'a> {
    Column { names, is_required }
}

impl Column<'_> {
    fn has_name(&self, name: &str) -> bool {
        let strip = |name: &str| name.replace('_', "");
        self.names
            .iter()
            .any(|candidate| strip(candidate) == strip(name))
    }
}

/// Every row of a file is either in `rows` or has at least one of `errors`.
#[derive(Debug)]
pub struct ParsedFile<T> {
    pub row_count: usize,
    pub rows: Vec<Row<T>>,
    pub errors: Vec<RowError>,
    pub ignored_columns: Vec<String>,
}

/// The rows below the header that have any text, with trimmed cells.
pub(crate) struct Table {
    delimiter: u8,
    header_line: usize,
    /// The normalized headings.
    pub(crate) names: Vec<String>,
    roles: Vec<Role>,
    ignored_columns: Vec<String>,
    /// The known columns that may hold any value.
    pub(crate) included_columns: Vec<String>,
    records: Vec<Row<StringRecord>>,
    /// The text from which `records` were read.
    body: String,
    decimal_separator: Option<DecimalSeparator>,
}

/// What the cells of a column mean.
#[derive(PartialEq, Eq)]
enum Role {
    /// The column with this standard name.
    Known {
        name: String,
        is_required: bool,
    },
    Ignored,
    /// Every cell must be empty.
    Unnamed,
}

/// The cells of one row. It collects their errors, so that a row's report is complete.
pub(crate) struct Cells<'a> {
    table: &'a Table,
    record: &'a Row<StringRecord>,
    errors: &'a mut Vec<RowError>,
}

impl Table {
    /// Fails if the file has a named column that is neither one of `columns` nor ignored by `format`.
    pub(crate) fn parse(
        bytes: &[u8],
        format: &FileFormat,
        columns: &[Column],
    ) -> Result<Self, TableError> {
        let text = decode_text(bytes, format.encoding)?;
        let (delimiter, line, header_offset, headings) = find_header(&text, columns)?;
        let body = check_quotes(&text[header_offset..], delimiter, line)?;
        let mut table = Self {
            delimiter,
            header_line: line,
            names: headings.iter().map(normalize_heading).collect(),
            roles: Vec::new(),
            ignored_columns: Vec::new(),
            included_columns: Vec::new(),
            records: read_records(&body, delimiter, line).skip(1).collect(),
            body,
            decimal_separator: format.decimal_separator,
        };
        let ignored_names = Vec::from_iter(
            format
                .ignored_columns
                .iter()
                .map(|name| normalize_heading(name)),
        );
        let mut unknown_columns = Vec::new();
        for (index, heading) in headings.iter().enumerate() {
            let is_unnamed = table.names[index].is_empty();
            let name = if is_unnamed {
                format!("column_{}", index + 1)
            } else {
                table.names[index].clone()
            };
            let column = (columns.iter().find(|column| column.has_name(&name)))
                .filter(|column| column.is_required || !ignored_names.contains(&name));
            let role = match column {
                Some(&Column { names, is_required }) => {
                    let name = names[0].to_owned();
                    if table.has_column(&name) {
                        return Err(TableError::DuplicateColumn { line, name });
                    }
                    Role::Known { name, is_required }
                }
                None if ignored_names.contains(&name)
                    || (is_unnamed && index == 0 && table.has_row_indexes()) =>
                {
                    table.ignored_columns.push(name);
                    Role::Ignored
                }
                None if is_unnamed => Role::Unnamed,
                None => {
                    unknown_columns.push((heading.to_owned(), name));
                    Role::Ignored
                }
            };
            table.roles.push(role);
        }
        if !unknown_columns.is_empty() {
            let (headings, names) = unknown_columns.into_iter().take(MAX_NAMED_COLUMNS).unzip();
            return Err(TableError::UnknownColumns {
                line,
                headings,
                names,
            });
        }
        table.check_title_lines(&text[..header_offset], columns)?;
        Ok(table)
    }

    /// Fails if `text`, which precedes the header, has a data row.
    fn check_title_lines(&self, text: &str, columns: &[Column]) -> Result<(), TableError> {
        // A row may start at any line, because a title may have an unclosed quote.
        let offsets = text.match_indices('\n').map(|(index, _)| index + 1);
        let data_row = ([0].into_iter().chain(offsets).zip(1..))
            .filter_map(|(offset, line)| read_records(&text[offset..], self.delimiter, line).next())
            .find(|record| self.is_data_row(&record.value, columns));
        data_row.map_or(Ok(()), |record| {
            Err(TableError::RowAboveHeader {
                line: record.line,
                header_line: self.header_line,
            })
        })
    }

    /// Returns whether `record` fills more than half of the required `columns`, at least one with
    /// an account id. Every kind of file requires an account, so this holds for every valid row.
    fn is_data_row(&self, record: &StringRecord, columns: &[Column]) -> bool {
        let required_columns = columns.iter().filter(|column| column.is_required);
        // Without `check_quotes`, a cell keeps its quotes if a space precedes them.
        let mut values = (required_columns.clone())
            .map(|column| self.get_cell(record, column.names[0]).trim_matches('"'))
            .filter(|cell| !cell.is_empty());
        2 * values.clone().count() > required_columns.count()
            && values.any(|cell| parse_account(cell).is_ok())
    }

    /// Returns whether the first column has ascending integers, as the index of a data frame does.
    fn has_row_indexes(&self) -> bool {
        let mut indexes = self
            .records
            .iter()
            .map(|record| record.value[0].parse::<u64>().ok());
        indexes.clone().is_sorted_by(|left, right| left < right)
            && indexes.all(|index| index.is_some())
    }

    fn find_column(&self, expected: &str) -> Option<usize> {
        (self.roles.iter())
            .position(|role| matches!(role, Role::Known { name, .. } if name == expected))
    }

    pub(crate) fn has_column(&self, name: &str) -> bool {
        self.find_column(name).is_some()
    }

    /// Fails unless the file has the column `name`, which other columns or options make necessary.
    pub(crate) fn require_column(&self, name: &str) -> Result<(), TableError> {
        (self.has_column(name).then_some(())).ok_or_else(|| TableError::MissingColumns {
            line: self.header_line,
            names: name.to_owned(),
        })
    }

    /// Returns the cell of the column `name` in `record`; an absent cell is empty.
    fn get_cell<'a>(&self, record: &'a StringRecord, name: &str) -> &'a str {
        (self.find_column(name).and_then(|index| record.get(index))).map_or("", unwrap_text_formula)
    }

    fn count_missing_cells(&self, record: &StringRecord) -> usize {
        let missing_cells = self.roles.iter().enumerate().filter(|(index, role)| {
            matches!(role, Role::Known { is_required, .. } if *is_required)
                && record.get(*index).is_none_or(str::is_empty)
        });
        missing_cells.count()
    }

    /// Returns the one error of a row that is no entry, so that its cells get none of their own.
    fn find_layout_error(
        &self,
        Row {
            line,
            value: record,
        }: &Row<StringRecord>,
    ) -> Option<RowError> {
        let missing_count = self.count_missing_cells(record);
        let mut cells = record
            .iter()
            .enumerate()
            .filter(|(_, cell)| !cell.is_empty());
        let cell_error = cells.find_map(|(index, cell)| {
            let role = self.roles.get(index).unwrap_or(&Role::Unnamed);
            let is_new_number = matches!(role, Role::Known { name, is_required: true } if name == "receipt_number");
            let message = if *role == Role::Unnamed {
                // An unquoted delimiter also shifts the values before this one.
                "the column has no name; name it, or quote the value that contains the field separator"
            } else if missing_count > 0 && normalize_keyword(cell).contains("total") {
                "this is a row of totals; delete it (an import checks a sum with --expect-total)"
            } else if missing_count >= MIN_MISSING_CELLS_OF_TOTAL && self.find_column("quantity") == Some(index) {
                "the row lacks several values, so it may be a row of totals; delete it, or complete it if it is a receipt"
            } else if is_new_number && unwrap_text_formula(cell) == cell && is_formatted_integer(&build_number_key(cell)) {
                // The row parser must accept this form, so that `find_shift_error` detects it unquoted.
                "a spreadsheet may have added the separators; if so, remove them; if they are part of the number, or it was issued with them, put an apostrophe before it"
            } else {
                return None;
            };
            let column = match role {
                Role::Known { name, .. } => name,
                _ => &format!("column {}", index + 1),
            };
            Some(RowError::new(*line, column, cell, message))
        });
        // An empty surplus cell also indicates shifted values.
        let (cell_count, column_count) = (record.len(), self.roles.len());
        if cell_error.is_some() || cell_count <= column_count {
            return cell_error;
        }
        let message = format!(
            "the row has {cell_count} cells and the header {column_count}; quote the value that \
             contains the field separator, or delete the surplus separator"
        );
        Some(RowError::new(
            *line,
            &format!("column {cell_count}"),
            "",
            message,
        ))
    }

    pub(crate) fn iterate_column(&self, name: &str) -> impl Iterator<Item = &str> {
        self.records
            .iter()
            .map(move |record| self.get_cell(&record.value, name))
    }

    pub(crate) fn build_number_parser(&self) -> NumberParser {
        let records = self.records.iter();
        NumberParser::new(
            (records.clone()).map(|row| (row.line, self.get_cell(&row.value, "quantity"))),
            records.flat_map(|row| &row.value),
            self.delimiter,
            self.decimal_separator,
        )
    }

    fn has_standard_cell_after(&self, record: &StringRecord, index: usize) -> bool {
        (self.roles.iter().zip(record).skip(index + 1)).any(|(role, cell)| {
            !cell.is_empty()
                && matches!(role, Role::Known { name, .. } if !self.included_columns.contains(name))
        })
    }

    /// Returns an error if `record`, which was read as `value`, has another valid reading.
    fn find_shift_error<T: PartialEq>(
        &self,
        joiner: &CellJoiner,
        record: &Row<StringRecord>,
        value: &T,
        parse_row: impl Fn(&mut Cells) -> Option<T>,
    ) -> Option<RowError> {
        self.roles.iter().enumerate().find_map(|(index, role)| {
            // An ignored column may hold numbers, and shifts the later ones all the same.
            let (name, is_ignored) = match role {
                Role::Known { name, .. } => (name, false),
                Role::Ignored if index > 0 || !self.names[0].is_empty() => {
                    (&self.names[index], true)
                }
                _ => return None,
            };
            let may_be_decimal = is_ignored
                || name == "quantity"
                || (self.included_columns.contains(name)
                    && self.has_standard_cell_after(&record.value, index));
            let number_kind = if may_be_decimal {
                Some(NumberKind::Decimal)
            } else {
                (!UNGROUPED_COLUMNS.contains(&name.as_str())).then_some(NumberKind::Integer)
            };
            let rows = joiner.list_joined_rows(&record.value, index, number_kind);
            let mut rows = rows.into_iter().filter(|row| {
                // In an export, `serial` follows `receipt_id`, and `parse_row` accepts any serial.
                let has_serial = |record| is_digits(self.get_cell(record, "serial"));
                self.count_missing_cells(&row.record) == 0
                    && (name != "receipt_id"
                        || has_serial(&row.record)
                        || !has_serial(&record.value))
            });
            let joined = rows.find(|joined| {
                let other = parse_row(&mut Cells {
                    table: self,
                    record: &Row {
                        line: record.line,
                        value: joined.record.clone(),
                    },
                    errors: &mut Vec::new(),
                });
                other.is_some_and(|other| (joined.is_number && !is_ignored) || other != *value)
                    && !has_quoted_cell(&self.body, self.delimiter, &record.value, &joined.indexes)
            })?;
            let message = "this is either one value or several cells; put quotes around the value \
                           of this column, or make it the last column";
            Some(RowError::new(record.line, name, joined.text, message))
        })
    }

    /// Calls `parse_row` for each row; it returns `None` only after it has recorded an error.
    /// `parse_isolated_row` does the same for another reading of a row, and keeps no state.
    pub(crate) fn parse_rows<T: PartialEq>(
        &self,
        mut parse_row: impl FnMut(&mut Cells) -> Option<T>,
        parse_isolated_row: impl Fn(&mut Cells) -> Option<T>,
    ) -> ParsedFile<T> {
        let joiner = CellJoiner::new(
            self.records.iter().map(|record| &record.value),
            self.roles.len(),
            self.delimiter,
            self.decimal_separator,
        );
        let (mut rows, mut errors) = (Vec::new(), Vec::new());
        for record in &self.records {
            let line = record.line;
            if let Some(error) = self.find_layout_error(record) {
                errors.push(error);
            } else if let Some(value) = parse_row(&mut Cells {
                table: self,
                record,
                errors: &mut errors,
            }) {
                match self.find_shift_error(&joiner, record, &value, &parse_isolated_row) {
                    Some(error) => errors.push(error),
                    None => rows.push(Row { line, value }),
                }
            }
        }
        ParsedFile {
            row_count: self.records.len(),
            rows,
            errors,
            ignored_columns: self.ignored_columns.clone(),
        }
    }
}

impl<'a> Cells<'a> {
    pub(crate) fn get_line(&self) -> usize {
        self.record.line
    }

    pub(crate) fn get_cell(&self, column: &str) -> &'a str {
        self.table.get_cell(&self.record.value, column)
    }

    pub(crate) fn report_error(&mut self, column: &str, message: impl std::fmt::Display) {
        self.errors.push(RowError::new(
            self.record.line,
            column,
            self.get_cell(column),
            message,
        ));
    }

    /// Returns the parsed cell of `column`, or records its error.
    pub(crate) fn parse_cell<T>(
        &mut self,
        column: &str,
        parse: impl FnOnce(&str) -> Result<T, ValueError>,
    ) -> Option<T> {
        let cell = self.get_cell(column);
        let result = if cell.is_empty() {
            Err(ValueError::Empty)
        } else {
            parse(cell)
        };
        result
            .map_err(|error| self.report_error(column, error))
            .ok()
    }

    /// Like `parse_cell`, with `Some(None)` if the file does not have `column`.
    pub(crate) fn parse_optional_column<T>(
        &mut self,
        column: &str,
        parse: impl FnOnce(&str) -> Result<T, ValueError>,
    ) -> Option<Option<T>> {
        if !self.table.has_column(column) {
            return Some(None);
        }
        self.parse_cell(column, parse).map(Some)
    }

    /// Like `parse_cell`, with `Some(None)` for an empty cell.
    pub(crate) fn parse_optional_cell<T>(
        &mut self,
        column: &str,
        parse: impl FnOnce(&str) -> Result<T, ValueError>,
    ) -> Option<Option<T>> {
        if self.get_cell(column).is_empty() {
            return Some(None);
        }
        self.parse_cell(column, parse).map(Some)
    }
}

/// Returns the delimiter, line, byte offset and cells of the first row that has every
/// required column and two known ones. One alone is a label such as `To:`.
fn find_header(
    text: &str,
    columns: &[Column],
) -> Result<(u8, usize, usize, StringRecord), TableError> {
    let list_missing = |names: &[String]| -> Vec<&str> {
        let is_missing = |column: &&Column| {
            column.is_required && !names.iter().any(|name| column.has_name(name))
        };
        columns
            .iter()
            .filter(is_missing)
            .map(|column| column.names[0])
            .collect()
    };
    let mut error = TableError::NoHeader(list_missing(&[]).join(", "));
    let mut label_row = None;
    let (mut offset, mut min_missing_count) = (0, list_missing(&[]).len());
    for (line, line_text) in (1..=MAX_HEADER_LINES).zip(text.split_inclusive('\n')) {
        for delimiter in DELIMITERS {
            let Some(record) = read_records(&text[offset..], delimiter, line)
                .next()
                .filter(|record| record.line == line)
            else {
                continue;
            };
            let names = Vec::from_iter(record.value.iter().map(normalize_heading));
            let missing = list_missing(&names);
            let is_known = |name: &&String| columns.iter().any(|column| column.has_name(name));
            if missing.is_empty() && names.iter().filter(is_known).count() < 2 {
                // Without a better row, the caller names the columns that this one lacks.
                label_row.get_or_insert((delimiter, line, offset, record.value));
                continue;
            }
            if missing.is_empty() {
                return Ok((delimiter, line, offset, record.value));
            }
            if missing.len() < min_missing_count {
                min_missing_count = missing.len();
                error = TableError::MissingColumns {
                    line,
                    names: missing.join(", "),
                };
            }
        }
        offset += line_text.len();
    }
    label_row.ok_or(error)
}
