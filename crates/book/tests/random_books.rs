//! Seeded random books, with and without rows of totals whose other cells are filled down.

use rand::{Rng, RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use vidalia_book::{FileFormat, parse_book};

const BOOK_COUNT: u64 = 200;

#[derive(Clone, Copy)]
struct Load {
    holder: u32,
    commodity: &'static str,
    day: u32,
    kilograms: u64,
}

/// Returns deliveries by truck, and in some books by rail, in runs of one holder and commodity.
fn generate_loads(rng: &mut impl Rng) -> Vec<Load> {
    let row_count = *[50, 200, 1_000].choose(rng).unwrap();
    let step_kilograms = *[1, 20, 100, 1_000].choose(rng).unwrap();
    let min_kilograms = *[2_000, 8_000, 20_000].choose(rng).unwrap();
    let rail_probability = *[0.0, 0.2].choose(rng).unwrap();
    let mut loads = Vec::new();
    while loads.len() < row_count {
        let holder = loads.len() as u32;
        let commodity = *["corn", "corn", "wheat", "soybeans"].choose(rng).unwrap();
        for _ in 0..rng.random_range(2..6) {
            let kilograms = match rng.random_bool(rail_probability) {
                true => rng.random_range(80_000..100_000),
                false => rng.random_range(min_kilograms..40_000),
            };
            loads.push(Load {
                holder,
                commodity,
                day: (1 + 25 * loads.len() / row_count) as u32,
                kilograms: kilograms - kilograms % step_kilograms,
            });
        }
    }
    loads
}

fn build_total(loads: &[Load]) -> Load {
    Load {
        kilograms: loads.iter().map(|load| load.kilograms).sum(),
        ..loads[loads.len() - 1]
    }
}

/// Returns the indexes of the rows that `import` refuses.
fn list_refused_indexes(rows: &[Load]) -> Vec<usize> {
    let mut text = "receipt_number,holder,commodity,grade,quantity,unit,issue_date".to_owned();
    for (index, row) in rows.iter().enumerate() {
        text += &format!(
            "\nA{index},{},{},2,{},kg,2026-10-{:02}",
            row.holder, row.commodity, row.kilograms, row.day
        );
    }
    let book = parse_book(text.as_bytes(), &FileFormat::default(), &[]).unwrap();
    book.errors.iter().map(|error| error.line - 2).collect()
}

fn iterate_books() -> impl Iterator<Item = (u64, Vec<Load>)> {
    (0..BOOK_COUNT).map(|seed| (seed, generate_loads(&mut ChaCha8Rng::seed_from_u64(seed))))
}

/// A few books have a load of an unusual size that equals a sum, and so the bytes of a total.
#[test]
fn accept_99_percent_of_the_books_without_totals() {
    let refused = iterate_books().filter(|(_, loads)| !list_refused_indexes(loads).is_empty());
    let seeds = Vec::from_iter(refused.map(|(seed, _)| seed));
    assert!(seeds.len() as u64 <= BOOK_COUNT / 100, "{seeds:?}");
}

#[test]
fn refuse_the_total_at_either_end_and_before_further_loads() {
    for (seed, loads) in iterate_books() {
        let middle = loads.len() / 2;
        let totals = [
            (0, loads.len()),
            (loads.len(), loads.len()),
            (middle, middle),
        ];
        for (index, summand_count) in totals {
            let mut rows = loads.clone();
            rows.insert(index, build_total(&loads[..summand_count]));
            let indexes = list_refused_indexes(&rows);
            assert!(indexes.contains(&index), "seed {seed}, index {index}");
        }
    }
}

#[test]
fn refuse_each_book_with_a_subtotal_for_each_holder() {
    for (seed, loads) in iterate_books() {
        let (mut rows, mut total_indexes) = (Vec::new(), Vec::new());
        for group in loads.chunk_by(|left, right| left.holder == right.holder) {
            rows.extend(group);
            total_indexes.push(rows.len());
            rows.push(build_total(group));
        }
        let indexes = list_refused_indexes(&rows);
        let named = total_indexes.iter().filter(|index| indexes.contains(index));
        assert!(named.count() * 10 >= total_indexes.len() * 8, "seed {seed}");
    }
}

#[test]
fn refuse_a_single_subtotal_that_exceeds_the_loads() {
    for (seed, loads) in iterate_books() {
        let groups = loads.chunk_by(|left, right| left.holder == right.holder);
        let total = (groups.map(build_total).max_by_key(|total| total.kilograms)).unwrap();
        let index = loads.partition_point(|load| load.holder <= total.holder);
        let mut rows = loads;
        rows.insert(index, total);
        assert!(list_refused_indexes(&rows).contains(&index), "seed {seed}");
    }
}

fn build_loads(holder: u32, commodity: &'static str, kilograms: &[u64]) -> Vec<Load> {
    let build_load = |kilograms: &u64| Load {
        holder,
        commodity,
        day: 1,
        kilograms: *kilograms,
    };
    kilograms.iter().map(build_load).collect()
}

#[test]
fn refuse_the_total_of_a_commodity_that_resembles_the_loads_of_another() {
    for load_count in [3, 300] {
        let kilograms = Vec::from_iter((0..load_count).map(|index| 24_630 + 10 * index));
        let mut rows = build_loads(1, "corn", &kilograms);
        rows.extend(build_loads(1, "oats", &[11_840, 13_520, 25_360]));
        assert!(list_refused_indexes(&rows).contains(&(rows.len() - 1)));
    }
}

#[test]
fn refuse_several_subtotals_of_trucks_that_resemble_rail_cars() {
    for car_count in [3, 30] {
        let kilograms = Vec::from_iter((0..car_count).map(|index| 98_100 + 100 * index));
        let (mut rows, mut expected) = (build_loads(0, "corn", &kilograms), Vec::new());
        for holder in 1..=5 {
            let trucks = [24_100, 25_300, 24_700, 25_200 + 100 * u64::from(holder)];
            let trucks = build_loads(holder, "corn", &trucks);
            rows.extend(trucks.iter().copied().chain([build_total(&trucks)]));
            expected.push(rows.len() - 1);
        }
        assert_eq!(list_refused_indexes(&rows), expected, "{car_count} cars");
    }
}
