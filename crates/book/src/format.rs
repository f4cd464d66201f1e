//! What a user can state about a file whose content alone is ambiguous.

use std::str::FromStr;

use encoding_rs::Encoding;
use vidalia_types::{CommodityId, TradeUnit};

use crate::{Amount, DecimalSeparator, ValueError};

/// The default refuses a value with two readings, and expects UTF-8 or a byte-order mark.
#[derive(Clone, Debug, Default)]
pub struct FileFormat {
    pub encoding: Option<TextEncoding>,
    pub decimal_separator: Option<DecimalSeparator>,
    pub date_order: Option<DateOrder>,
    /// Columns that are not read. Any other unknown column is an error.
    pub ignored_columns: Vec<String>,
    pub bushel_weights: Vec<BushelWeight>,
    /// The totals of a book, from another source.
    pub expected_totals: Vec<ExpectedTotal>,
}

impl FileFormat {
    /// Returns the last bushel that `bushel_weights` states for `commodity`.
    pub fn get_bushel(&self, commodity: CommodityId) -> Option<TradeUnit> {
        (self.bushel_weights.iter())
            .rfind(|weight| weight.commodity == commodity)
            .map(|weight| weight.unit)
    }
}

/// The pounds in a bushel of one commodity, as an argument such as `oats=34`.
#[derive(Clone, Copy, Debug)]
pub struct BushelWeight {
    commodity: CommodityId,
    unit: TradeUnit,
}

impl FromStr for BushelWeight {
    type Err = ValueError;

    fn from_str(text: &str) -> Result<Self, ValueError> {
        let (name, pounds) = text.split_once('=').ok_or(ValueError::BushelWeight)?;
        let pounds = pounds.trim_end_matches("lb").trim().parse();
        Ok(Self {
            commodity: CommodityId::parse_name(name)?,
            unit: TradeUnit::CustomBushel(pounds.map_err(|_| ValueError::BushelWeight)?),
        })
    }
}

/// An encoding of the WHATWG Encoding Standard.
#[derive(Clone, Copy, Debug)]
pub struct TextEncoding(pub(crate) &'static Encoding);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateOrder {
    DayMonthYear,
    MonthDayYear,
    YearMonthDay,
}

/// A total from another source, as an argument such as `corn=25401.2kg`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExpectedTotal {
    pub(crate) commodity: CommodityId,
    pub(crate) amount: Amount,
}

impl FromStr for ExpectedTotal {
    type Err = ValueError;

    fn from_str(text: &str) -> Result<Self, ValueError> {
        let (name, amount) = text.split_once('=').ok_or(ValueError::ExpectedTotal)?;
        Ok(Self {
            commodity: CommodityId::parse_name(name)?,
            amount: amount.parse()?,
        })
    }
}

impl FromStr for TextEncoding {
    type Err = &'static str;

    fn from_str(label: &str) -> Result<Self, Self::Err> {
        (Encoding::for_label_no_replacement(label.as_bytes()).map(Self))
            .ok_or("expected the name of an encoding, such as windows-1252")
    }
}

impl FromStr for DateOrder {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "dmy" => Ok(Self::DayMonthYear),
            "mdy" => Ok(Self::MonthDayYear),
            "ymd" => Ok(Self::YearMonthDay),
            _ => Err("expected dmy, mdy or ymd"),
        }
    }
}
