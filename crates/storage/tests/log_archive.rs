//! Sealed segments in an archive that fails or returns wrong bytes.

mod common;

use std::sync::Arc;

use common::*;
use vidalia_storage::*;
use vidalia_types::{Height, Period};

const LAST_HEIGHT: u64 = 38;

fn open_log(disks: &Disks, store: &Arc<MemoryArchive>) -> BlockLog {
    let (log, recovered) = disks.open_log().unwrap();
    assert!(!recovered.is_damaged);
    log.get_maintenance().set_archive_store(store.clone());
    log
}

fn archive_segments(log: &BlockLog) -> StorageResult<()> {
    log.get_maintenance().move_below(Height(LAST_HEIGHT))?;
    while log.get_maintenance().archive_oldest_segment()?.is_some() {}
    Ok(())
}

fn write_local_log() -> (Disks, Arc<MemoryArchive>) {
    let disks = Disks::default();
    disks.write_rounds(LAST_HEIGHT + 2);
    (disks, Arc::default())
}

fn write_archived_log() -> (Disks, Arc<MemoryArchive>) {
    let (disks, store) = write_local_log();
    archive_segments(&open_log(&disks, &store)).unwrap();
    assert_eq!(disks.bulk.list_files().unwrap(), ["log-manifest-000000"]);
    assert!(store.lock_state().objects.len() > 3);
    (disks, store)
}

/// Reads every height, backfills those that fail, and returns their number.
fn repair_history(log: &BlockLog) -> usize {
    let damaged = Vec::from_iter(
        (1..=LAST_HEIGHT)
            .filter(|height| !read_height(log, *height).is_ok_and(|is_present| is_present)),
    );
    let (reader, periods) = (log.get_reader(), Period(0)..Period(99));
    let (gaps, signed) = (
        reader.list_gaps(),
        reader.list_signed_periods(periods, 99).unwrap(),
    );
    for &height in &damaged {
        let is_gap = gaps.iter().any(|gap| gap.contains(&Height(height)));
        assert!(
            is_gap || !signed.contains(&Period(height)),
            "height {height}"
        );
        let records = [
            build_commit(height),
            Record::Executed(build_execution(height)),
            Record::Checkpoint(build_checkpoint(height)),
        ];
        log.get_maintenance().add_history(&records).unwrap();
    }
    check_history(log, 1..=LAST_HEIGHT);
    assert_eq!(reader.list_gaps(), []);
    damaged.len()
}

#[test]
fn list_gaps_and_signed_periods_without_reading_archive() {
    let (disks, store) = write_archived_log();
    let log = open_log(&disks, &store);
    let sparse = [50, 51, 54].map(|period| Record::Checkpoint(build_checkpoint(period)));
    log.get_maintenance().add_history(&sparse).unwrap();
    archive_segments(&log).unwrap();
    store.lock_state().read_count = 0;

    let log = open_log(&disks, &store);
    let reader = log.get_reader();
    let expected = Vec::from_iter((2..=LAST_HEIGHT).chain([50, 51, 54]).rev().map(Period));
    for count in [2, 7, expected.len()] {
        assert_eq!(
            reader
                .list_signed_periods(Period(2)..Period(99), count)
                .unwrap(),
            expected[..count]
        );
    }
    assert_eq!(reader.read_checkpoint(Period(52)).unwrap(), None);
    assert_eq!(
        (reader.list_gaps(), store.lock_state().read_count),
        (vec![], 0)
    );
    check_history(&log, 1..=LAST_HEIGHT);
}

#[test]
fn keep_history_after_power_loss_at_every_operation_of_archiving() {
    let (original, _) = write_local_log();
    for should_fail_bulk in [false, true] {
        for success_count in 0.. {
            let (disks, store) = (original.copy_files(), Arc::default());
            let log = open_log(&disks, &store);
            [&disks.data, &disks.bulk][usize::from(should_fail_bulk)]
                .fail_after(Some(success_count));
            let result = archive_segments(&log);
            disks.lose_power(success_count);
            let log = open_log(&disks, &store);
            check_history(&log, 1..=LAST_HEIGHT);
            archive_segments(&log).unwrap();
            check_history(&open_log(&disks, &store), 1..=LAST_HEIGHT);
            if result.is_ok() {
                break;
            }
        }
    }
}

#[test]
fn keep_local_segment_until_its_object_reads_back() {
    let (disks, store) = write_local_log();
    let log = open_log(&disks, &store);
    store.lock_state().should_truncate_uploads = true;
    assert!(archive_segments(&log).unwrap_err().is_corruption());
    store.lock_state().should_truncate_uploads = false;
    let truncated_key = store.lock_state().objects.keys().next().cloned().unwrap();

    // The truncated object is never overwritten, and delays no other segment.
    assert!(archive_segments(&log).unwrap_err().is_corruption());
    assert_eq!(disks.bulk.list_files().unwrap().len(), 2);
    check_history(&open_log(&disks, &store), 1..=LAST_HEIGHT);
    store.lock_state().objects.remove(&truncated_key);
    archive_segments(&log).unwrap();
    assert_eq!(disks.bulk.list_files().unwrap().len(), 1);
}

#[test]
fn report_no_gap_while_archive_is_unavailable() {
    let (disks, store) = write_archived_log();
    store.lock_state().is_unavailable = true;
    let mut log = open_log(&disks, &store);
    assert!(matches!(
        read_height(&log, 1),
        Err(StorageError::Unavailable { .. })
    ));
    append_rounds(&mut log, LAST_HEIGHT + 3..=60);
    log.get_maintenance().move_below(Height(58)).unwrap();
    assert!(log.get_maintenance().archive_oldest_segment().is_err());
    check_history(&log, LAST_HEIGHT + 1..=58);
    assert_eq!(log.get_reader().list_gaps(), []);
    store.lock_state().is_unavailable = false;
    check_history(&log, 1..=58);
}

#[test]
fn close_gap_when_missing_object_returns() {
    let (disks, store) = write_archived_log();
    let log = open_log(&disks, &store);
    let objects = std::mem::take(&mut store.lock_state().objects);
    assert!(read_height(&log, 1).unwrap_err().is_corruption());
    assert_eq!(log.get_reader().list_gaps().len(), 1);
    store.lock_state().objects = objects;
    assert_eq!(repair_history(&log), 0);
}

#[test]
fn turn_every_changed_object_into_gap_that_backfill_closes() {
    type Damage = fn(&mut Vec<u8>, Vec<u8>);
    let damages: [Damage; 5] = [
        |object, _| object[0] ^= 1,
        |object, _| object[1_000] ^= 1,
        |object, _| object.truncate(100),
        |object, _| object.clear(),
        |object, other| *object = other,
    ];
    for damage_object in damages {
        let (disks, store) = write_archived_log();
        let other = store.lock_state().objects.values().last().cloned().unwrap();
        damage_object(
            store.lock_state().objects.values_mut().next().unwrap(),
            other,
        );
        let log = open_log(&disks, &store);
        assert!((1..10).contains(&repair_history(&log)));
        archive_segments(&log).unwrap();
        assert_eq!(repair_history(&open_log(&disks, &store)), 0);
    }
}

#[test]
fn turn_damage_at_every_byte_of_manifest_into_gap_that_backfill_closes() {
    let (original, store) = write_archived_log();
    for offset in 0..original.bulk.get_used_bytes() {
        let disks = original.copy_files();
        assert!(
            disks
                .bulk
                .flip_bit("log-manifest-000000", 8 * offset + offset % 8)
        );
        let log = open_log(&disks, &store);
        assert!(repair_history(&log) > 20, "offset {offset}");
        archive_segments(&log).unwrap();
        assert_eq!(
            repair_history(&open_log(&disks, &store)),
            0,
            "offset {offset}"
        );
    }
}

#[test]
fn read_and_verify_only_needed_chunks_of_large_segment() {
    let (disks, store) = (Disks::default(), Arc::default());
    let mut log = open_log(&disks, &store);
    log.set_segment_bytes(6_000_000);
    let get_batch = |height| build_batch(0, height, 60_000);
    for height in 1..=120 {
        let batches = vec![get_batch(height)];
        let block = build_block_of(height, 0, &batches);
        log.append(
            &[Record::Committed {
                block,
                batches,
                certificate: None,
            }],
            true,
        )
        .unwrap();
    }
    log.get_maintenance().move_below(Height(120)).unwrap();
    assert!(log.get_maintenance().archive_oldest_segment().unwrap() > Some(6_000_000));
    store.lock_state().read_count = 0;
    store.lock_state().objects.values_mut().next().unwrap()[3_000_000] ^= 1;

    let reader = log.get_reader();
    reader.read_batches(Height(20)).unwrap();
    assert!(store.lock_state().read_count <= 5);
    let is_corrupt = |height: &u64| match reader.read_batches(Height(*height)) {
        Ok(batches) => {
            assert_eq!(batches, Some(vec![get_batch(*height).get_batch().clone()]));
            false
        }
        Err(error) => error.is_corruption(),
    };
    assert!((4..=6).contains(&(1..=120).filter(is_corrupt).count()));
}

#[test]
fn find_every_record_while_its_segment_is_being_archived() {
    for _ in 0..20 {
        let (disks, store) = write_local_log();
        let log = open_log(&disks, &store);
        std::thread::scope(|scope| {
            let archiver = scope.spawn(|| archive_segments(&log).unwrap());
            while !archiver.is_finished() {
                check_history(&log, 1..=LAST_HEIGHT);
                let signed = log
                    .get_reader()
                    .list_signed_periods(Period(0)..Period(99), 99);
                assert_eq!(signed.unwrap().len() as u64, LAST_HEIGHT);
            }
        });
    }
}

#[test]
fn report_lost_votes_if_only_manifest_is_left() {
    let (disks, _) = write_archived_log();
    let disks = Disks {
        data: MemoryFileSystem::new(),
        ..disks
    };
    let (_, recovered) = disks.open_log().unwrap();
    assert!(recovered.safety.unwrap().is_vote_log_incomplete && recovered.last_height > Height(20));
}

#[test]
fn continue_in_second_manifest_file() {
    let (disks, store) = (Disks::default(), Arc::default());
    let maintenance = open_log(&disks, &store).get_maintenance();
    for period in 0..4_100 {
        maintenance
            .add_history(&[Record::Checkpoint(build_checkpoint(period))])
            .unwrap();
        maintenance.archive_oldest_segment().unwrap().unwrap();
    }
    assert_eq!(
        disks.bulk.list_files().unwrap(),
        ["log-manifest-000000", "log-manifest-000001"]
    );
    let reader = open_log(&disks, &store).get_reader();
    for period in [0, 4_095, 4_096, 4_099] {
        assert_eq!(
            reader.read_checkpoint(Period(period)).unwrap(),
            Some(build_checkpoint(period))
        );
    }
}

#[test]
fn find_each_missing_object_in_one_pass_that_waits_for_an_outage() {
    let (disks, store) = write_archived_log();
    let objects = store.lock_state().objects.clone();
    for key in objects.keys() {
        store.lock_state().objects = objects.clone();
        store.lock_state().objects.remove(key);
        let (reader, mut next_height) = (open_log(&disks, &store).get_reader(), Height(20));
        store.lock_state().is_unavailable = true;
        reader.check_archived_heights(&mut next_height).unwrap_err();
        assert_eq!((next_height, reader.has_damage()), (Height(20), false));
        store.lock_state().is_unavailable = false;
        reader.check_archived_heights(&mut next_height).unwrap();
        assert!(reader.has_damage(), "{key}");
    }
}

/// A peak day adds 43 MB between two checks. If a check reads less, no time bounds a pass.
#[test]
#[should_panic(expected = "known issue: the archive grows faster than it is checked")]
fn check_the_archived_bytes_of_ten_peak_seconds_in_one_step() {
    let (disks, store) = (Disks::default(), Arc::<MemoryArchive>::default());
    let (mut log, _) = disks.open_log().unwrap();
    log.get_maintenance().set_archive_store(store.clone());
    for height in 1..=LAST_HEIGHT + 2 {
        let batches = vec![build_batch(0, height, 60_000); 18];
        let record = Record::Committed {
            block: build_block_of(height, 0, &batches),
            batches,
            certificate: build_certificate(height),
        };
        log.append(&[record], true).unwrap();
    }
    archive_segments(&log).unwrap();
    store.lock_state().objects.pop_last().unwrap();
    let (reader, mut next_height) = (open_log(&disks, &store).get_reader(), Height(1));
    let check_count = (1..=LAST_HEIGHT).find(|_| {
        reader.check_archived_heights(&mut next_height).unwrap();
        reader.has_damage()
    });
    assert_eq!(
        check_count.expect("one pass finds the damage"),
        1,
        "known issue: the archive grows faster than it is checked"
    );
}

#[test]
fn neither_move_nor_archive_segment_while_a_sector_is_unreadable() {
    let (disks, store) = write_local_log();
    let (name, _) = list_segments(&disks, ".sealed").remove(0);
    let file = disks.data.open_writable_file(&name).unwrap().unwrap();
    let (bytes, log) = (file.read_all().unwrap(), open_log(&disks, &store));
    disks.data.make_sector_unreadable(&name, 600);
    assert!(archive_segments(&log).unwrap_err().is_corruption());
    file.write_at(0, &bytes).unwrap();
    archive_segments(&log).unwrap();
    assert!(log.get_reader().is_height_archived(Height(1)));
    check_history(&open_log(&disks, &store), 1..=LAST_HEIGHT);
}

#[test]
fn use_manifest_again_after_a_transient_read_error() {
    for fails_at_start in [false, true] {
        let (disks, store) = write_archived_log();
        let name = format_manifest_name(0);
        let file = disks.bulk.open_writable_file(&name).unwrap().unwrap();
        let (bytes, mut log) = (file.read_all().unwrap(), open_log(&disks, &store));
        disks.bulk.make_sector_unreadable(&name, 0);
        if fails_at_start {
            log = open_log(&disks, &store);
        }
        assert!(!read_height(&log, 1).unwrap_or(false));
        log.get_maintenance().reload_manifests();
        assert!(log.get_reader().has_damage());
        file.write_at(0, &bytes).unwrap();
        log.get_maintenance().reload_manifests();
        assert_eq!(log.get_reader().list_gaps(), []);
        check_history(&log, 1..=LAST_HEIGHT);
    }
}

#[test]
fn report_damage_until_a_manifest_in_the_data_directory_can_be_moved() {
    let (disks, store) = write_archived_log();
    let name = format_manifest_name(0);
    move_file(&disks.bulk, &disks.data, &name).unwrap();
    let file = disks.data.open_writable_file(&name).unwrap().unwrap();
    let bytes = file.read_all().unwrap();
    disks.data.make_sector_unreadable(&name, 0);
    let mut log = open_log(&disks, &store);
    log.get_maintenance().reload_manifests();
    assert!(log.get_reader().has_damage());
    // Further entries must go to a file with another name.
    let next_round = log.get_reader().get_last_height().0 + 3;
    append_rounds(&mut log, next_round..next_round + 40);
    log.get_maintenance()
        .move_below(Height(next_round + 30))
        .unwrap();
    log.get_maintenance()
        .archive_oldest_segment()
        .unwrap()
        .unwrap();
    file.write_at(0, &bytes).unwrap();
    log.get_maintenance().reload_manifests();
    assert_eq!(log.get_reader().list_gaps(), []);
    check_history(&open_log(&disks, &store), 1..=next_round + 30);
}
