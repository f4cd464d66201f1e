//! Snapshots that append the changes to the file of the older snapshot.

use vidalia_ledger::{ChunkSource, read_manifests, verify_chunk};
use vidalia_storage::FileSystem;
use vidalia_types::*;

use crate::{blocks::build_test_genesis, harness::*, workload::start_workload};

const RECEIPT_COUNT: u64 = 100_000;

/// Returns the names and the contents of the snapshot files, oldest first.
fn read_files(disk: &Disk) -> Vec<(String, Vec<u8>)> {
    let names = disk.data.list_files_with_prefix("snapshot-").unwrap();
    let read_file = |name: &str| disk.data.open_file(name).unwrap().unwrap().read_all();
    (names.iter())
        .map(|name| (name.clone(), read_file(name).unwrap()))
        .collect()
}

/// Writes a snapshot, checks that it loads, and returns the number of bytes by which it extends
/// the older one, if it does.
fn write_extension(harness: &mut Harness, max_length_percent: u64) -> Option<usize> {
    let (_, older) = read_files(&harness.disk).remove(0);
    let checkpoint = harness.end_period();
    let writer = harness
        .reader
        .start_snapshot(&checkpoint, max_length_percent);
    writer.unwrap().write_all_steps().unwrap();
    let (_, root) = harness.disk.copy_files().load_state().unwrap();
    assert_eq!(root, checkpoint.root);
    let (_, newest) = read_files(&harness.disk).pop().unwrap();
    newest.strip_prefix(&older[..]).map(<[_]>::len)
}

/// Returns an operator with two snapshots.
fn create_operator() -> Harness {
    let mut harness = Harness::from_genesis(build_test_genesis(RECEIPT_COUNT, 8, 0));
    harness.execute_block(&[]);
    harness.write_snapshot();
    harness
}

/// Transfers 50 receipts from all chunks, and issues one.
fn change_receipts(harness: &mut Harness, round: u64) {
    let transfers = (0..50).map(|index| build_transfer(2_000 * index + 8 * round, 0, 1));
    let operations = transfers.chain([build_issue(RECEIPT_COUNT + round)]);
    harness.submit_operations(0, operations.collect());
    assert_eq!(harness.get_receipt(8 * round).version, 1);
}

#[test]
fn append_only_the_changes_and_almost_nothing_while_idle() {
    let mut harness = create_operator();
    let full_length = read_files(&harness.disk)[0].1.len();
    assert!(full_length < 10 * RECEIPT_COUNT as usize, "{full_length}");
    for round in 0..4 {
        harness.execute_block(&[]);
        let length = write_extension(&mut harness, 200).unwrap();
        // The first block has changed the governance state.
        assert!(
            length < 3_000 || round == 0,
            "{length} bytes in round {round}"
        );
    }
    for round in 0..4 {
        change_receipts(&mut harness, round);
        let length = write_extension(&mut harness, 200).unwrap();
        assert!(length < full_length / 8, "{length} bytes in round {round}");
    }
}

#[test]
fn discard_a_file_that_is_truncated_to_an_earlier_trailer() {
    let mut harness = create_operator();
    let [(_, oldest), _] = read_files(&harness.disk).try_into().unwrap();
    let expected = harness.disk.copy_files().load_state();
    change_receipts(&mut harness, 0);
    write_extension(&mut harness, 200).unwrap();
    let (name, _) = read_files(&harness.disk).pop().unwrap();
    let disk = harness.disk.copy_files();
    disk.data
        .create_file(&name)
        .unwrap()
        .append(&oldest)
        .unwrap();
    assert_eq!(disk.load_state(), expected);
}

#[test]
fn write_a_new_file_at_the_length_limit() {
    let mut harness = create_operator();
    let full_length = read_files(&harness.disk)[0].1.len();
    let mut new_file_count = 0;
    for round in 0..12 {
        change_receipts(&mut harness, round);
        new_file_count += usize::from(write_extension(&mut harness, 130).is_none());
        let length = read_files(&harness.disk)[1].1.len();
        assert!(100 * length < 135 * full_length, "{length}");
    }
    assert!((2..=6).contains(&new_file_count), "{new_file_count}");
}

#[test]
fn load_every_extension_of_a_random_workload_across_restarts() {
    let (mut harness, mut workload) = start_workload(3);
    for round in 0..30 {
        workload.run_block(&mut harness, 1 + round % 7, |_, _| {});
        let length = write_extension(&mut harness, 1_000_000);
        assert_eq!(length.is_some(), round > 0);
        if round % 8 == 7 {
            harness = harness.restart();
        }
    }
}

#[test]
fn patch_no_snapshot_of_another_chain() {
    let mut harness = create_operator();
    let mut fork = harness.restart();
    fork.submit_operations(0, vec![build_transfer(40_008, 0, 1)]);
    fork.write_snapshot();
    harness.execute_block(&[]);
    harness.write_snapshot();
    harness.execute_block(&[]);
    harness.write_snapshot();
    let (name, bytes) = read_files(&fork.disk).remove(1);
    assert_eq!(name, read_files(&harness.disk)[0].0);
    let file = harness.disk.data.create_file(&name).unwrap();
    file.append(&bytes).unwrap();
    // Reading back a patched chunk would rewrite only the one in which the fork differs.
    change_receipts(&mut harness, 0);
    let length = write_extension(&mut harness, 1_000).unwrap();
    assert!(length > 4 * RECEIPT_COUNT as usize, "{length}");
}

#[test]
fn serve_a_snapshot_while_and_after_its_file_is_extended() {
    let mut harness = create_operator();
    let context = harness.disk.get_context();
    for round in 0..4 {
        let manifests = read_manifests(&context).unwrap();
        let source = ChunkSource::open(&context).unwrap();
        change_receipts(&mut harness, round);
        write_extension(&mut harness, 200).unwrap();
        for id in manifests.iter().flat_map(|manifest| manifest.list_chunks()) {
            assert!(verify_chunk(&id, &source.read_chunk(&id).unwrap().unwrap()));
        }
    }
}

#[test]
fn rewrite_a_damaged_chunk_instead_of_reusing_it() {
    let mut harness = create_operator();
    let (name, bytes) = read_files(&harness.disk).remove(0);
    assert!(harness.disk.data.flip_bit(&name, 4 * bytes.len() as u64));
    harness.execute_block(&[]);
    let length = write_extension(&mut harness, 200).unwrap();
    assert!((bytes.len() / 8..bytes.len() / 2).contains(&length));
}

#[test]
fn load_the_old_or_the_new_snapshot_after_a_power_loss_at_any_operation_of_an_extension() {
    let original = create_operator();
    for success_count in 0.. {
        let mut harness = original.restart();
        change_receipts(&mut harness, 0);
        let old_root = harness.write_snapshot().root;
        change_receipts(&mut harness, 1);
        let (checkpoint, disk): (Checkpoint, _) = (harness.end_period(), harness.disk.clone());
        let (_, older) = read_files(&disk).remove(0);
        disk.data.fail_after(Some(success_count));
        let writer = harness.reader.start_snapshot(&checkpoint, 200);
        let is_written = writer.and_then(|writer| writer.write_all_steps()).is_ok();
        drop(harness);
        for directory in [&disk.data, &disk.bulk] {
            directory.fail_after(None);
            directory.lose_power(success_count);
        }
        let (_, root) = disk.load_state().unwrap();
        assert!(root == checkpoint.root || (root == old_root && !is_written));
        assert!(
            disk.data
                .list_files()
                .unwrap()
                .iter()
                .all(|name| !name.ends_with(".discarded"))
        );
        if is_written {
            assert!(read_files(&disk)[1].1.starts_with(&older));
            break;
        }
    }
}
