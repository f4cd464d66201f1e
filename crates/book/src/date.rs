//! Dates in numeric forms and with English month names.

use std::ops::RangeInclusive;

use jiff::civil::Date;

use crate::{
    DateOrder::{self, DayMonthYear, MonthDayYear, YearMonthDay},
    ValueError,
    text::{is_digits, normalize_keyword, parse_month},
};

const YEARS: RangeInclusive<i16> = 1900..=2199;
/// A smaller two-digit year is in the 21st century, as in POSIX.
const CENTURY_PIVOT: i16 = 69;

/// Parses the date in `cell`. A value such as `02/10/2026` needs `stated_order`.
pub(crate) fn parse_date(cell: &str, stated_order: Option<DateOrder>) -> Result<Date, ValueError> {
    let text = normalize_date(cell);
    let readings = list_readings(&text);
    let Some(&(first_order, first_date)) = readings.first() else {
        let is_serial = text.len() == 5 && is_digits(&text);
        return Err(if is_serial {
            ValueError::SerialDate
        } else {
            ValueError::Date
        });
    };
    let has_month_name = text.contains(char::is_alphabetic);
    let is_unique = readings.iter().all(|(_, date)| *date == first_date);
    let order = match stated_order {
        _ if is_unique && (has_month_name || first_order == YearMonthDay) => first_order,
        Some(order) => order,
        None if is_unique => first_order,
        // Spreadsheets write `14-Oct-26`.
        None if has_month_name => DayMonthYear,
        None => return Err(ValueError::AmbiguousDate),
    };
    (readings.iter())
        .find_map(|reading| (reading.0 == order).then_some(reading.1))
        .ok_or(ValueError::Date)
}

/// Parses a date in the form of ISO 8601 that an import also accepts.
pub fn parse_issue_date(text: &str) -> Result<Date, ValueError> {
    (text.parse().ok())
        .filter(|date: &Date| YEARS.contains(&date.year()))
        .ok_or(ValueError::Date)
}

/// Returns `cell` in lowercase, without a time of day, and with separators in `YYYYMMDD`.
fn normalize_date(cell: &str) -> String {
    let mut text = normalize_keyword(cell);
    if let Some(time_start) = text
        .find(':')
        .and_then(|colon| text[..colon].rfind([' ', 't']))
        && !cell
            .rsplit(':')
            .next()
            .is_some_and(|end| end.contains([';', '\t']))
    {
        text.truncate(time_start);
    }
    if text.len() == 8 && is_digits(&text) {
        text.insert(6, '-');
        text.insert(4, '-');
    }
    text
}

/// Returns each order in which `text` is a date.
fn list_readings(text: &str) -> Vec<(DateOrder, Date)> {
    let fields = text
        .split(['-', '/', '.', ',', ' '])
        .filter(|field| !field.is_empty());
    let [first, second, third] = Vec::from_iter(fields)[..] else {
        return Vec::new();
    };
    [
        (DayMonthYear, build_date(third, second, first)),
        (MonthDayYear, build_date(third, first, second)),
        (YearMonthDay, build_date(first, second, third)),
    ]
    .into_iter()
    .filter_map(|(order, date)| Some((order, date?)))
    .collect()
}

fn build_date(year: &str, month: &str, day: &str) -> Option<Date> {
    let parse_short = |field: &str| {
        field
            .parse::<i8>()
            .ok()
            .filter(|_| field.len() <= 2 && is_digits(field))
    };
    let year = match parse_short(year).map(i16::from) {
        Some(_) if year.len() != 2 => return None,
        Some(short) => short + if short < CENTURY_PIVOT { 2000 } else { 1900 },
        None => year.parse().ok().filter(|year| YEARS.contains(year))?,
    };
    Date::new(
        year,
        parse_short(month).or_else(|| parse_month(month))?,
        parse_short(day)?,
    )
    .ok()
}
