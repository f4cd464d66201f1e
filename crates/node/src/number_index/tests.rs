use rand::{RngExt, SeedableRng, rngs::StdRng};
use vidalia_storage::DiskFileSystem;
use vidalia_types::{ByteString, hash_value};

use super::*;

const GENERATED_COUNT: u64 = 5;
const TEST_SEGMENT_TERMS: u64 = 16;
const NUMBERS: [&str; 5] = ["A-1", "a-1", "1,001", "1001", "B-2"];

impl TermsSource for Vec<Terms> {
    fn get_count(&self) -> u64 {
        self.len() as u64
    }

    fn read_terms(&self, first: u64) -> LedgerResult<Vec<Terms>> {
        Ok(self[first as usize..].iter().take(7).cloned().collect())
    }

    fn hash_prefix(&self, count: u64) -> LedgerResult<Hash> {
        Ok(hash_value("test", &self[..count as usize].to_vec()))
    }
}

fn append_terms(source: &mut Vec<Terms>, count: usize, seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    for _ in 0..count {
        let (site, number) = match source.get_count() < GENERATED_COUNT {
            true => (SiteId(0), "T"),
            false => (
                SiteId(rng.random_range(0..3)),
                NUMBERS[rng.random_range(0..NUMBERS.len())],
            ),
        };
        source.push(Terms {
            index: source.len() as u32,
            site,
            serial: source.iter().filter(|terms| terms.site == site).count() as u64,
            text: ByteString(format!(r#"{{"receipt_number":"{number}"}}"#).into()),
        });
    }
}

fn open_index(directory: &tempfile::TempDir, source: &Vec<Terms>) -> NumberIndex {
    let directory = Arc::new(DiskFileSystem::open(directory.path()).unwrap());
    let index = NumberIndex::new(directory, GENERATED_COUNT, TEST_SEGMENT_TERMS);
    update_index(&index, source);
    index
}

fn update_index(index: &NumberIndex, source: &Vec<Terms>) {
    while !index.run_maintenance(source).unwrap() {}
}

fn find_matches(
    index: &NumberIndex,
    source: &Vec<Terms>,
    site: u32,
    query: NumberQuery,
) -> Result<NumberMatches, IndexError> {
    let mut lookup = index.start_lookup(source, SiteId(site), query)?;
    while lookup.get_matches().is_none() {
        index.continue_lookup(&mut lookup)?;
    }
    Ok(lookup.matches)
}

fn build_query(number: &str, terms_count: u64, first_serial: u64) -> NumberQuery {
    let fingerprint = compute_number_fingerprint(number);
    NumberQuery {
        fingerprint,
        similarity_hash: None,
        terms_count,
        first_serial,
    }
}

/// Compares each lookup with a scan of `source`.
fn check_index(index: &NumberIndex, source: &Vec<Terms>) {
    let spellings = [&NUMBERS[..2], &NUMBERS[2..4], &NUMBERS[4..], &["C-3"]];
    for (terms_count, site) in
        (0..=source.len()).flat_map(|count| (0..4).map(move |site| (count, site)))
    {
        let issued = Vec::from_iter(
            source[..terms_count]
                .iter()
                .filter(|terms| terms.site.0 == site),
        );
        for (numbers, first_serial) in spellings.into_iter().zip([0, 9, 14, 0]) {
            let has_number = |terms: &Terms| {
                numbers.contains(&&*parse_terms(&terms.text.0).unwrap()["receipt_number"])
            };
            let serials = issued
                .iter()
                .filter(|terms| has_number(terms) && terms.serial >= first_serial);
            let query = build_query(numbers[0], terms_count as u64, first_serial);
            let actual = find_matches(index, source, site, query).unwrap();
            let expected = (
                issued.len() as u64,
                Vec::from_iter(serials.map(|terms| terms.serial)),
            );
            assert_eq!(
                (actual.next_serial, actual.serials),
                expected,
                "site {site}, {query:?}"
            );
        }
    }
}

#[test]
fn match_scan_of_terms_in_files_memory_and_unindexed_suffix() {
    let (directory, mut source) = (tempfile::tempdir().unwrap(), Vec::new());
    append_terms(&mut source, 60, 1);
    let index = open_index(&directory, &source);
    append_terms(&mut source, 16, 2);
    check_index(&index, &source);
    append_terms(&mut source, 1, 3);
    let find_all = |count| find_matches(&index, &source, 0, build_query("A-1", count, 0));
    assert!(matches!(find_all(77), Err(IndexError::Building)));
    assert!(matches!(find_all(78), Err(IndexError::Behind(1))));
    let reopened = NumberIndex::new(index.directory.clone(), GENERATED_COUNT, TEST_SEGMENT_TERMS);
    reopened.run_maintenance(&source).unwrap();
    assert_eq!(reopened.state.read().segments.len(), 3);
    update_index(&reopened, &source);
    check_index(&reopened, &source);
}

#[test]
fn never_answer_from_terms_that_a_restart_has_replaced() {
    for (kept_count, new_count) in [(30, 30), (30, 10), (58, 20)] {
        let (directory, mut source) = (tempfile::tempdir().unwrap(), Vec::new());
        append_terms(&mut source, 60, 1);
        let index = open_index(&directory, &source);
        source.truncate(kept_count);
        append_terms(&mut source, new_count, 2);
        assert!(
            find_matches(
                &index,
                &source,
                0,
                build_query("A-1", source.get_count(), 0)
            )
            .is_err()
        );
        update_index(&index, &source);
        check_index(&index, &source);
        check_index(&open_index(&directory, &source), &source);
    }
}

#[test]
fn refuse_and_rebuild_file_with_any_flipped_byte() {
    let (directory, mut source) = (tempfile::tempdir().unwrap(), Vec::new());
    append_terms(&mut source, 40, 1);
    let find_all = |index: &NumberIndex| {
        let find_site = |site| find_matches(index, &source, site, build_query("A-1", 40, 0));
        (0..3).map(find_site).collect::<Result<Vec<_>, _>>()
    };
    let expected = find_all(&open_index(&directory, &source)).unwrap();
    let path = directory.path().join("number-index-0000000005");
    let content = std::fs::read(&path).unwrap();
    for offset in (0..content.len()).step_by(5) {
        let mut damaged = content.clone();
        damaged[offset] ^= 0x10;
        std::fs::write(&path, damaged).unwrap();
        let index = open_index(&directory, &source);
        let actual = find_all(&index).or_else(|_| {
            update_index(&index, &source);
            find_all(&index)
        });
        assert_eq!(actual.unwrap(), expected, "offset {offset}");
        assert_eq!(std::fs::read(&path).unwrap(), content, "offset {offset}");
    }
}
