//! The file that `vidalia transfer-file` reads.

use vidalia_types::{AccountId, CommodityId, Mass, Receipt, ReceiptId, SiteId, Terms};

use crate::{
    Amount, FileFormat, ParsedFile, RowError, TableError, build_number_key, get_issue_unit,
    number::NumberParser,
    parse_receipt_number, parse_terms,
    table::{Cells, Column, Table, define_column},
    text::{parse_account, parse_commodity, parse_id, parse_unit},
};

const COLUMNS: [Column; 7] = [
    define_column(&["receipt", "receipt_id"], false),
    define_column(&["receipt_number", "receipt_no"], false),
    define_column(&["site", "site_id"], false),
    define_column(&["to"], true),
    define_column(&["commodity"], false),
    define_column(&["quantity"], false),
    define_column(&["unit"], false),
];

/// A row. It has `id`, or else `site` and `receipt_number`; whatever it states must be true of the
/// receipt.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Transfer {
    pub id: Option<ReceiptId>,
    pub site: Option<SiteId>,
    pub receipt_number: Option<String>,
    pub commodity: Option<CommodityId>,
    pub amount: Option<Amount>,
    pub to: AccountId,
}

impl Transfer {
    /// Returns the first value of the row at `line` that contradicts `receipt` or its `terms`.
    pub fn find_mismatch(&self, line: usize, receipt: &Receipt, terms: &Terms) -> Option<RowError> {
        let build_error = |column, stated: String, actual: String| {
            let message = format!("receipt {} has {actual}", receipt.id);
            Some(RowError::new(line, column, stated, message))
        };
        if let Some(site) = self.site.filter(|site| *site != receipt.site) {
            return build_error("site", site.to_string(), format!("site {}", receipt.site));
        }
        if let Some(commodity) = self.commodity.filter(|id| *id != receipt.commodity) {
            return build_error(
                "commodity",
                commodity.get_name(),
                receipt.commodity.get_name(),
            );
        }
        let parse_fields = || parse_terms(&terms.text.0).unwrap_or_default();
        if let Some(number) = &self.receipt_number {
            let actual = parse_fields().remove("receipt_number");
            if actual.as_deref().map(build_number_key) != Some(build_number_key(number)) {
                let actual = format!("the number {:?}", actual.unwrap_or_default());
                return build_error("receipt_number", number.clone(), actual);
            }
        }
        let amount = (self.amount.as_ref()?)
            .resolve_bushel(get_issue_unit(receipt, &parse_fields()), receipt.commodity);
        let mass = Mass::from_quantity(receipt.quantity, receipt.unit);
        if amount.to_mass(receipt.commodity) == Ok(mass) {
            return None;
        }
        let (actual, unit) = mass.format_amount(&[amount.unit], receipt.commodity);
        let actual = format!(
            "{actual} {unit}, and a transfer moves all of it; correct the row, or split the receipt first"
        );
        build_error("quantity", amount.to_string(), actual)
    }
}

/// Parses a list of transfers. `default_site` is the site of every row; a `site` cell must agree.
pub fn parse_transfers(
    bytes: &[u8],
    format: &FileFormat,
    default_site: Option<SiteId>,
) -> Result<ParsedFile<Transfer>, TableError> {
    let table = Table::parse(bytes, format, &COLUMNS)?;
    let has_site = default_site.is_some() || table.has_column("site");
    if !table.has_column("receipt_number") {
        table.require_column("receipt")?;
        if table.names.iter().any(|name| name == "receipt") {
            return Err(TableError::AmbiguousReceiptColumn);
        }
    } else if !has_site && !table.has_column("receipt") {
        return Err(TableError::NumberWithoutSite);
    }
    if table.has_column("quantity") || table.has_column("unit") {
        table.require_column("quantity")?;
        table.require_column("unit")?;
    }
    let numbers = table.build_number_parser();
    let parse_row = |cells: &mut Cells| parse_transfer(cells, &numbers, default_site);
    Ok(table.parse_rows(parse_row, parse_row))
}

fn parse_transfer(
    cells: &mut Cells,
    numbers: &NumberParser,
    default_site: Option<SiteId>,
) -> Option<Transfer> {
    let id = cells.parse_optional_column("receipt", parse_id);
    let receipt_number = cells.parse_optional_column("receipt_number", parse_receipt_number);
    let site = cells.parse_optional_column("site", parse_id);
    let to = cells.parse_cell("to", parse_account);
    let commodity = cells.parse_optional_column("commodity", parse_commodity);
    let stated_unit = parse_unit(cells.get_cell("unit")).ok();
    let number = cells.parse_optional_column("quantity", |cell| {
        numbers.parse_number(cell, stated_unit, |_| false)
    });
    let unit = cells.parse_optional_column("unit", parse_unit);
    if let Some((stated, expected)) = site?.zip(default_site)
        && stated != expected
    {
        cells.report_error(
            "site",
            format!("--site is {expected}; correct the row, or omit --site"),
        );
        return None;
    }
    Some(Transfer {
        id: id?,
        site: site?.or(default_site),
        receipt_number: receipt_number?,
        commodity: commodity?,
        amount: number?
            .zip(unit?)
            .map(|(number, unit)| Amount { number, unit }),
        to: to?,
    })
}
