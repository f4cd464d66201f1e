//! The block log without faults.

mod common;

use std::sync::Arc;

use common::*;
use vidalia_storage::*;
use vidalia_types::*;

#[test]
fn recover_state_and_history_on_disk() {
    let directory = tempfile::tempdir().unwrap();
    let open_log = || {
        let open_directory = || Arc::new(DiskFileSystem::open(directory.path()).unwrap());
        BlockLog::open(open_directory(), open_directory(), REGISTRY_ID).unwrap()
    };
    let (mut log, recovered) = open_log();
    assert_eq!(recovered, Recovered::default());
    log.set_segment_bytes(6_000);
    append_rounds(&mut log, 1..=302);
    log.get_maintenance().move_below(Height(200)).unwrap();
    check_history(&log, 1..=300);

    let (log, recovered) = open_log();
    let expected = Recovered {
        safety: Some(build_safety(302)),
        voted: vec![build_block(301), build_block(302)],
        own_batches: Vec::new(),
        last_height: Height(300),
        sealed: (45..=300).map(build_sealed).collect(),
        checkpoints: (45..=300).map(build_checkpoint).collect(),
        is_damaged: false,
    };
    assert_eq!(recovered, expected);
    check_history(&log, 1..=300);
    assert!(!read_height(&log, 301).unwrap());
    assert_eq!(log.get_reader().get_first_height(), Height(1));
}

#[test]
fn write_batch_once_across_forks_and_restarts() {
    let disks = Disks::default();
    let batches = vec![build_batch(0, 1, 100_000)];
    for (height, view) in [(1, 0), (1, 1), (2, 2)] {
        let (mut log, _) = disks.open_log().unwrap();
        log.set_segment_bytes(DEFAULT_SEGMENT_BYTES);
        let (block, batches) = (build_block_of(height, view, &batches), batches.clone());
        log.append(&[Record::Voted { block, batches }], true)
            .unwrap();
    }
    let (mut log, recovered) = disks.open_log().unwrap();
    log.set_segment_bytes(DEFAULT_SEGMENT_BYTES);
    assert_eq!(recovered.voted.len(), 3);
    let commit = Record::Committed {
        block: build_block_of(2, 3, &batches),
        batches: batches.clone(),
        certificate: None,
    };
    log.append(&[build_commit(1), commit], true).unwrap();
    assert!(disks.data.get_used_bytes() < 110_000);
    let stored = log.get_reader().read_batches(Height(2)).unwrap();
    assert_eq!(stored, Some(vec![batches[0].get_batch().clone()]));
    assert_eq!(disks.open_log().unwrap().1.voted, []);
}

#[test]
fn ignore_replayed_records() {
    let disks = Disks::default();
    drop(disks.write_rounds(30));
    let (mut log, _) = disks.open_log().unwrap();
    log.set_segment_bytes(DEFAULT_SEGMENT_BYTES);
    let operation_count = disks.data.get_operation_count();
    for height in 1..=30 {
        let mut records = build_round(height);
        records.retain(|record| !matches!(record, Record::Safety(_)));
        log.append(&records, true).unwrap();
    }
    assert_eq!(disks.data.get_operation_count(), operation_count);
}

#[test]
fn replace_execution_record_that_differs() {
    let disks = Disks::default();
    let mut log = disks.write_rounds(30);
    let mut corrected = build_execution(3);
    corrected.digest.state_root = StateRoot([99; 32]);
    log.append(&[Record::Executed(corrected.clone())], true)
        .unwrap();
    append_rounds(&mut log, 31..=60);
    let reader = disks.open_log().unwrap().0.get_reader();
    assert_eq!(reader.read_execution(Height(3)).unwrap(), Some(corrected));
}

#[test]
fn keep_safety_state_and_voted_blocks_after_pruning() {
    let disks = Disks::default();
    let mut log = disks.write_rounds(11);
    for period in 100..1_000 {
        log.append(&[Record::Checkpoint(build_checkpoint(period))], false)
            .unwrap();
    }
    log.prune_below(Height(10)).unwrap();
    assert_eq!(
        disks.data.list_files_with_prefix(LOG_PREFIX).unwrap().len(),
        1
    );
    assert_eq!(log.get_reader().get_first_height(), Height(10));

    let (mut log, recovered) = disks.open_log().unwrap();
    assert_eq!(recovered.safety, Some(build_safety(11)));
    assert_eq!(recovered.voted, [build_block(10), build_block(11)]);
    assert_eq!(
        (recovered.last_height, recovered.is_damaged),
        (Height(9), false)
    );
    append_rounds(&mut log, 12..=13);
    check_history(&log, 10..=11);
}

#[test]
fn keep_block_records_of_pruned_segments() {
    for is_disk_full in [false, true] {
        let disks = Disks::default();
        let (mut log, _) = disks.open_log().unwrap();
        log.set_segment_blocks(10);
        let build_leaf = |height| {
            let mut execution = build_execution(height);
            execution.frontier = (height % 64 == 1).then(|| vec![Hash([height as u8; 32])]);
            execution
        };
        for height in 1..=150 {
            let records = [build_commit(height), Record::Executed(build_leaf(height))];
            log.append(&records, true).unwrap();
        }
        log.get_maintenance().move_below(Height(150)).unwrap();
        (disks.bulk).set_capacity(is_disk_full.then(|| disks.bulk.get_used_bytes()));
        log.prune_below(Height(150)).unwrap();
        disks.lose_power(0);
        let reader = disks.open_log().unwrap().0.get_reader();
        for height in 1..=150 {
            let actual = reader.read_block_leaf(Height(height)).unwrap();
            assert_eq!(actual, Some(build_leaf(height).into()), "height {height}");
        }
        let name = "block-records-000000";
        let bytes = disks.bulk.open_file(name).unwrap().unwrap().read_all();
        assert_eq!(
            hash_parts(&[&bytes.unwrap()]).to_string(),
            "c533d375147d8070ce6e154293126f3fe20f29565e0a2b7ff28f0c4aa881c039",
            "the format has changed"
        );
        assert!(disks.bulk.flip_bit(name, 8 * (16 + 12 * 124 + 9)));
        let is_stored = |height| reader.read_block_leaf(Height(height)).unwrap().is_some();
        assert_eq!([1, 2, 3, 151].map(is_stored), [true, false, true, false]);
    }
}

#[test]
fn keep_an_unavailable_segment_until_its_block_records_are_stored() {
    let disks = Disks::default();
    let (mut log, _) = disks.open_log().unwrap();
    log.set_segment_blocks(10);
    for height in 1..=30 {
        let records = [
            build_commit(height),
            Record::Executed(build_execution(height)),
        ];
        log.append(&records, true).unwrap();
    }
    let (mut log, _) = disks.open_log().unwrap();
    for failure_count in [1, 0] {
        disks.data.fail_next_opens(failure_count);
        log.prune_below(Height(25)).unwrap();
    }
    let reader = log.get_reader();
    assert!(reader.get_first_height() > Height(10));
    for height in (1..=30).map(Height) {
        assert!(
            reader.read_block_leaf(height).unwrap().is_some(),
            "{height}"
        );
    }
}

#[test]
fn bound_disk_usage_by_pruning() {
    let disks = Disks::default();
    let mut log = disks.write_rounds(20);
    for height in 21..=1_000 {
        append_rounds(&mut log, [height]);
        log.prune_below(Height(height - 20)).unwrap();
        assert!(disks.data.get_used_bytes() < 500_000, "height {height}");
    }
    check_history(&log, 980..=998);
}

#[test]
fn move_old_segments_to_bulk_directory() {
    let disks = Disks::default();
    let log = disks.write_rounds(60);
    log.get_maintenance().move_below(Height(50)).unwrap();
    assert!(disks.data.list_files().unwrap().len() < disks.bulk.list_files().unwrap().len());
    check_history(&log, 1..=58);
    let (mut log, _) = disks.open_log().unwrap();
    check_history(&log, 1..=58);
    log.prune_below(Height(50)).unwrap();
    assert_eq!(disks.bulk.list_files().unwrap(), ["block-records-000000"]);
}

#[test]
fn fill_gap_after_jump() {
    let disks = Disks::default();
    let mut log = disks.write_rounds(12);
    append_rounds(&mut log, 42..=50);
    let reader = log.get_reader();
    assert_eq!(reader.find_last_gap(), Some(Height(11)..Height(40)));
    assert!(!read_height(&log, 20).unwrap());

    for (heights, expected_first_height) in [(25..40, 25), (11..25, 1)] {
        let records: Vec<_> = heights.flat_map(|height| build_round(height + 2)).collect();
        log.get_maintenance().add_history(&records).unwrap();
        assert_eq!(reader.get_first_height(), Height(expected_first_height));
    }
    disks.lose_power(0);
    let (log, recovered) = disks.open_log().unwrap();
    assert!(!recovered.is_damaged);
    check_history(&log, 1..=48);
}

#[test]
fn read_during_appends_and_moves() {
    let disks = Disks::default();
    let mut log = disks.write_rounds(3);
    let (reader, maintenance) = (log.get_reader(), log.get_maintenance());
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| append_rounds(&mut log, 4..=600));
        scope.spawn(|| (1..600).for_each(|height| maintenance.move_below(Height(height)).unwrap()));
        while !writer.is_finished() {
            let last_height = reader.get_last_height();
            for height in [last_height, Height(last_height.0.div_ceil(2))] {
                assert_eq!(reader.read_block(height).unwrap().unwrap().0.height, height);
            }
        }
    });
}

#[test]
fn refuse_log_of_another_registry() {
    let disks = Disks::default();
    disks.write_rounds(5);
    let result = BlockLog::open(
        Arc::new(disks.data),
        Arc::new(disks.bulk),
        RegistryId([8; 32]),
    );
    let message = result.err().unwrap().to_string();
    assert!(message.contains("is not of registry 0808"), "{message}");
}

#[test]
fn hide_diverged_execution_records_until_backfilled() {
    let disks = Disks::default();
    let mut log = disks.write_rounds(22);
    let heights = Height(15)..Height(21);
    log.append(&[Record::Diverged(heights.clone())], true)
        .unwrap();
    for round in 23..40 {
        let (mut log, _) = disks.open_log().unwrap();
        assert_eq!(log.get_reader().find_last_gap(), Some(heights.clone()));
        assert!((15..21).all(|height| !read_height(&log, height).unwrap()));
        append_rounds(&mut log, [round]);
    }
    let (log, _) = disks.open_log().unwrap();
    let records: Vec<_> = (17..23).flat_map(build_round).collect();
    log.get_maintenance().add_history(&records).unwrap();
    assert_eq!(log.get_reader().find_last_gap(), None);
    check_history(&log, 1..38);
}

#[test]
fn prune_small_blocks_by_count() {
    let (mut log, _) = Disks::default().open_log().unwrap();
    log.set_segment_bytes(DEFAULT_SEGMENT_BYTES);
    log.set_segment_blocks(10);
    append_rounds(&mut log, 1..=40);
    log.prune_below(Height(25)).unwrap();
    assert_eq!(log.get_reader().get_first_height(), Height(21));
}

#[test]
fn recover_own_batches_until_they_commit_across_segments_and_power_losses() {
    let (disks, own) = (
        Disks::default(),
        [1, 2].map(|sequence| build_batch(9, sequence, 200)),
    );
    let (mut log, _) = disks.open_log().unwrap();
    let records = [(own.to_vec(), true), (vec![build_batch(8, 1, 200)], false)]
        .map(|(batches, is_own)| Record::Batches { batches, is_own });
    log.append(&records, true).unwrap();
    append_rounds(&mut log, 1..=40);
    assert!(list_segments(&disks, "sealed").len() > 1);
    disks.lose_power(0);
    let (mut log, recovered) = disks.open_log().unwrap();
    assert_eq!(recovered.own_batches, own);

    let commit = Record::Committed {
        block: build_block_of(39, 1, &own[..1]),
        batches: own[..1].to_vec(),
        certificate: None,
    };
    log.append(&[commit], true).unwrap();
    disks.lose_power(1);
    assert_eq!(disks.open_log().unwrap().1.own_batches, own[1..]);
}

#[test]
fn write_no_payload_with_a_vote_for_logged_batches() {
    let disks = Disks::default();
    let (mut log, _) = disks.open_log().unwrap();
    log.set_segment_bytes(DEFAULT_SEGMENT_BYTES);
    let batches = vec![build_batch(0, 1, 100_000)];
    let voted = (build_block_of(1, 0, &batches), batches.clone());
    log.append(
        &[Record::Batches {
            batches,
            is_own: false,
        }],
        false,
    )
    .unwrap();
    let get_length = || list_segments(&disks, "active")[0].1;
    let (previous_length, (block, batches)) = (get_length(), voted.clone());
    log.append(&[Record::Voted { block, batches }], true)
        .unwrap();
    assert!(get_length() < previous_length + 1_000);
    disks.lose_power(0);
    assert_eq!(disks.open_log().unwrap().1.voted, [voted]);
}

#[test]
fn read_but_never_continue_a_segment_of_version_2() {
    let directory = tempfile::tempdir().unwrap();
    let open_log = || {
        let open_directory = || Arc::new(DiskFileSystem::open(directory.path()).unwrap());
        BlockLog::open(open_directory(), open_directory(), REGISTRY_ID).unwrap()
    };
    let encode_header = |version| {
        let magic = *b"VDLBKLOG";
        FileFormat { magic, version }.encode_header()
    };
    append_rounds(&mut open_log().0, 1..=5);
    let path = directory.path().join("log-00000001.active");
    let (mut bytes, old_header) = (std::fs::read(&path).unwrap(), encode_header(2));
    bytes[..old_header.len()].copy_from_slice(&old_header);
    std::fs::write(&path, bytes).unwrap();

    let (mut log, recovered) = open_log();
    assert!(!recovered.is_damaged);
    append_rounds(&mut log, 6..=10);
    check_history(&open_log().0, 1..=8);
    let next_segment = std::fs::read(directory.path().join("log-00000002.active")).unwrap();
    assert!(next_segment.starts_with(&encode_header(3)) && !path.exists());
}
