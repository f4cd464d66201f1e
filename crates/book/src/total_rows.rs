//! Rows of totals that have a valid value in every column.
//!
//! A sum alone identifies none, because a long book has many loads of 25, 25 and 50 t. The row must
//! also have the position of a total, or a receipt number that is unlike the others. Equal round
//! lots are ordinary, so their sum counts only at an end of the file or in a series of subtotals.
//! A long book has thousands of such positions, so there the sum must also be improbable as a load.

use std::collections::{BTreeMap, BTreeSet};

use vidalia_types::{CommodityId, Mass};

use crate::{Entry, Row, text::normalize_keyword};

const TOTAL_WORDS: [&str; 4] = ["total", "totals", "subtotal", "sum"];

/// A contracted lot, such as 25 t or 1,200 bu, has at most this many significant digits. A total is
/// rounded to no fewer.
const ROUND_DIGIT_COUNT: usize = 2;

/// Two quantities are similar if they differ by at most one part in this many.
const SIMILARITY_DIVISOR: u128 = 5;
/// A quantity is an ordinary load only if the book has at least this many similar ones.
const MIN_SIMILAR_COUNT: usize = 3;
/// Sums are improbable if similar loads would match them all in a smaller part of the books.
const MIN_COINCIDENCE_PROBABILITY: u128 = CERTAINTY / 200;
/// The fixed-point value of the probability 1.
const CERTAINTY: u128 = 1_000_000_000;

/// Returns the lines of the rows that have the position and the quantity of a total. A row whose
/// line is in the set counts as a load.
type SumFinder<'a> = &'a dyn Fn(&BTreeSet<usize>) -> Vec<usize>;

/// A row as a spreadsheet adds it.
#[derive(Clone, Copy)]
struct Summand {
    mass: Mass,
    /// Half of the place value to which the quantity may have been rounded.
    tolerance: Mass,
    is_round: bool,
}

impl Summand {
    fn new(entry: &Entry) -> Self {
        let (amount, unit) = entry.mass.format_amount(&[entry.unit], entry.commodity);
        let digits = amount.replace('.', "");
        let significant_count = digits.trim_matches('0').len();
        let tolerance = match amount.split_once('.') {
            Some((_, fraction)) => format!("0.{}5", "0".repeat(fraction.len())),
            None => match amount
                .len()
                .saturating_sub(significant_count.max(ROUND_DIGIT_COUNT))
            {
                0 => "0.5".to_owned(),
                zero_count => format!("5{}", "0".repeat(zero_count - 1)),
            },
        };
        Self {
            mass: compute_nominal_mass(entry),
            tolerance: Mass::parse(&tolerance, unit, CommodityId::default()).unwrap_or_default(),
            is_round: significant_count <= ROUND_DIGIT_COUNT,
        }
    }
}

/// A number of rows, and the sum of their quantities.
#[derive(Clone, Copy, Default)]
struct Sum {
    row_count: usize,
    mass: Mass,
    /// The mass of each row, if `add_summand` has added only equal round ones.
    lot_mass: Option<Mass>,
}

impl Sum {
    fn add_mass(&mut self, mass: Mass) {
        self.row_count += 1;
        self.mass += mass;
    }

    fn add_summand(&mut self, summand: Summand) {
        let is_equal = self.row_count == 0 || self.lot_mass == Some(summand.mass);
        self.lot_mass = (is_equal && summand.is_round).then_some(summand.mass);
        self.add_mass(summand.mass);
    }

    fn is_total(self, mass: Mass) -> bool {
        self.row_count > 1 && self.mass == mass
    }

    /// Like `is_total`, for a quantity that may be rounded.
    fn is_rounded_total(self, total: Summand) -> bool {
        let add_tolerance = |mass: Mass| [mass, total.tolerance].into_iter().sum::<Mass>();
        self.row_count > 1
            && total.mass <= add_tolerance(self.mass)
            && self.mass <= add_tolerance(total.mass)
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
/// Unless `is_complete`, the file has further rows, which are malformed.
pub(crate) fn find_sum_lines(rows: &[Row<Entry>], is_complete: bool) -> BTreeSet<usize> {
    let finders: [SumFinder; 2] = [
        &|load_lines| find_section_sum_lines(rows, load_lines),
        &|load_lines| find_group_sum_lines(rows, load_lines),
    ];
    let candidates = finders.map(|find_lines| find_lines(&BTreeSet::new()));
    let probabilities =
        compute_coincidence_probabilities(rows, &candidates.iter().flatten().copied().collect());
    let is_load = |(_, probability): &(&usize, &u128)| **probability > 0;
    let load_lines =
        BTreeSet::from_iter(probabilities.iter().filter(is_load).map(|(line, _)| *line));
    let mut lines = BTreeSet::from_iter(find_unique_sum_lines(rows));
    lines.extend(find_subtotal_lines(rows));
    lines.extend(find_outer_sum_lines(rows, is_complete));
    for (find_lines, candidates) in finders.into_iter().zip(candidates) {
        // In a book with subtotals, the small ones resemble loads.
        let probability = (candidates.iter()).fold(CERTAINTY, |product, line| {
            product * probabilities[line] / CERTAINTY
        });
        if probability < MIN_COINCIDENCE_PROBABILITY {
            lines.extend(candidates);
        }
        // A load that equals a sum by chance would hide the total that includes it.
        let others = find_lines(&load_lines).into_iter();
        lines.extend(others.filter(|line| !load_lines.contains(line)));
    }
    lines
}

/// Returns for the line of each of the `rows` how probably a load of its size equals a sum by chance.
/// Each similar quantity outside `candidate_lines` does with about its rounding interval divided by its mass.
fn compute_coincidence_probabilities(
    rows: &[Row<Entry>],
    candidate_lines: &BTreeSet<usize>,
) -> BTreeMap<usize, u128> {
    let convert_mass = |mass: Mass| u128::from(mass.round_up_to_grams().unwrap_or(u64::MAX));
    let loads = (rows.iter()).filter(|row| !candidate_lines.contains(&row.line));
    let mut load_grams =
        Vec::from_iter(loads.map(|row| convert_mass(compute_nominal_mass(&row.value))));
    load_grams.sort_unstable();
    let compute_probability = |row: &Row<Entry>| {
        let summand = Summand::new(&row.value);
        let grams = convert_mass(summand.mass);
        let margin = grams / SIMILARITY_DIVISOR;
        let similar_count = load_grams.partition_point(|other| *other <= grams + margin)
            - load_grams.partition_point(|other| *other < grams - margin)
            - usize::from(!candidate_lines.contains(&row.line));
        let interval_grams = 2 * convert_mass(summand.tolerance);
        match similar_count >= MIN_SIMILAR_COUNT {
            true => {
                (CERTAINTY * similar_count as u128 * interval_grams / grams.max(1)).min(CERTAINTY)
            }
            false => 0,
        }
    };
    rows.iter()
        .map(|row| (row.line, compute_probability(row)))
        .collect()
}

/// Returns the lines of the first and the last row, of the file and of each commodity, if it is the
/// total of the others. Its number may be like theirs, as after filling a column down. The second
/// of only two rows is a total if it repeats a quantity that is not round.
fn find_outer_sum_lines(rows: &[Row<Entry>], is_complete: bool) -> Vec<usize> {
    let mut groups = BTreeMap::<Option<CommodityId>, Vec<&Row<Entry>>>::new();
    for row in rows {
        for key in [None, Some(row.value.commodity)] {
            groups.entry(key).or_default().push(row);
        }
    }
    let splits = (groups.values())
        .flat_map(|group| group.split_first().into_iter().chain(group.split_last()));
    let totals = splits.filter(|(row, others)| {
        let (total, mut sum) = (Summand::new(&row.value), Sum::default());
        (others.iter()).for_each(|other| sum.add_mass(compute_nominal_mass(&other.value)));
        match others {
            [other] if is_complete => {
                other.line < row.line && sum.mass == total.mass && !total.is_round
            }
            _ => sum.is_rounded_total(total),
        }
    });
    totals.map(|(row, _)| row.line).collect()
}

/// Returns the lines of two or more rows with any number, each the total of the rows since
/// the previous one, and of a grand total that follows them.
fn find_section_sum_lines(rows: &[Row<Entry>], load_lines: &BTreeSet<usize>) -> Vec<usize> {
    let (mut lines, mut section_sum, mut subtotal_sum) =
        (Vec::new(), Sum::default(), Sum::default());
    for row in rows {
        let summand = Summand::new(&row.value);
        let mass = summand.mass;
        if !load_lines.contains(&row.line) && section_sum.is_rounded_total(summand) {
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

/// Returns the lines of the rows that are the total of a group directly above them. A group starts
/// at the first row or after a total, or where the commodity, the holder or the date changes.
fn find_group_sum_lines(rows: &[Row<Entry>], load_lines: &BTreeSet<usize>) -> Vec<usize> {
    let (mut lines, mut sums) = (Vec::new(), [Sum::default(); 4]);
    for (index, row) in rows.iter().enumerate() {
        let (entry, summand) = (&row.value, Summand::new(&row.value));
        let is_total = |sum: &Sum| sum.lot_mass.is_none() && sum.is_rounded_total(summand);
        if !load_lines.contains(&row.line) && sums.iter().any(is_total) {
            lines.push(row.line);
            sums = Default::default();
            continue;
        }
        let previous = &rows[index.saturating_sub(1)].value;
        let group_starts = [
            false,
            entry.commodity != previous.commodity,
            entry.holder != previous.holder,
            entry.issue_date != previous.issue_date,
        ];
        for (sum, is_start) in sums.iter_mut().zip(group_starts) {
            if is_start {
                *sum = Sum::default();
            }
            sum.add_summand(summand);
        }
    }
    lines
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
