//! The terms store.

mod common;

use std::{fs, sync::Arc};

use common::build_terms;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_storage::*;

fn open_store(directory: &MemoryFileSystem) -> StorageResult<TermsStore> {
    TermsStore::open(Arc::new(directory.clone()))
}

fn build_directory(terms_count: u64) -> MemoryFileSystem {
    let directory = MemoryFileSystem::new();
    let mut store = open_store(&directory).unwrap();
    store.append(&build_terms(0..terms_count)).unwrap();
    directory.copy_files()
}

#[track_caller]
fn check_range(store: &TermsStore, range: std::ops::Range<u64>) {
    assert!(store.get_reader().read_terms(range.clone()).unwrap() == build_terms(range));
}

#[test]
fn match_model_under_random_operations() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let directory = MemoryFileSystem::new();
    let (mut store, mut count) = (open_store(&directory).unwrap(), 0);
    for _ in 0..60 {
        match rng.random_range(0..6) {
            0 => store = open_store(&directory).unwrap(),
            1 => {
                count = [count / SEGMENT_TERMS * SEGMENT_TERMS, count * 2 / 3][count as usize % 2];
                store.truncate(count).unwrap();
            }
            _ => {
                let end = count + rng.random_range(0..30_000);
                store.append(&build_terms(count..end)).unwrap();
                count = end;
            }
        }
        assert_eq!(store.get_count(), count);
        let start = rng.random_range(0..=count);
        check_range(&store, start..rng.random_range(start..=count));
        let past_end = store.get_reader().read_terms(count..count + 1);
        assert!(past_end.unwrap_err().is_corruption());
    }
    assert!(count > SEGMENT_TERMS);
}

#[test]
fn write_same_files_by_segment_as_by_append() {
    let count = SEGMENT_TERMS + 100;
    let (expected, actual) = (build_directory(count), MemoryFileSystem::new());
    let reader = open_store(&expected).unwrap().get_reader();
    let read_chunk = |range| reader.read_chunk(range).unwrap();
    write_terms_segment(&actual, 1, &[read_chunk(SEGMENT_TERMS..count)]).unwrap();
    assert_eq!(open_store(&actual).unwrap().get_count(), 0);
    write_terms_segment(
        &actual,
        0,
        &[read_chunk(0..7), read_chunk(7..SEGMENT_TERMS)],
    )
    .unwrap();
    let read_files = |directory: &MemoryFileSystem| -> Vec<_> {
        let read_file = |name: &str| directory.open_file(name).unwrap().unwrap().read_all();
        let names = directory.list_files().unwrap().into_iter();
        names
            .map(|name| (read_file(&name).unwrap(), name))
            .collect()
    };
    assert!(read_files(&actual) == read_files(&expected));
}

#[test]
fn keep_synced_terms_after_power_loss_at_every_operation() {
    let start = SEGMENT_TERMS - 100;
    let original = build_directory(start);
    let run_workload = |directory: &MemoryFileSystem, synced_count: &mut u64| {
        let mut store = open_store(directory)?;
        store.append(&build_terms(start..start + 200))?;
        store.sync()?;
        *synced_count = start + 50;
        store.truncate(start + 50)?;
        store.append(&build_terms(start + 50..start + 300))?;
        store.sync().map(|()| *synced_count = start + 300)
    };
    for seed in 0.. {
        let (directory, mut synced_count) = (original.copy_files(), start);
        directory.fail_after(Some(seed / 4));
        let result = run_workload(&directory, &mut synced_count);
        directory.lose_power(seed);
        let mut store = open_store(&directory).unwrap();
        assert!(store.get_count() >= synced_count, "seed {seed}");
        store
            .append(&build_terms(store.get_count()..start + 400))
            .unwrap();
        check_range(&store, start - 50..start + 400);
        if result.is_ok() {
            break;
        }
    }
}

#[test]
fn write_nothing_after_full_disk() {
    let directory = build_directory(10);
    let mut store = open_store(&directory).unwrap();
    directory.set_capacity(Some(directory.get_used_bytes() + 5));
    assert!(store.append(&build_terms(10..20)).is_err());
    directory.set_capacity(None);
    let result = store.append(&build_terms(10..20));
    assert!(matches!(result, Err(StorageError::Poisoned { .. })));
    assert_eq!(open_store(&directory).unwrap().get_count(), 10);
}

#[test]
fn never_return_corrupt_terms() {
    let original = build_directory(SEGMENT_TERMS);
    let name = &original.list_files().unwrap()[0];
    let bit_count = 8 * original.get_used_bytes();
    let table_start = bit_count - 32 * (SEGMENT_TERMS / 16 + 1);
    let reader = open_store(&original).unwrap().get_reader();
    let entry_bits = 8 * reader.read_chunk(0..32).unwrap().get_bytes().len() as u64;
    for bit_index in (0..128 + entry_bits).chain(table_start..table_start + 96) {
        original.flip_bit(name, bit_index);
        let reader = open_store(&original).unwrap().get_reader();
        let results = [0..16, 16..32].map(|range| {
            let terms = ignore_corruption(reader.read_terms(range.clone())).unwrap();
            terms.map(|terms| assert_eq!(terms, build_terms(range)))
        });
        assert!(
            results.contains(&None) || bit_index >= table_start,
            "bit {bit_index}"
        );
        original.flip_bit(name, bit_index);
    }
}

#[test]
fn reject_mutated_chunks() {
    let reader = open_store(&build_directory(40)).unwrap().get_reader();
    let chunk = reader.read_chunk(5..40).unwrap();
    assert_eq!(
        TermsChunk::parse(5..40, chunk.get_bytes().to_vec()).as_ref(),
        Some(&chunk)
    );
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for _ in 0..5_000 {
        let mut bytes = chunk.get_bytes().to_vec();
        let offset = rng.random_range(0..bytes.len());
        match rng.random_range(0..3) {
            0 => bytes[offset] ^= rng.random_range(1..=255u8),
            1 => bytes.truncate(offset),
            _ => bytes.insert(offset + 1, rng.random()),
        }
        assert_eq!(TermsChunk::parse(5..40, bytes), None);
    }
}

#[test]
fn leave_hard_linked_files_unchanged() {
    let [source, linked] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let open_store =
        |path| TermsStore::open(Arc::new(DiskFileSystem::open(path).unwrap())).unwrap();
    let count = SEGMENT_TERMS + 10;
    open_store(source.path())
        .append(&build_terms(0..count))
        .unwrap();
    for entry in fs::read_dir(source.path()).unwrap().map(Result::unwrap) {
        fs::hard_link(entry.path(), linked.path().join(entry.file_name())).unwrap();
    }
    let mut store = open_store(linked.path());
    store.append(&build_terms(count..count + 5)).unwrap();
    store.truncate(100).unwrap();
    check_range(&store, 0..100);

    let store = open_store(source.path());
    assert_eq!(store.get_count(), count);
    check_range(&store, 0..count);
}

#[test]
fn salvage_valid_prefix_of_each_range() {
    let directory = build_directory(SEGMENT_TERMS);
    let name = &directory.list_files().unwrap()[0];
    let half = SEGMENT_TERMS / 2;
    let last_bit = 8 * directory.get_used_bytes() - 1;
    let salvage_segment = || {
        let segment = salvage_terms_segment(&directory, 0, [0..half, half..2 * half]).unwrap();
        let ranges: Vec<_> = segment.chunks.iter().map(TermsChunk::get_range).collect();
        (ranges, segment.is_intact)
    };
    assert_eq!(salvage_segment(), (vec![0..half, half..2 * half], true));
    // The bits are in the header, the offset table and the entry at index 1.
    for (bit_index, first_end) in [(0, half), (last_bit, half), (8 * 50, 1)] {
        directory.flip_bit(name, bit_index);
        assert_eq!(
            salvage_segment(),
            (vec![0..first_end, half..2 * half], false)
        );
        directory.flip_bit(name, bit_index);
    }
}

#[test]
fn keep_later_segments_for_reuse_until_appends_reach_them() {
    let directory = build_directory(2 * SEGMENT_TERMS);
    let later_range = SEGMENT_TERMS..2 * SEGMENT_TERMS;
    open_store(&directory).unwrap().truncate(10).unwrap();
    assert!(
        salvage_terms_segment(&directory, 1, [later_range])
            .unwrap()
            .is_intact
    );

    let mut store = open_store(&directory).unwrap();
    let mut terms = build_terms(10..SEGMENT_TERMS + 5);
    terms.iter_mut().for_each(|terms| terms.serial += 1);
    store.append(&terms).unwrap();
    store.sync().unwrap();
    directory.lose_power(0);
    let reader = open_store(&directory).unwrap().get_reader();
    assert!(reader.read_terms(10..reader.get_count()).unwrap() == terms);
}

#[test]
fn refuse_to_salvage_segment_of_unknown_version() {
    let directory = build_directory(10);
    let format = FileFormat {
        magic: *b"VDLTERMS",
        version: 99,
    };
    let file = directory.open_writable_file("terms-000000.tail").unwrap();
    file.unwrap().write_at(0, &format.encode_header()).unwrap();
    let error = salvage_terms_segment(&directory, 0, [0..5, 5..10]).err();
    assert!(
        matches!(error, Some(StorageError::Version { actual: 99, .. })),
        "{error:?}"
    );
}

#[test]
fn keep_rewound_terms_until_an_append_differs() {
    let stored_count = SEGMENT_TERMS + 100;
    let directory = build_directory(stored_count);
    for differing_index in [stored_count + 5, SEGMENT_TERMS + 50, SEGMENT_TERMS - 5, 10] {
        let copy = directory.copy_files();
        let mut store = open_store(&copy).unwrap();
        store.rewind(10).unwrap();
        assert!(store.get_reader().read_terms(10..11).is_err());
        store.append(&build_terms(10..differing_index)).unwrap();
        assert_eq!(store.get_count(), differing_index);
        let actual_count = open_store(&copy.copy_files()).unwrap().get_count();
        assert_eq!(actual_count, stored_count.max(differing_index));

        let mut terms = build_terms(differing_index..differing_index + 2);
        terms[1].serial += 1;
        store.append(&terms).unwrap();
        store.sync().unwrap();
        copy.lose_power(differing_index);
        let store = open_store(&copy).unwrap();
        check_range(&store, 0..differing_index);
        let range = differing_index..store.get_count();
        assert!(store.get_reader().read_terms(range).unwrap() == terms);
    }
}

#[test]
fn report_and_replace_only_a_sealed_file_that_stays_inaccessible() {
    let (directory, name) = (build_directory(SEGMENT_TERMS + 1), "terms-000000.sealed");
    let reader = open_store(&directory).unwrap().get_reader();
    let salvage_segment = || salvage_terms_segment(&directory, 0, std::iter::once(0..16));
    directory.fail_next_opens(2);
    let error = reader.read_terms(0..1).unwrap_err();
    assert!(matches!(error, StorageError::Unavailable { .. }), "{error}");
    assert_eq!(reader.take_corrupt_segment(), None);
    assert!(salvage_segment().is_err());
    directory.set_inaccessible_file(Some(name));
    assert!(reader.read_terms(0..1).unwrap_err().is_corruption());
    assert_eq!(reader.take_corrupt_segment(), Some(0));
    assert_eq!(salvage_segment().unwrap().chunks[0].get_range(), 0..0);
}
