//! Rows of totals that have a valid value in every column.
//!
//! A sum alone identifies none, because a long book has many loads of 25, 25 and 50 t. The row must
//! also have the position of a total, or a receipt number that is unlike the others.

use std::collections::{BTreeMap, BTreeSet};

use vidalia_types::{CommodityId, Mass};

use crate::{Entry, Row, text::normalize_keyword};

const TOTAL_WORDS: [&str; 4] = ["total", "totals", "subtotal", "sum"];

/// A number of rows, and the sum of their quantities.
#[derive(Clone, Copy, Default)]
struct Sum {
    row_count: usize,
    mass: Mass,
}

impl Sum {
    fn add_mass(&mut self, mass: Mass) {
        self.row_count += 1;
        self.mass += mass;
    }

    fn is_total(self, mass: Mass) -> bool {
        self.row_count > 1 && self.mass == mass
    }

    /// Like `is_total`, for the quantity of `entry`. A sum of three or more rows may be rounded to a
    /// whole unit.
    fn is_rounded_total(self, entry: &Entry) -> bool {
        let (amount, unit) = entry.mass.format_amount(&[entry.unit], entry.commodity);
        let mass = compute_nominal_mass(entry);
        let is_rounded_sum = |half_unit: Mass| {
            let add_half = |mass: Mass| [mass, half_unit].into_iter().sum::<Mass>();
            mass <= add_half(self.mass) && self.mass <= add_half(mass)
        };
        // Rounding to 1 or 2 digits would match too many rows.
        if self.row_count < 3 || amount.contains('.') || amount.len() < 3 {
            return self.is_total(mass);
        }
        Mass::parse("0.5", unit, CommodityId::default()).is_ok_and(is_rounded_sum)
    }

    /// Like `is_total`, for a sum that includes the row with `mass`.
    fn is_total_of_others(self, mass: Mass) -> bool {
        self.row_count > 2 && self.mass == [mass, mass].into_iter().sum()
    }
}

/// Returns whether `receipt_number` has no digit, or a word such as `Total`.
pub(crate) fn is_label(receipt_number: &str) -> bool {
    let text = normalize_keyword(receipt_number);
    let mut words = text.split([' ', ':']);
    !text.contains(char::is_numeric) || words.any(|word| TOTAL_WORDS.contains(&word))
}

/// Returns whether `grade` is only a label such as `Grand total:`, unlike `Total damage 3%`.
pub(crate) fn is_label_grade(grade: &str) -> bool {
    let text = normalize_keyword(grade);
    TOTAL_WORDS.contains(
        &text
            .trim_start_matches("grand ")
            .trim_end_matches([' ', ':']),
    )
}

/// Returns the text before the first digit of the number of `entry`. All counts with a noun, such as
/// `2 receipts`, share a prefix of their own, which is a digit.
fn get_prefix(entry: &Entry) -> String {
    let text = normalize_keyword(&entry.receipt_number);
    let is_count = text.split_once(' ').is_some_and(|(count, noun)| {
        count.starts_with(char::is_numeric)
            && noun.chars().filter(|c| c.is_alphabetic()).count() > 1
    });
    if is_count {
        return "0".to_owned();
    }
    let prefix = entry.receipt_number.split(char::is_numeric).next();
    normalize_keyword(prefix.unwrap_or_default())
}

/// Returns the mass that the quantity of `entry` would have as corn. A spreadsheet adds bushels
/// whatever their commodity.
fn compute_nominal_mass(entry: &Entry) -> Mass {
    let (amount, unit) = entry.mass.format_amount(&[entry.unit], entry.commodity);
    Mass::parse(&amount, unit, CommodityId::default()).unwrap_or(entry.mass)
}

/// Returns the lines of the `rows` that look like totals or subtotals.
pub(crate) fn find_sum_lines(rows: &[Row<Entry>]) -> BTreeSet<usize> {
    let finders = [
        find_unique_sum_lines,
        find_subtotal_lines,
        find_outer_sum_lines,
        find_section_sum_lines,
    ];
    finders
        .into_iter()
        .flat_map(|find_lines| find_lines(rows))
        .collect()
}

/// Returns the lines of the first and the last row, of the file and of each commodity, if it is the
/// total of the others. Its number may be like theirs, as after filling a column down.
fn find_outer_sum_lines(rows: &[Row<Entry>]) -> Vec<usize> {
    let mut groups = BTreeMap::<Option<CommodityId>, Vec<&Row<Entry>>>::new();
    for row in rows {
        for key in [None, Some(row.value.commodity)] {
            groups.entry(key).or_default().push(row);
        }
    }
    let splits = (groups.values())
        .flat_map(|group| group.split_first().into_iter().chain(group.split_last()));
    let totals = splits.filter(|(row, others)| {
        let masses = others
            .iter()
            .map(|other| compute_nominal_mass(&other.value));
        let (row_count, mass) = (others.len(), masses.sum());
        Sum { row_count, mass }.is_rounded_total(&row.value)
    });
    totals.map(|(row, _)| row.line).collect()
}

/// Returns the lines of two or more rows with any number, each the total of the rows since
/// the previous one, and of a grand total that follows them.
fn find_section_sum_lines(rows: &[Row<Entry>]) -> Vec<usize> {
    let (mut lines, mut section_sum, mut subtotal_sum) =
        (Vec::new(), Sum::default(), Sum::default());
    for row in rows {
        let mass = compute_nominal_mass(&row.value);
        if section_sum.is_rounded_total(&row.value) {
            lines.push(row.line);
            subtotal_sum.add_mass(mass);
            section_sum = Sum::default();
        } else if section_sum.row_count == 0 && subtotal_sum.is_total(mass) {
            lines.push(row.line);
        } else {
            section_sum.add_mass(mass);
        }
    }
    if lines.len() > 1 { lines } else { Vec::new() }
}

/// Returns the lines of numbered subtotals, such as `Summe 1` and `Summe 2`: several rows with one
/// prefix, each the sum of the rows up to the previous or the next of them. One more row with that
/// prefix may be no such sum, as a grand total is not.
fn find_subtotal_lines(rows: &[Row<Entry>]) -> Vec<usize> {
    let mut prefix_indexes = BTreeMap::<String, Vec<usize>>::new();
    // The sum of the rows before each index.
    let mut running_masses = vec![Mass::default()];
    for (index, row) in rows.iter().enumerate() {
        (prefix_indexes.entry(get_prefix(&row.value)).or_default()).push(index);
        let masses = [running_masses[index], compute_nominal_mass(&row.value)];
        running_masses.push(masses.into_iter().sum());
    }
    let is_total = |index: usize, start: usize, end: usize| {
        let masses = [
            running_masses[start],
            compute_nominal_mass(&rows[index].value),
        ];
        end - start > 1 && running_masses[end] == masses.into_iter().sum()
    };
    let mut lines = Vec::new();
    for indexes in prefix_indexes.values() {
        let starts = [0].into_iter().chain(indexes.iter().map(|index| index + 1));
        let ends = indexes[1..].iter().copied().chain([rows.len()]);
        let sums = (indexes.iter().zip(starts.zip(ends))).filter(|&(&index, (start, end))| {
            is_total(index, start, index) || is_total(index, index + 1, end)
        });
        let sum_lines = Vec::from_iter(sums.map(|(index, _)| rows[*index].line));
        if sum_lines.len() > 1 && sum_lines.len() + 1 >= indexes.len() {
            lines.extend(sum_lines);
        }
    }
    lines
}

/// Returns the lines of the `rows` whose number has a unique prefix and whose quantity is a sum: of
/// all other rows, of those of its commodity, or of the rows without a unique prefix, be it all of
/// them or the adjacent ones above or below.
fn find_unique_sum_lines(rows: &[Row<Entry>]) -> Vec<usize> {
    let mut prefix_counts = BTreeMap::<String, usize>::new();
    for row in rows {
        *prefix_counts.entry(get_prefix(&row.value)).or_default() += 1;
    }
    let (mut file_sum, mut ordinary_sum) = (Sum::default(), Sum::default());
    let mut commodity_sums = BTreeMap::<CommodityId, Sum>::new();
    // The candidate at `index` is between the sections at `index` and `index + 1`.
    let (mut candidates, mut section_sums) = (Vec::new(), vec![Sum::default()]);
    for row in rows {
        let mass = compute_nominal_mass(&row.value);
        file_sum.add_mass(mass);
        (commodity_sums.entry(row.value.commodity).or_default()).add_mass(mass);
        if prefix_counts[&get_prefix(&row.value)] == 1 {
            candidates.push((row, mass));
            section_sums.push(Sum::default());
        } else {
            ordinary_sum.add_mass(mass);
            section_sums[candidates.len()].add_mass(mass);
        }
    }
    let sums =
        (candidates.into_iter().zip(section_sums.windows(2))).filter(|((row, mass), sections)| {
            (sections.iter().chain([&ordinary_sum])).any(|sum| sum.is_total(*mass))
                || file_sum.is_total_of_others(*mass)
                || commodity_sums[&row.value.commodity].is_total_of_others(*mass)
        });
    sums.map(|((row, _), _)| row.line).collect()
}
