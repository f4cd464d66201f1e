//! Backfill below blocks that no operator has.

use std::sync::LazyLock;

use vidalia_storage::{FileSystem, LogReader};
use vidalia_sync::SignedState;
use vidalia_types::{Height, hash_parts};

use super::{
    history::{copy_source_disk, read_records, serve_log},
    start_client,
};
use crate::{
    network::{Behavior::*, Network},
    source::{Disk, Source},
};

/// An operator with 240 blocks, and its state after the first 100.
static SOURCE: LazyLock<(Source, SignedState)> = LazyLock::new(|| {
    let (mut source, mut state) = (Source::create_with_snapshot(), None);
    while source.ledger.get_position().height < Height(240) {
        source.issue_receipts(1);
        let summary = *source.ledger.get_summary();
        if summary.height == Height(100) {
            let checkpoint = source.execute_requests(&[], false).unwrap();
            state = Some(SignedState {
                checkpoint,
                summary,
            });
        }
    }
    source.write_snapshot();
    (source, state.unwrap())
});

/// Returns the log of an operator that has backfilled from one holder for each of `states`. They
/// lack the blocks from `gap_start` to 128.
fn backfill_from_holder(gap_start: u64, states: &[SignedState]) -> LogReader {
    let source = &SOURCE.0;
    let (disk, log) = copy_source_disk(source, |height, _| height > 200);
    let (_, mut client) = start_client(&disk, log.clone());
    let mut network = Network::new(source, &[Deny; 9], 0);
    for ((server, behavior), state) in network.servers.values_mut().zip(states) {
        let disk = Disk::create_empty();
        state.write_file(&disk.files).unwrap();
        (server.sync, *behavior) = (vidalia_sync::SyncServer::new(disk.context), Honest);
    }
    let holder_log = copy_source_disk(source, |height, _| !(gap_start..=128).contains(&height)).1;
    serve_log(&mut network, states.len(), &holder_log);
    network.run_for(&mut client, 180_000);
    assert_eq!(log.get_first_height(), Height(129));
    log
}

#[test]
fn fetch_blocks_of_sole_holder_below_those_that_all_have_pruned() {
    let log = backfill_from_holder(101, &[SOURCE.1]);
    for height in 1..=100 {
        let [actual, expected] = [&log, &SOURCE.0.log.get_reader()]
            .map(|log| format!("{:?}", read_records(log, height)));
        assert_eq!(actual, expected, "height {height}");
    }
}

#[test]
fn fetch_blocks_only_below_a_state_that_the_group_has_signed() {
    let mut unsigned = SOURCE.1;
    unsigned.checkpoint.period.0 += 1;
    let mismatched = SignedState {
        checkpoint: SOURCE.0.checkpoint.unwrap(),
        ..SOURCE.1
    };
    let states = [unsigned, mismatched, SOURCE.1];
    for (state_count, gap_start) in [(2, 1), (3, 101)] {
        let gaps = backfill_from_holder(101, &states[..state_count]).list_gaps();
        assert_eq!(gaps, vec![Height(gap_start)..Height(129)]);
    }
}

/// Returns the log of an operator that has executed all blocks, and pruned those up to 128.
fn build_pruned_log() -> LogReader {
    let (source_log, mut log) = (SOURCE.0.log.get_reader(), Disk::create_empty().open_log());
    for height in 1..=source_log.get_last_height().0 {
        log.set_segment_blocks(if height == 129 { 128 } else { u64::MAX });
        log.append(&read_records(&source_log, height), true)
            .unwrap();
    }
    log.prune_below(Height(129)).unwrap();
    assert_eq!(log.get_reader().get_first_height(), Height(129));
    log.get_reader()
}

#[test]
fn fetch_blocks_between_the_last_signed_state_and_those_that_all_have_pruned() {
    let source = &SOURCE.0;
    // The first holder also has the signed state, and a faulty one has only two blocks.
    for (has_signed_state, has_faulty_holder) in [(true, false), (false, false), (false, true)] {
        let (disk, log) = copy_source_disk(source, |height, _| height > 200);
        let (_, mut client) = start_client(&disk, log.clone());
        let mut network = Network::new(source, &[Honest; 9], 0);
        serve_log(&mut network, 9, &build_pruned_log());
        let short_log = copy_source_disk(source, |height, _| (101..103).contains(&height)).1;
        serve_log(&mut network, 2 * usize::from(has_faulty_holder), &short_log);
        let holder_disk = Disk::create_empty();
        if has_signed_state {
            SOURCE.1.write_file(&holder_disk.files).unwrap();
        }
        let holder = &mut network.servers.values_mut().next().unwrap().0;
        holder.sync = vidalia_sync::SyncServer::new(holder_disk.context);
        (holder.sync)
            .set_log(copy_source_disk(source, |height, _| !(103..=128).contains(&height)).1);
        network.run_for(&mut client, 180_000);
        assert_eq!(log.list_gaps(), vec![Height(103)..Height(129)]);
        for height in 1..=102 {
            let [actual, expected] = [&log, &source.log.get_reader()]
                .map(|log| log.read_execution(Height(height)).unwrap());
            assert_eq!(actual, expected, "height {height}");
        }
    }
}

#[test]
fn write_file_of_format_version_1() {
    let state: SignedState = borsh::BorshDeserialize::deserialize(
        &mut &Vec::from_iter((0..=u8::MAX).cycle().take(512))[..],
    )
    .unwrap();
    let files = Disk::create_empty().files;
    state.write_file(&files).unwrap();
    let name = files.list_files().unwrap().remove(0);
    let bytes = files.open_file(&name).unwrap().unwrap().read_all().unwrap();
    assert_eq!(
        hash_parts(&[name.as_bytes(), &bytes]).to_string(),
        "fc8b65c8a25af899b13ec0ea61057c06c9025b31fbc5e572775c3e8a2a0d939c"
    );
}
