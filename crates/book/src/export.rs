//! The file that `vidalia export` writes. Its first columns are those that an import reads.

use std::io::{self, Write};

use vidalia_types::{AccountId, Mass, Receipt, ReceiptStatus, Terms};

use crate::{
    Totals, entry::parse_issued_mass, get_issue_unit, number::has_two_readings, parse_terms,
    text::escape_text,
};

/// Makes spreadsheets read the file as UTF-8.
const BYTE_ORDER_MARK: &str = "\u{feff}";
const HEADER: [&str; 12] = [
    "receipt_number",
    "holder",
    "commodity",
    "grade",
    "quantity",
    "unit",
    "issue_date",
    "pledgee",
    "status",
    "receipt_id",
    "serial",
    "terms",
];

/// Returns whether `bytes`, which have no byte-order mark, start with the header of an export.
pub fn is_export(bytes: &[u8]) -> bool {
    bytes.starts_with(HEADER.join(",").as_bytes())
}

/// Writes one row for each receipt, and sums the active ones.
pub struct ExportWriter<W: Write> {
    writer: csv::Writer<W>,
    totals: Totals,
}

impl<W: Write> ExportWriter<W> {
    pub fn new(mut output: W) -> io::Result<Self> {
        output.write_all(BYTE_ORDER_MARK.as_bytes())?;
        let mut writer = csv::Writer::from_writer(output);
        writer.write_record(HEADER)?;
        Ok(Self {
            writer,
            totals: Totals::default(),
        })
    }

    /// Writes the quantity of `receipt` in the unit of `terms` if that is exact.
    pub fn write_receipt(&mut self, receipt: &Receipt, terms: &Terms) -> io::Result<()> {
        let fields = parse_terms(&terms.text.0).unwrap_or_default();
        let get_field = |key: &str| fields.get(key).map_or("", String::as_str);
        let mass = Mass::from_quantity(receipt.quantity, receipt.unit);
        let units = Vec::from_iter(
            get_issue_unit(receipt, &fields)
                .into_iter()
                .chain([receipt.unit.get_trade_unit()]),
        );
        let (mut amount, unit) = mass.format_amount(&units, receipt.commodity);
        // An import reads `37.421` only if the terms confirm it. `37.4210` has one reading.
        if has_two_readings(&amount) && parse_issued_mass(&fields, receipt.commodity) != Some(mass)
        {
            amount.push('0');
        }
        let status = match receipt.status {
            ReceiptStatus::Active => {
                self.totals.add_mass(receipt.commodity, unit, mass);
                "active"
            }
            ReceiptStatus::Split => "split",
            ReceiptStatus::Cancelled => "cancelled",
        };
        let issue_date = get_field("issue_date");
        Ok(self.writer.write_record([
            escape_text(get_field("receipt_number")),
            receipt.holder.to_string(),
            receipt.commodity.get_name(),
            escape_text(get_field("grade")),
            amount,
            unit.to_string(),
            issue_date
                .parse::<jiff::civil::Date>()
                .map_or_else(|_| escape_text(issue_date), |date| date.to_string()),
            match receipt.pledgee {
                None => String::new(),
                // An import refuses a plain 0.
                Some(pledgee @ AccountId(0)) => pledgee.to_checksummed(),
                Some(pledgee) => pledgee.to_string(),
            },
            status.to_owned(),
            receipt.id.to_string(),
            terms.serial.to_string(),
            escape_text(String::from_utf8_lossy(&terms.text.0).trim_end()),
        ])?)
    }

    /// Flushes the output, and returns the totals of the active receipts.
    pub fn finish(mut self) -> io::Result<Totals> {
        self.writer.flush()?;
        Ok(self.totals)
    }
}
