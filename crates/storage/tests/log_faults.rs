//! The block log under power loss, failed writes, full disks and corruption.

mod common;

use common::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_storage::*;
use vidalia_types::*;

const LAST_ROUND: u64 = 16;

/// Continues the rounds, with maintenance, until `LAST_ROUND` or an error. Sets `synced_round` to
/// the last round whose append returned.
fn run_rounds(disks: &Disks, synced_round: &mut u64) -> StorageResult<()> {
    let (mut log, _) = disks.open_log()?;
    for round in *synced_round + 1..=LAST_ROUND {
        let records = build_round(round);
        let (unsynced, synced) = records.split_at(round as usize % records.len());
        log.append(unsynced, false)?;
        log.append(synced, true)?;
        *synced_round = round;
        log.get_maintenance().move_below(Height(round / 2))?;
    }
    Ok(())
}

#[track_caller]
fn check_recovery(disks: &Disks, synced_round: u64) {
    let (log, recovered) = disks.open_log().unwrap();
    assert!(!recovered.is_damaged);
    let voted_height = recovered.safety.unwrap_or_default().last_vote.height.0;
    assert!((synced_round..=synced_round + 1).contains(&voted_height));
    check_history(&log, 1..voted_height.saturating_sub(1));
    for height in recovered.last_height.0 + 1..=voted_height {
        assert!(
            recovered.voted.contains(&build_block(height)),
            "height {height}"
        );
    }
}

#[test]
fn keep_synced_records_after_power_loss_at_every_operation() {
    for failing_index in 0..2 {
        for success_count in 0.. {
            let mut has_failed = false;
            for seed in 0..8 {
                let (disks, mut synced_round) = (Disks::default(), 0);
                [&disks.data, &disks.bulk][failing_index].fail_after(Some(success_count));
                has_failed = run_rounds(&disks, &mut synced_round).is_err();
                disks.lose_power(seed + 8 * success_count);
                check_recovery(&disks, synced_round);
                run_rounds(&disks, &mut synced_round).unwrap();
                check_recovery(&disks, LAST_ROUND);
            }
            if !has_failed {
                assert!(
                    success_count > 4,
                    "the workload uses directory {failing_index}"
                );
                break;
            }
        }
    }
}

#[test]
fn keep_synced_records_after_repeated_crashes_during_recovery() {
    for seed in 0..300 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (disks, mut synced_round) = (Disks::default(), 0);
        while synced_round < LAST_ROUND {
            disks.data.fail_after(Some(rng.random_range(0..20)));
            run_rounds(&disks, &mut synced_round).ok();
            disks.data.fail_after(None);
            // Otherwise only the process ends, and unsynced writes stay in the cache.
            if rng.random() {
                disks.lose_power(rng.random());
            }
            check_recovery(&disks.copy_files(), synced_round);
        }
    }
}

#[test]
fn make_recovered_state_durable() {
    for seed in 0..20 {
        let disks = Disks::default();
        let mut log = disks.write_rounds(1);
        log.append(&build_round(2), false).unwrap();
        let (_, recovered) = disks.open_log().unwrap();
        assert_eq!(recovered.safety, Some(build_safety(2)));
        disks.lose_power(seed);
        assert_eq!(disks.open_log().unwrap().1, recovered);
    }
}

#[test]
fn lose_nothing_on_full_disk() {
    for capacity_bytes in (0..20_000).step_by(97) {
        let (disks, mut synced_round) = (Disks::default(), 0);
        disks.data.set_capacity(Some(capacity_bytes));
        if let Err(error) = run_rounds(&disks, &mut synced_round) {
            assert!(error.to_string().contains("no storage space"), "{error}");
        }
        disks.data.set_capacity(None);
        check_recovery(&disks, synced_round);
    }
}

#[test]
fn write_nothing_after_failed_write_or_sync() {
    for success_count in 0..3 {
        let disks = Disks::default();
        let mut log = disks.write_rounds(1);
        disks.data.fail_after(Some(success_count));
        assert!(log.append(&build_round(2), true).is_err());
        disks.data.fail_after(None);
        let operation_count = disks.data.get_operation_count();
        let result = log.append(&build_round(3), true);
        assert!(matches!(result, Err(StorageError::Poisoned { .. })));
        assert_eq!(disks.data.get_operation_count(), operation_count);
    }
}

/// Checks that the damage to `disks` is reported, and is remembered after a power loss.
#[track_caller]
fn check_damage_report(disks: &Disks) {
    assert!(disks.open_log().unwrap().1.is_damaged);
    disks.lose_power(1);
    let (log, recovered) = disks.open_log().unwrap();
    assert!(recovered.safety.unwrap().is_vote_log_incomplete);
    check_appends(log, recovered.last_height);
}

/// Checks that `log` stores the blocks above `last_height`.
#[track_caller]
fn check_appends(mut log: BlockLog, Height(last_height): Height) {
    append_rounds(&mut log, last_height + 3..last_height + 9);
    check_history(&log, last_height + 1..last_height + 7);
}

#[test]
fn report_damage_at_every_byte_of_active_segment() {
    let original = Disks::default();
    original.write_rounds(10);
    let expected = original.copy_files().open_log().unwrap().1;
    let (name, length) = list_segments(&original, ".active").remove(0);
    for offset in 0..length {
        let disks = original.copy_files();
        disks.data.flip_bit(&name, 8 * offset + offset % 8);
        let recovered = disks.copy_files().open_log().unwrap().1;
        let is_watermark = (16..24).contains(&offset);
        if is_watermark {
            assert_eq!(recovered, expected);
        } else if recovered.safety == expected.safety {
            assert!(recovered.is_damaged && recovered.voted.contains(&build_block(10)));
            disks.open_log().unwrap();
            disks.lose_power(1);
            let (log, reopened) = disks.open_log().unwrap();
            assert_eq!(reopened.safety, expected.safety);
            assert!(reopened.voted.contains(&build_block(10)));
            check_appends(log, expected.last_height);
        } else {
            check_damage_report(&disks);
        }
    }
}

#[test]
fn report_active_segment_that_an_older_one_has_overwritten() {
    let disks = Disks::default();
    disks.write_rounds(30);
    let [source, target] =
        [".sealed", ".active"].map(|suffix| list_segments(&disks, suffix).remove(0).0);
    let bytes = disks.data.open_file(&source).unwrap().unwrap().read_all();
    (disks
        .data
        .create_file(&target)
        .unwrap()
        .append(&bytes.unwrap()))
    .unwrap();
    check_damage_report(&disks);
}

#[test]
fn ignore_frame_within_request_behind_damage() {
    check_frame_within_request(|batches| Record::Voted {
        block: build_block_of(77, 0, &batches),
        batches,
    });
    check_frame_within_request(|batches| Record::Batches {
        batches,
        is_own: false,
    });
}

/// Returns disks whose only request is a valid `Safety` frame, their segment's name, and the byte
/// range of that frame.
fn write_frame_within_request(
    build_record: fn(Vec<std::sync::Arc<vidalia_types::ParsedBatch>>) -> Record,
) -> (Disks, String, std::ops::Range<u64>) {
    let body = [&[4], &encode(&build_safety(77))[..]].concat();
    let write_vote = |request: &[u8]| {
        let (disks, batches) = (Disks::default(), vec![build_batch_of(0, 1, request)]);
        let (mut log, _) = disks.open_log().unwrap();
        log.append(&[build_record(batches)], true).unwrap();
        (list_segments(&disks, ".active").remove(0).0, disks)
    };
    let marker = vec![0xa5; 8 + body.len()];
    let (name, disks) = write_vote(&marker);
    let bytes = (disks.data.open_file(&name).unwrap().unwrap().read_all()).unwrap();
    let offset = (bytes.windows(marker.len()).position(|part| part == marker)).unwrap() as u32;
    let checksum = crc32fast::hash(&[&offset.to_le_bytes(), &body[..]].concat());
    let header = [body.len() as u32, checksum].map(u32::to_le_bytes).concat();

    let (name, disks) = write_vote(&[header, body].concat());
    let start = u64::from(offset);
    (disks, name, start..start + marker.len() as u64)
}

fn check_frame_within_request(
    build_record: fn(Vec<std::sync::Arc<vidalia_types::ParsedBatch>>) -> Record,
) {
    let (disks, name, frame) = write_frame_within_request(build_record);
    let check_safety = |disks: &Disks| {
        let safety = disks.copy_files().open_log().unwrap().1.safety.unwrap();
        assert!(safety.is_vote_log_incomplete && safety.last_vote.height == Height(0));
    };
    let truncated = disks.copy_files();
    disks.data.flip_bit(&name, 8 * (frame.start - 20));
    check_safety(&disks);
    // This bit is in the entry that has the span of the batch.
    assert!(disks.data.flip_bit(&name, 8 * (frame.end + 10)));
    check_safety(&disks);
    disks.data.remove_file("recovery-spans").unwrap();
    check_safety(&disks);
    let file = truncated.data.open_writable_file(&name).unwrap().unwrap();
    file.truncate(frame.end).unwrap();
    check_safety(&truncated);
}

#[test]
fn report_truncated_or_missing_active_segment() {
    let original = Disks::default();
    original.write_rounds(10);
    let (name, length) = list_segments(&original, ".active").remove(0);
    for length in 0..length {
        let disks = original.copy_files();
        let file = disks.data.open_writable_file(&name).unwrap().unwrap();
        file.truncate(length).unwrap();
        check_damage_report(&disks);
    }
    original.data.remove_file(&name).unwrap();
    check_damage_report(&original);
}

#[test]
fn report_data_directory_older_than_bulk_directory() {
    let disks = Disks::default();
    let mut log = disks.write_rounds(10);
    let data = disks.data.copy_files();
    append_rounds(&mut log, 11..=40);
    log.get_maintenance().move_below(Height(30)).unwrap();
    check_damage_report(&Disks { data, ..disks });
}

#[test]
fn never_return_corrupt_history() {
    let original = Disks::default();
    original.write_rounds(12);
    let segments = list_segments(&original, ".sealed");
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut detection_count = 0;
    for _ in 0..3_000 {
        let disks = original.copy_files();
        let (name, length) = &segments[rng.random_range(0..segments.len())];
        let file = disks.data.open_writable_file(name).unwrap().unwrap();
        let offset = rng.random_range(0..*length);
        match rng.random_range(0..3) {
            0 => assert!(disks.data.flip_bit(name, rng.random())),
            1 => file.write_at(offset, &rng.random::<[u8; 16]>()).unwrap(),
            _ => file.truncate(offset).unwrap(),
        }
        let (log, recovered) = disks.open_log().unwrap();
        assert!(!recovered.is_damaged);
        let results = (1..=10).map(|height| ignore_corruption(read_height(&log, height)).unwrap());
        let results: Vec<_> = results.collect();
        assert!(
            !results.contains(&Some(false)),
            "corruption is not reported as absence"
        );
        detection_count += usize::from(results.contains(&None));
    }
    // Truncation, a third of the mutations, always destroys the index. The others may hit frames
    // that only recovery reads.
    assert!(detection_count > 1_500, "detection_count {detection_count}");
}

#[test]
fn shadow_corrupt_segment_with_backfilled_history() {
    let disks = Disks::default();
    disks.write_rounds(30);
    let (name, length) = list_segments(&disks, ".sealed").remove(2);
    disks.data.flip_bit(&name, 8 * (length - 10));
    let (log, _) = disks.open_log().unwrap();
    assert!((1..=28).any(|height| read_height(&log, height).is_err()));

    let gap = log.get_reader().find_last_gap().unwrap();
    let heights = gap.start.0 - 1..gap.end.0;
    let records: Vec<_> = heights.flat_map(|height| build_round(height + 2)).collect();
    log.get_maintenance().add_history(&records).unwrap();
    check_history(&log, 1..=28);
    assert_eq!(log.get_reader().find_last_gap(), None);
}

#[test]
fn report_corrupt_last_vote_after_a_power_loss() {
    for (seed, is_synced_by_open) in (0..40).zip([false, true].into_iter().cycle()) {
        let disks = Disks::default();
        let mut log = disks.write_rounds(1);
        let (name, length) = list_segments(&disks, ".active").remove(0);
        log.append(&[Record::Safety(build_safety(2))], !is_synced_by_open)
            .unwrap();
        if is_synced_by_open {
            disks.open_log().unwrap();
        }
        disks.lose_power(seed);
        assert!(disks.data.flip_bit(&name, 8 * (length + 10)));
        check_damage_report(&disks);
    }
}

#[test]
fn refuse_sync_after_the_active_segment_is_deleted_or_replaced() {
    for should_replace in [false, true] {
        let disks = Disks::default();
        let (mut log, _) = disks.open_log().unwrap();
        log.append(&[Record::Safety(build_safety(1))], true)
            .unwrap();
        let name = disks
            .data
            .list_files_with_prefix(LOG_PREFIX)
            .unwrap()
            .remove(0);
        let bytes = disks
            .data
            .open_file(&name)
            .unwrap()
            .unwrap()
            .read_all()
            .unwrap();
        disks.data.remove_file(&name).unwrap();
        if should_replace {
            replace_file(&disks.data, &name, |file| file.append(&bytes)).unwrap();
        }
        let error = log
            .append(&[Record::Safety(build_safety(2))], true)
            .unwrap_err();
        assert!(error.to_string().contains("deleted or replaced"), "{error}");
    }
}
