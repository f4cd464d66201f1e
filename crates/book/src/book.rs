//! The file that `vidalia import` reads.

use std::collections::{BTreeMap, BTreeSet};

use vidalia_types::{AccountId, CommodityId, Hash, Mass, SiteId, TradeUnit, hash_parts};

use crate::{
    Entry, FileFormat, ParsedFile, RowError, TableError, TermsFields, Totals, ValueError,
    build_number_key, build_similarity_key,
    date::parse_date,
    entry::{STANDARD_FIELDS, parse_issued_mass},
    has_text_marker,
    number::NumberParser,
    parse_receipt_number, parse_terms, parse_text,
    table::{Cells, Column, Table, define_column},
    text::{
        is_digits, normalize_id, normalize_keyword, normalize_name, parse_account, parse_commodity,
        parse_id, parse_unit, unescape_text,
    },
    total_rows::{find_sum_lines, is_label, is_label_grade},
};

const COLUMNS: [Column; 9] = [
    define_column(&["receipt_number", "receipt_no"], true),
    define_column(&["holder", "holder_number"], true),
    define_column(&["commodity"], true),
    define_column(&["grade", "grade_number"], true),
    define_column(&["quantity"], true),
    define_column(&["unit"], true),
    define_column(&["issue_date"], true),
    define_column(&["pledgee", "pledged_to", "pledgee_number"], false),
    define_column(&["status"], false),
];
/// The further columns of an export. The registry assigns ids and serials, so those only
/// identify the parts of a split.
const EXPORT_COLUMNS: [Column; 3] = [
    define_column(&["receipt_id"], false),
    define_column(&["serial"], false),
    define_column(&["terms"], false),
];
/// Values of `status` with which a row is still a claim to grain.
const ACTIVE_STATUSES: [&str; 5] = ["", "active", "open", "outstanding", "pledged"];

/// The entries of a file, with distinct receipt numbers. Each has a valid issuance.
pub type Book = ParsedFile<Entry>;

#[derive(Clone)]
struct BookParser<'a> {
    format: &'a FileFormat,
    numbers: &'a NumberParser,
    included_columns: &'a [String],
    /// The keys of all numbers that the file states.
    stated_keys: &'a BTreeSet<String>,
    /// The line of each receipt number's key.
    number_lines: BTreeMap<String, usize>,
    /// The ids of the exported rows.
    part_ids: BTreeMap<IssueKey, BTreeSet<u64>>,
    /// The sum of their quantities.
    part_masses: BTreeMap<IssueKey, Mass>,
}

/// The key of the number, the serial and the hash of the terms, which all parts of a receipt share.
type IssueKey = (String, u64, Hash);

fn build_issue_key(cells: &Cells) -> Option<IssueKey> {
    let number = parse_receipt_number(cells.get_cell("receipt_number")).ok()?;
    let terms = Some(cells.get_cell("terms")).filter(|terms| !terms.is_empty())?;
    Some((
        build_number_key(&number),
        parse_id(cells.get_cell("serial")).ok()?,
        hash_parts(&[terms.as_bytes()]),
    ))
}

/// Parses a book. Each of `included_columns` must exist, and becomes a field of the terms.
pub fn parse_book(
    bytes: &[u8],
    format: &FileFormat,
    included_columns: &[String],
) -> Result<Book, TableError> {
    let included_columns = Vec::from_iter(included_columns.iter().map(|name| normalize_name(name)));
    if let Some(name) = (included_columns.iter()).find(|name| {
        COLUMNS
            .iter()
            .any(|column| column.names.contains(&name.as_str()))
    }) {
        return Err(TableError::StandardColumn(name.clone()));
    }
    // The field of a heading such as `Bin #` is `bin`.
    let headings = Vec::from_iter(included_columns.iter().map(|name| format!("{name}_number")));
    let included_names = Vec::from_iter(
        (included_columns.iter().zip(&headings)).map(|(name, heading)| [name.as_str(), heading]),
    );
    let columns = (COLUMNS.into_iter())
        .chain(
            included_names
                .iter()
                .map(|names| define_column(names, false)),
        )
        .chain(EXPORT_COLUMNS);
    let mut table = Table::parse(bytes, format, &Vec::from_iter(columns))?;
    table.included_columns.clone_from(&included_columns);
    for name in &included_columns {
        let has_field =
            |cell| parse_exported_fields(cell).is_ok_and(|fields| fields.contains_key(name));
        if !table.iterate_column("terms").any(has_field) {
            table.require_column(name)?;
        }
    }
    let initial_parser = BookParser {
        format,
        numbers: &table.build_number_parser(),
        included_columns: &included_columns,
        stated_keys: &(table.iterate_column("receipt_number"))
            .filter_map(|cell| Some(build_number_key(&parse_receipt_number(cell).ok()?)))
            .collect(),
        number_lines: BTreeMap::new(),
        part_ids: BTreeMap::new(),
        part_masses: BTreeMap::new(),
    };
    let mut parser = initial_parser.clone();
    let mut book = table.parse_rows(
        |cells| parser.parse_entry(cells),
        |cells| initial_parser.clone().parse_entry(cells),
    );
    refuse_unconfirmed_numbers(&mut book, format);
    Ok(book)
}

/// Turns each row of `book` into an error whose unconfirmed number may be the label of a total, or
/// another spelling of the number of another row.
/// An expected total that the rows of a commodity add up to shows that none of them is a sum.
fn refuse_unconfirmed_numbers(book: &mut Book, format: &FileFormat) {
    let mut totals = Totals::default();
    for row in &book.rows {
        totals.add_mass(row.value.commodity, row.value.unit, row.value.mass);
    }
    let confirmed_commodities = BTreeSet::from_iter(
        (format.expected_totals.iter())
            .filter(|expected| totals.check_total(expected, format).is_ok())
            .map(|expected| expected.commodity),
    );
    let sum_lines = find_sum_lines(&book.rows, book.errors.is_empty());
    let mut key_lines = BTreeMap::<String, Vec<usize>>::new();
    for row in &book.rows {
        let key = build_similarity_key(&row.value.receipt_number);
        key_lines.entry(key).or_default().push(row.line);
    }
    let find_cause = |line: usize, entry: &Entry| {
        let number = &entry.receipt_number;
        if is_label_grade(&entry.grade) {
            return Some("the grade names a total, so the row may be a row of totals".to_owned());
        }
        if is_label(number) {
            let cause = "this has no digit or names a total, so the row may be a row of totals";
            return Some(cause.to_owned());
        }
        if sum_lines.contains(&line) && !confirmed_commodities.contains(&entry.commodity) {
            return Some(format!(
                "the quantity is the sum of other rows, so the row may be a row of totals, and no --expect-total of {} includes it",
                entry.commodity.get_name()
            ));
        }
        let lines = &key_lines[&build_similarity_key(number)];
        (lines.iter().find(|other| **other != line))
            .map(|other| format!("line {other} has this number in another spelling"))
    };
    book.rows.retain(|row| {
        let number = &row.value.receipt_number;
        let Some(cause) = find_cause(row.line, &row.value).filter(|_| !row.value.is_number_confirmed)
        else {
            return true;
        };
        let message = format!(
            "{cause}; delete the row, or put an apostrophe before the number if it is a receipt of its own"
        );
        (book.errors).push(RowError::new(row.line, "receipt_number", number, message));
        false
    });
    book.errors.sort_by_key(|error| error.line);
}

impl BookParser<'_> {
    /// Returns the quantity of a row and its unit. `issued_mass` is the quantity in its terms.
    fn parse_quantity(
        &self,
        cells: &mut Cells,
        commodity: Option<CommodityId>,
        issued_mass: Option<Mass>,
    ) -> Option<(Mass, TradeUnit)> {
        let unit = parse_unit(cells.get_cell("unit")).ok();
        let measure = unit.zip(commodity).map(|(unit, commodity)| {
            let bushel = self.format.get_bushel(commodity);
            (unit.resolve_bushel(bushel, commodity), commodity)
        });
        let is_issued_mass = |number: &str| {
            (measure.zip(issued_mass)).is_some_and(|((unit, commodity), mass)| {
                Mass::parse(number, unit, commodity) == Ok(mass)
            })
        };
        let number = cells.parse_cell("quantity", |cell| {
            self.numbers.parse_number(cell, unit, is_issued_mass)
        });
        cells.parse_cell("unit", parse_unit)?;
        let (number, (unit, commodity)) = number.zip(measure)?;
        cells.parse_cell("quantity", |_| {
            let mass = Mass::parse(&number, unit, commodity)?;
            mass.to_quantity(unit.get_stored_unit())?;
            Ok((mass, unit))
        })
    }

    fn parse_entry(&mut self, cells: &mut Cells) -> Option<Entry> {
        let terms = parse_terms(unescape_text(cells.get_cell("terms")).as_bytes());
        let receipt_number = self.parse_unique_number(cells);
        let holder = cells.parse_cell("holder", parse_account);
        let commodity = cells.parse_cell("commodity", parse_commodity);
        let grade = cells.parse_cell("grade", parse_text);
        let issued_mass = (terms.as_ref().zip(commodity))
            .and_then(|(fields, commodity)| parse_issued_mass(fields, commodity));
        let quantity = self.parse_quantity(cells, commodity, issued_mass);
        let issue_date = cells.parse_cell("issue_date", |cell| {
            parse_date(cell, self.format.date_order)
        });
        let pledgee = cells.parse_optional_cell("pledgee", parse_pledgee);
        let further_fields = self.parse_further_fields(cells);
        check_status(cells)?;
        let (mass, unit) = quantity?;
        let mut entry = Entry {
            receipt_number: receipt_number?,
            is_number_confirmed: is_number_confirmed(cells.get_cell("receipt_number"), &terms),
            holder: holder?,
            pledgee: pledgee?,
            commodity: commodity?,
            grade: grade?,
            mass,
            unit,
            issue_date: issue_date?,
            further_fields: further_fields?,
        };
        self.check_part_masses(mass, issued_mass, cells)?;
        let is_part = terms.is_some() && issued_mass != Some(mass);
        if is_part && let Ok(id) = parse_id::<u64>(cells.get_cell("receipt_id")) {
            // Otherwise an equal part in another file would count as issued before.
            (entry.further_fields).insert("exported_receipt_id".to_owned(), id.to_string());
        }
        cells.parse_cell("receipt_number", |_| entry.build_issuance(SiteId(0), 0))?;
        Some(entry)
    }

    /// Returns `NUMBER/N` with the next unused N if the row is a further part of a split receipt in an export.
    ///
    /// The first part keeps `number` and the others are counted, so an import into a site that has
    /// the original or another division of it finds a number with another quantity, and stops.
    fn build_part_number(&mut self, number: &str, cells: &Cells) -> Option<String> {
        let id = parse_id(cells.get_cell("receipt_id")).ok()?;
        let ids = self.part_ids.entry(build_issue_key(cells)?).or_default();
        let key = build_number_key(number);
        // With a suffix, the leading zeros of an integer would become significant.
        let prefix = if is_digits(&key) { &key } else { number };
        let suffix_index = ids.insert(id).then_some(ids.len())?.checked_sub(2)?;
        (2_u64..)
            .map(|suffix| format!("{prefix}/{suffix}"))
            .filter(|number| !self.stated_keys.contains(&build_number_key(number)))
            .nth(suffix_index)
    }

    /// Refuses a row that exceeds the quantity at issue, alone or with the earlier parts of its receipt.
    fn check_part_masses(
        &mut self,
        mass: Mass,
        issued_mass: Option<Mass>,
        cells: &mut Cells,
    ) -> Option<()> {
        if issued_mass.is_some_and(|issued_mass| mass > issued_mass) {
            let message = "this exceeds the quantity in the row's terms; a spreadsheet may have \
                           read its decimal point as a thousands separator; correct it, or clear \
                           the terms if it is right";
            cells.report_error("quantity", message);
            return None;
        }
        let Some((key, issued_mass)) = build_issue_key(cells).zip(issued_mass) else {
            return Some(());
        };
        let sum = *(self.part_masses.entry(key))
            .and_modify(|sum| *sum += mass)
            .or_insert(mass);
        if sum > issued_mass {
            let message = "the rows with this number exceed the quantity in their terms; keep \
                           either the original or its parts";
            cells.report_error("receipt_number", message);
            return None;
        }
        Some(())
    }

    fn parse_unique_number(&mut self, cells: &mut Cells) -> Option<String> {
        let number = cells.parse_cell("receipt_number", parse_receipt_number)?;
        let number = self.build_part_number(&number, cells).unwrap_or(number);
        let first_line = *self
            .number_lines
            .entry(build_number_key(&number))
            .or_insert(cells.get_line());
        if first_line != cells.get_line() {
            cells.report_error(
                "receipt_number",
                format!("line {first_line} has the same number; delete or renumber one of them"),
            );
            return None;
        }
        Some(number)
    }

    fn parse_further_fields(&self, cells: &mut Cells) -> Option<TermsFields> {
        let values = Vec::from_iter(
            self.included_columns
                .iter()
                .map(|name| cells.parse_optional_cell(name, parse_text)),
        );
        let values: Vec<Option<String>> = values.into_iter().collect::<Option<_>>()?;
        let mut fields = if self.included_columns.iter().any(|name| name == "terms") {
            TermsFields::new()
        } else {
            cells
                .parse_optional_cell("terms", parse_exported_fields)?
                .unwrap_or_default()
        };
        let included = self.included_columns.iter().cloned().zip(values);
        fields.extend(included.filter_map(|(name, value)| Some((name, value?))));
        Some(fields)
    }
}

/// Returns whether the receipt number in `cell` has an apostrophe or is that of the row's `terms`.
fn is_number_confirmed(cell: &str, terms: &Option<TermsFields>) -> bool {
    let issued_number = (terms.as_ref()).and_then(|fields| fields.get("receipt_number"));
    has_text_marker(cell)
        || issued_number.is_some_and(|number| build_number_key(number) == build_number_key(cell))
}

/// Returns the further fields in the `terms` cell of an export.
fn parse_exported_fields(cell: &str) -> Result<TermsFields, ValueError> {
    let mut fields = parse_terms(unescape_text(cell).as_bytes()).ok_or(ValueError::Terms)?;
    fields.retain(|key, _| !STANDARD_FIELDS.contains(&key.as_str()));
    Ok(fields)
}

/// Refuses a plain 0, which many programs write for an empty number.
pub fn parse_pledgee(cell: &str) -> Result<AccountId, ValueError> {
    if normalize_id(cell).parse() == Ok(0_u32) {
        return Err(ValueError::AmbiguousPledgee);
    }
    parse_account(cell)
}

/// Refuses a row that is retired, which an export of this or another system may list, and a
/// pledged one without its pledgee.
fn check_status(cells: &mut Cells) -> Option<()> {
    let message = match normalize_keyword(cells.get_cell("status")).as_str() {
        "pledged" if cells.get_cell("pledgee").is_empty() => {
            "the row has no pledgee; add the lender's account id"
        }
        status if ACTIVE_STATUSES.contains(&status) => return Some(()),
        _ => {
            "expected active, open, outstanding or pledged; delete the row if the receipt is retired"
        }
    };
    cells.report_error("status", message);
    None
}
