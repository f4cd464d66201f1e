//! Damage to the block log is confined to the records that it hits, reported as a gap, and repaired.

mod common;

use std::ops::RangeInclusive;

use common::*;
use vidalia_storage::*;
use vidalia_types::*;

/// Returns disks whose active segment holds the rounds up to `last_round`, and its name and length.
fn write_one_segment(last_round: u64) -> (Disks, String, u64) {
    let disks = Disks::default();
    let (mut log, _) = disks.open_log().unwrap();
    log.set_segment_bytes(DEFAULT_SEGMENT_BYTES);
    append_rounds(&mut log, 1..=last_round);
    let (name, length) = list_segments(&disks, ".active").remove(0);
    (disks, name, length)
}

/// Reads `heights` as the scrubber does, fills the reported gaps as the backfill does, and checks
/// the result. Returns the number of filled heights.
#[track_caller]
fn repair_history(log: &BlockLog, heights: RangeInclusive<u64>) -> u64 {
    let reader = log.get_reader();
    for height in heights.clone().map(Height) {
        ignore_corruption(reader.read_batches(height)).unwrap();
        ignore_corruption(reader.read_execution(height)).unwrap();
    }
    let mut height_count = 0;
    while let Some(gap) = reader.find_last_gap() {
        let records = (gap.start.0..gap.end.0).flat_map(|height| build_round(height + 2));
        (log.get_maintenance().add_history(&Vec::from_iter(records))).unwrap();
        assert_ne!(reader.find_last_gap(), Some(gap.clone()));
        height_count += gap.end.0 - gap.start.0;
    }
    let checkpoints = heights
        .clone()
        .map(build_checkpoint)
        .map(Record::Checkpoint);
    (log.get_maintenance()
        .add_history(&Vec::from_iter(checkpoints)))
    .unwrap();
    check_history(log, heights);
    height_count
}

#[test]
fn repair_bit_flip_in_open_active_segment() {
    let (original, name, length) = write_one_segment(10);
    let mut repaired_count = 0;
    for offset in (0..length).step_by(37) {
        let disks = original.copy_files();
        let (log, _) = disks.open_log().unwrap();
        disks.data.flip_bit(&name, 8 * offset);
        let height_count = repair_history(&log, 1..=8);
        assert!(height_count <= 1, "offset {offset}");
        repaired_count += height_count;
    }
    assert!(repaired_count > 100, "repaired_count {repaired_count}");
}

#[test]
fn repair_missing_execution_record() {
    for missing_height in 1..=20 {
        let disks = Disks::default();
        let (mut log, _) = disks.open_log().unwrap();
        let mut records = Vec::from_iter((1..=24).flat_map(build_round));
        records.retain(|record| {
            !matches!(record, Record::Executed(execution)
                if execution.digest.record.height.0 == missing_height)
        });
        log.append(&records, true).unwrap();
        assert_eq!(repair_history(&log, 1..=22), 1, "height {missing_height}");
        assert_eq!(repair_history(&disks.open_log().unwrap().0, 1..=22), 0);
    }
}

#[test]
fn repair_segment_that_is_overwritten_or_removed() {
    let original = Disks::default();
    original.write_rounds(30);
    let segments = list_segments(&original, ".sealed");
    for (name, _) in &segments {
        for (source_name, _) in segments.iter().filter(|(other, _)| other != name) {
            for is_open in [false, true] {
                let disks = original.copy_files();
                let (log, _) = disks.open_log().unwrap();
                if is_open {
                    check_history(&log, 1..=28);
                }
                let source = disks.data.open_file(source_name).unwrap().unwrap();
                let file = disks.data.open_writable_file(name).unwrap().unwrap();
                file.truncate(0).unwrap();
                file.append(&source.read_all().unwrap()).unwrap();
                assert!(
                    repair_history(&log, 1..=28) > 0,
                    "{source_name} over {name}"
                );
            }
        }
        let disks = original.copy_files();
        let (log, _) = disks.open_log().unwrap();
        disks.data.remove_file(name).unwrap();
        assert!(repair_history(&log, 1..=28) > 0, "{name}");
    }
}

/// Checks that `disks`, which have the rounds up to 10, keep their votes through two restarts.
#[track_caller]
fn check_votes_and_repair(disks: &Disks, offset: u64) {
    for seed in 0..2 {
        let (log, recovered) = disks.open_log().unwrap();
        assert_eq!(recovered.safety, Some(build_safety(10)), "offset {offset}");
        assert_eq!(recovered.voted, [build_block(9), build_block(10)]);
        assert_eq!(recovered.last_height, Height(8));
        assert!(repair_history(&log, 1..=8) <= 3, "offset {offset}");
        log.get_maintenance().move_below(Height(9)).unwrap();
        disks.lose_power(seed);
    }
}

#[test]
fn keep_voting_after_bit_flip_in_old_record() {
    let (original, name, _) = write_one_segment(10);
    for offset in 0..write_one_segment(8).2 {
        let disks = original.copy_files();
        disks.data.flip_bit(&name, 8 * offset + offset % 8);
        check_votes_and_repair(&disks, offset);
    }
}

#[test]
fn keep_voting_after_unreadable_sector_in_old_records() {
    let (original, name, _) = write_one_segment(10);
    for offset in (0..write_one_segment(8).2 - 512).step_by(512) {
        let disks = original.copy_files();
        disks.data.make_sector_unreadable(&name, offset);
        check_votes_and_repair(&disks, offset);
    }
}

#[test]
fn repair_and_move_sealed_segment_with_unreadable_sector() {
    let original = Disks::default();
    original.write_rounds(30);
    let (name, length) = list_segments(&original, ".sealed").remove(2);
    for offset in (0..length).step_by(512) {
        let disks = original.copy_files();
        disks.data.make_sector_unreadable(&name, offset);
        let (log, _) = disks.open_log().unwrap();
        repair_history(&log, 1..=28);
        log.get_maintenance().move_below(Height(28)).unwrap();
        check_history(&log, 1..=28);
    }
}

#[test]
fn open_terms_tail_with_unreadable_sector() {
    let directory = std::sync::Arc::new(MemoryFileSystem::new());
    let mut store = TermsStore::open(directory.clone()).unwrap();
    store.append(&build_terms(0..100)).unwrap();
    store.sync().unwrap();
    directory.make_sector_unreadable("terms-000000.tail", 1_024);
    assert_eq!(TermsStore::open(directory).unwrap().get_count(), 37);
}

#[test]
fn leave_log_unchanged_if_most_of_it_is_unreadable() {
    let (disks, name, length) = write_one_segment(200);
    for offset in (0..length).step_by(512) {
        disks.data.make_sector_unreadable(&name, offset);
    }
    let expected = list_segments(&disks, "");
    assert!(matches!(disks.open_log(), Err(StorageError::Io { .. })));
    assert_eq!(list_segments(&disks, ""), expected);
}

#[test]
fn list_signed_periods_across_segments() {
    let disks = Disks::default();
    let mut log = disks.write_rounds(12);
    append_rounds(&mut log, 42..=60);
    let record = Record::Checkpoint(build_checkpoint(20));
    log.get_maintenance().add_history(&[record]).unwrap();
    let list_periods = |start, end, max_count| {
        let periods = (log.get_reader()).list_signed_periods(Period(start)..Period(end), max_count);
        Vec::from_iter(periods.unwrap().iter().map(|period| period.0))
    };
    assert_eq!(list_periods(0, u64::MAX, 2), [58, 57]);
    assert_eq!(list_periods(0, 42, 5), [41, 40, 20, 10, 9]);
    assert_eq!(list_periods(10, 40, 5), [20, 10]);
    assert_eq!(list_periods(40, 10, 5), [0; 0]);
}

#[test]
fn report_segment_that_cannot_be_opened_as_a_gap_until_it_can() {
    let directory = tempfile::tempdir().unwrap();
    let files = std::sync::Arc::new(DiskFileSystem::open(directory.path()).unwrap());
    let (mut log, _) = BlockLog::open(files.clone(), files.clone(), REGISTRY_ID).unwrap();
    log.set_segment_bytes(6_000);
    append_rounds(&mut log, 1..=20);
    let name = files.list_files().unwrap().remove(0);
    let [path, saved_path] = [&name, "saved"].map(|name| directory.path().join(name));
    std::fs::rename(&path, &saved_path).unwrap();
    // Each access to a link to itself fails.
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let reader = log.get_reader();
    let error = reader.read_block(Height(1)).unwrap_err();
    assert!(error.is_corruption(), "{error}");
    let gap = reader.find_last_gap().unwrap();
    let bulk = tempfile::tempdir().unwrap();
    let bulk_files = std::sync::Arc::new(DiskFileSystem::open(bulk.path()).unwrap());
    let maintenance = LogMaintenance::open(files, bulk_files, Height(0)).unwrap();
    maintenance.move_below(gap.end).unwrap();

    std::fs::rename(&saved_path, &path).unwrap();
    reader.recheck_gap(gap).unwrap();
    assert_eq!(reader.find_last_gap(), None);
}

#[test]
fn close_gap_of_records_that_are_readable_again() {
    let (disks, name, length) = write_one_segment(20);
    let (log, _) = disks.open_log().unwrap();
    let reader = log.get_reader();
    let flip_bits = || {
        let offsets = (length / 2..length).step_by(50);
        offsets.for_each(|offset| assert!(disks.data.flip_bit(&name, 8 * offset)));
    };
    flip_bits();
    (1..=18).for_each(|height| _ = reader.check_height(Height(height)).unwrap());
    let gap = reader.find_last_gap().unwrap();
    assert!(gap.end.0 - gap.start.0 > 5, "{gap:?}");
    reader.recheck_gap(gap.clone()).unwrap();
    assert_eq!(reader.find_last_gap(), Some(gap.clone()));
    flip_bits();
    reader.recheck_gap(gap).unwrap();
    assert_eq!(reader.find_last_gap(), None);
}

#[test]
fn report_execution_record_of_another_registry_as_a_gap() {
    let mut log = Disks::default().write_rounds(10);
    let mut execution = build_execution(11);
    execution.digest.registry_id = RegistryId([8; 32]);
    log.append(&[build_commit(9), build_commit(10), build_commit(11)], true)
        .unwrap();
    let records = [build_execution(9), build_execution(10), execution].map(Record::Executed);
    log.append(&records, true).unwrap();
    let reader = log.get_reader();
    assert!(
        reader
            .read_execution(Height(11))
            .unwrap_err()
            .is_corruption()
    );
    assert_eq!(reader.find_last_gap(), Some(Height(11)..Height(12)));
}

#[test]
fn report_missing_execution_records_below_a_jump_before_any_read() {
    let (mut log, _) = Disks::default().open_log().unwrap();
    log.set_segment_bytes(DEFAULT_SEGMENT_BYTES);
    let execute = |height| Record::Executed(build_execution(height));
    log.set_segment_blocks(5);
    log.append(&[1, 2, 3, 4, 5].map(build_commit), true)
        .unwrap();
    log.append(&[1, 2, 3].map(execute), true).unwrap();
    log.append(&[build_commit(20), execute(20)], true).unwrap();
    assert_eq!(log.get_reader().list_gaps(), [Height(4)..Height(20)]);
}

#[test]
fn keep_diverged_records_void_after_any_damage_to_the_active_segment() {
    for is_in_summary in [false, true] {
        let original = Disks::default();
        let mut log = original.write_rounds(12);
        log.append(&[Record::Diverged(Height(2)..Height(5))], true)
            .unwrap();
        if is_in_summary {
            append_rounds(&mut log, 13..=20);
        }
        let check_void = |disks: &Disks| {
            for seed in 0..2 {
                let reader = disks.open_log().unwrap().0.get_reader();
                assert_eq!(reader.read_execution(Height(3)).unwrap(), None);
                assert_eq!(reader.list_gaps()[0], Height(2)..Height(5));
                disks.lose_power(seed);
            }
        };
        let (name, length) = list_segments(&original, ".active").remove(0);
        for offset in (0..length).step_by(7) {
            let disks = original.copy_files();
            disks.data.flip_bit(&name, 8 * offset);
            check_void(&disks);
        }
        original.data.remove_file(&name).unwrap();
        check_void(&original);
    }
}

#[test]
fn rewrite_corrupt_copy_of_diverged_heights_without_the_replaced_ones() {
    let disks = Disks::default();
    let records = [
        Record::Diverged(Height(9)..Height(11)),
        Record::Executed(build_execution(9)),
    ];
    let mut log = disks.write_rounds(12);
    for record in records {
        log.append(&[record], true).unwrap();
    }
    assert!(disks.bulk.flip_bit("recovery-diverged", 8 * 20));
    append_rounds(&mut disks.open_log().unwrap().0, 13..=20);
    let (name, _) = list_segments(&disks, ".active").remove(0);
    disks.data.remove_file(&name).unwrap();
    let reader = disks.open_log().unwrap().0.get_reader();
    assert_eq!(reader.list_gaps(), [Height(10)..Height(11)]);
}
