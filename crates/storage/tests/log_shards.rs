//! Old segments of a log without an archive.

mod common;

use std::sync::Arc;

use common::*;
use vidalia_storage::*;
use vidalia_types::{Height, Period};

/// With one block in each segment, these fill one shard and leave four segments.
const LAST_HEIGHT: u64 = 4_100;
const END: Height = Height(LAST_HEIGHT + 1);
const MANIFEST_NAME: &str = "log-shard-000000.manifest";

fn open_log(directory: Arc<dyn FileSystem>) -> BlockLog {
    BlockLog::open(directory.clone(), directory, REGISTRY_ID)
        .unwrap()
        .0
}

fn write_segments() -> Arc<MemoryFileSystem> {
    let directory = Arc::new(MemoryFileSystem::new());
    let mut log = open_log(directory.clone());
    for height in 1..=LAST_HEIGHT {
        let records = [
            build_commit(height),
            Record::Executed(build_execution(height)),
            Record::Checkpoint(build_checkpoint(height)),
        ];
        log.get_maintenance().add_history(&records).unwrap();
    }
    append_rounds(&mut log, [END.0 + 2]);
    directory
}

fn check_whole_history(log: &BlockLog) {
    check_history(log, 1..=END.0);
    assert_eq!(log.get_reader().list_gaps(), []);
}

#[test]
fn move_old_segments_out_of_listed_directory_and_prune_them() {
    let (source, path) = (write_segments(), tempfile::tempdir().unwrap());
    let directory = Arc::new(DiskFileSystem::open(path.path()).unwrap());
    for name in source.list_files().unwrap() {
        let bytes = source.open_file(&name).unwrap().unwrap().read_all();
        std::fs::write(path.path().join(name), bytes.unwrap()).unwrap();
    }
    let count_entries = || std::fs::read_dir(path.path()).unwrap().count();
    let log = open_log(directory.clone());
    log.get_maintenance().move_below(END).unwrap();
    // The shard, its manifest file, four sealed segments, the active one and its spans.
    assert_eq!(count_entries(), 8);
    check_whole_history(&log);

    let log = open_log(directory);
    let reader = log.get_reader();
    check_whole_history(&log);
    assert!(!reader.is_height_archived(Height(1)));
    assert_eq!(
        reader.skip_signed_periods(Period(0)..Period(4_000)),
        Period(1)
    );
    log.get_maintenance().prune_below(Height(4_099)).unwrap();
    assert_eq!(
        (count_entries(), reader.get_first_height()),
        (5, Height(4_099))
    );
    assert!(!reader.has_damage());
}

#[test]
fn keep_history_after_power_loss_while_shard_is_created_or_archived() {
    let original = write_segments();
    for success_count in (0..9).chain([2_000]).chain(4_095..4_106) {
        let directory = Arc::new(original.copy_files());
        let store = Arc::new(MemoryArchive::default());
        for has_archive in [false, true] {
            let maintenance = open_log(directory.clone()).get_maintenance();
            if has_archive {
                maintenance.move_below(END).unwrap();
                maintenance.set_archive_store(store.clone());
            }
            directory.fail_after(Some(success_count));
            maintenance.move_below(END).ok();
            for _ in (0..2).filter(|_| has_archive) {
                maintenance.archive_oldest_segment().ok();
            }
            directory.lose_power(success_count);
            let log = open_log(directory.clone());
            log.get_maintenance().set_archive_store(store.clone());
            check_whole_history(&log);
        }
    }
}

#[test]
fn rebuild_corrupt_manifest_file_and_archive_shard_first() {
    let directory = write_segments();
    open_log(directory.clone())
        .get_maintenance()
        .move_below(END)
        .unwrap();
    assert!(directory.flip_bit(MANIFEST_NAME, 200));
    let log = open_log(directory.clone());
    let (reader, maintenance) = (log.get_reader(), log.get_maintenance());
    assert!(reader.has_damage());
    maintenance.move_below(END).unwrap();
    check_whole_history(&log);

    let mut paths = directory
        .list_files_with_prefix("log-shard-000001/")
        .unwrap();
    assert_eq!(paths.len(), 4_096);
    paths.retain(|path| path.ends_with("-7_8.sealed"));
    directory.remove_file(&paths[0]).unwrap();
    assert!(read_height(&log, 7).unwrap_err().is_corruption());
    assert_eq!(reader.list_gaps(), [Height(7)..Height(8)]);
    assert_eq!(
        reader.skip_signed_periods(Period(0)..Period(4_000)),
        Period(8)
    );

    maintenance.set_archive_store(Arc::new(MemoryArchive::default()));
    while maintenance.archive_oldest_segment().unwrap() == Some(0) {}
    assert!(reader.is_height_archived(Height(1)));
}

#[test]
fn keep_sharded_history_when_bulk_directory_is_set_later() {
    let original = write_segments();
    let maintenance = open_log(original.clone()).get_maintenance();
    maintenance.move_below(END).unwrap();
    for success_count in [0, 1, 2_000, 4_096, 4_097, 4_098, 10_000] {
        let data = Arc::new(original.copy_files());
        let bulk = Arc::new(MemoryFileSystem::new());
        let open_split_log = || BlockLog::open(data.clone(), bulk.clone(), REGISTRY_ID);
        data.fail_after(Some(success_count));
        open_split_log().ok();
        data.lose_power(success_count);
        let log = open_split_log().unwrap().0;
        check_whole_history(&log);

        log.get_maintenance().move_below(END).unwrap();
        assert!(
            data.list_files_with_prefix("log-shard-")
                .unwrap()
                .is_empty()
        );
        assert!(bulk.open_file(MANIFEST_NAME).unwrap().is_some());
        check_whole_history(&open_split_log().unwrap().0);
    }
}

#[test]
fn create_shard_without_segment_that_stays_in_the_data_directory() {
    let disks = Disks {
        data: write_segments().copy_files(),
        ..Disks::default()
    };
    let (name, _) = list_segments(&disks, ".sealed").remove(0);
    let file = disks.data.open_writable_file(&name).unwrap().unwrap();
    let (bytes, (log, _)) = (file.read_all().unwrap(), disks.open_log().unwrap());
    disks.data.make_sector_unreadable(&name, 600);
    log.get_maintenance().move_below(END).unwrap();
    assert!(disks.bulk.open_file(MANIFEST_NAME).unwrap().is_some());
    assert_eq!(list_segments(&disks, ".sealed").len(), 1);

    file.write_at(0, &bytes).unwrap();
    log.get_maintenance().move_below(END).unwrap();
    assert_eq!(list_segments(&disks, ".sealed"), []);
    check_whole_history(&disks.open_log().unwrap().0);
}
